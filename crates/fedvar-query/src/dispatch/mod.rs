//! Sends one query's tasks to readers, and sends them again until one reader answers.

mod backlog;
mod congestion;
mod deferral;
mod health;
mod list_sums;
mod placement;
mod probe;
mod rate_pacing;
mod reader_shares;
mod readers;
mod site_health;
mod site_load;
mod stealing;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::protocol::{RunTasks, TaskReply, TaskResult};
use fedvar_protocol::task::{
    DataFailure, SiteFailure, SizeFailure, TaskError, TaskOutput, UserKey, WorkClass, WorkerFailure,
};
use fedvar_rpc::{Channel, RpcError};
use futures::stream::{self, AbortHandle, Abortable, BoxStream, SelectAll, StreamExt};
use tokio::time::{Instant, Sleep, sleep_until};

pub(crate) use self::backlog::OpenTasks;
use self::deferral::DeferredQueue;
use self::health::Worker;
pub(crate) use self::list_sums::sum_resident_counts;
use self::placement::Placer;
pub(crate) use self::placement::{hash_text, mix_hash};
pub(crate) use self::probe::{probe_sites, send_probes};
use self::readers::ReaderTable;
pub(crate) use self::readers::{MAX_SLOW_SITE_READ_DELAY, ReaderDirectory, SaturatedSite, UnreachableSites};
use self::site_health::MIN_CONFIRMING_READER_COUNT;
pub(crate) use self::site_health::SiteHealth;
use self::site_load::SiteLoad;
use crate::plan::{Plan, TaskBuilder};
use crate::site_error::{FailureClass, SiteError};

/// How often open calls are checked. Most queries end before their first check, and at 50 ms the
/// checks took a third of an overloaded coordinator's CPU.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(800);
/// With a longer wait for a thread, a site's latency can be due to the workers' own load.
const MAX_SLOW_SITE_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The share of a site's byte rate that a reader has before its grant grows.
const MIN_READER_RATE_SHARE: f64 = 0.1;
const MAX_TASKS_PER_CALL: usize = 1024;
/// The most workers that run one task at the same time.
const MAX_ATTEMPT_COUNT: u8 = 4;

pub(crate) enum Event {
    Output { task_index: usize, min_margin: u64, output: TaskOutput },
    SiteFailed { site_index: usize, error: SiteError },
    DatasetRetired { site_index: usize },
    TooLarge(SizeFailure),
}

