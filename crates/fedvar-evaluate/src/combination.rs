//! The people of a combination of variants: those of any of them, or those of all.

use serde::{Deserialize, Serialize};

use crate::sample_set::SampleSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetOperation {
    Union,
    Intersection,
}

impl SetOperation {
    pub fn combine_sets(self, people: &mut SampleSet, other_people: &SampleSet) {
        match self {
            Self::Union => people.insert_all(other_people),
            Self::Intersection => *people = people.intersect(other_people),
        }
    }
}

/// Who is in the counts of one variant. The sets of most variants of a long list are empty, and use no memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LookupPeople {
    /// By stratum.
    pub is_covered: Vec<bool>,
    /// The people who are called without being covered.
    pub uncovered_people: SampleSet,
    pub missing_people: SampleSet,
    /// Each number of copies, with the carriers who have it. The sets are disjoint.
    pub dosages: Vec<(u8, SampleSet)>,
    /// Each person with the part of their dosage that an earlier lookup has counted too.
    pub repeated_copies: Vec<(u32, u8)>,
}

/// The people of one group, combined over some variants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CombinedPeople {
    /// Called, missing or unlisted.
    pub counted_people: SampleSet,
    /// Called or unlisted.
    pub genotyped_people: SampleSet,
    /// For an intersection, each carrier of all variants, in ascending order, with the sum of their copies. For a union,
    /// people with the copies that the results of several variants of one task repeat; [`Self::merge`] drops those.
    pub allele_counts: Vec<(u32, u64)>,
}

impl CombinedPeople {
    /// Adds the people of further variants.
    pub fn merge(&mut self, other: &Self, operation: SetOperation) {
        operation.combine_sets(&mut self.counted_people, &other.counted_people);
        operation.combine_sets(&mut self.genotyped_people, &other.genotyped_people);
        self.allele_counts.retain_mut(|(person, allele_count)| {
            let index = other.allele_counts.binary_search_by_key(person, |entry| entry.0);
            index.map(|index| *allele_count += other.allele_counts[index].1).is_ok()
        });
    }

    pub(crate) fn select_people(&self, people: &SampleSet) -> Self {
        Self {
            counted_people: self.counted_people.intersect(people),
            genotyped_people: self.genotyped_people.intersect(people),
            allele_counts: self.allele_counts.iter().copied().filter(|entry| people.contains(entry.0)).collect(),
        }
    }
}
