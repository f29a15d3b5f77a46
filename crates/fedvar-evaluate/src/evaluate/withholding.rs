//! Withholds the calls that the counts of [`Cohorts`] would isolate, before any row is evaluated.
//!
//! Who is withheld depends on the variant and the cohorts, and not on the query's people or target. So no difference of
//! two answers has fewer genotypes than one answer. See `journal/bugs/privacy-103-group-of-one-covered-person.md`.

use std::borrow::Cow;

use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::variant_type::TypeSet;

use super::{Evaluator, RowCounter};
use crate::baseline::find_counted_bases;
use crate::block::{Block, CallabilityCursor, CallabilitySets, ClassMembers, Detail, Row, WithheldRow};
use crate::call::{Call, CallClass};
use crate::callability::{BaseCall, Callability};
use crate::cohorts::Cohorts;
use crate::counts::VariantCounts;
use crate::coverage::VariantCoverage;
use crate::key::RowKey;
use crate::long_repeats::{RepeatIndels, RepeatRow};
use crate::sample_set::{Members, PersonNumber, SampleSet, SetDecoder};
use crate::{EvaluateError, MAX_COUNTED_BASE_COUNT};

/// Blocks in which no call is isolated.
pub(super) struct VisibleBlocks<'b> {
    pub blocks: Cow<'b, [Block]>,
    /// Can have people who are in no group.
    pub withheld_people: SampleSet,
}

/// What the counts of a variant show of one person.
#[derive(Clone, Copy)]
struct Disclosure {
    /// False for a call off target, because the others of the cohort could have had one too.
    is_genotyped: bool,
    is_haploid: bool,
    /// Also of another variant at these bases, which makes a person with reference blocks unlisted.
    may_be_carrier: bool,
}

impl Disclosure {
    /// It does not depend on `pass_only`, with which `filtered_carrier_count` still has the failing calls.
    fn new(call: &Call, callability: Callability, coverage: VariantCoverage, is_possible_row: bool) -> Self {
        let (mut counts, coverage) =
            (VariantCounts::default(), VariantCoverage { has_only_carriers: false, ..coverage });
        counts.add_people(1, (call, callability), coverage, false);
        let genotype = call.get_genotype(false);
        let has_other_line = callability.select_call(coverage.block_kinds) == BaseCall::VariantLine;
        let may_be_carrier = call.get_quality(false).is_some()
            || has_other_line && counts.unlisted_sample_count > 0
            || call.has_line_without_genotype(false)
            || is_possible_row && genotype.is_some();
        let profiles = call.get_called_profiles(false);
        let is_on_target = coverage.is_covered || profiles == 0 || profiles & coverage.on_target_profiles != 0;
        let is_whole = genotype.is_none_or(|genotype| !genotype.is_half_call && !genotype.has_unknown_zygosity());
        let is_genotyped = (counts.has_genotypes() || may_be_carrier) && is_on_target;
        Self { is_genotyped, is_haploid: is_genotyped && is_whole && counts.allele_number == 1, may_be_carrier }
    }
}

/// The people with each field of a [`Disclosure`]. The carriers are genotyped.
#[derive(Default)]
struct DisclosedPeople {
    genotyped_people: SampleSet,
    haploid_people: SampleSet,
    carriers: SampleSet,
}

impl DisclosedPeople {
    fn add_people(&mut self, people: Members<'_>, Disclosure { is_genotyped, is_haploid, may_be_carrier }: Disclosure) {
        for (set, is_member) in [
            (&mut self.genotyped_people, is_genotyped),
            (&mut self.haploid_people, is_haploid),
            (&mut self.carriers, is_genotyped && may_be_carrier),
        ] {
            if is_member {
                set.insert_members(people);
            }
        }
    }
}

