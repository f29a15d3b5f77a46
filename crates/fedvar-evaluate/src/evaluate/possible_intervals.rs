//! Gives the reason `related_variants` to a target that a possible interval of one of the query's people overlaps.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::misreading::Misreading;
use fedvar_genome::possible_interval::{Placement, PossibleInterval};
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::breakends::has_junction_span;
use super::{Evaluator, visit_all_rows, visit_rows};
use crate::answer::{RegionAnswer, TaskAnswer};
use crate::block::{Block, Row};
use crate::long_intervals::{LongInterval, POSSIBLE_CARRIER};
use crate::operation::{Operation, Selection};
use crate::sample_set::{MAX_SAMPLE_COUNT, SampleSet, SetDecoder};
use crate::{EvaluateError, Reason, SitesOnlyEvidence};

/// A part of an operation whose answer depends on long intervals.
pub enum OpenTarget<'a> {
    Region(Selection),
    /// A structural variant without a hit or in a combination, after the index of its lookup.
    Variant(usize, Box<VariantMatcher<'a>>),
}

impl OpenTarget<'_> {
    /// Returns an interval that each of its possible intervals overlaps.
    pub fn get_interval(&self) -> Interval {
        match self {
            Self::Region(selection) => selection.interval,
            Self::Variant(_, matcher) => matcher.get_interval(),
        }
    }
}

