//! Bounds the queries that wait for the workers by their measured rate of completion.
//!
//! A limit that follows lateness learns of a surge only from its first late query, and has admitted too many by then.

use std::time::Duration;

use tokio::time::Instant;

/// The backlog may hold the queries that the workers complete in this time. The default timeout is 10 s.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(4);
/// A smaller backlog is never limited, and a larger one only after [`MIN_DURATION`], because it can be one burst.
const MIN_QUERY_COUNT: u64 = 128;
const MIN_DURATION: Duration = Duration::from_millis(750);

/// The uncached, unpaced queries of which fewer than half of the datasets have ended. A few slow sites do not add to them.
pub(super) struct Backlog {
    query_count: u64,
    /// Since when `query_count` has been at least [`MIN_QUERY_COUNT`].
    start_time: Option<Instant>,
    /// The completions, each decaying over [`MAX_BACKLOG_DURATION`], as of `update_time`.
    completed_count: f64,
    update_time: Instant,
}

impl Backlog {
    pub fn new() -> Self {
        Self { query_count: 0, start_time: None, completed_count: 0.0, update_time: Instant::now() }
    }

    pub fn add_query(&mut self) {
        self.query_count += 1;
        self.update_start_time();
    }

    pub fn complete_query(&mut self) {
        let now = Instant::now();
        (self.completed_count, self.update_time) = (self.count_recent_completions(now) + 1.0, now);
        self.query_count -= 1;
        self.update_start_time();
    }

    fn update_start_time(&mut self) {
        self.start_time = (self.query_count >= MIN_QUERY_COUNT).then(|| self.start_time.unwrap_or_else(Instant::now));
    }

    fn count_recent_completions(&self, now: Instant) -> f64 {
        self.completed_count * (-(now - self.update_time).div_duration_f64(MAX_BACKLOG_DURATION)).exp()
    }

    /// Returns whether a query would wait too long that a rotation of the users serves after `preceding_count` others.
    pub fn is_full(&self, preceding_count: u64) -> bool {
        let now = Instant::now();
        self.start_time.is_some_and(|time| now >= time + MIN_DURATION)
            && preceding_count.min(self.query_count) >= MIN_QUERY_COUNT.max(self.count_recent_completions(now) as u64)
    }
}
