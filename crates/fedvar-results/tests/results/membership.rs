//! Removal and replacement of a coordinator while copies are missing or damaged.

use std::time::Duration;

use fedvar_ledger::{LedgerConfig, LedgerResult, MemberRole};
use tokio::time::sleep;

use crate::support::*;

async fn replace_member(cluster: &mut Cluster, node_index: usize) -> LedgerResult<()> {
    cluster.start_node(3).await;
    sleep(Duration::from_secs(3)).await;
    cluster[0].results.add_member(&get_address(3), MemberRole::Voter).await?;
    cluster[0].results.remove_member(&get_address(node_index)).await
}

#[tokio::test(start_paused = true)]
async fn stopped_holder_of_the_only_intact_copy_is_not_removed() {
    for is_disk_empty in [true, false] {
        let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
        let (records, name, holders) = fill_segment(&cluster, 20).await;
        cluster.segments[&holders[1]].set_hung(true);
        match is_disk_empty {
            true => cluster.restart_on_disk(0, Default::default()).await,
            false => cluster.segments[&0].damage_file(&name, |content| content.truncate(content.len() / 2)),
        }
        sleep(Duration::from_secs(8)).await;
        cluster.stop_node(holders[1]).await;
        sleep(Duration::from_secs(3)).await;
        let error = cluster[0].results.remove_member(&get_address(holders[1])).await.unwrap_err();
        assert!(error.to_string().contains("declare-lost"), "{error}");
        assert_eq!(cluster[0].get_topology().voters.len(), 3);
        cluster.start_node(holders[1]).await;
        cluster.wait_until_ready().await;
        cluster.assert_records(&records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn coordinator_with_a_failed_disk_is_replaced() {
    for is_stopped in [true, false] {
        let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
        let (records, _, holders) = fill_segment(&cluster, 3).await;
        cluster.segments[&holders[1]].set_read_fault(|_, positions| !positions.is_empty());
        cluster.segments[&holders[1]].set_full(true);
        cluster.assert_records(&records).await;
        wait_until(async || get_segment_counts(&cluster[0]) == (1, 0)).await;
        if is_stopped {
            cluster.stop_node(holders[1]).await;
        }
        replace_member(&mut cluster, holders[1]).await.unwrap();
        wait_until(async || get_segment_counts(&cluster[0]) == (0, 0)).await;
        cluster[3].assert_records(&records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_beside_a_flipped_bit_in_the_other_copy_needs_declare_lost() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (records, name, holders) = fill_segment(&cluster, 20).await;
    cluster.stop_node(holders[1]).await;
    cluster.segments[&0].damage_file(&name, |content| content[500] ^= 1);
    let (address, error) = (get_address(holders[1]), replace_member(&mut cluster, holders[1]).await.unwrap_err());
    assert!(error.to_string().contains(&format!("declare-lost {address}")), "{error}");
    assert!(!is_query_removed(&cluster[3], &records[0]).await);
    cluster[0].results.declare_member_lost(&address).await.unwrap();
    cluster[0].results.remove_member(&address).await.unwrap();
    wait_until(async || get_segment_counts(&cluster[3]) == (0, 1)).await;
    assert!(is_query_removed(&cluster[3], &records[0]).await);
    // The recorded loss does not make the next copy wait for a stopped holder.
    cluster.stop_node(0).await;
    sleep(Duration::from_secs(3)).await;
    cluster[3].results.remove_member(&get_address(0)).await.unwrap();
    cluster.assert_records(&records[1..]).await;
}

#[tokio::test(start_paused = true)]
async fn copies_of_an_emptied_coordinator_do_not_count_before_it_has_reported_them() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (_, _, holders) = fill_segment(&cluster, 1).await;
    // Without the third voter, the emptied one answers pings but cannot rejoin.
    cluster.stop_node(3 - holders[1]).await;
    cluster.restart_on_disk(holders[1], Default::default()).await;
    sleep(Duration::from_secs(5)).await;
    holders.iter().for_each(|index| assert_eq!(get_segment_counts(&cluster[*index]), (1, 0)));
}

#[tokio::test(start_paused = true)]
async fn holder_that_is_declared_lost_is_removed_and_restores_its_frames_if_it_is_added_again() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (records, name, holders) = fill_segment(&cluster, 20).await;
    let address = get_address(holders[1]);
    cluster.stop_node(holders[1]).await;
    cluster.segments[&0].damage_file(&name, |content| content.truncate(content.len() / 2));
    sleep(Duration::from_secs(8)).await;
    cluster[0].results.declare_member_lost(&address).await.unwrap();
    cluster[0].results.remove_member(&address).await.unwrap();
    wait_until(async || get_segment_counts(&cluster[0]) == (0, 1)).await;
    cluster.assert_records(&records[..9]).await;
    assert!(is_query_removed(&cluster[0], &records[19]).await);
    cluster.start_node(holders[1]).await;
    cluster[0].results.add_member(&address, MemberRole::Voter).await.unwrap();
    wait_until(async || get_segment_counts(&cluster[0]) == (0, 0)).await;
    cluster.stop_node(holders[1]).await;
    cluster.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_coordinator_whose_ledger_disk_hangs_do_not_count_and_are_replaced() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (_, _, holders) = fill_segment(&cluster, 1).await;
    cluster.disks[&holders[1]].set_hung(true);
    sleep(Duration::from_secs(8)).await;
    assert!(get_segment_counts(&cluster[0]).0 > 0);
    wait_until(async || get_segment_counts(&cluster[0]) == (0, 0)).await;
}
