//! Totals the rows of a short range of positions in a table that is indexed by position.
//!
//! Adding a row costs one table lookup, whatever the number of datasets (journal/row-merge.md).

use fedvar_genome::interval::Interval;

use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::row_batch::{BatchKey, RowCursor};
use crate::row_counts::{LaneSums, RowCounts};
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
    packed_counts: LaneSums,
}

pub struct RowTable {
    pub start: u64,
    /// By position minus `start`, the first entry.
    first_indexes: Box<[u32; ROW_TABLE_LENGTH as usize]>,
    /// One bit for each position with an entry.
    occupancy: [u64; ROW_TABLE_LENGTH as usize / 64],
    entries: Vec<Entry>,
    /// By entry.
    keys: RowKeys,
    /// The sums of the counts that are not packed.
    other_counts: Vec<VariantCounts>,
}

impl Default for RowTable {
    fn default() -> Self {
        let (entries, keys, other_counts) = Default::default();
        Self { start: 0, first_indexes: Box::new([NO_INDEX; _]), occupancy: [0; _], entries, keys, other_counts }
    }
}

impl RowTable {
    /// Consumes the rows of `cursor` up to the table's end. The datasets of one site must follow each other.
    pub fn add_rows(&mut self, cursor: &mut RowCursor, site_index: u32) -> AddedRows {
        self.add_and_visit_rows(cursor, site_index, |_, _| {})
    }

    /// Does [`Self::add_rows`], and visits the index of the entry and the counts of each variant that exists.
    pub fn add_and_visit_hits(
        &mut self,
        cursor: &mut RowCursor,
        site_index: u32,
        mut visit: impl FnMut(u32, VariantCounts),
    ) -> AddedRows {
        self.add_and_visit_rows(cursor, site_index, |entry_index, counts| {
            if counts.exists() {
                visit(entry_index, counts.to_counts());
            }
        })
    }

    /// Does [`Self::add_rows`], and visits the index of each row's entry and its counts.
    #[inline(always)]
    pub(crate) fn add_and_visit_rows(
        &mut self,
        cursor: &mut RowCursor,
        site_index: u32,
        mut visit: impl FnMut(u32, RowCounts<'_>),
    ) -> AddedRows {
        let mut added = AddedRows::default();
        added.next_position = cursor.visit_rows_before(
            self.start + ROW_TABLE_LENGTH,
            #[inline(always)]
            |position, key, counts| {
                let entry_index = self.find_or_insert_entry(position, key);
                let (entry, exists) = (&mut self.entries[entry_index as usize], counts.exists());
                entry.site_count += u32::from(exists & (entry.last_site_index != site_index));
                entry.last_site_index = if exists { site_index } else { entry.last_site_index };
                match counts {
                    RowCounts::Packed(word) => entry.packed_counts.add_word(word),
                    RowCounts::Other(counts) => self.add_other_counts(entry_index, counts),
                }
                added.row_count += 1;
                added.variant_count += u64::from(exists);
                visit(entry_index, counts);
            },
        );
        added
    }

    #[inline(never)]
    fn add_other_counts(&mut self, entry_index: u32, counts: &VariantCounts) {
        let other_index = &mut self.entries[entry_index as usize].other_index;
        match self.other_counts.get_mut(*other_index as usize) {
            Some(sum) => *sum += *counts,
            None => {
                *other_index = self.other_counts.len() as u32;
                self.other_counts.push(*counts);
            }
        }
    }

    #[inline(always)]
    fn find_or_insert_entry(&mut self, position: u64, key: BatchKey<'_>) -> u32 {
        let code = match key {
            BatchKey::Snv(bases) => bases.to_row_code(),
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
            packed_counts: LaneSums::default(),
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
        for_each_set_bit(&self.occupancy, |offset| {
            let mut index = self.first_indexes[offset as usize];
            while let Some(entry) = self.entries.get(index as usize) {
                let mut counts = entry.packed_counts.to_counts();
                if let Some(other_counts) = self.other_counts.get(entry.other_index as usize) {
                    counts += *other_counts;
                }
                visit(index, RowTotals { counts, site_count: entry.site_count });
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
        for_each_set_bit(&self.occupancy, |offset| self.first_indexes[offset as usize] = NO_INDEX);
        (self.start, self.occupancy) = (start, [0; _]);
        self.entries.clear();
        self.keys.clear();
        self.other_counts.clear();
    }
}
