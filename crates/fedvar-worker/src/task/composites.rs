//! Searches a region without a hit for related composites.

use fedvar_evaluate::Reason;
use fedvar_protocol::task::{Operation, RegionAnswer, Selection, TaskAnswer, TaskError};

use crate::task::context::TaskContext;
use crate::task::split::answer_operation;

/// Bounds the pages that one step reads, and lets the search stop at its first composite.
const MAX_LOOKUP_COUNT: usize = 64;

/// A cluster can cross the ends of `selection` and of its parts, so lookups search for it, which are never divided.
pub(super) async fn add_related_composites(
    context: &TaskContext,
    selection: Selection,
    answer: &mut RegionAnswer,
) -> Result<(), TaskError> {
    if answer.has_hit() {
        return Ok(());
    }
    let mut lookups =
        context.create_evaluator().list_composite_searches(selection.interval, &answer.cluster_tile_indexes);
    lookups.retain(|lookup| lookup.interval.overlaps(context.get_contig().shards.extent));
    for lookups in lookups.chunks(MAX_LOOKUP_COUNT) {
        if answer.evidence.reasons.contains(Reason::RelatedVariants) {
            break;
        }
        if let TaskAnswer::Lookup(results) =
            answer_operation(context, &Operation::Lookup(lookups.to_vec())).await?.value
        {
            results.runs().iter().for_each(|(_, result)| answer.evidence.reasons |= result.reasons);
        }
    }
    Ok(())
}
