//! Answers an operation from the blocks of its plan.

use bytes::Bytes;
use fedvar_evaluate::rows::{RowBatch, RowView};
use fedvar_evaluate::sample_set::{SampleSet, for_each_set_bit};
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::variant::VariantCounts;
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_protocol::task::{Operation, RegionCounts, TaskAnswer};

use super::block::visit_rows;
use super::plan::{have_shared_sample, merge_spans};
use super::totals::add_encoded_totals;
use super::{CARRIERS_SECTION, FIRST_TOTALS_SECTION, ROWS_SECTION, SummaryPlan, SummaryRead, SummarySource};
use crate::segment::merge::add_counts;
use crate::{Result, Segment};

/// A row that the operation selects.
struct SourceRow<'a> {
    row: RowView<'a>,
    source_index: usize,
    is_symbolic_total: bool,
}

impl SourceRow<'_> {
    fn has_same_alleles(&self, other: &Self) -> bool {
        let (left, right) = (&self.row, &other.row);
        (left.span.start, left.reference, left.alternate) == (right.span.start, right.reference, right.alternate)
    }
}

impl SummaryPlan {
    /// Answers the `operation` that was planned over `sources`. `blocks[n]` holds the bytes of `reads[n]`.
    ///
    /// Returns `None` if two files list one variant and share a sample. Merging them needs the dosage of
    /// each sample, which only the source files have.
    ///
    /// # Panics
    /// If `blocks` and `reads` differ in length.
    pub fn answer(
        &self,
        sources: &[SummarySource<'_>],
        operation: &Operation,
        pass_only: bool,
        blocks: &[Bytes],
    ) -> Result<Option<TaskAnswer>> {
        assert_eq!(blocks.len(), self.reads.len(), "each read has one block");
        let spans = if let Operation::Lookup(lookups) = operation { merge_spans(lookups) } else { Vec::new() };
        let mut reader = BlockReader { operation, spans, pass_only, rows: Vec::new(), region: RegionCounts::default() };
        let mut remaining_blocks = blocks;
        for reads in self.reads.chunk_by(|left, right| left.source_index == right.source_index) {
            let source_blocks;
            (source_blocks, remaining_blocks) = remaining_blocks.split_at(reads.len());
            reader.read_source(sources[reads[0].source_index], reads, source_blocks)?;
        }
        let BlockReader { mut rows, region, .. } = reader;
        if let Operation::Exists(_) = operation {
            let RegionCounts { allele_count, has_uncounted_evidence, .. } = region;
            return Ok(Some(TaskAnswer::Exists { has_carrier: allele_count > 0, has_uncounted_evidence }));
        }
        rows.sort_by_key(|source_row| source_row.row.sort_key());
        if rows.chunk_by(SourceRow::has_same_alleles).any(|rows| self.needs_sample_dosages(sources, rows)) {
            return Ok(None);
        }
        if let Operation::Count(_) = operation {
            return Ok(Some(TaskAnswer::Count(region)));
        }
        let (merged_rows, symbolic_totals) = merge_rows(&rows);
        Ok(Some(match operation {
            Operation::Rows(_) => TaskAnswer::Rows(merged_rows),
            _ => Segment::from_rows(&merged_rows, symbolic_totals).answer_operation(operation),
        }))
    }

    /// Returns whether `rows`, which have the same alleles, come from files that share a sample.
    fn needs_sample_dosages(&self, sources: &[SummarySource<'_>], rows: &[SourceRow<'_>]) -> bool {
        let position = rows[0].row.span.start;
        if rows.len() == 1 || !overlaps_any(&self.contested_intervals, Interval::new(position, position)) {
            return false;
        }
        let mut source_indexes: Vec<usize> = rows.iter().map(|row| row.source_index).collect();
        source_indexes.sort_unstable();
        source_indexes.dedup();
        source_indexes.len() > 1 && have_shared_sample(source_indexes.iter().map(|&index| &sources[index]))
    }
}

/// Collects the selected rows of all sources, and counts them as if no two files shared a carrier of a variant.
struct BlockReader<'a> {
    operation: &'a Operation,
    /// The merged spans of a lookup's variants.
    spans: Vec<Interval>,
    pass_only: bool,
    rows: Vec<SourceRow<'a>>,
    region: RegionCounts,
}

