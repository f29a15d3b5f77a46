//! The calls of a healthy cluster, and of one that changes or lacks its leader.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::disk::Table;
use fedvar_ledger::{LedgerConfig, LedgerError};
use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::grants::GrantTable;
use futures::future::join_all;
use tokio::time::sleep;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn catalog_change_is_visible_at_every_node() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    for node_index in 0..3 {
        let site_id = format!("s{node_index}");
        let version = cluster[node_index].change_catalog(None, vec![create_site_change(&site_id)]).await.unwrap();
        let catalog = cluster[(node_index + 1) % 3].read_catalog().await.unwrap();
        assert_eq!((catalog.version, catalog.sites.len()), (version, node_index + 1));
    }
}

#[tokio::test(start_paused = true)]
async fn one_of_concurrent_conditional_changes_commits() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let change = |node_index: usize| cluster[node_index].change_catalog(Some(0), vec![create_site_change("s1")]);
    let results = join_all((0..3).map(change)).await;
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1);
    assert_eq!(results.iter().filter(|result| matches!(result, Err(LedgerError::VersionConflict { .. }))).count(), 2);

    let results = join_all((0..3).map(|node_index| cluster[node_index].commit_grants(GrantTable::default()))).await;
    assert_eq!(results.iter().flatten().map(|table| table.revision).collect::<Vec<_>>(), [1]);
}

#[tokio::test(start_paused = true)]
async fn large_change_survives_a_restart_and_its_parts_are_removed_with_it() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let site = Arc::new(Site { id: "s1".into(), url: "x".repeat(1 << 20), ..Default::default() });
    cluster[0].change_catalog(None, vec![CatalogChange::PutSite(site.clone())]).await.unwrap();
    sleep(Duration::from_secs(400)).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    assert!(cluster[1].read_catalog().await.unwrap().sites["s1"] == site);
    cluster[2].change_catalog(None, vec![CatalogChange::DeleteSite("s1".into())]).await.unwrap();
    wait_until(async || cluster.disks[&0].count_keys(Table::BlobParts) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn isolated_leader_refuses_reads_and_writes() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader_index = cluster.find_leader().await;
    cluster.isolate_node(leader_index);
    let leader = &cluster[leader_index];
    assert!(matches!(leader.read_catalog().await, Err(LedgerError::NoQuorum(_))));
    assert!(leader.confirm_leadership().await.is_err());
    assert!(matches!(
        leader.results.submit_query(create_submission(leader, None), None).await,
        Err(LedgerError::NoQuorum(_))
    ));
    tokio::time::timeout(std::time::Duration::from_secs(4), wait_until(async || !leader.is_ready())).await.unwrap();
    cluster.connect_node(leader_index);
    cluster.wait_until_ready().await;
}
