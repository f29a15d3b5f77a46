//! Splits a task along shard boundaries, and combines the answers of the parts.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fedvar_core::dataset::DatasetContig;
use fedvar_core::interval::{Interval, merge_intervals};
use fedvar_core::task::{Lookup, LookupResult, Operation, Selection, Task, TaskAnswer, TaskError, TaskOutput};
use fedvar_formats::{Columns, Segment, count_region};
use fedvar_storage::ReadContext;
use futures::{StreamExt, TryStreamExt, stream};

use crate::records::ContigReader;
use crate::site_access::SiteAccess;
use crate::worker::Worker;

const MAX_CONCURRENT_SHARD_COUNT: usize = 4;
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 256;

pub(crate) async fn execute_task(
    worker: Arc<Worker>,
    task: Task,
    context: ReadContext,
) -> Result<TaskOutput, TaskError> {
    let Task { dataset, contig, pass_only, right_margin, operation } = task;
    let dataset = worker.datasets.get_dataset(dataset).await?;
    let layout = dataset.definition.contigs.get(&contig).ok_or_else(|| {
        TaskError::InvalidData(format!("dataset {} has no record on contig {contig}", dataset.definition.id))
    })?;
    let access = SiteAccess::new(worker, &dataset.definition.site, context)?;
    let has_read_site = AtomicBool::new(false);
    let reader = ContigReader { access, dataset: dataset.clone(), contig, pass_only, right_margin, has_read_site };
    let (answer, max_left_shift) = match operation {
        Operation::Lookup(lookups) => look_up_variants(&reader, lookups).await?,
        Operation::Exists(selection) => answer_selection(&reader, layout, selection, Operation::Exists).await?,
        Operation::Count(selection) => answer_selection(&reader, layout, selection, Operation::Count).await?,
        Operation::Rows(selection) => answer_selection(&reader, layout, selection, Operation::Rows).await?,
    };
    Ok(TaskOutput { answer, max_left_shift, has_read_site: reader.has_read_site.into_inner() })
}

async fn look_up_variants(reader: &ContigReader, lookups: Vec<Lookup>) -> Result<(TaskAnswer, u64), TaskError> {
    let results = stream::iter(lookups).map(|lookup| look_up_variant(reader, lookup));
    let results: Vec<_> = results.buffered(MAX_CONCURRENT_LOOKUP_COUNT).try_collect().await?;
    let max_left_shift = results.iter().map(|(_, max_left_shift)| *max_left_shift).max().unwrap_or(0);
    Ok((TaskAnswer::Lookup(results.into_iter().map(|(result, _)| result).collect()), max_left_shift))
}

async fn look_up_variant(reader: &ContigReader, lookup: Lookup) -> Result<(LookupResult, u64), TaskError> {
    let span = lookup.variant.span();
    let read_interval = Interval::new(span.start, lookup.search_interval.end.max(span.end + reader.right_margin));
    let merge = move |records: &crate::records::DatasetRecords| {
        (
            Segment::build(&records.list_sources(), Columns::WithoutCarriers).look_up(&lookup),
            records.get_max_left_shift(),
        )
    };
    reader.merge_records(&merge_intervals(vec![span]), read_interval, merge).await
}

/// Splits `selection` at the shard boundaries that lie inside the contig's extent.
fn split_selection(selection: Selection, layout: &DatasetContig) -> impl Iterator<Item = Selection> + use<> {
    let shift = layout.shard_shift;
    let find_shard = |position: u64| (position.clamp(layout.extent.start, layout.extent.end).max(1) - 1) >> shift;
    let (first_shard, last_shard) = (find_shard(selection.interval.start), find_shard(selection.interval.end));
    (first_shard..=last_shard).map(move |shard| {
        let end = if shard == last_shard { selection.interval.end } else { (shard + 1) << shift };
        if shard == first_shard {
            return Selection { interval: Interval::new(selection.interval.start, end), ..selection };
        }
        let start = (shard << shift) + 1;
        Selection { interval: Interval::new(start, end), min_position: start.max(selection.min_position) }
    })
}

async fn answer_selection(
    reader: &ContigReader,
    layout: &DatasetContig,
    selection: Selection,
    create_operation: fn(Selection) -> Operation,
) -> Result<(TaskAnswer, u64), TaskError> {
    let answer_part = |part: Selection| async move {
        let merge = move |records: &crate::records::DatasetRecords| {
            let answer = match create_operation(part) {
                Operation::Count(part) => TaskAnswer::Count(count_region(&records.list_sources(), part)),
                operation => {
                    Segment::build(&records.list_sources(), Columns::WithoutCarriers).answer_operation(&operation)
                }
            };
            (answer, records.get_max_left_shift())
        };
        let read_interval = Interval::new(part.interval.start, part.interval.end + reader.right_margin);
        reader.merge_records(&[part.interval], read_interval, merge).await
    };
    let mut parts =
        stream::iter(split_selection(selection, layout)).map(answer_part).buffered(MAX_CONCURRENT_SHARD_COUNT);
    let (mut answer, mut max_left_shift) = parts.try_next().await?.expect("a selection has at least one part");
    while !matches!(answer, TaskAnswer::Exists { has_carrier: true, .. })
        && let Some((next_answer, next_shift)) = parts.try_next().await?
    {
        append_answer(&mut answer, next_answer);
        max_left_shift = max_left_shift.max(next_shift);
    }
    Ok((answer, max_left_shift))
}

/// Adds the answer of the next selection to `answer`.
fn append_answer(answer: &mut TaskAnswer, next_answer: TaskAnswer) {
    match (answer, next_answer) {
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
        _ => unreachable!("the parts of a task have one operation"),
    }
}
