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
        Ledger::force_new_cluster_on_disk(disk.clone(), &get_address(3), false).await.unwrap();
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
    assert!(cluster[0].results.get_status().erasing_sites.contains(0));
    cluster.start_node(extra_index).await;
    wait_until(async || !cluster[0].results.get_status().erasing_sites.contains(0)).await;
    assert!(!contains_bytes(&cluster, b"xxxxxxxx"));
    wait_until(async || cluster[0].results.get_status().pending_rewrite_count == 0).await;
}

#[tokio::test(start_paused = true)]
async fn no_extra_copy_is_made_near_the_limit_of_free_space() {
    let members = start_cluster(LedgerConfig::default()).await[0].list_members().await;
    let min_free_disk_mib = (members[0].available_disk_byte_count.unwrap() >> 20) - 1_000;
    let cluster = start_cluster(LedgerConfig { min_free_disk_mib, ..Default::default() }).await;
    let (_, _, holders) = fill_segment(&cluster, 1).await;
    sleep(Duration::from_secs(10)).await;
    assert!(cluster.segments[&(3 - holders[1])].list_files().unwrap().keys().all(|name| name.starts_with("progress-")));
}

/// Returns a cluster in which each of three voters has reported a copy of each of several sealed segments.
async fn start_cluster_with_extra_copies() -> (Cluster, Vec<fedvar_results::QueryRecord>) {
    let mut cluster = Cluster::new(3, LedgerConfig::default());
    (cluster.tuning.makes_extra_copies, cluster.tuning.segment_kib) = (true, 16.try_into().unwrap());
    cluster.start_all().await;
    let (records, ..) = fill_segment(&cluster, 100).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    sleep(Duration::from_secs(10)).await;
    assert_copy_count(&cluster, 3).await;
    (cluster, records)
}

async fn assert_copy_count(cluster: &Cluster, expected_count: usize) {
    for (prefix, holders) in list_holders(&cluster[0], SegmentKind::Queries).await {
        let has_file =
            |index: &usize| cluster.segments[index].list_files().unwrap().keys().any(|name| name.starts_with(&prefix));
        assert_eq!(holders.len(), expected_count);
        assert_eq!(Vec::from_iter((0..3).filter(has_file)), holders);
    }
}

#[tokio::test(start_paused = true)]
async fn voters_that_are_short_of_space_evict_copies_down_to_a_majority() {
    for available_mib in [300, 100] {
        let (mut cluster, records) = start_cluster_with_extra_copies().await;
        cluster.disks.values().for_each(|disk| disk.set_available_byte_count(available_mib << 20));
        sleep(Duration::from_secs(10)).await;
        assert_copy_count(&cluster, 2).await;
        assert_eq!(get_segment_counts(&cluster[0]), (0, 0));
        cluster.assert_records(&records).await;
        cluster.disks.values().for_each(|disk| disk.set_available_byte_count(1 << 40));
        sleep(Duration::from_secs(10)).await;
        assert_copy_count(&cluster, 3).await;
        cluster.stop_all().await;
        cluster.start_all().await;
        cluster.assert_records(&records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_stopped_voter_does_not_justify_an_eviction() {
    let (mut cluster, _) = start_cluster_with_extra_copies().await;
    cluster.stop_node(2).await;
    sleep(Duration::from_secs(5)).await;
    cluster.disks[&0].set_available_byte_count(300 << 20);
    sleep(Duration::from_secs(10)).await;
    assert_copy_count(&cluster, 3).await;
}

#[tokio::test(start_paused = true)]
async fn extra_copy_of_an_open_segment_is_completed_after_a_read_error() {
    let cluster = start_cluster(LedgerConfig::default()).await;
    let (mut records, _, holders) = fill_segment(&cluster, 3).await;
    let extra_index = 3 - holders[1];
    sleep(Duration::from_secs(3)).await;
    cluster.segments[&extra_index].set_read_fault(|_, positions| !positions.is_empty());
    cluster[extra_index].assert_records(&records).await;
    cluster.segments[&extra_index].set_read_fault(|_, _| false);
    records.extend(fill_segment(&cluster, 3).await.0);
    sleep(Duration::from_secs(3)).await;
    holders.iter().for_each(|index| cluster.segments[index].set_read_fault(|_, _| true));
    cluster[extra_index].assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn quota_is_what_each_disk_of_a_majority_can_hold() {
    let mut cluster = start_cluster(LedgerConfig::default()).await;
    for (disk, free_mib) in cluster.disks.values().zip([4, 6, 1 << 20]) {
        disk.set_available_byte_count((cluster.config.min_free_disk_mib + free_mib) << 20);
    }
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster[0].results.get_status().quota_byte_count, 6 << 20);
    cluster.stop_node(2).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster[0].results.get_status().quota_byte_count, 4 << 20);

    let outcome = Some(create_outcome(&"x".repeat(3 << 20)));
    cluster[0].results.submit_query(create_submission(&cluster[0], None), outcome).await.unwrap();
    (0..2)
        .for_each(|index| cluster.disks[&index].set_available_byte_count((cluster.config.min_free_disk_mib + 1) << 20));
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster[1].results.get_status().quota_byte_count >> 20, 4);
    let [alice, bob] = ["alice", "bob"].map(|owner| cluster[1].results.check_admission(owner));
    assert!(
        matches!(alice, Err(fedvar_ledger::LedgerError::QuotaExceeded { .. })) && bob.is_ok(),
        "{alice:?}, {bob:?}"
    );
}
