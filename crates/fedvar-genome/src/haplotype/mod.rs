//! Compares haplotypes, because aligners and callers divide one haplotype into variants in different ways.
//!
//! A *composite* is the haplotype of an MNV, of a complex allele, or of several nearby variants of one person. A query
//! is related to it if some alignment of the composite to the reference, of nearly the least cost, contains the query.

mod allele;
mod bound;
mod composite;
mod decomposition;
mod distance;
mod search;
#[cfg(test)]
mod tests;

pub use self::allele::Allele;
pub use self::composite::{CarriedAllele, Phase};
use self::distance::{COST_TOLERANCE, GAP_OPENING_COST, MISMATCH_COST};
pub use self::search::{CompositeSearch, RegionTarget, Target, VariantCondition};
use crate::interval::Interval;
use crate::normalize::{ContigSequence, is_base};
use crate::variant::Variant;
use crate::variant_type::MIN_STRUCTURAL_LENGTH;

/// The most bases between two consecutive variants of a cluster.
pub const MAX_CLUSTER_GAP: u64 = 10;
/// The bases of a repeat, after its first unit, that show that it is one.
const MIN_REPEATED_BASE_COUNT: u64 = 8;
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
    const MAX_COST: usize = 2 * MISMATCH_COST + COST_TOLERANCE;
    const _: () = assert!(3 * MISMATCH_COST > MAX_COST && 2 * (GAP_OPENING_COST + 2) > MAX_COST);
    const _: () = assert!(MISMATCH_COST + 2 * (GAP_OPENING_COST + 1) > MAX_COST);
    /// Without a reference, the repeat can continue in the alleles of the SNVs.
    const MARGIN: u64 = 2;
    (query.reference.len().abs_diff(query.alternate.len()) == 1)
        .then(|| affected_bases.extend_left(MARGIN).extend_right(MARGIN))
}

/// Extends `interval` by the tandem repeats that are adjacent to it, each by one unit and up to `max_length` bases.
fn include_repeats(interval: Interval, max_length: u64, sequence: &dyn ContigSequence) -> Interval {
    let left_length = measure_repeat(max_length, |distance| sequence.get_base(interval.start.checked_sub(distance)?));
    let right_length = measure_repeat(max_length, |distance| sequence.get_base(interval.end + distance));
    interval.extend_left(left_length).extend_right(right_length)
}

/// Returns the length of the longest repeat of a short unit in the bases at the distances from 1 on, or 0.
fn measure_repeat(max_length: u64, get_base: impl Fn(u64) -> Option<u8>) -> u64 {
    let Some(first_base) = get_base(1).filter(|&base| is_base(base)) else { return 0 };
    // Each period compares the same bases, so each is read once. The index is the distance less 1.
    let mut bases = Vec::with_capacity(2 * MIN_STRUCTURAL_LENGTH as usize);
    let mut get_base = |distance: u64| {
        while (bases.len() as u64) < distance {
            bases.push(get_base(bases.len() as u64 + 1));
        }
        bases[distance as usize - 1]
    };
    let measure_period = |period: u64| {
        get_base(1 + period).filter(|&base| base == first_base)?;
        let is_repeated =
            |&distance: &u64| get_base(distance).is_some_and(|base| get_base(distance + period) == Some(base));
        let repeated_count = (1..=max_length).take_while(is_repeated).count() as u64;
        (repeated_count >= MIN_REPEATED_BASE_COUNT).then_some(period + repeated_count)
    };
    (1..MIN_STRUCTURAL_LENGTH).filter_map(measure_period).max().unwrap_or(0)
}
