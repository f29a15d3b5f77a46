//! Watches and their events.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::{QueryFailure, QueryRequest};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WatchRequest {
    /// A `count` of a variant, a list or a gene.
    pub query: QueryRequest,
    /// Up to 256 bytes, which only the owner and admins see.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    /// That of the answer which the user has seen. The carriers of datasets that have changed since then count as new.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub catalog_version: Option<u64>,
    /// Those of that answer. Their carriers count as new.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub incomplete_sites: Vec<String>,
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

/// What a site newly shows, from the most to the least certain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WatchEventKind {
    /// Its count has risen.
    #[default]
    Carriers,
    /// A dataset has its first hit that cannot be counted.
    UncountedHit,
    /// A dataset has a related variant, a filtered call, or a further carrier with unknown values.
    PossibleHit,
}

impl WatchEventKind {
    pub fn is_counted(self) -> bool {
        self == Self::Carriers
    }
}

/// A site shows more than at its previous evaluation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WatchEvent {
    /// Also the `cursor` of the events that follow it.
    pub id: String,
    pub watch_id: String,
    #[serde(default)]
    pub kind: WatchEventKind,
    /// RFC 3339.
    pub time: String,
    pub site: String,
    /// The site's datasets that show more than before. An event that 0.4 stored has none.
    #[serde(default)]
    pub datasets: Vec<String>,
    /// The entry of a list.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub variant: Option<String>,
    /// As `carrier_count`, at the previous evaluation.
    pub previous_carrier_count: Option<u64>,
    /// The site's count. It is `null` if the site has only hits that cannot be counted.
    pub carrier_count: Option<u64>,
    pub catalog_version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WatchEventPage {
    /// Oldest first.
    pub events: Vec<WatchEvent>,
    /// The `cursor` of later events, including future ones. It is `null` if `events` is empty.
    pub next_cursor: Option<String>,
}
