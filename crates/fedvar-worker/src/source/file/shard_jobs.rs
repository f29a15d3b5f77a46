//! Reads and decodes a shard once for all the scans that wait for it.
//!
//! Each waiter queues for a turn under its own user. The first turn starts the job, on the interval
//! that encloses the parts of all its waiters. A later waiter joins if that interval holds its part.

use std::collections::hash_map::Entry;
use std::sync::{Arc, OnceLock, Weak};

use fedvar_evaluate::{BlockOptions, Detail};
use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Operation, Selection, TaskError, WorkClass};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::cells::{CellBlocks, confirm_sources, create_cell_key, holds_lookups};
use super::records::{DatasetLines, read_records};
use super::shard_rows::ShardRows;
use super::shard_totals::{ShardTotals, create_slice_grid};
use crate::cache::{CacheKey, CellKey};
use crate::dataset::LoadId;
use crate::error::describe_panic;
use crate::schedule::memory_budget::MemoryPermit;
use crate::task::context::{PartAnswer, TaskContext};

type JobKey = (LoadId, CellKey, WorkClass);
type Outcome = Result<PartAnswer, TaskError>;

/// The latest job of each shard.
pub(crate) type ShardJobs = Mutex<HashMap<JobKey, Weak<ShardJob>>>;

struct Waiter {
    context: TaskContext,
    operation: Operation,
    sender: oneshot::Sender<Outcome>,
}

struct JobState {
    waiters: Vec<Waiter>,
    /// Encloses the part of every waiter. It is fixed once the job has started.
    interval: Interval,
    is_started: bool,
    is_closed: bool,
}

/// Only its waiters own a job, so it is cancelled with the last of them.
pub(crate) struct ShardJob {
    key: JobKey,
    context: TaskContext,
    state: Mutex<JobState>,
    task: OnceLock<AbortOnDropHandle<()>>,
}

impl ShardJob {
    /// Takes `waiters` and returns true, unless the job has started without `interval`.
    fn add_waiters(&self, waiters: &mut Vec<Waiter>, interval: Interval) -> bool {
        let mut state = self.state.lock();
        let enclosing_interval = state.interval.enclose(interval);
        if state.is_closed || (state.is_started && state.interval != enclosing_interval) {
            return false;
        }
        state.interval = enclosing_interval;
        state.waiters.append(waiters);
        true
    }

    fn start(self: &Arc<Self>, permit: MemoryPermit) {
        self.task.get_or_init(|| {
            let interval = {
                let mut state = self.state.lock();
                state.is_started = true;
                state.interval
            };
            let job = run_job(self.context.clone(), self.key.1, interval, JobCloser(Arc::downgrade(self)), permit);
            AbortOnDropHandle::new(tokio::spawn(job))
        });
    }
}

impl Drop for ShardJob {
    fn drop(&mut self) {
        if let Entry::Occupied(entry) = self.context.get_worker().shard_jobs.lock().entry(self.key)
            && entry.get().strong_count() == 0
        {
            entry.remove();
        }
    }
}

/// Closes its job even after a panic, which fails the waiters.
struct JobCloser(Weak<ShardJob>);

impl JobCloser {
    fn take_waiters(&self) -> Vec<Waiter> {
        let Some(job) = self.0.upgrade() else { return Vec::new() };
        let mut state = job.state.lock();
        state.is_closed = true;
        std::mem::take(&mut state.waiters)
    }
}

impl Drop for JobCloser {
    fn drop(&mut self) {
        self.take_waiters();
    }
}

