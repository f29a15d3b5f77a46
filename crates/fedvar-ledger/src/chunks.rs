//! Result chunks: immutable values outside the log, durable on a majority of the voters.

use std::collections::BTreeSet;
use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_rpc::{Lane, Method, Router};
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::disk::{Table, get_range_after, read_page};
use crate::maintenance::MAINTENANCE_INTERVAL;
use crate::node::Node;
use crate::peer::add_node_method;
use crate::raft::{Membership, is_quorum, list_addresses, list_voter_addresses};
use crate::state::{is_submission_window_closed, read_query_state};
use crate::{ChunkSet, LedgerError, LedgerResult, QueryId, QueryState};

const MAX_CHUNK_SIZE: usize = 16 << 20;
const MAX_CHUNKS_IN_FLIGHT: usize = 4;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a slow voter may take after a majority has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a read waits for one peer before it also asks the next.
const READ_HEDGE_DELAY: Duration = Duration::from_millis(100);
const KEY_PAGE_SIZE: usize = 1 << 20;
/// The keys that one step of the garbage collection examines: about 2,000.
const SWEEP_PAGE_SIZE: usize = 56 << 10;

/// The query ID, the attempt and the chunk index.
fn encode_key(id: QueryId, attempt: u64, chunk_index: u32) -> Bytes {
    [&id.0[..], &attempt.to_be_bytes(), &chunk_index.to_be_bytes()].concat().into()
}

#[derive(Clone, Serialize, Deserialize)]
enum ChunkRequest {
    Write { key: Bytes, chunk: Bytes },
    Read { key: Bytes },
    ListStored { id: QueryId, chunks: ChunkSet },
    ListKeys { after: Option<Bytes> },
}

impl Method for ChunkRequest {
    const NAME: &str = "ledger.chunks";
    /// The chunk that was read, or the keys that were listed.
    type Response = LedgerResult<Vec<Bytes>>;
}

pub fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    add_node_method(router, node, |node, request: ChunkRequest| async move { request.handle(&node).await })
}

impl ChunkRequest {
    async fn handle(self, node: &Node) -> LedgerResult<Vec<Bytes>> {
        let store = node.get_stores()?.chunks.clone();
        match self {
            Self::Write { key, chunk } => {
                node.check_local_disk()?;
                let batch =
                    vec![(Table::ChunkKeys, key.clone(), Some(Bytes::new())), (Table::ChunkData, key, Some(chunk))];
                // A store refuses every write after a failed one, until it is reopened.
                node.disk.write_durably(&store, batch).await.inspect_err(|_| node.restart.notify_one())?;
                Ok(Vec::new())
            }
            Self::Read { key } => {
                Ok(Vec::from_iter(node.disk.run_blocking(move || store.get(Table::ChunkData, &key)).await?))
            }
            Self::ListStored { id, chunks } => {
                let [start, end] =
                    [0, chunks.chunk_count].map(|chunk_index| encode_key(id, chunks.attempt, chunk_index));
                let list = move || {
                    let page = read_page(
                        &*store,
                        Table::ChunkKeys,
                        (Bound::Included(start), Bound::Excluded(end)),
                        usize::MAX,
                    )?;
                    // A concurrent write is visible before it is durable.
                    store.sync().map(|()| page)
                };
                Ok(node.disk.run_blocking(list).await?.into_iter().map(|(key, _)| key).collect())
            }
            Self::ListKeys { after } => {
                let list = move || read_page(&*store, Table::ChunkKeys, get_range_after(after), KEY_PAGE_SIZE);
                Ok(node.disk.run_blocking(list).await?.into_iter().map(|(key, _)| key).collect())
            }
        }
    }

    async fn send(self, node: &Node, address: &str) -> LedgerResult<Vec<Bytes>> {
        match address == node.address {
            true => self.handle(node).await,
            false => node.call_peer(address, Lane::Bulk, CHUNK_TIMEOUT, &self).await,
        }
    }

