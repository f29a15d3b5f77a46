//! When a slow read is repeated.

use std::time::Duration;

use fedvar_protocol::task::WorkClass;
use fedvar_protocol::tuning::{HedgingPolicy, StorageTuning};

use tokio::time::Instant;

use crate::schedule::LatencyWindow;

/// The delay of fixed hedging, and of adaptive hedging before its first samples.
const FIXED_DELAY: Duration = Duration::from_millis(80);
/// The latency quantile after which adaptive hedging sends a second request (journal/hedging.md).
const ADAPTIVE_QUANTILE: f64 = 0.9;
/// The quantile while permits are spare. With a second hedge soon after, a read then takes about 1.26 requests.
const EAGER_QUANTILE: f64 = 0.77;
const EAGER_REPEAT_FRACTION: f64 = 0.7;
/// Permits are spare while there are more of them than interactive reads in this time.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// A query waits for its most distant sites, so from this median on, permits are also spare while half of them are free.
const MIN_DISTANT_LATENCY: Duration = Duration::from_millis(100);
/// So many hedges follow each other after the same delay, because a hedge stalls as often as a first attempt.
const EVEN_HEDGE_COUNT: u32 = 3;
/// With larger parts, a region waits several times longer than a variant (journal/site-scheduling.md).
const CONGESTED_PART_SIZE: u64 = 160 << 10;

/// A shorter delay would repeat reads that only wait for a CPU.
const MIN_DELAY: Duration = Duration::from_millis(25);

const MIN_SAMPLE_COUNT: usize = 5;
const MIN_BASE_SAMPLE_COUNT: usize = 16;
/// The first responses to a burst are its fastest, so the base follows the mean of the median over this time.
const BASE_SMOOTHING_TIME: Duration = Duration::from_secs(2);
const BASE_LATENCY_LIFETIME: Duration = Duration::from_secs(600);

/// The usual variation of the latency lets a request overtake one that has started up to this much earlier.
const OVERTAKING_MARGIN: Duration = Duration::from_millis(100);
/// No request is longer than 1 MiB.
const SIZE_CLASS_COUNT: usize = 20;

/// Hedges would congest a link again as soon as its queue has drained, so a congestion counts for this long.
const CONGESTION_DURATION: Duration = Duration::from_secs(3);

/// Hedges are at most this share of the first attempts, plus the saved tokens.
const TOKENS_PER_READ: f64 = 0.15;
/// While permits are spare, a read that needed no hedge earns this in addition. A site that has become slow earns none.
const TOKENS_PER_FAST_READ: f64 = 0.19;
const INITIAL_TOKEN_COUNT: f64 = 10.0;
const MAX_TOKEN_COUNT: f64 = 20.0;

/// Early hedges shorten the ordinary tail. They leave this many tokens for reads that have stalled.
const STALL_TOKEN_COUNT: f64 = 6.0;

/// When the hedges of one read start.
#[derive(Clone, Copy)]
pub(crate) struct HedgeSchedule {
    /// The time after which the read counts as slow.
    pub delay: Duration,
    /// Permits were spare when the read started.
    pub is_eager: bool,
}

impl HedgeSchedule {
    /// Returns the time from the latest of `hedge_count` hedges, which started at `age`, to the next one.
    pub fn compute_interval(self, hedge_count: u32, age: Duration) -> Duration {
        let interval = if hedge_count < EVEN_HEDGE_COUNT { self.delay } else { age.min(self.delay * 4) };
        interval.mul_f64(if self.is_eager { EAGER_REPEAT_FRACTION } else { 1.0 })
    }
}

#[derive(Clone, Copy)]
struct SmoothedMedian {
    median: Duration,
    first_time: Instant,
    update_time: Instant,
}

impl SmoothedMedian {
    /// Returns the mean once it covers [`BASE_SMOOTHING_TIME`].
    fn add_median(&mut self, median: Duration, now: Instant) -> Option<Duration> {
        let (elapsed, age) = (now - std::mem::replace(&mut self.update_time, now), now - self.first_time);
        if !elapsed.is_zero() {
            let weight = elapsed.div_duration_f64(age.min(BASE_SMOOTHING_TIME)).min(1.0);
            self.median = self.median.mul_f64(1.0 - weight) + median.mul_f64(weight);
        }
        (age >= BASE_SMOOTHING_TIME).then_some(self.median)
    }
}

fn get_size_class(size: u64) -> usize {
    (size.max(1).ilog2() as usize).min(SIZE_CLASS_COUNT - 1)
}

pub(crate) struct Hedging {
    tuning: StorageTuning,
    /// Times to the response head, for interactive and for bulk reads.
    latencies: [LatencyWindow<256>; 2],
    /// By class.
    smoothed_medians: [Option<SmoothedMedian>; 2],
    /// By the bits of the size, the start and the size of the latest request that has been answered.
    answered_requests: [Option<(Instant, u64)>; SIZE_CLASS_COUNT],
    /// The lowest recent smoothed median of either class, and when it was seen.
    base_latency: Option<(Duration, Instant)>,
    last_congestion_time: Option<Instant>,
    token_count: f64,
    /// The interactive reads of the current and of the previous [`RATE_INTERVAL`], and the end of the current one.
    read_counts: [usize; 2],
    interval_end: Instant,
}

impl Hedging {
    pub fn new(tuning: StorageTuning) -> Self {
        Self {
            tuning,
            latencies: Default::default(),
            smoothed_medians: [None; 2],
            answered_requests: [None; SIZE_CLASS_COUNT],
            base_latency: None,
            last_congestion_time: None,
            token_count: INITIAL_TOKEN_COUNT,
            read_counts: [0; 2],
            interval_end: Instant::now(),
        }
    }

