//! Loads the manifest and applies commands to it, on every replica alike.

mod batches;
mod uploads;

use std::io;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;

use super::{
    BitSet, Clock, CopyReport, CopyState, ImportProgress, IndexFile, Location, Manifest, ManifestCommand, OwnerHash,
    PendingEvent, RunningQuery, Segment, SegmentId, SegmentKind, Verdict,
};
use crate::disk::{ALL_KEYS, KeyRange, Lookup, Table, View, decode_value, read_value};
use crate::migration::queries::has_query_rows;
use crate::raft::{Membership, is_quorum};
use crate::state::Transaction;

const HEADER_KEY: &[u8] = b"manifest";
const EVENT_KEY_PREFIX: &[u8] = b"event/";
/// A segment is rewritten when one part in this many has been released.
const REWRITE_RATIO: u64 = 8;
/// Releases seal an open segment only if they free this much, so that they cannot cause many small segments.
const MIN_SEALING_RELEASE_SIZE: u64 = 1 << 20;

/// The rest of the state, at the command's position in the log.
pub(crate) struct Context<'a> {
    pub transaction: &'a mut Transaction,
    pub clock: Clock,
    pub membership: &'a Membership,
}

pub(super) fn encode_tombstone_key(segment: SegmentId, offset: u32) -> Bytes {
    [&segment.to_be_bytes()[..], &offset.to_be_bytes()].concat().into()
}

pub(super) fn get_tombstone_range(segment: SegmentId) -> KeyRange {
    (Bound::Included(encode_tombstone_key(segment, 0)), Bound::Included(encode_tombstone_key(segment, u32::MAX)))
}

/// Returns whether so many shared chunks are released that they count until the requested rewrite has freed them.
fn has_unverified_release(segment: &Segment) -> bool {
    let rewritten = CopyState::Intact { revision: segment.revision };
    segment.released_chunk_sizes.values().sum::<u64>() >= MIN_SEALING_RELEASE_SIZE
        && segment.copies.values().all(|state| *state != rewritten)
}

fn encode_event_key(id: [u8; 16]) -> Bytes {
    [EVENT_KEY_PREFIX, &id].concat().into()
}

impl Manifest {
    pub(crate) fn load(view: &dyn View, clock: &Clock) -> io::Result<Self> {
        let mut manifest = Self::default();
        manifest.header = read_value(view, Table::Metadata, HEADER_KEY)?.unwrap_or_default();
        for row in view.scan(Table::Segments, ALL_KEYS) {
            let (id, segment) = decode_value(&row?.1)?;
            manifest.segments.insert(id, segment);
        }
        for row in view.scan(Table::StartedQueries, ALL_KEYS) {
            manifest.insert_running_query(decode_value(&row?.1)?);
        }
        let event_keys = [0, u8::MAX].map(|byte| Bound::Included(encode_event_key([byte; 16])));
        for row in view.scan(Table::Metadata, event_keys.into()) {
            let event: PendingEvent = decode_value(&row?.1)?;
            manifest.pending_events.insert(event.id, event);
        }
        manifest.has_format_1_rows = has_query_rows(view);
        manifest.load_batches(view)?;
        manifest.update_totals(clock);
        Ok(manifest)
    }

