//! Lets idle readers finish a scan that a slow or unlucky worker would prolong.
//!
//! The first worker keeps its attempts and runs them in order, while the others take them from the
//! end. A worker that waits for a site is left alone, because a second read would load that site.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{Attempt, Dispatcher};

impl Dispatcher<'_> {
    pub(super) fn steal_tasks(&mut self) {
        // Each candidate has the number of tasks that its worker runs before it.
        let (mut candidates, mut task_counts) = (Vec::<(usize, Attempt)>::new(), BTreeMap::new());
        for call in self.calls.values().filter(|call| call.worker.is_decode_bound()) {
            let task_count = task_counts.entry(call.worker.id).or_insert(0);
            for &attempt in call.attempts.iter().flatten().filter(|attempt| attempt.is_needed(&self.tasks)) {
                if self.tasks[attempt.task_index as usize].attempt_count == 1 {
                    candidates.push((*task_count, attempt));
                    *task_count += 1;
                }
            }
        }
        candidates.sort_by_key(|&(preceding_count, _)| Reverse(preceding_count));
        let table = self.table.clone();
        for (_, attempt) in candidates.into_iter().filter(|&(preceding_count, _)| preceding_count > 0) {
            let owner = self.tasks[attempt.task_index as usize].recent_workers[0];
            let mut readers = table.list_readers(&self.plan.sites[self.get_site_index(attempt)].site.id).iter();
            if let Some(reader) = readers.find(|reader| Some(reader.id) != owner && reader.reserve_spare_task()) {
                self.start_call(reader, std::iter::once(attempt));
            }
        }
    }
}
