//! Counts a region from the pages at its edges.

use fedvar_evaluate::RegionTotals;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32};

use super::{HAS_STRATUM, HAS_UNCOUNTED_EVIDENCE, LENGTH_SHIFT};
use crate::summary::{CumulativeTotals, Page, PageLocation, PagedContig};

pub struct RegionCountsPlan {
    /// It overlaps the same variants as the query's region.
    region: Interval,
    /// The page of the region's first base, unless that is `last_page`, or no variant starts before the region.
    first_page: Option<Page>,
    last_page: Page,
    /// Of the entries that start in `first_page` or later, and before `last_page`.
    inner_totals: CumulativeTotals,
    stratum_count: usize,
}

impl RegionCountsPlan {
    /// Returns `None` if `contig` lacks the section, or if its head shows that no variant overlaps `region`.
    pub fn new(contig: &PagedContig, region: Interval, pass_only: bool) -> Option<Self> {
        let extent = contig.extent?;
        let region = contig.index.clip_to_occupied_intervals(region.intersect(extent)?)?;
        let (last_page, end_totals) = contig.index.find_region_counts_page(region.end, pass_only)?;
        let (first_page, start_totals) = if region.start >= last_page.interval.start {
            (None, end_totals)
        } else if region.start == extent.start {
            (None, CumulativeTotals::default())
        } else {
            let (page, totals) = contig.index.find_region_counts_page(region.start, pass_only)?;
            (Some(page), totals)
        };
        let inner_totals = end_totals.subtract(start_totals);
        Some(Self { region, first_page, last_page, inner_totals, stratum_count: contig.strata.person_counts().len() })
    }

    pub fn iter_pages(&self) -> impl Iterator<Item = &Page> {
        self.first_page.iter().chain([&self.last_page])
    }

    /// Returns `None` if a page is malformed.
    pub fn count_region<'a>(&self, get_content: impl Fn(&PageLocation) -> &'a [u8]) -> Option<RegionTotals> {
        let (mut totals, mut carrier_counts) = (self.inner_totals, vec![0; self.stratum_count]);
        if let Some(page) = &self.first_page {
            self.correct_start(PageReader::new(page, get_content(&page.location))?, &mut totals)?;
        }
        let reader = PageReader::new(&self.last_page, get_content(&self.last_page.location))?;
        self.count_last_page(reader, &mut totals, &mut carrier_counts)?;
        let CumulativeTotals { allele_count, uncounted_row_count } = totals;
        Some(RegionTotals { carrier_counts, allele_count, has_uncounted_evidence: uncounted_row_count > 0 })
    }

    /// Adds the earlier entries that extend into the region, and subtracts the page's own that end before it.
    fn correct_start(&self, mut reader: PageReader<'_>, totals: &mut CumulativeTotals) -> Option<()> {
        for _ in 0..reader.open_count {
            let (entry, _) = reader.read_open_entry()?;
            if entry.end >= self.region.start {
                *totals = totals.add(entry.totals);
            }
        }
        while !reader.input.is_empty() {
            let (entry, _) = reader.read_own_entry()?;
            if reader.position >= self.region.start {
                break;
            } else if entry.end < self.region.start {
                *totals = totals.subtract(entry.totals);
            }
        }
        Some(())
    }

    fn count_last_page(
        &self,
        mut reader: PageReader<'_>,
        totals: &mut CumulativeTotals,
        carrier_counts: &mut [u32],
    ) -> Option<()> {
        let region = self.region;
        let mut add_carriers = |stratum: u32, person_count: u32| {
            let carrier_count = carrier_counts.get_mut(stratum as usize)?;
            carrier_count.checked_add(person_count).map(|sum| *carrier_count = sum)
        };
        let (mut input, mut end, mut stratum) = (reader.closed_entries, reader.position, 0);
        let mut unselected_count = reader.closed_count;
        while unselected_count > 0 {
            let code = read_varint(&mut input)?;
            end = end.checked_sub(code >> 1)?;
            if end < region.start {
                break;
            }
            if code & 1 != 0 {
                stratum = read_varint_u32(&mut input)?;
            }
            add_carriers(stratum, read_varint_u32(&mut input)?)?;
            unselected_count -= 1;
        }
        let mut selection = EntrySelection { is_selected: Vec::new(), entry_count: 1 + reader.closed_count };
        selection.is_selected.resize(1 + unselected_count, false);
        let has_region_start = region.start >= reader.position;
        for _ in 0..reader.open_count {
            let (entry, person_count) = reader.read_open_entry()?;
            if selection.push_entry(entry.end >= region.start) {
                *totals = if has_region_start { totals.add(entry.totals) } else { *totals };
                if person_count > 0 {
                    add_carriers(entry.stratum, person_count)?;
                }
            }
        }
        while !reader.input.is_empty() {
            let (entry, transitions) = reader.read_own_entry()?;
            if reader.position > region.end {
                break;
            }
            if selection.push_entry(entry.end >= region.start) {
                *totals = totals.add(entry.totals);
                if !transitions.is_empty() {
                    add_carriers(entry.stratum, selection.count_new_carriers(transitions)?)?;
                }
            }
        }
        Some(())
    }
}

