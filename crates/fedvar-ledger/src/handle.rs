//! The handle through which a coordinator uses the ledger.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::grants::GrantTable;
use fedvar_rpc::{Router, Transport};
use prometheus_client::registry::Registry;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::DropGuard;
use tokio_util::task::TaskTracker;

use crate::barrier::{BARRIER_TIMEOUT, ConfirmReadIndex, run_barrier_rounds, run_readiness_probe};
use crate::catalog_writer::StagedChanges;
use crate::command::{Command, CommandOutput, KeyHash};
use crate::disk::{Disk, FjallDisk};
use crate::node::Node;
use crate::peer::{GetStatus, LeaderMethod, add_leader_method, add_node_method};
use crate::proposer::{Propose, run_proposer};
use crate::raft::{list_addresses, network, snapshot};
use crate::recovery::CommitRestartPoint;
use crate::state::{SiteSet, StoredRequest, find_query_id, get_absence_error, read_query};
use crate::supervisor::{open_replica, run_supervisor};
use crate::{
    AuditPage, ChunkSet, ChunkWriter, ExecutorId, LedgerConfig, LedgerError, LedgerResult, Outcome, QueryId,
    QueryRecord, QueryState, RunningQuery, Submission, audit, catalog_writer, chunks, maintenance, membership,
};

/// Every call works at any coordinator, is retried across an election, takes effect at most once,
/// and ends with [`LedgerError::NoQuorum`] within a few seconds if there is no leader.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) node: Arc<Node>,
    /// Dropping the last handle stops the ledger.
    supervisor: Arc<(TaskTracker, DropGuard)>,
}

/// Increases with every change of leader.
pub type LeaderTerm = u64;

