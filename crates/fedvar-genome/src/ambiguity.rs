//! Where a variant is, given that an insertion or a deletion can be written anywhere in its repeat.

use crate::interval::Interval;
use crate::normalize::{
    AlleleKind, ContigSequence, classify_allele, compute_search_interval, count_repeat_steps, is_base,
};
use crate::variant::{Variant, VariantAttributes};
use crate::variant_type::{MIN_STRUCTURAL_LENGTH, VariantClass};

/// Returns the bases by which the rightmost representation of the normalized `variant` ends after its own span.
/// That of an insertion has its anchor after the inserted bases. Without `sequence`, a variant has one representation.
pub fn compute_repeat_extension(variant: &Variant, sequence: Option<&dyn ContigSequence>) -> u64 {
    use VariantClass::*;
    let last_start = compute_search_interval(variant, sequence).end;
    match VariantClass::from_variant(variant, VariantAttributes::default()) {
        ShortInsertion | LongInsertion => last_start - variant.position,
        ShortDeletion | LongDeletion => last_start.saturating_sub(variant.position + 1),
        _ => 0,
    }
}

/// Returns the union of the spans of all representations of the normalized `variant`. The variant is in every region
/// that overlaps it.
pub fn compute_certain_interval(variant: &Variant, sequence: Option<&dyn ContigSequence>) -> Interval {
    variant.span().extend_right(compute_repeat_extension(variant, sequence))
}

/// Returns the fully justified interval (GA4GH VRS) of the normalized `variant`, which lacks the anchor base.
/// That of an insertion includes both adjacent bases.
///
/// ```
/// use fedvar_genome::{ambiguity::compute_affected_bases, interval::Interval, variant::Variant};
///
/// let deletion = Variant { position: 2, reference: "CT".into(), alternate: "C".into(), end: 3 };
/// assert_eq!(compute_affected_bases(&deletion, Some(&b"ACTTTG".to_vec())), Interval::new(3, 5));
/// ```
pub fn compute_affected_bases(variant: &Variant, sequence: Option<&dyn ContigSequence>) -> Interval {
    select_affected_bases(compute_certain_interval(variant, sequence), &variant.reference, &variant.alternate)
}

/// Returns [`compute_affected_bases`] from the variant's `certain_interval` and its alleles.
#[inline]
pub fn select_affected_bases(certain_interval: Interval, reference: &str, alternate: &str) -> Interval {
    use VariantClass::*;
    let Interval { start, end } = certain_interval;
    // At the start of a contig, an indel's anchor follows it, and can equal its first base.
    let has_leading_anchor =
        |long: &str, anchor: &str| long.starts_with(anchor) && (start > 1 || !long.ends_with(anchor));
    match VariantClass::from_alleles(reference, alternate, VariantAttributes::default()) {
        Snv | Mnv | ShortComplex | LongComplex | Breakend => certain_interval,
        ShortInsertion | LongInsertion if !has_leading_anchor(alternate, reference) => {
            certain_interval.extend_left((start > 1).into())
        }
        ShortInsertion | LongInsertion | SymbolicInsertion => Interval::new(start, end.max(start + 1)),
        ShortDeletion | LongDeletion if !has_leading_anchor(reference, alternate) => {
            Interval::new(start, end - u64::from(!reference.starts_with(alternate)))
        }
        _ => Interval::new(end.min(start + 1), end),
    }
}

/// The bases by which an allele can move in each direction without changing its haplotype.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shifts {
    pub left: u64,
    pub right: u64,
}

/// Returns the shifts of a deletion or a tandem duplication of `span`, whose first base is the anchor.
///
/// ```
/// use fedvar_genome::{ambiguity::{Shifts, count_symbolic_shifts}, interval::Interval};
///
/// // `AGC` is deleted after the first `C`.
/// let shifts = count_symbolic_shifts(Interval::new(3, 6), &b"TTCAGCAGT".to_vec());
/// assert_eq!(shifts, Shifts { left: 1, right: 2 });
/// ```
pub fn count_symbolic_shifts(span: Interval, sequence: &dyn ContigSequence) -> Shifts {
    let length = span.end - span.start;
    if length == 0 || span.end > sequence.base_count() {
        return Shifts::default();
    }
    let read_pairs = |position: u64, count: u64| {
        let read_bases = |position| sequence.read_bases_after(position, count as usize);
        read_bases(position).into_iter().zip(read_bases(position + length))
    };
    let is_repeated = |&(first, second): &(u8, u8)| is_base(first) && first == second;
    let left = count_in_chunks(span.start, |offset, count| {
        read_pairs(span.start - offset - count, count).rev().take_while(is_repeated).count()
    });
    let right = count_in_chunks(sequence.base_count() - span.end, |offset, count| {
        read_pairs(span.start + offset, count).take_while(is_repeated).count()
    });
    Shifts { left, right }
}

/// Sums `count_matches(offset, length)` over consecutive chunks of `0..max_count`, until one does not match whole.
/// Chunks grow, because most alleles cannot move, and one between segmental duplications can move by 100 kb.
fn count_in_chunks(max_count: u64, count_matches: impl Fn(u64, u64) -> usize) -> u64 {
    let mut offset = 0;
    while offset < max_count {
        let length = offset.clamp(16, 1 << 16).min(max_count - offset);
        let match_count = count_matches(offset, length) as u64;
        offset += match_count;
        if match_count < length {
            break;
        }
    }
    offset
}

