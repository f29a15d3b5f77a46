//! Damaged, empty, rolled-back and hung disks.

use std::time::Duration;

use fedvar_ledger::disk::{Disk, Table};
use fedvar_ledger::{LedgerConfig, MemberRole};
use fedvar_results::QueryRecord;
use tokio::time::{Instant, sleep};

use crate::cluster::*;

const SITE_COUNT: usize = 40;

/// Returns a stopped cluster in which node 2 lacks every write.
async fn write_without_third_node(retained_log_kib: u64) -> (Cluster, QueryRecord) {
    let mut cluster = Cluster::start(3, LedgerConfig { retained_log_kib, ..Default::default() }).await;
    cluster.stop_node(2).await;
    for site_index in 0..SITE_COUNT {
        cluster[0].change_catalog(None, vec![create_site_change(&format!("s{site_index}"))]).await.unwrap();
    }
    sleep(Duration::from_secs(5)).await;
    let record = commit_query(&cluster[0]).await;
    cluster.stop_all().await;
    (cluster, record)
}

async fn assert_nothing_is_lost(mut cluster: Cluster, record: QueryRecord) {
    cluster.start_all().await;
    cluster.assert_records(&[record]).await;
    for node_index in 0..3 {
        assert_eq!(cluster[node_index].read_catalog().await.unwrap().sites.len(), SITE_COUNT);
    }
}

async fn assert_cluster_refuses(cluster: &mut Cluster) {
    for node_index in 0..3 {
        cluster.start_node(node_index).await;
        sleep(Duration::from_secs(10)).await;
        assert!(cluster[0].read_catalog().await.is_err());
    }
    let error = cluster[2].read_catalog().await.unwrap_err();
    assert!(error.to_string().contains("--force-new-cluster"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn majority_with_damaged_states_loses_nothing() {
    for retained_log_kib in [1, 1 << 20] {
        let (cluster, record) = write_without_third_node(retained_log_kib).await;
        for node_index in 0..2 {
            cluster.disks[&node_index].damage_value("state", Table::Catalog, |_| node_index);
        }
        assert_nothing_is_lost(cluster, record).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_without_state_and_checkpoint_copies_a_state_without_a_leader() {
    let (mut cluster, record) = write_without_third_node(1).await;
    cluster.disks[&0].damage_value("state", Table::Catalog, |_| 0);
    cluster.disks[&0].damage_value("checkpoint", Table::Catalog, |_| 1);
    cluster.disks.remove(&2);
    assert_nothing_is_lost(cluster, record).await;
}

#[tokio::test(start_paused = true)]
async fn majority_with_damaged_applied_entries_loses_nothing() {
    let (mut cluster, record) = write_without_third_node(1 << 20).await;
    sync_states(&mut cluster).await;
    for node_index in 0..3 {
        cluster.disks[&node_index].damage_value("log", Table::Log, |_| 5 + node_index);
    }
    assert_nothing_is_lost(cluster, record).await;
}

/// Leaves the cluster stopped, as after a crash without a power loss.
async fn sync_states(cluster: &mut Cluster) {
    cluster.start_all().await;
    let copy_disk = |node_index| (node_index, cluster.disks[&node_index].copy_after_power_loss(|count| count).into());
    let disks = (0..3).map(copy_disk).collect();
    cluster.stop_all().await;
    cluster.disks = disks;
}

#[tokio::test(start_paused = true)]
async fn majority_with_lost_logs_continues_from_its_states() {
    let (mut cluster, record) = write_without_third_node(1 << 20).await;
    let older_disk = cluster.copy_disk(2);
    sync_states(&mut cluster).await;
    cluster.disks.insert(2, older_disk);
    for node_index in 0..2 {
        cluster.disks[&node_index].remove_store("log").unwrap();
    }
    assert_nothing_is_lost(cluster, record).await;
}

#[tokio::test(start_paused = true)]
async fn majority_with_lost_logs_refuses_after_a_power_loss() {
    let (mut cluster, _) = write_without_third_node(1 << 20).await;
    sync_states(&mut cluster).await;
    cluster.start_all().await;
    cluster.stop_node(2).await;
    cluster[0].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
    let disks = [0, 1].map(|node_index| cluster.disks[&node_index].copy_after_power_loss(|_| 0));
    cluster.stop_all().await;
    for (node_index, disk) in disks.into_iter().enumerate() {
        disk.remove_store("log").unwrap();
        cluster.disks.insert(node_index, disk.into());
    }
    assert_cluster_refuses(&mut cluster).await;
}

#[tokio::test(start_paused = true)]
async fn empty_majority_refuses_until_a_disk_returns() {
    let (mut cluster, record) = write_without_third_node(1 << 20).await;
    let [disk, _] = [0, 1].map(|node_index| cluster.disks.remove(&node_index).unwrap());
    assert_cluster_refuses(&mut cluster).await;
    cluster.stop_all().await;
    cluster.disks.insert(0, disk);
    assert_nothing_is_lost(cluster, record).await;
}

#[tokio::test(start_paused = true)]
async fn majority_beyond_repair_refuses_and_keeps_its_damaged_copies() {
    let (mut cluster, _) = write_without_third_node(1).await;
    for node_index in 0..2 {
        cluster.disks[&node_index].damage_value("", Table::Catalog, |_| 0);
    }
    assert_cluster_refuses(&mut cluster).await;
    assert!(cluster.disks[&0].list_stores().unwrap().iter().any(|name| name.starts_with("damaged-state")));
}

#[tokio::test(start_paused = true)]
async fn catalog_version_is_not_repeated_after_a_rollback() {
    let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
    let mut versions = Vec::new();
    for disk in [cluster.copy_disk(0), cluster.copy_disk(0)] {
        cluster.restart_on_disk(0, disk).await;
        cluster.wait_until_ready().await;
        versions.push(cluster[0].change_catalog(None, vec![create_site_change("s1")]).await.unwrap());
    }
    assert_ne!(versions[0], versions[1]);
}

#[tokio::test(start_paused = true)]
async fn voter_is_refused_if_the_configured_peers_would_be_a_minority() {
    let mut cluster = Cluster::start(2, LedgerConfig::default()).await;
    for node_index in 2..5 {
        cluster.start_node(node_index).await;
        let result = cluster[0].add_member(&get_address(node_index), MemberRole::Voter).await;
        assert_eq!(
            result.map_err(|error| error.to_string().contains("--peers")).err(),
            (node_index == 4).then_some(true)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn hung_disk_at_the_leader_costs_the_others_under_five_seconds() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let mut records = Vec::new();
    for _ in 0..4 {
        let leader = cluster.find_leader().await;
        let [first, second] = [1, 2].map(|offset| &cluster[(leader + offset) % 3]);
        records.extend([commit_query(first).await, commit_query(second).await]);
        cluster.disks[&leader].set_hung(true);
        let start_time = Instant::now();
        records.extend([commit_query(first).await, commit_query(second).await]);
        assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
        println!("writes resumed after {:?}", start_time.elapsed());
        cluster.disks[&leader].set_hung(false);
        cluster.wait_until_ready().await;
    }
    cluster.assert_records(&records).await;
}
