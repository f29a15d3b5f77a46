//! Lets idle readers finish a scan that a slow or unlucky worker would prolong.
//!
//! A deferred task moves. A small task is repeated: the first worker keeps its attempts and runs them in
//! order, while the others take them from the end. A worker that waits for a site is left alone, because a
//! second read would load that site.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_protocol::grants::WorkerId;

use super::health::Worker;
use super::{Attempt, Dispatcher};

impl Dispatcher<'_> {
    pub(super) fn steal_tasks(&mut self) {
        self.move_deferred_tasks();
        self.repeat_small_tasks();
    }

    /// Reserves room at the idlest reader that has no deferred task of its own.
    fn reserve_idle_reader(&self, attempt: Attempt, owner: WorkerId) -> Option<Arc<Worker>> {
        let group = self.table.get_group(&self.plan.sites[self.get_site_index(attempt)].site.id)?;
        let readers = group.workers.iter().filter(|reader| !group.health.is_failing(reader.id));
        // Several coordinators see the same spare room, so one scan takes only a part of it.
        let has_room = |reader: &Worker| {
            !self.is_large_task(attempt)
                || (self.list_open_calls(reader.id).count() as u32) < reader.get_decode_thread_count().unwrap_or(1)
        };
        let readers = readers.filter(|reader| {
            reader.id != owner
                && reader.count_spare_tasks() > 0
                && !self.deferred_queues.contains_key(&reader.id)
                && has_room(reader)
        });
        readers.max_by_key(|reader| reader.count_spare_tasks()).filter(|reader| reader.reserve_spare_task()).cloned()
    }

    /// Takes from the longest queues first.
    fn move_deferred_tasks(&mut self) {
        let mut candidates = Vec::new();
        for (&owner, queue) in self.deferred_queues.iter().filter(|(_, queue)| !queue.worker.has_idle_decoder()) {
            let attempts = queue.attempts.iter().filter(|(_, attempt)| attempt.is_needed(&self.tasks));
            candidates.extend(attempts.enumerate().map(|(index, (&key, &attempt))| (index, owner, key, attempt)));
        }
        candidates.sort_by_key(|&(index, ..)| Reverse(index));
        for (_, owner, key, attempt) in candidates {
            if let Some(reader) = self.reserve_idle_reader(attempt, owner) {
                self.deferred_queues.get_mut(&owner).expect("a candidate has a queue").attempts.remove(&key);
                self.start_call(&reader, std::iter::once(attempt));
            }
        }
    }

    fn repeat_small_tasks(&mut self) {
        // Each candidate has the number of tasks that its worker runs before it.
        let (mut candidates, mut task_counts) = (Vec::<(usize, WorkerId, Attempt)>::new(), BTreeMap::new());
        for call in self.calls.values().filter(|call| call.worker.is_decode_bound() && call.pacing_token.is_none()) {
            let task_count = task_counts.entry(call.worker.id).or_insert(0);
            for &attempt in call.attempts.iter().flatten().filter(|attempt| attempt.is_needed(&self.tasks)) {
                if self.tasks[attempt.task_index as usize].attempt_count == 1 && !self.is_large_task(attempt) {
                    candidates.push((*task_count, call.worker.id, attempt));
                    *task_count += 1;
                }
            }
        }
        candidates.sort_by_key(|&(preceding_count, ..)| Reverse(preceding_count));
        for (_, owner, attempt) in candidates.into_iter().filter(|&(preceding_count, ..)| preceding_count > 0) {
            if let Some(reader) = self.reserve_idle_reader(attempt, owner) {
                self.start_call(&reader, std::iter::once(attempt));
            }
        }
    }
}
