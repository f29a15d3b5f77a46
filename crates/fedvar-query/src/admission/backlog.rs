//! Bounds the queries that wait for the workers by their measured rate of completion.
//!
//! A limit that follows lateness learns of a surge only from its first late query, and has admitted too many by then.

use std::time::Duration;

use tokio::time::Instant;

/// The backlog may hold the queries that the workers complete in this time. The default timeout is 10 s.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(4);
/// A smaller backlog is never limited, and a larger one only after this time, because it can be one burst.
const MIN_BACKLOG: (u64, Duration) = (128, Duration::from_millis(750));
/// The same, while CPU is short.
const MIN_CPU_BACKLOG: (u64, Duration) = (32, Duration::from_millis(500));

/// The uncached, unpaced queries of which fewer than half of the datasets have ended. A few slow sites do not add to them.
pub(super) struct Backlog {
    query_count: u64,
    /// Since when `query_count` has been at least that of [`MIN_BACKLOG`], and of [`MIN_CPU_BACKLOG`].
    start_times: [Option<Instant>; 2],
    /// The completions, each decaying over [`MAX_BACKLOG_DURATION`], as of `update_time`.
    completed_count: f64,
    update_time: Instant,
}

impl Backlog {
    pub fn new() -> Self {
        Self { query_count: 0, start_times: [None; 2], completed_count: 0.0, update_time: Instant::now() }
    }

    pub fn add_query(&mut self) {
        self.query_count += 1;
        self.update_start_times();
    }

    pub fn complete_query(&mut self) {
        let now = Instant::now();
        (self.completed_count, self.update_time) = (self.count_recent_completions(now) + 1.0, now);
        self.query_count -= 1;
        self.update_start_times();
    }

    fn update_start_times(&mut self) {
        for (start_time, (min_count, _)) in self.start_times.iter_mut().zip([MIN_BACKLOG, MIN_CPU_BACKLOG]) {
            *start_time = (self.query_count >= min_count).then(|| start_time.unwrap_or_else(Instant::now));
        }
    }

    fn count_recent_completions(&self, now: Instant) -> f64 {
        self.completed_count * (-(now - self.update_time).div_duration_f64(MAX_BACKLOG_DURATION)).exp()
    }

    /// Returns whether a query would wait too long that a rotation of the users serves after `preceding_count` others.
    pub fn is_full(&self, preceding_count: u64, lacks_cpu: bool) -> bool {
        let ((min_count, min_duration), now) = (if lacks_cpu { MIN_CPU_BACKLOG } else { MIN_BACKLOG }, Instant::now());
        self.start_times[usize::from(lacks_cpu)].is_some_and(|time| now >= time + min_duration)
            && preceding_count.min(self.query_count) >= min_count.max(self.count_recent_completions(now) as u64)
    }
}
