//! When hot blocks are loaded, and which tasks that costs.

use std::time::Duration;

use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::tuning::QueryTuning;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Reaction, WORKERS};
use crate::model::{ModelDataset, Record};

const SITES: [&str; 2] = ["s1", "s2"];

fn create_dataset(site: &str, dosages: &str) -> ModelDataset {
    ModelDataset::new(site, site, vec![Record::parse("1:100:A:G", dosages)])
}

/// The first query of a block starts its load.
async fn start_cluster() -> Cluster {
    let tuning = QueryTuning { hot_block_query_count: 1, ..QueryTuning::default() };
    let cluster = Cluster::start_with_tuning(SITES.map(|site| create_dataset(site, "10")).into(), tuning).await;
    for id in SITES {
        let site = Site { id: id.into(), cache_ttl_ms: 300_000, ..Default::default() };
        cluster.change_catalog(CatalogChange::PutSite(site.into())).await;
    }
    cluster
}

async fn count_carriers(cluster: &Cluster) -> Value {
    let document = cluster.run_query(json!({"kind": "records", "region": "1:50-150"})).await;
    document["result"]["records"][0]["carrier_count"].clone()
}

/// Returns the version and the first position of each distinct task since the last call.
fn take_tasks(cluster: &Cluster) -> Vec<(u64, u64)> {
    let tasks = std::mem::take(&mut cluster.workers.lock().received_tasks);
    let mut tasks = Vec::from_iter(
        tasks.iter().map(|(_, task)| (task.dataset, task.operation.get_selection().unwrap().interval.start)),
    );
    tasks.sort_unstable();
    tasks.dedup();
    tasks
}

#[tokio::test(start_paused = true)]
async fn queries_of_rows_share_a_slow_load() {
    let cluster = start_cluster().await;
    cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::from_millis(1500)));
    assert_eq!(join_all((0..5).map(|_| count_carriers(&cluster))).await, [2; 5]);
    let starts = Vec::from_iter(take_tasks(&cluster).into_iter().map(|(_, start)| start));
    assert_eq!(starts, [1; SITES.len()]);
}

#[tokio::test(start_paused = true)]
async fn block_without_queries_fetches_only_the_replaced_dataset() {
    let cluster = start_cluster().await;
    assert_eq!(count_carriers(&cluster).await, 2);
    take_tasks(&cluster);
    cluster.replace_dataset(create_dataset("s2", "111")).await;
    sleep(Duration::from_secs(8)).await;
    assert_eq!(take_tasks(&cluster).len(), 1);
    assert_eq!(count_carriers(&cluster).await, 4);
    assert_eq!(take_tasks(&cluster), []);
}

/// A load passes no admission, so its tasks would fill the limit, and every query that needs the site would wait.
#[tokio::test(start_paused = true)]
async fn loads_do_not_count_against_the_limit_of_a_saturated_site() {
    const BLOCK_SIZE: u64 = 1 << 15;
    let cluster = start_cluster().await;
    cluster.set_reaction(|_, _, task| match task.operation.get_selection().unwrap().interval.start % BLOCK_SIZE {
        1 => Reaction::AnswerAfter(Duration::from_secs(8)),
        _ => Reaction::AnswerAfter(Duration::ZERO),
    });
    let count_region = async |start: u64| {
        let start_time = Instant::now();
        cluster.run_query(json!({"kind": "count", "region": format!("1:{start}-{}", start + 10)})).await;
        start_time.elapsed()
    };
    join_all((0..25).map(|block_index| count_region(block_index * BLOCK_SIZE + 100))).await;
    sleep(Duration::from_millis(100)).await;
    let load_task_count = take_tasks(&cluster).iter().filter(|(_, start)| start % BLOCK_SIZE == 1).count();
    assert_eq!(load_task_count, 25 * SITES.len());
    let condition = SiteCondition { is_backlogged: true, ..SiteCondition::default() };
    cluster.workers.lock().site_conditions = WORKERS.map(|id| (id, [("s1".into(), condition)].into())).into();
    sleep(Duration::from_millis(500)).await;
    let duration = count_region(25 * BLOCK_SIZE + 100).await;
    assert!(duration.as_millis() < 50, "{duration:?}");
}
