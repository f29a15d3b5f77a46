//! Answers an operation from a dataset's summary, or from those of its files. Pages are cached as they are stored.

pub(crate) mod cached;
mod key_counts;
mod keys;
mod masked;
pub(crate) mod pages;
mod read_ahead;

use std::sync::Arc;

use fedvar_evaluate::Probe;
use fedvar_formats::FormatError;
use fedvar_formats::summary::{PagePlan, PageSource, PagedSummary, PlanOutcome, Precision};
use fedvar_genome::interval::Interval;
use fedvar_protocol::catalog::Residency;
use fedvar_protocol::task::{DataFailure, LookupResults, Operation, Selection, TaskAnswer, TaskError, WorkClass};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use self::key_counts::count_in_key_pages;
use self::keys::look_up_in_keys;
pub(crate) use self::keys::probe_resident_pages;
use self::masked::MaskedOperation;
use self::pages::{PageReader, find_slice_totals, load_pages};
use crate::dataset::FilePart;
use crate::source::versions::ObjectKind;
use crate::task::context::{MAX_CONCURRENT_FILE_COUNT, PartAnswer, TaskContext};
use crate::worker::Worker;

/// An operation on more files than this waits for a job permit before it loads their heads.
const MAX_UNQUEUED_FILE_COUNT: usize = 4;
const TYPICAL_PAGE_SIZE: u64 = 16 << 10;
/// A region whose pages have more bytes is answered in halves, one after the other.
const MAX_PLAN_SIZE: u64 = 32 << 20;

/// Returns `None` if one of the files has no summary.
pub(crate) async fn answer_from_summaries(
    context: &TaskContext,
    operation: &Operation,
) -> Result<Option<PartAnswer>, TaskError> {
    let answer = if context.access.dataset.has_dataset_summary() {
        Some(answer_from_dataset_summary(context, operation).await?)
    } else if context.get_contig().has_summaries {
        Box::pin(answer_from_file_summaries(context, operation)).await?
    } else {
        None
    };
    Ok(answer.map(|value| PartAnswer { value, max_left_shift: 0 }))
}

/// Reads pages only for the lookups that the resident keys leave open.
async fn answer_from_dataset_summary(context: &TaskContext, operation: &Operation) -> Result<TaskAnswer, TaskError> {
    let summary = context.access.get_summary_head(0).await?;
    let create_set = |summary| Arc::new(SummarySet { summaries: vec![(None, summary)], has_permit: false });
    let Operation::Lookup(lookups) = operation else {
        return answer_from_pages(context, &create_set(summary), operation).await;
    };
    let mut counted_runs = None;
    if context.options.is_count_only && !context.options.is_existence_test {
        counted_runs = Box::pin(count_in_key_pages(context, &summary, lookups)).await?;
    }
    let (is_counted, runs) =
        (counted_runs.is_some(), counted_runs.unwrap_or_else(|| look_up_in_keys(context, lookups)));
    let (mut open_lookups, mut start) = (Vec::new(), 0);
    for (length, probe) in &runs {
        if let Probe::Open(narrowing) = probe {
            open_lookups.extend(lookups[start..start + length].iter().map(|lookup| narrowing.narrow_lookup(lookup)));
        }
        start += length;
    }
    if open_lookups.len() < lookups.len() && !is_counted {
        context.get_worker().metrics.key_hits.inc_by((lookups.len() - open_lookups.len()) as u64);
        context.confirm_versions([ObjectKind::Summary.identify(0)]).await?;
    }
    let read_results = if open_lookups.is_empty() {
        Vec::new()
    } else {
        match answer_from_pages(context, &create_set(summary), &Operation::Lookup(open_lookups)).await? {
            TaskAnswer::Lookup(results) => results.into_vec(),
            _ => unreachable!("a lookup has results"),
        }
    };
    let (mut results, mut read_results) = (LookupResults::default(), read_results.into_iter());
    for (length, probe) in runs {
        match probe {
            Probe::Answer(result) => results.push_run(length as u32, result),
            Probe::Open(_) => read_results.by_ref().take(length).for_each(|result| results.push_run(1, result)),
        }
    }
    Ok(TaskAnswer::Lookup(results))
}

