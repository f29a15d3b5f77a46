//! `/v1/tokens`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RoleName {
    #[default]
    Researcher,
    /// A researcher who also manages one site.
    Steward,
    Admin,
    /// Reads the metrics, the status and its identity, and nothing else.
    Monitor,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    #[schema(example = "alice")]
    pub user: String,
    #[serde(default)]
    pub role: RoleName,
    /// The site of a steward.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// The default is 90 days.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_in_s: Option<u64>,
}

/// An authenticated caller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Identity {
    pub user: String,
    pub role: RoleName,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    pub groups: Vec<String>,
}

/// A token without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenDocument {
    /// Names the token in `DELETE /v1/tokens/{id}`. It does not authenticate.
    pub id: String,
    #[serde(flatten)]
    pub identity: Identity,
    /// RFC 3339.
    pub expires_at: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreatedToken {
    /// The secret, which is returned only once.
    pub token: String,
    #[serde(flatten)]
    pub document: TokenDocument,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<TokenDocument>,
}
