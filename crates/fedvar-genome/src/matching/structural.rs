//! Decides whether a structural variant and another variant may be one event.

use compact_str::ToCompactString;

use super::{VariantMatcher, compute_repeat_span};
use crate::ambiguity::{compute_affected_bases, count_symbolic_shifts};
use crate::breakend::Breakend;
use crate::interval::Interval;
use crate::normalize::{AlleleKind, ContigSequence, classify_allele, compute_search_interval, get_symbolic_id};
use crate::possible_interval::{Placement, PossibleInterval};
use crate::variant::{Variant, VariantAttributes};
use crate::variant_type::{MIN_STRUCTURAL_LENGTH, TypeSet, VariantClass, is_spelled_inversion, is_tandem_repeat};

/// The largest distance between two calls of one breakpoint.
pub const MAX_BREAKPOINT_DISTANCE: u64 = 100;
/// Structural callers report indels from this length on, and can spell them one base off.
const MIN_IMPRECISE_LENGTH: usize = 30;

impl VariantMatcher<'_> {
    /// Returns whether the variant of `possible`, on the query's contig, may be the query.
    pub fn relates_possible(&self, possible: &PossibleInterval) -> bool {
        use VariantClass::*;
        if !possible.is_structural() {
            // A caller of small variants shows a long one at its start.
            let mut bases = compute_affected_bases(self.query, self.sequence);
            let types = match self.class {
                LongDeletion | SymbolicDeletion => {
                    bases.end = bases.start + compute_max_shift(self.query, self.sequence);
                    ShortDeletion.into()
                }
                LongInsertion => ShortInsertion.into(),
                Mnv => TypeSet::SUBSTITUTIONS,
                class => class.list_other_readings(),
            };
            return possible.types.overlaps(types) && possible.interval.overlaps(bases);
        }
        let Some(StructuralEvent { span, max_shift, .. }) = self.event else {
            // A longer duplication can be the reading of an insertion, whose own row decides.
            let is_long_copy =
                possible.types == Duplication.into() && possible.interval.base_count() > MIN_STRUCTURAL_LENGTH;
            return possible.placement == Placement::Span
                && !is_long_copy
                && possible.to_symbolic_variant(|_| 0).is_some_and(|variant| self.relates_symbolic_form(variant));
        };
        // Near the position at which a shifted variant is written, its own row decides.
        let is_decided_by_row = possible.find_written_position().is_some_and(|position| is_near(position, span.start));
        if is_decided_by_row {
            return false;
        }
        if possible.placement == Placement::OpenEnd {
            // It can be the query only if it starts in it, or at most its length before it.
            let starts = span.extend_left(span.base_count()).start..=span.end;
            let class = VariantClass::classify_for_coverage(&self.query.reference, &self.query.alternate);
            return !is_near(possible.interval.start, span.start)
                && starts.contains(&possible.interval.start)
                && possible.types.overlaps(class.list_other_readings());
        }
        if let Some(variant) = possible.to_symbolic_variant(|_| span.start) {
            return self.relates_symbolic_form(variant);
        }
        let class = VariantClass::classify_for_coverage(&self.query.reference, &self.query.alternate);
        let has_type = class == Breakend || possible.types.overlaps(class.list_other_readings().union(Breakend.into()));
        let breakpoints = [span.start, span.end].map(|position| Interval::new(position, position + max_shift));
        has_type && breakpoints.iter().any(|&breakpoint| widen_interval(breakpoint).overlaps(possible.interval))
    }

    /// `variant` stands for a possible interval.
    fn relates_symbolic_form(&self, mut variant: Variant) -> bool {
        // A REF that contradicts the reference would be related to every query that it overlaps.
        if let Some(base) = self.sequence.and_then(|sequence| sequence.get_base(variant.position)) {
            variant.reference = char::from(base).to_compact_string();
        }
        self.matches(&variant) || self.relate(self.contig, &variant, VariantAttributes::default()).is_some()
    }

    /// Returns whether both are short indels of an imprecise length that differ by at most one base, and their repeats overlap.
    pub(super) fn may_be_misplaced_indel(&self, variant: &Variant, class: VariantClass) -> bool {
        let [length, query_length] =
            [variant, self.query].map(|variant| variant.reference.len().abs_diff(variant.alternate.len()));
        class == self.class
            && length.abs_diff(query_length) <= 1
            && length.max(query_length) >= MIN_IMPRECISE_LENGTH
            && matches!(class, VariantClass::ShortInsertion | VariantClass::ShortDeletion)
            && compute_repeat_span(variant, class, self.sequence).overlaps(self.repeat_span)
    }

    /// Returns false if neither the query nor `variant` is structural.
    pub(super) fn may_be_same_event(
        &self,
        variant: &Variant,
        class: VariantClass,
        attributes: VariantAttributes,
        mate_position: Option<u64>,
    ) -> bool {
        if is_repeat_allele(variant) && may_change_repeat((self.query, self.class), self.repeat_span, variant.span()) {
            return true;
        }
        if let Some(event) = self.event.filter(|_| is_repeat_allele(self.query)) {
            let locus = event.span.extend_right(if event.length.is_none() { MIN_STRUCTURAL_LENGTH } else { 0 });
            if may_change_repeat((variant, class), compute_repeat_span(variant, class, self.sequence), locus) {
                return true;
            }
        }
        match StructuralEvent::from_variant(variant, class, attributes, self.sequence) {
            Some(event) => self.is_same_event(variant, event, mate_position),
            None => self.event.filter(|_| !self.class.is_spelled()).is_some_and(|mut event| {
                // A query without a length includes the shortest structural variant of its type.
                if event.length.is_none() {
                    event.length = Some(MIN_STRUCTURAL_LENGTH);
                    if event.event_type != EventType::Insertion {
                        event.span = Interval::new(event.span.start, event.span.start + MIN_STRUCTURAL_LENGTH);
                    }
                }
                let repeat_span = compute_repeat_span(variant, class, self.sequence);
                Self::is_same_small_variant(variant, class, repeat_span, self.query, event)
            }),
        }
    }

    /// `mate_position` is that of a queried breakend whose mate is on its own contig.
    fn is_same_event(&self, variant: &Variant, record: StructuralEvent, mate_position: Option<u64>) -> bool {
        let Some(query) = self.event else {
            return Self::is_same_small_variant(self.query, self.class, self.repeat_span, variant, record);
        };
        // Either can be written anywhere in its repeat, so each is also compared where a breakpoint is nearest.
        let pairs = [
            (query, record),
            (query.shift_towards(record.span.start), record.shift_towards(query.span.start)),
            (query.shift_towards(record.span.start.saturating_sub(query.span.base_count() - 1)), record),
        ];
        pairs.into_iter().any(|(query, record)| self.is_same_placed_event(variant, query, record, mate_position))
    }

    /// An imprecise call of a small variant can be longer than the true one, or symbolic.
    fn is_same_small_variant(
        small: &Variant,
        class: VariantClass,
        repeat_span: Interval,
        structural: &Variant,
        event: StructuralEvent,
    ) -> bool {
        let length = small.reference.len().abs_diff(small.alternate.len()) as u64;
        let event_type = match (class, event.event_type) {
            (VariantClass::Mnv, EventType::Inversion) => {
                return event.length.is_some() && has_reciprocal_overlap(small.span(), event.span);
            }
            (VariantClass::ShortInsertion, EventType::Insertion) => {
                return classify_allele(&structural.alternate) == AlleleKind::Symbolic
                    && event.length.is_some_and(|inserted_length| inserted_length <= 2 * length)
                    && event.span.overlaps(repeat_span);
            }
            (VariantClass::ShortDeletion, _) => EventType::Deletion,
            (VariantClass::ShortInsertion, _) => EventType::Duplication,
            _ => return false,
        };
        let max_start = repeat_span.end.saturating_sub(length).max(small.position);
        let start = event.span.start.clamp(small.position, max_start);
        [event_type, EventType::CopyNumber, EventType::Other].contains(&event.event_type)
            && event.length.is_some()
            && has_reciprocal_overlap(Interval::new(start, start + length), event.span)
    }

    fn is_same_placed_event(
        &self,
        variant: &Variant,
        query: StructuralEvent,
        record: StructuralEvent,
        mate_position: Option<u64>,
    ) -> bool {
        use EventType::*;
        let is_start_near = is_near(query.span.start, record.span.start);
        let is_same_locus = match query.length.and(record.length) {
            // A stated end can be in another unit or assembly, so it does not rule out a call at the same position.
            Some(_) if self.stated_end.is_some() && variant.position == self.query.position => true,
            Some(_) => has_reciprocal_overlap(query.span, record.span),
            None => is_start_near,
        };
        match (query.event_type, record.event_type) {
            (_, Breakend) => is_start_near || is_near(query.span.end, record.span.start),
            (Breakend, _) => mate_position.is_some_and(|position| {
                is_near(position.min(query.span.start), record.span.start)
                    && is_near(position.max(query.span.start), record.span.end)
            }),
            (Insertion, Insertion) => is_start_near,
            (Duplication, Insertion) => can_insert_copy(record, query),
            (Insertion, Duplication) => can_insert_copy(query, record),
            (Insertion, CopyNumber) => query.length.is_some() && can_insert_copy(query, record),
            (Deletion | Duplication, CopyNumber) | (CopyNumber, Deletion | Duplication) => is_same_locus,
            (Other, Other) => is_same_locus && get_type_name(self.query) == get_type_name(variant),
            (Insertion, Other) => is_same_locus || query.length.is_some() && can_insert_copy(query, record),
            (Other, _) | (_, Other) => is_same_locus,
            (query_type, record_type) => is_same_locus && query_type == record_type,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum EventType {
    Deletion,
    Duplication,
    CopyNumber,
    Insertion,
    Inversion,
    Breakend,
    Other,
}

/// A structural variant, independent of whether it is symbolic or spelled out.
#[derive(Clone, Copy)]
pub(super) struct StructuralEvent {
    event_type: EventType,
    span: Interval,
    /// `None` for a symbolic allele without an end, or a symbolic insertion without SVLEN.
    length: Option<u64>,
    /// How much further right it can be written in its repeat.
    max_shift: u64,
}

impl StructuralEvent {
    pub(super) fn from_variant(
        variant: &Variant,
        class: VariantClass,
        attributes: VariantAttributes,
        sequence: Option<&dyn ContigSequence>,
    ) -> Option<Self> {
        use VariantClass::*;
        let span_length = Some(variant.end - variant.position).filter(|&length| length > 0);
        let inserted_length = (variant.alternate.len() as u64).checked_sub(variant.reference.len() as u64);
        let (event_type, length) = match class {
            Mnv if is_spelled_inversion(&variant.reference, &variant.alternate) => (EventType::Inversion, span_length),
            Snv | Mnv | ShortInsertion | ShortDeletion | ShortComplex => return None,
            LongInsertion => (EventType::Insertion, inserted_length),
            LongComplex if inserted_length.is_some() => (EventType::Insertion, inserted_length),
            LongDeletion | LongComplex | SymbolicDeletion => (EventType::Deletion, span_length),
            SymbolicInsertion => (EventType::Insertion, attributes.get_insertion_length()),
            Duplication => (EventType::Duplication, span_length),
            Inversion => (EventType::Inversion, span_length),
            CopyNumber => (EventType::CopyNumber, span_length),
            Breakend => (EventType::Breakend, None),
            OtherSymbolic => (EventType::Other, span_length),
        };
        let max_shift = match sequence {
            Some(sequence) if class.is_shiftable() => count_symbolic_shifts(variant.span(), sequence).right,
            _ => compute_max_shift(variant, sequence),
        };
        Some(Self { event_type, span: variant.span(), length, max_shift })
    }

    /// Returns the equivalent event whose start is nearest to `position`.
    fn shift_towards(self, position: u64) -> Self {
        let shift = position.saturating_sub(self.span.start).min(self.max_shift);
        let span = Interval::new(self.span.start + shift, self.span.end + shift);
        Self { span, max_shift: self.max_shift - shift, ..self }
    }
}

/// Returns how much further right a left-aligned insertion or deletion can be written, and 0 for other variants.
pub(super) fn compute_max_shift(variant: &Variant, sequence: Option<&dyn ContigSequence>) -> u64 {
    compute_search_interval(variant, sequence).end.saturating_sub(variant.position + 1)
}

pub(super) fn matches_structural_allele(query: &str, alternate: &str) -> bool {
    if let Some((query_id, id)) = get_symbolic_id(query).zip(get_symbolic_id(alternate)) {
        return id.strip_prefix(query_id).is_some_and(|subtype| subtype.is_empty() || subtype.starts_with(':'));
    }
    let parse = |allele| Breakend::parse(allele).filter(|_| classify_allele(allele) == AlleleKind::Breakend);
    query == alternate || parse(query).zip(parse(alternate)).is_some_and(|(left, right)| left.is_equivalent(&right))
}

fn is_repeat_allele(variant: &Variant) -> bool {
    get_symbolic_id(&variant.alternate).is_some_and(is_tandem_repeat)
}

/// Returns whether a variant with `repeat_span` is a spelled indel that can change the length of the tandem repeat at `locus`.
/// The span of an allele such as `<STR43>` is its whole locus, and tells nothing about that change.
fn may_change_repeat((variant, class): (&Variant, VariantClass), repeat_span: Interval, locus: Interval) -> bool {
    use VariantClass::*;
    matches!(class, ShortInsertion | LongInsertion | ShortDeletion | LongDeletion)
        && variant.span().base_count() <= locus.base_count()
        && repeat_span.overlaps(locus)
}

fn get_type_name(variant: &Variant) -> Option<&str> {
    get_symbolic_id(&variant.alternate)?.split(':').next()
}

fn can_insert_copy(insertion: StructuralEvent, duplication: StructuralEvent) -> bool {
    let position = insertion.span.start;
    let is_too_short = insertion.length.zip(duplication.length).is_some_and(|(inserted, copied)| 2 * inserted < copied);
    widen_interval(duplication.span).contains(Interval::new(position, position)) && !is_too_short
}

fn has_reciprocal_overlap(left: Interval, right: Interval) -> bool {
    left.intersect(right).is_some_and(|shared| 2 * shared.base_count() >= left.base_count().max(right.base_count()))
}

pub(super) fn is_near(left: u64, right: u64) -> bool {
    left.abs_diff(right) <= MAX_BREAKPOINT_DISTANCE
}

pub(super) fn widen_interval(interval: Interval) -> Interval {
    interval.extend_left(MAX_BREAKPOINT_DISTANCE).extend_right(MAX_BREAKPOINT_DISTANCE)
}