    pub(crate) fn apply_command(&mut self, context: &mut Context, command: &ManifestCommand) -> io::Result<Verdict> {
        match command {
            ManifestCommand::CommitBatch(encoded) => return self.commit_batch(context, encoded),
            ManifestCommand::CommitRowBatch { batch, uploads } => {
                return self.commit_row_batch(context, batch, uploads);
            }
            ManifestCommand::RemoveUncommittedRows { id, is_discarded } => {
                self.remove_uncommitted_rows(context, *id, *is_discarded)?;
            }
            ManifestCommand::RegisterHolder { address, incarnation } => {
                if self.header.holders.insert(address.clone(), *incarnation) != Some(*incarnation) {
                    let is_affected = |segment: &Segment| {
                        segment
                            .writer
                            .as_ref()
                            .is_some_and(|writer| writer == address || segment.copies.contains_key(address))
                    };
                    self.list_segments(is_affected).into_iter().for_each(|id| self.seal_segment(context, id));
                    self.save_header(context);
                }
            }
            ManifestCommand::SealSegment(id) => self.seal_segment(context, *id),
            ManifestCommand::ReportCopies { address, incarnation, reports } => {
                if self.header.holders.get(address) != Some(incarnation) {
                    return Ok(Verdict::Rejected);
                }
                let mut segments = reports.iter().filter_map(|report| self.segments.get(&report.segment));
                let affects_totals = segments.any(|segment| has_unverified_release(segment));
                reports.iter().for_each(|report| self.record_copy(context, address, report));
                if affects_totals {
                    self.update_totals(&context.clock);
                }
            }
            ManifestCommand::EvictCopies { address, copies } => {
                copies.iter().for_each(|(id, other_holders)| self.evict_copy(context, address, *id, other_holders));
                self.update_totals(&context.clock);
            }
            ManifestCommand::MarkArchived(id) => {
                self.change_segment(context, *id, |segment| segment.is_archived = true)
            }
            ManifestCommand::AddAuditGap(gap) => {
                if !self.header.audit_gaps.contains(gap) {
                    self.header.audit_gaps.push(gap.clone());
                    self.save_header(context);
                }
            }
            ManifestCommand::RetainSegments(ids) => self.retain_segments(context, ids, context.clock.time_ms),
            ManifestCommand::ChangeWalEpoch(epoch_id, command) => {
                let verdict = self.header.change_wal_epoch(*epoch_id, command, context.membership, &context.clock);
                self.save_header(context);
                return Ok(verdict);
            }
            ManifestCommand::StartQuery { query, checked_batch_count, wal_epoch } => {
                if wal_epoch.is_some_and(|epoch_id| epoch_id != self.header.wal_epoch.id)
                    || !self.is_new_query(query.id, query.key_hash, *checked_batch_count, &context.clock)
                {
                    return Ok(Verdict::Rejected);
                }
                self.byte_count += query.request.len() as u64;
                let mut query = RunningQuery { finish_token: Default::default(), ..query.clone() };
                self.adopt_uncommitted_rows(context, &mut query);
                self.save_running_query(context, query);
            }
            ManifestCommand::ClaimQuery { id, previous_executor, executor } => {
                let Some(query) = self.running_queries.get(id).filter(|query| query.executor == *previous_executor)
                else {
                    return Ok(Verdict::Rejected);
                };
                self.save_running_query(context, RunningQuery { executor: *executor, ..RunningQuery::clone(query) });
            }
            ManifestCommand::SetAttempt { id, executor, is_open } => {
                let Some(query) = self.running_queries.get(id) else { return Ok(Verdict::Rejected) };
                let mut query = RunningQuery::clone(query);
                if *is_open {
                    query.open_attempts.insert(*executor);
                } else {
                    query.open_attempts.remove(executor);
                }
                self.save_running_query(context, query);
            }
            ManifestCommand::AddQuerySites { id, sites, catalog_version } => {
                let Some(query) = self.running_queries.get(id) else { return Ok(Verdict::Rejected) };
                let mut query = RunningQuery::clone(query);
                query.sites.insert_all(sites);
                query.min_catalog_version = query.min_catalog_version.max(*catalog_version);
                self.save_running_query(context, query);
            }
            ManifestCommand::AddQueryRows { id, rows } => return Ok(self.add_query_rows(context, *id, rows)),
            ManifestCommand::DiscardQueryRows { id, executor } => {
                return self.discard_query_rows(context, *id, *executor);
            }
            ManifestCommand::ChangeEvents { added, removed_ids } => {
                for id in removed_ids {
                    context.transaction.remove(Table::Metadata, &encode_event_key(id.0));
                    self.pending_events.remove(id);
                }
                if let Some(event) = added {
                    context.transaction.put(Table::Metadata, &encode_event_key(event.id.0), event);
                    self.pending_events.insert(event.id, event.clone());
                }
            }
            ManifestCommand::CloseGeneration => self.close_generation(context),
            ManifestCommand::AdoptIndex { batch_count, head } => self.adopt_index(context, *batch_count, *head),
            ManifestCommand::ReleaseFrames { owner, frames, key, shared_size } => {
                if let Some(((location, _), size)) = frames.first().zip(*shared_size) {
                    let row_key = encode_tombstone_key(location.segment, location.offset);
                    if context.transaction.get(Table::Tombstones, &row_key)?.is_none() {
                        self.change_segment(context, location.segment, |segment| {
                            *segment.released_chunk_sizes.entry(*owner).or_default() += u64::from(size);
                        });
                    }
                }
                for frames in frames.chunk_by(|left, right| left.0.segment == right.0.segment) {
                    self.release_frames(context, *owner, frames)?;
                }
                if let Some((location, _)) = frames.first()
                    && self.segments.get(&location.segment).is_some_and(|segment| has_unverified_release(segment))
                {
                    self.seal_segment(context, location.segment);
                    self.update_totals(&context.clock);
                }
                if let Some(((location, _), (key_hash, time_ms))) = frames.first().zip(*key)
                    && self.segments.contains_key(&location.segment)
                {
                    let row_key = encode_tombstone_key(location.segment, location.offset);
                    context.transaction.put(
                        Table::Tombstones,
                        &row_key,
                        &super::Tombstone::ReleasedWithKey(key_hash, time_ms),
                    );
                }
            }
            ManifestCommand::EraseSites(sites) => {
                let new_sites = sites.subtract(&self.header.erased_sites);
                self.header.erased_sites.insert_all(sites);
                self.save_header(context);
                for id in self.list_segments(|segment| segment.summary.sites.intersects(sites)) {
                    self.request_erasure(context, id, &new_sites);
                }
            }
            ManifestCommand::SetImportProgress(progress) => {
                if self.header.import != ImportProgress::Finished {
                    self.header.import = *progress;
                    self.save_header(context);
                }
            }
        }
        Ok(Verdict::Accepted)
    }

