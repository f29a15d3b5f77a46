//! Exactly-once merging of task results, without I/O.
//!
//! A site is complete when every planned task of its datasets has one accepted result. The first
//! result of a task wins and repeats are ignored, so retries and hedges cannot count twice.

mod lookups;
mod rows;
mod totals;
mod window;

use fedvar_api::query::QueryKind;
use fedvar_evaluate::rows::RowBatch;
use fedvar_evaluate::sample_set::SampleSet;
use fedvar_protocol::task::{LookupResult, TaskAnswer, TaskOutput};

use self::lookups::filter_lookup;
pub(crate) use self::lookups::{VariantAnswer, merge_lookups};
pub(crate) use self::rows::{MergeStep, RowMerger};
pub(crate) use self::totals::VariantTotals;
use crate::plan::{Plan, Work};

/// What one dataset contributes to an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Evidence {
    pub has_carrier: bool,
    pub has_uncounted_evidence: bool,
    pub carrier_count: u64,
    pub allele_count: u64,
    pub variant_count: u64,
}

impl Evidence {
    pub fn exists(&self) -> bool {
        self.has_carrier || self.has_uncounted_evidence
    }
}

#[derive(Default)]
struct DatasetMerge {
    missing_task_count: usize,
    /// Results read with a smaller right margin are not accepted.
    min_margin: u64,
    evidence: Evidence,
    carriers: SampleSet,
    /// By locus index. Results without any finding are left out.
    lookups: Vec<(u32, LookupResult)>,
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
    batches: Vec<Option<RowBatch>>,
    datasets: Vec<DatasetMerge>,
    /// By site index.
    failures: Vec<Option<String>>,
    /// The datasets that lack a result, at sites that have not failed.
    open_dataset_count: usize,
}

impl<'a> Merger<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let create_merge = |task_count| DatasetMerge { missing_task_count: task_count, ..DatasetMerge::default() };
        Self {
            plan,
            is_accepted: vec![false; plan.tasks.len()],
            batches: vec![None; if plan.has_row_tasks() { plan.tasks.len() } else { 0 }],
            datasets: plan.datasets.iter().map(|dataset| create_merge(dataset.tasks.len())).collect(),
            failures: vec![None; plan.sites.len()],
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
        let merge = &mut self.datasets[dataset_index];
        let evidence = &mut merge.evidence;
        match (&task.work, self.plan.echo.kind, output.answer) {
            (Work::Lookups(locus_indexes), _, TaskAnswer::Lookup(results)) if results.len() == locus_indexes.len() => {
                for (&locus_index, mut result) in locus_indexes.iter().zip(results) {
                    if let Some((matcher, variant)) =
                        self.plan.matcher.as_ref().zip(self.plan.target.loci[locus_index as usize].variant.as_ref())
                    {
                        filter_lookup(&mut result, variant, matcher);
                    }
                    let counts = result.counts.unwrap_or_default();
                    evidence.has_carrier |= counts.carrier_count > 0;
                    evidence.has_uncounted_evidence |= counts.has_uncounted_evidence;
                    evidence.carrier_count += u64::from(counts.carrier_count);
                    evidence.allele_count += u64::from(counts.allele_count);
                    evidence.variant_count += match result.counts_by_end.as_slice() {
                        [] => u64::from(counts.exists()),
                        by_end => by_end.iter().filter(|(_, counts)| counts.exists()).count() as u64,
                    };
                    if result.counts.is_some() || !result.overlapping_variants.is_empty() {
                        merge.lookups.push((locus_index, result));
                    }
                }
            }
            (Work::Selection(_), QueryKind::Exists, TaskAnswer::Exists { has_carrier, has_uncounted_evidence }) => {
                evidence.has_carrier |= has_carrier;
                evidence.has_uncounted_evidence |= has_uncounted_evidence;
                if evidence.exists() {
                    merge.missing_task_count = 1;
                }
            }
            (Work::Selection(_), QueryKind::Count, TaskAnswer::Count(counts)) => {
                merge.carriers.insert_all(&counts.carriers);
                evidence.allele_count += counts.allele_count;
                evidence.has_carrier |= counts.allele_count > 0;
                evidence.has_uncounted_evidence |= counts.has_uncounted_evidence;
                if merge.missing_task_count == 1 {
                    evidence.carrier_count = std::mem::take(&mut merge.carriers).count_samples();
                }
            }
            (Work::Selection(_), QueryKind::Records, TaskAnswer::Rows(batch)) => {
                // The row merge applies the filter, so only an unfiltered row is evidence now.
                if self.plan.matcher.is_none() && !evidence.exists() {
                    let first_hit = batch.iter().map(|(_, counts)| counts).find(|counts| counts.exists());
                    evidence.has_carrier = first_hit.is_some_and(|counts| counts.carrier_count > 0);
                    evidence.has_uncounted_evidence = first_hit.is_some_and(|counts| counts.has_uncounted_evidence);
                }
                self.batches[task_index] = Some(batch);
            }
            _ => return Acceptance::Invalid,
        }
        self.is_accepted[task_index] = true;
        merge.missing_task_count -= 1;
        self.open_dataset_count -= usize::from(merge.missing_task_count == 0);
        Acceptance::Accepted
    }

    /// Discards the results of a dataset and keeps its margin.
    pub fn reset_dataset(&mut self, dataset_index: usize) {
        let tasks = self.plan.datasets[dataset_index].tasks.clone();
        self.open_dataset_count -= usize::from(self.is_open(dataset_index));
        let min_margin = self.get_min_margin(dataset_index);
        self.datasets[dataset_index] =
            DatasetMerge { missing_task_count: tasks.len(), min_margin, ..Default::default() };
        self.open_dataset_count += usize::from(self.is_open(dataset_index));
        self.is_accepted[tasks.clone()].fill(false);
        self.batches.get_mut(tasks).unwrap_or_default().fill(None);
    }

    /// Makes a site incomplete and discards its results. The first `reason` is kept.
    pub fn fail_site(&mut self, site_index: usize, reason: String) {
        let datasets = self.plan.sites[site_index].datasets.clone();
        self.open_dataset_count -= datasets.clone().filter(|&dataset_index| self.is_open(dataset_index)).count();
        self.failures[site_index].get_or_insert(reason);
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

    pub fn get_failure(&self, site_index: usize) -> Option<&str> {
        self.failures[site_index].as_deref()
    }

    pub fn get_min_margin(&self, dataset_index: usize) -> u64 {
        self.datasets[dataset_index].min_margin
    }

    pub fn get_evidence(&self, dataset_index: usize) -> Evidence {
        self.datasets[dataset_index].evidence
    }

    pub fn count_missing_tasks(&self, site_index: usize) -> usize {
        self.datasets[self.plan.sites[site_index].datasets.clone()].iter().map(|merge| merge.missing_task_count).sum()
    }

    pub fn is_accepted(&self, task_index: usize) -> bool {
        self.is_accepted[task_index]
    }
}
