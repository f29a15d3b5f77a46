//! Opens the log and the state, and rebuilds a damaged one from what this disk still holds.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::checkpoint::{CHECKPOINT_STORE, copy_state_to_store, renew_checkpoint_before_purge};
use super::position::{read_cluster_id, recover_metadata};
use super::reinstatement::{reinstate_misjudged_stores, reinstate_missing_state, reinstate_stores};
use super::salvage::save_salvaged_entries;
use crate::disk::{ALL_KEYS, Batch, Disk, Store, Table, create_corruption_error, create_metadata_write, read_value};
use crate::migration::log_rewrite::restore_replaced_log;
use crate::migration::queries::QUERY_TABLES;
use crate::migration::{migrate_log, migrate_state};
use crate::raft::log::{LogIndex, PURGED_KEY, copy_log_after, verify_log};
use crate::state::{STATE_TABLES, State, read_progress};
use crate::stores::{FORMAT_VERSION, GENERATION_KEY, STATE_PREFIX, get_state_name, open_state_store};

pub const LOG_STORE: &str = "log";
pub const LOG_TABLES: &[Table] = &[Table::Metadata, Table::Log];
pub const PARTIAL_PREFIX: &str = "partial-";
pub const DAMAGED_PREFIX: &str = "damaged-";
pub const LATEST_SUFFIX: &str = "-latest";

pub const FORMAT_KEY: &[u8] = b"format_version";
pub const LOSS_KEY: &[u8] = b"loss";

/// What a node knows that it has lost. It stays in the log store until the node has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// The state is intact, and holds every write that this node acknowledged to a client as the leader.
    Log,
    Everything,
}

/// A log store and its verified index.
type IndexedLog = (Arc<dyn Store>, LogIndex);

/// Converts damage to `None`.
fn discard_damaged<T>(name: &str, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::error!(%error, store = name, "a store of the ledger is damaged");
            Ok(None)
        }
        result => result.map(Some),
    }
}

pub fn has_store(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    Ok(disk.list_stores()?.iter().any(|other| other == name))
}

/// Keeps the first damaged copy. A later one can only be the result of a failed repair.
fn set_store_aside(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if !has_store(disk, name)? {
        return Ok(());
    }
    let mut new_name = format!("{DAMAGED_PREFIX}{name}");
    if has_store(disk, &new_name)? {
        new_name += LATEST_SUFFIX;
        disk.remove_store(&new_name)?;
    }
    disk.rename_store(name, &new_name)
}

pub fn remove_stores(disk: &dyn Disk, is_obsolete: impl Fn(&str) -> bool) -> io::Result<()> {
    disk.list_stores()?.iter().filter(|name| is_obsolete(name)).try_for_each(|name| disk.remove_store(name))
}

fn list_generations(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let parse_name = |name: &String| u64::from_str_radix(name.strip_prefix(STATE_PREFIX)?, 16).ok();
    Ok(disk.list_stores()?.iter().filter_map(parse_name).collect())
}

/// Returns the log store and the generation of the state that it names.
fn open_log(disk: &dyn Disk) -> io::Result<(Arc<dyn Store>, u64)> {
    let log = disk.open_store(LOG_STORE, LOG_TABLES)?;
    migrate_log(&*log)?;
    let version = read_value::<u32>(&*log, Table::Metadata, FORMAT_KEY)?;
    if let Some(version) = version.filter(|&version| version > FORMAT_VERSION) {
        let message = format!("the ledger has format version {version}, and this program reads 1 to {FORMAT_VERSION}");
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    } else if version != Some(FORMAT_VERSION) {
        log.write(vec![create_metadata_write(FORMAT_KEY, &FORMAT_VERSION)])?;
    }
    log.sync()?;
    let generation = read_value(&*log, Table::Metadata, GENERATION_KEY)?;
    if let Some(generation) = generation {
        reinstate_missing_state(disk, &get_state_name(generation))?;
    }
    let generations = list_generations(disk)?;
    let generation = generation
        .filter(|generation| generations.is_empty() || generations.contains(generation))
        .ok_or_else(|| create_corruption_error("the log does not name the state store"))?;
    Ok((log, generation))
}

/// Reads the whole state, so that damage is found before a compaction or a request meets it.
pub fn verify_state(state: &dyn Store) -> io::Result<()> {
    let tables = STATE_TABLES.iter().filter(|table| !QUERY_TABLES.contains(table));
    tables.flat_map(|&table| state.scan(table, ALL_KEYS)).try_for_each(|entry| entry.map(drop))
}

fn open_state(disk: &dyn Disk, generation: u64, log: Option<&dyn Store>) -> io::Result<Arc<dyn Store>> {
    let state = open_state_store(disk, generation)?;
    verify_state(&*state)?;
    let Some(log) = log else { return Ok(state) };
    migrate_state(log, &*state)?;
    let (applied_log_id, _) = read_progress(&*state)?;
    if applied_log_id < read_value(log, Table::Metadata, PURGED_KEY)? {
        return Err(create_corruption_error(format!("the state at {applied_log_id:?} ends before the log starts")));
    }
    Ok(state)
}

/// Returns the generation of the most advanced intact state, for a node that has lost its log.
fn find_latest_state(disk: &dyn Disk) -> io::Result<Option<u64>> {
    let mut latest = None;
    for generation in list_generations(disk)? {
        let progress = open_state(disk, generation, None).and_then(|state| read_progress(&*state));
        match discard_damaged("state", progress)? {
            Some((Some(applied_log_id), _)) => latest = latest.max(Some((applied_log_id, generation))),
            // The first start was interrupted before it had created the log.
            Some(_) if !has_store(disk, LOG_STORE)? && read_cluster_id(disk).is_none() => {}
            _ => set_store_aside(disk, &get_state_name(generation))?,
        }
    }
    Ok(latest.map(|(_, generation)| generation))
}

