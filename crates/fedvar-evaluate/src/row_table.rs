//! Totals the rows of a short range of positions in a table that is indexed by position.
//!
//! Adding a row costs one table lookup, whatever the number of datasets (journal/row-merge.md).

use fedvar_genome::interval::Interval;

use crate::counts::VariantCounts;
use crate::key::{Bases, RowKey};
use crate::row_batch::{BatchKey, RowCursor, VALIDITY_INVARIANT};
use crate::row_counts::{CountLanes, RowCounts, visit_counts};
use crate::row_keys::RowKeys;
use crate::sample_set::for_each_set_bit;

/// The entries of a table stay in the L2 cache even with a variant at every position.
pub const ROW_TABLE_LENGTH: u64 = 4096;
const NO_INDEX: u32 = u32::MAX;

/// The counts of one variant over several datasets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowTotals {
    pub counts: VariantCounts,
    /// The sites where the variant exists.
    pub site_count: u32,
}

/// What [`RowTable::add_rows`] has taken from a cursor.
#[derive(Clone, Copy, Default)]
pub struct AddedRows {
    pub row_count: usize,
    /// The rows whose variant exists.
    pub variant_count: u64,
    /// That of the cursor's next row.
    pub next_position: Option<u64>,
}

/// One variant, in one cache line.
#[repr(align(64))]
struct Entry {
    /// See [`RowKey::compute_code`].
    code: u64,
    /// The next entry at the same position, in ascending order.
    next_index: u32,
    /// An index into [`RowTable::other_counts`].
    other_index: u32,
    site_count: u32,
    last_site_index: u32,
    packed_counts: CountLanes,
}

impl Entry {
    #[inline(never)]
    fn add_other_counts(&mut self, counts: &VariantCounts, sums: &mut Vec<VariantCounts>) {
        match sums.get_mut(self.other_index as usize) {
            Some(sum) => *sum += *counts,
            None => {
                self.other_index = sums.len() as u32;
                sums.push(*counts);
            }
        }
    }
}

pub struct RowTable {
    pub start: u64,
    /// By position minus `start`, the first entry.
    first_indexes: Vec<u32>,
    /// By position minus `start` and by ALT, a result of [`encode_snv_slot`] for the last SNV that was found, or 0.
    snv_slots: Vec<[u32; 4]>,
    /// One bit for each position with an entry.
    occupancy: [u64; ROW_TABLE_LENGTH as usize / 64],
    entries: Vec<Entry>,
    /// By entry.
    keys: RowKeys,
    /// The sums of the counts that are not packed.
    other_counts: Vec<VariantCounts>,
    /// See [`Self::get_last_rows`].
    last_rows: Vec<(u32, u32)>,
}

/// A slot has the index of an entry above this many bits.
const SLOT_SHIFT: u32 = 3;

/// The low bits have REF, which can differ between datasets without a reference, and a bit that is always set.
#[inline(always)]
fn encode_snv_slot(entry_index: u32, bases: Bases) -> u32 {
    entry_index << SLOT_SHIFT | 4 | u32::from(bases.to_code() & 3)
}

impl Default for RowTable {
    fn default() -> Self {
        let (entries, keys, other_counts, last_rows) = Default::default();
        let (first_indexes, snv_slots) =
            (vec![NO_INDEX; ROW_TABLE_LENGTH as usize], vec![[0; _]; ROW_TABLE_LENGTH as usize]);
        Self { start: 0, first_indexes, snv_slots, occupancy: [0; _], entries, keys, other_counts, last_rows }
    }
}

impl RowTable {
    /// Consumes the rows of `cursor` up to the table's end. The datasets of one site must follow each other.
    pub fn add_rows(&mut self, cursor: &mut RowCursor, site_index: u32) -> AddedRows {
        // The second loop has no unpredictable branch, so its cache misses overlap.
        let next_position = self.find_entries(cursor);
        let variant_count = self.add_counts(cursor.get_encoded_counts(), site_index);
        AddedRows { row_count: self.last_rows.len(), variant_count, next_position }
    }

    /// Visits the index of the entry and the counts of each variant that exists, among the last rows that were added.
    /// They are from `cursor`.
    pub fn visit_last_hits(&self, cursor: &RowCursor, mut visit: impl FnMut(u32, VariantCounts)) {
        for &(entry_index, offset) in &self.last_rows {
            let counts = visit_counts(cursor.get_encoded_counts(), offset as usize, |counts| counts.to_counts());
            counts.into_iter().filter(VariantCounts::exists).for_each(|counts| visit(entry_index, counts));
        }
    }

    /// Returns, for each of the last rows that were added, the index of its entry and the offset of its counts.
    pub(crate) fn get_last_rows(&self) -> &[(u32, u32)] {
        &self.last_rows
    }

    /// Does [`Self::add_rows`] without the counts, and returns the position of the cursor's next row.
    #[inline(never)]
    pub(crate) fn find_entries(&mut self, cursor: &mut RowCursor) -> Option<u64> {
        let mut rows = std::mem::take(&mut self.last_rows);
        rows.clear();
        let next_position = cursor.visit_rows_before(
            self.start + ROW_TABLE_LENGTH,
            #[inline(always)]
            |position, key, counts_offset| rows.push((self.find_or_insert_entry(position, key), counts_offset as u32)),
        );
        self.last_rows = rows;
        next_position
    }

