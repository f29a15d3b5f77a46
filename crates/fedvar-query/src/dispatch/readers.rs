//! The workers that can read each site.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use fedvar_ledger::Ledger;
use fedvar_protocol::Name;
use fedvar_protocol::grants::{GrantTable, WorkerId};
use fedvar_protocol::placement::{ReaderPlacement, RunLayout};
use fedvar_protocol::task::WorkClass;
use fedvar_protocol::tuning::QueryTuning;
use fedvar_rpc::Transport;
use itertools::Itertools;
use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::MAX_SLOW_SITE_QUEUE_DELAY;
use super::backlog::{SiteState, TaskQueue};
use super::congestion::CachedWindows;
use super::health::{
    MIN_SILENCE_TIMEOUT, PING_INTERVAL, Worker, compute_median_link_delay, compute_median_queue_delay,
    compute_silence_timeout, mark_overloaded_workers,
};
use super::placement::RunRates;
use super::site_health::SiteHealth;
use super::site_load::SiteLoad;
use crate::hot::HotBlocks;
use crate::pauses::PauseClock;
use crate::plan::{Plan, PlannedSite};

/// The time in which the successor of a lost reader loads the site's indexes and keys.
const WARM_UP_DURATION: Duration = Duration::from_secs(5);
/// The time in which the pings of a new reader show that it is loading the site's resident data.
const JOINING_DURATION: Duration = Duration::from_secs(1);
/// Workers that lack CPU hold their permits longer, and so report a backlog at many sites. A query would rarely find room
/// at all of them, so only the windows apply for [`STARVATION_DURATION`] after such a wait for a thread.
const MIN_STARVED_QUEUE_DELAY: Duration = Duration::from_millis(8);
const MIN_STARVED_SITE_COUNT: usize = 8;
const STARVATION_DURATION: Duration = Duration::from_secs(3);
/// The read delay of a site that is itself slow counts up to this, so a longer one is due to the service's load.
pub(crate) const MAX_SLOW_SITE_READ_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ReaderGroup {
    pub workers: Vec<Arc<Worker>>,
    pub load: Arc<SiteLoad>,
    pub health: Arc<SiteHealth>,
    warm_up_ends: BTreeMap<WorkerId, Instant>,
    /// When each reader joined the group, unless it is among the first.
    joining_times: BTreeMap<WorkerId, Instant>,
}

impl ReaderGroup {
    pub fn is_warming_up(&self, worker: WorkerId) -> bool {
        self.warm_up_ends.get(&worker).is_some_and(|&end| Instant::now() < end)
    }

    /// Returns whether `worker` is new to `site`, and lacks some of the resident data of its runs.
    pub fn is_loading(&self, worker: &Worker, site: &Name) -> bool {
        let joining_time = self.joining_times.get(&worker.id);
        joining_time.is_some_and(|time| time.elapsed() < JOINING_DURATION) || worker.is_warming_site(site)
    }

    /// Returns the joining times of the group that has `workers` in place of this one's.
    fn record_joins(&self, workers: &[Arc<Worker>]) -> BTreeMap<WorkerId, Instant> {
        let mut times = self.joining_times.clone();
        times.retain(|_, time| time.elapsed() < JOINING_DURATION);
        let new_readers = workers.iter().filter(|worker| self.workers.iter().all(|known| known.id != worker.id));
        times.extend(new_readers.map(|worker| (worker.id, Instant::now())));
        times
    }

    /// Returns the warm-up ends of the group that has `workers` in place of this one's.
    fn plan_warm_up(&self, workers: &[Arc<Worker>]) -> BTreeMap<WorkerId, Instant> {
        let mut ends = self.warm_up_ends.clone();
        ends.retain(|&worker, _| self.is_warming_up(worker));
        if self.workers.iter().any(|worker| worker.is_avoided(WorkClass::Interactive)) {
            let successors = workers.iter().filter(|worker| self.workers.iter().all(|known| known.id != worker.id));
            ends.extend(successors.map(|worker| (worker.id, Instant::now() + WARM_UP_DURATION)));
        }
        ends
    }

    /// The tasks of `class` at an avoided reader go to another one too.
    pub fn is_avoided(&self, worker: &Worker, class: WorkClass) -> bool {
        worker.is_avoided(class) || self.health.has_failed_for_long(worker.id)
    }
}

/// A site whose permits or link cannot carry the demand.
pub(crate) struct SaturatedSite {
    pub id: Name,
    pub queue: Arc<TaskQueue>,
    /// The tasks that a query would add.
    pub task_count: u32,
}

