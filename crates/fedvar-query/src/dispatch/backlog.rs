//! Bounds the tasks that wait for a site whose permits or link cannot carry the demand (journal/site-backlog.md).
//!
//! By Little's law, a task waits for the open tasks divided by the rate at which they end. So a site may have as many
//! open tasks as it has ended in the target time. That needs no estimate of its capacity, and holds at each coordinator.
//! Single variants have their own limit, because they pass the larger reads on a shared link, and would hide their wait.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use parking_lot::Mutex;

use crate::plan::{Plan, TargetForm};

/// The time for which the tasks of a saturated site wait. It keeps the site busy although their sizes differ widely.
const TARGET_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// Queries differ widely in their cost, so the limit does not fall below that for the mean rate of this time.
const MEAN_RATE_DURATION: Duration = Duration::from_secs(4);
/// Added to the limit, so that it can grow from 0, and the coordinators converge to equal shares.
const MIN_TASK_COUNT: u32 = 8;
/// Replace those two while the queue raises the site's response time. They bring that below the least of a slow site.
const LINK_QUEUE_LIMITS: (Duration, u32) = (Duration::from_millis(150), 1);
/// A site that ends fewer tasks than one in this time would miss a default timeout even with [`MIN_TASK_COUNT`].
/// Unless it [`SiteState::is_advancing`], it is slow, and no query is refused or kept waiting for it.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(2);
/// The first tasks of a surge share the link, so none may end for this long.
const MAX_PROGRESS_CREDIT: Duration = Duration::from_secs(6);

/// The interactive tasks of this coordinator at one site, of single variants or of the other targets.
#[derive(Default)]
pub(crate) struct TaskQueue {
    open_task_count: AtomicU32,
    /// Since the last update.
    read_count: AtomicU32,
    /// The tasks that have read the site, with weights that decay in the target time and in [`MEAN_RATE_DURATION`].
    recent_read_counts: Mutex<[f64; 2]>,
    /// 0 while the site is not saturated.
    max_task_count: AtomicU32,
}

impl TaskQueue {
    pub(super) fn record_read(&self) {
        self.read_count.fetch_add(1, Relaxed);
    }

    /// Adds the `read_count` of the time `elapsed`, and returns the tasks that end in `target_latency`.
    fn update_rate(&self, read_count: u32, target_latency: Duration, elapsed: Duration) -> u32 {
        let [recent_count, lasting_count] = &mut *self.recent_read_counts.lock();
        for (count, duration) in [(&mut *recent_count, target_latency), (lasting_count, MEAN_RATE_DURATION)] {
            *count = *count * (-elapsed.div_duration_f64(duration)).exp() + f64::from(read_count);
        }
        recent_count.max(*lasting_count * target_latency.div_duration_f64(MEAN_RATE_DURATION).min(1.0)) as u32
    }

    pub fn count_open_tasks(&self) -> u32 {
        self.open_task_count.load(Relaxed)
    }

    /// Returns `None` unless the site is saturated.
    pub fn get_max_task_count(&self) -> Option<u32> {
        Some(self.max_task_count.load(Relaxed)).filter(|&count| count > 0)
    }
}

/// What is known of a site at an update.
pub(super) struct SiteState {
    /// A reader reports a queue.
    pub is_backlogged: bool,
    /// A reader gets data. Readers rotate among the users, so the tasks of a surge end together, and late.
    pub is_advancing: bool,
    pub may_have_link_queue: bool,
    /// The site's tasks take much longer than usual, although it is not slow.
    pub has_long_delay: bool,
    pub base_latency: Duration,
}

#[derive(Default)]
pub(super) struct SiteBacklog {
    queues: [Arc<TaskQueue>; 2],
    /// Grows with the time, and falls by [`MAX_READ_INTERVAL`] with each read.
    progress_deficit: Mutex<Duration>,
    is_delaying: AtomicBool,
}

impl SiteBacklog {
    pub fn get_queue(&self, plan: &Plan) -> &Arc<TaskQueue> {
        &self.queues[usize::from(matches!(plan.target.form, TargetForm::Variant))]
    }

    /// `elapsed` is the time since the last call. Returns whether the site is saturated.
    pub fn update_limits(&self, site: SiteState, elapsed: Duration) -> bool {
        let read_counts = self.queues.each_ref().map(|queue| queue.read_count.swap(0, Relaxed));
        let (has_queue, mut deficit) = (site.is_backlogged || site.has_long_delay, self.progress_deficit.lock());
        let max_deficit = if has_queue && !site.is_advancing { 2 * MAX_PROGRESS_CREDIT } else { Duration::ZERO };
        *deficit = (*deficit + elapsed).saturating_sub(MAX_READ_INTERVAL * read_counts.iter().sum()).min(max_deficit);
        let is_delaying = has_queue && *deficit < MAX_PROGRESS_CREDIT;
        self.is_delaying.store(is_delaying, Relaxed);
        // The reads of a heavy user's small queries are of a lower class, so they show as no backlog.
        let is_saturated = (site.is_backlogged || site.is_advancing) && is_delaying;
        let (target_delay, min_task_count) =
            if site.may_have_link_queue { LINK_QUEUE_LIMITS } else { (TARGET_QUEUE_DELAY, MIN_TASK_COUNT) };
        for (queue, read_count) in self.queues.iter().zip(read_counts) {
            let task_count = queue.update_rate(read_count, target_delay + site.base_latency * 3 / 2, elapsed);
            queue.max_task_count.store(if is_saturated { min_task_count + task_count } else { 0 }, Relaxed);
        }
        is_saturated
    }

    /// Returns whether the site is saturated, and has over half of the open tasks that it may have.
    pub fn is_long(&self) -> bool {
        let is_long = |queue: &Arc<TaskQueue>| {
            queue.get_max_task_count().is_some_and(|count| 2 * queue.count_open_tasks() > count)
        };
        self.queues.iter().any(is_long)
    }

    /// Returns whether the site's tasks wait in a queue that advances.
    pub fn is_delaying(&self) -> bool {
        self.is_delaying.load(Relaxed)
    }
}

/// One query's part of a site's open tasks, until it is dropped.
pub(crate) struct OpenTasks {
    queue: Arc<TaskQueue>,
    task_count: u32,
}

impl OpenTasks {
    pub fn new(queue: Arc<TaskQueue>, task_count: u32) -> Self {
        let mut tasks = Self { queue, task_count: 0 };
        tasks.add_tasks(task_count);
        tasks
    }

    pub(super) fn add_tasks(&mut self, task_count: u32) {
        self.task_count += task_count;
        self.queue.open_task_count.fetch_add(task_count, Relaxed);
    }

    pub(super) fn remove_tasks(&mut self, task_count: u32) {
        self.task_count -= task_count;
        self.queue.open_task_count.fetch_sub(task_count, Relaxed);
    }
}

impl Drop for OpenTasks {
    fn drop(&mut self) {
        if self.task_count > 0 {
            self.remove_tasks(self.task_count);
        }
    }
}
