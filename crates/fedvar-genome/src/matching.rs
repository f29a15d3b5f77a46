//! Decides which records are a queried variant, and which may be the same allele in another spelling.

mod structural;

use std::sync::OnceLock;

pub use self::structural::MAX_BREAKPOINT_DISTANCE;
use self::structural::{StructuralEvent, compute_max_shift, is_near, matches_structural_allele, widen_interval};
use crate::breakend::{Breakend, is_same_anchor};
use crate::contig::ContigKey;
use crate::haplotype::{Allele, compute_neighborhood, compute_row_interval};
use crate::interval::Interval;
use crate::misreading::has_only_bases;
use crate::normalize::{AlleleKind, ContigSequence, classify_allele, is_base, matches_bases};
use crate::variant::{Variant, VariantAttributes};
use crate::variant_type::{MIN_STRUCTURAL_LENGTH, TypeSet, VariantClass};

/// Bound the search for the start of a tandem repeat, where left-alignment puts the indels of that repeat.
const MAX_REPEAT_PERIOD: u64 = 1000;
const MAX_REPEAT_LENGTH: usize = 10_000;
/// Without a reference, two spellings of an indel can be this far apart.
const MAX_UNKNOWN_SHIFT: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Relation {
    /// It is a related composite, or a part of one, in the people who do not carry the query itself.
    Composite,
    /// It is related if it exists.
    Related,
    /// Its REF and ALT are exchanged, so it is related even without a carrier.
    Exchanged,
}

/// Compares the normalized variants of records with one normalized query.
pub struct VariantMatcher<'a> {
    contig: &'a ContigKey,
    query: &'a Variant,
    class: VariantClass,
    /// See [`compute_repeat_span`].
    repeat_span: Interval,
    event: Option<StructuralEvent>,
    mate: Option<(ContigKey, u64)>,
    other_reading: Option<&'a Variant>,
    stated_end: Option<u64>,
    sequence: Option<&'a dyn ContigSequence>,
    query_allele: OnceLock<Option<Allele>>,
    neighborhood: OnceLock<Interval>,
}

/// Returns the END of the symbolic allele `query`, if its text states one.
pub fn find_stated_end(query: &Variant, other_reading: Option<&Variant>) -> Option<u64> {
    let other = other_reading.filter(|other| other.alternate == query.alternate)?;
    (classify_allele(&query.alternate) == AlleleKind::Symbolic).then_some(other.end)
}

/// Returns the other reading of a left-aligned deletion or duplication whose true breakpoints can be further out.
pub fn create_unbounded_reading(query: &Variant) -> Variant {
    let (alternate, length) = match query.alternate.len().checked_sub(query.reference.len()) {
        Some(length) => ("<DUP>", length),
        None => ("<DEL>", query.reference.len() - query.alternate.len()),
    };
    Variant {
        position: query.position,
        reference: "N".into(),
        alternate: alternate.into(),
        end: query.position + length as u64,
    }
}

/// Returns `other_reading` if it is from [`create_unbounded_reading`].
pub fn find_unbounded_reading<'a>(query: &Variant, other_reading: Option<&'a Variant>) -> Option<&'a Variant> {
    other_reading.filter(|other| {
        classify_allele(&other.alternate) == AlleleKind::Symbolic
            && classify_allele(&query.alternate) == AlleleKind::Sequence
    })
}

