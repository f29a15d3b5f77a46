//! Copies at the voters beyond a segment's majority.

use std::time::Duration;

use fedvar_ledger::manifest::SegmentKind;
use fedvar_ledger::{Ledger, LedgerConfig};
use fedvar_results::directory::Directory;
use tokio::time::sleep;

use crate::support::*;

async fn start_cluster(config: LedgerConfig) -> Cluster {
    let mut cluster = Cluster::new(3, config);
    cluster.tuning = Default::default();
    cluster.start_all().await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn each_current_survivor_has_every_result_and_audit_record() {
    for survivor_index in 0..3 {
        let (mut cluster, mut records) = (start_cluster(LedgerConfig::default()).await, Vec::new());
        for round_index in 0..3 {
            for node_index in 0..3 {
                records.extend(commit_mixed_queries(&cluster[node_index], 3).await);
                sleep(Duration::from_millis(300)).await;
            }
            // The first segments are sealed before their copies are whole, and the later ones stay open.
            if round_index == 1 {
                records.push(commit_query(&cluster[0]).await);
                cluster.stop_all().await;
                cluster.start_all().await;
            }
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!(list_holders(&cluster[0], SegmentKind::Queries).await.len(), 6);
        cluster.stop_all().await;
        let (disk, segments) = (cluster.disks[&survivor_index].clone(), cluster.segments[&survivor_index].clone());
        Ledger::force_new_cluster_on_disk(disk.clone(), &get_address(3)).await.unwrap();
        (cluster.disks, cluster.segments) = ([(3, disk)].into(), [(3, segments)].into());
        cluster.config.peers = vec![get_address(3)];
        cluster.start_node(3).await;
        cluster.wait_until_ready().await;
        cluster.assert_records(&records).await;
        let page = cluster[3].results.read_audit_page(&Default::default(), None, 100).await.unwrap();
        assert_eq!((page.records.len(), get_segment_counts(&cluster[3])), (records.len(), (0, 0)));
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_is_pending_while_a_stopped_voter_has_an_extra_copy() {
    let mut cluster = start_cluster(LedgerConfig::default()).await;
    let (_, name, holders) = fill_segment(&cluster, 1).await;
    let extra_index = 3 - holders[1];
    wait_until(async || cluster.segments[&extra_index].list_files().unwrap().contains_key(&name)).await;
    cluster.stop_node(extra_index).await;
    fill_segment(&cluster, 1).await;
    cluster[0].results.erase_sites([0].into_iter().collect()).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster[0].results.get_status().pending_rewrite_count, 1);
    cluster.start_node(extra_index).await;
    wait_until(async || cluster[0].results.get_status().pending_rewrite_count == 0).await;
    assert!(!contains_bytes(&cluster, b"xxxxxxxx"));
}

#[tokio::test(start_paused = true)]
async fn no_extra_copy_is_made_near_the_limit_of_free_space() {
    let members = start_cluster(LedgerConfig::default()).await[0].list_members().await;
    let min_free_disk_mib = (members[0].available_disk_byte_count.unwrap() >> 20) - 1_000;
    let cluster = start_cluster(LedgerConfig { min_free_disk_mib, ..Default::default() }).await;
    let (_, _, holders) = fill_segment(&cluster, 1).await;
    sleep(Duration::from_secs(10)).await;
    assert!(cluster.segments[&(3 - holders[1])].list_files().unwrap().is_empty());
}
