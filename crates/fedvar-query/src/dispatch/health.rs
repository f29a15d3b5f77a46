//! Detects dead and paused workers by pings. Safety never depends on the result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::grants::{Reader, WorkerId};
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::protocol::PingWorker;
use fedvar_protocol::task::WorkClass;
use fedvar_rpc::{Channel, Lane, Transport};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(super) const PING_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// Moving a scan repeats many reads, so it waits this many times longer than a small task.
const SCAN_TIMEOUT_FACTOR: u32 = 5;
/// Limits the effect of one long pause on later timeouts.
const MAX_PEAK_LATENCY: Duration = Duration::from_millis(750);
/// The peak latency halves in about 7 s.
const PEAK_DECAY_PER_PING: f64 = 0.99;
/// A longer route is the new base after a minute for each 30 ms.
const BASE_RISE_PER_PING: Duration = Duration::from_micros(50);
const DISTANCE_UNIT: Duration = Duration::from_millis(25);

/// A worker with fewer scan tasks than this for each decoding thread can take those of others.
pub(super) const BUSY_TASKS_PER_THREAD: u32 = 2;

/// A worker is overloaded while its pings take this long, and [`OVERLOAD_FACTOR`] times the median worker's.
const MIN_OVERLOAD_LATENCY: Duration = Duration::from_millis(20);
const OVERLOAD_FACTOR: u32 = 2;

#[derive(Default)]
struct PingState {
    /// The start of the ping that has no answer yet.
    start_time: Option<Instant>,
    has_failed: bool,
    /// The start of the first ping after the last answered one.
    unanswered_since: Option<Instant>,
    /// The start of the last answered ping.
    answered_time: Option<Instant>,
    queue_delay: Duration,
    sites: BTreeMap<Name, SiteCondition>,
    warming_sites: Vec<Name>,
    /// A decaying maximum over the answered pings.
    peak_latency: Duration,
    /// A slowly rising minimum over the answered pings, which is the worker's distance.
    base_latency: Option<Duration>,
    /// Of the last answered pings, with the queue delays that they reported, the latest first.
    recent_latencies: [Duration; 2],
    decode_thread_count: Option<u32>,
    /// The recent pings that reported a scan backlog, one bit each.
    backlog_history: u8,
    scan_task_count: u32,
    /// The scan tasks that the worker can take before its next ping.
    spare_task_count: u32,
}

impl PingState {
    fn get_silence(&self) -> Duration {
        self.start_time.map_or(Duration::ZERO, |start_time| start_time.elapsed())
    }

    /// A pause delays only one ping, whereas a queue delays each.
    fn get_sustained_latency(&self) -> Duration {
        self.recent_latencies[0].min(self.recent_latencies[1])
    }
}

pub(crate) struct Worker {
    pub id: WorkerId,
    control_channel: Channel,
    interactive_channel: Channel,
    bulk_channel: Channel,
    pings: Mutex<PingState>,
    /// For small tasks, and for scans.
    is_avoided: [AtomicBool; 2],
    is_overloaded: AtomicBool,
    has_warming_sites: AtomicBool,
    has_site_conditions: AtomicBool,
    distance_rank: AtomicU32,
}

impl Worker {
    pub(super) fn new(reader: &Reader, transport: &Transport) -> Arc<Self> {
        Arc::new(Self {
            id: reader.worker,
            control_channel: transport.get_node_channel(&reader.rpc_address, reader.worker, Lane::Control),
            interactive_channel: transport.get_node_channel(&reader.rpc_address, reader.worker, Lane::Interactive),
            bulk_channel: transport.get_node_channel(&reader.rpc_address, reader.worker, Lane::Bulk),
            pings: Mutex::default(),
            is_avoided: Default::default(),
            is_overloaded: AtomicBool::new(false),
            has_warming_sites: AtomicBool::new(false),
            has_site_conditions: AtomicBool::new(false),
            distance_rank: AtomicU32::new(0),
        })
    }

