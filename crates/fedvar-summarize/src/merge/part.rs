//! Merges one interval of a contig.

use std::borrow::Cow;
use std::cell::RefCell;
use std::fs::File;
use std::ops::ControlFlow;

use anyhow::{Context, Result};
use bytes::Bytes;
use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{
    Block, BlockBuilder, CallFilter, CallSpans, CalledSpan, Detail, FileColumns, Line, LongInterval, PersonNumber,
    RepeatRow, RepeatedLines, Row, RowKey, SampleSet, Selection, SitesOnlyEvidence, sort_by_integer, visit_all_rows,
};
use fedvar_formats::summary::{EncodedPart, Section};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::push_cluster;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::varint::{read_byte_string, read_varint};

use super::ContigMerge;
use crate::run::{Chunk, Run, RunLine, StoredLine, decode_span};

const MALFORMED_RUN: &str = "a temporary file is malformed; run the command again with --rebuild";

#[derive(Clone, Copy)]
pub struct RunChunk {
    pub run_index: usize,
    pub chunk: Chunk,
}

pub struct Part<'a> {
    pub(super) contig: std::sync::Arc<ContigMerge<'a>>,
    pub interval: Interval,
    /// See [`fedvar_evaluate::measure_repeat_overhang`].
    pub repeat_overhang: u64,
    /// Those that overlap `interval`, in the order of their runs.
    pub chunks: Vec<RunChunk>,
}

/// What one run, or the previous version, states about a variant.
#[derive(Clone, Copy)]
enum RowSource<'a> {
    Run { lines: &'a [u8], run_index: u32 },
    Previous(&'a Row<'a>),
    Repeated(&'a RepeatedLines<'a>),
}

pub struct PartOutput {
    pub pages: EncodedPart,
    pub occupied_intervals: Vec<Interval>,
    /// Those of the variants.
    pub clusters: Vec<Interval>,
    pub long_intervals: Vec<(ContigKey, LongInterval)>,
}

type SourceRow<'a> = (RowKey<'a>, RowSource<'a>);

/// A span, after the result of [`Part::find_file`].
type FileSpan<'a> = ((u32, &'a FileColumns), CalledSpan);

/// What the runs hold for one part. The blocks for each [`CallFilter`] are built from it.
struct RunEntries<'a> {
    /// Those that overlap [`Part::get_track_interval`].
    rows: Vec<SourceRow<'a>>,
    /// The variants of the part's blocks, in their order.
    sorted_rows: Vec<SourceRow<'a>>,
    lines_with_spans: Vec<(u32, RunLine<'a>)>,
    repeated_lines: Vec<RepeatedLines<'a>>,
    spans: Vec<FileSpan<'a>>,
    decoder: &'a RefCell<SetDecoder>,
}

/// The alleles of SNVs are constants, so their addresses usually decide.
#[inline(always)]
fn is_same_variant(left: &RowKey<'_>, right: &RowKey<'_>) -> bool {
    let is_equal = |left: &str, right: &str| std::ptr::eq(left, right) || left == right;
    left.span == right.span && is_equal(left.alternate, right.alternate) && is_equal(left.reference, right.reference)
}