impl<'a> Evaluator<'a> {
    /// Returns the parts of `operation` that `answer`, which is from blocks, does not decide.
    pub fn list_open_targets(&self, operation: &'a Operation, answer: &TaskAnswer) -> Vec<OpenTarget<'a>> {
        let mut targets = Vec::new();
        match (operation, answer) {
            (Operation::Lookup(lookups), TaskAnswer::Lookup(results)) => {
                for (index, (lookup, result)) in lookups.iter().zip(results.iter()).enumerate() {
                    let (variant, other_reading) = (&lookup.variant, lookup.other_reading.as_deref());
                    let is_small =
                        VariantClass::classify_for_coverage(&variant.reference, &variant.alternate).is_small();
                    // In a combination, the further carriers of an entry with a hit can carry the other entries.
                    if !is_small && (!result.counts.exists() || self.options.returns_carriers) {
                        let matcher = VariantMatcher::new(self.contig, variant, other_reading, self.sequence);
                        targets.push(OpenTarget::Variant(index, matcher.into()));
                    }
                }
            }
            (_, TaskAnswer::Region(answer)) if self.options.get_types().overlaps(TypeSet::STRUCTURAL) => {
                let selection = operation.get_selection().filter(|_| self.needs_possible_intervals(answer));
                targets.extend(selection.map(OpenTarget::Region));
            }
            _ => {}
        }
        targets
    }

    /// Returns whether the variant of `possible` may be a hit of `target`.
    pub fn may_be_hit(&self, target: &OpenTarget<'_>, possible: &PossibleInterval, is_passing: bool) -> bool {
        let is_selected = match target {
            _ if !possible.interval.overlaps(target.get_interval()) => false,
            OpenTarget::Region(_) if possible.placement == Placement::Union => {
                // An interval that is the span of one of these classes has its other readings too.
                let classes = [VariantClass::Duplication, VariantClass::CopyNumber].into_iter();
                let classes = classes.filter(|&class| possible.types.overlaps(class.into()));
                let types = classes.map(VariantClass::list_other_readings).fold(possible.types, TypeSet::union);
                self.options.get_types().overlaps(types)
            }
            _ if possible.placement == Placement::Union => true,
            OpenTarget::Region(selection) => {
                selection.selects(possible.interval) && self.options.keeps_possible(possible)
            }
            OpenTarget::Variant(_, matcher) => matcher.relates_possible(possible),
        };
        is_selected && (is_passing || !self.hides_failing_intervals())
    }

    /// A list has them, because a miss beside one is not absent.
    fn hides_failing_intervals(&self) -> bool {
        self.options.pass_only && !self.options.lists_possible_intervals
    }

    /// Adds to `answer` the `entries` that may be hits of `target` and that one of `people` has.
    pub fn add_long_intervals(
        &self,
        target: &OpenTarget<'_>,
        entries: &[LongInterval],
        people: &SampleSet,
        answer: &mut TaskAnswer,
    ) -> Result<(), EvaluateError> {
        let mut entries_by_interval = BTreeMap::<_, Vec<_>>::new();
        for entry in entries.iter().filter(|entry| self.may_be_hit(target, &entry.possible, entry.is_passing)) {
            entries_by_interval.entry(entry.possible).or_default().push(entry);
        }
        if self.options.searches_breakends {
            entries_by_interval.retain(|mate, _| !has_junction_span(mate, entries));
        }
        for (possible, entries) in entries_by_interval {
            let (mut carriers, mut uncalled_people) = (SampleSet::default(), SampleSet::default());
            for entry in &entries {
                let input = &mut &*entry.sets;
                let is_counted = entry.is_passing || !self.options.pass_only;
                for is_carrier_set in [true, false] {
                    let set = if is_carrier_set && is_counted { &mut carriers } else { &mut uncalled_people };
                    let outcome = set.insert_encoded(input, MAX_SAMPLE_COUNT);
                    outcome.ok_or(EvaluateError::Malformed { position: possible.interval.start })?;
                }
            }
            let carrier_count = carriers.as_members().count_in(people);
            if carrier_count == 0
                && !uncalled_people.overlaps(people)
                && !entries.iter().any(|entry| entry.has_sites_only_line)
            {
                continue;
            }
            match (target, &mut *answer) {
                (&OpenTarget::Variant(index, _), TaskAnswer::Lookup(results)) => {
                    results.isolate_result(index).reasons |= Reason::RelatedVariants;
                }
                (_, TaskAnswer::Region(answer)) => self.add_possible_interval(possible, carrier_count, answer),
                _ => unreachable!("`target` is from `answer`"),
            }
            if !self.options.lists_possible_intervals {
                break;
            }
        }
        Ok(())
    }

    /// Returns false if no further possible interval can change `answer`.
    pub(super) fn needs_possible_intervals(&self, answer: &RegionAnswer) -> bool {
        self.options.lists_possible_intervals
            || !answer.has_hit() && !answer.evidence.reasons.contains(Reason::RelatedVariants)
    }

    pub(super) fn add_possible_interval(
        &self,
        possible: PossibleInterval,
        carrier_count: u32,
        answer: &mut RegionAnswer,
    ) {
        match self.options.lists_possible_intervals {
            true => answer.possible_intervals.push((possible, carrier_count)),
            false => answer.evidence.reasons |= Reason::RelatedVariants,
        }
    }

    /// Adds the possible rows of `selection`, and the spans of its rows with invalid alleles.
    pub(super) fn add_possible_rows(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        visit_all_rows(blocks, selection, |row| {
            if !self.needs_possible_intervals(answer) {
                return Ok(ControlFlow::Break(()));
            }
            if let Some(possible) = row.key.get_possible_interval(self.hides_failing_intervals())
                && self.options.keeps_possible(&possible)
                && let Some(carrier_count) = self.count_possible_carriers(&row, possible, blocks)?
            {
                let is_counted = row.key.get_possible_interval(self.options.pass_only).is_some();
                self.add_possible_interval(possible, if is_counted { carrier_count } else { 0 }, answer);
            } else if !self.options.is_count_only && self.may_be_misread_hit(&row)? {
                let possible = PossibleInterval::new(row.key.span, TypeSet::SMALL, Placement::Overlap(None));
                self.add_possible_interval(possible, 0, answer);
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    /// Returns whether `row` has invalid alleles, and can stand for a kept variant of one of the query's people.
    #[inline]
    fn may_be_misread_hit(&self, row: &Row<'_>) -> Result<bool, EvaluateError> {
        let Some(sequence) = self.sequence.filter(|_| !row.key.is_possible()) else { return Ok(false) };
        let Some(misreading) = Misreading::find(&row.key.to_variant(), sequence) else { return Ok(false) };
        let counter = self.count_row(row, &mut SetDecoder::default())?;
        let may_exist = counter.counts.exists()
            || !self.list_withheld_people(row)?.is_empty()
            || counter.is_listed && matches!(misreading, Misreading::Exchanged(_));
        Ok(may_exist && self.options.may_keep_misreading(&row.key, misreading, sequence))
    }

    /// Returns whether `row` of `blocks` is a possible row whose variant one of the people may have as that of `matcher`.
    pub(super) fn is_possible_match(
        &self,
        matcher: &VariantMatcher<'_>,
        row: &Row<'_>,
        blocks: &[Block],
    ) -> Result<bool, EvaluateError> {
        match row
            .key
            .get_possible_interval(self.options.pass_only)
            .filter(|possible| matcher.relates_possible(possible))
        {
            Some(possible) => Ok(self.count_possible_carriers(row, possible, blocks)?.is_some()),
            None => Ok(false),
        }
    }

    /// Returns how many of the query's people carry the record of a possible `row`, or `None` if none of them may.
    fn count_possible_carriers(
        &self,
        row: &Row<'_>,
        possible: PossibleInterval,
        blocks: &[Block],
    ) -> Result<Option<u32>, EvaluateError> {
        // A list needs no sets, because the frequency of a small possible variant is not used.
        if possible.placement == Placement::DeletedBase && !self.options.lists_possible_intervals {
            return self.count_unexplained_people(row, blocks).map(|count| (count > 0).then_some(count));
        }
        let mut carrier_count = (row.sites_only_evidence != SitesOnlyEvidence::None).then_some(0_u32);
        for group in self.list_groups() {
            row.count_classes(group, self.strata, &mut SetDecoder::default(), |class, person_count| {
                let is_carrier = class.call.get_genotype(false) == Some(POSSIBLE_CARRIER);
                if person_count > 0 {
                    let count = carrier_count.get_or_insert(0);
                    *count = count.saturating_add(if is_carrier { person_count.cast_unsigned() } else { 0 });
                }
            })?;
        }
        Ok(carrier_count)
    }

    /// Counts the query's people who have the ALT `*` on `row`, and no deletion of its base.
    fn count_unexplained_people(&self, row: &Row<'_>, blocks: &[Block]) -> Result<u32, EvaluateError> {
        let (mut people, decoder) = (SampleSet::default(), &mut SetDecoder::default());
        row.visit_people(self.strata, decoder, |person, _| {
            if self.list_groups().any(|group| group.is_none_or(|group| group.people.contains(person.0))) {
                people.insert(person.0);
            }
        })?;
        visit_rows(super::select_blocks(blocks, row.key.span)?, Selection::overlapping(row.key.span), |other| {
            let (reference, alternate) = (other.key.reference, other.key.alternate);
            let is_deletion = match VariantClass::from_alleles(reference, alternate, other.key.attributes) {
                VariantClass::SymbolicDeletion | VariantClass::CopyNumber => true,
                class => class.is_spelled() && reference.len() > 1,
            };
            if is_deletion {
                other.visit_carriers(self.strata.number_count(), decoder, |_, carriers| {
                    carriers.for_each(|person| people.remove(person));
                })?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(people.count_samples() as u32)
    }
}
