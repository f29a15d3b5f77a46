//! The queries, audit records and result chunks of format 1, until the result store has imported them.
//!
//! Their tables are not converted, because they can be very large.

use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_protocol::{Name, codec};
use fedvar_rpc::{Lane, Method, Router};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::ledger_1::{QueryState, StoredQuery, StoredRequest};
use crate::disk::{ALL_KEYS, Disk, Lookup, Store, Table, View, create_corruption_error, get_range_after, read_page};
use crate::maintenance::MAINTENANCE_INTERVAL;
use crate::manifest::{BitSet, Clock, ImportProgress, KeyHash};
use crate::node::Node;
use crate::peer::add_node_method;
use crate::space::check_copy_space;
use crate::state::STATE_TABLES;
use crate::{ExecutorId, Ledger, LedgerError, LedgerResult, QueryId};

pub(crate) const QUERY_TABLES: [Table; 4] =
    [Table::Requests, Table::Queries, Table::RunningQueries, Table::IdempotencyKeys];
const CHUNK_STORE: &str = "chunks";
/// Bounds the delay of a coordinator's readiness if few queries have rows.
const MAX_CHECKED_QUERY_COUNT: usize = 100_000;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(20);
const PAGE_SIZE: usize = 4 << 20;

pub enum Format1State {
    Running { executor: ExecutorId },
    Finished { document: Bytes, chunk_keys: Vec<Bytes> },
}

pub struct Format1Query {
    pub id: QueryId,
    pub owner: Name,
    pub submitted_at_unix_ms: u64,
    pub sites: BitSet,
    pub request: Bytes,
    pub key_hash: Option<KeyHash>,
    pub finished_at_ms: u64,
    /// `None` if only the audit record is left.
    pub state: Option<Format1State>,
}

pub(super) fn read_row<T: DeserializeOwned>(view: &dyn Lookup, table: Table, key: &[u8]) -> io::Result<Option<T>> {
    view.get(table, key)?.map(|bytes| codec::decode(&bytes).map_err(create_corruption_error)).transpose()
}

fn read_retained_query(view: &dyn Lookup, id: QueryId, clock: &Clock) -> io::Result<Option<StoredQuery>> {
    Ok(read_row::<StoredQuery>(view, Table::Queries, &id.0)?.filter(|query| {
        matches!(query.state, QueryState::Running { .. })
            || id.get_ledger_time_ms() + query.duration_ms >= clock.query_horizon_ms
    }))
}

pub(super) fn find_retained_key(view: &dyn Lookup, key_hash: &KeyHash, clock: &Clock) -> io::Result<Option<QueryId>> {
    let Some(id) = read_row(view, Table::IdempotencyKeys, key_hash)? else { return Ok(None) };
    Ok(read_retained_query(view, id, clock)?.map(|_| id))
}

fn read_query(view: &dyn Lookup, id: QueryId, request: &[u8], clock: &Clock) -> io::Result<Format1Query> {
    let request: StoredRequest = codec::decode(request).map_err(create_corruption_error)?;
    let query = read_retained_query(view, id, clock)?;
    Ok(Format1Query {
        id,
        owner: request.owner.into(),
        submitted_at_unix_ms: request.submitted_at_unix_ms,
        sites: BitSet(request.sites),
        request: request.body,
        key_hash: query.as_ref().and_then(|query| query.key_hash),
        finished_at_ms: id.get_ledger_time_ms() + query.as_ref().map_or(0, |query| query.duration_ms),
        state: query.map(|query| match query.state {
            QueryState::Running { executor } => Format1State::Running { executor },
            QueryState::Finished(outcome) => {
                let (attempt, chunk_count) =
                    outcome.chunks.map_or((0, 0), |chunks| (chunks.attempt, chunks.chunk_count));
                let encode_key = |index: u32| [&id.0[..], &attempt.to_be_bytes(), &index.to_be_bytes()].concat().into();
                Format1State::Finished {
                    document: outcome.document,
                    chunk_keys: (0..chunk_count).map(encode_key).collect(),
                }
            }
        }),
    })
}

pub(crate) fn has_query_rows(view: &dyn View) -> bool {
    view.scan(Table::Requests, ALL_KEYS).next().is_some()
}

/// Copies the other tables durably to `new_state`, which frees the space of the imported ones at once.
/// Stops before it leaves less than `min_free_size` bytes on `disk`.
pub(crate) fn copy_state_without_queries(
    disk: &dyn Disk,
    state: &dyn View,
    new_state: &dyn Store,
    min_free_size: u64,
) -> io::Result<()> {
    for &table in STATE_TABLES.iter().filter(|table| !QUERY_TABLES.contains(table)) {
        let mut page = read_page(state, table, ALL_KEYS, PAGE_SIZE)?;
        while let Some(last_key) = page.last().map(|(key, _)| key.clone()) {
            check_copy_space(disk, min_free_size)?;
            new_state.write(page.into_iter().map(|(key, value)| (table, key, Some(value))).collect())?;
            page = read_page(state, table, get_range_after(Some(last_key)), PAGE_SIZE)?;
        }
    }
    new_state.sync()
}

#[derive(Serialize, Deserialize)]
struct ReadChunk(Bytes);

impl Method for ReadChunk {
    const NAME: &str = "ledger.read_format_1_chunk";
    type Response = LedgerResult<Option<Bytes>>;
}

pub(crate) fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    add_node_method(router, node, |node, ReadChunk(key)| read_local_chunk(node, key))
}

