//! Submitting, finishing, finding and listing queries.

use std::time::Duration;

use fedvar_ledger::disk::Table;
use fedvar_ledger::{LedgerConfig, LedgerError};
use fedvar_results::{QueryState, Submission};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn first_outcome_wins_and_wakes_waiters() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let id = cluster[0].results.submit_query(create_submission(&cluster[0], None), None).await.unwrap().id;
    let running = cluster[1].results.wait_for_query(id, Duration::from_secs(1)).await.unwrap();
    assert_eq!(running.state, QueryState::Running { executor: cluster[0].get_executor_id() });
    let (start_time, sites) = (Instant::now(), Default::default());
    let (awaited, first, second) = tokio::join!(
        cluster[2].results.wait_for_query(id, Duration::from_secs(60)),
        cluster[0].results.finish_query(id, create_outcome("complete"), &sites),
        cluster[1].results.finish_query(id, create_outcome("cancelled"), &sites),
    );
    assert!(start_time.elapsed() < Duration::from_secs(1));
    assert!(first.as_ref().unwrap().state.get_outcome().is_some());
    assert_eq!((&awaited, &second), (&first, &first));
}

#[tokio::test(start_paused = true)]
async fn concurrent_uses_of_a_key_give_one_query_for_each_owner() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let submit = async |index: usize| {
        let (member, outcome) = (&cluster[index % 3], (index != 4).then(|| create_outcome(&index.to_string())));
        member.results.submit_query(create_submission(member, Some("key")), outcome).await.unwrap()
    };
    let records = join_all((0..9).map(submit)).await;
    assert!(records.iter().all(|record| *record == records[0]));
    assert_eq!(find_by_key(&cluster[2], "key").await.unwrap().as_ref(), records.first());
    assert_eq!(list_audited_ids(&cluster[0], &Default::default(), 10).await, [records[0].id]);
    let idempotency_key = Some(fedvar_results::IdempotencyKey::new("bob", "key"));
    let other = Submission { owner: "bob".into(), idempotency_key, ..create_submission(&cluster[1], None) };
    assert_ne!(cluster[1].results.submit_query(other, None).await.unwrap().id, records[0].id);
}

#[tokio::test(start_paused = true)]
async fn key_that_is_indexed_between_its_check_and_its_commit_is_not_used_twice() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let mut late = create_submission(&cluster[1], Some("key"));
    assert_eq!(cluster[1].results.find_query_by_key(late.idempotency_key.as_mut().unwrap()).await, Ok(None));
    let first = commit_submission(&cluster[0], create_submission(&cluster[0], Some("key")), 0).await;
    commit_mixed_queries(&cluster[0], 12).await;
    wait_until(async || cluster[1].read_manifest().header.indexed_batch_count > 0).await;
    assert_eq!(cluster[1].results.submit_query(late.clone(), None).await.as_ref(), Ok(&first));
    assert_eq!(commit_submission(&cluster[1], late, 0).await, first);
}

#[tokio::test(start_paused = true)]
async fn indexed_queries_leave_the_ledger_and_are_found_by_id_key_and_owner() {
    let mut cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let mut records = Vec::new();
    for index in 0..700 {
        let member = &cluster[index % 3];
        records.push(commit_submission(member, create_submission(member, Some(&index.to_string())), 0).await);
        commit_submission(member, Submission { owner: "bob".into(), ..create_submission(member, None) }, 0).await;
        sleep(Duration::from_millis(3)).await;
    }
    records.push(cluster[0].results.submit_query(create_submission(&cluster[0], Some("700")), None).await.unwrap());
    wait_until(async || cluster.disks.values().all(|disk| disk.count_keys(Table::Batches) < 10)).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    cluster.assert_records(&records).await;
    for (index, record) in records.iter().enumerate() {
        assert_eq!(find_by_key(&cluster[index % 3], &index.to_string()).await.unwrap().as_ref(), Some(record));
    }
    assert_eq!(find_by_key(&cluster[0], "unused").await, Ok(None));
    assert_eq!(cluster[0].results.get_query(records[5].id.get_successor()).await, Err(LedgerError::QueryNotFound));
    records.sort_by_key(|record| std::cmp::Reverse(record.id));
    assert_eq!(cluster[1].results.list_queries("alice", 1_000).await.unwrap(), records);
    for record in &records[1..50] {
        cluster[1].results.release_query(record.id).await.unwrap();
    }
    assert_eq!(cluster[2].results.list_queries("alice", 5).await.unwrap()[1..], records[50..54]);
    assert_eq!(cluster[2].results.list_queries("carol", 5).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn one_node_claims_the_query_of_a_stopped_leader() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader = cluster.find_leader().await;
    let [first, second] = [(leader + 1) % 3, (leader + 2) % 3];
    let executor = cluster[leader].get_executor_id();
    let id = cluster[leader].results.submit_query(create_submission(&cluster[leader], None), None).await.unwrap().id;
    wait_until(async || cluster[first].find_live_executor(executor) == Some(get_address(leader))).await;
    let stop_time = Instant::now();
    cluster.stop_node(leader).await;
    let claims = join_all([first, second].map(|index| cluster[index].results.claim_query(id, executor))).await;
    assert!(stop_time.elapsed() < Duration::from_secs(2));
    assert!(claims.contains(&Ok(true)) && claims.contains(&Ok(false)));
    assert_eq!(cluster[first].find_live_executor(executor), None);
    assert_ne!(cluster[first].results.list_running_queries()[0].executor, executor);
}

#[tokio::test(start_paused = true)]
async fn equal_chunks_are_stored_once_in_a_segment() {
    let cluster = Cluster::start(1, LedgerConfig::default()).await;
    let records = join_all((0..100).map(|_| commit_query(&cluster[0]))).await;
    cluster.assert_records(&records).await;
    assert!(measure_files(&cluster) < 3 * 3_000 + 100 * 200);
}

#[tokio::test(start_paused = true)]
async fn outcome_of_a_plan_on_an_earlier_catalog_is_not_committed() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (first, second, sites) = (&cluster[0].results, &cluster[1].results, Default::default());
    let id = first.submit_query(create_submission(&cluster[0], None), None).await.unwrap().id;
    // The plan commits while the outcome is written, so only the ledger can reject it.
    cluster.segments.values().for_each(|directory| directory.set_latency(Duration::from_millis(50)));
    let (earlier, added) = tokio::join!(
        first.finish_planned_query(id, create_outcome("earlier"), &sites, 7),
        second.add_query_sites(id, Default::default(), 8),
    );
    assert_eq!((earlier.unwrap().state.get_outcome(), added), (None, Ok(())));
    let later = second.finish_planned_query(id, create_outcome("later"), &sites, 8).await.unwrap();
    assert_eq!(later.state, QueryState::Finished(create_outcome("later")));
}
