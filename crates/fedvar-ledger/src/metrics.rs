//! The ledger's Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

pub struct Metrics {
    pub commit_duration: Histogram,
    pub barrier_duration: Histogram,
    pub leader_change_count: Counter,
    pub is_ready: Gauge,
    pub is_leader: Gauge,
    pub applied_entry_count: Gauge,
    pub query_count: Gauge,
    pub query_size: Gauge,
    pub log_size: Gauge,
    pub available_disk_size: Gauge,
}

fn register<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("ledger");
        let mut add_histogram =
            |name, help| register(registry, name, help, Histogram::new(exponential_buckets(1e-4, 2.0, 17)));
        let commit_duration = add_histogram("commit_duration_seconds", "Time from a write to its commit");
        let barrier_duration = add_histogram("barrier_duration_seconds", "Time to pass the read barrier");
        let leader_change_count =
            register(registry, "leader_changes", "Leaders that this node has seen", Counter::default());
        let mut add_gauge = |name, help| register(registry, name, help, Gauge::default());
        Self {
            commit_duration,
            barrier_duration,
            leader_change_count,
            is_ready: add_gauge("ready", "1 if this node has caught up and reaches a quorum"),
            is_leader: add_gauge("leader", "1 if this node is the leader"),
            applied_entry_count: add_gauge("applied_entries", "Log entries applied since the cluster's creation"),
            query_count: add_gauge("retained_queries", "Queries within the retention period"),
            query_size: add_gauge("retained_query_bytes", "Bytes that count against the quota"),
            log_size: add_gauge("log_bytes", "Size of the retained log"),
            available_disk_size: add_gauge("available_disk_bytes", "Free space in the data directory"),
        }
    }
}