    /// `latency` ends with the head of the response to a request for `size` bytes.
    pub fn record_latency(&mut self, class: WorkClass, size: u64, start_time: Instant, latency: Duration) {
        let answered_request = &mut self.answered_requests[get_size_class(size)];
        *answered_request = Some((start_time, size)).max(*answered_request);
        let (index, now) = (usize::from(class != WorkClass::Interactive), Instant::now());
        let latencies = &mut self.latencies[index];
        latencies.record_sample(latency);
        if let Some(median) = latencies.get_quantile(0.5).filter(|_| latencies.len() >= MIN_BASE_SAMPLE_COUNT)
            && let initial = (SmoothedMedian { median, first_time: now, update_time: now })
            && let Some(median) = self.smoothed_medians[index].get_or_insert(initial).add_median(median, now)
            && self.base_latency.is_none_or(|(base, time)| median < base || now > time + BASE_LATENCY_LIFETIME)
        {
            self.base_latency = Some((median, now));
        }
        let medians = self.base_latency.zip(self.get_latencies(WorkClass::Interactive).get_quantile(0.5));
        if class == WorkClass::Interactive
            && medians.is_some_and(|((base, _), median)| median > base * 3 / 2 + MIN_DELAY)
        {
            self.last_congestion_time = Some(now);
        }
    }

    /// Returns whether the site has answered a later request of at least `size`, so that no queue explains the wait.
    pub fn is_overtaken(&self, size: u64, start_time: Instant) -> bool {
        let mut requests = self.answered_requests[get_size_class(size)..].iter().flatten();
        requests.any(|&(time, answered_size)| time > start_time + OVERTAKING_MARGIN && answered_size >= size)
    }

    /// Returns the samples of `class`, or of the other class while it has too few.
    pub fn get_latencies(&self, class: WorkClass) -> &LatencyWindow<256> {
        let index = usize::from(class != WorkClass::Interactive);
        let (own, other) = (&self.latencies[index], &self.latencies[1 - index]);
        if own.len() >= MIN_SAMPLE_COUNT.min(other.len()) { own } else { other }
    }

    /// Adds a first attempt to the budget of a reader with `free_count` of its `permit_count`. Returns `None` if hedging is off.
    pub fn start_read(&mut self, class: WorkClass, permit_count: usize, free_count: usize) -> Option<HedgeSchedule> {
        self.add_tokens(TOKENS_PER_READ);
        let has_spare_permits = class == WorkClass::Interactive
            && (self.count_read() < permit_count
                || (2 * free_count >= permit_count
                    && self.get_latencies(class).get_quantile(0.5) >= Some(MIN_DISTANT_LATENCY)));
        let is_eager = has_spare_permits && self.tuning.hedging == HedgingPolicy::Adaptive && !self.is_congested();
        let delay = match self.tuning.hedging {
            HedgingPolicy::Off => return None,
            HedgingPolicy::Fixed => None,
            HedgingPolicy::Adaptive => {
                self.compute_adaptive_delay(class, if is_eager { EAGER_QUANTILE } else { ADAPTIVE_QUANTILE })
            }
        };
        Some(HedgeSchedule { delay: delay.unwrap_or(FIXED_DELAY).max(MIN_DELAY), is_eager })
    }

    /// Call it for an eager read that ended within its delay.
    pub fn record_fast_read(&mut self) {
        self.add_tokens(TOKENS_PER_FAST_READ);
    }

    fn add_tokens(&mut self, token_count: f64) {
        self.token_count = (self.token_count + token_count).min(MAX_TOKEN_COUNT);
    }

    /// Counts an interactive read, and returns the recent number in one [`RATE_INTERVAL`].
    fn count_read(&mut self) -> usize {
        let now = Instant::now();
        if now >= self.interval_end {
            let previous_count = if now < self.interval_end + RATE_INTERVAL { self.read_counts[0] } else { 0 };
            (self.read_counts, self.interval_end) = ([0, previous_count], now + RATE_INTERVAL);
        }
        self.read_counts[0] += 1;
        self.read_counts[0].max(self.read_counts[1])
    }

    /// Takes a token if `acquire_permit` then succeeds.
    pub fn spend_token<P>(&mut self, is_early: bool, acquire_permit: impl FnOnce() -> Option<P>) -> Option<P> {
        if is_early && self.is_congested() {
            return None;
        }
        let required_count = if is_early { STALL_TOKEN_COUNT + 1.0 } else { 1.0 };
        (self.token_count >= required_count).then(acquire_permit)?.inspect(|_| self.token_count -= 1.0)
    }

    /// Returns the size of the parts of an interactive read while the site is congested.
    pub fn get_congested_part_size(&self) -> Option<u64> {
        self.is_congested().then_some(CONGESTED_PART_SIZE)
    }

    /// A raised median means a queue at the site or on its link, which early hedges would lengthen.
    fn is_congested(&self) -> bool {
        self.last_congestion_time.is_some_and(|time| time.elapsed() < CONGESTION_DURATION)
    }

    /// The lower bound spares a site whose reads all take the same time. The upper bound keeps hedging
    /// useful when stalls are more frequent than the quantile allows for.
    fn compute_adaptive_delay(&self, class: WorkClass, quantile: f64) -> Option<Duration> {
        let latencies = Some(self.get_latencies(class)).filter(|latencies| latencies.len() >= MIN_SAMPLE_COUNT)?;
        let median = latencies.get_quantile(0.5)?;
        Some(latencies.get_quantile(quantile)?.clamp(median + MIN_DELAY.max(median / 8).min(median / 2), median * 4))
    }
}
