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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bgzf::{Blocks, MAX_DATA_SIZE, compress_all};

    #[test]
    fn bit_flip_in_a_batch_affects_only_its_block_and_never_the_data() {
        let create_line =
            |index: usize| format!("{index}{}\t0/1{}\n", "\t0/0".repeat(index), "\t0/0".repeat(4000 - index));
        let data = (0..20).map(|index| create_line(index * index)).collect::<String>().into_bytes();
        let (file, mut output) = (compress_all(&data, 6), vec![0; MAX_BLOCK_SIZE]);
        let valid_blocks: Vec<_> = Blocks::new(&file, 0).map(Result::unwrap).take(5).collect();
        assert!(valid_blocks.iter().all(has_long_matches));
        let payload_size = valid_blocks[1].payload.len();
        for bit_index in 0..8 * (payload_size + 4) {
            let mut bytes = [valid_blocks[1].payload, &valid_blocks[1].checksum.to_le_bytes()].concat();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let (mut blocks, mut inflater) = (valid_blocks.clone(), Inflater::default());
            let (payload, checksum) = bytes.split_last_chunk().unwrap();
            (blocks[1].payload, blocks[1].checksum) = (payload, u32::from_le_bytes(*checksum));
            for (index, (block, expected)) in blocks.iter().zip(data.chunks(MAX_DATA_SIZE)).enumerate() {
                let output = &mut output[..block.data_size];
                match inflater.inflate_block(block, blocks[index + 1..].iter().copied(), output) {
                    Ok(()) => assert!(output == expected && block.checksum == valid_blocks[index].checksum),
                    Err(error) => assert!(index == 1 && matches!(error, FormatError::CorruptBlock { .. }), "{error}"),
                }
            }
        }
    }
}
