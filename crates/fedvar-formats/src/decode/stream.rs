//! The decoded bytes of a virtual range, inflated on demand into a sliding buffer.

use std::ops::Range;

use super::require_record_size;
use crate::bgzf::{Block, Blocks, Inflater, PADDED_BLOCK_SIZE, VirtualOffset, VirtualRange};
use crate::{FormatError, Result};

/// The unconsumed data moves to the start of the buffer after this many bytes, which fit in the L2 cache.
const MAX_CONSUMED_SIZE: usize = 192 << 10;

/// The last block of which a range held only a part.
#[derive(Default)]
pub(super) struct SharedBlock {
    offset: Option<u64>,
    data: Vec<u8>,
}

pub(super) struct DataStream<'a> {
    /// `buffer[start..end]` is decoded and not yet consumed.
    buffer: &'a mut Vec<u8>,
    start: usize,
    end: usize,
    blocks: Blocks<'a>,
    inflater: Inflater,
    shared_block: Option<&'a mut SharedBlock>,
    range: VirtualRange,
    /// The size of the range's data in `blocks`, if known.
    unread_size: Option<usize>,
    /// The last block read has data after the range, so the range does not end the file.
    pub ends_inside_block: bool,
}

impl<'a> DataStream<'a> {
    /// `bytes` starts at the first block of `range`, whose decoded size is `data_size` if known.
    pub fn new(buffer: &'a mut Vec<u8>, bytes: &'a [u8], range: VirtualRange, data_size: Option<usize>) -> Self {
        let blocks = Blocks::new(bytes, range.start.block_offset());
        Self {
            buffer,
            start: 0,
            end: 0,
            blocks,
            inflater: Inflater::default(),
            shared_block: None,
            range,
            unread_size: data_size,
            ends_inside_block: false,
        }
    }

    pub fn with_shared_block(self, shared_block: &'a mut SharedBlock) -> Self {
        Self { shared_block: Some(shared_block), ..self }
    }

    /// Treats the whole content of the buffer as decoded data that precedes the range.
    pub fn with_buffered_prefix(self) -> Self {
        Self { end: self.buffer.len(), ..self }
    }

    #[inline]
    pub fn data(&self) -> &[u8] {
        &self.buffer[self.start..self.end]
    }

    /// Discards the first `size` bytes of [`Self::data`].
    pub fn consume(&mut self, size: usize) {
        self.start += size;
    }

    /// Returns false if the stream is known to end before `size` bytes.
    pub fn can_hold(&self, size: usize) -> bool {
        self.unread_size.is_none_or(|unread_size| size <= self.data().len() + unread_size)
    }

    /// Appends one block to [`Self::data`], or returns false at the end of the range.
    #[inline(never)]
    pub fn read_block(&mut self) -> Result<bool> {
        let Some((block, selection)) = self.frame_block()? else { return Ok(false) };
        self.inflate_block(&block, selection).map(|()| true)
    }

    /// Reads blocks until [`Self::data`] has `size` bytes, or returns false at the end of the range.
    #[inline]
    pub fn read_until(&mut self, size: usize) -> Result<bool> {
        while self.data().len() < size {
            if !self.read_block()? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the next `size` bytes, which belong to the current record, without consuming them.
    #[inline]
    pub fn peek(&mut self, size: usize) -> Result<&[u8]> {
        if self.read_until(size)? { Ok(&self.data()[..size]) } else { Err(self.describe_partial_record()) }
    }

    /// Discards `size` bytes of the current record. Each block is inflated, because only that verifies its size.
    #[inline]
    pub fn skip(&mut self, size: usize) -> Result<()> {
        let size = if size > self.data().len() { self.skip_blocks(size)? } else { size };
        self.consume(size);
        Ok(())
    }

    /// Discards a prefix of `size` bytes, and returns the size of the rest, which is in [`Self::data`].
    fn skip_blocks(&mut self, mut size: usize) -> Result<usize> {
        while size > self.data().len() {
            size -= self.data().len();
            self.start = self.end;
            if !self.read_block()? {
                return Err(self.describe_partial_record());
            }
        }
        Ok(size)
    }

    pub fn read_to_end(&mut self) -> Result<Vec<u8>> {
        while self.read_block()? {}
        Ok(self.data().to_vec())
    }

    pub fn describe_partial_record(&self) -> FormatError {
        FormatError::IndexMismatch { offset: self.range.end, reason: "the offset is inside a record" }
    }

    /// Returns the next block of the range, and the part of its data that is in the range.
    fn frame_block(&mut self) -> Result<Option<(Block<'a>, Range<usize>)>> {
        let block_offset = self.blocks.offset;
        if self.range.is_empty() || VirtualOffset::new(block_offset, 0) >= self.range.end {
            return Ok(None);
        }
        let block = self.blocks.next().ok_or(FormatError::Truncated { block_offset })??;
        let selection = self.range.select_data(&block)?;
        self.unread_size = self.unread_size.map(|size| size - selection.len());
        self.ends_inside_block = selection.end < block.data_size;
        Ok(Some((block, selection)))
    }

    fn inflate_block(&mut self, block: &Block<'a>, selection: Range<usize>) -> Result<()> {
        let size = self.data().len();
        require_record_size(size)?;
        if size == 0 || self.start >= MAX_CONSUMED_SIZE {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, size);
        }
        let target = self.end..self.end + PADDED_BLOCK_SIZE;
        if self.buffer.len() < target.end {
            self.buffer.resize(target.end, 0);
        }
        // Only the first block of a range has an unselected prefix, and no data precedes that block.
        (self.start, self.end) = (self.start + selection.start, self.end + selection.end);
        if let Some(shared_block) = self.shared_block.as_mut().filter(|_| selection.len() < block.data_size) {
            if shared_block.offset.replace(block.offset) != Some(block.offset) {
                shared_block.data.clear();
                block.append_data(&mut shared_block.data)?;
            }
            self.buffer[target][selection.clone()].copy_from_slice(&shared_block.data[selection]);
            return Ok(());
        }
        let is_in_range = |block: &Block<'_>| VirtualOffset::new(block.offset, 0) < self.range.end;
        let next_blocks = self.blocks.clone().map_while(Result::ok).take_while(is_in_range);
        self.inflater.inflate_block(block, next_blocks, &mut self.buffer[target])
    }
}
