//! The tandem duplications that a structural insertion may represent.

use crate::interval::Interval;
use crate::normalize::{ContigSequence, get_symbolic_id, is_base};
use crate::variant::{Variant, VariantAttributes};
use crate::variant_type::{VariantClass, compute_variant_length, is_mobile_element};

/// Short enough that a copy with sequencing errors still contains some of the sampled k-mers.
const KMER_LENGTH: u64 = 16;
const MAX_KMER_COUNT: u64 = 64;

/// Returns the spans of the duplications of the length of `insertion` that start and that end at its position.
/// There is none for a mobile element, an unknown length, or a variant that is no structural insertion.
/// A complex allele that gains at least 50 bases counts as one. Spelled bases must resemble the span.
pub fn list_duplication_spans(
    insertion: &Variant,
    attributes: VariantAttributes,
    sequence: Option<&dyn ContigSequence>,
) -> impl Iterator<Item = Interval> {
    let (reference_length, alternate_length) = (insertion.reference.len() as u64, insertion.alternate.len() as u64);
    let lengths = match VariantClass::from_variant(insertion, attributes) {
        VariantClass::LongInsertion => [compute_variant_length(insertion, attributes), None],
        // With a REF of one base, such as `N`, ALT can be the inserted bases with or without an anchor base.
        VariantClass::LongComplex => {
            [alternate_length.checked_sub(reference_length), (reference_length == 1).then_some(alternate_length)]
        }
        VariantClass::SymbolicInsertion if !get_symbolic_id(&insertion.alternate).is_some_and(is_mobile_element) => {
            [attributes.get_insertion_length(), None]
        }
        _ => [None, None],
    };
    let anchor = Interval::new(insertion.position, insertion.position);
    let spans = lengths.into_iter().flatten().flat_map(move |length| {
        let preceding_span = (length <= anchor.start).then(|| anchor.extend_left(length));
        std::iter::once(anchor.extend_right(length)).chain(preceding_span)
    });
    spans.filter(move |&span| may_copy_span(insertion, span, sequence))
}

/// Returns false if the ALT of `insertion` consists of bases and contains none of the sampled k-mers of `span`.
fn may_copy_span(insertion: &Variant, span: Interval, sequence: Option<&dyn ContigSequence>) -> bool {
    let Some(sequence) = sequence.filter(|_| insertion.alternate.bytes().all(is_base)) else { return true };
    let step = span.base_count().div_ceil(MAX_KMER_COUNT) as usize;
    (span.start..=span.end.saturating_sub(KMER_LENGTH)).step_by(step).any(|position| {
        let bases = (1..=KMER_LENGTH).map(|offset| sequence.get_base(position + offset).map(char::from));
        bases.collect::<Option<String>>().is_some_and(|kmer| insertion.alternate.contains(&kmer))
    })
}
