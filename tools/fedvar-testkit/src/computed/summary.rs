//! A computed dataset summary.
//!
//! Each contig is five runs of pages, as the writer makes them. It has a first part, and then repeats a second one, so
//! the runs of any contig are prefixes of those of the longest, but for their last pages. Its RegionCounts pages follow those runs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::Strata;
use fedvar_formats::summary::{Dosages, EncodedPart, PageLocation, PagedContig, PagedSummary, Section, encode_prefix};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_site::Object;
use serde::{Deserialize, Serialize};

use super::copy_part;
use super::region_counts::RegionCountsTemplate;

const DOSAGE_SECTIONS: [Section; 2] = [Section::Dosages, Section::PassingDosages];

#[derive(Serialize, Deserialize)]
pub(crate) struct SummaryTemplate {
    strata: Arc<Strata>,
    /// The part that starts each contig, and the one that is repeated.
    parts: [EncodedPart; 2],
    /// For each of `parts`, the pages that differ at the end of a contig, by the index of their run and their start.
    last_pages: [BTreeMap<(usize, u64), Bytes>; 2],
    /// By contig, the ascending distances from the second part to its repetitions. A last page extends to the next one.
    shifts: BTreeMap<ContigKey, Vec<u64>>,
    /// For each checkpoint of the longest contig, the sizes and checksums of its vectors, which never repeat.
    dosage_pages: Vec<[PageLocation; 2]>,
    region_counts: RegionCountsTemplate,
    description: Bytes,
}

/// The dosages before the pages that end with one checkpoint of a contig's part.
#[derive(Clone, Copy)]
struct DosagePosition {
    part_index: usize,
    checkpoint_index: usize,
}

impl SummaryTemplate {
    pub fn new(
        strata: Arc<Strata>,
        parts: [EncodedPart; 2],
        shifts: BTreeMap<ContigKey, Vec<u64>>,
        description: Bytes,
    ) -> Self {
        let region_counts = RegionCountsTemplate::new(&strata, &parts, &shifts);
        let mut template = Self {
            strata,
            parts,
            last_pages: Default::default(),
            shifts,
            dosage_pages: Vec::new(),
            region_counts,
            description,
        };
        let has_failing_rows = (template.parts.iter().flat_map(|part| &part.checkpoints))
            .any(|checkpoint| checkpoint.dosages[0] != checkpoint.dosages[1]);
        for part_index in 0..template.count_parts() {
            for checkpoint_index in 0..template.get_part(part_index).checkpoints.len() {
                let position = DosagePosition { part_index, checkpoint_index };
                let locate_page = |vector_index| PageLocation::new(0, &template.encode_dosages(position, vector_index));
                let page = locate_page(0);
                let passing_page = if has_failing_rows { locate_page(1) } else { page.clone() };
                template.dosage_pages.push([page, passing_page]);
            }
        }
        template
    }

    /// A page also has the tracks of the bases after it, and no part follows at the end of a contig.
    /// `encode_last_part` returns the part at an index into `parts` without those tracks.
    pub fn encode_last_pages<E>(
        &mut self,
        encode_last_part: impl Fn(usize) -> Result<EncodedPart, E>,
    ) -> Result<(), E> {
        for index in BTreeSet::from_iter(self.shifts.values().map(|shifts| shifts.len().min(1))) {
            let runs = [&self.parts[index], &encode_last_part(index)?].map(list_stored_pages);
            for (run_index, (pages, last_pages)) in runs[0].iter().zip(&runs[1]).enumerate() {
                let [starts, last_starts] = [pages, last_pages].map(|pages| pages.iter().map(|page| page.start));
                assert!(starts.eq(last_starts), "the pages of a contig's last part start elsewhere");
                for (_, page) in pages.iter().zip(last_pages).filter(|(page, other)| page.content != other.content) {
                    self.last_pages[index].insert((run_index, page.start), page.content.clone());
                }
            }
        }
        Ok(())
    }

    /// Returns the number of parts of the longest contig.
    fn count_parts(&self) -> usize {
        1 + self.shifts.values().map(Vec::len).max().unwrap_or(0)
    }

    fn get_part(&self, part_index: usize) -> &EncodedPart {
        &self.parts[part_index.min(1)]
    }

    fn read_page(&self, page: &RunPage) -> Bytes {
        match page.content {
            PageContent::Stored(ref content) => content.clone(),
            PageContent::Dosages(position) => {
                self.encode_dosages(position, usize::from(page.section == Section::PassingDosages)).into()
            }
        }
    }

