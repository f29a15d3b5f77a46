//! Keeps the rows of a query's tasks within its memory until every site has ended. The rest goes to a file.
//!
//! Merged rows hold the counts of every site, so a merge that began earlier would be lost with any site, and one that
//! waited for a site would hold its memory meanwhile (journal/spilled-rows.md).

use std::sync::Arc;
use std::time::Duration;

use fedvar_results::SpillFile;
use tokio::sync::OwnedSemaphorePermit;

use crate::QueryError;
use crate::admission::AdmissionPermit;
use crate::execute::ChunkSink;
use crate::merge::Merger;
use crate::plan::Plan;

/// About a quarter of the rate at which one thread merges and stores rows.
const MERGED_BYTES_PER_SECOND: f64 = 25e6;

pub(crate) struct RowBuffer<'a> {
    permit: &'a AdmissionPermit,
    capacity: u64,
    max_capacity: u64,
    /// Of all accepted batches, also of those that were discarded later.
    accepted_size: u64,
    /// The tasks whose rows exceed the capacity, and are still in memory.
    excess_tasks: Vec<usize>,
    file: Option<Arc<SpillFile>>,
    reservations: Vec<[OwnedSemaphorePermit; 2]>,
}

impl<'a> RowBuffer<'a> {
    pub fn new(plan: &Plan, permit: &'a AdmissionPermit) -> Self {
        let mut buffer = Self {
            permit,
            capacity: plan.get_min_row_buffer_size(),
            max_capacity: plan.row_buffer_size,
            accepted_size: 0,
            excess_tasks: Vec::new(),
            file: None,
            reservations: Vec::new(),
        };
        buffer.grow_capacity(plan.estimate_row_bytes());
        buffer
    }

    /// Raises the capacity towards `size` if the memory is free now.
    fn grow_capacity(&mut self, size: u64) {
        let added_size = size.min(self.max_capacity).saturating_sub(self.capacity);
        if let Some(reservation) = (added_size > 0).then(|| self.permit.reserve_row_buffer(added_size)).flatten() {
            self.reservations.push(reservation);
            self.capacity += added_size;
        }
    }

    pub fn get_capacity(&self) -> u64 {
        self.capacity
    }

    /// Call it when `merger` has accepted the result of a task.
    pub fn add_task(&mut self, merger: &Merger, task_index: usize) {
        let size = merger.measure_rows(task_index);
        self.accepted_size += size;
        // The plan's estimate lacks the tracks, and knows only the mean density of each contig.
        if self.accepted_size > self.capacity {
            self.grow_capacity(self.accepted_size + self.accepted_size / 4);
        }
        self.excess_tasks.extend((size > 0 && self.accepted_size > self.capacity).then_some(task_index));
    }

    pub fn estimate_merge_duration(&self) -> Duration {
        Duration::from_secs_f64(self.accepted_size as f64 / MERGED_BYTES_PER_SECOND)
    }

    pub fn has_excess(&self) -> bool {
        !self.excess_tasks.is_empty()
    }

    pub async fn spill_excess(&mut self, merger: &mut Merger<'_>, sink: &impl ChunkSink) -> Result<(), QueryError> {
        self.excess_tasks.sort_unstable();
        self.excess_tasks.dedup();
        let encode_rows = |task_index| Some((task_index, merger.encode_rows(task_index)?));
        let (task_indexes, values): (Vec<_>, Vec<_>) = self.excess_tasks.drain(..).filter_map(encode_rows).unzip();
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(sink.create_spill_file().await?),
        };
        for (task_index, spilled) in task_indexes.into_iter().zip(file.append_values(values).await?) {
            merger.unload_rows(task_index, spilled);
        }
        Ok(())
    }
}
