//! Detects dead and paused workers, and the runs and sites whose tasks need more than one reader.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU8, AtomicU32};
use std::time::Duration;

use fedvar_core::grants::{Reader, WorkerId};
use fedvar_core::protocol::PingWorker;
use fedvar_core::task::WorkClass;
use fedvar_rpc::{Channel, Lane, Transport};
use tokio::time::{sleep, timeout};

pub(super) const PING_INTERVAL: Duration = Duration::from_millis(100);
/// Moving a small task costs little, so it moves after a short silence.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(300);
/// Moving a scan repeats many reads, so it waits longer.
const LOSS_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Health {
    Healthy,
    Suspected,
    Lost,
}

pub(crate) struct Worker {
    pub id: WorkerId,
    control_channel: Channel,
    interactive_channel: Channel,
    bulk_channel: Channel,
    health: AtomicU8,
    /// 0 until the first answer to a ping.
    decode_thread_count: AtomicU32,
}

impl Worker {
    pub(super) fn new(reader: &Reader, transport: &Transport) -> Arc<Self> {
        Arc::new(Self {
            id: reader.worker,
            control_channel: transport.get_channel(&reader.rpc_address, Lane::Control),
            interactive_channel: transport.get_channel(&reader.rpc_address, Lane::Interactive),
            bulk_channel: transport.get_channel(&reader.rpc_address, Lane::Bulk),
            health: AtomicU8::new(Health::Healthy as u8),
            decode_thread_count: AtomicU32::new(0),
        })
    }

    pub fn get_channel(&self, class: WorkClass) -> &Channel {
        if class == WorkClass::Interactive { &self.interactive_channel } else { &self.bulk_channel }
    }

    /// An avoided worker gets a task of `class` only if the site has no other reader.
    pub fn is_avoided(&self, class: WorkClass) -> bool {
        let threshold = if class == WorkClass::Scan { Health::Lost } else { Health::Suspected };
        self.health.load(Relaxed) >= threshold as u8
    }

    pub(super) fn set_health(&self, health: Health) {
        if self.health.swap(health as u8, Relaxed) != health as u8 {
            tracing::debug!(worker = self.id, ?health, "the health of a worker changed");
        }
    }

    pub fn get_decode_thread_count(&self) -> Option<u32> {
        Some(self.decode_thread_count.load(Relaxed)).filter(|&count| count > 0)
    }

    /// Pings the worker forever. Safety never depends on the result.
    pub(super) async fn monitor_health(self: Arc<Self>, is_enabled: bool) {
        let report_health = |health| {
            if is_enabled {
                self.set_health(health);
            }
        };
        loop {
            let mut ping = std::pin::pin!(self.control_channel.call(&PingWorker));
            let mut response = timeout(SUSPICION_TIMEOUT, &mut ping).await;
            if response.is_err() {
                self.health.fetch_max(if is_enabled { Health::Suspected as u8 } else { 0 }, Relaxed);
                response = timeout(LOSS_TIMEOUT - SUSPICION_TIMEOUT, &mut ping).await;
            }
            let response = match response {
                Ok(response) => response,
                Err(_) => {
                    report_health(Health::Lost);
                    ping.await
                }
            };
            report_health(if response.is_ok() { Health::Healthy } else { Health::Lost });
            if let Ok(capacity) = response {
                self.decode_thread_count.store(capacity.decode_thread_count, Relaxed);
            }
            sleep(PING_INTERVAL).await;
        }
    }
}

pub(super) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(400);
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
        let delay = MIN_HEDGE_DELAY.max(4 * Duration::from_micros(self.mean_latency_us.load(Relaxed).into()));
        let pay = |credit| (credit >= HEDGE_COST).then_some(credit - HEDGE_COST);
        age >= delay && self.credit.fetch_update(Relaxed, Relaxed, pay).is_ok()
    }
}

const RUN_COUNTER_COUNT: usize = 1 << 14;
/// One query in this many is counted, so that threads rarely write to a shared counter.
const SAMPLING_PERIOD: u32 = 8;

/// Estimates the queries per second of each run. Runs that share a counter add up.
pub(super) struct RunRates(Box<[AtomicU32]>);

impl Default for RunRates {
    fn default() -> Self {
        Self((0..RUN_COUNTER_COUNT).map(|_| AtomicU32::new(0)).collect())
    }
}

impl RunRates {
    /// Counts a task, and returns the run's rate, which is 1 to 2 times the true rate.
    pub fn count_task(&self, run_key: u64, query_hash: u64) -> u32 {
        let counter = &self.0[run_key as usize % RUN_COUNTER_COUNT];
        match query_hash % u64::from(SAMPLING_PERIOD) {
            0 => counter.fetch_add(SAMPLING_PERIOD, Relaxed),
            _ => counter.load(Relaxed),
        }
    }

    /// Call it once a second.
    pub fn halve_counters(&self) {
        self.0.iter().for_each(|counter| counter.store(counter.load(Relaxed) / 2, Relaxed));
    }
}
