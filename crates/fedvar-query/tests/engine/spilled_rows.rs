//! A query that waits for a site keeps no other query from memory or from the quota.

use std::collections::BTreeSet;
use std::time::Duration;

use fedvar_ledger::LedgerConfig;
use fedvar_protocol::tuning::QueryTuning;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::balancing::create_wide_datasets;
use crate::cluster::{ANSWER, Cluster, HANG, LONG_WAIT, Reaction};
use crate::model::{ModelDataset, Record};

#[tokio::test(start_paused = true)]
async fn queries_that_a_hung_site_blocks_keep_the_other_site() {
    let cluster = Cluster::start(create_wide_datasets(2)).await;
    cluster.set_reaction(|_, site, _| if site == "s0" { HANG } else { ANSWER });
    let request = json!({"kind": "records", "region": "chr1", "timeout_s": 40});
    let start_time = Instant::now();
    for document in join_all((0..12).map(|_| cluster.run_query(request.clone()))).await {
        assert_eq!(document["incomplete_sites"], json!(["s0"]), "{document}");
    }
    assert!(start_time.elapsed() < Duration::from_secs(40), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn query_with_a_short_timeout_is_complete_beside_blocked_queries() {
    let cluster = Cluster::start(create_wide_datasets(2)).await;
    cluster.set_reaction(|_, site, _| if site == "s0" { HANG } else { ANSWER });
    let request = json!({"kind": "records", "region": "chr1", "sites": ["s1"], "timeout_s": 20});
    assert_eq!(cluster.run_query(request.clone()).await["state"], "complete");
    for _ in 0..8 {
        cluster.start_query(json!({"kind": "records", "region": "chr1", "timeout_s": 200})).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let document = cluster.run_query(request).await;
    assert_eq!(document["state"], "complete", "{document}");
}

#[tokio::test(start_paused = true)]
async fn slow_site_has_the_whole_timeout_of_more_queries_than_row_buffers() {
    let cluster = Cluster::start(create_wide_datasets(2)).await;
    let recovery_time = Instant::now() + Duration::from_secs(30);
    cluster.set_reaction(move |_, site, _| match site {
        "s0" => Reaction::AnswerAfter(recovery_time.saturating_duration_since(Instant::now())),
        _ => ANSWER,
    });
    let request = json!({"kind": "records", "region": "chr1", "timeout_s": 40});
    for document in join_all((0..12).map(|_| cluster.run_query(request.clone()))).await {
        assert_eq!(document["state"], "complete", "{document}");
    }
}

const INSERTION_COUNT: u64 = 4000;

/// The rows of `s1` take between 3 and 5 MiB.
fn create_large_datasets() -> Vec<ModelDataset> {
    let (mut datasets, mut random) = (create_wide_datasets(2), StdRng::seed_from_u64(1));
    let create_record = |index| {
        let bases: String = (0..3000).map(|_| ['A', 'C', 'G', 'T'][random.random_range(0..4)]).collect();
        let mut record = Record::parse("chr1:1:A:C", "01");
        (record.variant.position, record.variant.end) = (1000 * index + 1, 1000 * index + 1);
        record.variant.alternate = format!("A{bases}C").as_str().into();
        record
    };
    datasets[1].records = (0..INSERTION_COUNT).map(create_record).collect();
    datasets[0].records.insert(1, Record::parse("chr1:2900000:A:G", "01"));
    datasets
}

#[tokio::test(start_paused = true)]
async fn rows_beyond_their_estimate_stay_in_memory_up_to_the_limit() {
    for (row_buffer_kib, expected_file_count) in [(32 << 10, 0), (4 << 10, 1)] {
        let tuning = QueryTuning { row_buffer_kib, ..QueryTuning::default() };
        let cluster = Cluster::start_with_tuning(create_large_datasets(), tuning).await;
        cluster.set_reaction(
            |_, site, _| if site == "s0" { Reaction::AnswerAfter(Duration::from_secs(1)) } else { ANSWER },
        );
        let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 400})).await;
        assert_eq!(cluster.get_document(&id, LONG_WAIT).await["state"], "complete");
        assert_eq!(cluster.read_metric("query_spill_files_total"), expected_file_count);
    }
}

