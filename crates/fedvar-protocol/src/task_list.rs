//! The encoding of a call's tasks: each shared [`TaskSpec`] once, and then each task with the index of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::dataset::DatasetVersion;
use crate::task::{Task, TaskSpec};

#[derive(Default, Serialize, Deserialize)]
struct TaskList {
    specs: Vec<Arc<TaskSpec>>,
    /// The dataset, the right margin and an index into `specs`.
    tasks: Vec<(DatasetVersion, u64, usize)>,
}

pub fn serialize<S: Serializer>(tasks: &[Task], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut list, mut spec_indexes) = (TaskList::default(), BTreeMap::new());
    list.tasks.reserve(tasks.len());
    for task in tasks {
        let spec_index = *spec_indexes.entry(Arc::as_ptr(&task.spec)).or_insert_with(|| {
            list.specs.push(task.spec.clone());
            list.specs.len() - 1
        });
        list.tasks.push((task.dataset, task.right_margin, spec_index));
    }
    list.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Task>, D::Error> {
    let TaskList { specs, tasks } = TaskList::deserialize(deserializer)?;
    let build_task = |(dataset, right_margin, spec_index): (_, _, usize)| match specs.get(spec_index) {
        Some(spec) => Ok(Task { dataset, right_margin, spec: spec.clone() }),
        None => Err(D::Error::custom(format!("spec index is {spec_index}, expected less than {}", specs.len()))),
    };
    tasks.into_iter().map(build_task).collect()
}
