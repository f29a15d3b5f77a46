//! The restart rule.
//!
//! A node cannot tell that its disk is an older copy, so it trusts neither its vote nor its log.
//! Before it runs Raft, it learns bounds on what it may have promised, in one of two ways:
//!
//! - Every voter reports its vote and log. A promise was made to a candidate or leader, which
//!   still has it, so the highest vote and the highest log are such bounds.
//! - A leader commits a new entry without this node. That entry is above everything that this node
//!   acknowledged, and a candidate that this node voted for earlier lacks it and cannot win.
//!
//! The node then rejects lower votes, votes only for logs that reach the bound, and campaigns
//! only when its own log does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fedvar_rpc::Lane;
use openraft::vote::leader_id_adv::LeaderId;
use openraft::{BasicNode, EntryPayload};
use serde::{Deserialize, Serialize};

use crate::disk::create_metadata_write;
use crate::node::{Identity, Node, Session};
use crate::peer::{Addressed, LeaderMethod, PeerMethod, PeerStatus};
use crate::raft::{
    Entry, LogId, Membership, Vote, find_node_id, list_addresses, list_voter_addresses, list_voter_sets,
};
use crate::repair::local::Loss;
use crate::repair::salvage::rebuild_log;
use crate::restart_record::record_restart;
use crate::stores::{ADDRESS_KEY, Stores};
use crate::{LedgerError, LedgerResult};

/// A node listens this long before it creates a cluster. A running member of an earlier one calls every 200 ms.
const BOOTSTRAP_DELAY: Duration = Duration::from_millis(600);

/// Bounds on the promises that a node made before its start.
#[derive(Clone, Serialize, Deserialize)]
pub struct RestartPoint {
    pub cluster_id: u64,
    pub vote: Option<Vote>,
    pub log_id: Option<LogId>,
    pub membership: Membership,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CommitRestartPoint;

impl PeerMethod for CommitRestartPoint {
    const NAME: &str = "ledger.commit_restart_point";
    type Output = RestartPoint;
}

impl LeaderMethod for CommitRestartPoint {
    const LANE: Lane = Lane::Control;
    const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

    async fn handle(self, _: Arc<Node>, session: Arc<Session>) -> LedgerResult<RestartPoint> {
        let log_id = session.raft.write_blank().await.map_err(LedgerError::from_unavailability)?.log_id;
        Ok(RestartPoint {
            cluster_id: session.identity.cluster_id,
            vote: Some(Vote::new_committed(log_id.leader_id.term, log_id.leader_id.node_id)),
            log_id: Some(log_id),
            membership: session.stores.read_position()?.1.membership().clone(),
        })
    }
}

/// The statuses of the configured peers and of every member that any of them knows.
pub struct Survey {
    statuses: BTreeMap<String, PeerStatus>,
}

impl Survey {
    pub async fn collect(node: &Node) -> LedgerResult<Self> {
        let (peers, callers) = (node.list_configured_peers(), node.caller_addresses.lock().clone());
        let survey = Self::collect_from(node, &peers).await?;
        if survey.find_latest_status().is_some() || callers.is_subset(&peers) {
            return Ok(survey);
        }
        // Every configured peer is empty, but members that were added later may have the log.
        let wider_survey = Self::collect_from(node, &(&peers | &callers)).await?;
        let lists_node = |status: &PeerStatus| find_node_id(status.membership.membership(), &node.address).is_some();
        Ok(if wider_survey.find_latest_status().is_some_and(lists_node) { wider_survey } else { survey })
    }

    async fn collect_from(node: &Node, peers: &BTreeSet<String>) -> LedgerResult<Self> {
        let own_status = node.read_status()?;
        let own_cluster_id = own_status.cluster_id.filter(|_| own_status.last_log_id.is_some());
        let mut addresses = peers | &list_addresses(own_status.membership.membership());
        addresses.insert(node.address.clone());
        let (mut statuses, mut asked_addresses) = (BTreeMap::new(), BTreeSet::new());
        while addresses != asked_addresses {
            statuses.extend(node.fetch_statuses(&(&addresses - &asked_addresses)).await);
            asked_addresses = addresses.clone();
            addresses.extend(statuses.values().flat_map(|status| list_addresses(status.membership.membership())));
        }
        let used_statuses = statuses.values().filter(|status| status.last_log_id.is_some());
        let cluster_ids: BTreeSet<_> = used_statuses.filter_map(|status| status.cluster_id).collect();
        if own_cluster_id.is_none() && cluster_ids.len() > 1 {
            return Err(LedgerError::NoQuorum("its peers belong to different clusters".into()));
        }
        // A node of another cluster counts as silent.
        statuses.retain(|_, status| {
            status.last_log_id.is_none()
                || own_cluster_id.zip(status.cluster_id).is_none_or(|(own_id, id)| own_id == id)
        });
        Ok(Self { statuses })
    }

