//! Tells what a record can stand for if its REF contradicts the reference, or its alleles are not bases.

use crate::normalize::{ContigSequence, SpanFields, is_base, matches_bases, normalize_allele};
use crate::variant::Variant;
use crate::variant_type::VariantClass;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Misreading {
    /// Its ALT is the reference, so the people with its REF carry this variant.
    Exchanged(Variant),
    /// Its carriers can have any SNV in its span, as on the other strand.
    Substitution,
    /// Its carriers can have any small variant in its span.
    Unknown,
}

impl Misreading {
    /// Returns `None` for a valid `variant`, and for one that is not spelled out.
    #[inline]
    pub fn find(variant: &Variant, sequence: &dyn ContigSequence) -> Option<Self> {
        let Variant { position, reference, alternate, .. } = variant;
        let has_reference = matches_bases(*position, reference, sequence);
        if has_reference && has_only_bases(variant, Some(sequence))
            || !VariantClass::from_variant(variant, Default::default()).is_spelled()
        {
            return None;
        }
        let is_exchanged = !has_reference && matches_bases(*position, alternate, sequence);
        let exchange = || normalize_allele(*position, alternate, reference, SpanFields::default(), Some(sequence));
        if let Some(allele) = (is_exchanged && reference.bytes().all(is_base)).then(exchange).flatten() {
            return Some(Self::Exchanged(allele.variant));
        }
        // Arrays write an indel with the codes I and D.
        let is_ambiguity_code = |letter| b"ACGTNRYSWKMBHV".contains(&letter);
        let is_substitution =
            reference.len() == alternate.len() && reference.bytes().chain(alternate.bytes()).all(is_ambiguity_code);
        Some(if is_substitution { Self::Substitution } else { Self::Unknown })
    }
}

/// Returns whether both alleles are A, C, G and T, apart from letters over ambiguous bases of the reference.
pub(crate) fn has_only_bases(variant: &Variant, sequence: Option<&dyn ContigSequence>) -> bool {
    let is_valid = |(letter, position): (u8, u64)| {
        let get_reference_base = || sequence?.get_base(position).filter(|_| position <= variant.end);
        is_base(letter) || letter.is_ascii_alphabetic() && get_reference_base().is_some_and(|base| !is_base(base))
    };
    [&variant.reference, &variant.alternate].iter().all(|allele| allele.bytes().zip(variant.position..).all(is_valid))
}
