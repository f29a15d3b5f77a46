//! Reads and decodes a shard once for all the scans that wait for it.
//!
//! Each waiter queues for a turn under its own user. The first turn starts the job, on the interval
//! that encloses the parts of all its waiters. A later waiter joins if that interval holds its part.

use std::collections::hash_map::Entry;
use std::sync::{Arc, OnceLock, Weak};

use fedvar_formats::{Columns, Segment};
use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Operation, Selection, TaskError, WorkClass};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::cache::{CacheKey, CellKey};
use crate::dataset::LoadId;
use crate::error::describe_panic;
use crate::schedule::memory_budget::MemoryPermit;
use crate::source::file::records::{ContigReader, DatasetRecords, PartAnswer};
use crate::source::file::shard_totals::ShardTotals;
use crate::source::file::windows::holds_lookup;

type JobKey = (LoadId, CellKey, WorkClass);
type Outcome = Result<PartAnswer, TaskError>;

/// The latest job of each shard.
pub(crate) type ShardJobs = Mutex<HashMap<JobKey, Weak<ShardJob>>>;

struct Waiter {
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
    reader: ContigReader,
    state: Mutex<JobState>,
    task: OnceLock<AbortOnDropHandle<()>>,
}

impl ShardJob {
    /// Returns `waiter` if the job has started without `interval`.
    fn add_waiter(&self, waiter: Waiter, interval: Interval) -> Result<(), Waiter> {
        let mut state = self.state.lock();
        let enclosing_interval = state.interval.enclose(interval);
        if state.is_closed || (state.is_started && state.interval != enclosing_interval) {
            return Err(waiter);
        }
        state.interval = enclosing_interval;
        state.waiters.push(waiter);
        Ok(())
    }

    fn start(self: &Arc<Self>, permit: MemoryPermit) {
        self.task.get_or_init(|| {
            let interval = {
                let mut state = self.state.lock();
                state.is_started = true;
                state.interval
            };
            let job = run_job(self.reader.clone(), self.key.1, interval, JobCloser(Arc::downgrade(self)), permit);
            AbortOnDropHandle::new(tokio::spawn(job))
        });
    }
}