/// Examines the ascending rows of one block.
struct RowExaminer<'a, 'b> {
    evaluator: &'a Evaluator<'a>,
    cohorts: &'a Cohorts,
    block: &'b Block,
    /// The last base whose callability can count.
    end: u64,
    /// A row of a joint file has everybody, and needs none.
    cursor: Option<CallabilityCursor<'b>>,
    decoder: SetDecoder,
    /// The last repeat rows with the callability over all bases. They precede the rows of their indels.
    repeat_rows: Vec<(RepeatIndels, Row<'b>)>,
}

/// The cursor of a task's last lookup without a row, with the start of its block and its position.
#[derive(Default)]
pub(super) struct BaselineCursor<'b>(Option<(CallabilityCursor<'b>, u64, u64)>);

impl RowExaminer<'_, '_> {
    /// Returns [`WithheldRow::people`] for the variant `key`, which has `row` or none.
    fn select_withheld_people(
        &mut self,
        key: &RowKey<'_>,
        row: Option<&Row<'_>>,
    ) -> Result<Vec<(u32, Callability)>, EvaluateError> {
        let (Evaluator { strata, coverage, contig, .. }, is_possible) = (*self.evaluator, key.is_possible());
        if is_possible && key.get_possible_interval(false).is_none() {
            return Ok(Vec::new());
        }
        let mut may_have_carrier = is_possible || coverage.has_blocks();
        if let Some(row) = row {
            row.visit_classes(|class, _| {
                may_have_carrier |=
                    class.call.get_quality(false).is_some() || class.call.has_line_without_genotype(false);
                Ok(())
            })?;
        }
        if !may_have_carrier {
            return Ok(Vec::new());
        }
        let types = key.parse_possible().map_or_else(|| key.classify(), |key| key.possible.types);
        let cover_variant = |stratum| coverage.cover_variant(stratum, key.get_certain_interval(), types);
        let (mut people, mut other_people) = (DisclosedPeople::default(), strata.select_people(|_| true));
        if let Some(row) = row {
            row.visit_members(Detail::Calls, strata.number_count(), &mut self.decoder, |class, _, members| {
                let remainder;
                let members = match members {
                    ClassMembers::Known(members) => members,
                    ClassMembers::Remainder => {
                        remainder = strata.select_people(|stratum| stratum == class.stratum).intersect(&other_people);
                        remainder.as_members()
                    }
                    ClassMembers::Unknown(_) => return Err(EvaluateError::NeedsDetail(Detail::Calls)),
                };
                let coverage = cover_variant(class.stratum);
                people.add_people(members, Disclosure::new(&class.call, class.callability, coverage, is_possible));
                other_people.remove_members(members);
                Ok(())
            })?;
        }
        let callabilities = (!other_people.is_empty()).then(|| self.partition_people(key, types)).transpose()?;
        if let Some(callabilities) = &callabilities {
            let coverages = Vec::from_iter((0..strata.person_counts().len() as u32).map(cover_variant));
            for (callability, set) in callabilities.iter_sets() {
                let (set, call) = (set.intersect(&other_people), Call::default());
                let disclose = |stratum: u32| Disclosure::new(&call, *callability, coverages[stratum as usize], false);
                let select_people = |is_selected: fn(Disclosure) -> bool| {
                    strata.select_people(|stratum| is_selected(disclose(stratum))).intersect(&set)
                };
                people.genotyped_people.insert_all(&select_people(|disclosure| disclosure.is_genotyped));
                people.haploid_people.insert_all(&select_people(|disclosure| disclosure.is_haploid));
                people.carriers.insert_all(&select_people(|disclosure| disclosure.may_be_carrier));
            }
        }
        let DisclosedPeople { mut genotyped_people, mut haploid_people, carriers } = people;
        let males = self.cohorts.find_inferred_males(contig, key.span.start).filter(|males| !males.is_empty());
        males.iter().for_each(|males| haploid_people.insert_all(&males.intersect(&genotyped_people)));
        if let Some(withdrawn) = self.evaluator.groups.and_then(|groups| groups.first()?.withdrawn.as_deref()) {
            haploid_people.remove_all(&withdrawn.people);
        }
        let mut withheld_people = Vec::new();
        // `hemizygous_count` tells the males from the others. If only carriers are haploid, the row shows no set of males.
        if males.is_some() || contig.as_str() == "X" && haploid_people.intersect(&carriers) != haploid_people {
            genotyped_people.remove_all(&haploid_people);
            withheld_people = self.cohorts.select_withheld_people(&haploid_people, &carriers);
        }
        withheld_people.extend(self.cohorts.select_withheld_people(&genotyped_people, &carriers));
        let find_callability =
            |person| callabilities.as_ref().map_or(Callability::NONE, |sets| sets.find_callability(person));
        Ok(withheld_people.into_iter().map(|person| (person, find_callability(person))).collect())
    }

