//! Searches the introns of a loss of function without a hit for translocations.

use std::sync::Arc;

use fedvar_evaluate::SampleSet;
use fedvar_protocol::task::{Operation, RegionAnswer, Selection, TaskAnswer, TaskError};

use super::context::TaskContext;
use super::long_intervals::add_long_intervals;
use super::split::answer_operation;

/// `answer` is that of `selection`. `list_people` returns those whom the query counts, on any contig.
pub(super) async fn add_intronic_breakends(
    context: &TaskContext,
    selection: Selection,
    list_people: impl Fn() -> SampleSet,
    answer: &mut RegionAnswer,
) -> Result<(), TaskError> {
    let Some((options, intervals)) = context.create_evaluator().plan_breakend_searches(selection, answer) else {
        return Ok(());
    };
    let context = TaskContext { options: Arc::new(options), counted_selection: None, ..context.clone() };
    for interval in intervals {
        let operation = Operation::Exists(Selection::overlapping(interval));
        let mut intron_answer = answer_operation(&context, &operation).await?.value;
        if context.access.has_long_intervals().await? {
            add_long_intervals(&context, &operation, &list_people, &mut intron_answer).await?;
        }
        let TaskAnswer::Region(intron_answer) = intron_answer else {
            unreachable!("a selection has a region's answer")
        };
        answer.evidence.reasons |= intron_answer.evidence.reasons;
        answer.possible_intervals.extend(intron_answer.possible_intervals);
    }
    Ok(())
}
