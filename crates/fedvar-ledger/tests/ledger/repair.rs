//! Damaged, empty, rolled-back and hung disks.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use fedvar_ledger::disk::{Disk, Table};
use fedvar_ledger::{LedgerConfig, MemberRole};
use fedvar_results::QueryRecord;
use futures::StreamExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::cluster::*;
use crate::stored_data::get_round_count;

const SITE_COUNT: usize = 40;

/// Returns a stopped cluster in which node 2 lacks every write.
async fn write_without_third_node(retained_log_kib: u64) -> (Cluster, QueryRecord) {
    write_at_two_nodes(Cluster::start(3, LedgerConfig { retained_log_kib, ..Default::default() }).await).await
}

async fn write_at_two_nodes(mut cluster: Cluster) -> (Cluster, QueryRecord) {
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

#[tokio::test(start_paused = true)]
async fn majority_whose_states_are_damaged_just_after_the_repair_of_its_logs_loses_nothing() {
    let (mut cluster, record) = write_without_third_node(1 << 20).await;
    let older_disk = cluster.copy_disk(2);
    sync_states(&mut cluster).await;
    cluster.disks.insert(2, older_disk);
    for node_index in 0..2 {
        cluster.disks[&node_index].damage_value("log", Table::Log, |_| 5 + node_index);
        cluster.start_node(node_index).await;
        cluster.stop_node(node_index).await;
        cluster.disks[&node_index].damage_value("state", Table::Catalog, |_| node_index);
    }
    assert_nothing_is_lost(cluster, record).await;
}

/// Leaves the cluster stopped, as after a crash without a power loss.
async fn sync_states(cluster: &mut Cluster) {
    cluster.start_all().await;
    cluster.kill_all().await;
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
async fn older_disk_beside_a_lost_state_refuses_until_the_disk_returns() {
    let cluster = Cluster::start(3, LedgerConfig { retained_log_kib: 1, ..Default::default() }).await;
    let older_disk = cluster.copy_disk(1);
    let (mut cluster, record) = write_at_two_nodes(cluster).await;
    cluster.disks[&0].damage_value("", Table::Catalog, |_| 0);
    let newest_disk = cluster.disks.insert(1, older_disk).unwrap();
    assert_cluster_refuses(&mut cluster).await;
    cluster.stop_all().await;
    cluster.disks.insert(1, newest_disk);
    assert_nothing_is_lost(cluster, record).await;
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
async fn emptied_first_peers_of_a_grown_cluster_create_no_second_one() {
    for (peer_count, voter_count) in [(2, 3), (2, 4), (3, 5)] {
        let mut cluster = Cluster::start(peer_count, LedgerConfig::default()).await;
        for node_index in peer_count..voter_count {
            cluster.start_node(node_index).await;
            cluster[0].add_member(&get_address(node_index), MemberRole::Voter).await.unwrap();
        }
        cluster[0].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        for node_index in 0..peer_count {
            cluster.stop_node(node_index).await;
            cluster.disks.remove(&node_index);
        }
        for node_index in 0..peer_count {
            cluster.start_node(node_index).await;
        }
        sleep(Duration::from_secs(10)).await;
        match cluster[0].read_catalog().await {
            Ok(catalog) => assert!(catalog.sites.contains_key("s1") && voter_count == 4),
            Err(error) => assert!(error.to_string().contains("--force-new-cluster") && voter_count != 4, "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn removed_node_can_be_added_again_after_a_power_loss_has_damaged_its_log() {
    let (mut cluster, record) = write_at_all_nodes(1 << 20).await;
    cluster.kill_all().await;
    cluster.start_all().await;
    cluster[0].results.remove_member(&get_address(2)).await.unwrap();
    cluster.stop_node(2).await;
    cluster.disks[&2].remove_store("log").unwrap();
    cluster.start_node(2).await;
    cluster[0].results.add_member(&get_address(2), MemberRole::Voter).await.unwrap();
    cluster.wait_until_ready().await;
    cluster.assert_records(&[record]).await;
}

#[tokio::test(start_paused = true)]
async fn hung_disk_costs_the_others_under_five_seconds() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let mut records = Vec::new();
    for round_index in 0..18 {
        let (leader_offset, parts) =
            (round_index / 3 % 3, [(true, true), (true, false), (false, true)][round_index % 3]);
        // Earlier slow appends raise the timeouts.
        let earlier_latencies_ms = if round_index < 9 { &[0][..] } else { &[400, 900, 1_900, 3_500] };
        let hung_index = (cluster.find_leader().await + leader_offset) % 3;
        let set_hung = |(is_ledger_hung, are_segments_hung)| {
            cluster.disks[&hung_index].set_hung(is_ledger_hung);
            cluster.segments[&hung_index].set_hung(are_segments_hung);
        };
        let others = [1, 2].map(|offset| &cluster[(hung_index + offset) % 3]);
        for &latency_ms in earlier_latencies_ms {
            cluster.segments.values().for_each(|segments| segments.set_latency(Duration::from_millis(latency_ms)));
            records.extend(futures::future::join_all((0..3).map(|index| commit_query(&cluster[index]))).await);
        }
        cluster.segments.values().for_each(|segments| segments.set_latency(Duration::ZERO));
        set_hung(parts);
        let start_time = Instant::now();
        records.extend(futures::future::join_all(others.map(commit_query)).await);
        for member in others {
            member.assert_records(&records[records.len() - 5..]).await;
        }
        let description = format!("node {leader_offset} after the leader, {parts:?}: {:?}", start_time.elapsed());
        assert!(start_time.elapsed() < Duration::from_secs(5), "{description}");
        println!("{description}");
        set_hung((false, false));
        cluster.wait_until_ready().await;
        sleep(Duration::from_secs(30)).await;
    }
    cluster.assert_records(&records).await;
}

/// Returns a running cluster whose nodes have the same log.
async fn write_at_all_nodes(retained_log_kib: u64) -> (Cluster, QueryRecord) {
    let (mut cluster, record) = write_without_third_node(retained_log_kib).await;
    cluster.start_all().await;
    sleep(Duration::from_millis(3_500)).await;
    (cluster, record)
}

fn damage_log_and_state(cluster: &Cluster, node_index: usize) {
    cluster.disks[&node_index].damage_value("state", Table::Catalog, |_| node_index);
    cluster.disks[&node_index].damage_value("log", Table::Log, |count| count - 1 - node_index);
}

#[tokio::test(start_paused = true)]
async fn majority_without_logs_and_states_is_repaired_from_a_current_node() {
    for (retained_log_kib, intact_index) in [(1, 0), (1, 1), (1, 2), (1 << 20, 0), (1 << 20, 1), (1 << 20, 2)] {
        let (mut cluster, record) = write_at_all_nodes(retained_log_kib).await;
        cluster.kill_all().await;
        [1, 2].into_iter().for_each(|offset| damage_log_and_state(&cluster, (intact_index + offset) % 3));
        assert_nothing_is_lost(cluster, record).await;
    }
}

#[tokio::test(start_paused = true)]
async fn majority_without_logs_and_states_refuses_a_node_that_lacks_one_write() {
    for is_power_loss in [false, true] {
        let (mut cluster, _) = write_at_all_nodes(1 << 20).await;
        cluster.isolate_node(2);
        wait_until(async || cluster[0].change_catalog(None, vec![create_site_change("last")]).await.is_ok()).await;
        if is_power_loss {
            cluster.stop_all().await
        } else {
            cluster.kill_all().await
        }
        // The last two entries end up damaged in both logs.
        (0..2).for_each(|index| cluster.disks[&index].damage_value("log", Table::Log, |count| count - 2 + index));
        // The second round also loses the logs that replaced the damaged ones.
        (0..2).for_each(|node_index| damage_log_and_state(&cluster, node_index));
        for _ in 0..2 {
            assert_cluster_refuses(&mut cluster).await;
            cluster.kill_all().await;
            (0..2).for_each(|node_index| cluster.disks[&node_index].remove_store("log").unwrap());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn majority_with_disjoint_damage_loses_nothing() {
    for (retained_log_kib, is_third_empty) in [(1, false), (1, true), (1 << 20, false), (1 << 20, true)] {
        let (mut cluster, record) = write_without_third_node(retained_log_kib).await;
        let older_disk = if is_third_empty { Default::default() } else { cluster.copy_disk(2) };
        cluster.start_all().await;
        sleep(Duration::from_millis(5_500)).await;
        cluster.kill_all().await;
        cluster.disks.insert(2, older_disk);
        (0..2).for_each(|node_index| damage_log_and_state(&cluster, node_index));
        assert_nothing_is_lost(cluster, record).await;
    }
}

#[tokio::test(start_paused = true)]
async fn majority_with_disjoint_damage_loses_nothing_after_a_power_loss() {
    let (mut cluster, record) = write_without_third_node(1 << 20).await;
    let older_disk = cluster.copy_disk(2);
    cluster.start_all().await;
    sleep(Duration::from_millis(5_500)).await;
    let disks: Vec<_> =
        (0..2).map(|index| (index, cluster.disks[&index].copy_after_power_loss(|_| 0).into())).collect();
    cluster.stop_all().await;
    cluster.disks.extend(disks.into_iter().chain([(2, older_disk)]));
    (0..2).for_each(|node_index| damage_log_and_state(&cluster, node_index));
    assert_nothing_is_lost(cluster, record).await;
}

#[tokio::test(start_paused = true)]
async fn every_log_is_rebuilt_from_complete_states() {
    let (mut cluster, record) = write_at_all_nodes(1 << 20).await;
    cluster.kill_all().await;
    (0..3).for_each(|node_index| cluster.disks[&node_index].remove_store("log").unwrap());
    assert_nothing_is_lost(cluster, record).await;
}

#[tokio::test(start_paused = true)]
async fn catalog_version_takes_one_random_step_for_each_start() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    for change_index in 0..60 {
        let version = cluster[change_index % 3].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
        assert!(version < 4 << 32, "{version}");
    }
}

/// Kills the cluster at a random instant of concurrent writes. Returns whether it serves after the damage.
async fn run_majority_damage(seed: u64, is_log_removed: bool) -> bool {
    let mut random = StdRng::seed_from_u64(seed);
    let node_count = if random.random() { 3 } else { 5 };
    let mut cluster = Cluster::start(node_count, LedgerConfig::default()).await;
    cluster.disks.values().for_each(|disk| disk.set_latency(Duration::from_millis(random.random_range(1..40))));
    let acknowledged_ids = RefCell::new(Vec::new());
    let write_sites = async |node_index: usize| {
        for id in (0..).map(|site_index| format!("s{node_index}-{site_index}")) {
            if cluster[node_index].change_catalog(None, vec![create_site_change(&id)]).await.is_ok() {
                acknowledged_ids.borrow_mut().push(id);
            }
            sleep(Duration::from_millis(150)).await;
        }
    };
    let inject_faults = async {
        sleep(Duration::from_millis(random.random_range(1_000..2_000))).await;
        if random.random() {
            cluster.isolate_node(random.random_range(0..node_count));
            sleep(Duration::from_millis(random.random_range(0..1_500))).await;
        }
    };
    tokio::select! {
        _ = futures::future::join_all((0..node_count).map(write_sites)) => {}
        () = inject_faults => {}
    }
    cluster.kill_all().await;
    for node_index in rand::seq::index::sample(&mut random, node_count, node_count / 2 + 1) {
        cluster.disks[&node_index].damage_value("state", Table::Metadata, |_| 0);
        if is_log_removed {
            cluster.disks[&node_index].remove_store("log").unwrap();
        } else {
            cluster.disks[&node_index].damage_value("log", Table::Log, |count| count - random.random_range(1..=3));
        }
    }
    for node_index in 0..node_count {
        cluster.start_node(node_index).await;
    }
    sleep(Duration::from_secs(5)).await;
    match cluster[0].read_catalog().await {
        Ok(catalog) => {
            assert!(acknowledged_ids.take().iter().all(|id| catalog.sites.contains_key(&**id)), "seed {seed}")
        }
        Err(error) => assert!(error.to_string().contains("--force-new-cluster"), "seed {seed}: {error}"),
    }
    let is_serving = cluster[0].is_ready();
    cluster.stop_all().await;
    is_serving
}

#[tokio::test(start_paused = true)]
async fn damaged_majority_keeps_every_acknowledged_write_or_refuses() {
    let (seed_count, mut repair_count) = (get_round_count(40), 0);
    for seed in 0..seed_count {
        repair_count += usize::from(run_majority_damage(seed as u64, true).await);
    }
    println!("{repair_count} of {seed_count} clusters were repaired");
    assert!(0 < repair_count && repair_count < seed_count);
}

#[tokio::test(start_paused = true)]
async fn majority_with_salvaged_entries_keeps_every_acknowledged_write_or_refuses() {
    let mut repair_count = 0;
    for seed in 0..get_round_count(40) {
        repair_count += usize::from(run_majority_damage(seed as u64, false).await);
    }
    println!("{repair_count} clusters were repaired");
    assert!(repair_count > 0);
}

#[tokio::test(start_paused = true)]
async fn distant_node_rejoins_within_30_seconds_at_400_queries_a_second() {
    for is_emptied in [false, true] {
        let mut cluster = Cluster::new(3, LedgerConfig::default());
        cluster.link_delays.insert(get_address(2), Duration::from_millis(50));
        cluster.start_all().await;
        let (member, query_count) = (cluster[0].clone(), Cell::new(0));
        let run_load =
            futures::stream::unfold(tokio::time::interval(Duration::from_micros(2_500)), |mut interval| async {
                Some((interval.tick().await, interval))
            })
            .for_each_concurrent(None, |_| async {
                commit_query(&member).await;
                query_count.set(query_count.get() + 1);
            });
        let restart_node = async {
            sleep(Duration::from_secs(2)).await;
            cluster.stop_node(2).await;
            if is_emptied {
                cluster.disks.remove(&2);
                cluster.segments.remove(&2);
            }
            sleep(Duration::from_secs(3)).await;
            let start_time = Instant::now();
            cluster.start_node(2).await;
            cluster.wait_until_ready().await;
            start_time.elapsed()
        };
        let duration = tokio::select! {
            () = run_load => unreachable!("the load has no end"),
            duration = restart_node => duration,
        };
        println!("is_emptied {is_emptied}: ready after {duration:?}");
        assert!(duration < Duration::from_secs(30) && query_count.get() >= 2_000, "{duration:?}, {query_count:?}");
    }
}
