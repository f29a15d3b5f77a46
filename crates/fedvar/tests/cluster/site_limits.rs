//! A site's limits on bytes, and its pause.

use std::time::{Duration, Instant};

use fedvar_annotate::fetch_batch;
use fedvar_api::admin::SiteUpdate;
use fedvar_api::annotation::AnnotationOptions;
use fedvar_api::query::{QueryDocument, QueryState};
use fedvar_cluster::{ClusterOptions, Role};
use fedvar_site::Behavior;
use serde_json::json;

use crate::harness::{TestCluster, TestSite, format_vcf, wait_until};

/// Returns a site that every query reads in full, and the size of its file.
async fn start_site(test: &TestCluster) -> (TestSite, u64) {
    let site = test.add_site("s1", Behavior { max_read_duration_s: 1.0, ..Behavior::default() }).await;
    let records = (1..=20_000).map(|index| ("chr1", 10 * index, "A", "C", ["0/1", "0/0"]));
    site.write_file("a.vcf.gz", format_vcf(records), "vcf.gz+tbi");
    test.add_assembly("test", None).await;
    test.add_dataset("d1", "s1", "test", &["a.vcf.gz"]).await.unwrap();
    let size = site.directory.join("a.vcf.gz").metadata().unwrap().len();
    (site, size)
}

async fn update_site(test: &TestCluster, update: SiteUpdate) {
    test.client.update_site("s1", &SiteUpdate { cache_ttl_s: Some(Some(0.0)), ..update }).await.unwrap();
}

async fn run_scan(test: &TestCluster) -> QueryDocument {
    let document = test.run_query(json!({"kind": "count", "assembly": "test", "region": "chr1"})).await.unwrap();
    assert!(document.state == QueryState::Partial || json!(document.result)["allele_count"] == 20_000, "{document:?}");
    document
}

#[tokio::test(flavor = "multi_thread")]
async fn daily_limit_holds_across_restarts_and_can_be_raised() {
    let test = TestCluster::start().await;
    let (site, size) = start_site(&test).await;
    update_site(&test, SiteUpdate { max_bytes_per_day: Some(Some(10 * size)), ..Default::default() }).await;
    site.server.reset_counters();
    assert_eq!(run_scan(&test).await.state, QueryState::Complete);
    for node_index in test.cluster.get_node_indexes(Role::Worker) {
        test.cluster.kill_node(node_index).await;
        test.cluster.restart_node(node_index).unwrap();
    }
    wait_until("the limit is reached", async || {
        json!(run_scan(&test).await.sites).to_string().contains("max_bytes_per_day")
    })
    .await;
    let byte_count = site.server.get_counters().byte_count;
    assert!((5 * size..=10 * size).contains(&byte_count), "read {byte_count} bytes of a file of {size}");

    update_site(&test, SiteUpdate { max_bytes_per_day: Some(Some(100 * size)), ..Default::default() }).await;
    assert_eq!(run_scan(&test).await.state, QueryState::Complete);
}

#[tokio::test(flavor = "multi_thread")]
async fn annotation_leaves_half_of_the_daily_limit_to_queries() {
    let test = TestCluster::start().await;
    let (site, size) = start_site(&test).await;
    update_site(&test, SiteUpdate { max_bytes_per_day: Some(Some(20 * size)), ..Default::default() }).await;
    site.server.reset_counters();
    let options = AnnotationOptions { assembly: "test".into(), ..AnnotationOptions::default() };
    let text = String::from_iter((1..=100).map(|index| format!("chr1-{}-A-C\n", 2000 * index)));
    wait_until("the annotation is partial", async || {
        let batch = fetch_batch(&test.client, &options, text.clone()).await.unwrap();
        let reason = batch.status.incomplete_reasons.get("s1");
        let expected = if reason.is_some() { (true, None) } else { (false, Some(1)) };
        assert!(batch.rows.iter().flatten().map(|row| (row.is_partial, row.carrier_count)).eq([expected; 100]));
        reason.is_some_and(|reason| reason.contains("first half of the site's max_bytes_per_day"))
    })
    .await;
    let byte_count = site.server.get_counters().byte_count;
    assert!((5 * size..=10 * size).contains(&byte_count), "read {byte_count} bytes of a file of {size}");
    assert_eq!(run_scan(&test).await.state, QueryState::Complete);
}

#[tokio::test(flavor = "multi_thread")]
async fn step_of_the_leaders_clock_does_not_reset_the_daily_limit() {
    const DAY_MS: i64 = 86_400_000;
    let test = TestCluster::start_with_options(ClusterOptions { injects_faults: true, ..Default::default() }).await;
    let set_clock =
        |index, offset_ms| test.cluster.update_faults(index, |faults| faults.clock_offset_ms = offset_ms).unwrap();
    let (site, size) = start_site(&test).await;
    update_site(&test, SiteUpdate { max_bytes_per_day: Some(Some(10 * size)), ..Default::default() }).await;
    site.server.reset_counters();
    wait_until("the limit is reached", async || run_scan(&test).await.state == QueryState::Partial).await;

    set_clock(test.cluster.find_leader_index().await.unwrap(), 500 * DAY_MS);
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(run_scan(&test).await.state, QueryState::Partial);
    }
    assert!(site.server.get_counters().byte_count <= 10 * size);

    (0..3).for_each(|index| set_clock(index, DAY_MS));
    wait_until("the next day resets the limit", async || run_scan(&test).await.state == QueryState::Complete).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rate_limit_slows_scans_and_keeps_them_complete() {
    let test = TestCluster::start().await;
    let (site, size) = start_site(&test).await;
    update_site(&test, SiteUpdate { max_bytes_per_second: Some(Some(2 * size)), ..Default::default() }).await;
    let (start_time, _) = (Instant::now(), site.server.reset_counters());
    for _ in 0..5 {
        assert_eq!(run_scan(&test).await.state, QueryState::Complete);
    }
    // Each reader may save a quarter of a second, and be one request ahead.
    let max_byte_count = (2 * size) as f64 * (start_time.elapsed().as_secs_f64() + 0.25) + (3 * (16 << 10)) as f64;
    assert!((5 * size / 2..max_byte_count as u64).contains(&site.server.get_counters().byte_count));
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_site_gets_no_reads_until_it_is_resumed() {
    let test = TestCluster::start().await;
    let (site, _) = start_site(&test).await;
    update_site(&test, SiteUpdate { paused: Some(true), ..Default::default() }).await;
    site.server.reset_counters();
    assert!(json!(run_scan(&test).await.sites).to_string().contains("paused"));
    assert_eq!(site.server.get_counters().read_count, 0);
    update_site(&test, SiteUpdate { paused: Some(false), ..Default::default() }).await;
    assert_eq!(run_scan(&test).await.state, QueryState::Complete);
}