#[derive(Clone, Copy, Default)]
struct TaskState {
    is_needed: bool,
    /// Increases when the task is queued anew, which makes its earlier attempts obsolete.
    generation: u32,
    min_margin: u64,
    /// The workers that run the task now.
    attempt_count: u8,
    failure_count: u8,
    site_failure_count: u8,
    is_hedged: bool,
    /// The last workers that got the task, the latest first.
    recent_workers: [Option<WorkerId>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Attempt {
    task_index: u32,
    generation: u32,
}

impl Attempt {
    fn is_needed(self, tasks: &[TaskState]) -> bool {
        let task = &tasks[self.task_index as usize];
        task.is_needed && task.generation == self.generation
    }
}

struct Call {
    worker: Arc<Worker>,
    /// In the order of the request. An entry is `None` once the worker has answered it.
    attempts: Vec<Option<Attempt>>,
    start_time: Instant,
    abort_handle: AbortHandle,
    /// Counts the call among its reader's open tasks at a site with a byte rate.
    pacing_token: Option<Arc<()>>,
}

/// The ID of a call, and its next response or `None` at its end.
type CallItem = (u64, Option<Result<TaskReply, RpcError>>);

pub(crate) struct CallContext {
    pub query_id: u128,
    pub user: UserKey,
    pub deadline: Instant,
    /// The most time that the service's own load adds to `deadline`.
    pub max_timeout_extension: Duration,
    /// The class in which the workers schedule the tasks.
    pub task_class: WorkClass,
    /// A site that is slow, or has returned no data for this long, is given up before the deadline.
    pub max_site_silence: Duration,
}

pub(crate) struct Dispatcher<'a> {
    plan: &'a Plan,
    directory: &'a ReaderDirectory,
    context: &'a CallContext,
    placer: Placer<'a>,
    task_builder: TaskBuilder,
    start_time: Instant,
    /// The context's, unless a second pass has extended it.
    pub deadline: Instant,
    /// Refreshed at every check.
    table: Arc<ReaderTable>,
    tasks: Vec<TaskState>,
    /// Its tasks count against the limit of a saturated site. Those of a hot block's load pass no admission, so they
    /// would take all of it.
    pub counts_open_tasks: bool,
    /// By site index, the needed tasks that count so. It is empty until one is queued.
    open_tasks: Vec<Option<OpenTasks>>,
    /// Attempts to start at the next call of [`Self::wait_for_events`].
    ready_attempts: Vec<Attempt>,
    delayed_attempts: Vec<(Instant, Attempt)>,
    deferred_queues: BTreeMap<WorkerId, DeferredQueue>,
    /// By site index.
    paced_sites: BTreeMap<usize, rate_pacing::PacedSite>,
    calls: BTreeMap<u64, Call>,
    next_call_id: u64,
    responses: SelectAll<Abortable<BoxStream<'static, CallItem>>>,
    next_check: Pin<Box<Sleep>>,
    /// By site index, the last error for which a task was sent again.
    last_errors: BTreeMap<usize, TaskError>,
    /// The readers that have found a site with `stale_if_error_s` unavailable, and so lack the task's data.
    failed_readers: BTreeSet<(Attempt, WorkerId)>,
}

impl<'a> Dispatcher<'a> {
    pub fn new(plan: &'a Plan, directory: &'a ReaderDirectory, context: &'a CallContext) -> Self {
        Self {
            plan,
            directory,
            context,
            placer: Placer::new(plan, directory, context.query_id),
            task_builder: TaskBuilder::default(),
            start_time: Instant::now(),
            deadline: context.deadline,
            table: directory.get_table(),
            tasks: vec![TaskState::default(); plan.tasks.len()],
            counts_open_tasks: false,
            open_tasks: Vec::new(),
            ready_attempts: Vec::with_capacity(plan.datasets.len()),
            delayed_attempts: Vec::new(),
            deferred_queues: BTreeMap::new(),
            paced_sites: BTreeMap::new(),
            calls: BTreeMap::new(),
            next_call_id: 0,
            responses: SelectAll::new(),
            next_check: Box::pin(sleep_until(context.deadline.min(Instant::now() + CHECK_INTERVAL))),
            last_errors: BTreeMap::new(),
            failed_readers: BTreeSet::new(),
        }
    }

    pub fn queue_task(&mut self, task_index: usize, min_margin: u64) {
        self.set_needed(task_index, true);
        let generation = self.tasks[task_index].generation + 1;
        self.tasks[task_index] = TaskState { is_needed: true, generation, min_margin, ..TaskState::default() };
        self.ready_attempts.push(Attempt { task_index: task_index as u32, generation });
    }

    /// A call is cancelled at the next check once none of its tasks is needed.
    pub fn cancel_tasks(&mut self, task_indexes: Range<usize>) {
        task_indexes.for_each(|task_index| self.set_needed(task_index, false));
    }

    fn set_needed(&mut self, task_index: usize, is_needed: bool) {
        let was_needed = std::mem::replace(&mut self.tasks[task_index].is_needed, is_needed);
        if was_needed == is_needed || !self.counts_open_tasks {
            return;
        }
        let site_index = self.plan.get_task_dataset(task_index).site_index;
        self.open_tasks.resize_with(self.plan.sites.len(), || None);
        match (&mut self.open_tasks[site_index], is_needed) {
            (Some(tasks), true) => tasks.add_tasks(1),
            (Some(tasks), false) => tasks.remove_tasks(1),
            (tasks @ None, true) => {
                let group = self.table.get_group(&self.plan.sites[site_index].site.id);
                *tasks = Some(OpenTasks::new(
                    group.map_or_else(Arc::default, |group| group.load.backlog.get_queue(self.plan).clone()),
                    1,
                ));
            }
            (None, false) => {}
        }
    }

