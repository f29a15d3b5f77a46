//! The summaries that a plan reads, and their pages.

use std::ops::Range;

use fedvar_evaluate::FileColumns;
use fedvar_genome::interval::Interval;

use super::{PageLocation, PagedContig};
use crate::Result;

/// One contig of one summary.
#[derive(Clone, Copy)]
pub struct PageSource<'a> {
    pub contig: &'a PagedContig,
    /// The file that was summarized. `None` for the summary of the whole dataset, which is then the only source.
    pub file: Option<&'a FileColumns>,
}

/// One whole page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageRead {
    pub source_index: usize,
    pub range: Range<u64>,
    /// For a Counts page, its interval.
    pub counts_interval: Option<Interval>,
    checksum: u32,
}

impl PageRead {
    pub fn new(source_index: usize, location: PageLocation) -> Self {
        Self { source_index, range: location.range, counts_interval: None, checksum: location.checksum }
    }

    /// Checks the size and the checksum of `page`.
    pub fn verify(&self, page: &[u8]) -> Result<()> {
        PageLocation { range: self.range.clone(), checksum: self.checksum }.verify(page)
    }
}