/// The sites of which this coordinator reaches no reader.
#[derive(Clone, Copy)]
pub(crate) struct UnreachableSites {
    pub site_count: usize,
    /// None of their readers has answered for this long.
    pub duration: Duration,
}

/// The readers of every site under one grant table.
#[derive(Default)]
pub(super) struct ReaderTable {
    grants: Arc<GrantTable>,
    workers: BTreeMap<WorkerId, Arc<Worker>>,
    groups: foldhash::HashMap<Name, ReaderGroup>,
}

impl ReaderTable {
    pub fn get_group(&self, site: &str) -> Option<&ReaderGroup> {
        self.groups.get(site)
    }

    pub fn has_failing_reader(&self) -> bool {
        self.groups.values().any(|group| group.health.has_failing_reader())
    }

    /// Returns the lower median over the sites with recent reads, which a slow site or its queue does not raise.
    fn update_read_delay(&self) -> Duration {
        let update_group = |group: &ReaderGroup| Some((group.load.update_read_delay()?, group.health.is_degraded()));
        let mut delays = Vec::from_iter(self.groups.values().filter_map(update_group));
        delays.sort_unstable();
        match delays.get(delays.len().saturating_sub(1) / 2) {
            Some(&(delay, false)) => delay,
            Some(&(delay, true)) if delays.len() > 1 => delay.min(MAX_SLOW_SITE_READ_DELAY),
            _ => Duration::ZERO,
        }
    }

    /// `elapsed` is the time since the last call. Returns the number of saturated sites.
    fn update_backlogs(&self, elapsed: Duration) -> usize {
        let mut saturated_count = 0;
        for ReaderGroup { load, health, .. } in self.groups.values() {
            let state = SiteState {
                is_backlogged: health.is_backlogged(),
                is_advancing: health.is_advancing(),
                may_have_link_queue: health.may_have_link_queue(),
                has_long_delay: load.has_long_delay(),
                base_latency: load.get_base_latency(),
            };
            saturated_count += usize::from(load.backlog.update_limits(state, elapsed));
        }
        saturated_count
    }

    pub fn count_workers(&self) -> usize {
        self.workers.len()
    }

    pub fn list_readers(&self, site: &str) -> &[Arc<Worker>] {
        self.get_group(site).map_or(&[], |group| &group.workers)
    }
}

pub(crate) struct ReaderDirectory {
    transport: Transport,
    pub(super) ledger: Ledger,
    table: RwLock<Arc<ReaderTable>>,
    silence_timeout_ms: AtomicU32,
    /// Of the median worker.
    queue_delay_us: AtomicU32,
    link_delay_us: AtomicU32,
    read_delay_us: AtomicU32,
    /// 0 until every reader has reported its own.
    decode_thread_count: AtomicU32,
    has_saturated_site: AtomicBool,
    pub cached_windows: CachedWindows,
    pub rerouted_tasks: Counter,
    pub pauses: PauseClock,
    pub hot_blocks: HotBlocks,
    pub(super) run_rates: RunRates,
    pub tuning: QueryTuning,
}

impl ReaderDirectory {
    pub fn new(transport: Transport, tuning: QueryTuning, hot_blocks: HotBlocks, ledger: Ledger) -> Self {
        Self {
            transport,
            ledger,
            table: RwLock::default(),
            silence_timeout_ms: AtomicU32::new(MIN_SILENCE_TIMEOUT.as_millis() as u32),
            queue_delay_us: AtomicU32::new(0),
            link_delay_us: AtomicU32::new(0),
            read_delay_us: AtomicU32::new(0),
            decode_thread_count: AtomicU32::new(0),
            has_saturated_site: AtomicBool::new(false),
            cached_windows: CachedWindows::default(),
            rerouted_tasks: Counter::default(),
            pauses: PauseClock::default(),
            hot_blocks,
            run_rates: RunRates::default(),
            tuning,
        }
    }

    pub(super) fn get_table(&self) -> Arc<ReaderTable> {
        let table = self.table.read().clone();
        if Arc::ptr_eq(&table.grants, &self.ledger.get_local_grants()) {
            return table;
        }
        let mut table = self.table.write();
        let grants = self.ledger.get_local_grants();
        if !Arc::ptr_eq(&table.grants, &grants) {
            *table = Arc::new(self.build_table(grants, &table));
        }
        table.clone()
    }