    pub fn get_channel(&self, class: WorkClass) -> &Channel {
        if class == WorkClass::Interactive { &self.interactive_channel } else { &self.bulk_channel }
    }

    /// An avoided worker gets a task of `class` only if the site has no other reader.
    pub fn is_avoided(&self, class: WorkClass) -> bool {
        self.is_avoided[usize::from(class == WorkClass::Scan)].load(Relaxed)
    }

    /// An overloaded worker has a longer queue for its CPU than most others.
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded.load(Relaxed)
    }

    /// Returns 0 for a worker in this coordinator's region, and more for a farther one.
    pub fn get_distance_rank(&self) -> u32 {
        self.distance_rank.load(Relaxed)
    }

    pub(super) fn mark_removed(&self) {
        self.is_avoided.iter().for_each(|is_avoided| is_avoided.store(true, Relaxed));
    }

    /// Returns false if the condition of every site is the default.
    pub fn has_site_conditions(&self) -> bool {
        self.has_site_conditions.load(Relaxed)
    }

    pub fn get_site_condition(&self, site: &str) -> SiteCondition {
        self.pings.lock().sites.get(site).copied().unwrap_or_default()
    }

    /// Returns whether the worker's last ping said that it is still loading the resident data of `site`.
    pub fn is_warming_site(&self, site: &Name) -> bool {
        self.has_warming_sites.load(Relaxed) && self.pings.lock().warming_sites.binary_search(site).is_ok()
    }

    /// Returns the time since the first unanswered ping, if one has failed or is long overdue.
    pub fn get_unreachable_duration(&self) -> Option<Duration> {
        let pings = self.pings.lock();
        let duration = pings.unanswered_since?.elapsed();
        (pings.has_failed || duration >= MIN_SILENCE_TIMEOUT + PING_INTERVAL + pings.peak_latency).then_some(duration)
    }

    pub fn has_answered_within(&self, duration: Duration) -> bool {
        self.pings.lock().answered_time.is_some_and(|time| time.elapsed() < duration)
    }

    pub fn get_decode_thread_count(&self) -> Option<u32> {
        self.pings.lock().decode_thread_count
    }

    /// Returns whether most of the recent pings found scan data waiting to be decoded.
    pub fn is_decode_bound(&self) -> bool {
        self.pings.lock().backlog_history.count_ones() >= u8::BITS / 2
    }

    /// Returns whether none of the recent pings found scan data waiting to be decoded.
    pub fn has_idle_decoder(&self) -> bool {
        self.pings.lock().backlog_history == 0
    }

    /// Returns the scan tasks of all queries at the last ping.
    pub fn count_scan_tasks(&self) -> u32 {
        self.pings.lock().scan_task_count
    }

    pub fn count_spare_tasks(&self) -> u32 {
        if self.is_avoided(WorkClass::Scan) { 0 } else { self.pings.lock().spare_task_count }
    }

    /// Reserves room for one more scan task, if the worker has any.
    pub fn reserve_spare_task(&self) -> bool {
        let mut pings = self.pings.lock();
        let has_room = pings.spare_task_count > 0 && !self.is_avoided(WorkClass::Scan);
        pings.spare_task_count -= u32::from(has_room);
        has_room
    }

    /// Never returns.
    pub(super) async fn send_pings(self: Arc<Self>) {
        let open_lanes = async {
            // The first queries then wait for no handshake.
            let _ = tokio::join!(self.interactive_channel.call(&PingWorker), self.bulk_channel.call(&PingWorker));
        };
        tokio::join!(self.repeat_pings(), open_lanes);
    }

    async fn repeat_pings(&self) {
        loop {
            let start_time = *self.pings.lock().start_time.insert(Instant::now());
            self.pings.lock().unanswered_since.get_or_insert(start_time);
            let response = self.control_channel.call(&PingWorker).await;
            {
                let mut pings = self.pings.lock();
                (pings.start_time, pings.has_failed) = (None, response.is_err());
                if let Ok(capacity) = response {
                    let latency = start_time.elapsed().min(MAX_PEAK_LATENCY);
                    pings.peak_latency = pings.peak_latency.mul_f64(PEAK_DECAY_PER_PING).max(latency);
                    let base_latency =
                        pings.base_latency.map_or(latency, |base| latency.min(base + BASE_RISE_PER_PING));
                    pings.base_latency = Some(base_latency);
                    self.distance_rank.store(base_latency.div_duration_f64(DISTANCE_UNIT) as u32, Relaxed);
                    pings.recent_latencies = [latency + capacity.queue_delay, pings.recent_latencies[0]];
                    (pings.unanswered_since, pings.answered_time) = (None, Some(start_time));
                    self.has_site_conditions.store(!capacity.sites.is_empty(), Relaxed);
                    (pings.queue_delay, pings.sites) = (capacity.queue_delay, capacity.sites);
                    self.has_warming_sites.store(!capacity.warming_sites.is_empty(), Relaxed);
                    pings.warming_sites = capacity.warming_sites;
                    pings.scan_task_count = capacity.scan_task_count;
                    pings.decode_thread_count = Some(capacity.decode_thread_count);
                    pings.backlog_history = pings.backlog_history << 1 | u8::from(capacity.has_scan_backlog);
                    let busy_task_count = BUSY_TASKS_PER_THREAD * capacity.decode_thread_count;
                    pings.spare_task_count = busy_task_count.saturating_sub(capacity.scan_task_count);
                }
            }
            sleep(PING_INTERVAL).await;
        }
    }

    /// A worker whose own pings are often slow gets a longer timeout than `silence_timeout`.
    pub(super) fn update_health(&self, silence_timeout: Duration) {
        let pings = self.pings.lock();
        let silence = pings.get_silence();
        let timeout = silence_timeout.max(pings.peak_latency.mul_f64(1.5));
        for (is_avoided, factor) in self.is_avoided.iter().zip([1, SCAN_TIMEOUT_FACTOR]) {
            is_avoided.store(pings.has_failed || silence >= timeout * factor, Relaxed);
        }
    }
}

