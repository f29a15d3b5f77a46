//! Commits batches, and moves their entries through generations into index files.
//!
//! A batch of queries writes one row. Its segment's row is brought up to date when the generation closes.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_protocol::codec;

use super::{Context, encode_tombstone_key};
use crate::QueryId;
use crate::disk::{Table, View, create_corruption_error, get_range_after};
use crate::manifest::{
    Batch, BatchEntry, Clock, CopyState, IndexEntry, KeyHash, Location, Manifest, Precondition, Segment, SegmentKind,
    SegmentOrigin, Tombstone, Verdict, is_commit_window_closed,
};
use crate::raft::is_quorum;

/// The rows that one update of the clock removes, which bounds its apply time.
const MAX_REMOVAL_COUNT: u64 = 2_000;

pub(super) fn decode_batch(encoded: &[u8]) -> io::Result<Batch> {
    codec::decode(encoded).map_err(create_corruption_error)
}

impl Manifest {
    pub(super) fn load_batches(&mut self, view: &dyn View) -> io::Result<()> {
        self.batch_count = self.header.indexed_batch_count;
        let last_key = self.batch_count.checked_sub(1).map(|number| Bytes::copy_from_slice(&number.to_be_bytes()));
        for row in view.scan(Table::Batches, get_range_after(last_key)) {
            let (key, encoded) = row?;
            if *key != self.batch_count.to_be_bytes() {
                return Err(create_corruption_error(format!("batch {} is missing", self.batch_count)));
            }
            let batch = decode_batch(&encoded)?;
            if self.segments.get(&batch.segment).is_some_and(|segment| segment.batch_count <= self.batch_count) {
                self.extend_segment(&batch);
            }
            batch.entries.iter().for_each(|entry| self.open_generation.push_entry(entry.entry));
            self.batch_count += 1;
            if self.header.generation_ends.contains(&self.batch_count) {
                self.rotate_generation();
            }
        }
        Ok(())
    }

    /// Batches can commit out of order or twice, because each is proposed only after all earlier ones are synced.
    pub(super) fn commit_batch(&mut self, context: &mut Context, encoded: &Bytes) -> io::Result<Verdict> {
        let mut batch = decode_batch(encoded)?;
        let (id, is_first) = (batch.segment, !self.segments.contains_key(&batch.segment));
        let segment = self.segments.get(&id).cloned().or_else(|| self.create_segment(batch.origin.as_ref()?));
        let is_writable = |segment: &Arc<Segment>| {
            segment.writer.is_some()
                && is_quorum(context.membership, &segment.list_intact_holders().cloned().collect())
                && !is_commit_window_closed(batch.time_ms, &context.clock)
        };
        let Some(segment) = segment.filter(is_writable) else { return Ok(Verdict::Rejected) };
        if segment.batch_ends.is_some() && segment.has_row_batch(batch.length) {
            return Ok(Verdict::Accepted);
        }
        let previous_length = segment.length;
        self.segments.insert(id, segment);

        let mut rejected_offsets = Vec::new();
        for proposed in std::mem::take(&mut batch.entries) {
            let location = proposed.entry.location;
            if self.is_precondition_met(&proposed, &context.clock) {
                self.add_entry(context, &proposed, batch.time_ms)?;
                batch.entries.push(proposed);
            } else if self.find_entry(proposed.entry.id).is_none_or(|first| first.location != location) {
                rejected_offsets.push(location.offset);
                // Below the previous length, this can be a repetition of an entry that is now in an index file.
                if location.offset >= previous_length {
                    let key = encode_tombstone_key(id, location.offset);
                    context.transaction.put(Table::Tombstones, &key, &Tombstone::Rejected);
                }
            }
        }
        self.extend_segment(&batch);
        if !batch.entries.is_empty() {
            let row = codec::encode(&batch).into();
            context.transaction.put_bytes(Table::Batches, &self.batch_count.to_be_bytes(), row);
            self.batch_count += 1;
        }
        if batch.summary.sites.intersects(&self.header.erased_sites) {
            self.request_erasure(context, id, &batch.summary.sites);
        } else if is_first || batch.entries.is_empty() {
            self.change_segment(context, id, |_| {});
        }
        Ok(if rejected_offsets.is_empty() { Verdict::Accepted } else { Verdict::RejectedEntries(rejected_offsets) })
    }

