//! Chooses `Retry-After` so that refused clients return at a rate that the service can answer.
//!
//! With a constant delay, the retries of an overload are an overload themselves until their clients give up.

use std::time::Duration;

use tokio::time::Instant;

/// The part of the recent throughput that retries get.
const RETRY_SHARE: f64 = 0.4;
const MIN_RETRIES_PER_SECOND: f64 = 50.0;
const RATE_INTERVAL: Duration = Duration::from_millis(500);
const MIN_DELAY: Duration = Duration::from_secs(1);
/// Later turns wrap around into the second half of this time.
const MAX_DELAY_S: f64 = 120.0;
/// The assigned turns are forgotten after this time without a refusal.
const QUIET_TIME: Duration = Duration::from_secs(3);

pub(super) struct RetrySchedule {
    interval_start: Instant,
    finished_count: u32,
    queries_per_second: f64,
    last_refusal_time: Option<Instant>,
    last_turn_time: Instant,
}

impl RetrySchedule {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            interval_start: now,
            finished_count: 0,
            queries_per_second: 0.0,
            last_refusal_time: None,
            last_turn_time: now,
        }
    }

    pub fn record_finished_query(&mut self) {
        self.finished_count += 1;
        let elapsed = self.interval_start.elapsed();
        if elapsed >= RATE_INTERVAL {
            self.queries_per_second = f64::from(self.finished_count) / elapsed.as_secs_f64();
            (self.interval_start, self.finished_count) = (Instant::now(), 0);
        }
    }

    /// Returns the queries that have recently ended in a second.
    pub fn get_completion_rate(&self) -> f64 {
        self.queries_per_second
    }

    fn has_refused_recently(&self) -> bool {
        self.last_refusal_time.is_some_and(|time| time.elapsed() < QUIET_TIME)
    }

    /// Returns the time until the turn of a query that is refused now.
    pub fn assign_turn(&mut self) -> Duration {
        let now = Instant::now();
        if !self.has_refused_recently() {
            self.last_turn_time = now;
        }
        self.last_refusal_time = Some(now);
        let retries_per_second = (RETRY_SHARE * self.queries_per_second).max(MIN_RETRIES_PER_SECOND);
        self.last_turn_time = self.last_turn_time.max(now) + Duration::from_secs_f64(1.0 / retries_per_second);
        let (delay_s, wrap_s) = ((self.last_turn_time - now).as_secs_f64(), MAX_DELAY_S / 2.0);
        Duration::from_secs_f64(delay_s.min(wrap_s + delay_s % wrap_s)).max(MIN_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn turns_follow_the_throughput_and_are_forgotten_after_the_overload() {
        let mut schedule = RetrySchedule::new();
        for _ in 0..1000 {
            tokio::time::advance(Duration::from_millis(1)).await;
            schedule.record_finished_query();
        }
        let delays_s: Vec<_> = (0..100_000).map(|_| schedule.assign_turn().as_secs()).collect();
        assert_eq!([delays_s[0], delays_s[4000], delays_s[40_000], delays_s[52_000]], [1, 10, 100, 70]);
        tokio::time::advance(2 * QUIET_TIME).await;
        assert_eq!(schedule.assign_turn(), MIN_DELAY);
    }
}
