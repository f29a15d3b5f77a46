//! The coarse intervals that contain every row and track of a contig. A query outside them needs no page.

use std::ops::ControlFlow;

use fedvar_evaluate::{Block, EvaluateError, Selection, visit_all_rows};
use fedvar_genome::interval::{Interval, MAX_POSITION};

use super::EncodedPart;

/// The head outlives `cache_ttl_s`, so it shows positions only at this resolution.
const BIN_LENGTH: u64 = 256;
/// Intervals with fewer bases between them are joined.
const MIN_GAP_LENGTH: u64 = 1024;
/// A part is occupied as a whole unless at most one in this many of its bases is. That excludes genomes.
const MIN_SPARSITY: u64 = 4;

/// Appends `interval`, widened to whole bins, to `intervals`. None of those starts after it.
fn push_interval(intervals: &mut Vec<Interval>, interval: Interval) {
    let binned = Interval::new(interval.start / BIN_LENGTH * BIN_LENGTH, interval.end | (BIN_LENGTH - 1));
    let binned = Interval::new(binned.start, binned.end.min(MAX_POSITION));
    match intervals.last_mut() {
        Some(last) if binned.start <= last.end + MIN_GAP_LENGTH => *last = last.enclose(binned),
        _ => intervals.push(binned),
    }
}

/// Returns the union of `intervals` in whole bins, sorted and without short gaps.
pub(super) fn coarsen_intervals(mut intervals: Vec<Interval>) -> Vec<Interval> {
    intervals.sort_unstable();
    let mut coarse_intervals = Vec::new();
    intervals.into_iter().for_each(|interval| push_interval(&mut coarse_intervals, interval));
    coarse_intervals
}

impl EncodedPart {
    /// Returns intervals that contain the part's tracks, and the certain or possible interval of each of its rows.
    pub fn list_occupied_intervals(&self) -> Vec<Interval> {
        let intervals = self.find_occupied_intervals().expect("the blocks were encoded here");
        let occupied_count: u64 = intervals.iter().map(|interval| interval.base_count()).sum();
        if occupied_count * MIN_SPARSITY <= self.interval.base_count() {
            return intervals;
        }
        Vec::from_iter(intervals.into_iter().reduce(Interval::enclose))
    }

    fn find_occupied_intervals(&self) -> Result<Vec<Interval>, EvaluateError> {
        let mut intervals = Vec::new();
        visit_all_rows(&self.counts, Selection::overlapping(self.interval), |row| {
            push_interval(&mut intervals, row.key.get_certain_interval());
            Ok(ControlFlow::Continue(()))
        })?;
        intervals.extend(Block::list_track_intervals(&self.counts)?);
        Ok(coarsen_intervals(intervals))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_grow_to_bins_and_lose_short_gaps() {
        let intervals = [(5000, 5000), (300, 310), (1500, 1600), (9000, MAX_POSITION)];
        let expected = [(256, 1791), (4864, 5119), (8960, MAX_POSITION)];
        let convert = |(start, end)| Interval::new(start, end);
        assert_eq!(coarsen_intervals(intervals.map(convert).into()), expected.map(convert));
    }
}
