//! Answers lookups from the resident pages of a dataset's summary. The callers confirm the summary's version.

use fedvar_evaluate::{Evaluator, Probe, search_keys};
use fedvar_protocol::task::Lookup;

use crate::dataset::LoadedDataset;
use crate::task::context::TaskContext;
use crate::worker::Worker;

/// Visits `lookups` in runs of equal results, each with its length. It never waits, and reads nothing.
#[inline]
pub(crate) fn probe_resident_pages(
    worker: &Worker,
    (dataset, contig_number): (&LoadedDataset, u32),
    evaluator: &Evaluator<'_>,
    lookups: &[Lookup],
    mut visit: impl FnMut(usize, Probe),
) {
    let (pages, mut counted_row_count) = (dataset.resident.read_pages(), 0);
    search_keys(
        |position| pages.find_page(contig_number, position),
        evaluator,
        lookups,
        |length, probe| {
            counted_row_count += u64::from(matches!(&probe, Probe::Answer(result) if result.is_listed));
            visit(length, probe);
        },
    );
    if counted_row_count > 0 && !evaluator.options.is_existence_test {
        worker.metrics.resident_page_hits.inc_by(counted_row_count);
    }
}

/// Returns the length of each run of `lookups`, and its result.
pub(super) fn look_up_in_keys(context: &TaskContext, lookups: &[Lookup]) -> Vec<(usize, Probe)> {
    let (mut runs, contig) = (Vec::new(), (&*context.access.dataset, context.contig_number));
    let push_run = |length, probe| runs.push((length, probe));
    probe_resident_pages(context.get_worker(), contig, &context.create_evaluator(), lookups, push_run);
    runs
}
