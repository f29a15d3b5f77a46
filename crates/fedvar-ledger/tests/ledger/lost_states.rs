//! A voter that has lost its state or its log, beside one that returns with an older or an empty disk.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::LedgerConfig;
use fedvar_ledger::disk::{Disk, MemoryDisk, Table};
use tokio::time::sleep;

use crate::cluster::*;

/// Returns a running cluster that purges its log early, and a copy of each disk from before its last election.
async fn start_with_older_disks() -> (Cluster, Vec<Arc<MemoryDisk>>) {
    let mut cluster = Cluster::start(3, LedgerConfig { retained_log_kib: 4, ..Default::default() }).await;
    cluster.stop_all().await;
    let older_disks = (0..3).map(|node_index| cluster.copy_disk(node_index)).collect();
    cluster.start_all().await;
    for site_index in 0..40 {
        add_site(&cluster[0], &format!("s{site_index}")).await;
    }
    sleep(Duration::from_secs(5)).await;
    (cluster, older_disks)
}

async fn add_site(member: &Member, id: &str) {
    wait_until(async || member.change_catalog(None, vec![create_site_change(id)]).await.is_ok()).await;
}

/// Returns the indexes of the leader and the two followers.
async fn list_roles(cluster: &Cluster) -> [usize; 3] {
    let leader_index = cluster.find_leader().await;
    [0, 1, 2].map(|offset| (leader_index + offset) % 3)
}

async fn assert_site_is_served(mut cluster: Cluster, id: &str) {
    cluster.start_all().await;
    for node_index in 0..3 {
        assert!(cluster[node_index].read_catalog().await.unwrap().sites.contains_key(id));
    }
}

