//! The carriers whom only unknown values keep out of a task's people. A second evaluation of the task finds them.

use fedvar_evaluate::{LookupResult, Reason};
use fedvar_protocol::task::{EvaluationOptions, Operation, Task, TaskAnswer};

use super::execute::derive_task;

/// Returns a task that finds all carriers of the target of `task`.
pub(super) fn create_carrier_task(task: &Task) -> Task {
    let operation = task.operation.get_selection().map_or_else(|| task.operation.clone(), Operation::Count);
    let options = EvaluationOptions { skips_witnesses: true, is_existence_test: false, ..(*task.options).clone() };
    derive_task(task, operation, options, task.set_operation)
}

/// Adds `undecided_answer`, which is that of [`create_carrier_task`] for the undecided people. Whatever would keep
/// their own miss from being absent applies to `answer` too, because they can meet its conditions.
pub(super) fn add_undecided_people(answer: &mut TaskAnswer, undecided_answer: TaskAnswer) {
    match (answer, undecided_answer) {
        (TaskAnswer::Lookup(runs), TaskAnswer::Lookup(undecided_runs)) => {
            let results = std::mem::take(runs).into_vec().into_iter().zip(undecided_runs.into_vec());
            *runs = results.map(|(result, undecided)| add_to_lookup(result, undecided)).collect();
        }
        (TaskAnswer::Region(answer), TaskAnswer::Region(undecided)) => answer.undecided = Some(undecided),
        _ => unreachable!("both tasks have one kind of target"),
    }
}

fn add_to_lookup(mut result: LookupResult, undecided: LookupResult) -> LookupResult {
    let (mut evidence, details) = (undecided.to_full_evidence(false), undecided.details.unwrap_or_default());
    // Beside a hit too, because such a person can carry the other entries of a combination.
    evidence.add_reason_if(evidence.counts.has_uncounted_evidence, Reason::RelatedVariants);
    evidence.add_reason_if(evidence.counts.has_carrier, Reason::UnknownValues);
    result.reasons |= evidence.reasons;
    if evidence.counts.has_carrier || !details.unfiltered_carriers.is_empty() || details.has_hidden_record {
        let own_details = result.details.get_or_insert_default();
        own_details.unknown_value_carrier_count = undecided.counts.carrier_count.cast_unsigned();
        own_details.unknown_value_carriers = details.carriers.into_iter().next().unwrap_or_default();
        own_details.unfiltered_carriers.insert_all(&details.unfiltered_carriers);
        own_details.has_hidden_record |= details.has_hidden_record;
    }
    result
}
