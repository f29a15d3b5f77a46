//! Who is missing at one base, and who is a witness of a small variant.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fixedbitset::FixedBitSet;

use super::Oracle;
use super::coverage::is_structural;
use crate::model::callability::{DROPOUT_SLOT_LENGTH, visit_dropouts};
use crate::model::calls::{Genotype, Record};
use crate::model::cohort::{Dataset, FileLayout};
use crate::model::loci::{END_MARGIN, Locus, MAX_SYMBOLIC_DELETION_LENGTH, find_certain_end};

/// The certain interval of a small variant of the model is shorter.
const MAX_SMALL_LENGTH: u64 = 128;

/// Returns the first affected base of a small variant.
fn find_first_base(variant: &Variant) -> u64 {
    variant.end.min(variant.position + 1)
}

/// The small variants of the model whose certain intervals contain one base.
pub(super) struct BaseVariants<'a> {
    pub contig_index: usize,
    pub position: u64,
    /// The locus and the allele code of each, and whether it affects the base.
    alleles: Vec<(Locus<'a>, u8, bool)>,
}

impl<'a> Oracle<'a> {
    fn list_base_variants(&self, contig_index: usize, position: u64) -> BaseVariants<'a> {
        let mut alleles = Vec::new();
        let positions = Interval::new(position.saturating_sub(MAX_SMALL_LENGTH), position);
        for locus in self.model.get_loci(contig_index).iter_within(positions) {
            for (variant, code) in locus.build_variants().iter().zip(1..) {
                if !is_structural(variant) && locus.find_certain_end(variant) >= position {
                    alleles.push((locus, code, find_first_base(variant) <= position));
                }
            }
        }
        BaseVariants { contig_index, position, alleles }
    }

    /// Returns nothing for a structural variant.
    pub(super) fn list_affected_bases(&self, contig_index: usize, variant: &Variant) -> Vec<BaseVariants<'a>> {
        let positions = find_first_base(variant)..=find_certain_end(&self.model.contigs[contig_index], variant);
        let positions = positions.take_while(|_| !is_structural(variant));
        positions.map(|position| self.list_base_variants(contig_index, position)).collect()
    }

    /// Returns the included samples of `dataset` with a missing call on a line that affects `base`.
    pub(super) fn find_uncalled_samples(&self, base: &BaseVariants, dataset: &Dataset) -> FixedBitSet {
        let ([mut uncalled, mut half_called, mut carriers], mut record) = <([FixedBitSet; 3], Record)>::default();
        for (locus, code, is_affected) in
            base.alleles.iter().filter(|_| dataset.file_layout != FileLayout::FilePerPerson)
        {
            if !self.model.build_record(locus, dataset, &mut record) || !record.is_listed[usize::from(code - 1)] {
                continue;
            }
            let inheritance = locus.contig.inheritance;
            if *is_affected && dataset.count_default_calls(inheritance).0 < dataset.sample_count() {
                let samples = (0..dataset.sample_count()).filter(|&index| self.is_included(dataset, index));
                let is_uncalled =
                    |&index: &u32| dataset.get_default_genotype(inheritance, index).count_called_alleles() == 0;
                uncalled.extend(samples.filter(is_uncalled).map(|index| index as usize));
            }
            for call in self.iter_included_calls(dataset, &record) {
                let samples = match call.genotype {
                    genotype if genotype.count_copies(*code) > 0 => &mut carriers,
                    genotype if *is_affected && genotype.count_called_alleles() == 0 => &mut uncalled,
                    genotype if *is_affected && genotype.is_half_call() => &mut half_called,
                    _ => continue,
                };
                samples.grow_and_insert(call.sample_index as usize);
            }
        }
        uncalled.extend(half_called.difference(&carriers));
        uncalled
    }

    /// Returns the included samples of a dataset of gVCFs that have a variant's line over `base`, and those with a
    /// dropout there.
    pub(super) fn find_samples_without_blocks(&self, base: &BaseVariants, dataset: &Dataset) -> [FixedBitSet; 2] {
        let (model, &BaseVariants { contig_index, position, .. }) = (self.model, base);
        let ([mut carriers, mut dropouts], mut record) = <([FixedBitSet; 2], Record)>::default();
        let loci = model.iter_deletion_loci(contig_index, position, END_MARGIN);
        for locus in loci.chain(model.get_loci(contig_index).find_locus(position)) {
            if model.build_record(&locus, dataset, &mut record) {
                for (_, code) in locus.build_variants().iter().zip(1..).filter(|(variant, _)| variant.end >= position) {
                    let calls =
                        self.iter_included_calls(dataset, &record).filter(|call| call.genotype.count_copies(code) > 0);
                    carriers.extend(calls.map(|call| call.sample_index as usize));
                }
            }
        }
        visit_dropouts(
            &model.contigs[contig_index],
            dataset,
            (position - 1) / DROPOUT_SLOT_LENGTH,
            |sample_index, span| {
                if (span.start..=span.end).contains(&position) && self.is_included(dataset, sample_index) {
                    dropouts.grow_and_insert(sample_index as usize);
                }
            },
        );
        [carriers, dropouts]
    }

    /// Returns whether an included person of `dataset` is called or unlisted at each of `bases`, and has a copy of them.
    pub(super) fn has_base_witness(&self, bases: &[BaseVariants], dataset: &Dataset) -> bool {
        let (model, contig_index) = (self.model, bases[0].contig_index);
        let mut samples = model.get_coverage(contig_index)[dataset.index].samples.clone();
        for base in bases {
            if !self.is_covered(contig_index, dataset, Interval::new(base.position, base.position), false) {
                return false;
            }
            samples.difference_with(&self.find_uncalled_samples(base, dataset));
            if dataset.has_reference_blocks {
                let [carriers, mut dropouts] = self.find_samples_without_blocks(base, dataset);
                dropouts.difference_with(&carriers);
                samples.difference_with(&dropouts);
            }
        }
        let (mut record, last_position) = (Record::default(), bases[bases.len() - 1].position);
        for locus in model.iter_deletion_loci(contig_index, bases[0].position, MAX_SYMBOLIC_DELETION_LENGTH) {
            if model.build_record(&locus, dataset, &mut record) {
                for (_, code) in
                    locus.build_variants().iter().zip(1..).filter(|(variant, _)| variant.end >= last_position)
                {
                    let calls = record
                        .calls
                        .iter()
                        .filter(|call| [[code; 2], [code, Genotype::ABSENT]].contains(&call.genotype.0));
                    calls.for_each(|call| samples.remove(call.sample_index as usize));
                }
            }
        }
        let inheritance = model.contigs[contig_index].inheritance;
        let has_blocks = |index| dataset.get_default_genotype(inheritance, index).count_called_alleles() > 0;
        let mut indexes = samples.ones().map(|index| index as u32);
        indexes.any(|index| self.is_included(dataset, index) && (!dataset.has_reference_blocks || has_blocks(index)))
    }
}