impl<'a> VariantMatcher<'a> {
    /// `other_reading` is the variant that the query's text means in another notation, with its stated end, or
    /// [without known breakpoints](create_unbounded_reading).
    pub fn new(
        contig: &'a ContigKey,
        query: &'a Variant,
        other_reading: Option<&'a Variant>,
        sequence: Option<&'a dyn ContigSequence>,
    ) -> Self {
        let attributes = VariantAttributes::default();
        let class = VariantClass::from_variant(query, attributes);
        let breakend = (class == VariantClass::Breakend).then(|| Breakend::parse(&query.alternate)).flatten();
        let mate = breakend.and_then(|breakend| breakend.mate).map(|(name, position)| (ContigKey::new(name), position));
        let stated_end = find_stated_end(query, other_reading);
        let with_end = stated_end.and(other_reading).unwrap_or(query);
        let event = StructuralEvent::from_variant(with_end, class, attributes, sequence);
        let repeat_span = compute_repeat_span(query, class, sequence);
        let (query_allele, neighborhood) = Default::default();
        Self {
            contig,
            query,
            class,
            repeat_span,
            event,
            mate,
            other_reading,
            stated_end,
            sequence,
            query_allele,
            neighborhood,
        }
    }

    /// Sets the result of [`Self::get_neighborhood`], if it is known.
    pub fn with_neighborhood(self, neighborhood: Option<Interval>) -> Self {
        Self { neighborhood: neighborhood.map_or_else(OnceLock::new, OnceLock::from), ..self }
    }

    /// Returns an interval that every matching, overlapping or related variant on the query's contig overlaps,
    /// apart from those in [`Self::get_mate_interval`].
    pub fn get_interval(&self) -> Interval {
        let margin = if self.has_unknown_repeat() { MAX_UNKNOWN_SHIFT } else { 0 };
        self.get_aligned_interval().enclose(self.repeat_span.extend_left(margin).extend_right(margin))
    }

    /// Returns whether the query is a short indel, and no reference tells where else it can be written.
    pub fn has_unknown_repeat(&self) -> bool {
        self.sequence.is_none() && matches!(self.class, VariantClass::ShortInsertion | VariantClass::ShortDeletion)
    }

    /// Returns [`Self::get_interval`] without the margin for [`Self::has_unknown_repeat`].
    pub fn get_aligned_interval(&self) -> Interval {
        let span = self.repeat_span.extend_left(self.sequence.map_or(0, |sequence| self.compute_left_margin(sequence)));
        let span = self.other_reading.map_or(span, |variant| span.enclose(variant.span()));
        let span = if self.event.is_some() { widen_interval(span) } else { span };
        if self.class.is_spelled() {
            span.enclose(compute_row_interval(self.get_neighborhood(), self.sequence))
        } else {
            span
        }
    }

    /// Returns how far left of a structural query that is not left-aligned itself a related, left-aligned indel can start.
    fn compute_left_margin(&self, sequence: &dyn ContigSequence) -> u64 {
        let measure_repeat = |period| (period, count_periodic_bases(sequence, self.query.position, period));
        let is_unaligned_event = self.event.is_some() && (self.class.is_complex() || !self.class.is_spelled());
        let mut repeats = (1..=MAX_REPEAT_PERIOD).take_while(|_| is_unaligned_event).map(measure_repeat);
        let long_repeat = repeats.find(|&(_, base_count)| base_count >= MIN_STRUCTURAL_LENGTH);
        long_repeat.map_or(0, |(period, base_count)| period + base_count + 1)
    }

    /// Returns the locus of the breakends that are related through the mate of a queried breakend.
    pub fn get_mate_interval(&self) -> Option<(ContigKey, Interval)> {
        let (contig, position) = self.mate.clone()?;
        Some((contig, widen_interval(Interval::new(position, position))))
    }

    /// Returns whether `variant`, on the query's contig, counts as the queried variant.
    pub fn matches(&self, variant: &Variant) -> bool {
        let query = self.query;
        if variant.position != query.position {
            return false;
        }
        let is_reference_ambiguous =
            || self.sequence.and_then(|sequence| sequence.get_base(query.position)).is_some_and(|base| !is_base(base));
        if self.class.is_spelled() {
            // Normalization has unified all other alleles over an ambiguous base.
            let is_snv = self.class == VariantClass::Snv && variant.reference.len() == 1;
            return variant.alternate == query.alternate
                && (variant.reference == query.reference || is_snv && is_reference_ambiguous());
        }
        // A record without an end contradicts none.
        self.stated_end.is_none_or(|end| [end, query.end].contains(&variant.end))
            && matches_structural_allele(&query.alternate, &variant.alternate)
            && (is_same_anchor(&query.reference, &variant.reference) || is_reference_ambiguous())
    }

