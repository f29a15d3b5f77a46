//! Passes the results of complete datasets to the next plan of their query, so that a replaced dataset costs the
//! others no time.

use std::sync::Arc;

use super::Merger;
use super::early_rows::DatasetResults;
use crate::plan::{Plan, TaskBuilder};

/// The results of the complete datasets of `plan`.
pub(crate) struct CompleteDatasets {
    plan: Arc<Plan>,
    /// Each with its dataset index.
    results: Vec<(usize, DatasetResults)>,
}

impl Merger<'_> {
    /// `plan` is this merger's. The row merge must not have begun. Omits the datasets whose rows are in a hot block.
    pub fn take_complete_datasets(mut self, plan: Arc<Plan>) -> CompleteDatasets {
        let mut results = Vec::new();
        for (index, planned) in plan.datasets.iter().enumerate() {
            let batches = self.batches.get(planned.tasks.clone()).unwrap_or_default();
            let has_batches = !planned.adds_counts || batches.iter().all(Option::is_some);
            if has_batches && !planned.tasks.is_empty() && self.datasets[index].missing_task_count == 0 {
                results.push((index, self.take_results(index)));
            }
        }
        CompleteDatasets { plan, results }
    }

    /// Completes each open dataset whose tasks equal those of one of `earlier`. Returns its earlier and its own index.
    pub fn reuse_datasets(&mut self, earlier: CompleteDatasets) -> Vec<(usize, usize)> {
        let (plan, earlier_plan) = (self.plan, &*earlier.plan);
        if plan.matching != earlier_plan.matching || plan.target.loci.len() != earlier_plan.target.loci.len() {
            return Vec::new();
        }
        let indexes_by_version: foldhash::HashMap<_, _> =
            plan.datasets.iter().enumerate().map(|(index, planned)| (planned.dataset.version, index)).collect();
        let (mut builder, mut earlier_builder) = (TaskBuilder::default(), TaskBuilder::default());
        let mut is_equal_task = |(index, earlier_index): (usize, usize)| {
            let (task, earlier_task) = (&plan.tasks[index], &earlier_plan.tasks[earlier_index]);
            (task.contig_index, &task.work) == (earlier_task.contig_index, &earlier_task.work)
                && builder.build_task(plan, index, 0) == earlier_builder.build_task(earlier_plan, earlier_index, 0)
        };
        let mut matches = Vec::new();
        for (earlier_index, results) in earlier.results {
            let earlier_planned = &earlier_plan.datasets[earlier_index];
            let index = indexes_by_version.get(&earlier_planned.dataset.version).copied().filter(|&index| {
                let planned = &plan.datasets[index];
                self.is_open(index)
                    && (planned.adds_counts, planned.tasks.len())
                        == (earlier_planned.adds_counts, earlier_planned.tasks.len())
                    && planned.tasks.clone().zip(earlier_planned.tasks.clone()).all(&mut is_equal_task)
            });
            matches.extend(index.map(|index| (earlier_index, index, results)));
        }
        let restore_match = |(earlier_index, index, mut results): (usize, usize, DatasetResults)| {
            let earlier_start = earlier_plan.datasets[earlier_index].tasks.start;
            results.0.totals.move_task_indexes(earlier_start, plan.datasets[index].tasks.start);
            self.restore_results(index, results);
            (earlier_index, index)
        };
        matches.into_iter().map(restore_match).collect()
    }
}
