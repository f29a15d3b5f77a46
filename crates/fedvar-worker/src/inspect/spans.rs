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
    if statistics.left_margin <= contig.left_margin {
        return Ok(());
    }
    // Queries allow for an end that the index holds one base short. The window in which a variant starts does not.
    let end_check = statistics.underindexed_span.map(|span| (span, contig.left_margin + 1));
    let start_check = statistics.unindexed_start.map(|start| (start.span, contig.left_margin));
    for (span, left_margin) in end_check.into_iter().chain(start_check) {
        check_span(decoder, contig, span, left_margin).await?;
    }
    Ok(())
}

/// Fails unless a query from `left_margin` bases before the end of `span` finds the record at its start.
async fn check_span(
    decoder: RangeDecoder<'_>,
    contig: &FileContig,
    span: Interval,
    left_margin: u64,
) -> Result<(), FileError> {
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
        "its index does not find the record at position {} of contig {:?} up to position {}, so queries can miss \
         records; register its dataset again with full_scan, or with a summary",
        span.start, contig.name, span.end
    )))
}
