//! The division of tasks among workers of unequal speed.

use std::time::Duration;

use fedvar_api::query::QueryState;
use fedvar_genome::interval::Interval;
use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::tuning::{Placement, QueryTuning};
use futures::future::join_all;
use itertools::Itertools;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::admission::submit_as;
use crate::cluster::{ANSWER, Cluster, HANG, Reaction, WORKERS, assert_includes};
use crate::model::{ModelDataset, Record};

const TASKS_PER_DATASET: usize = 32;

/// Returns datasets at `site_count` sites, whose scan has tasks of 16 MiB.
pub fn create_wide_datasets(site_count: usize) -> Vec<ModelDataset> {
    let create_dataset = |index| {
        let records = vec![Record::parse("chr1:100:A:G", "01"), Record::parse("chr1:4000000:C:T", "10")];
        let mut model = ModelDataset::new(&format!("d{index}"), &format!("s{index}"), records);
        for contig in model.dataset.contigs.values_mut() {
            (contig.extent, contig.compressed_size) = (Interval::new(1, 1 << 22), (TASKS_PER_DATASET as u64) << 24);
        }
        model
    };
    (0..site_count).map(create_dataset).collect()
}

/// Returns the duration of a scan and the tasks that it sent, with one worker four times as slow as the others.
async fn time_scan(tuning: QueryTuning) -> (Duration, usize) {
    let cluster = Cluster::start_with_tuning(create_wide_datasets(3), tuning).await;
    cluster.workers.lock().task_durations = WORKERS.into_iter().zip([1, 1, 4].map(Duration::from_secs)).collect();
    sleep(Duration::from_secs(1)).await;
    let start_time = Instant::now();
    let document = cluster.run_query(json!({"kind": "count", "region": "chr1"})).await;
    assert_includes(&document, json!({"state": "complete", "result": {"carrier_count": 6}}));
    (start_time.elapsed(), cluster.workers.lock().received_tasks.len())
}

#[tokio::test(start_paused = true)]
async fn large_tasks_move_to_faster_workers_without_repetition() {
    // The workers finish 2.25 tasks a second together, so the scan takes at least 43 s.
    let (duration, task_count) = time_scan(QueryTuning::default()).await;
    assert!(duration < Duration::from_secs(53), "{duration:?}");
    assert_eq!(task_count, 3 * TASKS_PER_DATASET);
    let (duration, _) = time_scan(QueryTuning { steal_tasks: false, ..QueryTuning::default() }).await;
    assert!(duration > Duration::from_secs(80), "{duration:?}");
}

