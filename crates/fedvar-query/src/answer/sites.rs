//! The sites of an answer. A dataset that a probe has left out of the plan costs nothing, unless the document names it.

use fedvar_api::query::{DatasetRow, QueryKind, SiteDetail};
use fedvar_evaluate::{Coverage, Decision, HitCounts};
use fedvar_protocol::dataset::Dataset;
use itertools::Either;

use super::{DatasetAnswer, DatasetHits, OtherDatasets, SiteAnswer, TargetAnswer};
use crate::merge::{Merger, VariantTotals, sum_dataset_counts};
use crate::plan::Plan;
use crate::site_error::{FailureClass, SiteError};

impl SiteAnswer {
    pub(super) fn has_hit(&self) -> bool {
        self.other_datasets.hits.has_hit()
            || self.datasets.iter().any(|dataset| dataset.decision == Some(Decision::Present))
    }

    /// Datasets hold different people, so their counts add.
    pub(super) fn sum_hits(&self) -> HitCounts {
        let mut sum = self.other_datasets.hits;
        self.datasets.iter().filter_map(|dataset| dataset.hits.as_ref()).for_each(|hits| sum += hits.counts);
        sum
    }

    pub(super) fn count_samples(&self) -> u64 {
        self.datasets.iter().map(|dataset| u64::from(dataset.sample_count)).sum::<u64>()
            + self.other_datasets.sample_count
    }
}

/// A dataset of a plan's scope.
#[derive(Clone, Copy)]
enum SiteDataset<'a> {
    /// An index into [`Plan::datasets`].
    Planned(usize),
    Unplanned(&'a Dataset),
}

/// Returns all datasets of a site, in the order of their IDs.
fn iter_datasets(plan: &Plan, site_index: usize) -> impl Iterator<Item = SiteDataset<'_>> {
    let site = &plan.sites[site_index];
    if site.unplanned.count == 0 {
        return Either::Left(site.datasets.clone().map(SiteDataset::Planned));
    }
    // Such a plan has every site of its scope.
    let mut indexes = site.datasets.clone().peekable();
    Either::Right(plan.scope.sites[site_index].1.clone().map(move |scope_index| {
        let index = indexes.next_if(|&index| plan.datasets[index].dataset.get_scope_index() == scope_index);
        index.map_or_else(|| SiteDataset::Unplanned(&plan.scope.datasets[scope_index]), SiteDataset::Planned)
    }))
}

/// Returns a dataset without any evidence, with the coverage that its contigs allow.
fn describe_unread_dataset(plan: &Plan, entry: SiteDataset<'_>) -> DatasetAnswer {
    let (dataset, coverage, lift_index) = match entry {
        SiteDataset::Planned(index) => {
            let planned = &plan.datasets[index];
            (&**planned.dataset, planned.coverage, planned.lift_index)
        }
        SiteDataset::Unplanned(dataset) => {
            let contig = &plan.target.contigs[plan.target.loci[0].contig_index as usize].key;
            (dataset, if dataset.contigs.contains_key(contig) { Coverage::Whole } else { Coverage::None }, None)
        }
    };
    let is_counted = coverage != Coverage::None && plan.adds_counts(dataset);
    DatasetAnswer {
        id: dataset.id.clone(),
        coverage,
        sample_count: if is_counted { dataset.count_people() } else { 0 },
        hits: None,
        decision: None,
        is_unverified: dataset.is_unverified(),
        lift_index,
        may_hide_carriers: false,
    }
}

fn describe_unread_site(plan: &Plan, site_index: usize) -> SiteAnswer {
    let datasets = iter_datasets(plan, site_index).map(|entry| describe_unread_dataset(plan, entry)).collect();
    SiteAnswer { id: plan.sites[site_index].site.id.clone(), datasets, ..SiteAnswer::default() }
}

/// Returns the sites of `plan` without any evidence.
pub(super) fn list_sites(plan: &Plan) -> Vec<SiteAnswer> {
    (0..plan.sites.len()).map(|site_index| describe_unread_site(plan, site_index)).collect()
}

pub(super) struct SiteBuilder<'a> {
    plan: &'a Plan,
    merger: &'a Merger<'a>,
    has_invalid_entry: bool,
    /// Set if sites and datasets have the counts of the query's variant: whether its ploidy is unknown.
    has_unknown_ploidy: Option<bool>,
}

impl<'a> SiteBuilder<'a> {
    pub fn new(plan: &'a Plan, merger: &'a Merger<'a>, target: &TargetAnswer) -> Self {
        let has_dataset_counts = plan.echo.include_datasets && plan.echo.kind == QueryKind::Count;
        let has_unknown_ploidy = match target {
            TargetAnswer::Variant(variant) if has_dataset_counts && !variant.is_excluded => {
                Some(variant.totals.has_unknown_ploidy)
            }
            _ => None,
        };
        Self { plan, merger, has_invalid_entry: merger.has_invalid_entry(), has_unknown_ploidy }
    }

