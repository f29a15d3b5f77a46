//! A miss under `pass_only` or `calls` is absent only if it is absent without them. A second evaluation tells.

use fedvar_evaluate::{LookupResult, SetOperation};
use fedvar_protocol::task::{Operation, Task, TaskAnswer};

use super::execute::derive_task;

/// In an intersection, the hidden carriers of an entry with a hit can carry the other entries.
fn needs_second_result(task: &Task, result: &LookupResult) -> bool {
    task.set_operation == Some(SetOperation::Intersection) || !result.counts.exists()
}

/// Returns a task that evaluates all calls for the misses in `answer`, or `None` if `task` needs none.
pub(super) fn create_unfiltered_task(task: &Task, answer: &TaskAnswer) -> Option<Task> {
    let mut options = task.options.show_all_calls()?;
    let operation = match (&task.operation, answer) {
        (Operation::Lookup(lookups), TaskAnswer::Lookup(results)) => {
            options.returns_carriers = task.set_operation == Some(SetOperation::Intersection);
            options.is_existence_test = !options.returns_carriers;
            let entries = lookups.iter().zip(results.iter()).filter(|(_, result)| needs_second_result(task, result));
            let lookups = Vec::from_iter(entries.map(|(lookup, _)| lookup.clone()));
            (!lookups.is_empty()).then_some(Operation::Lookup(lookups))?
        }
        (_, TaskAnswer::Region(answer)) if answer.has_hit() => return None,
        (Operation::Count(selection), _) if options.min_dosage > 1 => Operation::Count(*selection),
        (operation, _) => Operation::Exists(operation.get_selection()?),
    };
    Some(derive_task(task, operation, options, None))
}

/// Adds `unfiltered_answer`, which is that of [`create_unfiltered_task`] for the same people.
pub(super) fn add_unfiltered_answer(task: &Task, answer: &mut TaskAnswer, unfiltered_answer: TaskAnswer) {
    match (answer, unfiltered_answer) {
        (TaskAnswer::Lookup(runs), TaskAnswer::Lookup(unfiltered_runs)) => {
            let mut results = std::mem::take(runs).into_vec();
            let open_results = results.iter_mut().filter(|result| needs_second_result(task, result));
            for (result, unfiltered) in open_results.zip(unfiltered_runs.into_vec()) {
                result.add_unfiltered_result(unfiltered);
            }
            *runs = results.into_iter().collect();
        }
        (TaskAnswer::Region(answer), TaskAnswer::Region(unfiltered)) => answer.unfiltered = Some(unfiltered),
        _ => unreachable!("both tasks have one kind of target"),
    }
}
