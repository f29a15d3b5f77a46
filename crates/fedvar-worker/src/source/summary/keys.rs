//! Answers lookups from the resident Keys pages of a dataset's summary. A lookup whose pages are missing needs blocks.

use fedvar_formats::summary::{Page, PagedSummary, search_keys};
use fedvar_protocol::resident::ResidentSection;
use fedvar_protocol::task::{Lookup, LookupResult};

use crate::task::context::TaskContext;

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
