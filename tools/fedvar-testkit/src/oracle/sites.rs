//! The verdict of each site by itself.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fixedbitset::FixedBitSet;

use super::coverage::is_structural;
use super::{Counts, Oracle};
use crate::model::cohort::{Dataset, FileLayout};

/// By site of the model, whether the lack of a hit shows that a target is absent. `None` if no dataset covers it.
pub type AbsenceSupport = Vec<Option<bool>>;

impl Oracle<'_> {
    /// The result is exact only for the sites that have none of `carriers`.
    pub fn list_region_support(
        &self,
        contig_index: usize,
        intervals: &[Interval],
        carriers: &FixedBitSet,
        is_kept: impl Fn(&Variant) -> bool,
    ) -> AbsenceSupport {
        let mut support = vec![None; self.model.options.site_count];
        for dataset in self.iter_datasets().filter(|dataset| self.has_people(contig_index, dataset)) {
            if intervals.iter().any(|&interval| self.is_covered(contig_index, dataset, interval, false)) {
                support[dataset.site_index] = Some(true);
            }
        }
        for (site_index, carrier_count) in self.count_carriers_by_site(carriers).into_iter().enumerate() {
            if carrier_count == 0 && self.has_composite_at_edge(contig_index, site_index, intervals, &is_kept) {
                support[site_index] = Some(false);
            }
        }
        support
    }

    fn has_people(&self, contig_index: usize, dataset: &Dataset) -> bool {
        self.get_people(contig_index)[dataset.index].covered_count > 0
    }

    pub fn list_variant_support(&self, contig_index: usize, variant: &Variant) -> AbsenceSupport {
        let mut support = vec![None; self.model.options.site_count];
        let bases = self.list_affected_bases(contig_index, variant);
        let mut has_complete_call = vec![false; self.model.datasets.len()];
        let has_genotypes = |dataset: &Dataset, listing: super::counts::Listing| {
            let mut counts = Counts::default();
            self.add_dataset(&mut counts, contig_index, &bases, variant, dataset, listing);
            counts.called_sample_count + counts.unlisted_sample_count > 0
        };
        let mut listed_genotypes = vec![None; self.model.datasets.len()];
        // Every dataset of a periodic model has thousands of calls on each line.
        if let Some((locus, index)) = self.find_allele(contig_index, variant).filter(|_| self.model.pool.is_none()) {
            self.visit_listings(&locus, index, |dataset, record| {
                listed_genotypes[dataset.index] = Some(has_genotypes(dataset, Some((record, index as u8 + 1))));
                let calls = self.iter_included_calls(dataset, record).map(|call| call.genotype);
                let incomplete_calls =
                    calls.filter(|genotype| genotype.count_called_alleles() == 0 || genotype.is_half_call());
                has_complete_call[dataset.index] = dataset.file_layout != FileLayout::FilePerPerson
                    && self.get_people(contig_index)[dataset.index].default_calls.0 > incomplete_calls.count() as u64;
            });
        }
        let related_variants: Vec<_> =
            self.list_related_rows(contig_index, variant).iter().map(|row| row.to_variant()).collect();
        let related = (!related_variants.is_empty()).then(|| self.count_variants(contig_index, &related_variants));
        let composites = self.find_related_composites(contig_index, variant);
        // The batches of one registered dataset are consecutive, and have its ID.
        for batches in self.iter_datasets().collect::<Vec<_>>().chunk_by(|left, right| left.id == right.id) {
            let is_covered = |batch: &&Dataset| {
                self.has_people(contig_index, batch) && self.covers_variant(contig_index, batch, variant)
            };
            let is_genotyped =
                |batch: &&Dataset| listed_genotypes[batch.index].unwrap_or_else(|| has_genotypes(batch, None));
            let has_witness = |batch: &&Dataset| match is_structural(variant) {
                true => is_genotyped(batch),
                false => has_complete_call[batch.index] || self.has_base_witness(&bases, batch),
            };
            let has_related_variant = |batch: &&Dataset| {
                related.as_ref().is_some_and(|related| related.carriers.count_ones(batch.get_person_indexes()) > 0)
                    || composites.people.range(batch.people.clone()).next().is_some()
            };
            let is_uncalled = batches.iter().any(|batch| {
                listed_genotypes[batch.index].is_some()
                    && batch.file_layout != FileLayout::FilePerPerson
                    && self.has_people(contig_index, batch)
            }) && !batches.iter().any(is_genotyped);
            if is_uncalled || batches.iter().any(|batch| is_covered(batch) || has_related_variant(batch)) {
                *support[batches[0].site_index].get_or_insert(true) &=
                    batches.iter().any(has_witness) && !batches.iter().any(has_related_variant);
            }
        }
        support
    }
}
