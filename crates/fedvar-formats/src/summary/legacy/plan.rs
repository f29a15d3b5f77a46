//! Selects the blocks that answer an operation.

use std::ops::Range;

use fedvar_evaluate::sample_set::SampleSet;
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_protocol::task::{Lookup, Operation, Selection};

use super::block::open_block;
use super::{CARRIERS_SECTION, FAN_OUT, FIRST_TOTALS_SECTION, ROWS_SECTION, SummaryContig};
use crate::segment::merge::get_sample_number;
use crate::{FormatError, Result};

/// One contig of one file's summary, with the map from its sample columns to the dataset's sample numbers.
#[derive(Clone, Copy)]
pub struct SummarySource<'a> {
    pub contig: &'a SummaryContig,
    /// It has a number for every sample column of the file.
    pub numbering: &'a SampleNumbering,
}

/// One whole block. Its bytes depend on neither the operation nor `pass_only`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SummaryRead {
    pub source_index: usize,
    pub range: Range<u64>,
    pub section: usize,
    pub block_index: usize,
}

impl SummaryRead {
    /// Checks the size and the checksum of `block`.
    pub fn verify(&self, block: &[u8]) -> Result<()> {
        self.open(block).map(drop)
    }

    pub(super) fn describe_malformed_block(&self) -> FormatError {
        FormatError::InvalidSummary(format!("the block at byte {} is malformed", self.range.start))
    }

    pub(super) fn open<'a>(&self, block: &'a [u8]) -> Result<&'a [u8]> {
        let content = open_block(block, self.section, self.block_index);
        let has_expected_size = block.len() as u64 == self.range.end - self.range.start;
        content.filter(|_| has_expected_size).ok_or(FormatError::CorruptSummary { offset: self.range.start })
    }
}

pub struct SummaryPlan {
    /// Ascending by source and by offset.
    pub reads: Vec<SummaryRead>,
    /// The positions at which two files that can share a sample can list the same variant.
    pub(super) contested_intervals: Vec<Interval>,
}

impl SummaryPlan {
    /// Plans `operation` over `sources`, which are all files of a dataset whose extent it overlaps.
    pub fn new(sources: &[SummarySource<'_>], operation: &Operation) -> Self {
        let contested_intervals = find_contested_intervals(sources);
        let spans = if let Operation::Lookup(lookups) = operation { merge_spans(lookups) } else { Vec::new() };
        let mut reads = Vec::new();
        for (source_index, &SummarySource { contig, .. }) in sources.iter().enumerate() {
            let mut blocks = Vec::new();
            let select_rows = |selection| contig.select_blocks(selection).map(|index| (ROWS_SECTION, index));
            match *operation {
                Operation::Lookup(_) => {
                    blocks.extend(
                        spans.iter().flat_map(|&interval| select_rows(Selection { interval, min_position: 0 })),
                    );
                }
                Operation::Rows(selection) => blocks.extend(select_rows(selection)),
                Operation::Exists(selection) => {
                    select_count_blocks(contig, selection, &[], &[ROWS_SECTION], &mut blocks)
                }
                Operation::Count(selection) => {
                    select_count_blocks(
                        contig,
                        selection,
                        &contested_intervals,
                        &[ROWS_SECTION, CARRIERS_SECTION],
                        &mut blocks,
                    );
                }
            }
            blocks.sort_unstable();
            blocks.dedup();
            reads.extend(blocks.into_iter().map(|(section, block_index)| SummaryRead {
                source_index,
                range: contig.get_byte_range(section, block_index),
                section,
                block_index,
            }));
        }
        Self { reads, contested_intervals }
    }
}

pub(super) fn merge_spans(lookups: &[Lookup]) -> Vec<Interval> {
    merge_intervals(lookups.iter().map(|lookup| lookup.variant.span()).collect())
}

/// Appends the fewest totals that cover the wholly selected blocks, and `edge_sections` of the other blocks.
fn select_count_blocks(
    contig: &SummaryContig,
    selection: Selection,
    contested_intervals: &[Interval],
    edge_sections: &[usize],
    blocks: &mut Vec<(usize, usize)>,
) {
    let mut runs: Vec<Range<usize>> = Vec::new();
    for index in contig.select_blocks(selection) {
        let positions = contig.extents[index].positions();
        let is_wholly_selected = selection.interval.contains(positions) && positions.start >= selection.min_position;
        match runs.last_mut() {
            _ if !is_wholly_selected || overlaps_any(contested_intervals, positions) => {
                blocks.extend(edge_sections.iter().map(|&section| (section, index)));
            }
            Some(run) if run.end == index => run.end += 1,
            _ => runs.push(index..index + 1),
        }
    }
    for Range { mut start, end } in runs {
        while start < end {
            let fits_run = |&level: &u32| {
                let block_count = FAN_OUT.pow(level);
                start.is_multiple_of(block_count) && (start + block_count).min(contig.extents.len()) <= end
            };
            let level = (1..(contig.section_count() - FIRST_TOTALS_SECTION) as u32).take_while(fits_run).count();
            let block_count = FAN_OUT.pow(level as u32);
            blocks.push((FIRST_TOTALS_SECTION + level, start / block_count));
            start += block_count;
        }
    }
}

/// Returns the overlaps within each chain of overlapping files, unless the chain's files share no sample.
fn find_contested_intervals(sources: &[SummarySource<'_>]) -> Vec<Interval> {
    let mut files: Vec<_> =
        sources.iter().filter_map(|source| Some((source.contig.get_positions()?, source))).collect();
    files.sort_unstable_by_key(|&(positions, _)| positions);
    let (mut contested_intervals, mut remaining_files) = (Vec::new(), &files[..]);
    while let Some(&(first_positions, _)) = remaining_files.first() {
        let (mut overlaps, mut chain_end) = (Vec::new(), first_positions.end);
        for (positions, _) in &remaining_files[1..] {
            let Some(overlap) = positions.intersect(Interval::new(0, chain_end)) else { break };
            overlaps.push(overlap);
            chain_end = chain_end.max(positions.end);
        }
        let chain;
        (chain, remaining_files) = remaining_files.split_at(overlaps.len() + 1);
        if !overlaps.is_empty() && have_shared_sample(chain.iter().map(|&(_, source)| source)) {
            contested_intervals.extend(overlaps);
        }
    }
    merge_intervals(contested_intervals)
}

pub(super) fn have_shared_sample<'a>(sources: impl Iterator<Item = &'a SummarySource<'a>>) -> bool {
    let (mut samples, mut column_count) = (SampleSet::default(), 0);
    for source in sources {
        (0..source.contig.sample_count).for_each(|column| samples.insert(get_sample_number(source.numbering, column)));
        column_count += u64::from(source.contig.sample_count);
    }
    samples.count_samples() < column_count
}
