//! The life of a query on several coordinators, and the answers that need real files.

use std::time::Duration;

use fedvar_api::admin::{DatasetFile, DatasetRequest};
use fedvar_api::query::{QueryDocument, QueryState};
use fedvar_client::{Client, Method, Request};
use fedvar_cluster::{ClusterOptions, Role, Signal};
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{TIMEOUT, TestCluster, TestSite, format_vcf, run_script};

/// Enough rows for several result chunks.
const ROW_COUNT: u64 = 60_000;

/// Starts a cluster with one dataset of [`ROW_COUNT`] variants, each with one carrier.
async fn start_cluster() -> (TestCluster, TestSite) {
    let cluster = TestCluster::start().await;
    let site = cluster.add_site("s1", Behavior::default()).await;
    // A file of this many SNVs covers indels only if it has some.
    let get_alternate = |index| if index > ROW_COUNT * 9 / 10 { "AG" } else { "G" };
    let records = (1..=ROW_COUNT).map(|index| ("chr1", 10 * index, "A", get_alternate(index), ["0/1", "0/0"]));
    site.write_file("a.vcf.gz", format_vcf(records), "vcf.gz+tbi");
    cluster.add_assembly("test", None).await;
    cluster.add_dataset("d1", "s1", "test", &["a.vcf.gz"]).await.unwrap();
    (cluster, site)
}

/// Submits a query of all rows while the site takes 3 s for each read, so that it is still running.
async fn start_slow_query(client: &Client, site: &TestSite) -> QueryDocument {
    site.server
        .set_behavior(Behavior { latency_median_ms: 3000.0, latency_p99_ms: 3000.0, ..Behavior::default() })
        .unwrap();
    let request = json!({"kind": "records", "assembly": "test", "region": "chr1", "timeout_s": TIMEOUT.as_secs()});
    let request = Request::build_submission(&serde_json::from_value(request).unwrap(), "key", Duration::ZERO);
    let document: QueryDocument = client.fetch_json(&request).await.unwrap();
    assert_eq!(document.state, QueryState::Running);
    document
}

