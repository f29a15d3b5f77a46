//! The page index of one contig. It holds no variant.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use fedvar_evaluate::{BlockTotals, CallFilter, Totals};
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_protocol::codec::{self, DecodeError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::occupancy::coarsen_intervals;
use super::table::DeltaTable;
use crate::{FormatError, Result};

const MAX_PAGE_SIZE: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    /// Variants without counts, for [`fedvar_evaluate::search_keys`]. Summaries 3 and 4 have no such pages.
    Keys,
    /// Blocks with [`fedvar_evaluate::Detail::Counts`].
    Counts,
    /// Blocks with [`fedvar_evaluate::Detail::Calls`].
    Calls,
    /// The [`super::Dosages`] of the variants that start before each page's interval.
    Dosages,
    /// The same for `pass_only`, at the same positions.
    PassingDosages,
    /// As `Calls`, for [`CallFilter::HighQuality`]. It has no pages if no call on the contig has a low quality.
    HighQualityCalls,
    /// For each Keys page, all else that the Counts pages of its interval hold.
    KeyCounts,
    /// The carriers and the alleles of any region, without sets of people. Only a dataset's summary can have it.
    RegionCounts,
    /// The same for `pass_only`.
    PassingRegionCounts,
    /// As `Calls`, for [`CallFilter::HaploidHighQuality`]. It has no pages if they would equal `HighQualityCalls`.
    HaploidHighQualityCalls,
}

impl Section {
    pub fn select_region_counts(pass_only: bool) -> Self {
        if pass_only { Self::PassingRegionCounts } else { Self::RegionCounts }
    }
}

pub(super) const SECTION_COUNT: usize = 10;
/// By [`Section`].
const SECTION_NAMES: [&str; SECTION_COUNT] = [
    "key_pages",
    "counts",
    "calls",
    "dosages",
    "passing_dosages",
    "high_quality_calls",
    "key_counts",
    "region_counts",
    "passing_region_counts",
    "haploid_high_quality_calls",
];
const TOTALS_NAME: &str = "totals";
const REGION_TOTALS_NAME: &str = "region_totals";
const SATURATED_INTERVALS_NAME: &str = "saturated_intervals";
const OCCUPIED_INTERVALS_NAME: &str = "occupied_intervals";

/// A range of a summary, with the CRC-32 that the head states for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageLocation {
    pub range: Range<u64>,
    pub checksum: u32,
}

impl PageLocation {
    pub fn new(offset: u64, content: &[u8]) -> Self {
        Self { range: offset..offset + content.len() as u64, checksum: libdeflater::crc32(content) }
    }

    pub fn verify(&self, content: &[u8]) -> Result<()> {
        match *self == Self::new(self.range.start, content) {
            true => Ok(()),
            false => Err(FormatError::CorruptSummary { offset: self.range.start }),
        }
    }

    pub(super) fn is_within(&self, size: u64) -> bool {
        self.range.start <= self.range.end && self.range.end <= size.min(self.range.start.saturating_add(MAX_PAGE_SIZE))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// It ends before the next page's. The pages of a section tile the contig.
    pub interval: Interval,
    pub location: PageLocation,
}

/// Sums over consecutive pages, for one value of `pass_only`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CumulativeTotals {
    pub allele_count: u64,
    pub uncounted_row_count: u64,
}

impl CumulativeTotals {
    #[inline]
    pub(super) fn add(self, other: Self) -> Self {
        Self {
            allele_count: self.allele_count.wrapping_add(other.allele_count),
            uncounted_row_count: self.uncounted_row_count.wrapping_add(other.uncounted_row_count),
        }
    }

    #[inline]
    pub(super) fn subtract(self, other: Self) -> Self {
        Self {
            allele_count: self.allele_count.wrapping_sub(other.allele_count),
            uncounted_row_count: self.uncounted_row_count.wrapping_sub(other.uncounted_row_count),
        }
    }

