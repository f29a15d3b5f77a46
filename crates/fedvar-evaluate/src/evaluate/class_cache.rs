//! Finds the counts of an earlier row of a batch that has the same encoded classes.
//!
//! Most variants of a dataset are rare, so few strings of classes make up most rows (journal/row-batches.md).

use fedvar_genome::variant_type::TypeSet;

use crate::coverage::ContigCoverage;

/// Longer classes are those of common variants, and hardly repeat.
const MAX_CLASSES_SIZE: usize = size_of::<ClassKey>() - size_of::<u8>() - size_of::<TypeSet>();
const SLOT_BIT_COUNT: u32 = 9;

/// By the size of the classes, the bits of a key that they fill.
const KEY_MASKS: [u128; MAX_CLASSES_SIZE + 1] = {
    let (mut masks, mut size) = ([0; MAX_CLASSES_SIZE + 1], 0);
    while size < masks.len() {
        masks[size] = (1 << (8 * size)) - 1;
        size += 1;
    }
    masks
};

/// The classes of a row, one more than their size, and the types of its variant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ClassKey(u128);

impl ClassKey {
    pub fn new(classes: &[u8], types: TypeSet) -> Option<Self> {
        KEY_MASKS.get(classes.len())?;
        let bits = classes.iter().rev().fold(0, |bits, &byte| bits << 8 | u128::from(byte));
        Self::from_prefix(&bits.to_le_bytes(), classes.len(), types)
    }

    /// Does [`Self::new`] for the first `size` bytes of `input` without a loop, unless `input` is shorter than a key.
    #[inline(always)]
    pub fn from_prefix(input: &[u8], size: usize, types: TypeSet) -> Option<Self> {
        let classes = u128::from_le_bytes(*input.first_chunk()?) & KEY_MASKS.get(size)?;
        Some(Self(classes | (u128::from(types.to_bits()) << 8 | (size as u128 + 1)) << (8 * MAX_CLASSES_SIZE)))
    }

    #[inline(always)]
    fn compute_slot(self) -> usize {
        let hash = (self.0 as u64 ^ (self.0 >> u64::BITS) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash >> (u64::BITS - SLOT_BIT_COUNT)) as usize
    }
}

/// A direct-mapped cache of the offsets of counts in one [`crate::RowBatch`].
pub(super) struct ClassCache {
    keys: [ClassKey; 1 << SLOT_BIT_COUNT],
    offsets: [u32; 1 << SLOT_BIT_COUNT],
    /// The variants that end up to here have the coverage with which the counts were computed.
    pub last_position: u64,
    /// See [`ContigCoverage::compute_membership`].
    membership: Option<u64>,
}

impl ClassCache {
    pub fn new() -> Self {
        Self { keys: [ClassKey(0); _], offsets: [0; _], last_position: 0, membership: None }
    }

    /// Moves on to the variants from `position` up to the next edge of `coverage`. The targets of an exome are covered
    /// alike, and so keep the entries.
    #[cold]
    pub fn start_run(&mut self, coverage: &ContigCoverage, position: u64) {
        let membership = coverage.compute_membership(position);
        if membership.is_none() || membership != self.membership {
            self.keys.fill(ClassKey(0));
        }
        (self.last_position, self.membership) = (coverage.find_next_edge(position), membership);
    }

    #[inline(always)]
    pub fn get_offset(&self, key: ClassKey) -> Option<usize> {
        (self.keys[key.compute_slot()] == key).then(|| self.offsets[key.compute_slot()] as usize)
    }

    #[inline(always)]
    pub fn insert_offset(&mut self, key: ClassKey, offset: usize) {
        (self.keys[key.compute_slot()], self.offsets[key.compute_slot()]) = (key, offset as u32);
    }
}
