//! Runs one plan: keeps each dataset's window of tasks full, and merges the results.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_api::query::QueryKind;
use fedvar_evaluate::RowKey;
use fedvar_protocol::task::{TaskAnswer, WorkClass};
use fedvar_results::SpillFile;
use itertools::Itertools;
use tokio::time::Instant;

use crate::QueryError;
use crate::admission::{AdmissionPermit, LATENESS_THRESHOLD};
use crate::answer::{Answer, RowEncoder, RowIndex};
use crate::dispatch::{CallContext, Dispatcher, Event, ReaderDirectory, probe_sites};
use crate::hot::HotView;
use crate::merge::{
    Acceptance, BaselineError, CompleteDatasets, MergeCheckpoint, MergeStep, Merger, RowMerger, SecondPass,
    merge_lookups,
};
use crate::plan::{CommonVariants, LARGE_PLAN_TIMEOUT, Plan, TargetForm};
use crate::progress::Progress;
use crate::result_size::{ListSize, OutputBudget, OutputUsage};
use crate::round::{Pass, Round};
use crate::row_buffer::RowBuffer;
use crate::site_error::{FailureClass, SiteError};

/// The most region tasks of one dataset without a result. It exceeds the runs of a small contig.
const TASK_WINDOW: usize = 128;
const MIN_ROW_WINDOW: usize = 2;
/// The input rows that are merged before other queries get the thread, about a millisecond.
const ROWS_PER_STEP: usize = 40_000;
/// Bounds the delay that a slow site without the target's contigs adds to an answer.
const VALUE_PLAN_TIMEOUT: Duration = Duration::from_secs(5);
/// The least time between two searches for rows that start before their region, while a site is open.
const EARLY_ROW_SEARCH_INTERVAL: Duration = Duration::from_millis(200);
/// The step by which a default timeout grows while the service's own load delays a site.
const TIMEOUT_EXTENSION_STEP: Duration = Duration::from_secs(1);
/// The time in which a new plan can read a healthy site. With a short timeout, a tenth of that suffices.
const MIN_NEW_PLAN_TIME: Duration = Duration::from_secs(1);
const LATE_REPLACEMENT_REASON: &str = "a dataset of the site changed too late to be read within timeout_s";
const INVALID_RESULT_REASON: &str = "a worker returned a result that does not fit its task";

/// Stores result chunks, and the audit record that precedes them.
pub(crate) trait ChunkSink: Send + Sync {
    fn append_chunk(&mut self, chunk: Bytes) -> impl Future<Output = Result<(), QueryError>> + Send;

    /// Returns once the audit log has the query with the sites of its current plan.
    fn record_reads(&mut self) -> impl Future<Output = Result<(), QueryError>> + Send;

    /// Discards the chunks so far.
    fn restart(&mut self);

    fn create_spill_file(&self) -> impl Future<Output = Result<Arc<SpillFile>, QueryError>> + Send;
}

/// The index and the error of each failed site.
pub(crate) type SiteFailures = Vec<(usize, SiteError)>;

/// What an execution had when it met a retired dataset.
pub(crate) struct EarlierResults {
    datasets: CompleteDatasets,
    usage: OutputUsage,
    has_read_site: bool,
}

pub(crate) struct RunState<'a> {
    /// Those of the query's previous plan. A run that meets a retired dataset leaves its own here.
    pub earlier_results: &'a mut Option<EarlierResults>,
    /// Set for a query with `wait_for_sites`.
    pub round: Option<&'a Round>,
}

#[derive(Debug)]
pub(crate) enum ExecutionError {
    /// A planned dataset was replaced or deleted.
    DatasetRetired,
    Failed(QueryError),
}

impl From<QueryError> for ExecutionError {
    fn from(error: QueryError) -> Self {
        Self::Failed(error)
    }
}

/// The tasks of one dataset that were queued, counted from the dataset's first task.
#[derive(Clone, Copy, Default)]
struct Window {
    queued_count: usize,
    accepted_count: usize,
    /// A moving maximum of the size of the dataset's row batches.
    batch_size: Option<u64>,
}

