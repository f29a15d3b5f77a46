//! What every source needs to answer the parts of one task.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use fedvar_evaluate::{EvaluationOptions, Evaluator, Group, TotalsKey, Unsupported};
use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Lookup, Operation, Selection, TaskAnswer, TaskError};
use futures::future::try_join_all;

use crate::dataset::LoadedContig;
use crate::dataset::people::ContigPeople;
use crate::error::describe_panic;
use crate::schedule::group_memory::GroupAttempt;
use crate::schedule::memory_budget::MemoryPermit;
use crate::source::versions::{DatasetAccess, ObjectId};
use crate::worker::Worker;

pub(crate) const MAX_CONCURRENT_FILE_COUNT: usize = 128;
/// Less data than this is evaluated in about the time that a decoding thread takes to wake.
pub(super) const MAX_INLINE_SIZE: usize = 64 << 10;
/// The bounds of what one job counts against the job budget. A larger job streams its bytes.
const MIN_JOB_SIZE: u64 = 32 << 10;
const MAX_JOB_SIZE: u64 = 8 << 20;

/// An answer, with the largest left shift among the records that were read for it.
#[derive(Clone)]
pub(crate) struct PartAnswer {
    pub value: TaskAnswer,
    pub max_left_shift: u64,
}

impl PartAnswer {
    /// Combines the answers of at least one part, which are in order and have one kind of operation.
    pub fn combine(answers: impl IntoIterator<Item = Self>) -> Self {
        let mut answers = answers.into_iter();
        let mut combined = answers.next().expect("an operation has at least one part");
        for answer in answers {
            combined.max_left_shift = combined.max_left_shift.max(answer.max_left_shift);
            combined.value.append(answer.value);
        }
        combined
    }
}

/// Where the data of one task came from.
#[derive(Default)]
pub(crate) struct SourceUsage {
    pub has_read_site: AtomicBool,
    /// See [`fedvar_protocol::task::TaskOutput::data_age_ms`].
    pub data_age_ms: AtomicU64,
    pub group_attempt: Arc<GroupAttempt>,
}

/// One task's access to one contig of one dataset.
#[derive(Clone)]
pub(crate) struct TaskContext {
    pub access: DatasetAccess,
    pub query_id: u128,
    pub contig_number: u32,
    pub right_margin: u64,
    pub people: Arc<ContigPeople>,
    /// See [`Evaluator::groups`].
    pub groups: Option<Arc<[Group]>>,
    pub options: Arc<EvaluationOptions>,
    pub usage: Arc<SourceUsage>,
    /// The selection that is all of the dataset's work, so that its count needs no set of carriers.
    pub counted_selection: Option<Selection>,
}

impl TaskContext {
    pub fn get_worker(&self) -> &Arc<Worker> {
        &self.access.site.worker
    }

    pub fn get_contig(&self) -> &LoadedContig {
        &self.access.dataset.contigs[self.contig_number as usize]
    }

    pub fn create_evaluator(&self) -> Evaluator<'_> {
        let contig = &self.get_contig().key;
        Evaluator {
            contig,
            sequence: self.access.dataset.reference.as_ref().and_then(|reference| reference.get_contig(contig)),
            strata: &self.people.strata,
            coverage: &self.people.coverage,
            groups: self.groups.as_deref(),
            options: &self.options,
        }
    }

    /// Selects the totals that tasks share, if this one asks about every person and every variant.
    pub fn select_shared_totals(&self) -> Result<TotalsKey, Unsupported> {
        self.create_evaluator().select_shared_totals()
    }

    /// Returns whether data that derives from the site's files may be kept.
    pub fn may_cache(&self) -> bool {
        !self.access.get_cache_ttl().is_zero()
    }

    pub fn record_site_read(&self) {
        self.usage.has_read_site.store(true, Ordering::Relaxed);
    }

    /// Returns an interval that every record overlaps which `operation` depends on.
    pub fn compute_read_interval(&self, operation: &Operation) -> Interval {
        match operation {
            Operation::Lookup(lookups) => {
                let intervals = lookups.iter().map(|lookup| self.compute_lookup_interval(lookup));
                intervals.reduce(Interval::enclose).unwrap_or(Interval::new(0, 0))
            }
            Operation::Exists(selection) | Operation::Count(selection) | Operation::Rows(selection) => {
                let interval = self.create_evaluator().list_intervals(operation)[0];
                interval
                    .extend_left(selection.has_earlier_variants().into())
                    .extend_right(self.right_margin + fedvar_evaluate::MAX_COUNTED_BASE_COUNT)
            }
        }
    }

    /// See [`fedvar_evaluate::measure_repeat_overhang`].
    pub fn measure_repeat_overhang(&self, position: u64) -> u64 {
        fedvar_evaluate::measure_repeat_overhang(self.create_evaluator().sequence, position)
    }

    pub fn compute_lookup_interval(&self, lookup: &Lookup) -> Interval {
        lookup.interval.extend_left(1).extend_right(self.right_margin).enclose(lookup.search_interval)
    }

    /// Waits for a permit, which bounds the jobs that hold decoded records and is fair between users.
    ///
    /// The oldest query gets further permits. Otherwise each wave of scans would slow the longest scans of earlier waves.
    pub fn reserve_job(&self, size: u64) -> impl Future<Output = MemoryPermit> + use<> {
        let site = &self.access.site;
        let budget = &site.worker.job_memory[site.context.class as usize];
        let size = size.clamp(MIN_JOB_SIZE, MAX_JOB_SIZE);
        budget.reserve_ranked_memory(&site.site.id, site.context.user, self.query_id, size)
    }

    /// Runs `compute`, whose input has `size` bytes, on this thread or on a decoding thread.
    pub async fn run_computation<T: Send + 'static>(
        &self,
        size: usize,
        compute: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, TaskError> {
        if size <= MAX_INLINE_SIZE {
            return Ok(compute(self));
        }
        let context = self.clone();
        self.access.site.run_job(move || Ok(compute(&context))).await.map_err(|_| describe_panic())
    }

    /// Returns once the site has confirmed each of `ids` within its `cache_ttl`.
    pub async fn confirm_versions(&self, ids: impl IntoIterator<Item = ObjectId>) -> Result<(), TaskError> {
        let mut ids = ids.into_iter();
        loop {
            let checks = ids.by_ref().filter_map(|id| self.access.confirm_version(id, &self.usage.data_age_ms));
            let checks: Vec<_> = checks.take(MAX_CONCURRENT_FILE_COUNT).collect();
            if checks.is_empty() {
                return Ok(());
            }
            self.record_site_read();
            try_join_all(checks).await?;
        }
    }
}
