//! The genotypes of one dataset at one locus.

use smallvec::SmallVec;

use super::cohort::{Dataset, FileLayout};
use super::genome::Inheritance;
use super::loci::{Locus, MAX_ALTERNATE_COUNT};
use super::random::{Random, Stream};
use super::{Model, Profile};

/// Up to this many copies, an allele is assigned to haplotypes drawn from the whole population.
const MAX_RARE_COPY_COUNT: f64 = 256.0;
/// The fraction of alleles with a log-uniform frequency. The others have `P(copies >= k) = 1 / k`.
pub(super) const COMMON_ALLELE_FRACTION: f64 = 0.01;
/// The same in `hospitals`, where it gives a person about one variant in each kb.
const PATIENT_COMMON_ALLELE_FRACTION: f64 = 0.035;
pub(super) const MAX_FREQUENCY: f64 = 0.9;
const FAILED_FILTER_PROBABILITY: f64 = 0.04;
/// The probability that a record has missing calls, and their rate in such a record.
const INCOMPLETE_RECORD_PROBABILITY: f64 = 0.2;
const MISSING_CALL_RATE: f64 = 0.003;

/// Two allele codes: 0 for REF, `n` for the locus's `n`th ALT, or one of the constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Genotype(pub [u8; 2]);

impl Genotype {
    pub const MISSING: u8 = 3;
    /// The second code of a haploid call.
    pub const ABSENT: u8 = 4;
    pub const DIPLOID_REFERENCE: Self = Self([0, 0]);
    pub const HAPLOID_REFERENCE: Self = Self([0, Self::ABSENT]);
    pub const HAPLOID_MISSING: Self = Self([Self::MISSING, Self::ABSENT]);

    #[inline]
    pub fn count_copies(self, code: u8) -> u32 {
        u32::from(self.0[0] == code) + u32::from(self.0[1] == code)
    }

    pub fn is_half_call(self) -> bool {
        self.0.contains(&0) && self.0.contains(&Self::MISSING)
    }

    #[inline]
    pub fn count_called_alleles(self) -> u32 {
        u32::from(self.0[0] < Self::MISSING) + u32::from(self.0[1] < Self::MISSING)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub sample_index: u32,
    pub genotype: Genotype,
}

/// The record of one dataset at one locus. The value is reused between records.
#[derive(Debug, Default)]
pub struct Record {
    /// The calls that differ from the default genotype, in sample order.
    pub calls: Vec<Call>,
    /// Which ALTs the record lists. A listed ALT has no carrier if all its calls are missing.
    pub is_listed: [bool; MAX_ALTERNATE_COUNT],
    pub fails_filter: bool,
    /// `haplotype_index << 2 | allele_code`, so that a missing call sorts last and takes precedence.
    pub(super) assignments: Vec<u32>,
}

#[derive(Clone, Copy)]
enum Abundance {
    CopyCount(u32),
    Frequency(f64),
}

impl Model {
    fn get_abundance(&self, locus: &Locus, alternate_index: usize) -> Abundance {
        let mut random = Random::new(locus.seed, Stream::Frequency).derive(alternate_index as u64);
        let is_hospitals = self.options.profile == Profile::Hospitals;
        if random.draw_bool(if is_hospitals { PATIENT_COMMON_ALLELE_FRACTION } else { COMMON_ALLELE_FRACTION }) {
            return Abundance::Frequency(random.draw_log_uniform(0.002, MAX_FREQUENCY));
        }
        match 1.0 / random.draw_fraction() {
            copy_count if copy_count <= MAX_RARE_COPY_COUNT => Abundance::CopyCount(copy_count as u32),
            copy_count => Abundance::Frequency((copy_count / f64::from(2 * self.person_count)).min(MAX_FREQUENCY)),
        }
    }

    fn iter_rare_haplotypes(
        &self,
        locus: &Locus,
        alternate_index: usize,
        copy_count: u32,
    ) -> impl Iterator<Item = u32> {
        let mut random = Random::new(locus.seed, Stream::Carriers).derive(alternate_index as u64);
        let haplotype_count = u64::from(2 * self.person_count);
        (0..copy_count).map(move |_| random.draw_below(haplotype_count) as u32)
    }