    fn build_table(&self, grants: Arc<GrantTable>, previous: &ReaderTable) -> ReaderTable {
        let mut table = ReaderTable { grants: grants.clone(), ..ReaderTable::default() };
        for site in grants.pools.keys().map(|key| &key.site).dedup() {
            let workers = grants.list_readers(site).into_iter().map(|reader| {
                let known_worker = previous.workers.get(&reader.worker).cloned();
                let get_worker = || known_worker.unwrap_or_else(|| Worker::new(&reader, &self.transport));
                table.workers.entry(reader.worker).or_insert_with(get_worker).clone()
            });
            let (load, health) =
                previous.get_group(site).map(|group| (group.load.clone(), group.health.clone())).unwrap_or_default();
            let workers: Vec<_> = workers.collect();
            let warm_up_ends = previous.get_group(site).map(|group| group.plan_warm_up(&workers)).unwrap_or_default();
            let joining_times = previous.get_group(site).map(|group| group.record_joins(&workers)).unwrap_or_default();
            let group = ReaderGroup { workers, load, health, warm_up_ends, joining_times };
            table.groups.insert(site.clone(), group);
        }
        table
    }

    pub fn describe_placement(&self) -> ReaderPlacement {
        let table = self.get_table();
        let addresses = table.grants.workers.iter().map(|(&id, worker)| (id, worker.rpc_address.clone())).collect();
        let layout = RunLayout::from(&self.tuning);
        let mut placement = ReaderPlacement { readers_by_site: BTreeMap::new(), addresses, layout };
        for (site, group) in &table.groups {
            placement.readers_by_site.insert(site.clone(), group.workers.iter().map(|worker| worker.id).collect());
        }
        placement
    }

    /// Returns the decoding threads of all readers, unless a reader has not reported its own.
    pub fn count_decode_threads(&self) -> Option<u32> {
        Some(self.decode_thread_count.load(Relaxed)).filter(|&count| count > 0)
    }

    /// Returns the saturated sites at which `plan` has open tasks.
    pub fn list_saturated_sites(&self, plan: &Plan) -> Vec<SaturatedSite> {
        let Some(table) = self.has_saturated_site.load(Relaxed).then(|| self.get_table()) else { return Vec::new() };
        let find_saturation = |site: &PlannedSite| {
            let task_count = Some(plan.count_open_tasks_at(site) as u32).filter(|&count| count > 0)?;
            let queue = table.get_group(&site.site.id)?.load.backlog.get_queue(plan);
            queue.get_max_task_count()?;
            Some(SaturatedSite { id: site.site.id.clone(), queue: queue.clone(), task_count })
        };
        plan.sites.iter().filter_map(find_saturation).collect()
    }

    /// Returns whether a saturated site has half of the open tasks that it may have.
    pub fn has_long_backlog(&self) -> bool {
        self.has_saturated_site.load(Relaxed)
            && self.get_table().groups.values().any(|group| group.load.backlog.is_long())
    }

    /// Returns whether the service's own load explains why tasks of `class` at `site` have not ended.
    pub fn is_delayed_by_load(&self, site: &str, class: WorkClass) -> bool {
        let is_overloaded =
            self.get_queue_delay() >= MAX_SLOW_SITE_QUEUE_DELAY || self.get_read_delay() > MAX_SLOW_SITE_READ_DELAY;
        self.get_table().get_group(site).is_some_and(|group| {
            let has_bulk_queue = class != WorkClass::Interactive && group.health.is_advancing();
            // The least window of bulk reads can keep a small link's latency raised, so its site can count as slow.
            (has_bulk_queue || ((is_overloaded || group.load.backlog.is_delaying()) && !group.health.is_degraded()))
                && group.workers.iter().any(|worker| !worker.is_avoided(WorkClass::Scan))
        })
    }

    /// Returns the wait for a thread at this coordinator, or at the median worker if that is longer.
    pub fn get_queue_delay(&self) -> Duration {
        self.transport.get_queue_delay().max(Duration::from_micros(self.queue_delay_us.load(Relaxed).into()))
    }

    /// Returns by how much the round trip to the median worker exceeds its minimum.
    pub fn get_link_delay(&self) -> Duration {
        Duration::from_micros(self.link_delay_us.load(Relaxed).into())
    }

    /// Returns by how much the interactive tasks that read the median site exceed their usual latency.
    ///
    /// It is measured here, so it includes each queue that they pass: for threads, memory, permits, links and decoding.
    pub fn get_read_delay(&self) -> Duration {
        Duration::from_micros(self.read_delay_us.load(Relaxed).into())
    }

    pub fn get_site_health(&self, site: &str) -> Option<Arc<SiteHealth>> {
        Some(self.get_table().get_group(site)?.health.clone())
    }

