//! BGZF compression, for fixtures, indexes and generated files.

use std::cell::RefCell;
use std::io::{self, Write};

use libdeflater::{CompressionLvl, Compressor};

use super::{EOF_MARKER, MAX_DATA_SIZE, VirtualOffset};

const HEADER_SIZE: usize = 18;

/// Appends one block that holds `data` to `output`.
///
/// # Panics
/// If `data` exceeds [`MAX_DATA_SIZE`] or `level` is not in `0..=12`.
pub fn compress_block(data: &[u8], level: i32, output: &mut Vec<u8>) {
    thread_local! {
        static COMPRESSORS: RefCell<[Option<Compressor>; 13]> = RefCell::default();
    }
    assert!(data.len() <= MAX_DATA_SIZE, "a block cannot hold {} bytes", data.len());
    let compression_level = CompressionLvl::new(level).expect("level is in 0..=12");
    let block_start = output.len();
    output.extend_from_slice(&EOF_MARKER[..HEADER_SIZE]);
    COMPRESSORS.with_borrow_mut(|compressors| {
        let compressor = compressors[level as usize].get_or_insert_with(|| Compressor::new(compression_level));
        let payload_start = output.len();
        output.resize(payload_start + compressor.deflate_compress_bound(data.len()), 0);
        let size = compressor.deflate_compress(data, &mut output[payload_start..]).expect("the output fits the bound");
        output.truncate(payload_start + size);
    });
    output.extend_from_slice(&libdeflater::crc32(data).to_le_bytes());
    output.extend_from_slice(&(data.len() as u32).to_le_bytes());
    let size_field = u16::try_from(output.len() - block_start - 1).expect("MAX_DATA_SIZE bytes fit in a block");
    output[block_start + HEADER_SIZE - 2..][..2].copy_from_slice(&size_field.to_le_bytes());
}

/// Returns a whole BGZF file that holds `data`.
pub fn compress_all(data: &[u8], level: i32) -> Vec<u8> {
    let mut output = Vec::new();
    data.chunks(MAX_DATA_SIZE).for_each(|chunk| compress_block(chunk, level, &mut output));
    output.extend_from_slice(&EOF_MARKER);
    output
}

/// Writes a BGZF file and tracks virtual offsets.
pub struct BgzfWriter<W> {
    output: W,
    level: i32,
    block_size: usize,
    data: Vec<u8>,
    block: Vec<u8>,
    block_offset: u64,
}

impl<W: Write> BgzfWriter<W> {
    pub fn new(output: W, level: i32) -> Self {
        Self { output, level, block_size: MAX_DATA_SIZE, data: Vec::new(), block: Vec::new(), block_offset: 0 }
    }

    /// Sets the decoded size of full blocks. It must be called before the first write.
    pub fn with_block_size(self, block_size: usize) -> Self {
        Self { block_size: block_size.clamp(1, MAX_DATA_SIZE), ..self }
    }

    /// Returns the address of the next byte to be written.
    pub fn get_virtual_offset(&self) -> VirtualOffset {
        VirtualOffset::new(self.block_offset, self.data.len() as u16)
    }

    /// Ends the current block, unless it is empty.
    pub fn flush_block(&mut self) -> io::Result<()> {
        if self.data.is_empty() {
            return Ok(());
        }
        self.block.clear();
        compress_block(&self.data, self.level, &mut self.block);
        self.data.clear();
        self.block_offset += self.block.len() as u64;
        self.output.write_all(&self.block)
    }

    /// Ends the current block and writes an empty one, as the concatenation of two files does.
    pub fn write_empty_block(&mut self) -> io::Result<()> {
        self.flush_block()?;
        self.block_offset += EOF_MARKER.len() as u64;
        self.output.write_all(&EOF_MARKER)
    }

    /// Writes the last block and the EOF marker.
    pub fn finish(mut self) -> io::Result<W> {
        self.write_empty_block()?;
        self.output.flush()?;
        Ok(self.output)
    }
}

impl<W: Write> Write for BgzfWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = bytes.len().min(self.block_size - self.data.len());
        self.data.extend_from_slice(&bytes[..byte_count]);
        if self.data.len() == self.block_size {
            self.flush_block()?;
        }
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.flush_block()?;
        self.output.flush()
    }
}
