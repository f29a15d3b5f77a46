//! Calls to other coordinators and to the leader, and the status that every node reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fedvar_protocol::codec::Encoding;
use fedvar_rpc::{Lane, Method, Router};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::agreement::NodeValues;
use crate::manifest::HolderStatus;
use crate::node::{Identity, Leader, Node, Session};
use crate::raft::{LogId, StoredMembership, Vote, list_addresses, list_voter_addresses};
use crate::repair::local::Loss;
use crate::{ExecutorId, LedgerError, LedgerResult};

pub const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const LEADER_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Timeouts allow for a connection between coordinators with 1 Mbit/s.
const MIN_BYTES_PER_MS: u64 = 125;

pub fn estimate_max_transfer_time(byte_count: usize) -> Duration {
    Duration::from_millis(byte_count as u64 / MIN_BYTES_PER_MS)
}

/// A request that only a running member of the right cluster accepts.
pub trait PeerMethod: Serialize + DeserializeOwned + Send + Sync + 'static {
    const NAME: &str;
    type Output: Serialize + DeserializeOwned + Send + Sync + 'static;
}

#[derive(Serialize, Deserialize)]
pub struct Addressed<M> {
    pub target: Identity,
    pub request: M,
}

impl<M: PeerMethod> Method for Addressed<M> {
    const NAME: &str = M::NAME;
    const ENCODING: Encoding = Encoding::Named;
    type Response = LedgerResult<M::Output>;
}

/// A request that the leader handles, and that can be repeated.
pub trait LeaderMethod: PeerMethod + Clone {
    const LANE: Lane;
    const ATTEMPT_TIMEOUT: Duration;
    fn handle(self, node: Arc<Node>, session: Arc<Session>) -> impl Future<Output = LedgerResult<Self::Output>> + Send;
}

pub fn add_node_method<M: Method, F>(
    router: Router,
    node: &Arc<Node>,
    handle: impl Fn(Arc<Node>, M) -> F + Send + Sync + 'static,
) -> Router
where
    F: Future<Output = M::Response> + Send + 'static,
{
    let node = node.clone();
    router.add_unary(move |request| handle(node.clone(), request))
}

pub fn add_session_method<M: PeerMethod, F>(
    router: Router,
    node: &Arc<Node>,
    handle: impl Fn(Arc<Node>, Arc<Session>, M) -> F + Copy + Send + Sync + 'static,
) -> Router
where
    F: Future<Output = LedgerResult<M::Output>> + Send + 'static,
{
    add_node_method(router, node, move |node, Addressed { target, request }| async move {
        let session = node.get_session()?;
        node.check_participation()?;
        if target != session.identity {
            // A member that was removed and added again has a new, higher ID.
            if target.cluster_id == session.identity.cluster_id && target.node_id > session.identity.node_id {
                node.restart.notify_one();
            }
            return Err(LedgerError::NoQuorum(format!("expected {target:?}, but reached {:?}", session.identity)));
        }
        handle(node, session, request).await
    })
}

pub fn add_leader_method<M: LeaderMethod>(router: Router, node: &Arc<Node>) -> Router {
    add_session_method(router, node, |node, session, request: M| request.handle(node, session))
}

#[derive(Serialize, Deserialize)]
pub struct GetStatus {
    pub caller_address: String,
}

