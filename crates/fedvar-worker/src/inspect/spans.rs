//! Checks, during a query, the spans of a file that registration only sampled.

use std::sync::Arc;

use fedvar_core::file::FileContig;
use fedvar_core::interval::Interval;
use fedvar_formats::RecordStatistics;

use crate::error::FileError;
use crate::range_decoder::{DecodeSpec, RangeDecoder};

/// Fails if the index hides the end of a record among `statistics`. It can then hide earlier records from this query.
///
/// Only a record whose span some indexers store too short costs a read.
pub(crate) async fn check_indexed_spans(
    decoder: RangeDecoder<'_>,
    contig: &FileContig,
    statistics: &RecordStatistics,
) -> Result<(), FileError> {
    let Some(span) = statistics.underindexed_span.filter(|_| statistics.left_margin > contig.left_margin) else {
        return Ok(());
    };
    // Queries allow for an index that holds an SVLEN span one base short.
    let left_margin = contig.left_margin + u64::from(statistics.has_scan_evidence);
    let query = Interval::new(span.end, span.end).extend_left(left_margin);
    let spec =
        &Arc::new(DecodeSpec { intervals: Vec::new(), last_position: span.start, ..DecodeSpec::clone(decoder.spec) });
    for range in decoder.index.query_ranges(contig.index_number, &[query]) {
        let found = Box::pin(RangeDecoder { spec, ..decoder }.decode_range(range)).await?.statistics;
        if found.last_position == span.start && found.max_end >= span.end && span.end <= contig.extent.end {
            return Ok(());
        }
        if found.has_stopped_early {
            break;
        }
    }
    Err(FileError::Invalid(format!(
        "its index does not find the record at position {} of contig {:?} up to its end at {}, so queries can miss \
         records; register its dataset again with full_scan, or with a summary",
        span.start, contig.name, span.end
    )))
}
