//! Answers while sites and workers fail.

use std::time::Duration;

use fedvar_core::catalog::{CatalogChange, Site};
use fedvar_core::task::TaskError;
use fedvar_core::tuning::QueryTuning;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::answers::create_datasets;
use crate::cluster::{ANSWER, Cluster, HANG, LONG_WAIT, Reaction, assert_includes};
use crate::model::{ModelDataset, Record};

#[tokio::test(start_paused = true)]
async fn miss_with_an_unavailable_site_is_not_absent() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.set_reaction(|_, site, _| {
        if site == "s1" { Reaction::Fail(TaskError::SiteUnavailable("refused".into())) } else { ANSWER }
    });
    let start_time = Instant::now();
    let document = cluster.run_query(json!({"kind": "count", "variant": "chr1:100:A:G"})).await;
    assert!(start_time.elapsed() < Duration::from_millis(100));
    assert_includes(
        &document,
        json!({"state": "partial", "incomplete_sites": ["s1"],
            "result": {"exists": null, "carrier_count": 0, "sample_count": 3},
            "sites": [{"state": "incomplete", "reason": "refused", "exists": null}, {"state": "complete"}, {}]}),
    );
}

#[tokio::test(start_paused = true)]
async fn hung_site_is_incomplete_within_the_timeout() {
    let mut datasets = create_datasets();
    datasets[0]
        .dataset
        .contigs
        .values_mut()
        .for_each(|contig| (contig.shard_shift, contig.compressed_size) = (4, 1 << 20));
    for row_buffer_kib in [0, 1 << 20] {
        let tuning = QueryTuning { run_size_kib: 1, row_buffer_kib, ..QueryTuning::default() };
        let cluster = Cluster::start_with_tuning(datasets.clone(), tuning).await;
        cluster.set_reaction(|_, site, _| if site == "s2" { HANG } else { ANSWER });
        let start_time = Instant::now();
        let document = cluster.run_query(json!({"kind": "records", "region": "chr1", "timeout_s": 3})).await;
        assert!(start_time.elapsed() < Duration::from_secs(3));
        let expected_rows = json!([{"position": 100}, {"position": 200, "carrier_count": 2, "site_count": 1}]);
        assert_includes(
            &document,
            json!({"incomplete_sites": ["s2"], "result": {"exists": true, "records": expected_rows}}),
        );
    }
}

#[tokio::test(start_paused = true)]
async fn paused_site_is_incomplete_and_gets_no_task() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster
        .change_catalog(CatalogChange::PutSite(Site { id: "s1".into(), paused: true, ..Site::default() }.into()))
        .await;
    let document = cluster.run_query(json!({"kind": "exists", "variant": "chr1:100:A:G"})).await;
    assert_includes(&document, json!({"state": "partial", "incomplete_sites": ["s1"], "result": {"exists": null}}));
    assert_eq!(cluster.workers.lock().received_tasks.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn reader_that_is_cut_off_from_a_site_is_replaced() {
    let cluster = Cluster::start(create_datasets()).await;
    for failing_worker in 1..=3 {
        cluster.set_reaction(move |worker, _, _| match worker == failing_worker {
            true => Reaction::Fail(TaskError::SiteUnavailable("unreachable".into())),
            false => ANSWER,
        });
        assert_eq!(cluster.run_query(json!({"kind": "count", "region": "chr1"})).await["state"], "complete");
    }
}

#[tokio::test(start_paused = true)]
async fn query_waits_for_a_site_to_get_readers() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.set_readers("s2", &[]).await;
    let document = cluster.run_query(json!({"kind": "count", "region": "chr1", "timeout_s": 1})).await;
    assert!(document["sites"][1]["reason"].as_str().unwrap().contains("no worker holds a read permit"), "{document}");
    let id = cluster.start_query(json!({"kind": "count", "region": "chr1"})).await;
    sleep(Duration::from_secs(5)).await;
    cluster.set_readers("s2", &[2]).await;
    assert_includes(
        &cluster.get_document(&id, LONG_WAIT).await,
        json!({"state": "complete", "result": {"carrier_count": 4}}),
    );
}

#[tokio::test(start_paused = true)]
async fn replaced_dataset_is_planned_again() {
    let cluster = Cluster::start(create_datasets()).await;
    let submission = cluster.build_submission(json!({"kind": "count", "variant": "chr1:200:CTT:C"})).await;
    cluster.register_dataset(ModelDataset::new("d3", "s2", vec![Record::parse("1:200:CTT:C", "1111111")])).await;
    let document = cluster.engine.submit_query(submission).await.unwrap();
    assert_eq!(document.catalog_version, cluster.ledger.get_local_catalog().version);
    assert_eq!(document.result.unwrap().carrier_count, Some(Some(9)));
}