#[tokio::test(start_paused = true)]
async fn snapshot_is_in_a_checkpoint_before_the_node_is_ready() {
    let (mut cluster, _) = start_with_older_disks().await;
    cluster.restart_on_disk(2, Default::default()).await;
    cluster[2].wait_until_ready().await;
    let checkpoint = cluster.disks[&2].open_store("checkpoint", &[]).unwrap();
    assert!(checkpoint.get(Table::Catalog, b"site/s0").unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn checkpoint_outlasts_the_repair_of_the_state() {
    let mut cluster = Cluster::start(1, LedgerConfig { retained_log_kib: 1, ..Default::default() }).await;
    for site_index in 0..40 {
        add_site(&cluster[0], &format!("s{site_index}")).await;
    }
    sleep(Duration::from_secs(5)).await;
    for _ in 0..2 {
        cluster.stop_node(0).await;
        cluster.disks[&0].damage_value("state", Table::Catalog, |_| 0);
        cluster.start_all().await;
    }
    assert_eq!(cluster[0].read_catalog().await.unwrap().sites.len(), 40);
}

/// Only the first follower's log has the write, and it starts after every state that is left.
#[tokio::test(start_paused = true)]
async fn log_without_a_state_keeps_its_write_beside_an_older_or_empty_disk() {
    for is_emptied in [false, true] {
        let (mut cluster, older_disks) = start_with_older_disks().await;
        let [leader_index, follower_index, lagging_index] = list_roles(&cluster).await;
        add_site(&cluster[leader_index], "before snapshot").await;
        cluster.restart_on_disk(follower_index, Default::default()).await;
        cluster[follower_index].wait_until_ready().await;
        sleep(Duration::from_millis(100)).await;
        // The power loss returns its state to the last sync.
        cluster.stop_node(lagging_index).await;
        add_site(&cluster[leader_index], "last").await;
        cluster.stop_all().await;
        cluster.disks[&follower_index].damage_value("", Table::Catalog, |_| 0);
        cluster
            .disks
            .insert(leader_index, if is_emptied { Default::default() } else { older_disks[leader_index].clone() });
        assert_site_is_served(cluster, "last").await;
    }
}

/// The follower has not learned of the commit if the leader is the older copy, and it is the leader otherwise.
#[tokio::test(start_paused = true)]
async fn damaged_log_and_state_beside_an_older_disk_lose_no_write() {
    for (is_leader_older, is_log_removed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, older_disks) = start_with_older_disks().await;
        let [leader_index, follower_index, lagging_index] = list_roles(&cluster).await;
        cluster.stop_node(lagging_index).await;
        add_site(&cluster[leader_index], "last").await;
        cluster.kill_all().await;
        let [older_index, damaged_index] =
            if is_leader_older { [leader_index, follower_index] } else { [follower_index, leader_index] };
        cluster.disks.insert(older_index, older_disks[older_index].clone());
        cluster.disks[&damaged_index].damage_value("state", Table::Catalog, |_| 0);
        if !is_log_removed {
            cluster.disks[&damaged_index].damage_value("log", Table::Log, |count| count - 4);
            assert_site_is_served(cluster, "last").await;
            continue;
        }
        cluster.disks[&damaged_index].remove_store("log").unwrap();
        for node_index in 0..3 {
            cluster.start_node(node_index).await;
        }
        sleep(Duration::from_secs(20)).await;
        let error = cluster[lagging_index].read_catalog().await.map(|catalog| catalog.version).unwrap_err();
        assert!(error.to_string().contains("--force-new-cluster"), "{error}");
    }
}

async fn assert_node_refuses(cluster: &mut Cluster, asked_index: usize, description: &str) {
    for _ in 0..2 {
        for node_index in 0..3 {
            cluster.start_node(node_index).await;
        }
        sleep(Duration::from_secs(20)).await;
        let error = cluster[asked_index].read_catalog().await.map(|catalog| catalog.version).unwrap_err();
        assert!(error.to_string().contains("--force-new-cluster"), "{description}: {error}");
        cluster.stop_all().await;
    }
}

/// The copy is from the current term, so its vote does not reveal it.
#[tokio::test(start_paused = true)]
async fn emptied_disk_beside_a_copy_that_the_third_voter_has_seen_advance_is_refused() {
    for rotation in 0..3 {
        let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
        let mut roles = list_roles(&cluster).await;
        roles.rotate_left(rotation);
        let [emptied_index, older_index, third_index] = roles;
        let older_disk = cluster.copy_disk(older_index);
        sleep(Duration::from_secs(5)).await;
        cluster.stop_node(third_index).await;
        add_site(&cluster[older_index], "last").await;
        cluster.stop_all().await;
        cluster.disks.remove(&emptied_index);
        let newest_disk = cluster.disks.insert(older_index, older_disk).unwrap();
        assert_node_refuses(&mut cluster, third_index, &format!("rotation {rotation}")).await;
        cluster.disks.insert(older_index, newest_disk);
        assert_site_is_served(cluster, "last").await;
    }
}

/// The third voter stops as soon as the copied one runs Raft again, so it never sees that one ready.
#[tokio::test(start_paused = true)]
async fn emptied_disk_beside_a_copy_of_a_stopped_voter_is_refused() {
    for (rotation, delay_ms) in (0..3).flat_map(|rotation| [0, 100, 400].map(|delay_ms| (rotation, delay_ms))) {
        let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
        let mut roles = list_roles(&cluster).await;
        roles.rotate_left(rotation);
        let [emptied_index, older_index, third_index] = roles;
        cluster.stop_node(older_index).await;
        let older_disk = cluster.copy_disk(older_index);
        cluster.start_node(older_index).await;
        while cluster[older_index].get_cluster_id().is_none() {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.stop_node(third_index).await;
        add_site(&cluster[older_index], "last").await;
        cluster.stop_all().await;
        cluster.disks.remove(&emptied_index);
        let newest_disk = cluster.disks.insert(older_index, older_disk).unwrap();
        assert_node_refuses(&mut cluster, third_index, &format!("rotation {rotation}, {delay_ms} ms")).await;
        cluster.disks.insert(older_index, newest_disk);
        assert_site_is_served(cluster, "last").await;
    }
}

/// The third voter has been down since before the copy, so only the damaged one knows of the write.
#[tokio::test(start_paused = true)]
async fn lost_stores_beside_an_older_disk_are_refused_after_a_power_loss() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let [leader_index, follower_index, third_index] = list_roles(&cluster).await;
    cluster.stop_node(third_index).await;
    let older_disk = cluster.copy_disk(follower_index);
    add_site(&cluster[leader_index], "last").await;
    sleep(Duration::from_secs(2)).await;
    cluster.stop_all().await;
    cluster.disks.insert(follower_index, older_disk);
    cluster.disks[&leader_index].remove_store("log").unwrap();
    assert_node_refuses(&mut cluster, third_index, "a lost log").await;
}

#[tokio::test(start_paused = true)]
async fn new_cluster_survives_a_lost_disk_beside_a_voter_that_was_cut_off_at_its_creation() {
    // Each node asks the others every 50 ms, so in some of these runs only the second one has seen the new cluster.
    for delay_ms in (0..50).step_by(10) {
        let mut cluster = Cluster::new(3, LedgerConfig::default());
        for node_index in [0, 1, 2] {
            cluster.start_node(node_index).await;
            sleep(Duration::from_millis(delay_ms)).await;
        }
        let second_log = cluster.disks[&1].open_store("log", &[]).unwrap();
        while second_log.get(Table::Metadata, b"cluster_id").unwrap().is_none() {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.isolate_node(2);
        sleep(Duration::from_secs(3)).await;
        let is_acknowledged = cluster[1].change_catalog(None, vec![create_site_change("s1")]).await.is_ok();
        cluster.restart_on_disk(0, Default::default()).await;
        cluster.connect_node(2);
        cluster.wait_until_ready().await;
        assert!(cluster[2].read_catalog().await.unwrap().sites.contains_key("s1") || !is_acknowledged);
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_is_created_again_if_the_only_log_is_damaged_before_any_vote() {
    let mut cluster = Cluster::new(3, LedgerConfig::default());
    for node_index in 0..3 {
        cluster.start_node(node_index).await;
    }
    // The creator waits until this voter has stored the cluster's ID.
    cluster.disks[&2].set_hung(true);
    sleep(Duration::from_secs(2)).await;
    cluster.stop_node(0).await;
    assert_eq!(cluster.disks[&0].count_keys(Table::Log), 1);
    cluster.disks[&0].damage_value("log", Table::Log, |_| 0);
    cluster.start_node(0).await;
    cluster.disks[&2].set_hung(false);
    cluster.wait_until_ready().await;
}

/// The emptied voter had the only other copy of the entries that the damaged one has purged.
#[tokio::test(start_paused = true)]
async fn lost_state_and_checkpoint_that_no_log_reaches_name_the_remedy() {
    let mut cluster = Cluster::start(3, LedgerConfig { retained_log_kib: 1, ..Default::default() }).await;
    cluster.stop_node(2).await;
    for site_index in 0..40 {
        add_site(&cluster[0], &format!("s{site_index}")).await;
    }
    sleep(Duration::from_secs(5)).await;
    cluster.stop_all().await;
    cluster.disks[&0].damage_value("", Table::Catalog, |_| 0);
    cluster.disks.remove(&1);
    assert_node_refuses(&mut cluster, 2, "the lagging voter").await;
    assert_node_refuses(&mut cluster, 0, "the damaged voter").await;
}

/// The emptied voter joins Raft before the damage, and gets no entry from the hung disk.
#[tokio::test(start_paused = true)]
async fn voters_that_run_raft_name_the_remedy_for_a_lost_state() {
    let mut cluster = Cluster::start(3, LedgerConfig { retained_log_kib: 1, ..Default::default() }).await;
    let [damaged_index, emptied_index, lagging_index] = list_roles(&cluster).await;
    cluster.isolate_node(lagging_index);
    for site_index in 0..40 {
        add_site(&cluster[damaged_index], &format!("s{site_index}")).await;
    }
    sleep(Duration::from_secs(5)).await;
    cluster.disks[&damaged_index].set_hung(true);
    cluster.restart_on_disk(emptied_index, Default::default()).await;
    cluster.connect_node(lagging_index);
    sleep(Duration::from_secs(5)).await;
    cluster.isolate_node(damaged_index);
    cluster.disks[&damaged_index].damage_value("", Table::Catalog, |_| 0);
    [emptied_index, lagging_index].into_iter().for_each(|node_index| cluster.isolate_node(node_index));
    cluster.disks[&damaged_index].set_hung(false);
    cluster.stop_node(damaged_index).await;
    [emptied_index, lagging_index].into_iter().for_each(|node_index| cluster.connect_node(node_index));
    cluster.start_node(damaged_index).await;
    sleep(Duration::from_secs(10)).await;
    for node_index in [emptied_index, lagging_index] {
        let message = cluster[node_index].read_catalog().await.unwrap_err().to_string();
        assert!(!message.contains("is recovering") && message.contains("--force-new-cluster"), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn first_start_that_was_interrupted_before_its_log_is_repeated() {
    let mut cluster = Cluster::new(1, LedgerConfig::default());
    cluster.disks.entry(0).or_default().open_store("state-0000000000000001", &[]).unwrap();
    cluster.start_all().await;
}
