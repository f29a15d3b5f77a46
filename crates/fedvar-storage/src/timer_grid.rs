//! Common deadlines for idle timers. A worker has thousands, and each separate one wakes the runtime.

use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

#[derive(Clone, Copy)]
pub struct TimerGrid {
    origin: Instant,
}

impl Default for TimerGrid {
    fn default() -> Self {
        Self { origin: Instant::now() }
    }
}

impl TimerGrid {
    /// Sleeps for at most `period`, until the time at which all other sleeps with that period end.
    pub fn sleep_until_tick(self, period: Duration) -> Sleep {
        sleep(period - Duration::from_nanos((self.origin.elapsed().as_nanos() % period.as_nanos()) as u64))
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn sleeps_of_one_period_end_together() {
    let (grid, period) = (TimerGrid::default(), Duration::from_millis(500));
    for (delay_ms, expected_end_ms) in [(0, 500), (499, 1000), (730, 2000)] {
        sleep(Duration::from_millis(delay_ms)).await;
        grid.sleep_until_tick(period).await;
        assert_eq!(grid.origin.elapsed().as_millis(), expected_end_ms);
    }
}
