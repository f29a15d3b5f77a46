//! A read barrier for the catalog that needs a majority of the voters, but no leader.
//!
//! The first committed change that this node has not applied is in the log of a voter of each majority of the
//! membership that it has applied. So there is none if such a majority names no change beyond its applied index.

use std::sync::atomic::Ordering;

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use crate::command::Command;
use crate::manifest::ManifestCommand;
use crate::node::Identity;
use crate::raft::{Entry, get_commands};
use crate::{Ledger, LedgerResult};

/// A replica whose ledger time lags by more would issue IDs that are out of order.
const MAX_TIME_LAG_MS: u64 = 500;

/// What one voter knew at an instant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogPosition {
    identity: Identity,
    /// No entry from this index on, committed or not, is a change that a new query must see.
    change_end_index: u64,
    time_ms: u64,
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
    /// Fails unless this node has every entry that it acknowledged, also before its start.
    pub fn read_log_position(&self) -> LedgerResult<LogPosition> {
        let (node, session) = (&self.node, self.node.get_session()?);
        if !session.has_caught_up.load(Ordering::Relaxed) || node.has_diverged.load(Ordering::Relaxed) {
            return Err(node.create_no_quorum_error());
        }
        let applied_end_index = node.published.get_progress().applied_log_id.next_index();
        let change_end_index = session.stores.log.find_change_end_index(applied_end_index);
        Ok(LogPosition { identity: session.identity, change_end_index, time_ms: self.estimate_time_ms() })
    }

    /// Returns whether the local catalog, membership and grants have every change that was acknowledged before the first
    /// of `positions` was read.
    pub fn has_applied_changes(&self, positions: &[LogPosition]) -> bool {
        let Some(cluster_id) = self.get_cluster_id().filter(|_| self.is_ready()) else { return false };
        let applied_end_index = self.node.published.get_progress().applied_log_id.next_index();
        let (registry, max_time_ms) = (self.node.published.get_registry(), self.estimate_time_ms() + MAX_TIME_LAG_MS);
        let has_replied = |node_id: &&u64| {
            positions.iter().any(|position| position.identity == Identity { cluster_id, node_id: **node_id })
        };
        let voter_sets = registry.membership.membership().get_joint_config();
        let is_quorum = !voter_sets.is_empty()
            && voter_sets.iter().all(|voters| voters.iter().filter(has_replied).count() > voters.len() / 2);
        let is_applied =
            |position: &LogPosition| position.change_end_index <= applied_end_index && position.time_ms <= max_time_ms;
        is_quorum && positions.iter().all(is_applied)
    }
}