    /// Returns whether the service's own load explains why tasks of the site have not ended.
    pub fn is_delayed_by_load(&self, site_index: usize) -> bool {
        self.directory.is_delayed_by_load(&self.plan.sites[site_index].site.id, self.context.task_class)
    }

    pub fn get_max_timeout_extension(&self) -> Duration {
        self.context.max_timeout_extension
    }

    /// Returns whether a site has a dataset that is newer than the plan.
    pub fn has_new_dataset(&self, site_index: usize) -> bool {
        let (catalog, site) = (self.directory.ledger.get_local_catalog(), &self.plan.sites[site_index].site.id);
        catalog.datasets.values().any(|dataset| dataset.site == *site && dataset.version > self.plan.catalog_version)
    }

    /// Returns the error of a site whose tasks have not ended, with `reason` before the last error of one of them.
    pub fn explain_timeout(&self, site_index: usize, reason: String) -> SiteError {
        let last_error = self.last_errors.get(&site_index);
        let reason = match last_error {
            Some(TaskError::WorkerUnavailable(WorkerFailure::NoReader)) => {
                format!("{reason}; last error: no worker holds a read permit for the site")
            }
            Some(error) => format!("{reason}; last error: {error}"),
            None => reason,
        };
        SiteError::new(self.classify_error(site_index, last_error), reason)
    }

    fn classify_error(&self, site_index: usize, error: Option<&TaskError>) -> FailureClass {
        let group = self.table.get_group(&self.plan.sites[site_index].site.id);
        FailureClass::classify_error(error, group.is_some_and(|group| group.health.is_open()))
    }

    fn report_site_failure(&self, site_index: usize, error: &TaskError) -> Event {
        let error = SiteError::new(self.classify_error(site_index, Some(error)), error.to_string());
        Event::SiteFailed { site_index, error }
    }

    /// Starts the queued tasks, and returns after one response, one check or the deadline. Cancel safe.
    pub async fn wait_for_events(&mut self, events: &mut Vec<Event>) {
        self.start_ready_attempts();
        self.start_deferred_attempts();
        self.start_paced_attempts();
        tokio::select! {
            biased;
            Some((call_id, item)) = self.responses.next() => match item {
                Some(Ok(reply)) => self.receive_results(call_id, reply.results, events),
                Some(Err(error)) => self.end_call(call_id, Some(error), events),
                None => self.end_call(call_id, None, events),
            },
            () = &mut self.next_check => self.check_attempts(),
        }
    }

    fn get_site_index(&self, attempt: Attempt) -> usize {
        self.plan.get_task_dataset(attempt.task_index as usize).site_index
    }

