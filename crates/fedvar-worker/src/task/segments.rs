//! Searches a region without a hit for a deletion or a duplication that a caller wrote as several segments.

use std::sync::Arc;

use fedvar_evaluate::Reason;
use fedvar_protocol::task::{EvaluationOptions, Operation, RegionAnswer, TaskAnswer, TaskError};
use futures::{StreamExt, TryStreamExt, stream};

use crate::task::context::TaskContext;
use crate::task::split::answer_operation;

const MAX_CONCURRENT_SELECTION_COUNT: usize = 16;

/// The other segments of a seed's variant can be in another part or task, or outside the region, so they are read again.
pub(super) async fn add_divided_variants(context: &TaskContext, answer: &mut RegionAnswer) -> Result<(), TaskError> {
    let mut seeds = std::mem::take(&mut answer.segment_seeds);
    if answer.has_hit() || answer.evidence.reasons.contains(Reason::RelatedVariants) {
        return Ok(());
    }
    seeds.sort_unstable();
    let options = EvaluationOptions { lists_segments: true, ..EvaluationOptions::clone(&context.options) };
    let search_context = &TaskContext { options: Arc::new(options), ..context.clone() };
    let read_segments = |selection| async move {
        match answer_operation(search_context, &Operation::Exists(selection)).await?.value {
            TaskAnswer::Region(answer) => Ok::<_, TaskError>(answer.segments),
            TaskAnswer::Lookup(_) => unreachable!("a selection has a region's answer"),
        }
    };
    let selections = stream::iter(context.create_evaluator().list_segment_selections(&seeds));
    let segments: Vec<_> = selections.map(read_segments).buffered(MAX_CONCURRENT_SELECTION_COUNT).try_concat().await?;
    let size = segments.iter().map(|segment| segment.memory_size()).sum();
    let join_segments = move |context: &TaskContext| context.create_evaluator().can_join_segments(&seeds, &segments);
    answer.evidence.add_reason_if(context.run_computation(size, join_segments).await?, Reason::RelatedVariants);
    Ok(())
}
