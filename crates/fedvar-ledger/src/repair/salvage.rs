//! Rebuilds a log from the intact entries of several damaged logs. It needs no leader.
//!
//! An entry is appended only after its proven predecessor, so the result is a prefix of some leader's log, as after
//! replication. The restart rule then decides, as for any log, whether it holds every acknowledged entry.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_rpc::{Lane, Method, Router};
use openraft::LogIdOptionExt;
use openraft::storage::RaftLogStorage;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::local::{LOG_TABLES, has_store};
use super::position::read_cluster_id;
use super::remote::{PAGE_SIZE, PAGE_TIMEOUT};
use crate::LedgerResult;
use crate::disk::{Disk, Store, Table, WriteSequence, decode_value, encode_value, read_page};
use crate::node::Node;
use crate::peer::{PeerStatus, add_node_method};
use crate::raft::{Entry, LogId};
use crate::stores::Stores;

/// It is removed with the damaged stores, once the node is ready.
const SALVAGE_STORE: &str = "damaged-entries";
/// The free space for each salvaged byte: the journal, the tables, and a reserve for the new log.
const SPACE_FACTOR: u64 = 4;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The delay after an attempt, as a multiple of its duration, which bounds the traffic of a cluster beyond repair.
const RETRY_DELAY_FACTOR: u32 = 10;

#[derive(Serialize, Deserialize)]
struct SalvagedEntry {
    entry: Entry,
    /// The entry before it in the damaged log, if no write between the two is lost.
    previous_log_id: Option<LogId>,
}

/// Asks for one page of the salvaged entries of a cluster, as rows.
#[derive(Serialize, Deserialize)]
struct FetchSalvagedEntries {
    cluster_id: u64,
    previous_key: Bytes,
}

impl Method for FetchSalvagedEntries {
    const NAME: &str = "ledger.fetch_salvaged_entries";
    type Response = LedgerResult<Vec<(Bytes, Bytes)>>;
}

fn encode_key(cluster_id: u64, index: u64, digest: &[u8]) -> Bytes {
    [&cluster_id.to_be_bytes(), &index.to_be_bytes(), digest].concat().into()
}

pub fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    add_node_method(router, node, |node, request: FetchSalvagedEntries| async move {
        read_entry_page(&node, &request).await
    })
}

async fn read_entry_page(node: &Node, request: &FetchSalvagedEntries) -> LedgerResult<Vec<(Bytes, Bytes)>> {
    let Some(store) = node.get_stores()?.salvage_store.lock().clone() else { return Ok(Vec::new()) };
    let end_key = encode_key(request.cluster_id, u64::MAX, &[]);
    let range = (Bound::Excluded(request.previous_key.clone()), Bound::Excluded(end_key));
    Ok(node.disk.run_blocking(move || read_page(&*store, Table::Log, range, PAGE_SIZE)).await?)
}

fn decode_entries(sequence: WriteSequence) -> Vec<SalvagedEntry> {
    let (mut log_ids, mut entries) = (BTreeMap::new(), Vec::new());
    for (key, value) in sequence {
        let Ok(index) = key[..].try_into().map(u64::from_be_bytes) else { continue };
        log_ids.remove(&index);
        let entry = value.and_then(|value| decode_value::<Entry>(&value).ok());
        if let Some(entry) = entry.filter(|entry| entry.log_id.index == index) {
            log_ids.insert(index, entry.log_id);
            let previous_log_id = index.checked_sub(1).and_then(|index| log_ids.get(&index).copied());
            entries.push(SalvagedEntry { entry, previous_log_id });
        }
    }
    entries
}

