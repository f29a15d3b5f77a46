//! The rates at which a site has recently sent bytes and ended reads for one reader.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

/// The weight of a sample decays in this time.
const TIME_CONSTANT: Duration = Duration::from_secs(1);
/// Below both, the site's responses trickle, and waiting longer for it would complete few queries.
pub(super) const MIN_BYTES_PER_SECOND: f64 = 64e3;
const MIN_READS_PER_SECOND: f64 = 2.0;

pub(crate) struct Throughput {
    /// Since the last update. The sockets add to it, so it includes the responses that have not ended.
    pub received_byte_count: Arc<AtomicU64>,
    pub read_count: u32,
    pub bytes_per_second: f64,
    reads_per_second: f64,
    update_time: Instant,
}

impl Default for Throughput {
    fn default() -> Self {
        Self {
            received_byte_count: Arc::default(),
            read_count: 0,
            bytes_per_second: 0.0,
            reads_per_second: 0.0,
            update_time: Instant::now(),
        }
    }
}

impl Throughput {
    pub fn update_rates(&mut self, now: Instant) {
        let decay = (-(now - std::mem::replace(&mut self.update_time, now)).div_duration_f64(TIME_CONSTANT)).exp();
        let counts = [self.received_byte_count.swap(0, Relaxed) as f64, std::mem::take(&mut self.read_count).into()];
        for (rate, count) in [&mut self.bytes_per_second, &mut self.reads_per_second].into_iter().zip(counts) {
            *rate = *rate * decay + count / TIME_CONSTANT.as_secs_f64();
        }
    }

    pub fn is_advancing(&self) -> bool {
        self.bytes_per_second >= MIN_BYTES_PER_SECOND || self.reads_per_second >= MIN_READS_PER_SECOND
    }
}