    /// Returns, in ascending order, the indexes of the datasets that can have a record at `locus`.
    pub fn list_candidate_datasets(&self, locus: &Locus) -> SmallVec<[usize; 64]> {
        if self.pool.is_some() {
            return (0..self.datasets.len()).collect();
        }
        let mut dataset_indexes = SmallVec::new();
        for alternate_index in 0..locus.alternate_count {
            let Abundance::CopyCount(copy_count) = self.get_abundance(locus, alternate_index) else {
                return (0..self.datasets.len()).collect();
            };
            let find_dataset = |haplotype| self.datasets.partition_point(|dataset| dataset.people.end <= haplotype / 2);
            dataset_indexes.extend(self.iter_rare_haplotypes(locus, alternate_index, copy_count).map(find_dataset));
        }
        dataset_indexes.sort_unstable();
        dataset_indexes.dedup();
        dataset_indexes
    }

    /// Fills `record` and returns true if `dataset` has a record at `locus`.
    pub fn build_record(&self, locus: &Locus, dataset: &Dataset, record: &mut Record) -> bool {
        let mut random = Random::new(locus.seed, Stream::Record).derive(dataset.index as u64);
        record.fails_filter = random.draw_bool(FAILED_FILTER_PROBABILITY);
        if let Some(pool) = &self.pool {
            let Some(entry_index) = pool.select_entry(locus, dataset) else { return false };
            let entry = pool.get_entry(entry_index, dataset);
            record.calls.clone_from(&entry.calls);
            record.is_listed = entry.is_listed;
            return true;
        }
        if !self.is_sequenced(locus, dataset) {
            return false;
        }
        self.assign_alleles(locus, dataset, &mut record.assignments);
        if record.assignments.is_empty() || !Self::build_calls(random, locus.contig.inheritance, dataset, record) {
            return false;
        }
        if dataset.file_layout == FileLayout::FilePerPerson {
            record.calls.retain(|call| call.genotype.count_copies(1) + call.genotype.count_copies(2) > 0);
            return !record.calls.is_empty();
        }
        true
    }

    /// Adds missing calls to the assignments of `record`, and returns whether the result lists an ALT.
    pub(super) fn build_calls(
        mut random: Random,
        inheritance: Inheritance,
        dataset: &Dataset,
        record: &mut Record,
    ) -> bool {
        if random.draw_bool(INCOMPLETE_RECORD_PROBABILITY) {
            for sample_index in random.derive(0).select_values(0..dataset.sample_count(), MISSING_CALL_RATE) {
                // One in eight is a half call, such as `./1`.
                let haplotypes = 2 * sample_index..2 * sample_index + 2 - u32::from(random.draw_bool(0.125));
                record.assignments.extend(haplotypes.map(|haplotype| haplotype << 2 | u32::from(Genotype::MISSING)));
            }
        }
        record.assignments.sort();
        record.calls.clear();
        record.is_listed = [false; MAX_ALTERNATE_COUNT];
        for assignments in record.assignments.chunk_by(|left, right| left >> 3 == right >> 3) {
            let sample_index = assignments[0] >> 3;
            let default_genotype = dataset.get_default_genotype(inheritance, sample_index);
            let mut genotype = default_genotype;
            for assignment in assignments {
                let (haplotype_index, code) = ((assignment >> 2 & 1) as usize, (assignment & 3) as u8);
                if default_genotype.0[haplotype_index] == 0 {
                    genotype.0[haplotype_index] = code;
                    if code != Genotype::MISSING {
                        record.is_listed[usize::from(code) - 1] = true;
                    }
                }
            }
            if genotype != default_genotype {
                record.calls.push(Call { sample_index, genotype });
            }
        }
        record.is_listed.contains(&true)
    }

    fn assign_alleles(&self, locus: &Locus, dataset: &Dataset, assignments: &mut Vec<u32>) {
        assignments.clear();
        let haplotypes = 2 * dataset.people.start..2 * dataset.people.end;
        for alternate_index in 0..locus.alternate_count {
            let encode = |haplotype: u32| (haplotype - haplotypes.start) << 2 | (alternate_index as u32 + 1);
            match self.get_abundance(locus, alternate_index) {
                Abundance::CopyCount(copy_count) => {
                    let carried = self.iter_rare_haplotypes(locus, alternate_index, copy_count);
                    assignments.extend(carried.filter(|haplotype| haplotypes.contains(haplotype)).map(encode));
                }
                Abundance::Frequency(frequency) => {
                    let random = Random::new(locus.seed, Stream::Carriers).derive(alternate_index as u64);
                    let carried = random.derive(dataset.index as u64).select_values(haplotypes.clone(), frequency);
                    assignments.extend(carried.map(encode));
                }
            }
        }
    }
}
