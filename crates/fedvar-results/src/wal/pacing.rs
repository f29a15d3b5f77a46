//! A queue whose items are taken in batches. A lone item never waits, and under load a pause makes the batches larger.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// The pause after a batch of several items grows by this much for each.
const PAUSE_PER_ITEM: Duration = Duration::from_millis(1);

struct State<T> {
    items: Vec<T>,
    /// `None` after a batch of one item.
    pause_end_time: Option<Instant>,
}

/// It needs no bound of its own, because each item belongs to a request that waits for it.
pub(super) struct PacedQueue<T> {
    state: Mutex<State<T>>,
    first_item: Notify,
}

impl<T> Default for PacedQueue<T> {
    fn default() -> Self {
        Self { state: Mutex::new(State { items: Vec::new(), pause_end_time: None }), first_item: Notify::new() }
    }
}

impl<T> PacedQueue<T> {
    pub fn push_item(&self, item: T) {
        let mut state = self.state.lock();
        state.items.push(item);
        let is_first = state.items.len() == 1;
        drop(state);
        if is_first {
            self.first_item.notify_one();
        }
    }

    /// Returns the time until the next batch can be taken.
    pub fn get_remaining_pause(&self) -> Duration {
        self.state.lock().pause_end_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now()))
    }

    /// Under load, also waits for `burst_duration` after the first item, because the next ones are about to arrive.
    pub async fn take_batch(&self, max_pause: Duration, burst_duration: Duration) -> Vec<T> {
        self.first_item.notified().await;
        let (pause_end_time, now) = (self.state.lock().pause_end_time, Instant::now());
        if let Some(end_time) = pause_end_time.filter(|time| now < *time + max_pause)
            && now < end_time.max(now + burst_duration)
        {
            sleep_until(end_time.max(now + burst_duration)).await;
        }
        let mut state = self.state.lock();
        let items = std::mem::take(&mut state.items);
        let pause = max_pause.min(PAUSE_PER_ITEM * items.len() as u32);
        state.pause_end_time = (items.len() > 1).then(|| Instant::now() + pause);
        items
    }
}
