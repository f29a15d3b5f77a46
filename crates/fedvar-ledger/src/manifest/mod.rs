//! The replicated facts about stored queries: the segments and their copies, the running queries,
//! and the keys of the finished queries that are in no index file yet.
//!
//! The content of the segments is outside the ledger, in `fedvar-results`.

mod apply;
mod bit_set;
mod command;
mod generation;
mod handle;
mod segment;
mod wal_epoch;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use fedvar_protocol::Name;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

pub(crate) use self::apply::Context;
pub use self::bit_set::BitSet;
pub use self::command::{
    Batch, BatchEntry, CopyReport, ManifestCommand, Precondition, SegmentOrigin, UploadedRows, Verdict,
};
pub use self::generation::{Generation, IndexEntry};
pub use self::handle::{HolderStatus, Topology};
pub use self::segment::{CopyState, Location, Segment, SegmentId, SegmentKind, Summary, Tombstone};
pub use self::wal_epoch::{WalCommand, WalEpoch, WalEpochId, WalState};
pub use crate::command::Clock;
use crate::{ExecutorId, QueryId};

/// The hash of an owner and an idempotency key.
pub type KeyHash = [u8; 16];
pub type OwnerHash = u64;

/// How long a batch can wait for its commit.
const COMMIT_WINDOW_MS: u64 = 60_000;

/// Returns whether a batch that was written at ledger time `time_ms` can no longer commit.
pub fn is_commit_window_closed(time_ms: u64, clock: &Clock) -> bool {
    // The writer's estimate of the ledger time lags by up to one update of the clock.
    let retention_ms = clock.time_ms - clock.query_horizon_ms;
    time_ms + retention_ms.clamp(3_000, COMMIT_WINDOW_MS) < clock.time_ms
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunningQuery {
    pub id: QueryId,
    pub executor: ExecutorId,
    pub owner: Name,
    pub key_hash: Option<KeyHash>,
    pub submitted_at_unix_ms: u64,
    pub sites: BitSet,
    pub request: Bytes,
    /// The executors that began a takeover and have not ended it. Each that no longer runs has crashed during it.
    #[serde(default)]
    pub open_attempts: BTreeSet<ExecutorId>,
    /// The catalog version of the query's latest plan, or 0 while it has only its first. A client may have seen it.
    #[serde(default)]
    pub min_catalog_version: u64,
    /// The executors whose [`UploadedRows`] the state store has.
    #[serde(default)]
    pub row_writers: BTreeSet<ExecutorId>,
    /// The sealed segments in which rows of the query were discarded. No outcome can refer to them.
    #[serde(default)]
    pub discarded_row_segments: BTreeSet<SegmentId>,
    /// Cancelled when the query finishes or the manifest is reloaded.
    #[serde(skip)]
    pub finish_token: CancellationToken,
}

/// An audit event that no segment is known to have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingEvent {
    pub id: QueryId,
    pub actor: Name,
    pub time_unix_ms: u64,
    pub content: Bytes,
    /// Its action may be running, and the event with the action's outcome replaces it.
    pub is_provisional: bool,
}

/// The index file of one generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexFile {
    pub head: Location,
    pub ids: (QueryId, QueryId),
}

/// How far the queries of format 1 have been moved to segments, from the newest to the oldest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportProgress {
    #[default]
    NotStarted,
    Reached(QueryId),
    Finished,
}

/// The values that change rarely, which are stored together.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Header {
    /// The only incarnation of each coordinator whose files count as copies.
    pub holders: BTreeMap<String, ExecutorId>,
    /// Results that consulted one of these sites are not served.
    pub erased_sites: BitSet,
    /// The entries of this many batches have left the manifest.
    pub indexed_batch_count: u64,
    pub import: ImportProgress,
    pub wal_epoch: Arc<WalEpoch>,
    /// An unknown ID up to this ledger time may be that of a query which the write-ahead log has lost.
    pub wal_loss_time_ms: Option<u64>,
    /// The bounds of audit records that are lost, apart from those of the listed segments.
    pub audit_gaps: Vec<Summary>,
    /// The writers of the recorded rows of each query that is not running.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub uncommitted_row_writers: BTreeMap<QueryId, BTreeSet<ExecutorId>>,
    /// As [`RunningQuery::discarded_row_segments`], for queries that are not running.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    discarded_row_segments: BTreeMap<QueryId, BTreeSet<SegmentId>>,
    /// The batch count at the end of each closed generation that is still in the manifest.
    generation_ends: Vec<u64>,
    /// The rows of this many batches have been removed from the state store.
    removed_batch_count: u64,
}

#[derive(Default)]
pub struct Manifest {
    pub header: Header,
    /// The ledger clock at the last command that the manifest includes.
    pub clock: Clock,
    /// Rises when the replica is loaded from a store, after which it can lack what it had applied.
    pub load_number: u64,
    pub(crate) has_format_1_rows: bool,
    pub segments: BTreeMap<SegmentId, Arc<Segment>>,
    pub running_queries: BTreeMap<QueryId, Arc<RunningQuery>>,
    pub running_keys: BTreeMap<KeyHash, QueryId>,
    pub pending_events: BTreeMap<QueryId, PendingEvent>,
    /// The number of batches with finished queries since the cluster's creation.
    pub batch_count: u64,
    pub open_generation: Generation,
    /// Oldest first, each with the batch count at its end.
    pub closed_generations: VecDeque<(u64, Arc<Generation>)>,
    /// Newest first.
    pub index_files: Arc<[IndexFile]>,
    /// The bytes that count against the quota.
    pub byte_count: u64,
    /// A lower bound on the part of `byte_count` of each heavy user.
    pub byte_counts_by_owner: BTreeMap<OwnerHash, u64>,
}

impl Manifest {
    /// Returns the generations, newest first.
    pub fn list_generations(&self) -> impl Iterator<Item = &Generation> {
        let closed = self.closed_generations.iter().rev().map(|(_, generation)| &**generation);
        [&self.open_generation].into_iter().chain(closed)
    }

    pub fn find_entry(&self, id: QueryId) -> Option<&IndexEntry> {
        self.list_generations().find_map(|generation| generation.find_entry(id))
    }

    /// Returns the newest entry with `key_hash`.
    pub fn find_entry_by_key(&self, key_hash: &KeyHash) -> Option<&IndexEntry> {
        self.list_generations().find_map(|generation| generation.find_entry_by_key(key_hash))
    }

    /// Returns whether rows of query `id` in `segment` were discarded, so that no outcome of it can refer to `segment`.
    pub fn has_discarded_rows(&self, id: QueryId, segment: SegmentId) -> bool {
        let running_segments = self.running_queries.get(&id).map(|query| &query.discarded_row_segments);
        running_segments.or(self.header.discarded_row_segments.get(&id)).is_some_and(|ids| ids.contains(&segment))
    }

    pub fn count_queries(&self) -> u64 {
        self.running_queries.len() as u64 + self.segments.values().map(|segment| segment.query_count).sum::<u64>()
    }
}

impl Drop for Manifest {
    fn drop(&mut self) {
        self.running_queries.values().for_each(|query| query.finish_token.cancel());
    }
}
