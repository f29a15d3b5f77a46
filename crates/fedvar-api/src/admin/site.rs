//! `/v1/sites`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ClientCertificate, Credentials, Proxy};
use crate::query::{Nullable, deserialize_nullable};

/// An existing site keeps each omitted field that a steward can set, and `null` resets one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SiteRequest {
    /// `https:`, or `http:` on loopback.
    #[schema(example = "https://data.example.org/cohorts/")]
    pub url: String,
    pub max_concurrent_reads: u32,
    /// The longest time for which the site works on a request whose client has gone. The default is 60.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub max_read_duration_s: Nullable<f64>,
    /// How long derived data is used after the site last confirmed the file's version. The default is 300.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub cache_ttl_s: Nullable<f64>,
    /// While the site is down, its data in memory is used until its last confirmation is this old. The default is 0.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub stale_if_error_s: Nullable<f64>,
    /// What workers keep in memory of the site's dataset summaries. The default is `keys`.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Resident>)]
    pub resident: Nullable<Resident>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub max_bytes_per_second: Nullable<u64>,
    /// For each UTC day.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub max_bytes_per_day: Nullable<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub paused: Option<bool>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub name: Nullable<String>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub description: Nullable<String>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub contact: Nullable<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub credentials: Option<Credentials>,
    /// The absolute path, at every worker, of a PEM file with the site's private certificate authority.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<String>,
    /// Allows a credential that was used at another origin to be sent to `url`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_certificate: Option<ClientCertificate>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxy: Option<Proxy>,
    /// The workers' account accepts the charges of an S3 bucket.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requester_pays: bool,
    /// Changes `url` without checking that the registered files can be read there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_check: bool,
}

/// The settings that a steward can change. Omitted fields keep their values, and `null` removes a limit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SiteUpdate {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_concurrent_reads: Option<u32>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub max_read_duration_s: Nullable<f64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub cache_ttl_s: Nullable<f64>,
    /// While the site is down, its data in memory is used until its last confirmation is this old. The default is 0.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub stale_if_error_s: Nullable<f64>,
    /// What workers keep in memory of the site's dataset summaries. The default is `keys`.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Resident>)]
    pub resident: Nullable<Resident>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub max_bytes_per_second: Nullable<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub max_bytes_per_day: Nullable<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub paused: Option<bool>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub name: Nullable<String>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub description: Nullable<String>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub contact: Nullable<String>,
}

/// The URL, credentials, certificates and proxy are shown only to admins and to the site's steward.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteDocument {
    pub id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub description: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub contact: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
    pub max_concurrent_reads: u32,
    pub max_read_duration_s: f64,
    pub cache_ttl_s: f64,
    #[serde(default)]
    pub stale_if_error_s: f64,
    #[serde(default)]
    pub resident: Resident,
    pub max_bytes_per_second: Option<u64>,
    pub max_bytes_per_day: Option<u64>,
    pub paused: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub credentials: Option<Credentials>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_certificate: Option<ClientCertificate>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxy: Option<Proxy>,
    /// The workers' account accepts the charges of an S3 bucket.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requester_pays: bool,
    /// When a site is added or moved: the other sites with its address and port. One server gets the sum of their caps.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites_at_same_address: Vec<String>,
    /// The active datasets.
    pub datasets: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteList {
    pub sites: Vec<SiteDocument>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Resident {
    /// The variants, without counts.
    #[default]
    Keys,
    /// Also the counts and denominators of each variant, but no carriers.
    Counts,
}
