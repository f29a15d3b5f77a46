//! The removal of deleted and replaced values from the files of the log, the state and the checkpoint.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::disk::{Disk, Table};
use fedvar_ledger::manifest::BitSet;
use fedvar_ledger::{LedgerConfig, RecordTransaction};
use fedvar_protocol::catalog::{CatalogChange, Site};
use tokio::time::sleep;

use crate::cluster::*;

const MARKER: &str = "value-to-be-purged";

/// fjall compresses only large values of its journals, and these stores are too small for a flush.
fn has_marker(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| has_marker(&entry.path())),
        Err(_) => fs::read(path)
            .is_ok_and(|content| String::from_utf8_lossy(&content[..content.len().min(1 << 20)]).contains(MARKER)),
    }
}

async fn change_record(member: &Member, value: Option<&str>, sites: &BitSet) -> bool {
    let (mut transaction, key) = (RecordTransaction::default(), Bytes::from("key"));
    transaction.add_sites(sites);
    match value {
        Some(value) => drop(transaction.put_record(key, &value)),
        None => transaction.remove_record(key),
    }
    member.commit_records(transaction).await.unwrap()
}

async fn wait_for_purge(member: &Member) {
    member.read_catalog().await.unwrap();
    let is_done = |index: Option<u64>| index.is_some() && member.get_holder_status().history_purge_index == index;
    wait_until(async || is_done(member.get_history_purge_index())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_values_leave_every_file_also_at_a_node_that_was_down() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::new(3, LedgerConfig::default());
    cluster.directory = Some(directory.path().to_owned());
    cluster.start_all().await;
    let site = Site { id: "s1".into(), url: MARKER.into(), ..Default::default() };
    cluster[0].change_catalog(None, vec![CatalogChange::PutSite(site.into())]).await.unwrap();
    change_record(&cluster[0], Some(MARKER), &BitSet::default()).await;
    cluster[2].read_catalog().await.unwrap();
    cluster.stop_node(2).await;
    wait_until(async || cluster[0].read_catalog().await.is_ok()).await;
    change_record(&cluster[0], None, &BitSet::default()).await;
    assert!((0..3).all(|node_index| has_marker(&directory.path().join(node_index.to_string()))));
    cluster[0].change_catalog(None, vec![create_site_change("s1"), CatalogChange::PurgeHistory]).await.unwrap();
    wait_for_purge(&cluster[0]).await;
    wait_until(async || cluster.try_start_node(2).await.is_ok()).await;
    cluster.wait_until_ready().await;
    for node_index in 0..3 {
        wait_for_purge(&cluster[node_index]).await;
        assert!(!has_marker(&directory.path().join(node_index.to_string())), "node {node_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_during_a_purge_survive_a_power_loss_at_any_step() {
    for site_count in (5..120).step_by(5) {
        let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
        cluster.disks[&0].set_latency(Duration::from_millis(7));
        cluster[0].request_history_purge().await.unwrap();
        for site_index in 0..site_count {
            cluster[0].change_catalog(None, vec![create_site_change(&format!("s{site_index}"))]).await.unwrap();
        }
        cluster.stop_all().await;
        cluster.start_all().await;
        assert_eq!(cluster[0].read_catalog().await.unwrap().sites.len(), site_count);
        wait_for_purge(&cluster[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn large_replaced_value_is_purged_when_its_parts_are_removed() {
    let cluster = Cluster::start(1, LedgerConfig::default()).await;
    let site = Arc::new(Site { id: "s1".into(), url: "x".repeat(1 << 20), ..Default::default() });
    cluster[0].change_catalog(None, vec![CatalogChange::PutSite(site)]).await.unwrap();
    cluster[0].change_catalog(None, vec![create_site_change("s1"), CatalogChange::PurgeHistory]).await.unwrap();
    assert!(cluster.disks[&0].count_keys(Table::BlobParts) > 0);
    sleep(Duration::from_secs(320)).await;
    cluster.disks[&0].list_stores().unwrap();
    assert_eq!(cluster.disks[&0].count_keys(Table::BlobParts), 0);
}

#[tokio::test(start_paused = true)]
async fn removed_record_is_purged_after_the_retention_period() {
    let cluster = Cluster::start(1, LedgerConfig { retention_s: 30, ..Default::default() }).await;
    change_record(&cluster[0], None, &BitSet::default()).await;
    sleep(Duration::from_secs(25)).await;
    assert_eq!(cluster[0].get_history_purge_index(), None);
    wait_for_purge(&cluster[0]).await;
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_each_member_and_a_late_record_reopens_it() {
    let (mut cluster, sites) = (Cluster::start(3, LedgerConfig::default()).await, BitSet::from_iter([0]));
    cluster.stop_node(2).await;
    wait_until(async || cluster[0].results.erase_sites(sites.clone()).await.is_ok()).await;
    cluster[0].request_history_purge().await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert!(!cluster[0].results.finish_erasure(&sites).await.unwrap());
    cluster.start_node(2).await;
    wait_until(async || cluster[0].results.finish_erasure(&sites).await == Ok(true)).await;
    assert_eq!(cluster[0].list_unfinished_erasures(), BitSet::default());

    assert!(!change_record(&cluster[0], Some(MARKER), &sites).await);
    assert_eq!(cluster[0].list_unfinished_erasures(), sites);
    assert!(!cluster[0].results.finish_erasure(&sites).await.unwrap());
}
