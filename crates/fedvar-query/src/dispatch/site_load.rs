//! The latency of a site's interactive tasks, and the budget for sending a late one to a second reader.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32};
use std::time::Duration;

use super::backlog::SiteBacklog;
use super::reader_shares::ReaderShares;
use crate::plan::Plan;

/// A hedge costs this many credits, and each task that reads the site earns one.
const HEDGE_COST: i32 = 32;
const MAX_HEDGE_CREDIT: i32 = 64 * HEDGE_COST;

/// A site is congested for [`CONGESTION_DURATION_S`] after its mean latency has exceeded this.
const CONGESTION_LATENCY_US: u32 = 1_000_000;
const CONGESTION_DURATION_S: u32 = 5;

/// The base latency follows a site that has become slower by 120 ms a minute.
const BASE_RISE_PER_UPDATE_US: u32 = 100;
/// It rises only up to this, because it also follows the queue of a long overload.
const MAX_RAISED_BASE_US: u32 = 1_000_000;

/// A hedge that wins is refunded. One slow worker is therefore bypassed for as long as it is slow,
/// while a site that is slow for every reader gets at most 3% more tasks.
pub(super) struct SiteLoad {
    /// A moving mean over the tasks that read the site.
    mean_latency_us: AtomicU32,
    /// A slowly rising minimum of `mean_latency_us`.
    base_latency_us: AtomicU32,
    credit: AtomicI32,
    remaining_congestion_s: AtomicU32,
    /// The tasks that have read the site in this second.
    read_count: AtomicU32,
    had_reads: AtomicBool,
    pub backlog: SiteBacklog,
    pub shares: ReaderShares,
}

impl Default for SiteLoad {
    fn default() -> Self {
        Self {
            mean_latency_us: AtomicU32::new(0),
            base_latency_us: AtomicU32::new(u32::MAX),
            credit: AtomicI32::new(MAX_HEDGE_CREDIT / 4),
            remaining_congestion_s: AtomicU32::new(0),
            read_count: AtomicU32::new(0),
            had_reads: AtomicBool::new(false),
            backlog: SiteBacklog::default(),
            shares: ReaderShares::default(),
        }
    }
}

impl SiteLoad {
    /// Concurrent updates can overwrite each other, which only drops samples.
    pub fn record_read(&self, plan: &Plan, latency: Duration) {
        let latency_us = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX);
        let mean_us = Some(self.mean_latency_us.load(Relaxed)).filter(|&mean_us| mean_us > 0).unwrap_or(latency_us);
        self.mean_latency_us.store(mean_us - mean_us / 16 + latency_us / 16, Relaxed);
        if mean_us > CONGESTION_LATENCY_US {
            self.remaining_congestion_s.store(CONGESTION_DURATION_S, Relaxed);
        }
        self.read_count.fetch_add(1, Relaxed);
        self.backlog.get_queue(plan).record_read();
        self.add_credit(1);
    }

    /// Returns by how much the mean latency exceeds 1.5 times its base, because a longer latency also varies more.
    ///
    /// Call it every 50 ms. Returns `None` unless a task has read the site in this second or the previous one.
    pub fn update_read_delay(&self) -> Option<Duration> {
        if self.read_count.load(Relaxed) == 0 && !self.had_reads.load(Relaxed) {
            return None;
        }
        let (mean_us, base_us) = (self.mean_latency_us.load(Relaxed), self.base_latency_us.load(Relaxed));
        let base_us = mean_us.min(base_us + if base_us < MAX_RAISED_BASE_US { BASE_RISE_PER_UPDATE_US } else { 0 });
        self.base_latency_us.store(base_us, Relaxed);
        Some(Duration::from_micros((mean_us - base_us).saturating_sub(base_us / 2).into()))
    }

    /// A site that hangs completes no read, so it is not congested, and queries end as partial.
    pub fn is_congested(&self) -> bool {
        self.remaining_congestion_s.load(Relaxed) > 0
    }

    /// Returns whether the site's tasks take so much longer than usual that they must wait in a queue.
    pub fn has_long_delay(&self) -> bool {
        let mean_latency = Duration::from_micros(self.mean_latency_us.load(Relaxed).into());
        let delay = mean_latency.saturating_sub(self.get_base_latency() * 3 / 2);
        self.is_congested() && delay.as_micros() > CONGESTION_LATENCY_US.into()
    }

    /// Returns the latency of a task without a queue.
    pub fn get_base_latency(&self) -> Duration {
        Duration::from_micros(self.base_latency_us.load(Relaxed).min(self.mean_latency_us.load(Relaxed)).into())
    }

    /// Call it while the site itself is degraded, so that its latency counts as no congestion, also after its recovery.
    pub fn clear_congestion(&self) {
        self.remaining_congestion_s.store(0, Relaxed);
    }

    /// Call it once a second.
    pub fn age_congestion(&self) {
        let _ = self.remaining_congestion_s.fetch_update(Relaxed, Relaxed, |seconds| seconds.checked_sub(1));
        self.had_reads.store(self.read_count.swap(0, Relaxed) > 0, Relaxed);
    }

    pub fn refund_hedge(&self) {
        self.add_credit(HEDGE_COST);
    }

    fn add_credit(&self, amount: i32) {
        if self.credit.load(Relaxed) < MAX_HEDGE_CREDIT {
            self.credit.fetch_add(amount, Relaxed);
        }
    }

    /// Returns whether a task of this age gets a hedge, and if so pays for it. It would only lengthen a backlog.
    pub fn take_hedge(&self, age: Duration) -> bool {
        let delay = 4 * Duration::from_micros(self.mean_latency_us.load(Relaxed).into());
        let pay = |credit| (credit >= HEDGE_COST).then_some(credit - HEDGE_COST);
        age >= delay && !self.backlog.is_long() && self.credit.fetch_update(Relaxed, Relaxed, pay).is_ok()
    }
}
