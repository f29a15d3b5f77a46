//! Finds, before the row merge, the rows that start before their region where a baseline lacks the callability.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::task::Selection;

use super::{DatasetMerge, Merger, TaskRows};
use crate::plan::PlannedTask;
use crate::site_error::{FailureClass, SiteError};

pub(crate) struct SecondPass {
    /// The contig index and the position of each row that starts before its region, in ascending order.
    pub positions: Vec<(u32, u64)>,
    /// The datasets that must be read again with `positions`.
    pub dataset_indexes: BTreeSet<usize>,
}

/// The state of a dataset, and the batch of each of its tasks.
pub(super) type DatasetResults = (DatasetMerge, Vec<Option<Box<TaskRows>>>);

/// The last sites whose rows could be merged, for the case that a second pass for a later site does not end in time.
#[derive(Default)]
pub(crate) struct MergeCheckpoint {
    site_indexes: BTreeSet<usize>,
    /// By dataset index, the results of these sites that a second pass has discarded.
    results: BTreeMap<usize, DatasetResults>,
}

impl MergeCheckpoint {
    /// Call it when [`Merger::plan_second_pass`] has returned `None`.
    pub fn record_sites(&mut self, merger: &Merger) {
        if self.site_indexes.iter().all(|&index| merger.is_complete(index) || merger.failures[index].is_some()) {
            *self = Self { site_indexes: merger.list_complete_sites(), results: BTreeMap::new() };
        }
    }

    /// Call it before a complete dataset is reset for a second pass.
    pub fn save_dataset(&mut self, merger: &mut Merger, dataset_index: usize) {
        let planned = &merger.plan.datasets[dataset_index];
        if self.site_indexes.contains(&planned.site_index) {
            self.results.entry(dataset_index).or_insert_with(|| merger.take_results(dataset_index));
        }
    }

    /// Completes its sites and fails the later complete ones with `reason`, unless that leaves fewer complete sites.
    pub fn restore(self, merger: &mut Merger, reason: &str) {
        if self.site_indexes.iter().all(|&index| merger.is_complete(index))
            || self.site_indexes.iter().any(|&index| merger.failures[index].is_some())
            || self.site_indexes.len() < merger.list_complete_sites().len()
        {
            return;
        }
        self.results.into_iter().for_each(|(dataset_index, results)| merger.restore_results(dataset_index, results));
        for site_index in 0..merger.plan.sites.len() {
            if merger.is_complete(site_index) && !self.site_indexes.contains(&site_index) {
                merger.fail_site(site_index, SiteError::new(FailureClass::Unfinished, reason));
            }
        }
    }
}

impl Merger<'_> {
    /// The dataset must be complete, and needs a reset afterwards.
    pub(super) fn take_results(&mut self, dataset_index: usize) -> DatasetResults {
        let merge = &mut self.datasets[dataset_index];
        let merge = DatasetMerge { totals: std::mem::take(&mut merge.totals), ..*merge };
        let batches = self.batches.get_mut(self.plan.datasets[dataset_index].tasks.clone()).unwrap_or_default();
        (merge, batches.iter_mut().map(Option::take).collect())
    }

    pub(super) fn restore_results(&mut self, dataset_index: usize, (merge, batches): DatasetResults) {
        let tasks = self.plan.datasets[dataset_index].tasks.clone();
        self.close_dataset(dataset_index);
        self.datasets[dataset_index] = merge;
        self.is_accepted[tasks.clone()].fill(true);
        if self.plan.has_row_tasks() {
            self.batches.splice(tasks, batches);
        }
    }

    fn list_complete_sites(&self) -> BTreeSet<usize> {
        (0..self.plan.sites.len()).filter(|&index| self.is_complete(index)).collect()
    }

    fn list_complete_batches(&self) -> impl Iterator<Item = (&PlannedTask, Selection, &TaskRows)> {
        let task_indexes = self.list_complete_datasets().flat_map(|index| self.plan.datasets[index].tasks.clone());
        task_indexes.filter_map(|index| {
            let task = &self.plan.tasks[index];
            Some((task, task.work.get_selection()?, self.batches[index].as_deref()?))
        })
    }

    /// Returns `None` if the batches of the complete sites can be merged as they are.
    pub fn plan_second_pass(&self) -> Option<SecondPass> {
        let list_first_batches = || self.list_complete_batches().filter(|entry| entry.1.has_earlier_variants());
        let (mut types_by_position, mut dataset_indexes) = (BTreeMap::new(), BTreeSet::new());
        for (task, selection, batch) in list_first_batches() {
            let early_rows = batch.rows.iter().take_while(|(key, _)| key.span.start < selection.interval.start);
            for (key, _) in early_rows.filter(|(_, counts)| counts.exists()) {
                let types = types_by_position.entry((task.contig_index, key.span.start)).or_insert(TypeSet::NONE);
                *types = types.union(key.classify());
            }
        }
        for (task, selection, batch) in list_first_batches() {
            let bounds = (task.contig_index, selection.min_position)..(task.contig_index, selection.interval.start);
            if types_by_position
                .range(bounds)
                .any(|(&(_, position), &types)| batch.baseline.lacks_variant(position, types))
            {
                dataset_indexes.insert(task.dataset_index as usize);
            }
        }
        // A later site can have a carrier of a variant that one of these datasets lists without one.
        let mut positions = BTreeSet::from_iter(types_by_position.into_keys());
        for (task, selection, batch) in list_first_batches() {
            if dataset_indexes.contains(&(task.dataset_index as usize)) {
                let starts = batch.rows.iter().map(|(key, _)| key.span.start);
                positions.extend(
                    starts
                        .take_while(|&start| start < selection.interval.start)
                        .map(|start| (task.contig_index, start)),
                );
            }
        }
        (!dataset_indexes.is_empty())
            .then(|| SecondPass { positions: positions.into_iter().collect(), dataset_indexes })
    }
}
