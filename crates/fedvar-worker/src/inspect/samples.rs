//! Reads a bounded number of records of one contig, and checks them against the index and the reference.

use fedvar_formats::bgzf::MAX_BLOCK_SIZE;
use fedvar_formats::{
    FormatError, IndexContig, PieceSplitter, RangeAssembler, RecordStatistics, Records, VirtualRange,
};
use fedvar_genome::interval::{Interval, MAX_POSITION};
use futures::future::try_join_all;

use super::assembly::check_assembly;
use super::offsets::{check_position, require_record};
use crate::error::{FileError, retry_corruption};
use crate::source::file::range_decoder::RangeDecoder;

/// In another assembly, the REF bases of this many records all match with a probability of 4e-6.
const MIN_RECORD_COUNT: u64 = 9;
/// The records that are read if one REF base differs. In another assembly, half match with a probability of 2e-5.
const DECISIVE_RECORD_COUNT: u64 = 64;
/// The sizes of a sample's consecutive reads. The last repeats.
const READ_SIZES: [u64; 4] = [MAX_BLOCK_SIZE as u64, 256 << 10, 512 << 10, 1 << 20];
/// The most bytes and ranges that are decoded to find the last span end.
const MAX_TAIL_SIZE: u64 = 1 << 20;
const MAX_TAIL_RANGE_COUNT: usize = 16;

pub(super) struct ContigSample {
    pub extent: Interval,
    pub statistics: RecordStatistics,
    /// A record shows that the file can need margins that only a scan can measure.
    pub needs_scan: bool,
}

/// Checks the records at the contig's first, middle and last offset.
pub(super) async fn sample_contig(decoder: RangeDecoder<'_>, contig: &IndexContig) -> Result<ContigSample, FileError> {
    let (points, VirtualRange { start, end }) = (decoder.index.get_split_points(contig.range), contig.range);
    let mut bounds: Vec<_> =
        [Some(&start), points.get(points.len() / 2), points.last(), Some(&end)].into_iter().flatten().collect();
    bounds.dedup();
    let ranges: Vec<_> = bounds.windows(2).map(|pair| VirtualRange::new(*pair[0], *pair[1])).collect();
    let has_sequence = decoder.spec.create_decoder().sequence.is_some();
    let mut statistics = sample_ranges(decoder, &ranges, if has_sequence { MIN_RECORD_COUNT } else { 1 }).await?;
    if statistics.mismatched_record_count > 0 && statistics.record_count < DECISIVE_RECORD_COUNT {
        statistics = sample_ranges(decoder, &ranges, DECISIVE_RECORD_COUNT).await?;
    }
    check_assembly(decoder, statistics)?;
    let needs_scan = |statistics: &RecordStatistics| statistics.has_scan_evidence || statistics.left_margin > 0;
    let extent = Interval::new(require_record(statistics.first_position)?, statistics.max_end);
    let mut sample = ContigSample { extent, statistics, needs_scan: needs_scan(&statistics) };
    // The index's own extent is as coarse as its outermost bin.
    let ranges = decoder.index.query_ranges(contig.number, &[Interval::new(statistics.last_position, MAX_POSITION)]);
    if ranges.len() > MAX_TAIL_RANGE_COUNT
        || ranges.iter().map(|range| range.block_distance()).sum::<u64>() > MAX_TAIL_SIZE
    {
        sample.extent.end = sample.extent.end.max(contig.extent.end);
        return Ok(sample);
    }
    for Records { statistics, .. } in try_join_all(ranges.into_iter().map(|range| decoder.decode_range(range))).await? {
        check_assembly(decoder, statistics)?;
        sample.extent.end = sample.extent.end.max(statistics.max_end);
        sample.needs_scan |= needs_scan(&statistics);
    }
    Ok(sample)
}

/// Checks the record at the contig's middle offset.
pub(super) async fn sample_middle_record(decoder: RangeDecoder<'_>, contig: &IndexContig) -> Result<(), FileError> {
    let points = decoder.index.get_split_points(contig.range);
    let start = *points.get(points.len() / 2).unwrap_or(&contig.range.start);
    sample_ranges(decoder, &[VirtualRange::new(start, contig.range.end)], 1).await.map(drop)
}

/// Reads about `record_count` records or more, in equal shares from the starts of the ascending, disjoint `ranges`.
async fn sample_ranges(
    decoder: RangeDecoder<'_>,
    ranges: &[VirtualRange],
    record_count: u64,
) -> Result<RecordStatistics, FileError> {
    let sample_share =
        |&range| retry_corruption(move || sample_range(decoder, range, record_count.div_ceil(ranges.len() as u64)));
    let mut total = Records::default();
    try_join_all(ranges.iter().map(sample_share)).await?.into_iter().try_for_each(|records| total.append(records))?;
    Ok(total.statistics)
}

/// Reads at least `record_count` records if `range` has them, and checks the first against the index.
async fn sample_range(decoder: RangeDecoder<'_>, range: VirtualRange, record_count: u64) -> Result<Records, FileError> {
    let byte_range = decoder.index.get_byte_range(range, decoder.object.version.size)?;
    let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
    let (mut records, mut start, mut read_count) = (Records::default(), byte_range.start, 0);
    while !assembler.is_complete() && records.statistics.record_count < record_count {
        if start == byte_range.end {
            return Err(FormatError::Truncated { block_offset: start }.into());
        }
        let end = byte_range.end.min(start + READ_SIZES[read_count.min(READ_SIZES.len() - 1)]);
        let pieces = splitter.push_bytes(decoder.access.read_range(decoder.object, start..end).await?)?;
        let spec = decoder.spec.clone();
        let decode_pieces = move || {
            let decoder = spec.create_decoder();
            pieces.into_iter().try_for_each(|piece| assembler.push_piece(&decoder, decoder.decode_piece(piece)))?;
            Ok(assembler)
        };
        assembler = decoder.access.run_job(decode_pieces).await?;
        records.append(assembler.take_records())?;
        (start, read_count) = (end, read_count + 1);
    }
    if let Some(position) = records.statistics.first_position {
        check_assembly(decoder, records.statistics)?;
        let next_point = *decoder.index.get_split_points(range).first().unwrap_or(&range.end);
        check_position(decoder, position, VirtualRange::new(range.start, next_point))?;
    }
    Ok(records)
}
