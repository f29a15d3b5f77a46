//! Where on one contig a dataset has anything to say.

use std::sync::Arc;

use fedvar_formats::summary::PagedSummary;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_genome::possible_interval::IntervalSource;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::probe::ProbeTarget;

use super::people::ContigPeople;

const INTERVALS_PER_BUCKET: u64 = 2;
const BIN_SHIFT: u32 = 17;
const BIN_WORD_COUNT: usize = 8;
const BIN_COUNT: u64 = 64 * BIN_WORD_COUNT as u64;

/// One bit for each bin of 128 kb, modulo [`BIN_COUNT`]. The genes of a large panel set about one bit in twenty.
#[derive(Clone, Copy, Default)]
pub(crate) struct BinSet([u64; BIN_WORD_COUNT]);

impl BinSet {
    pub fn new(intervals: &[Interval]) -> Self {
        let mut set = Self::default();
        for interval in intervals {
            for bin in (interval.start >> BIN_SHIFT..=interval.end >> BIN_SHIFT).take(BIN_COUNT as usize) {
                set.0[(bin % BIN_COUNT / 64) as usize] |= 1 << (bin % 64);
            }
        }
        set
    }

    #[inline]
    fn overlaps(&self, other: &Self) -> bool {
        (0..BIN_WORD_COUNT).fold(0, |bits, index| bits | self.0[index] & other.0[index]) != 0
    }
}

/// A clone shares the intervals.
#[derive(Clone)]
pub(crate) struct ContigFootprint {
    /// They show without following a pointer that most panels are silent.
    bins: BinSet,
    /// Sorted and disjoint. They contain every row and track, and every base that somebody covers.
    pub intervals: Arc<[Interval]>,
    /// For each bucket of positions, the number of intervals that end before it. The last bucket has no end.
    bucket_offsets: Arc<[u32]>,
    bucket_shift: u8,
    covers_structural_variants: bool,
    /// A region anywhere on the contig can depend on the summary's table of long intervals. No small variant does.
    has_long_intervals: bool,
}

impl ContigFootprint {
    pub fn new(assembly: &str, contig: &ContigKey, summary: &PagedSummary, people: &ContigPeople) -> Self {
        let sources = IntervalSource::list_sources(assembly, contig);
        let refined_people = people.refinement.iter().map(|(people, _)| &**people);
        let coverages = refined_people.chain([people]).map(|people| &people.coverage);
        let mut intervals =
            summary.contigs.get(contig).map(|contig| contig.index.list_occupied_intervals()).unwrap_or_default();
        intervals.extend(coverages.clone().flat_map(|coverage| coverage.list_covered_intervals()));
        let covered_types = coverages.map(|coverage| coverage.get_covered_types());
        Self {
            covers_structural_variants: covered_types.fold(TypeSet::NONE, TypeSet::union).overlaps(TypeSet::STRUCTURAL),
            has_long_intervals: sources.iter().any(|source| summary.long_intervals.contains_key(&source.contig)),
            ..Self::from_intervals(merge_intervals(intervals))
        }
    }

    fn from_intervals(intervals: Vec<Interval>) -> Self {
        let last_start = intervals.last().map_or(0, |interval| interval.start);
        let bucket_length = last_start / (intervals.len() as u64 / INTERVALS_PER_BUCKET + 1);
        let bucket_shift = bucket_length.next_power_of_two().ilog2() as u8;
        let find_offset =
            |bucket: u64| intervals.partition_point(|interval| interval.end < bucket << bucket_shift) as u32;
        Self {
            bins: BinSet::new(&intervals),
            bucket_offsets: (0..=last_start >> bucket_shift).map(find_offset).collect(),
            bucket_shift,
            intervals: intervals.into(),
            covers_structural_variants: false,
            has_long_intervals: false,
        }
    }

    #[inline]
    fn find_bucket(&self, position: u64) -> usize {
        ((position >> self.bucket_shift) as usize).min(self.bucket_offsets.len() - 1)
    }

