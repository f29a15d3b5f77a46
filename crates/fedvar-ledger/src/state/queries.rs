//! Submitting, finishing, claiming and reading queries.
//!
//! A query is a row in `Requests`, which is also its audit record, and a row in `Queries`.

use std::io;

use bytes::Bytes;
use fedvar_protocol::Name;
use serde::{Deserialize, Serialize};

use super::retention::is_submission_window_closed;
use super::transaction::Transaction;
use super::{Registry, State};
use crate::command::{Clock, CommandOutput, CommandResult, KeyHash};
use crate::disk::{Lookup, Table, read_value};
use crate::{ExecutorId, LedgerError, Outcome, QueryId, QueryRecord, QueryState};

/// A bitmap over [`Registry::site_numbers`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteSet(Vec<u8>);

impl SiteSet {
    /// Returns the set of the sites that have a number, and the names of the others.
    pub fn from_names(sites: Vec<Name>, registry: &Registry) -> (Self, Vec<Name>) {
        let (mut set, mut new_sites) = (Self::default(), Vec::new());
        for site in sites {
            match registry.site_numbers.get(&site) {
                Some(&site_number) => set.insert(site_number),
                None => new_sites.push(site),
            }
        }
        (set, new_sites)
    }

    fn insert(&mut self, site_number: u32) {
        let byte_index = site_number as usize / 8;
        self.0.resize(self.0.len().max(byte_index + 1), 0);
        self.0[byte_index] |= 1 << (site_number % 8);
    }