    /// A repeated row has the callability of the block's first base.
    fn partition_people(&mut self, key: &RowKey<'_>, types: TypeSet) -> Result<CallabilitySets, EvaluateError> {
        let cursor = match &mut self.cursor {
            Some(cursor) => cursor,
            cursor => {
                cursor.insert(CallabilityCursor::new(self.block, self.end, self.evaluator.strata.number_count())?)
            }
        };
        let position = key.span.start.max(self.block.interval.start);
        let bases = match key.is_possible() {
            true => Interval::new(position, position),
            false => find_counted_bases(key, types, self.evaluator.coverage.has_version_4_blocks),
        };
        let mut sets =
            cursor.partition_people(position, Interval::new(bases.start.max(position), bases.end.max(position)))?;
        for (_, row) in self.repeat_rows.iter().filter(|(indels, _)| Some(*indels) == RepeatIndels::from_key(key)) {
            row.visit_people(self.evaluator.strata, &mut self.decoder, |person, class| {
                sets.move_people(Members::List(&[person.0]), class.callability)
            })?;
        }
        Ok(sets)
    }
}

impl Evaluator<'_> {
    /// Returns whether calls are withheld, which only the rows can tell.
    #[inline]
    pub fn withholds_calls(&self) -> bool {
        self.find_cohorts().is_some()
    }

    #[inline]
    fn find_cohorts(&self) -> Option<&Cohorts> {
        self.groups?.first()?.cohorts.as_deref()
    }

    /// Withholds calls in the rows that overlap the sorted, disjoint `intervals`, and whose key `is_selected`.
    #[inline]
    pub(super) fn withhold_calls<'b>(
        &self,
        blocks: &'b [Block],
        intervals: &[Interval],
        is_selected: &dyn Fn(&RowKey<'_>) -> bool,
    ) -> Result<VisibleBlocks<'b>, EvaluateError> {
        let mut visible = VisibleBlocks { blocks: blocks.into(), withheld_people: SampleSet::default() };
        let (Some(cohorts), Some(last_interval)) = (self.find_cohorts(), intervals.last()) else { return Ok(visible) };
        let end = last_interval.end.saturating_add(MAX_COUNTED_BASE_COUNT);
        for (block_index, block) in blocks.iter().enumerate() {
            if !overlaps_any(intervals, block.interval.extend_right(super::BASELINE_MARGIN)) {
                continue;
            }
            let decoder = SetDecoder::default();
            let mut examiner =
                RowExaminer { evaluator: self, cohorts, block, end, cursor: None, decoder, repeat_rows: Vec::new() };
            let (mut reader, mut withheld_rows) = (block.read_rows()?, Vec::new());
            for row_index in 0.. {
                let Some(row) = reader.read_row()?.filter(|row| row.key.span.start <= last_interval.end) else { break };
                if let Some(repeat) = RepeatRow::from_key(&row.key).filter(|repeat| repeat.has_all_bases) {
                    examiner.repeat_rows.retain(|(indels, _)| indels.span.start == repeat.indels.span.start);
                    examiner.repeat_rows.push((repeat.indels, row));
                } else if overlaps_any(intervals, row.key.get_certain_interval()) && is_selected(&row.key) {
                    let people = examiner.select_withheld_people(&row.key, Some(&row))?;
                    people.iter().for_each(|entry| visible.withheld_people.insert(entry.0));
                    withheld_rows.extend((!people.is_empty()).then_some(WithheldRow { row_index, people }));
                }
            }
            if !withheld_rows.is_empty() {
                visible.blocks.to_mut()[block_index] = block.withhold_calls(&withheld_rows, self.strata)?;
            }
        }
        Ok(visible)
    }

    /// Withholds calls in the `baselines` of the variant `key`, which has no row. Returns their people.
    pub(super) fn withhold_baselines<'b>(
        &self,
        (key, baselines): (&RowKey<'_>, &mut [VariantCounts]),
        (blocks, repeat_rows): (&'b [Block], &[(RepeatRow, Row<'b>)]),
        BaselineCursor(last_cursor): &mut BaselineCursor<'b>,
    ) -> Result<Vec<u32>, EvaluateError> {
        let Some(cohorts) = self.find_cohorts().filter(|_| self.coverage.has_blocks()) else { return Ok(Vec::new()) };
        let position = key.span.start;
        let Some(block) = blocks.iter().find(|block| block.interval.contains(Interval::new(position, position))) else {
            return Ok(Vec::new());
        };
        let cursor = last_cursor.take().filter(|entry| entry.1 == block.interval.start && entry.2 <= position);
        let repeat_rows = repeat_rows.iter().filter(|(repeat, _)| repeat.has_all_bases);
        let mut examiner = RowExaminer {
            evaluator: self,
            cohorts,
            block,
            end: block.interval.end.saturating_add(MAX_COUNTED_BASE_COUNT),
            cursor: cursor.map(|entry| entry.0),
            decoder: SetDecoder::default(),
            repeat_rows: repeat_rows.map(|(repeat, row)| (repeat.indels, *row)).collect(),
        };
        let people = examiner.select_withheld_people(key, None)?;
        *last_cursor = examiner.cursor.map(|cursor| (cursor, block.interval.start, position));
        for (baseline, group) in baselines.iter_mut().zip(self.list_groups()) {
            let mut counter = RowCounter::new(self, key.get_certain_interval(), key.classify());
            for &(person, callability) in
                people.iter().filter(|entry| group.is_none_or(|group| group.contains(entry.0)))
            {
                let stratum = self.strata.find_stratum(PersonNumber(person)).ok_or(block.describe_malformed())?;
                counter.add_class(CallClass { stratum, call: Call::withhold(), callability }, 1);
            }
            *baseline += counter.counts;
        }
        Ok(people.into_iter().map(|entry| entry.0).collect())
    }

    /// Returns the indexes of the groups that have one of `people`.
    pub(super) fn list_group_indexes(&self, people: &[u32]) -> Vec<u32> {
        let groups = (0..).zip(self.groups.unwrap_or_default());
        groups.filter(|(_, group)| people.iter().any(|&person| group.contains(person))).map(|entry| entry.0).collect()
    }

    fn counts_person(&self, person: u32) -> bool {
        self.list_groups().any(|group| group.is_none_or(|group| group.contains(person)))
    }

    /// Returns those of the query's people whose call of `row` is withheld. Each of them may be a carrier.
    #[inline]
    pub(super) fn list_withheld_people(&self, row: &Row<'_>) -> Result<Vec<u32>, EvaluateError> {
        let mut people = Vec::new();
        if self.withholds_calls() && row.has_facts()? {
            row.visit_people(self.strata, &mut SetDecoder::default(), |person, class| {
                people.extend((class.call.is_withheld() && self.counts_person(person.0)).then_some(person.0));
            })?;
        }
        Ok(people)
    }
}
