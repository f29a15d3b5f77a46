//! The alleles of each carrier of a region, for a count that needs a least number of them.
//!
//! Callers describe one structural variant with other ends, with other types or as two breakends. So of a person's
//! structural calls, only those that certainly differ add up (journal/bugs/calls-134-one-deletion-as-two-alleles.md).

use std::collections::BTreeMap;

use fedvar_genome::breakend::Breakend;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::MAX_BREAKPOINT_DISTANCE;
use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};

use crate::call::{Call, Genotype};
use crate::key::RowKey;
use crate::line_facts::compute_hash;
use crate::sample_set::{Members, SampleSet};

/// Where a structural variant is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StructuralEvent {
    contig_hash: u64,
    /// Its certain interval, with the mate of a breakend on the same contig.
    interval: Interval,
    /// False for an insertion and for a single breakpoint, which can stand for a part of any variant around them.
    has_extent: bool,
}

impl StructuralEvent {
    /// Returns `None` for a small variant.
    pub fn from_key(contig: &ContigKey, key: &RowKey<'_>) -> Option<Self> {
        (!TypeSet::SMALL.contains(key.classify())).then(|| {
            let junction =
                Breakend::parse(key.alternate).and_then(|breakend| breakend.infer_event(contig, key.span.start));
            let span = junction.map_or(key.span, |(_, span)| span);
            let interval = span.enclose(key.get_certain_interval());
            Self { contig_hash: compute_hash([contig.as_str()]), interval, has_extent: span.base_count() > 2 }
        })
    }

    /// Returns whether it ends so far before `other` starts that they are two variants.
    fn precedes(&self, other: &Self) -> bool {
        self.contig_hash != other.contig_hash || self.interval.end + MAX_BREAKPOINT_DISTANCE < other.interval.start
    }

    /// Returns whether two events on one contig share neither a breakpoint nor half of the longer one's bases.
    fn differs_from(&self, other: &Self) -> bool {
        let [left, right] = [self.interval, other.interval];
        let is_distant = |position: u64| {
            [right.start, right.end].iter().all(|breakpoint| breakpoint.abs_diff(position) > MAX_BREAKPOINT_DISTANCE)
        };
        let shared_count = left.intersect(right).map_or(0, |shared| shared.base_count());
        self.has_extent
            && other.has_extent
            && is_distant(left.start)
            && is_distant(left.end)
            && 2 * shared_count < left.base_count().max(right.base_count())
    }

    fn enclose(self, other: Self) -> Self {
        Self { interval: self.interval.enclose(other.interval), ..self }
    }
}

/// The copies that a [`StructuralCall`] has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum CallSource {
    /// The highest of all lines of a variant, with their phase set and haplotype index.
    Row(Option<(u32, u8)>),
    /// Those on one record with several of the person's ALTs, which a key of [`Call::list_record_copies`] identifies.
    Record((u64, u8)),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StructuralCall {
    person: u32,
    event: StructuralEvent,
    dosage: u32,
    source: CallSource,
}

/// Returns the highest sum of the dosages of `calls` that are certainly different alleles. They are one person's, and
/// ascend by contig and end.
fn sum_separate_calls(calls: &[StructuralCall]) -> u32 {
    // Each call alone, each pair of nearby calls that differ, and the ALTs of each record.
    let (mut units, mut records) = (Vec::new(), BTreeMap::new());
    for (index, call) in calls.iter().enumerate() {
        match call.source {
            CallSource::Record(key) => {
                let unit = records.entry((call.event.contig_hash, key)).or_insert((call.event, 0));
                *unit = (unit.0.enclose(call.event), unit.1 + call.dosage);
            }
            CallSource::Row(phase) => {
                units.push((call.event, call.dosage));
                for other in calls[..index].iter().rev().take_while(|other| !other.event.precedes(&call.event)) {
                    let CallSource::Row(other_phase) = other.source else { continue };
                    let is_in_trans =
                        phase.zip(other_phase).is_some_and(|(own, other)| own.0 == other.0 && own != other);
                    if is_in_trans || call.event.differs_from(&other.event) {
                        units.push((call.event.enclose(other.event), call.dosage + other.dosage));
                    }
                }
            }
        }
    }
    units.extend(records.into_values());
    units.sort_by_key(|(event, _)| (event.contig_hash, event.interval.end));
    // The highest sum of units that are apart, for each prefix of `units`.
    let mut sums = vec![0_u32];
    for (index, (event, dosage)) in units.iter().enumerate() {
        let earlier_count = units[..index].partition_point(|(other, _)| other.precedes(event));
        sums.push(sums[index].max(sums[earlier_count].saturating_add(*dosage)));
    }
    sums[units.len()]
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PersonDosage {
    person: u32,
    allele_count: u32,
    /// As `allele_count`, with two for a hemizygous call. Structural calls are added once they reach the least dosage.
    dosage: u32,
    /// As `dosage` with every structural call, if the missing allele of each call such as `./1` is the ALT too, and if lines on both haplotypes are two copies.
    max_dosage: u32,
    hemizygous_count: u32,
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

    /// `genotype` is that of `call` for the query's `pass_only` and the ploidy of `carriers`.
    pub(crate) fn add_carriers(
        &mut self,
        (call, genotype, pass_only): (&Call, Genotype, bool),
        event: Option<StructuralEvent>,
        carriers: Members<'_>,
    ) {
        let allele_count = u32::from(genotype.copy_count);
        let dosage = if genotype.is_exclusive { allele_count.max(2) } else { allele_count };
        let max_dosage = dosage + u32::from(genotype.has_unknown_zygosity() || call.has_both_haplotypes());
        let small_dosage = if event.is_some() { 0 } else { dosage };
        carriers.for_each(|person| {
            self.entries.push(PersonDosage {
                person,
                allele_count,
                dosage: small_dosage,
                max_dosage,
                hemizygous_count: u32::from(dosage > allele_count),
            })
        });
        if let Some(event) = event {
            let phase = call.get_phase().map(|phase| (phase.phase_set, phase.haplotype_index));
            let records = call.list_record_copies(pass_only).into_iter();
            let records = records.map(|(key, copy_count)| (CallSource::Record(key), copy_count.into()));
            for (source, dosage) in records.chain([(CallSource::Row(phase), dosage)]) {
                carriers
                    .for_each(|person| self.structural_calls.push(StructuralCall { person, event, dosage, source }));
            }
        }
        // It bounds the memory by the number of people.
        if self.count_items() > 4 * self.merged_count {
            self.merge_entries();
        }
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
                kept.hemizygous_count = kept.hemizygous_count.saturating_add(entry.hemizygous_count);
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

    /// Yields each carrier with their number of alleles, and that of their hemizygous calls.
    pub fn iter_carriers(&self) -> impl Iterator<Item = (u32, [u32; 2])> {
        self.entries.iter().map(|entry| (entry.person, [entry.allele_count, entry.hemizygous_count]))
    }

    pub(crate) fn memory_size(&self) -> usize {
        size_of_val(&*self.entries) + size_of_val(&*self.structural_calls)
    }
}