    /// Returns the sums over the first `page_count` pages of `table`.
    fn read_row(table: &DeltaTable<2>, page_count: usize) -> Self {
        let row = page_count.checked_sub(1).and_then(|index| table.get_row(index));
        let [allele_count, uncounted_row_count] = row.unwrap_or_default();
        Self { allele_count, uncounted_row_count }
    }

    /// Appends the sums after one more page, which has these totals.
    fn push_row(self, table: &mut DeltaTable<2>) {
        let [allele_count, row_count] = table.last_row();
        table.push_row([allele_count + self.allele_count, row_count + self.uncounted_row_count]);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct SectionIndex {
    /// The start of the interval, the offset and the size.
    pages: DeltaTable<3>,
    checksums: Vec<[u8; 4]>,
}

impl SectionIndex {
    /// `rows` are those of `self.pages` from `first_index` on.
    fn build_pages(&self, first_index: usize, rows: impl Iterator<Item = [u64; 3]>) -> impl Iterator<Item = Page> {
        let mut rows = rows.peekable();
        self.checksums.iter().skip(first_index).map_while(move |&checksum| {
            let [start, offset, size] = rows.next()?;
            let end = rows.peek().map_or(MAX_POSITION, |next_row| next_row[0].saturating_sub(1));
            let location =
                PageLocation { range: offset..offset.wrapping_add(size), checksum: u32::from_le_bytes(checksum) };
            Some(Page { interval: Interval::new(start, end), location })
        })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ContigIndex {
    sections: [SectionIndex; SECTION_COUNT],
    /// For each Counts page, its [`CumulativeTotals`] without and with `pass_only`.
    totals: [DeltaTable<2>; 2],
    /// The same for each RegionCounts page.
    region_totals: [DeltaTable<2>; 2],
    /// The end and the start of intervals in which everybody carries a variant, without and with `pass_only`.
    saturated_intervals: [DeltaTable<2>; 2],
    /// The start and the end of intervals that contain every row and track. Empty if they are unknown.
    #[serde(skip)]
    occupied_intervals: DeltaTable<2>,
}

impl ContigIndex {
    /// Returns the compact encoding of each part of the index, by name.
    pub(super) fn encode_sections(&self) -> BTreeMap<String, Bytes> {
        let sections = SECTION_NAMES.into_iter().zip(self.sections.iter().map(codec::encode));
        let tables = [
            (TOTALS_NAME, &self.totals),
            (REGION_TOTALS_NAME, &self.region_totals),
            (SATURATED_INTERVALS_NAME, &self.saturated_intervals),
        ];
        let parts = sections.chain(tables.map(|(name, table)| (name, codec::encode(table))));
        let parts = parts.chain([(OCCUPIED_INTERVALS_NAME, codec::encode(&self.occupied_intervals))]);
        parts.map(|(name, content)| (name.into(), content.into())).collect()
    }

    /// Decodes the result of [`Self::encode_sections`]. A missing part is empty, and an unknown one is ignored.
    pub(super) fn decode_sections(parts: &BTreeMap<String, Bytes>) -> Result<Self, DecodeError> {
        fn decode_part<T: DeserializeOwned + Default>(content: Option<&Bytes>) -> Result<T, DecodeError> {
            content.map_or_else(|| Ok(T::default()), |content| codec::decode(content))
        }
        let mut index = Self {
            sections: Default::default(),
            totals: decode_part(parts.get(TOTALS_NAME))?,
            region_totals: decode_part(parts.get(REGION_TOTALS_NAME))?,
            saturated_intervals: decode_part(parts.get(SATURATED_INTERVALS_NAME))?,
            occupied_intervals: decode_part(parts.get(OCCUPIED_INTERVALS_NAME))?,
        };
        for (section, name) in index.sections.iter_mut().zip(SECTION_NAMES) {
            *section = decode_part(parts.get(name))?;
        }
        Ok(index)
    }

    /// Appends the page whose interval begins at `start`.
    pub fn push_page(&mut self, section: Section, start: u64, location: &PageLocation) {
        let (index, range) = (&mut self.sections[section as usize], &location.range);
        index.pages.push_row([start, range.start, range.end - range.start]);
        index.checksums.push(location.checksum.to_le_bytes());
    }

    /// Appends the totals of the next Counts page.
    pub fn push_totals(&mut self, totals: &BlockTotals) {
        for (table, &Totals { allele_count, uncounted_row_count, .. }) in self.totals.iter_mut().zip(totals) {
            CumulativeTotals { allele_count, uncounted_row_count }.push_row(table);
        }
    }

    /// Appends the totals of the next page of [`Section::select_region_counts`].
    pub fn push_region_totals(&mut self, pass_only: bool, totals: CumulativeTotals) {
        totals.push_row(&mut self.region_totals[usize::from(pass_only)]);
    }

    /// Returns the RegionCounts page of `position`, and the sums over the earlier ones.
    pub(super) fn find_region_counts_page(&self, position: u64, pass_only: bool) -> Option<(Page, CumulativeTotals)> {
        let index = &self.sections[Section::select_region_counts(pass_only) as usize];
        let (page_index, rows) = index.pages.iter_from_value(position);
        let page = index.build_pages(page_index, rows).next()?;
        Some((page, CumulativeTotals::read_row(&self.region_totals[usize::from(pass_only)], page_index)))
    }

    /// Appends the [`super::EncodedPart::saturated_intervals`] of the next part, which was moved by `shift` bases.
    pub fn push_saturated_intervals(&mut self, lists: &[Vec<Interval>; 2], shift: u64) {
        for (table, intervals) in self.saturated_intervals.iter_mut().zip(lists) {
            for interval in intervals {
                table.push_row([interval.end + shift, interval.start + shift]);
            }
        }
    }

    /// Returns intervals that end in `ends`, for which everybody with records carries a variant that starts there.
    pub fn list_saturated_intervals(&self, ends: Interval, pass_only: bool) -> impl Iterator<Item = Interval> {
        let table = &self.saturated_intervals[usize::from(pass_only)];
        let rows = table.iter_from(ends.start.checked_sub(1).map_or(0, |position| table.count_up_to(position)));
        rows.take_while(move |&[end, _]| end <= ends.end).map(|[end, start]| Interval::new(start.min(end), end))
    }

    /// `intervals` are the [`super::EncodedPart::list_occupied_intervals`] of all parts.
    pub fn set_occupied_intervals(&mut self, intervals: Vec<Interval>) {
        self.occupied_intervals = DeltaTable::default();
        for Interval { start, end } in coarsen_intervals(intervals) {
            self.occupied_intervals.push_row([start, end]);
        }
    }

    /// Returns intervals that contain every row and track.
    pub fn list_occupied_intervals(&self) -> Vec<Interval> {
        if self.occupied_intervals.row_count() == 0 {
            return vec![Interval::WHOLE_CONTIG];
        }
        let rows = self.occupied_intervals.iter_from(0);
        rows.map(|[start, end]| Interval::new(start.min(end).min(MAX_POSITION), end.min(MAX_POSITION))).collect()
    }

    /// Returns `interval` without the bases at its ends that have no row, or `None` if it has no others.
    pub(super) fn clip_to_occupied_intervals(&self, interval: Interval) -> Option<Interval> {
        if self.occupied_intervals.row_count() == 0 {
            return Some(interval);
        }
        let [first_start, _] =
            self.occupied_intervals.iter_from_value(interval.start).1.find(|row| row[1] >= interval.start)?;
        let [_, last_end] = self.occupied_intervals.iter_from_value(interval.end).1.next()?;
        let (start, end) = (interval.start.max(first_start), interval.end.min(last_end));
        (start <= end).then(|| Interval::new(start, end))
    }

    /// Returns the section that holds every call as `filter` leaves it.
    pub fn select_calls_section(&self, filter: CallFilter) -> Section {
        match filter {
            CallFilter::HaploidHighQuality if self.count_pages(Section::HaploidHighQualityCalls) > 0 => {
                Section::HaploidHighQualityCalls
            }
            CallFilter::HaploidHighQuality => self.select_calls_section(CallFilter::HighQuality),
            CallFilter::HighQuality if self.count_pages(Section::HighQualityCalls) > 0 => Section::HighQualityCalls,
            CallFilter::HighQuality | CallFilter::All => Section::Calls,
        }
    }

    pub(super) fn clear_section(&mut self, section: Section) {
        self.sections[section as usize] = SectionIndex::default();
    }

    pub fn count_pages(&self, section: Section) -> usize {
        self.sections[section as usize].checksums.len()
    }

    /// Returns the indexes of the pages that overlap `interval`.
    pub fn find_pages(&self, section: Section, interval: Interval) -> Range<usize> {
        let pages = &self.sections[section as usize].pages;
        pages.count_up_to(interval.start).saturating_sub(1)..pages.count_up_to(interval.end)
    }

    /// Returns the pages that overlap `interval`.
    pub fn list_pages(&self, section: Section, interval: Interval) -> impl Iterator<Item = Page> {
        let index = &self.sections[section as usize];
        let (first_index, rows) = index.pages.iter_from_value(interval.start);
        index.build_pages(first_index, rows).take_while(move |page| page.interval.start <= interval.end)
    }

    /// Returns the pages from `first_index` on.
    pub fn iter_pages(&self, section: Section, first_index: usize) -> impl Iterator<Item = Page> {
        let index = &self.sections[section as usize];
        index.build_pages(first_index, index.pages.iter_from(first_index))
    }

    /// Returns the sums over the first `page_count` Counts pages.
    pub fn sum_totals(&self, page_count: usize, pass_only: bool) -> CumulativeTotals {
        CumulativeTotals::read_row(&self.totals[usize::from(pass_only)], page_count)
    }

    pub fn sum_sizes(&self, section: Section) -> u64 {
        self.sections[section as usize].pages.iter_from(0).map(|[_, _, size]| size).sum()
    }

    pub fn memory_size(&self) -> usize {
        let measure_section = |index: &SectionIndex| index.pages.memory_size() + size_of_val(&*index.checksums);
        let tables = [&self.totals, &self.region_totals, &self.saturated_intervals].into_iter().flatten();
        let tables = tables.chain([&self.occupied_intervals]);
        self.sections.iter().map(measure_section).chain(tables.map(DeltaTable::memory_size)).sum()
    }

    /// Returns whether each section tiles the contig with pages inside the first `size` bytes of the file.
    pub(super) fn is_valid(&self, size: u64) -> bool {
        let is_section_valid = |section: Section| {
            let mut position = 0;
            for Page { interval, location } in self.iter_pages(section, 0) {
                if interval.start != position || interval.end < position || !location.is_within(size) {
                    return false;
                }
                position = interval.end + 1;
            }
            position == MAX_POSITION + 1
                && self.sections[section as usize].pages.row_count() == self.count_pages(section)
        };
        let [key_starts, count_starts] = [Section::Keys, Section::KeyCounts]
            .map(|section| self.iter_pages(section, 0).map(|page| page.interval.start));
        let sections = [Section::Counts, Section::Calls, Section::Dosages, Section::PassingDosages];
        let region_sections = [Section::RegionCounts, Section::PassingRegionCounts];
        let mut optional_sections =
            [Section::Keys, Section::KeyCounts, Section::HighQualityCalls, Section::HaploidHighQualityCalls]
                .into_iter()
                .chain(region_sections);
        let mut region_totals = self.region_totals.iter().zip(region_sections);
        sections.into_iter().all(is_section_valid)
            && optional_sections.all(|section| self.count_pages(section) == 0 || is_section_valid(section))
            && key_starts.eq(count_starts)
            && self.totals.iter().all(|table| table.row_count() == self.count_pages(Section::Counts))
            && region_totals.all(|(table, section)| table.row_count() == self.count_pages(section))
    }
}