fn hash_key(owner: &str, idempotency_key: &str) -> KeyHash {
    let hash = blake3::hash(&fedvar_protocol::codec::encode(&(owner, idempotency_key)));
    *hash.as_bytes().first_chunk().expect("a digest is longer than a key hash")
}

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
        let disk = Arc::new(FjallDisk::new(&data_directory.join("ledger"))?);
        Self::start_on_disk(config, disk, rand::make_rng(), rpc_address, transport, registry).await
    }

    /// Like [`Self::start`], with the disk and the randomness that a simulation controls.
    pub async fn start_on_disk(
        config: &LedgerConfig,
        disk: Arc<dyn Disk>,
        random: StdRng,
        rpc_address: &str,
        transport: Transport,
        registry: &mut Registry,
    ) -> LedgerResult<Self> {
        let (node, proposal_queue, barrier_queue) = Node::new(config, disk, random, rpc_address, transport, registry)?;
        // The supervisor retries a full or damaged disk. These errors need an operator.
        use io::ErrorKind::{PermissionDenied, ResourceBusy, Unsupported};
        let replica = match open_replica(&node).await {
            Err(error) if matches!(error.kind(), PermissionDenied | ResourceBusy | Unsupported) => {
                return Err(error.into());
            }
            replica => replica,
        };
        let supervisor = TaskTracker::new();
        supervisor.spawn(run_supervisor(node.clone(), replica));
        node.spawn(run_proposer(node.clone(), proposal_queue));
        node.spawn(run_barrier_rounds(node.clone(), barrier_queue));
        node.spawn(run_readiness_probe(node.clone()));
        node.spawn(maintenance::run_pings(node.clone()));
        node.spawn(maintenance::run_disk_monitor(node.clone()));
        node.spawn(maintenance::run_clock(node.clone()));
        node.spawn(maintenance::run_compaction(node.clone()));
        node.spawn(chunks::run_chunk_sweep(node.clone()));
        Ok(Self { supervisor: Arc::new((supervisor, node.shutdown.clone().drop_guard())), node })
    }

    pub fn build_router(&self) -> Router {
        let node = &self.node;
        let mut router = add_node_method(Router::new(), node, |node, GetStatus| async move { node.read_status() });
        router = add_leader_method::<Propose>(router, node);
        router = add_leader_method::<ConfirmReadIndex>(router, node);
        router = add_leader_method::<CommitRestartPoint>(router, node);
        [network::add_routes, snapshot::add_routes, chunks::add_routes, membership::add_routes]
            .iter()
            .fold(router, |router, add_routes| add_routes(router, node))
    }

    /// Returns whether this node has caught up and is in contact with a leader.
    pub fn is_ready(&self) -> bool {
        *self.node.is_ready.borrow()
    }

    pub async fn wait_until_ready(&self) {
        let _ = self.node.is_ready.subscribe().wait_for(|is_ready| *is_ready).await;
    }

    /// Transfers the leadership and stops. Call it before the RPC listener closes.
    pub async fn shut_down(&self) {
        self.node.transfer_leadership().await;
        self.node.shutdown.cancel();
        self.supervisor.0.close();
        self.supervisor.0.wait().await;
    }

    /// Identifies the cluster. Versions and revisions of different clusters are not comparable.
    pub fn get_cluster_id(&self) -> Option<u64> {
        self.node.get_session().ok().map(|session| session.identity.cluster_id)
    }

    /// The read barrier: returns a catalog with every change acknowledged before the call.
    pub async fn read_catalog(&self) -> LedgerResult<Arc<Catalog>> {
        self.node.pass_barrier().await?;
        Ok(self.get_local_catalog())
    }

    /// Returns the local catalog, which may be stale, and is empty until the node is first ready.
    pub fn get_local_catalog(&self) -> Arc<Catalog> {
        self.node.published.catalog.borrow().clone()
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.node.published.catalog.subscribe()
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
        self.commit_staged_changes(expected_version, &self.stage_changes(changes).await?).await
    }

    /// The first step of [`Self::change_catalog`], which takes a time proportional to the size of `changes`.
    pub async fn stage_changes(&self, changes: Vec<CatalogChange>) -> LedgerResult<StagedChanges> {
        catalog_writer::stage_changes(&self.node, changes).await
    }

    /// The second step of [`Self::change_catalog`], which can be repeated after a version conflict.
    pub async fn commit_staged_changes(
        &self,
        expected_version: Option<u64>,
        staged: &StagedChanges,
    ) -> LedgerResult<u64> {
        catalog_writer::commit_changes(&self.node, expected_version, staged).await
    }

    /// Returns the local table, which may be stale; [`Self::read_catalog`] brings it up to date.
    pub fn get_local_grants(&self) -> Arc<GrantTable> {
        self.node.published.grants.borrow().clone()
    }

    pub fn watch_grants(&self) -> watch::Receiver<Arc<GrantTable>> {
        self.node.published.grants.subscribe()
    }

    /// Replaces the table whose revision is `table.revision`, and returns `table` with the next
    /// revision. Fails with [`LedgerError::VersionConflict`] if that revision is not current.
    pub async fn commit_grants(&self, table: GrantTable) -> LedgerResult<Arc<GrantTable>> {
        let table = Arc::new(GrantTable { revision: table.revision + 1, ..table });
        self.node
            .commit_and_apply(Command::CommitGrants { request_id: self.node.draw_random(), table: table.clone() })
            .await?;
        Ok(table)
    }

    /// Holds `Some` while this node believes that it is the leader.
    pub fn watch_leadership(&self) -> watch::Receiver<Option<LeaderTerm>> {
        self.node.leadership.subscribe()
    }

    /// Confirms with a quorum that this node was the leader at an instant during the call. The
    /// local catalog and grants then include every earlier commit.
    pub async fn confirm_leadership(&self) -> LedgerResult<LeaderTerm> {
        let session =
            self.node.get_session().ok().filter(|session| session.raft.is_leader()).ok_or(LedgerError::NotLeader)?;
        let confirm = async {
            let log_id = ConfirmReadIndex { confirming_follower: None }.handle(self.node.clone(), session).await?;
            self.node.published.wait_until_applied(log_id.index).await;
            Ok(log_id.leader_id.term)
        };
        self.node.limit_wait(BARRIER_TIMEOUT, confirm).await
    }

    /// Returns the RPC address of the last known leader.
    pub fn get_leader_address(&self) -> Option<String> {
        self.node.leader.borrow().as_ref().map(|leader| leader.address.clone())
    }

    /// Returns the RPC addresses of all members, this node included.
    pub fn list_member_addresses(&self) -> Vec<String> {
        list_addresses(&self.node.get_membership()).into_iter().collect()
    }

    pub fn get_executor_id(&self) -> ExecutorId {
        self.node.executor_id
    }

    /// Returns the RPC address of `executor` if it is this node or answered a ping in the last second.
    pub fn find_live_executor(&self, executor: ExecutorId) -> Option<String> {
        if executor == self.node.executor_id {
            return Some(self.node.address.clone());
        }
        let peers = self.node.peers.lock();
        peers.iter().find(|(_, peer)| peer.is_ready && peer.executor_id == executor).map(|(address, _)| address.clone())
    }

    /// Returns whether `executor` is a peer that answered a ping in the last second, ready or not.
    pub fn is_reachable_peer(&self, executor: ExecutorId) -> bool {
        self.node.peers.lock().values().any(|peer| peer.executor_id == executor)
    }

    /// Returns this node and the peers that answered a ping in the last second, sorted.
    pub fn list_live_executors(&self) -> Vec<ExecutorId> {
        let mut executors = vec![self.node.executor_id];
        executors.extend(self.node.peers.lock().values().filter(|peer| peer.is_ready).map(|peer| peer.executor_id));
        executors.sort_unstable();
        executors
    }

    /// Draws an ID without a commit. Call it after [`Self::read_catalog`].
    pub fn create_query_id(&self) -> QueryId {
        self.node.create_id()
    }

    /// Checks the quota and the disk, as [`Self::submit_query`] does, before any work starts.
    pub fn check_admission(&self) -> LedgerResult<()> {
        self.node.check_admission(0)
    }

    /// Commits a query: finished if `outcome` is given, otherwise running at this node.
    ///
    /// If the owner has used the idempotency key before, returns that query, which has another ID.
    pub async fn submit_query(&self, submission: Submission, outcome: Option<Outcome>) -> LedgerResult<QueryRecord> {
        let Submission { id, owner, idempotency_key, request: body, sites } = submission;
        self.node.check_admission(body.len() as u64)?;
        let key_hash = idempotency_key.map(|key| hash_key(&owner, &key));
        let (sites, new_sites) = SiteSet::from_names(sites, &self.node.published.get_registry());
        let submitted_at_unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let request = StoredRequest { sites, owner, submitted_at_unix_ms, body };
        let state = outcome.map_or(QueryState::Running { executor: self.node.executor_id }, QueryState::Finished);
        let command = Command::SubmitQuery { id, key_hash, request: request.clone(), new_sites, state: state.clone() };
        Ok(match self.node.commit_command(command).await?.output {
            CommandOutput::Query(record) => *record,
            _ => request.into_record(id, state),
        })
    }

    /// Commits `outcome` unless the query has one, and returns the record with the first outcome.
    /// `sites` are added to the query's audit record in either case.
    pub async fn finish_query(&self, id: QueryId, outcome: Outcome, sites: Vec<Name>) -> LedgerResult<QueryRecord> {
        let (sites, new_sites) = SiteSet::from_names(sites, &self.node.published.get_registry());
        self.commit_query_change(Command::FinishQuery { id, sites, new_sites, outcome }).await
    }

    /// Makes this node the executor if the query is still running at `previous_executor`.
    /// Returns the resulting record in either case.
    pub async fn claim_query(&self, id: QueryId, previous_executor: ExecutorId) -> LedgerResult<QueryRecord> {
        self.commit_query_change(Command::ClaimQuery { id, previous_executor, executor: self.node.executor_id }).await
    }

    async fn commit_query_change(&self, command: Command) -> LedgerResult<QueryRecord> {
        match self.node.commit_command(command).await?.output {
            CommandOutput::Query(record) => Ok(*record),
            _ => unreachable!("the output of a change to a query is its record"),
        }
    }

    fn read_local_query(&self, id: QueryId) -> LedgerResult<QueryRecord> {
        self.node
            .read_state(|store| read_query(store, id))?
            .ok_or_else(|| get_absence_error(id, &self.node.published.get_progress().clock))
    }

    /// Reads a query linearizably.
    pub async fn get_query(&self, id: QueryId) -> LedgerResult<QueryRecord> {
        // An outcome never changes, so it needs no barrier.
        if self.is_ready()
            && let Ok(record @ QueryRecord { state: QueryState::Finished(_), .. }) = self.read_local_query(id)
        {
            return Ok(record);
        }
        self.node.pass_barrier().await?;
        self.read_local_query(id)
    }

    /// Returns the record when the query has finished or `timeout` has passed.
    pub async fn wait_for_query(&self, id: QueryId, timeout: Duration) -> LedgerResult<QueryRecord> {
        let mut record = self.get_query(id).await?;
        let wait = async {
            while record.state.get_outcome().is_none() {
                match self.node.published.find_finish_token(id) {
                    Some(token) => token.cancelled().await,
                    // The query has finished, or the state is between a write and its publication.
                    None if self.read_local_query(id)?.state.get_outcome().is_some() => {}
                    None => sleep(Duration::from_millis(10)).await,
                }
                record = self.read_local_query(id)?;
            }
            LedgerResult::Ok(())
        };
        match tokio::time::timeout(timeout, wait).await {
            Ok(result) => result.map(|()| record),
            Err(_) if timeout.is_zero() => Ok(record),
            // A node that was cut off during the wait must not report a stale state.
            Err(_) => self.get_query(id).await,
        }
    }

    /// Looks up an idempotency key in the local state. Call it after [`Self::read_catalog`].
    pub fn find_query_by_key(&self, owner: &str, idempotency_key: &str) -> LedgerResult<Option<QueryRecord>> {
        let id = self.node.read_state(|store| find_query_id(store, &hash_key(owner, idempotency_key)))?;
        match id.map(|id| self.read_local_query(id)).transpose() {
            Err(LedgerError::QueryExpired | LedgerError::QueryNotFound) => Ok(None),
            result => result,
        }
    }

    /// Lists the unfinished queries in the local state.
    pub fn list_running_queries(&self) -> Vec<RunningQuery> {
        self.node.published.list_running_queries()
    }

    /// Starts one attempt at the result of query `id`, which need not be submitted yet.
    /// Chunks that no outcome refers to are removed later.
    pub fn create_chunk_writer(&self, id: QueryId) -> ChunkWriter {
        ChunkWriter::new(self.node.clone(), id)
    }

    /// Reads a chunk from the local disk or from a peer.
    pub async fn read_chunk(&self, id: QueryId, chunks: &ChunkSet, chunk_index: u32) -> LedgerResult<Bytes> {
        chunks::read_chunk(&self.node, id, chunks, chunk_index).await
    }

    /// Returns up to `limit` queries that used `site` and are older than `cursor`.
    pub async fn read_audit_page(&self, site: &str, cursor: Option<QueryId>, limit: usize) -> LedgerResult<AuditPage> {
        self.node.pass_barrier().await?;
        audit::read_page(&self.node, site, cursor, limit).await
    }
}
