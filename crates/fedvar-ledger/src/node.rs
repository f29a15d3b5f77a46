//! The state that the ledger's tasks and handlers share.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use fedvar_process::exit_on_panic;
use fedvar_rpc::Transport;
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use rand::RngExt;
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::agreement::Samples;
use crate::barrier::{BarrierQueue, BarrierReceiver};
use crate::disk::{Disk, Store};
use crate::metrics::Metrics;
use crate::peer::PeerStatus;
use crate::proposer::{ProposalQueue, ProposalReceiver, create_proposal_queue};
use crate::raft::{LogId, Membership, NodeId, Raft, is_quorum};
use crate::state::{DecodedBlobs, Published};
use crate::stores::Stores;
use crate::{ExecutorId, LeaderTerm, LedgerConfig, LedgerError, LedgerResult, QueryId};

/// The timeout of a call at a node that has been without a quorum for a while.
const UNREADY_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster_id: u64,
    pub node_id: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leader {
    pub identity: Identity,
    pub address: String,
    pub term: u64,
}

/// One run of Raft. It begins when the restart rule allows it, and ends with a storage error.
pub struct Session {
    pub identity: Identity,
    pub raft: Raft,
    pub stores: Arc<Stores>,
    /// The last entry that this node may have acknowledged before its start.
    pub required_log_id: Mutex<Option<LogId>>,
    pub has_caught_up: AtomicBool,
    pub membership_lock: tokio::sync::Mutex<()>,
    /// Set once this node, as the leader, has raised the command version.
    pub initial_version_raise: tokio::sync::OnceCell<()>,
}

impl Session {
    /// Refuses a candidate that may lack an entry which this node acknowledged and then lost.
    pub fn check_vote(&self, candidate_log_id: Option<LogId>) -> LedgerResult<()> {
        match candidate_log_id >= *self.required_log_id.lock() {
            true => Ok(()),
            false => Err(LedgerError::NoQuorum("the candidate's log is behind the restart point".into())),
        }
    }
}

pub struct Node {
    pub config: LedgerConfig,
    pub address: String,
    pub executor_id: ExecutorId,
    pub transport: Transport,
    pub disk: Arc<dyn Disk>,
    pub metrics: Metrics,
    pub shutdown: CancellationToken,
    pub random: Mutex<StdRng>,

    pub stores: RwLock<Option<Arc<Stores>>>,
    pub session: RwLock<Option<Arc<Session>>>,
    /// Ends the session, which reopens the stores and applies the restart rule again.
    pub restart: Notify,
    pub is_damaged: AtomicBool,
    /// The node has applied entries that the cluster lacks, and reports itself as empty.
    pub has_diverged: AtomicBool,
    /// Set while this node cannot serve and the other voters can go on without it.
    pub withdrawal_cause: RwLock<Option<&'static str>>,
    pub state_write_start_time: Mutex<Option<Instant>>,
    /// Held by the state machine, because a second one would apply other entries to the same published manifest.
    pub state_machine_lock: Arc<tokio::sync::Mutex<()>>,
    /// Set by the result store.
    pub has_restored_copies: AtomicBool,
    pub holder_status: Mutex<crate::manifest::HolderStatus>,
    pub format_1_chunks: Mutex<Option<Arc<dyn Store>>>,
    /// Why the node has no session.
    pub recovery_message: Mutex<String>,
    /// Why the last survey of a node that has not caught up found no log to catch up with.
    pub catch_up_obstacle: Mutex<Option<LedgerError>>,
    /// Members that an operator declared to be gone for good.
    pub lost_addresses: Mutex<BTreeSet<String>>,
    /// Those of `lost_addresses` without which this node has joined Raft, until the manifest has their loss.
    pub unrecorded_lost_addresses: Mutex<BTreeSet<String>>,
    /// The coordinators that have asked for the status of this one.
    pub caller_addresses: Mutex<BTreeSet<String>>,
    pub start_time: Instant,

    pub published: Published,
    pub decoded_blobs: DecodedBlobs,
    pub leader: watch::Sender<Option<Leader>>,
    pub leadership: watch::Sender<Option<LeaderTerm>>,
    pub membership: watch::Sender<Arc<Membership>>,
    pub is_cut_off: AtomicBool,
    pub is_ready: watch::Sender<bool>,
    /// The members that answered their last ping.
    pub peers: Mutex<BTreeMap<String, PeerStatus>>,
    /// The shortest ping of each peer since it became reachable.
    pub round_trips: Mutex<BTreeMap<String, Duration>>,
    pub last_id: Mutex<Option<QueryId>>,
    pub samples: Mutex<Samples>,
    pub available_byte_count: AtomicU64,
    pub last_snapshot_page_time: Mutex<Option<Instant>>,

    pub proposals: ProposalQueue,
    pub barriers: BarrierQueue,
}

