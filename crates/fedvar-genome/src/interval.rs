//! Genomic intervals.

use serde::{Deserialize, Serialize};

/// The largest position that a file or a query can name. Sums of positions cannot overflow.
pub const MAX_POSITION: u64 = 1 << 48;

/// A 1-based, inclusive interval. Position 0 is valid, because VCF uses it for telomeres.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Interval {
    pub start: u64,
    pub end: u64,
}

impl Interval {
    pub const WHOLE_CONTIG: Self = Self::new(0, MAX_POSITION);

    #[inline]
    pub const fn new(start: u64, end: u64) -> Self {
        Self { start, end }
    }

    #[inline]
    pub const fn base_count(self) -> u64 {
        self.end - self.start + 1
    }

    #[inline]
    pub const fn overlaps(self, other: Self) -> bool {
        self.start <= other.end && other.start <= self.end
    }

    #[inline]
    pub const fn contains(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// Returns the smallest interval that contains both.
    #[inline]
    pub fn enclose(self, other: Self) -> Self {
        Self::new(self.start.min(other.start), self.end.max(other.end))
    }

    #[inline]
    pub const fn extend_left(self, base_count: u64) -> Self {
        Self::new(self.start.saturating_sub(base_count), self.end)
    }

    #[inline]
    pub const fn extend_right(self, base_count: u64) -> Self {
        Self::new(self.start, self.end.saturating_add(base_count))
    }

    #[inline]
    pub fn intersect(self, other: Self) -> Option<Self> {
        self.overlaps(other).then(|| Self::new(self.start.max(other.start), self.end.min(other.end)))
    }
}

/// Returns whether `span` overlaps one of `intervals`, which are sorted and disjoint.
#[inline]
pub fn overlaps_any(intervals: &[Interval], span: Interval) -> bool {
    let index = intervals.partition_point(|interval| interval.end < span.start);
    intervals.get(index).is_some_and(|interval| interval.start <= span.end)
}

/// Returns the union of `intervals` as sorted intervals that neither overlap nor touch.
pub fn merge_intervals(mut intervals: Vec<Interval>) -> Vec<Interval> {
    intervals.sort_unstable();
    intervals.dedup_by(|next, previous| {
        let is_connected = next.start <= previous.end + 1;
        if is_connected {
            previous.end = previous.end.max(next.end);
        }
        is_connected
    });
    intervals
}

/// Returns the positions that are in both lists, each of which is sorted and disjoint.
pub fn intersect_intervals(left: &[Interval], right: &[Interval]) -> Vec<Interval> {
    let list_overlaps = |&interval: &Interval| {
        let candidates = &right[right.partition_point(|other| other.end < interval.start)..];
        candidates.iter().map_while(move |other| other.intersect(interval))
    };
    left.iter().flat_map(list_overlaps).collect()
}

/// Returns the intervals of a contig outside the sorted, disjoint `gaps`.
pub fn complement(gaps: &[Interval]) -> Vec<Interval> {
    let (mut intervals, mut start) = (Vec::new(), 0);
    for gap in gaps {
        // Position 0 alone is no base.
        if gap.start > start.max(1) {
            intervals.push(Interval::new(start, gap.start - 1));
        }
        start = gap.end + 1;
    }
    if start <= MAX_POSITION {
        intervals.push(Interval::new(start, MAX_POSITION));
    }
    intervals
}
