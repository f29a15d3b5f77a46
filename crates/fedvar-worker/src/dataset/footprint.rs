//! Where on one contig a dataset has anything to say.

use fedvar_formats::summary::PagedSummary;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};
use fedvar_genome::possible_interval::IntervalSource;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::probe::ProbeTarget;

use super::people::ContigPeople;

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
        (0..BIN_WORD_COUNT).any(|index| self.0[index] & other.0[index] != 0)
    }
}

/// Shows without following a pointer that most panels are silent.
#[derive(Clone, Copy)]
pub(crate) struct CoarseFootprint {
    bins: BinSet,
    covers_structural_variants: bool,
    /// A region anywhere on the contig can depend on the summary's table of long intervals. No small variant does.
    has_long_intervals: bool,
}

impl CoarseFootprint {
    #[inline]
    fn depends_on_intervals(&self, target: &ProbeTarget) -> bool {
        let counts_distant_rows = target.lists_rows && self.covers_structural_variants;
        !(counts_distant_rows || (self.has_long_intervals && target.variant.is_none()))
    }

    /// Implies [`ContigFootprint::is_silent`]. `target_bins` are those of the target's interval.
    #[inline]
    pub fn is_silent(&self, target: &ProbeTarget, target_bins: &BinSet) -> bool {
        self.depends_on_intervals(target) && !self.bins.overlaps(target_bins)
    }
}

pub(crate) struct ContigFootprint {
    /// Sorted and disjoint. They contain every row and track, and every base that somebody covers.
    pub intervals: Box<[Interval]>,
    pub coarse: CoarseFootprint,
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
        let intervals = merge_intervals(intervals);
        let coarse = CoarseFootprint {
            bins: BinSet::new(&intervals),
            covers_structural_variants: covered_types.fold(TypeSet::NONE, TypeSet::union).overlaps(TypeSet::STRUCTURAL),
            has_long_intervals: sources.iter().any(|source| summary.long_intervals.contains_key(&source.contig)),
        };
        Self { intervals: intervals.into(), coarse }
    }

    /// Returns `interval` without the bases at its ends that are outside the footprint.
    pub fn clip_interval(&self, interval: Interval) -> Option<Interval> {
        let intervals = &self.intervals[self.intervals.partition_point(|own| own.end < interval.start)..];
        let intervals = &intervals[..intervals.partition_point(|own| own.start <= interval.end)];
        intervals.first()?.enclose(*intervals.last()?).intersect(interval)
    }

    /// See [`ProbeTarget::interval`].
    #[inline]
    pub fn is_silent(&self, target: &ProbeTarget) -> bool {
        self.coarse.depends_on_intervals(target) && !overlaps_any(&self.intervals, target.interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
