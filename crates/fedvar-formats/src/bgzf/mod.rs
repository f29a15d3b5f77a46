//! BGZF: a series of gzip members of at most 64 KiB each (SAM specification, section 4.1).

mod deflate;
mod inflater;
mod offset;
mod writer;

pub use self::inflater::{Inflater, inflate_with_libdeflate};
pub use self::offset::{VirtualOffset, VirtualRange};
pub use self::writer::{BgzfWriter, compress_all, compress_block};
use crate::byte_reader::ByteReader;
use crate::{FormatError, Result};

/// The limit of both the compressed and the decoded size of a block.
pub const MAX_BLOCK_SIZE: usize = 1 << 16;

/// The size of a buffer in which any block can be decoded with vector instructions, which need scratch space.
pub const PADDED_BLOCK_SIZE: usize = MAX_BLOCK_SIZE + 2048;

/// The most data that a writer puts in a block, so that incompressible data fits.
pub const MAX_DATA_SIZE: usize = 0xff00;

/// The empty block that ends a file.
pub const EOF_MARKER: [u8; 28] =
    [0x1f, 0x8b, 8, 4, 0, 0, 0, 0, 0, 0xff, 6, 0, b'B', b'C', 2, 0, 27, 0, 3, 0, 0, 0, 0, 0, 0, 0, 0, 0];

const FIXED_HEADER_SIZE: usize = 12;
const TRAILER_SIZE: usize = 8;

/// One compressed block.
#[derive(Clone, Copy, Debug)]
pub struct Block<'a> {
    /// The offset of the block in the file.
    pub offset: u64,
    pub compressed_size: usize,
    /// The decoded size that the trailer declares.
    pub data_size: usize,
    payload: &'a [u8],
    checksum: u32,
}

impl<'a> Block<'a> {
    /// Frames the block that starts `bytes`, or returns `None` if `bytes` ends before it does.
    pub fn parse(bytes: &'a [u8], block_offset: u64) -> Result<Option<Self>> {
        let corrupt = |reason| FormatError::CorruptBlock { block_offset, reason };
        let mut reader = ByteReader(bytes);
        let extra_size = match reader.read_array::<FIXED_HEADER_SIZE>() {
            None => return Ok(None),
            Some([0x1f, 0x8b, 8, 4, .., low, high]) => usize::from(u16::from_le_bytes([low, high])),
            Some([0x1f, 0x8b, ..]) => return Err(FormatError::PlainGzip { block_offset }),
            Some(_) => return Err(FormatError::NotBgzf { block_offset }),
        };
        let Some(subfields) = reader.read_bytes(extra_size) else { return Ok(None) };
        let compressed_size = find_block_size(subfields).ok_or(FormatError::PlainGzip { block_offset })?;
        let payload_size = compressed_size
            .checked_sub(FIXED_HEADER_SIZE + extra_size + TRAILER_SIZE)
            .ok_or_else(|| corrupt("BSIZE is less than the header size"))?;
        let (Some(payload), Some(checksum), Some(data_size)) =
            (reader.read_bytes(payload_size), reader.read_u32(), reader.read_u32())
        else {
            return Ok(None);
        };
        if data_size as usize > MAX_BLOCK_SIZE {
            return Err(corrupt("ISIZE exceeds 65536"));
        }
        Ok(Some(Self { offset: block_offset, compressed_size, data_size: data_size as usize, payload, checksum }))
    }

    /// Appends the decoded block to `output`.
    pub fn append_data(&self, output: &mut Vec<u8>) -> Result<()> {
        let start = output.len();
        output.resize(start + self.data_size, 0);
        Inflater::default().inflate_block(self, std::iter::empty(), &mut output[start..])
    }

    pub fn end_offset(&self) -> u64 {
        self.offset + self.compressed_size as u64
    }
}

/// Returns the block size from the `BC` subfield, which other subfields can precede.
fn find_block_size(subfields: &[u8]) -> Option<usize> {
    let mut reader = ByteReader(subfields);
    loop {
        let (identifier, size) = (reader.read_array()?, reader.read_u16()?);
        if let (b"BC", &[low, high]) = (&identifier, reader.read_bytes(size.into())?) {
            return Some(usize::from(u16::from_le_bytes([low, high])) + 1);
        }
    }
}

/// Iterates over the whole blocks at the start of a byte slice. It ends after an error.
#[derive(Clone)]
pub struct Blocks<'a> {
    /// The bytes that are not yet framed.
    pub remainder: &'a [u8],
    /// The file offset of `remainder`.
    pub offset: u64,
}

impl<'a> Blocks<'a> {
    pub fn new(bytes: &'a [u8], offset: u64) -> Self {
        Self { remainder: bytes, offset }
    }

    /// Returns an error if the iteration stopped inside a block.
    fn require_end(&self) -> Result<()> {
        if self.remainder.is_empty() { Ok(()) } else { Err(FormatError::Truncated { block_offset: self.offset }) }
    }
}

impl<'a> Iterator for Blocks<'a> {
    type Item = Result<Block<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        let block = Block::parse(self.remainder, self.offset).transpose()?;
        let size = block.as_ref().map_or(self.remainder.len(), |block| block.compressed_size);
        self.remainder = &self.remainder[size..];
        self.offset += size as u64;
        Some(block)
    }
}

/// Decodes a whole BGZF file of at most `max_size` decoded bytes.
pub fn decompress_all(bytes: &[u8], max_size: usize) -> Result<Vec<u8>> {
    let mut blocks = Blocks::new(bytes, 0);
    let size: usize = blocks.by_ref().map(|block| Ok(block?.data_size)).sum::<Result<_>>()?;
    blocks.require_end()?;
    if size > max_size {
        return Err(FormatError::LimitExceeded { subject: "the decoded size in bytes", limit: max_size as u64 });
    }
    let mut data = Vec::with_capacity(size);
    Blocks::new(bytes, 0).try_for_each(|block| block?.append_data(&mut data))?;
    Ok(data)
}

/// Returns whether only line terminators and empty blocks follow `offset`.
///
/// `bytes` extends from `offset.block_offset()` to the end of the file.
pub fn has_no_data_after(bytes: &[u8], offset: VirtualOffset) -> Result<bool> {
    has_no_data_in(bytes, VirtualRange::new(offset, VirtualOffset::new(offset.block_offset() + bytes.len() as u64, 0)))
}

/// Returns whether `range` holds only line terminators. `bytes` starts at its first block.
pub(crate) fn has_no_data_in(bytes: &[u8], range: VirtualRange) -> Result<bool> {
    let mut blocks = Blocks::new(bytes, range.start.block_offset());
    let mut data = Vec::new();
    while VirtualOffset::new(blocks.offset, 0) < range.end {
        let block = blocks.next().ok_or(FormatError::Truncated { block_offset: blocks.offset })??;
        data.clear();
        block.append_data(&mut data)?;
        if data[range.select_data(&block)?].iter().any(|byte| !matches!(byte, b'\n' | b'\r')) {
            return Ok(false);
        }
    }
    Ok(true)
}
