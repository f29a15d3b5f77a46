//! The errors that callers of the ledger see.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LedgerError {
    /// A write that fails with this error may still commit later.
    #[error("no quorum of coordinators: {0}")]
    NoQuorum(String),
    #[error("the ledger's write queue is full")]
    Busy,
    #[error(
        "retained queries take {stored_byte_count} bytes of the quota of {quota_byte_count}, and the user's own \
         {owned_byte_count} bytes are at least the rest; release results with DELETE /v1/queries/ID/records"
    )]
    QuotaExceeded { stored_byte_count: u64, owned_byte_count: u64, quota_byte_count: u64 },
    #[error("coordinator disk is full: {available_byte_count} bytes are available")]
    DiskFull { available_byte_count: u64 },
    #[error("expected version {expected_version}, but the current version is {current_version}")]
    VersionConflict { expected_version: u64, current_version: u64 },
    #[error("this coordinator is not the leader")]
    NotLeader,
    #[error("no query has this ID")]
    QueryNotFound,
    #[error("the retention period of this query has ended")]
    QueryExpired,
    #[error("the query is no longer stored, because {0}")]
    QueryRemoved(String),
    /// Stored data cannot be reached now.
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    InvalidRequest(String),
    #[error("ledger storage failed: {0}")]
    Storage(String),
    #[error(
        "the user's audit records take {owned_byte_count} bytes, which exceeds the coordinator's free disk space; \
         ask the operator to add space or to lower --audit-retention-days"
    )]
    AuditShareExceeded { owned_byte_count: u64 },
    /// The holder has fenced the epoch, or has an earlier or a later one.
    #[error("epoch {0:016x} of the write-ahead log is not open at a holder")]
    EpochNotOpen(u64),
    #[error(
        "the change needs {} MiB of free disk space at a majority of the coordinators, but {address} has {} MiB; \
         ask the operator to add space",
        required_byte_count.div_ceil(1 << 20),
        available_byte_count >> 20
    )]
    InsufficientSpace { address: String, available_byte_count: u64, required_byte_count: u64 },
}

pub type LedgerResult<T> = Result<T, LedgerError>;

impl LedgerError {
    pub(crate) fn from_unavailability(cause: impl ToString) -> Self {
        Self::NoQuorum(cause.to_string())
    }
}

impl From<std::io::Error> for LedgerError {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}