    /// Returns how `variant` on `contig` may be the queried allele, or `None` if it matches or is unrelated.
    pub fn relate(&self, contig: &ContigKey, variant: &Variant, attributes: VariantAttributes) -> Option<Relation> {
        let is_on_contig = contig == self.contig;
        if is_on_contig && self.matches(variant) {
            return None;
        }
        let class = VariantClass::from_variant(variant, attributes);
        let mate_position = self.mate.as_ref().filter(|mate| mate.0 == *contig).map(|mate| mate.1);
        if class == VariantClass::Breakend && mate_position.is_some_and(|position| is_near(position, variant.position))
        {
            return Some(Relation::Related);
        }
        if !is_on_contig {
            return None;
        }
        let is_same_event = self.may_be_same_event(variant, class, attributes, mate_position)
            || self.may_be_misplaced_indel(variant, class);
        let is_shifted = self.has_unknown_repeat() && class == self.class && may_be_shifted(self.query, variant);
        let is_related = is_same_event
            || is_shifted
            || self.other_reading == Some(variant)
            || self.covers_unbounded_reading(variant, class);
        let relation = is_related.then_some(Relation::Related);
        // Alleles such as I and D cannot be left-aligned, so their record can be anywhere in the query's repeat.
        let is_overlapping = variant.span().overlaps(self.query.span())
            || variant.span().overlaps(self.repeat_span)
                && class.is_spelled()
                && !has_only_bases(variant, self.sequence);
        let invalid_relation = is_overlapping.then(|| self.relate_invalid_alleles(variant, class)).flatten();
        relation
            .max(invalid_relation)
            .or_else(|| self.is_related_composite(variant, class).then_some(Relation::Composite))
            .or_else(|| self.is_called_part(variant, class).then_some(Relation::Related))
    }

    /// Returns whether `variant` deletes or duplicates at least half of the bases of a query without known breakpoints.
    fn covers_unbounded_reading(&self, variant: &Variant, class: VariantClass) -> bool {
        find_unbounded_reading(self.query, self.other_reading).is_some_and(|other| {
            let types = TypeSet::from_variant(other, VariantAttributes::default());
            let shared_count = other.span().intersect(variant.span()).map_or(0, Interval::base_count);
            class.list_other_readings().overlaps(types) && 2 * shared_count >= other.span().base_count()
        })
    }

    /// Returns whether a caller can have written only `variant` for the query. One shared SNV shows nothing in a large
    /// cohort, so SNVs are left to the search, which needs two.
    fn is_called_part(&self, variant: &Variant, class: VariantClass) -> bool {
        let is_candidate = (self.class == VariantClass::Mnv || self.class.is_complex())
            && class.is_small()
            && class != VariantClass::Snv;
        let query = is_candidate.then(|| self.get_query_allele()).flatten();
        query.is_some_and(|query| {
            let part = Allele::new(variant, self.sequence).filter(|part| part.overlaps(self.get_neighborhood()));
            part.is_some_and(|part| query.may_be_called_as(&part, self.sequence))
        })
    }

    /// Returns the query as an allele, if it can be related to a composite.
    pub fn get_query_allele(&self) -> Option<&Allele> {
        let is_comparable = |allele: &Allele| allele.can_be_aligned() || allele.is_composite();
        self.query_allele.get_or_init(|| Allele::new(self.query, self.sequence).filter(is_comparable)).as_ref()
    }

    /// See [`compute_neighborhood`].
    pub fn get_neighborhood(&self) -> Interval {
        *self.neighborhood.get_or_init(|| compute_neighborhood(self.repeat_span, self.sequence))
    }

