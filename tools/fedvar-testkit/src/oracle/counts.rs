//! The counts of one variant in one dataset.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fixedbitset::FixedBitSet;

use super::Oracle;
use super::bases::BaseVariants;
use super::coverage::is_structural;
use crate::model::calls::{Genotype, Record};
use crate::model::cohort::{Dataset, FileLayout};

/// The counts of one variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub carrier_count: u64,
    pub allele_count: u64,
    pub homozygous_count: u64,
    pub hemizygous_count: u64,
    pub filtered_carrier_count: u64,
    pub called_sample_count: u64,
    pub allele_number: u64,
    pub unlisted_sample_count: u64,
    pub missing_sample_count: u64,
    pub off_target_carrier_count: u64,
    /// The parts of `allele_count` and of `allele_number` that belong to the off-target carriers.
    pub off_target_allele_count: u64,
    pub off_target_allele_number: u64,
}

fn divide_counts(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

impl Counts {
    pub fn count_samples(&self) -> u64 {
        self.called_sample_count + self.missing_sample_count + self.unlisted_sample_count
    }

    pub fn compute_carrier_frequency(&self) -> Option<f64> {
        divide_counts(
            self.carrier_count - self.off_target_carrier_count,
            self.called_sample_count + self.unlisted_sample_count - self.off_target_carrier_count,
        )
    }

    /// Returns the numerator and the denominator of the allele frequency.
    pub fn count_on_target_alleles(&self) -> (u64, u64) {
        let allele_number = self.allele_number + 2 * self.unlisted_sample_count;
        (self.allele_count - self.off_target_allele_count, allele_number - self.off_target_allele_number)
    }

    pub fn compute_allele_frequency(&self, is_autosome: bool) -> Option<f64> {
        let (numerator, denominator) = self.count_on_target_alleles();
        divide_counts(numerator, denominator).filter(|_| is_autosome || self.unlisted_sample_count == 0)
    }

    fn add_carrier(&mut self, genotype: Genotype, copy_count: u64, fails_filter: bool, is_off_target: bool) {
        self.carrier_count += 1;
        self.allele_count += copy_count;
        self.homozygous_count += u64::from(copy_count == 2);
        self.hemizygous_count += u64::from(genotype.0[1] == Genotype::ABSENT);
        self.filtered_carrier_count += u64::from(fails_filter);
        if is_off_target {
            self.off_target_carrier_count += 1;
            self.off_target_allele_count += copy_count;
            self.off_target_allele_number += u64::from(genotype.count_called_alleles());
        }
    }
}

/// A dataset's record that lists a variant, and the variant's allele code.
pub(super) type Listing<'a> = Option<(&'a Record, u8)>;

impl Oracle<'_> {
    /// Adds the included people of `dataset` to `counts`. `bases` are the affected bases of a small `variant`.
    pub(super) fn add_dataset(
        &self,
        counts: &mut Counts,
        contig_index: usize,
        bases: &[BaseVariants],
        variant: &Variant,
        dataset: &Dataset,
        listing: Listing,
    ) {
        let people = &self.get_people(contig_index)[dataset.index];
        let is_covered = self.covers_variant(contig_index, dataset, variant);
        let is_joint = dataset.file_layout != FileLayout::FilePerPerson;
        let has_blocks = dataset.has_reference_blocks && !is_structural(variant);
        let is_off_target = !(is_joint || is_covered || has_blocks);
        let (mut called_count, mut allele_number) = match listing {
            Some(_) if is_joint => people.default_calls,
            _ => (0, 0),
        };
        if let Some((record, code)) = listing {
            for call in self.iter_included_calls(dataset, record) {
                let (genotype, copy_count) = (call.genotype, call.genotype.count_copies(code).into());
                if is_joint {
                    called_count -= u64::from(genotype.count_called_alleles() == 0);
                    allele_number -= u64::from(genotype.count_copies(Genotype::MISSING));
                } else if copy_count > 0 {
                    called_count += 1;
                    allele_number += u64::from(genotype.count_called_alleles());
                }
                if copy_count > 0 {
                    counts.add_carrier(genotype, copy_count, record.fails_filter, is_off_target);
                }
            }
        }
        let covered_count = if is_covered { people.covered_count } else { 0 };
        let mut unlisted_count =
            if is_joint && listing.is_some() { 0 } else { covered_count.saturating_sub(called_count) };
        if unlisted_count > 0 {
            let mut uncalled = FixedBitSet::new();
            bases.iter().for_each(|base| uncalled.union_with(&self.find_uncalled_samples(base, dataset)));
            unlisted_count -= uncalled.count_ones(..) as u64;
        }
        if has_blocks && is_covered {
            let calls = listing.iter().flat_map(|&(record, code)| {
                self.iter_included_calls(dataset, record).filter(move |call| call.genotype.count_copies(code) > 0)
            });
            let block_calls;
            (unlisted_count, block_calls) =
                self.count_block_calls(bases, dataset, calls.map(|call| call.sample_index as usize).collect());
            called_count += block_calls.0;
            allele_number += block_calls.1;
        }
        counts.called_sample_count += called_count;
        counts.allele_number += allele_number;
        counts.unlisted_sample_count += unlisted_count;
        counts.missing_sample_count += covered_count.saturating_sub(called_count + unlisted_count);
    }

    /// Returns, of the included people other than `carriers`, how many have another variant's line over some of `bases`
    /// and are missing at none, and the people and the alleles that reference blocks call at all of them.
    fn count_block_calls(&self, bases: &[BaseVariants], dataset: &Dataset, carriers: FixedBitSet) -> (u64, (u64, u64)) {
        let (model, contig_index) = (self.model, bases[0].contig_index);
        let contig = &model.contigs[contig_index];
        let ([mut samples, mut missing], mut is_targeted) = (<[FixedBitSet; 2]>::default(), true);
        let mut line_samples = Vec::new();
        for base in bases {
            let [on_lines, dropouts] = self.find_samples_without_blocks(base, dataset);
            let is_base_targeted =
                model.is_targeted(contig_index, dataset, Interval::new(base.position, base.position));
            is_targeted &= is_base_targeted;
            missing.extend(dropouts.difference(&on_lines));
            samples.union_with(&on_lines);
            line_samples.push((on_lines, is_base_targeted));
        }
        let has_genotype = |&sample_index: &usize| {
            let has_blocks =
                dataset.get_default_genotype(contig.inheritance, sample_index as u32).count_called_alleles() > 0;
            !missing.contains(sample_index)
                && line_samples
                    .iter()
                    .all(|(on_lines, is_targeted)| on_lines.contains(sample_index) || *is_targeted && has_blocks)
        };
        let line_count = samples.difference(&carriers).filter(has_genotype).count() as u64;
        if !is_targeted {
            return (line_count, (0, 0));
        }
        samples.union_with(&missing);
        samples.union_with(&carriers);
        let (mut called_count, mut allele_number) = self.get_people(contig_index)[dataset.index].default_calls;
        for sample_index in samples.ones() {
            let ploidy = dataset.get_default_genotype(contig.inheritance, sample_index as u32).count_called_alleles();
            called_count -= u64::from(ploidy > 0);
            allele_number -= u64::from(ploidy);
        }
        (line_count, (called_count, allele_number))
    }
}
