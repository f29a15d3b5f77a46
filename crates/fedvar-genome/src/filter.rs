//! Conditions on the variants of a query.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::interval::Interval;
use crate::variant::{Variant, VariantAttributes};
use crate::variant_type::{TypeSet, VariantType, compute_variant_length};

/// Keeps the normalized variants that meet every condition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VariantFilter {
    pub variant_types: TypeSet,
    /// A variant of unknown length is kept.
    pub lengths: RangeInclusive<u64>,
    pub positions: RangeInclusive<u64>,
    pub ends: RangeInclusive<u64>,
    /// A pattern of IUPAC codes. An indel also matches without its anchor base.
    pub reference: Option<String>,
    pub alternate: Option<String>,
    pub overlap: Option<ReciprocalOverlap>,
}

/// Keeps a span whose overlap with `region` is at least `min_fraction` of each of the two.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReciprocalOverlap {
    pub region: Interval,
    pub min_fraction: f64,
}

impl ReciprocalOverlap {
    fn matches(self, span: Interval) -> bool {
        let overlap_length = span.intersect(self.region).map_or(0, Interval::base_count);
        overlap_length as f64 / span.base_count().max(self.region.base_count()) as f64 >= self.min_fraction
    }
}

impl VariantFilter {
    pub fn matches(&self, variant: &Variant, attributes: VariantAttributes) -> bool {
        let matches_spelling = |anchor_length: usize| {
            self.positions.contains(&(variant.position + anchor_length as u64))
                && matches_pattern(&variant.reference.as_bytes()[anchor_length..], self.reference.as_deref())
                && matches_pattern(&variant.alternate.as_bytes()[anchor_length..], self.alternate.as_deref())
        };
        let variant_type = TypeSet::from_variant(variant, attributes);
        let has_pattern = self.reference.is_some() || self.alternate.is_some();
        let has_anchor = TypeSet::from_types(&[VariantType::Indel]).contains(variant_type)
            && variant.reference.bytes().next() == variant.alternate.bytes().next();
        self.variant_types.contains(variant_type)
            && compute_variant_length(variant).is_none_or(|length| self.lengths.contains(&length))
            && self.overlap.is_none_or(|overlap| overlap.matches(variant.span()))
            && self.ends.contains(&variant.end)
            && (matches_spelling(0) || has_pattern && has_anchor && matches_spelling(1))
    }
}

/// Returns a bit for each base of an IUPAC code, or 0 for any other byte.
pub fn get_base_set(code: u8) -> usize {
    let code = match code.to_ascii_uppercase() {
        b'U' => b'T',
        code => code,
    };
    b"=ACMGRSVTWYHKDBN".iter().position(|&candidate| candidate == code).unwrap_or(0)
}

fn matches_pattern(bases: &[u8], pattern: Option<&str>) -> bool {
    let matches_code = |(&base, code)| get_base_set(base) != 0 && get_base_set(base) & !get_base_set(code) == 0;
    pattern.is_none_or(|pattern| pattern.len() == bases.len() && bases.iter().zip(pattern.bytes()).all(matches_code))
}
