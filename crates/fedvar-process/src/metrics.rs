//! The metrics of the process itself.

use std::fmt;
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use procfs::WithCurrentSystemInfo;
use procfs::process::{LimitValue, Process};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

type LabelledGauges = LazyLock<Family<[(&'static str, &'static str); 1], Gauge>>;

static CERTIFICATE_EXPIRIES: LabelledGauges = LazyLock::new(Family::default);
static RELOAD_OUTCOMES: LabelledGauges = LazyLock::new(Family::default);

/// Records the end of the validity of a `certificate` that is now in use.
pub fn record_certificate_expiry(certificate: &'static str, unix_time_s: i64) {
    CERTIFICATE_EXPIRIES.get_or_create(&[("certificate", certificate)]).set(unix_time_s);
}

/// Records whether the files of `option` were read without an error.
pub fn record_reload_outcome(option: &'static str, is_successful: bool) {
    RELOAD_OUTCOMES.get_or_create(&[("option", option)]).set(is_successful.into());
}

pub fn register_process_metrics(registry: &mut Registry) {
    registry.register("build", "The version of this node", Info::new([("version", env!("CARGO_PKG_VERSION"))]));
    registry.register(
        "certificate_expiry_timestamp_seconds",
        "The end of the validity of each certificate in use",
        CERTIFICATE_EXPIRIES.clone(),
    );
    registry.register("reload_successful", "Whether the latest read of the files succeeded", RELOAD_OUTCOMES.clone());
    registry.register_collector(Box::new(ProcessCollector));
}

#[derive(Debug)]
struct ProcessCollector;

impl Collector for ProcessCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let mut encode_metric = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let time_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        encode_metric("process_time_seconds", "This node's clock.", &ConstGauge::new(time_s))?;
        // Reading /proc needs descriptors, and the other metrics matter most when none is left.
        let Ok(usage) = measure_usage() else { return Ok(()) };
        encode_metric("process_cpu_seconds", "User and system CPU time.", &ConstCounter::new(usage.cpu_time_s))?;
        encode_metric("process_resident_memory_bytes", "Resident memory.", &ConstGauge::new(usage.resident_size))?;
        encode_metric("process_open_fds", "Open file descriptors.", &ConstGauge::new(usage.descriptor_count))?;
        encode_metric("process_max_fds", "The limit on file descriptors.", &ConstGauge::new(usage.descriptor_limit))
    }
}

struct ResourceUsage {
    cpu_time_s: f64,
    resident_size: f64,
    descriptor_count: f64,
    descriptor_limit: f64,
}

fn measure_usage() -> procfs::ProcResult<ResourceUsage> {
    let process = Process::myself()?;
    let statistics = process.stat()?;
    Ok(ResourceUsage {
        cpu_time_s: (statistics.utime + statistics.stime) as f64 / procfs::ticks_per_second() as f64,
        resident_size: statistics.rss_bytes().get() as f64,
        descriptor_count: process.fd_count()? as f64,
        descriptor_limit: match process.limits()?.max_open_files.soft_limit {
            LimitValue::Value(limit) => limit as f64,
            LimitValue::Unlimited => f64::MAX,
        },
    })
}