    /// Removes the expired segments and some obsolete rows. Returns whether obsolete rows remain.
    pub(crate) fn remove_expired_rows(&mut self, context: &mut Context) -> io::Result<bool> {
        for id in self.list_segments(|segment| segment.has_expired(&context.clock)) {
            self.segments.remove(&id);
            context.transaction.remove(Table::Segments, &id.to_be_bytes());
            for (key, _) in context.transaction.list_entries(Table::Tombstones, get_tombstone_range(id), usize::MAX)? {
                context.transaction.remove(Table::Tombstones, &key);
            }
        }
        self.remove_expired_discards(context);
        self.update_totals(&context.clock);
        Ok(self.remove_indexed_batches(context))
    }

    fn update_totals(&mut self, clock: &Clock) {
        self.clock = *clock;
        self.byte_count = self.running_queries.values().map(|query| query.request.len() as u64).sum();
        self.byte_counts_by_owner.clear();
        let mut index_files = Vec::new();
        for segment in self.segments.values().filter(|segment| segment.kind != SegmentKind::Audit) {
            if let Some(((batch_count, head), ids)) = segment.index_head.zip(segment.summary.ids) {
                index_files.push((batch_count, IndexFile { head, ids }));
            }
            // A segment that outlives its queries does so as a part of the audit log.
            if segment.last_time_ms >= clock.query_horizon_ms {
                self.byte_count += segment.count_referenced_bytes();
                for (owner, byte_count) in &segment.byte_counts_by_owner {
                    *self.byte_counts_by_owner.entry(*owner).or_default() += byte_count;
                }
                if has_unverified_release(segment) {
                    for (owner, size) in &segment.released_chunk_sizes {
                        *self.byte_counts_by_owner.entry(*owner).or_default() += size;
                        self.byte_count += size;
                    }
                }
            }
        }
        index_files.sort_by_key(|(batch_count, _)| *batch_count);
        let index_files = index_files.into_iter().rev().map(|(_, file)| file).collect();
        if self.index_files != index_files {
            self.index_files = index_files;
        }
    }

    fn save_header(&self, context: &mut Context) {
        context.transaction.put(Table::Metadata, HEADER_KEY, &self.header);
    }

    fn insert_running_query(&mut self, mut query: RunningQuery) {
        // A query can wait for days, and must not keep the buffer that its request was decoded from.
        query.request = Bytes::copy_from_slice(&query.request);
        self.running_keys.extend(query.key_hash.map(|key_hash| (key_hash, query.id)));
        self.running_queries.insert(query.id, Arc::new(query));
    }

