//! Writes the parts of a summary in one pass.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::{LongInterval, Strata};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, MAX_POSITION};

use super::long_intervals::encode_long_intervals;
use super::saturation::SaturationTracker;
use super::{
    Dosages, EncodedPart, PageLocation, PagedContig, PagedSummary, PartRegionCounts, RegionCountsEncoder, Section,
    TargetSets, encode_prefix,
};

/// Pages that are read together are written in runs of this size.
const RUN_SIZE: usize = 4 << 20;
/// In a part without pages of its own, each of these but the first has those of the previous one.
const CALLS_SECTIONS: &[Section] = &[Section::Calls, Section::HighQualityCalls, Section::HaploidHighQualityCalls];

/// The parts of a summary that are not derived from its blocks. See [`PagedSummary`].
#[derive(Default)]
pub struct SummaryMetadata {
    pub number_count: u32,
    pub other_strata: Strata,
    pub targets: TargetSets,
    pub long_intervals: BTreeMap<ContigKey, Vec<LongInterval>>,
    pub description: Vec<u8>,
    pub update_state: Vec<u8>,
}

struct PendingPage {
    sections: &'static [Section],
    start: u64,
    content: Bytes,
}

/// Pages that will be consecutive in the file.
#[derive(Default)]
struct Run {
    pages: Vec<PendingPage>,
    size: usize,
}

impl Run {
    fn push_page(&mut self, sections: &'static [Section], start: u64, content: Bytes) {
        self.size += content.len();
        self.pages.push(PendingPage { sections, start, content });
    }
}

struct ContigWriter {
    key: ContigKey,
    contig: PagedContig,
    next_position: u64,
    /// Of all written parts.
    dosages: [Dosages; 2],
    saturation: [SaturationTracker; 2],
    occupied_intervals: Vec<Interval>,
    keys: Run,
    key_counts: Run,
    counts: Run,
    /// Dosages lie between the Calls pages, so that each edge of a count is one read.
    calls: Run,
    passing_dosages: Run,
    /// For each of [`CALLS_SECTIONS`] but the first, whether it has a page of its own.
    has_filtered_pages: [bool; 2],
    region_counts_encoder: RegionCountsEncoder,
    /// `None` as long as `pass_only` has changed no part, so that both sections have the same pages.
    passing_region_counts_encoder: Option<RegionCountsEncoder>,
    /// Without and with `pass_only`.
    region_counts: [Run; 2],
}

impl ContigWriter {
    fn add_part(&mut self, mut part: EncodedPart) {
        assert_eq!(part.interval.start, self.next_position, "the parts of contig {} do not tile it", self.key);
        self.next_position = part.interval.end + 1;
        self.contig.extent = self.contig.extent.into_iter().chain(part.extent).reduce(Interval::enclose);
        self.add_saturated_intervals(&mut part);
        part.region_counts.iter().for_each(|region_counts| self.add_region_counts(region_counts));
        for page in part.keys {
            self.keys.push_page(&[Section::Keys], page.start, page.keys);
            self.key_counts.push_page(&[Section::KeyCounts], page.start, page.counts);
        }
        for block in part.counts {
            let totals = block.totals.expect("Counts pages are built with totals");
            self.contig.index.push_totals(&totals);
            self.counts.push_page(&[Section::Counts], block.interval.start, block.content);
        }
        let filtered_calls = [part.high_quality_calls, part.haploid_high_quality_calls];
        let list_sections = |index: usize| {
            let shared_count = filtered_calls[index..].iter().take_while(|blocks| blocks.is_empty()).count();
            &CALLS_SECTIONS[index..=index + shared_count]
        };
        let (earlier_dosages, mut first_index) = (self.dosages.clone(), 0);
        for checkpoint in part.checkpoints {
            let blocks = &part.calls[std::mem::replace(&mut first_index, checkpoint.page_index)..first_index];
            self.add_dosages(blocks[0].interval.start);
            for block in blocks {
                self.calls.push_page(list_sections(0), block.interval.start, block.content.clone());
            }
            self.dosages = checkpoint.dosages;
            self.dosages.iter_mut().zip(&earlier_dosages).for_each(|(dosages, earlier)| dosages.add(earlier));
        }
        for (index, blocks) in filtered_calls.iter().enumerate() {
            self.has_filtered_pages[index] |= !blocks.is_empty();
            for block in blocks {
                self.calls.push_page(list_sections(index + 1), block.interval.start, block.content.clone());
            }
        }
    }

