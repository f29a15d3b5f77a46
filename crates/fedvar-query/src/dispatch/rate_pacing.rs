//! Keeps every reader of a site with `max_bytes_per_second` busy until a scan ends.
//!
//! The rate is divided among the readers, so the share of one that has finished its tasks would be unused. The tasks
//! therefore stay at the coordinator, and a reader without any takes those of another. Beside another scan, each
//! reader gets all of its own, because equal tasks share their reads only if they are at one reader at one time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::task::WorkClass;
use tokio::time::Instant;

use super::{Attempt, Dispatcher, MAX_TASKS_PER_CALL};

/// A shorter transfer ends before the readers' shares matter.
const MIN_TRANSFER_TIME_S: f64 = 4.0;
/// Above this rate, decoding limits a scan too, which the deferral of large tasks balances.
const MAX_BYTES_PER_SECOND: u64 = 128 << 20;
/// A reader has open tasks for at least this long at the site's whole rate.
const MIN_OPEN_TIME_S: f64 = 1.0;
/// A reader that has started a task more recently may be answering from its cache, and keeps its tasks.
const MIN_STALL_DURATION: Duration = Duration::from_millis(250);

/// A reader's count of tasks can be this much too high, because it is as old as its last ping.
const MAX_COUNT_ERROR: u32 = 2;

#[derive(Default)]
pub(super) struct PacedQueue {
    attempts: VecDeque<Attempt>,
    /// Each open call holds a clone.
    call_token: Arc<()>,
    last_start_time: Option<Instant>,
    /// This scan's open tasks of all sites at the reader, at the last check.
    open_task_count: u32,
}

/// The queues of one site's readers.
pub(super) type PacedSite = BTreeMap<WorkerId, PacedQueue>;

/// Returns the next attempt of `reader`, or else the last one of the longest queue that waits for the site.
fn take_attempt(queues: &mut PacedSite, reader: WorkerId, start_time: Instant) -> Option<Attempt> {
    let is_stalled =
        |queue: &&mut PacedQueue| queue.last_start_time.unwrap_or(start_time).elapsed() >= MIN_STALL_DURATION;
    queues.get_mut(&reader)?.attempts.pop_front().or_else(|| {
        queues.values_mut().filter(is_stalled).max_by_key(|queue| queue.attempts.len())?.attempts.pop_back()
    })
}

impl Dispatcher<'_> {
    /// A retry starts at once.
    pub(super) fn is_paced(&self, attempt: Attempt) -> bool {
        let site_index = self.get_site_index(attempt);
        let site = &self.plan.sites[site_index];
        self.plan.class == WorkClass::Scan
            && site.site.max_bytes_per_second.is_some_and(|rate| rate <= MAX_BYTES_PER_SECOND)
            && self.tasks[attempt.task_index as usize].recent_workers[0].is_none()
            && (self.paced_sites.contains_key(&site_index)
                || self.plan.estimate_transfer_time_s(site) >= MIN_TRANSFER_TIME_S)
    }

    pub(super) fn pace_attempt(&mut self, reader: WorkerId, attempt: Attempt) {
        let queues = self.paced_sites.entry(self.get_site_index(attempt)).or_default();
        queues.entry(reader).or_default().attempts.push_back(attempt);
    }

    /// Starts all tasks of each site whose readers run another scan.
    pub(super) fn release_shared_attempts(&mut self) {
        let (table, mut sites) = (self.table.clone(), std::mem::take(&mut self.paced_sites));
        for (&site_index, queues) in &mut sites {
            let readers = table.list_readers(&self.plan.sites[site_index].site.id);
            let mut is_shared = false;
            for reader in readers {
                let open_count =
                    self.list_open_calls(reader.id).flat_map(|call| call.attempts.iter().flatten()).count();
                let queue = queues.entry(reader.id).or_default();
                let own_count = std::mem::replace(&mut queue.open_task_count, open_count as u32).max(open_count as u32);
                is_shared |= reader.count_scan_tasks() > own_count + MAX_COUNT_ERROR;
            }
            for reader in readers.iter().filter(|reader| is_shared && !reader.is_avoided(WorkClass::Scan)) {
                let mut attempts = Vec::from(std::mem::take(&mut queues.entry(reader.id).or_default().attempts));
                attempts.retain(|attempt| attempt.is_needed(&self.tasks));
                for attempts in attempts.chunks(MAX_TASKS_PER_CALL) {
                    self.start_call(reader, attempts.iter().copied());
                }
            }
        }
        self.paced_sites = sites;
    }

    pub(super) fn start_paced_attempts(&mut self) {
        let mut sites = std::mem::take(&mut self.paced_sites);
        sites.retain(|&site_index, queues| self.start_site_attempts(site_index, queues));
        self.paced_sites = sites;
    }

    /// Returns whether attempts remain in `queues`.
    fn start_site_attempts(&mut self, site_index: usize, queues: &mut PacedSite) -> bool {
        let (table, site) = (self.table.clone(), &self.plan.sites[site_index]);
        let Some(group) = table.get_group(&site.site.id) else { return true };
        let is_avoided = |reader| group.is_avoided(reader, WorkClass::Scan);
        let has_healthy_reader = !group.workers.iter().all(|reader| is_avoided(reader));
        let mut queued_count: usize = queues.values().map(|queue| queue.attempts.len()).sum();
        let tasks_per_second = site.tasks.len() as f64 / self.plan.estimate_transfer_time_s(site);
        let min_open_count = (tasks_per_second * MIN_OPEN_TIME_S).ceil() as usize;
        for reader in group.workers.iter().filter(|reader| !(has_healthy_reader && is_avoided(reader))) {
            let call_token = queues.entry(reader.id).or_default().call_token.clone();
            // Many open tasks hide the site's latency, and few let the readers end together.
            while Arc::strong_count(&call_token) - 2 < min_open_count.max(queued_count / (2 * group.workers.len())) {
                let Some(attempt) = take_attempt(queues, reader.id, self.start_time) else { break };
                queued_count -= 1;
                if attempt.is_needed(&self.tasks) {
                    self.start_call(reader, std::iter::once(attempt)).pacing_token = Some(call_token.clone());
                    queues.entry(reader.id).or_default().last_start_time = Some(Instant::now());
                }
            }
        }
        queued_count > 0
    }
}
