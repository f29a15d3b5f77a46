//! The rows of one interval, merged across datasets once, so that later queries need no evaluation.
//!
//! A merged block holds counts and no people. It declines each question that counts cannot decide exactly, for one
//! dataset at a time, and the caller then asks an [`crate::Evaluator`].

pub(crate) mod build;
mod composites;
pub(crate) mod lookup;
pub(crate) mod region;

use std::ops::Range;
use std::sync::Arc;

use fedvar_genome::interval::Interval;
use fedvar_genome::possible_interval::PossibleInterval;
use fedvar_genome::varint::read_varint_u32;

use self::region::{Checkpoint, PartSums};
use crate::baseline::{Baseline, BaselineCursor};
use crate::baseline_index::BaselineIndex;
use crate::baseline_sum::BaselineSum;
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::row_batch::VALIDITY_INVARIANT;
use crate::row_counts::{CountLanes, RowCounts, decode_counts, visit_counts};
use crate::row_keys::RowKeys;
use crate::row_table::{ROW_TABLE_LENGTH, RowTotals};
use crate::{EvaluateError, PREFETCHED_DATASET_COUNT, SampleSet, Selection};

/// A row with a longer certain interval is found in a list, and a shorter one by its position.
const MAX_SHORT_LENGTH: u64 = 32;
const COUNTS_ALIGNMENT: usize = 64;

#[derive(Clone)]
struct Part {
    site_index: u32,
    /// In [`MergedBlock::counts`].
    counts: Range<usize>,
    row_count: usize,
    baseline: Arc<Baseline>,
    saturated_intervals: Vec<Interval>,
    possible_intervals: Vec<(PossibleInterval, u32)>,
}

impl Part {
    fn find_possible_intervals(&self, interval: Interval) -> impl Iterator<Item = &PossibleInterval> {
        self.possible_intervals
            .iter()
            .map(|(possible, _)| possible)
            .filter(move |possible| possible.interval.overlaps(interval))
    }
}

pub struct MergedBlock {
    interval: Interval,
    parts: Vec<Part>,
    baselines: BaselineIndex,
    /// The parts with possible intervals.
    possible_part_indexes: Vec<u32>,
    /// By row, in ascending order.
    keys: RowKeys,
    /// By row, the offset in `encoded_totals` of its totals over all parts. One more follows the last row.
    totals_offsets: Vec<u32>,
    encoded_totals: Vec<u8>,
    long_row_indexes: Vec<u32>,
    structural_row_indexes: Vec<u32>,
    /// By row, the index of its first entry. One more follows the last row.
    entry_starts: Vec<u32>,
    /// Each is the offset in `counts` of one part's counts of one row, minus its baseline. Those of a row ascend.
    entries: Vec<u32>,
    /// Those of the batch of each part, each from a multiple of [`COUNTS_ALIGNMENT`] on.
    counts: Vec<u8>,
    /// By offset in `counts` divided by [`COUNTS_ALIGNMENT`].
    part_indexes: Vec<u32>,
    /// The first is at row 0, and the last after all rows.
    checkpoints: Vec<Checkpoint>,
}

/// The rows of a block that a selection has.
pub struct RowSelection {
    /// The ascending indexes of those that start before its interval.
    earlier_indexes: Vec<u32>,
    pub indexes: Range<u32>,
}

impl From<Range<u32>> for RowSelection {
    fn from(indexes: Range<u32>) -> Self {
        Self { earlier_indexes: Vec::new(), indexes }
    }
}

impl RowSelection {
    fn iter_indexes(&self) -> impl Iterator<Item = usize> + Clone {
        self.earlier_indexes.iter().copied().chain(self.indexes.clone()).map(|index| index as usize)
    }
}