/// Adds the entries in `sequences` to those of earlier losses.
pub fn save_salvaged_entries(disk: &dyn Disk, sequences: Vec<WriteSequence>) -> io::Result<()> {
    let Some(cluster_id) = read_cluster_id(disk) else { return Ok(()) };
    let mut rows = BTreeMap::new();
    for salvaged in sequences.into_iter().flat_map(decode_entries) {
        let value = encode_value(&salvaged);
        rows.insert(encode_key(cluster_id, salvaged.entry.log_id.index, blake3::hash(&value).as_bytes()), value);
    }
    if disk.get_available_byte_count()? < SPACE_FACTOR * rows.values().map(|value| value.len() as u64).sum::<u64>() {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let store = disk.open_store(SALVAGE_STORE, LOG_TABLES)?;
    store.write(rows.into_iter().map(|(key, value)| (Table::Log, key, Some(value))).collect())?;
    store.sync()
}

pub fn open_salvage_store(disk: &dyn Disk) -> Option<Arc<dyn Store>> {
    let store = has_store(disk, SALVAGE_STORE).ok()?.then(|| disk.open_store(SALVAGE_STORE, LOG_TABLES))?;
    store.inspect_err(|error| tracing::warn!(%error, "cannot open the intact entries of the damaged log")).ok()
}

/// Returns the proven successors of `base_log_id` that end at the highest ID up to `max_log_id`.
///
/// Returns `None` if two different entries have one ID.
fn find_successors(
    mut candidates: Vec<SalvagedEntry>,
    base_log_id: Option<LogId>,
    max_log_id: LogId,
) -> Option<Vec<Entry>> {
    candidates.sort_by_key(|candidate| candidate.entry.log_id);
    let is_conflict =
        |left: &Entry, right: &Entry| left.log_id == right.log_id && encode_value(left) != encode_value(right);
    if candidates.windows(2).any(|pair| is_conflict(&pair[0].entry, &pair[1].entry)) {
        return None;
    }
    let mut successors = BTreeMap::new();
    for SalvagedEntry { entry, previous_log_id } in candidates {
        // A leader never replaces its own entries, so two of them with consecutive indexes are adjacent in every log.
        let same_leader_log_id =
            entry.log_id.index.checked_sub(1).map(|index| LogId::new(entry.log_id.leader_id, index));
        let previous_log_id = previous_log_id.or(same_leader_log_id);
        if entry.log_id <= max_log_id && (previous_log_id == base_log_id || successors.contains_key(&previous_log_id)) {
            successors.insert(Some(entry.log_id), (entry, previous_log_id));
        }
    }
    let (mut entries, mut next) = (Vec::new(), successors.pop_last().map(|(_, successor)| successor));
    while let Some((entry, previous_log_id)) = next {
        entries.push(entry);
        next = successors.remove(&previous_log_id);
    }
    entries.reverse();
    Some(entries)
}

async fn fetch_entries(
    node: &Node,
    address: &str,
    cluster_id: u64,
    first_index: u64,
) -> LedgerResult<Vec<SalvagedEntry>> {
    let mut request = FetchSalvagedEntries { cluster_id, previous_key: encode_key(cluster_id, first_index, &[]) };
    let mut entries = Vec::new();
    loop {
        let page = match address == node.address {
            true => read_entry_page(node, &request).await?,
            false => node.call_peer(address, Lane::Bulk, PAGE_TIMEOUT, &request).await?,
        };
        if page.is_empty() {
            return Ok(entries);
        }
        for (key, value) in page {
            entries.push(decode_value(&value)?);
            request.previous_key = key;
        }
    }
}

/// Appends the entries that `sources` have salvaged, if they reach the end of the longest of their lost logs.
async fn extend_log(node: &Node, stores: &Stores, mut sources: Vec<&PeerStatus>) -> LedgerResult<()> {
    let (Some(cluster_id), (base_log_id, _)) = (stores.get_cluster_id(), stores.read_position()?) else {
        return Ok(());
    };
    sources.retain(|source| source.cluster_id == Some(cluster_id));
    let lost_log_ids = sources.iter().filter_map(|source| source.lost_log_id).filter(|id| Some(*id) > base_log_id);
    let Some(max_log_id) = lost_log_ids.max() else { return Ok(()) };
    let mut candidates = Vec::new();
    for PeerStatus { address, .. } in &sources {
        match fetch_entries(node, address, cluster_id, base_log_id.next_index()).await {
            Ok(entries) => candidates.extend(entries),
            Err(error) => tracing::warn!(%error, address, "cannot fetch the intact entries of a damaged log"),
        }
    }
    let entries = find_successors(candidates, base_log_id, max_log_id).unwrap_or_default();
    let Some(last_log_id) = entries.last().map(|entry| entry.log_id).filter(|id| *id >= max_log_id) else {
        return Ok(());
    };
    // Raft requires a vote that is at least that of the last entry's leader.
    for source in &sources {
        stores.raise_vote(source.vote).await?;
    }
    if let Some(applied_log_id) = base_log_id.filter(|id| Some(*id) > stores.log.get_last_log_id()) {
        stores.log.clone().purge(applied_log_id).await?;
    }
    stores.log.write_entries(entries, Vec::new()).await?;
    tracing::warn!(%last_log_id, "rebuilt the log from the intact entries of the damaged logs");
    Ok(())
}

/// Makes one attempt to rebuild the log from `sources`, unless the last one was recent. Raft must not be running.
pub async fn rebuild_log(node: &Node, stores: &Stores, sources: Vec<&PeerStatus>) -> LedgerResult<()> {
    let start_time = Instant::now();
    if !sources.is_empty() && stores.salvage_retry_time.lock().is_none_or(|time| time <= start_time) {
        extend_log(node, stores, sources).await?;
        let delay = MIN_RETRY_DELAY.max(RETRY_DELAY_FACTOR * start_time.elapsed());
        *stores.salvage_retry_time.lock() = Some(Instant::now() + delay);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;

    use super::*;
    use crate::command::Proposal;
    use crate::raft::Vote;

    /// A term and an index.
    type Id = (u64, u64);

    fn create_log_id((term, index): Id) -> LogId {
        LogId::new(Vote::new(term, 1).leader_id, index)
    }

    fn create_write(id: &Id) -> (Bytes, Option<Bytes>) {
        let entry = Entry { log_id: create_log_id(*id), payload: EntryPayload::Blank };
        (id.1.to_be_bytes().to_vec().into(), Some(encode_value(&entry)))
    }

    fn merge_sequences(base: Option<Id>, sequences: &[&[Id]]) -> Vec<Id> {
        let candidates = sequences.iter().flat_map(|ids| decode_entries(ids.iter().map(create_write).collect()));
        let entries = find_successors(candidates.collect(), base.map(create_log_id), create_log_id((9, 9))).unwrap();
        entries.iter().map(|entry| (entry.log_id.leader_id.term, entry.log_id.index)).collect()
    }

    #[test]
    fn entries_of_one_leader_are_merged_up_to_the_first_gap() {
        assert_eq!(merge_sequences(None, &[&[(1, 0)], &[(1, 2), (1, 4)], &[(1, 1)]]), [(1, 0), (1, 1), (1, 2)]);
        assert_eq!(merge_sequences(None, &[&[(1, 1), (1, 2)]]), []);
    }

    #[test]
    fn uncommitted_entry_does_not_replace_a_lost_entry_of_a_later_leader() {
        assert_eq!(merge_sequences(Some((1, 1)), &[&[(1, 2)], &[(2, 3)]]), [(1, 2)]);
        assert_eq!(merge_sequences(Some((1, 2)), &[&[(1, 1), (2, 2), (2, 3)]]), []);
        assert_eq!(merge_sequences(Some((1, 1)), &[&[(1, 1), (1, 2), (1, 3), (2, 2)], &[(2, 3)]]), [(2, 2), (2, 3)]);
    }

    #[test]
    fn removed_entry_is_not_a_predecessor() {
        let write = create_write(&(1, 2));
        let entries = decode_entries(vec![write.clone(), (write.0, None), create_write(&(2, 3))]);
        assert_eq!(entries[1].previous_log_id, None);
    }

    #[test]
    fn different_entries_with_one_id_are_refused() {
        let log_id = create_log_id((1, 0));
        let candidates = [EntryPayload::Blank, EntryPayload::Normal(Proposal(Default::default()))]
            .map(|payload| SalvagedEntry { entry: Entry { log_id, payload }, previous_log_id: None });
        assert!(find_successors(candidates.into(), None, log_id).is_none());
    }
}
