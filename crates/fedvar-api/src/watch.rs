//! Watches and their events.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::{QueryFailure, QueryRequest};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WatchRequest {
    /// A `count` of a variant, a list or a gene.
    pub query: QueryRequest,
    /// Up to 256 bytes, which only the owner and admins see.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WatchState {
    /// A site that is up has not given its first answer.
    Starting,
    Active,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WatchDocument {
    pub id: String,
    pub owner: String,
    pub label: Option<String>,
    pub state: WatchState,
    /// RFC 3339.
    pub created_at: String,
    /// The request with its target normalized.
    pub query: QueryRequest,
    /// Why the latest evaluation failed. It is repeated.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<QueryFailure>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WatchList {
    pub watches: Vec<WatchDocument>,
    /// `null` on the last page.
    pub next_cursor: Option<String>,
}

/// A site has more carriers than at its previous evaluation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WatchEvent {
    /// Also the `cursor` of the events that follow it.
    pub id: String,
    pub watch_id: String,
    /// RFC 3339.
    pub time: String,
    pub site: String,
    /// The entry of a list.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub variant: Option<String>,
    pub previous_carrier_count: u64,
    pub carrier_count: u64,
    pub catalog_version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WatchEventPage {
    /// Oldest first.
    pub events: Vec<WatchEvent>,
    /// The `cursor` of later events, including future ones. It is `null` if `events` is empty.
    pub next_cursor: Option<String>,
}
