//! The rows of one interval, merged across datasets once, so that later queries need no evaluation.
//!
//! A merged block holds counts and no people. It declines each question that counts cannot decide exactly, for one
//! dataset at a time, and the caller then asks an [`crate::Evaluator`].

mod composites;
pub(crate) mod lookup;
pub(crate) mod region;

use std::ops::Range;

use fedvar_genome::interval::Interval;
use fedvar_genome::possible_interval::PossibleInterval;
use fedvar_genome::variant_type::TypeSet;
use fedvar_genome::varint::{read_varint_u32, write_varint};

use self::region::{Checkpoint, PartSums};
use crate::answer::RegionAnswer;
use crate::baseline::{Baseline, BaselineCursor};
use crate::baseline_index::BaselineIndex;
use crate::baseline_sum::sum_baselines;
use crate::key::RowKey;
use crate::row_batch::{BatchKey, RowBatch, RowCursor};
use crate::row_counts::{RowCounts, decode_counts, encode_counts, visit_counts};
use crate::row_keys::RowKeys;
use crate::row_table::{ROW_TABLE_LENGTH, RowTable, RowTotals};
use crate::{EvaluateError, SampleSet, Selection};

/// A row with a longer certain interval is found in a list, and a shorter one by its position.
const MAX_SHORT_LENGTH: u64 = 32;
/// A checkpoint follows this many entries for each part, and so adds a byte to an entry.
const CHECKPOINT_PERIOD: usize = 16;
const COUNTS_ALIGNMENT: usize = 64;

/// One dataset's answer to [`crate::Operation::Rows`] for all variants that overlap the block, without a filter.
pub struct PartRows {
    /// The parts of one site are consecutive.
    pub site_index: u32,
    pub answer: RegionAnswer,
}

struct Part {
    site_index: u32,
    baseline: Baseline,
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
    /// By row, the offset in `encoded_totals` of its totals over all parts.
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
    /// Fails with [`EvaluateError::MissingBlock`] if a baseline lacks the position of a row.
    pub fn new(interval: Interval, part_rows: Vec<PartRows>) -> Result<Self, EvaluateError> {
        let (mut parts, mut batches) = (Vec::new(), Vec::new());
        for PartRows {
            site_index,
            answer: RegionAnswer { rows, baseline, saturated_intervals, possible_intervals, .. },
        } in part_rows
        {
            parts.push(Part { site_index, baseline, saturated_intervals, possible_intervals });
            batches.push(rows);
        }
        let possible_parts = (0..).zip(&parts).filter(|(_, part)| !part.possible_intervals.is_empty());
        let mut block = Self {
            interval,
            baselines: BaselineIndex::new(interval, parts.iter().map(|part| &part.baseline)),
            possible_part_indexes: possible_parts.map(|(index, _)| index).collect(),
            parts,
            keys: RowKeys::default(),
            totals_offsets: Vec::new(),
            encoded_totals: Vec::new(),
            long_row_indexes: Vec::new(),
            structural_row_indexes: Vec::new(),
            entry_starts: vec![0],
            entries: Vec::with_capacity(batches.iter().map(RowBatch::count_rows).sum()),
            counts: Vec::new(),
            part_indexes: Vec::new(),
            checkpoints: Vec::new(),
        };
        let mut totals = block.merge_batches(batches);
        block.add_baselines(0..totals.len(), |_| true, &mut totals)?;
        block.totals_offsets.reserve_exact(totals.len());
        for RowTotals { counts, site_count } in totals {
            block.totals_offsets.push(block.encoded_totals.len() as u32);
            write_varint(site_count.into(), &mut block.encoded_totals);
            encode_counts(counts, &mut block.encoded_totals);
        }
        block.place_checkpoints();
        block.keys.shrink_to_fit();
        block.encoded_totals.shrink_to_fit();
        block.entry_starts.shrink_to_fit();
        Ok(block)
    }

