//! One node with a wrong clock or wrong settings.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fedvar_ledger::{LedgerConfig, MemberRole, WallClock};
use tokio::time::{Instant, sleep};

use crate::cluster::*;

const DAY_MS: u64 = 86_400_000;

/// Returns the cluster, and the day of each node's wall clock. Each clock is at the start of day 1,000 at `start_time`.
async fn start_with_adjustable_days(node_count: usize, start_time: Instant) -> (Cluster, Vec<Arc<AtomicU64>>) {
    let mut cluster = Cluster::new(node_count, LedgerConfig::default());
    let days: Vec<_> = (0..node_count).map(|_| Arc::new(AtomicU64::new(1_000))).collect();
    for (node_index, day) in days.iter().cloned().enumerate() {
        let read_clock = move || day.load(Ordering::Relaxed) * DAY_MS + start_time.elapsed().as_millis() as u64;
        cluster.config.wall_clock = WallClock(Arc::new(read_clock));
        cluster.start_node(node_index).await;
    }
    cluster.wait_until_ready().await;
    (cluster, days)
}

#[tokio::test(start_paused = true)]
async fn one_clock_does_not_move_the_time_of_any_node() {
    for node_count in [2, 3, 4] {
        let (mut cluster, days) = start_with_adjustable_days(node_count, Instant::now()).await;
        let last_index = node_count - 1;
        let assert_days = |cluster: &Cluster| {
            assert!((0..node_count).all(|index| cluster[index].get_unix_time_ms() / DAY_MS == 1_000))
        };
        for wrong_day in [1_500, 500] {
            days[last_index].store(wrong_day, Ordering::Relaxed);
            assert_days(&cluster);
            cluster.stop_node(last_index).await;
            cluster.start_node(last_index).await;
            cluster.wait_until_ready().await;
            assert_days(&cluster);
        }
        cluster.isolate_node(0);
        days[last_index].store(2_000, Ordering::Relaxed);
        sleep(Duration::from_secs(5)).await;
        assert_days(&cluster);
    }
}

#[tokio::test(start_paused = true)]
async fn own_clock_does_not_decide_beside_a_member_that_was_never_reached() {
    let (mut cluster, days) = start_with_adjustable_days(3, Instant::now()).await;
    cluster[0].results.add_member(&get_address(0), MemberRole::NonVoter).await.unwrap();
    cluster.stop_node(0).await;
    days[2].store(500, Ordering::Relaxed);
    cluster.stop_node(2).await;
    cluster.start_node(2).await;
    cluster.wait_until_ready().await;
    cluster[2].results.remove_member(&get_address(1)).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster[2].get_unix_time_ms() / DAY_MS, 1_000);
}

#[tokio::test(start_paused = true)]
async fn short_retention_applies_only_once_a_majority_has_it() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let records = [commit_query(&cluster[0]).await];
    let usual_config = cluster.config.clone();
    let short_config =
        LedgerConfig { retention_s: 5, audit_retention_days: 0, query_quota_mib: 0, ..usual_config.clone() };
    let restart_node = async |cluster: &mut Cluster, node_index, config: &LedgerConfig| {
        cluster.stop_node(node_index).await;
        sleep(Duration::from_secs(3)).await;
        cluster.config = config.clone();
        cluster.start_node(node_index).await;
        cluster.wait_until_ready().await;
    };
    restart_node(&mut cluster, 0, &short_config).await;
    while let leader @ 1.. = cluster.find_leader().await {
        restart_node(&mut cluster, leader, &usual_config).await;
    }
    sleep(Duration::from_secs(30)).await;
    cluster.assert_records(&records).await;
    assert_eq!(cluster[0].get_settings().audit_retention_days, usual_config.audit_retention_days);
    assert_eq!(cluster[0].results.check_admission("alice"), Ok(()));
    restart_node(&mut cluster, 1, &short_config).await;
    wait_until(async || cluster[2].results.get_query(records[0].id).await.is_err()).await;
}

#[tokio::test(start_paused = true)]
async fn time_without_a_quorum_does_not_count_towards_retention() {
    let mut cluster = Cluster::start(3, LedgerConfig { retention_s: 30, ..Default::default() }).await;
    let (records, leader) = ([commit_query(&cluster[0]).await], cluster.find_leader().await);
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    for node_index in followers {
        cluster.stop_node(node_index).await;
    }
    sleep(Duration::from_secs(100)).await;
    for node_index in followers {
        cluster.start_node(node_index).await;
    }
    cluster.wait_until_ready().await;
    sleep(Duration::from_secs(15)).await;
    cluster.assert_records(&records).await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(cluster[0].results.get_query(records[0].id).await, Err(fedvar_ledger::LedgerError::QueryExpired));
}

#[tokio::test(start_paused = true)]
async fn two_nodes_that_restart_together_follow_the_clock_that_continues_the_log() {
    for (wrong_index, wrong_day) in [(0, 500), (0, 1_500), (1, 500), (1, 1_500), (0, 999)] {
        let (mut cluster, start_time) = (Cluster::new(2, LedgerConfig::default()), Instant::now());
        let mut days_after_outage = [1_003; 2];
        days_after_outage[wrong_index] = wrong_day;
        for (days, expected_day) in [([1_000; 2], 1_000), (days_after_outage, 1_003)] {
            for (node_index, day) in days.into_iter().enumerate() {
                let read_clock = move || day * DAY_MS + start_time.elapsed().as_millis() as u64;
                cluster.config.wall_clock = WallClock(Arc::new(read_clock));
                cluster.start_node(node_index).await;
                sleep(Duration::from_secs(1)).await;
            }
            cluster.wait_until_ready().await;
            assert_eq!([0, 1].map(|index| cluster[index].get_unix_time_ms() / DAY_MS), [expected_day; 2], "{days:?}");
            sleep(Duration::from_secs(3)).await;
            cluster.stop_all().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn time_steps_only_if_a_majority_of_the_clocks_is_off_simultaneously() {
    let start_time = Instant::now();
    let (cluster, days) = start_with_adjustable_days(3, start_time).await;
    let assert_day_for = async |expected_day: u64, duration_ms: u64| {
        for _ in 0..duration_ms / 10 {
            let expected_ms = expected_day * DAY_MS + start_time.elapsed().as_millis() as u64;
            let errors_ms = [0, 1, 2].map(|index| cluster[index].get_unix_time_ms().abs_diff(expected_ms));
            assert!(errors_ms.iter().all(|&error_ms| error_ms < 50), "{errors_ms:?}");
            sleep(Duration::from_millis(10)).await;
        }
    };
    sleep(Duration::from_secs(1)).await;

    for (wrong_day, duration_ms) in [(1_500, 1_000), (500, 1_000), (1_500, 250), (500, 130)] {
        for day in &days {
            day.store(wrong_day, Ordering::Relaxed);
            assert_day_for(1_000, duration_ms).await;
            day.store(1_000, Ordering::Relaxed);
            assert_day_for(1_000, 20).await;
        }
    }

    // The others keep the wrong sample of the isolated node 0.
    days[0].store(1_500, Ordering::Relaxed);
    assert_day_for(1_000, 1_000).await;
    cluster.isolate_node(0);
    days[0].store(1_000, Ordering::Relaxed);
    days[1].store(1_500, Ordering::Relaxed);
    assert_day_for(1_000, 5_000).await;

    cluster.connect_node(0);
    days[2].store(1_500, Ordering::Relaxed);
    sleep(Duration::from_secs(3)).await;
    assert_day_for(1_500, 1_000).await;
}
