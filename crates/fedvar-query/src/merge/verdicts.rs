//! Collects the evidence for a dataset and for a whole query.

use fedvar_api::query::{Combine, QueryKind};
use fedvar_evaluate::{Coverage, Decision, Evidence, HitCounts, Reason, Reasons};

use super::{Merger, VariantAnswer};
use crate::plan::TargetForm;

impl Merger<'_> {
    /// The search of a region ends at the first carrier, whatever it has met until then.
    fn has_ended_early(&self, dataset_index: usize) -> bool {
        self.plan.echo.kind == QueryKind::Exists
            && matches!(self.plan.target.form, TargetForm::Regions)
            && self.get_totals(dataset_index).evidence.counts.has_carrier
    }

    pub fn has_withheld_calls(&self, dataset_index: usize) -> bool {
        self.get_totals(dataset_index).evidence.reasons.contains(Reason::WithheldCalls)
            && !self.has_ended_early(dataset_index)
    }

    /// The hit of a dataset that adds no counts is uncounted evidence.
    pub fn get_hit_counts(&self, dataset_index: usize) -> HitCounts {
        let mut counts = self.get_totals(dataset_index).evidence.counts;
        counts.has_uncounted_evidence &= !self.has_ended_early(dataset_index);
        match self.plan.datasets[dataset_index].adds_counts {
            true => counts,
            false => HitCounts { has_uncounted_evidence: counts.has_hit(), ..HitCounts::default() },
        }
    }

    /// Returns the hits of the datasets of a site that its probe has summed, unless the site has failed.
    pub fn get_summed_hits(&self, site_index: usize) -> HitCounts {
        let sums = self.plan.sites[site_index].unplanned.sums.as_deref();
        sums.filter(|_| self.get_failure(site_index).is_none()).map(|sums| sums.hits).unwrap_or_default()
    }

    pub fn get_coverage(&self, dataset_index: usize) -> Coverage {
        self.plan.datasets[dataset_index].coverage.min(self.get_totals(dataset_index).coverage.unwrap_or_default())
    }

    /// Returns the verdict of a complete dataset by itself, or `None` if it neither covers the target nor can hold it.
    /// No dataset has searched for an entry with an error, so none is absent if the list `has_invalid_entry`.
    pub fn decide_dataset(&self, dataset_index: usize, has_invalid_entry: bool) -> Option<Decision> {
        let (planned, totals) = (&self.plan.datasets[dataset_index], self.get_totals(dataset_index));
        let mut evidence = totals.evidence.clone();
        evidence.add_reason_if(planned.may_hide_target(), Reason::UnverifiedDatasets);
        evidence.add_reason_if(has_invalid_entry, Reason::InvalidVariants);
        // An entry that does not lift, or whose contig the dataset lacks, has no lookup.
        let is_list = matches!(self.plan.target.form, TargetForm::VariantList(_));
        evidence.add_reason_if(is_list && planned.coverage != Coverage::Whole, Reason::NoGenotypes);
        let can_hold_target = evidence.counts.has_hit() || totals.has_possible_hit || planned.may_hide_target();
        (can_hold_target || self.get_coverage(dataset_index) != Coverage::None).then(|| evidence.decide_verdict())
    }

    pub fn has_invalid_entry(&self) -> bool {
        let TargetForm::VariantList(entries) = &self.plan.target.form else { return false };
        entries.iter().any(|(_, locus_index)| locus_index.is_err())
    }

    /// Returns the reasons that apply to every target of the query.
    pub(super) fn list_query_reasons(&self) -> Reasons {
        let is_complete = (0..self.plan.sites.len()).all(|site_index| self.is_complete(site_index));
        if is_complete { Reasons::empty() } else { Reason::IncompleteSites.into() }
    }

    /// Returns the verdict of the whole query. `variants` are the answers for the loci of a variant target.
    pub fn decide_query(&self, variants: &[VariantAnswer]) -> Decision {
        let mut evidence = match &self.plan.target.form {
            TargetForm::Regions => self.merge_regions(),
            _ if self.plan.echo.combine == Some(Combine::All) => self.merge_intersection(variants),
            _ => self.merge_entries(variants),
        };
        self.list_complete_datasets().for_each(|index| evidence.counts += self.get_hit_counts(index));
        for site_index in 0..self.plan.sites.len() {
            let hits = self.get_summed_hits(site_index);
            if hits.has_hit() && self.is_complete(site_index) {
                evidence.counts += hits;
            }
        }
        evidence.reasons |= self.list_query_reasons();
        evidence.decide_verdict()
    }

    fn merge_regions(&self) -> Evidence {
        let mut evidence = Evidence::default();
        self.list_complete_datasets().for_each(|index| evidence.merge(&self.get_totals(index).evidence));
        if evidence.reasons.contains(Reason::RelatedVariants) {
            // The search ends at a related variant, so it has not shown that a witness is lacking.
            evidence = Evidence::from_iter([Decision::Inconclusive(evidence.reasons)]);
        }
        evidence.add_reason_if(self.plan.has_unverified_dataset(), Reason::UnverifiedDatasets);
        evidence
    }

    /// Returns the evidence that none of the entries without a hit exists.
    fn merge_entries(&self, variants: &[VariantAnswer]) -> Evidence {
        let misses = variants.iter().filter(|variant| !variant.has_hit());
        let mut evidence: Evidence = misses.map(|variant| variant.decision).collect();
        if self.has_invalid_entry() {
            evidence.add_decision(Decision::Inconclusive(Reason::InvalidVariants.into()));
        }
        evidence
    }

    /// Returns the evidence that nobody carries all of `variants`.
    fn merge_intersection(&self, variants: &[VariantAnswer]) -> Evidence {
        let list_totals = || self.list_complete_datasets().map(|index| self.get_totals(index));
        let has_unknown_carriers = list_totals().any(|totals| totals.has_unknown_carriers);
        let has_witness = list_totals().any(|totals| totals.can_show_combination) && !has_unknown_carriers;
        let mut evidence = self.merge_entries(variants);
        evidence.witnesses.has_witness = has_witness;
        let is_filtered = evidence.reasons.contains(Reason::Filtered);
        if has_witness && !is_filtered && variants.iter().any(|variant| variant.decision == Decision::Absent) {
            return Evidence::from_iter([Decision::Absent]);
        }
        // An entry with a hit can have further carriers, who may carry the other entries too.
        for variant in variants.iter().filter(|variant| variant.has_hit()) {
            evidence.reasons |= variant.reasons & (Reason::RelatedVariants | Reason::WithheldCalls);
            evidence.add_reason_if(variant.totals.carrier_count == 0, Reason::NoGenotypes);
        }
        evidence.add_reason_if(has_unknown_carriers, Reason::NoGenotypes);
        evidence.add_reason_if(list_totals().any(|totals| totals.may_hide_carrier), Reason::Filtered);
        evidence.reasons -= Reason::UnknownValues;
        let has_unknown_value_carrier = list_totals().any(|totals| totals.unknown_value_carrier_count > 0);
        evidence.add_reason_if(has_unknown_value_carrier, Reason::UnknownValues);
        let is_unverified = |variant: &VariantAnswer| variant.reasons.contains(Reason::UnverifiedDatasets);
        evidence.add_reason_if(!variants.is_empty() && variants.iter().all(is_unverified), Reason::UnverifiedDatasets);
        evidence
    }
}
