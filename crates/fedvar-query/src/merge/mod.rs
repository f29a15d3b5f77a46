//! Exactly-once merging of task results, without I/O.
//!
//! A site is complete when every planned task of its datasets has one accepted result. The first
//! result of a task wins and repeats are ignored, so retries and hedges cannot count twice.

mod batches;
mod combination;
mod dataset;
mod early_rows;
mod findings;
mod frequencies;
mod lookups;
mod parts;
mod reuse;
mod rows;
mod runs;
mod totals;
mod verdicts;

use std::collections::BTreeMap;

use fedvar_api::query::QueryKind;
use fedvar_evaluate::{Evidence, LookupResult, Reason, RegionCounts};
use fedvar_protocol::task::{TaskAnswer, TaskOutput};
use serde::{Deserialize, Serialize};

use self::batches::TaskRows;
pub(crate) use self::dataset::DatasetTotals;
pub(crate) use self::early_rows::{MergeCheckpoint, SecondPass};
pub(crate) use self::lookups::{VariantAnswer, compute_max_name_count, merge_lookups, sum_dataset_counts};
pub(crate) use self::parts::compute_site_fingerprints;
pub(crate) use self::reuse::CompleteDatasets;
pub(crate) use self::rows::{BaselineError, MergeStep, RowMerger};
pub(crate) use self::totals::{GroupAnswer, VariantTotals};
use crate::plan::{Plan, Work};
use crate::site_error::SiteError;

#[derive(Serialize, Deserialize)]
struct DatasetMerge {
    missing_task_count: usize,
    /// The missing tasks that tell who is covered. An existence test needs them even after a hit.
    missing_coverage_count: usize,
    /// Results read with a smaller right margin are not accepted.
    min_margin: u64,
    totals: DatasetTotals,
}

