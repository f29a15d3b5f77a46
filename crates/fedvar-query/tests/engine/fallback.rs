//! The row buffers and the quota that the two runs of a blocked streaming merge use.

use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::{LedgerConfig, LedgerError};
use fedvar_protocol::tuning::QueryTuning;
use fedvar_results::ChunkWriter;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::balancing::create_wide_datasets;
use crate::cluster::{ANSWER, Cluster, HANG, LONG_WAIT, Reaction, assert_includes};
use crate::model::{ModelDataset, Record};

#[tokio::test(start_paused = true)]
async fn queries_that_a_hung_site_blocks_leave_their_row_buffers_to_waiting_queries() {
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
#[should_panic(expected = "outage-19")]
async fn query_with_a_short_timeout_gets_a_row_buffer_beside_blocked_queries() {
    let cluster = Cluster::start(create_wide_datasets(2)).await;
    cluster.set_reaction(|_, site, _| if site == "s0" { HANG } else { ANSWER });
    let request = json!({"kind": "records", "region": "chr1", "sites": ["s1"], "timeout_s": 20});
    assert_eq!(cluster.run_query(request.clone()).await["state"], "complete");
    for _ in 0..8 {
        cluster.start_query(json!({"kind": "records", "region": "chr1", "timeout_s": 200})).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let document = cluster.run_query(request).await;
    assert_eq!(document["state"], "complete", "outage-19: {document}");
}

#[tokio::test(start_paused = true)]
async fn slow_site_has_the_whole_timeout_while_no_query_waits_for_a_row_buffer() {
    let cluster = Cluster::start(create_wide_datasets(2)).await;
    let recovery_time = Instant::now() + Duration::from_secs(30);
    cluster.set_reaction(move |_, site, _| match site {
        "s0" => Reaction::AnswerAfter(recovery_time.saturating_duration_since(Instant::now())),
        _ => ANSWER,
    });
    let request = json!({"kind": "records", "region": "chr1", "timeout_s": 40});
    for document in join_all((0..8).map(|_| cluster.run_query(request.clone()))).await {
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
    // The merge needs the next row of each dataset, so it stores the rows of `s1` up to this one.
    datasets[0].records.insert(1, Record::parse("chr1:2900000:A:G", "01"));
    datasets
}

#[tokio::test(start_paused = true)]
async fn result_that_fits_the_quota_once_is_stored_beside_a_blocking_site() {
    // With a recovery, the first run reaches the quota. Without one, the fallback run does.
    for (blocked_position, delay_s) in [(3_000_000, 1000), (1, 30)] {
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
        assert_eq!(byte_count > 2 << 20, blocked_position > 1, "the first run has stored {byte_count} bytes");
        let document = cluster.get_document(&id, LONG_WAIT).await;
        assert_includes(&document, json!({"incomplete_sites": ["s0"], "result": {"variant_count": INSERTION_COUNT}}));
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
async fn blocked_first_run_leaves_its_quota_to_another_query() {
    // The owner's share of 8 MiB holds two results, but not the rows of the first run as well.
    let cluster = start_cluster_with_hung_site(16, Duration::ZERO).await;
    cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 40})).await;
    sleep(Duration::from_secs(30)).await;
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "sites": ["s1"]})).await;
    let document = cluster.get_document(&id, LONG_WAIT).await;
    assert_ne!(document["error"]["code"], "quota_exceeded", "the first run keeps its rows");
    assert_eq!(document["state"], "complete", "{document}");
}

#[tokio::test(start_paused = true)]
async fn fallback_run_that_reaches_the_quota_keeps_the_healthy_site() {
    let task_duration = Duration::from_millis(500);
    let cluster = start_cluster_with_hung_site(1024, task_duration).await;
    let start_time = Instant::now();
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "sites": ["s1"]})).await;
    assert_eq!(cluster.get_document(&id, LONG_WAIT).await["state"], "complete");
    let timeout_s = 3 * start_time.elapsed().as_secs();
    for query_quota_mib in [1024, 10] {
        let cluster = start_cluster_with_hung_site(query_quota_mib, task_duration).await;
        let request = json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": timeout_s});
        let document = cluster.get_document(&cluster.start_query(request).await, LONG_WAIT).await;
        assert_eq!(document["incomplete_sites"], json!(["s0"]), "query_quota_mib is {query_quota_mib}");
    }
}

/// Fills the share of `alice` without a refused upload, which would revoke the rows of a blocked first run.
async fn fill_quota(cluster: &Cluster) -> ChunkWriter {
    let mut writer = cluster.results.create_chunk_writer("alice", Default::default(), Bytes::clone);
    while cluster.results.check_admission("alice").is_ok() {
        writer.append_chunk(vec![7; (1 << 20) + 1].into()).await.unwrap();
        sleep(Duration::from_millis(500)).await;
    }
    let result = cluster.results.check_admission("alice");
    assert!(matches!(result, Err(LedgerError::QuotaExceeded { .. })), "{result:?}");
    writer
}

