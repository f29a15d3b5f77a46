//! Turns the records of one contig into sealed blocks, in bounded memory.

use fedvar_evaluate::rows::RowView;
use fedvar_evaluate::sample_set::SampleSet;
use fedvar_genome::interval::Interval;
use fedvar_protocol::dataset::SampleNumbering;

use super::block::RowScope;
use super::merge::{Line, LineMerger, RecordSource, group_by_alleles, group_by_end, sort_lines};
use super::{
    BlockEncoder, BlockExtent, CARRIERS_SECTION, CHECKSUM_SIZE, ContigFacts, ContigHead, EncodedBlock, FAN_OUT,
    FIRST_TOTALS_SECTION, ROWS_SECTION, Totals, compute_checksum, count_section_blocks,
};
use crate::Records;

/// A block with `MIN_ROW_COUNT` rows ends at the next multiple of `1 << WINDOW_SHIFT` bases.
pub const WINDOW_SHIFT: u32 = 12;
const MIN_ROW_COUNT: usize = 128;
/// A block of this size ends at the next position.
const MAX_CONTENT_SIZE: usize = 4 << 20;

pub struct SealedBlock {
    pub section: usize,
    pub bytes: Vec<u8>,
}

/// A record left-aligns into a finished block. The contig must be summarized again with a larger margin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShiftExceedsMargin {
    pub left_shift: u64,
}

/// Its output does not depend on how the records are divided, or on the margin.
pub struct ContigSummarizer {
    facts: ContigFacts,
    /// Variants within this distance of the last record are not yet encoded.
    margin: u64,
    /// Each holds a variant at or after `next_position`.
    pending_records: Vec<Records>,
    next_position: u64,
    encoder: RowEncoder,
}

impl ContigSummarizer {
    pub fn new(name: String, margin: u64) -> Self {
        let facts = ContigFacts { name, extent: Interval::new(u64::MAX, 0), max_left_shift: 0, left_margin: 0 };
        Self { facts, margin, pending_records: Vec::new(), next_position: 0, encoder: RowEncoder::default() }
    }

    /// Adds the next records, decoded with every allele and `measures_spans`, and returns the finished blocks.
    pub fn push_records(&mut self, records: Records) -> Result<Vec<SealedBlock>, ShiftExceedsMargin> {
        let (facts, statistics) = (&mut self.facts, records.statistics);
        let min_position = list_positions(&records).chain(statistics.first_position).min().unwrap_or(u64::MAX);
        if min_position < self.next_position {
            return Err(ShiftExceedsMargin { left_shift: statistics.max_left_shift });
        }
        facts.extent = Interval::new(facts.extent.start.min(min_position), facts.extent.end.max(statistics.max_end));
        facts.max_left_shift = facts.max_left_shift.max(statistics.max_left_shift);
        facts.left_margin = records
            .outlines
            .iter()
            .map(|outline| outline.span.end - outline.span.start)
            .fold(facts.left_margin, u64::max);
        self.pending_records.extend((!records.batches.is_empty()).then_some(records));
        // Advancing by a whole margin examines each pending line only a few times.
        let end_position = statistics.last_position.saturating_sub(self.margin);
        if end_position > self.next_position + self.margin {
            self.encode_until(end_position);
        }
        Ok(std::mem::take(&mut self.encoder.sections.sealed_blocks))
    }

    /// Returns the contig's head and its remaining blocks.
    pub fn finish(mut self) -> (ContigHead, Vec<SealedBlock>) {
        self.encode_until(u64::MAX);
        let RowEncoder { block, mut sections, .. } = self.encoder;
        if block.row_count() > 0 {
            sections.push_block(block.finish());
        }
        sections.seal_partial_totals();
        self.facts.extent.start = self.facts.extent.start.min(self.facts.extent.end);
        let head =
            ContigHead { facts: self.facts, extents: sections.extents, block_sizes: sections.block_sizes.concat() };
        (head, sections.sealed_blocks)
    }

    fn encode_until(&mut self, end_position: u64) {
        let positions = std::mem::replace(&mut self.next_position, end_position)..end_position;
        let numbering = &SampleNumbering::Consecutive { first_number: 0 };
        let sources: Vec<_> = self.pending_records.iter().map(|records| RecordSource { records, numbering }).collect();
        let lines = sort_lines(&sources, |variant| positions.contains(&variant.position));
        group_by_alleles(&lines).for_each(|lines| self.encoder.push_allele_lines(lines));
        self.pending_records.retain(|records| list_positions(records).any(|position| position >= end_position));
    }
}

