//! Spreads the starts of a wave of wide scans, so that it does not delay interactive queries (journal/scan-pacing.md).
//!
//! A scan's reads and decoding yield at the workers. Its planning, its calls, its merge and the sites' work do not.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fedvar_protocol::task::WorkClass;
use parking_lot::Mutex;
use tokio::sync::Mutex as FifoMutex;
use tokio::time::{Instant, sleep};

use crate::plan::Plan;

/// Scans of fewer datasets cost a coordinator little, and share more of their reads if they start together.
const MIN_PACED_DATASET_COUNT: usize = 256;
/// The datasets of the scans that start in a second beside interactive queries, unless more are waiting.
const BASE_RATE: f64 = 12_000.0;
/// The rate rises so that each scan starts within this time.
const TARGET_WAIT: Duration = Duration::from_secs(20);
/// Bounds the rate with which scans catch up after an overload.
const MIN_REMAINING_WAIT: Duration = Duration::from_secs(3);
const OVERLOAD_RATE: f64 = BASE_RATE / 8.0;
/// The rate once no interactive query has arrived for [`IDLE_TIME`].
const IDLE_RATE: f64 = BASE_RATE * 16.0;
const IDLE_TIME: Duration = Duration::from_millis(250);
/// How often the next scan computes the rate anew.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the cost of starting `plan`, if it is paced.
pub(super) fn estimate_scan_cost(plan: &Plan) -> Option<u64> {
    let dataset_count = plan.scope.datasets.len();
    (plan.class == WorkClass::Scan && dataset_count >= MIN_PACED_DATASET_COUNT).then_some(dataset_count as u64)
}

pub(super) struct ScanPacer {
    waiting_cost: AtomicU64,
    interactive_time: Mutex<Instant>,
    /// The start and the cost of the latest scan. The next one holds it while it waits.
    latest_start: FifoMutex<(Instant, u64)>,
}

struct WaitingScan<'a> {
    pacer: &'a ScanPacer,
    cost: u64,
}

impl Drop for WaitingScan<'_> {
    fn drop(&mut self) {
        self.pacer.waiting_cost.fetch_sub(self.cost, Relaxed);
    }
}

impl ScanPacer {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            waiting_cost: AtomicU64::new(0),
            interactive_time: Mutex::new(now),
            latest_start: FifoMutex::new((now, 0)),
        }
    }

    pub fn record_interactive_query(&self) {
        *self.interactive_time.lock() = Instant::now();
    }

    fn compute_rate(&self, wait_duration: Duration, is_overloaded: bool) -> f64 {
        if is_overloaded {
            return OVERLOAD_RATE;
        }
        let remaining_wait = TARGET_WAIT.saturating_sub(wait_duration).max(MIN_REMAINING_WAIT);
        let min_rate = if self.interactive_time.lock().elapsed() < IDLE_TIME { BASE_RATE } else { IDLE_RATE };
        min_rate.max(self.waiting_cost.load(Relaxed) as f64 / remaining_wait.as_secs_f64())
    }

    /// Only the holder of `user_turn` queues, so the users take turns. Cancel safe.
    pub async fn wait_for_turn(&self, cost: u64, user_turn: &FifoMutex<()>, is_overloaded: impl Fn() -> bool) {
        self.waiting_cost.fetch_add(cost, Relaxed);
        let (_waiting_scan, arrival_time) = (WaitingScan { pacer: self, cost }, Instant::now());
        let _user_turn = user_turn.lock().await;
        let mut latest_start = self.latest_start.lock().await;
        let (start_time, latest_cost) = *latest_start;
        loop {
            let rate = self.compute_rate(arrival_time.elapsed(), is_overloaded());
            let remaining_time =
                Duration::from_secs_f64(latest_cost as f64 / rate).saturating_sub(start_time.elapsed());
            if remaining_time.is_zero() {
                break;
            }
            sleep(remaining_time.min(CHECK_INTERVAL)).await;
        }
        *latest_start = (Instant::now(), cost);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Returns when the last of `scan_count` scans of 3,000 datasets starts, in seconds.
    async fn time_wave(scan_count: usize, has_interactive_load: bool, overload_s: u64) -> u64 {
        let (pacer, start_time) = (ScanPacer::new(), Instant::now());
        let is_overloaded = || start_time.elapsed().as_secs() < overload_s;
        let start_scan = async |_| pacer.wait_for_turn(3000, &FifoMutex::new(()), is_overloaded).await;
        let send_queries = async {
            loop {
                has_interactive_load.then(|| pacer.record_interactive_query());
                sleep(IDLE_TIME / 2).await;
            }
        };
        tokio::select! {
            _ = join_all((0..scan_count).map(start_scan)) => start_time.elapsed().as_secs(),
            never = send_queries => never,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn wave_is_spread_beside_interactive_queries_and_yields_to_an_overload() {
        assert_eq!(time_wave(1, true, 60).await, 0);
        assert_eq!(time_wave(67, false, 0).await, 1);
        assert_eq!(time_wave(67, true, 0).await, 16);
        assert!((20..25).contains(&time_wave(67, true, 8).await));
        assert!((20..30).contains(&time_wave(200, true, 0).await));
        assert!((60..70).contains(&time_wave(67, true, 60).await));
    }

    #[tokio::test(start_paused = true)]
    async fn scan_of_another_user_passes_a_wave() {
        let (pacer, turns, start_time) = (ScanPacer::new(), [(); 2].map(FifoMutex::new), Instant::now());
        tokio::select! {
            biased;
            _ = join_all((0..20).map(|_| pacer.wait_for_turn(3000, &turns[0], || true))) => unreachable!(),
            () = pacer.wait_for_turn(3000, &turns[1], || true) => assert_eq!(start_time.elapsed().as_secs(), 4),
        }
        assert_eq!(pacer.waiting_cost.load(Relaxed), 0);
    }
}
