//! What a steward controls, and what they cannot.

use std::fs;

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::wait_until;
use crate::http_fixture::{NO_BODY, build_dataset_body, copy_dataset, start_with_two_sites};

fn build_steward_request() -> Value {
    json!({"user": "sue", "role": "steward", "site": "s1"})
}

#[tokio::test(flavor = "multi_thread")]
async fn steward_cannot_point_the_service_at_another_location() {
    let (test, sites) =
        start_with_two_sites(ClusterOptions { coordinators: Some(1), ..ClusterOptions::default() }).await;
    let steward = test.get_admin_session(0).create_session(build_steward_request()).await;
    // It has no dataset, so no background read reaches it.
    let other_site = test.add_site("s3", Behavior::default()).await;
    let [own_url, other_url] = [&sites[0], &other_site].map(|site| site.server.get_url());
    let local_path = test.directory.path().join("secret").display().to_string();
    for (field, value) in [
        ("url", json!(format!("{own_url}inner/"))),
        ("credentials", json!({"type": "bearer", "token": {"file": local_path}})),
        ("ca_file", json!(local_path)),
    ] {
        let mut body = json!({"url": own_url, "max_concurrent_reads": 10});
        body[field] = value.clone();
        steward.assert_refusal("PUT /v1/sites/s1", body, 403, "only an admin").await;
        steward.assert_refusal("PATCH /v1/sites/s1", json!({field: value}), 400, field).await;
    }

    for path in ["../s2/one.vcf.gz", "a/../../s2/one.vcf.gz", "/one.vcf.gz", &format!("{other_url}one.vcf.gz"), ""] {
        fs::write(sites[0].directory.join("manifest.tsv"), path).unwrap();
        for mut body in [
            json!({"files": [{"path": path}]}),
            json!({"files": [{"path": "one.vcf.gz", "index_path": path}]}),
            json!({"files": [{"path": "one.vcf.gz", "summary_path": path}]}),
            json!({"files": [{"path": "one.vcf.gz"}], "targets_path": path}),
            json!({"manifest_path": path}),
            json!({"manifest_path": "manifest.tsv"}),
        ] {
            (body["site"], body["assembly"]) = (json!("s1"), json!("test"));
            let (status, document) = steward.send_request("PUT /v1/datasets/d3", body.clone()).await;
            assert!(matches!(status, 400 | 422), "{body}: {status} {document}");
        }
    }
    assert_eq!(other_site.server.get_counters().read_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn pause_stops_reads_and_cached_answers() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let admin = test.get_admin_session(0);
    let steward = test.get_admin_session(1).create_session(build_steward_request()).await;
    let site = &sites[0].server;
    let count_reads_of_query = async || {
        site.reset_counters();
        assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], 2);
        site.get_counters().read_count
    };
    wait_until("the answer is cached", async || count_reads_of_query().await == 0).await;

    steward.fetch_document("PATCH /v1/sites/s1", json!({"paused": true})).await;
    site.reset_counters();
    for coordinator_index in 0..3 {
        let document = test.get_admin_session(coordinator_index).query_variant("count").await;
        assert_eq!((&document["incomplete_sites"], &document["result"]["carrier_count"]), (&json!(["s1"]), &json!(1)));
        assert!(document["sites"][0]["reason"].to_string().contains("paused"), "{document}");
    }
    steward.assert_refusal("PUT /v1/datasets/d3", build_dataset_body("s1", &["two.vcf.gz"]), 409, "paused").await;
    let body = json!({"url": site.get_url(), "max_concurrent_reads": 300, "max_read_duration_s": 2});
    assert_eq!(admin.fetch_document("PUT /v1/sites/s1", body).await["paused"], true);
    let status = steward.fetch_document("GET /v1/status", NO_BODY).await;
    assert_eq!((status["sites"].as_array().unwrap().len(), &status["sites"][0]["health"]), (1, &json!("paused")));
    assert_eq!(site.get_counters().read_count, 0);

    steward.fetch_document("PATCH /v1/sites/s1", json!({"paused": false})).await;
    assert!(count_reads_of_query().await > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn caches_are_empty_when_a_pause_or_a_deletion_is_acknowledged() {
    let (test, _sites) = start_with_two_sites(ClusterOptions::default()).await;
    let admin = test.get_admin_session(0);
    let sum_cache_sizes = async || -> u64 {
        let metrics = admin.fetch_document("GET /metrics/workers", NO_BODY).await;
        let lines = metrics.as_str().unwrap().lines().filter(|line| line.starts_with("fedvar_worker_cache_bytes"));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    };
    admin.fetch_document("DELETE /v1/datasets/d2", NO_BODY).await;
    for (route, body) in [("PATCH /v1/sites/s1", json!({"paused": true})), ("DELETE /v1/datasets/d1", NO_BODY)] {
        admin.fetch_document("PATCH /v1/sites/s1", json!({"paused": false})).await;
        for _ in 0..5 {
            assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], 1);
        }
        assert!(sum_cache_sizes().await > 0);
        test.get_admin_session(1).fetch_document(route, body).await;
        assert_eq!(sum_cache_sizes().await, 0, "{route}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn steward_manages_a_site_from_the_command_line() {
    let (test, _sites) =
        start_with_two_sites(ClusterOptions { coordinators: Some(1), ..ClusterOptions::default() }).await;
    let (_, token, _) = test.run_command(&["admin", "token", "create", "sue", "--role=steward", "--site=s1"]).await;
    for (command, expected_exit_code, expected_text) in [
        (
            "dataset add d3 two.vcf.gz --site s1 --groups cardiology --max-detail count",
            0,
            "d3 s1 test active 2 1 count cardiology",
        ),
        ("dataset add d3 two.vcf.gz --site s1 --summaries", 1, "two.vcf.gz.fvs"),
        ("dataset remove d2", 1, "forbidden"),
        (
            "admin site set s1 --max-concurrent-reads 7 --max-bytes-per-day 90000000",
            0,
            "s1 active 7 300 0 keys - 90000000 2",
        ),
        ("admin site set s1 --max-bytes-per-day none --cache-ttl-s 0", 0, "s1 active 7 0 0 keys - - 2"),
        ("query exists chr1:100:A:G", 0, "present"),
        ("admin site audit s1", 0, "sue exists chr1:100:A:G"),
        ("admin site pause s1", 0, "s1 paused"),
        ("admin site resume s1", 0, "s1 active"),
        ("admin token list", 1, "forbidden"),
    ] {
        let arguments: Vec<_> = command.split(' ').chain(["--token", token.trim()]).collect();
        let (exit_code, stdout, stderr) = test.run_command(&arguments).await;
        let text = stdout.split_whitespace().collect::<Vec<_>>().join(" ") + &stderr;
        assert!(exit_code == expected_exit_code && text.contains(expected_text), "{command}: {exit_code} {text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lower_cap_and_cache_time_are_in_force_when_acknowledged() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let admin = test.get_admin_session(0);
    let steward = test.get_admin_session(1).create_session(build_steward_request()).await;
    let site = &sites[0].server;
    let register_dataset = async |number: usize| {
        let route = format!("PUT /v1/datasets/e{number}?wait=100");
        assert_eq!(
            steward.fetch_document(&route, copy_dataset(&sites[0], &format!("e{number}"))).await["state"],
            "active"
        );
    };
    site.set_behavior(Behavior { latency_median_ms: 300.0, latency_p99_ms: 300.0, ..site.get_behavior() }).unwrap();
    let lower_cap = async {
        wait_until("the load exceeds the next cap", async || site.get_counters().concurrency > 2).await;
        steward.fetch_document("PATCH /v1/sites/s1", json!({"max_concurrent_reads": 2, "cache_ttl_s": 0})).await;
        site.reset_counters();
        site.set_behavior(Behavior { latency_median_ms: 10.0, latency_p99_ms: 10.0, ..site.get_behavior() }).unwrap();
    };
    tokio::join!(join_all((0..30).map(register_dataset)), lower_cap);
    for _ in 0..4 {
        let read_count = site.get_counters().read_count;
        assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], 32);
        assert!(site.get_counters().read_count > read_count);
    }
    assert!(site.get_counters().max_concurrency <= 2, "{:?}", site.get_counters());
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_log_has_every_query_of_the_site_after_retention() {
    let options = ClusterOptions { coordinator_arguments: vec!["--retention-s=2".into()], ..ClusterOptions::default() };
    let (test, _sites) = start_with_two_sites(options).await;
    let admin = test.get_admin_session(0);
    let steward = test.get_admin_session(1).create_session(build_steward_request()).await;
    let researcher = admin.create_session(json!({"user": "alice"})).await;
    let mut expected_ids = Vec::new();
    for _ in 0..5 {
        expected_ids.push(researcher.query_variant("count").await["id"].as_str().unwrap().to_owned());
    }
    let body = json!({"kind": "exists", "assembly": "test", "region": "chr1", "sites": ["s2"]});
    researcher.fetch_document("POST /v1/queries", body).await;
    let route = format!("GET /v1/queries/{}", expected_ids[4]);
    wait_until("the query expires", async || researcher.send_request(&route, NO_BODY).await.0 == 410).await;

    let (mut ids, mut route) = (Vec::new(), "GET /v1/sites/s1/audit?limit=2".to_owned());
    loop {
        let page = steward.fetch_document(&route, NO_BODY).await;
        for entry in page["entries"].as_array().unwrap() {
            assert_eq!((&entry["user"], &entry["query"]["variant"]), (&json!("alice"), &json!("chr1:100:A:G")));
            ids.push(entry["query_id"].as_str().unwrap().to_owned());
        }
        let Some(cursor) = page["next_cursor"].as_str() else { break };
        route = format!("GET /v1/sites/s1/audit?limit=2&cursor={cursor}");
    }
    expected_ids.sort_by(|left, right| right.cmp(left));
    assert_eq!(ids, expected_ids);
}
