//! A second, older copy of the state. The log is purged only up to it, so the two can rebuild the state.

use std::io;
use std::time::Duration;

use tokio::time::Instant;

use super::local::PARTIAL_PREFIX;
use crate::LedgerResult;
use crate::disk::{Disk, Store};
use crate::migration::queries::{copy_state_without_queries, has_query_rows};
use crate::node::{Node, Session};
use crate::raft::LogId;
use crate::state::{STATE_TABLES, read_progress};

pub const CHECKPOINT_STORE: &str = "checkpoint";

/// The pause after a checkpoint, as a multiple of its duration, which bounds the cost for a large state.
const PAUSE_FACTOR: u32 = 20;
const MAX_PAUSE: Duration = Duration::from_secs(600);

/// The last checkpoint since the stores were opened.
#[derive(Clone, Copy, Default)]
pub struct Checkpoint {
    log_id: Option<LogId>,
    pause_end: Option<Instant>,
}

fn write_checkpoint(disk: &dyn Disk, state: &dyn Store) -> io::Result<Option<LogId>> {
    let (view, partial_name) = (state.create_snapshot(), format!("{PARTIAL_PREFIX}{CHECKPOINT_STORE}"));
    disk.remove_store(&partial_name)?;
    copy_state_without_queries(&*view, &*disk.open_store(&partial_name, STATE_TABLES)?)?;
    disk.remove_store(CHECKPOINT_STORE)?;
    disk.rename_store(&partial_name, CHECKPOINT_STORE)?;
    Ok(read_progress(&*view)?.0)
}

/// Renews the checkpoint at once, because a repair has removed the applied entries from the log.
pub fn renew_checkpoint_after_repair(disk: &dyn Disk, state: &dyn Store) {
    // The copy would lack the queries of format 1.
    if !has_query_rows(state)
        && let Err(error) = write_checkpoint(disk, state)
    {
        tracing::warn!(%error, "cannot renew the ledger's checkpoint; this will be retried");
    }
}

/// Returns the last log index in the checkpoint, after renewing one that ends before `required_index`.
pub async fn advance_checkpoint(node: &Node, session: &Session, required_index: u64) -> LedgerResult<Option<u64>> {
    let mut checkpoint = *session.stores.checkpoint.lock();
    let start_time = Instant::now();
    let is_due = checkpoint.log_id.is_none_or(|log_id| log_id.index < required_index)
        && checkpoint.pause_end.is_none_or(|time| time <= start_time);
    // The copy would lack the queries of format 1.
    if is_due && !node.published.manifest.read().has_format_1_rows {
        let (disk, state) = (node.disk.clone(), session.stores.get_state_store());
        let result = node.disk.run_blocking(move || write_checkpoint(&*disk, &*state)).await;
        checkpoint.log_id = result.map_err(|error| node.report_storage_error(error))?;
        checkpoint.pause_end = Some(Instant::now() + MAX_PAUSE.min(PAUSE_FACTOR * start_time.elapsed()));
        *session.stores.checkpoint.lock() = checkpoint;
    }
    Ok(checkpoint.log_id.map(|log_id| log_id.index))
}
