//! A voter of three whose disk returns to its time as the only voter.

use std::time::Duration;

use fedvar_ledger::{Ledger, LedgerConfig, MemberRole};
use tokio::time::sleep;

use crate::cluster::*;

/// `cluster` is stopped, and node 0 is its only voter. It commits `change_count` changes, grows to three voters and
/// adds site `s1`. Then it is stopped, and node 0 has its initial disk.
async fn roll_back_first_voter(cluster: &mut Cluster, change_count: usize) {
    let all_peers = std::mem::replace(&mut cluster.config.peers, vec![get_address(0)]);
    cluster.start_all().await;
    cluster.kill_all().await;
    let older_disk = cluster.copy_disk(0);
    cluster.disks.retain(|node_index, _| *node_index == 0);
    cluster.segments.retain(|node_index, _| *node_index == 0);
    cluster.config.peers = all_peers;
    for node_index in 0..3 {
        cluster.start_node(node_index).await;
    }
    cluster[0].wait_until_ready().await;
    for _ in 0..change_count {
        cluster[0].change_catalog(None, vec![create_site_change("s0")]).await.unwrap();
    }
    for node_index in 1..3 {
        cluster[0].results.add_member(&get_address(node_index), MemberRole::Voter).await.unwrap();
    }
    cluster[0].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
    cluster.stop_all().await;
    cluster.disks.insert(0, older_disk);
}

async fn assert_older_disk_waits(mut cluster: Cluster) {
    roll_back_first_voter(&mut cluster, 0).await;
    cluster.start_node(0).await;
    sleep(Duration::from_secs(10)).await;
    let message = cluster[0].read_catalog().await.unwrap_err().to_string();
    assert!(message.contains(&get_address(1)) && message.contains("--peers"), "{message}");
    for node_index in 1..3 {
        cluster.start_node(node_index).await;
    }
    cluster.wait_until_ready().await;
    for node_index in 0..3 {
        assert!(cluster[node_index].read_catalog().await.unwrap().sites.contains_key("s1"));
    }
}

#[tokio::test(start_paused = true)]
async fn disk_from_after_a_forced_recovery_waits_for_the_peers() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    cluster.stop_all().await;
    Ledger::force_new_cluster_on_disk(cluster.disks[&0].clone(), &get_address(0), false).await.unwrap();
    assert_older_disk_waits(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn disk_from_after_the_removal_of_the_others_waits_for_the_peers() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    for node_index in 1..3 {
        cluster[0].results.remove_member(&get_address(node_index)).await.unwrap();
    }
    cluster.stop_all().await;
    assert_older_disk_waits(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn disk_that_has_served_alone_is_refused_and_excludes_nobody() {
    // The disk's log ends before or after the entry that added the voters, in the same or a higher term.
    for (cluster_change_count, start_count, own_change_count) in [(50, 1, 1), (0, 1, 50), (0, 6, 1)] {
        let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
        cluster.stop_all().await;
        Ledger::force_new_cluster_on_disk(cluster.disks[&0].clone(), &get_address(0), false).await.unwrap();
        roll_back_first_voter(&mut cluster, cluster_change_count).await;
        let all_peers = std::mem::replace(&mut cluster.config.peers, vec![get_address(0)]);
        for _ in 0..start_count {
            cluster.start_node(0).await;
            cluster[0].wait_until_ready().await;
            for _ in 0..own_change_count {
                cluster[0].change_catalog(None, vec![create_site_change("s2")]).await.unwrap();
            }
            cluster.stop_node(0).await;
        }
        cluster.config.peers = all_peers;
        for node_index in [1, 2, 0] {
            cluster.start_node(node_index).await;
        }
        sleep(Duration::from_secs(10)).await;
        let message = cluster[0].read_catalog().await.unwrap_err().to_string();
        assert!(message.contains("empty it"), "{message}");
        assert!(cluster[1].read_catalog().await.unwrap().sites.contains_key("s1"));
        cluster.restart_on_disk(0, Default::default()).await;
        cluster.wait_until_ready().await;
        let catalog = cluster[0].read_catalog().await.unwrap();
        assert!(catalog.sites.contains_key("s1") && !catalog.sites.contains_key("s2"));
    }
}
