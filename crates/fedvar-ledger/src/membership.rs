//! Adding and removing coordinators while the cluster serves. Every step can be repeated.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fedvar_rpc::{Lane, Method, Router};
use futures::future::join_all;
use openraft::{BasicNode, ChangeMembers, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::node::{Leader, Node, Session};
use crate::peer::{LeaderMethod, PeerMethod, PeerStatus, STATUS_TIMEOUT, add_leader_method, add_node_method};
use crate::raft::{find_node_id, list_addresses, list_voter_addresses};
use crate::{Ledger, LedgerError, LedgerResult};

const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberRole {
    Voter,
    /// Serves every request and holds the state, but has no vote and receives no results.
    NonVoter,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    pub address: String,
    /// `None` for a configured peer while no membership is known.
    pub role: Option<MemberRole>,
    pub is_reachable: bool,
    pub is_ready: bool,
    /// The member has had all of its copies of segments since its start.
    pub has_restored_copies: bool,
    pub is_leader: bool,
    /// The values with which the member was started.
    pub settings: Option<crate::Settings>,
    pub last_log_index: Option<u64>,
    pub available_disk_byte_count: Option<u64>,
    /// Why the member is unreachable or does not run Raft yet.
    pub message: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
enum ChangeMember {
    /// Adds a non-voter, unless the address is a member.
    Add(String),
    SetRole(String, MemberRole),
    /// Removes a non-voter.
    Remove(String),
}

impl PeerMethod for ChangeMember {
    const NAME: &str = "ledger.change_member";
    type Output = ();
}

impl LeaderMethod for ChangeMember {
    const LANE: Lane = Lane::Control;
    const ATTEMPT_TIMEOUT: Duration = CHANGE_TIMEOUT;

    async fn handle(self, node: Arc<Node>, session: Arc<Session>) -> LedgerResult<()> {
        // A change of voters has two entries, and must not stop between them when its caller does.
        let change = async move { timeout(CHANGE_TIMEOUT, self.commit(&node, &session)).await };
        tokio::spawn(change)
            .await
            .map_err(LedgerError::from_unavailability)?
            .map_err(LedgerError::from_unavailability)?
    }
}

impl ChangeMember {
    async fn commit(self, node: &Node, session: &Session) -> LedgerResult<()> {
        let _guard = session.membership_lock.lock().await;
        // This commit makes the last membership in the log the committed one.
        let log_id = session.raft.write_blank().await.map_err(LedgerError::from_unavailability)?.log_id;
        let stored = session.stores.read_position()?.1;
        let membership = stored.membership();
        let (Self::Add(address) | Self::SetRole(address, _) | Self::Remove(address)) = &self;
        let change = match (&self, find_node_id(membership, address)) {
            // An ID is never reused, and a later one is higher.
            (Self::Add(_), None) => {
                // The handshake refuses a node of another release or cluster.
                node.fetch_status(address).await?;
                let node_id = (log_id.leader_id.term << 40) + log_id.index;
                ChangeMembers::AddNodes([(node_id, BasicNode::new(address))].into())
            }
            (Self::Add(_), Some(_)) | (Self::Remove(_), None) => return Ok(()),
            (Self::SetRole(..), None) => return Err(refuse(format!("coordinator {address} is not a member"))),
            (Self::Remove(_), Some(node_id)) => ChangeMembers::RemoveNodes([node_id].into()),
            (Self::SetRole(_, MemberRole::Voter), Some(node_id)) => ChangeMembers::AddVoterIds([node_id].into()),
            (Self::SetRole(_, MemberRole::NonVoter), Some(node_id)) => {
                let mut voters = list_voter_addresses(membership);
                voters.remove(address);
                let statuses = node.fetch_statuses(&voters).await;
                let ready_count = statuses.values().filter(|peer| peer.is_ready).count();
                if ready_count <= voters.len() / 2 {
                    let voter_count = voters.len();
                    return Err(refuse(format!(
                        "without {address}, {ready_count} of {voter_count} voters would be ready"
                    )));
                }
                let is_outdated =
                    |peer: &&PeerStatus| peer.configured_peers.contains(address) && lists_minority(peer, &voters);
                if let Some(PeerStatus { address: member, .. }) = statuses.values().find(is_outdated) {
                    let list = Vec::from_iter(voters).join(",");
                    return Err(refuse(format!(
                        "without {address}, the --peers of coordinator {member} would list a minority of the voters; \
                         restart it with --peers {list} first. If {address} is down, the cluster may not serve from that \
                         restart until you run `fedvar admin coordinator declare-lost {address}`"
                    )));
                }
                if node_id == session.identity.node_id {
                    node.transfer_leadership().await;
                    return Err(LedgerError::NotLeader);
                }
                ChangeMembers::RemoveVoters([node_id].into())
            }
        };
        session.raft.change_membership(change, true).await.map(drop).map_err(LedgerError::from_unavailability)
    }
}

#[derive(Serialize, Deserialize)]
enum MemberRequest {
    /// Lets the receiver's restart rule treat this member as an empty one.
    DeclareLost(String),
}

impl Method for MemberRequest {
    const NAME: &str = "ledger.member";
    type Response = LedgerResult<()>;
}

pub fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    add_node_method(add_leader_method::<ChangeMember>(router, node), node, |node, request| async move {
        match request {
            MemberRequest::DeclareLost(address) => {
                node.lost_addresses.lock().extend(node.get_session().is_err().then_some(address));
                Ok(())
            }
        }
    })
}

fn refuse(message: String) -> LedgerError {
    LedgerError::InvalidRequest(message)
}

/// The nodes of one `--peers` create a cluster if they are all empty. The other voters must then have no quorum.
fn lists_minority(status: &PeerStatus, voters: &BTreeSet<String>) -> bool {
    let peers = &status.configured_peers;
    peers.contains(&status.address) && 2 * peers.intersection(voters).count() < voters.len()
}

impl Node {
    /// If this node leads, makes the most advanced voter the leader. Times out after `TRANSFER_TIMEOUT`.
    pub async fn transfer_leadership(&self) {
        let transfer = async {
            let session = self.get_session().ok().filter(|session| session.raft.is_leader())?;
            let membership = self.get_membership();
            let voters = list_voter_addresses(&membership);
            let peers = self.peers.lock().clone().into_iter();
            let candidates = peers.filter(|(address, peer)| peer.is_ready && voters.contains(address));
            let (address, _) = candidates.max_by_key(|(_, peer)| peer.last_log_id)?;
            session.raft.trigger().transfer_leader(find_node_id(&membership, &address)?).await.ok()?;
            let has_moved =
                |leader: &Option<Leader>| leader.as_ref().is_some_and(|leader| leader.address != self.address);
            self.leader.subscribe().wait_for(has_moved).await.ok().map(drop)
        };
        let _ = timeout(TRANSFER_TIMEOUT, transfer).await;
    }

    async fn change_member(self: &Arc<Self>, change: ChangeMember) -> LedgerResult<()> {
        timeout(CHANGE_TIMEOUT, self.call_leader(change)).await.unwrap_or_else(|_| Err(self.create_no_quorum_error()))
    }

    /// Returns the addresses of the members, and of the configured peers if no membership is stored.
    fn list_known_members(&self) -> (BTreeSet<String>, Option<PeerStatus>) {
        let status = self.read_status().ok();
        let addresses = status.as_ref().map(|status| list_addresses(status.membership.membership()));
        (addresses.filter(|addresses| !addresses.is_empty()).unwrap_or_else(|| self.list_configured_peers()), status)
    }

    async fn check_new_member(&self, address: &str, role: MemberRole) -> LedgerResult<()> {
        let status = self.fetch_status(address).await;
        let status = status.map_err(|error| refuse(format!("coordinator {address} must be running: {error}")))?;
        if status.address != address {
            return Err(refuse(format!("the coordinator at {address} has the RPC address {}", status.address)));
        }
        if status.last_log_id.is_some() && status.cluster_id != Some(self.get_session()?.identity.cluster_id) {
            return Err(refuse(format!(
                "coordinator {address} holds another or an unknown cluster; empty it and set its --peers"
            )));
        }
        let membership = self.get_membership();
        let (mut members, mut voters) = (list_addresses(&membership), list_voter_addresses(&membership));
        members.insert(address.into());
        let is_new_voter = role == MemberRole::Voter && voters.insert(address.into());
        for (member, status) in self.fetch_statuses(&members).await {
            let lists_only_itself = member != address && status.configured_peers.iter().eq([&member]);
            if lists_only_itself || is_new_voter && lists_minority(&status, &voters) {
                let list = Vec::from_iter(members).join(",");
                return Err(refuse(format!("restart coordinator {member} with --peers {list} first")));
            }
        }
        Ok(())
    }
}

impl Ledger {
    /// Asks every member for its status. Needs no quorum.
    pub async fn list_members(&self) -> Vec<MemberStatus> {
        let (mut addresses, own_status) = self.node.list_known_members();
        let mut membership = own_status.map(|status| status.membership.membership().clone()).unwrap_or_default();
        // A removed node does not learn of its removal through Raft.
        let mut statuses = join_all(addresses.iter().map(|address| self.node.fetch_status(address))).await;
        let ready_peers = statuses.iter().flatten().filter(|peer| peer.is_ready);
        if let Some(latest) = ready_peers.map(|peer| &peer.membership).max_by_key(|membership| *membership.log_id())
            && *latest.membership() != membership
        {
            membership = latest.membership().clone();
            addresses = list_addresses(&membership);
            statuses = join_all(addresses.iter().map(|address| self.node.fetch_status(address))).await;
        }
        let voters = list_voter_addresses(&membership);
        let describe = |(address, status): (String, LedgerResult<PeerStatus>)| {
            let peer = status.as_ref().ok();
            let role = if voters.contains(&address) { MemberRole::Voter } else { MemberRole::NonVoter };
            MemberStatus {
                role: find_node_id(&membership, &address).map(|_| role),
                address,
                is_reachable: peer.is_some(),
                is_ready: peer.is_some_and(|peer| peer.is_ready),
                has_restored_copies: peer.is_some_and(|peer| peer.has_restored_copies),
                settings: peer.map(|peer| peer.values.settings),
                is_leader: peer.is_some_and(|peer| peer.is_ready && peer.leader_identity.is_some()),
                last_log_index: peer.and_then(|peer| peer.last_log_id.index()),
                available_disk_byte_count: peer.map(|peer| peer.available_byte_count),
                message: match status {
                    Ok(peer) => peer.recovery_message.or(peer.holder_status.wal_wait_cause),
                    Err(LedgerError::NoQuorum(message)) => Some(message),
                    Err(error) => Some(error.to_string()),
                },
            }
        };
        addresses.into_iter().zip(statuses).map(describe).collect()
    }

    /// Fails unless `address` is a voter, or is in the `--peers` of every reachable member.
    ///
    /// Members that lose their disks create a second cluster unless they ask a voter that has the log. They create none
    /// while their lists differ, so an unreachable member does not matter.
    pub async fn check_listed_in_peers(&self, address: &str) -> LedgerResult<()> {
        let membership = self.node.get_membership();
        let (mut members, mut voters) = (list_addresses(&membership), list_voter_addresses(&membership));
        if !voters.insert(address.into()) {
            return Ok(());
        }
        members.remove(address);
        let mut statuses = self.node.fetch_statuses(&members).await;
        let missing_voters = voters.iter().filter(|voter| *voter != address && !statuses.contains_key(*voter));
        let missing_voters = Vec::from_iter(missing_voters.cloned()).join(", ");
        statuses.retain(|_, status| !status.configured_peers.contains(address));
        if statuses.is_empty() {
            return Ok(());
        }
        if !missing_voters.is_empty() {
            return Err(refuse(format!(
                "the members must list {address} in --peers, and a restart can stop the cluster while a voter is down; \
                 first start {missing_voters}, or use `fedvar admin coordinator replace`"
            )));
        }
        let (members, list) = (Vec::from_iter(statuses.into_keys()).join(", "), Vec::from_iter(voters).join(","));
        Err(refuse(format!("first restart these coordinators with --peers {list}, one at a time: {members}")))
    }

    /// Adds the running coordinator at `address`, or changes its role. Returns when it has caught up.
    pub async fn add_member(&self, address: &str, role: MemberRole) -> LedgerResult<()> {
        let node = &self.node;
        node.pass_barrier().await?;
        node.check_new_member(address, role).await?;
        node.change_member(ChangeMember::Add(address.into())).await?;
        let mut answer_time = Instant::now();
        loop {
            match node.fetch_status(address).await {
                Ok(status) if status.is_ready => break,
                Ok(_) => answer_time = Instant::now(),
                Err(error) if answer_time.elapsed() > CHANGE_TIMEOUT => return Err(error),
                Err(_) => {}
            }
            sleep(POLL_INTERVAL).await;
        }
        self.set_role(address, role).await
    }

    async fn set_role(&self, address: &str, role: MemberRole) -> LedgerResult<()> {
        self.node.pass_barrier().await?;
        if role == MemberRole::NonVoter && !list_voter_addresses(&self.node.get_membership()).contains(address) {
            return Ok(());
        }
        self.node.change_member(ChangeMember::SetRole(address.into(), role)).await
    }

    /// Takes the vote of a member, which may be down. Has no effect on a former member.
    pub async fn demote_member(&self, address: &str) -> LedgerResult<()> {
        self.node.pass_barrier().await?;
        let is_known = self.node.published.get_registry().known_addresses.contains(address);
        if !is_known && find_node_id(&self.node.get_membership(), address).is_none() {
            return Err(refuse(format!("coordinator {address} is not a member")));
        }
        self.set_role(address, MemberRole::NonVoter).await
    }

    /// Removes a member, which may be down. Its address can be added again later.
    pub async fn remove_member(&self, address: &str) -> LedgerResult<()> {
        self.demote_member(address).await?;
        self.node.change_member(ChangeMember::Remove(address.into())).await
    }

    /// Returns the members that were declared lost while this node had no quorum, and that have not answered since.
    pub fn list_unrecorded_lost_members(&self) -> BTreeSet<String> {
        let mut addresses = self.node.unrecorded_lost_addresses.lock();
        addresses.retain(|address| !self.node.peers.lock().contains_key(address));
        addresses.clone()
    }

    pub fn forget_lost_member(&self, address: &str) {
        self.node.unrecorded_lost_addresses.lock().remove(address);
    }

    /// Lets restarted members go on without the member at `address`, and waits for a quorum.
    ///
    /// The operator asserts that the member is gone for good. If another member's disk is an older
    /// copy, writes that only those two held are lost.
    pub async fn declare_member_lost(&self, address: &str) -> LedgerResult<()> {
        let node = &self.node;
        let (addresses, status) = node.list_known_members();
        if !addresses.contains(address) {
            // A node without a membership cannot tell, so the client must try another one.
            if status.is_none_or(|status| status.membership.log_id().is_none()) {
                return Err(node.create_no_quorum_error());
            }
            return Err(refuse(format!("coordinator {address} is not a member")));
        }
        let statuses = node.fetch_statuses(&addresses).await;
        if statuses.contains_key(address) {
            return Err(refuse(format!("coordinator {address} is running, so it is not lost")));
        }
        let request = MemberRequest::DeclareLost(address.into());
        for member in statuses.keys() {
            node.call_peer(member, Lane::Control, STATUS_TIMEOUT, &request).await?;
        }
        let members = statuses.into_keys().collect();
        let wait = async {
            while node.fetch_statuses(&members).await.values().filter(|peer| peer.is_ready).count() < members.len() {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(CHANGE_TIMEOUT, wait).await.map_err(|_| node.create_no_quorum_error())
    }
}
