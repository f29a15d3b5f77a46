//! The handle through which a coordinator uses the ledger.
#![allow(unused_variables)]

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_core::catalog::{Catalog, CatalogChange};
use fedvar_core::grants::GrantTable;
use fedvar_rpc::{Router, Transport};
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use crate::*;

/// Every call works at any coordinator, is retried across an election, takes effect at most once,
/// and ends with [`LedgerError::NoQuorum`] within a few seconds if there is no leader.
#[derive(Clone)]
pub struct Ledger {}

/// Increases with every change of leader.
pub type LeaderTerm = u64;

impl Ledger {
    /// Opens the stores under `data_directory` and returns without waiting for peers.
    ///
    /// `rpc_address` is this node's address as `config.peers` spells it. Serve
    /// [`Self::build_router`] there.
    pub async fn start(
        config: &LedgerConfig,
        data_directory: &Path,
        rpc_address: &str,
        transport: Transport,
        registry: &mut Registry,
    ) -> LedgerResult<Self> {
        todo!()
    }

    pub fn build_router(&self) -> Router {
        todo!()
    }

    /// Returns whether this node has caught up and is in contact with a leader.
    pub fn is_ready(&self) -> bool {
        todo!()
    }

    pub async fn wait_until_ready(&self) {
        todo!()
    }

    /// Transfers the leadership and stops. Call it before the RPC listener closes.
    pub async fn shut_down(&self) {
        todo!()
    }

    /// The read barrier: returns a catalog with every change acknowledged before the call.
    pub async fn read_catalog(&self) -> LedgerResult<Arc<Catalog>> {
        todo!()
    }

    /// Returns the local catalog, which may be stale, and is empty until the node is first ready.
    pub fn get_local_catalog(&self) -> Arc<Catalog> {
        todo!()
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        todo!()
    }

    /// Applies `changes` atomically, and returns the new catalog version, which also becomes the
    /// `version` of each dataset in `changes`. The local catalog includes them on return.
    ///
    /// Fails with [`LedgerError::VersionConflict`] if `expected_version` is given and is not current.
    pub async fn change_catalog(
        &self,
        expected_version: Option<u64>,
        changes: Vec<CatalogChange>,
    ) -> LedgerResult<u64> {
        todo!()
    }

    /// Returns the local table, which may be stale; [`Self::read_catalog`] brings it up to date.
    pub fn get_local_grants(&self) -> Arc<GrantTable> {
        todo!()
    }

    pub fn watch_grants(&self) -> watch::Receiver<Arc<GrantTable>> {
        todo!()
    }

    /// Replaces the table whose revision is `table.revision`, and returns `table` with the next
    /// revision. Fails with [`LedgerError::VersionConflict`] if that revision is not current.
    pub async fn commit_grants(&self, table: GrantTable) -> LedgerResult<Arc<GrantTable>> {
        todo!()
    }

    /// Holds `Some` while this node believes that it is the leader.
    pub fn watch_leadership(&self) -> watch::Receiver<Option<LeaderTerm>> {
        todo!()
    }

    /// Confirms with a quorum that this node was the leader at an instant during the call. The
    /// local catalog and grants then include every earlier commit.
    pub async fn confirm_leadership(&self) -> LedgerResult<LeaderTerm> {
        todo!()
    }

    /// Returns the RPC address of the last known leader.
    pub fn get_leader_address(&self) -> Option<String> {
        todo!()
    }

    /// Returns the RPC addresses of all members, this node included.
    pub fn list_member_addresses(&self) -> Vec<String> {
        todo!()
    }

    pub fn get_executor_id(&self) -> ExecutorId {
        todo!()
    }

    /// Returns the RPC address of `executor` if it is this node or answered a ping in the last second.
    pub fn find_live_executor(&self, executor: ExecutorId) -> Option<String> {
        todo!()
    }

    /// Returns this node and the peers that answered a ping in the last second, sorted.
    pub fn list_live_executors(&self) -> Vec<ExecutorId> {
        todo!()
    }

    /// Draws an ID without a commit. Call it after [`Self::read_catalog`].
    pub fn create_query_id(&self) -> QueryId {
        todo!()
    }

    /// Checks the quota and the disk, as [`Self::submit_query`] does, before any work starts.
    pub fn check_admission(&self) -> LedgerResult<()> {
        todo!()
    }

    /// Commits a query: finished if `outcome` is given, otherwise running at this node.
    ///
    /// If the owner has used the idempotency key before, returns that query, which has another ID.
    pub async fn submit_query(&self, submission: Submission, outcome: Option<Outcome>) -> LedgerResult<QueryRecord> {
        todo!()
    }

    /// Commits `outcome` unless the query has one, and returns the record with the first outcome.
    pub async fn finish_query(&self, id: QueryId, outcome: Outcome) -> LedgerResult<QueryRecord> {
        todo!()
    }

    /// Makes this node the executor if the query is still running at `previous_executor`.
    /// Returns the resulting record in either case.
    pub async fn claim_query(&self, id: QueryId, previous_executor: ExecutorId) -> LedgerResult<QueryRecord> {
        todo!()
    }

    /// Reads a query linearizably.
    pub async fn get_query(&self, id: QueryId) -> LedgerResult<QueryRecord> {
        todo!()
    }

    /// Returns the record when the query has finished or `timeout` has passed.
    pub async fn wait_for_query(&self, id: QueryId, timeout: Duration) -> LedgerResult<QueryRecord> {
        todo!()
    }

    /// Looks up an idempotency key in the local state. Call it after [`Self::read_catalog`].
    pub fn find_query_by_key(&self, owner: &str, idempotency_key: &str) -> LedgerResult<Option<QueryRecord>> {
        todo!()
    }

    /// Lists the unfinished queries in the local state.
    pub fn list_running_queries(&self) -> Vec<RunningQuery> {
        todo!()
    }

    /// Starts one attempt at the result of query `id`, which need not be submitted yet.
    /// Chunks that no outcome refers to are removed later.
    pub fn create_chunk_writer(&self, id: QueryId) -> ChunkWriter {
        todo!()
    }

    /// Reads a chunk from the local disk or from a peer.
    pub async fn read_chunk(&self, id: QueryId, chunks: &ChunkSet, chunk_index: u32) -> LedgerResult<Bytes> {
        todo!()
    }

    /// Returns up to `limit` queries that used `site` and are older than `cursor`.
    pub async fn read_audit_page(&self, site: &str, cursor: Option<QueryId>, limit: usize) -> LedgerResult<AuditPage> {
        todo!()
    }
}

/// Replicates chunks in the background, a few at a time.
pub struct ChunkWriter {}

impl ChunkWriter {
    /// Adds the next chunk, of at most 16 MiB. 0.1 to 1 MiB is the best size.
    pub async fn append_chunk(&mut self, chunk: Bytes) -> LedgerResult<()> {
        todo!()
    }

    /// Waits until every chunk is durable on a majority.
    pub async fn finish(self) -> LedgerResult<ChunkSet> {
        todo!()
    }
}
