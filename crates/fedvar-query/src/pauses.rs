//! The time for which this process has not run, as in a suspended virtual machine.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A shorter gap between two ticks is load.
const MIN_PAUSE: Duration = Duration::from_secs(1);

/// Holds the last tick, and the sum of the pauses before it.
#[derive(Default)]
pub(crate) struct PauseClock(Mutex<(Option<Instant>, Duration)>);

impl PauseClock {
    /// Call it several times a second.
    pub fn record_tick(&self) {
        let total_duration = self.get_total_duration();
        *self.0.lock() = (Some(Instant::now()), total_duration);
    }

    /// Includes a pause that has ended since the last tick.
    pub fn get_total_duration(&self) -> Duration {
        let (tick_time, total_duration) = *self.0.lock();
        total_duration + tick_time.map(|time| time.elapsed()).filter(|&gap| gap >= MIN_PAUSE).unwrap_or_default()
    }
}
