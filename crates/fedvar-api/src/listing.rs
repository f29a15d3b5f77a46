//! `GET /v1/queries`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::{QueryRequest, QueryState, Verdict};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QuerySummary {
    pub id: String,
    pub state: QueryState,
    /// Omitted while the query is running, if it has failed, and for `variants` without `combine`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub verdict: Option<Verdict>,
    /// The single target as it was submitted. `query` has it normalized.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub input: Option<String>,
    /// The `transcript` that was submitted. `query` can have a default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transcript: Option<String>,
    /// RFC 3339.
    pub submitted_at: String,
    /// The stored rows, which `DELETE /v1/queries/{id}/records` releases.
    pub row_count: u64,
    pub query: QueryRequest,
}

/// The caller's retained queries, from the newest to the oldest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryList {
    pub queries: Vec<QuerySummary>,
    /// Older queries follow. The `id` of the last query is the `cursor` of the next page.
    #[serde(default)]
    pub has_more: bool,
    /// Present if the page has ended before `limit` because of its size. It is the `cursor` of the next page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
}
