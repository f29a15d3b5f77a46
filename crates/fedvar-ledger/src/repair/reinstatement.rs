//! Reinstates the stores that were set aside for read errors, if those end before the node has run Raft again.
//!
//! Until then the node has made no promise with their replacements, so the former stores hold all of its promises.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::local::{DAMAGED_PREFIX, LATEST_SUFFIX, LOG_STORE, PARTIAL_PREFIX, has_store};
use crate::disk::Disk;

const POLL_INTERVAL: Duration = Duration::from_secs(3);

/// Returns the original names of the stores to reinstate, with that of the log last.
fn list_readable_stores(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let mut names = disk.list_stores()?;
    names.retain(|name| {
        name.starts_with(DAMAGED_PREFIX) && !name.ends_with(LATEST_SUFFIX) && disk.has_lost_sector_marker(name)
    });
    // A log without its state would be set aside again, without a marker.
    if !names.iter().all(|name| disk.is_store_readable(name)) {
        return Ok(Vec::new());
    }
    let mut original_names = Vec::from_iter(names.iter().map(|name| name[DAMAGED_PREFIX.len()..].to_owned()));
    if !original_names.iter().any(|name| name == LOG_STORE) {
        // The current log names only the current state, and a start would remove any other.
        let current_names = disk.list_stores()?;
        original_names.retain(|name| current_names.contains(name));
    }
    original_names.sort_by_key(|name| name == LOG_STORE);
    Ok(original_names)
}

/// Call this while no store is open.
pub fn reinstate_stores(disk: &dyn Disk) -> io::Result<()> {
    let names = list_readable_stores(disk)?;
    // The replacement of the log is removed first, because a start removes each state that its log does not name.
    for name in names.iter().rev() {
        if has_store(disk, name)? {
            let partial_name = format!("{PARTIAL_PREFIX}replaced-{name}");
            disk.remove_store(&partial_name)?;
            disk.rename_store(name, &partial_name)?;
        }
    }
    for name in &names {
        tracing::warn!(store = name, "reinstating a store of the ledger that is readable again");
        disk.rename_store(&format!("{DAMAGED_PREFIX}{name}"), name)?;
    }
    Ok(())
}

/// Returns once [`reinstate_stores`] would reinstate a store.
pub async fn wait_for_readable_stores(disk: &Arc<dyn Disk>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let job_disk = disk.clone();
        if disk.run_blocking(move || list_readable_stores(&*job_disk)).await.is_ok_and(|names| !names.is_empty()) {
            return;
        }
    }
}

/// Call this before the node votes or appends an entry, which makes the former stores obsolete.
pub async fn disable_reinstatement(disk: &Arc<dyn Disk>) -> io::Result<()> {
    let job_disk = disk.clone();
    let remove_markers = move || {
        let mut names = job_disk.list_stores()?.into_iter().filter(|name| name.starts_with(DAMAGED_PREFIX));
        names.try_for_each(|name| job_disk.remove_lost_sector_marker(&name))
    };
    disk.run_blocking(remove_markers).await
}

#[tokio::test]
async fn only_marked_stores_that_a_log_names_are_reinstated_and_only_before_raft_runs() {
    let all_names = ["damaged-log", "damaged-state-1", "log", "state-2"];
    for (marked_names, has_run_raft, expected_names) in [
        (&all_names[..2], false, ["log", "partial-replaced-log", "state-1", "state-2"]),
        (&all_names[..2], true, all_names),
        (&all_names[1..2], false, all_names),
        (&[], false, all_names),
    ] {
        let directory = tempfile::tempdir().unwrap();
        for name in all_names {
            std::fs::create_dir(directory.path().join(name)).unwrap();
        }
        for name in marked_names {
            std::fs::write(directory.path().join(name).join("lost-sector"), []).unwrap();
        }
        let disk: Arc<dyn Disk> = Arc::new(crate::disk::FjallDisk::new(directory.path()).unwrap());
        if has_run_raft {
            disable_reinstatement(&disk).await.unwrap();
        }
        reinstate_stores(&*disk).unwrap();
        let mut names = disk.list_stores().unwrap();
        names.sort();
        assert_eq!(names, expected_names);
    }
}