async fn read_local_chunk(node: Arc<Node>, key: Bytes) -> LedgerResult<Option<Bytes>> {
    let disk = node.disk.clone();
    let read = move || {
        let mut store = node.format_1_chunks.lock();
        if store.is_none() && node.disk.list_stores()?.iter().any(|name| name == CHUNK_STORE) {
            *store = Some(node.disk.open_store(CHUNK_STORE, &[Table::ChunkData, Table::ChunkKeys])?);
        }
        let opened_store = store.clone();
        drop(store);
        opened_store.map_or(Ok(None), |store| store.get(Table::ChunkData, &key))
    };
    match disk.run_blocking(read).await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => Ok(result?),
    }
}

pub(crate) async fn remove_imported_chunks(node: Arc<Node>) {
    while node.published.manifest.read().header.import != ImportProgress::Finished {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
    }
    let disk = node.disk.clone();
    let remove = move || {
        let mut store = node.format_1_chunks.lock();
        *store = None;
        node.disk.remove_store(CHUNK_STORE)
    };
    if let Err(error) = disk.run_blocking(remove).await {
        tracing::warn!(%error, "cannot remove the imported chunk store; the next start tries again");
    }
}

impl Ledger {
    /// Returns whether this node has queries of format 1, and their import has not finished.
    pub fn has_format_1_queries(&self) -> bool {
        let manifest = self.read_manifest();
        manifest.has_format_1_rows && manifest.header.import != ImportProgress::Finished
    }

    /// Returns whether the files of this node's log can hold results of format 1.
    pub fn has_format_1_log(&self) -> LedgerResult<bool> {
        Ok(self.node.get_stores()?.log.get_format_1_end_index().is_some())
    }

    /// Returns whether the import is unfinished, and this node's disk is empty or an older copy.
    ///
    /// An older copy lacks the newest rows, which are imported first, so the next query with rows decides.
    pub async fn lacks_format_1_chunks(&self) -> LedgerResult<bool> {
        let disk = self.node.disk.clone();
        let has_store = move || Ok(disk.list_stores()?.iter().any(|name| name == CHUNK_STORE));
        if !self.has_format_1_queries() {
            return Ok(false);
        }
        if !self.node.disk.run_blocking(has_store).await? {
            return Ok(true);
        }
        let (end, store, clock) = (self.get_import_end(), self.node.get_stores()?.get_state_store(), self.get_clock());
        let find_key = move || {
            for row in store.scan(Table::Requests, (Bound::Unbounded, end)).rev().take(MAX_CHECKED_QUERY_COUNT) {
                let (key, request) = row?;
                if let Some(Format1State::Finished { mut chunk_keys, .. }) =
                    read_query(&*store, QueryId::from_key(&key)?, &request, &clock)?.state
                    && let Some(key) = chunk_keys.pop()
                {
                    return Ok(Some(key));
                }
            }
            Ok(None)
        };
        match self.node.disk.run_blocking(find_key).await? {
            Some(key) => Ok(read_local_chunk(self.node.clone(), key).await?.is_none()),
            None => Ok(false),
        }
    }

    /// Returns the upper bound of the keys of the queries that are not imported yet.
    fn get_import_end(&self) -> Bound<Bytes> {
        match self.read_manifest().header.import {
            ImportProgress::Reached(id) => Bound::Excluded(id.to_key()),
            _ => Bound::Unbounded,
        }
    }

    pub fn find_format_1_query(&self, id: QueryId) -> LedgerResult<Option<Format1Query>> {
        if !self.has_format_1_queries() {
            return Ok(None);
        }
        self.node.read_state(|store| {
            store
                .get(Table::Requests, &id.0)?
                .map(|request| read_query(store, id, &request, &self.get_clock()))
                .transpose()
        })
    }

    pub fn find_format_1_key(&self, key_hash: &KeyHash) -> LedgerResult<Option<QueryId>> {
        match self.has_format_1_queries() {
            true => self.node.read_state(|store| find_retained_key(store, key_hash, &self.get_clock())),
            false => Ok(None),
        }
    }

    /// Reads a chunk from any member that has it.
    pub async fn read_format_1_chunk(&self, key: Bytes) -> LedgerResult<Bytes> {
        let mut result = read_local_chunk(self.node.clone(), key.clone()).await;
        for address in self.list_member_addresses().iter().filter(|address| **address != self.node.address) {
            if !matches!(result, Ok(Some(_))) {
                let response = self.node.call_peer(address, Lane::Bulk, CHUNK_TIMEOUT, &ReadChunk(key.clone())).await;
                result = if response == Ok(None) { result } else { response };
            }
        }
        result?.ok_or_else(|| LedgerError::QueryRemoved("no coordinator has its rows".into()))
    }

    /// Returns the next queries to import, and the progress after their import.
    pub async fn list_format_1_queries(&self) -> LedgerResult<(Vec<Format1Query>, ImportProgress)> {
        let (end, store, clock) = (self.get_import_end(), self.node.get_stores()?.get_state_store(), self.get_clock());
        let list = move || {
            let (mut queries, mut size) = (Vec::new(), 0);
            for row in store.scan(Table::Requests, (Bound::Unbounded, end)).rev() {
                let (key, request) = row?;
                let query = read_query(&*store, QueryId::from_key(&key)?, &request, &clock)?;
                size += request.len();
                if let Some(Format1State::Finished { document, .. }) = &query.state {
                    size += document.len();
                }
                let progress = ImportProgress::Reached(query.id);
                queries.push(query);
                if size >= PAGE_SIZE {
                    return Ok((queries, progress));
                }
            }
            Ok((queries, ImportProgress::Finished))
        };
        self.node.disk.run_blocking(list).await.map_err(|error| self.node.report_storage_error(error))
    }
}
