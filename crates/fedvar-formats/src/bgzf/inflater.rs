//! Chooses the decoder of each block, and verifies its output.

use std::cell::{Cell, RefCell};

use libdeflater::Decompressor;

use super::deflate::{MAX_BATCH_SIZE, MAX_PAYLOAD_SIZE, Tokenizer, expand_tokens};
use super::{Block, MAX_BLOCK_SIZE, PADDED_BLOCK_SIZE};
use crate::{FormatError, Result};

/// From this ratio of decoded to compressed size on, the [`Tokenizer`] is faster than libdeflate.
const MIN_LONG_MATCH_RATIO: usize = 24;
const _: () = assert!(MAX_BLOCK_SIZE / MIN_LONG_MATCH_RATIO <= MAX_PAYLOAD_SIZE);

thread_local! {
    static DECOMPRESSOR: RefCell<Decompressor> = RefCell::new(Decompressor::new());
    static IDLE_TOKENIZER: Cell<Option<Box<Tokenizer>>> = const { Cell::new(None) };
}

/// Decodes blocks of one file. Without AVX-512, it tokenizes the blocks that follow each one together with it.
#[derive(Default)]
pub struct Inflater {
    tokenizer: Option<Box<Tokenizer>>,
    /// The offsets of the blocks in the tokenizer's batch.
    block_offsets: Vec<u64>,
}

impl Inflater {
    /// Decodes `block` into the first `data_size` bytes of `output`, and verifies ISIZE and CRC32.
    ///
    /// The fastest decoder needs an `output` of [`PADDED_BLOCK_SIZE`] bytes, and can overwrite all of these.
    /// `next_blocks` are those that later calls will probably decode. They affect only the speed.
    pub fn inflate_block<'a>(
        &mut self,
        block: &Block<'a>,
        next_blocks: impl Iterator<Item = Block<'a>>,
        output: &mut [u8],
    ) -> Result<()> {
        let decoded_size = match output.first_chunk_mut().and_then(|output| inflate_with_vectors(block, output)) {
            Some(decoded_size) => decoded_size,
            None if has_long_matches(block) => {
                self.inflate_in_batch(block, next_blocks, &mut output[..block.data_size])
            }
            None => None,
        };
        if decoded_size == Some(block.data_size) && libdeflater::crc32(&output[..block.data_size]) == block.checksum {
            return Ok(());
        }
        inflate_with_libdeflate(block, output)
    }

    /// Returns the size of `output` if the payload fills it exactly.
    fn inflate_in_batch<'a>(
        &mut self,
        block: &Block<'a>,
        next_blocks: impl Iterator<Item = Block<'a>>,
        output: &mut [u8],
    ) -> Option<usize> {
        let tokenizer = self.tokenizer.get_or_insert_with(|| IDLE_TOKENIZER.take().unwrap_or_default());
        let index = self.block_offsets.iter().position(|&offset| offset == block.offset).unwrap_or_else(|| {
            let batch = [*block].into_iter().chain(next_blocks).take(MAX_BATCH_SIZE).filter(has_long_matches);
            let payloads: Vec<_>;
            (self.block_offsets, payloads) = batch.map(|block| (block.offset, block.payload)).unzip();
            tokenizer.tokenize_batch(&payloads);
            0
        });
        expand_tokens(tokenizer.get_tokens(index)?, output).map(|()| output.len())
    }
}

impl Drop for Inflater {
    fn drop(&mut self) {
        if self.tokenizer.is_some() {
            IDLE_TOKENIZER.set(self.tokenizer.take());
        }
    }
}

/// Returns `None` if the CPU lacks the instructions, and otherwise the decoded size unless the payload is rejected.
#[cfg(target_arch = "x86_64")]
fn inflate_with_vectors(block: &Block<'_>, output: &mut [u8; PADDED_BLOCK_SIZE]) -> Option<Option<usize>> {
    use super::deflate::VectorDecoder;
    thread_local! {
        static DECODER: RefCell<Option<Box<VectorDecoder>>> = RefCell::new(VectorDecoder::create_if_supported());
    }
    DECODER.with_borrow_mut(|decoder| Some(decoder.as_mut()?.inflate_payload(block.payload, output)))
}

#[cfg(not(target_arch = "x86_64"))]
fn inflate_with_vectors(_: &Block<'_>, _: &mut [u8; PADDED_BLOCK_SIZE]) -> Option<Option<usize>> {
    None
}

fn has_long_matches(block: &Block<'_>) -> bool {
    block.data_size >= MIN_LONG_MATCH_RATIO * block.payload.len()
}

/// Does what [`Inflater::inflate_block`] does, without its faster decoders.
pub fn inflate_with_libdeflate(block: &Block<'_>, output: &mut [u8]) -> Result<()> {
    let output = &mut output[..block.data_size];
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

    /// Flips each bit of one block's payload and CRC32, and decodes into outputs of `get_output_size(data_size)` bytes.
    fn check_bit_flips(get_output_size: fn(usize) -> usize) {
        let create_line =
            |index: usize| format!("{index}{}\t0/1{}\n", "\t0/0".repeat(index), "\t0/0".repeat(4000 - index));
        let data = (0..20).map(|index| create_line(index * index)).collect::<String>().into_bytes();
        let (file, mut output) = (compress_all(&data, 6), vec![0; PADDED_BLOCK_SIZE]);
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
                let output = &mut output[..get_output_size(block.data_size)];
                match inflater.inflate_block(block, blocks[index + 1..].iter().copied(), output) {
                    Ok(()) => assert!(output.starts_with(expected) && block.checksum == valid_blocks[index].checksum),
                    Err(error) => assert!(index == 1 && matches!(error, FormatError::CorruptBlock { .. }), "{error}"),
                }
            }
        }
    }

    #[test]
    fn bit_flip_in_a_batch_affects_only_its_block_and_never_the_data() {
        check_bit_flips(|data_size| data_size);
    }

    #[test]
    fn bit_flip_never_affects_the_data_of_a_padded_output() {
        check_bit_flips(|_| PADDED_BLOCK_SIZE);
    }

    #[test]
    fn incorrect_data_size_is_an_error_even_if_the_output_has_the_checksum() {
        let data = b"0/0:37,0:37:90\t".repeat(100);
        let (file, mut output) = (compress_all(&data, 6), vec![0; PADDED_BLOCK_SIZE]);
        let valid_block = Block::parse(&file, 0).unwrap().unwrap();
        let checksum = libdeflater::crc32(&data[..data.len() - 1]);
        let block = Block { data_size: data.len() - 1, checksum, ..valid_block };
        let outcome = Inflater::default().inflate_block(&block, std::iter::empty(), &mut output);
        assert!(matches!(outcome, Err(FormatError::CorruptBlock { .. })));
    }
}
