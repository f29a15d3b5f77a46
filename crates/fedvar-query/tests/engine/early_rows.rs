//! Rows that start before the region, with model workers that treat `early_positions` as version 0.2 does.

use std::time::Duration;

use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::task::{SiteFailure, TaskError};
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::{ANSWER, Cluster, Reaction, assert_includes};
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
    let request = json!({"kind": "exists", "region": "1:50000-50100"});
    for _ in 0..10 {
        cluster.run_query(request.clone()).await;
    }
    sleep(Duration::from_millis(500)).await;
    assert!(cluster.workers.lock().received_tasks.iter().any(|(_, task)| !task.early_positions.is_empty()));
    cluster.set_reaction(|_, _, _| ANSWER);
    assert_includes(&cluster.run_query(request).await, json!({"sites": [{"exists": true}, {"exists": true}]}));
}
