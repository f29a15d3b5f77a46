//! Tells a site that is slow from one whose link the readers themselves fill (journal/site-backlog.md).
//!
//! Both have a raised latency. A site that becomes slow is silent for about that long, whereas a full link is only after a surge.
//! Without such a silence, the coordinators send fewer tasks. The site is slow if that lowers its throughput, but
//! not its latency.

use std::time::Duration;

use tokio::time::Instant;

use super::throughput::{MIN_BYTES_PER_SECOND, Throughput};

/// A latency is raised at this value, or at [`SLOWDOWN_FACTOR`] times the usual one and [`MIN_SLOW_LATENCY`].
const SLOW_LATENCY: Duration = Duration::from_secs(1);
const SLOWDOWN_FACTOR: u32 = 8;
pub(super) const MIN_SLOW_LATENCY: Duration = Duration::from_millis(400);
/// The usual latency is the lowest median of this period.
const USUAL_LATENCY_LIFETIME: Duration = Duration::from_secs(86_400);
/// A silence explains a median of this many times its length, because the fastest response ends it.
const SILENCE_FACTOR: u32 = 3;
/// A queue has drained after its latency and this time, in which the coordinators have lowered their limits.
const TRIAL_DURATION: Duration = Duration::from_secs(4);
/// The responses from a draining queue take longer and longer, so a median of this factor starts the trial again.
const GROWTH_FACTOR: f64 = 1.5;
/// While the throughput keeps this share of that at the start of a trial, earlier tasks can still fill the link.
const MIN_THROUGHPUT_SHARE: f64 = 0.5;
/// For this long after a trial has lowered the latency, the link is the likely cause of a silence.
const FULL_LINK_LIFETIME: Duration = Duration::from_secs(30);
/// By then, the longest timeout has ended those tasks.
const MAX_DRAINING_TIME: Duration = Duration::from_secs(120);

/// The time in which the coordinators send fewer tasks, because no silence explains a raised median.
#[derive(Clone, Copy)]
struct Trial {
    median_latency: Duration,
    start_time: Instant,
    /// From then, the latency counts as the site's own.
    end_time: Instant,
    /// At `start_time`.
    bytes_per_second: f64,
}

#[derive(Default)]
pub(super) struct Slowness {
    median_latency: Option<Duration>,
    /// With the time at which it was seen.
    usual_latency: Option<(Duration, Instant)>,
    /// Since the latency was last normal.
    max_silence: Duration,
    /// In that time. Its responses can share the link, and all end late.
    had_surge: bool,
    /// The recent or the usual throughput, whichever is higher.
    bytes_per_second: f64,
    trial: Option<Trial>,
    /// When fewer tasks last lowered a raised latency.
    drained_time: Option<Instant>,
}

impl Slowness {
    pub fn get_median_latency(&self) -> Option<Duration> {
        self.median_latency
    }

    pub fn is_raised(&self, latency: Duration) -> bool {
        let compute_threshold = |usual: Duration| (usual * SLOWDOWN_FACTOR).clamp(MIN_SLOW_LATENCY, SLOW_LATENCY);
        self.usual_latency.is_some_and(|(usual, _)| latency >= compute_threshold(usual))
    }

    /// `silence` is the time for which the open requests have returned no data.
    pub fn record_silence(&mut self, silence: Duration) {
        self.max_silence = self.max_silence.max(silence);
    }

    pub fn record_throughput(&mut self, throughput: &Throughput, now: Instant) {
        self.bytes_per_second = throughput.bytes_per_second.max(throughput.usual_bytes_per_second);
        // The reads that a silence has deferred start together, and did not cause it.
        self.had_surge |= self.max_silence < MIN_SLOW_LATENCY
            && throughput.has_surge()
            && self.usual_latency.is_some_and(|(usual, _)| !self.is_raised(usual));
        if let Some(trial) = &mut self.trial
            && now < trial.end_time.min(trial.start_time + MAX_DRAINING_TIME)
            && throughput.bytes_per_second >= MIN_BYTES_PER_SECOND.max(MIN_THROUGHPUT_SHARE * trial.bytes_per_second)
        {
            trial.end_time = trial.end_time.max(now + trial.median_latency + TRIAL_DURATION);
        }
    }

    /// `median` includes `latency`.
    pub fn record_latency(&mut self, latency: Duration, median: Duration, now: Instant) {
        self.median_latency = Some(median);
        if self.usual_latency.is_none_or(|(usual, time)| median < usual || now > time + USUAL_LATENCY_LIFETIME) {
            self.usual_latency = Some((median, now));
        }
        if !self.is_raised(median) && !self.is_raised(latency) {
            (self.max_silence, self.had_surge) = (Duration::ZERO, false);
        }
        if !self.is_raised(median) && self.may_have_link_queue(now) {
            self.drained_time = Some(now);
        }
        let was_link_full = self.drained_time.is_some_and(|time| now < time + FULL_LINK_LIFETIME);
        let is_explained =
            median <= SILENCE_FACTOR * self.max_silence && !self.had_surge && !was_link_full && self.trial.is_none();
        if !self.is_raised(median) || is_explained {
            self.trial = None;
        } else if self.trial.is_none_or(|trial| median > trial.median_latency.mul_f64(GROWTH_FACTOR)) {
            let (start_time, bytes_per_second) =
                self.trial.map_or((now, self.bytes_per_second), |trial| (trial.start_time, trial.bytes_per_second));
            let end_time = now + median + TRIAL_DURATION;
            self.trial = Some(Trial { median_latency: median, start_time, end_time, bytes_per_second });
        }
    }

    /// Returns whether the latency is raised, and the readers' own requests can be the cause.
    pub fn may_have_link_queue(&self, now: Instant) -> bool {
        self.trial.is_some_and(|trial| now < trial.end_time)
    }

    /// Returns the median latency if the site is slow. It excludes the wait for a permit.
    pub fn get_slow_latency(&self, now: Instant) -> Option<Duration> {
        self.median_latency.filter(|&median| self.is_raised(median) && !self.may_have_link_queue(now))
    }
}
