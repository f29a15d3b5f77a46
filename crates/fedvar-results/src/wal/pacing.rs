//! A queue whose items are taken in batches. A lone item never waits, and under load a pause makes the batches larger.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// The pause after a batch of several items grows by this much for each.
const PAUSE_PER_ITEM: Duration = Duration::from_millis(1);
/// A batch costs as much CPU as several cached answers (`journal/write-ahead-log.md`).
const MAX_PAUSE: Duration = Duration::from_millis(10);
/// This many items end a pause, because a larger batch saves little and delays its first item.
const FULL_ITEM_COUNT: usize = 64;

struct State<T> {
    items: Vec<T>,
    /// `None` after a batch of one item.
    pause_end_time: Option<Instant>,
}

/// It needs no bound of its own, because each item belongs to a request that waits for it.
pub(super) struct PacedQueue<T> {
    state: Mutex<State<T>>,
    /// Notified by the first item, and by the one that fills a batch.
    change: Notify,
}

impl<T> Default for PacedQueue<T> {
    fn default() -> Self {
        Self { state: Mutex::new(State { items: Vec::new(), pause_end_time: None }), change: Notify::new() }
    }
}

impl<T> PacedQueue<T> {
    pub fn push_item(&self, item: T) {
        let mut state = self.state.lock();
        state.items.push(item);
        let item_count = state.items.len();
        drop(state);
        if item_count == 1 || item_count == FULL_ITEM_COUNT {
            self.change.notify_one();
        }
    }

    pub async fn take_batch(&self) -> Vec<T> {
        loop {
            let pause_end_time = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                let pause_end_time = state.pause_end_time.filter(|time| now < *time);
                let item_count = state.items.len();
                if item_count >= pause_end_time.map_or(1, |_| FULL_ITEM_COUNT) {
                    let pause = MAX_PAUSE.min(PAUSE_PER_ITEM * item_count as u32);
                    state.pause_end_time = (item_count > 1).then(|| now + pause);
                    return std::mem::replace(&mut state.items, Vec::with_capacity(item_count));
                }
                pause_end_time
            };
            match pause_end_time {
                Some(time) => drop(timeout_at(time, self.change.notified()).await),
                None => self.change.notified().await,
            }
        }
    }
}