impl Node {
    /// Returns the node and the receiving ends of its queues.
    pub fn new(
        config: &LedgerConfig,
        disk: Arc<dyn Disk>,
        mut random: StdRng,
        rpc_address: &str,
        transport: Transport,
        registry: &mut Registry,
    ) -> io::Result<(Arc<Self>, ProposalReceiver, BarrierReceiver)> {
        let (proposals, proposal_queue) = create_proposal_queue();
        let (barriers, barrier_queue) = mpsc::unbounded_channel();
        let node = Arc::new(Self {
            config: config.clone(),
            address: rpc_address.to_owned(),
            executor_id: random.random(),
            transport,
            available_byte_count: disk.get_available_byte_count()?.into(),
            disk,
            metrics: Metrics::new(registry),
            random: random.into(),
            proposals,
            barriers,
            shutdown: Default::default(),
            stores: Default::default(),
            session: Default::default(),
            restart: Default::default(),
            is_damaged: Default::default(),
            has_diverged: Default::default(),
            withdrawal_cause: Default::default(),
            state_write_start_time: Default::default(),
            state_machine_lock: Default::default(),
            has_restored_copies: Default::default(),
            holder_status: Default::default(),
            format_1_chunks: Default::default(),
            recovery_message: Default::default(),
            catch_up_obstacle: Default::default(),
            lost_addresses: Default::default(),
            unrecorded_lost_addresses: Default::default(),
            caller_addresses: Default::default(),
            start_time: Instant::now(),
            published: Default::default(),
            decoded_blobs: Default::default(),
            leader: Default::default(),
            leadership: Default::default(),
            membership: Default::default(),
            is_cut_off: Default::default(),
            is_ready: Default::default(),
            last_id: Default::default(),
            samples: Default::default(),
            peers: Default::default(),
            round_trips: Default::default(),
            last_snapshot_page_time: Default::default(),
        });
        Ok((node, proposal_queue, barrier_queue))
    }

    pub fn draw_random<T>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.random.lock().random()
    }

    /// The IDs of one process ascend, also within a millisecond and while the ledger clock waits for an update.
    pub fn create_id(&self) -> QueryId {
        let (id, mut last_id) =
            (QueryId::new(self.published.estimate_time_ms(), self.draw_random()), self.last_id.lock());
        let id = last_id.map_or(id, |previous| id.order_after(previous));
        *last_id.insert(id)
    }

    /// Returns the addresses of `--peers`, or else this node's.
    pub fn list_configured_peers(&self) -> BTreeSet<String> {
        match self.config.peers.is_empty() {
            true => BTreeSet::from([self.address.clone()]),
            false => self.config.peers.iter().cloned().collect(),
        }
    }

    pub fn get_membership(&self) -> Arc<Membership> {
        self.membership.borrow().clone()
    }

    /// Runs `task` until it ends or the ledger shuts down.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(exit_on_panic("ledger", self.shutdown.clone().run_until_cancelled_owned(task)));
    }

    pub fn get_stores(&self) -> LedgerResult<Arc<Stores>> {
        self.stores.read().clone().ok_or_else(|| self.create_recovery_error())
    }

    pub fn get_session(&self) -> LedgerResult<Arc<Session>> {
        self.session.read().clone().ok_or_else(|| self.create_recovery_error())
    }

    fn create_recovery_error(&self) -> LedgerError {
        LedgerError::NoQuorum(format!("coordinator {} is recovering: {}", self.address, self.recovery_message.lock()))
    }

    /// A node that runs Raft also names what the recovering members wait for, which can be the cause and its remedy.
    pub fn create_no_quorum_error(&self) -> LedgerError {
        if self.session.read().is_none() {
            return self.create_recovery_error();
        }
        let mut message = match &*self.leader.borrow() {
            None => "no leader is elected".into(),
            Some(leader) => format!("leader {} did not confirm the request in time", leader.address),
        };
        // A node without a log knows no member yet.
        message.extend(self.catch_up_obstacle.lock().as_ref().map(|cause| format!("; {cause}")));
        for (address, status) in self.peers.lock().iter() {
            message.extend(status.recovery_message.as_ref().map(|cause| format!("; coordinator {address}: {cause}")));
        }
        LedgerError::NoQuorum(message)
    }

    /// Waits for `call` for `timeout`, or only briefly if the node is not ready.
    pub async fn limit_wait<T>(
        &self,
        timeout: Duration,
        call: impl Future<Output = LedgerResult<T>>,
    ) -> LedgerResult<T> {
        let timeout = if *self.is_ready.borrow() { timeout } else { UNREADY_TIMEOUT };
        let call = Box::pin(self.require_contact(call));
        tokio::time::timeout(timeout, call).await.unwrap_or_else(|_| Err(self.create_no_quorum_error()))
    }

    /// Converts an error of the state. Corruption makes the node repair it.
    pub fn report_storage_error(&self, error: io::Error) -> LedgerError {
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::error!(%error, "the ledger's store is damaged");
            self.is_damaged.store(true, Ordering::Relaxed);
            self.restart.notify_one();
        }
        error.into()
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&dyn Store) -> io::Result<T>) -> LedgerResult<T> {
        read(&*self.get_stores()?.get_state_store()).map_err(|error| self.report_storage_error(error))
    }

    pub fn get_available_byte_count(&self) -> u64 {
        self.available_byte_count.load(Ordering::Relaxed)
    }

    pub fn check_local_disk(&self) -> LedgerResult<()> {
        self.check_free_space(self.config.min_free_disk_mib)
    }

    pub fn check_free_space(&self, min_free_mib: u64) -> LedgerResult<()> {
        let available_byte_count = self.get_available_byte_count();
        match available_byte_count > min_free_mib << 20 {
            true => Ok(()),
            false => Err(LedgerError::DiskFull { available_byte_count }),
        }
    }

    pub fn check_disks(&self) -> LedgerResult<()> {
        self.check_local_disk()?;
        let peers = self.peers.lock();
        let Some(full_peer) = peers.values().find(|peer| peer.is_disk_full) else { return Ok(()) };
        let writable_peers = peers.iter().filter(|(_, peer)| !peer.is_disk_full).map(|(address, _)| address);
        match is_quorum(&self.get_membership(), &writable_peers.chain([&self.address]).cloned().collect()) {
            true => Ok(()),
            false => Err(LedgerError::DiskFull { available_byte_count: full_peer.available_byte_count }),
        }
    }
}
