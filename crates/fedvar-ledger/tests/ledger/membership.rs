//! Adding, removing and replacing coordinators.

use std::time::Duration;

use fedvar_ledger::MemberRole::{NonVoter, Voter};
use fedvar_ledger::{LedgerConfig, LedgerError};
use tokio::time::sleep;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn replacing_every_member_keeps_queries_and_chunks() {
    let mut cluster = Cluster::start(3, LedgerConfig { retained_log_kib: 1, ..Default::default() }).await;
    let mut records = Vec::new();
    for (old_index, new_index) in [(0, 3), (1, 4), (2, 5)] {
        for _ in 0..20 {
            records.push(commit_query(&cluster[old_index]).await);
        }
        sleep(Duration::from_secs(3)).await;
        if old_index == 1 {
            // The first `--peers` would list only a minority of the voters.
            cluster.config.peers = (1..6).map(get_address).collect();
            cluster.stop_node(2).await;
            cluster.start_node(2).await;
            cluster.wait_until_ready().await;
        }
        cluster.start_node(new_index).await;
        let replace = async {
            cluster[old_index].results.add_member(&get_address(new_index), Voter).await.unwrap();
            cluster[old_index].results.remove_member(&get_address(old_index)).await.unwrap();
        };
        let commit_queries = async {
            for _ in 0..100 {
                records.push(commit_query(&cluster[old_index + 1]).await);
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::join!(replace, commit_queries);
        cluster.stop_node(old_index).await;
    }
    // The first coordinators are gone, so these nodes find each other through their logs.
    cluster.stop_all().await;
    for node_index in 3..6 {
        cluster.start_node(node_index).await;
    }
    cluster.wait_until_ready().await;
    cluster.stop_node(3).await;
    cluster.assert_records(&records).await;
}

/// After the second replacement, the emptied first peers would create a cluster beside a quorum of the first one.
#[tokio::test(start_paused = true)]
async fn removal_is_refused_if_the_configured_peers_would_be_a_minority() {
    for is_old_voter_down in [false, true] {
        let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
        let record = commit_query(&cluster[0]).await;
        // Replacing the same voter again leaves the first peers a majority.
        for (old_index, new_index) in [(2, 3), (3, 4)] {
            cluster.start_node(new_index).await;
            cluster[0].results.add_member(&get_address(new_index), Voter).await.unwrap();
            cluster[0].results.remove_member(&get_address(old_index)).await.unwrap();
            cluster.stop_node(old_index).await;
        }
        cluster.start_node(5).await;
        cluster[0].results.add_member(&get_address(5), Voter).await.unwrap();
        if is_old_voter_down {
            cluster.stop_node(1).await;
            sleep(Duration::from_secs(5)).await;
        }
        let message = cluster[0].results.remove_member(&get_address(1)).await.unwrap_err().to_string();
        cluster.config.peers = [0, 4, 5].map(get_address).into();
        assert!(message.contains(&format!("--peers {}", cluster.config.peers.join(","))), "{message}");

        cluster.stop_node(0).await;
        cluster.start_node(0).await;
        if is_old_voter_down {
            wait_until(async || cluster[0].results.declare_member_lost(&get_address(1)).await.is_ok()).await;
        }
        cluster.wait_until_ready().await;
        cluster[0].results.remove_member(&get_address(1)).await.unwrap();
        cluster[5].assert_records(&[record]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn non_voter_serves_requests_and_is_no_part_of_a_quorum() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    cluster.start_node(3).await;
    cluster[1].results.add_member(&get_address(3), NonVoter).await.unwrap();
    let roles: Vec<_> = cluster[3].list_members().await.iter().map(|member| member.role.unwrap()).collect();
    assert_eq!(roles, [Voter, Voter, Voter, NonVoter]);
    cluster.assert_records(&[commit_query(&cluster[3]).await]).await;
    cluster.stop_node(0).await;
    cluster.stop_node(1).await;
    assert!(matches!(cluster[3].read_catalog().await, Err(LedgerError::NoQuorum(_))));
}

#[tokio::test(start_paused = true)]
async fn removed_member_stops_serving_and_can_be_added_again() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader = cluster.find_leader().await;
    let other = &cluster[(leader + 1) % 3];
    other.results.remove_member(&get_address(leader)).await.unwrap();
    let record = commit_query(other).await;
    assert!(matches!(cluster[leader].results.get_query(record.id).await, Err(LedgerError::NoQuorum(_))));
    other.results.add_member(&get_address(leader), Voter).await.unwrap();
    cluster.assert_records(&[record]).await;
}

#[tokio::test(start_paused = true)]
async fn changes_that_endanger_the_cluster_are_refused() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let is_refused = |result| matches!(result, Err(LedgerError::InvalidRequest(_)));
    assert!(is_refused(cluster[0].results.add_member(&get_address(9), Voter).await));
    assert!(is_refused(cluster[0].results.remove_member(&get_address(9)).await));
    assert!(is_refused(cluster[0].declare_member_lost(&get_address(1)).await));
    cluster.config.peers = vec![get_address(3)];
    cluster.start_node(3).await;
    cluster.wait_until_ready().await;
    assert!(is_refused(cluster[0].results.add_member(&get_address(3), Voter).await), "it holds another cluster");
    assert!(is_refused(cluster[3].results.remove_member(&get_address(3)).await), "it is the last voter");
    cluster.stop_node(2).await;
    assert!(is_refused(cluster[0].results.remove_member(&get_address(1)).await), "the others would have no quorum");
}

#[tokio::test(start_paused = true)]
async fn first_coordinator_of_a_grown_cluster_never_runs_alone() {
    let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
    let older_disk = cluster.copy_disk(0);
    cluster.start_node(1).await;
    cluster.start_node(2).await;
    assert!(matches!(cluster[0].results.add_member(&get_address(1), Voter).await, Err(LedgerError::InvalidRequest(_))));
    cluster.config.peers = vec![get_address(0), get_address(1)];
    cluster.stop_node(0).await;
    cluster.start_node(0).await;
    cluster[0].wait_until_ready().await;
    cluster[0].results.add_member(&get_address(1), Voter).await.unwrap();
    cluster[0].results.add_member(&get_address(2), Voter).await.unwrap();
    let record = commit_query(&cluster[0]).await;
    for disk in [older_disk, Default::default()] {
        cluster.restart_on_disk(0, disk).await;
        cluster.isolate_node(0);
        sleep(Duration::from_secs(10)).await;
        assert!(cluster[0].read_catalog().await.is_err());
        cluster.connect_node(0);
        cluster.wait_until_ready().await;
        cluster.assert_records(std::slice::from_ref(&record)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_members_go_on_once_the_missing_one_is_declared_lost() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let record = commit_query(&cluster[0]).await;
    cluster.stop_all().await;
    cluster.start_node(0).await;
    cluster.start_node(1).await;
    sleep(Duration::from_secs(10)).await;
    let members = cluster[0].list_members().await;
    assert!(members[0].message.as_ref().unwrap().contains(&get_address(2)) && !members[2].is_reachable);
    wait_until(async || cluster[0].results.declare_member_lost(&get_address(2)).await.is_ok()).await;
    cluster[0].results.remove_member(&get_address(2)).await.unwrap();
    cluster.assert_records(&[record]).await;
}