#[tokio::test(start_paused = true)]
async fn last_rows_of_the_fallback_run_get_the_quota_of_a_first_run_that_reached_the_deadline() {
    let cluster = start_cluster_with_hung_site(16, Duration::ZERO).await;
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 40})).await;
    sleep(Duration::from_secs(30)).await;
    // The fallback run has ended, and other rows fill the owner's share.
    let _writer = fill_quota(&cluster).await;
    let document = cluster.get_document(&id, LONG_WAIT).await;
    assert_includes(&document, json!({"incomplete_sites": ["s0"], "result": {"variant_count": INSERTION_COUNT}}));
}

#[tokio::test(start_paused = true)]
async fn blocked_first_run_leaves_its_quota_to_a_new_submission() {
    let cluster = start_cluster_with_hung_site(16, Duration::ZERO).await;
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 40})).await;
    sleep(Duration::from_secs(30)).await;
    let _writer = fill_quota(&cluster).await;
    let document = cluster.run_query(json!({"kind": "count", "variant": "1:100:A:G", "sites": ["s1"]})).await;
    assert_eq!(document["state"], "complete", "{document}");
    let document = cluster.get_document(&id, LONG_WAIT).await;
    assert_includes(&document, json!({"incomplete_sites": ["s0"], "result": {"variant_count": INSERTION_COUNT}}));
}

#[tokio::test(start_paused = true)]
async fn blocked_first_run_keeps_rows_that_cannot_lift_a_refusal() {
    let cluster = start_cluster_with_hung_site(40, Duration::ZERO).await;
    let mut writer = cluster.results.create_chunk_writer("bob", Default::default(), Bytes::clone);
    while cluster.results.check_admission("bob").is_ok() {
        writer.append_chunk(vec![7; (1 << 20) + 1].into()).await.unwrap();
        sleep(Duration::from_millis(500)).await;
    }
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 40})).await;
    sleep(Duration::from_secs(30)).await;
    let result = cluster.results.request_admission("bob").await;
    assert!(matches!(result, Err(LedgerError::QuotaExceeded { .. })), "{result:?}");
    assert_eq!(cluster.get_document(&id, Duration::from_secs(5)).await["state"], "running");
}

#[tokio::test(start_paused = true)]
async fn first_run_that_is_no_longer_blocked_keeps_its_rows() {
    let cluster = start_cluster_with_hung_site(40, Duration::ZERO).await;
    let start_time = Instant::now();
    // The fallback run starts after 100 s. The second delay is less than half of the remaining time.
    cluster.set_reaction(move |_, site, task| {
        let end_time_s = match (site, task.operation.get_selection()) {
            ("s0", Some(selection)) if selection.interval.end >= 4_000_000 => 150,
            ("s0", Some(selection)) if selection.interval.end >= 3_000_000 => 120,
            _ => 0,
        };
        Reaction::AnswerAfter(Duration::from_secs(end_time_s).saturating_sub(start_time.elapsed()))
    });
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 200})).await;
    sleep(Duration::from_secs(125)).await;
    let writer = fill_quota(&cluster).await;
    let result = cluster.results.request_admission("alice").await;
    assert!(matches!(result, Err(LedgerError::QuotaExceeded { .. })), "{result:?}");
    writer.release_chunks().await;
    assert_eq!(cluster.get_document(&id, Duration::ZERO).await["state"], "running");
    assert_eq!(cluster.get_document(&id, LONG_WAIT).await["state"], "complete");
}

#[tokio::test(start_paused = true)]
async fn fallback_run_is_repeated_if_a_first_run_without_a_lease_had_its_quota() {
    let cluster = start_cluster_with_hung_site(10, Duration::ZERO).await;
    let start_time = Instant::now();
    let answer_at =
        move |time_s| Reaction::AnswerAfter(Duration::from_secs(time_s).saturating_sub(start_time.elapsed()));
    // The fallback run starts after 100 s, and gets its rows just after the first run has advanced.
    cluster.set_reaction(move |_, site, task| match (site, task.operation.get_selection()) {
        ("s0", Some(selection)) if selection.interval.end >= 4_000_000 => HANG,
        ("s0", Some(selection)) if selection.interval.end >= 3_000_000 => answer_at(105),
        ("s1", _) if start_time.elapsed().as_secs() > 50 => answer_at(110),
        _ => ANSWER,
    });
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "limit": 1, "timeout_s": 200})).await;
    sleep(Duration::from_secs(120)).await;
    let document = cluster.get_document(&id, LONG_WAIT).await;
    assert_includes(&document, json!({"incomplete_sites": ["s0"], "result": {"variant_count": INSERTION_COUNT}}));
}
