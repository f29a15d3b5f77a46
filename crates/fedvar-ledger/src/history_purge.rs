//! Removes deleted and replaced values from this node's files, in which they otherwise stay for an unbounded time.
//!
//! The state, the checkpoint and the log are each replaced by a copy. The node serves meanwhile, and an interrupted
//! purge starts again.

use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep, timeout};

use crate::command::Command;
use crate::disk::create_metadata_write;
use crate::maintenance::SNAPSHOT_LOG_HOLD;
use crate::manifest::BitSet;
use crate::migration::queries::copy_state_without_queries;
use crate::node::{Node, Session};
use crate::raft::list_addresses;
use crate::raft::snapshot::ReceivedStore;
use crate::repair::checkpoint::{compute_pause, renew_checkpoint};
use crate::repair::local::{DAMAGED_PREFIX, PARTIAL_PREFIX};
use crate::space::{SpaceLimit, record_space_shortage};
use crate::stores::{STATE_PREFIX, Stores};
use crate::{Ledger, LedgerError, LedgerResult};

/// In the log store: the log index of the last request that this disk has fulfilled.
const PURGE_INDEX_KEY: &[u8] = b"history_purge_index";
/// A request waits at least this long, so that no healthy follower still needs its entries.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// The readers of a replaced state, such as the sender of a snapshot, delay its removal.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs for as long as `session` does.
pub async fn run_history_purges(node: &Node, session: &Session) -> LedgerResult<()> {
    let mut finished_index = session.stores.log.read_metadata(PURGE_INDEX_KEY)?;
    loop {
        node.holder_status.lock().history_purge_index = finished_index;
        let requested_index = node.published.get_registry().purge.log_index;
        sleep(CHECK_INTERVAL).await;
        // The copies would lack the queries of format 1.
        let can_purge = *node.is_ready.borrow() && !node.published.manifest.read().has_format_1_rows;
        let Some(log_index) = requested_index.filter(|_| can_purge && requested_index > finished_index) else {
            continue;
        };
        let start_time = Instant::now();
        let pause = match purge_history(node, session, log_index).await {
            Ok(copy_duration) => {
                tracing::info!(log_index, "removed the replaced and deleted values from the ledger's files");
                finished_index = Some(log_index);
                node.holder_status.lock().history_purge_index = finished_index;
                compute_pause(copy_duration)
            }
            Err(error) => {
                tracing::warn!(%error, "cannot remove the deleted values from the ledger's files; this will be retried");
                // A copy that does not fit fills the disk down to the minimum each time.
                match node.lacks_copy_space() {
                    true => RETRY_DELAY.max(compute_pause(start_time.elapsed())),
                    false => RETRY_DELAY,
                }
            }
        };
        sleep(pause).await;
    }
}

/// Returns the time that one copy of the state took.
async fn purge_history(node: &Node, session: &Session, log_index: u64) -> LedgerResult<Duration> {
    let (stores, start_time) = (&session.stores, Instant::now());
    node.check_local_disk()?;
    let abandoned_snapshot = stores.incoming_snapshot.lock().take();
    node.disk.run_job(Box::new(move || drop(abandoned_snapshot))).await;
    rewrite_state(node, stores).await?;
    let copy_duration = start_time.elapsed();
    renew_checkpoint(node, stores).await?;
    while stores.log.get_purged_log_id().index() < Some(log_index) {
        let has_unready_peer = node.peers.lock().values().any(|peer| !peer.is_ready);
        if !(has_unready_peer && node.has_sent_snapshot_page(SNAPSHOT_LOG_HOLD)) {
            let trigger = session.raft.trigger();
            trigger.purge_log(log_index).await.map_err(LedgerError::from_unavailability)?;
            trigger.snapshot().await.map_err(LedgerError::from_unavailability)?;
        }
        sleep(POLL_INTERVAL).await;
    }
    // A member appends nothing while it replaces its log, which takes less time than the copy of its state did.
    let turn = list_addresses(&node.get_membership()).iter().position(|address| *address == node.address);
    sleep(copy_duration * turn.unwrap_or(0) as u32).await;
    stores.log.rewrite_store().await?;
    let report_timeout = |_| LedgerError::Storage(format!("a replaced store is still there after {REMOVAL_TIMEOUT:?}"));
    timeout(REMOVAL_TIMEOUT, wait_for_removals(node)).await.map_err(report_timeout)??;
    stores.log.write_batch(vec![create_metadata_write(PURGE_INDEX_KEY, &log_index)]).await?;
    Ok(copy_duration)
}

/// Replaces the state by a copy. The state machine waits only while the copy receives the batches that it has missed.
async fn rewrite_state(node: &Node, stores: &Arc<Stores>) -> LedgerResult<()> {
    let view = {
        let mut state_writes = stores.state_writes.lock().await;
        *state_writes = Some(Vec::new());
        stores.get_state_store().create_snapshot()
    };
    let (disk, generation) = (node.disk.clone(), node.draw_random());
    let min_free_size = node.get_min_free_size(SpaceLimit::Minimum);
    let copy = node.disk.run_blocking(move || {
        let copy = ReceivedStore::create(&*disk, generation)?;
        copy_state_without_queries(&*disk, &*view, &**copy.get_store(), min_free_size).map(|()| copy)
    });
    let (copy, disk, stores) = (copy.await, node.disk.clone(), stores.clone());
    record_space_shortage(&stores.lacks_purge_space, &copy);
    let replace_state = async move {
        let mut state_writes = stores.state_writes.lock().await;
        // A snapshot that was installed meanwhile is a copy too.
        let (Some(batches), copy) = (state_writes.take(), copy?) else { return Ok(()) };
        let store = copy.get_store().clone();
        disk.run_blocking(move || {
            batches.into_iter().try_for_each(|batch| store.write(batch)).and_then(|()| store.sync())
        })
        .await?;
        stores.replace_state_store(generation, copy.into_store()).await
    };
    // The state machine outlives the session, and must not write to a store that the log no longer names.
    let result = tokio::spawn(replace_state).await.map_err(LedgerError::from_unavailability)?;
    result.map_err(|error| node.report_storage_error(error))
}

async fn wait_for_removals(node: &Node) -> LedgerResult<()> {
    loop {
        let disk = node.disk.clone();
        let names = node.disk.run_blocking(move || disk.list_stores()).await?;
        let count_stores = |prefix| names.iter().filter(|name| name.starts_with(prefix)).count();
        if [STATE_PREFIX, DAMAGED_PREFIX, PARTIAL_PREFIX].map(count_stores) == [1, 0, 0] {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

impl Ledger {
    /// Makes every member remove the values that were replaced or deleted before the call from its files.
    pub async fn request_history_purge(&self) -> LedgerResult<()> {
        self.node.commit_and_apply(Command::PurgeHistory).await.map(drop)
    }

    /// Returns the log index of the last request, for a comparison with each member's `history_purge_index`.
    pub fn get_history_purge_index(&self) -> Option<u64> {
        self.node.published.get_registry().purge.log_index
    }

    /// Returns the erased sites that [`Self::finish_erasure`] has not covered.
    pub fn list_unfinished_erasures(&self) -> BitSet {
        let erased_sites = self.read_manifest().header.erased_sites.clone();
        erased_sites.subtract(&self.node.published.get_registry().purge.finished_sites)
    }

    /// Records that no member has data of `sites`, unless a purge was requested after `purge_index`.
    pub async fn finish_erasure(&self, sites: BitSet, purge_index: u64) -> LedgerResult<()> {
        self.node.commit_and_apply(Command::FinishErasure { sites, purge_index }).await.map(drop)
    }
}
