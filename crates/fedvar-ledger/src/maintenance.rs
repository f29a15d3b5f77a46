//! Periodic work: pings, the ledger clock, log compaction and metrics.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use fedvar_process::exit_on_panic;
use fedvar_rpc::Lane;
use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::command::{Clock, Command, CommandOutput};
use crate::contact::Ping;
use crate::manifest::{ImportProgress, Manifest};
use crate::node::{Node, Session};
use crate::peer::PeerStatus;
use crate::raft::log::Log;
use crate::raft::{list_addresses, list_voter_addresses};
use crate::repair::checkpoint::advance_checkpoint;
use crate::space::SpaceLimit;
use crate::{LedgerError, LedgerResult};

pub const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const PING_INTERVAL: Duration = Duration::from_millis(200);
/// The most that one update adds to the committed ledger time. A leader keeps its role without a quorum, and that time
/// must not count towards retention.
const MAX_CLOCK_STEP_MS: u64 = 3_000;

/// Above this size of the purged entries in the log's files, the log is replaced by a copy.
const MAX_PURGED_SIZE: u64 = 128 << 20;

/// After a snapshot page was sent, the log is kept for this long, because its receiver needs
/// every entry since the start of the transfer.
pub const SNAPSHOT_LOG_HOLD: Duration = Duration::from_secs(120);

/// Keeps one ping task for each other member.
pub async fn run_pings(node: Arc<Node>) {
    let (mut memberships, mut tasks) = (node.membership.subscribe(), BTreeMap::new());
    loop {
        let addresses = list_addresses(&memberships.borrow_and_update());
        tasks.retain(|address, _| addresses.contains(address));
        node.peers.lock().retain(|address, _| addresses.contains(address));
        for address in addresses.into_iter().filter(|address| *address != node.address) {
            let spawn_task = || {
                AbortOnDropHandle::new(tokio::spawn(exit_on_panic("ledger", ping_peer(node.clone(), address.clone()))))
            };
            tasks.entry(address.clone()).or_insert_with(spawn_task);
        }
        if memberships.changed().await.is_err() {
            return;
        }
    }
}

async fn ping_peer(node: Arc<Node>, address: String) {
    loop {
        let start_time = Instant::now();
        let status = node.fetch_status(&address).await;
        record_round_trip(&node, &address, status.is_ok().then(|| start_time.elapsed()));
        let is_settled = status.as_ref().map_or(true, |status| status.is_ready);
        status.iter().for_each(|status| record_peer_progress(&node, status));
        match status {
            Ok(status) => node.peers.lock().insert(address.clone(), status),
            Err(_) => node.peers.lock().remove(&address),
        };
        sleep(if is_settled { PING_INTERVAL } else { PING_INTERVAL / 4 }).await;
    }
}

/// A peer that is not ready can be the older disk that the record must reveal.
fn record_peer_progress(node: &Node, status: &PeerStatus) {
    let Ok(stores) = node.get_stores() else { return };
    if let Some(log_id) = status.durable_log_id
        && status.is_ready
        && status.cluster_id == stores.get_cluster_id()
    {
        stores.record_peer_log_id(&status.address, log_id, &list_voter_addresses(&node.get_membership()));
    }
}

fn record_round_trip(node: &Node, address: &str, round_trip: Option<Duration>) {
    let mut round_trips = node.round_trips.lock();
    let previous = round_trips.remove(address);
    let Some(round_trip) = round_trip else { return };
    round_trips.insert(address.to_owned(), round_trip.min(previous.unwrap_or(Duration::MAX)));
    if previous.is_none() {
        // The first commit, also that after an election, then waits for no handshake.
        let channel = node.transport.get_channel(address, Lane::Interactive);
        node.spawn(async move { drop(channel.call(&Ping).await) });
    }
}

/// Advances the ledger clock while this node is the leader.
pub async fn run_clock(node: Arc<Node>) {
    let mut leadership = node.leadership.subscribe();
    loop {
        let is_leader = leadership.borrow_and_update().is_some();
        tokio::select! {
            biased;
            _ = leadership.changed() => {}
            () = advance_clock(&node), if is_leader => {}
        }
    }
}