async fn answer_from_file_summaries(
    context: &TaskContext,
    operation: &Operation,
) -> Result<Option<TaskAnswer>, TaskError> {
    let (contig, dataset) = (context.get_contig(), &context.access.dataset);
    let parts: Vec<_> = match operation {
        Operation::Lookup(lookups) => {
            lookups.iter().flat_map(|lookup| contig.find_parts(context.compute_lookup_interval(lookup))).collect()
        }
        Operation::Exists(selection) | Operation::Count(selection) | Operation::Rows(selection) => {
            let overhang = context.measure_repeat_overhang(selection.interval.end);
            contig.find_parts(context.compute_read_interval(operation).extend_right(overhang))
        }
    };
    if !parts.iter().all(|&part| dataset.is_summarized(part)) {
        return Ok(None);
    }
    answer_from_parts(context, parts, operation).await.map(Some)
}

/// Answers `operation` from only the summaries of `parts`.
pub(crate) async fn answer_from_parts(
    context: &TaskContext,
    mut parts: Vec<FilePart>,
    operation: &Operation,
) -> Result<TaskAnswer, TaskError> {
    parts.sort_unstable();
    parts.dedup();
    // The permit bounds the head loads and version checks, and lets the operation find the pages that earlier
    // scans have cached meanwhile.
    let permit = match parts.len() > MAX_UNQUEUED_FILE_COUNT && !matches!(operation, Operation::Rows(_)) {
        true => Some(context.reserve_job(parts.len() as u64 * TYPICAL_PAGE_SIZE).await),
        false => None,
    };
    // A summary is stale once its source has changed.
    let source_ids: Vec<_> = parts.iter().map(|part| ObjectKind::Data.identify(part.file_number)).collect();
    let read_summaries = async {
        let load_head = |part: FilePart| async move {
            context.access.get_summary_head(part.file_number).await.map(|summary| (Some(part), summary))
        };
        let summaries = stream::iter(parts).map(load_head).buffered(MAX_CONCURRENT_FILE_COUNT).try_collect().await?;
        answer_from_pages(context, &Arc::new(SummarySet { summaries, has_permit: permit.is_some() }), operation).await
    };
    Ok(tokio::try_join!(read_summaries, context.confirm_versions(source_ids))?.0)
}

/// The summaries that an operation overlaps.
struct SummarySet {
    /// Each with its file, or `None` for the dataset's own summary.
    summaries: Vec<(Option<FilePart>, Arc<PagedSummary>)>,
    /// The operation already holds a job permit.
    has_permit: bool,
}

impl SummarySet {
    /// Returns the summaries that have the contig of `context`, and their file numbers.
    fn list_sources<'a>(&'a self, context: &'a TaskContext) -> (Vec<PageSource<'a>>, Vec<u32>) {
        let (mut sources, mut file_numbers) = (Vec::new(), Vec::new());
        for (part, summary) in &self.summaries {
            let file_number = part.map_or(0, |part| part.file_number);
            // A summary has one contig for all the names that its file has for it.
            if file_numbers.last() == Some(&file_number) {
                continue;
            }
            if let Some(contig) = summary.contigs.get(&context.get_contig().key) {
                sources.push(PageSource {
                    contig,
                    file: part.map(|part| context.people.get_file_columns(part.file_number)),
                });
                file_numbers.push(file_number);
            } else {
                assert!(part.is_none(), "registration found the file's contig in a head with this digest");
            }
        }
        (sources, file_numbers)
    }
}