struct Execution<'a, S> {
    plan: &'a Plan,
    progress: &'a Progress,
    deadline: Instant,
    /// Replaces `deadline` when that passes, for the sites of `reread_datasets`.
    second_pass_deadline: Option<Instant>,
    dispatcher: Dispatcher<'a>,
    merger: Merger<'a>,
    output_budget: OutputBudget<'a>,
    /// The earliest time of the next search for rows that start before their region.
    next_search_time: Instant,
    /// The number of open datasets at the last search for such rows.
    searched_open_count: Option<usize>,
    /// The datasets that were restarted for the current positions of such rows.
    reread_datasets: BTreeSet<usize>,
    checkpoint: MergeCheckpoint,
    windows: Vec<Window>,
    row_buffer: RowBuffer<'a>,
    /// The rows are expected to exceed the largest buffer.
    has_large_rows: bool,
    /// Set once the row merge has taken a batch.
    row_encoder: Option<RowEncoder>,
    /// The source of the rows, if that is not the tasks' batches.
    hot_rows: Option<HotView<'a>>,
    /// A frequency plan keeps these in place of its rows.
    common_variants: CommonVariants,
    pass: Option<Pass<'a>>,
    sink: &'a mut S,
    has_read_site: bool,
}

/// Returns the final plan of `outline`, which has only the datasets with something to say.
pub(crate) async fn probe_outline(
    outline: &Plan,
    directory: &ReaderDirectory,
    context: &CallContext,
) -> Result<Plan, QueryError> {
    let start_time = Instant::now();
    let mut probes = directory.hot_blocks.probe_sites(outline);
    let has_called_workers = probe_sites(outline, directory, context, &mut probes).await;
    let duration = if has_called_workers { start_time.elapsed() } else { Duration::ZERO };
    outline.plan_datasets(probes, duration, &directory.tuning)
}

/// Returns the answer without the sites of `failures`, at the latest shortly after `context.deadline` or that of a second pass.
pub(crate) async fn execute_plan(
    progress: &Progress,
    directory: &ReaderDirectory,
    context: &CallContext,
    permit: &AdmissionPermit,
    sink: &mut impl ChunkSink,
    mut state: RunState<'_>,
    failures: SiteFailures,
) -> Result<Answer, ExecutionError> {
    let mut earlier_run = FrequencyRun { failures, ..FrequencyRun::default() };
    let Some(frequency_plan) = &progress.plan.frequency_plan else {
        return run_own_tasks(progress, directory, context, permit, sink, &mut state, earlier_run).await;
    };
    let context = &record_reads(context, sink).await?;
    // The frequencies must be those of the complete sites, so both passes run again if a site fails in the second.
    loop {
        let run =
            Box::pin(run_frequency_plan(frequency_plan, directory, context, permit, sink, &state, earlier_run)).await?;
        let failure_count = run.failures.len();
        // A quarter of the time is kept for the repetition, unless a failure would leave no site to repeat it for.
        let reserve = match progress.plan.list_queried_sites().count() > failure_count + 1 {
            true => context.deadline.saturating_duration_since(Instant::now()) / 4,
            false => Duration::ZERO,
        };
        let context = CallContext { deadline: context.deadline - reserve, ..*context };
        let answer = Box::pin(run_own_tasks(progress, directory, &context, permit, sink, &mut state, run)).await?;
        let failures = answer.list_failures();
        if failures.len() == failure_count {
            return Ok(answer);
        }
        sink.restart();
        earlier_run = FrequencyRun { failures, has_read_site: answer.has_read_site, ..FrequencyRun::default() };
    }
}

/// Returns a context in which the sites have at least half of their time, however long the ledger has stalled.
async fn record_reads(context: &CallContext, sink: &mut impl ChunkSink) -> Result<CallContext, QueryError> {
    let min_duration = context.deadline.saturating_duration_since(Instant::now()) / 2;
    sink.record_reads().await?;
    Ok(CallContext { deadline: context.deadline.max(Instant::now() + min_duration), ..*context })
}