    /// Returns `None` if a holder has restarted, because it has checked its files without this segment.
    fn create_segment(&self, origin: &SegmentOrigin) -> Option<Arc<Segment>> {
        let mut segment = Segment { kind: origin.kind, writer: Some(origin.writer.clone()), ..Default::default() };
        segment.batch_ends = (origin.kind == SegmentKind::Rows).then(Default::default);
        for (address, incarnation) in &origin.holders {
            self.header.holders.get(address).filter(|current| *current == incarnation)?;
            segment.copies.insert(address.clone(), CopyState::Intact { revision: 0 });
        }
        Some(Arc::new(segment))
    }

    fn extend_segment(&mut self, batch: &Batch) {
        let segment = Arc::make_mut(self.segments.get_mut(&batch.segment).expect("the caller has found the segment"));
        let previous_referenced_size = segment.count_referenced_bytes();
        let added_byte_count = batch.length.saturating_sub(segment.length);
        segment.length += added_byte_count;
        segment.byte_count += u64::from(added_byte_count);
        segment.batch_ends.iter_mut().for_each(|ends| _ = ends.insert(batch.length));
        let finish_times_ms = batch.entries.iter().map(|proposed| proposed.entry.finished_at_ms);
        segment.last_time_ms = finish_times_ms.fold(segment.last_time_ms.max(batch.time_ms), u64::max);
        segment.query_count += batch.entries.len() as u64;
        segment.summary.add_summary(&batch.summary);
        let entry_byte_counts = batch.entries.iter().map(|entry| (entry.entry.owner, entry.byte_count));
        let mut owned_byte_count = 0;
        let byte_counts = entry_byte_counts.chain(batch.row_byte_counts.iter().copied());
        segment.add_owner_bytes(byte_counts.clone().map(|(owner, byte_count)| (owner, byte_count.into())));
        for (owner, byte_count) in byte_counts {
            owned_byte_count += u64::from(byte_count);
            if segment.kind != SegmentKind::Audit {
                *self.byte_counts_by_owner.entry(owner).or_default() += u64::from(byte_count);
            }
        }
        // The bytes of a batch that was overtaken count as unreferenced until its own commit.
        if matches!(segment.kind, SegmentKind::Queries | SegmentKind::Rows) {
            let unreferenced_byte_count = segment.unreferenced_byte_count + u64::from(added_byte_count);
            segment.unreferenced_byte_count = unreferenced_byte_count.saturating_sub(owned_byte_count);
        }
        if segment.kind != SegmentKind::Audit {
            self.byte_count += segment.count_referenced_bytes() - previous_referenced_size;
        }
    }

    /// Returns whether a running or retained query that is in no index file has `key_hash`.
    pub fn is_key_used(&self, key_hash: &KeyHash, clock: &Clock) -> bool {
        let is_retained = |entry: &IndexEntry| entry.finished_at_ms >= clock.query_horizon_ms;
        self.running_keys.contains_key(key_hash) || self.find_entry_by_key(key_hash).is_some_and(is_retained)
    }

    /// Evaluates [`Precondition::IsNew`].
    pub fn is_new_query(
        &self,
        id: QueryId,
        key_hash: Option<KeyHash>,
        checked_batch_count: u64,
        clock: &Clock,
    ) -> bool {
        checked_batch_count >= self.header.indexed_batch_count
            && !self.running_queries.contains_key(&id)
            && self.find_entry(id).is_none()
            && !key_hash.is_some_and(|key_hash| self.is_key_used(&key_hash, clock))
    }

