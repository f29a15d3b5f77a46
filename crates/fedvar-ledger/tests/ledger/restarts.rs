//! The restart rule, snapshots and full disks.

use std::time::Duration;

use fedvar_ledger::disk::Table;
use fedvar_ledger::{LedgerConfig, LedgerError};
use tokio::time::sleep;

use crate::cluster::*;

fn create_short_log_config() -> LedgerConfig {
    LedgerConfig { retained_log_kib: 1, ..Default::default() }
}

#[tokio::test(start_paused = true)]
async fn power_loss_of_every_node_loses_nothing() {
    for node_count in [1, 2, 3, 5] {
        let mut cluster = Cluster::start(node_count, create_short_log_config()).await;
        let mut records = Vec::new();
        for _ in 0..3 {
            for _ in 0..20 {
                records.push(commit_query(&cluster[0]).await);
                sleep(Duration::from_millis(200)).await;
            }
            records.push(commit_query(&cluster[0]).await);
            cluster.stop_all().await;
            cluster.start_all().await;
            cluster.assert_records(&records).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn older_disk_and_lagging_node_form_no_quorum() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader = cluster.find_leader().await;
    let [restored, lagging] = [(leader + 1) % 3, (leader + 2) % 3];
    let older_disk = cluster.copy_disk(restored);
    cluster.isolate_node(lagging);
    let record = commit_query(&cluster[leader]).await;
    cluster.isolate_node(leader);
    cluster.restart_on_disk(restored, older_disk).await;
    cluster.connect_node(lagging);
    sleep(Duration::from_secs(30)).await;
    for node_index in [restored, lagging] {
        assert!(matches!(cluster[node_index].results.get_query(record.id).await, Err(LedgerError::NoQuorum(_))));
    }
    cluster.connect_node(leader);
    cluster.wait_until_ready().await;
    cluster.stop_node(leader).await;
    cluster.assert_records(&[record]).await;
}

#[tokio::test(start_paused = true)]
async fn emptying_each_disk_in_turn_loses_nothing() {
    for config in [LedgerConfig::default(), create_short_log_config()] {
        let mut cluster = Cluster::start(3, config).await;
        cluster[0].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
        let mut records = Vec::new();
        for node_index in [0, 1, 2, 0, 1, 2] {
            // These chunks are on two nodes only.
            cluster.isolate_node((node_index + 2) % 3);
            for _ in 0..20 {
                records.push(commit_query(&cluster[node_index]).await);
            }
            cluster.connect_node((node_index + 2) % 3);
            sleep(Duration::from_secs(3)).await;
            cluster.restart_on_disk(node_index, Default::default()).await;
            cluster.wait_until_ready().await;
        }
        cluster.assert_records(&records).await;
        assert_eq!(cluster[0].read_catalog().await.unwrap().sites.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn empty_node_rejoins_through_the_leader_while_another_is_down() {
    let mut cluster = Cluster::start(5, LedgerConfig::default()).await;
    let record = commit_query(&cluster[0]).await;
    cluster.stop_node(4).await;
    cluster.restart_on_disk(0, Default::default()).await;
    cluster.wait_until_ready().await;
    cluster.stop_node(3).await;
    cluster.assert_records(&[commit_query(&cluster[0]).await, record]).await;
}

#[tokio::test(start_paused = true)]
async fn log_stays_bounded() {
    let cluster = Cluster::start(3, create_short_log_config()).await;
    for _ in 0..500 {
        commit_query(&cluster[0]).await;
    }
    wait_until(async || cluster.disks.values().all(|disk| disk.count_keys(Table::Log) < 100)).await;
}

#[tokio::test(start_paused = true)]
async fn full_disks_refuse_queries_and_recover() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let mut records = vec![commit_query(&cluster[0]).await];
    cluster.disks[&0].set_full(true);
    sleep(Duration::from_secs(5)).await;
    records.push(commit_query(&cluster[1]).await);
    cluster.disks.values().for_each(|disk| disk.set_full(true));
    sleep(Duration::from_secs(5)).await;
    let refused = cluster[1].results.submit_query(create_submission(&cluster[1], None), None).await;
    assert_eq!(refused, Err(LedgerError::DiskFull { available_byte_count: 0 }));
    cluster.disks.values().for_each(|disk| disk.set_full(false));
    cluster.wait_until_ready().await;
    records.push(commit_query(&cluster[0]).await);
    cluster.assert_records(&records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn real_stores_survive_restarts_and_snapshots() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::new(3, create_short_log_config());
    cluster.directory = Some(directory.path().to_owned());
    cluster.start_all().await;
    let mut records = Vec::new();
    for _ in 0..30 {
        records.push(commit_query(&cluster[0]).await);
    }
    sleep(Duration::from_secs(3)).await;
    cluster.stop_all().await;
    std::fs::remove_dir_all(directory.path().join("0")).unwrap();
    cluster.start_all().await;
    cluster.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn slow_disks_keep_their_leader_and_elect_another() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    cluster.disks.values().for_each(|disk| disk.set_latency(Duration::from_millis(600)));
    let leader = cluster.find_leader().await;
    let term = cluster[leader].confirm_leadership().await.unwrap();
    for query_index in 0..30 {
        let ledger = &cluster[query_index % 3];
        ledger.read_catalog().await.unwrap();
        ledger.results.submit_query(create_submission(ledger, None), None).await.unwrap();
    }
    assert_eq!(cluster[leader].confirm_leadership().await, Ok(term));
    cluster.stop_node(leader).await;
    let ledger = &cluster[(leader + 1) % 3];
    wait_until(async || ledger.results.submit_query(create_submission(ledger, None), None).await.is_ok()).await;
}

#[tokio::test(start_paused = true)]
async fn node_below_the_free_space_limit_receives_a_snapshot() {
    let cluster = Cluster::start(3, create_short_log_config()).await;
    let leader = cluster.find_leader().await;
    let lagging = (leader + 1) % 3;
    cluster.isolate_node(lagging);
    cluster.disks[&lagging].set_available_byte_count(1 << 20);
    for site_index in 0..500 {
        cluster[leader].change_catalog(None, vec![create_site_change(&format!("s{site_index}"))]).await.unwrap();
    }
    wait_until(async || cluster.disks[&leader].count_keys(Table::Log) < 100).await;
    cluster.connect_node(lagging);
    sleep(Duration::from_secs(10)).await;
    let status = cluster[leader].list_members().await.swap_remove(lagging);
    cluster.disks[&lagging].set_available_byte_count((cluster.config.min_free_disk_mib - 6) << 20);
    wait_until(async || cluster[lagging].read_catalog().await.is_ok()).await;
    assert!(!status.is_ready && status.message.unwrap().contains("disk is full"));
}
