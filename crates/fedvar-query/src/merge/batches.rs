//! The rows of one task, which wait for the merge in memory or on disk.

use fedvar_evaluate::{Baseline, RowBatch};
use fedvar_protocol::codec;
use fedvar_results::SpilledBytes;
use serde::{Deserialize, Serialize};

use super::Merger;
use crate::QueryError;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TaskRows {
    pub rows: RowBatch,
    pub baseline: Baseline,
    /// If it is set, the other fields have only what [`Merger::plan_second_pass`] needs.
    #[serde(skip)]
    pub spilled: Option<SpilledBytes>,
}

impl Merger<'_> {
    /// Returns 0 unless the task has rows in memory.
    pub fn measure_rows(&self, task_index: usize) -> u64 {
        self.find_loaded_rows(task_index).map_or(0, |batch| batch.rows.byte_count() + batch.baseline.byte_count())
            as u64
    }

    fn find_loaded_rows(&self, task_index: usize) -> Option<&TaskRows> {
        self.batches.get(task_index)?.as_deref().filter(|batch| batch.spilled.is_none())
    }

    pub fn encode_rows(&self, task_index: usize) -> Option<Vec<u8>> {
        self.find_loaded_rows(task_index).map(codec::encode)
    }

    /// Frees the memory of a task whose [`Self::encode_rows`] is `spilled`.
    pub fn unload_rows(&mut self, task_index: usize, spilled: SpilledBytes) {
        let batch = self.batches[task_index].as_mut().expect("the task's rows were encoded");
        let selection = self.plan.tasks[task_index].work.get_selection().expect("a task with rows has a selection");
        let (mut rows, mut baseline) = Default::default();
        if selection.has_earlier_variants() {
            let early_rows = batch.rows.iter().take_while(|(key, _)| key.span.start < selection.interval.start);
            early_rows.for_each(|(key, counts)| RowBatch::push_row(&mut rows, &key, counts));
            baseline = batch.baseline.copy_without_content();
        }
        **batch = TaskRows { rows, baseline, spilled: Some(spilled) };
    }

    /// Reads the rows of a task, if they are on disk.
    pub async fn load_rows(&mut self, task_index: usize) -> Result<(), QueryError> {
        let Some(Some(batch)) = self.batches.get_mut(task_index) else { return Ok(()) };
        if let Some(spilled) = &batch.spilled {
            **batch = codec::decode(&spilled.read_bytes().await?)?;
        }
        Ok(())
    }
}