/// Replaces the state by a copy of the checkpoint, or else by an empty one. Raft then applies the log to it again.
fn replace_state(disk: &dyn Disk, generation: u64, log: Option<&dyn Store>) -> io::Result<Arc<dyn Store>> {
    let name = get_state_name(generation);
    set_store_aside(disk, &name)?;
    if has_store(disk, CHECKPOINT_STORE)? {
        let copy_checkpoint = || {
            let checkpoint = disk.open_store(CHECKPOINT_STORE, STATE_TABLES)?;
            State::load(&*checkpoint)?;
            copy_state_to_store(disk, &*checkpoint, &name, 0)?;
            open_state(disk, generation, log)
        };
        if let Some(state) = discard_damaged(CHECKPOINT_STORE, copy_checkpoint())? {
            return Ok(state);
        }
        disk.remove_store(&name)?;
        disk.rename_store(CHECKPOINT_STORE, &name)?;
        set_store_aside(disk, &name)?;
    }
    open_state_store(disk, generation)
}

/// `content` has none of the entries that `state` has applied.
fn replace_log(disk: &dyn Disk, state: &dyn Store, content: Batch) -> io::Result<IndexedLog> {
    if read_progress(state)?.0.is_some() {
        renew_checkpoint_before_purge(disk, state);
    }
    let partial_name = format!("{PARTIAL_PREFIX}new-{LOG_STORE}");
    let log = disk.open_store(&partial_name, LOG_TABLES)?;
    log.write(content)?;
    log.sync()?;
    drop(log);
    set_store_aside(disk, LOG_STORE)?;
    disk.rename_store(&partial_name, LOG_STORE)?;
    let log = disk.open_store(LOG_STORE, LOG_TABLES)?;
    verify_log(&*log, None).map(|index| (log, index))
}

/// Returns `log`, or a copy without the applied entries if only those are damaged, or `None` if more is lost.
fn repair_log(disk: &dyn Disk, log: Arc<dyn Store>, state: &dyn Store) -> io::Result<Option<IndexedLog>> {
    let (applied_log_id, _) = read_progress(state)?;
    if let Some(index) = discard_damaged(LOG_STORE, verify_log(&*log, applied_log_id))? {
        return Ok(Some((log, index)));
    }
    let content = discard_damaged(LOG_STORE, copy_log_after(&*log, applied_log_id))?;
    drop(log);
    content.map(|content| replace_log(disk, state, content)).transpose()
}

/// Returns the log store and the state store. `is_state_damaged` reports damage that a reader of the state found.
pub fn open_stores(
    disk: &dyn Disk,
    new_generation: u64,
    is_state_damaged: bool,
) -> io::Result<(IndexedLog, Arc<dyn Store>)> {
    restore_replaced_log(disk)?;
    reinstate_stores(disk)?;
    let is_store = |name: &String| name == LOG_STORE || name.starts_with(STATE_PREFIX);
    let has_stores = disk.list_stores()?.iter().any(is_store);
    let has_log = has_store(disk, LOG_STORE)?;
    let salvage_job = has_log.then(|| disk.prepare_salvage(LOG_STORE, Table::Log));
    if has_log && discard_damaged(LOG_STORE, reinstate_misjudged_stores(disk))? == Some(true) {
        return open_stores(disk, new_generation, is_state_damaged);
    }
    let opened = if has_log { discard_damaged(LOG_STORE, open_log(disk))? } else { None };
    let (log, stored_generation) = match opened {
        Some((log, generation)) => (Some(log), Some(generation)),
        None => (None, find_latest_state(disk)?),
    };
    let generation = stored_generation.unwrap_or(new_generation);
    remove_stores(disk, |name| {
        name.starts_with(PARTIAL_PREFIX) || name.starts_with(STATE_PREFIX) && name != get_state_name(generation)
    })?;

    let state = discard_damaged("state", open_state(disk, generation, log.as_deref()))?.filter(|_| !is_state_damaged);
    let has_state = state.is_some() && stored_generation.is_some();
    // The replacement of a damaged state can lack entries until the node is ready, which removes the damaged copy.
    let is_rebuilding =
        disk.list_stores()?.iter().any(|name| name.starts_with(&[DAMAGED_PREFIX, STATE_PREFIX].concat()));
    let is_state_complete = !is_rebuilding && state.as_ref().is_some_and(|state| state.has_all_writes());
    let loss = if has_state && is_state_complete { Loss::Log } else { Loss::Everything };
    let state = state.map_or_else(|| replace_state(disk, generation, log.as_deref()), Ok)?;
    state.sync()?;

    let loss_write = create_metadata_write(LOSS_KEY, &loss);
    let Some((log, index)) = log.map_or(Ok(None), |log| repair_log(disk, log, &*state))? else {
        if let Some(Err(error)) = salvage_job.map(|read_writes| save_salvaged_entries(disk, read_writes())) {
            tracing::warn!(%error, "cannot save the intact entries of the damaged log");
        }
        let format_write = create_metadata_write(FORMAT_KEY, &FORMAT_VERSION);
        let mut content = vec![format_write, create_metadata_write(GENERATION_KEY, &generation), loss_write];
        // An operator who has removed the stores expects an empty node.
        if has_stores {
            content.extend(recover_metadata(disk));
        }
        return Ok((replace_log(disk, &*state, content)?, state));
    };
    if !has_state && read_value(&*log, Table::Metadata, LOSS_KEY)? == Some(Loss::Log) {
        log.write(vec![loss_write])?;
    }
    Ok(((log, index), state))
}