/// Runs the tasks of the plan without the common variants and the failed sites of `frequency_run`.
async fn run_own_tasks(
    progress: &Progress,
    directory: &ReaderDirectory,
    context: &CallContext,
    permit: &AdmissionPermit,
    sink: &mut impl ChunkSink,
    state: &mut RunState<'_>,
    frequency_run: FrequencyRun,
) -> Result<Answer, ExecutionError> {
    let plan = &*progress.plan;
    plan.set_common_variants(frequency_run.common_variants);
    let view = match state.round {
        // The rows of a hot block are summed over sites.
        Some(_) => None,
        None => directory.hot_blocks.open_view(plan, directory).await,
    };
    let context = match !plan.has_open_tasks() || view.as_ref().is_some_and(HotView::has_all_datasets) {
        true => context,
        false => &record_reads(context, sink).await?,
    };
    let mut execution = Execution::new(progress, directory, context, permit, sink, state.round);
    execution.has_read_site = frequency_run.has_read_site;
    execution.merger.frequency_ages_ms = frequency_run.data_ages_ms;
    for (site_index, error) in frequency_run.failures {
        execution.fail_site(site_index, error);
    }
    if plan.frequency_plan.is_some() {
        (0..plan.sites.len()).for_each(|site_index| progress.update_site(&execution.merger, site_index));
    }
    execution.accept_probed_results();
    if let Some(view) = view {
        execution.use_hot_blocks(view);
    }
    if let Some(results) = state.earlier_results.take() {
        execution.reuse_results(results)?;
    }
    if let Err(error) = execution.run(permit).await {
        *state.earlier_results = execution.into_earlier_results();
        return Err(error);
    }
    let unknown_values = execution.merger.list_unknown_values();
    let answer = execution.finish().await?;
    if plan.checks_people_values && !unknown_values.is_empty() && !plan.datasets.is_empty() {
        Box::pin(check_people_values(plan, &answer, directory, context, permit, sink, unknown_values)).await?;
    }
    let is_complete = answer.sites.iter().all(|site| site.failure.is_none());
    directory.cached_windows.record_answer(plan, answer.has_read_site || !is_complete);
    Ok(answer)
}

/// Fails if the consulted datasets without tasks also lack one of `unknown_values`, or are at a site that does not
/// answer and that `answer` does not name as incomplete.
///
/// The answer would otherwise seem to be about the people with a misspelled value too.
async fn check_people_values(
    plan: &Plan,
    answer: &Answer,
    directory: &ReaderDirectory,
    context: &CallContext,
    permit: &AdmissionPermit,
    sink: &mut impl ChunkSink,
    mut unknown_values: Vec<(usize, usize)>,
) -> Result<(), ExecutionError> {
    let mut message = "nobody in the consulted datasets has the value, or too few for min_cohort_size".to_owned();
    if plan.datasets.iter().any(|planned| planned.tasks.is_empty()) {
        let Some(value_plan) = &plan.value_plan else { return Ok(()) };
        let deadline = context.deadline.min(Instant::now() + VALUE_PLAN_TIMEOUT);
        let (progress, context) = (Progress::new(value_plan.clone()), CallContext { deadline, ..*context });
        let mut execution = Execution::new(&progress, directory, &context, permit, sink, None);
        execution.run(permit).await?;
        let is_complete = |site_index| execution.merger.get_failure(site_index).is_none();
        unknown_values.retain(|&indexes| execution.merger.is_unknown_value(indexes, is_complete));
        let failed_sites = value_plan.sites.iter().enumerate().filter(|&(index, _)| !is_complete(index));
        for id in failed_sites.map(|(_, planned)| &planned.site.id) {
            if answer.sites.iter().any(|site| site.id == *id && site.failure.is_some()) {
                return Ok(());
            }
            // Without any known value, the answer is about nobody, and misleads nobody.
            let (values, all_unknown) = (plan.people.list_unchecked_values(), unknown_values.clone());
            let count_unknown = |column_index| all_unknown.iter().filter(|indexes| indexes.0 == column_index).count();
            unknown_values.retain(|&(column_index, _)| count_unknown(column_index) < values[column_index].len());
            message = format!(
                "nobody at the sites that answered has the value, and site {id} did not answer; correct or remove it"
            );
        }
    }
    let Some(&(column_index, value_index)) = unknown_values.first() else { return Ok(()) };
    let (column, values) =
        (&plan.people.conditions[column_index].0, &plan.people.list_unchecked_values()[column_index]);
    let error = QueryError::unanswerable("unknown_value", message);
    Err(error.in_field(&format!("people.{column}"), values[value_index]).into())
}

