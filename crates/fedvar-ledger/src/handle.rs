//! The handle through which a coordinator uses the ledger.

use std::io;
use std::path::Path;
use std::sync::Arc;

use fedvar_process::exit_on_panic;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::grants::GrantTable;
use fedvar_rpc::{Router, Transport};
use prometheus_client::registry::Registry;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio_util::sync::DropGuard;
use tokio_util::task::TaskTracker;

use crate::barrier::{BARRIER_TIMEOUT, ConfirmReadIndex, run_barrier_rounds, run_readiness_probe};
use crate::catalog_writer::StagedChanges;
use crate::command::Command;
use crate::disk::{Disk, FjallDisk};
use crate::node::Node;
use crate::peer::{GetStatus, LeaderMethod, add_leader_method, add_node_method};
use crate::proposer::{Propose, run_proposer};
use crate::raft::{list_addresses, network, snapshot};
use crate::recovery::CommitRestartPoint;
use crate::supervisor::{open_replica, run_supervisor};
use crate::{
    LedgerConfig, LedgerError, LedgerResult, QueryId, catalog_writer, contact, disk_monitor, leader_placement,
    maintenance, membership, migration, repair, withdrawal,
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

/// One incarnation of a coordinator. Every start of the process draws a new value.
pub type ExecutorId = u64;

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
        supervisor.spawn(exit_on_panic("ledger", run_supervisor(node.clone(), replica)));
        node.spawn(run_proposer(node.clone(), proposal_queue));
        node.spawn(run_barrier_rounds(node.clone(), barrier_queue));
        node.spawn(contact::run_contact_monitor(node.clone()));
        node.spawn(leader_placement::run_leader_placement(node.clone()));
        node.spawn(run_readiness_probe(node.clone()));
        node.spawn(maintenance::run_pings(node.clone()));
        node.spawn(disk_monitor::run_space_monitor(node.clone()));
        node.spawn(withdrawal::run_withdrawal_monitor(node.clone()));
        node.spawn(maintenance::run_clock(node.clone()));
        node.spawn(maintenance::run_compaction(node.clone()));
        node.spawn(migration::queries::remove_imported_chunks(node.clone()));
        Ok(Self { supervisor: Arc::new((supervisor, node.shutdown.clone().drop_guard())), node })
    }

    pub fn build_router(&self) -> Router {
        let node = &self.node;
        let mut router = add_node_method(Router::new(), node, |node, GetStatus { caller_address }| async move {
            node.caller_addresses.lock().insert(caller_address);
            node.read_status()
        });
        router = router.add_unary(|contact::Ping| async {});
        router = add_node_method(router, &self.node, leader_placement::measure_commit_distance);
        router = add_leader_method::<Propose>(router, node);
        router = add_leader_method::<ConfirmReadIndex>(router, node);
        router = add_leader_method::<CommitRestartPoint>(router, node);
        [
            network::add_routes,
            snapshot::add_routes,
            repair::remote::add_routes,
            repair::salvage::add_routes,
            migration::queries::add_routes,
            membership::add_routes,
            crate::divergence::add_routes,
            crate::restart_record::add_routes,
        ]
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

    /// The second step of [`Self::change_catalog`], which can be repeated after a version conflict. Returns the
    /// first of the versions of `staged`.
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

    /// Fails when this disk is nearly full, or the disks of so many voters are that the others are no quorum.
    pub fn check_disks(&self) -> LedgerResult<()> {
        self.node.check_disks()
    }
}