    fn find_latest_status(&self) -> Option<&PeerStatus> {
        self.statuses.values().filter(|status| status.last_log_id.is_some()).max_by_key(|status| status.last_log_id)
    }

    /// A node that has lost its log can have lost the ID too.
    fn find_cluster_id(&self) -> Option<u64> {
        self.statuses.values().filter(|status| status.last_log_id.is_some()).find_map(|status| status.cluster_id)
    }

    /// Lists the members whose state or log reaches the start of the log in `stores`, with the latest state first.
    pub fn list_state_holders(&self, stores: &Stores) -> Vec<String> {
        let is_holder = |status: &&PeerStatus| {
            status.cluster_id == stores.get_cluster_id() && status.last_log_id >= stores.log.get_purged_log_id()
        };
        let mut holders = Vec::from_iter(self.statuses.values().filter(is_holder));
        holders.sort_by_key(|status| Reverse(status.applied_log_id));
        holders.into_iter().map(|status| status.address.clone()).collect()
    }

    /// Returns whether `status` is from before a term in which its node has led, so that its disk is an older copy.
    fn is_older_copy(&self, membership: &Membership, status: &PeerStatus) -> bool {
        let (node_id, last_candidacy) =
            (find_node_id(membership, &status.address), status.vote.map(|vote| vote.leader_id));
        let others = self.statuses.values().filter(|other| other.cluster_id == status.cluster_id);
        let mut log_ids = others.flat_map(|other| [other.last_log_id, other.lost_log_id]).flatten();
        log_ids.any(|log_id| Some(log_id.leader_id.node_id) == node_id && Some(log_id.leader_id) > last_candidacy)
    }

    /// Returns whether another node has seen a later durable entry or a later restart at the node of `status`.
    fn has_gone_back(&self, status: &PeerStatus) -> bool {
        let get_restart_log_id = |witness: &PeerStatus| witness.restart_log_ids.get(&status.address).copied();
        let has_seen_more = |witness: &PeerStatus| {
            let restart_log_id = get_restart_log_id(witness);
            witness.peer_log_ids.get(&status.address).copied() > status.last_log_id
                || restart_log_id > get_restart_log_id(status) && restart_log_id >= status.last_log_id
        };
        self.statuses.values().filter(|other| other.cluster_id == status.cluster_id).any(has_seen_more)
    }

    /// Records the restart of `node` at `point`, unless it has a loss, or that would replace the evidence of one.
    async fn record_restart(&self, node: &Node, stores: &Stores, point: &RestartPoint) -> LedgerResult<()> {
        let voters = list_voter_addresses(&point.membership);
        let is_intact = |status: &PeerStatus| status.loss.is_none() && !self.has_gone_back(status);
        let is_required = voters.contains(&node.address) && self.statuses.get(&node.address).is_some_and(is_intact);
        let Some(log_id) = point.log_id.filter(|log_id| is_required && log_id.index > 0) else { return Ok(()) };
        let answering_voters = Vec::from_iter(voters.iter().filter(|address| self.statuses.contains_key(*address)));
        record_restart(node, stores, point.cluster_id, log_id, &answering_voters).await
    }

    /// Fails if a majority may have acknowledged an entry after `log_id`, the last one that is left.
    ///
    /// While every voter with a loss still has its state, that of the acknowledging leader holds each such write.
    fn check_losses(&self, membership: &Membership, log_id: Option<LogId>) -> LedgerResult<()> {
        // Without a loss, the directories can be copies that an operator took in turn, and has restored on purpose.
        let has_loss = |address| self.statuses.get(address).is_none_or(|status: &PeerStatus| status.loss.is_some());
        let voters = list_voter_addresses(membership);
        let is_any_lost = voters.iter().any(has_loss);
        let is_older = |status| self.is_older_copy(membership, status) || is_any_lost && self.has_gone_back(status);
        let get_loss = |address: &String| match self.statuses.get(address) {
            Some(status) if status.loss.is_some() || !is_older(status) => status.loss,
            _ => Some(Loss::Everything),
        };
        let can_be_ahead = |address: &String| match self.statuses.get(address).and_then(|status| status.lost_log_id) {
            Some(lost_log_id) => Some(lost_log_id) > log_id,
            // A new cluster's first entry is on its creator only.
            None => log_id.is_none_or(|log_id| log_id.index > 0),
        };
        let mut addresses = voters.clone();
        let has_lost_state = addresses.iter().any(|address| get_loss(address) == Some(Loss::Everything));
        addresses.retain(|address| get_loss(address).is_some() && can_be_ahead(address));
        // A joint membership may be uncommitted, and then one of its majorities was enough.
        let is_majority = |voters: &BTreeSet<String>| voters.intersection(&addresses).count() > voters.len() / 2;
        if list_voter_sets(membership).iter().any(is_majority) && (has_lost_state || self.find_cluster_id().is_none()) {
            return Err(LedgerError::NoQuorum(format!(
                "a majority of the voters is damaged or empty, and may have acknowledged writes that the others lack: \
                 {addresses:?}; restore their directories, or run `fedvar coordinator --force-new-cluster` on the \
                 best survivor"
            )));
        }
        Ok(())
    }