impl Part<'_> {
    pub fn encode(&self, runs: &[Run]) -> Result<PartOutput> {
        let (contents, strata, decoder) = (self.read_chunks(runs)?, &self.contig.strata, RefCell::default());
        let entries = self.decode_chunks(&contents, &decoder).context(MALFORMED_RUN)?;
        let (mut part, has_low_quality_calls, has_haploid_calls) =
            self.merge_sources(&entries, CallFilter::All, |spans, add_rows| {
                let part = EncodedPart::build(strata, self.interval, spans, add_rows)?;
                Ok((part, spans.has_low_quality_calls(), spans.has_haploid_calls()))
            })?;
        let mut build_calls = |filter, section, has_new_calls: bool| {
            let has_previous_calls =
                self.contig.previous.is_some_and(|(_, previous)| previous.index.count_pages(section) > 0);
            if !has_new_calls && !has_previous_calls {
                return Ok(Vec::new());
            }
            self.merge_sources(&entries, filter, |spans, add_rows| part.build_filtered_calls(strata, spans, add_rows))
        };
        (part.high_quality_calls, part.haploid_high_quality_calls) = (
            build_calls(CallFilter::HighQuality, Section::HighQualityCalls, has_low_quality_calls)?,
            build_calls(CallFilter::HaploidHighQuality, Section::HaploidHighQualityCalls, has_haploid_calls)?,
        );
        if self.contig.is_dataset {
            part.add_region_counts(strata);
        }
        let (mut clusters, mut long_intervals) = (Vec::new(), Vec::new());
        visit_all_rows(&part.calls, Selection::starting_in(self.interval), |row| {
            match row.key.is_possible() {
                true => long_intervals.extend(LongInterval::from_row(&row, &self.contig.strata)?),
                false => push_cluster(&mut clusters, row.key.span),
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(PartOutput { occupied_intervals: part.list_occupied_intervals(), pages: part, clusters, long_intervals })
    }

    /// `contents` are those of the part's chunks.
    fn decode_chunks<'c>(&'c self, contents: &'c [Bytes], decoder: &'c RefCell<SetDecoder>) -> Option<RunEntries<'c>> {
        let (mut rows, mut spans) = (Vec::new(), Vec::new());
        for (entry, content) in self.chunks.iter().zip(contents) {
            match entry.chunk.has_spans {
                true => self.decode_spans(entry, content, &mut spans)?,
                false => self.decode_rows(entry, content, &mut rows)?,
            }
        }
        let mut lines_with_spans = Vec::new();
        for row in &rows {
            self.iter_lines(row, decoder)
                .for_each(|line| lines_with_spans.extend(line.1.may_have_spans().then_some(line)));
        }
        let mut order = Vec::from_iter(rows.iter().map(|row| row.0.span.start).zip(0..));
        order.retain(|&(position, index)| position <= self.interval.end && !rows[index as usize].0.has_no_variant());
        sort_by_integer(&mut order, |&(position, _)| position);
        let mut sorted_rows = Vec::from_iter(order.into_iter().map(|(_, index): (_, u32)| rows[index as usize]));
        for rows in sorted_rows.chunk_by_mut(|left, right| left.0.span.start == right.0.span.start) {
            if !rows.is_sorted_by(|left, right| is_same_variant(&left.0, &right.0)) {
                rows.sort_by_key(|row| row.0.sort_key());
            }
        }
        let repeated_lines = self.find_repeated_lines(&sorted_rows, decoder)?;
        Some(RunEntries { rows, sorted_rows, lines_with_spans, repeated_lines, spans, decoder })
    }

    fn find_repeated_lines<'c>(
        &'c self,
        sorted_rows: &[SourceRow<'c>],
        decoder: &'c RefCell<SetDecoder>,
    ) -> Option<Vec<RepeatedLines<'c>>> {
        let (mut repeated_lines, mut lines) = (Vec::new(), Vec::new());
        for rows in sorted_rows.chunk_by(|left, right| is_same_variant(&left.0, &right.0)) {
            if RepeatedLines::can_repeat(&rows[0].0) {
                lines.clear();
                lines.extend(rows.iter().flat_map(|row| self.iter_lines(row, decoder)));
                lines.sort_by_key(|&(file_number, _)| file_number);
                for lines in lines.chunk_by(|left, right| left.0 == right.0).filter(|lines| lines.len() > 1) {
                    let lines = Vec::from_iter(lines.iter().map(|&(_, line)| line));
                    RepeatedLines::append_rows(lines[0].file, &lines, &mut repeated_lines).ok()?;
                }
            }
        }
        Some(repeated_lines)
    }

    /// Calls `build` with the spans of `entries` and of the previous version, and with a function that adds their rows.
    fn merge_sources<T>(
        &self,
        entries: &RunEntries<'_>,
        call_filter: CallFilter,
        build: impl FnOnce(&CallSpans, &mut dyn FnMut(&mut BlockBuilder<'_>) -> Result<()>) -> Result<T>,
    ) -> Result<T> {
        let (blocks, decoder) = (self.read_previous_blocks(call_filter, self.interval)?, entries.decoder);
        let mut previous_rows = self.list_previous_rows(&blocks)?;
        let repeat_rows = previous_rows.extract_if(.., |row| RepeatRow::from_key(&row.key).is_some());
        let repeat_indels = Vec::from_iter(repeat_rows.filter_map(|row| Some(RepeatRow::from_key(&row.key)?.indels)));
        let bases = repeat_indels.iter().fold(self.interval.extend_right(self.repeat_overhang), |bases, indels| {
            Interval::new(bases.start, bases.end.max(indels.span.end))
        });
        let mut spans = match blocks.last() {
            Some(block) if block.interval.end < bases.end => {
                self.list_previous_spans(&self.read_previous_blocks(call_filter, bases)?, bases, call_filter)?
            }
            _ => self.list_previous_spans(&blocks, bases, call_filter)?,
        };
        entries.spans.iter().for_each(|(file, called)| spans.add_column(*file, called));
        let lines = entries.rows.iter().flat_map(|row| self.iter_lines(row, decoder));
        spans.add_selected_lines(entries.lines_with_spans.iter().copied(), lines).context(MALFORMED_RUN)?;
        match self.contig.sequence {
            None => spans.set_long_repeats(repeat_indels),
            sequence => spans.find_long_repeats(sequence),
        }
        let previous_rows =
            previous_rows.iter().filter(|row| row.key.span.start <= self.interval.end && !row.key.has_no_variant());
        let mut rows = Cow::Borrowed(&entries.sorted_rows[..]);
        if previous_rows.clone().next().is_some() || !entries.repeated_lines.is_empty() {
            rows.to_mut().extend(entries.repeated_lines.iter().map(|row| (row.get_key(), RowSource::Repeated(row))));
            rows.to_mut().extend(previous_rows.map(|row| (row.key, RowSource::Previous(row))));
            rows.to_mut().sort_by_key(|row| row.0.sort_key());
        }
        let mut merger =
            RowMerger { contig: &self.contig, kept_people: self.get_kept_people(), decoder, lines: Vec::new() };
        build(&spans, &mut |builder| {
            rows.chunk_by(|left, right| is_same_variant(&left.0, &right.0))
                .try_for_each(|rows| merger.push_row(rows, builder))
        })
    }

    fn read_chunks(&self, runs: &[Run]) -> Result<Vec<Bytes>> {
        let mut contents = Vec::with_capacity(self.chunks.len());
        for entries in self.chunks.chunk_by(|left, right| left.run_index == right.run_index) {
            let path = &runs[entries[0].run_index].path;
            let file = File::open(path)?;
            for RunChunk { chunk, .. } in entries {
                let content = chunk.read_content(&file);
                contents
                    .push(content.with_context(|| format!("cannot read {}; run the command again", path.display()))?);
            }
        }
        Ok(contents)
    }

    fn decode_rows<'c>(&self, entry: &RunChunk, mut input: &'c [u8], rows: &mut Vec<SourceRow<'c>>) -> Option<()> {
        let (mut position, run_index) = (entry.chunk.extent.start, entry.run_index as u32);
        while !input.is_empty() && position <= self.get_track_interval().end {
            position += read_varint(&mut input)?;
            let (key, lines) = (RowKey::decode(&mut input, &mut position)?.0, read_byte_string(&mut input)?);
            if key.get_certain_interval().overlaps(self.get_track_interval()) {
                rows.push((key, RowSource::Run { lines, run_index }));
            }
        }
        Some(())
    }

    fn decode_spans<'c>(&'c self, entry: &RunChunk, mut input: &[u8], spans: &mut Vec<FileSpan<'c>>) -> Option<()> {
        let (mut position, interval) = (entry.chunk.extent.start, self.get_track_interval());
        while !input.is_empty() && position <= interval.end {
            let (file_number, called) = decode_span(&mut input, &mut position)?;
            if let Some(file) = self.find_file(entry.run_index, file_number).filter(|_| called.span.overlaps(interval))
            {
                spans.push((file, called));
            }
        }
        Some(())
    }

    /// Returns a number that identifies a file among all runs, and its columns, unless its entries are unused.
    #[inline]
    fn find_file(&self, run_index: usize, file_number: u32) -> Option<(u32, &FileColumns)> {
        let (file_index, file) = self.contig.files[run_index].get(file_number as usize)?.as_ref()?;
        Some((*file_index, file))
    }

    /// Returns the lines that a row has from a run, each after the number from [`Self::find_file`].
    #[inline(always)]
    fn iter_lines<'r>(
        &'r self,
        &(key, source): &SourceRow<'r>,
        decoder: &'r RefCell<SetDecoder>,
    ) -> impl Iterator<Item = (u32, RunLine<'r>)> + use<'r> {
        let (mut input, files) = match source {
            RowSource::Run { lines, run_index } => (lines, &self.contig.files[run_index as usize][..]),
            RowSource::Previous(_) | RowSource::Repeated(_) => Default::default(),
        };
        std::iter::from_fn(move || StoredLine::decode(&mut input)).filter_map(move |line| {
            let (file_number, file) = files.get(line.file_number as usize)?.as_ref()?;
            Some((*file_number, RunLine { key, line, file, decoder }))
        })
    }

    /// Returns the bases on whose callability its blocks depend.
    pub fn get_track_interval(&self) -> Interval {
        self.interval.extend_right(fedvar_evaluate::MAX_COUNTED_BASE_COUNT + self.repeat_overhang)
    }

    fn read_previous_blocks(&self, call_filter: CallFilter, interval: Interval) -> Result<Vec<Block>> {
        let Some((kept, previous)) = self.contig.previous else { return Ok(Vec::new()) };
        (previous.index.list_pages(previous.index.select_calls_section(call_filter), interval))
            .map(|page| Ok(Block::new(page.interval, Detail::Calls, kept.version.read_page(&page.location)?)))
            .collect()
    }

    fn list_previous_rows<'b>(&self, blocks: &'b [Block]) -> Result<Vec<Row<'b>>> {
        let mut rows = Vec::new();
        for (block_index, block) in blocks.iter().enumerate() {
            let mut reader = block.read_rows()?;
            while let Some(row) = reader.read_row()? {
                let is_repeated = block_index > 0 && row.key.span.start < block.interval.start;
                if !is_repeated && row.key.get_certain_interval().overlaps(self.interval) {
                    rows.push(row);
                }
            }
        }
        Ok(rows)
    }

    /// Returns the people whose calls in the part come from the previous version.
    fn get_kept_people(&self) -> Option<&SampleSet> {
        let stale_data =
            self.contig.stale_data.as_ref().filter(|(intervals, _)| overlaps_any(intervals, self.interval));
        stale_data.map(|(_, people)| people).or(self.contig.previous.map(|(kept, _)| &kept.people))
    }

    /// Returns the spans of the kept people.
    fn list_previous_spans(&self, blocks: &[Block], bases: Interval, call_filter: CallFilter) -> Result<CallSpans> {
        let mut spans = CallSpans::new(call_filter);
        if let Some(((_, previous), people)) = self.contig.previous.zip(self.get_kept_people()) {
            let select_person = |number| people.contains(number).then_some(PersonNumber(number));
            spans.add_blocks(blocks, bases, previous.strata.number_count(), select_person)?;
        }
        Ok(spans)
    }
}

