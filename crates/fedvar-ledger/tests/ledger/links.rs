//! Links that are slow, or that work in one direction only.

use std::time::Duration;

use fedvar_ledger::LedgerConfig;
use fedvar_results::Submission;
use tokio::time::{sleep, timeout};

use crate::cluster::*;

/// 20 Mbit/s.
const SLOW_DELAY_PER_KIB: Duration = Duration::from_micros(410);

async fn start_on_slow_links() -> Cluster {
    start_with_link_delay(SLOW_DELAY_PER_KIB).await
}

async fn start_with_link_delay(delay_per_kib: Duration) -> Cluster {
    let mut cluster = Cluster::new(3, LedgerConfig::default());
    cluster.link_faults.lock().delays_per_kib = (0..3).map(|index| (get_address(index), delay_per_kib)).collect();
    cluster.start_all().await;
    cluster
}

fn create_large_submission(member: &Member, request_size: usize) -> Submission {
    let request: Vec<_> = (0..request_size).map(|offset| (offset % 251) as u8).collect();
    Submission { request: request.into(), ..create_submission(member, None) }
}

/// Changed `link_faults` apply to new connections only.
fn reopen_connections(cluster: &Cluster, node_index: usize) {
    cluster.isolate_node(node_index);
    cluster.connect_node(node_index);
}

#[tokio::test(start_paused = true)]
async fn leader_that_nobody_can_call_is_replaced_and_returns() {
    for node_count in [3, 5] {
        let cluster = Cluster::start(node_count, LedgerConfig::default()).await;
        let leader = cluster.find_leader().await;
        cluster.link_faults.lock().blocked_address = Some(get_address(leader));
        reopen_connections(&cluster, leader);
        let mut records = Vec::new();
        for offset in 1..node_count {
            sleep(Duration::from_secs(8)).await;
            records.push(commit_query(&cluster[(leader + offset) % node_count]).await);
            assert!(!cluster[leader].is_ready());
        }
        cluster.link_faults.lock().blocked_address = None;
        cluster.wait_until_ready().await;
        cluster.assert_records(&records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn leader_whose_entries_do_not_arrive_is_replaced_and_returns() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader = cluster.find_leader().await;
    cluster.link_faults.lock().delays_per_kib.insert(get_address(leader), Duration::from_secs(3_600));
    reopen_connections(&cluster, leader);
    let submission = create_large_submission(&cluster[leader], 500_000);
    cluster[leader].results.submit_query(submission, None).await.unwrap_err();
    sleep(Duration::from_secs(20)).await;
    let records = [commit_query(&cluster[(leader + 1) % 3]).await];
    cluster.link_faults.lock().delays_per_kib.clear();
    reopen_connections(&cluster, leader);
    cluster.wait_until_ready().await;
    cluster.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn large_request_commits_on_slow_links_while_other_queries_do() {
    let mut cluster = start_on_slow_links().await;
    let (leader, mut records) = (cluster.find_leader().await, Vec::new());
    for member in [&cluster[leader], &cluster[(leader + 1) % 3]] {
        let commit_queries = async {
            for node_index in (0..3).cycle() {
                commit_query(&cluster[node_index]).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            () = commit_queries => {}
            record = member.results.submit_query(create_large_submission(member, 15_000_000), None) => {
                records.push(record.unwrap());
            }
        }
    }
    cluster.stop_all().await;
    cluster.start_all().await;
    for (node_index, record) in (0..3).zip(records.iter().cycle()) {
        assert!(cluster[node_index].results.get_query(record.id).await.unwrap() == *record);
    }
}

#[tokio::test(start_paused = true)]
async fn lagging_follower_catches_up_on_a_link_of_2_mbit_s() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader = cluster.find_leader().await;
    let follower = (leader + 1) % 3;
    cluster.isolate_node(follower);
    for _ in 0..6 {
        cluster[leader].results.submit_query(create_large_submission(&cluster[leader], 900_000), None).await.unwrap();
    }
    cluster.link_faults.lock().delays_per_kib.insert(get_address(leader), 10 * SLOW_DELAY_PER_KIB);
    cluster.connect_node(follower);
    // One transfer of the entries takes 22 s.
    sleep(Duration::from_secs(30)).await;
    cluster[follower].read_catalog().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn large_result_is_stored_and_readable_everywhere_on_slow_links() {
    let cluster = start_on_slow_links().await;
    let mut document = vec![0; 30_000_000];
    blake3::Hasher::new().finalize_xof().fill(&mut document);
    let outcome = fedvar_results::Outcome { document: document.into(), ..create_outcome("") };
    let record = cluster[0].results.submit_query(create_submission(&cluster[0], None), Some(outcome)).await.unwrap();
    for node_index in 0..3 {
        assert!(cluster[node_index].results.get_query(record.id).await.unwrap() == record);
    }
}

#[tokio::test(start_paused = true)]
async fn small_results_are_stored_while_a_large_one_is_on_slow_links() {
    store_large_result_beside_small_ones(start_on_slow_links().await, 30_000_000, 1).await;
}

#[tokio::test(start_paused = true)]
async fn small_results_do_not_reset_the_timeout_of_a_large_one_on_links_of_8_mbit_s() {
    store_large_result_beside_small_ones(start_with_link_delay(SLOW_DELAY_PER_KIB * 5 / 2).await, 10_000_000, 4).await;
}

async fn store_large_result_beside_small_ones(cluster: Cluster, document_size: usize, max_attempt_count: usize) {
    let mut document = vec![0; document_size];
    blake3::Hasher::new().finalize_xof().fill(&mut document);
    let outcome = fedvar_results::Outcome { document: document.into(), ..create_outcome("") };
    let member = &cluster[0];
    let store_small_results = async {
        loop {
            let submission =
                member.results.submit_query(create_submission(member, None), Some(create_outcome("small")));
            timeout(Duration::from_secs(1), submission).await.expect("a small result waits").unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    let store_large_result = async {
        for attempt_count in 1.. {
            match member.results.submit_query(create_submission(member, None), Some(outcome.clone())).await {
                Ok(_) => break,
                Err(error) => assert!(attempt_count < max_attempt_count, "{error}"),
            }
        }
    };
    tokio::select! {
        biased;
        _ = store_small_results => {}
        () = store_large_result => {}
    }
}
