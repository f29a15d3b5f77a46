//! The calls with which coordinators monitor workers. Both are unary.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Name;
use crate::method::Method;
use crate::resident::ResidentReport;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchWorkerReport;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerReport {
    pub is_draining: bool,
    pub sites: Vec<SiteReport>,
    /// By site.
    pub resident: BTreeMap<Name, ResidentReport>,
}

/// One worker's reads of one site.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteReport {
    pub site: Name,
    pub permits_in_use: u32,
    pub queued_read_count: u64,
    /// Over the latest reads; `None` before the first.
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    pub is_slow: bool,
    /// The site is down, and `stale_if_error_s` covers its latest data.
    pub is_stale: bool,
    /// The latest failure, unless a read has succeeded since.
    pub error: Option<String>,
}

/// Whether one worker can read one site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteCondition {
    /// The worker's requests fail or are overdue, or its permits are withheld.
    pub is_failing: bool,
    /// The site's circuit breaker is open, so its reads fail at once.
    pub is_open: bool,
    /// The site's own response time has degraded.
    pub is_slow: bool,
    /// The site is not slow, but interactive reads wait for its permits or its link.
    pub is_backlogged: bool,
    /// Reads of any class wait for the site, and it works them off, although no task may have ended yet.
    pub is_advancing: bool,
    /// The backlog has raised the site's response time. The site counts as slow unless fewer tasks soon lower that.
    pub may_have_link_queue: bool,
    /// The site is unreachable, times out, or answers 429 or 5xx.
    pub is_in_outage: bool,
    /// The time since it last answered a worker with 401, 403, 404 or another version.
    pub denial_age: Option<std::time::Duration>,
}

impl Method for FetchWorkerReport {
    const NAME: &'static str = "fetch_worker_report";
    type Response = WorkerReport;
}

/// Returns the worker's registry as OpenMetrics text.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchMetrics;

impl Method for FetchMetrics {
    const NAME: &'static str = "fetch_metrics";
    type Response = String;
}
