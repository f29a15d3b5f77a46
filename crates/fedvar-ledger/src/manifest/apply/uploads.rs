//! Tracks the rows of running queries, so that those of a crashed executor do not stay in their owner's quota.

use std::collections::BTreeSet;
use std::io;
use std::ops::Bound;

use bytes::Bytes;

use super::{Context, encode_tombstone_key};
use crate::disk::{Table, decode_value};
use crate::manifest::{Location, Manifest, RunningQuery, SegmentId, UploadedRows, Verdict};
use crate::{ExecutorId, QueryId};

fn encode_upload_key(id: QueryId, segment: SegmentId, offset: u32) -> Bytes {
    [&b"rows/"[..], &id.0, &encode_tombstone_key(segment, offset)].concat().into()
}

fn list_uploads(context: &Context, id: QueryId) -> io::Result<Vec<(Bytes, UploadedRows)>> {
    let keys = [encode_upload_key(id, 0, 0), encode_upload_key(id, SegmentId::MAX, u32::MAX)].map(Bound::Included);
    let rows = context.transaction.list_entries(Table::Metadata, keys.into(), usize::MAX)?;
    rows.into_iter().map(|(key, value)| Ok((key, decode_value(&value)?))).collect()
}

impl Manifest {
    pub(super) fn add_query_rows(&mut self, context: &mut Context, id: QueryId, rows: &UploadedRows) -> Verdict {
        let Some((query, first)) = self.running_queries.get(&id).zip(rows.locations.first()) else {
            return Verdict::Rejected;
        };
        context.transaction.put(Table::Metadata, &encode_upload_key(id, first.segment, first.offset), rows);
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
        let (mut query, mut segments) = (RunningQuery::clone(query), BTreeSet::new());
        for (key, rows) in list_uploads(context, id)?.into_iter().filter(|(_, rows)| rows.executor != executor) {
            context.transaction.remove(Table::Metadata, &key);
            segments.extend(rows.locations.iter().map(|location| location.segment));
            self.release_rows(context, &rows, &[])?;
        }
        // A later attempt of the same executor then writes to other segments.
        segments.iter().for_each(|segment| self.seal_segment(context, *segment));
        query.discarded_row_segments.extend(segments);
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