    /// Fails if a lost state had entries after `log_id`. Another voter then runs on an older disk, which it cannot detect.
    fn check_lost_states(&self, log_id: Option<LogId>) -> LedgerResult<()> {
        let cluster_id = self.find_cluster_id();
        let was_ahead = |status: &&PeerStatus| status.cluster_id == cluster_id && status.lost_state_log_id > log_id;
        let Some(PeerStatus { address, .. }) = self.statuses.values().find(was_ahead) else { return Ok(()) };
        Err(LedgerError::NoQuorum(format!(
            "the damaged state of {address} had acknowledged writes that no other member has; restore its directory \
             or the newest one of another voter, or run `fedvar coordinator --force-new-cluster` on the best survivor"
        )))
    }

    /// Fails while a voter that copies a state has entries after `log_id`. A voter on an older disk may have lost them.
    fn check_stateless_logs(&self, voters: &BTreeSet<String>, log_id: Option<LogId>) -> LedgerResult<()> {
        let cluster_id = self.find_cluster_id();
        let is_ahead = |status: &&PeerStatus| status.cluster_id == cluster_id && status.stateless_log_id > log_id;
        match voters.iter().filter_map(|address| self.statuses.get(address)).find(is_ahead) {
            Some(PeerStatus { address, .. }) => {
                Err(LedgerError::NoQuorum(format!("{address} has the latest log, and is replacing its damaged state")))
            }
            None => Ok(()),
        }
    }

    /// Fails until each voter of a new cluster knows that it has lost nothing. Until then it counts as empty.
    fn check_founders(&self, node: &Node, membership: &Membership) -> LedgerResult<()> {
        let is_empty = |address: &String| self.statuses.get(address).is_some_and(|status| status.loss.is_some());
        let mut addresses = list_voter_addresses(membership);
        addresses.retain(|address| *address != node.address && is_empty(address));
        match addresses.is_empty() {
            true => Ok(()),
            false => Err(LedgerError::NoQuorum(format!("it has created the cluster, and waits for {addresses:?}"))),
        }
    }

    fn find_commit_bound(&self) -> Option<LogId> {
        self.statuses.values().filter_map(PeerStatus::get_commit_bound).max()
    }

    /// Lists the members with a loss, if every voter has answered and no remaining log is known to be complete.
    fn list_salvage_sources(&self, node: &Node) -> Vec<&PeerStatus> {
        let is_required = match self.find_latest_status().map(|status| status.membership.membership()) {
            Some(membership) => {
                let log_id = self.find_commit_bound();
                self.list_silent(node, &list_voter_addresses(membership)).is_empty()
                    && self.check_losses(membership, log_id).and(self.check_lost_states(log_id)).is_err()
            }
            None => self.list_silent(node, &node.list_configured_peers()).is_empty(),
        };
        self.statuses.values().filter(|status| is_required && status.loss.is_some()).collect()
    }

    fn list_silent(&self, node: &Node, addresses: &BTreeSet<String>) -> Vec<String> {
        let lost_addresses = node.lost_addresses.lock();
        let is_silent = |address: &&String| !self.statuses.contains_key(*address) && !lost_addresses.contains(*address);
        addresses.iter().filter(is_silent).cloned().collect()
    }

    /// Returns whether every configured peer has answered and none has a log of `cluster_id`.
    pub fn is_cluster_gone(&self, node: &Node, cluster_id: u64) -> bool {
        self.list_silent(node, &node.list_configured_peers()).is_empty() && self.find_cluster_id() != Some(cluster_id)
    }

    /// Returns the highest vote and log, if every voter has answered.
    pub fn compare_members(&self, node: &Node) -> LedgerResult<RestartPoint> {
        let latest = self.find_latest_status().ok_or_else(|| LedgerError::NoQuorum("no member has a log".into()))?;
        let membership = latest.membership.membership();
        let voters = list_voter_addresses(membership);
        let silent = self.list_silent(node, &voters);
        if !silent.is_empty() {
            return Err(LedgerError::NoQuorum(format!(
                "it needs a leader with a quorum, or an answer from {silent:?}"
            )));
        }
        // The disk of a sole voter may be a copy from before the cluster grew.
        let silent_peers = self.list_silent(node, &node.list_configured_peers());
        if voters.len() == 1 && !silent_peers.is_empty() {
            return Err(LedgerError::NoQuorum(format!(
                "the cluster has one voter, whose directory may be an older copy, so it needs an answer from \
                 {silent_peers:?}; start them, or remove them from --peers if they are not voters"
            )));
        }
        let log_id = self.find_commit_bound();
        self.check_losses(membership, log_id)?;
        self.check_lost_states(log_id)?;
        self.check_stateless_logs(&voters, log_id)?;
        let votes = self.statuses.values().filter_map(|status| status.vote);
        Ok(RestartPoint {
            cluster_id: self
                .find_cluster_id()
                .ok_or_else(|| LedgerError::NoQuorum("the latest log has no cluster ID".into()))?,
            vote: votes.reduce(|highest, vote| if vote > highest { vote } else { highest }),
            log_id,
            membership: membership.clone(),
        })
    }

