//! The calls of a healthy cluster, and of one that changes or lacks its leader.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::disk::Table;
use fedvar_ledger::{LedgerConfig, LedgerError, QueryId, QueryState, RunningQuery, Submission};
use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::grants::GrantTable;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn catalog_change_is_visible_at_every_node() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    for node_index in 0..3 {
        let site_id = format!("s{node_index}");
        let version = cluster[node_index].change_catalog(None, vec![create_site_change(&site_id)]).await.unwrap();
        let catalog = cluster[(node_index + 1) % 3].read_catalog().await.unwrap();
        assert_eq!((catalog.version, catalog.sites.len()), (version, node_index + 1));
    }
}

#[tokio::test(start_paused = true)]
async fn one_of_concurrent_conditional_changes_commits() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let change = |node_index: usize| cluster[node_index].change_catalog(Some(0), vec![create_site_change("s1")]);
    let results = join_all((0..3).map(change)).await;
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1);
    assert_eq!(results.iter().filter(|result| matches!(result, Err(LedgerError::VersionConflict { .. }))).count(), 2);

    let results = join_all((0..3).map(|node_index| cluster[node_index].commit_grants(GrantTable::default()))).await;
    assert_eq!(results.iter().flatten().map(|table| table.revision).collect::<Vec<_>>(), [1]);
}

#[tokio::test(start_paused = true)]
async fn large_change_survives_a_restart_and_its_parts_are_removed_with_it() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let site = Arc::new(Site { id: "s1".into(), url: "x".repeat(1 << 20), ..Default::default() });
    cluster[0].change_catalog(None, vec![CatalogChange::PutSite(site.clone())]).await.unwrap();
    sleep(Duration::from_secs(400)).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    assert!(cluster[1].read_catalog().await.unwrap().sites["s1"] == site);
    cluster[2].change_catalog(None, vec![CatalogChange::DeleteSite("s1".into())]).await.unwrap();
    wait_until(async || cluster.disks[&0].count_keys(Table::BlobParts) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn first_outcome_wins_and_wakes_waiters() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let id = cluster[0].submit_query(create_submission(&cluster[0], None), None).await.unwrap().id;
    let running = cluster[1].wait_for_query(id, Duration::from_secs(1)).await.unwrap();
    assert_eq!(running.state, QueryState::Running { executor: cluster[0].get_executor_id() });
    let start_time = Instant::now();
    let (awaited, first, second) = tokio::join!(
        cluster[2].wait_for_query(id, Duration::from_secs(60)),
        cluster[0].finish_query(id, create_outcome("complete"), Vec::new()),
        cluster[1].finish_query(id, create_outcome("cancelled"), Vec::new()),
    );
    assert!(start_time.elapsed() < Duration::from_secs(1));
    assert!(first.as_ref().unwrap().state.get_outcome().is_some());
    assert_eq!((&awaited, &second), (&first, &first));
}

#[tokio::test(start_paused = true)]
async fn idempotency_key_is_scoped_to_its_owner() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let first = cluster[0].submit_query(create_submission(&cluster[0], Some("key")), None).await.unwrap();
    let repeated =
        cluster[1].submit_query(create_submission(&cluster[1], Some("key")), Some(create_outcome("x"))).await;
    assert_eq!(repeated.as_ref(), Ok(&first));
    let other = Submission { owner: "bob".into(), ..create_submission(&cluster[1], Some("key")) };
    assert_ne!(cluster[1].submit_query(other, None).await.unwrap().id, first.id);
    cluster[2].read_catalog().await.unwrap();
    assert_eq!(cluster[2].find_query_by_key("alice", "key"), Ok(Some(first)));
}

#[tokio::test(start_paused = true)]
async fn one_node_claims_the_query_of_a_stopped_leader() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader = cluster.find_leader().await;
    let [first, second] = [(leader + 1) % 3, (leader + 2) % 3];
    let executor = cluster[leader].get_executor_id();
    let id = cluster[leader].submit_query(create_submission(&cluster[leader], None), None).await.unwrap().id;
    wait_until(async || cluster[first].find_live_executor(executor) == Some(get_address(leader))).await;
    let stop_time = Instant::now();
    cluster.stop_node(leader).await;
    let (claimed, other) =
        tokio::join!(cluster[first].claim_query(id, executor), cluster[second].claim_query(id, executor));
    assert!(stop_time.elapsed() < Duration::from_secs(2));
    assert_eq!(claimed, other);
    assert_eq!(cluster[first].find_live_executor(executor), None);
    let QueryState::Running { executor: new_executor } = claimed.unwrap().state else { panic!("the query finished") };
    assert_ne!(new_executor, executor);
    cluster[first].read_catalog().await.unwrap();
    assert_eq!(cluster[first].list_running_queries(), [RunningQuery { id, executor: new_executor }]);
}

