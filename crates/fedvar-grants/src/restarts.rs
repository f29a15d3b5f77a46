//! The slow start of a worker whose predecessor has crashed. See `journal/grants.md`.
//!
//! Each crash puts the worker's permits into quarantine, so a crash loop would otherwise use up every cap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fedvar_lease::timing::compute_quarantine;
use fedvar_protocol::grants::{GrantTable, Pool, WorkerId};

use crate::placement::MIN_PERMITS_PER_READER;
use crate::planner::Observations;

/// A restarted worker's share doubles after each such time.
const DOUBLING_TIME: Duration = Duration::from_secs(10);
/// The least share is a sixteenth.
const MAX_HALVING_COUNT: u32 = 4;

/// Returns the crashes in succession at `rpc_address`, for a worker that is not yet in the table.
pub(crate) fn count_crashes(table: &GrantTable, rpc_address: &str) -> u32 {
    let entries = table.workers.values().chain(table.expired_workers.values());
    let predecessors = entries.filter(|entry| entry.rpc_address == rpc_address && !entry.is_draining);
    predecessors.map(|entry| entry.crash_count.saturating_add(1)).max().unwrap_or(0)
}

fn get_uptime(worker: WorkerId, observations: &Observations) -> Duration {
    observations.reports.get(&worker).map_or(Duration::ZERO, |report| report.uptime)
}

fn get_quarantine(pool: &Pool) -> Duration {
    compute_quarantine(Duration::from_millis(pool.max_read_duration_ms))
}

/// Forgets the crashes at the address of each worker that has outlived every quarantine.
pub(crate) fn reset_crash_counts(table: &mut GrantTable, observations: &Observations) {
    let quarantine = table.pools.values().map(get_quarantine).max().unwrap_or_default();
    for (&worker, entry) in &mut table.workers {
        if get_uptime(worker, observations) > quarantine {
            entry.crash_count = 0;
        }
    }
}

/// The eligible workers whose predecessors can still be in one pool's quarantine.
pub(crate) struct RestartedWorkers {
    /// How often each one's share is halved.
    halving_counts: BTreeMap<WorkerId, u32>,
    stable_count: usize,
}

impl RestartedWorkers {
    /// `crash_counts` has those of the `worker_count` eligible workers that have any.
    pub fn new(
        pool: &Pool,
        crash_counts: &[(WorkerId, u32)],
        worker_count: usize,
        observations: &Observations,
    ) -> Self {
        let count_halvings = |&(worker, crash_count): &(WorkerId, u32)| {
            let uptime = get_uptime(worker, observations);
            let doubling_count = uptime.div_duration_f64(DOUBLING_TIME) as u32;
            let halving_count = (crash_count - 1).min(MAX_HALVING_COUNT).saturating_sub(doubling_count);
            (uptime <= get_quarantine(pool)).then_some((worker, halving_count))
        };
        let halving_counts: BTreeMap<_, _> = crash_counts.iter().filter_map(count_halvings).collect();
        Self { stable_count: worker_count - halving_counts.len(), halving_counts }
    }

    /// Returns the workers that get no permit, because others can read the site.
    ///
    /// A minority of the workers cannot carry the load of all sites, so it gets only the small caps to itself.
    pub fn list_excluded_workers(&self, budget: u32) -> BTreeSet<WorkerId> {
        let is_small_cap = (budget as usize) < MIN_PERMITS_PER_READER;
        let has_enough_others = self.stable_count >= if is_small_cap { 1 } else { self.halving_counts.len() };
        self.halving_counts.keys().copied().filter(|_| has_enough_others).collect()
    }

    /// Returns the most readers that the site may have. Each takes at least one permit.
    pub fn limit_group_size(&self, budget: u32) -> usize {
        let halving_count = self.halving_counts.values().min().filter(|_| self.stable_count == 0);
        (budget >> halving_count.unwrap_or(&0)).max(budget.min(1)) as usize
    }

    /// `equal_share` is the budget of the site, divided by its readers.
    pub fn limit_share(&self, worker: WorkerId, share: u32, equal_share: u32) -> u32 {
        match self.halving_counts.get(&worker) {
            None | Some(0) => share,
            Some(halving_count) => share.min((equal_share >> halving_count).max(1)),
        }
    }
}