    async fn ask_leader(&self, node: &Node) -> Option<RestartPoint> {
        let leaders =
            self.statuses.iter().filter_map(|(address, status)| Some((address, status.leader_identity?, status.vote?)));
        let (address, target, _) = leaders.max_by_key(|(_, _, vote)| vote.leader_id)?;
        let request = Addressed { target, request: CommitRestartPoint };
        node.call_peer(address, CommitRestartPoint::LANE, CommitRestartPoint::ATTEMPT_TIMEOUT, &request).await.ok()
    }

    /// Creates the cluster if this node is the first configured peer and all of them are empty.
    async fn bootstrap_cluster(&self, node: &Node, stores: &Stores) -> LedgerResult<()> {
        let peers = node.list_configured_peers();
        let silent: Vec<_> = peers.iter().filter(|address| !self.statuses.contains_key(*address)).collect();
        let reason = if !silent.is_empty() {
            format!("it has no log, and needs an answer from {silent:?}")
        } else if let Some((address, _)) = self.statuses.iter().find(|(_, status)| status.has_damaged_store) {
            format!("no member has a log, and the data directory of {address} is damaged; restore it or empty it")
        } else if let Some((address, _)) = self.statuses.iter().find(|(_, status)| status.configured_peers != peers) {
            format!("no member has a log, and the --peers of {address} differ from {peers:?}")
        } else if peers.first() != Some(&node.address) {
            format!("the first of {peers:?} has not created the cluster yet")
        } else if peers.len() > 1 && node.start_time.elapsed() < BOOTSTRAP_DELAY {
            "it listens for members of an earlier cluster".into()
        } else if peers.len() > 1 && node.transport.get_local_node().has_caller_in_cluster() {
            "no member has a log, and a worker or a coordinator of an earlier cluster calls it; correct --peers and \
             start the surviving coordinators, or stop every node of that cluster to create a new one"
                .into()
        } else {
            let nodes: BTreeMap<_, _> = (1..).zip(peers.into_iter().map(BasicNode::new)).collect();
            let membership =
                Membership::new(vec![nodes.keys().copied().collect()], nodes).expect("every voter is a node");
            let log_id = LogId::new(LeaderId { term: 0, node_id: 0 }, 0);
            tracing::info!(%membership, "creating a cluster");
            let first_entry = Entry { log_id, payload: EntryPayload::Membership(membership) };
            return Ok(stores.save_cluster_id(node.draw_random(), Some(first_entry)).await?);
        };
        Err(LedgerError::NoQuorum(reason))
    }
}

/// Makes one attempt at the restart rule. On success the stored vote is at the bound.
pub async fn find_restart_point(node: &Arc<Node>, stores: &Stores) -> LedgerResult<(Identity, RestartPoint)> {
    let mut survey = Survey::collect(node).await?;
    node.check_divergence(&survey.statuses).await?;
    // The next survey includes a rebuilt log.
    rebuild_log(node, stores, survey.list_salvage_sources(node)).await?;
    if survey.find_latest_status().is_none() {
        survey.bootstrap_cluster(node, stores).await?;
        survey = Survey::collect(node).await?;
    }
    let point = match survey.compare_members(node) {
        Ok(point) => point,
        Err(error) => survey.ask_leader(node).await.ok_or(error)?,
    };
    let node_id = find_node_id(&point.membership, &node.address).ok_or_else(|| {
        LedgerError::NoQuorum(format!("it is not a member; run `fedvar admin coordinator add {}`", node.address))
    })?;
    stores.save_cluster_id(point.cluster_id, None).await?;
    stores.raise_vote(point.vote).await?;
    if point.log_id.is_none_or(|log_id| log_id.index == 0) {
        stores.mark_complete().await?;
        if stores.log.get_last_log_id().is_some() {
            survey.check_founders(node, &point.membership)?;
        }
    }
    survey.record_restart(node, stores, &point).await?;
    stores.log.write_batch(vec![create_metadata_write(ADDRESS_KEY, &node.address)]).await?;
    Ok((Identity { cluster_id: point.cluster_id, node_id }, point))
}
