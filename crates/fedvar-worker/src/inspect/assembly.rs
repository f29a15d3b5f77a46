//! Rejects a file whose REF bases belong to another assembly.

use fedvar_core::file::PinnedObject;
use fedvar_formats::RecordStatistics;
use fedvar_formats::summary::SummaryContig;

use crate::error::{FileError, retry_corruption};
use crate::range_decoder::RangeDecoder;

/// The fewest records from which a file can be rejected for its assembly.
const MIN_COMPARED_RECORD_COUNT: u64 = 8;

/// Requires that at least half of the REF bases match the reference. In another assembly, about a quarter do.
pub(super) fn check_assembly(decoder: RangeDecoder<'_>, statistics: RecordStatistics) -> Result<(), FileError> {
    let RecordStatistics { compared_record_count, mismatched_record_count, .. } = statistics;
    if compared_record_count < MIN_COMPARED_RECORD_COUNT || 2 * mismatched_record_count <= compared_record_count {
        return Ok(());
    }
    Err(FileError::Invalid(format!(
        "REF contradicts the reference in {mismatched_record_count} of {compared_record_count} checked records on \
         contig {:?}; check the dataset's assembly",
        decoder.spec.contig_name
    )))
}

/// Checks one row block of the summary `object`, whose size does not depend on the number of samples.
pub(super) async fn check_summary_assembly(
    decoder: RangeDecoder<'_>,
    object: &PinnedObject,
    contig: &SummaryContig,
) -> Result<(), FileError> {
    let Some((read, sequence)) = contig.plan_row_sample().zip(decoder.spec.create_decoder().sequence) else {
        return Ok(());
    };
    let compare_rows = || async {
        let block = decoder.access.read_range(object, read.range.clone()).await?;
        Ok(contig.compare_rows(&read, &block, sequence)?)
    };
    check_assembly(decoder, retry_corruption(compare_rows).await?)
}