#[derive(Default)]
struct FrequencyRun {
    common_variants: CommonVariants,
    /// The sites that are in no frequency, and so cannot be complete.
    failures: SiteFailures,
    has_read_site: bool,
    /// By site index.
    data_ages_ms: Vec<u64>,
}

/// Takes at most half of the time until the deadline, so that a slow site leaves time for the query's own tasks.
async fn run_frequency_plan(
    plan: &Arc<Plan>,
    directory: &ReaderDirectory,
    context: &CallContext,
    permit: &AdmissionPermit,
    sink: &mut impl ChunkSink,
    state: &RunState<'_>,
    earlier_run: FrequencyRun,
) -> Result<FrequencyRun, ExecutionError> {
    let deadline = context.deadline - context.deadline.saturating_duration_since(Instant::now()) / 2;
    let (progress, context) = (Progress::new(plan.clone()), CallContext { deadline, ..*context });
    let mut execution = Execution::new(&progress, directory, &context, permit, sink, state.round);
    execution.has_read_site = earlier_run.has_read_site;
    for (site_index, error) in earlier_run.failures {
        execution.fail_site(site_index, error);
    }
    execution.run(permit).await?;
    let failures = execution.list_failures();
    let Execution { merger, common_variants, has_read_site, .. } = execution;
    let data_ages_ms = (0..plan.sites.len()).map(|site_index| merger.compute_data_ages(site_index).0).collect();
    Ok(FrequencyRun {
        common_variants: merger.finish_common_variants(common_variants),
        failures,
        has_read_site,
        data_ages_ms,
    })
}

impl<'a, S: ChunkSink> Execution<'a, S> {
    fn new(
        progress: &'a Progress,
        directory: &'a ReaderDirectory,
        context: &'a CallContext,
        permit: &'a AdmissionPermit,
        sink: &'a mut S,
        round: Option<&'a Round>,
    ) -> Self {
        let plan = &*progress.plan;
        let (mut dispatcher, mut merger) = (Dispatcher::new(plan, directory, context), Merger::new(plan));
        dispatcher.counts_open_tasks = plan.class == WorkClass::Interactive;
        dispatcher.deadline += permit.get_timeout_extension();
        let pass = round.map(|round| round.restore_sites(plan, &mut merger));
        let skipped_sites = pass.as_ref().map(|pass| pass.list_skipped_sites(&merger));
        let mut execution = Self {
            plan,
            progress,
            deadline: dispatcher.deadline,
            second_pass_deadline: None,
            dispatcher,
            merger,
            pass,
            output_budget: OutputBudget::new(plan, permit.create_result_memory()),
            next_search_time: Instant::now() + EARLY_ROW_SEARCH_INTERVAL,
            reread_datasets: BTreeSet::new(),
            checkpoint: MergeCheckpoint::default(),
            searched_open_count: None,
            windows: vec![Window::default(); plan.datasets.len()],
            row_buffer: RowBuffer::new(plan, permit),
            has_large_rows: plan.estimate_row_bytes() > plan.row_buffer_size,
            row_encoder: None,
            hot_rows: None,
            common_variants: CommonVariants::default(),
            sink,
            has_read_site: false,
        };
        for (site_index, site) in plan.sites.iter().enumerate() {
            if plan.echo.skipped_sites.iter().flatten().any(|id| *id == site.site.id) {
                execution.fail_site(site_index, SiteError::new(FailureClass::Skipped, "the site is in skipped_sites"));
            }
        }
        skipped_sites.into_iter().flatten().for_each(|(site_index, error)| execution.fail_site(site_index, error));
        execution
    }

    fn accept_probed_results(&mut self) {
        let results = &self.plan.probed_results;
        for &(index, ref result) in results {
            self.merger.accept_lookup(index, result.clone());
            // A later plan can reuse the result without the probe.
            let site = &self.plan.sites[self.plan.datasets[index].site_index];
            self.merger.set_data_age(index, site.unplanned.data_age_ms);
        }
        for site_index in results.iter().map(|&(index, _)| self.plan.datasets[index].site_index).dedup() {
            self.progress.update_site(&self.merger, site_index);
        }
    }

    fn use_hot_blocks(&mut self, view: HotView<'a>) {
        self.hot_rows = view.answer_datasets(&mut self.merger);
        (0..self.plan.sites.len()).for_each(|site_index| self.progress.update_site(&self.merger, site_index));
    }