impl Method for GetStatus {
    const NAME: &str = "ledger.get_status";
    const ENCODING: Encoding = Encoding::Named;
    type Response = LedgerResult<PeerStatus>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub address: String,
    pub executor_id: ExecutorId,
    pub configured_peers: BTreeSet<String>,
    pub values: NodeValues,
    pub is_ready: bool,
    pub recovery_message: Option<String>,
    pub available_byte_count: u64,
    pub is_disk_full: bool,
    /// The last attempt to copy the state ended for a lack of space.
    #[serde(default)]
    pub lacks_copy_space: bool,
    pub has_damaged_store: bool,
    pub is_disk_hung: bool,
    /// The members that did not answer this node's last ping.
    #[serde(default)]
    pub unreachable_addresses: BTreeSet<String>,
    pub loss: Option<Loss>,
    /// After the loss of a log, the last entry that this node can have acknowledged, if that is known.
    pub lost_log_id: Option<LogId>,
    /// The last entry that this node has applied or purged, if it has lost it since. It is committed.
    pub lost_state_log_id: Option<LogId>,
    /// While the state is missing, the end of the log, which `last_log_id` then omits.
    pub stateless_log_id: Option<LogId>,
    pub has_restored_copies: bool,
    pub holder_status: HolderStatus,
    pub cluster_id: Option<u64>,
    /// Set while the node acts as the leader.
    pub leader_identity: Option<Identity>,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub applied_log_id: Option<LogId>,
    /// `applied_log_id`, if the log is durable up to it.
    pub durable_log_id: Option<LogId>,
    /// The last `durable_log_id` of each other voter.
    pub peer_log_ids: BTreeMap<String, LogId>,
    /// The highest bound with which each voter, and this node, has restarted.
    #[serde(default)]
    pub restart_log_ids: BTreeMap<String, LogId>,
    pub membership: StoredMembership,
}

impl PeerStatus {
    /// Returns the last entry that may be committed, as far as this node can show.
    ///
    /// A non-voter can hold an uncommitted entry that no voter has. No candidate would reach it.
    pub fn get_commit_bound(&self) -> Option<LogId> {
        let is_voter = list_voter_addresses(self.membership.membership()).contains(&self.address);
        if is_voter { self.last_log_id } else { self.applied_log_id }
    }
}

impl Node {
    pub async fn call_peer<M, T>(&self, address: &str, lane: Lane, limit: Duration, request: &M) -> LedgerResult<T>
    where
        M: Method<Response = LedgerResult<T>>,
    {
        match timeout(limit, self.transport.get_channel(address, lane).call(request)).await {
            Ok(response) => response.map_err(LedgerError::from_unavailability)?,
            Err(_) => Err(LedgerError::NoQuorum(format!("coordinator {address} did not answer within {limit:?}"))),
        }
    }

    async fn attempt_leader_call<M: LeaderMethod>(
        self: &Arc<Self>,
        leader: Option<Leader>,
        request: M,
    ) -> LedgerResult<M::Output> {
        let leader = leader.ok_or(LedgerError::NotLeader)?;
        if leader.address == self.address {
            let handle = request.handle(self.clone(), self.get_session()?);
            return timeout(M::ATTEMPT_TIMEOUT, handle).await.map_err(LedgerError::from_unavailability)?;
        }
        self.call_peer(&leader.address, M::LANE, M::ATTEMPT_TIMEOUT, &Addressed { target: leader.identity, request })
            .await
    }

    /// Repeats `request` until a leader answers it. The caller sets the timeout.
    pub async fn call_leader<M: LeaderMethod>(self: &Arc<Self>, request: M) -> LedgerResult<M::Output> {
        let mut leaders = self.leader.subscribe();
        loop {
            let leader = leaders.borrow_and_update().clone();
            let attempt = async {
                match self.attempt_leader_call(leader, request.clone()).await {
                    Err(LedgerError::NoQuorum(_) | LedgerError::NotLeader) => sleep(LEADER_RETRY_INTERVAL).await,
                    result => return Some(result),
                }
                None
            };
            // A paused leader never answers, so a change of leader ends the attempt.
            tokio::select! {
                biased;
                result = attempt => if let Some(result) = result { return result },
                _ = leaders.changed() => {}
            }
        }
    }

