//! Totals the rows of a short range of positions in a table that is indexed by position.
//!
//! Adding a row costs one table lookup, whatever the number of datasets (journal/row-merge.md).

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::{Variant, VariantAttributes};

use crate::key::RowKey;
use crate::sample_set::for_each_set_bit;

/// The entries of a table stay in the L2 cache even with a variant at every other position.
pub const ROW_TABLE_LENGTH: u64 = 4096;
const NO_ENTRY: u32 = u32::MAX;

struct Entry<T> {
    /// The next entry at the same position, in ascending order.
    next_index: u32,
    /// See [`RowKey::compute_code`].
    code: u64,
    totals: T,
    variant: Variant,
    /// Those of the first row. All rows of a small variant have the same.
    attributes: VariantAttributes,
}

pub struct RowTable<T> {
    pub start: u64,
    /// By position minus `start`, the first entry.
    first_indexes: Vec<u32>,
    /// One bit for each position with an entry.
    occupancy: [u64; ROW_TABLE_LENGTH as usize / 64],
    entries: Vec<Entry<T>>,
}

impl<T> Default for RowTable<T> {
    fn default() -> Self {
        let first_indexes = vec![NO_ENTRY; ROW_TABLE_LENGTH as usize];
        Self { start: 0, first_indexes, occupancy: [0; _], entries: Vec::new() }
    }
}

impl<T: Default> RowTable<T> {
    /// Returns the totals of the variant of `row`, whose position is in the table.
    #[inline]
    pub fn find_totals(&mut self, row: &RowKey) -> &mut T {
        let (code, mut index) = (row.compute_code(), self.first_indexes[(row.span.start - self.start) as usize]);
        while let Some(entry) = self.entries.get(index as usize).filter(|entry| entry.code != code) {
            index = entry.next_index;
        }
        if code == 0 || index == NO_ENTRY {
            index = self.find_or_insert_entry(*row, code);
        }
        &mut self.entries[index as usize].totals
    }

    #[inline(never)]
    fn find_or_insert_entry(&mut self, row: RowKey, code: u64) -> u32 {
        let offset = (row.span.start - self.start) as usize;
        let (mut previous_index, mut next_index) = (None, self.first_indexes[offset]);
        while let Some(Entry { variant, next_index: later_index, .. }) = self.entries.get(next_index as usize) {
            match RowKey::new(variant, row.attributes).sort_key().cmp(&row.sort_key()) {
                std::cmp::Ordering::Less => (previous_index, next_index) = (Some(next_index), *later_index),
                std::cmp::Ordering::Equal => return next_index,
                std::cmp::Ordering::Greater => break,
            }
        }
        let index = self.entries.len() as u32;
        self.entries.push(Entry {
            next_index,
            code,
            totals: T::default(),
            variant: row.to_variant(),
            attributes: row.attributes,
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

    /// Visits the entries in row order, and empties the table.
    pub fn drain_entries(&mut self, mut visit: impl FnMut(&Variant, VariantAttributes, &mut T)) {
        for_each_set_bit(&self.occupancy, |offset| {
            let mut index = std::mem::replace(&mut self.first_indexes[offset as usize], NO_ENTRY);
            while let Some(entry) = self.entries.get_mut(index as usize) {
                visit(&entry.variant, entry.attributes, &mut entry.totals);
                index = entry.next_index;
            }
        });
        self.occupancy.fill(0);
        self.entries.clear();
    }
}
