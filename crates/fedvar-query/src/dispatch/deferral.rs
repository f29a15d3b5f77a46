//! Keeps a scan's large tasks at the coordinator until their reader has room for them.
//!
//! A worker advances all of its tasks together, so a task that it has received cannot move to an
//! idle reader without repeated work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::task::WorkClass;

use super::health::{BUSY_TASKS_PER_THREAD, Worker};
use super::placement::mix_hash;
use super::{Attempt, Call, Dispatcher};

/// A scan keeps tasks of at least this source size until a reader has room for them (journal/scale-out.md).
const MIN_DEFERRED_TASK_SIZE: u64 = 16 << 20;
/// A worker with this many tasks of other scans for each thread gets all tasks, so that the scans share their reads.
const SHARED_TASKS_PER_THREAD: u32 = 8;
/// After this time, a task at a worker without a decoding backlog is waiting for its site.
const SITE_WAIT_THRESHOLD: Duration = Duration::from_secs(1);

pub(super) struct DeferredQueue {
    pub worker: Arc<Worker>,
    /// By the task's index within its dataset and then by a hash, so that the workers spread over the sites.
    pub attempts: BTreeMap<(usize, u64), Attempt>,
}

impl Dispatcher<'_> {
    pub(super) fn is_large_task(&self, attempt: Attempt) -> bool {
        let dataset = self.plan.get_task_dataset(attempt.task_index as usize);
        self.plan.class == WorkClass::Scan
            && dataset.cost.byte_count / dataset.tasks.len() as u64 >= MIN_DEFERRED_TASK_SIZE
    }

    pub(super) fn list_open_calls(&self, worker: WorkerId) -> impl Iterator<Item = &Call> + Clone {
        self.calls.values().filter(move |call| call.worker.id == worker && call.attempts.iter().any(Option::is_some))
    }

    /// A retry starts at once.
    pub(super) fn is_deferrable(&self, attempt: Attempt) -> bool {
        self.is_large_task(attempt) && self.tasks[attempt.task_index as usize].recent_workers[0].is_none()
    }

    pub(super) fn defer_attempt(&mut self, worker: &Arc<Worker>, attempt: Attempt) {
        let task_index = attempt.task_index as usize;
        let key =
            (task_index - self.plan.get_task_dataset(task_index).tasks.start, mix_hash(worker.id, task_index as u64));
        let create_queue = || DeferredQueue { worker: worker.clone(), attempts: BTreeMap::new() };
        self.deferred_queues.entry(worker.id).or_insert_with(create_queue).attempts.insert(key, attempt);
    }

    /// Starts each task in its own call, so that the worker's count of tasks falls with each result.
    pub(super) fn start_deferred_attempts(&mut self) {
        let mut queues = std::mem::take(&mut self.deferred_queues);
        queues.retain(|_, DeferredQueue { worker, attempts }| {
            let thread_count = worker.get_decode_thread_count().unwrap_or(1);
            let open_calls = self.list_open_calls(worker.id);
            let other_task_count = worker.count_scan_tasks().saturating_sub(open_calls.clone().count() as u32);
            let is_shared = other_task_count >= SHARED_TASKS_PER_THREAD * thread_count;
            let is_active =
                |call: &&Call| call.start_time.elapsed() < SITE_WAIT_THRESHOLD || !worker.has_idle_decoder();
            let mut active_count = open_calls.filter(is_active).count() as u32;
            while let Some(entry) = attempts.first_entry() {
                if !entry.get().is_needed(&self.tasks) {
                    entry.remove();
                } else if (active_count < BUSY_TASKS_PER_THREAD * thread_count && worker.reserve_spare_task())
                    || active_count < thread_count
                    || is_shared
                {
                    self.start_call(worker, std::iter::once(entry.remove()));
                    active_count += 1;
                } else {
                    break;
                }
            }
            !attempts.is_empty()
        });
        self.deferred_queues = queues;
    }

    /// Places the tasks of avoided workers anew.
    pub(super) fn requeue_deferred_attempts(&mut self) {
        let queues = self.deferred_queues.extract_if(.., |_, queue| queue.worker.is_avoided(WorkClass::Scan));
        self.ready_attempts.extend(queues.flat_map(|(_, queue)| queue.attempts.into_values()));
    }
}
