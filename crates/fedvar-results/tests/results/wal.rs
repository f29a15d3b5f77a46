//! Queries that only the write-ahead log has.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::manifest::{ManifestCommand, WalCommand, WalEpoch, WalState};
use fedvar_ledger::{LedgerConfig, LedgerError};
use fedvar_results::directory::Directory;
use fedvar_results::{CatalogCheck, IdempotencyKey, Outcome, QueryRecord};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::support::*;

fn get_epoch(member: &Member) -> Arc<WalEpoch> {
    member.read_manifest().header.wal_epoch.clone()
}

pub async fn start_cluster(node_count: usize) -> Cluster {
    let cluster = Cluster::start(node_count, LedgerConfig::default()).await;
    wait_until(async || get_epoch(&cluster[0]).holders.len() == node_count).await;
    sleep(Duration::from_secs(2)).await;
    cluster
}

fn create_check(member: &Member, key: Option<&str>) -> CatalogCheck {
    CatalogCheck::new(&member.get_local_catalog(), key.map(|key| IdempotencyKey::new("alice", key)).as_ref())
}

async fn log_query(member: &Member, key: Option<&str>) -> QueryRecord {
    let submission = create_submission(member, key);
    let mut writer = member.results.create_chunk_writer("alice", submission.sites.clone(), Bytes::clone);
    writer.append_chunk(create_chunk(0)).await.unwrap();
    let outcome = Outcome { chunks: writer.finish().await.unwrap(), ..create_outcome("logged document") };
    member.results.log_query(submission, outcome, &create_check(member, None)).await.unwrap()
}

/// Logs a query at node `writer_index`, and checks that the ledger lacks it.
pub async fn log_uncommitted_query(cluster: &Cluster, writer_index: usize, key: Option<&str>) -> QueryRecord {
    let record = log_query(&cluster[writer_index], key).await;
    cluster[writer_index].read_catalog().await.unwrap();
    assert!(cluster[writer_index].read_manifest().find_entry(record.id).is_none());
    record
}

pub fn list_wal_holders(cluster: &Cluster) -> Vec<usize> {
    let has_file =
        |index: &&usize| cluster.segments[index].list_files().unwrap().keys().any(|name| name.starts_with("wal-"));
    cluster.segments.keys().filter(has_file).copied().collect()
}

