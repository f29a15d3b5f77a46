//! Answers lookups from the resident Keys pages of a dataset's summary. A lookup whose pages are missing needs blocks.

use fedvar_evaluate::Evaluator;
use fedvar_formats::summary::{Page, PagedSummary, search_keys};
use fedvar_protocol::resident::ResidentSection;
use fedvar_protocol::task::{Lookup, LookupResult};

use crate::cache::CacheKey;
use crate::dataset::LoadedDataset;
use crate::task::context::TaskContext;
use crate::worker::Worker;

/// Returns the length of each run of `lookups`, and its result if the resident keys decide it. The caller confirms
/// the summary's version.
pub(super) fn look_up_in_keys(
    context: &TaskContext,
    summary: &PagedSummary,
    lookups: &[Lookup],
) -> Vec<(usize, Option<LookupResult>)> {
    let Some(contig) = summary.contigs.get(&context.get_contig().key).filter(|_| context.options.check_keys().is_ok())
    else {
        return vec![(lookups.len(), None)];
    };
    let get_page = |page: &Page| context.access.dataset.resident.get_page(ResidentSection::Keys, &page.location.range);
    let mut runs = Vec::new();
    search_keys(&contig.index, &context.create_evaluator(), lookups, get_page, |length, result| {
        runs.push((length, result))
    });
    runs
}

/// Returns the result of `lookup` if the worker's memory decides it. The caller confirms the summary's version.
pub(crate) fn look_up_in_memory(
    worker: &Worker,
    dataset: &LoadedDataset,
    evaluator: &Evaluator<'_>,
    lookup: &Lookup,
) -> Option<LookupResult> {
    evaluator.options.check_keys().ok()?;
    let summary = worker.cache.get_value::<PagedSummary>(dataset, CacheKey::SummaryHead { file_number: 0 })?;
    let get_page = |page: &Page| dataset.resident.get_page(ResidentSection::Keys, &page.location.range);
    let (index, mut answer) = (&summary.contigs.get(evaluator.contig)?.index, None);
    search_keys(index, evaluator, std::slice::from_ref(lookup), get_page, |_, result| answer = result);
    answer
}
