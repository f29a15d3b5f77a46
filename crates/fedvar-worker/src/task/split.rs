//! Splits an operation along windows or shards, and selects the source of each part.

use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Lookup, Operation, Selection, TaskAnswer, TaskError};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::source::file::{records, shard_jobs, shard_totals, windows};
use crate::source::summary::answer_from_summaries;
use crate::source::versions::ObjectKind;
use crate::task::context::{PartAnswer, TaskContext};

/// A scan waits for many shards at once, so that it finds the jobs of other scans.
const MAX_PENDING_SHARD_COUNT: usize = 256;
/// Each pending shard's answer has a bitmap of people for each group.
const MAX_PENDING_BIT_COUNT: usize = 8 * (32 << 20);
/// An existence test usually ends at its first shard.
const MAX_PENDING_EXISTS_SHARD_COUNT: usize = 2;
/// A larger existence test first reads its first window alone.
const MAX_UNPROBED_EXISTS_SIZE: u64 = 256 << 10;
/// A lookup with a longer neighborhood is in a tandem repeat, where its search of haplotypes can use its whole budget.
const MAX_SHORT_NEIGHBORHOOD_LENGTH: u64 = 200;
/// A computation cannot be cancelled, so it has at most this many lookups in one such repeat.
const MAX_REPEAT_LOOKUP_COUNT: usize = 8;

/// Returns the index of the first lookup that exceeds [`MAX_REPEAT_LOOKUP_COUNT`].
fn find_repeat_split(lookups: &[Lookup]) -> Option<usize> {
    let is_in_repeat = |run: &[Lookup]| {
        let neighborhood = run[0].neighborhood.filter(|bases| bases.base_count() > MAX_SHORT_NEIGHBORHOOD_LENGTH);
        neighborhood.is_some_and(|bases| bases.contains(run[MAX_REPEAT_LOOKUP_COUNT].variant.span()))
    };
    Some(lookups.windows(MAX_REPEAT_LOOKUP_COUNT + 1).position(is_in_repeat)? + MAX_REPEAT_LOOKUP_COUNT)
}

pub(super) async fn answer_operation(context: &TaskContext, operation: &Operation) -> Result<PartAnswer, TaskError> {
    match operation {
        Operation::Lookup(lookups) if !context.options.is_count_only && find_repeat_split(lookups).is_some() => {
            Box::pin(look_up_in_steps(context, lookups)).await
        }
        _ => answer_step(context, operation).await,
    }
}

async fn look_up_in_steps(context: &TaskContext, mut lookups: &[Lookup]) -> Result<PartAnswer, TaskError> {
    let mut answers = Vec::new();
    while !lookups.is_empty() {
        let (step, later_lookups) = lookups.split_at(find_repeat_split(lookups).unwrap_or(lookups.len()));
        answers.push(answer_step(context, &Operation::Lookup(step.to_vec())).await?);
        lookups = later_lookups;
        tokio::task::yield_now().await;
    }
    Ok(PartAnswer::combine(answers))
}

async fn answer_step(context: &TaskContext, operation: &Operation) -> Result<PartAnswer, TaskError> {
    let unlisted_files = &context.get_contig().unlisted_files;
    if !unlisted_files.is_empty() {
        let ids: Vec<_> = unlisted_files.iter().map(|&number| ObjectKind::Data.identify(number)).collect();
        Box::pin(context.confirm_versions(ids)).await?;
    }
    // If only some files have summaries, each part of the operation tries them again.
    match (answer_from_summaries(context, operation).await?, operation) {
        (Some(answer), _) => Ok(answer),
        (None, Operation::Lookup(lookups)) => Box::pin(look_up_variants(context, lookups)).await,
        (None, &(Operation::Exists(selection) | Operation::Count(selection) | Operation::Rows(selection))) => {
            Box::pin(answer_selection(context, operation, selection)).await
        }
    }
}