    /// A part that is too short for an interval of its own can end one of several parts.
    fn add_saturated_intervals(&mut self, part: &mut EncodedPart) {
        let Some(positions) = part.extent.and_then(|extent| extent.intersect(part.interval)) else { return };
        let dosages = &part.checkpoints.last().expect("a part has a page").dosages;
        for (index, intervals) in part.saturated_intervals.iter_mut().enumerate() {
            let interval = self.saturation[index].add_part(positions, &dosages[index]);
            if intervals.is_empty() {
                intervals.extend(interval);
            }
        }
        self.contig.index.push_saturated_intervals(&part.saturated_intervals, 0);
    }

    fn add_region_counts(&mut self, PartRegionCounts { unfiltered, passing, min_page_size }: &PartRegionCounts) {
        if passing.is_some() && self.passing_region_counts_encoder.is_none() {
            self.passing_region_counts_encoder = Some(self.region_counts_encoder.clone());
        }
        let index = &mut self.contig.index;
        for page in self.region_counts_encoder.encode_part(unfiltered, 0, *min_page_size) {
            index.push_region_totals(false, page.totals);
            let mut sections: &[_] = &[Section::RegionCounts];
            if self.passing_region_counts_encoder.is_none() {
                index.push_region_totals(true, page.totals);
                sections = &[Section::RegionCounts, Section::PassingRegionCounts];
            }
            self.region_counts[0].push_page(sections, page.start, page.content);
        }
        let Some(encoder) = &mut self.passing_region_counts_encoder else { return };
        for page in encoder.encode_part(passing.as_ref().unwrap_or(unfiltered), 0, *min_page_size) {
            index.push_region_totals(true, page.totals);
            self.region_counts[1].push_page(&[Section::PassingRegionCounts], page.start, page.content);
        }
    }

    fn add_dosages(&mut self, start: u64) {
        let [unfiltered, passing] = &self.dosages;
        // Once the two differ they always do, so the shared pages of a section precede its others.
        if unfiltered == passing {
            self.calls.push_page(&[Section::Dosages, Section::PassingDosages], start, unfiltered.encode(0).into());
        } else {
            self.calls.push_page(&[Section::Dosages], start, unfiltered.encode(0).into());
            self.passing_dosages.push_page(&[Section::PassingDosages], start, passing.encode(0).into());
        }
    }

    fn write_runs(&mut self, output: &mut CountingWriter<impl Write>, min_size: usize) -> io::Result<()> {
        let Self { keys, key_counts, counts, calls, passing_dosages, region_counts: [unfiltered, passing], .. } = self;
        // A run for `pass_only` is written after the other one, which has the first pages of both sections.
        let is_due =
            [&keys, &key_counts, &counts, &calls, &calls, &unfiltered, &unfiltered].map(|run| run.size >= min_size);
        let runs = [keys, key_counts, counts, calls, passing_dosages, unfiltered, passing];
        for (run, _) in runs.into_iter().zip(is_due).filter(|&(_, is_due)| is_due) {
            for page in std::mem::take(run).pages {
                let location = output.write_page(&page.content)?;
                page.sections.iter().for_each(|&section| self.contig.index.push_page(section, page.start, &location));
            }
        }
        Ok(())
    }
}

struct CountingWriter<W> {
    writer: W,
    offset: u64,
}

impl<W: Write> CountingWriter<W> {
    fn write_page(&mut self, content: &[u8]) -> io::Result<PageLocation> {
        self.writer.write_all(content)?;
        let location = PageLocation::new(self.offset, content);
        self.offset = location.range.end;
        Ok(location)
    }
}