impl MergedBlock {
    /// Returns the variants that start before the block.
    pub fn list_early_keys(&self) -> impl Iterator<Item = RowKey<'_>> {
        (0..self.keys.count_keys_before(self.interval.start)).map(|index| self.keys.get_key(index))
    }

    pub fn count_rows(&self) -> u32 {
        self.keys.count_keys() as u32
    }

    /// Returns the rows of all parts together.
    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn memory_size(&self) -> usize {
        let measure_part = |part: &Part| {
            2 * size_of::<Part>() + size_of::<PartSums>() * self.checkpoints.len() + part.baseline.byte_count()
        };
        let rows_size = self.keys.memory_size() + 2 * size_of_val(&*self.entry_starts) + self.encoded_totals.len();
        let entries_size = size_of_val(&*self.entries) + self.counts.len() + size_of_val(&*self.part_indexes);
        rows_size + entries_size + self.baselines.memory_size() + self.parts.iter().map(measure_part).sum::<usize>()
    }

    /// Returns the parts that can have a call in `interval` which `pass_only` hides, so that their misses need the workers.
    fn list_parts_with_hidden_calls(&self, interval: Interval) -> SampleSet {
        let mut part_indexes = SampleSet::default();
        for row_index in self.select_rows(interval).iter_indexes() {
            self.visit_entries(row_index, |part_index, counts| {
                if !counts.exists() || counts.to_counts().filtered_carrier_count > 0 {
                    part_indexes.insert(part_index as u32);
                }
            });
        }
        part_indexes
    }

    /// Visits the index and the counts, minus its baseline, of each part that lists the row.
    #[inline(always)]
    fn visit_entries(&self, row_index: usize, visit: impl FnMut(usize, RowCounts<'_>)) {
        self.visit_entries_of_rows(row_index..row_index + 1, visit);
    }

    #[inline(always)]
    fn visit_entries_of_rows(&self, row_indexes: Range<usize>, mut visit: impl FnMut(usize, RowCounts<'_>)) {
        for &entry in self.get_entries(row_indexes) {
            visit_counts(
                &self.counts,
                entry as usize,
                #[inline(always)]
                |counts| visit(self.get_part_index(entry), counts),
            )
            .expect(VALIDITY_INVARIANT);
        }
    }

    #[inline(always)]
    fn get_entries(&self, row_indexes: Range<usize>) -> &[u32] {
        &self.entries[self.entry_starts[row_indexes.start] as usize..self.entry_starts[row_indexes.end] as usize]
    }

    #[inline(always)]
    fn get_part_index(&self, entry: u32) -> usize {
        self.part_indexes[entry as usize / COUNTS_ALIGNMENT] as usize
    }

    #[inline]
    fn get_encoded_totals(&self, row_index: usize) -> &[u8] {
        &self.encoded_totals[self.totals_offsets[row_index] as usize..self.totals_offsets[row_index + 1] as usize]
    }

    #[inline]
    fn decode_totals(&self, row_index: usize) -> RowTotals {
        let input = &mut self.get_encoded_totals(row_index);
        let (site_count, counts) = read_varint_u32(input).zip(decode_counts(input)).expect("they were encoded here");
        RowTotals { counts, site_count }
    }

    /// Returns the totals of a row without the baselines. `site_indexes` has, by part, the site if it is counted.
    #[inline]
    fn sum_entries(&self, row_index: usize, site_indexes: &[Option<u32>]) -> RowTotals {
        let (mut packed_counts, mut counts) = (CountLanes::default(), VariantCounts::default());
        let (mut site_count, mut last_site_index) = (0, u32::MAX);
        self.visit_entries(
            row_index,
            #[inline(always)]
            |part_index, row_counts| {
                let Some(site_index) = site_indexes[part_index] else { return };
                match row_counts {
                    RowCounts::Packed(lanes) => packed_counts += lanes,
                    RowCounts::Other(other_counts) => counts += *other_counts,
                }
                if row_counts.exists() {
                    site_count += u32::from(std::mem::replace(&mut last_site_index, site_index) != site_index);
                }
            },
        );
        counts += packed_counts.to_counts();
        RowTotals { counts, site_count }
    }

    /// Visits each of the ascending `row_indexes` with its key and its totals over some parts. `is_counted` is by part.
    fn sum_parts(
        &self,
        row_indexes: impl Iterator<Item = usize>,
        is_counted: &[bool],
        mut visit: impl FnMut(usize, &RowKey<'_>, &RowTotals),
    ) -> Result<(), EvaluateError> {
        let parts = || self.parts.iter().zip(is_counted).map(|(part, &is_counted)| is_counted.then_some(part));
        let site_indexes = Vec::from_iter(parts().map(|part| Some(part?.site_index)));
        let mut cursors = Vec::from_iter(parts().flatten().map(|part| BaselineCursor::new(part.baseline.clone())));
        let (mut row_indexes, mut rows) = (row_indexes.peekable(), Vec::new());
        while let Some(start) = row_indexes.peek().map(|&index| self.keys.get_position(index)) {
            let starts = Interval::new(start, start + ROW_TABLE_LENGTH - 1);
            while let Some(index) = row_indexes.next_if(|&index| self.keys.get_position(index) <= starts.end) {
                rows.push((index, self.sum_entries(index, &site_indexes)));
            }
            let mut sum = BaselineSum::new(rows.iter().map(|&(index, _)| self.keys.get_key(index)));
            for cursors in cursors.chunks_mut(PREFETCHED_DATASET_COUNT) {
                cursors.iter().for_each(BaselineCursor::prefetch_baseline);
                cursors.iter_mut().try_for_each(|cursor| sum.add_baseline(cursor, starts))?;
            }
            sum.add_to_rows(&mut rows, |(_, totals)| &mut totals.counts);
            rows.drain(..).for_each(|(index, totals)| visit(index, &self.keys.get_key(index), &totals));
        }
        Ok(())
    }

    /// Returns the rows of the region `interval` that belong to this block, and not to an earlier one that the
    /// region overlaps.
    pub fn select_rows(&self, interval: Interval) -> RowSelection {
        let count_before = |position: u64| self.keys.count_keys_before(position) as u32;
        let first_index = count_before(interval.start.max(self.interval.start));
        let indexes = first_index..count_before(interval.end + 1).max(first_index);
        let mut earlier_indexes = Vec::new();
        if interval.start >= self.interval.start {
            let first_near_index = count_before(interval.start.saturating_sub(MAX_SHORT_LENGTH));
            let long_indexes = self.long_row_indexes.iter().copied().take_while(|&index| index < first_near_index);
            let selection = Selection::overlapping(interval);
            let is_selected =
                |&index: &u32| selection.selects(self.keys.get_key(index as usize).get_certain_interval());
            earlier_indexes.extend(long_indexes.chain(first_near_index..indexes.start).filter(is_selected));
        }
        RowSelection { earlier_indexes, indexes }
    }

    /// Visits the variants of `selection` that exist in a part for which `is_counted` is true, with
    /// their totals over those.
    #[inline]
    pub fn visit_rows(
        &self,
        selection: &RowSelection,
        is_counted: &[bool],
        mut visit: impl FnMut(&RowKey<'_>, &RowTotals),
    ) {
        let mut visit_row = |_, key: &RowKey<'_>, totals: &RowTotals| {
            if totals.site_count > 0 {
                visit(key, totals);
            }
        };
        if selection.iter_indexes().next().is_some() && is_counted.contains(&false) {
            return self.sum_parts(selection.iter_indexes(), is_counted, visit_row).expect("every row has been summed");
        }
        selection
            .iter_indexes()
            .for_each(|index| visit_row(index, &self.keys.get_key(index), &self.decode_totals(index)));
    }
}