impl<'a> BlockReader<'a> {
    fn read_source(&mut self, source: SummarySource<'_>, reads: &[SummaryRead], blocks: &'a [Bytes]) -> Result<()> {
        let mut columns = SampleSet::default();
        let mut carrier_blocks = reads.iter().zip(blocks).filter(|(read, _)| read.section == CARRIERS_SECTION);
        for (read, block) in reads.iter().zip(blocks) {
            let outcome = match read.section {
                ROWS_SECTION => {
                    let carriers = carrier_blocks.next().map(|(read, block)| read.open(block)).transpose()?;
                    self.read_rows(source, read, read.open(block)?, carriers, &mut columns)
                }
                FIRST_TOTALS_SECTION.. => add_encoded_totals(
                    read.open(block)?,
                    self.pass_only,
                    source.contig.sample_count,
                    &mut self.region,
                    &mut columns,
                ),
                _ => Some(()),
            };
            outcome.ok_or_else(|| read.describe_malformed_block())?;
        }
        let carriers = &mut self.region.carriers;
        match source.numbering {
            SampleNumbering::Consecutive { first_number } => carriers.insert_bitmap(columns.as_words(), *first_number),
            SampleNumbering::Explicit(numbers) => {
                for_each_set_bit(columns.as_words(), |column| carriers.insert(numbers[column as usize]));
            }
        }
        Ok(())
    }

    fn read_rows(
        &mut self,
        source: SummarySource<'_>,
        read: &SummaryRead,
        rows: &'a [u8],
        carriers: Option<&'a [u8]>,
        columns: &mut SampleSet,
    ) -> Option<()> {
        let selection = match *self.operation {
            Operation::Lookup(_) => None,
            Operation::Exists(selection) | Operation::Count(selection) | Operation::Rows(selection) => Some(selection),
        };
        let last_position = selection.map(|selection| selection.interval).or(self.spans.last().copied())?.end;
        let mut has_valid_sets = true;
        visit_rows(
            source.contig.extents[read.block_index],
            rows,
            carriers,
            last_position,
            |row, scope, mut carrier_set| {
                let is_symbolic_total = scope.is_symbolic_total;
                let is_selected = match selection {
                    Some(selection) => selection.selects(row.span) && !is_symbolic_total,
                    None => overlaps_any(&self.spans, row.span),
                };
                if !is_selected || !scope.is_visible(self.pass_only) {
                    return;
                }
                self.region.allele_count += u64::from(row.counts.allele_count);
                self.region.has_uncounted_evidence |= row.counts.has_uncounted_evidence;
                if !carrier_set.is_empty() {
                    has_valid_sets &= columns.insert_encoded(&mut carrier_set, source.contig.sample_count).is_some();
                }
                self.rows.push(SourceRow { row, source_index: read.source_index, is_symbolic_total });
            },
        )?;
        has_valid_sets.then_some(())
    }
}

/// Adds the counts of each variant over files without shared samples. Returns the rows and the symbolic totals.
fn merge_rows(rows: &[SourceRow<'_>]) -> (RowBatch, RowBatch) {
    let (mut merged_rows, mut symbolic_totals) = (RowBatch::default(), RowBatch::default());
    for allele_rows in rows.chunk_by(SourceRow::has_same_alleles) {
        let first_count = merged_rows.row_count();
        for variant_rows in allele_rows.chunk_by(|left, right| left.row.span.end == right.row.span.end) {
            let counts = variant_rows.iter().filter(|row| !row.is_symbolic_total).map(|row| row.row.counts);
            if let Some(counts) = counts.reduce(add_counts) {
                merged_rows.push_view(&RowView { counts, ..variant_rows[0].row });
            }
        }
        if merged_rows.row_count() > first_count + 1 {
            // A file without a total lists one end, whose counts are its total.
            let mut sources_with_total: Vec<_> =
                allele_rows.iter().filter(|row| row.is_symbolic_total).map(|row| row.source_index).collect();
            sources_with_total.sort_unstable();
            let totals = allele_rows
                .iter()
                .filter(|row| row.is_symbolic_total || sources_with_total.binary_search(&row.source_index).is_err());
            let counts = totals.map(|row| row.row.counts).fold(VariantCounts::default(), add_counts);
            symbolic_totals.push_view(&RowView { counts, ..allele_rows[0].row });
        }
    }
    (merged_rows, symbolic_totals)
}