    pub fn read_status(&self) -> LedgerResult<PeerStatus> {
        let stores = self.get_stores()?;
        let session = self.session.read().clone();
        let (last_log_id, membership) = stores.read_position().map_err(|error| self.report_storage_error(error))?;
        let is_disk_full = self.check_local_disk().is_err();
        let has_diverged = self.has_diverged.load(Ordering::Relaxed);
        let is_state_missing = has_diverged || session.is_none() && stores.is_state_missing()?;
        let mut unreachable_addresses = list_addresses(&self.get_membership());
        unreachable_addresses.retain(|address| *address != self.address && !self.peers.lock().contains_key(address));
        let withdrawal_cause = *self.withdrawal_cause.read();
        let is_ready = *self.is_ready.borrow() && withdrawal_cause.is_none();
        let applied_log_id = self.published.get_progress().applied_log_id.filter(|_| !has_diverged);
        // A guard inside the literal would be held while the later fields take their locks.
        let holder_status = self.holder_status.lock().clone();
        Ok(PeerStatus {
            address: self.address.clone(),
            executor_id: self.executor_id,
            configured_peers: self.list_configured_peers(),
            values: self.read_own_values(),
            is_ready,
            recovery_message: match session {
                None => Some(self.recovery_message.lock().clone()),
                Some(_) if self.is_disk_hung() => Some("its disk does not complete writes".into()),
                Some(_) if withdrawal_cause.is_some() || is_ready => withdrawal_cause.map(Into::into),
                Some(_) => self.check_local_disk().err().map(|error| error.to_string()),
            },
            available_byte_count: self.get_available_byte_count(),
            is_disk_full,
            lacks_copy_space: self.lacks_copy_space(),
            has_damaged_store: stores.has_damaged_store,
            is_disk_hung: self.is_disk_hung(),
            unreachable_addresses,
            loss: if is_state_missing { Some(Loss::Everything) } else { stores.get_loss() },
            lost_log_id: stores.lost_log_id.map(|log_id| last_log_id.map_or(log_id, |last| last.max(log_id))),
            lost_state_log_id: (stores.former_applied_log_id.filter(|log_id| Some(*log_id) > last_log_id))
                .max(stores.log.get_purged_log_id().filter(|_| is_state_missing))
                .filter(|_| !has_diverged),
            stateless_log_id: last_log_id.filter(|_| is_state_missing && !has_diverged),
            has_restored_copies: self.has_restored_copies.load(Ordering::Relaxed),
            holder_status,
            cluster_id: stores.get_cluster_id(),
            leader_identity: session.filter(|session| session.raft.is_leader()).map(|session| session.identity),
            vote: stores.log.get_vote(),
            // Without its state, a node does not know the membership, so its log cannot be the latest.
            last_log_id: last_log_id.filter(|_| !is_state_missing),
            applied_log_id,
            durable_log_id: applied_log_id.filter(|log_id| stores.log.is_flushed(*log_id)),
            peer_log_ids: stores.list_peer_log_ids(),
            restart_log_ids: stores.list_restart_log_ids(),
            membership,
        })
    }

    pub async fn fetch_status(&self, address: &str) -> LedgerResult<PeerStatus> {
        let request_time = tokio::time::Instant::now();
        match address == self.address {
            true => self.read_status(),
            false => self
                .call_peer(address, Lane::Control, STATUS_TIMEOUT, &GetStatus { caller_address: self.address.clone() })
                .await
                .inspect(|status| {
                    self.record_peer_values(address, status.values, request_time);
                    // A status that lists the peer as ready must also count its copies.
                    if let Some(peer) = self.peers.lock().get_mut(address) {
                        peer.holder_status.clone_from(&status.holder_status);
                    }
                }),
        }
    }

    /// Returns the status of each node that answers.
    pub async fn fetch_statuses(&self, addresses: &BTreeSet<String>) -> BTreeMap<String, PeerStatus> {
        let statuses = join_all(addresses.iter().map(|address| self.fetch_status(address))).await;
        addresses.iter().zip(statuses).filter_map(|(address, status)| Some((address.clone(), status.ok()?))).collect()
    }
}
