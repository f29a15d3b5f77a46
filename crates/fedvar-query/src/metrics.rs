//! Prometheus metrics and log events of queries.

use std::time::Duration;

use fedvar_ledger::QueryId;
use fedvar_protocol::task::WorkClass;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::QueryError;
use crate::answer::StoredDocument;
use crate::plan::Plan;

type Labels<const N: usize> = [(&'static str, &'static str); N];

pub(crate) struct QueryMetrics {
    durations: Family<Labels<2>, Histogram, fn() -> Histogram>,
    refusals: Family<Labels<1>, Counter>,
    pub takeovers: Counter,
}

impl QueryMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let metrics = Self {
            durations: Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 20))),
            refusals: Family::default(),
            takeovers: Counter::default(),
        };
        let help = "Time from admission to outcome, by class and state";
        registry.register("query_duration_seconds", help, metrics.durations.clone());
        registry.register("query_refusals", "Submissions without an ID, by error code", metrics.refusals.clone());
        registry.register("query_takeovers", "Queries taken over from another coordinator", metrics.takeovers.clone());
        metrics
    }

    pub fn record_refusal(&self, error: &QueryError) {
        self.refusals.get_or_create(&[("code", error.code)]).inc();
    }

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
                tracing::info!(query_id = %id, class, duration_ms, site = %site.id, reason = site.failure, "query partial");
                "partial"
            }
            Err(failure) => {
                tracing::warn!(query_id = %id, class, duration_ms, code = failure.code, "query failed");
                "failed"
            }
        };
        self.durations.get_or_create(&[("class", class), ("state", state)]).observe(duration.as_secs_f64());
    }
}