    /// Returns `None` once the row merge has taken a batch.
    fn into_earlier_results(self) -> Option<EarlierResults> {
        self.row_encoder.is_none().then(|| EarlierResults {
            datasets: self.merger.take_complete_datasets(self.progress.plan.clone()),
            usage: self.output_budget.into_usage(),
            has_read_site: self.has_read_site,
        })
    }

    fn reuse_results(&mut self, results: EarlierResults) -> Result<(), QueryError> {
        if self.hot_rows.is_some() {
            return Ok(());
        }
        self.has_read_site |= results.has_read_site;
        for indexes in self.merger.reuse_datasets(results.datasets) {
            self.output_budget.add_earlier_outputs(&results.usage, indexes)?;
            self.plan.datasets[indexes.1].tasks.clone().for_each(|index| self.row_buffer.add_task(&self.merger, index));
        }
        (0..self.plan.sites.len()).for_each(|site_index| self.progress.update_site(&self.merger, site_index));
        Ok(())
    }

    async fn run(&mut self, permit: &AdmissionPermit) -> Result<(), ExecutionError> {
        for (site_index, site) in self.plan.sites.iter().enumerate() {
            let has_part = self.pass.is_some() && self.merger.is_complete(site_index);
            if site.site.paused && !site.tasks.is_empty() && !has_part {
                self.fail_site(site_index, SiteError::new(FailureClass::Outage, "the site is paused by its steward"));
            }
        }
        // Hot blocks can leave a dataset undecided.
        if !self.merger.is_finished() {
            self.sink.record_reads().await?;
        }
        (0..self.plan.datasets.len()).for_each(|dataset_index| self.fill_window(dataset_index));
        permit.release_reserved_tasks();
        let mut events = Vec::new();
        let max_merge_reserve = self.deadline.saturating_duration_since(Instant::now()) / 4;
        let late_time = Instant::now() + LATENESS_THRESHOLD.saturating_sub(self.plan.probe_duration);
        let mut median_count = Some((self.merger.count_open_datasets() + self.plan.count_probed_datasets()) / 2);
        loop {
            let now = Instant::now();
            if !self.merger.is_finished()
                && now + self.row_buffer.estimate_merge_duration().min(max_merge_reserve) >= self.deadline
                && !self.extend_timeout(permit, false)
            {
                self.fail_unfinished_sites();
            }
            if median_count.take_if(|count| now >= late_time || self.merger.count_open_datasets() <= *count).is_some() {
                permit.record_progress();
            }
            if now >= self.next_search_time || self.merger.is_finished() {
                self.next_search_time = now + EARLY_ROW_SEARCH_INTERVAL;
                self.start_second_pass();
            }
            if self.row_buffer.has_excess() && (!self.merger.is_finished() || self.row_buffer.get_capacity() == 0) {
                Box::pin(self.row_buffer.spill_excess(&mut self.merger, self.sink)).await?;
            }
            if self.pass.is_some() {
                Box::pin(self.record_parts()).await?;
            }
            if !self.merger.is_finished() {
                self.wait_for_events(&mut events).await;
                // The next plan can reuse the outputs that arrive together with a retirement.
                events.sort_by_key(|event| matches!(event, Event::DatasetRetired { .. }));
                if matches!(events.last(), Some(Event::DatasetRetired { .. })) && self.is_too_late_to_plan_again() {
                    // An extended timeout is always within one step of its end.
                    self.extend_timeout(permit, !permit.get_timeout_extension().is_zero());
                }
                events.drain(..).try_for_each(|event| self.handle_event(event))?;
                continue;
            }
            self.pass.as_ref().map_or(Ok(()), |pass| pass.finish_pass(&self.merger))?;
            if !self.plan.has_row_tasks() || self.hot_rows.is_some() {
                return Ok(());
            }
            match Box::pin(self.merge_rows()).await? {
                Ok(()) => return Ok(()),
                Err(error) => self.discard_rows(error),
            }
        }
    }

    async fn record_parts(&mut self) -> Result<(), QueryError> {
        let Some(pass) = &mut self.pass else { return Ok(()) };
        for site_index in pass.list_new_sites(&self.merger) {
            for task_index in self.plan.sites[site_index].tasks.clone() {
                self.merger.load_rows(task_index).await?;
            }
            pass.record_site(&self.merger, site_index);
        }
        Ok(())
    }