    pub fn contains(&self, site_number: u32) -> bool {
        self.0.get(site_number as usize / 8).is_some_and(|byte| byte & (1 << (site_number % 8)) != 0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredRequest {
    pub sites: SiteSet,
    pub owner: Name,
    pub submitted_at_unix_ms: u64,
    pub body: Bytes,
}

impl StoredRequest {
    pub fn into_record(self, id: QueryId, state: QueryState) -> QueryRecord {
        QueryRecord {
            id,
            owner: self.owner,
            submitted_at_unix_ms: self.submitted_at_unix_ms,
            request: self.body,
            state,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredQuery {
    pub key_hash: Option<KeyHash>,
    /// The ledger time from the query's ID to its last change.
    pub duration_ms: u64,
    pub request_size: u64,
    pub state: QueryState,
}

impl StoredQuery {
    /// Returns the bytes that the query counts against the quota.
    pub fn compute_size(&self) -> u64 {
        const FIXED_SIZE: u64 = 64;
        let outcome = self.state.get_outcome();
        let get_outcome_size =
            |outcome: &Outcome| outcome.document.len() as u64 + outcome.chunks.map_or(0, |chunks| chunks.byte_count);
        FIXED_SIZE + self.request_size + outcome.map_or(0, get_outcome_size)
    }

    pub fn has_expired(&self, id: QueryId, clock: &Clock) -> bool {
        self.state.get_outcome().is_some() && id.get_ledger_time_ms() + self.duration_ms < clock.query_horizon_ms
    }
}

pub fn read_query_state(view: &dyn Lookup, id: QueryId) -> io::Result<Option<QueryState>> {
    Ok(read_value::<StoredQuery>(view, Table::Queries, &id.0)?.map(|query| query.state))
}

pub fn get_absence_error(id: QueryId, clock: &Clock) -> LedgerError {
    if id.get_ledger_time_ms() < clock.query_horizon_ms {
        LedgerError::QueryExpired
    } else {
        LedgerError::QueryNotFound
    }
}

pub fn read_query(view: &dyn Lookup, id: QueryId) -> io::Result<Option<QueryRecord>> {
    let Some(request) = read_value::<StoredRequest>(view, Table::Requests, &id.0)? else { return Ok(None) };
    Ok(read_query_state(view, id)?.map(|state| request.into_record(id, state)))
}

pub fn find_query_id(view: &dyn Lookup, key_hash: &KeyHash) -> io::Result<Option<QueryId>> {
    read_value(view, Table::IdempotencyKeys, key_hash)
}

impl State {
    pub(super) fn assign_site_number(&mut self, transaction: &mut Transaction, site: &Name) -> u32 {
        let site_numbers = &mut self.get_registry_mut(transaction).site_numbers;
        let next_number = site_numbers.len() as u32;
        *site_numbers.entry(site.clone()).or_insert(next_number)
    }

    fn read_output(&self, transaction: &Transaction, id: QueryId) -> io::Result<CommandResult> {
        let output = read_query(transaction, id)?.map(|record| CommandOutput::Query(record.into()));
        Ok(output.ok_or_else(|| get_absence_error(id, &self.progress.clock)))
    }

    fn write_query(&mut self, transaction: &mut Transaction, id: QueryId, mut query: StoredQuery) {
        query.duration_ms = self.progress.clock.time_ms.saturating_sub(id.get_ledger_time_ms());
        self.progress.query_byte_count += query.compute_size();
        transaction.put(Table::Queries, &id.0, &query);
        if let QueryState::Running { executor } = query.state {
            transaction.put(Table::RunningQueries, &id.0, &executor);
            transaction.executor_changes.push((id, Some(executor)));
        }
    }

    pub(super) fn submit_query(
        &mut self,
        transaction: &mut Transaction,
        id: QueryId,
        key_hash: Option<KeyHash>,
        request: &StoredRequest,
        new_sites: &[Name],
        state: &QueryState,
    ) -> io::Result<CommandResult> {
        if transaction.get(Table::Queries, &id.0)?.is_some() {
            return self.read_output(transaction, id);
        }
        if let Some(first_id) = key_hash.map(|key_hash| find_query_id(transaction, &key_hash)).transpose()?.flatten() {
            return self.read_output(transaction, first_id);
        }
        if is_submission_window_closed(id, &self.progress.clock) {
            return Ok(Err(LedgerError::NoQuorum(format!("query ID {id} was created too long before its commit"))));
        }
        let mut request = request.clone();
        for site in new_sites {
            request.sites.insert(self.assign_site_number(transaction, site));
        }
        let request_size = transaction.put(Table::Requests, &id.0, &request);
        if let Some(key_hash) = &key_hash {
            transaction.put(Table::IdempotencyKeys, key_hash, &id);
        }
        self.progress.query_count += 1;
        self.write_query(transaction, id, StoredQuery { key_hash, duration_ms: 0, request_size, state: state.clone() });
        Ok(Ok(CommandOutput::Applied))
    }

    /// Records the sites that a query used after it was planned again.
    pub(super) fn add_audited_sites(
        &mut self,
        transaction: &mut Transaction,
        id: QueryId,
        sites: &SiteSet,
        new_sites: &[Name],
    ) -> io::Result<()> {
        let Some(mut request) = read_value::<StoredRequest>(transaction, Table::Requests, &id.0)? else {
            return Ok(());
        };
        let mut site_numbers: Vec<_> = (0..8 * sites.0.len() as u32).filter(|&number| sites.contains(number)).collect();
        site_numbers.extend(new_sites.iter().map(|site| self.assign_site_number(transaction, site)));
        site_numbers.retain(|&number| !request.sites.contains(number));
        if !site_numbers.is_empty() {
            site_numbers.into_iter().for_each(|number| request.sites.insert(number));
            transaction.put(Table::Requests, &id.0, &request);
        }
        Ok(())
    }

    pub(super) fn finish_query(
        &mut self,
        transaction: &mut Transaction,
        id: QueryId,
        outcome: &Outcome,
    ) -> io::Result<CommandResult> {
        let query: Option<StoredQuery> = read_value(transaction, Table::Queries, &id.0)?;
        if let Some(query) = query.filter(|query| query.state.get_outcome().is_none()) {
            self.progress.query_byte_count -= query.compute_size();
            self.write_query(transaction, id, StoredQuery { state: QueryState::Finished(outcome.clone()), ..query });
            transaction.remove(Table::RunningQueries, &id.0);
            transaction.executor_changes.push((id, None));
        }
        self.read_output(transaction, id)
    }

    pub(super) fn claim_query(
        &mut self,
        transaction: &mut Transaction,
        id: QueryId,
        previous_executor: ExecutorId,
        executor: ExecutorId,
    ) -> io::Result<CommandResult> {
        let query: Option<StoredQuery> = read_value(transaction, Table::Queries, &id.0)?;
        if let Some(query) = query.filter(|query| query.state == QueryState::Running { executor: previous_executor }) {
            self.progress.query_byte_count -= query.compute_size();
            self.write_query(transaction, id, StoredQuery { state: QueryState::Running { executor }, ..query });
        }
        self.read_output(transaction, id)
    }
}