    fn select_reader<'t>(&mut self, table: &'t ReaderTable, attempt: Attempt) -> Option<&'t Arc<Worker>> {
        let task_index = attempt.task_index as usize;
        self.placer.select_reader(table, task_index, self.tasks[task_index].recent_workers)
    }

    fn find_site_load(&self, attempt: Attempt) -> Option<&SiteLoad> {
        let is_interactive = self.plan.class == WorkClass::Interactive;
        let site = &self.plan.sites[self.get_site_index(attempt)].site.id;
        Some(&self.table.get_group(site).filter(|_| is_interactive)?.load)
    }

    /// Returns whether the site's `max_bytes_per_second` can explain an attempt's `age`. A hedge would spend the same limit.
    fn may_wait_for_byte_rate(&self, attempt: Attempt, age: Duration) -> bool {
        let site = &self.plan.sites[self.get_site_index(attempt)];
        site.site.max_bytes_per_second.is_some()
            && age.as_secs_f64() * MIN_READER_RATE_SHARE < self.plan.estimate_transfer_time_s(site)
    }

    fn start_ready_attempts(&mut self) {
        if self.ready_attempts.is_empty() {
            return;
        }
        let table = self.table.clone();
        let mut assignments = Vec::with_capacity(self.ready_attempts.len());
        for attempt in std::mem::take(&mut self.ready_attempts) {
            if !attempt.is_needed(&self.tasks) {
                continue;
            }
            match self.select_reader(&table, attempt) {
                Some(worker) if self.is_paced(attempt) => self.pace_attempt(worker.id, attempt),
                Some(worker) if self.is_deferrable(attempt) => self.defer_attempt(worker, attempt),
                Some(worker) => assignments.push((worker, attempt)),
                None => {
                    self.last_errors.entry(self.get_site_index(attempt)).or_insert(WorkerFailure::NoReader.into());
                    self.delay_attempt(attempt, CHECK_INTERVAL / 2);
                }
            }
        }
        assignments.sort_by_key(|(worker, _)| worker.id);
        for assignments in assignments.chunk_by(|left, right| left.0.id == right.0.id) {
            for assignments in assignments.chunks(MAX_TASKS_PER_CALL) {
                self.start_call(assignments[0].0, assignments.iter().map(|assignment| assignment.1));
            }
        }
    }

    fn start_call(&mut self, worker: &Arc<Worker>, attempts: impl Iterator<Item = Attempt> + Clone) -> &mut Call {
        let tasks = attempts.clone().map(|attempt| {
            let task = &mut self.tasks[attempt.task_index as usize];
            task.attempt_count += 1;
            if task.recent_workers[0].is_some() {
                self.directory.rerouted_tasks.inc();
            }
            task.recent_workers = [Some(worker.id), task.recent_workers[0]];
            self.task_builder.build_task(self.plan, attempt.task_index as usize, task.min_margin)
        });
        let start_time = Instant::now();
        let deadline = self.deadline + self.context.max_timeout_extension;
        let request = RunTasks {
            query_id: self.context.query_id,
            class: self.context.task_class,
            user: self.context.user,
            timeout_ms: deadline.saturating_duration_since(start_time).as_millis() as u64 + 1,
            tasks: tasks.collect(),
        };
        let channel = worker.get_channel(request.class);
        let (responses, abort_handle) = stream::abortable(stream_call(self.next_call_id, channel.clone(), request));
        self.responses.push(responses);
        let call = Call {
            worker: worker.clone(),
            attempts: attempts.map(Some).collect(),
            start_time,
            abort_handle,
            pacing_token: None,
        };
        self.next_call_id += 1;
        self.calls.entry(self.next_call_id - 1).or_insert(call)
    }

    fn receive_results(&mut self, call_id: u64, results: Vec<TaskResult>, events: &mut Vec<Event>) {
        for result in results {
            let Some(call) = self.calls.get_mut(&call_id) else { return };
            let attempt = call.attempts.get_mut(result.task_index as usize).and_then(Option::take);
            let Some(attempt) = attempt.filter(|attempt| attempt.is_needed(&self.tasks)) else { continue };
            match result.outcome {
                Ok(output) => {
                    let task_index = attempt.task_index as usize;
                    let (task, latency) = (&self.tasks[task_index], call.start_time.elapsed());
                    let has_hedge_won = task.is_hedged && task.recent_workers[0] == Some(call.worker.id);
                    self.set_needed(task_index, false);
                    if (output.has_read_site || has_hedge_won)
                        && let Some(load) = self.find_site_load(attempt)
                    {
                        if has_hedge_won { load.refund_hedge() } else { load.record_read(self.plan, latency) }
                    }
                    events.push(Event::Output { task_index, min_margin: self.tasks[task_index].min_margin, output });
                }
                Err(error) => {
                    let worker = call.worker.id;
                    self.handle_failure(attempt, worker, error, events)
                }
            }
        }
    }

    /// Fails the attempts that the worker did not answer. An error is never an empty result.
    fn end_call(&mut self, call_id: u64, error: Option<RpcError>, events: &mut Vec<Event>) {
        let Some(call) = self.calls.remove(&call_id) else { return };
        let describe_error = || match &error {
            Some(RpcError::Connect { .. } | RpcError::Incompatible { .. } | RpcError::Disconnected(_)) => {
                WorkerFailure::Unreachable
            }
            Some(error) => WorkerFailure::CallFailed { cause: error.to_string() },
            None => WorkerFailure::MissingResult,
        };
        if let Some(error) = &error {
            tracing::debug!(worker = call.worker.id, %error, "a task call failed");
        }
        for attempt in call.attempts.into_iter().flatten() {
            if attempt.is_needed(&self.tasks) {
                self.handle_failure(attempt, call.worker.id, TaskError::WorkerUnavailable(describe_error()), events);
            }
        }
    }

    /// Returns how many readers' failures `error` stands for, or 0 if the query waits for the site in spite of it.
    fn count_site_failures(&self, error: &TaskError, site: &Site) -> u8 {
        let TaskError::SiteUnavailable(failure) = error else { return 0 };
        let is_open_everywhere = self.table.get_group(&site.id).is_some_and(|group| group.health.is_open());
        // An older task can have avoided the reader that has its data, and stale data stays where it was last read.
        let may_have_data_elsewhere = site.stale_if_error_ms > 0 || self.start_time.elapsed() > 2 * CHECK_INTERVAL;
        match failure {
            SiteFailure::CircuitOpen { silence, .. } if *silence < self.context.max_site_silence => 0,
            SiteFailure::CircuitOpen { .. } if is_open_everywhere && !may_have_data_elsewhere => u8::MAX,
            // A worker can still have a pause that a coordinator's return to an older disk has undone.
            SiteFailure::Paused => {
                u8::from(self.directory.ledger.get_local_catalog().sites.get(&site.id).is_none_or(|site| site.paused))
            }
            SiteFailure::Slow { .. } => u8::from(
                self.context.max_site_silence.is_zero()
                    && self.directory.get_queue_delay() < MAX_SLOW_SITE_QUEUE_DELAY
                    && !self.table.get_group(&site.id).is_some_and(|group| group.health.is_backlogged()),
            ),
            _ => 1,
        }
    }

    fn handle_failure(&mut self, attempt: Attempt, worker: WorkerId, error: TaskError, events: &mut Vec<Event>) {
        let site_index = self.get_site_index(attempt);
        let site = &self.plan.sites[site_index].site;
        let readers = self.table.list_readers(&site.id);
        let (reader_count, mut site_failure_count) = (readers.len(), self.count_site_failures(&error, site));
        // A reader's second failure says nothing about the stale data of one that has not failed.
        if site_failure_count > 0 && site.stale_if_error_ms > 0 && !self.failed_readers.insert((attempt, worker)) {
            let mut reachable_readers = readers.iter().filter(|reader| !reader.is_avoided(self.plan.class));
            if reachable_readers.any(|reader| !self.failed_readers.contains(&(attempt, reader.id))) {
                site_failure_count = 0;
            }
        }
        let task = &mut self.tasks[attempt.task_index as usize];
        task.attempt_count -= 1;
        task.failure_count = task.failure_count.saturating_add(1);
        task.site_failure_count = task.site_failure_count.saturating_add(site_failure_count);
        let is_site_unavailable = site_failure_count > 0
            && usize::from(task.site_failure_count) >= MIN_CONFIRMING_READER_COUNT.min(reader_count);
        match error {
            TaskError::DatasetRetired(_) => events.push(Event::DatasetRetired { site_index }),
            TaskError::InvalidData(DataFailure::TooLarge(failure)) => events.push(Event::TooLarge(failure)),
            TaskError::InvalidData(_) => {
                let dataset = &self.plan.get_task_dataset(attempt.task_index as usize).dataset;
                self.directory.hot_blocks.remove_dataset(dataset.version);
                events.push(self.report_site_failure(site_index, &error))
            }
            TaskError::SiteUnavailable(_) if is_site_unavailable => {
                events.push(self.report_site_failure(site_index, &error))
            }
            TaskError::SiteUnavailable(_) | TaskError::WorkerUnavailable(_) => {
                self.last_errors.insert(site_index, error);
                if task.attempt_count > 0 {
                    return;
                }
                // Each reader gets one attempt at once, and later attempts back off.
                match usize::from(task.failure_count).checked_sub(reader_count.min(3)) {
                    None => self.ready_attempts.push(attempt),
                    Some(retry_count) => {
                        let delay = (MIN_RETRY_DELAY * (1 << retry_count.min(8))).min(MAX_RETRY_DELAY);
                        self.delay_attempt(attempt, delay);
                    }
                }
            }
        }
    }

    fn delay_attempt(&mut self, attempt: Attempt, delay: Duration) {
        let due_time = Instant::now() + delay;
        self.delayed_attempts.push((due_time, attempt));
        if due_time < self.next_check.deadline() {
            self.next_check.as_mut().reset(due_time);
        }
    }

    /// Releases delayed attempts, cancels obsolete calls, and repeats the tasks of silent or slow workers.
    fn check_attempts(&mut self) {
        let now = Instant::now();
        // A young query gains the most from an early move.
        let interval = if now < self.start_time + 2 * CHECK_INTERVAL { CHECK_INTERVAL / 4 } else { CHECK_INTERVAL };
        self.next_check.as_mut().reset(self.deadline.min(now + interval));
        let due_attempts = self.delayed_attempts.extract_if(.., |(due_time, _)| *due_time <= now + MIN_RETRY_DELAY);
        self.ready_attempts.extend(due_attempts.map(|(_, attempt)| attempt));
        self.calls.retain(|_, call| {
            let is_needed = call.attempts.iter().flatten().any(|attempt| attempt.is_needed(&self.tasks));
            if !is_needed {
                call.abort_handle.abort();
            }
            is_needed
        });
        self.table = self.directory.get_table();
        self.requeue_deferred_attempts();
        self.release_shared_attempts();
        if self.plan.class == WorkClass::Scan && self.directory.tuning.steal_tasks {
            self.steal_tasks();
        }
        let (class, hedge_delay) = (self.plan.class, self.directory.get_min_hedge_delay());
        let is_hedged = class == WorkClass::Interactive && self.directory.tuning.hedge_tasks;
        let is_late = |call: &Call| is_hedged && now >= call.start_time + hedge_delay;
        let has_failing_reader = self.table.has_failing_reader();
        let calls = self.calls.values();
        for call in calls.filter(|call| has_failing_reader || is_late(call) || call.worker.is_avoided(class)) {
            for &attempt in call.attempts.iter().flatten() {
                // The first worker keeps its attempt, because it may still answer first.
                let task = &self.tasks[attempt.task_index as usize];
                let is_latest = task.attempt_count == 1 || task.recent_workers[0] == Some(call.worker.id);
                if !attempt.is_needed(&self.tasks) || !is_latest || task.attempt_count >= MAX_ATTEMPT_COUNT {
                    continue;
                }
                let site = &self.plan.sites[self.get_site_index(attempt)].site.id;
                let Some(group) = self.table.get_group(site) else { continue };
                if group.workers.iter().all(|worker| worker.id == call.worker.id || group.is_avoided(worker, class)) {
                    continue;
                }
                let age = now - call.start_time;
                let take_hedge = |load: &SiteLoad| !self.may_wait_for_byte_rate(attempt, age) && load.take_hedge(age);
                if group.is_avoided(&call.worker, class) {
                    self.ready_attempts.push(attempt);
                } else if is_late(call) && !task.is_hedged && self.find_site_load(attempt).is_some_and(take_hedge) {
                    self.tasks[attempt.task_index as usize].is_hedged = true;
                    self.ready_attempts.push(attempt);
                }
            }
        }
    }
}

/// Opens the call at the first poll, so that a full connection delays no other call.
fn stream_call(call_id: u64, channel: Channel, request: RunTasks) -> BoxStream<'static, CallItem> {
    let opened = stream::once(async move { channel.open_stream(&request).await });
    let items = opened.flat_map(|opened| match opened {
        Ok(responses) => {
            stream::unfold(responses, |mut responses| async { Some((responses.next().await?, responses)) })
                .left_stream()
        }
        Err(error) => stream::iter([Err(error)]).right_stream(),
    });
    items.map(Some).chain(stream::iter([None])).map(move |item| (call_id, item)).boxed()
}