    /// Cancel safe.
    async fn wait_for_events(&mut self, events: &mut Vec<Event>) {
        tokio::select! {
            biased;
            () = self.progress.serve_snapshots(&self.merger) => {}
            () = self.dispatcher.wait_for_events(events) => {}
        }
    }

    async fn finish(mut self) -> Result<Answer, ExecutionError> {
        drop(self.dispatcher);
        let _merge_memory = self.output_budget.reserve_merge().await;
        let is_regions = matches!(self.plan.target.form, TargetForm::Regions);
        let variants = if is_regions { Vec::new() } else { merge_lookups(&self.merger) };
        let mut rows = RowIndex::default();
        if self.plan.echo.kind == QueryKind::Records {
            let mut encoder = self.row_encoder.unwrap_or_else(|| RowEncoder::new(self.plan.target.clone()));
            if let Some(view) = &self.hot_rows {
                view.push_rows(&mut self.merger, &mut encoder);
            }
            // A symbolic ALT and its subtype can both be in a list.
            let mut merged_rows: Vec<_> = variants.iter().flat_map(|variant| &variant.rows).collect();
            merged_rows.sort_by_key(|row| (row.contig_index, &row.variant));
            merged_rows.dedup_by_key(|row| (row.contig_index, &row.variant));
            for row in merged_rows {
                encoder.push_row(row.contig_index, &RowKey::new(&row.variant, Default::default()), row.totals);
            }
            let chunks;
            (rows, chunks) = encoder.finish();
            for chunk in chunks {
                self.sink.append_chunk(chunk).await?;
            }
        }
        let answer = Answer::new(self.plan, &self.merger, variants, rows, self.has_read_site);
        ListSize::new(&self.plan.echo, &answer).check_limits()?;
        Ok(answer)
    }

    fn fill_window(&mut self, dataset_index: usize) {
        if !self.merger.is_open(dataset_index) {
            return;
        }
        let window = &mut self.windows[dataset_index];
        let size = match (self.plan.get_dataset_kind(dataset_index), &self.plan.target.form) {
            // A hit ends the dataset, so the window grows only as tasks come back without one.
            (QueryKind::Exists, TargetForm::Regions) => (2 + 2 * window.accepted_count).min(TASK_WINDOW),
            // The results in flight take about as much memory as the buffer.
            _ if self.has_large_rows => {
                let share = self.row_buffer.get_capacity() / self.plan.datasets.len() as u64;
                window
                    .batch_size
                    .map_or(0, |batch_size| (share / batch_size.max(1)) as usize)
                    .clamp(MIN_ROW_WINDOW, TASK_WINDOW)
            }
            (_, TargetForm::VariantList(_)) => self.plan.compute_lookup_window(),
            _ => TASK_WINDOW,
        };
        let tasks = &self.plan.datasets[dataset_index].tasks;
        while window.queued_count < tasks.len().min(window.accepted_count + size) {
            self.dispatcher.queue_task(tasks.start + window.queued_count, self.merger.get_min_margin(dataset_index));
            window.queued_count += 1;
        }
    }

