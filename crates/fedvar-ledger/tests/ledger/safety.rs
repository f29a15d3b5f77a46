//! One directed schedule for each safety mechanism. Each test fails if its mechanism is removed.

use std::fs;
use std::process::Command;
use std::time::Duration;

use fedvar_ledger::LedgerConfig;
use fedvar_ledger::disk::{Disk, FjallDisk, Table};
use tokio::time::sleep;

use crate::cluster::*;

/// Starts a node that reports its vote and its log, and never runs Raft.
async fn start_with_hung_disk(cluster: &mut Cluster, node_index: usize) {
    cluster.start_node(node_index).await;
    cluster.disks[&node_index].set_hung(true);
}

#[tokio::test(start_paused = true)]
async fn restored_node_elects_no_log_below_its_bound() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let older_disk = cluster.copy_disk(1);
    cluster.stop_node(2).await;
    cluster[0].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
    cluster.stop_all().await;
    cluster.disks.insert(1, older_disk);
    start_with_hung_disk(&mut cluster, 0).await;
    cluster.start_node(1).await;
    cluster.start_node(2).await;
    sleep(Duration::from_secs(30)).await;
    assert!(cluster[1].read_catalog().await.is_err(), "a leader lacks an acknowledged write");
    cluster.disks[&0].set_hung(false);
    cluster.wait_until_ready().await;
    assert_eq!(cluster[1].read_catalog().await.unwrap().sites.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn restored_node_does_not_follow_a_leader_below_its_vote_bound() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let former_leader = cluster.find_leader().await;
    let [restored, witness] = [1, 2].map(|offset| (former_leader + offset) % 3);
    let older_disk = cluster.copy_disk(restored);
    cluster.isolate_node(former_leader);
    cluster[witness].change_catalog(None, vec![create_site_change("s1")]).await.unwrap();
    cluster.stop_node(witness).await;
    cluster.restart_on_disk(restored, older_disk).await;
    start_with_hung_disk(&mut cluster, witness).await;
    cluster.connect_node(former_leader);
    sleep(Duration::from_secs(30)).await;
    assert!(cluster[former_leader].read_catalog().await.is_err(), "a former leader lacks an acknowledged write");
    cluster.disks[&witness].set_hung(false);
    cluster.wait_until_ready().await;
    assert_eq!(cluster[former_leader].read_catalog().await.unwrap().sites.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn checkpoint_does_not_count_as_a_complete_state() {
    let mut cluster = Cluster::start(3, LedgerConfig { retained_log_kib: 1, ..Default::default() }).await;
    cluster.stop_node(2).await;
    for site_index in 0..40 {
        cluster[0].change_catalog(None, vec![create_site_change(&format!("s{site_index}"))]).await.unwrap();
    }
    sleep(Duration::from_secs(5)).await;
    cluster[0].change_catalog(None, vec![create_site_change("after-checkpoint")]).await.unwrap();
    cluster.stop_all().await;
    for node_index in 0..2 {
        cluster.disks[&node_index].damage_value("state", Table::Catalog, |_| 0);
        // The node replaces its state by the checkpoint, and cannot apply its log without the other voters.
        cluster.start_node(node_index).await;
        cluster.stop_node(node_index).await;
        cluster.disks[&node_index].remove_store("log").unwrap();
    }
    for node_index in 0..3 {
        cluster.start_node(node_index).await;
    }
    sleep(Duration::from_secs(30)).await;
    let error = cluster[0].read_catalog().await.map(|catalog| catalog.sites.len()).unwrap_err();
    assert!(error.to_string().contains("--force-new-cluster"), "{error}");
}

/// Killing a process cannot reveal a missing sync, so `test_name` runs again in a child that calls `body`. There, a library
/// records syncs and positioned writes in the file `calls`, and makes syncs fail while the file `sync-fails` exists.
#[cfg(target_os = "linux")]
fn run_with_sync_library(test_name: &str, body: impl FnOnce(FjallDisk)) {
    const SOURCE: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        static void record_call(const char *name, int descriptor, long offset, long size) {
            char link[64], path[4096] = "";
            sprintf(link, "/proc/self/fd/%d", descriptor);
            readlink(link, path, sizeof path - 1);
            FILE *calls = fopen("calls", "a");
            fprintf(calls, "%s %s %ld %ld\n", path, name, offset, size);
            fclose(calls);
        }
        ssize_t pwrite64(int descriptor, const void *bytes, size_t size, long offset) {
            record_call("write", descriptor, offset, size);
            return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
        }
        int fsync(int descriptor) {
            record_call("sync", descriptor, 0, 0);
            int result = access("sync-fails", F_OK) ? 0 : -1;
            errno = EIO;
            return result;
        }
        int fdatasync(int descriptor) { return fsync(descriptor); }"#;
    const CHILD_VARIABLE: &str = "FEDVAR_TEST_HAS_SYNC_LIBRARY";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        return body(FjallDisk::new("ledger".as_ref()).unwrap());
    }
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("sync.c"), SOURCE).unwrap();
    let script = r#"cc -shared -fPIC -o sync.so sync.c; LD_PRELOAD=./sync.so "$0" "$1""#;
    let mut command = Command::new("sh");
    command.args(["-ec", script]).arg(std::env::current_exe().unwrap()).arg(test_name).env(CHILD_VARIABLE, "1");
    let output = command.current_dir(&directory).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
}

