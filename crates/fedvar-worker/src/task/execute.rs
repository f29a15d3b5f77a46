//! Splits a task along windows or shards, selects the source of each part, and combines their answers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Lookup, Operation, Selection, Task, TaskAnswer, TaskError, TaskOutput};
use fedvar_storage::ReadContext;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::source::file::records::{ContigReader, PartAnswer};
use crate::source::site_access::SiteAccess;
use crate::source::versions::DatasetAccess;
use crate::worker::Worker;

/// A scan waits for many shards at once, so that it finds the jobs of other scans.
const MAX_PENDING_SHARD_COUNT: usize = 256;
/// An existence test usually ends at its first shard.
const MAX_PENDING_EXISTS_SHARD_COUNT: usize = 2;
/// A larger existence test first reads its first window alone.
const MAX_UNPROBED_EXISTS_SIZE: u64 = 256 << 10;

pub(crate) async fn execute_task(
    worker: Arc<Worker>,
    query_id: u128,
    task: Task,
    context: ReadContext,
) -> Result<TaskOutput, TaskError> {
    let Task { dataset, contig, pass_only, right_margin, operation } = task;
    let dataset = worker.datasets.get_dataset(dataset).await?;
    let contig_number = dataset.find_contig_number(&contig).ok_or_else(|| {
        TaskError::InvalidData(format!("dataset {} has no record on contig {contig}", dataset.definition.id))
    })?;
    let access = DatasetAccess { site: SiteAccess::new(worker, &dataset.definition.site, context)?, dataset };
    if let Some(id) = access.dataset.versions.get_changed_object() {
        access.check_version(id).await?;
    }
    let reader =
        ContigReader { access, query_id, contig_number, pass_only, right_margin, has_read_site: Arc::default() };
    let PartAnswer { value: answer, max_left_shift } = match (reader.try_summaries(&operation).await?, operation) {
        (Some(answer), _) => answer,
        (None, Operation::Lookup(lookups)) => reader.look_up_variants(lookups).await?,
        (
            None,
            operation @ (Operation::Exists(selection) | Operation::Count(selection) | Operation::Rows(selection)),
        ) => Box::pin(reader.answer_selection(&operation, selection)).await?,
    };
    Ok(TaskOutput { answer, max_left_shift, has_read_site: reader.has_read_site.load(Ordering::Relaxed) })
}

impl ContigReader {
    /// A task whose files do not all have summaries tries them again for each of its parts.
    async fn try_summaries(&self, operation: &Operation) -> Result<Option<PartAnswer>, TaskError> {
        if self.get_contig().has_summaries { Box::pin(self.answer_from_summaries(operation)).await } else { Ok(None) }
    }

    async fn look_up_variants(&self, lookups: Vec<Lookup>) -> Result<PartAnswer, TaskError> {
        let find_window = |lookup: &Lookup| self.get_contig().windows.find_cell(lookup.variant.position);
        if let [lookup] = &*lookups {
            return self.look_up_in_window(find_window(lookup), lookups).await;
        }
        let look_up_group = |group: Vec<Lookup>| async move {
            match self.try_summaries(&Operation::Lookup(group.clone())).await? {
                Some(answer) => Ok(answer),
                None => self.look_up_in_window(find_window(&group[0]), group).await,
            }
        };
        let groups = lookups.chunk_by(|left, right| find_window(left) == find_window(right)).map(<[_]>::to_vec);
        let answers = try_join_all(groups.map(look_up_group).collect::<Vec<_>>()).await?;
        let no_results = PartAnswer { value: TaskAnswer::Lookup(Vec::new()), max_left_shift: 0 };
        Ok(combine_answers(std::iter::once(no_results).chain(answers)))
    }