fn answer_from_pages<'a>(
    context: &'a TaskContext,
    set: &'a Arc<SummarySet>,
    operation: &'a Operation,
) -> BoxFuture<'a, Result<TaskAnswer, TaskError>> {
    let answer = async move {
        let ((sources, file_numbers), evaluator) = (set.list_sources(context), context.create_evaluator());
        let mut precision = Precision::predict(&evaluator, operation);
        if context.access.site.site.resident == Residency::Counts && context.access.dataset.has_dataset_summary() {
            precision = precision.prefer_counts(operation);
        }
        if context.counted_selection == operation.get_selection() && context.get_worker().tuning.reads_region_counts {
            precision = precision.with_counted_people();
        }
        let mut tries_masked_pages = evaluator.select_withdrawn_people().is_ok();
        loop {
            let mut plan = PagePlan::new(&sources, &evaluator, operation, precision);
            let size = plan.measure_size();
            if let Some(halves) = split_in_halves(context, operation).filter(|_| size > MAX_PLAN_SIZE) {
                return answer_halves(context, set, halves).await;
            }
            // A scan that reads all its rows would evict the totals that other scans use.
            let is_row_scan = context.access.site.context.class == WorkClass::Scan && !precision.uses_totals();
            let is_cached = context.may_cache() && context.get_worker().tuning.caches_windows && !is_row_scan;
            if let (Operation::Count(_), Ok(totals)) = (operation, evaluator.select_shared_totals())
                && is_cached
                && context.access.dataset.has_dataset_summary()
            {
                plan.attach_slice_totals(|range| find_slice_totals(context, range, totals));
            }
            let plan = Arc::new(plan);
            if std::mem::take(&mut tries_masked_pages) {
                let masked_operation = MaskedOperation { set: set.clone(), operation: operation.clone(), is_cached };
                if let Some(answer) = Box::pin(masked_operation.answer(context, &plan)).await? {
                    return Ok(answer);
                }
            }
            let reader = PageReader { access: &context.access, reads: &plan.reads, file_numbers: &file_numbers };
            let pages = load_pages(context, &reader, set.has_permit, is_cached).await?;
            let (set, operation) = (set.clone(), operation.clone());
            let outcome = context.run_computation(size as usize, move |context| {
                let pages = Vec::from_iter(pages.into_iter().map(|page| page.into_content(context)));
                plan.answer(&set.list_sources(context).0, &context.create_evaluator(), &operation, &pages)
            });
            match outcome.await? {
                Ok(PlanOutcome::Answer(answer)) => {
                    record_region_count(context.get_worker(), &answer);
                    return Ok(answer);
                }
                Ok(PlanOutcome::Replan(next_precision)) => precision = next_precision,
                Err(error) => return Err(describe_invalid_summary(context, &error)),
            }
        }
    };
    answer.boxed()
}

fn record_region_count(worker: &Worker, answer: &TaskAnswer) {
    if matches!(answer, TaskAnswer::Region(answer) if answer.carrier_counts.is_some()) {
        worker.metrics.region_count_hits.inc();
    }
}

fn describe_invalid_summary(context: &TaskContext, error: &FormatError) -> TaskError {
    let dataset = context.access.dataset.definition.id.to_string();
    DataFailure::InvalidSummary { dataset, cause: error.to_string() }.into()
}

/// Returns `None` for lookups, and for a region that overlaps the contig's extent in less than two bases.
fn split_in_halves(context: &TaskContext, operation: &Operation) -> Option<[Operation; 2]> {
    let Selection { interval, min_position } = operation.get_selection()?;
    let overlap = interval.intersect(context.get_contig().shards.extent).filter(|overlap| overlap.base_count() > 1)?;
    let middle = overlap.start.midpoint(overlap.end);
    let halves = [
        Selection { interval: Interval::new(interval.start, middle), min_position },
        Selection { interval: Interval::new(middle + 1, interval.end), min_position: min_position.max(middle + 1) },
    ];
    Some(halves.map(|half| operation.with_selection(half)))
}

async fn answer_halves(
    context: &TaskContext,
    set: &Arc<SummarySet>,
    [first_half, second_half]: [Operation; 2],
) -> Result<TaskAnswer, TaskError> {
    let mut answer = answer_from_pages(context, set, &first_half).await?;
    if !answer.decides(&first_half) {
        let second_answer = answer_from_pages(context, set, &second_half).await?;
        answer.append(second_answer);
    }
    Ok(answer)
}
