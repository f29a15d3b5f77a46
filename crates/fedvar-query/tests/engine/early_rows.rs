//! Rows that start before the region, with model workers that treat `early_positions` as version 0.2 does.

use std::time::Duration;

use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::task::{SiteFailure, TaskError, WorkerFailure};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::cluster::{ANSWER, Cluster, HANG, Reaction, assert_includes};
use crate::model::{ModelDataset, Record};

fn create_dataset(site: &str, deletion: &'static str, has_reference_blocks: bool) -> ModelDataset {
    let records = vec![Record::parse(deletion, "10").with_end(50_500), Record::parse("1:60000:A:G", "10")];
    ModelDataset { has_reference_blocks, ..ModelDataset::new(site, site, records) }
}

#[tokio::test(start_paused = true)]
async fn hot_block_lacks_a_dataset_that_answers_only_the_second_fetch() {
    let datasets = vec![create_dataset("s1", "1:10000:A:<DEL>", true), create_dataset("s2", "1:20000:A:<DEL>", true)];
    let cluster = Cluster::start(datasets).await;
    for id in ["s1", "s2"] {
        let site = Site { id: id.into(), cache_ttl_ms: 300_000, ..Default::default() };
        cluster.change_catalog(CatalogChange::PutSite(site.into())).await;
    }
    cluster.set_reaction(|_, site, task| match site == "s2" && task.early_positions.is_empty() {
        true => Reaction::Fail(TaskError::SiteUnavailable(SiteFailure::ReadFailed { cause: "refused".into() })),
        false => ANSWER,
    });
    let request = json!({"kind": "records", "region": "1:50000-50100"});
    for _ in 0..10 {
        cluster.run_query(request.clone()).await;
    }
    sleep(Duration::from_millis(500)).await;
    assert!(cluster.workers.lock().received_tasks.iter().any(|(_, task)| !task.early_positions.is_empty()));
    cluster.set_reaction(|_, _, _| ANSWER);
    assert_includes(&cluster.run_query(request).await, json!({"state": "complete", "result": {"variant_count": 2}}));
}

/// `s1` has reference blocks and needs a second pass for the row of `s2`. `s3` has the earliest row.
async fn start_with_three_sites(has_reference_blocks: bool) -> Cluster {
    let datasets = vec![
        create_dataset("s1", "1:30000:A:<DEL>", true),
        create_dataset("s2", "1:20000:A:<DEL>", false),
        create_dataset("s3", "1:10000:A:<DEL>", has_reference_blocks),
    ];
    Cluster::start(datasets).await
}

#[tokio::test(start_paused = true)]
async fn task_that_is_repeated_during_a_second_pass_keeps_its_rows() {
    let cluster = start_with_three_sites(true).await;
    let recovery_time = Instant::now() + Duration::from_secs(2);
    cluster.set_reaction(move |_, site, _| match site == "s3" && Instant::now() < recovery_time {
        true => Reaction::Fail(TaskError::WorkerUnavailable(WorkerFailure::Overloaded)),
        false => ANSWER,
    });
    let document = cluster.run_query(json!({"kind": "records", "region": "1:50000-50100"})).await;
    let records = [10_000, 20_000, 30_000].map(|position| json!({"position": position}));
    assert_includes(&document, json!({"state": "complete", "result": {"records": records}}));
}

#[tokio::test(start_paused = true)]
async fn late_site_is_incomplete_if_its_second_pass_does_not_end() {
    let cluster = start_with_three_sites(false).await;
    cluster.set_reaction(|_, site, task| match site {
        "s3" => Reaction::AnswerAfter(Duration::from_secs(8)),
        "s1" if task.early_positions.contains(&10_000) => HANG,
        _ => ANSWER,
    });
    let mut request = json!({"kind": "records", "region": "1:50000-50100", "timeout_s": 10});
    let document = cluster.run_query(request.clone()).await;
    request["sites"] = json!(["s1", "s2"]);
    let expected_records = cluster.run_query(request).await["result"]["records"].take();
    assert_eq!(expected_records.as_array().unwrap().len(), 2);
    assert_includes(&document, json!({"incomplete_sites": ["s3"], "result": {"records": expected_records}}));
}

#[tokio::test(start_paused = true)]
async fn default_timeout_does_not_count_the_second_pass() {
    let cluster = start_with_three_sites(false).await;
    let request = json!({"kind": "records", "region": "1:50000-50100"});
    for (late_site, expected_sites) in [("", json!([])), ("s3", json!(["s3"]))] {
        cluster.set_reaction(move |_, site, task| match site {
            "s1" if task.early_positions.is_empty() => Reaction::AnswerAfter(Duration::from_secs(6)),
            "s1" => Reaction::AnswerAfter(Duration::from_secs(8)),
            _ if site == late_site => Reaction::AnswerAfter(Duration::from_secs(11)),
            _ => ANSWER,
        });
        assert_eq!(cluster.run_query(request.clone()).await["incomplete_sites"], expected_sites);
    }
}