/// Returns a cluster with one site, whose byte rate allows a scan in 32 s.
async fn start_rate_limited_cluster() -> Cluster {
    let mut datasets = create_wide_datasets(1);
    datasets[0].dataset.contigs.values_mut().for_each(|contig| contig.compressed_size /= 2);
    let cluster = Cluster::start(datasets).await;
    let site = Site { id: "s0".into(), max_bytes_per_second: Some(8 << 20), ..Site::default() };
    cluster.change_catalog(CatalogChange::PutSite(site.into())).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn every_reader_uses_its_share_of_a_byte_rate_until_a_scan_ends() {
    let cluster = start_rate_limited_cluster().await;
    // The shares are 2/3, 1/6 and 1/6, and a task has half a second of the whole rate.
    let durations = [750, 3000, 3000].map(Duration::from_millis);
    cluster.workers.lock().task_durations = WORKERS.into_iter().zip(durations).collect();
    let start_time = Instant::now();
    let document = cluster.run_query(json!({"kind": "count", "region": "chr1"})).await;
    assert_includes(&document, json!({"state": "complete", "result": {"carrier_count": 2}}));
    assert!(start_time.elapsed() < Duration::from_secs(37), "{:?}", start_time.elapsed());
    assert_eq!(cluster.workers.lock().received_tasks.len(), 2 * TASKS_PER_DATASET);
}

#[tokio::test(start_paused = true)]
async fn overlapping_scans_send_equal_tasks_to_one_reader_at_once_under_a_byte_rate() {
    let cluster = start_rate_limited_cluster().await;
    cluster.workers.lock().task_durations = WORKERS.into_iter().zip([Duration::from_millis(1500); 3]).collect();
    let run_scan = |region| cluster.run_query(json!({"kind": "count", "region": region}));
    let list_tasks = async {
        sleep(Duration::from_secs(1)).await;
        cluster.workers.lock().received_tasks.len()
    };
    let (_, _, early_count) = tokio::join!(run_scan("chr1"), run_scan("chr1:1048577-4194304"), list_tasks);
    assert_eq!(early_count, 2 * TASKS_PER_DATASET * 7 / 4);
}

#[tokio::test(start_paused = true)]
async fn paced_tasks_leave_a_paused_worker() {
    let cluster = start_rate_limited_cluster().await;
    cluster.workers.lock().paused_workers.push(2);
    let document = cluster.run_query(json!({"kind": "count", "region": "chr1", "timeout_s": 40})).await;
    assert_includes(&document, json!({"state": "complete", "result": {"carrier_count": 2}}));
}

#[tokio::test(start_paused = true)]
async fn placement_by_site_uses_one_reader() {
    for (placement, expected_count) in [(Placement::Window, WORKERS.len()), (Placement::Site, 1)] {
        let tuning = QueryTuning { placement, steal_tasks: false, ..QueryTuning::default() };
        let cluster = Cluster::start_with_tuning(create_wide_datasets(1), tuning).await;
        let document = cluster.run_query(json!({"kind": "count", "region": "chr1"})).await;
        assert_includes(&document, json!({"state": "complete", "result": {"carrier_count": 2}}));
        let reader_count = cluster.workers.lock().received_tasks.iter().map(|(worker, _)| worker).unique().count();
        assert_eq!(reader_count, expected_count, "{placement:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn hung_site_does_not_block_the_deferred_tasks_of_other_sites() {
    let cluster = Cluster::start(create_wide_datasets(3)).await;
    cluster.set_reaction(|_, site, _| if site == "s0" { HANG } else { ANSWER });
    let document = cluster.run_query(json!({"kind": "count", "region": "chr1", "timeout_s": 10})).await;
    assert_includes(&document, json!({"incomplete_sites": ["s0"], "result": {"carrier_count": 4}}));
}

#[tokio::test(start_paused = true)]
async fn deferred_tasks_leave_a_paused_worker() {
    let cluster = Cluster::start(create_wide_datasets(3)).await;
    cluster.workers.lock().paused_workers.push(2);
    let document = cluster.run_query(json!({"kind": "count", "region": "chr1", "timeout_s": 5})).await;
    assert_includes(&document, json!({"state": "complete", "result": {"carrier_count": 6}}));
}

#[tokio::test(start_paused = true)]
async fn uncached_tasks_avoid_only_a_worker_that_is_slower_than_the_others() {
    let cluster = Cluster::start(create_wide_datasets(30)).await;
    for (delays_ms, expected_workers) in [([0, 60, 0], &[1, 3][..]), ([60, 60, 60], &WORKERS), ([0, 0, 0], &WORKERS)] {
        cluster.workers.lock().ping_delays = WORKERS.into_iter().zip(delays_ms.map(Duration::from_millis)).collect();
        sleep(Duration::from_secs(1)).await;
        cluster.run_query(json!({"kind": "count", "variant": "chr1:100:A:G"})).await;
        let tasks = std::mem::take(&mut cluster.workers.lock().received_tasks);
        assert_eq!(tasks.iter().map(|(worker, _)| *worker).sorted().dedup().collect_vec(), expected_workers);
    }
}

/// Offers 30 uncached queries/s for 40 s to a site whose reads take 2 s, and one of whose readers serves 4 a second.
async fn count_incomplete_answers(balances_readers: bool) -> usize {
    let tuning = QueryTuning { balances_readers, hedge_tasks: false, ..QueryTuning::default() };
    let cluster = Cluster::start_with_tuning(create_wide_datasets(1), tuning).await;
    let mut idle_time = Instant::now();
    cluster.set_reaction(move |worker, _, _| {
        if worker != WORKERS[0] {
            return Reaction::AnswerAfter(Duration::from_secs(2));
        }
        idle_time = idle_time.max(Instant::now()) + Duration::from_millis(250);
        Reaction::AnswerAfter(idle_time - Instant::now() + Duration::from_secs(2))
    });
    let run_query = async |index: u32| {
        sleep(Duration::from_secs(1) * index / 30).await;
        let position = 1 + (index % TASKS_PER_DATASET as u32) * (1 << 17) + index;
        let request = json!({"kind": "count", "variant": format!("chr1:{position}:A:G")});
        submit_as(&cluster, &format!("user{index}"), request)
            .await
            .is_ok_and(|document| document.state == QueryState::Complete)
    };
    join_all((0..1200).map(run_query)).await.into_iter().filter(|is_complete| !is_complete).count()
}

#[tokio::test(start_paused = true)]
async fn reader_with_a_long_queue_at_a_congested_site_gets_fewer_tasks() {
    assert_eq!(count_incomplete_answers(true).await, 0);
    assert!(count_incomplete_answers(false).await > 100);
}
