//! The classes of a sample sheet, and the people whose genotypes their counts would isolate at one variant.

use std::cmp::Reverse;
use std::sync::Arc;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, overlaps_any};

use crate::sample_set::SampleSet;

const NO_COHORT: u32 = u32::MAX;

/// Disjoint sets of people. Each selection and each group of a query is a union of them.
///
/// A cohort is *isolated* at a variant if it has genotyped people there, but fewer than `min_genotyped_count`.
#[derive(Clone, Debug)]
pub struct Cohorts {
    /// More than half of `min_cohort_size`, so that a few missing calls leave the smallest cohort its counts.
    min_genotyped_count: usize,
    /// From the largest cohort to the smallest.
    people_by_cohort: Arc<[Vec<u32>]>,
    /// By person number, an index into `people_by_cohort`, or [`NO_COHORT`].
    cohort_indexes: Arc<[u32]>,
    inferred_males: Option<Arc<InferredMales>>,
}

/// The people whose other calls show that they are male, in a dataset whose sheet has no sexes.
#[derive(Debug)]
pub struct InferredMales {
    pub people: SampleSet,
    /// The intervals of X in which their calls are diploid.
    pub diploid_intervals: Vec<Interval>,
}

impl Cohorts {
    /// Every worker must pass the cohorts and their people in the same order.
    pub fn new(mut people_by_cohort: Vec<Vec<u32>>, min_cohort_size: u32) -> Self {
        people_by_cohort.sort_by_key(|people| Reverse(people.len()));
        let number_count = people_by_cohort.iter().flatten().max().map_or(0, |&person| person as usize + 1);
        let mut cohort_indexes = vec![NO_COHORT; number_count];
        for (index, people) in (0..).zip(&people_by_cohort) {
            people.iter().for_each(|&person| cohort_indexes[person as usize] = index);
        }
        Self {
            min_genotyped_count: min_cohort_size as usize / 2 + 1,
            people_by_cohort: people_by_cohort.into(),
            cohort_indexes: cohort_indexes.into(),
            inferred_males: None,
        }
    }

    pub fn with_inferred_males(&self, males: Arc<InferredMales>) -> Self {
        Self { inferred_males: Some(males), ..self.clone() }
    }

    /// Returns the inferred males, if only they have haploid calls at `position` of `contig`.
    pub(crate) fn find_inferred_males(&self, contig: &ContigKey, position: u64) -> Option<&SampleSet> {
        let males = self.inferred_males.as_deref()?;
        let is_haploid = match contig.as_str() {
            "X" => !overlaps_any(&males.diploid_intervals, Interval::new(position, position)),
            name => name == "Y",
        };
        is_haploid.then_some(&males.people)
    }

    pub fn memory_size(&self) -> usize {
        size_of_val(&*self.people_by_cohort) + 2 * size_of_val(&*self.cohort_indexes)
    }

    /// Returns the people whose calls are withheld at a variant: the `genotyped_people` of the isolated cohorts.
    ///
    /// The count of everybody minus those of all cohorts is theirs, so people of another cohort join them if they are
    /// too few. If none of them is among `carriers`, that difference shows all their calls, and nobody is returned.
    pub(crate) fn select_withheld_people(&self, genotyped_people: &SampleSet, carriers: &SampleSet) -> Vec<u32> {
        let min_count = self.min_genotyped_count;
        let iter_genotyped = |index: usize| {
            self.people_by_cohort[index].iter().copied().filter(|&person| genotyped_people.contains(person))
        };
        let count_genotyped = |index: usize| iter_genotyped(index).take(min_count).count();
        let is_isolated = |index: usize| (1..min_count).contains(&count_genotyped(index));
        let cohort_count = self.people_by_cohort.len();
        let donor_index = (0..cohort_count).find(|&index| count_genotyped(index) == min_count);
        let donors = Vec::from_iter(donor_index.into_iter().flat_map(iter_genotyped).take(2 * min_count));
        // Most variants have fewer carriers than a detailed sheet has cohorts.
        if carriers.count_samples() < cohort_count as u64 {
            let mut may_withhold_carrier = donors.iter().any(|&person| carriers.contains(person));
            carriers.as_members().for_each(|person| {
                let index = self.cohort_indexes.get(person as usize).filter(|&&index| index != NO_COHORT);
                may_withhold_carrier |= index.is_some_and(|&index| is_isolated(index as usize));
            });
            if !may_withhold_carrier {
                return Vec::new();
            }
        }
        let mut people = Vec::from_iter((0..cohort_count).filter(|&index| is_isolated(index)).flat_map(iter_genotyped));
        if (1..min_count).contains(&people.len()) {
            // The donors must be enough by themselves, because a query with other `calls` can count them.
            people.extend(&donors[..if donors.len() == 2 * min_count { min_count } else { donors.len() }]);
        }
        if people.iter().any(|&person| carriers.contains(person)) { people } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_people(genotyped_people: &[u32], carriers: &[u32]) -> Vec<u32> {
        let cohorts = Cohorts::new(vec![(0..5).collect(), (5..10).collect(), (10..20).collect()], 5);
        let [genotyped_people, carriers] =
            [genotyped_people, carriers].map(|people| SampleSet::from_iter(people.iter().copied()));
        cohorts.select_withheld_people(&genotyped_people, &carriers)
    }

    #[test]
    fn cohort_with_most_of_its_calls_is_not_withheld() {
        assert!(select_people(&[0, 1, 2, 10, 11, 12], &[0, 10]).is_empty());
    }

    #[test]
    fn donors_complete_the_withheld_people_and_leave_no_isolated_cohort() {
        assert_eq!(select_people(&[0, 11, 12, 13, 14, 15, 16], &[0]), [0, 11, 12, 13]);
        assert_eq!(select_people(&[0, 11, 12, 13, 14, 15], &[0]), [0, 11, 12, 13, 14, 15]);
        assert_eq!(select_people(&[0, 5, 6, 11, 12, 13], &[0]), [0, 5, 6]);
    }

    #[test]
    fn carrier_among_the_donors_is_withheld_like_the_isolated_person() {
        assert_eq!(select_people(&[0, 11, 12, 13, 14, 15, 16], &[12]), [0, 11, 12, 13]);
        assert!(select_people(&[0, 11, 12, 13, 14, 15, 16], &[14]).is_empty());
    }
}