async fn advance_clock(node: &Node) {
    while node.pass_barrier().await.is_err() {
        sleep(PING_INTERVAL).await;
    }
    let (mut start_time, mut start_time_ms) = (Instant::now(), node.published.get_progress().clock.time_ms);
    let mut has_more_expired_rows = false;
    loop {
        sleep(if has_more_expired_rows { MAINTENANCE_INTERVAL / 20 } else { MAINTENANCE_INTERVAL }).await;
        let (settings, committed_time_ms) = (node.get_settings(), node.published.get_progress().clock.time_ms);
        // A restore sets the clock forward.
        if committed_time_ms > start_time_ms + start_time.elapsed().as_millis() as u64 {
            (start_time, start_time_ms) = (Instant::now(), committed_time_ms + MAINTENANCE_INTERVAL.as_millis() as u64);
        }
        let mut time_ms = start_time_ms + start_time.elapsed().as_millis() as u64;
        if time_ms > committed_time_ms + MAX_CLOCK_STEP_MS {
            time_ms = committed_time_ms + MAX_CLOCK_STEP_MS;
            (start_time, start_time_ms) = (Instant::now(), time_ms);
        }
        let clock = Clock {
            time_ms,
            unix_time_ms: node.get_unix_time_ms(),
            query_horizon_ms: time_ms.saturating_sub(settings.retention_s.saturating_mul(1_000)),
            audit_horizon_ms: time_ms.saturating_sub(settings.audit_retention_days.saturating_mul(86_400_000)),
        };
        let result = node.commit_command(Command::AdvanceClock(clock)).await;
        has_more_expired_rows =
            result.is_ok_and(|committed| matches!(committed.output, CommandOutput::HasMoreExpiredRows));
    }
}

pub async fn run_compaction(node: Arc<Node>) {
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let progress = node.published.get_progress();
        let metrics = &node.metrics;
        metrics.is_ready.set(i64::from(*node.is_ready.borrow()));
        metrics.is_leader.set(i64::from(node.leadership.borrow().is_some()));
        metrics.applied_entry_count.set(progress.applied_log_id.next_index() as i64);
        metrics.query_count.set(node.published.manifest.read().count_queries() as i64);
        metrics.query_size.set(node.published.manifest.read().byte_count as i64);
        metrics.available_disk_size.set(node.get_available_byte_count() as i64);
        if let Ok(session) = node.get_session() {
            metrics.log_size.set(session.stores.log.get_byte_count() as i64);
            let _ = compact_log(&node, &session).await;
            if let Err(error) = free_purged_entries(&node, &session.stores.log).await {
                tracing::warn!(%error, "cannot remove the purged entries from the log's files");
            }
        }
    }
}

/// The store compacts its files only while it receives writes, so the parts of a large change could stay for days.
async fn free_purged_entries(node: &Node, log: &Log) -> io::Result<()> {
    let max_purged_size = if node.check_local_disk().is_ok() { MAX_PURGED_SIZE } else { MAX_PURGED_SIZE / 8 };
    // The copy delays commits, so it waits for the purge. Its journal holds the entries a second time.
    let copy_size = 2 * log.get_byte_count();
    let is_due = copy_size <= 4 * (node.config.retained_log_kib.max(1 << 10) << 10)
        && log.get_file_size() > copy_size + max_purged_size;
    let has_room = node.get_available_byte_count() > copy_size + node.get_min_free_size(SpaceLimit::Reserve);
    if is_due && has_room && log.get_format_1_end_index().is_none() { log.rewrite_store().await } else { Ok(()) }
}

/// Purges the log up to the checkpoint and the last snapshot, and takes the snapshot for the next call.
async fn compact_log(node: &Node, session: &Session) -> LedgerResult<()> {
    let retained_byte_count = node.config.retained_log_kib << 10;
    let is_sending_snapshot = node.has_sent_snapshot_page(SNAPSHOT_LOG_HOLD);
    let log = &session.stores.log;
    let is_due = !is_sending_snapshot && log.get_byte_count() > retained_byte_count + retained_byte_count / 4;
    let purge_index = is_due.then(|| log.find_purge_index(retained_byte_count)).flatten();
    // The results of format 1 leave the log once they are imported, because an erasure changes only segments.
    let is_imported =
        |manifest: &Manifest| manifest.header.import == ImportProgress::Finished && !manifest.has_format_1_rows;
    let format_1_end_index =
        log.get_format_1_end_index().filter(|_| !is_sending_snapshot && is_imported(&node.published.manifest.read()));
    let purge_index = match format_1_end_index {
        Some(end_index) if end_index > log.get_purged_log_id().next_index() => purge_index.max(Some(end_index - 1)),
        Some(_) if node.check_local_disk().is_ok() => {
            if let Err(error) = log.rewrite_store().await {
                tracing::warn!(%error, "cannot remove the results of format version 1 from the log");
            }
            purge_index
        }
        _ => purge_index,
    };
    let Some(required_index) = purge_index.or(log.get_purged_log_id().index()) else { return Ok(()) };
    if let Some(purge_index) = purge_index.min(advance_checkpoint(node, &session.stores, required_index).await?) {
        let trigger = session.raft.trigger();
        trigger.purge_log(purge_index).await.map_err(LedgerError::from_unavailability)?;
        trigger.snapshot().await.map_err(LedgerError::from_unavailability)?;
    }
    Ok(())
}
