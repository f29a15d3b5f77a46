//! `/v1/sites/{id}/audit`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::QueryRequest;

/// One query that used a site's data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    pub query_id: String,
    pub user: String,
    /// RFC 3339.
    pub submitted_at: String,
    pub query: QueryRequest,
}

/// Entries from the newest to the oldest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    pub entries: Vec<AuditEntry>,
    /// `null` on the last page.
    pub next_cursor: Option<String>,
}