async fn run_job(context: TaskContext, key: CellKey, interval: Interval, closer: JobCloser, _permit: MemoryPermit) {
    context.get_worker().metrics.shard_jobs.inc();
    match read_records(&context, &[interval], interval.extend_right(key.right_margin)).await {
        Ok(records) => {
            let size = records.memory_size();
            let answer = move |context: &TaskContext| {
                let lines = records.sort_lines(context);
                // The totals and rows are cached before the job closes, so that no later scan finds neither.
                let slices = build_slices(context, key, interval, &lines);
                answer_waiters(closer.take_waiters(), &lines, &slices);
            };
            // A failure drops the waiters' senders.
            let _ = context.run_computation(size, answer).await;
        }
        Err(error) => closer.take_waiters().into_iter().for_each(|waiter| drop(waiter.sender.send(Err(error.clone())))),
    }
}

/// Returns a block with counts and totals for each slice of `interval`, and caches those of a whole shard.
fn build_slices(context: &TaskContext, cell: CellKey, interval: Interval, lines: &DatasetLines<'_>) -> CellBlocks {
    let (worker, contig, dataset) = (context.get_worker(), context.get_contig(), &context.access.dataset);
    let (mut blocks, mut max_left_shift) = (Vec::new(), 0);
    for (_, part) in create_slice_grid(contig.shards).split_selection(Selection::overlapping(interval)) {
        let slice = lines
            .build_blocks(part.interval, BlockOptions { has_totals: true, ..BlockOptions::undivided(Detail::Counts) });
        max_left_shift = slice.max_left_shift;
        blocks.extend(slice.blocks);
    }
    let slices = CellBlocks { blocks, max_left_shift };
    let has_counts = slices.blocks.iter().all(|block| block.detail == Detail::Counts);
    let is_cacheable = has_counts && interval == contig.shards.get_interval(cell.cell) && context.may_cache();
    if is_cacheable && worker.tuning.caches_shard_rows {
        let rows = Arc::new(ShardRows::compress(&slices));
        let size = rows.memory_size();
        if worker.cache.admits_rows(size, contig.estimate_size(interval)) {
            worker.cache.insert_value(dataset, CacheKey::ShardRows(cell), WorkClass::Scan, rows, size);
        }
    }
    if is_cacheable && worker.tuning.caches_shard_totals {
        let pass_only = context.options.pass_only;
        let totals = Arc::new(ShardTotals::new(&slices.blocks, pass_only, max_left_shift));
        let size = totals.memory_size();
        worker.cache.insert_value(dataset, CacheKey::ShardTotals { cell, pass_only }, WorkClass::Scan, totals, size);
    }
    slices
}

fn answer_waiters(waiters: Vec<Waiter>, lines: &DatasetLines<'_>, slices: &CellBlocks) {
    // By operation, the answers about everybody, each with its options.
    let mut shared_answers = HashMap::<_, Vec<(_, PartAnswer)>>::default();
    for Waiter { context, operation, sender } in waiters.into_iter().filter(|waiter| !waiter.sender.is_closed()) {
        let answers = shared_answers.entry(operation.clone()).or_default();
        let is_shared = context.select_shared_totals().is_ok();
        let shared_answer = answers.iter().find(|(options, _)| is_shared && *options == context.options);
        let answer = shared_answer.map(|(_, answer)| answer.clone()).unwrap_or_else(|| {
            let answer = answer_from_slices(&context, &operation, lines, slices);
            answers.extend(is_shared.then(|| (context.options.clone(), answer.clone())));
            answer
        });
        let _ = sender.send(Ok(answer));
    }
}

/// Builds a block with sets only for the slices whose counts and totals do not suffice.
fn answer_from_slices(
    context: &TaskContext,
    operation: &Operation,
    lines: &DatasetLines<'_>,
    slices: &CellBlocks,
) -> PartAnswer {
    let selection = operation.get_selection().expect("a job answers regions");
    let answer_part = |(_, part): (u64, Selection)| {
        let operation = operation.with_selection(part);
        let answer = slices.answer_operation(context, &operation);
        answer.unwrap_or_else(|_| lines.answer_operation(context, &operation, part.interval))
    };
    slices.answer_operation(context, operation).unwrap_or_else(|_| {
        PartAnswer::combine(create_slice_grid(context.get_contig().shards).split_selection(selection).map(answer_part))
    })
}

