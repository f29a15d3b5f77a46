//! Divides a summary into segments, and selects those that this worker holds.

use fedvar_formats::summary::{Page, PageRead, PagedSummary, Section};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::placement::{COPY_COUNT, ReaderPlacement, RunLayout, count_higher_readers, find_range_index};
use fedvar_protocol::resident::{ResidentSection, SegmentId};

use super::store::Priority;

/// A Keys page, or about twelve Counts pages.
const MAX_SEGMENT_SIZE: u64 = 48 << 10;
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

/// Every worker divides a summary into the same segments.
pub(super) struct PlannedSegment<'a> {
    pub id: SegmentId,
    pub priority: Priority,
    /// The sum of the stored sizes of its pages.
    pub size: u64,
    contig: &'a ContigKey,
    first_page_index: usize,
    page_count: usize,
}

fn convert_section(section: ResidentSection) -> Section {
    match section {
        ResidentSection::Keys => Section::Keys,
        ResidentSection::Counts => Section::Counts,
    }
}

impl PlannedSegment<'_> {
    pub fn iter_reads(&self, summary: &PagedSummary) -> impl Iterator<Item = PageRead> {
        let pages =
            summary.contigs[self.contig].index.iter_pages(convert_section(self.id.section), self.first_page_index);
        pages.take(self.page_count).map(|page| PageRead::new(0, page.location))
    }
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

    /// Returns this worker's segments of `section`, in ascending order.
    pub fn plan_segments<'a>(
        &self,
        dataset: &Dataset,
        summary: &'a PagedSummary,
        section: ResidentSection,
    ) -> Vec<PlannedSegment<'a>> {
        let priorities: [_; COPY_COUNT] = match section {
            ResidentSection::Keys => [Priority::FirstKeys, Priority::SecondKeys],
            ResidentSection::Counts => [Priority::FirstCounts, Priority::SecondCounts],
        };
        let mut segments = Vec::<PlannedSegment>::new();
        for (key, contig) in &summary.contigs {
            if !dataset.contigs.contains_key(key) {
                continue;
            }
            let find_priority = |[first_run, last_run]: [u64; 2]| {
                let run_keys = (first_run..=last_run)
                    .take(MAX_PAGE_RUN_COUNT)
                    .map(|run_index| self.layout.compute_run_key(dataset, key, run_index));
                let readers = self.readers.iter().map(|reader| reader.0);
                let ranks = run_keys.map(|run_key| count_higher_readers(run_key, self.worker, readers.clone()));
                priorities.get(ranks.min()?).copied()
            };
            // The runs of the previous page, and its priority.
            let mut previous = None;
            for (page_index, Page { interval, location }) in
                contig.index.iter_pages(convert_section(section), 0).enumerate()
            {
                let runs = [interval.start.saturating_sub(RUN_MARGIN), interval.end].map(find_range_index);
                let known_priority =
                    previous.filter(|&(previous_runs, _)| previous_runs == runs).map(|(_, priority)| priority);
                let (_, priority) = *previous.insert((runs, known_priority.unwrap_or_else(|| find_priority(runs))));
                let Some(priority) = priority else { continue };
                let size = location.range.end - location.range.start;
                match segments
                    .last_mut()
                    .filter(|last| known_priority.is_some() && last.size + size <= MAX_SEGMENT_SIZE)
                {
                    Some(last) => (last.size, last.page_count) = (last.size + size, last.page_count + 1),
                    None => {
                        let id = SegmentId { section, offset: location.range.start };
                        segments.push(PlannedSegment {
                            id,
                            priority,
                            size,
                            contig: key,
                            first_page_index: page_index,
                            page_count: 1,
                        });
                    }
                }
            }
        }
        segments
    }
}
