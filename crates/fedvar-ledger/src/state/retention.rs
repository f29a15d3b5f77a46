//! The removal of expired queries, audit records and staged data.

use std::collections::BTreeSet;
use std::io;
use std::ops::Bound;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::catalog::DecodedBlobs;
use super::queries::StoredQuery;
use super::transaction::Transaction;
use super::{RETENTION_KEY, State};
use crate::QueryId;
use crate::command::{Clock, CommandOutput, CommandResult};
use crate::disk::{Table, decode_value, read_value};

/// How long an ID can wait for its commit. After that, chunks written for it are orphans.
const SUBMISSION_WINDOW_MS: u64 = 3_600_000;

/// The rows of each table that one update of the clock removes, which bounds its apply time.
pub const MAX_REMOVAL_COUNT: usize = 2_000;

/// Each cursor is the last key that was visited, so that no scan crosses removed keys again.
#[derive(Default, Serialize, Deserialize)]
pub struct RetentionCursors {
    query: Option<QueryId>,
    request: Option<QueryId>,
    catalog_request: Option<QueryId>,
    /// Queries that the cursor passed while they were running or recently finished.
    overdue_queries: BTreeSet<QueryId>,
}

pub fn is_submission_window_closed(id: QueryId, clock: &Clock) -> bool {
    id.get_ledger_time_ms() < clock.query_horizon_ms.max(clock.time_ms.saturating_sub(SUBMISSION_WINDOW_MS))
}

/// Returns the next rows before `horizon_ms`, and advances `cursor` past them.
fn take_rows(
    transaction: &Transaction,
    table: Table,
    cursor: &mut Option<QueryId>,
    horizon_ms: u64,
) -> io::Result<Vec<(QueryId, Bytes)>> {
    let end = QueryId::new(horizon_ms, 0);
    if cursor.is_some_and(|cursor| cursor >= end) {
        return Ok(Vec::new());
    }
    let range = (cursor.map_or(Bound::Unbounded, |id| Bound::Excluded(id.to_key())), Bound::Excluded(end.to_key()));
    let entries = transaction.list_entries(table, range, MAX_REMOVAL_COUNT)?.into_iter();
    let rows = entries.map(|(key, value)| Ok((QueryId::from_key(&key)?, value))).collect::<io::Result<Vec<_>>>()?;
    *cursor = rows.last().map(|(id, _)| *id).or(*cursor);
    Ok(rows)
}

impl State {
    /// Returns whether the record that would reveal a repeated request may have been removed.
    pub(super) fn is_catalog_request_expired(&self, request_id: QueryId) -> bool {
        request_id.get_ledger_time_ms() + SUBMISSION_WINDOW_MS < self.progress.clock.time_ms
    }

    /// The output is [`CommandOutput::HasMoreExpiredRows`] if another update would remove more.
    pub(super) fn advance_clock(
        &mut self,
        transaction: &mut Transaction,
        proposed: Clock,
        decoded_blobs: &DecodedBlobs,
    ) -> io::Result<CommandResult> {
        let clock = &mut self.progress.clock;
        clock.time_ms = clock.time_ms.max(proposed.time_ms);
        clock.query_horizon_ms = clock.query_horizon_ms.max(proposed.query_horizon_ms);
        clock.audit_horizon_ms = clock.audit_horizon_ms.max(proposed.audit_horizon_ms);
        let clock = *clock;

        let queries = take_rows(transaction, Table::Queries, &mut self.retention.query, clock.query_horizon_ms)?;
        for id in std::mem::take(&mut self.retention.overdue_queries) {
            if let Some(query) = read_value(transaction, Table::Queries, &id.0)? {
                self.expire_query(transaction, id, query);
            }
        }
        for (id, value) in &queries {
            self.expire_query(transaction, *id, decode_value(value)?);
        }

        // A retained query needs its request, whatever the audit retention is.
        let first_unvisited_id = queries.last().filter(|_| queries.len() == MAX_REMOVAL_COUNT).map(|(id, _)| id);
        let retained_ids = self.retention.overdue_queries.first().into_iter().chain(first_unvisited_id);
        let request_horizon_ms = retained_ids
            .map(QueryId::get_ledger_time_ms)
            .fold(clock.audit_horizon_ms.min(clock.query_horizon_ms), u64::min);
        let requests = take_rows(transaction, Table::Requests, &mut self.retention.request, request_horizon_ms)?;
        requests.iter().for_each(|(id, _)| transaction.remove(Table::Requests, &id.0));

        let window_start_ms = clock.time_ms.saturating_sub(SUBMISSION_WINDOW_MS);
        for (id, _) in
            take_rows(transaction, Table::CatalogRequests, &mut self.retention.catalog_request, window_start_ms)?
        {
            transaction.remove(Table::CatalogRequests, &id.0);
        }
        self.remove_unused_blobs(transaction, decoded_blobs);
        transaction.put(Table::Metadata, RETENTION_KEY, &self.retention);
        let has_more = queries.len().max(requests.len()) == MAX_REMOVAL_COUNT;
        Ok(Ok(if has_more { CommandOutput::HasMoreExpiredRows } else { CommandOutput::Applied }))
    }

    fn expire_query(&mut self, transaction: &mut Transaction, id: QueryId, query: StoredQuery) {
        if !query.has_expired(id, &self.progress.clock) {
            self.retention.overdue_queries.insert(id);
            return;
        }
        transaction.remove(Table::Queries, &id.0);
        if let Some(key_hash) = &query.key_hash {
            transaction.remove(Table::IdempotencyKeys, key_hash);
        }
        self.progress.query_byte_count -= query.compute_size();
        self.progress.query_count -= 1;
    }
}
