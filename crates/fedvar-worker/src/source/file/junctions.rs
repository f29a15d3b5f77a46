//! Finds the junctions whose first breakend lies further left than the read of a region.

use fedvar_evaluate::{BlockOptions, Detail};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::task::{Operation, Selection, TaskAnswer, TaskError};
use futures::{StreamExt, TryStreamExt, stream};

use super::records::{DatasetRecords, read_part};
use crate::dataset::FilePart;
use crate::source::summary::answer_from_parts;
use crate::source::summary::breakends::has_version_3_junction;
use crate::task::context::TaskContext;

const MAX_CONCURRENT_GROUP_COUNT: usize = 8;

/// Returns whether somebody may carry such a junction of `selection` that the filter can keep.
pub(crate) async fn has_distant_junction(context: &TaskContext, selection: Selection) -> Result<bool, TaskError> {
    let (dataset, filter) = (&context.access.dataset, context.options.filter.as_ref());
    if !selection.has_earlier_variants()
        || filter.is_some_and(|filter| !filter.variant_types.overlaps(TypeSet::STRUCTURAL))
    {
        return Ok(false);
    }
    // Each of them overlaps the first base.
    let position = selection.interval.start;
    let selection = Selection { interval: Interval::new(position, position), ..selection };
    if has_summarized_junction(context, selection).await? || has_version_3_junction(context, selection).await? {
        return Ok(true);
    }
    let earlier_positions = Interval::new(selection.min_position, position - 1);
    let mut groups = Vec::new();
    for part in context.get_contig().find_parts(selection.interval) {
        let reaching_groups =
            dataset.get_file_contig(part).distant_junctions.iter().filter(|group| group.end >= position);
        groups.extend(reaching_groups.filter_map(|group| Some((part, group.starts.intersect(earlier_positions)?))));
    }
    let searches = stream::iter(groups).map(|(part, starts)| search_group(context, part, starts, selection));
    searches.buffered(MAX_CONCURRENT_GROUP_COUNT).try_any(std::future::ready).await
}

/// A file with a summary lists no groups, and is read by its index beside a file without one.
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
    Ok(answer.as_ref().is_some_and(may_have_junction))
}

/// An answer with a hit was not searched for junctions.
pub(crate) fn may_have_junction(answer: &TaskAnswer) -> bool {
    matches!(answer, TaskAnswer::Region(answer) if answer.has_hit() || answer.genotypes.has_related_variant())
}

async fn search_group(
    context: &TaskContext,
    part: FilePart,
    starts: Interval,
    selection: Selection,
) -> Result<bool, TaskError> {
    let _permit = context.reserve_job(context.get_contig().estimate_size(starts)).await;
    let records = DatasetRecords(Box::pin(read_part(context, part, &[selection.interval], starts)).await?);
    let size = records.memory_size();
    let search = move |context: &TaskContext| {
        let cell = records.sort_lines(context).build_blocks(selection.interval, BlockOptions::undivided(Detail::Calls));
        context.create_evaluator().has_related_junction(selection, &cell.blocks).expect("the block has all calls")
    };
    context.run_computation(size, search).await
}
