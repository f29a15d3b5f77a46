//! The alleles of each carrier of a region, for a count that needs a least number of them.
//!
//! Callers describe one structural variant with other ends, with other types or as two breakends. So of a person's
//! structural calls, only those that are apart certainly add up (journal/bugs/calls-134-one-deletion-as-two-alleles.md).

use std::collections::BTreeMap;

use fedvar_genome::breakend::Breakend;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::MAX_BREAKPOINT_DISTANCE;
use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};

use crate::call::Genotype;
use crate::key::RowKey;
use crate::line_facts::compute_hash;
use crate::sample_set::{Members, SampleSet};

/// Where a structural variant is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StructuralEvent {
    contig_hash: u64,
    /// Its certain interval, with the mate of a breakend on the same contig.
    interval: Interval,
    position: u64,
}

impl StructuralEvent {
    /// Returns `None` for a small variant.
    pub fn from_key(contig: &ContigKey, key: &RowKey<'_>) -> Option<Self> {
        (!TypeSet::SMALL.contains(key.classify())).then(|| {
            let (interval, position) = (key.get_certain_interval(), key.span.start);
            let junction = Breakend::parse(key.alternate).and_then(|breakend| breakend.infer_event(contig, position));
            let interval = junction.map_or(interval, |(_, span)| span.enclose(interval));
            Self { contig_hash: compute_hash([contig.as_str()]), interval, position }
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StructuralCall {
    person: u32,
    event: StructuralEvent,
    dosage: u32,
}

/// The copies of the structural ALTs of one record, as in `1/2`. They add up although they overlap.
///
/// The key has the person and the position, because the rows of one position are never in different parts.
#[derive(Default)]
pub(crate) struct RecordDosages(BTreeMap<(u32, u64, (u64, u8)), StructuralCall>);

impl RecordDosages {
    /// `copies` are a result of [`crate::Call::list_record_copies`].
    pub fn add_carriers(&mut self, copies: Vec<((u64, u8), u8)>, event: StructuralEvent, carriers: Members<'_>) {
        for (record, copy_count) in copies {
            carriers.for_each(|person| {
                let call = self.0.entry((person, event.position, record)).or_insert(StructuralCall {
                    person,
                    event,
                    dosage: 0,
                });
                call.event.interval = call.event.interval.enclose(event.interval);
                call.dosage += u32::from(copy_count);
            });
        }
    }
}

/// Returns the highest sum of the dosages of `calls` that are apart. They are one person's, and ascend by contig and end.
fn sum_separate_calls(calls: &[StructuralCall]) -> u32 {
    // The result for each prefix of `calls`.
    let mut sums = vec![0_u32];
    for (index, StructuralCall { event, dosage, .. }) in calls.iter().enumerate() {
        let earlier_count = calls[..index].partition_point(|StructuralCall { event: other, .. }| {
            other.contig_hash != event.contig_hash
                || other.interval.end + MAX_BREAKPOINT_DISTANCE < event.interval.start
        });
        sums.push(sums[index].max(sums[earlier_count].saturating_add(*dosage)));
    }
    sums[calls.len()]
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PersonDosage {
    person: u32,
    allele_count: u32,
    /// As `allele_count`, with two for a hemizygous call. Structural calls are added once they reach the least dosage.
    dosage: u32,
    /// As `dosage` with every structural call, if the missing allele of each call such as `./1` is the ALT too, and if lines on both haplotypes are two copies.
    max_dosage: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionDosages {
    min_dosage: u32,
    /// A person can have several.
    entries: Vec<PersonDosage>,
    /// Those of the people who are below the least dosage. A further call never lowers their sum, so the order is irrelevant.
    structural_calls: Vec<StructuralCall>,
    /// The length of both lists when each person last had one entry.
    merged_count: usize,
}

impl RegionDosages {
    pub(crate) fn new(min_dosage: u32) -> Self {
        Self { min_dosage, ..Self::default() }
    }

    pub(crate) fn add_carriers(
        &mut self,
        genotype: Genotype,
        has_both_haplotypes: bool,
        event: Option<StructuralEvent>,
        carriers: Members<'_>,
    ) {
        let allele_count = u32::from(genotype.copy_count);
        let dosage = if genotype.is_exclusive { allele_count.max(2) } else { allele_count };
        let max_dosage = dosage + u32::from(genotype.has_unknown_zygosity() || has_both_haplotypes);
        let small_dosage = if event.is_some() { 0 } else { dosage };
        carriers.for_each(|person| {
            self.entries.push(PersonDosage { person, allele_count, dosage: small_dosage, max_dosage })
        });
        if let Some(event) = event {
            carriers.for_each(|person| self.structural_calls.push(StructuralCall { person, event, dosage }));
        }
        // It bounds the memory by the number of people.
        if self.count_items() > 4 * self.merged_count {
            self.merge_entries();
        }
    }

    pub(crate) fn add_records(&mut self, records: RecordDosages) {
        self.structural_calls.extend(records.0.into_values());
    }

    fn count_items(&self) -> usize {
        self.entries.len() + self.structural_calls.len()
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
        self.structural_calls.append(&mut other.structural_calls);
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
        let mut calls = std::mem::take(&mut self.structural_calls);
        calls.sort_by_key(|call| (call.person, call.event.contig_hash, call.event.interval.end));
        for calls in calls.chunk_by(|left, right| left.person == right.person) {
            let Ok(index) = self.entries.binary_search_by_key(&calls[0].person, |entry| entry.person) else { continue };
            match self.entries[index].dosage.saturating_add(sum_separate_calls(calls)) {
                dosage if dosage >= self.min_dosage => self.entries[index].dosage = dosage,
                _ => self.structural_calls.extend(calls),
            }
        }
        self.merged_count = self.count_items();
    }

    /// Removes from `people` those below the least dosage, and returns the alleles of the others.
    pub(crate) fn retain_carriers(&self, people: &mut SampleSet) -> u64 {
        assert_eq!(self.merged_count, self.count_items(), "each person has one entry");
        let entries =
            self.entries.iter().filter(|entry| entry.dosage >= self.min_dosage && people.contains(entry.person));
        let allele_count = entries.clone().map(|entry| u64::from(entry.allele_count)).sum();
        *people = entries.map(|entry| entry.person).collect();
        allele_count
    }

    /// Returns whether somebody is below the least dosage only because of missing alleles, or of calls that can be one.
    pub(crate) fn has_possible_carrier(&self) -> bool {
        self.entries.iter().any(|entry| (entry.dosage + 1..=entry.max_dosage).contains(&self.min_dosage))
    }

    /// Returns everybody with an allele, and those with a hemizygous call.
    pub fn list_carriers(&self) -> [SampleSet; 2] {
        let hemizygous_entries = self.entries.iter().filter(|entry| entry.dosage > entry.allele_count);
        [
            self.entries.iter().map(|entry| entry.person).collect(),
            hemizygous_entries.map(|entry| entry.person).collect(),
        ]
    }

    pub(crate) fn memory_size(&self) -> usize {
        size_of_val(&*self.entries) + size_of_val(&*self.structural_calls)
    }
}