    /// `vector_index` is 1 for `pass_only`.
    fn encode_dosages(&self, position: DosagePosition, vector_index: usize) -> Vec<u8> {
        let DosagePosition { part_index, checkpoint_index } = position;
        let [first_sums, repeated_sums] =
            self.parts.each_ref().map(|part| &part.checkpoints[part.checkpoints.len() - 1].dosages[vector_index].sums);
        let [first_count, repeated_count] = [part_index.min(1), part_index.saturating_sub(1)].map(|count| count as u32);
        let sums = first_sums
            .iter()
            .zip(repeated_sums)
            .map(|(first, repeated)| first * first_count + repeated * repeated_count);
        let mut dosages = Dosages { sums: sums.collect(), uncounted_row_count: 0 };
        if let Some(previous_index) = checkpoint_index.checked_sub(1) {
            dosages.add(&self.get_part(part_index).checkpoints[previous_index].dosages[vector_index]);
        }
        dosages.encode(0)
    }
}

enum PageContent {
    Stored(Bytes),
    Dosages(DosagePosition),
}

struct RunPage {
    section: Section,
    part_index: usize,
    /// Without the shift of its part.
    start: u64,
    /// Its offsets are relative to the run.
    location: PageLocation,
    content: PageContent,
}

#[derive(Default)]
struct Run(Vec<RunPage>);

impl Run {
    /// `location` starts at 0.
    fn push_page(
        &mut self,
        section: Section,
        (part_index, start): (usize, u64),
        location: &PageLocation,
        content: PageContent,
    ) {
        let offset = self.0.last().map_or(0, |page| page.location.range.end);
        self.0.push(RunPage { section, part_index, start, location: move_page(location, offset), content });
    }

    fn push_stored_pages(&mut self, section: Section, part_index: usize, pages: &[StoredPage]) {
        for page in pages {
            self.push_page(
                section,
                (part_index, page.start),
                &page.location,
                PageContent::Stored(page.content.clone()),
            );
        }
    }

    fn select_pages(&self, part_count: usize) -> &[RunPage] {
        &self.0[..self.0.partition_point(|page| page.part_index < part_count)]
    }
}

pub(super) fn move_page(location: &PageLocation, offset: u64) -> PageLocation {
    PageLocation { range: location.range.start + offset..location.range.end + offset, checksum: location.checksum }
}

struct StoredPage {
    start: u64,
    location: PageLocation,
    content: Bytes,
}

/// Returns the Keys, KeyCounts, Counts and Calls pages of `part`.
fn list_stored_pages(part: &EncodedPart) -> [Vec<StoredPage>; 4] {
    let store_page = |start, content: &Bytes| StoredPage {
        start,
        location: PageLocation::new(0, content),
        content: content.clone(),
    };
    let [counts, calls] = [&part.counts, &part.calls]
        .map(|blocks| blocks.iter().map(|block| store_page(block.interval.start, &block.content)).collect());
    let pages = part.keys.iter().map(|page| (store_page(page.start, &page.keys), store_page(page.start, &page.counts)));
    let (keys, key_counts) = pages.unzip();
    [keys, key_counts, counts, calls]
}

/// Returns the runs of the longest contig: keys, their counts, Counts pages, calls with their dosages, and passing dosages.
fn build_runs(template: &SummaryTemplate) -> [Run; 5] {
    let stored_pages = template.parts.each_ref().map(list_stored_pages);
    let (mut runs, mut dosage_pages) = (<[Run; 5]>::default(), template.dosage_pages.iter());
    for part_index in 0..template.count_parts() {
        let [keys, key_counts, counts, calls] = &stored_pages[part_index.min(1)];
        runs[0].push_stored_pages(Section::Keys, part_index, keys);
        runs[1].push_stored_pages(Section::KeyCounts, part_index, key_counts);
        runs[2].push_stored_pages(Section::Counts, part_index, counts);
        let mut first_index = 0;
        for (checkpoint_index, checkpoint) in template.get_part(part_index).checkpoints.iter().enumerate() {
            let pages = &calls[std::mem::replace(&mut first_index, checkpoint.page_index)..first_index];
            let locations = dosage_pages.next().expect("each checkpoint has its pages");
            for ((run, section), location) in runs[3..].iter_mut().zip(DOSAGE_SECTIONS).zip(locations) {
                let content = PageContent::Dosages(DosagePosition { part_index, checkpoint_index });
                run.push_page(section, (part_index, pages[0].start), location, content);
            }
            runs[3].push_stored_pages(Section::Calls, part_index, pages);
        }
    }
    runs
}

struct Segment {
    offset: u64,
    content: SegmentContent,
}

enum SegmentContent {
    /// The prefix of one run that belongs to one contig.
    Run { run_index: usize, page_count: usize },
    /// The RegionCounts pages of one part, or one of the last pages of a run.
    Stored(Bytes),
}

pub(crate) struct ComputedSummary {
    template: SummaryTemplate,
    runs: [Run; 5],
    segments: Vec<Segment>,
    /// The description and then the head follow the segments.
    description_offset: u64,
    head: Vec<u8>,
    etag: String,
}

impl Object for ComputedSummary {
    fn get_size(&self) -> u64 {
        self.description_offset + (self.template.description.len() + self.head.len()) as u64
    }

    fn get_etag(&self) -> String {
        self.etag.clone()
    }

