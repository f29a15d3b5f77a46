//! Searches one segment for audit records, at one of its holders.

use std::collections::BTreeMap;

use bytes::Bytes;
use fedvar_ledger::LedgerResult;
use fedvar_ledger::manifest::{BitSet, SegmentId, Summary, Tombstone};
use fedvar_protocol::Name;
use fedvar_rpc::Method;
use serde::{Deserialize, Serialize};

use super::{AuditPosition, AuditRecord, AuditSubject, list_owner_bits};
use crate::queries::StoredQuery;
use crate::segment::frame::{Frame, FrameKind, decompress_value};
use crate::segment::reader::FrameCursor;
use crate::segment::remote::HolderMethod;
use crate::store::Store;

const MAX_PAGE_SIZE: usize = 16 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditFilter {
    /// Only the queries that used one of these sites.
    pub sites: Option<BitSet>,
    pub owner: Option<Name>,
    pub excludes_queries: bool,
    /// Inclusive.
    pub since_unix_ms: Option<u64>,
    /// Exclusive.
    pub until_unix_ms: Option<u64>,
}

impl AuditFilter {
    fn overlaps(&self, (first_unix_ms, last_unix_ms): (u64, u64), sites: &BitSet) -> bool {
        self.sites.as_ref().is_none_or(|selected| selected.intersects(sites))
            && self.since_unix_ms.is_none_or(|since| since <= last_unix_ms)
            && self.until_unix_ms.is_none_or(|until| first_unix_ms < until)
    }
}

/// The newest matching records so far.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Selection {
    pub filter: AuditFilter,
    /// Exclusive.
    pub end: Option<AuditPosition>,
    /// Older records have expired.
    pub horizon_ms: u64,
    /// Set once an older record had no room. Records before this position belong to later pages.
    pub start: Option<AuditPosition>,
    pub limit: usize,
    pub records: BTreeMap<AuditPosition, AuditRecord>,
    pub size: usize,
    /// A part of the searched segment is lost.
    pub has_gap: bool,
}

impl Selection {
    fn overlaps(&self, (first, last): (AuditPosition, AuditPosition), sites: &BitSet) -> bool {
        self.end.is_none_or(|end| first < end)
            && self.start.is_none_or(|start| start <= last)
            && last.id.get_ledger_time_ms() >= self.horizon_ms
            && self.filter.overlaps((first.time_unix_ms, last.time_unix_ms), sites)
    }

    fn may_match_block(&self, summary: &Summary) -> bool {
        AuditPosition::find_bounds(summary).is_some_and(|bounds| self.overlaps(bounds, &summary.sites))
    }

    pub fn may_match_segment(&self, summary: &Summary) -> bool {
        let has_owner = |owner: &Name| list_owner_bits(owner).into_iter().all(|bit| summary.owners.contains(bit));
        self.may_match_block(summary)
            && (summary.owners == BitSet::default() || self.filter.owner.as_ref().is_none_or(has_owner))
    }

    pub fn add_record(&mut self, record: AuditRecord) {
        let position = record.get_position();
        if !self.overlaps((position, position), &record.sites)
            || self.filter.owner.as_ref().is_some_and(|owner| *owner != record.owner)
            || self.filter.excludes_queries && matches!(record.subject, AuditSubject::Query(_))
        {
            return;
        }
        if let Some(first) = self.records.get_mut(&position) {
            return first.sites.insert_all(&record.sites);
        }
        self.size += record.estimate_size();
        self.records.insert(position, record);
        while self.records.len() > if self.size > MAX_PAGE_SIZE { 1 } else { self.limit } {
            self.size -= self.records.pop_first().map_or(0, |(_, record)| record.estimate_size());
            self.start = self.records.keys().next().copied();
        }
    }

    /// Returns a selection with the same bounds and no records.
    pub fn clone_bounds(&self) -> Self {
        Self { filter: self.filter.clone(), records: BTreeMap::new(), size: 0, ..*self }
    }

    pub fn merge(&mut self, other: Self) {
        other.records.into_values().for_each(|record| self.add_record(record));
        other.start.into_iter().for_each(|start| self.raise_start(start));
    }

    pub fn raise_start(&mut self, start: AuditPosition) {
        self.start = self.start.max(Some(start));
        self.records = self.records.split_off(&start);
        self.size = self.records.values().map(AuditRecord::estimate_size).sum();
    }

    /// Starts with the newest block, so that a full selection skips the others.
    fn add_blocks(&mut self, frames: &[Frame]) -> LedgerResult<()> {
        let mut blocks = frames.iter().map(Frame::decode_payload).collect::<LedgerResult<Vec<(Summary, &[u8])>>>()?;
        blocks.sort_by_key(|(summary, _)| AuditPosition::find_bounds(summary).map(|(_, last)| last));
        for (summary, compressed) in blocks.into_iter().rev() {
            if self.may_match_block(&summary) {
                decompress_value::<Vec<AuditRecord>>(compressed)?
                    .into_iter()
                    .for_each(|record| self.add_record(record));
            }
        }
        Ok(())
    }
}

/// Returns the audit records of some `frames` of a segment of queries.
pub(crate) fn extract_records(
    frames: &[Frame],
    tombstones: &BTreeMap<u32, Tombstone>,
) -> LedgerResult<Vec<AuditRecord>> {
    let mut records = Vec::new();
    for frame in frames {
        if frame.has_kind(FrameKind::Event) {
            records.push(frame.decode_payload()?);
        } else if frame.has_kind(FrameKind::Query) {
            let stored: StoredQuery<&[u8]> = frame.decode_payload()?;
            // An ending that was not the first can name more sites than the first.
            if stored.was_running || tombstones.get(&frame.location.offset) != Some(&Tombstone::Rejected) {
                records.push(AuditRecord::from_query(stored.header, Bytes::copy_from_slice(stored.request)));
            }
        }
    }
    Ok(records)
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SearchAudit {
    pub segment: SegmentId,
    pub length: u32,
    pub selection: Selection,
}

impl Method for SearchAudit {
    const NAME: &str = "results.search_audit";
    type Response = LedgerResult<Selection>;
}

impl HolderMethod for SearchAudit {
    type Output = Selection;

    async fn handle(self, store: &Store) -> LedgerResult<Selection> {
        let _permit = store.audit_search_permits.acquire().await;
        let tombstones = std::sync::Arc::new(store.ledger.list_tombstones(self.segment).await?);
        let (mut cursor, mut selection) = (FrameCursor::new(store, self.segment, self.length), self.selection);
        let mut blocks = Vec::new();
        while let Some(mut frames) = cursor.read_page().await? {
            blocks.extend(frames.extract_if(.., |frame| frame.has_kind(FrameKind::AuditBlock)));
            let tombstones = tombstones.clone();
            let search = move || {
                extract_records(&frames, &tombstones)?
                    .into_iter()
                    .rev()
                    .for_each(|record| selection.add_record(record));
                LedgerResult::Ok(selection)
            };
            selection = store.local.run_computation(search).await??;
        }
        selection.has_gap = !cursor.lost_ranges.is_empty();
        store.local.run_computation(move || selection.add_blocks(&blocks).map(|()| selection)).await?
    }
}