    async fn answer_selection(&self, operation: &Operation, selection: Selection) -> Result<PartAnswer, TaskError> {
        let Interval { start, end } = selection.interval;
        if !self.get_contig().windows.is_cell_start(start) || !selection.has_earlier_variants() {
            return self.answer_in_shards(operation, selection).await;
        }
        // A window or a shard can lack an earlier variant that ends on its first base; see `read_records`.
        let first_base = operation.with_selection(Selection { interval: Interval::new(start, start), ..selection });
        let read_first_base = async {
            match self.try_summaries(&first_base).await? {
                Some(answer) => Ok(answer),
                None => Box::pin(self.read_answer(first_base)).await,
            }
        };
        let rest =
            (start < end).then(|| Selection { interval: Interval::new(start + 1, end), min_position: start + 1 });
        let answer_rest = try_join_all(rest.map(|rest| self.answer_in_shards(operation, rest)));
        let (first_answer, other_answers) = tokio::try_join!(read_first_base, answer_rest)?;
        Ok(combine_answers(std::iter::once(first_answer).chain(other_answers)))
    }

    async fn answer_in_shards(&self, operation: &Operation, selection: Selection) -> Result<PartAnswer, TaskError> {
        let contig = self.get_contig();
        let (mut selection, mut answer) = (contig.shards.widen_selection(selection), None);
        let mut max_pending_count = MAX_PENDING_SHARD_COUNT;
        if let Operation::Exists(_) = operation {
            max_pending_count = MAX_PENDING_EXISTS_SHARD_COUNT;
            let mut windows = contig.windows.split_selection(selection).map(|(_, part)| part);
            if let (Some(first_part), Some(second_part)) = (windows.next(), windows.next())
                && contig.estimate_size(selection.interval) > MAX_UNPROBED_EXISTS_SIZE
            {
                answer = Some(self.answer_in_windows(operation, first_part).await?);
                (selection.interval.start, selection.min_position) =
                    (second_part.interval.start, second_part.min_position);
            }
        }
        let parts = stream::iter(contig.shards.split_selection(selection));
        let parts = parts.map(|(shard, part)| self.answer_shard(shard, operation.with_selection(part), part));
        let mut answers = parts.buffered(max_pending_count);
        while !matches!(answer, Some(PartAnswer { value: TaskAnswer::Exists { has_carrier: true, .. }, .. }))
            && let Some(next_answer) = answers.try_next().await?
        {
            answer = Some(combine_answers(answer.into_iter().chain([next_answer])));
        }
        Ok(answer.expect("a selection has at least one part"))
    }

    async fn answer_shard(&self, shard: u64, operation: Operation, part: Selection) -> Result<PartAnswer, TaskError> {
        if let Some(answer) = self.try_summaries(&operation).await? {
            return Ok(answer);
        }
        if let Operation::Count(_) = operation
            && let Some(answer) = self.count_from_totals(shard, part).await?
        {
            return Ok(answer);
        }
        if let Some(answer) = self.answer_from_rows(shard, &operation).await? {
            return Ok(answer);
        }
        if self.needs_job(shard, part) {
            return self.answer_from_job(shard, operation, part).await;
        }
        Box::pin(self.answer_in_windows(&operation, part)).await
    }
}

/// Combines the answers of at least one part, which are in order and have one kind of operation.
pub(crate) fn combine_answers(answers: impl IntoIterator<Item = PartAnswer>) -> PartAnswer {
    let append_answer = |mut answer: PartAnswer, next_answer: PartAnswer| {
        answer.max_left_shift = answer.max_left_shift.max(next_answer.max_left_shift);
        match (&mut answer.value, next_answer.value) {
            (TaskAnswer::Lookup(results), TaskAnswer::Lookup(next_results)) => results.extend(next_results),
            (
                TaskAnswer::Exists { has_carrier, has_uncounted_evidence },
                TaskAnswer::Exists { has_carrier: next_has_carrier, has_uncounted_evidence: next_has_evidence },
            ) => {
                *has_carrier |= next_has_carrier;
                *has_uncounted_evidence |= next_has_evidence;
            }
            (TaskAnswer::Count(counts), TaskAnswer::Count(next_counts)) => {
                counts.carriers.insert_all(&next_counts.carriers);
                counts.allele_count += next_counts.allele_count;
                counts.has_uncounted_evidence |= next_counts.has_uncounted_evidence;
            }
            (TaskAnswer::Rows(rows), TaskAnswer::Rows(next_rows)) => rows.append(&next_rows),
            _ => unreachable!("the parts of a task have one kind of operation"),
        }
        answer
    };
    answers.into_iter().reduce(append_answer).expect("a task has at least one part")
}
