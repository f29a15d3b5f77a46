//! The changes to the manifest. Applying one again does no harm, so each can be retried.

use bytes::Bytes;
use fedvar_protocol::codec;
use serde::{Deserialize, Serialize};

use super::{
    BitSet, CopyState, ImportProgress, IndexEntry, KeyHash, Location, OwnerHash, PendingEvent, RunningQuery, SegmentId,
    SegmentKind, Summary, WalCommand, WalEpochId,
};
use crate::{ExecutorId, QueryId};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Precondition {
    /// The query is running, so this is its first ending.
    IsRunning,
    /// Neither the ID nor the key is used. The proposer has checked that for the first `checked_batch_count`
    /// batches, and the manifest checks the others, unless some of them have already left it.
    IsNew { checked_batch_count: u64 },
    /// As [`Self::IsRunning`], and no plan of the query is on a later catalog. It needs command version 3.
    IsRunningOnCatalog { catalog_version: u64 },
    /// As [`Self::IsNew`], and the write-ahead log has no later epoch, in which a query may have got the key.
    IsNewInEpoch { checked_batch_count: u64, wal_epoch: WalEpochId },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchEntry {
    pub entry: IndexEntry,
    pub precondition: Precondition,
    /// The bytes that the query added to the segment.
    pub byte_count: u32,
    /// The other segments that hold rows of the query.
    pub row_segments: Vec<SegmentId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentOrigin {
    pub kind: SegmentKind,
    pub writer: String,
    pub holders: Vec<(String, ExecutorId)>,
}

/// States that every holder has synced the first `length` bytes of a segment.
///
/// Postcard encodes it, because there is one for every few queries. A change needs a new command.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub segment: SegmentId,
    /// Present until the writer knows that a batch has created the segment.
    pub origin: Option<SegmentOrigin>,
    pub length: u32,
    pub time_ms: u64,
    pub summary: Summary,
    pub entries: Vec<BatchEntry>,
    /// The bytes of rows that have no entry yet.
    pub row_byte_counts: Vec<(OwnerHash, u32)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyReport {
    pub segment: SegmentId,
    pub state: CopyState,
    pub file_size: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadedRows {
    pub executor: ExecutorId,
    pub owner: OwnerHash,
    pub locations: Vec<Location>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ManifestCommand {
    /// Rejects the later batches that count on an earlier incarnation, whose files may be gone.
    RegisterHolder {
        address: String,
        incarnation: ExecutorId,
    },
    /// An encoded [`Batch`].
    CommitBatch(Bytes),
    SealSegment(SegmentId),
    ReportCopies {
        address: String,
        incarnation: ExecutorId,
        reports: Vec<CopyReport>,
    },
    MarkArchived(SegmentId),
    AddAuditGap(Summary),
    /// Starts the retention period of these segments again, for a query that has not ended.
    RetainSegments(Vec<SegmentId>),
    StartQuery {
        query: RunningQuery,
        checked_batch_count: u64,
        /// As in [`Precondition::IsNewInEpoch`].
        #[serde(default)]
        wal_epoch: Option<WalEpochId>,
    },
    ChangeWalEpoch(WalEpochId, WalCommand),
    ClaimQuery {
        id: QueryId,
        previous_executor: ExecutorId,
        executor: ExecutorId,
    },
    CloseGeneration,
    /// Replaces the oldest closed generation, which ends at `batch_count`, by an index file.
    AdoptIndex {
        batch_count: u64,
        head: Location,
    },
    /// Adds a tombstone for each frame, which frees the given number of bytes.
    ReleaseFrames {
        owner: OwnerHash,
        frames: Vec<(Location, u32)>,
        /// The key and the finish time of the query in the first frame. It needs command version 3.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        key: Option<(KeyHash, u64)>,
        /// The freed bytes of the first frame that are chunks which other queries may use. It needs command version 3.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        shared_size: Option<u32>,
    },
    EraseSites(BitSet),
    SetImportProgress(ImportProgress),
    /// Adds `executor` to [`RunningQuery::open_attempts`], or removes it.
    SetAttempt {
        id: QueryId,
        executor: ExecutorId,
        is_open: bool,
    },
    /// Changes [`super::Manifest::pending_events`].
    ChangeEvents {
        added: Option<PendingEvent>,
        removed_ids: Vec<QueryId>,
    },
    /// Adds the sites and the catalog version of a new plan to a running query.
    AddQuerySites {
        id: QueryId,
        sites: BitSet,
        #[serde(default)]
        catalog_version: u64,
    },
    /// Records the rows that `executor` has written for a running query. Those that its outcome lacks are released.
    AddQueryRows {
        id: QueryId,
        rows: UploadedRows,
    },
    /// Releases the rows that other executors than `executor` have written for a running query, and excludes their outcomes.
    DiscardQueryRows {
        id: QueryId,
        executor: ExecutorId,
    },
    /// Unlists the copy of each sealed segment at `address`, if the given holders are a majority with intact copies.
    EvictCopies {
        address: String,
        copies: Vec<(SegmentId, Vec<String>)>,
    },
    /// As [`Self::CommitBatch`], and records each query's rows in the batch, even if the query is not committed yet.
    CommitRowBatch {
        batch: Bytes,
        uploads: Vec<(QueryId, UploadedRows)>,
    },
    /// Removes the record of the rows of a query that is not running.
    RemoveUncommittedRows {
        id: QueryId,
        /// Also releases the rows, and excludes the outcomes that refer to them. Otherwise their writer releases them.
        is_discarded: bool,
    },
}

impl ManifestCommand {
    pub fn from_batch(batch: &Batch) -> Self {
        Self::CommitBatch(codec::encode(batch).into())
    }

    pub fn from_row_batch(batch: &Batch, uploads: Vec<(QueryId, UploadedRows)>) -> Self {
        match uploads.is_empty() {
            true => Self::from_batch(batch),
            false => Self::CommitRowBatch { batch: codec::encode(batch).into(), uploads },
        }
    }

    pub(crate) fn estimate_size(&self) -> usize {
        match self {
            Self::CommitBatch(bytes) => bytes.len(),
            Self::CommitRowBatch { batch, uploads } => {
                batch.len() + uploads.iter().map(|(_, rows)| 48 * rows.locations.len()).sum::<usize>()
            }
            Self::StartQuery { query, .. } => query.request.len(),
            Self::ReportCopies { reports, .. } => 64 * reports.len(),
            Self::EvictCopies { copies, .. } => 96 * copies.len(),
            Self::AddQueryRows { rows, .. } => 48 * rows.locations.len(),
            Self::ReleaseFrames { frames, .. } => 48 * frames.len(),
            Self::ChangeEvents { added, removed_ids } => {
                added.as_ref().map_or(0, |event| event.content.len()) + 32 * removed_ids.len()
            }
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Accepted,
    Rejected,
    /// The batch is committed, but the preconditions of the entries at these offsets do not hold.
    RejectedEntries(Vec<u32>),
}
