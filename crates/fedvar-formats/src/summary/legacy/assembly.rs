//! Compares the REF bases of one row block with the reference.

use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};

use super::block::visit_rows;
use super::{ROWS_SECTION, SummaryContig, SummaryRead};
use crate::{RecordStatistics, Result};

impl SummaryContig {
    /// Returns the middle row block, if the contig has a variant.
    pub fn plan_row_sample(&self) -> Option<SummaryRead> {
        let block_index = self.extents.len().checked_sub(1)? / 2;
        let range = self.get_byte_range(ROWS_SECTION, block_index);
        Some(SummaryRead { source_index: 0, range, section: ROWS_SECTION, block_index })
    }

    /// Returns the compared and the mismatched count of `block`, which holds the bytes of `read`.
    pub fn compare_rows(
        &self,
        read: &SummaryRead,
        block: &[u8],
        sequence: &dyn ContigSequence,
    ) -> Result<RecordStatistics> {
        let (mut statistics, mut last_position) = (RecordStatistics::default(), 0);
        let outcome = visit_rows(self.extents[read.block_index], read.open(block)?, None, u64::MAX, |row, _, _| {
            let is_comparable = !row.reference.is_empty() && classify_allele(row.alternate) != AlleleKind::Symbolic;
            if is_comparable && row.span.start > last_position {
                last_position = row.span.start;
                statistics.compare_first_base(last_position, row.reference.as_bytes(), sequence);
            }
        });
        outcome.map(|()| statistics).ok_or_else(|| read.describe_malformed_block())
    }
}
