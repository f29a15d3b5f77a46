//! Applies the commands about queries that a log of format 1 can still hold, to the tables of format 1.

use std::io;

use fedvar_protocol::codec;
use serde::Serialize;

use super::ledger_1::{Outcome, QueryState, StoredQuery, StoredRequest};
use super::queries::{find_retained_key, read_row};
use crate::QueryId;
use crate::disk::{Lookup, Table};
use crate::manifest::{BitSet, Clock, KeyHash};
use crate::state::Transaction;

/// The rows of query `id`.
pub(crate) struct QueryRows<'a> {
    pub transaction: &'a mut Transaction,
    pub clock: Clock,
    pub id: QueryId,
}

impl QueryRows<'_> {
    fn put_row(&mut self, table: Table, key: [u8; 16], value: &impl Serialize) {
        self.transaction.put_bytes(table, &key, codec::encode(value).into());
    }

    fn put_request(&mut self, request: StoredRequest, mut sites: BitSet) {
        sites.insert_all(&BitSet(request.sites));
        self.put_row(Table::Requests, self.id.0, &StoredRequest { sites: sites.0, ..request });
    }

    fn put_query(&mut self, key_hash: Option<KeyHash>, state: QueryState) {
        let duration_ms = self.clock.time_ms.saturating_sub(self.id.get_ledger_time_ms());
        self.put_row(Table::Queries, self.id.0, &StoredQuery { key_hash, duration_ms, request_size: 0, state });
    }

    pub fn submit_query(
        &mut self,
        key_hash: Option<KeyHash>,
        request: &StoredRequest,
        sites: BitSet,
        state: &QueryState,
    ) -> io::Result<()> {
        let first_id =
            key_hash.map(|key_hash| find_retained_key(self.transaction, &key_hash, &self.clock)).transpose()?;
        if first_id.flatten().is_none() && self.transaction.get(Table::Requests, &self.id.0)?.is_none() {
            let id = self.id;
            key_hash.into_iter().for_each(|key_hash| self.put_row(Table::IdempotencyKeys, key_hash, &id));
            self.put_request(request.clone(), sites);
            self.put_query(key_hash, state.clone());
        }
        Ok(())
    }

    fn change_running_query(&mut self, state: QueryState) -> io::Result<()> {
        if let Some(StoredQuery { key_hash, state: QueryState::Running { .. }, .. }) =
            read_row(self.transaction, Table::Queries, &self.id.0)?
        {
            self.put_query(key_hash, state);
        }
        Ok(())
    }

    pub fn finish_query(&mut self, sites: BitSet, outcome: &Outcome) -> io::Result<()> {
        if let Some(request) = read_row(self.transaction, Table::Requests, &self.id.0)? {
            self.put_request(request, sites);
        }
        self.change_running_query(QueryState::Finished(outcome.clone()))
    }
}
