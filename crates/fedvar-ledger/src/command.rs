//! The content of log entries.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_protocol::grants::GrantTable;
use fedvar_protocol::{Digest, Name};
use serde::{Deserialize, Serialize};

use crate::disaster::Recovery;
use crate::manifest::{BitSet, KeyHash, ManifestCommand, Verdict};
use crate::migration::ledger_1::{Outcome, QueryState, StoredRequest};
use crate::{LedgerResult, QueryId, RecordTransaction};

/// An encoded [`fedvar_protocol::catalog::CatalogChange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EncodedChange {
    Inline(Bytes),
    /// Staged by earlier [`Command::StageBlobPart`] commands.
    Blob(Digest),
    /// The following changes are those of another request, and get the next catalog version.
    NextVersion,
}

impl EncodedChange {
    pub fn estimate_size(&self) -> usize {
        match self {
            Self::Inline(bytes) => bytes.len(),
            Self::Blob(digest) => digest.len(),
            Self::NextVersion => 1,
        }
    }
}

/// The replicated clock and the retention limits that follow from it.
///
/// Ledger time advances with the leader's monotonic clock, so a wrong wall clock expires nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    pub time_ms: u64,
    /// Queries that finished before this time have expired.
    pub query_horizon_ms: u64,
    pub audit_horizon_ms: u64,
    /// The cluster's wall-clock time at the last update.
    #[serde(default)]
    pub unix_time_ms: u64,
}

impl Clock {
    /// Returns the wall-clock time minus the ledger time, which grows in each outage. It is `None` before the first update.
    pub fn get_offset_ms(&self) -> Option<i64> {
        (self.unix_time_ms > 0).then(|| self.unix_time_ms as i64 - self.time_ms as i64)
    }
}

/// Applying a command again changes nothing and gives an equivalent result, so it can be retried.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    AdvanceClock(Clock),
    StageBlobPart {
        digest: Digest,
        part_index: u32,
        part_count: u32,
        bytes: Bytes,
    },
    ChangeCatalog {
        request_id: QueryId,
        expected_version: Option<u64>,
        /// `None` in format 1, whose versions are log indexes.
        #[serde(default)]
        min_version: Option<u64>,
        changes: Vec<EncodedChange>,
    },
    CommitGrants {
        request_id: u64,
        table: Arc<GrantTable>,
    },
    ChangeManifest(ManifestCommand),
    BeginRecovery(Recovery),
    /// Numbers sites by their IDs and incarnations, although they are not in the catalog.
    NumberSites(Vec<(Name, u64)>),
    /// Makes a release with a lower command version refuse the ledger.
    RaiseVersion(u32),
    /// Stages a part of the encoding of a large [`ManifestCommand`].
    StageCommandPart {
        digest: Digest,
        part_index: u32,
        part_count: u32,
        bytes: Bytes,
    },
    /// Applies the [`ManifestCommand`] whose parts are staged.
    CommitStagedParts(Digest),
    /// This and the next two commands occur only in a log that was migrated from format 1.
    SubmitQuery {
        id: QueryId,
        key_hash: Option<KeyHash>,
        request: StoredRequest,
        new_sites: Vec<Name>,
        state: QueryState,
    },
    FinishQuery {
        id: QueryId,
        sites: BitSet,
        new_sites: Vec<Name>,
        outcome: Outcome,
    },
    ClaimQuery {
        id: QueryId,
    },
    ChangeRecords(RecordTransaction),
    /// As [`fedvar_protocol::catalog::CatalogChange::PurgeHistory`], without a new catalog version.
    PurgeHistory,
    /// States that the purge at `purge_index` has removed the last data of the erased `sites` at every member.
    FinishErasure {
        sites: BitSet,
        purge_index: u64,
    },
}

impl Command {
    /// Returns roughly the encoded size, for the limits on batches and queues.
    pub fn estimate_size(&self) -> usize {
        const FIXED_SIZE: usize = 128;
        FIXED_SIZE
            + match self {
                Self::StageBlobPart { bytes, .. } | Self::StageCommandPart { bytes, .. } => bytes.len(),
                Self::ChangeCatalog { changes, .. } => changes.iter().map(EncodedChange::estimate_size).sum(),
                Self::ChangeManifest(command) => command.estimate_size(),
                Self::ChangeRecords(transaction) => transaction.estimate_size(),
                _ => 0,
            }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CommandOutput {
    /// The command took effect as proposed.
    Applied,
    HasMoreExpiredRows,
    CatalogVersion(u64),
    Manifest(Verdict),
}

pub type CommandResult = LedgerResult<CommandOutput>;

/// The commands that one coordinator batched into one log entry.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proposal(pub Arc<[Command]>);

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} commands", self.0.len())
    }
}

impl fmt::Debug for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
