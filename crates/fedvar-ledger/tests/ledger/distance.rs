//! Voters in different regions.

use std::time::Duration;

use fedvar_ledger::manifest::ManifestCommand;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, get_address};

/// The round trips are 40 ms between `central_index` and each other voter, and 80 ms between those two.
async fn start_regions(central_index: usize) -> Cluster {
    let mut cluster = Cluster::new(3, Default::default());
    let outer_indexes = (0..3).filter(|&index| index != central_index);
    cluster.link_delays = outer_indexes.map(|index| (get_address(index), Duration::from_millis(20))).collect();
    cluster.start_all().await;
    sleep(Duration::from_secs(15)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn central_voter_becomes_the_leader() {
    for central_index in 0..3 {
        assert_eq!(start_regions(central_index).await.find_leader().await, central_index);
    }
}

#[tokio::test(start_paused = true)]
async fn commit_takes_one_round_trip_while_earlier_ones_are_in_flight() {
    let leader = &start_regions(0).await[0];
    let time_commit = |index: u64| async move {
        sleep(Duration::from_millis(7 * index)).await;
        let start_time = Instant::now();
        leader.propose_manifest_change(ManifestCommand::SealSegment(index)).await.unwrap();
        start_time.elapsed()
    };
    let max_duration = join_all((0..100).map(time_commit)).await.into_iter().max().unwrap();
    assert!(max_duration < Duration::from_millis(60), "{max_duration:?}");
}
