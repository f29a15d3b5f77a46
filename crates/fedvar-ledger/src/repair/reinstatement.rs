//! Reinstates the stores that were set aside for read errors, if those end before the node has run Raft again.
//!
//! Until then the node has made no promise with their replacements, so the former stores hold all of its promises.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::local::{
    DAMAGED_PREFIX, FORMAT_KEY, LATEST_SUFFIX, LOG_STORE, LOG_TABLES, PARTIAL_PREFIX, has_store, verify_state,
};
use super::position::LOST_LOG_ID_KEY;
use crate::disk::{Disk, Store, Table, read_value};
use crate::raft::LogId;
use crate::raft::log::verify_log;
use crate::state::{STATE_TABLES, State, read_progress};
use crate::stores::{GENERATION_KEY, STATE_PREFIX, get_state_name};

const POLL_INTERVAL: Duration = Duration::from_secs(3);

/// The current stores to discard, and the original names of the stores to reinstate. Each list is in a safe order.
#[derive(Debug, Default, PartialEq)]
struct Reinstatement {
    discarded_names: Vec<String>,
    reinstated_names: Vec<String>,
}

fn plan_reinstatement(disk: &dyn Disk) -> io::Result<Reinstatement> {
    let current_names = disk.list_stores()?;
    let is_marked = |name: &&String| !name.ends_with(LATEST_SUFFIX) && disk.has_lost_sector_marker(name);
    let marked_names = current_names.iter().filter(|name| name.starts_with(DAMAGED_PREFIX)).filter(is_marked);
    let marked_names = Vec::from_iter(marked_names.map(|name| name[DAMAGED_PREFIX.len()..].to_owned()));
    Ok(select_stores(&current_names, marked_names, |name| disk.is_store_readable(&format!("{DAMAGED_PREFIX}{name}"))))
}

/// `marked_names` are original names. Either store is reinstated without the other, which is then repaired as usual.
fn select_stores(
    current_names: &[String],
    marked_names: Vec<String>,
    is_readable: impl Fn(&str) -> bool,
) -> Reinstatement {
    let is_state = |name: &String| name.starts_with(STATE_PREFIX);
    let (has_marked_log, has_marked_state) =
        (marked_names.iter().any(|name| name == LOG_STORE), marked_names.iter().any(is_state));
    let mut reinstated_names = marked_names;
    // Any other log names only the current state, and a start would remove another one.
    reinstated_names.retain(|name| (has_marked_log || current_names.contains(name)) && is_readable(name));
    if reinstated_names.is_empty() {
        return Reinstatement::default();
    }
    reinstated_names.sort_by_key(|name| name == LOG_STORE);
    // The replacements of a log and its state go together, and the log first, because it must not outlast that state.
    let is_replacement =
        |name: &&String| if is_state(name) { has_marked_state } else { has_marked_log && *name == LOG_STORE };
    let mut discarded_names = Vec::from_iter(current_names.iter().filter(is_replacement).cloned());
    discarded_names.sort_by_key(|name| name != LOG_STORE);
    Reinstatement { discarded_names, reinstated_names }
}

fn apply_reinstatement(disk: &dyn Disk, plan: &Reinstatement) -> io::Result<()> {
    for name in &plan.discarded_names {
        let partial_name = format!("{PARTIAL_PREFIX}replaced-{name}");
        disk.remove_store(&partial_name)?;
        disk.rename_store(name, &partial_name)?;
    }
    plan.reinstated_names.iter().try_for_each(|name| reinstate_store(disk, name))
}

/// Call this while no store is open.
pub fn reinstate_stores(disk: &dyn Disk) -> io::Result<()> {
    apply_reinstatement(disk, &plan_reinstatement(disk)?)
}

/// Reinstates the intact stores of release 0.4 that release 0.3 took for damaged. Returns whether there were any.
///
/// Only a directory of format 2 is examined, and a store returns only if it is ahead of its replacement.
pub fn reinstate_misjudged_stores(disk: &dyn Disk) -> io::Result<bool> {
    if !disk.list_stores()?.iter().any(|name| name.starts_with(DAMAGED_PREFIX)) {
        return Ok(false);
    }
    let names = list_misjudged_stores(disk)?;
    // After an interruption, the store that is still set aside is ahead of its replacement, or has none.
    for name in &names {
        let discarded_names = Vec::from_iter(has_store(disk, name)?.then(|| name.clone()));
        apply_reinstatement(disk, &Reinstatement { discarded_names, reinstated_names: vec![name.clone()] })?;
    }
    Ok(!names.is_empty())
}

fn list_misjudged_stores(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let (log, mut names) = (disk.open_store(LOG_STORE, LOG_TABLES)?, Vec::new());
    let read_generation = |log: &dyn Store| read_value::<u64>(log, Table::Metadata, GENERATION_KEY);
    let (Some(2), Some(generation)) = (read_value::<u32>(&*log, Table::Metadata, FORMAT_KEY)?, read_generation(&*log)?)
    else {
        return Ok(names);
    };
    // A store that cannot be read to its end is ahead of no other.
    let read_end = |name: &str, tables, read: &dyn Fn(&dyn Store) -> io::Result<Option<LogId>>| {
        let is_readable = has_store(disk, name).ok()? && disk.is_store_readable(name);
        read(&*is_readable.then(|| disk.open_store(name, tables))?.ok()?).ok()?
    };
    let read_state_end = |state: &dyn Store| {
        verify_state(state).and_then(|()| State::load(state))?;
        Ok(read_progress(state)?.0)
    };
    let state_name = get_state_name(generation);
    let [former_applied_id, applied_id] = [format!("{DAMAGED_PREFIX}{state_name}"), state_name.clone()]
        .map(|name| read_end(&name, STATE_TABLES, &read_state_end));
    names.extend((former_applied_id > applied_id).then_some(state_name));
    let read_log_end = |former_log: &dyn Store| {
        let last_log_id = verify_log(former_log, former_applied_id.max(applied_id))?.get_last_log_id();
        Ok(last_log_id.filter(|_| read_generation(former_log).is_ok_and(|other| other == Some(generation))))
    };
    let former_log_id = read_end(&format!("{DAMAGED_PREFIX}{LOG_STORE}"), LOG_TABLES, &read_log_end);
    let is_whole = former_log_id >= read_value(&*log, Table::Metadata, LOST_LOG_ID_KEY)?;
    names.extend((is_whole && former_log_id > verify_log(&*log, None)?.get_last_log_id()).then(|| LOG_STORE.into()));
    Ok(names)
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
        let plan = disk.run_blocking(move || plan_reinstatement(&*job_disk)).await;
        if plan.is_ok_and(|plan| !plan.reinstated_names.is_empty()) {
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
        (&all_names[..2], false, ["log", "partial-replaced-log", "partial-replaced-state-2", "state-1"]),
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
    use crate::stores::open_state_store;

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
fn either_store_is_reinstated_while_the_other_stays_unreadable() {
    let names = ["damaged-log", "damaged-state-1", "log", "state-2"].map(String::from);
    for readable_name in ["log", "state-1"] {
        let plan = select_stores(&names, vec!["log".into(), "state-1".into()], |name| name == readable_name);
        assert_eq!(
            plan,
            Reinstatement { discarded_names: names[2..].into(), reinstated_names: vec![readable_name.into()] }
        );
    }
}
