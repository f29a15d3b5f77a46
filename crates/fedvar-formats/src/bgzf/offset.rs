//! Addresses of decoded bytes in a BGZF file.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Block;
use crate::{FormatError, Result};

/// The file offset of a block in the high 48 bits, and an offset in its decoded data in the low 16.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VirtualOffset(pub u64);

impl VirtualOffset {
    pub const fn new(block_offset: u64, data_offset: u16) -> Self {
        Self(block_offset << 16 | data_offset as u64)
    }

    pub const fn block_offset(self) -> u64 {
        self.0 >> 16
    }

    pub const fn data_offset(self) -> u16 {
        self.0 as u16
    }

    /// Returns the address of byte `data_offset` of `block`. Its end is the start of the next block.
    pub fn from_block(block: &Block<'_>, data_offset: usize) -> Self {
        if data_offset < block.data_size {
            Self::new(block.offset, data_offset as u16)
        } else {
            Self::new(block.end_offset(), 0)
        }
    }
}

impl fmt::Display for VirtualOffset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.block_offset(), self.data_offset())
    }
}

/// A half-open range of decoded bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VirtualRange {
    pub start: VirtualOffset,
    pub end: VirtualOffset,
}

impl VirtualRange {
    pub const fn new(start: VirtualOffset, end: VirtualOffset) -> Self {
        Self { start, end }
    }

    pub fn is_empty(self) -> bool {
        self.start >= self.end
    }

    /// Returns the distance between the first and the last block, which excludes the last block's size.
    pub fn block_distance(self) -> u64 {
        self.end.block_offset().saturating_sub(self.start.block_offset())
    }

    /// Returns the decoded bytes of `block` that are in the range. `block` starts before `self.end`.
    pub(crate) fn select_data(self, block: &Block<'_>) -> Result<Range<usize>> {
        // Damage to the block's own sizes would otherwise be blamed on the index, and not be read again.
        let describe_mismatch = |offset, reason| {
            block.append_data(&mut Vec::new()).err().unwrap_or(FormatError::IndexMismatch { offset, reason })
        };
        let resolve_bound = |offset: VirtualOffset, default: usize| match usize::from(offset.data_offset()) {
            _ if offset.block_offset() != block.offset => Ok(default),
            data_offset if data_offset <= block.data_size => Ok(data_offset),
            _ => Err(describe_mismatch(offset, "the offset exceeds the size of its block")),
        };
        if (block.offset + 1..block.end_offset()).contains(&self.end.block_offset()) {
            return Err(describe_mismatch(self.end, "no block starts at the offset"));
        }
        let start = resolve_bound(self.start, 0)?;
        Ok(start..resolve_bound(self.end, block.data_size)?.max(start))
    }
}