#[cfg(target_os = "linux")]
fn write_with_failed_sync(disk: &FjallDisk) {
    let store = disk.open_store("log", &[Table::Log]).unwrap();
    store.write(vec![(Table::Log, "key".into(), Some("value".into()))]).unwrap();
    fs::write("sync-fails", []).unwrap();
    assert!(store.sync().is_err());
}

#[cfg(target_os = "linux")]
#[test]
fn sync_of_a_store_reaches_the_kernel() {
    run_with_sync_library("sync_of_a_store_reaches_the_kernel", |disk| write_with_failed_sync(&disk));
}

#[cfg(target_os = "linux")]
#[test]
fn journal_is_written_again_after_a_failed_sync() {
    run_with_sync_library("journal_is_written_again_after_a_failed_sync", |disk| {
        write_with_failed_sync(&disk);
        ["sync-fails", "calls"].into_iter().try_for_each(fs::remove_file).unwrap();
        let store = disk.open_store("log", &[Table::Log]).unwrap();
        let (calls, size) = (fs::read_to_string("calls").unwrap(), fs::metadata("ledger/log/0.jnl").unwrap().len());
        let (_, later_calls) = calls.split_once(&format!("0.jnl write 0 {size}\n")).expect(&calls);
        assert!(later_calls.contains("0.jnl sync"), "{calls}");
        drop(store);
        assert_eq!(disk.open_store("log", &[Table::Log]).unwrap().get(Table::Log, b"key").unwrap().unwrap(), "value");
    });
}

#[cfg(target_os = "linux")]
#[test]
fn names_of_tables_are_synced_after_their_creation() {
    run_with_sync_library("names_of_tables_are_synced_after_their_creation", |disk| {
        let _store = disk.open_store("log", &[Table::Log]).unwrap();
        let calls = fs::read_to_string("calls").unwrap();
        let (_, later_calls) = calls.rsplit_once("partial-log/keyspaces/").expect(&calls);
        assert!(later_calls.contains("log/keyspaces sync"), "{calls}");
    });
}

#[test]
fn names_of_tables_are_synced_when_an_existing_store_opens() {
    run_with_sync_library("names_of_tables_are_synced_when_an_existing_store_opens", |disk| {
        drop(disk.open_store("log", &[Table::Log]).unwrap());
        let creation_size = fs::read_to_string("calls").unwrap().len();
        let _store = disk.open_store("log", &[Table::Log]).unwrap();
        let calls = fs::read_to_string("calls").unwrap();
        assert!(calls[creation_size..].contains("log/keyspaces sync"), "{calls}");
    });
}