/// Which entries of a page end in or after the region.
struct EntrySelection {
    /// By number, up to the last entry that is not selected.
    is_selected: Vec<bool>,
    entry_count: usize,
}

impl EntrySelection {
    /// Returns `is_selected`.
    #[inline(always)]
    fn push_entry(&mut self, is_selected: bool) -> bool {
        if !is_selected {
            if self.is_selected.len() < self.entry_count {
                self.is_selected.resize(self.entry_count, true);
            }
            self.is_selected.push(false);
        }
        self.entry_count += 1;
        is_selected
    }

    /// Returns the people in the `transitions` of the last entry who leave an entry that is not selected.
    #[inline(always)]
    fn count_new_carriers(&self, mut transitions: &[u8]) -> Option<u32> {
        let (mut total, mut code) = (0u32, read_varint(&mut transitions)?);
        let mut source = (self.entry_count as u64 - 1).checked_sub(code >> 1)?;
        while let Some(&is_selected) = self.is_selected.get(source as usize) {
            let person_count = if code & 1 == 0 { 1 } else { read_varint_u32(&mut transitions)? };
            total = total.checked_add(if is_selected { 0 } else { person_count })?;
            if transitions.is_empty() {
                break;
            }
            code = read_varint(&mut transitions)?;
            source += code >> 1;
        }
        Some(total)
    }
}

struct StoredEntry {
    end: u64,
    stratum: u32,
    totals: CumulativeTotals,
}

struct PageReader<'a> {
    /// The earlier entries that end before the page, in descending order.
    closed_entries: &'a [u8],
    closed_count: usize,
    /// The number of earlier entries that overlap the page. They are the first in `input`.
    open_count: u64,
    input: &'a [u8],
    /// The start and the stratum of the last own entry that was read.
    position: u64,
    stratum: u32,
}

impl<'a> PageReader<'a> {
    fn new(page: &Page, mut input: &'a [u8]) -> Option<Self> {
        let (closed_count, closed_entries) = (read_varint_u32(&mut input)? as usize, read_byte_string(&mut input)?);
        let (open_count, position) = (read_varint(&mut input)?, page.interval.start);
        let reader = Self { closed_entries, closed_count, open_count, input, position, stratum: 0 };
        (closed_count <= closed_entries.len()).then_some(reader)
    }

    /// Returns the entry and its number of people.
    fn read_open_entry(&mut self) -> Option<(StoredEntry, u32)> {
        let input = &mut self.input;
        let (end, stratum) = (self.position.checked_add(read_varint(input)?)?, read_varint_u32(input)?);
        let (person_count, alleles) = (read_varint_u32(input)?, read_varint(input)?);
        let totals = CumulativeTotals { allele_count: alleles >> 1, uncounted_row_count: alleles & 1 };
        Some((StoredEntry { end, stratum, totals }, person_count))
    }

    /// Returns the entry and its encoded transitions.
    #[inline(always)]
    fn read_own_entry(&mut self) -> Option<(StoredEntry, &'a [u8])> {
        let input = &mut self.input;
        let code = read_varint(input)?;
        let attributes = if code & 1 == 0 { 0 } else { read_varint(input)? };
        if attributes & HAS_STRATUM != 0 {
            self.stratum = read_varint_u32(input)?;
        }
        self.position = self.position.checked_add(code >> 1)?;
        let end = self.position.checked_add(attributes >> LENGTH_SHIFT)?;
        let uncounted_row_count = attributes & HAS_UNCOUNTED_EVIDENCE;
        let totals = CumulativeTotals { allele_count: read_varint(input)?, uncounted_row_count };
        Some((StoredEntry { end, stratum: self.stratum, totals }, read_byte_string(input)?))
    }
}