/// Returns the silence after which a worker is avoided.
///
/// It grows when most workers answer slowly, because then the cluster or this coordinator is short
/// of CPU, and moving tasks to readers that have not cached them only adds load.
pub(super) fn compute_silence_timeout<'a>(workers: impl Iterator<Item = &'a Arc<Worker>>) -> Duration {
    let get_latency =
        |pings: &PingState| pings.peak_latency.max(pings.get_silence().max(pings.queue_delay).min(MAX_PEAK_LATENCY));
    MIN_SILENCE_TIMEOUT.max(4 * compute_median(workers, get_latency))
}

pub(super) fn compute_median_queue_delay<'a>(workers: impl Iterator<Item = &'a Arc<Worker>>) -> Duration {
    compute_median(workers, |pings| pings.queue_delay)
}

pub(super) fn compute_median_link_delay<'a>(workers: impl Iterator<Item = &'a Arc<Worker>>) -> Duration {
    compute_median(workers, |pings| {
        pings.get_sustained_latency().saturating_sub(pings.base_latency.unwrap_or_default() + pings.queue_delay)
    })
}

/// A ping reports the queues of the tasks for a thread, but not for a site, so a slow site marks no worker.
pub(super) fn mark_overloaded_workers<'a>(workers: impl Iterator<Item = &'a Arc<Worker>> + Clone) {
    let median_latency = compute_median(workers.clone(), PingState::get_sustained_latency);
    let max_latency = MIN_OVERLOAD_LATENCY.max(OVERLOAD_FACTOR * median_latency);
    for worker in workers {
        worker.is_overloaded.store(worker.pings.lock().get_sustained_latency() > max_latency, Relaxed);
    }
}

fn compute_median<'a>(
    workers: impl Iterator<Item = &'a Arc<Worker>>,
    get_latency: impl Fn(&PingState) -> Duration,
) -> Duration {
    let mut latencies: Vec<_> = workers.map(|worker| get_latency(&worker.pings.lock())).collect();
    latencies.sort_unstable();
    latencies.get(latencies.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
