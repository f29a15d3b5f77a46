//! Answers a region from the cached pages of a dataset's summary. The callers confirm the summary's version.

use bytes::Bytes;
use fedvar_evaluate::Evaluator;
use fedvar_formats::summary::{PagePlan, PageSource, PagedSummary, PlanOutcome, Precision, WithdrawnCount};
use fedvar_protocol::task::{Operation, TaskAnswer};

use super::masked::find_withdrawn_page;
use super::record_region_count;
use crate::cache::CacheKey;
use crate::dataset::LoadedDataset;
use crate::worker::Worker;

/// Returns the answer and the size of its pages, or `None` unless the first plan has only cached pages of at most
/// `max_size` bytes, and suffices. It never waits, and reads nothing. `operation` is all of the dataset's work.
pub(crate) fn answer_from_cached_pages(
    worker: &Worker,
    dataset: &LoadedDataset,
    evaluator: &Evaluator<'_>,
    operation: &Operation,
    max_size: u64,
) -> Option<(TaskAnswer, u64)> {
    let cache = &worker.cache;
    let summary = cache.get_value::<PagedSummary>(dataset, CacheKey::SummaryHead { file_number: 0 })?;
    let sources = [PageSource { contig: summary.contigs.get(evaluator.contig)?, file: None }];
    let mut precision = Precision::predict(evaluator, operation);
    if worker.tuning.reads_region_counts {
        precision = precision.with_counted_people();
    }
    let plan = PagePlan::new(&sources, evaluator, operation, precision);
    if let Some(count) = WithdrawnCount::new(&plan, sources[0].contig, evaluator, operation) {
        let pages = plan.reads.iter().map(|read| find_withdrawn_page(cache, dataset, read));
        let (pages, evaluator) = (pages.collect::<Option<Vec<_>>>()?, Evaluator { groups: None, ..*evaluator });
        let size: u64 = pages.iter().map(|page| page.len() as u64).sum();
        let (everybody, stored_size) =
            answer_from_cached_pages(worker, dataset, &evaluator, operation, max_size.checked_sub(size)?)?;
        return Some((count.subtract_from(everybody, &pages).ok()??, size + stored_size));
    }
    let size = Some(plan.measure_size()).filter(|&size| size <= max_size)?;
    let find_page = |offset| cache.get_value::<Bytes>(dataset, CacheKey::SummaryPage { file_number: 0, offset });
    let pages = plan.reads.iter().map(|read| Some(Bytes::clone(&*find_page(read.range.start)?)));
    match plan.answer(&sources, evaluator, operation, &pages.collect::<Option<Vec<_>>>()?).ok()? {
        PlanOutcome::Answer(answer) => {
            record_region_count(worker, &answer);
            Some((answer, size))
        }
        PlanOutcome::Replan(_) => None,
    }
}
