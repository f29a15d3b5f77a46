//! What the ledger stores about a query.

use bytes::Bytes;
use fedvar_protocol::Name;
use serde::{Deserialize, Serialize};

use crate::QueryId;

/// One incarnation of a coordinator. Every start of the process draws a new value.
pub type ExecutorId = u64;

#[derive(Clone, Debug)]
pub struct Submission {
    /// From [`crate::Ledger::create_query_id`].
    pub id: QueryId,
    pub owner: Name,
    pub idempotency_key: Option<String>,
    /// Opaque to the ledger. The audit log keeps it too.
    pub request: Bytes,
    /// The sites whose data the query uses, for the audit log.
    pub sites: Vec<Name>,
}

/// Result chunks that are durable on a majority of the voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSet {
    /// Distinguishes the attempts of one query.
    pub(crate) attempt: u64,
    pub chunk_count: u32,
    pub byte_count: u64,
}

/// A terminal state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// Opaque to the ledger.
    pub document: Bytes,
    pub chunks: Option<ChunkSet>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryState {
    Running { executor: ExecutorId },
    Finished(Outcome),
}

impl QueryState {
    pub fn get_outcome(&self) -> Option<&Outcome> {
        match self {
            Self::Running { .. } => None,
            Self::Finished(outcome) => Some(outcome),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRecord {
    pub id: QueryId,
    pub owner: Name,
    pub submitted_at_unix_ms: u64,
    pub request: Bytes,
    pub state: QueryState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunningQuery {
    pub id: QueryId,
    pub executor: ExecutorId,
}

/// One query that used a site's data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditRecord {
    pub query_id: QueryId,
    pub owner: Name,
    pub submitted_at_unix_ms: u64,
    /// [`Submission::request`].
    pub request: Bytes,
}

/// Audit records, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AuditPage {
    pub records: Vec<AuditRecord>,
    pub next_cursor: Option<QueryId>,
}
