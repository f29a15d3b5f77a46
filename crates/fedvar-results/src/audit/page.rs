//! Merges the running queries and the segments into one page of the audit log.

use std::collections::HashMap;

use fedvar_ledger::manifest::{SegmentKind, Summary};
use fedvar_ledger::{LedgerError, LedgerResult, QueryId};

use super::search::{SearchAudit, Selection};
use super::{AuditFilter, AuditPosition, AuditRecord};
use crate::queries::QueryHeader;
use crate::segment::reader::BULK_READ;
use crate::store::{ResultStore, Store};

/// A page ends after the bytes of this many full segments were searched, even if it has fewer than `limit` records.
const MAX_SEARCHED_SEGMENT_COUNT: u64 = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AuditPage {
    /// Newest first.
    pub records: Vec<AuditRecord>,
    /// The bounds of records that have no remaining copy, and may have belonged to this page.
    pub gaps: Vec<Summary>,
    pub next_cursor: Option<AuditPosition>,
}

/// Keeps the first of the records with one ID, to which version 0.3 could give different times.
fn merge_records(records: impl Iterator<Item = AuditRecord>) -> Vec<AuditRecord> {
    let (mut merged, mut indexes) = (Vec::<AuditRecord>::new(), HashMap::<QueryId, usize>::new());
    for record in records {
        let index = *indexes.entry(record.id).or_insert(merged.len());
        match merged.get_mut(index) {
            Some(first) => first.sites.insert_all(&record.sites),
            None => merged.push(record),
        }
    }
    merged
}

impl Store {
    async fn search_segments(&self, mut selection: Selection) -> LedgerResult<AuditPage> {
        // A restore can finish after the segments are listed.
        let unrestored_period = self.find_unrestored_period();
        let (running_queries, pending_events, mut segments) = {
            let manifest = self.ledger.read_manifest();
            let segments = manifest.segments.iter().filter(|(_, segment)| segment.has_audit_records());
            (
                manifest.running_queries.clone(),
                manifest.pending_events.clone(),
                segments.map(|(id, segment)| (*id, segment.clone())).collect::<Vec<_>>(),
            )
        };
        pending_events.into_values().for_each(|event| selection.add_record(event.into()));
        for query in running_queries.values() {
            selection.add_record(AuditRecord::from_query(QueryHeader::from(&**query), query.request.clone()));
        }
        let find_last_position = |summary: &Summary| AuditPosition::find_bounds(summary).map(|(_, last)| last);
        segments.sort_by_key(|(_, segment)| std::cmp::Reverse(find_last_position(&segment.summary)));
        let (mut gaps, mut searched_size) = (self.ledger.read_manifest().header.audit_gaps.clone(), 0);
        gaps.extend(unrestored_period);
        let max_searched_size = MAX_SEARCHED_SEGMENT_COUNT * u64::from(self.get_segment_limits(SegmentKind::Queries).0);
        let mut searched_ids = Vec::new();
        for (id, segment) in segments {
            let summary = &segment.summary;
            let Some(last) = find_last_position(summary).filter(|_| selection.may_match_segment(summary)) else {
                continue;
            };
            let next = last.get_successor();
            if searched_size >= max_searched_size && selection.end.is_none_or(|end| next < end) {
                selection.raise_start(next);
                break;
            }
            searched_size += u64::from(segment.length);
            let request = SearchAudit { segment: id, length: segment.length, selection: selection.clone_bounds() };
            match self.ask_holders(id, BULK_READ, request).await {
                Err(LedgerError::QueryRemoved(_)) => gaps.push(summary.clone()),
                found => {
                    let found = found?;
                    gaps.extend(found.has_gap.then(|| summary.clone()));
                    selection.merge(found);
                }
            }
            searched_ids.push(id);
        }
        // Once a segment is archived, a rewrite can remove its events and the frames of released queries.
        self.pass_barrier().await?;
        let is_outdated = |id| self.find_segment(id).is_none_or(|current| current.is_archived && current.revision > 0);
        if searched_ids.into_iter().any(is_outdated) {
            return Err(LedgerError::QueryExpired);
        }
        // The gap of a recovery has one ID, which says nothing about those of the lost records, so every page names it.
        let all_pages = Selection { start: None, end: None, ..selection.clone_bounds() };
        let has_one_id = |gap: &Summary| gap.ids.is_some_and(|(first_id, last_id)| first_id == last_id);
        gaps.retain(|gap| if has_one_id(gap) { &all_pages } else { &selection }.may_match_segment(gap));
        Ok(AuditPage {
            records: merge_records(selection.records.into_values().rev()),
            gaps,
            next_cursor: selection.start,
        })
    }
}

impl ResultStore {
    /// Returns up to `limit` records that match `filter` and are older than `cursor`.
    pub async fn read_audit_page(
        &self,
        filter: &AuditFilter,
        cursor: Option<AuditPosition>,
        limit: usize,
    ) -> LedgerResult<AuditPage> {
        loop {
            self.store.wait_for_import().await?;
            let uncommitted_records = match filter.excludes_queries {
                true => Vec::new(),
                false => self.store.list_uncommitted_audit_records().await?,
            };
            let clock = self.store.ledger.get_clock();
            let mut selection = Selection {
                filter: filter.clone(),
                end: cursor,
                horizon_ms: clock.audit_horizon_ms.min(clock.query_horizon_ms),
                start: None,
                limit: limit.max(1),
                records: Default::default(),
                size: 0,
                has_gap: false,
            };
            uncommitted_records.into_iter().for_each(|record| selection.add_record(record));
            match self.store.search_segments(selection).await {
                // A segment's records have moved to an audit segment during the search.
                Err(LedgerError::QueryExpired) => {}
                result => return result,
            }
        }
    }
}