    pub fn is_reader_avoided(&self, site: &str, id: WorkerId) -> bool {
        self.get_table().get_group(site).is_some_and(|group| {
            group.health.is_failing(id)
                || group.workers.iter().any(|worker| worker.id == id && worker.is_avoided(WorkClass::Scan))
        })
    }

    pub fn find_unreachable_sites(&self) -> Option<UnreachableSites> {
        let table = self.get_table();
        table.workers.values().find_map(|worker| worker.get_unreachable_duration())?;
        // `None` is the minimum, so one reachable reader excludes its site.
        let get_duration =
            |group: &ReaderGroup| group.workers.iter().map(|worker| worker.get_unreachable_duration()).min()?;
        let durations: Vec<_> = table.groups.values().filter_map(get_duration).collect();
        Some(UnreachableSites { site_count: durations.len(), duration: durations.into_iter().min()? })
    }

    /// Counts the sites whose readers have answered no ping that was sent within `duration`.
    pub fn count_unreachable_sites(&self, duration: Duration) -> usize {
        let table = self.get_table();
        let groups = table.groups.values().filter(|group| !group.workers.is_empty());
        groups.filter(|group| !group.workers.iter().any(|worker| worker.has_answered_within(duration))).count()
    }

    /// Returns the least age at which a task is hedged. A silent worker is avoided before that.
    pub(super) fn get_min_hedge_delay(&self) -> Duration {
        Duration::from_millis(self.silence_timeout_ms.load(Relaxed).into()) + 2 * PING_INTERVAL
    }

    /// Pings each reader, and ages the statistics of runs and sites. Never returns.
    pub async fn monitor_workers(&self) {
        let mut monitors = BTreeMap::<WorkerId, (Arc<Worker>, AbortOnDropHandle<()>)>::new();
        let (mut last_update_time, mut last_decay_time, mut had_conditions) = (Instant::now(), Instant::now(), false);
        let mut starvation_end = Instant::now();
        loop {
            self.pauses.record_tick();
            let table = self.get_table();
            let is_removed = |id: &WorkerId, (worker, _): &mut (Arc<Worker>, _)| {
                table.workers.get(id).is_none_or(|current| !Arc::ptr_eq(current, worker))
            };
            // The tasks that are still at a worker without grants move to other readers.
            monitors.extract_if(.., is_removed).for_each(|(_, (worker, _))| worker.mark_removed());
            let silence_timeout = compute_silence_timeout(table.workers.values());
            self.silence_timeout_ms.store(silence_timeout.as_millis() as u32, Relaxed);
            for worker in table.workers.values() {
                let start_monitor =
                    || (worker.clone(), AbortOnDropHandle::new(tokio::spawn(worker.clone().send_pings())));
                monitors.entry(worker.id).or_insert_with(start_monitor);
                worker.update_health(silence_timeout);
            }
            // The pass after the last condition resets the sites.
            let has_conditions = table.workers.values().any(|worker| worker.has_site_conditions());
            let updates_sites = std::mem::replace(&mut had_conditions, has_conditions) || has_conditions;
            for (site, group) in table.groups.iter().filter(|_| updates_sites) {
                group.health.update_from_readers(site, &group.workers);
                if group.health.is_degraded() {
                    group.load.clear_congestion();
                }
            }
            let elapsed = std::mem::replace(&mut last_update_time, Instant::now()).elapsed();
            let saturated_count = table.update_backlogs(elapsed);
            if self.get_queue_delay() >= MIN_STARVED_QUEUE_DELAY {
                starvation_end = Instant::now() + STARVATION_DURATION;
            }
            let is_starved = saturated_count >= MIN_STARVED_SITE_COUNT && Instant::now() < starvation_end;
            self.has_saturated_site.store(saturated_count > 0 && !is_starved, Relaxed);
            self.queue_delay_us.store(compute_median_queue_delay(table.workers.values()).as_micros() as u32, Relaxed);
            self.link_delay_us.store(compute_median_link_delay(table.workers.values()).as_micros() as u32, Relaxed);
            self.read_delay_us.store(table.update_read_delay().as_micros() as u32, Relaxed);
            mark_overloaded_workers(table.workers.values());
            let thread_count: Option<u32> = table.workers.values().map(|worker| worker.get_decode_thread_count()).sum();
            self.decode_thread_count.store(thread_count.unwrap_or(0), Relaxed);
            if last_decay_time.elapsed() >= Duration::from_secs(1) {
                self.run_rates.halve_counters();
                self.cached_windows.age_windows();
                table.groups.values().for_each(|group| group.load.age_congestion());
                last_decay_time = Instant::now();
            }
            sleep(PING_INTERVAL / 2).await;
        }
    }
}
