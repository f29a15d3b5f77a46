//! Reads the positions before a selection: for their callability, and for the indels that extend into it.

use std::collections::BTreeSet;
use std::sync::Arc;

use fedvar_evaluate::EvaluationOptions;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::possible_interval::READ_MARGIN;
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::task::{Operation, Selection, TaskAnswer, TaskError};
use futures::future::try_join_all;

use super::context::{PartAnswer, TaskContext};
use super::split::answer_operation;
use crate::source::file::records::read_position_rows;

/// Positions that span more windows are read past the cache, because the tracks between them would be large.
const MAX_CACHED_WINDOW_COUNT: u64 = 4;

/// The pages of summaries 3 and 4 do not repeat an indel along its repeat.
pub(super) fn lacks_repeated_indels(dataset: &Dataset) -> bool {
    dataset.evidence_version <= EvidenceVersion::RELEASE_0_3
}

/// Answers the region `operation`. With [`lacks_repeated_indels`], the pages before the selection are read too.
pub(super) async fn answer_with_repeats(context: &TaskContext, operation: &Operation) -> Result<PartAnswer, TaskError> {
    let selection = operation.get_selection().expect("a region has a selection");
    let (dataset, start) = (&context.access.dataset, selection.interval.start);
    let has_summaries = context.get_contig().has_summaries || dataset.has_dataset_summary();
    let lacks_extensions = has_summaries && lacks_repeated_indels(&dataset.definition);
    let sequence = context.create_evaluator().sequence.filter(|_| lacks_extensions && selection.has_earlier_variants());
    let Some(sequence) = sequence.filter(|_| start > 1) else { return answer_operation(context, operation).await };
    let first_position = find_repeat_start(sequence, start).max(selection.min_position);
    let early_selection = Selection { interval: Interval::new(first_position, start - 1), ..selection };
    let operations = [early_selection, Selection::starting_in(selection.interval)];
    let [early_operation, main_operation] = operations.map(|selection| operation.with_selection(selection));
    let options = EvaluationOptions { min_end: start, ..EvaluationOptions::clone(&context.options) };
    let early_context = TaskContext { options: Arc::new(options), ..context.clone() };
    let (early_answer, main_answer) = tokio::try_join!(
        Box::pin(answer_operation(&early_context, &early_operation)),
        Box::pin(answer_operation(context, &main_operation)),
    )?;
    Ok(PartAnswer::combine([early_answer, main_answer]))
}

/// Returns a lower bound for the start of each indel of up to [`READ_MARGIN`] bases that can be written at `position`.
fn find_repeat_start(sequence: &dyn ContigSequence, position: u64) -> u64 {
    let find_start = |period: u64| {
        let repeats_base = |&position: &u64| {
            let base = sequence.get_base(position).filter(|&base| base != b'N');
            base.is_some() && base == sequence.get_base(position + period)
        };
        let end = position.saturating_sub(period + 1);
        end - (1..end).rev().take_while(repeats_base).count() as u64
    };
    (1..=READ_MARGIN).map(find_start).min().expect("the range is not empty").saturating_sub(1)
}

/// Takes each row that starts before `selection` from the block of its position, which has the callability there.
///
/// The baseline includes `early_positions`. The rows are those of all of `selection`, wherever they start.
pub(super) async fn list_rows_by_position(
    context: &TaskContext,
    selection: Selection,
    early_positions: &[u64],
) -> Result<PartAnswer, TaskError> {
    let start = selection.interval.start;
    let options = EvaluationOptions { min_end: start, ..EvaluationOptions::clone(&context.options) };
    let bounded_context = &TaskContext { options: Arc::new(options), ..context.clone() };
    let (first_base, mut early_answers, main_answer) = tokio::try_join!(
        list_rows(context, Selection { interval: Interval::new(start, start), ..selection }),
        list_position_rows(bounded_context, early_positions),
        list_rows(bounded_context, Selection::starting_in(selection.interval)),
    )?;
    let TaskAnswer::Region(first_rows) = first_base.value else { unreachable!("a selection has a region answer") };
    let own_positions = first_rows.rows.iter().map(|(key, _)| key.span.start).take_while(|&position| position < start);
    let positions: BTreeSet<_> = own_positions.chain(early_positions.iter().copied()).collect();
    if positions.len() > early_positions.len() {
        early_answers = list_position_rows(bounded_context, &Vec::from_iter(positions)).await?;
    }
    let mut answer = PartAnswer::combine(early_answers.into_iter().chain([main_answer]));
    answer.max_left_shift = answer.max_left_shift.max(first_base.max_left_shift);
    if let TaskAnswer::Region(answer) = &mut answer.value {
        answer.add_earlier_evidence(*first_rows);
    }
    Ok(answer)
}

async fn list_rows(context: &TaskContext, selection: Selection) -> Result<PartAnswer, TaskError> {
    answer_operation(context, &Operation::Rows(selection)).await
}

/// Lists the rows that start at the ascending `positions`. Positions whose reads would overlap share one read.
async fn list_position_rows(context: &TaskContext, positions: &[u64]) -> Result<Vec<PartAnswer>, TaskError> {
    let contig = context.get_contig();
    let has_summaries = contig.has_summaries || context.access.dataset.has_dataset_summary();
    let shares_read = |&left: &u64, &right: &u64| {
        !has_summaries
            && contig.shards.find_cell(left) == contig.shards.find_cell(right)
            && contig.estimate_size(Interval::new(left, right)) <= contig.point_read_size
    };
    let list_run = |run| list_run_rows(context, run);
    let parts: Vec<_> = positions.chunk_by(shares_read).map(list_run).collect();
    try_join_all(parts).await
}

async fn list_run_rows(context: &TaskContext, positions: &[u64]) -> Result<PartAnswer, TaskError> {
    let (interval, windows) =
        (Interval::new(positions[0], positions[positions.len() - 1]), context.get_contig().windows);
    match windows.find_cell(interval.end) - windows.find_cell(interval.start) < MAX_CACHED_WINDOW_COUNT {
        true => list_rows(context, Selection::starting_in(interval)).await,
        false => Box::pin(read_position_rows(context, positions)).await,
    }
}
