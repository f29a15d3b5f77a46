//! The openraft adapters: types, log, network and snapshots.

#[cfg(test)]
mod conformance;
pub mod log;
pub mod network;
mod pipeline;
pub mod snapshot;

use std::collections::BTreeSet;

use openraft::type_config::alias;
use openraft::{BasicNode, EntryPayload, SnapshotPolicy};

use crate::command::{Command, CommandResult, Proposal};
use crate::state::StateMachine;

openraft::declare_raft_types!(pub Types: D = Proposal, R = Vec<CommandResult>);

pub type NodeId = u64;
pub type Raft = openraft::Raft<Types, StateMachine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = openraft::Membership<NodeId, BasicNode>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;

/// A follower campaigns after `election_timeout_max` plus a random election timeout without a
/// heartbeat: 480 to 560 ms. A vote must return within `election_timeout_min`, which bounds the distance of the voters.
pub fn create_raft_config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: 25,
        election_timeout_min: 200,
        election_timeout_max: 280,
        enable_pre_vote: Some(true),
        // The restart rule enables elections once the node has caught up.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // The restart rule is what makes a reverted log safe.
        allow_log_reversion: Some(true),
        // A leader that can send but not receive would otherwise prevent every election.
        quorum_loss_probe_interval: Some(1_000),
        backoff: Some("50ms 50ms 50ms".into()),
        broadcast_submitted_on_append: Some(true),
        // A slow apply must not block heartbeats. The commands hold log ranges, not entries.
        enable_unbounded_state_machine_buffer: Some(true),
        install_snapshot_timeout: 24 * 3_600_000,
        max_payload_entries: 4_096,
        // The maintenance task compacts the log by its size in bytes.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Default::default()
    }
}

pub fn get_commands(entry: &Entry) -> &[Command] {
    match &entry.payload {
        EntryPayload::Normal(proposal) => &proposal.0,
        _ => &[],
    }
}

pub fn find_node_id(membership: &Membership, address: &str) -> Option<NodeId> {
    membership.nodes().find(|(_, node)| node.addr == address).map(|(id, _)| *id)
}

pub fn list_addresses(membership: &Membership) -> BTreeSet<String> {
    membership.nodes().map(|(_, node)| node.addr.clone()).collect()
}

/// Returns the voters' addresses: one set, or two during a change of membership.
pub fn list_voter_sets(membership: &Membership) -> Vec<BTreeSet<String>> {
    let get_address = |id| Some(membership.get_node(id)?.addr.clone());
    membership.get_joint_config().iter().map(|ids| ids.iter().filter_map(get_address).collect()).collect()
}

pub fn list_voter_addresses(membership: &Membership) -> BTreeSet<String> {
    list_voter_sets(membership).into_iter().flatten().collect()
}

pub fn is_quorum(membership: &Membership, addresses: &BTreeSet<String>) -> bool {
    let voter_sets = list_voter_sets(membership);
    !voter_sets.is_empty() && voter_sets.iter().all(|voters| voters.intersection(addresses).count() > voters.len() / 2)
}
