//! What the ledger knows about one append-only file.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::{BitSet, Clock, KeyHash, OwnerHash};
use crate::QueryId;

/// Drawn at random by the segment's only writer.
pub type SegmentId = u64;

/// The owners whose bytes a segment tracks.
const MAX_OWNER_COUNT: usize = 16;

/// The position of one frame. It stays valid when a copy is rewritten without other frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location {
    pub segment: SegmentId,
    pub offset: u32,
    pub size: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentKind {
    /// Finished queries with their rows, if those are few, and audit events.
    #[default]
    Queries,
    /// The rows of large results.
    Rows,
    /// The index of one generation. Every coordinator keeps a copy.
    Index,
    Audit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    Intact {
        revision: u32,
    },
    /// Too short, or with a frame that fails its checksum.
    Damaged,
    Missing,
}

/// Bounds on the records of a segment or a block, by which a search skips it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub ids: Option<(QueryId, QueryId)>,
    pub times_unix_ms: Option<(u64, u64)>,
    pub sites: BitSet,
    /// A Bloom filter of the owners, in audit segments only.
    pub owners: BitSet,
}

fn enclose_bounds<T: Ord + Copy>(left: Option<(T, T)>, right: Option<(T, T)>) -> Option<(T, T)> {
    left.into_iter().chain(right).reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
}

impl Summary {
    pub fn add_record(&mut self, id: QueryId, time_unix_ms: u64, sites: &BitSet) {
        self.ids = enclose_bounds(self.ids, Some((id, id)));
        self.times_unix_ms = enclose_bounds(self.times_unix_ms, Some((time_unix_ms, time_unix_ms)));
        self.sites.insert_all(sites);
    }

    pub fn add_summary(&mut self, other: &Self) {
        self.ids = enclose_bounds(self.ids, other.ids);
        self.times_unix_ms = enclose_bounds(self.times_unix_ms, other.times_unix_ms);
        self.sites.insert_all(&other.sites);
        self.owners.insert_all(&other.owners);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Segment {
    pub kind: SegmentKind,
    /// The committed bytes. Bytes beyond them are never served.
    pub length: u32,
    /// The address of the coordinator that appends, or `None` once the segment is sealed.
    pub writer: Option<String>,
    /// The ledger time of the last batch that extended the segment or referred to it.
    pub last_time_ms: u64,
    pub summary: Summary,
    /// By the address of the holder, which may have left the cluster.
    pub copies: BTreeMap<String, CopyState>,
    /// A copy at a lower revision must be rewritten without the released and erased frames.
    pub revision: u32,
    /// The first revision without any frame of an erased site. Version 0.2 did not record it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub erasure_revision: Option<u32>,
    /// The size of a copy without the released frames.
    pub byte_count: u64,
    /// The part of `byte_count` that no query refers to, such as audit records. The next rewrite removes it.
    pub unreferenced_byte_count: u64,
    /// The end of each committed batch of an open segment of rows. `None` if version 0.3 created the segment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) batch_ends: Option<BTreeSet<u32>>,
    /// The bytes that were released since `revision` last rose.
    pub released_byte_count: u64,
    pub query_count: u64,
    /// The audit records of the segment's queries are in audit segments.
    pub is_archived: bool,
    /// For an index that has replaced its generation: the batch count at its end, and its head.
    pub index_head: Option<(u64, Location)>,
    /// A Misra-Gries summary: each value is too low by at most 1/17 of the segment.
    pub byte_counts_by_owner: BTreeMap<OwnerHash, u64>,
    /// The bytes of shared chunks that each owner has released, until a rewrite shows whether they were freed.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) released_chunk_sizes: BTreeMap<OwnerHash, u64>,
    /// This value includes the batches before this number. Loading replays the later ones.
    pub(super) batch_count: u64,
}

impl Segment {
    pub fn list_intact_holders(&self) -> impl Iterator<Item = &String> {
        self.copies.iter().filter(|(_, state)| matches!(state, CopyState::Intact { .. })).map(|(address, _)| address)
    }

    /// Returns whether the audit log consists in part of this segment.
    pub fn has_audit_records(&self) -> bool {
        self.kind == SegmentKind::Audit || self.kind == SegmentKind::Queries && !self.is_archived
    }

    /// Returns the bytes that count against the quota while the segment has retained queries.
    pub(super) fn count_referenced_bytes(&self) -> u64 {
        self.byte_count.saturating_sub(self.unreferenced_byte_count)
    }

    /// Returns whether the batch of rows that ends at `end_offset` is committed. Retried commits overtake each other.
    pub(super) fn has_row_batch(&self, end_offset: u32) -> bool {
        self.batch_ends.as_ref().map_or(end_offset <= self.length, |ends| ends.contains(&end_offset))
    }

    pub(super) fn has_expired(&self, clock: &Clock) -> bool {
        let audit_horizon_ms = clock.audit_horizon_ms.min(clock.query_horizon_ms);
        let is_audited = self.summary.ids.is_some_and(|(_, last_id)| last_id.get_ledger_time_ms() >= audit_horizon_ms);
        self.writer.is_none() && self.last_time_ms < clock.query_horizon_ms && !(self.has_audit_records() && is_audited)
    }

    pub(super) fn add_owner_bytes(&mut self, added_counts: impl IntoIterator<Item = (OwnerHash, u64)>) {
        let mut counts = HashMap::from_iter(std::mem::take(&mut self.byte_counts_by_owner));
        added_counts.into_iter().for_each(|(owner, byte_count)| *counts.entry(owner).or_default() += byte_count);
        if counts.len() > MAX_OWNER_COUNT {
            let mut values = Vec::from_iter(counts.values().copied().map(Reverse));
            let Reverse(excess_count) = *values.select_nth_unstable(MAX_OWNER_COUNT).1;
            counts.values_mut().for_each(|count| *count = count.saturating_sub(excess_count));
            counts.retain(|_, count| *count > 0);
        }
        self.byte_counts_by_owner = counts.into_iter().collect();
    }

    /// Applies the size of a rewritten copy. Released chunks that it kept count against their releasers again.
    pub(super) fn correct_byte_counts(&mut self, file_size: u64) {
        let byte_count = file_size.saturating_sub(self.released_byte_count);
        let released_size: u64 = self.released_chunk_sizes.values().sum();
        let kept_size = byte_count.saturating_sub(self.count_referenced_bytes()).min(released_size);
        for (owner, size) in std::mem::take(&mut self.released_chunk_sizes) {
            let charged_size = kept_size * size / released_size.max(1);
            self.add_owner_bytes([(owner, charged_size)]);
            // The rewrite does not include the releases since its request.
            if self.released_byte_count > 0 {
                self.released_chunk_sizes.insert(owner, (size - charged_size).min(self.released_byte_count));
            }
        }
        (self.byte_count, self.unreferenced_byte_count) = (byte_count, 0);
        self.byte_counts_by_owner.values_mut().for_each(|count| *count = byte_count.min(*count));
    }

    /// Makes every holder rewrite its copy once the segment is sealed.
    pub(super) fn request_rewrite(&mut self) {
        self.revision += 1;
        self.released_byte_count = 0;
    }
}

/// Why a frame is no longer served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tombstone {
    /// Another record with its ID or key was first.
    Rejected,
    Released,
    /// A released query with an idempotency key, and its finish time. They are read only if its index is lost.
    ReleasedWithKey(KeyHash, u64),
}