    /// Returns the number of rows whose variant exists.
    #[inline(never)]
    fn add_counts(&mut self, encoded_counts: &[u8], site_index: u32) -> u64 {
        let (entries, other_counts, mut variant_count) = (&mut self.entries[..], &mut self.other_counts, 0);
        for &(entry_index, offset) in &self.last_rows {
            let entry = &mut entries[entry_index as usize];
            let exists = visit_counts(
                encoded_counts,
                offset as usize,
                #[inline(always)]
                |counts| {
                    match counts {
                        RowCounts::Packed(lanes) => entry.packed_counts += lanes,
                        RowCounts::Other(counts) => entry.add_other_counts(counts, other_counts),
                    }
                    counts.exists()
                },
            )
            .expect(VALIDITY_INVARIANT);
            entry.site_count += u32::from(exists & (entry.last_site_index != site_index));
            entry.last_site_index = if exists { site_index } else { entry.last_site_index };
            variant_count += u64::from(exists);
        }
        variant_count
    }

    #[inline(always)]
    fn find_or_insert_entry(&mut self, position: u64, key: BatchKey<'_>) -> u32 {
        let code = match key {
            BatchKey::Snv(bases) => {
                let (offset, alternate) = ((position - self.start) as usize, usize::from(bases.to_code() >> 2 & 3));
                let slot = self.snv_slots[offset][alternate];
                if slot == encode_snv_slot(slot >> SLOT_SHIFT, bases) {
                    return slot >> SLOT_SHIFT;
                }
                let index = self.search_sorted_entries(position, key, bases.to_row_code());
                self.snv_slots[offset][alternate] = encode_snv_slot(index, bases);
                return index;
            }
            BatchKey::Other(key) if key.has_info() => 0,
            BatchKey::Other(key) => key.compute_code(),
        };
        let mut index = self.first_indexes[(position - self.start) as usize];
        while let Some(entry) = self.entries.get(index as usize).filter(|entry| entry.code != code) {
            index = entry.next_index;
        }
        if code == 0 || index == NO_INDEX { self.search_sorted_entries(position, key, code) } else { index }
    }

    #[inline(never)]
    fn search_sorted_entries(&mut self, position: u64, key: BatchKey<'_>, code: u64) -> u32 {
        let offset = (position - self.start) as usize;
        let (mut previous_index, mut next_index) = (None, self.first_indexes[offset]);
        while let Some(entry) = self.entries.get(next_index as usize) {
            let key = key.to_row_key(position);
            match self.keys.get_key(next_index as usize).compare(&key) {
                std::cmp::Ordering::Less => (previous_index, next_index) = (Some(next_index), entry.next_index),
                std::cmp::Ordering::Equal => {
                    self.keys.merge_attributes(next_index as usize, key.attributes);
                    return next_index;
                }
                std::cmp::Ordering::Greater => break,
            }
        }
        let index = self.entries.len() as u32;
        self.keys.push_key(position, key);
        self.entries.push(Entry {
            code,
            next_index,
            other_index: NO_INDEX,
            site_count: 0,
            last_site_index: NO_INDEX,
            packed_counts: CountLanes::default(),
        });
        match previous_index {
            Some(previous_index) => self.entries[previous_index as usize].next_index = index,
            None => self.first_indexes[offset] = index,
        }
        self.occupancy[offset / 64] |= 1 << (offset % 64);
        index
    }

    /// Returns an interval with the position of every entry, if there is one.
    pub fn get_positions(&self) -> Option<Interval> {
        let last_index = self.occupancy.iter().rposition(|&word| word != 0)?;
        Some(Interval::new(
            self.start,
            self.start + 64 * last_index as u64 + u64::from(self.occupancy[last_index].ilog2()),
        ))
    }

    /// Visits the index and the totals of each entry, in row order.
    #[inline]
    pub fn visit_entries(&self, mut visit: impl FnMut(u32, RowTotals)) {
        self.visit_entry_indexes(|index| {
            let entry = &self.entries[index as usize];
            let mut counts = entry.packed_counts.to_counts();
            if let Some(other_counts) = self.other_counts.get(entry.other_index as usize) {
                counts += *other_counts;
            }
            visit(index, RowTotals { counts, site_count: entry.site_count });
        });
    }

    #[inline(always)]
    pub(crate) fn visit_entry_indexes(&self, mut visit: impl FnMut(u32)) {
        for_each_set_bit(&self.occupancy, |offset| {
            let mut index = self.first_indexes[offset as usize];
            while let Some(entry) = self.entries.get(index as usize) {
                visit(index);
                index = entry.next_index;
            }
        });
    }

    #[inline(always)]
    pub fn get_key(&self, entry_index: u32) -> RowKey<'_> {
        self.keys.get_key(entry_index as usize)
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    /// Removes every entry, and moves the table to `start`.
    pub fn reset(&mut self, start: u64) {
        for_each_set_bit(&self.occupancy, |offset| {
            (self.first_indexes[offset as usize], self.snv_slots[offset as usize]) = (NO_INDEX, [0; _]);
        });
        (self.start, self.occupancy) = (start, [0; _]);
        self.entries.clear();
        self.keys.clear();
        self.other_counts.clear();
    }
}