async fn check_query_outlives_its_coordinator(signal: Signal) {
    let (cluster, site) = start_cluster().await;
    let document = start_slow_query(&cluster.client.with_coordinator(0), &site).await;
    cluster.cluster.send_signal(cluster.cluster.get_node_indexes(Role::Coordinator)[0], signal);
    site.server.set_behavior(Behavior::default()).unwrap();

    let document = cluster.client.with_coordinator(1).wait_for_query(document, |_| {}).await.unwrap();
    assert_eq!(document.state, QueryState::Complete);
    let request = Request::new(Method::GET, &["v1", "queries", &document.id]);
    let mut bodies = Vec::new();
    for client in [1, 2].map(|index| cluster.client.with_coordinator(index)) {
        bodies.push(client.fetch_bytes(&request).await.unwrap());
        let rows = client.fetch_all_records(&document).await.unwrap();
        assert!(
            rows.iter()
                .map(|row| (row.position, row.carrier_count))
                .eq((1..=ROW_COUNT).map(|index| (10 * index, Some(1))))
        );
        assert_eq!(client.submit_query(&document.query, "key", Duration::ZERO).await.unwrap(), document);
    }
    assert_eq!(bodies[0], bodies[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn query_outlives_a_killed_coordinator() {
    check_query_outlives_its_coordinator(Signal::SIGKILL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn query_is_handed_over_at_shutdown() {
    check_query_outlives_its_coordinator(Signal::SIGTERM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn any_coordinator_shows_progress_and_cancels() {
    let (cluster, site) = start_cluster().await;
    let id = start_slow_query(&cluster.client.with_coordinator(0), &site).await.id;
    let document = cluster.client.with_coordinator(1).get_query(&id, Duration::ZERO).await.unwrap();
    assert!(document.sites[0].progress.unwrap().task_count > 0);
    cluster.client.with_coordinator(2).cancel_query(&id).await.unwrap();
    let document = cluster.client.with_coordinator(0).get_query(&id, Duration::ZERO).await.unwrap();
    assert_eq!((document.state, document.error.unwrap().code.as_str()), (QueryState::Failed, "cancelled"));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_paused_worker_is_bypassed() {
    let (cluster, _site) = start_cluster().await;
    for node_index in cluster.cluster.get_node_indexes(Role::Worker) {
        cluster.cluster.send_signal(node_index, Signal::SIGSTOP);
        let result = cluster.fetch_result(json!({"kind": "count", "assembly": "test", "region": "chr1"})).await;
        cluster.cluster.send_signal(node_index, Signal::SIGCONT);
        assert_eq!(result["allele_count"], ROW_COUNT);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn intronic_variant_is_not_absent_from_an_exome() {
    let (cluster, site) = start_cluster().await;
    site.write_file("exome.vcf.gz", format_vcf([("chr1", 105, "C", "T", ["1/1", "0/1"])]), "bcf+csi");
    std::fs::write(site.directory.join("exons.bed"), "chr1\t100\t200\n").unwrap();
    let request = DatasetRequest {
        site: "s1".into(),
        assembly: "test".into(),
        files: vec![DatasetFile { path: "exome.vcf.gz".into(), ..DatasetFile::default() }],
        targets_path: Some(Some("exons.bed".into())),
        variant_types: Some(Some(vec!["SNV".into()])),
        ..DatasetRequest::default()
    };
    cluster.client.register_dataset("exome", &request, |_| {}).await.unwrap();
    for (variant, is_covered) in
        [("1:100:C:T", false), ("1:101:C:T", true), ("1:200:C:T", true), ("1:201:C:T", false), ("1:150:CA:C", false)]
    {
        let mut request = json!({"kind": "exists", "assembly": "test", "variant": variant});
        let result = cluster.fetch_result(request.clone()).await;
        let expected = if is_covered { json!([4, []]) } else { json!([2, ["exome"]]) };
        assert_eq!(json!([result["sample_count"], result["uncovered_datasets"]]), expected, "{variant}");
        request["datasets"] = json!(["exome"]);
        let expected_verdict = if is_covered { "absent" } else { "inconclusive" };
        assert_eq!(cluster.fetch_result(request).await["verdict"], expected_verdict, "{variant}");
    }
}

/// The deletion is written 3,000 bases right of its normalized position, beyond the initial margin.
#[tokio::test(flavor = "multi_thread")]
async fn indel_in_a_long_repeat_is_counted_once() {
    let cluster = TestCluster::start_with_options(ClusterOptions { coordinators: Some(1), ..Default::default() }).await;
    let site = cluster.add_site("s1", Behavior::default()).await;
    let sequence = format!("{}{}{}", "CG".repeat(500), "A".repeat(3001), "CG".repeat(500));
    std::fs::write(site.directory.join("reference.fa"), format!(">chr1\n{sequence}\n")).unwrap();
    run_script(&site.directory, r#"printf 'chr1\t5001\t6\t5001\t5002\n' > "$0""#, "reference.fa.fai");
    cluster.add_assembly("test", Some(&site.directory.join("reference.fa"))).await;
    let records = [("chr1", 1000, "GA", "G", ["0/1", "0/0"]), ("chr1", 4000, "AA", "A", ["0/1", "1/1"])];
    site.write_file("a.vcf.gz", format_vcf(records), "vcf.gz+tbi");
    cluster.add_dataset("d1", "s1", "test", &["a.vcf.gz"]).await.unwrap();
    for target in [
        json!({"variant": "chr1:2500:AA:A"}),
        json!({"region": "chr1"}),
        json!({"regions": ["chr1:990-1000", "chr1:3990-4010"]}),
    ] {
        let mut request: Value = target;
        (request["kind"], request["assembly"]) = ("records".into(), "test".into());
        let rows = &cluster.fetch_result(request.clone()).await["records"];
        let summary = json!([
            rows.as_array().unwrap().len(),
            rows[0]["position"],
            rows[0]["carrier_count"],
            rows[0]["allele_count"]
        ]);
        assert_eq!(summary, json!([1, 1000, 2, 3]), "{request}");
    }
}
