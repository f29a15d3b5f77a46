//! Decodes one large range in parallel: split at blocks, decode each piece, join the pieces in order.
//!
//! A piece decodes the records that lie wholly inside it. The record that crosses into it is decoded
//! by the assembler, from the previous piece's tail and this piece's head.

use bytes::Bytes;
use fedvar_protocol::file::RecordLayout;

use super::stream::DataStream;
use super::{DecodedRun, RecordDecoder, bcf, require_record_size, vcf, with_scratch};
use crate::bgzf::{Block, Blocks, MAX_BLOCK_SIZE, VirtualOffset, VirtualRange};
use crate::records::Records;
use crate::{FormatError, Result};

/// A piece ends at the block that reaches this decoded size, which bounds its head and its decoding time.
const MAX_PIECE_DATA_SIZE: usize = 32 << 20;

/// Consecutive whole blocks of a range.
#[derive(Clone)]
pub struct Piece {
    bytes: Bytes,
    range: VirtualRange,
    data_size: usize,
    is_first: bool,
    is_last: bool,
}

impl Piece {
    pub fn compressed_size(&self) -> usize {
        self.bytes.len()
    }

    fn open_stream<'a>(&'a self, buffer: &'a mut Vec<u8>) -> DataStream<'a> {
        DataStream::new(buffer, &self.bytes, self.range, Some(self.data_size))
    }
}

/// Cuts the bytes of a range into pieces as they arrive.
pub struct PieceSplitter {
    /// The part of the range that is in no piece yet.
    range: VirtualRange,
    /// The received start of the first block of `range`.
    partial_block: Bytes,
    is_first: bool,
    is_complete: bool,
}

impl PieceSplitter {
    pub fn new(range: VirtualRange) -> Self {
        Self { range, partial_block: Bytes::new(), is_first: true, is_complete: false }
    }

    /// Takes the next bytes, which start at the range's first block, and returns their whole blocks.
    pub fn push_bytes(&mut self, mut bytes: Bytes) -> Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        if !self.partial_block.is_empty() {
            // Only the block that crosses into `bytes` is copied. It becomes a piece of its own.
            let prefix = [&self.partial_block, &bytes[..bytes.len().min(MAX_BLOCK_SIZE)]].concat();
            let block = Block::parse(&prefix, self.range.start.block_offset())?;
            let size = block.map_or(prefix.len(), |block| block.compressed_size);
            bytes = bytes.slice(size - self.partial_block.len()..);
            self.split_blocks(Bytes::from(prefix).slice(..size), &mut pieces)?;
        }
        if self.partial_block.is_empty() {
            self.split_blocks(bytes, &mut pieces)?;
        } else if !bytes.is_empty() {
            return Err(FormatError::NotBgzf { block_offset: self.range.start.block_offset() });
        }
        Ok(pieces)
    }

    /// Appends the whole blocks of `bytes`, which starts with a block, and keeps the rest.
    fn split_blocks(&mut self, mut bytes: Bytes, pieces: &mut Vec<Piece>) -> Result<()> {
        while !self.is_complete {
            let VirtualRange { start, end } = self.range;
            let mut blocks = Blocks::new(&bytes, start.block_offset());
            let mut data_size = 0;
            self.is_complete = self.range.is_empty();
            while !self.is_complete && data_size < MAX_PIECE_DATA_SIZE {
                let Some(block) = blocks.next() else { break };
                data_size += self.range.select_data(&block?)?.len();
                self.is_complete = VirtualOffset::new(blocks.offset, 0) >= end;
            }
            let size = bytes.len() - blocks.remainder.len();
            if size == 0 && !self.is_complete {
                break;
            }
            self.range.start = VirtualOffset::new(blocks.offset, 0).min(end);
            let (range, is_first) = (VirtualRange::new(start, self.range.start), std::mem::take(&mut self.is_first));
            pieces.push(Piece { bytes: bytes.split_to(size), range, data_size, is_first, is_last: self.is_complete });
        }
        self.partial_block = if self.is_complete { Bytes::new() } else { Bytes::copy_from_slice(&bytes) };
        Ok(())
    }

    /// Drops an incomplete block, and returns the file offset of the next bytes, or `None` after the last piece.
    ///
    /// Reading from that offset avoids a copy of each read.
    pub fn discard_partial_block(&mut self) -> Option<u64> {
        self.partial_block.clear();
        (!self.is_complete).then_some(self.range.start.block_offset())
    }
}

