//! Compares the REF bases of one row block with the reference.

use bytes::Bytes;
use fedvar_evaluate::{Detail, Selection};
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};

use super::{ROWS_SECTION, SummaryContig};
use crate::summary::PageRead;
use crate::summary::head::describe_invalid_summary;
use crate::{RecordStatistics, Result};

impl SummaryContig {
    /// Returns the middle row block, if the contig has a variant.
    pub fn plan_row_sample(&self) -> Option<PageRead> {
        Some(self.plan_read(0, ROWS_SECTION, self.extents.len().checked_sub(1)? / 2))
    }

    /// Returns the compared and the mismatched count of `block`, which holds the bytes of `read`.
    pub fn compare_rows(
        &self,
        read: &PageRead,
        block: &Bytes,
        sequence: &dyn ContigSequence,
    ) -> Result<RecordStatistics> {
        read.verify(block)?;
        let (mut statistics, mut last_position) = (RecordStatistics::default(), 0);
        let selection = Selection::starting_in(self.extents[(self.extents.len() - 1) / 2].positions());
        let outcome = self.visit_lines(
            selection,
            Detail::Counts,
            false,
            |_| block,
            |line| {
                if classify_allele(line.key.alternate) != AlleleKind::Symbolic && line.key.span.start > last_position {
                    last_position = line.key.span.start;
                    statistics.compare_first_base(last_position, line.key.reference.as_bytes(), sequence);
                }
            },
        );
        outcome.map(|()| statistics).map_err(describe_invalid_summary)
    }
}