/// Answers an operation other than a count, if the rows of `shard` are cached and suffice for it.
pub(crate) async fn answer_from_cached_shard(
    context: &TaskContext,
    shard: u64,
    operation: &Operation,
) -> Result<Option<PartAnswer>, TaskError> {
    let (key, interval) = (create_cell_key(context, shard), context.get_contig().shards.get_interval(shard));
    let rows = context.get_worker().cache.get_value::<ShardRows>(&context.access.dataset, CacheKey::ShardRows(key));
    let Some(rows) = rows.filter(|_| holds_lookups(interval, key, operation)) else { return Ok(None) };
    let evaluator = context.create_evaluator();
    if evaluator.predict_detail(operation) == Detail::Calls {
        return Ok(None);
    }
    let slices =
        rows.decompress(evaluator.list_intervals(operation).into_iter().reduce(Interval::enclose).unwrap_or(interval));
    let Ok(answer) = slices.answer_operation(context, operation) else { return Ok(None) };
    confirm_sources(context, interval, key).await?;
    context.get_worker().metrics.row_hits.inc();
    Ok(Some(answer))
}

/// A medium region uses a job for most of a shard that is new to the cache, and windows if it is asked again.
pub(crate) fn needs_job(context: &TaskContext, shard: u64, selection: Selection) -> bool {
    match context.access.site.context.class {
        WorkClass::Interactive if context.get_worker().tuning.reads_small_regions_directly => false,
        WorkClass::Interactive | WorkClass::Batch => {
            is_most_of_shard(context, shard, selection) && ShardTotals::find(context, shard).is_none()
        }
        WorkClass::Scan => true,
    }
}

fn is_most_of_shard(context: &TaskContext, shard: u64, selection: Selection) -> bool {
    let contig = context.get_contig();
    2 * contig.estimate_size(selection.interval) > contig.estimate_size(contig.shards.get_interval(shard))
}

/// Answers `operation`, whose `selection` is inside `shard`.
pub(crate) async fn answer_from_job(
    context: &TaskContext,
    shard: u64,
    operation: Operation,
    selection: Selection,
) -> Outcome {
    context.record_site_read();
    let (sender, mut receiver) = oneshot::channel();
    let whole_shard = context.get_contig().shards.get_interval(shard);
    // Only a whole shard is cached.
    let is_widened = is_most_of_shard(context, shard, selection) && context.may_cache();
    let waiter = Waiter { context: context.clone(), operation, sender };
    let job = join_job(context, shard, waiter, if is_widened { whole_shard } else { selection.interval });
    let outcome = tokio::select! {
        biased;
        outcome = &mut receiver => outcome,
        permit = context.reserve_job(context.get_contig().estimate_size(whole_shard)) => {
            job.start(permit);
            receiver.await
        }
    };
    outcome.unwrap_or_else(|_| Err(describe_panic()))
}

fn join_job(context: &TaskContext, shard: u64, waiter: Waiter, interval: Interval) -> Arc<ShardJob> {
    let (worker, mut waiters) = (context.get_worker(), vec![waiter]);
    let key = (context.access.dataset.load_id, create_cell_key(context, shard), context.access.site.context.class);
    // Declared before the guard, because dropping a job takes the lock.
    let latest_job;
    let mut jobs = worker.shard_jobs.lock();
    latest_job = jobs.get(&key).filter(|_| worker.tuning.shares_scans).and_then(Weak::upgrade);
    if let Some(job) = &latest_job
        && job.add_waiters(&mut waiters, interval)
    {
        worker.metrics.shard_joins.inc();
        return job.clone();
    }
    let state = JobState { waiters, interval, is_started: false, is_closed: false };
    let job = Arc::new(ShardJob { key, context: context.clone(), state: Mutex::new(state), task: OnceLock::new() });
    jobs.insert(key, Arc::downgrade(&job));
    job
}
