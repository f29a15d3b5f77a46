//! Splits a list that one query cannot take, and orders the queries of its parts.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use fedvar_syntax::{MAX_GROUPED_LIST_LENGTH, MAX_LIST_LENGTH};

#[derive(Clone, Copy, Debug)]
pub struct PartLimits {
    pub entry_count: usize,
    /// In bytes, of all entries.
    pub size: usize,
}

impl PartLimits {
    /// The size is half of a query's limit on the normalized entries, which can be longer.
    pub const fn new(has_groups: bool) -> Self {
        Self { entry_count: if has_groups { MAX_GROUPED_LIST_LENGTH } else { MAX_LIST_LENGTH }, size: 8 << 20 }
    }
}

/// Returns the index ranges of the parts. An entry that exceeds the size limit is a part of its own.
pub fn split_list(entry_sizes: impl IntoIterator<Item = usize>, limits: PartLimits) -> Vec<Range<usize>> {
    let (mut ranges, mut size) = (Vec::<Range<usize>>::new(), 0);
    for (index, entry_size) in entry_sizes.into_iter().enumerate() {
        size += entry_size;
        match ranges.last_mut().filter(|range| range.len() < limits.entry_count && size <= limits.size) {
            Some(range) => range.end += 1,
            None => {
                ranges.push(index..index + 1);
                size = entry_size;
            }
        }
    }
    ranges
}

/// A site that is incomplete in one part must add nothing to any part, so each part that counts it runs again.
pub struct PartSchedule {
    part_count: usize,
    pending_indexes: VecDeque<usize>,
    incomplete_sites: BTreeSet<String>,
}

impl PartSchedule {
    pub fn new(part_count: usize) -> Self {
        Self { part_count, pending_indexes: (0..part_count).collect(), incomplete_sites: BTreeSet::new() }
    }

    /// Returns the index of the part to run, and its `skipped_sites`.
    pub fn get_next_part(&self) -> Option<(usize, Vec<String>)> {
        Some((*self.pending_indexes.front()?, self.incomplete_sites.iter().cloned().collect()))
    }

    /// Takes the `incomplete_sites` of the part that [`Self::get_next_part`] returned.
    pub fn finish_part(&mut self, incomplete_sites: &[String]) {
        let Some(index) = self.pending_indexes.pop_front() else { return };
        let known_count = self.incomplete_sites.len();
        self.incomplete_sites.extend(incomplete_sites.iter().cloned());
        if self.incomplete_sites.len() > known_count {
            self.pending_indexes = (index + 1..self.part_count).chain(0..index).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn part_ends_at_the_limit_of_entries_or_of_bytes() {
        let limits = PartLimits { entry_count: 3, size: 100 };
        assert_eq!(split_list([1, 1, 1, 99, 1, 101, 1], limits), [0..3, 3..5, 5..6, 6..7]);
    }

    #[test]
    fn part_fits_the_limit_after_normalization() {
        let size = format!("17-100-{}-A", "A".repeat(900)).len();
        let ranges = split_list(vec![size; 20_000], PartLimits::new(false));
        assert!(ranges.iter().all(|range| range.len() * ("chr".len() + size) <= 16 << 20));
    }

    #[test]
    fn earlier_parts_run_again_without_a_site_that_fails() {
        let (mut schedule, mut runs) = (PartSchedule::new(3), Vec::new());
        while let Some((index, skipped_sites)) = schedule.get_next_part() {
            runs.push((index, skipped_sites.len()));
            schedule.finish_part(&if index == 1 { vec!["b".into()] } else { skipped_sites });
        }
        assert_eq!(runs, [(0, 0), (1, 0), (2, 1), (0, 1)]);
    }
}
