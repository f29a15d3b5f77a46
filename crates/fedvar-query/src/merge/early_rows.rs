//! Finds, before the row merge, the rows that start before their region where a baseline lacks the callability.

use std::collections::BTreeSet;

use fedvar_evaluate::RowCursor;
use fedvar_protocol::task::Selection;

use super::{Merger, TaskRows};
use crate::plan::PlannedTask;

pub(crate) struct SecondPass {
    /// The contig index and the position of each row that starts before its region, in ascending order.
    pub positions: Vec<(u32, u64)>,
    /// The datasets that must be read again with `positions`.
    pub dataset_indexes: BTreeSet<usize>,
}

impl Merger<'_> {
    fn list_complete_batches(&self) -> impl Iterator<Item = (&PlannedTask, Selection, &TaskRows)> {
        let task_indexes = self.list_complete_datasets().flat_map(|index| self.plan.datasets[index].tasks.clone());
        task_indexes.filter_map(|index| {
            let task = &self.plan.tasks[index];
            Some((task, task.work.get_selection()?, self.batches[index].as_deref()?))
        })
    }

    /// Returns `None` if the batches of the complete sites can be merged as they are.
    pub fn plan_second_pass(&self) -> Option<SecondPass> {
        self.list_complete_batches().find(|(.., batch)| batch.baseline.has_blocks())?;
        let (mut positions, mut dataset_indexes, mut has_summed_rows) = (BTreeSet::new(), BTreeSet::new(), false);
        for (task, selection, batch) in self.list_complete_batches().filter(|entry| entry.1.has_earlier_variants()) {
            RowCursor::new(batch.rows.clone()).visit_rows_before(selection.interval.start, |key, counts| {
                positions.extend(counts.exists().then_some((task.contig_index, key.span.start)));
            });
        }
        for (task, selection, batch) in self.list_complete_batches().filter(|entry| entry.1.has_earlier_variants()) {
            let bounds = (task.contig_index, selection.min_position)..(task.contig_index, selection.interval.start);
            if positions.range(bounds).any(|&(_, position)| batch.baseline.lacks_position(position)) {
                dataset_indexes.insert(task.dataset_index as usize);
                has_summed_rows |= batch.summed.is_some();
            }
        }
        // One dataset cannot be taken out of a sum.
        if has_summed_rows {
            let tasks = self.plan.tasks.iter().zip(&self.batches);
            let summed_tasks = tasks.filter(|(_, batch)| batch.as_ref().is_some_and(|batch| batch.summed.is_some()));
            dataset_indexes.extend(summed_tasks.map(|(task, _)| task.dataset_index as usize));
        }
        (!dataset_indexes.is_empty())
            .then(|| SecondPass { positions: positions.into_iter().collect(), dataset_indexes })
    }
}