/// Its methods panic unless the parts of each contig are consecutive, from position 0 to [`MAX_POSITION`].
pub struct SummaryWriter<W> {
    output: CountingWriter<W>,
    summary: PagedSummary,
    contig: Option<ContigWriter>,
}

impl<W: Write> SummaryWriter<W> {
    /// `writer` should be buffered.
    pub fn new(writer: W) -> io::Result<Self> {
        let mut output = CountingWriter { writer, offset: 0 };
        output.write_page(&encode_prefix())?;
        Ok(Self { output, summary: PagedSummary::default(), contig: None })
    }

    /// Ends the previous contig. The parts of this one are built with `strata`.
    pub fn start_contig(&mut self, key: ContigKey, strata: Arc<Strata>) -> io::Result<()> {
        self.finish_contig()?;
        self.contig = Some(ContigWriter {
            key,
            next_position: 0,
            dosages: [(); 2].map(|()| Dosages::new(strata.number_count())),
            saturation: [(); 2].map(|()| SaturationTracker::new(&strata)),
            region_counts_encoder: RegionCountsEncoder::new(strata.number_count()),
            passing_region_counts_encoder: None,
            region_counts: Default::default(),
            contig: PagedContig::new(strata),
            occupied_intervals: Vec::new(),
            keys: Run::default(),
            key_counts: Run::default(),
            counts: Run::default(),
            calls: Run::default(),
            passing_dosages: Run::default(),
            has_filtered_pages: [false; 2],
        });
        Ok(())
    }

    /// `occupied_intervals` are [`EncodedPart::list_occupied_intervals`], which another thread can compute.
    pub fn write_part(&mut self, part: EncodedPart, occupied_intervals: &[Interval]) -> io::Result<()> {
        let contig = self.contig.as_mut().expect("a contig was started");
        contig.occupied_intervals.extend(occupied_intervals);
        self.summary.has_repeat_rows |= part.has_repeat_rows;
        contig.add_part(part);
        contig.write_runs(&mut self.output, RUN_SIZE)
    }

    /// `page` is the result of [`super::encode_files_page`] for the current contig.
    pub fn write_files_page(&mut self, page: &[u8]) -> io::Result<()> {
        let writer = self.contig.as_mut().expect("a contig was started");
        writer.contig.files_page = Some(self.output.write_page(page)?);
        Ok(())
    }

    /// Writes the head, and returns the writer unflushed.
    pub fn finish(mut self, metadata: SummaryMetadata) -> io::Result<W> {
        self.finish_contig()?;
        for (key, entries) in metadata.long_intervals {
            self.summary.long_intervals.insert(key, self.output.write_page(&encode_long_intervals(&entries))?);
        }
        let summary = PagedSummary {
            long_intervals: self.summary.long_intervals,
            has_repeat_rows: self.summary.has_repeat_rows,
            number_count: metadata.number_count,
            contigs: self.summary.contigs,
            other_strata: Arc::new(metadata.other_strata),
            targets: metadata.targets,
            update_state: self.output.write_page(&metadata.update_state)?,
            // Registration reads it together with the head.
            description: self.output.write_page(&metadata.description)?,
            ..PagedSummary::default()
        };
        self.output.write_page(&summary.encode())?;
        Ok(self.output.writer)
    }

    fn finish_contig(&mut self) -> io::Result<()> {
        let Some(mut writer) = self.contig.take() else { return Ok(()) };
        assert_eq!(writer.next_position, MAX_POSITION + 1, "the parts of contig {} end early", writer.key);
        writer.write_runs(&mut self.output, 0)?;
        writer.contig.index.set_occupied_intervals(writer.occupied_intervals);
        for (&section, has_pages) in CALLS_SECTIONS[1..].iter().zip(writer.has_filtered_pages) {
            if !has_pages {
                writer.contig.index.clear_section(section);
            }
        }
        let earlier_contig = self.summary.contigs.insert(writer.key, writer.contig);
        assert!(earlier_contig.is_none(), "a contig was written twice");
        Ok(())
    }
}