    /// A site that is still running is incomplete.
    pub fn build_sites(&self) -> Vec<SiteAnswer> {
        let build_site = |site_index| {
            if self.merger.is_complete(site_index) {
                return self.build_complete_site(site_index);
            }
            let error = self.merger.get_failure(site_index).cloned();
            let SiteError { class, reason } =
                error.unwrap_or_else(|| SiteError::new(FailureClass::Unfinished, "the site is still being read"));
            SiteAnswer { failure: Some(reason), failure_class: class, ..describe_unread_site(self.plan, site_index) }
        };
        (0..self.plan.sites.len()).map(build_site).collect()
    }

    /// Returns, for `dataset_limit`, the first rows of each dataset of [`Self::build_sites`].
    pub fn list_dataset_rows(&self) -> Vec<Vec<DatasetRow>> {
        if self.plan.echo.dataset_limit.is_none() || !self.plan.names_all_datasets() {
            return Vec::new();
        }
        let list_rows = |entry| match entry {
            SiteDataset::Planned(index) => self.merger.get_totals(index).first_rows.clone(),
            SiteDataset::Unplanned(_) => Vec::new(),
        };
        (0..self.plan.sites.len()).flat_map(|site_index| iter_datasets(self.plan, site_index)).map(list_rows).collect()
    }

    fn build_complete_site(&self, site_index: usize) -> SiteAnswer {
        let (plan, planned) = (self.plan, &self.plan.sites[site_index]);
        let total_age_ms = self.merger.compute_data_ages(site_index).1;
        let mut site = SiteAnswer {
            id: planned.site.id.clone(),
            data_age_s: total_age_ms / 1000,
            is_stale: self.merger.is_stale(site_index),
            totals: self.sum_totals(planned.datasets.clone()).map(Into::into),
            ..SiteAnswer::default()
        };
        if plan.names_all_datasets() {
            site.datasets.extend(iter_datasets(plan, site_index).map(|entry| match entry {
                SiteDataset::Planned(index) => self.build_dataset(index),
                SiteDataset::Unplanned(dataset) => DatasetAnswer { id: dataset.id.clone(), ..DatasetAnswer::default() },
            }));
            return site;
        }
        site.datasets.extend(planned.datasets.clone().map(|index| self.build_dataset(index)));
        if planned.unplanned.count > 0 {
            let sums = planned.unplanned.sums.as_deref().copied().unwrap_or_default();
            site.other_datasets = OtherDatasets {
                hits: sums.hits,
                sample_count: sums.sample_count,
                uncovered_count: planned.unplanned.count.saturating_sub(sums.covered_dataset_count),
                partly_covered_count: sums.partly_covered_dataset_count,
                all_ids: None,
            };
            if plan.echo.site_detail == Some(SiteDetail::Hits) && site.has_hit() {
                site.other_datasets.all_ids = Some(plan.scope.dataset_ids[site_index].clone());
            }
        }
        site
    }

    fn build_dataset(&self, index: usize) -> DatasetAnswer {
        let (planned, totals) = (&self.plan.datasets[index], self.merger.get_totals(index));
        let counts = self.merger.get_hit_counts(index);
        let build_hits = || {
            let totals_and_text = self.sum_totals(index..index + 1).zip(self.plan.echo.variant.as_deref());
            let frequency = totals_and_text.and_then(|(totals, text)| totals.to_dataset_frequency(text));
            let variant_count = if planned.adds_counts { totals.variant_count } else { 0 };
            DatasetHits { counts, variant_count, frequency: frequency.map(Box::new) }
        };
        DatasetAnswer {
            id: planned.dataset.id.clone(),
            coverage: self.merger.get_coverage(index),
            sample_count: if planned.adds_counts { totals.sample_count } else { 0 },
            hits: counts.has_hit().then(build_hits),
            decision: self.merger.decide_dataset(index, self.has_invalid_entry),
            is_unverified: planned.dataset.is_unverified(),
            lift_index: planned.lift_index,
            may_hide_carriers: !planned.adds_counts && planned.dataset.trusts_index() && planned.may_hide_target()
                || self.merger.has_withheld_calls(index),
        }
    }

    fn sum_totals(&self, dataset_indexes: std::ops::Range<usize>) -> Option<VariantTotals> {
        let has_unknown_ploidy = self.has_unknown_ploidy?;
        Some(VariantTotals::new(&sum_dataset_counts(self.merger, dataset_indexes), 0, has_unknown_ploidy))
    }
}