impl DatasetMerge {
    fn new(plan: &Plan, dataset_index: usize, min_margin: u64) -> Self {
        let tasks = plan.datasets[dataset_index].tasks.clone();
        Self {
            missing_task_count: tasks.len(),
            missing_coverage_count: tasks.filter(|&task_index| plan.reports_coverage(task_index)).count(),
            min_margin,
            totals: DatasetTotals::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Acceptance {
    Accepted,
    /// A repeat, a result with an outdated margin, or a result that is no longer needed.
    Ignored,
    /// The dataset's results were discarded, and all of its tasks must run with a larger margin.
    MarginExceeded,
    /// The result does not fit its task, and was not merged.
    Invalid,
}

pub(crate) struct Merger<'a> {
    plan: &'a Plan,
    is_accepted: Vec<bool>,
    /// By task index, until the row merge takes them.
    batches: Vec<Option<Box<TaskRows>>>,
    datasets: Vec<DatasetMerge>,
    /// By site index.
    failures: Vec<Option<SiteError>>,
    /// The datasets that lack a result, at sites that have not failed.
    open_dataset_count: usize,
    /// By site index, the age of the data behind the frequencies of `max_carrier_frequency`. Empty without that.
    pub frequency_ages_ms: Vec<u64>,
}

impl<'a> Merger<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        Self {
            plan,
            is_accepted: vec![false; plan.tasks.len()],
            batches: vec![None; if plan.has_row_tasks() { plan.tasks.len() } else { 0 }],
            datasets: (0..plan.datasets.len()).map(|dataset_index| DatasetMerge::new(plan, dataset_index, 0)).collect(),
            failures: vec![None; plan.sites.len()],
            frequency_ages_ms: Vec::new(),
            open_dataset_count: plan.datasets.iter().filter(|dataset| !dataset.tasks.is_empty()).count(),
        }
    }

    /// Merges the result of a task that was built with `min_margin`.
    pub fn accept_output(&mut self, task_index: usize, min_margin: u64, output: TaskOutput) -> Acceptance {
        let task = &self.plan.tasks[task_index];
        let dataset_index = task.dataset_index as usize;
        if !self.is_open(dataset_index)
            || self.is_accepted[task_index]
            || min_margin != self.get_min_margin(dataset_index)
        {
            return Acceptance::Ignored;
        }
        // A lookup reads the whole repeat of its variant, so it does not depend on the margin.
        let margin = task.right_margin.max(min_margin);
        if matches!(task.work, Work::Selection(_)) && output.max_left_shift > margin {
            self.datasets[dataset_index].min_margin = output.max_left_shift.max(margin.saturating_mul(2));
            self.reset_dataset(dataset_index);
            return Acceptance::MarginExceeded;
        }
        let (merge, combine) = (&mut self.datasets[dataset_index], self.plan.get_set_operation());
        let kind = self.plan.get_dataset_kind(dataset_index);
        merge.totals.group_values = output.group_values;
        merge.totals.unknown_value_indexes = output.unknown_value_indexes;
        merge.totals.data_age_ms = merge.totals.data_age_ms.max(output.data_age_ms);
        match (&task.work, output.answer) {
            (Work::Lookups(locus_indexes), TaskAnswer::Lookup(mut results))
                if results.count_results() == locus_indexes.len() =>
            {
                if let Some(operation) = combine {
                    merge.totals.add_combination(&mut results, output.combined_people, operation);
                }
                let loci = (&self.plan.target.loci[..], locus_indexes.start as usize);
                merge.totals.add_lookups((task_index, task.contig_index), loci, results, kind);
            }
            (Work::Selection(_), TaskAnswer::Region(mut answer))
                if answer.coverage.is_some() == self.plan.reports_coverage(task_index) =>
            {
                let (rows, baseline) = (std::mem::take(&mut answer.rows), std::mem::take(&mut answer.baseline));
                if kind == QueryKind::Records {
                    self.batches[task_index] = Some(Box::new(TaskRows { rows, baseline, spilled: None }));
                }
                merge.missing_coverage_count -= usize::from(answer.coverage.is_some());
                let needs_all_tasks = answer.undecided.is_some();
                merge.totals.add_region(task.contig_index, *answer);
                // Uncounted evidence is reported only without a carrier, so the search for one goes on.
                let has_people = self.plan.datasets[dataset_index].dataset.sample_count > 0;
                let counts = merge.totals.evidence.counts;
                let is_decided = counts.has_carrier || (counts.has_hit() && !has_people);
                if kind == QueryKind::Exists && is_decided && !needs_all_tasks && merge.missing_coverage_count == 0 {
                    merge.missing_task_count = 1;
                }
            }
            _ => return Acceptance::Invalid,
        }
        self.is_accepted[task_index] = true;
        merge.missing_task_count -= 1;
        if merge.missing_task_count == 0 {
            self.open_dataset_count -= 1;
            match (&task.work, combine) {
                (Work::Selection(_), _) => merge.totals.finish_region(kind),
                (Work::Lookups(_), Some(combine)) => {
                    merge.totals.finish_combination(combine, self.plan.target.loci.len())
                }
                (Work::Lookups(_), None) => {}
            }
        }
        Acceptance::Accepted
    }

    /// Completes an open dataset, which has had no result, with its result for the query's one variant.
    pub fn accept_lookup(&mut self, dataset_index: usize, result: LookupResult) {
        let (task_index, kind) =
            (self.plan.datasets[dataset_index].tasks.start, self.plan.get_dataset_kind(dataset_index));
        if let Some(totals) = self.close_dataset(dataset_index) {
            totals.add_single_lookup(task_index, result, kind);
        }
    }

    /// Completes an open dataset, which has had no result, with its counts for the query's one region.
    pub fn accept_region_counts(&mut self, dataset_index: usize, counts: RegionCounts) {
        let kind = self.plan.get_dataset_kind(dataset_index);
        if let Some(totals) = self.close_dataset(dataset_index) {
            totals.set_region_counts(counts, kind);
        }
    }

    pub fn set_variant_count(&mut self, dataset_index: usize, variant_count: u64) {
        self.datasets[dataset_index].totals.variant_count = variant_count;
    }

    /// Records that the answer of a dataset rests on data of this age.
    pub fn set_data_age(&mut self, dataset_index: usize, data_age_ms: u64) {
        self.datasets[dataset_index].totals.data_age_ms = data_age_ms;
    }

    /// Returns the age of a site's oldest data when it was used, and with the time since a waiting query stored it.
    pub fn compute_data_ages(&self, site_index: usize) -> (u64, u64) {
        let site = &self.plan.sites[site_index];
        let age_ms = site.unplanned.data_age_ms.max(self.frequency_ages_ms.get(site_index).copied().unwrap_or(0));
        site.datasets.clone().map(|index| self.get_totals(index)).fold((age_ms, age_ms), |ages, totals| {
            (ages.0.max(totals.data_age_ms), ages.1.max(totals.data_age_ms + totals.stored_age_ms))
        })
    }

    /// Returns whether some of a site's data was past `cache_ttl_s`, and used under `stale_if_error_s`.
    pub fn is_stale(&self, site_index: usize) -> bool {
        let site = &self.plan.sites[site_index].site;
        site.stale_if_error_ms > 0 && self.compute_data_ages(site_index).0 > site.cache_ttl_ms
    }

    fn close_dataset(&mut self, dataset_index: usize) -> Option<&mut DatasetTotals> {
        if !self.is_open(dataset_index) {
            return None;
        }
        self.open_dataset_count -= 1;
        self.datasets[dataset_index].missing_task_count = 0;
        Some(&mut self.datasets[dataset_index].totals)
    }

    /// Discards the results of a dataset and keeps its margin.
    pub fn reset_dataset(&mut self, dataset_index: usize) {
        let tasks = self.plan.datasets[dataset_index].tasks.clone();
        self.open_dataset_count -= usize::from(self.is_open(dataset_index));
        let min_margin = self.get_min_margin(dataset_index);
        self.datasets[dataset_index] = DatasetMerge::new(self.plan, dataset_index, min_margin);
        self.open_dataset_count += usize::from(self.is_open(dataset_index));
        self.is_accepted[tasks.clone()].fill(false);
        self.batches.get_mut(tasks).unwrap_or_default().fill(None);
    }

    /// Makes a site incomplete and discards its results. The first `error` is kept.
    pub fn fail_site(&mut self, site_index: usize, error: SiteError) {
        let datasets = self.plan.sites[site_index].datasets.clone();
        self.open_dataset_count -= datasets.clone().filter(|&dataset_index| self.is_open(dataset_index)).count();
        self.failures[site_index].get_or_insert(error);
        datasets.for_each(|dataset_index| self.reset_dataset(dataset_index));
    }

    /// Returns whether a dataset still needs a result.
    pub fn is_open(&self, dataset_index: usize) -> bool {
        self.datasets[dataset_index].missing_task_count > 0 && !self.has_failed(dataset_index)
    }

    /// Returns whether the site of a dataset is incomplete.
    pub fn has_failed(&self, dataset_index: usize) -> bool {
        self.failures[self.plan.datasets[dataset_index].site_index].is_some()
    }

    /// Returns whether every site is complete or has failed.
    pub fn is_finished(&self) -> bool {
        self.open_dataset_count == 0
    }

    pub fn count_open_datasets(&self) -> usize {
        self.open_dataset_count
    }

    pub fn get_failure(&self, site_index: usize) -> Option<&SiteError> {
        self.failures[site_index].as_ref()
    }

    pub fn get_min_margin(&self, dataset_index: usize) -> u64 {
        self.datasets[dataset_index].min_margin
    }

    pub fn get_totals(&self, dataset_index: usize) -> &DatasetTotals {
        &self.datasets[dataset_index].totals
    }

    pub fn is_complete(&self, site_index: usize) -> bool {
        self.failures[site_index].is_none() && self.count_missing_tasks(site_index) == 0
    }

    fn list_complete_datasets(&self) -> impl Iterator<Item = usize> {
        let site_indexes = (0..self.plan.sites.len()).filter(|&site_index| self.is_complete(site_index));
        site_indexes.flat_map(|site_index| self.plan.sites[site_index].datasets.clone())
    }

    /// Returns the indexes of the column and the value for each value of `people` that no dataset with tasks has.
    ///
    /// If they have none of a column's values, the query is still answered if an unselected dataset has that column, or
    /// if it has a hit or a carrier with unknown values, which can be hidden ones.
    pub fn list_unknown_values(&self) -> Vec<(usize, usize)> {
        let shows_carrier = |evidence: &Evidence| {
            evidence.counts.has_hit() || !evidence.reasons.is_disjoint(Reason::UnknownValues | Reason::WithheldCalls)
        };
        let accepts_lone_value = |column_index: usize| {
            self.plan.purpose == crate::plan::Purpose::Subquery
                || self.plan.scope.unselected_columns.contains(self.plan.people.conditions[column_index].0.as_str())
                || self.datasets.iter().any(|merge| shows_carrier(&merge.totals.evidence))
        };
        let columns = self.plan.people.list_unchecked_values().into_iter().enumerate();
        let unknown_values = columns.filter_map(|(column_index, values)| {
            let mut indexes: Vec<_> = (0..values.len()).map(|index| (column_index, index)).collect();
            indexes.retain(|&indexes| self.is_unknown_value(indexes, |_| true));
            (indexes.len() < values.len() || !indexes.is_empty() && !accepts_lone_value(column_index))
                .then_some(indexes)
        });
        unknown_values.flatten().collect()
    }

    /// A dataset of an incomplete site has no indexes, and so may have every value.
    pub fn is_unknown_value(
        &self,
        (column_index, value_index): (usize, usize),
        includes_site: impl Fn(usize) -> bool,
    ) -> bool {
        let datasets = self.plan.datasets.iter().zip(&self.datasets);
        let mut datasets =
            datasets.filter(|(planned, _)| !planned.tasks.is_empty() && includes_site(planned.site_index));
        datasets.all(|(_, merge)| {
            merge.totals.unknown_value_indexes.get(column_index).is_some_and(|indexes| indexes.contains(&value_index))
        })
    }

    /// Returns the groups with anybody in them, for regions or for `combine`, over the complete sites.
    pub fn merge_groups(&self) -> Vec<GroupAnswer> {
        let mut groups = BTreeMap::new();
        for dataset_index in self.list_complete_datasets().filter(|&index| self.plan.datasets[index].adds_counts) {
            let totals = self.get_totals(dataset_index);
            for (index, (values, counts)) in (0..).zip(totals.group_values.iter().zip(&totals.group_counts)) {
                let group = groups
                    .entry(values)
                    .or_insert_with(|| GroupAnswer { values: values.clone(), ..Default::default() });
                group.sample_count += counts.sample_count;
                group.has_withheld_calls |= totals.withheld_group_indexes.contains(&index);
                group.totals.carrier_count += counts.carrier_count;
                group.totals.allele_count += counts.allele_count;
            }
        }
        groups.into_values().filter(|group| group.sample_count > 0 || group.has_withheld_calls).collect()
    }

    /// Returns the carriers whom only unknown values keep out of `people`, for regions or for `combine`.
    pub fn count_unknown_value_carriers(&self) -> u64 {
        self.iter_counted_totals().map(|totals| totals.unknown_value_carrier_count).sum()
    }

    /// Returns the carriers who have a variant of unknown quality, for regions or for `combine`.
    pub fn count_unknown_quality_carriers(&self) -> u64 {
        self.iter_counted_totals().map(|totals| totals.unknown_quality_carrier_count).sum()
    }

    fn iter_counted_totals(&self) -> impl Iterator<Item = &DatasetTotals> {
        let indexes = self.list_complete_datasets().filter(|&index| self.plan.datasets[index].adds_counts);
        indexes.map(|index| self.get_totals(index))
    }

    pub fn count_missing_tasks(&self, site_index: usize) -> usize {
        let site = &self.plan.sites[site_index];
        if self.plan.is_outline() {
            return site.count_tasks();
        }
        self.datasets[site.datasets.clone()].iter().map(|merge| merge.missing_task_count).sum()
    }

    pub fn is_accepted(&self, task_index: usize) -> bool {
        self.is_accepted[task_index]
    }
}
