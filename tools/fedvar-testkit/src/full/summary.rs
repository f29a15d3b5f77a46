//! A computed dataset summary.
//!
//! Each contig is four runs of pages, as the writer makes them. All contigs repeat the same period, so the runs of
//! any contig are prefixes of those of the longest.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use fedvar_evaluate::{FileColumns, FileProfile, PersonNumber, SampleNumbering, SampleSet, Strata, StrataBuilder};
use fedvar_formats::summary::{
    ContigIndex, Dosages, EncodedPart, PageLocation, PagedContig, PagedSummary, Section, encode_prefix,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::FileContent;
use fedvar_genome::interval::Interval;
use serde::{Deserialize, Serialize};

use super::data::copy_part;
use super::period::encode_part;
use crate::model::Model;
use crate::model::cohort::Dataset;
use crate::model::pool::PERIOD;

const DOSAGE_SECTIONS: [Section; 2] = [Section::Dosages, Section::PassingDosages];

#[derive(Serialize, Deserialize)]
pub(super) struct SummaryTemplate {
    strata: Arc<Strata>,
    /// The first period, and the second. Only the second has rows that span into it, as all later ones do.
    parts: [EncodedPart; 2],
    /// For each checkpoint of the longest contig, the sizes and checksums of its vectors, which never repeat.
    dosage_pages: Vec<[PageLocation; 2]>,
    period_counts: BTreeMap<ContigKey, u64>,
    description: Bytes,
}

/// The dosages before the pages that end with one checkpoint of a period.
#[derive(Clone, Copy)]
struct DosagePosition {
    period: u64,
    checkpoint_index: usize,
}

impl SummaryTemplate {
    pub fn new(model: &Model, dataset: &Dataset, content: FileContent, description: Bytes) -> Result<Self> {
        let call_set = Some(fedvar_coverage::CallSetId::new(super::description::CALL_SET_NAME));
        let profile = FileProfile { content, call_set, ..FileProfile::COHORT };
        let mut builder = StrataBuilder::default();
        builder.add_people(profile, (0..dataset.sample_count()).map(PersonNumber));
        let strata = Arc::new(builder.finish(&SampleSet::default()));
        let numbering = SampleNumbering::Consecutive { first_number: 0 };
        let file = FileColumns::new(numbering, dataset.sample_count(), profile, &strata);
        let encode_period = |start, end| encode_part(model, dataset, &strata, &file, Interval::new(start, end));
        let parts = [encode_period(0, PERIOD)?, encode_period(PERIOD + 1, 2 * PERIOD)?];
        let contigs = model.contigs.iter();
        let period_counts = contigs.map(|contig| (ContigKey::new(&contig.name), contig.last_locus_position / PERIOD));
        let mut template =
            Self { strata, parts, dosage_pages: Vec::new(), period_counts: period_counts.collect(), description };
        for period in 0..template.count_periods() {
            for checkpoint_index in 0..template.get_part(period).checkpoints.len() {
                let position = DosagePosition { period, checkpoint_index };
                let pages = [0, 1].map(|index| PageLocation::new(0, &template.encode_dosages(position, index)));
                template.dosage_pages.push(pages);
            }
        }
        Ok(template)
    }

    fn count_periods(&self) -> u64 {
        self.period_counts.values().copied().max().unwrap_or(0)
    }

    fn get_part(&self, period: u64) -> &EncodedPart {
        &self.parts[period.min(1) as usize]
    }

    /// `vector_index` is 1 for `pass_only`.
    fn encode_dosages(&self, position: DosagePosition, vector_index: usize) -> Vec<u8> {
        let checkpoints = &self.get_part(position.period).checkpoints;
        let period_sums = &checkpoints[checkpoints.len() - 1].dosages[vector_index].sums;
        let sums = period_sums.iter().map(|sum| sum * position.period as u32).collect();
        let mut dosages = Dosages { sums, uncounted_row_count: 0 };
        if let Some(previous_index) = position.checkpoint_index.checked_sub(1) {
            dosages.add(&checkpoints[previous_index].dosages[vector_index]);
        }
        dosages.encode(0)
    }
}

/// Returns the distance from the part that `period` repeats to `period`.
fn compute_shift(period: u64) -> u64 {
    period.saturating_sub(1) * PERIOD
}

enum PageContent {
    Stored(Bytes),
    Dosages(DosagePosition),
}

struct RunPage {
    section: Section,
    start: u64,
    /// Its offsets are relative to the run.
    location: PageLocation,
    content: PageContent,
}

#[derive(Default)]
struct Run(Vec<RunPage>);

impl Run {
    /// `location` starts at 0.
    fn push_page(&mut self, section: Section, start: u64, location: &PageLocation, content: PageContent) {
        let offset = self.0.last().map_or(0, |page| page.location.range.end);
        self.0.push(RunPage { section, start, location: move_page(location, offset), content });
    }

    fn push_stored_page(&mut self, section: Section, start: u64, page: &StoredPage) {
        self.push_page(section, start, &page.location, PageContent::Stored(page.content.clone()));
    }

    fn select_pages(&self, period_count: u64) -> &[RunPage] {
        &self.0[..self.0.partition_point(|page| page.start <= period_count * PERIOD)]
    }
}

fn move_page(location: &PageLocation, offset: u64) -> PageLocation {
    PageLocation { range: location.range.start + offset..location.range.end + offset, checksum: location.checksum }
}

struct StoredPage {
    start: u64,
    location: PageLocation,
    content: Bytes,
}

/// Returns the Keys, Counts and Calls pages of `part`.
fn list_stored_pages(part: &EncodedPart) -> [Vec<StoredPage>; 3] {
    let store_page = |start, content: &Bytes| StoredPage {
        start,
        location: PageLocation::new(0, content),
        content: content.clone(),
    };
    let [counts, calls] = [&part.counts, &part.calls]
        .map(|blocks| blocks.iter().map(|block| store_page(block.interval.start, &block.content)).collect());
    [part.keys.iter().map(|(start, content)| store_page(*start, content)).collect(), counts, calls]
}

/// Returns the runs of the longest contig: keys, counts, calls with their dosages, and passing dosages.
fn build_runs(template: &SummaryTemplate) -> [Run; 4] {
    let stored_pages = template.parts.each_ref().map(list_stored_pages);
    let (mut runs, mut dosage_pages) = (<[Run; 4]>::default(), template.dosage_pages.iter());
    for period in 0..template.count_periods() {
        let ([keys, counts, calls], shift) = (&stored_pages[period.min(1) as usize], compute_shift(period));
        keys.iter().for_each(|page| runs[0].push_stored_page(Section::Keys, page.start + shift, page));
        counts.iter().for_each(|page| runs[1].push_stored_page(Section::Counts, page.start + shift, page));
        let mut first_index = 0;
        for (checkpoint_index, checkpoint) in template.get_part(period).checkpoints.iter().enumerate() {
            let pages = &calls[std::mem::replace(&mut first_index, checkpoint.page_index)..first_index];
            let locations = dosage_pages.next().expect("each checkpoint has its pages");
            for ((run, section), location) in runs[2..].iter_mut().zip(DOSAGE_SECTIONS).zip(locations) {
                let content = PageContent::Dosages(DosagePosition { period, checkpoint_index });
                run.push_page(section, pages[0].start + shift, location, content);
            }
            pages.iter().for_each(|page| runs[2].push_stored_page(Section::Calls, page.start + shift, page));
        }
    }
    runs
}

/// The prefix of one run that belongs to one contig.
struct Segment {
    offset: u64,
    run_index: usize,
    page_count: usize,
}

pub(super) struct ComputedSummary {
    template: SummaryTemplate,
    runs: [Run; 4],
    segments: Vec<Segment>,
    /// The description and the head, which follow the segments.
    suffix: Vec<u8>,
    suffix_offset: u64,
}

impl ComputedSummary {
    pub fn new(template: SummaryTemplate) -> Self {
        let runs = build_runs(&template);
        let mut head = PagedSummary { number_count: template.strata.number_count(), ..PagedSummary::default() };
        let (mut segments, mut offset) = (Vec::new(), encode_prefix().len() as u64);
        for (key, &period_count) in &template.period_counts {
            let mut index = ContigIndex::default();
            for (run_index, run) in runs.iter().enumerate() {
                let pages = run.select_pages(period_count);
                for page in pages {
                    index.push_page(page.section, page.start, &move_page(&page.location, offset));
                }
                segments.push(Segment { offset, run_index, page_count: pages.len() });
                offset += pages.last().map_or(0, |page| page.location.range.end);
            }
            for period in 0..period_count {
                let part = template.get_part(period);
                part.counts.iter().flat_map(|block| &block.totals).for_each(|totals| index.push_totals(totals));
                index.push_saturated_intervals(&part.saturated_intervals, compute_shift(period));
            }
            let extent = template.parts[0].extent;
            let extent = extent.map(|extent| Interval::new(extent.start, extent.end + (period_count - 1) * PERIOD));
            head.contigs
                .insert(key.clone(), PagedContig { extent, index, ..PagedContig::new(template.strata.clone()) });
        }
        head.description = PageLocation::new(offset, &template.description);
        head.update_state = PageLocation::new(head.description.range.end, &[]);
        let suffix = [&template.description[..], &head.encode()].concat();
        Self { template, runs, segments, suffix, suffix_offset: offset }
    }

    pub fn get_size(&self) -> u64 {
        self.suffix_offset + self.suffix.len() as u64
    }

    /// Fills `output` from `offset`. The range is inside the summary.
    pub fn read_range(&self, offset: u64, mut output: &mut [u8]) {
        let end = offset + output.len() as u64;
        copy_part(&encode_prefix(), &mut { offset }, &mut output);
        while !output.is_empty() {
            let offset = end - output.len() as u64;
            if offset >= self.suffix_offset {
                return copy_part(&self.suffix, &mut (offset - self.suffix_offset), &mut output);
            }
            let segment = &self.segments[self.segments.partition_point(|segment| segment.offset <= offset) - 1];
            self.read_segment(segment, offset - segment.offset, &mut output);
        }
    }

    fn read_segment(&self, segment: &Segment, mut offset: u64, output: &mut &mut [u8]) {
        let pages = &self.runs[segment.run_index].0[..segment.page_count];
        let pages = &pages[pages.partition_point(|page| page.location.range.end <= offset)..];
        offset -= pages[0].location.range.start;
        for page in pages {
            match &page.content {
                _ if output.is_empty() => return,
                PageContent::Stored(content) => copy_part(content, &mut offset, output),
                &PageContent::Dosages(position) => {
                    let vector_index = usize::from(page.section == Section::PassingDosages);
                    copy_part(&self.template.encode_dosages(position, vector_index), &mut offset, output);
                }
            }
        }
    }
}
