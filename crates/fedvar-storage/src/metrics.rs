//! Prometheus metrics, labelled by site.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

type Labels = [(&'static str, String); 1];

pub(crate) struct Metrics {
    requests: Family<Labels, Counter>,
    hedges: Family<Labels, Counter>,
    failures: Family<Labels, Counter>,
    bytes: Family<Labels, Counter>,
    latency: Family<Labels, Histogram>,
    read_duration: Family<Labels, Histogram>,
    granted_permits: Family<Labels, Gauge>,
    active_permits: Family<Labels, Gauge>,
    withheld_permits: Family<Labels, Gauge>,
    queued_reads: Family<Labels, Gauge>,
    is_healthy: Family<Labels, Gauge>,
    is_slow: Family<Labels, Gauge>,
    is_stale: Family<Labels, Gauge>,
}

#[derive(Clone)]
pub(crate) struct SiteMetrics {
    pub requests: Counter,
    pub hedges: Counter,
    pub failures: Counter,
    pub bytes: Counter,
    pub latency: Histogram,
    pub read_duration: Histogram,
    pub granted_permits: Gauge,
    pub active_permits: Gauge,
    pub withheld_permits: Gauge,
    pub queued_reads: Gauge,
    pub is_healthy: Gauge,
    pub is_slow: Gauge,
    pub is_stale: Gauge,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let [latency, read_duration] = [
            ("fedvar_site_latency_seconds", "Time to the head of a successful response"),
            ("fedvar_site_read_duration_seconds", "Time of a successful interactive read, with its wait for a permit"),
        ]
        .map(|(name, help)| {
            let family: Family<Labels, Histogram> =
                Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.004, 2.0, 12)));
            registry.register(name, help, family.clone());
            family
        });
        Self {
            requests: register_family(registry, "requests", "Requests sent, with retries and hedges"),
            hedges: register_family(registry, "hedges", "Requests that repeated a slow one"),
            failures: register_family(registry, "failures", "Attempts that failed and could be retried"),
            bytes: register_family(registry, "received_bytes", "Bytes of response bodies"),
            latency,
            read_duration,
            granted_permits: register_family(registry, "granted_permits", "Permits granted to this worker"),
            active_permits: register_family(registry, "active_permits", "Permits with a request in flight"),
            withheld_permits: register_family(
                registry,
                "withheld_permits",
                "Permits withheld after a timeout or reset",
            ),
            is_healthy: register_family(
                registry,
                "healthy",
                "0 if this worker is a reader of the site and has a problem with it",
            ),
            is_slow: register_family(registry, "slow", "1 if the site's own response time has degraded"),
            is_stale: register_family(registry, "stale", "1 if the site is down, and stale_if_error_s covers its data"),
            queued_reads: register_family(registry, "queued_reads", "Reads that wait for a permit"),
        }
    }

    pub fn select_site(&self, site: &str) -> SiteMetrics {
        let labels = [("site", site.to_owned())];
        SiteMetrics {
            requests: self.requests.get_or_create_owned(&labels),
            hedges: self.hedges.get_or_create_owned(&labels),
            failures: self.failures.get_or_create_owned(&labels),
            bytes: self.bytes.get_or_create_owned(&labels),
            latency: self.latency.get_or_create_owned(&labels),
            read_duration: self.read_duration.get_or_create_owned(&labels),
            granted_permits: self.granted_permits.get_or_create_owned(&labels),
            active_permits: self.active_permits.get_or_create_owned(&labels),
            withheld_permits: self.withheld_permits.get_or_create_owned(&labels),
            is_healthy: self.is_healthy.get_or_create_owned(&labels),
            is_slow: self.is_slow.get_or_create_owned(&labels),
            is_stale: self.is_stale.get_or_create_owned(&labels),
            queued_reads: self.queued_reads.get_or_create_owned(&labels),
        }
    }
}

fn register_family<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let family = M::default();
    registry.register(format!("fedvar_site_{name}"), help, family.clone());
    family
}
