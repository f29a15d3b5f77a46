//! Selects a task's reader by rendezvous hashing, so the loss of a reader moves only its own runs.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use fedvar_protocol::catalog::Residency;
use fedvar_protocol::grants::WorkerId;
pub(crate) use fedvar_protocol::hash::mix_hash;
pub(crate) use fedvar_protocol::placement::hash_text;
use fedvar_protocol::placement::{COPY_COUNT, RunLayout, count_higher_readers, rank_reader};
use fedvar_protocol::task::WorkClass;
use itertools::Itertools;

use super::health::Worker;
use super::reader_shares::ShareToken;
use super::readers::{ReaderDirectory, ReaderTable};
use crate::plan::{Plan, Work};

/// The placement of one query's tasks. It is the same for every class and coordinator.
pub(super) struct Placer<'a> {
    plan: &'a Plan,
    directory: &'a ReaderDirectory,
    query_hash: u64,
    /// The query is expected to read from the sites, so any reader serves it at the same cost.
    is_movable: bool,
    share_tokens: Vec<ShareToken>,
}

impl<'a> Placer<'a> {
    pub fn new(plan: &'a Plan, directory: &'a ReaderDirectory, query_id: u128) -> Self {
        let query_hash = mix_hash((query_id >> 64) as u64, query_id as u64);
        let is_movable = plan.class == WorkClass::Interactive && !directory.cached_windows.is_cached(plan);
        Self { plan, directory, query_hash, is_movable, share_tokens: Vec::new() }
    }

    /// Prefers a healthy reader, and then one that is not among the task's `recent_workers`.
    pub fn select_reader<'t>(
        &mut self,
        table: &'t ReaderTable,
        task_index: usize,
        [last_worker, earlier_worker]: [Option<WorkerId>; 2],
    ) -> Option<&'t Arc<Worker>> {
        let (task, planned) = (&self.plan.tasks[task_index], self.plan.get_task_dataset(task_index));
        let (class, tuning, dataset) = (self.plan.class, &self.directory.tuning, &planned.dataset);
        let contig = &self.plan.target.contigs[task.contig_index as usize].key;
        let run_key = RunLayout::from(tuning).compute_run_key(dataset, contig, task.run_index.into());
        let is_counted = class == WorkClass::Interactive && self.plan.tasks.len() <= 4 * self.plan.datasets.len();
        let (run_rate, total_rate) =
            if is_counted { self.directory.run_rates.count_task(run_key, self.query_hash) } else { (0, 0) };
        // Every reader caches a hot run, so a run is spread only if it would unbalance its one reader.
        let worker_rate = f64::from(total_rate) / table.count_workers() as f64;
        let is_hot = run_rate >= MIN_HOT_RUN_RATE && f64::from(run_rate) >= HOT_RUN_SHARE * worker_rate;
        let key = if is_hot { self.query_hash } else { run_key };
        let has_resident_counts = self.plan.sites[planned.site_index].site.resident == Residency::Counts;
        let uses_resident_data =
            dataset.summary_path.is_some() && (has_resident_counts || matches!(task.work, Work::Lookups(_)));
        let is_movable = self.is_movable && !uses_resident_data;
        let group = table.get_group(&dataset.site)?;
        let lacks_copy = |worker: &Worker| {
            count_higher_readers(run_key, worker.id, group.workers.iter().map(|reader| reader.id)) >= COPY_COUNT
        };
        // The reader that has the stale data can be the first to report the outage, so the third attempt may go to it.
        let seeks_stale_data =
            earlier_worker.is_some() && self.plan.sites[planned.site_index].site.stale_if_error_ms > 0;
        let rank_health = |worker: &&Arc<Worker>| {
            let id = Some(worker.id);
            let health = (worker.is_avoided(class), !seeks_stale_data && group.health.is_failing(worker.id));
            (
                health,
                id == last_worker,
                id == earlier_worker,
                uses_resident_data.then(|| (lacks_copy(worker), group.is_loading(worker, &dataset.site))),
                group.is_warming_up(worker.id),
                is_movable.then(|| (worker.is_overloaded(), worker.get_distance_rank())),
            )
        };
        let rank_hash = |worker: &&Arc<Worker>| Reverse(rank_reader(key, worker.id));
        // A frequent run stays with its reader, which will cache it.
        let has_queue = || group.load.is_congested() || group.health.is_backlogged();
        if !(is_movable && run_rate <= SAMPLING_PERIOD && tuning.balances_readers && has_queue()) {
            return group.workers.iter().min_by_key(|worker| (rank_health(worker), rank_hash(worker)));
        }
        let mut readers = group.workers.iter().min_set_by_key(rank_health);
        readers.sort_by_key(rank_hash);
        let (&reader, token) = group.load.shares.select_reader(&readers, |worker| worker.id)?;
        self.share_tokens.push(token);
        Some(reader)
    }
}

/// A hot run has at least this share of an average worker's interactive tasks (journal/placement.md).
const HOT_RUN_SHARE: f64 = 0.5;
const MIN_HOT_RUN_RATE: u32 = 200;
const RUN_COUNTER_COUNT: usize = 1 << 14;
/// One query in this many is counted, so that threads rarely write to a shared counter.
const SAMPLING_PERIOD: u32 = 8;

/// Estimates the tasks per second of each run, as 1 to 2 times the true rate. Runs that share a
/// counter add up. The last counter is the total.
pub(super) struct RunRates(Box<[AtomicU32]>);

impl Default for RunRates {
    fn default() -> Self {
        Self((0..=RUN_COUNTER_COUNT).map(|_| AtomicU32::new(0)).collect())
    }
}

impl RunRates {
    /// Counts a task, and returns the rate of its run and of all runs.
    pub fn count_task(&self, run_key: u64, query_hash: u64) -> (u32, u32) {
        let count_task = |counter: &AtomicU32| match query_hash % u64::from(SAMPLING_PERIOD) {
            0 => counter.fetch_add(SAMPLING_PERIOD, Relaxed),
            _ => counter.load(Relaxed),
        };
        (count_task(&self.0[run_key as usize % RUN_COUNTER_COUNT]), count_task(&self.0[RUN_COUNTER_COUNT]))
    }

    /// Call it once a second.
    pub fn halve_counters(&self) {
        self.0.iter().for_each(|counter| counter.store(counter.load(Relaxed) / 2, Relaxed));
    }
}