    /// Sends the request to every voter, and returns when `is_sufficient` accepts a response.
    async fn send_to_voters(
        self,
        node: Arc<Node>,
        mut is_sufficient: impl FnMut(&Membership, String, Vec<Bytes>) -> bool,
    ) -> LedgerResult<()> {
        let membership = node.get_membership();
        let send = |address: String| {
            let (request, node) = (self.clone(), node.clone());
            async move { request.send(&node, &address).await.map(|response| (address, response)) }
        };
        let mut calls: FuturesUnordered<_> = list_voter_addresses(&membership).into_iter().map(send).collect();
        let mut errors = Vec::new();
        loop {
            match calls.next().await {
                Some(Ok((address, response))) => {
                    if is_sufficient(&membership, address, response) {
                        break;
                    }
                }
                Some(Err(error)) => errors.push(error),
                None => return Err(combine_errors(errors)),
            }
        }
        tokio::spawn(timeout(STRAGGLER_TIMEOUT, calls.count()));
        Ok(())
    }
}

/// Full disks fail the query. Any other failure of a voter can pass, so the caller tries again.
fn combine_errors(mut errors: Vec<LedgerError>) -> LedgerError {
    errors.sort_by_key(|error| !matches!(error, LedgerError::DiskFull { .. }));
    match errors.pop() {
        Some(error @ (LedgerError::DiskFull { .. } | LedgerError::NoQuorum(_))) => error,
        Some(error) => LedgerError::from_unavailability(error),
        None => LedgerError::NoQuorum("a result chunk is on fewer than a majority of the voters".into()),
    }
}

/// Replicates chunks in the background, a few at a time.
pub struct ChunkWriter {
    node: Arc<Node>,
    id: QueryId,
    chunks: ChunkSet,
    writes: JoinSet<LedgerResult<()>>,
}

impl ChunkWriter {
    pub(crate) fn new(node: Arc<Node>, id: QueryId) -> Self {
        let chunks = ChunkSet { attempt: node.draw_random(), chunk_count: 0, byte_count: 0 };
        Self { node, id, chunks, writes: JoinSet::new() }
    }

    /// Adds the next chunk, of at most 16 MiB. 0.1 to 1 MiB is the best size.
    pub async fn append_chunk(&mut self, chunk: Bytes) -> LedgerResult<()> {
        if chunk.len() > MAX_CHUNK_SIZE {
            let message = format!("chunk size {} exceeds the limit of {MAX_CHUNK_SIZE} bytes", chunk.len());
            return Err(LedgerError::InvalidRequest(message));
        }
        self.node.check_admission(self.chunks.byte_count + chunk.len() as u64)?;
        self.wait_for_writes(MAX_CHUNKS_IN_FLIGHT - 1).await?;
        let key = encode_key(self.id, self.chunks.attempt, self.chunks.chunk_count);
        self.chunks.chunk_count += 1;
        self.chunks.byte_count += chunk.len() as u64;
        let mut addresses = BTreeSet::new();
        let is_durable =
            move |membership: &Membership, address, _| addresses.insert(address) && is_quorum(membership, &addresses);
        self.writes.spawn(ChunkRequest::Write { key, chunk }.send_to_voters(self.node.clone(), is_durable));
        Ok(())
    }

    async fn wait_for_writes(&mut self, max_pending_count: usize) -> LedgerResult<()> {
        while self.writes.len() > max_pending_count
            && let Some(result) = self.writes.join_next().await
        {
            result.map_err(LedgerError::from_unavailability)??;
        }
        Ok(())
    }

    /// Waits until every chunk is durable on a majority.
    pub async fn finish(mut self) -> LedgerResult<ChunkSet> {
        self.wait_for_writes(0).await?;
        // A voter that lost its disk during the writes may have caught up before the other copies
        // existed, and the membership may have changed, so each chunk is counted again.
        self.node.pass_barrier().await?;
        let mut holders = vec![BTreeSet::new(); self.chunks.chunk_count as usize];
        let request = ChunkRequest::ListStored { id: self.id, chunks: self.chunks };
        let is_durable = |membership: &Membership, address: String, keys: Vec<Bytes>| {
            for key in keys {
                let chunk_index = key.last_chunk().map_or(u32::MAX, |index| u32::from_be_bytes(*index));
                holders.get_mut(chunk_index as usize).map(|addresses| addresses.insert(address.clone()));
            }
            holders.iter().all(|addresses| is_quorum(membership, addresses))
        };
        request.send_to_voters(self.node, is_durable).await?;
        Ok(self.chunks)
    }
}