    fn save_running_query(&mut self, context: &mut Context, query: RunningQuery) {
        context.transaction.put(Table::StartedQueries, &query.id.0, &query);
        self.insert_running_query(query);
    }

    fn list_segments(&self, is_selected: impl Fn(&Segment) -> bool) -> Vec<SegmentId> {
        self.segments.iter().filter(|(_, segment)| is_selected(segment)).map(|(id, _)| *id).collect()
    }

    /// Changes and stores segment `id`, unless it has expired.
    fn change_segment(&mut self, context: &mut Context, id: SegmentId, change: impl FnOnce(&mut Segment)) {
        if let Some(segment) = self.segments.get_mut(&id).map(Arc::make_mut) {
            change(segment);
            segment.batch_ends.take_if(|_| segment.writer.is_none());
            segment.batch_count = self.batch_count;
            context.transaction.put(Table::Segments, &id.to_be_bytes(), &(id, &*segment));
        }
    }

    fn seal_segment(&mut self, context: &mut Context, id: SegmentId) {
        self.change_segment(context, id, |segment| segment.writer = None);
    }

    fn retain_segments(&mut self, context: &mut Context, ids: &[SegmentId], time_ms: u64) {
        for id in ids {
            self.change_segment(context, *id, |segment| segment.last_time_ms = segment.last_time_ms.max(time_ms));
        }
    }

    /// Earlier revisions can have the frames of `new_sites`. A repeated erasure has none.
    fn request_erasure(&mut self, context: &mut Context, id: SegmentId, new_sites: &BitSet) {
        self.change_segment(context, id, |segment| {
            if segment.kind != SegmentKind::Audit {
                segment.writer = None;
                segment.request_rewrite();
                if segment.summary.sites.intersects(new_sites) {
                    segment.erasure_revision = Some(segment.revision);
                }
            }
        });
    }

    fn record_copy(&mut self, context: &mut Context, address: &str, report: &CopyReport) {
        self.change_segment(context, report.segment, |segment| {
            segment.writer = None;
            segment.copies.insert(address.to_owned(), report.state);
            if segment.revision > 0 && report.state == (CopyState::Intact { revision: segment.revision }) {
                segment.correct_byte_counts(report.file_size);
            }
        });
    }

    fn evict_copy(&mut self, context: &mut Context, address: &str, id: SegmentId, other_holders: &[String]) {
        let Some(segment) = self.segments.get(&id).filter(|segment| segment.writer.is_none()) else { return };
        let remaining =
            segment.list_intact_holders().filter(|holder| *holder != address && other_holders.contains(holder));
        if is_quorum(context.membership, &remaining.cloned().collect()) {
            self.change_segment(context, id, |segment| segment.copies.retain(|holder, _| holder != address));
        }
    }

    /// `frames` are in one segment.
    fn release_frames(
        &mut self,
        context: &mut Context,
        owner: OwnerHash,
        frames: &[(Location, u32)],
    ) -> io::Result<()> {
        let (id, mut freed_byte_count) = (frames[0].0.segment, 0);
        for (location, byte_count) in frames.iter().filter(|_| self.segments.contains_key(&id)) {
            let key = encode_tombstone_key(id, location.offset);
            if context.transaction.get(Table::Tombstones, &key)?.is_none() {
                context.transaction.put(Table::Tombstones, &key, &super::Tombstone::Released);
                freed_byte_count += u64::from(*byte_count);
            }
        }
        let subtract = |count: &mut u64| *count = count.saturating_sub(freed_byte_count);
        self.byte_counts_by_owner.get_mut(&owner).into_iter().chain([&mut self.byte_count]).for_each(subtract);
        self.change_segment(context, id, |segment| {
            segment
                .byte_counts_by_owner
                .get_mut(&owner)
                .into_iter()
                .chain([&mut segment.byte_count])
                .for_each(subtract);
            segment.released_byte_count += freed_byte_count;
            if segment.released_byte_count * REWRITE_RATIO > segment.byte_count {
                segment.writer.take_if(|_| segment.released_byte_count >= MIN_SEALING_RELEASE_SIZE);
                segment.request_rewrite();
            }
        });
        Ok(())
    }
}