    /// Loads the cache lines at which a search for `position` starts.
    #[inline]
    pub fn prefetch_bucket(&self, position: u64) {
        let start = self.bucket_offsets[self.find_bucket(position)] as usize;
        let get_end = |index: usize| self.intervals.get(index).map(|interval| interval.end);
        std::hint::black_box((get_end(start), get_end(start + 4)));
    }

    #[inline]
    pub fn shares_bin(&self, bins: &BinSet) -> bool {
        self.bins.overlaps(bins)
    }

    /// Returns the intervals that end at `position` or later. A search of an exome's would miss the cache six times.
    #[inline]
    fn list_intervals_from(&self, position: u64) -> &[Interval] {
        let bucket = self.find_bucket(position);
        let start = self.bucket_offsets[bucket] as usize;
        let end = self.bucket_offsets.get(bucket + 1).map_or(self.intervals.len(), |&offset| offset as usize);
        &self.intervals[start + self.intervals[start..end].partition_point(|interval| interval.end < position)..]
    }

    /// Returns `interval` without the bases at its ends that are outside the footprint.
    pub fn clip_interval(&self, interval: Interval) -> Option<Interval> {
        let intervals = self.list_intervals_from(interval.start);
        let later_intervals = self.list_intervals_from(interval.end);
        let has_last_base = later_intervals.first().is_some_and(|own| own.start <= interval.end);
        let intervals = &intervals[..intervals.len().checked_sub(later_intervals.len())? + usize::from(has_last_base)];
        intervals.first()?.enclose(*intervals.last()?).intersect(interval)
    }

    /// See [`ProbeTarget::interval`], whose bins are `target_bins`.
    #[inline]
    pub fn is_silent(&self, target: &ProbeTarget, target_bins: &BinSet) -> bool {
        let Interval { start, end } = target.interval;
        let counts_distant_rows = target.lists_rows && self.covers_structural_variants;
        let has_interval = || self.list_intervals_from(start).first().is_some_and(|interval| interval.start <= end);
        !(counts_distant_rows
            || (self.has_long_intervals && target.variant.is_none())
            || (self.bins.overlaps(target_bins) && has_interval()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_give_the_intervals_of_a_binary_search() {
        let starts = [1, 20, 21_000, 21_100, 21_200, 32_768, 900_000, 1_048_576];
        for interval_count in 0..=starts.len() {
            let mut intervals =
                Vec::from_iter(starts[..interval_count].iter().map(|&start| Interval::new(start, start + 9)));
            intervals.extend((interval_count % 2 == 1).then(|| Interval::new(2_000_000, Interval::WHOLE_CONTIG.end)));
            let footprint = ContigFootprint::from_intervals(intervals.clone());
            for position in starts.iter().flat_map(|start| start - 1..start + 12).chain([500_000, 9_000_000]) {
                let expected = &intervals[intervals.partition_point(|interval| interval.end < position)..];
                assert_eq!(footprint.list_intervals_from(position), expected, "{position} in {intervals:?}");
                for region in
                    [0, 5, 19, 100, 12_000, 3_000_000].map(|length| Interval::new(position, position + length))
                {
                    let expected = intervals.iter().filter_map(|own| own.intersect(region)).reduce(Interval::enclose);
                    assert_eq!(footprint.clip_interval(region), expected, "{region:?} in {intervals:?}");
                }
            }
        }
    }

    #[test]
    fn overlapping_intervals_share_a_bin() {
        let positions = [1, (1 << BIN_SHIFT) - 1, 1 << BIN_SHIFT, 9_000_000, BIN_COUNT << BIN_SHIFT, 240_000_000];
        let list_intervals = |&start: &u64| positions.map(|end| Interval::new(start, end.max(start)));
        let intervals = Vec::from_iter(positions.iter().flat_map(list_intervals).chain([Interval::WHOLE_CONTIG]));
        let shares_bin = |left, right| BinSet::new(&[left]).overlaps(&BinSet::new(&[right]));
        for &left in &intervals {
            assert!(intervals.iter().all(|&right| !left.overlaps(right) || shares_bin(left, right)), "{left:?}");
        }
        assert!(!shares_bin(Interval::new(1, 100_000), Interval::new(200_000, 9_000_000)));
    }
}
