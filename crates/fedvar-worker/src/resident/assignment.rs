//! Selects the pages of a summary that this worker holds.

use fedvar_formats::summary::{Page, PageRead, PagedSummary, Section};
use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::placement::{COPY_COUNT, ReaderPlacement, RunLayout, count_higher_readers, find_range_index};
use fedvar_protocol::resident::{PageId, ResidentSection};

use super::store::Priority;
use crate::dataset::LoadedDataset;

/// A task belongs to the run in which it starts, so the readers of a run also hold this many bases after it.
const RUN_MARGIN: u64 = 1 << 17;
/// A contig's last page has no end. Every reader is the first of one among this many runs.
const MAX_PAGE_RUN_COUNT: usize = 64;

/// Decides which runs of one site's datasets belong to this worker.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct RunAssignment {
    worker: WorkerId,
    /// With their RPC addresses.
    readers: Vec<(WorkerId, String)>,
    layout: RunLayout,
}

pub(super) struct PlannedPage {
    pub id: PageId,
    pub priority: Priority,
    pub read: PageRead,
}

impl PlannedPage {
    pub fn get_size(&self) -> u64 {
        self.read.range.end - self.read.range.start
    }
}

/// Returns the first position of each Keys page, by contig number.
pub(super) fn list_page_starts(dataset: &LoadedDataset, summary: &PagedSummary) -> Vec<Box<[u64]>> {
    let contigs = dataset.contigs.iter().map(|contig| summary.contigs.get(&contig.key).into_iter());
    let pages = contigs.map(|contig| contig.flat_map(|contig| contig.index.iter_pages(Section::Keys, 0)));
    pages.map(|pages| pages.map(|page| page.interval.start).collect()).collect()
}

impl RunAssignment {
    /// Returns `None` unless `worker` is a reader of `site`.
    pub fn new(placement: &ReaderPlacement, site: &str, worker: WorkerId) -> Option<Self> {
        let readers = placement.readers_by_site.get(site).filter(|readers| readers.contains(&worker))?;
        let readers = readers.iter().filter_map(|id| Some((*id, placement.addresses.get(id)?.clone()))).collect();
        Some(Self { worker, readers, layout: placement.layout })
    }

    pub fn iter_other_readers(&self) -> impl Iterator<Item = &(WorkerId, String)> {
        self.readers.iter().filter(|reader| reader.0 != self.worker)
    }

    /// Returns this worker's pages of `section`, in ascending order of their IDs.
    pub fn plan_pages(
        &self,
        dataset: &LoadedDataset,
        summary: &PagedSummary,
        section: ResidentSection,
    ) -> Vec<PlannedPage> {
        let (stored_section, priorities): (_, [_; COPY_COUNT]) = match section {
            ResidentSection::Keys => (Section::Keys, [Priority::FirstKeys, Priority::SecondKeys]),
            ResidentSection::Counts => (Section::KeyCounts, [Priority::FirstCounts, Priority::SecondCounts]),
        };
        let mut pages = Vec::new();
        for (contig_number, key) in (0..).zip(dataset.contigs.iter().map(|contig| &contig.key)) {
            let Some(contig) = summary.contigs.get(key) else { continue };
            let find_priority = |[first_run, last_run]: [u64; 2]| {
                let run_indexes = (first_run..=last_run).take(MAX_PAGE_RUN_COUNT);
                let run_keys =
                    run_indexes.map(|run_index| self.layout.compute_run_key(&dataset.definition, key, run_index));
                let readers = self.readers.iter().map(|reader| reader.0);
                let ranks = run_keys.map(|run_key| count_higher_readers(run_key, self.worker, readers.clone()));
                priorities.get(ranks.min()?).copied()
            };
            // The runs of the previous page, and its priority.
            let mut previous = None;
            for (page_index, Page { interval, location }) in (0..).zip(contig.index.iter_pages(stored_section, 0)) {
                let runs = [interval.start.saturating_sub(RUN_MARGIN), interval.end].map(find_range_index);
                previous = previous.filter(|&(previous_runs, _)| previous_runs == runs);
                if let (_, Some(priority)) = *previous.get_or_insert_with(|| (runs, find_priority(runs))) {
                    let id = PageId { section, contig_number, page_index };
                    pages.push(PlannedPage { id, priority, read: PageRead::new(0, location) });
                }
            }
        }
        pages
    }
}
