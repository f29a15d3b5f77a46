//! The carriers whom only unknown values keep out of a task's people. A second evaluation of the task finds them.

use fedvar_evaluate::{LookupResult, Reason, RegionAnswer};
use fedvar_protocol::task::{EvaluationOptions, Operation, PeopleQuery, Task, TaskAnswer, TaskSpec};

/// Returns a task that finds all carriers of the target of `task`.
pub(super) fn create_carrier_task(task: &Task) -> Task {
    let spec = TaskSpec {
        operation: task.operation.get_selection().map_or_else(|| task.operation.clone(), Operation::Count),
        options: EvaluationOptions { skips_witnesses: true, ..EvaluationOptions::clone(&task.options) }.into(),
        people: PeopleQuery::default(),
        coverage_intervals: Vec::new(),
        early_positions: Vec::new(),
        is_only_task: false,
        set_operation: None,
        ..TaskSpec::clone(task)
    };
    Task { spec: spec.into(), ..task.clone() }
}

/// Adds `undecided_answer`, which is that of [`create_carrier_task`] for the undecided people. Whatever would keep
/// their own miss from being absent applies to `answer` too, because they can meet its conditions.
pub(super) fn add_undecided_people(answer: &mut TaskAnswer, undecided_answer: TaskAnswer) {
    match (answer, undecided_answer) {
        (TaskAnswer::Lookup(runs), TaskAnswer::Lookup(undecided_runs)) => {
            let results = std::mem::take(runs).into_vec().into_iter().zip(undecided_runs.into_vec());
            *runs = results.map(|(result, undecided)| add_to_lookup(result, undecided)).collect();
        }
        (TaskAnswer::Region(answer), TaskAnswer::Region(undecided)) => add_to_region(answer, *undecided),
        _ => unreachable!("both tasks have one kind of target"),
    }
}

fn add_to_lookup(mut result: LookupResult, undecided: LookupResult) -> LookupResult {
    let (mut evidence, details) = (undecided.to_evidence(false), undecided.details.unwrap_or_default());
    let has_other_record = evidence.counts.has_uncounted_evidence && !result.counts.has_uncounted_evidence();
    evidence.add_reason_if(has_other_record || !details.related_variants.is_empty(), Reason::RelatedVariants);
    evidence.add_reason_if(evidence.counts.has_carrier, Reason::UnknownValues);
    result.reasons |= evidence.reasons;
    if evidence.counts.has_carrier {
        let own_details = result.details.get_or_insert_default();
        own_details.unknown_value_carrier_count = undecided.counts.carrier_count.cast_unsigned();
        own_details.unknown_value_carriers = details.carriers.into_iter().next().unwrap_or_default();
    }
    result
}

fn add_to_region(answer: &mut RegionAnswer, mut undecided: RegionAnswer) {
    let counts = undecided.evidence.counts;
    answer.evidence.add_reason_if(counts.has_carrier, Reason::UnknownValues);
    undecided.evidence.add_reason_if(counts.has_uncounted_evidence && !answer.has_hit(), Reason::RelatedVariants);
    answer.undecided_reasons = undecided.evidence.reasons;
    answer.add_dosages(undecided.dosages);
    answer.unknown_value_carriers = Some(undecided.groups.into_iter().next().unwrap_or_default().carriers);
}
