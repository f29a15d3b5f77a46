//! Checks the offsets of an index against decoded records.

use fedvar_formats::VirtualRange;
use fedvar_genome::interval::Interval;

use super::file::describe_mismatch;
use crate::error::FileError;
use crate::source::file::range_decoder::RangeDecoder;

/// The most bytes without a record that can lie between two contigs.
const MAX_GAP_SIZE: u64 = 1 << 20;

pub(super) fn require_record(position: Option<u64>) -> Result<u64, FileError> {
    position.ok_or_else(|| describe_mismatch("no record starts at one of its offsets"))
}

/// Requires that no record lies between two consecutive contigs, or in both.
pub(super) async fn check_gap(
    decoder: RangeDecoder<'_>,
    range: VirtualRange,
    next_range: VirtualRange,
) -> Result<(), FileError> {
    let gap = VirtualRange::new(range.end.min(next_range.start), range.end.max(next_range.start));
    if gap.is_empty()
        || (gap.block_distance() <= MAX_GAP_SIZE && decoder.decode_range(gap).await?.statistics.record_count == 0)
    {
        return Ok(());
    }
    Err(describe_mismatch("its contigs do not follow each other"))
}

/// Requires that a query of `position` reads a part of `range`.
pub(super) fn check_position(decoder: RangeDecoder<'_>, position: u64, range: VirtualRange) -> Result<(), FileError> {
    let query = Interval::new(position.saturating_sub(1), position);
    let ranges = decoder.index.query_ranges(decoder.spec.contig_number, &[query]);
    if ranges.iter().any(|found| found.start < range.end && range.start < found.end) {
        return Ok(());
    }
    Err(describe_mismatch(&format!("it does not find the record at position {position}")))
}
