//! When a slow read is repeated.

use std::time::Duration;

use fedvar_core::task::WorkClass;
use fedvar_core::tuning::{HedgingPolicy, StorageTuning};

use crate::schedule::LatencyWindow;

/// A shorter delay would repeat reads that only wait for a CPU.
const MIN_DELAY: Duration = Duration::from_millis(25);

const MIN_SAMPLE_COUNT: usize = 5;

/// Hedges are at most this share of the first attempts, plus the saved tokens.
const TOKENS_PER_READ: f64 = 0.15;
const INITIAL_TOKEN_COUNT: f64 = 10.0;
const MAX_TOKEN_COUNT: f64 = 20.0;

/// Early hedges shorten the ordinary tail. They leave this many tokens for reads that have stalled.
const STALL_TOKEN_COUNT: f64 = 6.0;

pub(crate) struct Hedging {
    tuning: StorageTuning,
    /// Times to the response head, for interactive and for bulk reads.
    latencies: [LatencyWindow<256>; 2],
    token_count: f64,
}

impl Hedging {
    pub fn new(tuning: StorageTuning) -> Self {
        Self { tuning, latencies: Default::default(), token_count: INITIAL_TOKEN_COUNT }
    }

    pub fn record_latency(&mut self, class: WorkClass, latency: Duration) {
        self.latencies[usize::from(class != WorkClass::Interactive)].record_sample(latency);
    }

    /// Returns the samples of `class`, or of the other class while it has too few.
    pub fn get_latencies(&self, class: WorkClass) -> &LatencyWindow<256> {
        let index = usize::from(class != WorkClass::Interactive);
        let (own, other) = (&self.latencies[index], &self.latencies[1 - index]);
        if own.len() >= MIN_SAMPLE_COUNT.min(other.len()) { own } else { other }
    }

    /// Adds a first attempt to the budget, and returns the time after which it counts as slow.
    pub fn start_read(&mut self, class: WorkClass) -> Option<Duration> {
        self.token_count = (self.token_count + TOKENS_PER_READ).min(MAX_TOKEN_COUNT);
        let delay = match self.tuning.hedging {
            HedgingPolicy::Off => return None,
            HedgingPolicy::Fixed => None,
            HedgingPolicy::Adaptive => self.compute_adaptive_delay(class),
        };
        Some(delay.unwrap_or(Duration::from_millis(self.tuning.fixed_hedge_delay_ms)).max(MIN_DELAY))
    }

    /// Takes a token if `acquire_permit` then succeeds.
    pub fn spend_token<P>(&mut self, is_early: bool, acquire_permit: impl FnOnce() -> Option<P>) -> Option<P> {
        let required_count = if is_early { STALL_TOKEN_COUNT + 1.0 } else { 1.0 };
        (self.token_count >= required_count).then(acquire_permit)?.inspect(|_| self.token_count -= 1.0)
    }

    /// The lower bound spares a site whose reads all take the same time. The upper bound keeps hedging
    /// useful when stalls are more frequent than the quantile allows for.
    fn compute_adaptive_delay(&self, class: WorkClass) -> Option<Duration> {
        let latencies = Some(self.get_latencies(class)).filter(|latencies| latencies.len() >= MIN_SAMPLE_COUNT)?;
        let median = latencies.get_quantile(0.5)?;
        Some(latencies.get_quantile(self.tuning.hedge_quantile)?.clamp(median * 3 / 2, median * 4))
    }
}
