//! Merges one interval of a contig.

use std::cell::RefCell;
use std::fs::File;
use std::ops::ControlFlow;

use anyhow::{Context, Result};
use bytes::Bytes;
use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{
    Block, BlockBuilder, CallFilter, CallSpans, Detail, FileColumns, LongInterval, PersonNumber, Row, RowKey,
    SampleSet, Selection, SitesOnlyEvidence, visit_all_rows,
};
use fedvar_formats::summary::{EncodedPart, Section};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::push_cluster;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::varint::{read_byte_string, read_varint};

use super::ContigMerge;
use crate::run::{Chunk, Run, RunLine, StoredLine, decode_span};
use crate::storage::read_range;

const MALFORMED_RUN: &str = "a temporary file is malformed; run the command again with --rebuild";

#[derive(Clone, Copy)]
pub struct RunChunk {
    pub run_index: usize,
    pub chunk: Chunk,
}

pub struct Part<'a> {
    pub(super) contig: std::sync::Arc<ContigMerge<'a>>,
    pub interval: Interval,
    /// Those that overlap `interval`, in the order of their runs.
    pub chunks: Vec<RunChunk>,
}

/// What one run, or the previous version, states about a variant.
enum RowSource<'a> {
    Run { lines: &'a [u8], run_index: u32 },
    Previous(&'a Row<'a>),
}

/// The pages, the clusters of their variants, and their long intervals.
type PartOutput = (EncodedPart, Vec<Interval>, Vec<(ContigKey, LongInterval)>);
type SourceRow<'a> = (RowKey<'a>, RowSource<'a>);

