//! The removal of expired segments, catalog requests and staged data.

use std::io;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use super::transaction::Transaction;
use super::{RETENTION_KEY, State};
use crate::QueryId;
use crate::command::{Clock, CommandOutput, CommandResult};
use crate::disk::Table;
use crate::node::Node;

/// How long a catalog request can wait for its commit.
const SUBMISSION_WINDOW_MS: u64 = 3_600_000;

/// The catalog requests that one update of the clock removes, which bounds its apply time.
const MAX_REMOVAL_COUNT: usize = 2_000;

/// The last key that was removed, so that no scan crosses removed keys again.
#[derive(Default, Serialize, Deserialize)]
pub struct RetentionCursors {
    catalog_request: Option<QueryId>,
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
        node: &Node,
    ) -> io::Result<CommandResult> {
        let clock = &mut self.progress.clock;
        clock.time_ms = clock.time_ms.max(proposed.time_ms);
        clock.unix_time_ms = proposed.unix_time_ms;
        clock.query_horizon_ms = clock.query_horizon_ms.max(proposed.query_horizon_ms);
        clock.audit_horizon_ms = clock.audit_horizon_ms.max(proposed.audit_horizon_ms);

        self.remove_catalog_requests(transaction)?;
        self.remove_unused_blobs(transaction, &node.decoded_blobs);
        self.purge_expired_records(transaction);
        let has_more = node.published.manifest.write().remove_expired_rows(&mut self.get_context(transaction))?;
        Ok(Ok(if has_more { CommandOutput::HasMoreExpiredRows } else { CommandOutput::Applied }))
    }

    fn remove_catalog_requests(&mut self, transaction: &mut Transaction) -> io::Result<()> {
        let end = QueryId::new(self.progress.clock.time_ms.saturating_sub(SUBMISSION_WINDOW_MS), 0);
        let start = self.retention.catalog_request.map_or(Bound::Unbounded, |id| Bound::Excluded(id.to_key()));
        for (key, _) in transaction.list_entries(
            Table::CatalogRequests,
            (start, Bound::Excluded(end.to_key())),
            MAX_REMOVAL_COUNT,
        )? {
            transaction.remove(Table::CatalogRequests, &key);
            self.retention.catalog_request = Some(QueryId::from_key(&key)?);
            transaction.put(Table::Metadata, RETENTION_KEY, &self.retention);
        }
        Ok(())
    }
}
