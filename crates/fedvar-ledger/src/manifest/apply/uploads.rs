//! Tracks the rows of queries that have not ended, so that those of a crashed executor do not stay in their owner's quota.

use std::collections::BTreeSet;
use std::io;
use std::ops::Bound;

use bytes::Bytes;

use super::batches::decode_batch;
use super::{Context, encode_tombstone_key};
use crate::disk::{Table, decode_value};
use crate::manifest::{Batch, Location, Manifest, RunningQuery, SegmentId, UploadedRows, Verdict};
use crate::{ExecutorId, QueryId};

fn encode_upload_key(id: QueryId, segment: SegmentId, offset: u32) -> Bytes {
    [&b"rows/"[..], &id.0, &encode_tombstone_key(segment, offset)].concat().into()
}

fn list_uploads(context: &Context, id: QueryId) -> io::Result<Vec<(Bytes, UploadedRows)>> {
    let keys = [encode_upload_key(id, 0, 0), encode_upload_key(id, SegmentId::MAX, u32::MAX)].map(Bound::Included);
    let rows = context.transaction.list_entries(Table::Metadata, keys.into(), usize::MAX)?;
    rows.into_iter().map(|(key, value)| Ok((key, decode_value(&value)?))).collect()
}

fn save_upload(context: &mut Context, id: QueryId, first: &Location, rows: &UploadedRows) {
    context.transaction.put(Table::Metadata, &encode_upload_key(id, first.segment, first.offset), rows);
}

impl Manifest {
    pub(super) fn commit_row_batch(
        &mut self,
        context: &mut Context,
        batch: &Bytes,
        uploads: &[(QueryId, UploadedRows)],
    ) -> io::Result<Verdict> {
        // A repeated batch can follow the ending of its query, whose outcome then refers to the rows.
        let Batch { segment, length, .. } = decode_batch(batch)?;
        let is_new_batch = self.segments.get(&segment).is_none_or(|segment| !segment.has_row_batch(length));
        let verdict = self.commit_batch(context, batch)?;
        for (id, rows) in uploads.iter().filter(|_| verdict == Verdict::Accepted) {
            if self.add_query_rows(context, *id, rows) == Verdict::Rejected
                && let Some(first) = rows.locations.first().filter(|_| is_new_batch)
            {
                save_upload(context, *id, first, rows);
                if self.header.uncommitted_row_writers.entry(*id).or_default().insert(rows.executor) {
                    self.save_header(context);
                }
            }
        }
        Ok(verdict)
    }

    /// Moves what the header has about the rows of `query` into it.
    pub(super) fn adopt_uncommitted_rows(&mut self, context: &mut Context, query: &mut RunningQuery) {
        let writers = self.header.uncommitted_row_writers.remove(&query.id);
        let segments = self.header.discarded_row_segments.remove(&query.id);
        if writers.is_some() || segments.is_some() {
            query.row_writers.extend(writers.into_iter().flatten());
            query.discarded_row_segments.extend(segments.into_iter().flatten());
            self.save_header(context);
        }
    }

    pub(super) fn remove_uncommitted_rows(
        &mut self,
        context: &mut Context,
        id: QueryId,
        is_discarded: bool,
    ) -> io::Result<()> {
        if self.header.uncommitted_row_writers.remove(&id).is_none() {
            return Ok(());
        }
        let uploads = list_uploads(context, id)?;
        if is_discarded {
            let segments = self.discard_uploads(context, uploads)?;
            self.header.discarded_row_segments.entry(id).or_default().extend(segments);
        } else {
            uploads.iter().for_each(|(key, _)| context.transaction.remove(Table::Metadata, key));
        }
        self.save_header(context);
        Ok(())
    }

    /// No outcome can refer to an expired segment.
    pub(super) fn remove_expired_discards(&mut self, context: &mut Context) {
        let discards = &mut self.header.discarded_row_segments;
        let previous_count = discards.len();
        discards.retain(|_, ids| ids.iter().any(|id| self.segments.contains_key(id)));
        if discards.len() < previous_count {
            self.save_header(context);
        }
    }

    /// Releases the rows of `uploads`, and returns their segments.
    fn discard_uploads(
        &mut self,
        context: &mut Context,
        uploads: Vec<(Bytes, UploadedRows)>,
    ) -> io::Result<BTreeSet<SegmentId>> {
        let mut segments = BTreeSet::new();
        for (key, rows) in uploads {
            context.transaction.remove(Table::Metadata, &key);
            segments.extend(rows.locations.iter().map(|location| location.segment));
            self.release_rows(context, &rows, &[])?;
        }
        // A later attempt of the same executor then writes to other segments.
        segments.iter().for_each(|segment| self.seal_segment(context, *segment));
        Ok(segments)
    }

    pub(super) fn add_query_rows(&mut self, context: &mut Context, id: QueryId, rows: &UploadedRows) -> Verdict {
        let Some((query, first)) = self.running_queries.get(&id).zip(rows.locations.first()) else {
            return Verdict::Rejected;
        };
        save_upload(context, id, first, rows);
        if !query.row_writers.contains(&rows.executor) {
            let mut query = RunningQuery::clone(query);
            query.row_writers.insert(rows.executor);
            self.save_running_query(context, query);
        }
        Verdict::Accepted
    }

    pub(super) fn discard_query_rows(
        &mut self,
        context: &mut Context,
        id: QueryId,
        executor: ExecutorId,
    ) -> io::Result<Verdict> {
        let Some(query) = self.running_queries.get(&id).filter(|query| query.executor == executor) else {
            return Ok(Verdict::Rejected);
        };
        let (mut query, mut uploads) = (RunningQuery::clone(query), list_uploads(context, id)?);
        uploads.retain(|(_, rows)| rows.executor != executor);
        query.discarded_row_segments.extend(self.discard_uploads(context, uploads)?);
        query.row_writers.retain(|writer| *writer == executor);
        self.save_running_query(context, query);
        Ok(Verdict::Accepted)
    }

    /// Releases the rows of the ended query `id` outside `row_segments`, which hold all rows of its outcome.
    pub(super) fn release_unused_rows(
        &mut self,
        context: &mut Context,
        id: QueryId,
        row_segments: &[SegmentId],
    ) -> io::Result<()> {
        for (key, rows) in list_uploads(context, id)? {
            context.transaction.remove(Table::Metadata, &key);
            self.release_rows(context, &rows, row_segments)?;
        }
        Ok(())
    }

    fn release_rows(
        &mut self,
        context: &mut Context,
        rows: &UploadedRows,
        kept_segments: &[SegmentId],
    ) -> io::Result<()> {
        let locations = rows.locations.iter().filter(|location| !kept_segments.contains(&location.segment));
        let frames: Vec<(Location, u32)> = locations.map(|location| (*location, location.size)).collect();
        let mut groups = frames.chunk_by(|left, right| left.0.segment == right.0.segment);
        groups.try_for_each(|frames| self.release_frames(context, rows.owner, frames))
    }
}