    fn read_range(&self, offset: u64, mut output: &mut [u8]) -> io::Result<()> {
        let end = offset + output.len() as u64;
        copy_part(&encode_prefix(), &mut { offset }, &mut output);
        while !output.is_empty() {
            let offset = end - output.len() as u64;
            if let Some(mut suffix_offset) = offset.checked_sub(self.description_offset) {
                copy_part(&self.template.description, &mut suffix_offset, &mut output);
                copy_part(&self.head, &mut suffix_offset, &mut output);
                break;
            }
            let segment = &self.segments[self.segments.partition_point(|segment| segment.offset <= offset) - 1];
            match &segment.content {
                &SegmentContent::Run { run_index, page_count } => {
                    self.read_pages(&self.runs[run_index].0[..page_count], offset - segment.offset, &mut output)
                }
                SegmentContent::Stored(content) => copy_part(content, &mut (offset - segment.offset), &mut output),
            }
        }
        Ok(())
    }
}

impl ComputedSummary {
    pub fn new(template: SummaryTemplate) -> Self {
        let runs = build_runs(&template);
        let mut head = PagedSummary { number_count: template.strata.number_count(), ..PagedSummary::default() };
        let (mut segments, mut offset) = (Vec::new(), encode_prefix().len() as u64);
        let occupied_intervals = template.parts.each_ref().map(EncodedPart::list_occupied_intervals);
        for (key, shifts) in &template.shifts {
            let (shifts, mut contig) = ([&[0], &shifts[..]].concat(), PagedContig::new(template.strata.clone()));
            let (index, last_pages) = (&mut contig.index, &template.last_pages[usize::from(shifts.len() > 1)]);
            for (run_index, run) in runs.iter().enumerate() {
                let find_last_content = |page: &RunPage| {
                    let is_last = page.part_index + 1 == shifts.len() && matches!(page.content, PageContent::Stored(_));
                    last_pages.get(&(run_index, page.start)).filter(|_| is_last)
                };
                let pages = run.select_pages(shifts.len());
                let first_index = pages.partition_point(|page| page.part_index + 1 < shifts.len());
                let shared_count =
                    pages[first_index..].iter().take_while(|page| find_last_content(page).is_none()).count();
                let (pages, own_pages) = pages.split_at(first_index + shared_count);
                for page in pages {
                    index.push_page(
                        page.section,
                        page.start + shifts[page.part_index],
                        &move_page(&page.location, offset),
                    );
                }
                segments.push(Segment { offset, content: SegmentContent::Run { run_index, page_count: pages.len() } });
                offset += pages.last().map_or(0, |page| page.location.range.end);
                for page in own_pages {
                    let content = find_last_content(page).cloned().unwrap_or_else(|| template.read_page(page));
                    let location = PageLocation::new(offset, &content);
                    index.push_page(page.section, page.start + shifts[page.part_index], &location);
                    segments.push(Segment { offset, content: SegmentContent::Stored(content) });
                    offset = location.range.end;
                }
            }
            for content in template.region_counts.index_pages(&shifts, offset, index) {
                let size = content.len() as u64;
                segments.push(Segment { offset, content: SegmentContent::Stored(content) });
                offset += size;
            }
            for (part_index, &shift) in shifts.iter().enumerate() {
                let part = template.get_part(part_index);
                part.counts.iter().flat_map(|block| &block.totals).for_each(|totals| index.push_totals(totals));
                index.push_saturated_intervals(&part.saturated_intervals, shift);
                let extent = part.extent.map(|extent| Interval::new(extent.start + shift, extent.end + shift));
                contig.extent = contig.extent.into_iter().chain(extent).reduce(Interval::enclose);
            }
            let move_intervals = |(part_index, &shift): (usize, &u64)| {
                let intervals = occupied_intervals[part_index.min(1)].iter();
                intervals.map(move |interval| Interval::new(interval.start + shift, interval.end + shift))
            };
            contig.index.set_occupied_intervals(shifts.iter().enumerate().flat_map(move_intervals).collect());
            head.contigs.insert(key.clone(), contig);
        }
        head.description = PageLocation::new(offset, &template.description);
        head.update_state = PageLocation::new(head.description.range.end, &[]);
        let head = head.encode();
        let etag = blake3::hash(&head).to_hex()[..16].into();
        Self { template, runs, segments, description_offset: offset, head, etag }
    }

    fn read_pages(&self, pages: &[RunPage], mut offset: u64, output: &mut &mut [u8]) {
        let pages = &pages[pages.partition_point(|page| page.location.range.end <= offset)..];
        offset -= pages[0].location.range.start;
        for page in pages {
            if output.is_empty() {
                return;
            }
            match &page.content {
                PageContent::Stored(content) => copy_part(content, &mut offset, output),
                PageContent::Dosages(_) => copy_part(&self.template.read_page(page), &mut offset, output),
            }
        }
    }
}
