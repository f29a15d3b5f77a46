//! Withdraws a node that cannot serve, if the other voters can go on without it.
//!
//! Heartbeats need no disk, no incoming connection and no large message, so such a leader would keep its term.
//! A withdrawn node sends and accepts no Raft message, which the others handle as a partition.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::node::Node;
use crate::peer::PeerStatus;
use crate::raft::is_quorum;
use crate::raft::snapshot::PAGE_TIMEOUT;
use crate::{Ledger, LedgerError, LedgerResult};

/// Intervals are counted, not timed, so that a pause of this process withdraws nothing.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The peers' reports are outdated for up to a second after a restart or a partition.
const MAX_UNREACHABLE_INTERVAL_COUNT: u32 = 10;
/// A leader commits the ledger clock every second.
const MAX_STALLED_INTERVAL_COUNT: u32 = 75;

impl Node {
    /// Fails while this node is withdrawn.
    pub fn check_participation(&self) -> LedgerResult<()> {
        match *self.withdrawal_cause.read() {
            Some(cause) => Err(LedgerError::NoQuorum(format!("coordinator {} has withdrawn: {cause}", self.address))),
            None => Ok(()),
        }
    }

    /// Returns whether the reachable peers that match `predicate` are a quorum without this node.
    fn has_peer_quorum(&self, predicate: impl Fn(&PeerStatus) -> bool) -> bool {
        let (membership, peers) = (self.get_membership(), self.peers.lock());
        let matching_peers = peers.iter().filter(|(_, peer)| predicate(peer));
        is_quorum(&membership, &matching_peers.map(|(address, _)| address.clone()).collect())
    }

    /// Returns whether this node leads, and no peer reports a later term. Raft does not tell a withdrawn leader of one.
    fn is_latest_leader(&self) -> bool {
        let Some(term) = *self.leadership.borrow() else { return false };
        self.peers.lock().values().filter_map(|peer| peer.vote).all(|vote| vote.leader_id.term <= term)
    }
}

impl Ledger {
    /// Returns whether this node reaches a peer, and none of those that it reaches can call it.
    pub fn is_unreachable(&self) -> bool {
        let peers = self.node.peers.lock();
        !peers.is_empty() && peers.values().all(|peer| peer.unreachable_addresses.contains(&self.node.address))
    }
}

pub async fn run_withdrawal_monitor(node: Arc<Node>) {
    let (mut unreachable_count, mut stalled_count, mut applied_log_id) = (0, 0, None);
    loop {
        sleep(CHECK_INTERVAL).await;
        // If the other disks hang too, an election would not help.
        let is_dispensable = node.has_peer_quorum(|peer| !peer.is_disk_hung);
        let is_unreachable = node.has_peer_quorum(|peer| peer.unreachable_addresses.contains(&node.address));
        unreachable_count = if is_unreachable { unreachable_count + 1 } else { 0 };
        let previous_log_id = std::mem::replace(&mut applied_log_id, node.published.get_progress().applied_log_id);
        // A quorum may need the follower that receives the snapshot.
        let is_stalled = previous_log_id == applied_log_id
            && !node.has_sent_snapshot_page(PAGE_TIMEOUT)
            && node.is_latest_leader()
            && node.has_peer_quorum(|peer| peer.recovery_message.is_none());
        // The count wraps, so that the node returns if the others elect nobody. They may need its log.
        stalled_count = if is_stalled { (stalled_count + 1) % (2 * MAX_STALLED_INTERVAL_COUNT) } else { 0 };
        let cause = if node.is_disk_hung() && is_dispensable {
            Some("its disk hangs")
        } else if unreachable_count > MAX_UNREACHABLE_INTERVAL_COUNT {
            Some("the other voters cannot reach its RPC address")
        } else if stalled_count > MAX_STALLED_INTERVAL_COUNT {
            Some("it leads, but its log entries do not commit")
        } else {
            None
        };
        if std::mem::replace(&mut *node.withdrawal_cause.write(), cause) != cause {
            tracing::warn!(is_withdrawn = cause.is_some(), cause, "the ledger's participation changed");
        }
    }
}
