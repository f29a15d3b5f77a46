//! Prometheus metrics and log events of queries.

use std::time::Duration;

use fedvar_ledger::QueryId;
use fedvar_protocol::task::WorkClass;
use itertools::Itertools;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::QueryError;
use crate::answer::StoredDocument;
use crate::plan::Plan;

/// By [`WorkClass`].
const SLOW_QUERY_DURATIONS: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(10), Duration::from_secs(60)];
const SLOW_LOG_INTERVAL: Duration = Duration::from_millis(100);
const SLOW_LOG_BURST_COUNT: u32 = 100;

type Labels<const N: usize> = [(&'static str, &'static str); N];

pub(crate) struct QueryMetrics {
    durations: Family<Labels<2>, Histogram, fn() -> Histogram>,
    refusals: Family<Labels<1>, Counter>,
    incomplete_sites: Family<[(&'static str, String); 1], Counter>,
    stale_sites: Family<[(&'static str, String); 1], Counter>,
    pub takeovers: Counter,
    pub spill_files: Counter,
    pub restored_parts: Counter,
    next_slow_log_time: Mutex<Instant>,
}

impl QueryMetrics {
    pub fn new(registry: &mut Registry, rerouted_tasks: Counter) -> Self {
        let metrics = Self {
            durations: Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 20))),
            refusals: Family::default(),
            incomplete_sites: Family::default(),
            stale_sites: Family::default(),
            takeovers: Counter::default(),
            spill_files: Counter::default(),
            restored_parts: Counter::default(),
            next_slow_log_time: Mutex::new(Instant::now()),
        };
        let help = "Time from admission to outcome, by class and state";
        registry.register("query_duration_seconds", help, metrics.durations.clone());
        registry.register("query_refusals", "Submissions without an ID, by error code", metrics.refusals.clone());
        registry.register("query_takeovers", "Queries taken over from another coordinator", metrics.takeovers.clone());
        registry.register("query_spill_files", "Files for rows beyond a query's buffer", metrics.spill_files.clone());
        let help = "Stored parts that rounds of waiting queries have used instead of their sites";
        registry.register("query_restored_parts", help, metrics.restored_parts.clone());
        let help = "Answers in which the site is incomplete";
        registry.register("query_incomplete_sites", help, metrics.incomplete_sites.clone());
        registry.register("query_stale_sites", "Answers with stale data of the site", metrics.stale_sites.clone());
        registry.register("query_rerouted_tasks", "Tasks sent again after a failure or a delay", rerouted_tasks);
        metrics
    }

    pub fn record_refusal(&self, error: &QueryError) {
        self.refusals.get_or_create(&[("code", error.code)]).inc();
    }

    /// Bounds the rate of the log of slow queries, because under overload every query is slow.
    fn take_slow_log_turn(&self) -> bool {
        let (mut next_time, now) = (self.next_slow_log_time.lock(), Instant::now());
        let has_turn = *next_time <= now + SLOW_LOG_INTERVAL * SLOW_LOG_BURST_COUNT;
        if has_turn {
            *next_time = now.max(*next_time) + SLOW_LOG_INTERVAL;
        }
        has_turn
    }

    /// No log line names the query's target, which can identify a patient.
    pub fn record_outcome(&self, id: QueryId, plan: &Plan, document: &StoredDocument, duration: Duration) {
        let class = match plan.class {
            WorkClass::Interactive => "interactive",
            WorkClass::Batch => "batch",
            WorkClass::Scan => "scan",
        };
        let (duration_ms, task_count) = (duration.as_millis() as u64, plan.tasks.len());
        let state = match document.answer.as_ref().map(|answer| answer.sites.iter().find(|site| site.failure.is_some()))
        {
            Ok(None) => {
                tracing::debug!(query_id = %id, class, duration_ms, task_count, "query complete");
                "complete"
            }
            Ok(Some(site)) => {
                let reason = site.failure.as_deref().map(fedvar_protocol::redaction::redact_quoted_values);
                tracing::info!(query_id = %id, class, duration_ms, site = %site.id, reason, "query partial");
                "partial"
            }
            Err(failure) => {
                tracing::warn!(query_id = %id, class, duration_ms, code = failure.code, "query failed");
                "failed"
            }
        };
        for site in document.answer.iter().flat_map(|answer| &answer.sites).filter(|site| site.failure.is_some()) {
            self.incomplete_sites.get_or_create(&[("site", site.id.to_string())]).inc();
        }
        for site in document.answer.iter().flat_map(|answer| &answer.sites).filter(|site| site.is_stale) {
            self.stale_sites.get_or_create(&[("site", site.id.to_string())]).inc();
        }
        if duration >= SLOW_QUERY_DURATIONS[plan.class as usize] && self.take_slow_log_turn() {
            let sites = document.timing.iter().flat_map(|timing| &timing.slowest_sites);
            let slowest_sites = sites.map(|site| format!("{}={}ms", site.id, site.duration_ms)).join(",");
            tracing::info!(query_id = %id, class, state, duration_ms, task_count, slowest_sites, "slow query");
        }
        self.durations.get_or_create(&[("class", class), ("state", state)]).observe(duration.as_secs_f64());
    }
}
