//! A limit on the bytes that batch and scan reads have in flight.
//!
//! A site's bandwidth is unknown, and other readers share it. The window therefore follows delay: it
//! grows while bulk reads end within a target time, and shrinks while they do not. The link stays
//! full, and its queue stays short enough for interactive reads.

use std::time::Duration;

use fedvar_protocol::task::WorkClass;
use tokio::time::Instant;

use super::latency::LatencyWindow;

const MIN_SIZE: u64 = 1 << 20;
/// Someone waits for a batch, so it does not yield as far as a scan does.
const MIN_BATCH_SIZE: u64 = 3 << 20;
const INITIAL_SIZE: u64 = 2 << 20;

/// The time that a bulk read may spend in transfer and in the link's queue.
const TARGET_DELAY: Duration = Duration::from_millis(40);

/// Applies until the site has been measured without load.
const INITIAL_TARGET: Duration = Duration::from_millis(85);

/// The site counts as unloaded once the window has been less than half full for this long.
const QUIET_TIME: Duration = Duration::from_secs(3);

/// The lowest target is kept this long.
const TARGET_LIFETIME: Duration = Duration::from_secs(30);

const MIN_SAMPLE_COUNT: usize = 8;

pub(crate) struct BulkWindow {
    size: u64,
    used_size: u64,
    /// The last bulk read that succeeded exceeded `target`.
    is_late: bool,
    last_full_time: Option<Instant>,
    last_reduction_time: Instant,
    latencies: LatencyWindow<32>,
    /// The duration within which a bulk read should end.
    target: Duration,
    target_time: Option<Instant>,
}

impl Default for BulkWindow {
    fn default() -> Self {
        let latencies = LatencyWindow::default();
        Self {
            size: INITIAL_SIZE,
            used_size: 0,
            is_late: false,
            last_full_time: None,
            last_reduction_time: Instant::now(),
            latencies,
            target: INITIAL_TARGET,
            target_time: None,
        }
    }
}

impl BulkWindow {
    pub fn is_open(&self, class: WorkClass) -> bool {
        self.used_size < if class == WorkClass::Batch { self.size.max(MIN_BATCH_SIZE) } else { self.size }
    }

    /// Returns whether bulk reads are in flight and queue somewhere, so that more of them would not end sooner.
    pub fn is_congested(&self) -> bool {
        self.is_late && self.used_size > 0
    }

    /// Under load, `latency` includes the queue that the readers cause, and a target that followed it
    /// upward would rise without bound. So the target rises only without load, or when the latency is
    /// too high to come from readers that keep to their targets.
    pub fn record_latency(&mut self, latency: Duration, now: Instant) {
        self.latencies.record_sample(latency);
        let Some(median) = self.latencies.get_quantile(0.5).filter(|_| self.latencies.len() >= MIN_SAMPLE_COUNT) else {
            return;
        };
        let target = median * 3 / 2 + TARGET_DELAY;
        let is_quiet = self.last_full_time.is_none_or(|time| now > time + QUIET_TIME);
        let is_outdated = self.target_time.is_none_or(|time| now > time + TARGET_LIFETIME);
        let has_slowed =
            self.size == MIN_SIZE && now > self.last_reduction_time + QUIET_TIME && median > self.target * 4;
        if target < self.target || (is_quiet && is_outdated) || has_slowed {
            (self.target, self.target_time) = (target, Some(now));
        }
    }

    /// Returns the lower median, so that a stalled first read and its hedge do not make a site slow.
    pub fn get_median_latency(&self) -> Option<Duration> {
        self.latencies.get_quantile(0.49)
    }

    pub fn start_read(&mut self, size: u64, now: Instant) {
        self.used_size += size;
        if self.used_size >= self.size / 2 {
            self.last_full_time = Some(now);
        }
    }

    /// `duration` is `None` if the read failed or was cancelled.
    pub fn finish_read(&mut self, size: u64, duration: Option<Duration>) {
        self.is_late = duration.map_or(self.is_late, |duration| duration > self.target);
        match duration {
            Some(duration) if duration > self.target && self.size > MIN_SIZE => {
                self.size = self.size.saturating_sub(size / 2).max(MIN_SIZE);
                self.last_reduction_time = Instant::now();
            }
            // A small window grows faster, so that the readers of one link converge to equal shares.
            Some(duration) if duration <= self.target && self.used_size >= self.size / 2 => {
                self.size += size / 4 + size * MIN_SIZE / self.size / 2
            }
            _ => {}
        }
        self.used_size -= size;
    }
}
