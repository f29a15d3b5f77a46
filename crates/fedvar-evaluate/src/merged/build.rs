//! Builds a merged block from new parts and from those that an earlier block has.
//!
//! The rows of kept parts are copied. Only the totals that a new or a removed part affects are summed again
//! (journal/hot-block-updates.md).

use std::cmp::Ordering;
use std::sync::Arc;

use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;
use fedvar_genome::varint::write_varint;

use super::region::{Checkpoint, PartSums};
use super::{COUNTS_ALIGNMENT, MAX_SHORT_LENGTH, MergedBlock, Part};
use crate::EvaluateError;
use crate::answer::RegionAnswer;
use crate::baseline_index::BaselineIndex;
use crate::key::RowKey;
use crate::row_batch::{BatchKey, RowCursor};
use crate::row_counts::encode_counts;
use crate::row_keys::RowKeys;
use crate::row_table::{ROW_TABLE_LENGTH, RowTable};

/// A checkpoint follows this many entries for each part, and so adds a byte to an entry.
const CHECKPOINT_PERIOD: usize = 16;

/// Where the rows of one dataset come from.
pub enum PartContent {
    /// Its answer to [`crate::Operation::Rows`] for all variants that overlap the block, without a filter.
    Answer(Box<RegionAnswer>),
    /// The part with this index in the earlier block. Such indexes ascend.
    Kept(usize),
}

pub struct PartRows {
    /// The parts of one site are consecutive.
    pub site_index: u32,
    pub content: PartContent,
}

/// The unread rows of a new part.
struct PartCursor {
    rows: RowCursor,
    /// A lower bound for that of the next row.
    position: u64,
    /// The offset of its counts in the block.
    counts_start: u32,
}

struct Builder<'a> {
    block: MergedBlock,
    earlier: &'a MergedBlock,
    /// By part of `earlier`, what the offsets of its counts change by, if it is kept.
    offset_changes: Vec<Option<u32>>,
    /// The indexes in `earlier` of the parts that are not kept, and those in `block` of the new ones.
    removed_parts: Vec<usize>,
    added_parts: Vec<usize>,
    /// The first row of `earlier` that is not copied.
    earlier_row_index: usize,
    /// By row of `block`, the row of `earlier` with the same totals.
    equal_rows: Vec<Option<u32>>,
}

impl MergedBlock {
    /// Returns a block without parts.
    pub fn new(interval: Interval) -> Self {
        Self {
            interval,
            parts: Vec::new(),
            baselines: BaselineIndex::new(interval),
            possible_part_indexes: Vec::new(),
            keys: RowKeys::default(),
            totals_offsets: vec![0],
            encoded_totals: Vec::new(),
            long_row_indexes: Vec::new(),
            structural_row_indexes: Vec::new(),
            entry_starts: vec![0],
            entries: Vec::new(),
            counts: Vec::new(),
            part_indexes: Vec::new(),
            checkpoints: vec![Checkpoint { row_index: 0, sums: Vec::new() }],
        }
    }

    /// Returns the block of the same interval that has `parts`. A variant keeps the attributes that removed parts gave it.
    ///
    /// Fails with [`EvaluateError::MissingBlock`] if a baseline lacks the position of a row.
    pub fn replace_parts(&self, parts: Vec<PartRows>) -> Result<Self, EvaluateError> {
        let mut builder = Builder {
            block: Self::new(self.interval),
            earlier: self,
            offset_changes: vec![None; self.parts.len()],
            removed_parts: Vec::new(),
            added_parts: Vec::new(),
            earlier_row_index: 0,
            equal_rows: Vec::new(),
        };
        let cursors = builder.add_parts(parts);
        builder.merge_rows(cursors);
        builder.encode_totals()?;
        let mut block = builder.block;
        block.place_checkpoints();
        block.keys.shrink_to_fit();
        block.encoded_totals.shrink_to_fit();
        block.entry_starts.shrink_to_fit();
        Ok(block)
    }