    /// Returns the parts that were merged. A variant has the attributes that all of them give it.
    pub fn split_parts(&self) -> Vec<RegionAnswer> {
        let copy_part = |part: &Part| RegionAnswer {
            baseline: part.baseline.clone(),
            saturated_intervals: part.saturated_intervals.clone(),
            possible_intervals: part.possible_intervals.clone(),
            ..RegionAnswer::default()
        };
        let mut answers = Vec::from_iter(self.parts.iter().map(copy_part));
        for row_index in 0..self.keys.count_keys() {
            let key = self.keys.get_key(row_index);
            self.visit_entries(row_index, |part_index, counts| {
                let rows = &mut answers[part_index].rows;
                let counts_offset = rows.push_counts(counts);
                rows.push_key(&key, counts_offset);
            });
        }
        answers
    }

    /// Returns the variants that start before the block.
    pub fn list_early_keys(&self) -> impl Iterator<Item = RowKey<'_>> {
        (0..self.keys.count_keys_before(self.interval.start)).map(|index| self.keys.get_key(index))
    }

    /// Returns the totals of each row, without the baselines.
    fn merge_batches(&mut self, batches: Vec<RowBatch>) -> Vec<RowTotals> {
        let cursors = Vec::from_iter(batches.into_iter().map(RowCursor::new));
        let measure_counts = |cursor: &RowCursor| cursor.get_encoded_counts().len().next_multiple_of(COUNTS_ALIGNMENT);
        self.counts.reserve_exact(cursors.iter().map(measure_counts).sum());
        let add_counts = |((part_index, part), cursor): ((u32, &Part), RowCursor)| {
            let start = self.counts.len();
            self.counts.extend_from_slice(cursor.get_encoded_counts());
            self.counts.resize(start + measure_counts(&cursor), 0);
            self.part_indexes.resize(self.counts.len() / COUNTS_ALIGNMENT, part_index);
            (0, part.site_index, start as u32, cursor)
        };
        // Each has the position of its next row, its site, and the offset of its counts.
        let mut cursors = Vec::from_iter((0..).zip(&self.parts).zip(cursors).map(add_counts));
        let (mut table, mut window_entries, mut totals) = (RowTable::default(), Vec::new(), Vec::new());
        while let Some(start) = cursors.iter().map(|cursor| cursor.0).min() {
            table.reset(start);
            cursors.retain_mut(|(position, site_index, counts_start, cursor)| {
                if *position >= start + ROW_TABLE_LENGTH {
                    return true;
                }
                let (added, counts_start) = (table.add_rows(cursor, *site_index), *counts_start);
                window_entries
                    .extend(table.get_last_rows().iter().map(|&(index, offset)| (index, counts_start + offset)));
                added.next_position.map(|next_position| *position = next_position).is_some()
            });
            self.push_rows(&table, &window_entries, &mut totals);
            window_entries.clear();
        }
        totals
    }

    /// Appends the rows of `table`, and sorts `window_entries`, which have their index in it, by row.
    fn push_rows(&mut self, table: &RowTable, window_entries: &[(u32, u32)], all_totals: &mut Vec<RowTotals>) {
        // By index in the table, first the number of entries, and then the index for the next one.
        let mut entry_indexes = vec![0; table.count_entries()];
        window_entries.iter().for_each(|&(table_index, _)| entry_indexes[table_index as usize] += 1);
        let mut entry_count = self.entries.len() as u32;
        table.visit_entries(|table_index, totals| {
            let (key, row_index) = (table.get_key(table_index), all_totals.len() as u32);
            entry_count += std::mem::replace(&mut entry_indexes[table_index as usize], entry_count);
            self.long_row_indexes
                .extend((key.get_certain_interval().base_count() > MAX_SHORT_LENGTH).then_some(row_index));
            self.structural_row_indexes.extend(TypeSet::STRUCTURAL.contains(key.classify()).then_some(row_index));
            self.keys.push_key(key.span.start, BatchKey::Other(&key));
            self.entry_starts.push(entry_count);
            all_totals.push(totals);
        });
        self.entries.resize(entry_count as usize, 0);
        for &(table_index, entry) in window_entries {
            let entry_index = &mut entry_indexes[table_index as usize];
            self.entries[*entry_index as usize] = entry;
            *entry_index += 1;
        }
    }

    fn place_checkpoints(&mut self) {
        let (mut sums, row_count) = (vec![PartSums::default(); self.parts.len()], self.count_rows());
        let mut row_index = 0;
        loop {
            self.checkpoints.push(Checkpoint { row_index, sums: sums.clone() });
            if row_index == row_count {
                return;
            }
            let entry_index = self.entry_starts[row_index as usize] as usize + CHECKPOINT_PERIOD * sums.len();
            let next_index = self.entry_starts.partition_point(|&start| (start as usize) < entry_index) as u32;
            let row_indexes = row_index..next_index.clamp(row_index + 1, row_count);
            row_index = row_indexes.end;
            self.add_rows(row_indexes, &mut sums);
        }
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
        let indexes = self.entry_starts[row_indexes.start] as usize..self.entry_starts[row_indexes.end] as usize;
        for &offset in &self.entries[indexes] {
            let part_index = self.part_indexes[offset as usize / COUNTS_ALIGNMENT] as usize;
            visit_counts(
                &self.counts,
                offset as usize,
                #[inline(always)]
                |counts| visit(part_index, counts),
            )
            .expect("a batch has only valid counts");
        }
    }

    /// Adds the baselines of the parts for which `is_counted` is true to the `totals` of the ascending `row_indexes`.
    fn add_baselines(
        &self,
        row_indexes: impl Iterator<Item = usize>,
        is_counted: impl Fn(usize) -> bool,
        totals: &mut [RowTotals],
    ) -> Result<(), EvaluateError> {
        let counted_parts = self.parts.iter().enumerate().filter(|&(index, _)| is_counted(index));
        let mut cursors: Vec<_> = counted_parts.map(|(_, part)| BaselineCursor::new(part.baseline.clone())).collect();
        let keys = Vec::from_iter(row_indexes.map(|row_index| self.keys.get_key(row_index)));
        totals.iter_mut().zip(sum_baselines(&keys, &mut cursors)?).for_each(|(totals, counts)| totals.counts += counts);
        Ok(())
    }

    #[inline]
    fn decode_totals(&self, row_index: usize) -> RowTotals {
        let input = &mut &self.encoded_totals[self.totals_offsets[row_index] as usize..];
        let (site_count, counts) = read_varint_u32(input).zip(decode_counts(input)).expect("they were encoded here");
        RowTotals { counts, site_count }
    }

    /// Returns the totals of the selected rows over some parts. `is_counted` is by part.
    fn sum_parts(&self, selection: &RowSelection, is_counted: &[bool]) -> Vec<RowTotals> {
        let sum_entries = |row_index| {
            let (mut totals, mut last_site_index) = (RowTotals::default(), None);
            self.visit_entries(row_index, |part_index, counts| {
                if is_counted[part_index] {
                    let site_index = Some(self.parts[part_index].site_index);
                    totals.counts += counts.to_counts();
                    totals.site_count +=
                        u32::from(counts.exists() && std::mem::replace(&mut last_site_index, site_index) != site_index);
                }
            });
            totals
        };
        let mut totals = Vec::from_iter(selection.iter_indexes().map(sum_entries));
        self.add_baselines(selection.iter_indexes(), |index| is_counted[index], &mut totals)
            .expect("`new` has summed every row");
        totals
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
        if selection.iter_indexes().next().is_none() {
            return;
        }
        let partial_totals = is_counted.contains(&false).then(|| self.sum_parts(selection, is_counted));
        for (offset, row_index) in selection.iter_indexes().enumerate() {
            let totals = partial_totals.as_ref().map_or_else(|| self.decode_totals(row_index), |totals| totals[offset]);
            if totals.site_count > 0 {
                visit(&self.keys.get_key(row_index), &totals);
            }
        }
    }
}
