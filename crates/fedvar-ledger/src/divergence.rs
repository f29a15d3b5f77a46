//! Detects a directory from before the cluster grew, which has since committed entries as the only voter.
//!
//! Raft cannot undo those entries. They can have the IDs of other entries, or a term that excludes the intact voters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fedvar_protocol::Digest;
use fedvar_rpc::{Lane, Method, Router};
use openraft::RaftLogReader;
use serde::{Deserialize, Serialize};

use crate::disk::encode_value;
use crate::node::Node;
use crate::peer::{PeerStatus, STATUS_TIMEOUT, add_node_method};
use crate::raft::{LogId, list_voter_addresses, list_voter_sets};
use crate::{LedgerError, LedgerResult};

/// Only blank entries can be equal in two histories.
const COMPARED_ENTRY_COUNT: u64 = 16;

/// Asks for the digests of the entries that end at an index, by index. Purged entries are omitted.
#[derive(Serialize, Deserialize)]
struct HashEntries(u64);

impl Method for HashEntries {
    const NAME: &str = "ledger.hash_entries";
    type Response = LedgerResult<BTreeMap<u64, Digest>>;
}

pub fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    add_node_method(router, node, |node, HashEntries(last_index)| async move { node.hash_entries(last_index).await })
}

/// Returns the ID of the membership of `peer`, if `own` is its own only voter and has committed a growth since.
fn find_growth(own: &PeerStatus, peer: &PeerStatus) -> Option<LogId> {
    let is_sole_voter = list_voter_addresses(own.membership.membership()).iter().eq([&own.address]);
    // A membership without the set of one voter follows the commit of a joint one.
    let has_grown = list_voter_sets(peer.membership.membership()).iter().all(|voters| voters.len() > 1);
    let log_id = *peer.membership.log_id();
    log_id.filter(|_| {
        is_sole_voter && has_grown && peer.cluster_id == own.cluster_id && *own.membership.log_id() < log_id
    })
}

impl Node {
    async fn hash_entries(&self, last_index: u64) -> LedgerResult<BTreeMap<u64, Digest>> {
        let indexes = last_index.saturating_sub(COMPARED_ENTRY_COUNT - 1)..=last_index;
        let entries = self.get_stores()?.log.clone().try_get_log_entries(indexes).await?;
        Ok(entries.iter().map(|entry| (entry.log_id.index, blake3::hash(&encode_value(entry)).into())).collect())
    }

    /// A log that is purged beyond `last_index` sends a snapshot, which
    /// replaces this node's state.
    async fn has_other_entry_than(&self, address: &str, last_index: u64) -> LedgerResult<bool> {
        let digests = self.call_peer(address, Lane::Control, STATUS_TIMEOUT, &HashEntries(last_index)).await;
        let (digests, own_digests) = (digests.unwrap_or_default(), self.hash_entries(last_index).await?);
        Ok(own_digests.iter().any(|(index, own_digest)| digests.get(index).is_some_and(|digest| digest != own_digest)))
    }

    /// Fails once `statuses` have shown that this node has committed an entry which the cluster's log lacks.
    pub async fn check_divergence(&self, statuses: &BTreeMap<String, PeerStatus>) -> LedgerResult<()> {
        for (address, peer) in statuses {
            let Some(own) = statuses.get(&self.address) else { break };
            let Some((growth_id, last_id)) = find_growth(own, peer).zip(own.last_log_id) else { continue };
            // This node lacks the entry `growth_id`, so a prefix of the cluster's log would end before it.
            if last_id > growth_id
                || last_id.index >= growth_id.index
                || self.has_other_entry_than(address, last_id.index).await?
            {
                self.has_diverged.store(true, Ordering::Relaxed);
            }
        }
        if self.has_diverged.load(Ordering::Relaxed) {
            let message = "its directory is an older copy that has served as the only voter, so it has writes that the \
                           other voters lack; empty it, start the coordinator again, and repeat those writes";
            return Err(LedgerError::NoQuorum(message.into()));
        }
        Ok(())
    }
}
