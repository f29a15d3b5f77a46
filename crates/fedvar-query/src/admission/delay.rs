//! Separates the part of a latency that a standing queue causes from the part that distance and disks cause.

use std::time::Duration;

use tokio::time::Instant;

const RECENT_INTERVAL: Duration = Duration::from_millis(100);
/// A latency that stays raised for twice this long, as after the election of a distant leader, is the new base.
const BASE_INTERVAL: Duration = Duration::from_secs(60);
/// Without a sample for this long, no queue is known.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);

/// The least sample of the current and the previous interval.
struct WindowedMinimum {
    interval: Duration,
    interval_start: Instant,
    minimums: [Duration; 2],
}

impl WindowedMinimum {
    fn new(interval: Duration) -> Self {
        Self { interval, interval_start: Instant::now(), minimums: [Duration::MAX; 2] }
    }

    fn record_sample(&mut self, sample: Duration) {
        if self.interval_start.elapsed() >= self.interval {
            (self.interval_start, self.minimums) = (Instant::now(), [sample, self.minimums[0]]);
        }
        self.minimums[0] = self.minimums[0].min(sample);
    }

    fn get_minimum(&self) -> Duration {
        self.minimums[0].min(self.minimums[1])
    }
}

/// A pause delays some samples, whereas a queue delays all of them.
pub(super) struct StandingDelay {
    recent: WindowedMinimum,
    base: WindowedMinimum,
}

impl StandingDelay {
    pub fn new() -> Self {
        Self { recent: WindowedMinimum::new(RECENT_INTERVAL), base: WindowedMinimum::new(BASE_INTERVAL) }
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.recent.record_sample(latency);
        self.base.record_sample(latency);
    }

    pub fn get_delay(&self) -> Duration {
        if self.recent.interval_start.elapsed() > SAMPLE_LIFETIME {
            return Duration::ZERO;
        }
        self.recent.get_minimum().saturating_sub(self.base.get_minimum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_ignores_distance_and_outliers_and_follows_a_queue() {
        let mut delay = StandingDelay::new();
        for (latencies_ms, expected_ms) in [([150, 150], 0), ([150, 900], 0), ([400, 900], 250), ([160, 900], 10)] {
            for latency_ms in latencies_ms.repeat(10) {
                tokio::time::advance(RECENT_INTERVAL / 4).await;
                delay.record_latency(Duration::from_millis(latency_ms));
            }
            assert_eq!(delay.get_delay(), Duration::from_millis(expected_ms));
        }
    }
}
