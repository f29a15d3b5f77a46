//! `/v1/audit` and `/v1/sites/{id}/audit`.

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
    /// A steward gets it without `variants` and `regions`, because a list can identify a patient.
    pub query: QueryRequest,
    /// The length of `variants`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub variant_count: Option<usize>,
    /// For an annotation, whose `variants` are never stored: the BLAKE3 hash of its body. Only an admin gets it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub variant_digest: Option<String>,
    /// The length of `regions`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region_count: Option<usize>,
    /// The sites whose data the query used. Only `/v1/audit` has them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sites: Option<Vec<String>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AuditEventKind {
    /// A request of an admin or a steward that changes the service, or downloads a backup or the audit log.
    AdminAction,
    /// A token that is unknown, revoked or expired, or whose role does not allow the request.
    RefusedToken,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEvent {
    pub event: AuditEventKind,
    /// RFC 3339.
    pub time: String,
    /// `null` for a token that is not stored.
    pub user: Option<String>,
    pub token_id: Option<String>,
    /// The method and the path. The path of a failed request has placeholders, because it can hold a mistyped secret.
    /// `null` for the refusals beyond 10 different ones in a second.
    pub request: Option<String>,
    /// `null` if the client disconnected first. The change may still have been made.
    pub status: Option<u16>,
    /// The number of equal refusals.
    pub count: u64,
    /// The token, site, assembly or dataset after the change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Object)]
    pub resource: Option<serde_json::Value>,
}

/// A period of which some records were lost with their disks. Both bounds are RFC 3339, and inclusive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditGap {
    pub start: String,
    pub end: String,
}

/// Records from the newest to the oldest. A page can be short, or even empty, and still have a next one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    pub entries: Vec<AuditEntry>,
    /// Only `/v1/audit` has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<AuditEvent>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<AuditGap>,
    /// `null` on the last page.
    pub next_cursor: Option<String>,
}
