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
    let current_names = disk.list_stores()?;
    let mut names = current_names.clone();
    names.retain(|name| {
        name.starts_with(DAMAGED_PREFIX) && !name.ends_with(LATEST_SUFFIX) && disk.has_lost_sector_marker(name)
    });
    Ok(select_readable_stores(&current_names, &names, |name| disk.is_store_readable(name)))
}

fn select_readable_stores(
    current_names: &[String],
    marked_names: &[String],
    is_readable: impl Fn(&str) -> bool,
) -> Vec<String> {
    // A log without its state would be set aside again, without a marker.
    if !marked_names.iter().all(|name| is_readable(name)) {
        return Vec::new();
    }
    let mut original_names = Vec::from_iter(marked_names.iter().map(|name| name[DAMAGED_PREFIX.len()..].to_owned()));
    if !original_names.iter().any(|name| name == LOG_STORE) {
        // The current log names only the current state, and a start would remove any other.
        original_names.retain(|name| current_names.contains(name));
    }
    original_names.sort_by_key(|name| name == LOG_STORE);
    original_names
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
    names.iter().try_for_each(|name| reinstate_store(disk, name))
}

/// Reinstates the missing state `name` of an intact log, after a repair that was interrupted before it replaced that log.
pub fn reinstate_missing_state(disk: &dyn Disk, name: &str) -> io::Result<()> {
    let damaged_name = format!("{DAMAGED_PREFIX}{name}");
    if disk.has_lost_sector_marker(&damaged_name) && !has_store(disk, name)? && disk.is_store_readable(&damaged_name) {
        reinstate_store(disk, name)?;
    }
    Ok(())
}

fn reinstate_store(disk: &dyn Disk, name: &str) -> io::Result<()> {
    tracing::warn!(store = name, "reinstating a store of the ledger that is readable again");
    disk.rename_store(&format!("{DAMAGED_PREFIX}{name}"), name)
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

#[test]
fn state_is_reinstated_after_a_repair_that_was_interrupted_before_it_replaced_the_log() {
    use super::local::open_stores;
    use crate::stores::{get_state_name, open_state_store};

    for is_marked in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let disk = crate::disk::FjallDisk::new(directory.path()).unwrap();
        drop(open_stores(&disk, 1, false).unwrap());
        let damaged_name = format!("{DAMAGED_PREFIX}{}", get_state_name(1));
        disk.rename_store(&get_state_name(1), &damaged_name).unwrap();
        if is_marked {
            std::fs::write(directory.path().join(&damaged_name).join("lost-sector"), []).unwrap();
        }
        drop(open_state_store(&disk, 2).unwrap());

        drop(open_stores(&disk, 3, false).unwrap());
        assert_eq!(has_store(&disk, &get_state_name(1)).unwrap(), is_marked);
        for name in ["damaged-log", &damaged_name] {
            assert_eq!(has_store(&disk, name).unwrap(), !is_marked, "{name}");
        }
    }
}

#[test]
fn readable_log_stays_set_aside_while_its_state_stays_unreadable() {
    let names = ["damaged-log", "damaged-state-1", "log", "state-2"].map(String::from);
    let selected_names = select_readable_stores(&names, &names[..2], |name| name == "damaged-log");
    assert!(selected_names.is_empty(), "{selected_names:?}");
}