impl Part<'_> {
    pub fn encode(&self, runs: &[Run]) -> Result<PartOutput> {
        let (contents, strata) = (self.read_chunks(runs)?, &self.contig.strata);
        let (mut part, has_low_quality_calls) = self.merge_sources(&contents, CallFilter::All, |spans, add_rows| {
            Ok((EncodedPart::build(strata, self.interval, spans, add_rows)?, spans.has_low_quality_calls()))
        })?;
        let previous_index = self.contig.previous.map(|(_, previous)| &previous.index);
        if has_low_quality_calls || previous_index.is_some_and(|index| index.count_pages(Section::HighQualityCalls) > 0)
        {
            self.merge_sources(&contents, CallFilter::HighQuality, |spans, add_rows| {
                part.add_high_quality_calls(strata, spans, add_rows)
            })?;
        }
        let (mut clusters, mut long_intervals) = (Vec::new(), Vec::new());
        visit_all_rows(&part.calls, Selection::starting_in(self.interval), |row| {
            match row.key.is_possible() {
                true => long_intervals.extend(LongInterval::from_row(&row, &self.contig.strata)?),
                false => push_cluster(&mut clusters, row.key.span),
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok((part, clusters, long_intervals))
    }

    /// Calls `build` with the spans of the part's chunks, whose `contents` are given, and of the previous version, and
    /// with a function that adds their rows.
    fn merge_sources<T>(
        &self,
        contents: &[Bytes],
        call_filter: CallFilter,
        build: impl FnOnce(&CallSpans, &mut dyn FnMut(&mut BlockBuilder<'_>) -> Result<()>) -> Result<T>,
    ) -> Result<T> {
        let blocks = self.read_previous_blocks(call_filter)?;
        let (previous_rows, mut spans) =
            (self.list_previous_rows(&blocks)?, self.list_previous_spans(&blocks, call_filter)?);
        let mut rows: Vec<SourceRow<'_>> =
            previous_rows.iter().map(|row| (row.key, RowSource::Previous(row))).collect();
        for (entry, content) in self.chunks.iter().zip(contents) {
            match entry.chunk.has_spans {
                true => self.decode_spans(entry, content, &mut spans).context(MALFORMED_RUN)?,
                false => self.decode_rows(entry, content, &mut rows).context(MALFORMED_RUN)?,
            }
        }
        let decoder = RefCell::default();
        spans.add_lines(self.iter_lines(&rows, &decoder)).context(MALFORMED_RUN)?;
        let mut order: Vec<_> = rows.iter().map(|row| (row.0.span.start, row)).collect();
        order.retain(|&(position, row)| position <= self.interval.end && !row.0.has_no_variant());
        order.sort_by_key(|&(position, _)| position);
        let mut merger = RowMerger {
            contig: &self.contig,
            kept_people: self.get_kept_people(),
            decoder: &decoder,
            lines: Vec::new(),
        };
        build(&spans, &mut |builder| {
            for rows in order.chunk_by_mut(|left, right| left.0 == right.0) {
                rows.sort_by_key(|(_, row)| row.0.sort_key());
                for rows in rows.chunk_by(|left, right| left.1.0.sort_key() == right.1.0.sort_key()) {
                    merger.push_row(rows, builder)?;
                }
            }
            Ok(())
        })
    }

    fn read_chunks(&self, runs: &[Run]) -> Result<Vec<Bytes>> {
        let mut contents = Vec::with_capacity(self.chunks.len());
        for entries in self.chunks.chunk_by(|left, right| left.run_index == right.run_index) {
            let file = File::open(&runs[entries[0].run_index].path)?;
            for RunChunk { chunk, .. } in entries {
                contents.push(read_range(&file, chunk.offset..chunk.offset + u64::from(chunk.size))?);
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

    fn decode_spans(&self, entry: &RunChunk, mut input: &[u8], spans: &mut CallSpans) -> Option<()> {
        let (mut position, interval) = (entry.chunk.extent.start, self.get_track_interval());
        while !input.is_empty() && position <= interval.end {
            let (file_number, called) = decode_span(&mut input, &mut position)?;
            if let Some(file) = self.find_file(entry.run_index, file_number).filter(|_| called.span.overlaps(interval))
            {
                spans.add_column(file, &called);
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

    /// Returns the lines that `rows` have from runs, each after the number from [`Self::find_file`].
    fn iter_lines<'r>(
        &'r self,
        rows: &'r [SourceRow<'r>],
        decoder: &'r RefCell<SetDecoder>,
    ) -> impl Iterator<Item = (u32, RunLine<'r>)> + Clone {
        rows.iter().flat_map(move |&(key, ref source)| {
            let (mut input, run_index) = match *source {
                RowSource::Run { lines, run_index } => (lines, run_index as usize),
                RowSource::Previous(_) => Default::default(),
            };
            std::iter::from_fn(move || StoredLine::decode(&mut input)).filter_map(move |line| {
                let (file_number, file) = self.find_file(run_index, line.file_number)?;
                Some((file_number, RunLine { key, line, file, decoder }))
            })
        })
    }

    /// Returns the bases whose callability its blocks hold.
    pub fn get_track_interval(&self) -> Interval {
        self.interval.extend_right(fedvar_evaluate::MAX_COUNTED_BASE_COUNT)
    }

    fn read_previous_blocks(&self, call_filter: CallFilter) -> Result<Vec<Block>> {
        let Some((kept, previous)) = self.contig.previous else { return Ok(Vec::new()) };
        (previous.index.list_pages(previous.index.select_calls_section(call_filter), self.interval))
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
    fn list_previous_spans(&self, blocks: &[Block], call_filter: CallFilter) -> Result<CallSpans> {
        let mut spans = CallSpans::new(call_filter);
        if let Some(((_, previous), people)) = self.contig.previous.zip(self.get_kept_people()) {
            let select_person = |number| people.contains(number).then_some(PersonNumber(number));
            spans.add_blocks(blocks, self.interval, previous.strata.number_count(), select_person)?;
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
    fn push_row(&mut self, sources: &[(u64, &SourceRow<'a>)], builder: &mut BlockBuilder<'_>) -> Result<()> {
        let mut key = sources[0].1.0;
        for (_, (other_key, _)) in &sources[1..] {
            key.attributes = key.attributes.merge(other_key.attributes);
        }
        self.lines.clear();
        for (_, (_, source)) in sources {
            match *source {
                RowSource::Previous(row) => self.add_previous_row(row, builder)?,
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
