//! Finds the junctions of summaries whose first breakend lies further left than the read of a region.

use fedvar_evaluate::Reason;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::task::{Operation, Selection, TaskAnswer, TaskError};

use crate::source::summary::answer_from_parts;
use crate::task::context::TaskContext;

/// Returns whether somebody may carry such a junction of `selection` that the filter can keep.
pub(crate) async fn has_distant_junction(context: &TaskContext, selection: Selection) -> Result<bool, TaskError> {
    let filter = context.options.filter.as_ref();
    if !selection.has_earlier_variants()
        || filter.is_some_and(|filter| !filter.variant_types.overlaps(TypeSet::STRUCTURAL))
    {
        return Ok(false);
    }
    // Each of them overlaps the first base.
    let position = selection.interval.start;
    let selection = Selection { interval: Interval::new(position, position), ..selection };
    has_summarized_junction(context, selection).await
}

/// A file with a summary links no such junctions, and is read by its index beside a file without one.
async fn has_summarized_junction(context: &TaskContext, selection: Selection) -> Result<bool, TaskError> {
    let contig = context.get_contig();
    if !contig.has_summaries || !contig.has_unsummarized_parts {
        return Ok(false);
    }
    let mut parts = contig.find_parts(selection.interval);
    parts.retain(|&part| context.access.dataset.is_summarized(part));
    if parts.is_empty() {
        return Ok(false);
    }
    let answer = Box::pin(answer_from_parts(context, parts, &Operation::Exists(selection))).await?;
    Ok(may_have_junction(&answer))
}

/// An answer with a hit was not searched for junctions.
pub(crate) fn may_have_junction(answer: &TaskAnswer) -> bool {
    matches!(answer, TaskAnswer::Region(answer) if answer.has_hit() || answer.evidence.reasons.contains(Reason::RelatedVariants))
}
