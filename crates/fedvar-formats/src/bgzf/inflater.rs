//! Chooses the decoder of each block, and verifies its output.

use std::cell::{Cell, RefCell};

use libdeflater::Decompressor;

use super::deflate::{MAX_BATCH_SIZE, MAX_PAYLOAD_SIZE, Tokenizer, expand_tokens};
use super::{Block, MAX_BLOCK_SIZE};
use crate::{FormatError, Result};

/// From this ratio of decoded to compressed size on, [`super::deflate`] is faster than libdeflate.
const MIN_LONG_MATCH_RATIO: usize = 24;
const _: () = assert!(MAX_BLOCK_SIZE / MIN_LONG_MATCH_RATIO <= MAX_PAYLOAD_SIZE);

thread_local! {
    static DECOMPRESSOR: RefCell<Decompressor> = RefCell::new(Decompressor::new());
    static IDLE_TOKENIZER: Cell<Option<Box<Tokenizer>>> = const { Cell::new(None) };
}

/// Decodes blocks of one file, and tokenizes the blocks that follow each one together with it.
#[derive(Default)]
pub struct Inflater {
    tokenizer: Option<Box<Tokenizer>>,
    /// The offsets of the blocks in the tokenizer's batch.
    block_offsets: Vec<u64>,
}

impl Inflater {
    /// Decodes `block` into `output`, which has `data_size` bytes, and verifies ISIZE and CRC32.
    ///
    /// `next_blocks` are those that later calls will probably decode. They affect only the speed.
    pub fn inflate_block<'a>(
        &mut self,
        block: &Block<'a>,
        next_blocks: impl Iterator<Item = Block<'a>>,
        output: &mut [u8],
    ) -> Result<()> {
        if !has_long_matches(block) {
            return inflate_with_libdeflate(block, output);
        }
        let tokenizer = self.tokenizer.get_or_insert_with(|| IDLE_TOKENIZER.take().unwrap_or_default());
        let index = self.block_offsets.iter().position(|&offset| offset == block.offset).unwrap_or_else(|| {
            let batch = [*block].into_iter().chain(next_blocks).take(MAX_BATCH_SIZE).filter(has_long_matches);
            let payloads: Vec<_>;
            (self.block_offsets, payloads) = batch.map(|block| (block.offset, block.payload)).unzip();
            tokenizer.tokenize_batch(&payloads);
            0
        });
        match tokenizer.get_tokens(index).and_then(|tokens| expand_tokens(tokens, output)) {
            Some(()) if libdeflater::crc32(output) == block.checksum => Ok(()),
            _ => inflate_with_libdeflate(block, output),
        }
    }
}

impl Drop for Inflater {
    fn drop(&mut self) {
        if self.tokenizer.is_some() {
            IDLE_TOKENIZER.set(self.tokenizer.take());
        }
    }
}

fn has_long_matches(block: &Block<'_>) -> bool {
    block.data_size >= MIN_LONG_MATCH_RATIO * block.payload.len()
}

/// Does what [`Inflater::inflate_block`] does, without its faster decoder for highly compressed blocks.
pub fn inflate_with_libdeflate(block: &Block<'_>, output: &mut [u8]) -> Result<()> {
    let reason = match DECOMPRESSOR.with_borrow_mut(|inflater| inflater.deflate_decompress(block.payload, output)) {
        Err(_) => "the deflate data is invalid",
        Ok(size) if size != block.data_size => "the decoded size differs from ISIZE",
        Ok(_) if libdeflater::crc32(output) != block.checksum => "the CRC32 does not match",
        Ok(_) => return Ok(()),
    };
    Err(FormatError::CorruptBlock { block_offset: block.offset, reason })
}
