//! Compares haplotypes, because aligners and callers divide one haplotype into variants in different ways.
//!
//! A *composite* is the haplotype of an MNV, of a complex allele, or of several nearby variants of one person. A query
//! is related to it if some alignment of the composite to the reference, of nearly the least cost in some cost
//! model, contains the query.

mod allele;
mod bound;
mod column;
mod composite;
mod decomposition;
mod distance;
mod search;
#[cfg(test)]
mod tests;

pub use self::allele::Allele;
pub use self::composite::{CarriedAllele, Phase};
pub use self::decomposition::list_short_changes;
pub use self::search::{CompositeSearch, Owner, RegionTarget, Target, VariantCondition};
use crate::interval::Interval;
use crate::normalize::{ContigSequence, is_base};
use crate::variant::Variant;
use crate::variant_type::MIN_STRUCTURAL_LENGTH;

/// The most bases between two consecutive variants of a cluster.
pub const MAX_CLUSTER_GAP: u64 = 10;
/// The bases of a repeat, after its first unit, that show that it is one.
const MIN_REPEATED_BASE_COUNT: usize = 8;
const MAX_REPEAT_LENGTH: u64 = 1000;

/// Returns the interval that a variant must overlap to be in a composite that is related to a target with
/// `affected_bases`. It has two cluster gaps on each side, and the tandem repeats that continue past the first.
pub fn compute_neighborhood(affected_bases: Interval, sequence: Option<&dyn ContigSequence>) -> Interval {
    let add_gaps = |interval: Interval| interval.extend_left(MAX_CLUSTER_GAP).extend_right(MAX_CLUSTER_GAP);
    let inner = add_gaps(affected_bases);
    add_gaps(sequence.map_or(inner, |sequence| include_repeats(inner, MAX_REPEAT_LENGTH, sequence)))
}

/// Returns an interval that the left-aligned span of each variant of `neighborhood` overlaps. A duplication is
/// written before the bases that it repeats.
pub fn compute_row_interval(neighborhood: Interval, sequence: Option<&dyn ContigSequence>) -> Interval {
    let margin = if sequence.is_some() { MIN_STRUCTURAL_LENGTH } else { 0 };
    Interval::new(neighborhood.start.saturating_sub(margin).max(1), neighborhood.end)
}

/// Returns the positions at which one of two SNVs must be for their composite to be related to `query`, or `None` if
/// no such composite is. `query` is an indel of A, C, G and T with `affected_bases`, or a third SNV.
///
/// Two mismatches cost as much as the query and one further edit only if both are gaps of one base. Between those the
/// haplotype is the shifted reference, whose first mismatch is at an end of the query's repeat.
pub fn find_related_pair_positions(query: &Variant, affected_bases: Interval) -> Option<Interval> {
    /// Without a reference, the repeat can continue in the alleles of the SNVs.
    const MARGIN: u64 = 2;
    (query.reference.len().abs_diff(query.alternate.len()) == 1)
        .then(|| affected_bases.extend_left(MARGIN).extend_right(MARGIN))
}

/// Extends `interval` by the tandem repeats that are adjacent to it, each by one unit and up to `max_length` bases.
fn include_repeats(interval: Interval, max_length: u64, sequence: &dyn ContigSequence) -> Interval {
    let last_left_position = interval.start.saturating_sub(1);
    let read_left = |length: usize| {
        let length = length.min(last_left_position as usize);
        let mut bases = sequence.read_bases_after(last_left_position - length as u64, length);
        // A position beyond the contig has no neighbor.
        bases.truncate(if bases.len() == length { length } else { 0 });
        bases.reverse();
        bases
    };
    let left_length = measure_repeat(max_length, read_left);
    let right_length = measure_repeat(max_length, |length| sequence.read_bases_after(interval.end, length));
    interval.extend_left(left_length).extend_right(right_length)
}

/// Returns the length of the longest repeat of a short unit at the start of a sequence, or 0. `read_bases` returns up to
/// the given number of its first bases.
fn measure_repeat(max_length: u64, read_bases: impl Fn(usize) -> Vec<u8>) -> u64 {
    const MAX_PERIOD: usize = MIN_STRUCTURAL_LENGTH as usize - 1;
    let mut bases = read_bases(MAX_PERIOD + MIN_REPEATED_BASE_COUNT);
    let Some(&start) = bases.first_chunk::<MIN_REPEATED_BASE_COUNT>().filter(|start| is_base(start[0])) else {
        return 0;
    };
    let windows = bases.windows(MIN_REPEATED_BASE_COUNT).enumerate().skip(1);
    let periods = Vec::from_iter(windows.filter(|(_, window)| **window == start).map(|(period, _)| period));
    if !periods.is_empty() {
        bases = read_bases(MAX_PERIOD + max_length as usize);
    }
    let measure_period = |period: usize| {
        let pairs = bases.iter().zip(&bases[period..]).take(max_length as usize);
        period + pairs.take_while(|(left, right)| left == right).count()
    };
    periods.into_iter().map(measure_period).max().unwrap_or(0) as u64
}

#[cfg(test)]
mod repeat_tests {
    use super::*;

    #[test]
    fn interval_includes_each_adjacent_repeat() {
        let sequence = format!("G{}TGCAT{}T", "CA".repeat(10), "AAG".repeat(30)).into_bytes();
        let include = |start, end, max_length| include_repeats(Interval::new(start, end), max_length, &sequence);
        assert_eq!(include(22, 26, 1000), Interval::new(2, 116));
        // Each multiple of the unit up to 48 bases is a period too.
        assert_eq!(include(22, 26, 10), Interval::new(2, 84));
        for (start, end) in [(1, 22), (23, 25), (200, 300)] {
            assert_eq!(include(start, end, 1000), Interval::new(start, end));
        }
    }
}
