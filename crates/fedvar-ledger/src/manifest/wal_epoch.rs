//! The coordinators that hold the write-ahead log of short queries (`journal/write-ahead-log.md`).

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Clock, Header, Summary, Verdict};
use crate::ExecutorId;
use crate::maintenance::MAINTENANCE_INTERVAL;
use crate::raft::{Membership, list_voter_sets};

/// Drawn at random, so that no file of another cluster has it.
pub type WalEpochId = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WalState {
    Open,
    /// No holder that has applied this accepts a record.
    Fenced,
    /// Every acknowledged record is in the manifest.
    #[default]
    Closed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WalEpoch {
    pub id: WalEpochId,
    pub state: WalState,
    /// The address of each holder, and the only process there that accepts records.
    pub holders: Vec<(String, ExecutorId)>,
    /// From [`Self::compute_write_quorum_size`] at the opening.
    pub write_quorum_size: usize,
    /// By writer, the sequence number below which each batch is committed or was never acknowledged.
    pub checkpoints: BTreeMap<ExecutorId, u64>,
    /// The wall-clock time of the opening, or of the last checkpoint before the fence.
    #[serde(default)]
    pub checkpoint_time_unix_ms: u64,
    /// [`Clock::get_offset_ms`] at that time.
    #[serde(default)]
    pub clock_offset_ms: Option<i64>,
    /// Each holder has a progress file unless it has lost its disk. Release 0.4 wrote none.
    #[serde(default)]
    pub has_progress_files: bool,
    /// [`WalCommand::RecordLoss`] is applied.
    #[serde(default)]
    pub has_loss: bool,
    /// [`WalCommand::RecordPossibleLoss`] is applied.
    #[serde(default)]
    pub has_possible_loss: bool,
}

impl WalEpoch {
    /// Returns a majority of the voters, or all holders but one if that is more.
    ///
    /// Only the writer of a rival for a key can then be outside the quorum that acknowledged it, so no holder lists one.
    pub fn compute_write_quorum_size(voter_count: usize, holder_count: usize) -> usize {
        (voter_count / 2 + 1).max(holder_count.saturating_sub(1))
    }

    /// Returns the number of holders of which one is in every write quorum.
    pub fn get_read_quorum_size(&self) -> usize {
        self.holders.len() + 1 - self.write_quorum_size
    }

    /// Returns the latest ledger time in an ID that was issued before `unix_time_ms`.
    ///
    /// An older disk can have set `clock` back, so the time since the last checkpoint counts even if `clock` has paused.
    fn bound_id_time_ms(&self, clock: &Clock, unix_time_ms: u64) -> u64 {
        let offset_ms = self.clock_offset_ms.or(clock.get_offset_ms());
        let unpaused_time_ms = offset_ms.map_or(0, |offset_ms| unix_time_ms.saturating_add_signed(-offset_ms));
        // The time in an ID is ahead of the ledger clock by at most one update.
        clock.time_ms.max(unpaused_time_ms) + MAINTENANCE_INTERVAL.as_millis() as u64
    }

    pub fn is_checkpointed(&self, writer: ExecutorId, sequence_number: u64) -> bool {
        self.checkpoints.get(&writer).is_some_and(|checkpoint| sequence_number < *checkpoint)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WalCommand {
    /// Replaces the closed epoch, if `holders` are the registered processes of a majority of the voters.
    Open {
        id: WalEpochId,
        holders: Vec<(String, ExecutorId)>,
        #[serde(default)]
        has_progress_files: bool,
    },
    Fence,
    Close,
    AdvanceCheckpoint {
        writer: ExecutorId,
        sequence_number: u64,
    },
    /// A write quorum may have lost acknowledged records. It has their gap in the audit log, with an ID that is new.
    RecordLoss(Summary),
    /// One holder has lost records, and the disk of another may be a copy that was taken while it ran.
    ///
    /// That is rarely so, and the audit log therefore gets no gap. An unknown ID still gives 410 instead of 404.
    RecordPossibleLoss {
        unix_time_ms: u64,
    },
}

impl Header {
    /// Rejects `command` unless the epoch is still `epoch_id`.
    pub(super) fn change_wal_epoch(
        &mut self,
        epoch_id: WalEpochId,
        command: &WalCommand,
        membership: &Membership,
        clock: &Clock,
    ) -> Verdict {
        if self.wal_epoch.id != epoch_id {
            return Verdict::Rejected;
        }
        let epoch = Arc::make_mut(&mut self.wal_epoch);
        match (command, epoch.state) {
            (WalCommand::Open { id, holders, has_progress_files }, WalState::Closed) => {
                let [voters] = &list_voter_sets(membership)[..] else { return Verdict::Rejected };
                let is_registered_voter = |(address, incarnation): &(String, ExecutorId)| {
                    voters.contains(address) && self.holders.get(address) == Some(incarnation)
                };
                let write_quorum_size = WalEpoch::compute_write_quorum_size(voters.len(), holders.len());
                if holders.len() < write_quorum_size || !holders.iter().all(is_registered_voter) {
                    return Verdict::Rejected;
                }
                *epoch = WalEpoch {
                    id: *id,
                    state: WalState::Open,
                    holders: holders.clone(),
                    write_quorum_size,
                    checkpoint_time_unix_ms: clock.unix_time_ms,
                    clock_offset_ms: clock.get_offset_ms(),
                    has_progress_files: *has_progress_files,
                    ..Default::default()
                };
            }
            (WalCommand::Fence, WalState::Open) => epoch.state = WalState::Fenced,
            (WalCommand::Close, WalState::Fenced) => epoch.state = WalState::Closed,
            (WalCommand::AdvanceCheckpoint { writer, sequence_number }, WalState::Open | WalState::Fenced) => {
                let checkpoint = epoch.checkpoints.entry(*writer).or_default();
                *checkpoint = (*checkpoint).max(*sequence_number);
                if epoch.state == WalState::Open {
                    (epoch.checkpoint_time_unix_ms, epoch.clock_offset_ms) =
                        (clock.unix_time_ms, clock.get_offset_ms());
                }
            }
            (WalCommand::RecordLoss(gap), WalState::Open | WalState::Fenced) if !epoch.has_loss => {
                epoch.has_loss = true;
                let unix_time_ms = gap.times_unix_ms.map_or(0, |(_, end_unix_ms)| end_unix_ms);
                self.wal_loss_time_ms = self.wal_loss_time_ms.max(Some(epoch.bound_id_time_ms(clock, unix_time_ms)));
                self.audit_gaps.push(gap.clone());
            }
            (WalCommand::RecordPossibleLoss { unix_time_ms }, WalState::Open | WalState::Fenced)
                if !epoch.has_possible_loss =>
            {
                epoch.has_possible_loss = true;
                self.wal_loss_time_ms = self.wal_loss_time_ms.max(Some(epoch.bound_id_time_ms(clock, *unix_time_ms)));
            }
            _ => return Verdict::Rejected,
        }
        Verdict::Accepted
    }
}
