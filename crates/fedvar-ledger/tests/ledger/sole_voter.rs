//! A voter of three whose disk returns to its time as the only voter.

use std::time::Duration;

use fedvar_ledger::{Ledger, LedgerConfig, MemberRole};
use tokio::time::sleep;

use crate::cluster::*;

/// `cluster` is stopped, and node 0 is its only voter.
async fn assert_older_disk_waits(mut cluster: Cluster) {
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
    for node_index in 1..3 {
        cluster[0].results.add_member(&get_address(node_index), MemberRole::Voter).await.unwrap();
    }
    cluster[0].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
    cluster.stop_all().await;

    cluster.disks.insert(0, older_disk);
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
    Ledger::force_new_cluster_on_disk(cluster.disks[&0].clone(), &get_address(0)).await.unwrap();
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