    fn is_precondition_met(&self, proposed: &BatchEntry, clock: &Clock) -> bool {
        let IndexEntry { id, key_hash, .. } = proposed.entry;
        proposed
            .row_segments
            .iter()
            .all(|segment| self.segments.contains_key(segment) && !self.has_discarded_rows(id, *segment))
            && match proposed.precondition {
                Precondition::IsRunning => self.running_queries.contains_key(&id),
                Precondition::IsRunningOnCatalog { catalog_version } => {
                    self.running_queries.get(&id).is_some_and(|query| query.min_catalog_version <= catalog_version)
                }
                Precondition::IsNewInEpoch { checked_batch_count, wal_epoch } => {
                    wal_epoch == self.header.wal_epoch.id && self.is_new_query(id, key_hash, checked_batch_count, clock)
                }
                Precondition::IsNew { checked_batch_count } => {
                    self.is_new_query(id, key_hash, checked_batch_count, clock)
                }
            }
    }

    fn add_entry(&mut self, context: &mut Context, proposed: &BatchEntry, time_ms: u64) -> io::Result<()> {
        if let Some(query) = self.running_queries.remove(&proposed.entry.id) {
            context.transaction.remove(Table::StartedQueries, &query.id.0);
            query.key_hash.and_then(|key_hash| self.running_keys.remove(&key_hash));
            query.finish_token.cancel();
            if !query.row_writers.is_empty() {
                self.release_unused_rows(context, query.id, &proposed.row_segments)?;
            }
        }
        if self.header.uncommitted_row_writers.remove(&proposed.entry.id).is_some() {
            self.save_header(context);
            self.release_unused_rows(context, proposed.entry.id, &proposed.row_segments)?;
        }
        self.retain_segments(context, &proposed.row_segments, time_ms);
        self.open_generation.push_entry(proposed.entry);
        Ok(())
    }

    fn rotate_generation(&mut self) {
        self.closed_generations.push_back((self.batch_count, Arc::new(std::mem::take(&mut self.open_generation))));
    }

    pub(super) fn close_generation(&mut self, context: &mut Context) {
        if !self.open_generation.entries.is_empty() {
            self.rotate_generation();
            self.header.generation_ends.push(self.batch_count);
            self.save_header(context);
            for id in self.list_segments(|segment| segment.writer.is_some()) {
                self.change_segment(context, id, |_| {});
            }
        }
    }

    pub(super) fn adopt_index(&mut self, context: &mut Context, batch_count: u64, head: Location) {
        if self.header.generation_ends.first() == Some(&batch_count) && self.segments.contains_key(&head.segment) {
            let generation = self.closed_generations.pop_front().map(|(_, generation)| generation).unwrap_or_default();
            let finish_times_ms = generation.entries.iter().map(|entry| entry.finished_at_ms);
            self.header.indexed_batch_count = self.header.generation_ends.remove(0);
            self.save_header(context);
            self.change_segment(context, head.segment, |segment| {
                (segment.writer, segment.index_head) = (None, Some((batch_count, head)));
                // Each node estimates the time by itself, and an index that expired before an entry would turn it into a 404.
                segment.last_time_ms = finish_times_ms.fold(segment.last_time_ms, u64::max);
            });
            self.update_totals(&context.clock);
        }
    }

    /// Returns whether more rows remain to be removed.
    pub(super) fn remove_indexed_batches(&mut self, context: &mut Context) -> bool {
        let start = self.header.removed_batch_count;
        let end = self.header.indexed_batch_count.min(start + MAX_REMOVAL_COUNT);
        if start < end {
            (start..end).for_each(|number| context.transaction.remove(Table::Batches, &number.to_be_bytes()));
            self.header.removed_batch_count = end;
            self.save_header(context);
        }
        end < self.header.indexed_batch_count
    }
}
