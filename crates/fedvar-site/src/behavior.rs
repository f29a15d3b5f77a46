//! The cap, latency and bandwidth of a site.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;
/// The largest value of any duration, in its own unit.
const MAX_DURATION: f64 = 1e8;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Behavior {
    /// The number of concurrent requests above which the site answers 429.
    #[arg(long, default_value_t = Self::default().max_concurrent_reads, value_name = "COUNT")]
    pub max_concurrent_reads: u32,
    /// How long the site keeps working on a request without sending anything.
    #[arg(long, default_value_t = Self::default().max_read_duration_s, value_name = "SECONDS")]
    pub max_read_duration_s: f64,
    /// The median of the log-normal latency that is added to each request.
    #[arg(long, default_value_t = 0.0, value_name = "MS")]
    pub latency_median_ms: f64,
    /// The 99th percentile of the latency. At or below the median, the latency is constant.
    #[arg(long, default_value_t = 0.0, value_name = "MS")]
    pub latency_p99_ms: f64,
    /// The probability that a request takes --stall-ms instead.
    #[arg(long, default_value_t = 0.0, value_name = "PROBABILITY")]
    pub stall_probability: f64,
    /// The latency of a stalled request.
    #[arg(long, default_value_t = 0.0, value_name = "MS")]
    pub stall_ms: f64,
    /// The bandwidth that all responses share equally [default: no limit].
    #[arg(long, value_name = "MBIT_S")]
    pub bandwidth_mbit_s: Option<f64>,
}

impl Default for Behavior {
    fn default() -> Self {
        Self {
            max_concurrent_reads: 300,
            max_read_duration_s: 60.0,
            latency_median_ms: 0.0,
            latency_p99_ms: 0.0,
            stall_probability: 0.0,
            stall_ms: 0.0,
            bandwidth_mbit_s: None,
        }
    }
}

impl Behavior {
    pub(crate) fn validate(&self) -> Result<()> {
        for (name, value, range) in [
            ("max_read_duration_s", self.max_read_duration_s, 0.001..=MAX_DURATION),
            ("latency_median_ms", self.latency_median_ms, 0.0..=MAX_DURATION),
            ("latency_p99_ms", self.latency_p99_ms, 0.0..=MAX_DURATION),
            ("stall_probability", self.stall_probability, 0.0..=1.0),
            ("stall_ms", self.stall_ms, 0.0..=MAX_DURATION),
            ("bandwidth_mbit_s", self.bandwidth_mbit_s.unwrap_or(1.0), 0.001..=1e9),
        ] {
            ensure!(range.contains(&value), "{name} is {value}, expected {} to {}", range.start(), range.end());
        }
        Ok(())
    }

    pub(crate) fn sample_latency(&self) -> Duration {
        let mut generator = rand::rng();
        let latency_ms = if generator.random_bool(self.stall_probability) {
            self.stall_ms
        } else if self.latency_median_ms > 0.0 && self.latency_p99_ms > self.latency_median_ms {
            let sigma = (self.latency_p99_ms / self.latency_median_ms).ln() / NORMAL_P99;
            self.latency_median_ms * (sigma * generator.sample::<f64, _>(StandardNormal)).exp()
        } else {
            self.latency_median_ms
        };
        Duration::from_secs_f64(latency_ms.min(MAX_DURATION) / 1e3)
    }

    pub(crate) fn get_max_read_duration(&self) -> Duration {
        Duration::from_secs_f64(self.max_read_duration_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_has_the_configured_percentiles() {
        let behavior = Behavior { latency_median_ms: 30.0, latency_p99_ms: 150.0, ..Behavior::default() };
        let mut latencies: Vec<_> = (0..200_000).map(|_| behavior.sample_latency().as_millis()).collect();
        latencies.sort_unstable();
        assert!((28..=31).contains(&latencies[100_000]), "median is {}", latencies[100_000]);
        assert!((140..=160).contains(&latencies[198_000]), "p99 is {}", latencies[198_000]);
    }
}
