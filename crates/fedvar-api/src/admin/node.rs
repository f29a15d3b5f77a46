//! `/v1/coordinators`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CoordinatorRole {
    #[default]
    Voter,
    /// Serves every route, and does not count toward a quorum.
    NonVoter,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorRequest {
    #[serde(default)]
    pub role: CoordinatorRole,
}

/// The body of `POST /v1/recovery/confirm`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RecoveryConfirmation {
    /// The stored tokens work again, also those that were revoked after the recovered state. Otherwise they are deleted.
    pub keep_tokens: bool,
}
