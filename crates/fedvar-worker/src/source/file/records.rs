//! Reads the records of all files of a dataset that can hold the variants of an interval, and answers from them.

use std::sync::Arc;
use std::time::Instant;

use fedvar_evaluate::MAX_COUNTED_BASE_COUNT;
use fedvar_evaluate::{BlockOptions, CallFilter, Detail, HaploidPeople, Strata};
use fedvar_formats::{FileRecords, Records, SortedLines, coalesce_ranges};
use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_protocol::task::{Operation, Selection, TaskAnswer, TaskError};
use futures::{StreamExt, TryStreamExt, stream};

use super::cells::CellBlocks;
use super::range_decoder::{DecodeSpec, RangeDecoder};
use crate::dataset::FilePart;
use crate::error::FileError;
use crate::source::versions::{DatasetAccess, ObjectKind};
use crate::task::context::{MAX_CONCURRENT_FILE_COUNT, PartAnswer, TaskContext};

/// Ranges that are at most this many bytes apart are merged (journal/range-sizes.md).
const MAX_GAP_SIZE: u64 = 16 << 10;
const MAX_CONCURRENT_RANGE_COUNT: usize = 32;
/// A smaller margin costs less than a second round trip.
const MIN_DEFERRED_MARGIN_SIZE: u64 = 8 << 20;

/// The records of a dataset, each with the number of its file.
pub(super) struct DatasetRecords(pub Vec<(u32, Records)>);

impl DatasetRecords {
    pub fn memory_size(&self) -> usize {
        self.0.iter().map(|(_, records)| records.memory_size()).sum()
    }

    pub fn sort_lines<'a>(&'a self, context: &'a TaskContext) -> DatasetLines<'a> {
        let people = &context.people;
        let files =
            self.0.iter().map(|(number, records)| FileRecords { records, file: people.get_file_columns(*number) });
        let max_left_shift = self.0.iter().map(|(_, records)| records.statistics.max_left_shift).max().unwrap_or(0);
        let evaluator = context.create_evaluator();
        let sort_lines = |filter| SortedLines::new(files.clone(), filter).with_long_repeats(evaluator.sequence);
        let lines = sort_lines(context.options.calls);
        let haploid_people = evaluator.find_haploid_people().filter(|_| lines.get_spans().has_haploid_calls());
        let haploid = haploid_people.map(|people| (people, sort_lines(CallFilter::HaploidHighQuality)));
        DatasetLines { lines, haploid, strata: &people.strata, max_left_shift }
    }
}

pub(super) struct DatasetLines<'a> {
    lines: SortedLines<'a>,
    /// The people whose calls pass the filter with a lower depth, and the lines for them.
    haploid: Option<(HaploidPeople, SortedLines<'a>)>,
    strata: &'a Strata,
    max_left_shift: u64,
}

impl DatasetLines<'_> {
    /// With haploid people, the blocks have [`Detail::Calls`] and no totals, whatever `options` are.
    pub fn build_blocks(&self, interval: Interval, options: BlockOptions) -> CellBlocks {
        let blocks = match &self.haploid {
            None => self.lines.build_blocks(self.strata, interval, options),
            Some((people, haploid_lines)) => {
                let options = BlockOptions { detail: Detail::Calls, has_totals: false, ..options };
                let [blocks, haploid_blocks] =
                    [&self.lines, haploid_lines].map(|lines| lines.build_blocks(self.strata, interval, options));
                people.join_blocks([&blocks, &haploid_blocks], self.strata, &[interval]).expect("they were just built")
            }
        };
        CellBlocks { blocks, max_left_shift: self.max_left_shift }
    }

    /// Answers `operation` from one block of `interval`, with no more detail than it needs.
    pub fn answer_operation(&self, context: &TaskContext, operation: &Operation, interval: Interval) -> PartAnswer {
        let answer_with_detail =
            |detail| self.build_blocks(interval, BlockOptions::undivided(detail)).answer_operation(context, operation);
        answer_with_detail(context.create_evaluator().predict_detail(operation))
            .or_else(|_| answer_with_detail(Detail::Calls))
            .expect("every operation can be answered from calls")
    }
}

/// Answers `operation` from the source files, and scans only the genotypes that it needs.
pub(crate) async fn read_answer(context: &TaskContext, operation: Operation) -> Result<PartAnswer, TaskError> {
    // Only an absent variant needs the margin, which with a fine index is most of the read.
    if let (Operation::Lookup(lookups), contig) = (&operation, context.get_contig())
        && let [lookup] = &**lookups
        && contig.estimate_size(context.compute_lookup_interval(lookup))
            > MIN_DEFERRED_MARGIN_SIZE.max(2 * contig.point_read_size)
        && !contig.has_summaries
    {
        let answer = read_whole_answer(&TaskContext { right_margin: 0, ..context.clone() }, operation.clone()).await?;
        if matches!(&answer.value, TaskAnswer::Lookup(results) if results.runs()[0].1.counts.exists()) {
            return Ok(answer);
        }
    }
    read_whole_answer(context, operation).await
}

async fn read_whole_answer(context: &TaskContext, operation: Operation) -> Result<PartAnswer, TaskError> {
    let (intervals, read_interval) =
        (context.create_evaluator().list_intervals(&operation), context.compute_read_interval(&operation));
    let _permit = context.reserve_job(context.get_contig().estimate_size(read_interval)).await;
    let records = Box::pin(read_records(context, &intervals, read_interval)).await?;
    let interval = intervals.into_iter().reduce(Interval::enclose).unwrap_or(read_interval);
    let size = records.memory_size();
    let answer =
        move |context: &TaskContext| records.sort_lines(context).answer_operation(context, &operation, interval);
    context.run_computation(size, answer).await
}

