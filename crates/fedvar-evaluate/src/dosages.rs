//! The alleles of each carrier of a region, for a count that needs a least number of them.

use serde::{Deserialize, Serialize};

use crate::call::Genotype;
use crate::sample_set::{Members, SampleSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PersonDosage {
    person: u32,
    allele_count: u32,
    /// As `allele_count`, with two for a hemizygous call.
    dosage: u32,
    /// As `dosage`, if the missing allele of each call such as `./1` is the ALT too, and if lines on both haplotypes are two copies.
    max_dosage: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionDosages {
    min_dosage: u32,
    /// A person can have several.
    entries: Vec<PersonDosage>,
    /// The length of `entries` when each person last had one.
    merged_count: usize,
}

impl RegionDosages {
    pub(crate) fn new(min_dosage: u32) -> Self {
        Self { min_dosage, ..Self::default() }
    }

    pub(crate) fn add_carriers(&mut self, genotype: Genotype, has_both_haplotypes: bool, carriers: Members<'_>) {
        let allele_count = u32::from(genotype.copy_count);
        let dosage = if genotype.is_exclusive { allele_count.max(2) } else { allele_count };
        let max_dosage = dosage + u32::from(genotype.has_unknown_zygosity() || has_both_haplotypes);
        carriers.for_each(|person| self.entries.push(PersonDosage { person, allele_count, dosage, max_dosage }));
        // It bounds the memory by the number of people.
        if self.entries.len() > 4 * self.merged_count {
            self.merge_entries();
        }
    }

    /// Removes everybody but `people`.
    pub(crate) fn retain_people(&mut self, people: &SampleSet) {
        self.entries.retain(|entry| people.contains(entry.person));
        self.merge_entries();
    }

    /// Adds the alleles of other variants.
    pub fn append(&mut self, mut other: Self) {
        self.min_dosage = other.min_dosage;
        self.entries.append(&mut other.entries);
        self.merge_entries();
    }

    fn merge_entries(&mut self) {
        self.entries.sort_by_key(|entry| entry.person);
        self.entries.dedup_by(|entry, kept| {
            if entry.person == kept.person {
                kept.allele_count = kept.allele_count.saturating_add(entry.allele_count);
                kept.dosage = kept.dosage.saturating_add(entry.dosage);
                kept.max_dosage = kept.max_dosage.saturating_add(entry.max_dosage);
            }
            entry.person == kept.person
        });
        self.merged_count = self.entries.len();
    }

    /// Removes from `people` those below the least dosage, and returns the alleles of the others.
    pub(crate) fn retain_carriers(&self, people: &mut SampleSet) -> u64 {
        assert_eq!(self.merged_count, self.entries.len(), "each person has one entry");
        let entries =
            self.entries.iter().filter(|entry| entry.dosage >= self.min_dosage && people.contains(entry.person));
        let allele_count = entries.clone().map(|entry| u64::from(entry.allele_count)).sum();
        *people = entries.map(|entry| entry.person).collect();
        allele_count
    }

    /// Returns whether somebody is below the least dosage only because of missing alleles.
    pub(crate) fn has_possible_carrier(&self) -> bool {
        self.entries.iter().any(|entry| (entry.dosage + 1..=entry.max_dosage).contains(&self.min_dosage))
    }

    pub(crate) fn memory_size(&self) -> usize {
        size_of_val(&*self.entries)
    }
}
