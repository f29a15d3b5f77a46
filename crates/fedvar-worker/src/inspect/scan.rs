//! Reads every record of one contig, and checks that the index finds each over its whole span.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use fedvar_formats::{Records, VirtualRange};
use fedvar_genome::survey::ContigSurvey;
use futures::{StreamExt, TryStreamExt, stream};

use super::file::describe_missed_record;
use crate::error::{FileError, retry_corruption};
use crate::source::file::range_decoder::RangeDecoder;

/// Consecutive ranges of up to this many bytes in all are one read.
const MAX_PART_SIZE: u64 = 1 << 20;
const MAX_CONCURRENT_PART_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct ContigScan {
    pub survey: ContigSurvey,
    /// See [`fedvar_protocol::file::FileContig::left_margin`].
    pub left_margin: u64,
}

/// The bytes of consecutive small contigs, which would otherwise each read the blocks that they share.
pub(super) struct SharedBytes {
    pub offset: u64,
    pub bytes: Bytes,
}

/// Scans `range`, and adds the bytes that it has read to `read_size`. `shared_bytes` holds all of `range`.
pub(super) async fn scan_contig(
    decoder: RangeDecoder<'_>,
    range: VirtualRange,
    shared_bytes: Option<&SharedBytes>,
    read_size: &AtomicU64,
) -> Result<ContigScan, FileError> {
    let parts = stream::iter(group_ranges(decoder.index.split_range(range, 0)));
    let mut parts =
        parts.map(|ranges| scan_part(decoder, ranges, shared_bytes, read_size)).buffered(MAX_CONCURRENT_PART_COUNT);
    let (mut total, mut ordered_records) = (ContigScan::default(), Records::default());
    while let Some((scan, records)) = parts.try_next().await? {
        ordered_records.append(records)?;
        total.survey.merge(&scan.survey);
        total.left_margin = total.left_margin.max(scan.left_margin);
    }
    Ok(total)
}

/// Groups consecutive `ranges` into parts that are one read each.
pub(super) fn group_ranges(ranges: Vec<VirtualRange>) -> Vec<Vec<VirtualRange>> {
    let mut parts: Vec<Vec<VirtualRange>> = Vec::new();
    for range in ranges {
        match parts.last_mut() {
            Some(part) if VirtualRange::new(part[0].start, range.end).block_distance() <= MAX_PART_SIZE => {
                part.push(range)
            }
            _ => parts.push(vec![range]),
        }
    }
    parts
}

/// Decodes each of `ranges`, which together are `part`.
async fn decode_ranges(
    decoder: RangeDecoder<'_>,
    part: VirtualRange,
    ranges: &[VirtualRange],
    shared_bytes: Option<&SharedBytes>,
) -> Result<Vec<Records>, FileError> {
    let byte_range = decoder.index.get_byte_range(part, decoder.object.version.size)?;
    let decode_bytes = |bytes: Bytes| {
        let (spec, ranges) = (decoder.spec.clone(), ranges.to_vec());
        decoder.access.run_job(move || Ok(spec.create_decoder().decode_ranges(&ranges, &bytes)?))
    };
    // An error can come from damage in transit, so the part is then read by itself.
    if let Some(SharedBytes { offset, bytes }) = shared_bytes
        && let Ok(records) = decode_bytes(bytes.slice(bytes.len().min((byte_range.start - offset) as usize)..)).await
    {
        return Ok(records);
    }
    if ranges.len() == 1 {
        return Ok(vec![decoder.decode_range(part).await?]);
    }
    retry_corruption(|| async {
        decode_bytes(decoder.access.read_range(decoder.object, byte_range.clone()).await?).await
    })
    .await
}

/// Scans consecutive `ranges`, none of which the index divides. The returned records have only statistics.
async fn scan_part(
    decoder: RangeDecoder<'_>,
    ranges: Vec<VirtualRange>,
    shared_bytes: Option<&SharedBytes>,
    read_size: &AtomicU64,
) -> Result<(ContigScan, Records), FileError> {
    let part = VirtualRange::new(ranges[0].start, ranges[ranges.len() - 1].end);
    let decoded_ranges = decode_ranges(decoder, part, &ranges, shared_bytes).await?;
    let (mut scan, mut total) = (ContigScan::default(), Records::default());
    for (&range, mut records) in ranges.iter().zip(decoded_ranges) {
        let outlines = std::mem::take(&mut records.outlines);
        scan.survey.interval_links.extend(std::mem::take(&mut records.interval_links));
        total.append(records)?;
        scan.survey.add_records(&outlines);
        // The index has the positions on Y, whose own scan checks them.
        if decoder.spec.moved_region.is_none() {
            let spans = outlines.iter().map(|outline| outline.span);
            let left_margin = decoder.index.measure_left_margin(decoder.spec.contig_number, range, spans);
            scan.left_margin = scan.left_margin.max(left_margin.map_err(describe_missed_record)?);
        }
    }
    read_size.fetch_add(part.block_distance(), Relaxed);
    Ok((scan, total))
}