#[tokio::test(start_paused = true)]
async fn result_that_fits_the_quota_once_is_stored_beside_a_blocking_site() {
    for (blocked_position, delay_s, expected_sites) in [(3_000_000, 1000, json!(["s0"])), (1, 30, json!([]))] {
        let tuning = QueryTuning { row_buffer_kib: 0, ..QueryTuning::default() };
        let config = LedgerConfig { query_quota_mib: 10, ..LedgerConfig::default() };
        let cluster = Cluster::start_with_config(create_large_datasets(), tuning, config).await;
        let (start_time, delay) = (Instant::now(), Duration::from_secs(delay_s));
        cluster.set_reaction(move |_, site, task| match (site, task.operation.get_selection()) {
            ("s0", Some(selection)) if selection.interval.end >= blocked_position => {
                Reaction::AnswerAfter(delay.saturating_sub(start_time.elapsed()))
            }
            _ => ANSWER,
        });
        let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 40})).await;
        sleep(Duration::from_secs(15)).await;
        let byte_count = cluster.results.get_status().byte_count;
        assert!(byte_count < 1 << 16, "the waiting query has stored {byte_count} bytes");
        let document = cluster.get_document(&id, LONG_WAIT).await;
        assert_eq!(document["incomplete_sites"], expected_sites);
        let datasets = &create_large_datasets()[usize::from(delay_s > 40)..];
        let variants = datasets.iter().flat_map(|dataset| &dataset.records).map(|record| &record.variant);
        assert_eq!(document["result"]["variant_count"], BTreeSet::from_iter(variants).len());
        sleep(Duration::from_secs(1)).await;
        let byte_count = cluster.results.get_status().byte_count;
        assert!((3 << 20..5 << 20).contains(&byte_count), "{byte_count}");
    }
}

/// Starts a cluster in which `s0` hangs after three quarters of the rows, and a task of `s1` takes `task_duration`.
async fn start_cluster_with_hung_site(query_quota_mib: u64, task_duration: Duration) -> Cluster {
    let tuning = QueryTuning { row_buffer_kib: 0, ..QueryTuning::default() };
    let config = LedgerConfig { query_quota_mib, ..LedgerConfig::default() };
    let cluster = Cluster::start_with_config(create_large_datasets(), tuning, config).await;
    cluster.set_reaction(move |_, site, task| match (site, task.operation.get_selection()) {
        ("s0", Some(selection)) if selection.interval.end >= 3_000_000 => HANG,
        ("s1", _) => Reaction::AnswerAfter(task_duration),
        _ => ANSWER,
    });
    cluster
}

#[tokio::test(start_paused = true)]
async fn waiting_query_leaves_the_quota_to_another_query() {
    // The owner's share of 8 MiB holds only two results.
    let cluster = start_cluster_with_hung_site(16, Duration::ZERO).await;
    cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 40})).await;
    sleep(Duration::from_secs(30)).await;
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "sites": ["s1"]})).await;
    let document = cluster.get_document(&id, LONG_WAIT).await;
    assert_eq!(document["state"], "complete", "{document}");
}

#[tokio::test(start_paused = true)]
async fn healthy_site_is_read_once_beside_a_hung_one() {
    let task_duration = Duration::from_millis(500);
    let cluster = start_cluster_with_hung_site(1024, task_duration).await;
    let start_time = Instant::now();
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "sites": ["s1"]})).await;
    assert_eq!(cluster.get_document(&id, LONG_WAIT).await["state"], "complete");
    let timeout_s = 3 * start_time.elapsed().as_secs() / 2;
    for query_quota_mib in [1024, 10] {
        let cluster = start_cluster_with_hung_site(query_quota_mib, task_duration).await;
        let request = json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": timeout_s});
        let document = cluster.get_document(&cluster.start_query(request).await, LONG_WAIT).await;
        assert_eq!(document["incomplete_sites"], json!(["s0"]), "query_quota_mib is {query_quota_mib}");
    }
}

#[tokio::test(start_paused = true)]
async fn unreadable_or_unwritable_file_fails_the_query() {
    for is_full in [true, false] {
        let cluster = start_cluster_with_hung_site(1024, Duration::ZERO).await;
        cluster.directory.set_read_fault(|name, _| name.is_empty());
        let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 40})).await;
        cluster.directory.set_full(is_full);
        sleep(Duration::from_secs(5)).await;
        cluster.directory.set_full(false);
        let document = cluster.get_document(&id, LONG_WAIT).await;
        assert_eq!(document["state"], "failed", "{document}");
    }
}