/// A piece whose errors count only once the assembler has confirmed where its first record starts.
pub struct DecodedPiece {
    piece: Piece,
    /// The data before the first record start, or all of it if no record starts in the piece.
    head: Result<Vec<u8>>,
    run: Option<Result<DecodedRun>>,
}

impl RecordDecoder<'_> {
    /// Decodes `piece` independently of the other pieces of its range.
    pub fn decode_piece(&self, piece: Piece) -> DecodedPiece {
        let (head, run) = with_scratch(|scratch| {
            let mut stream = piece.open_stream(&mut scratch.buffer);
            let head_size = match self.layout {
                _ if piece.is_first => Ok(Some(0)),
                RecordLayout::Vcf => vcf::read_line(&mut stream),
                RecordLayout::Bcf { .. } => bcf::guess_record_start(&mut stream, self),
            };
            match head_size {
                Err(error) => (Err(error), None),
                Ok(None) => (stream.read_to_end(), None),
                Ok(Some(head_size)) => {
                    let head = stream.data()[..head_size].to_vec();
                    stream.consume(head_size);
                    (Ok(head), Some(self.decode_run(&mut stream, &mut scratch.genotypes, piece.is_last)))
                }
            }
        });
        DecodedPiece { piece, head, run }
    }
}

/// Joins the decoded pieces of one range.
#[derive(Default)]
pub struct RangeAssembler {
    records: Records,
    /// The data after the last decoded record.
    tail: Vec<u8>,
    /// The end of the last piece, which the next one must start at.
    end: Option<VirtualOffset>,
    is_complete: bool,
}

impl RangeAssembler {
    /// Adds the next piece of the range. It is ignored if the assembler is complete.
    pub fn push_piece(&mut self, decoder: &RecordDecoder<'_>, decoded: DecodedPiece) -> Result<()> {
        let DecodedPiece { piece, head, run } = decoded;
        if self.is_complete {
            return Ok(());
        }
        if self.end.map_or(!piece.is_first, |end| end != piece.range.start) {
            return Err(self.describe_missing_piece());
        }
        let (head, previous_tail_size) = (head?, self.tail.len());
        require_record_size(previous_tail_size + head.len())?;
        self.tail.extend(&head);
        let no_blocks = VirtualRange::new(piece.range.end, piece.range.end);
        let stream = DataStream::new(&mut self.tail, &[], no_blocks, Some(0));
        let crossing_run = run.is_some().then(|| decode_buffered_run(decoder, stream, false)).transpose()?;
        match crossing_run.zip(run) {
            None if !piece.is_last => {}
            Some((crossing_run, run)) if crossing_run.tail.is_empty() => {
                self.append_run(crossing_run)?;
                if !self.is_complete {
                    self.append_run(run?)?;
                }
            }
            // The range ends without another record start, or the guessed one is inside a record.
            _ => {
                self.tail.truncate(previous_tail_size);
                let run = decode_buffered_run(decoder, piece.open_stream(&mut self.tail), piece.is_last)?;
                self.append_run(run)?;
            }
        }
        self.end = Some(piece.range.end);
        self.is_complete |= piece.is_last;
        Ok(())
    }

    /// Returns whether the range was decoded to its end or to a record past the decoder's `last_position`.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Removes the records decoded so far, which bounds the memory of a long scan.
    pub fn take_records(&mut self) -> Records {
        let records = std::mem::take(&mut self.records);
        self.records.statistics.last_position = records.statistics.last_position;
        records
    }

    /// Returns the records that were not taken, or an error if the assembler is not complete.
    pub fn finish(self) -> Result<Records> {
        if self.is_complete { Ok(self.records) } else { Err(self.describe_missing_piece()) }
    }

    fn append_run(&mut self, run: DecodedRun) -> Result<()> {
        self.is_complete |= run.records.statistics.has_stopped_early;
        self.tail.clear();
        self.tail.extend(run.tail);
        self.records.append(run.records)
    }

    fn describe_missing_piece(&self) -> FormatError {
        FormatError::Truncated { block_offset: self.end.unwrap_or_default().block_offset() }
    }
}

/// Decodes the content of the stream's buffer, followed by its blocks.
fn decode_buffered_run(decoder: &RecordDecoder<'_>, stream: DataStream<'_>, is_range_end: bool) -> Result<DecodedRun> {
    with_scratch(|scratch| decoder.decode_run(&mut stream.with_buffered_prefix(), &mut scratch.genotypes, is_range_end))
}