/// Lists the rows that start at the ascending `positions`, with one read of the interval that encloses them.
pub(crate) async fn read_position_rows(context: &TaskContext, positions: &[u64]) -> Result<PartAnswer, TaskError> {
    let create_operation = |interval| Operation::Rows(Selection::starting_in(interval));
    let intervals: Vec<_> = positions.iter().map(|&position| Interval::new(position, position)).collect();
    let enclosing_interval = intervals[0].enclose(intervals[intervals.len() - 1]);
    let read_interval = context.compute_read_interval(&create_operation(enclosing_interval));
    let _permit = context.reserve_job(context.get_contig().estimate_size(read_interval)).await;
    let records = Box::pin(read_records(context, &intervals, read_interval)).await?;
    let size = records.memory_size();
    let answer = move |context: &TaskContext| {
        let lines = records.sort_lines(context);
        let answer_position = |interval| lines.answer_operation(context, &create_operation(interval), interval);
        PartAnswer::combine(intervals.into_iter().map(answer_position))
    };
    context.run_computation(size, answer).await
}

/// Decodes the variants that overlap `intervals` from the records that overlap `read_interval`.
///
/// htslib 1.24 indexes an SVLEN span one base short, so the read starts one base early. At the start of a window
/// that would cost a whole bin of the index. A caller that needs such a span there must include the earlier base.
pub(super) async fn read_records(
    context: &TaskContext,
    intervals: &[Interval],
    read_interval: Interval,
) -> Result<DatasetRecords, TaskError> {
    let is_window_start = context.get_contig().windows.is_cell_start(read_interval.start);
    let overhangs = Vec::from_iter(intervals.iter().map(|interval| context.measure_repeat_overhang(interval.end)));
    let read_interval =
        read_interval.extend_left((!is_window_start).into()).extend_right(overhangs.iter().copied().max().unwrap_or(0));
    let intervals =
        &Vec::from_iter(intervals.iter().zip(overhangs).map(|(interval, overhang)| interval.extend_right(overhang)));
    let mut records = match *context.get_contig().find_parts(read_interval) {
        [part] => read_part(context, part, intervals, read_interval).await?,
        ref parts => {
            let reads = stream::iter(parts.to_vec()).map(|part| read_part(context, part, intervals, read_interval));
            reads.buffer_unordered(MAX_CONCURRENT_FILE_COUNT).try_concat().await?
        }
    };
    records.sort_by_key(|(file_number, records)| (*file_number, records.statistics.first_position));
    Ok(DatasetRecords(records))
}

pub(crate) async fn read_part(
    context: &TaskContext,
    part: FilePart,
    intervals: &[Interval],
    read_interval: Interval,
) -> Result<Vec<(u32, Records)>, TaskError> {
    let (DatasetAccess { site, dataset }, id) = (&context.access, ObjectKind::Data.identify(part.file_number));
    let (file, contig) = (dataset.get_file(part.file_number), dataset.get_file_contig(part));
    if !contig.extent.overlaps(read_interval) {
        return context.confirm_versions([id]).await.map(|()| Vec::new());
    }
    let index = context.access.get_index(part.file_number).await?;
    let query = contig.to_file_interval(read_interval).extend_left(contig.left_margin);
    let ranges = index.query_ranges(contig.index_number, &[query]);
    let ranges = match site.worker.tuning.merges_ranges {
        true => coalesce_ranges(ranges, MAX_GAP_SIZE),
        false => ranges.into_iter().flat_map(|range| index.split_range(range, 1)).collect(),
    };
    if ranges.is_empty() {
        return context.confirm_versions([id]).await.map(|()| Vec::new());
    }
    let spec = Arc::new(DecodeSpec {
        layout: file.layout.clone(),
        sample_count: file.sample_count,
        sample_digest: None,
        contig: contig.key.clone(),
        contig_name: contig.name.clone(),
        contig_number: contig.index_number,
        reference: dataset.reference.clone(),
        // Blocks also hold the callability of the bases after them.
        intervals: merge_intervals(
            intervals.iter().map(|interval| interval.extend_right(MAX_COUNTED_BASE_COUNT)).collect(),
        ),
        last_position: read_interval.end,
        has_people: file.has_people(),
        moved_region: contig.moved_region,
        keeps_spans: file.content.has_blocks(),
        measures_spans: false,
        judges_reference_calls: context.options.calls == CallFilter::HighQuality,
    });
    context.record_site_read();
    let registration = Some((&context.access, id));
    let decoder = RangeDecoder { access: site, object: &file.data, index: &index, spec: &spec, registration };
    let start_time = Instant::now();
    let outcome = match *ranges {
        [range] => decoder.decode_range(range).await.map(|records| vec![(part.file_number, records)]),
        _ => {
            let decodes = stream::iter(ranges).map(|range| decoder.decode_range(range));
            let records = decodes.buffer_unordered(MAX_CONCURRENT_RANGE_COUNT);
            records.try_collect().await.and_then(join_records).map(|records| vec![(part.file_number, records)])
        }
    };
    dataset.versions.record_outcome(id, start_time, &outcome);
    outcome.map_err(|error: FileError| error.into_task_error(&file.data.path))
}

/// Joins the ranges of one file, because overlapping lines can be in different ranges.
fn join_records(mut parts: Vec<Records>) -> Result<Records, FileError> {
    let mut records = Records::default();
    parts.sort_by_key(|part| (part.statistics.first_position, part.statistics.last_position));
    parts.into_iter().try_for_each(|part| records.append(part))?;
    Ok(records)
}
