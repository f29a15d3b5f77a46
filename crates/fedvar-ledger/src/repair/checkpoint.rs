//! A second, older copy of the state. The log is purged only up to it, so the two can rebuild the state.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use super::local::PARTIAL_PREFIX;
use crate::LedgerResult;
use crate::disk::{Disk, Store, View};
use crate::migration::queries::{copy_state_without_queries, has_query_rows};
use crate::node::Node;
use crate::raft::LogId;
use crate::space::{SpaceLimit, check_copy_space, record_space_shortage};
use crate::state::{STATE_TABLES, read_progress};
use crate::stores::Stores;

pub const CHECKPOINT_STORE: &str = "checkpoint";

/// The pause after a copy of the state, as a multiple of its duration, which bounds the cost for a large state.
const PAUSE_FACTOR: u32 = 20;
const MAX_PAUSE: Duration = Duration::from_secs(600);
/// This much more free space ends the pause after a copy that did not fit.
const MIN_ADDED_SIZE: u64 = 64 << 20;

/// The last checkpoint since the stores were opened.
#[derive(Clone, Copy, Default)]
pub struct Checkpoint {
    log_id: Option<LogId>,
    pause_end: Option<Instant>,
    /// The free space that was not enough for the last attempt.
    insufficient_size: Option<u64>,
}

pub fn compute_pause(copy_duration: Duration) -> Duration {
    MAX_PAUSE.min(PAUSE_FACTOR * copy_duration)
}

/// Replaces the store `name` by a durable copy of `state`, unless that leaves less than `min_free_size` bytes free.
pub fn copy_state_to_store(disk: &dyn Disk, state: &dyn View, name: &str, min_free_size: u64) -> io::Result<()> {
    check_copy_space(disk, min_free_size)?;
    let partial_name = format!("{PARTIAL_PREFIX}copied-{name}");
    disk.remove_store(&partial_name)?;
    let result = disk
        .open_store(&partial_name, STATE_TABLES)
        .and_then(|copy| copy_state_without_queries(disk, state, &*copy, min_free_size));
    result.inspect_err(|_| drop(disk.remove_store(&partial_name)))?;
    disk.remove_store(name)?;
    disk.rename_store(&partial_name, name)
}

fn write_checkpoint(disk: &dyn Disk, state: &dyn Store, min_free_size: u64) -> io::Result<Option<LogId>> {
    let view = state.create_snapshot();
    copy_state_to_store(disk, &*view, CHECKPOINT_STORE, min_free_size)?;
    Ok(read_progress(&*view)?.0)
}

/// Renews the checkpoint at once, because the log is about to lose the entries that `state` has applied.
///
/// A node without room for the copy goes on without it.
pub fn renew_checkpoint_before_purge(disk: &dyn Disk, state: &dyn Store) -> Checkpoint {
    // The copy would lack the queries of format 1.
    let result = if has_query_rows(state) { Ok(None) } else { write_checkpoint(disk, state, 0) };
    let result = result
        .inspect_err(|error| tracing::warn!(%error, "cannot renew the ledger's checkpoint; this will be retried"));
    Checkpoint { log_id: result.unwrap_or_default(), ..Default::default() }
}

async fn replace_checkpoint(node: &Node, stores: &Stores, checkpoint: &mut Checkpoint) -> LedgerResult<()> {
    let (disk, state, start_time) = (node.disk.clone(), stores.get_state_store(), Instant::now());
    // A node that refuses queries already can use the reserve, because the checkpoint lets it purge its log.
    let limit = if node.check_local_disk().is_ok() { SpaceLimit::Minimum } else { SpaceLimit::Reserve };
    let (min_free_size, free_size) = (node.get_min_free_size(limit), node.get_available_byte_count());
    let result = node.disk.run_blocking(move || write_checkpoint(&*disk, &*state, min_free_size)).await;
    checkpoint.pause_end = Some(Instant::now() + compute_pause(start_time.elapsed()));
    record_space_shortage(&stores.lacks_checkpoint_space, &result);
    checkpoint.insufficient_size = stores.lacks_checkpoint_space.load(Relaxed).then_some(free_size);
    checkpoint.log_id = result.map_err(|error| node.report_storage_error(error))?;
    Ok(())
}

/// Replaces the checkpoint by a copy of the current state, which must have no queries of format 1.
pub async fn renew_checkpoint(node: &Node, stores: &Stores) -> LedgerResult<()> {
    let mut checkpoint = stores.checkpoint.lock().await;
    replace_checkpoint(node, stores, &mut checkpoint).await
}

/// Returns the last log index in the checkpoint, after renewing one that ends before `required_index`.
pub async fn advance_checkpoint(node: &Node, stores: &Stores, required_index: u64) -> LedgerResult<Option<u64>> {
    let mut checkpoint = stores.checkpoint.lock().await;
    let has_added_space = checkpoint
        .insufficient_size
        .is_some_and(|size| node.get_available_byte_count().saturating_sub(size) >= MIN_ADDED_SIZE);
    let is_due = checkpoint.log_id.is_none_or(|log_id| log_id.index < required_index)
        && (has_added_space || checkpoint.pause_end.is_none_or(|time| time <= Instant::now()));
    // The copy would lack the queries of format 1.
    if is_due && !node.published.manifest.read().has_format_1_rows {
        replace_checkpoint(node, stores, &mut checkpoint).await?;
    }
    Ok(checkpoint.log_id.map(|log_id| log_id.index))
}
