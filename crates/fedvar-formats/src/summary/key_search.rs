//! Answers the lookups of one task from Keys pages. Its time depends more on the keys near them than on their number.

use bytes::Bytes;
use fedvar_evaluate::{Evaluator, ListedKey, Lookup, LookupResult, Selection};
use fedvar_genome::interval::{Interval, MAX_POSITION};

use super::keys::{find_chunk_end, find_keys};
use super::{ContigIndex, Page, Section};

/// This many lookups in one chunk share the decoding of all keys between them.
const MIN_SHARING_LOOKUP_COUNT: usize = 8;

/// Visits the ascending `lookups` in runs: the length of each, and its result, or `None` if that needs blocks.
///
/// `get_page` returns the content of a Keys page of `index`, if it is in memory.
pub fn search_keys(
    index: &ContigIndex,
    evaluator: &Evaluator<'_>,
    mut lookups: &[Lookup],
    get_page: impl Fn(&Page) -> Option<Bytes>,
    mut visit: impl FnMut(usize, Option<LookupResult>),
) {
    let mut cursor = PageCursor { index, get_page, page: None };
    while !lookups.is_empty() {
        let group;
        (group, lookups) = lookups.split_at(cursor.count_sharing_lookups(lookups).unwrap_or(1));
        let interval = group.iter().fold(group[0].interval, |interval, lookup| interval.enclose(lookup.interval));
        match (cursor.decode_keys(interval), group) {
            (None, _) => visit(group.len(), None),
            (Some(keys), [lookup]) => visit(1, evaluator.look_up_in_keys(lookup, &keys)),
            (Some(keys), _) => search_group(evaluator, group, interval, &keys, &mut visit),
        }
    }
}

/// `keys` are all that overlap `interval`, which contains `lookups`. Those ascend by the start of their intervals.
fn search_group(
    evaluator: &Evaluator<'_>,
    mut lookups: &[Lookup],
    interval: Interval,
    mut keys: &[ListedKey],
    visit: &mut impl FnMut(usize, Option<LookupResult>),
) {
    let mut overlapping_keys = Vec::new();
    while let Some(lookup) = lookups.first() {
        keys = &keys[keys.iter().take_while(|key| key.variant.end < lookup.interval.start).count()..];
        let next_position = keys.first().map_or(interval.end + 1, |key| key.variant.position);
        let mut length = 1;
        overlapping_keys.clear();
        if next_position > lookup.interval.end {
            length = evaluator.count_equal_lookups(lookups, Interval::new(lookup.interval.start, next_position - 1));
        } else {
            let started_keys = keys.iter().take_while(|key| key.variant.position <= lookup.interval.end);
            overlapping_keys.extend(started_keys.filter(|key| key.variant.end >= lookup.interval.start).cloned());
        }
        visit(length, evaluator.look_up_in_keys(lookup, &overlapping_keys));
        lookups = &lookups[length..];
    }
}

struct PageCursor<'a, F> {
    index: &'a ContigIndex,
    get_page: F,
    /// The interval of the last page that was needed, and its content.
    page: Option<(Interval, Option<Bytes>)>,
}

impl<F: Fn(&Page) -> Option<Bytes>> PageCursor<'_, F> {
    fn find_page(&mut self, position: u64) -> Option<(Interval, &[u8])> {
        let base = Interval::new(position, position);
        if !self.page.as_ref().is_some_and(|(interval, _)| interval.contains(base)) {
            let page = self.index.list_pages(Section::Keys, base).next()?;
            self.page = Some((page.interval, (self.get_page)(&page)));
        }
        let (interval, content) = self.page.as_ref()?;
        Some((*interval, content.as_ref()?))
    }

    /// Returns how many of the first `lookups` ascend within one chunk, unless they are too few to share it.
    fn count_sharing_lookups(&mut self, lookups: &[Lookup]) -> Option<usize> {
        let mut start = lookups.get(..MIN_SHARING_LOOKUP_COUNT)?[0].interval.start;
        let (interval, content) = self.find_page(start)?;
        let end = find_chunk_end(interval, content, start)?;
        let is_in_chunk = |lookup: &&Lookup| {
            std::mem::replace(&mut start, lookup.interval.start) <= lookup.interval.start && lookup.interval.end <= end
        };
        Some(lookups.iter().take_while(is_in_chunk).count()).filter(|&count| count >= MIN_SHARING_LOOKUP_COUNT)
    }

    /// Returns the keys that overlap `interval`, or `None` if a page is missing or malformed.
    fn decode_keys(&mut self, interval: Interval) -> Option<Vec<ListedKey>> {
        let (mut keys, mut selection) = (Vec::new(), Selection::overlapping(interval));
        while selection.min_position <= interval.end {
            let (page_interval, content) = self.find_page(interval.start.max(selection.min_position))?;
            find_keys(page_interval, content, selection, &mut keys)?;
            if page_interval.end >= MAX_POSITION {
                break;
            }
            selection.min_position = page_interval.end + 1;
        }
        Some(keys)
    }
}