fn list_positions(records: &Records) -> impl Iterator<Item = u64> {
    records.batches.iter().flat_map(|batch| &batch.alleles).map(|allele| allele.variant.position)
}

#[derive(Default)]
struct RowEncoder {
    block: BlockEncoder,
    merger: LineMerger,
    carriers: SampleSet,
    sections: SectionWriter,
}

impl RowEncoder {
    /// Adds the lines of one position, REF and ALT.
    fn push_allele_lines(&mut self, lines: &[Line<'_>]) {
        let (position, last_position) = (lines[0].variant().position, self.block.last_position());
        let get_window = |position: u64| position.saturating_sub(1) >> WINDOW_SHIFT;
        if (self.block.row_count() >= MIN_ROW_COUNT && get_window(position) > get_window(last_position))
            || (self.block.byte_count() >= MAX_CONTENT_SIZE && position > last_position)
        {
            self.sections.push_block(std::mem::take(&mut self.block).finish());
        }
        group_by_end(lines).for_each(|variant_lines| self.push_views(variant_lines, false));
        if group_by_end(lines).nth(1).is_some() {
            self.push_views(lines, true);
        }
    }

    /// Adds one row for `lines`, and a second for `pass_only` if some of them pass FILTER and some fail.
    fn push_views(&mut self, lines: &[Line<'_>], is_symbolic_total: bool) {
        let scope = RowScope { is_symbolic_total, ..RowScope::default() };
        if lines.iter().all(|line| line.allele.is_passing) {
            return self.push_row(lines, scope);
        }
        self.push_row(lines, RowScope { is_hidden_if_pass_only: true, ..scope });
        let passing_lines: Vec<_> = lines.iter().copied().filter(|line| line.allele.is_passing).collect();
        if !passing_lines.is_empty() {
            self.push_row(&passing_lines, RowScope { is_hidden_if_unfiltered: true, ..scope });
        }
    }

    fn push_row(&mut self, lines: &[Line<'_>], scope: RowScope) {
        self.carriers.clear();
        lines.iter().for_each(|line| line.insert_carriers(&mut self.carriers));
        let counts =
            if scope.is_symbolic_total { self.merger.merge_ends(lines) } else { self.merger.merge_counts(lines) };
        self.block.push_row(&RowView::new(lines[0].variant(), counts), &self.carriers, scope);
    }
}

/// Seals blocks, and sums their totals level by level.
#[derive(Default)]
struct SectionWriter {
    extents: Vec<BlockExtent>,
    /// By section.
    block_sizes: Vec<Vec<u32>>,
    /// Entry `n` is the sum of the totals of level `n` that no block of level `n + 1` holds yet.
    partial_totals: Vec<Totals>,
    sealed_blocks: Vec<SealedBlock>,
}

impl SectionWriter {
    fn push_block(&mut self, block: EncodedBlock) {
        self.extents.push(block.extent);
        self.seal(ROWS_SECTION, &block.rows);
        self.seal(CARRIERS_SECTION, &block.carriers);
        self.push_totals(0, &block.totals);
    }

    fn push_totals(&mut self, level: usize, totals: &Totals) {
        let block_count = self.seal(FIRST_TOTALS_SECTION + level, &totals.encode());
        self.partial_totals.resize_with(self.partial_totals.len().max(level + 1), Totals::default);
        self.partial_totals[level].add(totals);
        if block_count.is_multiple_of(FAN_OUT) {
            self.promote_totals(level);
        }
    }

    fn promote_totals(&mut self, level: usize) {
        let totals = std::mem::take(&mut self.partial_totals[level]);
        self.push_totals(level + 1, &totals);
    }

    fn seal_partial_totals(&mut self) {
        let block_counts = count_section_blocks(self.extents.len());
        for (level, block_count) in block_counts[FIRST_TOTALS_SECTION..block_counts.len() - 1].iter().enumerate() {
            if self.block_sizes.get(FIRST_TOTALS_SECTION + level + 1).map_or(0, Vec::len)
                < block_count.div_ceil(FAN_OUT)
            {
                self.promote_totals(level);
            }
        }
    }

    /// Appends a block to `section`, and returns the section's number of blocks.
    fn seal(&mut self, section: usize, content: &[u8]) -> usize {
        self.block_sizes.resize_with(self.block_sizes.len().max(section + 1), Vec::new);
        let (sizes, size) = (&mut self.block_sizes[section], content.len() + CHECKSUM_SIZE);
        self.sealed_blocks
            .push(SealedBlock { section, bytes: [content, &compute_checksum(content, section, sizes.len())].concat() });
        sizes.push(size.try_into().unwrap_or(u32::MAX));
        sizes.len()
    }
}