    fn handle_event(&mut self, event: Event) -> Result<(), ExecutionError> {
        let (task_index, min_margin, output) = match event {
            Event::Output { task_index, min_margin, output } => (task_index, min_margin, output),
            Event::DatasetRetired { site_index } if self.is_too_late_to_plan_again() => {
                self.fail_site(site_index, SiteError::new(FailureClass::Unfinished, LATE_REPLACEMENT_REASON));
                return Ok(());
            }
            Event::DatasetRetired { .. } => return Err(ExecutionError::DatasetRetired),
            Event::TooLarge(failure) => return Err(QueryError::too_large(failure).into()),
            Event::SiteFailed { site_index, error } => {
                self.fail_site(site_index, error);
                return Ok(());
            }
        };
        let dataset_index = self.plan.tasks[task_index].dataset_index as usize;
        if self.merger.is_open(dataset_index) && self.hot_rows.take_if(|view| view.lacks_rows(dataset_index)).is_some()
        {
            // Its site has recovered since the blocks were loaded.
            self.restart_datasets();
            return Ok(());
        }
        let dataset = &self.plan.datasets[dataset_index];
        let window = &mut self.windows[dataset_index];
        if let TaskAnswer::Region(_) = &output.answer {
            window.batch_size =
                Some((output.answer.estimate_size() as u64).max(window.batch_size.unwrap_or(0) * 15 / 16));
        }
        self.has_read_site |= output.has_read_site;
        if self.merger.is_open(dataset_index) && !self.merger.is_accepted(task_index) {
            self.output_budget.add_output(dataset_index, &output)?;
        }
        let acceptance = self.merger.accept_output(task_index, min_margin, output);
        if acceptance == Acceptance::Accepted {
            self.row_buffer.add_task(&self.merger, task_index);
        }
        match acceptance {
            Acceptance::Ignored => return Ok(()),
            Acceptance::Accepted if self.merger.is_open(dataset_index) => {
                window.accepted_count += 1;
                self.fill_window(dataset_index);
            }
            Acceptance::Accepted => self.dispatcher.cancel_tasks(dataset.tasks.clone()),
            Acceptance::MarginExceeded => self.restart_dataset(dataset_index),
            Acceptance::Invalid => {
                self.fail_site(dataset.site_index, SiteError::new(FailureClass::UnusableData, INVALID_RESULT_REASON));
            }
        }
        self.progress.update_site(&self.merger, dataset.site_index);
        Ok(())
    }

    /// Returns whether a new plan would have to read a complete site again, and lacks the time for that.
    fn is_too_late_to_plan_again(&self) -> bool {
        let is_outdated = |index| self.merger.is_complete(index) && self.dispatcher.has_new_dataset(index);
        Instant::now() + MIN_NEW_PLAN_TIME.min(self.plan.timeout / 10) > self.deadline
            && (0..self.plan.sites.len()).any(is_outdated)
    }

    fn fail_site(&mut self, site_index: usize, error: SiteError) {
        if self.merger.get_failure(site_index).is_none() {
            self.pass.iter().filter(|_| error.class != FailureClass::Unfinished).for_each(Pass::record_failure);
            self.merger.fail_site(site_index, error);
            self.plan.sites[site_index].datasets.clone().for_each(|index| self.output_budget.remove_dataset(index));
            self.dispatcher.cancel_tasks(self.plan.sites[site_index].tasks.clone());
            self.progress.update_site(&self.merger, site_index);
        }
    }

    /// Returns false unless the timeout can still grow, and the service's own load delays an unfinished site or
    /// `was_delayed` is set.
    fn extend_timeout(&mut self, permit: &AdmissionPermit, was_delayed: bool) -> bool {
        let is_delayed =
            |index| self.merger.count_missing_tasks(index) > 0 && self.dispatcher.is_delayed_by_load(index);
        let is_extended = permit.get_timeout_extension() < self.dispatcher.get_max_timeout_extension()
            && (was_delayed || (0..self.plan.sites.len()).any(is_delayed));
        if is_extended {
            permit.extend_timeout(TIMEOUT_EXTENSION_STEP);
            self.deadline += TIMEOUT_EXTENSION_STEP;
            self.dispatcher.deadline = self.dispatcher.deadline.max(self.deadline);
        }
        is_extended
    }

    fn fail_unfinished_sites(&mut self) {
        let timeout_s = self.plan.timeout.as_secs_f64();
        let reason = format!("it answered too late to read the other sites at its rows within timeout_s {timeout_s}");
        let extended_deadline = self.second_pass_deadline.take().filter(|&deadline| deadline > self.deadline);
        match extended_deadline {
            Some(deadline) => self.deadline = deadline,
            None => std::mem::take(&mut self.checkpoint).restore(&mut self.merger, &reason),
        }
        for site_index in 0..self.plan.sites.len() {
            let missing_task_count = self.merger.count_missing_tasks(site_index);
            let is_reread = self.reread_datasets.range(self.plan.sites[site_index].datasets.clone()).next().is_some();
            if missing_task_count > 0 && !(is_reread && extended_deadline.is_some()) {
                let task_count = self.plan.sites[site_index].count_tasks();
                let reason =
                    format!("{missing_task_count} of {task_count} tasks did not end within timeout_s {timeout_s}");
                self.fail_site(site_index, self.dispatcher.explain_timeout(site_index, reason));
            }
        }
    }

