//! A read barrier for the catalog that needs a majority of the voters, but no leader.
//!
//! The first committed change that this node has not applied is in the log of a voter of each majority of the
//! membership that it has applied. So there is none if such a majority names no change beyond its applied index.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::command::Command;
use crate::manifest::ManifestCommand;
use crate::node::Identity;
use crate::raft::{Entry, NodeId, get_commands};

/// A replica whose ledger time lags by more would issue IDs that are out of order.
const MAX_TIME_LAG_MS: u64 = 500;

/// How far a node had applied the log at an instant, at which its own log had no later change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppliedPosition {
    identity: Identity,
    end_index: u64,
    time_ms: u64,
    voter_sets: Vec<BTreeSet<NodeId>>,
}

/// States that a node has no change beyond an [`AppliedPosition`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Confirmation(NodeId);

impl AppliedPosition {
    /// Returns whether its node had applied every change that was acknowledged before it was read.
    pub fn is_confirmed_by(&self, confirmations: &[Confirmation]) -> bool {
        let has_confirmed = |node_id: &&NodeId| {
            **node_id == self.identity.node_id || confirmations.iter().any(|confirmation| confirmation.0 == **node_id)
        };
        let has_majority = |voters: &BTreeSet<NodeId>| voters.iter().filter(has_confirmed).count() > voters.len() / 2;
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(has_majority)
    }
}

/// Returns whether a query that starts after the acknowledgement of `entry` must see it.
pub(crate) fn is_visible_change(entry: &Entry) -> bool {
    let is_visible = |command: &Command| match command {
        Command::ChangeManifest(change) => matches!(change, ManifestCommand::EraseSites(_)),
        Command::AdvanceClock(_)
        | Command::StageBlobPart { .. }
        | Command::StageCommandPart { .. }
        | Command::CommitStagedParts(_)
        | Command::ChangeRecords(_) => false,
        _ => true,
    };
    matches!(entry.payload, EntryPayload::Membership(_)) || get_commands(entry).iter().any(is_visible)
}

impl Ledger {
    /// Returns `None` if this node is not ready, or has a change that it has not applied.
    ///
    /// A catalog that is read afterwards is current once a majority has confirmed the position.
    pub fn read_applied_position(&self) -> Option<AppliedPosition> {
        let (published, session) = (&self.node.published, self.node.get_session().ok().filter(|_| self.is_ready())?);
        // A later membership than that at `end_index` is a change in the log, which the confirmation then finds.
        let end_index = published.get_progress().applied_log_id.next_index();
        let voter_sets = published.get_registry().membership.membership().get_joint_config().clone();
        let position =
            AppliedPosition { identity: session.identity, end_index, time_ms: self.estimate_time_ms(), voter_sets };
        self.confirm_position(&position).map(|_| position)
    }

    /// Returns `None` if this node has a later change, committed or not, or may lack an entry that it acknowledged.
    pub fn confirm_position(&self, position: &AppliedPosition) -> Option<Confirmation> {
        let (node, session) = (&self.node, self.node.get_session().ok()?);
        let has_whole_log = session.has_caught_up.load(Ordering::Relaxed) && !node.has_diverged.load(Ordering::Relaxed);
        if !has_whole_log || session.identity.cluster_id != position.identity.cluster_id {
            return None;
        }
        let applied_end_index = node.published.get_progress().applied_log_id.next_index();
        let has_later_change = session.stores.log.find_change_end_index(applied_end_index) > position.end_index;
        let has_later_time = self.estimate_time_ms() > position.time_ms + MAX_TIME_LAG_MS;
        (!has_later_change && !has_later_time).then_some(Confirmation(session.identity.node_id))
    }
}