impl Drop for ShardJob {
    fn drop(&mut self) {
        if let Entry::Occupied(entry) = self.reader.get_worker().shard_jobs.lock().entry(self.key)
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

async fn run_job(reader: ContigReader, key: CellKey, interval: Interval, closer: JobCloser, _permit: MemoryPermit) {
    reader.get_worker().metrics.shard_jobs.inc();
    let outcome = reader.read_records(&[interval], interval.extend_right(key.right_margin)).await;
    let records = match outcome {
        Ok(records) => records,
        Err(error) => {
            return closer.take_waiters().into_iter().for_each(|waiter| drop(waiter.sender.send(Err(error.clone()))));
        }
    };
    let job_reader = reader.clone();
    let merge = move |records: &DatasetRecords| answer_waiters(&job_reader, key, interval, records, &closer);
    // A failure drops the waiters' senders.
    let _ = reader.merge_records(records, merge).await;
}

fn answer_waiters(
    reader: &ContigReader,
    key: CellKey,
    interval: Interval,
    records: &DatasetRecords,
    closer: &JobCloser,
) {
    let (worker, contig, dataset) = (reader.get_worker(), reader.get_contig(), &reader.access.dataset);
    let is_cacheable = interval == contig.shards.get_interval(key.cell) && !reader.access.get_cache_ttl().is_zero();
    let (mut segment, mut answers) = (None, HashMap::default());
    if is_cacheable && worker.tuning.caches_shard_rows {
        let rows = segment.insert(Arc::new(records.build_segment(Columns::WithoutCarriers))).clone();
        let size = rows.memory_size();
        if worker.cache.admits_rows(size, contig.estimate_size(interval)) {
            worker.cache.insert_value(dataset, CacheKey::ShardRows(key), WorkClass::Scan, rows, size);
        }
    }
    // The totals and rows are cached before the job closes, so that no later scan finds neither.
    if is_cacheable && worker.tuning.caches_shard_totals {
        let count_region = |selection| records.count_region(selection);
        let totals = Arc::new(ShardTotals::new(contig.shards, key.cell, records.get_max_left_shift(), count_region));
        let size = totals.memory_size();
        worker.cache.insert_value(dataset, CacheKey::ShardTotals(key), WorkClass::Scan, totals, size);
    }
    for Waiter { operation, sender } in closer.take_waiters().into_iter().filter(|waiter| !waiter.sender.is_closed()) {
        let answer =
            answers.entry(operation).or_insert_with_key(|operation| records.answer_operation(operation, &mut segment));
        let _ = sender.send(Ok(answer.clone()));
    }
}

impl ContigReader {
    /// Answers an operation other than a count, if the rows of `shard` are cached and suffice for it.
    pub async fn answer_from_rows(&self, shard: u64, operation: &Operation) -> Result<Option<PartAnswer>, TaskError> {
        let (key, interval) = (self.create_cell_key(shard), self.get_contig().shards.get_interval(shard));
        let is_sufficient = match operation {
            Operation::Lookup(lookups) => lookups.iter().all(|lookup| holds_lookup(interval, key, lookup)),
            Operation::Exists(_) | Operation::Rows(_) => true,
            Operation::Count(_) => false,
        };
        let get_rows = || self.get_worker().cache.get_value::<Segment>(&self.access.dataset, CacheKey::ShardRows(key));
        let Some(rows) = is_sufficient.then(get_rows).flatten() else { return Ok(None) };
        self.confirm_sources(interval.extend_right(key.right_margin)).await?;
        self.get_worker().metrics.row_hits.inc();
        Ok(Some(PartAnswer { value: rows.answer_operation(operation), max_left_shift: rows.max_left_shift() }))
    }

    /// A medium region uses a job for most of a shard that is new to the cache, and windows if it is asked again.
    pub fn needs_job(&self, shard: u64, selection: Selection) -> bool {
        let key = CacheKey::ShardTotals(self.create_cell_key(shard));
        let has_totals = || self.get_worker().cache.get_value::<ShardTotals>(&self.access.dataset, key).is_some();
        match self.access.site.context.class {
            WorkClass::Interactive => false,
            WorkClass::Batch => self.is_most_of_shard(shard, selection) && !has_totals(),
            WorkClass::Scan => true,
        }
    }

    fn is_most_of_shard(&self, shard: u64, selection: Selection) -> bool {
        let contig = self.get_contig();
        2 * contig.estimate_size(selection.interval) > contig.estimate_size(contig.shards.get_interval(shard))
    }

    /// Answers `operation`, whose `selection` is inside `shard`.
    pub async fn answer_from_job(&self, shard: u64, operation: Operation, selection: Selection) -> Outcome {
        self.record_site_read();
        let (sender, mut receiver) = oneshot::channel();
        let whole_shard = self.get_contig().shards.get_interval(shard);
        // Only a whole shard is cached.
        let is_widened = self.is_most_of_shard(shard, selection) && !self.access.get_cache_ttl().is_zero();
        let job = self.join_job(
            shard,
            Waiter { operation, sender },
            if is_widened { whole_shard } else { selection.interval },
        );
        let size = self.get_contig().estimate_size(whole_shard);
        let outcome = tokio::select! {
            biased;
            outcome = &mut receiver => outcome,
            permit = self.reserve_job(size) => {
                job.start(permit);
                receiver.await
            }
        };
        outcome.unwrap_or_else(|_| Err(describe_panic()))
    }

    fn join_job(&self, shard: u64, mut waiter: Waiter, interval: Interval) -> Arc<ShardJob> {
        let worker = self.get_worker();
        let key = (self.access.dataset.load_id, self.create_cell_key(shard), self.access.site.context.class);
        // Declared before the guard, because dropping a job takes the lock.
        let latest_job;
        let mut jobs = worker.shard_jobs.lock();
        latest_job = jobs.get(&key).filter(|_| worker.tuning.shares_scans).and_then(Weak::upgrade);
        if let Some(job) = &latest_job {
            match job.add_waiter(waiter, interval) {
                Ok(()) => {
                    worker.metrics.shard_joins.inc();
                    return job.clone();
                }
                Err(refused_waiter) => waiter = refused_waiter,
            }
        }
        let state = JobState { waiters: vec![waiter], interval, is_started: false, is_closed: false };
        let job = Arc::new(ShardJob { key, reader: self.clone(), state: Mutex::new(state), task: OnceLock::new() });
        jobs.insert(key, Arc::downgrade(&job));
        job
    }
}