pub async fn read_chunk(node: &Node, id: QueryId, chunks: &ChunkSet, chunk_index: u32) -> LedgerResult<Bytes> {
    let request = ChunkRequest::Read { key: encode_key(id, chunks.attempt, chunk_index) };
    if let Some(chunk) = request.clone().handle(node).await.ok().and_then(|mut found| found.pop()) {
        return Ok(chunk);
    }
    let mut addresses = list_addresses(&node.get_membership());
    addresses.remove(&node.address);
    let (mut addresses, mut calls) = (addresses.iter(), FuturesUnordered::new());
    loop {
        calls.extend(addresses.next().map(|address| request.clone().send(node, address)));
        match timeout(READ_HEDGE_DELAY, calls.next()).await {
            Ok(Some(Ok(mut found))) if !found.is_empty() => return Ok(found.remove(0)),
            Ok(None) => return Err(LedgerError::ChunkUnavailable { chunk_index }),
            _ => {}
        }
    }
}

/// Returns whether no outcome refers to `key`, now or later. A stale state errs towards keeping.
fn is_garbage(node: &Node, key: &[u8]) -> LedgerResult<bool> {
    // The clock is read first, because the store is updated before it.
    let clock = node.published.get_progress().clock;
    let id = QueryId::from_key(key)?;
    Ok(match node.read_state(|store| read_query_state(store, id))? {
        Some(QueryState::Running { .. }) => false,
        Some(QueryState::Finished(outcome)) => {
            outcome.chunks.is_none_or(|chunks| !key.starts_with(&encode_key(id, chunks.attempt, 0)[..key.len() - 4]))
        }
        None => is_submission_window_closed(id, &clock),
    })
}

/// Copies every chunk that `address` has and this node lacks.
pub async fn copy_missing_chunks(node: &Node, address: &str) -> LedgerResult<()> {
    let store = node.get_stores()?.chunks.clone();
    // Only an error of the local store is a storage error of this node.
    let fetch =
        |request: ChunkRequest| async { request.send(node, address).await.map_err(LedgerError::from_unavailability) };
    let copy_chunk = |key: Bytes| async {
        if store.get(Table::ChunkKeys, &key)?.is_none()
            && !is_garbage(node, &key)?
            && let Some(chunk) = fetch(ChunkRequest::Read { key: key.clone() }).await?.pop()
        {
            ChunkRequest::Write { key, chunk }.handle(node).await?;
        }
        LedgerResult::Ok(())
    };
    let mut after = None;
    loop {
        let keys = fetch(ChunkRequest::ListKeys { after }).await?;
        after = keys.last().cloned();
        if after.is_none() {
            return Ok(());
        }
        stream::iter(keys).map(Ok).try_for_each_concurrent(MAX_CHUNKS_IN_FLIGHT, &copy_chunk).await?;
    }
}

/// Removes the chunks of expired queries and of abandoned attempts, in a slow endless scan.
pub async fn run_chunk_sweep(node: Arc<Node>) {
    let mut after = None;
    loop {
        let (last_key, removed_count) = sweep_page(&node, after).await.unwrap_or_default();
        after = last_key;
        sleep(if removed_count > 0 { MAINTENANCE_INTERVAL / 10 } else { MAINTENANCE_INTERVAL }).await;
    }
}

async fn sweep_page(node: &Arc<Node>, after: Option<Bytes>) -> LedgerResult<(Option<Bytes>, usize)> {
    let (store, sweeping_node) = (node.get_session()?.stores.chunks.clone(), node.clone());
    let sweep = move || {
        let page = read_page(&*store, Table::ChunkKeys, get_range_after(after), SWEEP_PAGE_SIZE)?;
        let mut batch = Vec::new();
        for (key, _) in &page {
            if is_garbage(&sweeping_node, key).map_err(io::Error::other)? {
                batch.extend([(Table::ChunkKeys, key.clone(), None), (Table::ChunkData, key.clone(), None)]);
            }
        }
        let removed_count = batch.len() / 2;
        if removed_count > 0 {
            store.write(batch)?;
        }
        Ok((page.last().map(|(key, _)| key.clone()), removed_count))
    };
    Ok(node.disk.run_blocking(sweep).await?)
}
