//! The genotypes of the `full` profile: each record's sample columns are one entry of a pool.
//!
//! All sites share the pool, so its compressed blocks are stored once. With loci that repeat after
//! [`PERIOD`] bases, the offsets and the totals of any file follow from one period.

use std::sync::OnceLock;

use super::Model;
use super::calls::{COMMON_ALLELE_FRACTION, MAX_FREQUENCY, Record};
use super::cohort::Dataset;
use super::genome::Inheritance;
use super::loci::Locus;
use super::random::{Random, Stream};

pub const PERIOD: u64 = 1 << 17;

/// The numbers of entries with one and with two ALTs. The entries of each kind ascend in frequency.
const ENTRY_COUNTS: [usize; 2] = [1024, 128];
pub const ENTRY_COUNT: usize = ENTRY_COUNTS[0] + ENTRY_COUNTS[1];
/// The first entries of each kind have a single copy of each ALT.
const SINGLETON_ENTRY_FRACTION: f64 = 0.125;
const SINGLETON_LOCUS_FRACTION: f64 = 0.5;
/// Rare alleles have a log-uniform mean number of copies at each site. A site then lists a third of the loci.
const RARE_COPY_COUNTS: (f64, f64) = (0.05, 100.0);

pub struct GenotypePool {
    random: Random,
    site_count: usize,
    haplotype_count: u32,
    entries: Vec<OnceLock<Record>>,
}

impl GenotypePool {
    pub fn new(seed: u64, site_count: usize, people_per_site: u32) -> Self {
        let entries = (0..ENTRY_COUNT).map(|_| OnceLock::new()).collect();
        Self { random: Random::new(seed, Stream::Pool), site_count, haplotype_count: 2 * people_per_site, entries }
    }

    /// Returns the index of the entry that `dataset` has at `locus`, if it has a record there.
    pub fn select_entry(&self, locus: &Locus, dataset: &Dataset) -> Option<usize> {
        let mut random = Random::new(locus.seed, Stream::Frequency);
        let mut site_random = random.derive(dataset.index as u64);
        let copy_count = if random.draw_bool(SINGLETON_LOCUS_FRACTION) {
            (random.draw_below(self.site_count as u64) == dataset.index as u64).then_some(0.0)?
        } else {
            let mean_count = if random.draw_bool(COMMON_ALLELE_FRACTION / (1.0 - SINGLETON_LOCUS_FRACTION)) {
                random.draw_log_uniform(0.002, MAX_FREQUENCY) * f64::from(self.haplotype_count)
            } else {
                random.draw_log_uniform(RARE_COPY_COUNTS.0, RARE_COPY_COUNTS.1)
            };
            site_random
                .draw_bool(1.0 - (-mean_count).exp())
                .then(|| mean_count * site_random.draw_log_uniform(0.7, 1.4))?
        };
        let rank = if copy_count < 1.0 {
            SINGLETON_ENTRY_FRACTION * site_random.draw_fraction()
        } else {
            SINGLETON_ENTRY_FRACTION + (1.0 - SINGLETON_ENTRY_FRACTION) * copy_count.log(self.compute_max_copy_count())
        };
        let kind = locus.alternate_count - 1;
        Some(kind * ENTRY_COUNTS[0] + ((rank * ENTRY_COUNTS[kind] as f64) as usize).min(ENTRY_COUNTS[kind] - 1))
    }

    /// Returns an entry, which is the same for every `dataset`. It lists each of its ALTs.
    pub fn get_entry(&self, entry_index: usize, dataset: &Dataset) -> &Record {
        self.entries[entry_index].get_or_init(|| {
            let kind = entry_index / ENTRY_COUNTS[0];
            let (mut random, mut record) = (self.random.derive(entry_index as u64), Record::default());
            for (code, frequency) in (1..).zip(self.compute_frequencies(entry_index)).take(kind + 1) {
                let first_haplotype = random.draw_below(self.haplotype_count.into()) as u32;
                let other_haplotypes =
                    (frequency > 0.0).then(|| random.derive(0).select_values(0..self.haplotype_count, frequency));
                let haplotypes = other_haplotypes.into_iter().flatten().chain([first_haplotype]);
                record.assignments.extend(haplotypes.map(|haplotype| haplotype << 2 | code));
            }
            Model::build_calls(random, Inheritance::Autosomal, dataset, &mut record);
            record
        })
    }

    /// Returns the allele frequency of an entry's first ALT, and that of the second, if it has one.
    pub fn compute_frequencies(&self, entry_index: usize) -> [f64; 2] {
        let rank = (entry_index % ENTRY_COUNTS[0]) as f64 / ENTRY_COUNTS[entry_index / ENTRY_COUNTS[0]] as f64;
        let exponent = ((rank - SINGLETON_ENTRY_FRACTION) / (1.0 - SINGLETON_ENTRY_FRACTION)).max(0.0);
        let frequency = (self.compute_max_copy_count().powf(exponent) - 1.0) / f64::from(self.haplotype_count);
        [frequency, frequency / 8.0]
    }

    fn compute_max_copy_count(&self) -> f64 {
        MAX_FREQUENCY * f64::from(self.haplotype_count)
    }
}