#[tokio::test(start_paused = true)]
async fn isolated_leader_refuses_reads_and_writes() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader_index = cluster.find_leader().await;
    cluster.isolate_node(leader_index);
    let leader = &cluster[leader_index];
    assert!(matches!(leader.read_catalog().await, Err(LedgerError::NoQuorum(_))));
    assert!(leader.confirm_leadership().await.is_err());
    assert!(matches!(leader.submit_query(create_submission(leader, None), None).await, Err(LedgerError::NoQuorum(_))));
    assert!(!leader.is_ready());
    cluster.connect_node(leader_index);
    cluster.wait_until_ready().await;
}

#[tokio::test(start_paused = true)]
async fn expired_query_differs_from_an_unknown_one_and_keeps_its_audit_record() {
    let cluster = Cluster::start(3, LedgerConfig { retention_s: 20, ..Default::default() }).await;
    let ledger = &cluster[0];
    let finished = commit_query(ledger).await;
    let running = ledger.submit_query(create_submission(ledger, Some("key")), None).await.unwrap();
    ledger.create_chunk_writer(running.id).append_chunk(create_chunk(0)).await.unwrap();
    sleep(Duration::from_secs(19)).await;
    cluster.assert_records(std::slice::from_ref(&finished)).await;
    sleep(Duration::from_secs(11)).await;
    assert_eq!(ledger.get_query(finished.id).await, Err(LedgerError::QueryExpired));
    assert_eq!(ledger.get_query(ledger.create_query_id()).await, Err(LedgerError::QueryNotFound));
    assert_eq!(finished.id.to_string().parse(), Ok(finished.id));
    assert_eq!("0".repeat(40).parse::<QueryId>(), Err(LedgerError::QueryNotFound));

    let late = ledger.finish_query(running.id, create_outcome("complete"), vec!["s2".into()]).await.unwrap();
    sleep(Duration::from_secs(15)).await;
    cluster.assert_records(&[late]).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(ledger.find_query_by_key("alice", "key"), Ok(None));
    for table in [Table::Queries, Table::IdempotencyKeys, Table::ChunkKeys, Table::ChunkData] {
        assert_eq!(cluster.disks[&1].count_keys(table), 0, "{table:?}");
    }
    assert_eq!(ledger.read_audit_page("s1", None, 10).await.unwrap().records.len(), 2);
    assert_eq!(ledger.read_audit_page("s2", None, 10).await.unwrap().records[0].query_id, running.id);
}

#[tokio::test(start_paused = true)]
async fn chunks_of_a_losing_attempt_are_removed() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let record = commit_query(&cluster[0]).await;
    let mut writer = cluster[1].create_chunk_writer(record.id);
    writer.append_chunk(create_chunk(9)).await.unwrap();
    writer.finish().await.unwrap();
    wait_until(async || cluster.disks.values().all(|disk| disk.count_keys(Table::ChunkData) == 3)).await;
    cluster.assert_records(&[record]).await;
}

#[tokio::test(start_paused = true)]
async fn audit_pages_hold_the_queries_of_one_site_newest_first() {
    let cluster = Cluster::start(1, LedgerConfig::default()).await;
    let ledger = &cluster[0];
    let mut expected_ids = Vec::new();
    for query_index in 0..10 {
        let sites = (0..=query_index).map(|site_index| format!("s{site_index}").into()).collect();
        let record = ledger.submit_query(Submission { sites, ..create_submission(ledger, None) }, None).await.unwrap();
        expected_ids.extend((query_index >= 3).then_some(record.id));
        sleep(Duration::from_millis(5)).await;
    }
    let (mut ids, mut cursor) = (Vec::new(), None);
    loop {
        let page = ledger.read_audit_page("s3", cursor, 2).await.unwrap();
        ids.extend(page.records.iter().map(|record| record.query_id));
        cursor = page.next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    expected_ids.reverse();
    assert_eq!(ids, expected_ids);
}

#[tokio::test(start_paused = true)]
async fn quota_refuses_new_queries_until_old_ones_expire() {
    let cluster = Cluster::start(3, LedgerConfig { retention_s: 20, query_quota_mib: 1, ..Default::default() }).await;
    let ledger = &cluster[0];
    let running = ledger.submit_query(create_submission(ledger, None), None).await.unwrap();
    let large = ledger.submit_query(create_submission(ledger, None), Some(create_outcome(&"x".repeat(1 << 20)))).await;
    ledger.read_catalog().await.unwrap();
    let refused = ledger.submit_query(create_submission(ledger, None), None).await;
    assert!(matches!(refused, Err(LedgerError::QuotaExceeded { .. })));
    let finished = ledger.finish_query(running.id, create_outcome("complete"), Vec::new()).await.unwrap();
    cluster.assert_records(&[large.unwrap(), finished]).await;
    wait_until(async || ledger.check_admission().is_ok()).await;
}
