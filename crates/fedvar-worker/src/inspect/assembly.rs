//! Rejects a file whose REF bases belong to another assembly.

use std::fmt::Display;

use fedvar_formats::RecordStatistics;
use fedvar_formats::summary::SummaryContig;
use fedvar_protocol::file::PinnedObject;

use crate::error::{FileError, retry_corruption};
use crate::source::file::range_decoder::RangeDecoder;

/// The fewest records from which a file can be rejected for its assembly.
const MIN_COMPARED_RECORD_COUNT: u64 = 8;

/// Requires that at least half of the REF bases match the reference. In another assembly, about a quarter do.
fn require_matches(compared_count: u64, mismatched_count: u64, contigs: impl Display) -> Result<(), FileError> {
    if compared_count < MIN_COMPARED_RECORD_COUNT || 2 * mismatched_count <= compared_count {
        return Ok(());
    }
    Err(FileError::Invalid(format!(
        "REF contradicts the reference in {mismatched_count} of {compared_count} checked records on {contigs}; \
         check the dataset's assembly"
    )))
}

/// Checks records of one contig.
pub(super) fn check_assembly(decoder: RangeDecoder<'_>, statistics: RecordStatistics) -> Result<(), FileError> {
    let contig = format_args!("contig {:?}", decoder.spec.contig_name);
    require_matches(statistics.compared_record_count, statistics.mismatched_record_count, contig)
}

/// Checks the sum over `contigs`, each of which can have too few records for a check of its own.
pub(super) fn check_file_assembly(contigs: impl Iterator<Item = RecordStatistics> + Clone) -> Result<(), FileError> {
    let compared_count = contigs.clone().map(|statistics| statistics.compared_record_count).sum();
    require_matches(compared_count, contigs.map(|statistics| statistics.mismatched_record_count).sum(), "all contigs")
}

/// Checks one row block of the summary `object`, whose size does not depend on the number of samples.
pub(super) async fn check_summary_assembly(
    decoder: RangeDecoder<'_>,
    object: &PinnedObject,
    contig: &SummaryContig,
) -> Result<RecordStatistics, FileError> {
    let Some((read, sequence)) = contig.plan_row_sample().zip(decoder.spec.create_decoder().sequence) else {
        return Ok(RecordStatistics::default());
    };
    let compare_rows = || async {
        let block = decoder.access.read_range(object, read.range.clone()).await?;
        Ok(contig.compare_rows(&read, &block, sequence)?)
    };
    let statistics = retry_corruption(compare_rows).await?;
    check_assembly(decoder, statistics).map(|()| statistics)
}
