//! Loads the long possible intervals that an answer depends on: a summary's table, or the linked records of files.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use fedvar_evaluate::{LongInterval, OpenTarget, SampleSet};
use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_genome::possible_interval::IntervalSource;
use fedvar_protocol::task::{DataFailure, Operation, TaskAnswer, TaskError};
use futures::future::try_join_all;

use super::context::TaskContext;
use crate::dataset::FilePart;
use crate::source::file::records::read_part;
use crate::source::summary::pages::load_long_intervals;

const MAX_CONCURRENT_READ_COUNT: usize = 32;
/// Linked records that are about this many compressed bytes apart are one read.
const MAX_GAP_SIZE: u64 = 64 << 10;

/// Completes `answer`. `list_people` returns those whom the query counts, on any contig.
pub(super) async fn add_long_intervals(
    context: &TaskContext,
    operation: &Operation,
    list_people: impl FnOnce() -> SampleSet,
    answer: &mut TaskAnswer,
) -> Result<(), TaskError> {
    let (dataset, evaluator) = (&context.access.dataset, context.create_evaluator());
    let people = LazyLock::new(list_people);
    for source in IntervalSource::list_sources(&dataset.definition.assembly, evaluator.contig) {
        let targets = evaluator.list_open_targets(operation, answer);
        let locate_target = |target| Some((target, source.locate_interval(OpenTarget::get_interval(target))?));
        let targets = Vec::from_iter(targets.iter().filter_map(locate_target));
        let Some(contig_number) = dataset.find_contig_number(&source.contig).filter(|_| !targets.is_empty()) else {
            continue;
        };
        let add_entries = |mut entries: Vec<LongInterval>, answer: &mut TaskAnswer| {
            entries
                .retain_mut(|entry| source.move_interval(entry.possible).map(|moved| entry.possible = moved).is_some());
            let mut targets = targets.iter().take_while(|_| !entries.is_empty());
            let outcome =
                targets.try_for_each(|(target, _)| evaluator.add_long_intervals(target, &entries, &people, answer));
            outcome.map_err(|error| DataFailure::InvalidRead { cause: error.to_string() })
        };
        if dataset.has_dataset_summary() {
            let intervals = merge_intervals(targets.iter().map(|&(_, interval)| interval).collect());
            add_entries(load_long_intervals(context, &source.contig, intervals).await?, answer)?;
            continue;
        }
        let (mut entries, mut positions_by_part) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for &(target, interval) in &targets {
            for (part, link) in dataset.contigs[contig_number as usize].interval_links.find_overlapping(interval) {
                if source
                    .move_interval(link.possible)
                    .is_some_and(|possible| evaluator.may_be_hit(target, &possible, link.is_passing))
                {
                    positions_by_part.entry(part).or_default().push(link.source);
                }
            }
        }
        positions_by_part.retain(|part, _| dataset.may_have_people(part.file_number, &people));
        // Somebody usually carries any one record, so one is read alone.
        let first_read =
            positions_by_part.iter_mut().next().and_then(|(&part, positions)| Some((part, vec![positions.pop()?])));
        let reads = Vec::from_iter(
            positions_by_part.into_iter().flat_map(|(part, positions)| group_positions(context, part, positions)),
        );
        for reads in first_read.as_slice().chunks(1).chain(reads.chunks(MAX_CONCURRENT_READ_COUNT)) {
            let reads =
                Vec::from_iter(reads.iter().map(|(part, positions)| read_entries(context, *part, positions, &source)));
            entries.extend(try_join_all(reads).await?.into_iter().flatten());
            // Carriers are counted over all files, but one carrier decides a verdict.
            if !context.options.lists_possible_intervals {
                add_entries(std::mem::take(&mut entries), answer)?;
                if evaluator.list_open_targets(operation, answer).is_empty() {
                    return Ok(());
                }
            }
        }
        add_entries(entries, answer)?;
    }
    Ok(())
}

/// Returns the sorted positions of each read of `part`.
fn group_positions(context: &TaskContext, part: FilePart, positions: Vec<Interval>) -> Vec<(FilePart, Vec<Interval>)> {
    let contig = context.access.dataset.get_file_contig(part);
    let max_distance = contig.extent.base_count().saturating_mul(MAX_GAP_SIZE) / contig.compressed_size.max(1);
    let positions = merge_intervals(positions);
    positions.chunk_by(|left, right| right.start - left.end <= max_distance).map(|run| (part, run.to_vec())).collect()
}

/// Returns the intervals on the contig of `source` that the records of `part` at `positions` have.
async fn read_entries(
    context: &TaskContext,
    part: FilePart,
    positions: &[Interval],
    source: &IntervalSource,
) -> Result<Vec<LongInterval>, TaskError> {
    let (dataset, interval) = (&context.access.dataset, positions[0].enclose(positions[positions.len() - 1]));
    let get_person = |column| dataset.get_person(dataset.get_file(part.file_number), column);
    let _permit = context.reserve_job(MAX_GAP_SIZE * positions.len() as u64).await;
    let records = read_part(context, part, positions, interval).await?;
    let entries = records.iter().flat_map(|(_, records)| records.iter_long_intervals(get_person));
    Ok(entries.filter(|(contig, _)| source.has_contig(contig)).map(|(_, entry)| entry).collect())
}
