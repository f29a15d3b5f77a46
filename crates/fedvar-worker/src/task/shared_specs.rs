//! Lets the calls of one query share their long lists of variants.
//!
//! A coordinator sends a dataset's next task when its previous one ends, so most calls of a long list have few tasks,
//! and each decodes its own copy of 200 bytes a variant.

use std::sync::{Arc, Weak};

use fedvar_protocol::task::{Operation, Task, TaskSpec};
use parking_lot::Mutex;

/// A shorter list takes about as much memory as its task.
const MIN_LOOKUP_COUNT: usize = 32;
const MIN_SWEEP_LENGTH: usize = 1024;

/// The query's ID, and the first position and the length of the list.
type ListKey = (u128, u64, usize);

#[derive(Default)]
struct State {
    specs: foldhash::HashMap<ListKey, Vec<Weak<TaskSpec>>>,
    /// The entries without a task are removed when `specs` has more than twice this many.
    swept_length: usize,
}

#[derive(Default)]
pub(crate) struct SharedSpecs(Mutex<State>);

impl SharedSpecs {
    /// Replaces each spec that equals one of a pending task of the query by that one.
    pub fn share_specs(&self, query_id: u128, tasks: &mut [Task]) {
        // Each spec of the call with its replacement. The former keeps its address from being used again.
        let mut replacements = foldhash::HashMap::default();
        for task in tasks {
            let Operation::Lookup(lookups) = &task.operation else { continue };
            if lookups.len() >= MIN_LOOKUP_COUNT {
                let key = (query_id, lookups[0].variant.position, lookups.len());
                let find_replacement = || (task.spec.clone(), self.intern_spec(key, &task.spec));
                task.spec = replacements.entry(Arc::as_ptr(&task.spec)).or_insert_with(find_replacement).1.clone();
            }
        }
    }

    fn intern_spec(&self, key: ListKey, spec: &Arc<TaskSpec>) -> Arc<TaskSpec> {
        let candidates = self.0.lock().specs.get(&key).cloned().unwrap_or_default();
        if let Some(equal_spec) = candidates.iter().filter_map(Weak::upgrade).find(|candidate| candidate == spec) {
            return equal_spec;
        }
        let State { specs, swept_length } = &mut *self.0.lock();
        let is_used = |spec: &Weak<TaskSpec>| spec.strong_count() > 0;
        if specs.len() > MIN_SWEEP_LENGTH.max(2 * *swept_length) {
            specs.retain(|_, candidates| candidates.iter().any(is_used));
            *swept_length = specs.len();
        }
        let candidates = specs.entry(key).or_default();
        candidates.retain(is_used);
        candidates.push(Arc::downgrade(spec));
        spec.clone()
    }
}

#[cfg(test)]
mod tests {
    use fedvar_genome::contig::ContigKey;
    use fedvar_genome::variant::Variant;
    use fedvar_protocol::task::Lookup;

    use super::*;

    fn create_task(last_alternate: &str) -> Task {
        let contig = ContigKey::new("1");
        let create_lookup = |position| {
            let alternate = if position == 100 { last_alternate } else { "C" }.into();
            let variant = Variant { position, reference: "A".into(), alternate, end: position };
            Lookup::new(&contig, variant.clone(), None, variant.span())
        };
        let spec = TaskSpec {
            operation: Operation::Lookup((1..=100).map(create_lookup).collect()),
            contig,
            options: Arc::default(),
            people: Default::default(),
            coverage_intervals: Vec::new(),
            early_positions: Vec::new(),
            is_only_task: false,
            set_operation: None,
        };
        Task { dataset: 1, right_margin: 0, spec: spec.into() }
    }

    #[test]
    fn calls_of_one_query_share_only_equal_lists_and_keep_none() {
        let specs = SharedSpecs::default();
        let tasks = [(1, "G"), (1, "T"), (1, "G"), (2, "G")].map(|(query_id, alternate)| {
            let mut tasks = [create_task(alternate)];
            specs.share_specs(query_id, &mut tasks);
            assert_eq!(tasks[0], create_task(alternate));
            tasks[0].clone()
        });
        assert_eq!(tasks.each_ref().map(|task| Arc::strong_count(&task.spec)), [2, 1, 2, 1]);
    }
}
