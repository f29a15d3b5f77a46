//! The calls of one dataset in the first period.
//!
//! Within 40 bases, a person carries at most two substitutions, or one deletion. Such clusters make the service
//! compare haplotypes, and none is related to a substitution that the person lacks, so the expected verdict of a
//! substitution needs no alignment.

use fedvar_genome::interval::{Interval, merge_intervals};
use itertools::Itertools;

use super::genome::{Allele, MARGIN_LENGTH, PERIOD, PopulationVariant, get_shared_allele, is_exonic};
use super::layout::{Assay, Cohort};
use crate::model::calls::{Call, Genotype, Record};
use crate::model::random::{Random, Stream};
use crate::synth::patient_file::subtract_intervals;

const MIN_CLUSTER_DISTANCE: u64 = 40;
/// In a joint-called file, the probability that the substitutions of a base have missing calls, and their rate there.
const INCOMPLETE_BASE_PROBABILITY: f64 = 0.2;
const MISSING_CALL_RATE: f64 = 0.003;
/// The probability that a gVCF of a genome omits some bases of a period, and the same for targets.
const DROPOUT_PROBABILITIES: (f64, f64) = (0.2, 0.02);
const MAX_DROPOUT_LENGTH: u64 = 100;

pub const HETEROZYGOUS: Genotype = Genotype([0, 1]);
pub const HOMOZYGOUS: Genotype = Genotype([1, 1]);
pub const MISSING: Genotype = Genotype([Genotype::MISSING; 2]);

pub struct CohortCalls {
    /// In ascending order. Each has one ALT and a carrier, and a record of gVCFs has no other call.
    pub records: Vec<(Allele, Record)>,
    /// By person of a dataset of gVCFs, the bases that the file omits.
    pub dropouts: Vec<Option<Interval>>,
}

/// What keeps a person from carrying another variant.
#[derive(Clone, Copy, Default)]
struct ClusterState {
    last_position: u32,
    /// No substitution can be before it.
    min_position: u32,
}

impl ClusterState {
    /// Returns false, and changes nothing, if the person cannot carry `allele`.
    fn add_allele(&mut self, allele: Allele) -> bool {
        let position = allele.get_span().start as u32;
        let isolated_position = self.last_position + MIN_CLUSTER_DISTANCE as u32;
        if position < self.min_position || (allele.is_deletion() && position < isolated_position) {
            return false;
        }
        let min_position =
            if allele.is_deletion() { position + MIN_CLUSTER_DISTANCE as u32 } else { isolated_position };
        *self = Self { last_position: position, min_position: min_position.max(position + 1) };
        true
    }
}

impl CohortCalls {
    pub fn new(seed: u64, population: &[PopulationVariant], cohort: &Cohort) -> Self {
        let random = Random::new(seed, Stream::Carriers).derive(cohort.index as u64);
        let dropouts = draw_dropouts(cohort, random.derive(u64::MAX));
        let (mut records, mut states) = (Vec::new(), vec![ClusterState::default(); cohort.person_count as usize]);
        for &PopulationVariant { allele, frequency, ancestry_index } in population {
            let span = allele.get_span();
            if cohort.assay != Assay::Genome && !is_exonic(span.start) {
                continue;
            }
            let people = ancestry_index.map_or(0..cohort.person_count, |index| cohort.get_ancestry_people(index));
            let haplotypes = random.derive(allele.0.into()).select_values(2 * people.start..2 * people.end, frequency);
            let first_person = (allele == get_shared_allele()).then_some(0);
            let mut carriers = first_person.into_iter().chain(haplotypes.map(|haplotype| haplotype / 2)).peekable();
            if carriers.peek().is_none() {
                continue;
            }
            let missing_people = list_missing_people(cohort, random, allele);
            let mut calls = Vec::new();
            for (copy_count, person) in carriers.dedup_with_count() {
                let dropout = dropouts.get(person as usize).copied().flatten();
                let is_missing = missing_people.binary_search(&person).is_ok();
                if !is_missing
                    && !dropout.is_some_and(|bases| bases.overlaps(span))
                    && states[person as usize].add_allele(allele)
                {
                    calls.push(Call {
                        sample_index: person,
                        genotype: if copy_count == 1 { HETEROZYGOUS } else { HOMOZYGOUS },
                    });
                }
            }
            if !calls.is_empty() {
                let missing_calls =
                    missing_people.into_iter().map(|sample_index| Call { sample_index, genotype: MISSING });
                let mut record = Record::default();
                record.calls = calls
                    .into_iter()
                    .merge_by(missing_calls, |left, right| left.sample_index < right.sample_index)
                    .collect();
                records.push((allele, record));
            }
        }
        Self { records, dropouts }
    }

    /// Returns, by person of a dataset of gVCFs, the alleles with their genotypes in ascending order.
    pub fn transpose_records(&self) -> Vec<Vec<(Allele, Genotype)>> {
        let mut people = vec![Vec::new(); self.dropouts.len()];
        for (allele, record) in &self.records {
            record.calls.iter().for_each(|call| people[call.sample_index as usize].push((*allele, call.genotype)));
        }
        people
    }

    /// Returns the reference blocks within `targets` of `person`, who has `calls`.
    pub fn list_blocks(&self, person: u32, calls: &[(Allele, Genotype)], targets: &[Interval]) -> Vec<Interval> {
        let spans = calls.iter().map(|(allele, _)| allele.get_span()).chain(self.dropouts[person as usize]);
        subtract_intervals(targets, &merge_intervals(spans.collect()))
    }
}

/// The substitutions of one base have the same missing people. The first person is never among them.
fn list_missing_people(cohort: &Cohort, random: Random, allele: Allele) -> Vec<u32> {
    let mut random = random.derive(u64::MAX - allele.get_span().start);
    if cohort.has_reference_blocks || allele.is_deletion() || !random.draw_bool(INCOMPLETE_BASE_PROBABILITY) {
        return Vec::new();
    }
    random.select_values(1..cohort.person_count, MISSING_CALL_RATE).collect()
}

fn draw_dropouts(cohort: &Cohort, mut random: Random) -> Vec<Option<Interval>> {
    let (probability, targets) = match cohort.assay {
        Assay::Genome => (DROPOUT_PROBABILITIES.0, vec![Interval::new(MARGIN_LENGTH + 1, PERIOD)]),
        Assay::Exome | Assay::Panel => (DROPOUT_PROBABILITIES.1, cohort.list_targets(0)),
    };
    let draw_dropout = |person| {
        let target = *random.draw_item(&targets);
        let start = random.draw_between(target.start, target.end);
        let end = target.end.min(start + random.draw_below(MAX_DROPOUT_LENGTH));
        (person > 0 && random.draw_bool(probability)).then(|| Interval::new(start, end))
    };
    (0..if cohort.has_reference_blocks { cohort.person_count } else { 0 }).map(draw_dropout).collect()
}
