//! Conditions on the variants of a query.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::interval::{Interval, MAX_POSITION};
use crate::normalize::get_symbolic_id;
use crate::possible_interval::{Placement, PossibleInterval};
use crate::variant::{Variant, VariantAttributes};
use crate::variant_type::{
    MIN_STRUCTURAL_LENGTH, TypeSet, VariantClass, VariantType, compute_variant_length, is_mobile_element,
};

/// Keeps the normalized variants that meet every condition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VariantFilter {
    pub variant_types: TypeSet,
    /// The types that can meet a condition on consequences. They narrow only the types that a file must cover, because
    /// a variant of another type can still be a related one.
    pub implied_types: TypeSet,
    /// A variant of unknown length is kept, unless these lengths are all short and it is not known to be.
    pub lengths: RangeInclusive<u64>,
    pub positions: RangeInclusive<u64>,
    pub ends: RangeInclusive<u64>,
    /// The first base of the query's regions. It is no condition, but with `positions` it can imply a length.
    pub region_start: u64,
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
        let class = VariantClass::from_variant(variant, attributes);
        let has_type = self.keeps_class(class)
            || class.is_spelled()
                && self.keeps_class(VariantClass::classify_for_coverage(&variant.reference, &variant.alternate));
        let length = compute_variant_length(variant, attributes);
        let is_too_long = length.is_none()
            && *self.lengths.end() < MIN_STRUCTURAL_LENGTH
            && attributes.get_insertion_length().is_none_or(|length| length > *self.lengths.end());
        has_type && !is_too_long && self.keeps_size(length, Some(variant.span())) && self.keeps_spelling(variant, class)
    }

    /// Returns whether the filter can keep a variant that matches `query`. A symbolic one matches every end.
    pub fn can_keep_query(&self, query: &Variant) -> bool {
        match VariantClass::from_variant(query, VariantAttributes::default()) {
            class if class.is_spelled() || class == VariantClass::Breakend => self.matches(query, Default::default()),
            class => {
                // The record's SVTYPE decides the type of an unknown ID.
                let types = if class == VariantClass::OtherSymbolic { TypeSet::STRUCTURAL } else { class.into() };
                self.variant_types.overlaps(types) && self.keeps_spelling(query, class)
            }
        }
    }

    /// Returns whether `variant`, which does not match, may be another spelling of a variant that does.
    pub fn may_match(&self, variant: &Variant, attributes: VariantAttributes) -> bool {
        use VariantClass::*;
        let class = VariantClass::from_variant(variant, attributes);
        let length = compute_variant_length(variant, attributes);
        let (reference_length, alternate_length) = (variant.reference.len(), variant.alternate.len());
        let may_be = |classes: &[VariantClass], length: Option<u64>, span: Option<Interval>| {
            classes.iter().any(|&class| self.keeps_class(class))
                && self.keeps_size(length, span)
                && (self.keeps_spelling(variant, class)
                    || !class.is_spelled() && self.keeps_unspelled_allele(variant.position))
        };
        let known_span = length.map(|_| variant.span());
        match class {
            _ if self.keeps_shifted_indel(variant, attributes) => true,
            Snv | ShortInsertion | ShortDeletion | Mnv | ShortComplex => false,
            LongDeletion => may_be(&[SymbolicDeletion], length, known_span),
            LongComplex => {
                let pure_classes = match alternate_length > reference_length {
                    true => &[LongInsertion, Duplication],
                    false => &[LongDeletion, SymbolicDeletion],
                };
                let may_be_inversion = reference_length.min(alternate_length) as u64 >= MIN_STRUCTURAL_LENGTH;
                may_be(pure_classes, Some(reference_length.abs_diff(alternate_length) as u64), known_span)
                    || may_be(&[Snv], Some(1), known_span)
                    || may_be_inversion && may_be(&[Inversion], length, known_span)
            }
            LongInsertion | SymbolicInsertion => {
                // Left-alignment puts a tandem copy before the bases that it repeats.
                let length = length.or(attributes.get_insertion_length());
                may_be(&[class], length, Some(variant.span()))
                    || !get_symbolic_id(&variant.alternate).is_some_and(is_mobile_element)
                        && may_be(&[Duplication], length, length.map(|length| variant.span().extend_right(length)))
            }
            SymbolicDeletion | Inversion => may_be(&[class], length, known_span),
            Duplication => may_be(&[class, SymbolicInsertion], length, known_span),
            CopyNumber => may_be(&[class, SymbolicDeletion, Duplication], length, known_span),
            OtherSymbolic => {
                may_be(&[class, SymbolicInsertion, SymbolicDeletion, Duplication, Inversion], length, known_span)
            }
            VariantClass::Breakend => may_be(&[class], None, Some(variant.span())),
        }
    }

    /// Returns the types of the variants that can meet every condition. A file must cover one to support "absent".
    pub fn compute_queried_types(&self) -> TypeSet {
        use VariantClass::*;
        const SHORT: u64 = MIN_STRUCTURAL_LENGTH - 1;
        const LONG: RangeInclusive<u64> = MIN_STRUCTURAL_LENGTH..=u64::MAX;
        // Each class with its lengths, and the distances from its position to its end.
        let classes = [
            (Snv, 1..=1, 0..=0),
            (Mnv, 2..=SHORT, 1..=SHORT),
            (ShortInsertion, 1..=SHORT, 0..=0),
            (ShortDeletion, 1..=SHORT, 1..=SHORT),
            (ShortComplex, 2..=SHORT, 0..=SHORT),
            (LongInsertion, LONG, 0..=0),
            (LongDeletion, LONG, LONG),
            (LongComplex, LONG, 0..=u64::MAX),
            (SymbolicInsertion, LONG, 0..=0),
            (SymbolicDeletion, LONG, LONG),
            (Duplication, LONG, LONG),
            (Inversion, LONG, LONG),
            (CopyNumber, LONG, LONG),
            (VariantClass::Breakend, LONG, 0..=0),
            (OtherSymbolic, LONG, LONG),
        ];
        let overlaps = |left: &RangeInclusive<u64>, right: &RangeInclusive<u64>| {
            left.start().max(right.start()) <= left.end().min(right.end())
        };
        let kept_distances = self.compute_end_distances();
        let classes = classes.into_iter().filter(|(class, lengths, distances)| {
            overlaps(lengths, &self.lengths) && overlaps(distances, &kept_distances) && self.fits_patterns(*class)
        });
        self.variant_types.intersect(self.implied_types).intersect(classes.map(|(class, ..)| class).collect())
    }

    /// Returns the distances from its position to its end that a kept variant can have.
    fn compute_end_distances(&self) -> RangeInclusive<u64> {
        let min_position = self.positions.start().saturating_sub(self.has_pattern().into());
        let mut min_distance = self.region_start.max(*self.ends.start()).saturating_sub(*self.positions.end());
        let mut max_distance = self.ends.end().saturating_sub(min_position);
        if let Some(ReciprocalOverlap { region, min_fraction }) = self.overlap {
            let base_count = region.base_count() as f64;
            min_distance = min_distance.max((base_count * min_fraction - 1.0).ceil() as u64);
            max_distance = max_distance.min((base_count / min_fraction - 1.0) as u64);
        }
        min_distance..=max_distance
    }

    /// Returns the length of the longest deletion or duplication that it can keep, if a condition bounds that.
    pub fn find_max_span_length(&self) -> Option<u64> {
        let max_length = *self.lengths.end().min(self.compute_end_distances().end());
        (max_length < u32::MAX.into()).then_some(max_length)
    }

    /// Returns the interval in which further calls can make the call `span` long enough for the conditions, or `None` if
    /// a longer variant meets no further condition.
    pub fn find_segment_reach(&self, span: Interval) -> Option<Interval> {
        let min_length = Some(*self.lengths.start()).filter(|&length| length > MIN_STRUCTURAL_LENGTH);
        let bounds = Interval::new(span.start.min(*self.positions.end()), span.end.max(*self.ends.start()));
        (min_length.is_some() || self.overlap.is_some() || bounds != span).then(|| {
            let bounds = self.overlap.map_or(bounds, |overlap| bounds.enclose(overlap.region));
            let reach = bounds.extend_left(min_length.unwrap_or(0)).extend_right(min_length.unwrap_or(0));
            Interval::new(reach.start, reach.end.min(MAX_POSITION))
        })
    }

    /// Returns whether the lengths of the patterns ask for `class`. An omitted allele is taken to be short.
    fn fits_patterns(&self, class: VariantClass) -> bool {
        use VariantClass::*;
        let is_long = |length: usize| length as u64 >= MIN_STRUCTURAL_LENGTH;
        match [&self.reference, &self.alternate].map(|pattern| pattern.as_ref().map(String::len)) {
            [None, None] => true,
            [Some(1), Some(1)] => class == Snv,
            [Some(reference_length), Some(alternate_length)] if reference_length == alternate_length => class == Mnv,
            [Some(reference_length), Some(alternate_length)] => {
                let pure_classes = match reference_length < alternate_length {
                    true => [ShortInsertion, LongInsertion],
                    false => [ShortDeletion, LongDeletion],
                };
                (class.is_complex() || pure_classes.contains(&class))
                    && class.is_small() != is_long(reference_length.abs_diff(alternate_length))
            }
            [Some(0), None] => matches!(class, ShortInsertion | LongInsertion),
            [None, Some(0)] => matches!(class, ShortDeletion | LongDeletion),
            [Some(length), None] | [None, Some(length)] => class.is_spelled() && class.is_small() != is_long(length),
        }
    }

    pub fn has_pattern(&self) -> bool {
        self.reference.is_some() || self.alternate.is_some()
    }

    /// Returns whether the variant of `possible` can meet every condition.
    pub fn keeps_possible(&self, possible: &PossibleInterval) -> bool {
        let Interval { start, end } = possible.interval;
        let (variant, attributes) =
            (possible.to_symbolic_variant(|length| self.choose_position(length)), Default::default());
        let keeps_placement = match (&variant, possible.placement) {
            (Some(variant), _) => self.matches(variant, attributes) || self.may_match(variant, attributes),
            (None, Placement::Overlap(length)) => self.keeps_size(length, None),
            (None, Placement::OpenEnd) => self.positions.contains(&start),
            (None, _) => true,
        };
        let is_in_bounds = *self.positions.start() <= end && *self.ends.end() >= start.saturating_sub(1);
        // A variant of one class has the other readings that it would have in a row.
        let class = variant.map(|variant| VariantClass::from_variant(&variant, attributes));
        let class = class.filter(|&class| class != VariantClass::OtherSymbolic);
        let has_type = match class {
            // Its length is known, and can be below that which the queried types assume for its class.
            Some(class) => self.variant_types.intersect(self.implied_types).overlaps(class.list_other_readings()),
            None => self.compute_queried_types().overlaps(possible.types),
        };
        keeps_placement && is_in_bounds && has_type
    }

    /// Returns the position within the limits at which a symbolic allele of `length` has the largest reciprocal overlap.
    fn choose_position(&self, length: u64) -> u64 {
        let min_position = self.ends.start().saturating_sub(length).max(*self.positions.start());
        let max_position = self.ends.end().saturating_sub(length).min(*self.positions.end());
        self.overlap.map_or(0, |overlap| overlap.region.start).min(max_position).max(min_position)
    }

    fn keeps_class(&self, class: VariantClass) -> bool {
        self.variant_types.contains(class.into())
    }

    /// A `length` or a `span` of `None` is unknown, and meets every condition.
    fn keeps_size(&self, length: Option<u64>, span: Option<Interval>) -> bool {
        let keeps_span =
            |span: Interval| self.ends.contains(&span.end) && self.overlap.is_none_or(|overlap| overlap.matches(span));
        length.is_none_or(|length| self.lengths.contains(&length)) && span.is_none_or(keeps_span)
    }

    /// Applies the conditions on the position and the alleles.
    fn keeps_spelling(&self, variant: &Variant, class: VariantClass) -> bool {
        let matches_spelling = |anchor_length: usize| {
            self.positions.contains(&(variant.position + anchor_length as u64))
                && matches_pattern(&variant.reference.as_bytes()[anchor_length..], self.reference.as_deref())
                && matches_pattern(&variant.alternate.as_bytes()[anchor_length..], self.alternate.as_deref())
        };
        let has_anchor = || {
            TypeSet::from_types(&[VariantType::Indel]).contains(class.into())
                && variant.reference.bytes().next() == variant.alternate.bytes().next()
        };
        matches_spelling(0) || self.has_pattern() && has_anchor() && matches_spelling(1)
    }

    /// Beacon writes a symbolic ALT as `N` or as no bases.
    fn keeps_unspelled_allele(&self, position: u64) -> bool {
        self.positions.contains(&position) && matches!(self.alternate.as_deref(), None | Some("" | "N" | "n"))
    }

    /// Returns whether a spelling of `variant` further right in its repeat meets the conditions.
    fn keeps_shifted_indel(&self, variant: &Variant, attributes: VariantAttributes) -> bool {
        let (position, end) = (variant.position, variant.end);
        let extension = attributes.extend_span(variant.span()).end - end;
        // Without its anchor base, an indel is one position further right.
        let min_position = self.positions.start().saturating_sub(self.has_pattern().into());
        let min_shift = min_position.saturating_sub(position).max(self.ends.start().saturating_sub(end));
        let move_variant = |shift: u64| Variant { position: position + shift, end: end + shift, ..variant.clone() };
        if !self.has_pattern() {
            return (1..=extension).contains(&min_shift) && self.matches(&move_variant(min_shift), attributes);
        }
        let is_insertion = variant.alternate.len() > variant.reference.len();
        let long_allele = if is_insertion { &variant.alternate } else { &variant.reference };
        // The extension of an insertion includes the base after its repeat.
        let (unit, max_shift) = (&long_allele[1..], extension.saturating_sub(is_insertion.into()));
        if max_shift == 0 || unit.is_empty() {
            return false;
        }
        let (repeat, first_shift) = (unit.repeat(2), min_shift.max(1));
        let long_pattern = if is_insertion { &self.alternate } else { &self.reference }.as_deref();
        (first_shift..=max_shift.min(first_shift + unit.len() as u64)).any(|shift| {
            let long_allele = &repeat[(shift - 1) as usize % unit.len()..][..unit.len() + 1];
            let alleles = [&long_allele[..1], long_allele];
            let [reference, alternate] = if is_insertion { alleles } else { [alleles[1], alleles[0]] };
            let create_spelling =
                || Variant { reference: reference.into(), alternate: alternate.into(), ..move_variant(shift) };
            // This spares a long allele its copies.
            [0, 1].iter().any(|&anchor_length| matches_pattern(&long_allele.as_bytes()[anchor_length..], long_pattern))
                && self.matches(&create_spelling(), attributes)
        })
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

/// Returns whether each of `bases` is one that its IUPAC code in `pattern` allows. `None` matches any bases.
pub fn matches_pattern(bases: &[u8], pattern: Option<&str>) -> bool {
    let matches_code = |(&base, code)| get_base_set(base) != 0 && get_base_set(base) & !get_base_set(code) == 0;
    pattern.is_none_or(|pattern| pattern.len() == bases.len() && bases.iter().zip(pattern.bytes()).all(matches_code))
}
