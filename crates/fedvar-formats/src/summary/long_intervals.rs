//! The page with one contig's long possible intervals.

use fedvar_evaluate::LongInterval;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::varint::{read_byte_string, read_varint, write_byte_string, write_varint};
use fedvar_protocol::codec;

use super::head::describe_invalid_summary;
use crate::Result;

pub(super) fn encode_long_intervals(entries: &[LongInterval]) -> Vec<u8> {
    let mut page = Vec::new();
    for entry in entries {
        write_varint(entry.possible.interval.start, &mut page);
        write_varint(entry.possible.interval.end, &mut page);
        write_byte_string(&codec::encode(entry), &mut page);
    }
    page
}

/// Returns the entries of `page` that overlap the sorted, disjoint `intervals`.
pub fn find_long_intervals(mut page: &[u8], intervals: &[Interval]) -> Result<Vec<LongInterval>> {
    let mut entries = Vec::new();
    while !page.is_empty() {
        let fields = read_varint(&mut page).zip(read_varint(&mut page)).zip(read_byte_string(&mut page));
        let ((start, end), entry) =
            fields.ok_or_else(|| describe_invalid_summary("its long intervals are truncated"))?;
        if overlaps_any(intervals, Interval::new(start, end)) {
            entries.push(codec::decode(entry).map_err(describe_invalid_summary)?);
        }
    }
    Ok(entries)
}