    fn restart_dataset(&mut self, dataset_index: usize) {
        self.merger.reset_dataset(dataset_index);
        if let Some(pass) = &mut self.pass {
            pass.forget_restoration(self.plan.datasets[dataset_index].site_index);
        }
        self.searched_open_count = None;
        self.output_budget.remove_dataset(dataset_index);
        self.dispatcher.cancel_tasks(self.plan.datasets[dataset_index].tasks.clone());
        self.windows[dataset_index] =
            Window { batch_size: self.windows[dataset_index].batch_size, ..Window::default() };
        self.fill_window(dataset_index);
    }

    fn restart_datasets(&mut self) {
        self.checkpoint = MergeCheckpoint::default();
        (0..self.plan.datasets.len()).for_each(|dataset_index| self.restart_dataset(dataset_index));
        (0..self.plan.sites.len()).for_each(|site_index| self.progress.update_site(&self.merger, site_index));
    }

    /// Every site must have ended.
    async fn merge_rows(&mut self) -> Result<Result<(), BaselineError>, QueryError> {
        let (mut row_merger, encoder) =
            (RowMerger::new(&self.merger), self.row_encoder.insert(RowEncoder::new(self.plan.target.clone())));
        loop {
            let step = row_merger.merge_rows(&mut self.merger, ROWS_PER_STEP, |contig_index, key, totals| {
                encoder.push_row(contig_index, key, totals);
            });
            for chunk in encoder.take_chunks() {
                self.sink.append_chunk(chunk).await?;
            }
            match step {
                Ok(MergeStep::NeedsRows(task_index)) => self.merger.load_rows(task_index).await?,
                Ok(MergeStep::Paused) => tokio::select! {
                    biased;
                    () = self.progress.serve_snapshots(&self.merger) => {}
                    () = tokio::task::yield_now() => {}
                },
                Ok(MergeStep::Finished) => {
                    self.common_variants = row_merger.common_variants;
                    return Ok(Ok(()));
                }
                Err(error) => return Ok(Err(error)),
            }
        }
    }

    /// Reads the datasets with reference blocks again if they lack the start of a row of the complete sites.
    fn start_second_pass(&mut self) {
        let open_count = self.merger.count_open_datasets();
        if !self.plan.has_row_tasks() || self.searched_open_count.replace(open_count) == Some(open_count) {
            return;
        }
        let Some(SecondPass { positions, dataset_indexes }) = self.merger.plan_second_pass() else {
            return self.checkpoint.record_sites(&self.merger);
        };
        // The default timeout is that of the first pass, and each position can cost as much again.
        let duration = self.plan.timeout.saturating_mul(positions.len() as u32).min(LARGE_PLAN_TIMEOUT);
        if self.plan.add_early_positions(positions, dataset_indexes.iter().copied()) {
            self.reread_datasets.clear();
            if self.plan.echo.timeout_s.is_none() && self.pass.is_none() {
                self.dispatcher.deadline = self.dispatcher.deadline.max(Instant::now() + duration);
                self.second_pass_deadline = Some(self.dispatcher.deadline);
            }
        }
        // The row merge fails a site that still lacks a requested position.
        if dataset_indexes.is_subset(&self.reread_datasets) {
            return;
        }
        for dataset_index in dataset_indexes {
            self.reread_datasets.insert(dataset_index);
            self.checkpoint.save_dataset(&mut self.merger, dataset_index);
            self.restart_dataset(dataset_index);
            self.progress.update_site(&self.merger, self.plan.datasets[dataset_index].site_index);
        }
    }

    /// Merged rows hold counts of every dataset, so all datasets start again.
    fn discard_rows(&mut self, error: BaselineError) {
        match error {
            BaselineError::EarlyRows(positions) => {
                _ = self.plan.add_early_positions(positions, 0..self.plan.datasets.len())
            }
            BaselineError::Malformed { site_index } => {
                self.fail_site(site_index, SiteError::new(FailureClass::UnusableData, INVALID_RESULT_REASON))
            }
        }
        self.row_encoder = None;
        self.sink.restart();
        self.restart_datasets();
    }

    fn list_failures(&self) -> SiteFailures {
        let site_indexes = 0..self.plan.sites.len();
        site_indexes.filter_map(|index| Some((index, self.merger.get_failure(index)?.clone()))).collect()
    }
}
