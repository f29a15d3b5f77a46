//! Answers a region for each dataset from consecutive merged blocks.

use std::cell::OnceCell;
use std::ops::Range;

use fedvar_genome::haplotype::RegionTarget;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant_type::TypeSet;

use super::composites::NearbyAlleles;
use super::{MergedBlock, Part};
use crate::baseline::Baseline;
use crate::composite_query::{CompositeQuery, list_region_edges};
use crate::coverage::Coverage;
use crate::row_counts::RowCounts;
use crate::sample_set::SampleSet;

/// The totals of some rows in one part.
#[derive(Clone, Copy, Default)]
pub(super) struct PartSums {
    /// The variants that exist in the part.
    variant_count: u32,
    uncounted_row_count: u32,
    allele_count: u64,
}

impl PartSums {
    #[inline(always)]
    fn add_row(&mut self, counts: RowCounts<'_>) {
        let exists = counts.exists();
        let (allele_count, has_uncounted_evidence) = match counts {
            RowCounts::Packed(lanes) => (lanes.get_allele_count(), false),
            RowCounts::Other(counts) => (counts.allele_count, counts.has_uncounted_evidence()),
        };
        self.variant_count += u32::from(exists);
        self.uncounted_row_count += u32::from(has_uncounted_evidence);
        self.allele_count += u64::from(allele_count.cast_unsigned()) * u64::from(exists);
    }
}

pub(super) struct Checkpoint {
    pub row_index: u32,
    /// By part, over the rows before `row_index`.
    pub sums: Vec<PartSums>,
}

/// One dataset's answer for a region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RegionCounts {
    pub coverage: Coverage,
    /// The covered people. They include every carrier.
    pub sample_count: u32,
    /// `None` if it depends on who the carriers are.
    pub carrier_count: Option<u32>,
    pub allele_count: u64,
    pub variant_count: u64,
    pub has_uncounted_evidence: bool,
    /// Some base has a witness. Like `has_missing_base`, it is set only without a hit.
    pub has_genotypes: bool,
    /// See [`crate::RegionAnswer::has_missing_base`].
    pub has_missing_base: bool,
}

impl RegionCounts {
    /// Those of a dataset that adds nothing to an answer.
    pub const SILENT: Self = Self {
        coverage: Coverage::None,
        sample_count: 0,
        carrier_count: Some(0),
        allele_count: 0,
        variant_count: 0,
        has_uncounted_evidence: false,
        has_genotypes: false,
        has_missing_base: false,
    };
}

impl Part {
    /// Returns the coverage of `interval`, its covered people, and whether there are others.
    fn measure_coverage(&self, interval: Interval) -> (Coverage, u32, bool) {
        let Baseline { coverage, person_counts, .. } = &*self.baseline;
        let (mut covered_count, mut has_uncovered_people) = (0, false);
        for (stratum, &person_count) in (0..).zip(person_counts).filter(|(_, count)| **count > 0) {
            match coverage.cover_variant(stratum, interval, TypeSet::ALL).is_covered {
                true => covered_count += person_count,
                false => has_uncovered_people = true,
            }
        }
        let has_people = |stratum: usize| person_counts.get(stratum) > Some(&0);
        (coverage.measure_coverage(interval, TypeSet::ALL, has_people), covered_count, has_uncovered_people)
    }
}

impl MergedBlock {
    pub(super) fn add_rows(&self, row_indexes: Range<u32>, sums: &mut [PartSums]) {
        let row_indexes = row_indexes.start as usize..row_indexes.end as usize;
        self.visit_entries_of_rows(row_indexes, |part_index, counts| sums[part_index].add_row(counts));
    }

    fn sum_rows_before(&self, row_index: u32) -> Vec<PartSums> {
        let checkpoint_count = self.checkpoints.partition_point(|checkpoint| checkpoint.row_index <= row_index);
        let checkpoint = &self.checkpoints[checkpoint_count - 1];
        let mut sums = checkpoint.sums.clone();
        self.add_rows(checkpoint.row_index..row_index, &mut sums);
        sums
    }
}

/// The rows of one block in a region.
struct BlockSums<'a> {
    block: &'a MergedBlock,
    /// By part.
    sums: Vec<PartSums>,
    /// The parts that list a structural row.
    structural_part_indexes: Vec<usize>,
    /// See [`MergedBlock::list_parts_with_hidden_calls`]. Only a dataset without a hit needs them.
    parts_with_hidden_calls: OnceCell<SampleSet>,
}

impl<'a> BlockSums<'a> {
    fn new(block: &'a MergedBlock, interval: Interval) -> Self {
        let selection = block.select_rows(interval);
        let mut sums = block.sum_rows_before(selection.indexes.end);
        for (sums, earlier) in sums.iter_mut().zip(block.sum_rows_before(selection.indexes.start)) {
            sums.variant_count -= earlier.variant_count;
            sums.uncounted_row_count -= earlier.uncounted_row_count;
            sums.allele_count -= earlier.allele_count;
        }
        selection.earlier_indexes.iter().for_each(|&index| block.add_rows(index..index + 1, &mut sums));
        let is_selected =
            |index: &&u32| selection.indexes.contains(index) || selection.earlier_indexes.binary_search(index).is_ok();
        let mut structural_part_indexes = Vec::new();
        for &row_index in block.structural_row_indexes.iter().filter(is_selected) {
            block.visit_entries(row_index as usize, |part_index, _| structural_part_indexes.push(part_index));
        }
        structural_part_indexes.sort_unstable();
        Self { block, sums, structural_part_indexes, parts_with_hidden_calls: OnceCell::new() }
    }
}