    fn is_related_composite(&self, variant: &Variant, class: VariantClass) -> bool {
        let is_short_indel = matches!(class, VariantClass::ShortInsertion | VariantClass::ShortDeletion);
        let has_complex_allele = class.is_complex() || (is_short_indel && self.class.is_complex());
        if !has_complex_allele && class != VariantClass::Mnv {
            return false;
        }
        let repeat_span = compute_repeat_span(variant, class, self.sequence);
        if !repeat_span.overlaps(self.get_neighborhood()) {
            return false;
        }
        let mut is_aligned = false;
        if let Some((query, allele)) = self.get_query_allele().zip(Allele::new(variant, self.sequence)) {
            if allele.contains_allele(query, self.sequence) {
                return true;
            }
            is_aligned = self.sequence.is_some() && query.can_be_aligned() && allele.can_be_aligned();
        }
        // Without an alignment, a complex allele can consist of any variants that it overlaps.
        has_complex_allele && !is_aligned && repeat_span.overlaps(self.repeat_span)
    }

    /// Relates an overlapping record whose REF contradicts the reference, or whose alleles are not bases.
    fn relate_invalid_alleles(&self, variant: &Variant, class: VariantClass) -> Option<Relation> {
        let query = self.query;
        let is_exchanged_query = (variant.position, &variant.reference, &variant.alternate)
            == (query.position, &query.alternate, &query.reference);
        match self.sequence {
            Some(sequence) if !matches_bases(variant.position, &variant.reference, sequence) => {
                let is_exchanged = is_exchanged_query
                    || class.is_substitution() && matches_bases(variant.position, &variant.alternate, sequence);
                Some(if is_exchanged { Relation::Exchanged } else { Relation::Related })
            }
            None if is_exchanged_query && class.is_substitution() => Some(Relation::Exchanged),
            _ => (class.is_spelled() && !has_only_bases(variant, self.sequence)).then_some(Relation::Related),
        }
    }
}

/// Returns whether some reference makes two trimmed insertions, or two trimmed deletions, the same variant.
fn may_be_shifted(first: &Variant, second: &Variant) -> bool {
    let [left, right] = if first.position < second.position { [first, second] } else { [second, first] };
    // The longer allele is the anchor and the unit.
    let [left_bases, right_bases] = [left, right]
        .map(
            |Variant { reference, alternate, .. }| {
                if reference.len() > alternate.len() { reference } else { alternate }
            },
        )
        .map(|allele| allele.as_bytes());
    let shift = right.position - left.position;
    // From its anchor on, the right spelling continues the repeat of the left one's unit.
    (1..=MAX_UNKNOWN_SHIFT).contains(&shift)
        && left_bases.len() == right_bases.len()
        && left_bases[1..].iter().cycle().skip(shift as usize - 1).take(right_bases.len()).eq(right_bases)
}

/// Returns the union of the spans of all spellings of `variant`. That of an insertion includes the next base.
fn compute_repeat_span(variant: &Variant, class: VariantClass, sequence: Option<&dyn ContigSequence>) -> Interval {
    use VariantClass::*;
    match class {
        ShortInsertion | LongInsertion => variant.span().extend_right(compute_max_shift(variant, sequence) + 1),
        ShortDeletion | LongDeletion => variant.span().extend_right(compute_max_shift(variant, sequence)),
        _ => variant.span(),
    }
}

/// Counts the consecutive bases before `position` that equal the base `period` positions earlier.
fn count_periodic_bases(sequence: &dyn ContigSequence, position: u64, period: u64) -> u64 {
    let is_repeated = |&position: &u64| {
        sequence
            .get_base(position)
            .is_some_and(|base| is_base(base) && sequence.get_base(position - period) == Some(base))
    };
    (period + 1..position).rev().take(MAX_REPEAT_LENGTH).take_while(is_repeated).count() as u64
}
