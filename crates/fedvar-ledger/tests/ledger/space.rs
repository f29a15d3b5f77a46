//! Large changes on disks with little free space.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::disk::Table;
use fedvar_ledger::{LedgerConfig, LedgerError};
use fedvar_protocol::catalog::{CatalogChange, Site};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use tokio::time::sleep;

use crate::cluster::*;

fn create_large_change(size_mib: usize) -> Vec<CatalogChange> {
    let url = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(1), size_mib << 20);
    vec![CatalogChange::PutSite(Arc::new(Site { id: "s1".into(), url, ..Default::default() }))]
}

async fn set_spare_space(cluster: &Cluster, spare_mibs: [u64; 3]) {
    for (disk, spare_mib) in cluster.disks.values().zip(spare_mibs) {
        disk.set_available_byte_count((cluster.config.min_free_disk_mib + spare_mib) << 20);
    }
    sleep(Duration::from_secs(2)).await;
}

#[tokio::test(start_paused = true)]
async fn large_change_needs_room_at_a_majority_before_its_first_part() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    set_spare_space(&cluster, [1_000, 2, 2]).await;
    let result = cluster[0].change_catalog(None, create_large_change(1)).await;
    assert!(matches!(result, Err(LedgerError::InsufficientSpace { .. })), "{result:?}");

    cluster.isolate_node(1);
    set_spare_space(&cluster, [1_000, 1_000, 0]).await;
    let result = cluster[0].change_catalog(None, create_large_change(1)).await;
    assert!(matches!(result, Err(LedgerError::NoQuorum(_))), "{result:?}");
    assert!(cluster.disks.values().all(|disk| disk.count_keys(Table::BlobParts) == 0));

    cluster.connect_node(1);
    cluster.wait_until_ready().await;
    sleep(Duration::from_secs(2)).await;
    cluster[2].change_catalog(None, create_large_change(1)).await.unwrap();
}

/// A journal is sparse, and a concurrent replacement can remove any file.
fn measure_allocated_size(path: &Path) -> u64 {
    let size = path.metadata().map_or(0, |metadata| 512 * std::os::unix::fs::MetadataExt::blocks(&metadata));
    let entries = path.read_dir().into_iter().flatten().flatten();
    size + entries.map(|entry| measure_allocated_size(&entry.path())).sum::<u64>()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn purged_entries_leave_the_files_of_an_idle_log() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster =
        Cluster::new(1, LedgerConfig { retained_log_kib: 1, min_free_disk_mib: 1 << 31, ..Default::default() });
    cluster.directory = Some(directory.path().to_owned());
    cluster.start_all().await;
    cluster[0].stage_urgent_changes(create_large_change(32)).await.unwrap();
    // Less than the threshold of a low disk can stay, in both the tables and the journal.
    wait_until(async || (1..44 << 20).contains(&measure_allocated_size(&directory.path().join("0/log")))).await;
}