    fn place_checkpoints(&mut self) {
        let (mut sums, row_count) = (vec![PartSums::default(); self.parts.len()], self.count_rows());
        let mut row_index = 0;
        self.checkpoints.clear();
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

    /// Returns whether each of `part_indexes` is known to add no baseline to the small variant `key`.
    fn lacks_baselines(&self, part_indexes: &[usize], key: &RowKey<'_>) -> bool {
        let tiles = self.baselines.find_tiles(key.get_certain_interval().extend_right(1));
        let lacks_baseline =
            |&index| tiles.clone().and_then(|tiles| self.baselines.count_unlisted_people(index, tiles)) == Some(0);
        part_indexes.iter().all(lacks_baseline)
    }
}

impl Builder<'_> {
    /// Gives the block all of `parts` but their rows, and returns those of the new ones.
    fn add_parts(&mut self, parts: Vec<PartRows>) -> Vec<PartCursor> {
        let (block, earlier) = (&mut self.block, self.earlier);
        let measure_part = |part: &PartRows| match &part.content {
            PartContent::Answer(answer) => answer.rows.get_encoded_counts().len().next_multiple_of(COUNTS_ALIGNMENT),
            PartContent::Kept(index) => earlier.parts[*index].counts.len(),
        };
        block.counts.reserve_exact(parts.iter().map(measure_part).sum());
        let (mut cursors, mut kept_indexes, mut entry_count) = (Vec::new(), Vec::new(), 0);
        for (part_index, part_rows) in (0..).zip(parts) {
            let counts = block.counts.len()..block.counts.len() + measure_part(&part_rows);
            let (site_index, counts_start) = (part_rows.site_index, counts.start as u32);
            let part = match part_rows.content {
                PartContent::Answer(answer) => {
                    let RegionAnswer { rows, baseline, saturated_intervals, possible_intervals, .. } = *answer;
                    let (baseline, row_count) = (Arc::new(baseline), rows.count_rows());
                    block.counts.extend_from_slice(rows.get_encoded_counts());
                    cursors.push(PartCursor { rows: RowCursor::new(rows), position: 0, counts_start });
                    self.added_parts.push(part_index as usize);
                    kept_indexes.push(None);
                    Part { site_index, counts, row_count, baseline, saturated_intervals, possible_intervals }
                }
                PartContent::Kept(index) => {
                    let part = &earlier.parts[index];
                    block.counts.extend_from_slice(&earlier.counts[part.counts.clone()]);
                    self.offset_changes[index] = Some(counts_start.wrapping_sub(part.counts.start as u32));
                    kept_indexes.push(Some(index));
                    Part { site_index, counts, ..part.clone() }
                }
            };
            block.counts.resize(part.counts.end, 0);
            block.part_indexes.resize(part.counts.end / COUNTS_ALIGNMENT, part_index);
            block.possible_part_indexes.extend((!part.possible_intervals.is_empty()).then_some(part_index));
            entry_count += part.row_count;
            block.parts.push(part);
        }
        assert!(kept_indexes.iter().flatten().is_sorted_by(|left, right| left < right), "the kept parts ascend");
        self.removed_parts.extend((0..earlier.parts.len()).filter(|&index| self.offset_changes[index].is_none()));
        let baselines = Vec::from_iter(kept_indexes.into_iter().zip(block.parts.iter().map(|part| &*part.baseline)));
        block.baselines = earlier.baselines.replace_parts(&baselines);
        block.entries.reserve_exact(entry_count);
        cursors
    }

    fn merge_rows(&mut self, mut cursors: Vec<PartCursor>) {
        // Each of `table_rows` has the index of its variant in the table, and its entry.
        let (mut table, mut table_rows, mut entries) = (RowTable::default(), Vec::new(), Vec::new());
        while let Some(start) = cursors.iter().map(|cursor| cursor.position).min() {
            table.reset(start);
            table_rows.clear();
            cursors.retain_mut(|PartCursor { rows, position, counts_start }| {
                if *position >= start + ROW_TABLE_LENGTH {
                    return true;
                }
                rows.prefetch_rows();
                let next_position = table.find_entries(rows);
                table_rows.extend(table.get_last_rows().iter().map(|&(index, offset)| (index, *counts_start + offset)));
                next_position.map(|next_position| *position = next_position).is_some()
            });
            // By index in the table, first the start of its `entries`, and then their end.
            let (mut ends, mut entry_count) = (vec![0u32; table.count_entries()], 0);
            table_rows.iter().for_each(|&(index, _)| ends[index as usize] += 1);
            ends.iter_mut().for_each(|end| entry_count += std::mem::replace(end, entry_count));
            entries.resize(table_rows.len(), 0);
            for &(index, entry) in &table_rows {
                entries[ends[index as usize] as usize] = entry;
                ends[index as usize] += 1;
            }
            table.visit_entry_indexes(|index| {
                let start = index.checked_sub(1).map_or(0, |previous_index| ends[previous_index as usize]);
                self.push_new_row(table.get_key(index), &entries[start as usize..ends[index as usize] as usize]);
            });
        }
        while self.earlier_row_index < self.earlier.keys.count_keys() {
            self.copy_row();
        }
    }

