//! The summaries that a plan reads, and their pages.

use std::ops::{Range, RangeInclusive};

use fedvar_evaluate::FileColumns;
use fedvar_genome::interval::Interval;

use super::{ContigIndex, Page, PageLocation, PagedContig, Section};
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
    /// For a page that can be read together with its neighbors, its section and its first position.
    pub(super) origin: Option<(Section, u64)>,
    /// No plan needs the page, so it is left out if it is damaged.
    pub is_optional: bool,
    checksum: u32,
}

impl PageRead {
    pub fn new(source_index: usize, location: PageLocation) -> Self {
        let PageLocation { range, checksum } = location;
        Self { source_index, range, counts_interval: None, origin: None, is_optional: false, checksum }
    }

    pub(super) fn from_page(source_index: usize, section: Section, page: &Page) -> Self {
        let is_small = matches!(section, Section::Counts | Section::RegionCounts | Section::PassingRegionCounts);
        Self {
            counts_interval: (section == Section::Counts).then_some(page.interval),
            origin: is_small.then_some((section, page.interval.start)),
            ..Self::new(source_index, page.location.clone())
        }
    }

    /// Returns the other pages of the longest aligned interval around this one whose pages lie within `max_size` bytes
    /// of the file. Its length is a power of two with an exponent in `shifts`.
    pub fn list_neighbors(&self, index: &ContigIndex, shifts: RangeInclusive<u32>, max_size: u64) -> Vec<Self> {
        let Some((section, position)) = self.origin else { return Vec::new() };
        let find_range = |base| Some(index.list_pages(section, Interval::new(base, base)).next()?.location.range);
        let align_position = |shift: u32| {
            let start = position.saturating_sub(1) >> shift << shift;
            Interval::new(start + 1, start + (1 << shift))
        };
        let is_small = |interval: &Interval| {
            let ranges = find_range(interval.start).zip(find_range(interval.end));
            ranges.is_some_and(|(first, last)| last.end.abs_diff(first.start) <= max_size)
        };
        let Some(interval) = shifts.map(align_position).take_while(is_small).last() else { return Vec::new() };
        let pages = index.list_pages(section, interval).filter(|page| page.location.range != self.range);
        pages.map(|page| Self { is_optional: true, ..Self::new(self.source_index, page.location) }).collect()
    }

    /// Checks the size and the checksum of `page`.
    pub fn verify(&self, page: &[u8]) -> Result<()> {
        PageLocation { range: self.range.clone(), checksum: self.checksum }.verify(page)
    }
}
