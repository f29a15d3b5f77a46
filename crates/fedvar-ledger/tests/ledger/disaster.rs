//! A new cluster from one survivor.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::{Ledger, LedgerConfig, LedgerError, MemberRole, WallClock};
use fedvar_protocol::catalog::{BackupIdentity, CatalogChange, Site};

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn lagging_survivor_continues_at_a_new_address_with_all_that_it_holds() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    cluster[0].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
    let (kept, former_id) = ([commit_query(&cluster[0]).await], cluster[0].get_cluster_id());
    cluster[0].read_catalog().await.unwrap();
    cluster.stop_node(0).await;
    let lost = commit_query(&cluster[1]).await;
    cluster.stop_all().await;

    let (disk, segments) = (cluster.disks[&0].clone(), cluster.segments[&0].clone());
    for _ in 0..2 {
        Ledger::force_new_cluster_on_disk(disk.clone(), &get_address(3), false).await.unwrap();
    }
    (cluster.disks, cluster.segments) = ([(3, disk)].into(), [(3, segments)].into());
    cluster.config.peers = vec![get_address(3)];
    cluster.start_node(3).await;
    cluster.wait_until_ready().await;
    let catalog = cluster[3].read_catalog().await.unwrap();
    assert!(
        catalog.is_recovery_pending && catalog.sites.contains_key("s1") && cluster[3].get_cluster_id() != former_id
    );
    assert!(matches!(cluster[3].results.get_query(lost.id).await, Err(LedgerError::QueryRemoved(_))));
    let page = cluster[3].results.read_audit_page(&Default::default(), None, 10).await.unwrap();
    assert!(page.records.len() == 1 && !page.gaps.is_empty());
    // A query that had run for 10 s when the survivor stopped was not committed yet.
    assert!(page.gaps.iter().all(|gap| gap.times_unix_ms.unwrap().0 <= lost.submitted_at_unix_ms - 10_000));

    cluster.stop_node(3).await;
    cluster.config.peers = [3, 4, 5].map(get_address).into();
    for node_index in [3, 4, 5] {
        cluster.start_node(node_index).await;
    }
    cluster[3].wait_until_ready().await;
    for node_index in [4, 5] {
        cluster[3].results.add_member(&get_address(node_index), MemberRole::Voter).await.unwrap();
    }
    cluster.stop_node(3).await;
    cluster.assert_records(&kept).await;
}

#[tokio::test(start_paused = true)]
async fn gap_of_a_restore_includes_the_queries_that_ran_during_the_backup() {
    let cluster = Cluster::start(1, LedgerConfig::default()).await;
    let audit_end_unix_ms = cluster[0].get_unix_time_ms();
    let backup = BackupIdentity { digest: Default::default(), ledger_time_ms: 0, audit_end_unix_ms };
    cluster[0].begin_restore(backup).await.unwrap();
    let page = cluster[0].results.read_audit_page(&Default::default(), None, 10).await.unwrap();
    let start_times = Vec::from_iter(page.gaps.iter().map(|gap| gap.times_unix_ms.unwrap().0));
    assert_eq!(start_times, [audit_end_unix_ms - 12_000]);
}

#[tokio::test(start_paused = true)]
async fn gap_of_a_forced_cluster_starts_before_the_last_logged_time() {
    const TIME_UNIX_MS: u64 = 1_700_000_000_000;
    let mut cluster = Cluster::new(1, LedgerConfig::default());
    cluster.config.wall_clock = WallClock(Arc::new(|| TIME_UNIX_MS));
    cluster.start_all().await;
    commit_query(&cluster[0]).await;
    // Until the leader has logged a time, every gap starts at 0.
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.stop_all().await;
    Ledger::force_new_cluster_on_disk(cluster.disks[&0].clone(), &get_address(0), false).await.unwrap();
    cluster.start_all().await;
    let page = cluster[0].results.read_audit_page(&Default::default(), None, 10).await.unwrap();
    let start_times = Vec::from_iter(page.gaps.iter().map(|gap| gap.times_unix_ms.unwrap().0));
    assert_eq!(start_times, [TIME_UNIX_MS - 12_000]);
}

#[tokio::test(start_paused = true)]
async fn empty_disk_cannot_become_a_cluster() {
    let disk = Arc::new(fedvar_ledger::disk::MemoryDisk::default());
    assert!(matches!(
        Ledger::force_new_cluster_on_disk(disk, &get_address(0), false).await,
        Err(LedgerError::InvalidRequest(_))
    ));
}

#[tokio::test(start_paused = true)]
async fn catalog_that_version_0_2_restored_in_part_is_recognized() {
    let site = CatalogChange::PutSite(Arc::new(Site { id: "s1".into(), paused: true, ..Site::default() }));
    let dataset = CatalogChange::PutDataset(Arc::default(), Arc::default());
    let recovery = CatalogChange::SetRecoveryPending(true);
    for (commits, is_partial) in [
        (vec![vec![recovery.clone(), site.clone()], vec![dataset.clone()]], true),
        (vec![vec![recovery.clone(), site.clone()], vec![dataset.clone(), site.clone()]], false),
        (vec![vec![site], vec![dataset], vec![recovery]], false),
    ] {
        let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
        for changes in commits {
            cluster[0].change_catalog(None, changes).await.unwrap();
        }
        cluster.stop_all().await;
        cluster.start_all().await;
        assert_eq!(cluster[0].change_catalog(None, vec![create_site_change("s2")]).await.is_err(), is_partial);
    }
}
