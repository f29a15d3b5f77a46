//! The check before a site moves counts against the cap at its new URL.

use fedvar_cluster::ClusterOptions;
use fedvar_site::{Behavior, FaultKind};
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, run_script, wait_until};
use crate::http_fixture::{NO_BODY, Session, start_with_two_sites};

const SLOW_LATENCY_MS: f64 = 4_000.0;

/// Site `s2` has a cap of 1, no dataset, and copies of the files of `s1`. Returns a body that moves `s1` there.
async fn start_cluster() -> (TestCluster, [TestSite; 2], Session, Value) {
    let options = ClusterOptions { coordinators: Some(1), workers: Some(1), ..Default::default() };
    let (test, sites) = start_with_two_sites(options).await;
    let admin = test.get_admin_session(0);
    let body = json!({"url": sites[1].server.get_url(), "max_concurrent_reads": 1, "max_read_duration_s": 20});
    admin.fetch_document("DELETE /v1/datasets/d2", NO_BODY).await;
    admin.fetch_document("PUT /v1/sites/s2", body.clone()).await;
    run_script(&sites[0].directory, r#"cp -p one.* "$0""#, sites[1].directory.to_str().unwrap());
    sites[1].server.reset_counters();
    (test, sites, admin, body)
}

fn set_latency(site: &TestSite, latency_ms: f64) {
    let behavior = Behavior { latency_median_ms: latency_ms, latency_p99_ms: latency_ms, ..Default::default() };
    site.server.set_behavior(behavior).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn check_waits_for_the_read_of_a_deleted_site() {
    let (_test, [_old_site, site], admin, body) = start_cluster().await;
    set_latency(&site, SLOW_LATENCY_MS);
    let move_site = async {
        wait_until("a read is in flight", async || site.server.get_counters().concurrency == 1).await;
        set_latency(&site, 0.0);
        admin.fetch_document("DELETE /v1/sites/s2", NO_BODY).await;
        wait_until("the site has moved", async || admin.send_request("PUT /v1/sites/s1", body.clone()).await.0 == 200)
            .await;
    };
    tokio::join!(admin.send_request("POST /v1/sites/s2/check", json!({"path": "one.vcf.gz"})), move_site);
    assert_eq!(admin.query_variant("count").await["state"], "complete");
    assert_eq!(site.server.get_counters().max_concurrency, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_checks_share_the_new_cap() {
    let (_test, [_old_site, site], admin, body) = start_cluster().await;
    admin.fetch_document("DELETE /v1/sites/s2", NO_BODY).await;
    set_latency(&site, 100.0);
    futures::future::join_all((0..3).map(|_| admin.fetch_document("PUT /v1/sites/s1", body.clone()))).await;
    assert_eq!(site.server.get_counters().max_concurrency, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_check_withholds_a_permit_until_its_reservation_expires() {
    let (test, [_old_site, site], admin, mut body) = start_cluster().await;
    admin.fetch_document("DELETE /v1/sites/s2", NO_BODY).await;
    site.server.set_fault(Some(FaultKind::TruncatedBody.into())).await;
    body["max_read_duration_s"] = json!(1);
    admin.assert_refusal("PUT /v1/sites/s1", body.clone(), 409, "was not moved").await;
    site.server.set_fault(None).await;
    site.server.reset_counters();
    (body["skip_check"], body["cache_ttl_s"]) = (json!(true), json!(0));
    admin.fetch_document("PUT /v1/sites/s1", body).await;
    let query = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G", "timeout_s": 5});
    test.run_query(query).await.unwrap();
    assert_eq!(site.server.get_counters().read_count, 0);
    wait_until("the site is read again", async || admin.query_variant("count").await["state"] == "complete").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn site_moves_while_its_only_permit_waits_for_the_old_server() {
    let (_test, [old_site, site], admin, body) = start_cluster().await;
    admin.fetch_document("DELETE /v1/sites/s2", NO_BODY).await;
    admin.fetch_document("PATCH /v1/sites/s1", json!({"max_concurrent_reads": 1, "cache_ttl_s": 0})).await;
    old_site.server.set_fault(Some(FaultKind::Hang.into())).await;
    let query = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G"});
    admin.fetch_document("POST /v1/queries?wait=0", query).await;
    wait_until("a read is in flight", async || old_site.server.get_counters().concurrency == 1).await;
    admin.fetch_document("PUT /v1/sites/s1", body).await;
    assert_eq!(admin.query_variant("count").await["state"], "complete");
    assert_eq!(site.server.get_counters().max_concurrency, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn check_that_a_concurrent_move_ends_releases_its_reservation() {
    let (_test, [_old_site, site], admin, mut body) = start_cluster().await;
    admin.fetch_document("DELETE /v1/sites/s2", NO_BODY).await;
    set_latency(&site, SLOW_LATENCY_MS / 2.0);
    body["max_read_duration_s"] = json!(3600);
    let move_without_check = async {
        wait_until("a read is in flight", async || site.server.get_counters().concurrency == 1).await;
        set_latency(&site, 0.0);
        let mut body = body.clone();
        body["skip_check"] = json!(true);
        admin.fetch_document("PUT /v1/sites/s1", body).await;
    };
    tokio::join!(admin.fetch_document("PUT /v1/sites/s1", body.clone()), move_without_check);
    assert_eq!(admin.query_variant("count").await["state"], "complete");
    assert_eq!(site.server.get_counters().max_concurrency, 1);
}
