//! The recent peak of the permits that a reader needs.

use std::time::Duration;

use tokio::time::Instant;

/// The peak covers at least 10 s.
const BUCKET_DURATION: Duration = Duration::from_secs(1);
const BUCKET_COUNT: usize = 11;
/// It exceeds the interval of the heartbeats, so that one of them reports every need.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Demand {
    /// The latest first.
    peaks: [usize; BUCKET_COUNT],
    bucket_start: Instant,
    last_need_time: Option<Instant>,
}

impl Demand {
    pub fn new() -> Self {
        Self { peaks: [0; BUCKET_COUNT], bucket_start: Instant::now(), last_need_time: None }
    }

    pub fn record_need(&mut self, permit_count: usize, now: Instant) {
        if now >= self.bucket_start + BUCKET_DURATION {
            self.peaks.rotate_right(1);
            (self.peaks[0], self.bucket_start) = (0, now);
        }
        self.peaks[0] = self.peaks[0].max(permit_count);
        if permit_count > 0 {
            self.last_need_time = Some(now);
        }
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        self.last_need_time.is_none_or(|time| now >= time + IDLE_TIMEOUT)
    }

    pub fn get_peak(&self) -> u32 {
        self.peaks.into_iter().max().unwrap_or(0) as u32
    }
}
