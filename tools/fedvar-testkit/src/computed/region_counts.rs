//! The RegionCounts pages of a computed summary.
//!
//! Every repetition of a part has the same carriers, so its pages depend only on its distance from the previous one.

use std::collections::BTreeMap;

use bytes::Bytes;
use fedvar_evaluate::Strata;
use fedvar_formats::summary::{
    ContigIndex, CumulativeTotals, EncodedPart, PageLocation, RegionCountsEncoder, RegionCountsPage, Section,
};
use fedvar_genome::contig::ContigKey;
use serde::{Deserialize, Serialize};

use super::summary::move_page;

/// What the pages of a part depend on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum PartKey {
    First,
    /// With its shift, which is 0 unless the first part has no carriers.
    Second(u64),
    /// With its distance from the previous repetition.
    Later(u64),
}

impl PartKey {
    /// `shifts` are those of the first part and of each repetition.
    fn new(shifts: &[u64], part_index: usize) -> Self {
        match part_index {
            0 => Self::First,
            1 => Self::Second(shifts[1]),
            _ => Self::Later(shifts[part_index] - shifts[part_index - 1]),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct PartPages {
    content: Bytes,
    /// The start of each page without the part's shift, its location in `content`, and its totals.
    pages: Vec<(u64, PageLocation, CumulativeTotals)>,
}

impl PartPages {
    fn new(pages: Vec<RegionCountsPage>, shift: u64) -> Self {
        let mut content = Vec::new();
        let append_page = |page: RegionCountsPage| {
            let location = PageLocation::new(content.len() as u64, &page.content);
            content.extend_from_slice(&page.content);
            (page.start - shift, location, page.totals)
        };
        Self { pages: pages.into_iter().map(append_page).collect(), content: content.into() }
    }
}

/// The pages without `pass_only`, and then those with it if they differ.
#[derive(Serialize, Deserialize)]
pub(super) struct RegionCountsTemplate(Vec<BTreeMap<PartKey, PartPages>>);

impl RegionCountsTemplate {
    /// `shifts` are those of the second of `parts`.
    pub fn new(strata: &Strata, parts: &[EncodedPart; 2], shifts: &BTreeMap<ContigKey, Vec<u64>>) -> Self {
        let parts = parts.each_ref().map(|part| part.clone().add_region_counts(strata).clone());
        let encode_pages = |pass_only: bool| {
            let mut pages_by_key = BTreeMap::new();
            for shifts in shifts.values().map(|shifts| [&[0], &shifts[..]].concat()) {
                for part_index in 0..shifts.len() {
                    pages_by_key.entry(PartKey::new(&shifts, part_index)).or_insert_with(|| {
                        let mut encoder = RegionCountsEncoder::new(strata.number_count());
                        let encode_part = |index: usize| {
                            let part = &parts[index.min(1)];
                            let entries = part.passing.as_ref().filter(|_| pass_only).unwrap_or(&part.unfiltered);
                            encoder.encode_part(entries, shifts[index], part.min_page_size)
                        };
                        let indexes = (0..=part_index).filter(|&index| index == 0 || index + 1 >= part_index);
                        let mut pages = Vec::from_iter(indexes.map(encode_part));
                        PartPages::new(pages.pop().expect("the part itself was encoded"), shifts[part_index])
                    });
                }
            }
            pages_by_key
        };
        let has_failing_rows = parts.iter().any(|part| part.passing.is_some());
        Self([false].into_iter().chain(has_failing_rows.then_some(true)).map(encode_pages).collect())
    }

    /// Adds the pages of a contig whose parts have `shifts` to `index`, and returns their bytes from `offset` on.
    pub fn index_pages(&self, shifts: &[u64], mut offset: u64, index: &mut ContigIndex) -> Vec<Bytes> {
        let filters: &[&[bool]] = if self.0.len() == 1 { &[&[false, true]] } else { &[&[false], &[true]] };
        let mut contents = Vec::new();
        for (pages_by_key, &filters) in self.0.iter().zip(filters) {
            for (part_index, shift) in shifts.iter().enumerate() {
                let PartPages { content, pages } = &pages_by_key[&PartKey::new(shifts, part_index)];
                for ((start, location, totals), &pass_only) in itertools::iproduct!(pages, filters) {
                    index.push_page(
                        Section::select_region_counts(pass_only),
                        start + shift,
                        &move_page(location, offset),
                    );
                    index.push_region_totals(pass_only, *totals);
                }
                offset += content.len() as u64;
                contents.push(content.clone());
            }
        }
        contents
    }
}
