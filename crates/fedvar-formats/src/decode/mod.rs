//! Decodes the records of a virtual range, on one thread or in independent pieces.

mod bcf;
mod calls;
mod collector;
mod columns;
mod fields;
mod number_search;
mod outline;
mod pieces;
mod possible_intervals;
mod possible_rows;
mod quality;
mod stream;
mod vcf;
mod vcf_samples;
mod vectors;

use std::cell::RefCell;

use bytes::Bytes;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_protocol::Digest;
use fedvar_protocol::file::RecordLayout;

use self::collector::RecordCollector;
pub use self::pieces::{DecodedPiece, Piece, PieceSplitter, RangeAssembler};
use self::stream::{DataStream, SharedBlock};
use crate::bgzf::VirtualRange;
use crate::genotypes::Genotypes;
use crate::records::Records;
use crate::{FormatError, Result};

/// A record of 75,000 samples with five FORMAT fields has 2 MB, and 1 GB with PL for 100 alleles.
const MAX_RECORD_SIZE: usize = 512 << 20;

/// A thread keeps a buffer of up to this size between calls.
const MAX_RETAINED_BUFFER_SIZE: usize = 8 << 20;

fn require_record_size(size: usize) -> Result<()> {
    if size <= MAX_RECORD_SIZE {
        return Ok(());
    }
    Err(FormatError::LimitExceeded { subject: "the size of one record in bytes", limit: MAX_RECORD_SIZE as u64 })
}

/// What to decode from the records of one contig of one file.
#[derive(Clone, Copy)]
pub struct RecordDecoder<'a> {
    pub layout: &'a RecordLayout,
    pub sample_count: u32,
    /// If set, a `#CHROM` line among the records is an error unless its sample names have this hash.
    pub sample_digest: Option<&'a Digest>,
    /// If false, every record is read as sites-only.
    pub has_people: bool,
    /// The variants belong to any contig but X, Y and MT.
    pub is_autosome: bool,
    /// Only the records that overlap this region of Y are decoded. All positions are then those on X.
    pub moved_region: Option<PseudoautosomalRegion>,
    /// The spelling in the file. A record on another contig is an error.
    pub contig_name: &'a str,
    /// The contig's number in BCF records.
    pub contig_number: u32,
    pub sequence: Option<&'a dyn ContigSequence>,
    /// Sorted and disjoint. An allele is kept if its normalized span overlaps one of them, and the
    /// genotypes of a record are scanned only if one of its alleles is kept.
    pub intervals: &'a [Interval],
    /// Decoding stops at the first record with a greater POS.
    pub last_position: u64,
    /// Keeps the called spans of every record that overlaps `intervals`, reference blocks included.
    pub keeps_spans: bool,
    /// Lists [`Records::outlines`].
    pub measures_spans: bool,
    /// Also finds the calls of low quality that carry no ALT, as [`fedvar_evaluate::CallFilter::HighQuality`] needs.
    pub judges_reference_calls: bool,
}

/// The result of decoding data that starts with a record.
struct DecodedRun {
    records: Records,
    /// The start of a record that continues past the data.
    tail: Vec<u8>,
}

#[derive(Default)]
struct Scratch {
    buffer: Vec<u8>,
    genotypes: Genotypes,
}

fn with_scratch<T>(decode: impl FnOnce(&mut Scratch) -> T) -> T {
    thread_local! {
        static SCRATCH: RefCell<Scratch> = RefCell::default();
    }
    SCRATCH.with_borrow_mut(|scratch| {
        let output = decode(scratch);
        if scratch.buffer.len() > MAX_RETAINED_BUFFER_SIZE {
            *scratch = Scratch::default();
        }
        output
    })
}

/// Decodes each of the consecutive `ranges` with its decoder, and inflates a block that several of them share only
/// once. `bytes` starts at the first block of the first range.
pub fn decode_consecutive_ranges<'a>(
    ranges: impl Iterator<Item = (&'a RecordDecoder<'a>, VirtualRange)>,
    bytes: &[u8],
) -> Result<Vec<Records>> {
    let (mut shared_block, mut first_offset) = (SharedBlock::default(), None);
    let decode_range = |(decoder, range): (&RecordDecoder<'_>, VirtualRange)| {
        let start = range.start.block_offset() - *first_offset.get_or_insert(range.start.block_offset());
        let bytes = bytes.get(start as usize..).unwrap_or_default();
        with_scratch(|scratch| {
            let stream = DataStream::new(&mut scratch.buffer, bytes, range, None);
            let mut stream = stream.with_shared_block(&mut shared_block);
            Ok(decoder.decode_run(&mut stream, &mut scratch.genotypes, true)?.records)
        })
    };
    ranges.map(decode_range).collect()
}

impl<'a> RecordDecoder<'a> {
    /// Returns a decoder that keeps every allele and no span, without a reference.
    pub fn new(layout: &'a RecordLayout, sample_count: u32, contig_name: &'a str, contig_number: u32) -> Self {
        Self {
            layout,
            sample_count,
            sample_digest: None,
            has_people: true,
            is_autosome: ContigKey::new(contig_name).is_autosome(),
            moved_region: None,
            contig_name,
            contig_number,
            sequence: None,
            intervals: &[Interval::WHOLE_CONTIG],
            last_position: MAX_POSITION,
            keeps_spans: false,
            measures_spans: false,
            judges_reference_calls: false,
        }
    }

    /// Decodes `range` on this thread. `bytes` starts at its first block and can extend past its last.
    pub fn decode_range(&self, range: VirtualRange, bytes: Bytes) -> Result<Records> {
        with_scratch(|scratch| {
            let mut stream = DataStream::new(&mut scratch.buffer, &bytes, range, None);
            Ok(self.decode_run(&mut stream, &mut scratch.genotypes, true)?.records)
        })
    }

    /// Calls [`decode_consecutive_ranges`] with this decoder for each of `ranges`.
    pub fn decode_ranges(&self, ranges: &[VirtualRange], bytes: &[u8]) -> Result<Vec<Records>> {
        decode_consecutive_ranges(ranges.iter().map(|&range| (self, range)), bytes)
    }

    /// Decodes the whole records of `stream`. If `is_range_end`, a partial record is an error.
    fn decode_run(
        &self,
        stream: &mut DataStream<'_>,
        genotypes: &mut Genotypes,
        is_range_end: bool,
    ) -> Result<DecodedRun> {
        let mut collector = RecordCollector::new(self, genotypes);
        match self.layout {
            RecordLayout::Vcf => vcf::decode_lines(stream, &mut collector, is_range_end)?,
            RecordLayout::Bcf { .. } => bcf::decode_records(stream, &mut collector)?,
        }
        let records = collector.finish();
        let tail = if records.statistics.has_stopped_early { Vec::new() } else { stream.read_to_end()? };
        if is_range_end && !tail.is_empty() {
            return Err(stream.describe_partial_record());
        }
        Ok(DecodedRun { records, tail })
    }
}
