//! Answers lookups from the resident pages of a dataset's summary. The callers confirm the summary's version.

use fedvar_evaluate::{Evaluator, Probe, search_keys};
use fedvar_genome::interval::overlaps_any;
use fedvar_protocol::task::{Lookup, LookupResult};
use itertools::Itertools;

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
    let evaluator = context.create_evaluator();
    let footprint =
        context.get_contig().footprint.get().filter(|_| lookups.len() > 1 && evaluator.check_footprint().is_ok());
    let is_silent = |lookup: &Lookup| {
        footprint.is_some_and(|footprint| {
            !overlaps_any(&footprint.intervals, lookup.enclose_intervals()) && lookup.is_small_variant()
        })
    };
    let mut start = 0;
    for (length, is_silent) in lookups.iter().map(is_silent).dedup_with_count() {
        if is_silent {
            runs.push((length, Probe::Answer(LookupResult::default())));
        } else {
            let push_run = |length, probe| runs.push((length, probe));
            probe_resident_pages(context.get_worker(), contig, &evaluator, &lookups[start..start + length], push_run);
        }
        start += length;
    }
    runs
}