async fn look_up_variants(context: &TaskContext, lookups: &[Lookup]) -> Result<PartAnswer, TaskError> {
    let find_window = |lookup: &Lookup| context.get_contig().windows.find_cell(lookup.search_interval.start);
    let look_up_group = async |group: Vec<Lookup>| {
        let (window, position, is_part) =
            (find_window(&group[0]), group[0].search_interval.start, group.len() < lookups.len());
        let (shard, operation) = (context.get_contig().shards.find_cell(position), Operation::Lookup(group));
        if is_part && let Some(answer) = answer_from_summaries(context, &operation).await? {
            return Ok(answer);
        }
        match shard_jobs::answer_from_cached_shard(context, shard, &operation).await? {
            Some(answer) => Ok(answer),
            None => windows::look_up_in_window(context, window, operation).await,
        }
    };
    let mut parts = Vec::new();
    for group in lookups.chunk_by(|left, right| find_window(left) == find_window(right)) {
        parts.push(look_up_group(group.to_vec()));
    }
    let no_results = PartAnswer { value: TaskAnswer::Lookup(Default::default()), max_left_shift: 0 };
    Ok(PartAnswer::combine(try_join_all(parts).await?.into_iter().chain([no_results])))
}

async fn answer_selection(
    context: &TaskContext,
    operation: &Operation,
    selection: Selection,
) -> Result<PartAnswer, TaskError> {
    let Interval { start, end } = selection.interval;
    if !context.get_contig().windows.is_cell_start(start) || !selection.has_earlier_variants() {
        return answer_in_shards(context, operation, selection).await;
    }
    // A window or a shard can lack an earlier variant that ends on its first base; see `read_records`.
    let first_base = operation.with_selection(Selection { interval: Interval::new(start, start), ..selection });
    let read_first_base = async {
        match answer_from_summaries(context, &first_base).await? {
            Some(answer) => Ok(answer),
            None => Box::pin(records::read_answer(context, first_base)).await,
        }
    };
    let remainder = (start < end).then(|| Selection::starting_in(Interval::new(start + 1, end)));
    let answer_remainder = try_join_all(remainder.map(|remainder| answer_in_shards(context, operation, remainder)));
    let (first_answer, other_answers) = tokio::try_join!(read_first_base, answer_remainder)?;
    Ok(PartAnswer::combine(std::iter::once(first_answer).chain(other_answers)))
}

async fn answer_in_shards(
    context: &TaskContext,
    operation: &Operation,
    selection: Selection,
) -> Result<PartAnswer, TaskError> {
    let (contig, mut remainder, mut answer) = (context.get_contig(), selection, None);
    let group_count = context.groups.as_ref().map_or(0, |groups| groups.len());
    let bit_count = group_count * context.access.dataset.definition.sample_count as usize;
    let mut max_pending_count = (MAX_PENDING_BIT_COUNT / bit_count.max(1)).clamp(1, MAX_PENDING_SHARD_COUNT);
    if let Operation::Exists(_) = operation {
        max_pending_count = MAX_PENDING_EXISTS_SHARD_COUNT;
        let mut parts = contig.windows.split_selection(selection).map(|(_, part)| part);
        if let (Some(first_part), Some(second_part)) = (parts.next(), parts.next())
            && contig.estimate_size(selection.interval) > MAX_UNPROBED_EXISTS_SIZE
        {
            answer = Some(windows::answer_in_windows(context, operation, first_part).await?);
            (remainder.interval.start, remainder.min_position) = (second_part.interval.start, second_part.min_position);
        }
    }
    let parts = stream::iter(contig.shards.split_selection(remainder));
    let parts = parts.map(|(shard, part)| answer_shard(context, shard, operation.with_selection(part), part));
    let mut answers = parts.buffered(max_pending_count);
    while !answer.as_ref().is_some_and(|answer| answer.value.decides(operation))
        && let Some(next_answer) = answers.try_next().await?
    {
        answer = Some(PartAnswer::combine(answer.into_iter().chain([next_answer])));
    }
    Ok(answer.expect("a selection has at least one part"))
}

async fn answer_shard(
    context: &TaskContext,
    shard: u64,
    operation: Operation,
    part: Selection,
) -> Result<PartAnswer, TaskError> {
    if let Some(answer) = answer_from_summaries(context, &operation).await? {
        return Ok(answer);
    }
    let cached_answer = match operation {
        Operation::Count(_) => shard_totals::count_from_totals(context, shard, part).await?,
        _ => shard_jobs::answer_from_cached_shard(context, shard, &operation).await?,
    };
    match cached_answer {
        Some(answer) => Ok(answer),
        None if shard_jobs::needs_job(context, shard, part) => {
            shard_jobs::answer_from_job(context, shard, operation, part).await
        }
        None => Box::pin(windows::answer_in_windows(context, &operation, part)).await,
    }
}
