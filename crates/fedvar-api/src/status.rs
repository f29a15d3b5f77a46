//! `/v1/status`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::admin::CoordinatorRole;

/// The cluster as one coordinator sees it. A steward gets only the entry of their site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    pub catalog_version: u64,
    /// The queries with an acknowledged ID that have not ended.
    pub running_query_count: u64,
    /// No site is read and no stored token works until `POST /v1/recovery/confirm`.
    #[serde(default)]
    pub is_recovery_pending: bool,
    pub coordinators: Vec<CoordinatorStatus>,
    pub workers: Vec<WorkerStatus>,
    pub sites: Vec<SiteStatus>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage: Option<StorageStatus>,
}

/// The retained queries and the audit log, which are stored in segments on a majority of the voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StorageStatus {
    pub query_count: u64,
    /// The size on disk of one copy of the retained queries, their rows and their indexes.
    pub byte_count: u64,
    /// `--query-quota-mib`, or what the disks can hold, if that is less.
    pub quota_byte_count: u64,
    /// The size of one copy of the audit log, which is outside the quota.
    pub audit_byte_count: u64,
    pub segment_count: u64,
    /// Segments without an intact, reachable copy on a majority of the voters. Replace a disk only while it is 0.
    pub under_replicated_segment_count: u64,
    /// Segments of which some or all results have no copy. Those give 410, and audit pages name the gap.
    pub lost_segment_count: u64,
    /// Segments of which a copy still holds released or erased results.
    pub pending_rewrite_segment_count: u64,
    /// The sites whose erasure has not ended, because a disk may still hold results that consulted them.
    #[serde(default)]
    pub erasing_sites: Vec<String>,
    /// The queries of an earlier release are being moved to segments.
    pub is_importing: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CoordinatorStatus {
    pub rpc_address: String,
    pub is_reachable: bool,
    pub is_ready: bool,
    pub is_leader: bool,
    /// Where the clock, the version or a cluster-wide setting of this node differs.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// `null` while this coordinator knows no membership.
    pub role: Option<CoordinatorRole>,
    pub last_log_index: Option<u64>,
    pub available_disk_byte_count: Option<u64>,
    /// Why the coordinator is unreachable, or what it waits for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorkerStatus {
    pub rpc_address: String,
    pub is_reachable: bool,
    pub is_draining: bool,
    /// Where the clock, the version or a cluster-wide setting of this node differs.
    #[serde(default)]
    pub warnings: Vec<String>,
    #[serde(default)]
    pub failure_domain: String,
    #[serde(default)]
    pub resident: ResidentStatus,
    /// The sites for which the worker holds permits.
    pub site_count: u32,
    pub permit_count: u32,
    pub permits_in_use: u32,
    pub queued_read_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SiteHealth {
    Healthy,
    /// The latest reads failed, the site refuses connections, a file has changed, or reads wait for a quarantine.
    Failing,
    /// The site's own response time has degraded.
    Slow,
    /// The site is down, and its data in memory answers under its `stale_if_error_s`.
    Stale,
    Paused,
    /// No reachable worker holds a permit.
    Unassigned,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteStatus {
    pub id: String,
    pub health: SiteHealth,
    pub max_concurrent_reads: u32,
    pub reader_count: u32,
    /// The RPC addresses of the readers, for an admin.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub readers: Vec<String>,
    /// The part of the cap that is granted to workers. It follows their demand.
    pub permit_count: u32,
    /// The part of the cap that lost workers hold until their quarantine ends.
    #[serde(default)]
    pub quarantined_permit_count: u32,
    pub permits_in_use: u32,
    pub queued_read_count: u64,
    /// The highest median of the site's readers; `null` before the first read.
    pub latency_p50_ms: Option<f64>,
    /// The highest 99th percentile of the site's readers; `null` before the first read.
    pub latency_p99_ms: Option<f64>,
    #[serde(default)]
    pub resident: ResidentStatus,
    /// Why the site is failing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// The keys and counts of dataset summaries that are in the workers' memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ResidentStatus {
    /// The memory of all copies.
    pub byte_count: u64,
    /// The part of the data that should be resident of which there is a copy; `null` if none should be. The rest is read.
    pub fraction: Option<f64>,
    /// Some dataset is still being loaded, so `fraction` can be too high.
    pub is_loading: bool,
}