#[tokio::test(start_paused = true)]
async fn uncommitted_query_is_found_by_id_key_owner_and_audit_at_each_node() {
    let cluster = start_cluster(3).await;
    for reader_index in 0..3 {
        let (reader, key) = (&cluster[reader_index], reader_index.to_string());
        reader.assert_records(&[log_uncommitted_query(&cluster, 0, None).await]).await;

        let record = log_uncommitted_query(&cluster, 0, Some(&key)).await;
        let (check, mut key) = (create_check(reader, Some(&key)), IdempotencyKey::new("alice", &key));
        assert!(reader.results.confirm_catalog(&check).await.is_err() && check.is_outdated());
        assert_eq!(reader.results.find_query_by_key(&mut key).await, Ok(Some(record)));

        let record = log_uncommitted_query(&cluster, 0, Some(&format!("listed {reader_index}"))).await;
        assert_eq!(reader.results.list_queries("alice", 1).await, Ok(vec![record]));

        let record = log_uncommitted_query(&cluster, 0, None).await;
        assert_eq!(list_audited_ids(reader, &Default::default(), 2).await[0], record.id);
        sleep(Duration::from_secs(2)).await;
    }
    assert_eq!(cluster[0].results.get_status().query_count, 12);
    assert_eq!(cluster[1].results.get_query(cluster[1].create_query_id()).await, Err(LedgerError::QueryNotFound));
    wait_until(async || list_wal_holders(&cluster).is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn uncommitted_records_survive_a_power_loss_that_also_empties_one_disk() {
    for emptied_position in 0..2 {
        let mut cluster = start_cluster(3).await;
        let record = log_uncommitted_query(&cluster, 0, Some("key")).await;
        let emptied_index = list_wal_holders(&cluster)[emptied_position];
        let started = create_submission(&cluster[0], None);
        cluster[0].results.record_started_query(started.clone()).await.unwrap();
        (0..3).for_each(|index| cluster.isolate_node(index));
        cluster.stop_all().await;
        cluster.segments.remove(&emptied_index);
        cluster.disks.remove(&emptied_index);
        cluster.start_all().await;
        assert_eq!(find_by_key(&cluster[1], "key").await.as_ref(), Ok(&Some(record.clone())));
        assert_eq!(list_audited_ids(&cluster[2], &Default::default(), 10).await, [started.id, record.id]);
        cluster.assert_records(&[record]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn emptied_holder_is_no_evidence_while_the_other_holder_is_unreachable() {
    let mut cluster = start_cluster(3).await;
    let record = log_uncommitted_query(&cluster, 0, None).await;
    let holder_index = list_wal_holders(&cluster)[1];
    cluster.isolate_node(holder_index);
    cluster.restart_on_disk(0, cluster.copy_disk(0)).await;
    sleep(Duration::from_secs(15)).await;
    for index in [0, 3 - holder_index] {
        assert!(matches!(cluster[index].results.get_query(record.id).await, Err(LedgerError::NoQuorum(_))));
    }
    cluster.connect_node(holder_index);
    cluster.wait_until_ready().await;
    cluster.assert_records(&[record]).await;
}

#[tokio::test(start_paused = true)]
async fn records_of_a_stopped_writer_are_committed_without_a_reader() {
    let mut cluster = start_cluster(3).await;
    let record = log_uncommitted_query(&cluster, 0, Some("key")).await;
    cluster.stop_node(0).await;
    wait_until(async || cluster[1].read_manifest().find_entry(record.id).is_some()).await;
    wait_until(async || get_epoch(&cluster[1]).state == WalState::Open && list_wal_holders(&cluster) == [0]).await;
    log_uncommitted_query(&cluster, 1, None).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_uses_of_a_key_get_one_query() {
    for node_count in [3, 5] {
        let cluster = &start_cluster(node_count).await;
        for round in 0..12 {
            let key = &round.to_string();
            let submit = async |index: usize| {
                let member = &cluster[index % node_count];
                sleep(Duration::from_millis((index * round % 3) as u64)).await;
                match (index + round) % 4 {
                    0 => member.results.submit_query(create_submission(member, Some(key)), None).await.unwrap().id,
                    _ => log_query(member, Some(key)).await.id,
                }
            };
            let ids = join_all((0..=node_count).map(submit)).await;
            assert!(ids.iter().all(|id| *id == ids[0]), "{ids:?}");
            assert_eq!(find_by_key(&cluster[0], key).await.unwrap().map(|record| record.id), Some(ids[0]));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn queries_do_not_wait_for_an_election() {
    let cluster = start_cluster(3).await;
    let leader_index = cluster.find_leader().await;
    let (member, mut records) = (&cluster[(leader_index + 1) % 3], Vec::new());
    cluster.isolate_node(leader_index);
    for index in 0..100 {
        let start_time = Instant::now();
        member.results.confirm_catalog(&create_check(member, None)).await.unwrap();
        records.push(log_query(member, Some(&index.to_string())).await);
        assert!(start_time.elapsed() < Duration::from_millis(50), "query {index} took {:?}", start_time.elapsed());
        sleep(Duration::from_millis(20)).await;
    }
    cluster[(leader_index + 2) % 3].assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn barrier_and_appends_see_a_change_that_only_other_voters_have() {
    for (node_count, operation) in
        [3, 5].into_iter().flat_map(|count| ["barrier", "audit", "result"].map(|name| (count, name)))
    {
        let cluster = start_cluster(node_count).await;
        let leader_index = cluster.find_leader().await;
        let lagging_index = (leader_index + 1) % node_count;
        cluster.link_faults.lock().blocked_address = Some(get_address(lagging_index));
        cluster.isolate_node(lagging_index);
        cluster.connect_node(lagging_index);
        let version = cluster[leader_index].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
        let member = &cluster[lagging_index];
        assert!(member.get_local_catalog().version < version);
        let (check, submission) = (create_check(member, Some("key")), create_submission(member, Some("key")));
        let run_operation = async {
            match operation {
                "barrier" => member.results.confirm_catalog(&check).await,
                "audit" => member.results.record_provisional_query(submission, Some(&check)).await,
                _ => member.results.log_query(submission, create_outcome("stale"), &check).await.map(drop),
            }
        };
        let reconnect = async {
            sleep(Duration::from_millis(300)).await;
            cluster.link_faults.lock().blocked_address = None;
        };
        assert!(tokio::join!(run_operation, reconnect).0.is_err() && check.is_outdated(), "{operation}");
        assert_eq!(member.get_local_catalog().version, version);
        // A survey could have committed a result that one holder had accepted.
        assert!(operation != "result" || list_wal_holders(&cluster).is_empty(), "{node_count} nodes");
        assert_eq!(list_audited_ids(member, &Default::default(), 10).await, [], "{operation}");
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_submission_gets_no_audit_record_at_any_node() {
    let cluster = start_cluster(3).await;
    for index in 0..3 {
        let (member, key) = (&cluster[index], &index.to_string());
        let record = log_uncommitted_query(&cluster, 0, Some(key)).await;
        let (check, submission) = (create_check(member, Some(key)), create_submission(member, Some(key)));
        if !member.results.knows_key(&check) {
            assert!(member.results.record_provisional_query(submission, Some(&check)).await.is_err());
            assert!(check.is_outdated());
        }
        assert_eq!(list_audited_ids(member, &Default::default(), 10).await[0], record.id);
    }
}

#[tokio::test(start_paused = true)]
async fn record_waits_for_the_next_epoch() {
    let cluster = start_cluster(3).await;
    let epoch_id = get_epoch(&cluster[0]).id;
    cluster[0].change_manifest(ManifestCommand::ChangeWalEpoch(epoch_id, WalCommand::Fence)).await.unwrap();
    log_uncommitted_query(&cluster, 0, Some("key")).await;
    assert_ne!(get_epoch(&cluster[0]).id, epoch_id);
}

#[tokio::test(start_paused = true)]
async fn checkpoint_does_not_undo_a_release() {
    let cluster = start_cluster(3).await;
    let record = log_uncommitted_query(&cluster, 0, Some("key")).await;
    cluster[1].results.get_query(record.id).await.unwrap();
    cluster[1].results.release_query(record.id).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    assert!(is_query_removed(&cluster[0], &record).await);
    assert!(matches!(find_by_key(&cluster[2], "key").await, Err(LedgerError::QueryRemoved(_))));
}

#[tokio::test(start_paused = true)]
async fn erasure_ends_only_when_no_log_file_has_the_site() {
    let cluster = start_cluster(3).await;
    let record = log_uncommitted_query(&cluster, 0, None).await;
    cluster[1].results.erase_sites([0].into_iter().collect()).await.unwrap();
    wait_until(async || !cluster[1].results.get_status().erasing_sites.contains(0)).await;
    assert!(!contains_bytes(&cluster, b"logged document"));
    assert!(is_query_removed(&cluster[2], &record).await);
}

#[tokio::test(start_paused = true)]
async fn removal_of_members_waits_for_their_records() {
    let mut cluster = start_cluster(3).await;
    let record = log_uncommitted_query(&cluster, 0, None).await;
    let holder_index = list_wal_holders(&cluster)[1];
    let survivor_index = 3 - holder_index;
    cluster.stop_node(0).await;
    for index in [0, holder_index] {
        cluster[survivor_index].results.remove_member(&get_address(index)).await.unwrap();
    }
    cluster.stop_node(holder_index).await;
    cluster.assert_records(&[record]).await;
}

#[tokio::test(start_paused = true)]
async fn log_can_be_turned_off() {
    let mut cluster = Cluster::new(3, LedgerConfig::default());
    cluster.tuning.uses_wal = false;
    cluster.start_all().await;
    sleep(Duration::from_secs(3)).await;
    cluster.assert_records(&[log_query(&cluster[0], Some("key")).await]).await;
    assert!(list_wal_holders(&cluster).is_empty());
}
