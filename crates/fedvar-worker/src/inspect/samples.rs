//! Reads a bounded number of records of one contig whose index is trusted, to find an index or an assembly that
//! is not the file's.

use fedvar_formats::bgzf::MAX_BLOCK_SIZE;
use fedvar_formats::{FormatError, IndexContig, PieceSplitter, RangeAssembler, Records, VirtualRange};
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::survey::ContigSurvey;
use futures::future::try_join_all;

use super::file::{describe_missed_record, require_record};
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

/// Surveys the records at the contig's first, middle and last offset, and estimates the contig's extent.
pub(super) async fn sample_contig(
    decoder: RangeDecoder<'_>,
    contig: &IndexContig,
) -> Result<(ContigSurvey, Interval), FileError> {
    let (points, VirtualRange { start, end }) = (decoder.index.get_split_points(contig.range), contig.range);
    let mut bounds: Vec<_> =
        [Some(&start), points.get(points.len() / 2), points.last(), Some(&end)].into_iter().flatten().collect();
    bounds.dedup();
    let ranges: Vec<_> = bounds.windows(2).map(|pair| VirtualRange::new(*pair[0], *pair[1])).collect();
    let has_sequence = decoder.spec.create_decoder().sequence.is_some();
    let mut survey = sample_ranges(decoder, &ranges, if has_sequence { MIN_RECORD_COUNT } else { 1 }).await?;
    if survey.comparison.mismatched_count > 0 && survey.comparison.compared_count < DECISIVE_RECORD_COUNT {
        survey = sample_ranges(decoder, &ranges, DECISIVE_RECORD_COUNT).await?;
    }
    let mut extent = require_record(survey.get_extent())?;
    // The index's own extent is as coarse as its outermost bin.
    let last_position = require_record(survey.distribution.as_ref())?.positions.end;
    let ranges = decoder.index.query_ranges(contig.number, &[Interval::new(last_position, MAX_POSITION)]);
    if ranges.len() > MAX_TAIL_RANGE_COUNT
        || ranges.iter().map(|range| range.block_distance()).sum::<u64>() > MAX_TAIL_SIZE
    {
        extent.end = extent.end.max(contig.extent.end);
        return Ok((survey, extent));
    }
    for records in try_join_all(ranges.into_iter().map(|range| decoder.decode_range(range))).await? {
        extent.end = extent.end.max(records.statistics.max_end);
    }
    Ok((survey, extent))
}

/// Reads about `record_count` records or more, in equal shares from the starts of the ascending, disjoint `ranges`.
async fn sample_ranges(
    decoder: RangeDecoder<'_>,
    ranges: &[VirtualRange],
    record_count: u64,
) -> Result<ContigSurvey, FileError> {
    let sample_share =
        |&range| retry_corruption(move || sample_range(decoder, range, record_count.div_ceil(ranges.len() as u64)));
    let mut total = Records::default();
    try_join_all(ranges.iter().map(sample_share)).await?.into_iter().try_for_each(|records| total.append(records))?;
    let mut survey = ContigSurvey::default();
    survey.add_records(&total.outlines);
    Ok(survey)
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
    let first_span = records.statistics.first_position.map(|position| Interval::new(position, position));
    if let Err(position) = decoder.index.measure_left_margin(decoder.spec.contig_number, range, first_span.into_iter())
    {
        return Err(describe_missed_record(position));
    }
    Ok(records)
}
