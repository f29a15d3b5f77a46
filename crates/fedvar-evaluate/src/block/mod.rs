//! The block: all that one dataset holds about one interval, in the form that is cached, stored and evaluated.
//!
//! `docs/internals/summary-format.md` describes the encoding. Positions are relative, so a block can be moved.

mod callability;
mod callability_cursor;
mod haploid;
mod masking;
mod refinement;
mod row;
mod slices;
mod version_4;
mod withholding;

use std::sync::Arc;

use bytes::Bytes;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint};
use serde::{Deserialize, Serialize};

pub(crate) use self::callability::{DISTANCE_SHIFT, IS_ONE_PERSON, IS_TRANSIENT, ROW_SET_MARKER};
pub(crate) use self::callability_cursor::{CallabilityCursor, CallabilitySets};
pub use self::haploid::HaploidPeople;
pub use self::masking::BlockMasker;
pub use self::refinement::StrataMapping;
pub(crate) use self::row::REMAINDER_MARKER;
pub use self::row::{ClassMembers, Row, RowReader};
pub use self::slices::SliceTotals;
pub(crate) use self::withholding::WithheldRow;
use crate::EvaluateError;
use crate::sample_set::SampleSet;

/// How much a block holds about individual people.
// With a byte, each copy of a `RowReader` moves its padding in overlapping parts, which stalls the next load.
#[repr(u64)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Detail {
    /// The number of people in each class of each row, and tracks.
    Counts,
    /// Also who the carriers of each row are.
    Carriers,
    /// The people of every class, and each person's callability.
    Calls,
}

/// The sum over some rows, for one value of `pass_only`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub carriers: SampleSet,
    pub allele_count: u64,
    /// The rows with uncounted evidence.
    pub uncounted_row_count: u64,
}

impl Totals {
    fn add_totals(&mut self, other: &Self) {
        self.carriers.insert_all(&other.carriers);
        self.allele_count = self.allele_count.saturating_add(other.allele_count);
        self.uncounted_row_count += other.uncounted_row_count;
    }
}

/// The totals of the rows that start in a block, without and with `pass_only`.
pub type BlockTotals = [Totals; 2];

/// The rows that overlap `interval`, in ascending order, and the callability of its bases and of the next
/// [`crate::MAX_COUNTED_BASE_COUNT`].
///
/// A row that starts before `interval` is *repeated*. Its classes need not have the right callability.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub interval: Interval,
    pub detail: Detail,
    /// Unvalidated. Reading it fails with [`EvaluateError::Malformed`] where it is not a block.
    pub content: Bytes,
    /// Never stored.
    pub totals: Option<Box<BlockTotals>>,
    /// They belong to this `content`, and to the `pass_only` of the query that evaluates it.
    #[serde(skip)]
    pub slice_totals: Option<Arc<SliceTotals>>,
}

impl Block {
    pub fn new(interval: Interval, detail: Detail, content: Bytes) -> Self {
        Self { interval, detail, content, totals: None, slice_totals: None }
    }

    pub fn memory_size(&self) -> usize {
        let measure_totals = |totals: &Totals| size_of::<Totals>() + size_of_val(totals.carriers.as_words());
        let totals_size: usize = self.totals.iter().flat_map(|totals| totals.iter()).map(measure_totals).sum();
        size_of::<Self>() + self.content.len() + totals_size
    }

    pub(crate) fn describe_malformed(&self) -> EvaluateError {
        EvaluateError::Malformed { position: self.interval.start }
    }

    /// Returns a reader of the rows, and the encoded callability.
    fn split_content(&self) -> Result<(RowReader<'_>, &[u8]), EvaluateError> {
        let split = || {
            let mut input = &*self.content;
            let position = self.interval.start.checked_sub(read_varint(&mut input)?)?;
            Some((RowReader { input: read_byte_string(&mut input)?, position, detail: self.detail }, input))
        };
        split().ok_or_else(|| self.describe_malformed())
    }

    pub fn read_rows(&self) -> Result<RowReader<'_>, EvaluateError> {
        Ok(self.split_content()?.0)
    }

    /// Returns the size of the encoded rows.
    pub fn measure_rows(&self) -> usize {
        self.read_rows().map_or(0, |rows| rows.input.len())
    }
}
