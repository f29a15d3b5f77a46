//! The rates at which one reader has recently requested and received a site's data.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

/// The weight of a sample decays in this time.
const TIME_CONSTANT: Duration = Duration::from_secs(1);
/// The same for the usual rates.
const USUAL_TIME_CONSTANT: Duration = Duration::from_secs(10);
/// Interactive reads surge while they request this many times their usual bytes, and the rate below.
const SURGE_FACTOR: f64 = 2.0;
const MIN_SURGE_BYTES_PER_SECOND: f64 = 2e6;
/// Below both, the site's responses trickle, and waiting longer for it would complete few queries.
pub(super) const MIN_BYTES_PER_SECOND: f64 = 64e3;
const MIN_READS_PER_SECOND: f64 = 2.0;

pub(crate) struct Throughput {
    /// Since the last update. The sockets add to it, so it includes the responses that have not ended.
    pub received_byte_count: Arc<AtomicU64>,
    pub read_count: u32,
    /// Of the interactive reads that have left the queue.
    pub requested_byte_count: u64,
    pub bytes_per_second: f64,
    pub usual_bytes_per_second: f64,
    reads_per_second: f64,
    requested_bytes_per_second: f64,
    usual_requested_bytes_per_second: f64,
    update_time: Instant,
}

impl Default for Throughput {
    fn default() -> Self {
        Self {
            received_byte_count: Arc::default(),
            read_count: 0,
            bytes_per_second: 0.0,
            usual_bytes_per_second: 0.0,
            reads_per_second: 0.0,
            requested_byte_count: 0,
            requested_bytes_per_second: 0.0,
            usual_requested_bytes_per_second: 0.0,
            update_time: Instant::now(),
        }
    }
}

impl Throughput {
    pub fn update_rates(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let update_rate = |rate: &mut f64, count: f64, time_constant: Duration| {
            *rate = *rate * (-elapsed.div_duration_f64(time_constant)).exp() + count / time_constant.as_secs_f64();
        };
        let requested_count = std::mem::take(&mut self.requested_byte_count) as f64;
        let received_count = self.received_byte_count.swap(0, Relaxed) as f64;
        update_rate(&mut self.bytes_per_second, received_count, TIME_CONSTANT);
        update_rate(&mut self.usual_bytes_per_second, received_count, USUAL_TIME_CONSTANT);
        update_rate(&mut self.reads_per_second, std::mem::take(&mut self.read_count).into(), TIME_CONSTANT);
        update_rate(&mut self.requested_bytes_per_second, requested_count, TIME_CONSTANT);
        update_rate(&mut self.usual_requested_bytes_per_second, requested_count, USUAL_TIME_CONSTANT);
    }

    pub fn has_surge(&self) -> bool {
        self.requested_bytes_per_second
            >= MIN_SURGE_BYTES_PER_SECOND.max(SURGE_FACTOR * self.usual_requested_bytes_per_second)
    }

    pub fn is_advancing(&self) -> bool {
        self.bytes_per_second >= MIN_BYTES_PER_SECOND || self.reads_per_second >= MIN_READS_PER_SECOND
    }
}