    /// Appends the earlier rows before `key`, and its own with the `entries` of the new parts.
    fn push_new_row(&mut self, mut key: RowKey<'_>, entries: &[u32]) {
        let earlier_keys = &self.earlier.keys;
        while self.earlier_row_index < earlier_keys.count_keys() {
            let earlier_key = earlier_keys.get_key(self.earlier_row_index);
            match earlier_key.compare(&key) {
                Ordering::Less => self.copy_row(),
                Ordering::Equal => {
                    if self.copy_entries().0 > 0 {
                        key.attributes = earlier_key.attributes.merge(key.attributes);
                    }
                }
                Ordering::Greater => break,
            }
        }
        let start = self.block.entry_starts[self.equal_rows.len()] as usize;
        let has_kept_entries = self.block.entries.len() > start;
        self.block.entries.extend_from_slice(entries);
        if has_kept_entries {
            self.block.entries[start..].sort_unstable();
        }
        self.finish_row(&key, None);
    }

    /// Appends the next earlier row, if a kept part lists it.
    fn copy_row(&mut self) {
        let (earlier, row_index) = (self.earlier, self.earlier_row_index);
        let (key, (kept_count, removed_count)) = (earlier.keys.get_key(row_index), self.copy_entries());
        if kept_count > 0 {
            let has_equal_totals = removed_count == 0
                && TypeSet::SMALL.contains(key.classify())
                && earlier.lacks_baselines(&self.removed_parts, &key)
                && self.block.lacks_baselines(&self.added_parts, &key);
            self.finish_row(&key, has_equal_totals.then_some(row_index as u32));
        }
    }

    /// Passes the next earlier row, and appends its entries of kept parts. Returns their number and that of the others.
    fn copy_entries(&mut self) -> (usize, usize) {
        let (earlier, row_index, start) = (self.earlier, self.earlier_row_index, self.block.entries.len());
        let entries = earlier.get_entries(row_index..row_index + 1);
        let move_entry = |&entry: &u32| Some(entry.wrapping_add(self.offset_changes[earlier.get_part_index(entry)]?));
        self.block.entries.extend(entries.iter().filter_map(move_entry));
        self.earlier_row_index += 1;
        let kept_count = self.block.entries.len() - start;
        (kept_count, entries.len() - kept_count)
    }

    /// Ends a row after its entries.
    fn finish_row(&mut self, key: &RowKey<'_>, equal_row: Option<u32>) {
        let (block, row_index) = (&mut self.block, self.equal_rows.len() as u32);
        if let Some(bases) = key.find_bases() {
            block.keys.push_key(key.span.start, BatchKey::Snv(bases));
        } else {
            let is_long = key.get_certain_interval().base_count() > MAX_SHORT_LENGTH;
            block.long_row_indexes.extend(is_long.then_some(row_index));
            block.structural_row_indexes.extend(TypeSet::STRUCTURAL.contains(key.classify()).then_some(row_index));
            block.keys.push_key(key.span.start, BatchKey::Other(key));
        }
        block.entry_starts.push(block.entries.len() as u32);
        self.equal_rows.push(equal_row);
    }

    fn encode_totals(&mut self) -> Result<(), EvaluateError> {
        let (earlier, equal_rows) = (self.earlier, &self.equal_rows);
        let (mut offsets, mut output) = (Vec::with_capacity(equal_rows.len() + 1), Vec::new());
        let copy_totals = |end: usize, offsets: &mut Vec<u32>, output: &mut Vec<u8>| {
            for &row_index in equal_rows[offsets.len()..end].iter().flatten() {
                offsets.push(output.len() as u32);
                output.extend_from_slice(earlier.get_encoded_totals(row_index as usize));
            }
            offsets.push(output.len() as u32);
        };
        let changed_rows = (0..equal_rows.len()).filter(|&index| equal_rows[index].is_none());
        self.block.sum_parts(changed_rows, &vec![true; self.block.parts.len()], |row_index, _, totals| {
            copy_totals(row_index, &mut offsets, &mut output);
            write_varint(totals.site_count.into(), &mut output);
            encode_counts(totals.counts, &mut output);
        })?;
        copy_totals(equal_rows.len(), &mut offsets, &mut output);
        (self.block.totals_offsets, self.block.encoded_totals) = (offsets, output);
        Ok(())
    }
}
