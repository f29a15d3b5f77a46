//! Checks, during a query, the spans of a file that registration only sampled.

use std::sync::Arc;

use fedvar_formats::RecordStatistics;
use fedvar_genome::interval::Interval;
use fedvar_protocol::file::FileContig;

use crate::error::FileError;
use crate::source::file::range_decoder::{DecodeSpec, RangeDecoder};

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
    // The shard in which such a variant starts can lack its record. One read cannot show that for all of them.
    if let Some(start) = statistics.unindexed_start.filter(|start| start.is_in_later_window(decoder.index)) {
        return Err(describe_hidden_span(contig, start.span));
    }
    let Some(span) = statistics.underindexed_span else { return Ok(()) };
    let query = Interval::new(span.end, span.end).extend_left(1 + contig.left_margin);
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
    Err(describe_hidden_span(contig, span))
}

fn describe_hidden_span(contig: &FileContig, span: Interval) -> FileError {
    FileError::Invalid(format!(
        "its index may not find the record at position {} of contig {:?} up to position {}, so queries can miss \
         records; register its dataset again with full_scan, or with a summary",
        span.start, contig.name, span.end
    ))
}