/// Returns whether `variant` has `I` or `D` for an allele, as arrays write an indel.
#[inline(always)]
pub fn has_indel_code(variant: &Variant) -> bool {
    [&variant.reference, &variant.alternate].iter().any(|allele| matches!(allele.as_bytes(), b"I" | b"D"))
}

/// Returns `span` with each tandem repeat of at least two copies of a short unit that it touches.
fn include_tandem_repeats(span: Interval, sequence: &dyn ContigSequence) -> Interval {
    let mut repeats = span;
    for length in 1..MIN_STRUCTURAL_LENGTH {
        for edge in [span.start, span.end + 1] {
            // The unit ends before `edge`, or starts there.
            for anchor in [edge.checked_sub(length + 1), edge.checked_sub(1)].into_iter().flatten() {
                let Shifts { left, right } = count_symbolic_shifts(Interval::new(anchor, anchor + length), sequence);
                if left + right >= length {
                    repeats = repeats.enclose(Interval::new((anchor - left).max(1), anchor + length + right));
                }
            }
        }
    }
    repeats
}

/// Returns the repeat of an allele that cannot be left-aligned, if it exceeds the span: that of the letters of an allele
/// such as `-` or `+T`, or any repeat for the codes `I` and `D`.
pub fn find_surrounding_repeat(variant: &Variant, sequence: &dyn ContigSequence) -> Option<Interval> {
    let (alleles, mut repeat) = ([&variant.reference, &variant.alternate], variant.span());
    if has_indel_code(variant) && classify_allele(&variant.alternate) == AlleleKind::Sequence {
        return Some(include_tandem_repeats(repeat, sequence)).filter(|&repeats| repeats != repeat);
    }
    let has_only_letters = alleles.iter().all(|allele| allele.bytes().all(|byte| byte.is_ascii_alphabetic()));
    if has_only_letters || classify_allele(&variant.alternate) != AlleleKind::Sequence {
        return None;
    }
    for bases in alleles.map(|allele| allele.as_bytes().iter().filter(|byte| byte.is_ascii_alphabetic())) {
        for edge in [variant.position, variant.end + 1] {
            let left_count = count_repeat_steps(bases.clone().rev(), (1..edge).rev(), sequence);
            let right_count = count_repeat_steps(bases.clone(), edge.., sequence);
            repeat = Interval::new(
                repeat.start.min(edge - left_count),
                repeat.end.max((edge + right_count).saturating_sub(1)),
            );
        }
    }
    (repeat != variant.span()).then_some(repeat)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::normalize::{SpanFields, normalize_allele};

    #[test]
    fn shifts_end_at_a_mismatch_a_gap_and_the_contig_ends() {
        let sequence = format!("{}G{}NN{}", "CA".repeat(50), "T".repeat(200_000), "A".repeat(40)).into_bytes();
        let cases = [
            ((70, 74), (70, 26)),
            ((70, 73), (0, 0)),
            ((150_000, 150_010), (149_899, 50_091)),
            ((200_102, 200_103), (0, 0)),
            ((200_110, 200_120), (7, 23)),
            ((200_110, 200_150), (0, 0)),
        ];
        for ((start, end), (left, right)) in cases {
            assert_eq!(count_symbolic_shifts(Interval::new(start, end), &sequence), Shifts { left, right }, "{start}");
        }
    }

    /// Compares each indel of up to three bases with all edits of its length that give the same sequence.
    #[test]
    fn intervals_unite_the_equivalent_edits() {
        let text = "AACTTTGCAGCAGCATAC";
        let sequence = text.as_bytes().to_vec();
        let units = ["A", "T", "C", "TT", "CA", "CAG", "AGC", "GCA", "AC"];
        let changes = (1..=3).map(|length| (length, "")).chain(units.map(|unit| (0, unit)));
        let edits = changes
            .flat_map(|(length, bases)| (0..text.len() - length).map(move |start| (start..start + length, bases)));
        let edits = Vec::from_iter(
            edits.map(|(range, bases)| ([&text[..range.start], bases, &text[range.end..]].concat(), range)),
        );
        for (haplotype, _) in edits.iter().filter(|(haplotype, _)| haplotype.ends_with("ATAC")) {
            let ranges = Vec::from_iter(edits.iter().filter(|edit| edit.0 == *haplotype).map(|edit| &edit.1));
            let margin = u64::from(ranges[0].is_empty());
            let start = ranges.iter().map(|range| range.start as u64).min().unwrap();
            let end = ranges.iter().map(|range| range.end as u64).max().unwrap() + margin;
            let variant = normalize_allele(1, text, haplotype, SpanFields::default(), Some(&sequence)).unwrap().variant;
            let affected_bases = compute_affected_bases(&variant, Some(&sequence));
            assert_eq!(affected_bases, Interval::new((start + 1 - margin).max(1), end), "{variant:?}");
            let certain_interval = compute_certain_interval(&variant, Some(&sequence));
            assert_eq!(certain_interval, affected_bases.enclose(variant.span()), "{variant:?}");
            assert_eq!(compute_certain_interval(&variant, None), variant.span());
        }
    }
}
