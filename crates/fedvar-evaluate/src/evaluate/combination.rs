//! Finds who is in the counts of each looked-up variant, and combines those people over the lookups of a task.

use std::collections::BTreeSet;

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;

use super::{Evaluator, select_blocks};
use crate::EvaluateError;
use crate::answer::{LookupResult, TaskAnswer};
use crate::baseline::find_counted_bases;
use crate::block::{Block, Row};
use crate::call::Call;
use crate::combination::{CombinedPeople, LookupPeople, SetOperation};
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::sample_set::{SampleSet, SetDecoder};

impl Evaluator<'_> {
    /// `rows` are the lines of the variant `key`, and `result` has its counts and its coverage.
    pub(super) fn identify_people(
        &self,
        key: &RowKey<'_>,
        blocks: &[Block],
        rows: &[Row<'_>],
        result: &LookupResult,
    ) -> Result<LookupPeople, EvaluateError> {
        let (number_count, pass_only) = (self.strata.number_count(), self.options.pass_only);
        let (strata, types) = (0..self.strata.person_counts().len() as u32, key.classify());
        let coverages: Vec<_> =
            strata.map(|stratum| self.coverage.cover_variant(stratum, key.get_certain_interval(), types)).collect();
        let is_covered = coverages.iter().map(|coverage| coverage.is_covered).collect();
        let (mut people, decoder) =
            (LookupPeople { is_covered, ..LookupPeople::default() }, &mut SetDecoder::default());
        let is_coverage_enough = result.counts.missing_sample_count == 0
            && result.counts.count_samples().cast_unsigned() == result.covered_sample_count;
        if is_coverage_enough && rows.len() <= 1 && self.uses_stored_strata() {
            for row in rows {
                row.visit_carriers(number_count, decoder, |call, members| {
                    members.for_each(|person| people.add_dosage(person, call.get_copy_count(pass_only)));
                })?;
            }
            return Ok(people);
        }
        let (mut calls, mut callabilities) = (vec![Call::default(); number_count as usize], Vec::new());
        let bases = find_counted_bases(key, types, self.coverage.has_version_4_blocks);
        for block in select_blocks(blocks, Interval::new(key.span.start, key.span.start))? {
            callabilities = block.list_callabilities(bases, number_count)?;
            self.apply_repeat_row(key, std::slice::from_ref(block), &mut callabilities)?;
        }
        for (person, class) in self.merge_people(rows, decoder)? {
            calls[person.0 as usize] = class.call;
        }
        for ((person, &stratum), call) in (0..).zip(self.strata.get_strata_by_person()).zip(calls) {
            let Some(&coverage) = coverages.get(stratum as usize) else { continue };
            let callability = callabilities.get(person as usize).copied().unwrap_or_default();
            let mut counts = VariantCounts::default();
            counts.add_people(1, (&call, callability), coverage, pass_only);
            if counts.missing_sample_count > 0 {
                people.missing_people.insert(person);
            } else if counts.called_sample_count > 0 && !coverage.is_covered {
                people.uncovered_people.insert(person);
            }
            people.add_dosage(person, counts.allele_count as u8);
        }
        Ok(people)
    }

    /// Returns the copies in `dosages` that are due to the `rows` in `counted_variants`, and then adds all rows to those.
    pub(super) fn list_repeated_copies(
        &self,
        rows: &[Row<'_>],
        counted_variants: &mut BTreeSet<Variant>,
        dosages: &[(u8, SampleSet)],
    ) -> Result<Vec<(u32, u8)>, EvaluateError> {
        let new_rows: Vec<_> =
            rows.iter().copied().filter(|row| counted_variants.insert(row.key.to_variant())).collect();
        let mut repeated_copies = Vec::new();
        if new_rows.len() == rows.len() {
            return Ok(repeated_copies);
        }
        let new_people = self.merge_people(&new_rows, &mut SetDecoder::default())?;
        for (copy_count, carriers) in dosages {
            carriers.as_members().for_each(|person| {
                let index = new_people.binary_search_by_key(&person, |entry| entry.0.0);
                let new_count =
                    index.map_or(0, |index| new_people[index].1.call.get_copy_count(self.options.pass_only));
                repeated_copies.extend((*copy_count > new_count).then(|| (person, copy_count - new_count)));
            });
        }
        Ok(repeated_copies)
    }

    /// Returns, for each group, the people of the lookups that `answer` has the results of.
    ///
    /// The options have `returns_carriers`. A variant that the filter leaves out has no people.
    pub fn combine_people(&self, answer: &TaskAnswer, operation: SetOperation) -> Vec<CombinedPeople> {
        let TaskAnswer::Lookup(results) = answer else { return Vec::new() };
        let mut lookups: Vec<_> =
            results.runs().iter().map(|(_, result)| result.details.as_ref()?.people.as_deref()).collect();
        lookups.dedup_by(|left, right| left == right && left.is_none_or(|people| people.dosages.is_empty()));
        let repeated_copies = lookups.iter().flatten().flat_map(|people| &people.repeated_copies);
        let mut parts = lookups
            .iter()
            .map(|people| people.map_or_else(CombinedPeople::default, |people| self.expand_people(people, operation)));
        let mut combined = parts.next().unwrap_or_default();
        parts.for_each(|part| combined.merge(&part, operation));
        for &(person, copy_count) in repeated_copies {
            let allele_counts = &mut combined.allele_counts;
            if operation == SetOperation::Union {
                allele_counts.push((person, copy_count.into()));
            } else if let Ok(index) = allele_counts.binary_search_by_key(&person, |entry| entry.0) {
                allele_counts[index].1 = allele_counts[index].1.saturating_sub(copy_count.into());
            }
        }
        let groups = self.list_groups();
        groups
            .map(|group| group.map_or_else(|| combined.clone(), |group| combined.select_people(&group.people)))
            .collect()
    }

    fn expand_people(&self, people: &LookupPeople, operation: SetOperation) -> CombinedPeople {
        let mut counted_people = self.strata.select_people(|stratum| people.is_covered[stratum as usize]);
        counted_people.insert_all(&people.uncovered_people);
        let (mut genotyped_people, mut allele_counts) = (counted_people.clone(), Vec::new());
        genotyped_people.remove_all(&people.missing_people);
        for (copy_count, carriers) in people.dosages.iter().filter(|_| operation == SetOperation::Intersection) {
            carriers.as_members().for_each(|person| allele_counts.push((person, u64::from(*copy_count))));
        }
        allele_counts.sort();
        CombinedPeople { counted_people, genotyped_people, allele_counts }
    }
}

impl LookupPeople {
    fn add_dosage(&mut self, person: u32, copy_count: u8) {
        match self.dosages.iter_mut().find(|entry| entry.0 == copy_count) {
            Some((_, carriers)) => carriers.insert(person),
            None => self.dosages.extend((copy_count > 0).then(|| (copy_count, SampleSet::from_iter([person])))),
        }
    }
}