struct RowMerger<'a> {
    contig: &'a ContigMerge<'a>,
    kept_people: Option<&'a SampleSet>,
    decoder: &'a RefCell<SetDecoder>,
    /// The current row's lines from files with several columns.
    lines: Vec<RunLine<'a>>,
}

impl<'a> RowMerger<'a> {
    /// Adds one variant from all its `sources`.
    fn push_row(&mut self, sources: &[SourceRow<'a>], builder: &mut BlockBuilder<'_>) -> Result<()> {
        let mut key = sources[0].0;
        for (other_key, _) in &sources[1..] {
            key.attributes = key.attributes.merge(other_key.attributes);
        }
        self.lines.clear();
        for (_, source) in sources {
            match *source {
                RowSource::Previous(row) => self.add_previous_row(row, builder)?,
                RowSource::Repeated(row) => row.add_calls(builder),
                RowSource::Run { lines, run_index } => {
                    self.add_lines(key, lines, &self.contig.files[run_index as usize], builder)
                        .context(MALFORMED_RUN)?;
                }
            }
        }
        if self.lines.is_empty() {
            builder.end_row(key);
            return Ok(());
        }
        Ok(builder.push_row(&self.lines)?)
    }

    #[inline]
    fn add_lines(
        &mut self,
        key: RowKey<'a>,
        mut input: &'a [u8],
        files: &'a [Option<(u32, FileColumns)>],
        builder: &mut BlockBuilder<'_>,
    ) -> Option<()> {
        while !input.is_empty() {
            let line = StoredLine::decode(&mut input)?;
            let Some(Some((_, file))) = files.get(line.file_number as usize) else { continue };
            if file.column_count > 1 {
                self.lines.push(RunLine { key, line, file, decoder: self.decoder });
            } else if let Some(call) = line.get_only_call() {
                builder.add_file_call(file.numbering.get_person(0), file, call);
            } else {
                builder.add_sites_only_evidence(line.evidence);
            }
        }
        Some(())
    }

    fn add_previous_row(&mut self, row: &Row<'_>, builder: &mut BlockBuilder<'_>) -> Result<()> {
        let (kept, previous) = self.contig.previous.expect("the row is from the previous version");
        let evidence = if kept.has_sites_only_evidence { row.sites_only_evidence } else { SitesOnlyEvidence::None };
        builder.add_sites_only_evidence(evidence);
        let decoder = &mut self.decoder.borrow_mut();
        let withdrawn_files =
            row.list_withdrawn_files(self.contig.newly_excluded.as_ref(), &previous.strata, decoder)?;
        row.visit_people(&previous.strata, decoder, |person, mut class| {
            if self.kept_people.is_some_and(|people| people.contains(person.0)) {
                class.call.withdraw_evidence(&withdrawn_files);
                builder.add_call(person, class.call);
            }
        })?;
        Ok(())
    }
}
