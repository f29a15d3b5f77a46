//! Splits loci into tasks along shard boundaries.
//!
//! The boundaries depend only on the dataset and its site, so that concurrent queries with different bounds
//! send equal tasks to the same reader.

use std::ops::Range;

use fedvar_api::query::QueryKind;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_protocol::dataset::{Dataset, DatasetContig};
use fedvar_protocol::placement::{RunLayout, find_range_index};
use fedvar_protocol::task::Selection;
use fedvar_protocol::tuning::QueryTuning;

use super::Locus;

const MAX_ROW_TASK_COUNT: u64 = 1024;
const ROWS_PER_TASK: u64 = 16 * 1024;
/// Each boundary between tasks can cost a second read of one block.
const MIN_PACED_TASK_SIZE: u64 = 1 << 20;
const MAX_PACED_TASK_COUNT: u64 = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize)]
pub(crate) enum Work {
    /// Indexes of loci.
    Lookups(Range<u32>),
    Selection(Selection),
}

impl Work {
    /// Returns the indexes of its loci, which are none for a selection.
    pub fn get_loci(&self) -> Range<usize> {
        match self {
            Self::Lookups(indexes) => indexes.start as usize..indexes.end as usize,
            Self::Selection(_) => 0..0,
        }
    }

    pub fn get_selection(&self) -> Option<Selection> {
        match *self {
            Self::Lookups(_) => None,
            Self::Selection(selection) => Some(selection),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct PlannedTask {
    pub dataset_index: u32,
    pub contig_index: u32,
    /// The run of shards in which the task starts. A run is the unit of placement.
    pub run_index: u32,
    /// The dataset's margin on the contig, or the region's repeat margin if that is larger.
    pub right_margin: u64,
    pub work: Work,
}

/// Returns a lower bound for the compressed size of a record, so that estimates of rows are high.
pub(crate) fn estimate_record_size(dataset: &Dataset, contig: &DatasetContig) -> u64 {
    if contig.is_summarized { 9 } else { 10 + u64::from(dataset.sample_count) / 50 }
}

/// Appends the tasks of one dataset on one contig, for loci in ascending order.
pub(crate) struct TaskSplitter<'a> {
    tasks: &'a mut Vec<PlannedTask>,
    dataset_index: u32,
    contig_index: u32,
    contig: &'a DatasetContig,
    run_shift: u32,
    has_dataset_summary: bool,
    /// Tasks end at multiples of `1 << task_shift`.
    task_shift: u32,
    next_min_position: u64,
}

impl<'a> TaskSplitter<'a> {
    pub fn new(
        tasks: &'a mut Vec<PlannedTask>,
        (dataset_index, dataset): (u32, &Dataset),
        (contig_index, contig): (u32, &'a DatasetContig),
        kind: QueryKind,
        tuning: &QueryTuning,
    ) -> Self {
        let run_shift = RunLayout::from(tuning).compute_run_shift(dataset, contig);
        let task_shift = match kind {
            QueryKind::Records => {
                let row_count = contig.compressed_size / estimate_record_size(dataset, contig);
                contig.compute_shift((row_count / ROWS_PER_TASK).min(MAX_ROW_TASK_COUNT)).min(run_shift)
            }
            // A summary's aggregates answer a whole contig in a few reads.
            _ if contig.is_summarized => u64::BITS - 1,
            _ => run_shift,
        };
        let has_dataset_summary = dataset.summary_path.is_some();
        Self {
            tasks,
            dataset_index,
            contig_index,
            contig,
            run_shift,
            has_dataset_summary,
            task_shift,
            next_min_position: 0,
        }
    }

    /// Limits a task of plain files to about a second of the site's byte rate, so that its readers end a scan together.
    pub fn limit_task_size(&mut self, bytes_per_second: u64) {
        let task_count = self.contig.compressed_size / (bytes_per_second / 2).max(MIN_PACED_TASK_SIZE);
        self.task_shift = self.task_shift.min(self.contig.compute_shift(task_count.min(MAX_PACED_TASK_COUNT)));
    }

    pub fn limit_tasks_to_runs(&mut self) {
        self.task_shift = self.task_shift.min(self.run_shift);
    }

    fn find_run_index(&self, position: u64) -> u64 {
        match self.has_dataset_summary {
            true => find_range_index(position),
            false => self.contig.get_piece_index(position, self.run_shift),
        }
    }

    fn push_task(&mut self, position: u64, repeat_margin: u64, work: Work) {
        let run_index = self.find_run_index(position) as u32;
        self.tasks.push(PlannedTask {
            dataset_index: self.dataset_index,
            contig_index: self.contig_index,
            run_index,
            right_margin: self.contig.right_margin.max(repeat_margin),
            work,
        });
    }

    /// `loci` have consecutive indexes from `first_index`.
    pub fn push_lookups(&mut self, mut first_index: u32, mut loci: &[&Locus], max_lookup_count: usize) {
        while let Some(first) = loci.first() {
            let get_run_index = |locus: &Locus| self.find_run_index(locus.interval.start);
            let mut lookup_count =
                loci.partition_point(|locus| get_run_index(locus) == get_run_index(first)).min(max_lookup_count);
            // Symbolic alleles at one position can match the same call, which one task counts once.
            lookup_count +=
                loci[lookup_count - 1..].windows(2).take_while(|pair| may_share_call(pair[0], pair[1])).count();
            self.push_task(first.interval.start, 0, Work::Lookups(first_index..first_index + lookup_count as u32));
            (first_index, loci) = (first_index + lookup_count as u32, &loci[lookup_count..]);
        }
    }

    /// Every task gets `repeat_margin`, because the repeat can start in any of them.
    pub fn push_region(&mut self, region: Interval, repeat_margin: u64) {
        let first_piece = self.contig.get_piece_index(region.start, self.task_shift);
        let last_piece = self.contig.get_piece_index(region.end, self.task_shift);
        let mut start = region.start;
        for piece in first_piece..=last_piece {
            let end = if piece == last_piece { region.end } else { (piece + 1) << self.task_shift };
            let selection = Selection { interval: Interval::new(start, end), min_position: self.next_min_position };
            // Counts of several runs share their totals, so they go to one reader whatever their bounds are.
            let spans_runs = self.contig.get_piece_index(end, self.run_shift)
                > self.contig.get_piece_index(start, self.run_shift) + 1;
            self.push_task(if spans_runs { 0 } else { start }, repeat_margin, Work::Selection(selection));
            start = end + 1;
            self.next_min_position = start;
        }
    }
}

fn may_share_call(left: &Locus, right: &Locus) -> bool {
    let find_position = |locus: &Locus| {
        let variant = locus.variant.as_ref()?;
        (classify_allele(&variant.alternate) == AlleleKind::Symbolic).then_some(variant.position)
    };
    find_position(left).is_some() && find_position(left) == find_position(right)
}
