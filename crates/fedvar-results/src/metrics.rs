//! The result store's Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub struct Metrics {
    pub write_duration: Histogram,
    pub batch_count: Counter,
    pub appended_byte_count: Counter,
    pub rewritten_byte_count: Counter,
    pub wal_record_count: Counter,
    pub segment_count: Gauge,
    pub under_replicated_count: Gauge,
    pub lost_count: Gauge,
    pub disk_size: Gauge,
    pub quota_size: Gauge,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("results");
        let write_duration = Histogram::new(exponential_buckets(1e-4, 2.0, 17));
        registry.register("write_duration_seconds", "Time to store a finished query", write_duration.clone());
        let [batch_count, appended_byte_count, rewritten_byte_count, wal_record_count] = [
            ("batches", "Batches that this node has written"),
            ("appended_bytes", "Bytes of the batches that this node has written"),
            ("rewritten_bytes", "Bytes that this node has written to copy, repair or shrink segments"),
            ("wal_records", "Queries and audit records that this node has acknowledged from the write-ahead log"),
        ]
        .map(|(name, help)| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        });
        let [segment_count, under_replicated_count, lost_count, disk_size, quota_size] = [
            ("segments", "Segments of the cluster"),
            ("under_replicated_segments", "Segments without an intact, reachable copy on a majority of the voters"),
            ("lost_segments", "Segments of which some or all frames have no copy"),
            ("disk_bytes", "Size of this node's copies of segments, the audit log included"),
            ("quota_bytes", "The quota of retained queries"),
        ]
        .map(|(name, help)| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        });
        Self {
            write_duration,
            batch_count,
            appended_byte_count,
            rewritten_byte_count,
            wal_record_count,
            segment_count,
            under_replicated_count,
            lost_count,
            disk_size,
            quota_size,
        }
    }
}
