//! The budget for sending a late task to a second reader.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU32};
use std::time::Duration;

/// A hedge costs this many credits, and each task that reads the site earns one.
const HEDGE_COST: i32 = 32;
const MAX_HEDGE_CREDIT: i32 = 64 * HEDGE_COST;

/// Limits the interactive tasks of one site that are also sent to a second reader.
///
/// A hedge that wins is refunded. One slow worker is therefore bypassed for as long as it is slow,
/// while a site that is slow for every reader gets at most 3% more tasks.
pub(super) struct HedgeBudget {
    /// A moving mean over the tasks that read the site.
    mean_latency_us: AtomicU32,
    credit: AtomicI32,
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self { mean_latency_us: AtomicU32::new(0), credit: AtomicI32::new(MAX_HEDGE_CREDIT / 4) }
    }
}

impl HedgeBudget {
    /// Concurrent updates can overwrite each other, which only drops samples.
    pub fn record_read(&self, latency: Duration) {
        let latency_us = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX);
        let mean_us = Some(self.mean_latency_us.load(Relaxed)).filter(|&mean_us| mean_us > 0).unwrap_or(latency_us);
        self.mean_latency_us.store(mean_us - mean_us / 16 + latency_us / 16, Relaxed);
        self.add_credit(1);
    }

    pub fn refund_hedge(&self) {
        self.add_credit(HEDGE_COST);
    }

    fn add_credit(&self, amount: i32) {
        if self.credit.load(Relaxed) < MAX_HEDGE_CREDIT {
            self.credit.fetch_add(amount, Relaxed);
        }
    }

    /// Returns whether a task of this age gets a hedge, and if so pays for it.
    pub fn take_hedge(&self, age: Duration) -> bool {
        let delay = 4 * Duration::from_micros(self.mean_latency_us.load(Relaxed).into());
        let pay = |credit| (credit >= HEDGE_COST).then_some(credit - HEDGE_COST);
        age >= delay && self.credit.fetch_update(Relaxed, Relaxed, pay).is_ok()
    }
}