/// One end of a region, which a composite from outside it can reach.
struct Edge<'a> {
    query: CompositeQuery<'a>,
    /// The index of the block that has all rows near it, and their alleles.
    alleles: Option<(usize, NearbyAlleles)>,
}

/// A region, in all blocks that it overlaps.
pub struct MergedRegion<'a> {
    interval: Interval,
    blocks: Vec<BlockSums<'a>>,
    sequence: Option<&'a dyn ContigSequence>,
    pass_only: bool,
    /// Only a dataset without a hit needs them.
    edges: OnceCell<Vec<Edge<'a>>>,
}

impl<'a> MergedRegion<'a> {
    /// `blocks` are consecutive. Each method takes one dataset's `part_indexes`, which has an entry for each block.
    /// That is `None` where the dataset has no row, track or coverage.
    pub fn new(
        interval: Interval,
        blocks: impl Iterator<Item = &'a MergedBlock>,
        sequence: Option<&'a dyn ContigSequence>,
        pass_only: bool,
    ) -> Self {
        let blocks = blocks.map(|block| BlockSums::new(block, interval)).collect();
        Self { interval, blocks, sequence, pass_only, edges: OnceCell::new() }
    }

    /// Returns the variants that exist in the dataset.
    pub fn count_variants(&self, part_indexes: &[Option<usize>]) -> u64 {
        self.list_blocks(part_indexes).map(|(block, index)| u64::from(block.sums[index].variant_count)).sum()
    }

    /// Returns the dataset's answer, or `None` if more than its `carrier_count` depends on individual people.
    pub fn count_dataset(&self, part_indexes: &[Option<usize>]) -> Option<RegionCounts> {
        let (mut counts, interval) = (RegionCounts::default(), self.interval);
        for (block, index) in self.list_blocks(part_indexes) {
            counts.variant_count += u64::from(block.sums[index].variant_count);
            counts.allele_count += block.sums[index].allele_count;
            counts.has_uncounted_evidence |= block.sums[index].uncounted_row_count > 0;
        }
        if counts.variant_count == 0 {
            self.examine_miss(part_indexes, &mut counts)?;
        }
        // The region overlaps each block, so each part's coverage holds for all of it, unless a withdrawal has refined one.
        let mut coverages = self.list_parts(part_indexes).map(|part| part.measure_coverage(interval));
        let Some(coverage) = coverages.next() else { return Some(RegionCounts::SILENT) };
        let has_uncovered_people;
        (counts.coverage, counts.sample_count, has_uncovered_people) = coverage;
        if coverages.any(|other| other != coverage) || (has_uncovered_people && counts.allele_count > 0) {
            return None;
        }
        let mut saturated_intervals = self.list_parts(part_indexes).flat_map(|part| &part.saturated_intervals);
        counts.carrier_count = match counts.allele_count {
            0 => Some(0),
            _ => saturated_intervals.any(|&saturated| interval.contains(saturated)).then_some(counts.sample_count),
        };
        Some(counts)
    }

    fn list_blocks(&self, part_indexes: &[Option<usize>]) -> impl Iterator<Item = (&BlockSums<'a>, usize)> {
        self.blocks.iter().zip(part_indexes).filter_map(|(block, &index)| Some((block, index?)))
    }

    fn list_parts(&self, part_indexes: &[Option<usize>]) -> impl Iterator<Item = &'a Part> {
        self.list_blocks(part_indexes).map(|(sums, index)| &sums.block.parts[index])
    }

    /// Sets the witnesses of a dataset without a hit. Returns `None` if it can have a variant that no row shows.
    fn examine_miss(&self, part_indexes: &[Option<usize>], counts: &mut RegionCounts) -> Option<()> {
        let edges = self.edges.get_or_init(|| self.list_edges());
        let row_interval =
            edges.iter().map(|edge| edge.query.get_row_interval()).fold(self.interval, Interval::enclose);
        for (BlockSums { block, structural_part_indexes, parts_with_hidden_calls, .. }, index) in
            self.list_blocks(part_indexes)
        {
            let (part, list_parts) = (&block.parts[index], || block.list_parts_with_hidden_calls(row_interval));
            if self.pass_only && parts_with_hidden_calls.get_or_init(list_parts).contains(index as u32) {
                return None;
            }
            // The verdict depends on whether anybody has a call on a structural row.
            let needs_calls = structural_part_indexes.binary_search(&index).is_ok();
            if needs_calls || part.find_possible_intervals(self.interval).next().is_some() {
                return None;
            }
            let (baseline, bases) = (part.baseline.as_view(), block.interval.intersect(self.interval)?);
            _ = baseline
                .scan_region(bases, TypeSet::SMALL, &mut counts.has_genotypes, &mut counts.has_missing_base)
                .ok()?;
        }
        for Edge { query, alleles } in edges {
            let (block_index, nearby) = alleles.as_ref()?;
            if let Some(part_index) = part_indexes[*block_index]
                && nearby.has_alleles(part_index)
                && nearby.may_have_composite(&mut query.create_search(&nearby.alleles), part_index)
            {
                return None;
            }
        }
        Some(())
    }

    fn list_edges(&self) -> Vec<Edge<'a>> {
        let create_edge = |interval| {
            let target = RegionTarget::unfiltered(interval);
            let query = CompositeQuery::from_region(target, self.sequence);
            let index = self.blocks.iter().position(|sums| sums.block.interval.contains(query.get_row_interval()));
            Edge {
                query,
                alleles: index.map(|index| (index, NearbyAlleles::new(self.blocks[index].block, query, None))),
            }
        };
        list_region_edges(self.interval).into_iter().map(create_edge).collect()
    }
}
