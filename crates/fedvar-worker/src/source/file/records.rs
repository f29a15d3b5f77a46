//! Reads the records of all files of a dataset that can hold the variants of an interval.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use fedvar_formats::{Columns, RecordSource, Records, Segment, coalesce_ranges, count_region};
use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Lookup, Operation, RegionCounts, Selection, TaskAnswer, TaskError};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::cache::CellKey;
use crate::dataset::{FilePart, LoadedContig, LoadedDataset};
use crate::error::{FileError, describe_panic};
use crate::inspect::check_indexed_spans;
use crate::schedule::memory_budget::MemoryPermit;
use crate::source::file::range_decoder::{DecodeSpec, RangeDecoder};
use crate::source::versions::{DatasetAccess, ObjectId, ObjectKind};
use crate::worker::Worker;

pub(crate) const MAX_CONCURRENT_FILE_COUNT: usize = 128;
const MAX_CONCURRENT_RANGE_COUNT: usize = 32;
/// Less data than this is merged in about the time that a decoding thread takes to wake.
const MAX_INLINE_MERGE_SIZE: usize = 32 << 10;
/// The bounds of what one job counts against the job budget. A larger job streams its bytes.
const MIN_JOB_SIZE: u64 = 32 << 10;
const MAX_JOB_SIZE: u64 = 8 << 20;
/// A smaller margin costs less than a second round trip.
const MIN_DEFERRED_MARGIN_SIZE: u64 = 8 << 20;

/// An answer, with the largest left shift among the records that were read for it.
#[derive(Clone)]
pub(crate) struct PartAnswer {
    pub value: TaskAnswer,
    pub max_left_shift: u64,
}

/// The records of a dataset, each with the number of its file.
pub(crate) struct DatasetRecords {
    dataset: Arc<LoadedDataset>,
    records: Vec<(u32, Records)>,
}

impl DatasetRecords {
    fn list_sources(&self) -> Vec<RecordSource<'_>> {
        let sources = self.records.iter();
        sources
            .map(|(number, records)| RecordSource { records, numbering: self.dataset.get_numbering(*number) })
            .collect()
    }

    pub fn build_segment(&self, columns: Columns) -> Segment {
        Segment::build(&self.list_sources(), columns)
    }

    pub fn build_window(&self, interval: Interval) -> Segment {
        Segment::build_part(&self.list_sources(), Columns::All, interval)
    }

    pub fn count_region(&self, selection: Selection) -> RegionCounts {
        count_region(&self.list_sources(), selection)
    }

    pub fn get_max_left_shift(&self) -> u64 {
        self.records.iter().map(|(_, records)| records.statistics.max_left_shift).max().unwrap_or(0)
    }

    /// `segment` keeps the merged rows for further operations on the same records.
    pub fn answer_operation(&self, operation: &Operation, segment: &mut Option<Arc<Segment>>) -> PartAnswer {
        let value = match *operation {
            Operation::Count(selection) => TaskAnswer::Count(self.count_region(selection)),
            _ => segment
                .get_or_insert_with(|| self.build_segment(Columns::WithoutCarriers).into())
                .answer_operation(operation),
        };
        PartAnswer { value, max_left_shift: self.get_max_left_shift() }
    }
}

/// Reads one contig of one dataset with the options of one task.
#[derive(Clone)]
pub(crate) struct ContigReader {
    pub access: DatasetAccess,
    pub query_id: u128,
    pub contig_number: u32,
    pub pass_only: bool,
    pub right_margin: u64,
    pub has_read_site: Arc<AtomicBool>,
}

impl ContigReader {
    pub fn get_worker(&self) -> &Arc<Worker> {
        &self.access.site.worker
    }

    pub fn get_contig(&self) -> &LoadedContig {
        &self.access.dataset.contigs[self.contig_number as usize]
    }

    pub fn record_site_read(&self) {
        self.has_read_site.store(true, Ordering::Relaxed);
    }

    /// Tasks with less than the contig's own margin share the work that is done with that margin.
    pub fn create_cell_key(&self, cell: u64) -> CellKey {
        let right_margin = self.right_margin.max(self.get_contig().right_margin);
        CellKey { contig_number: self.contig_number, cell, pass_only: self.pass_only, right_margin }
    }

    /// Returns an interval that every record overlaps which `operation` depends on.
    pub fn compute_read_interval(&self, operation: &Operation) -> Interval {
        match operation {
            Operation::Lookup(lookups) => {
                let intervals = lookups.iter().map(|lookup| self.compute_lookup_interval(lookup));
                intervals.reduce(Interval::enclose).unwrap_or(Interval::new(0, 0))
            }
            Operation::Exists(selection) | Operation::Count(selection) | Operation::Rows(selection) => {
                let interval = selection.interval.extend_left(selection.has_earlier_variants().into());
                interval.extend_right(self.right_margin)
            }
        }
    }

    pub fn compute_lookup_interval(&self, lookup: &Lookup) -> Interval {
        lookup.variant.span().extend_left(1).extend_right(self.right_margin).enclose(lookup.search_interval)
    }

    /// Waits for a turn, which bounds the jobs that hold decoded records and is fair between users.
    ///
    /// The oldest query gets further turns. Otherwise each wave of scans would slow the longest scans of earlier waves.
    pub fn reserve_job(&self, size: u64) -> impl Future<Output = MemoryPermit> + use<> {
        let site = &self.access.site;
        let budget = &site.worker.job_memory[site.context.class as usize];
        let size = size.clamp(MIN_JOB_SIZE, MAX_JOB_SIZE);
        budget.reserve_ranked_memory(&site.site.id, site.context.user, self.query_id, size)
    }

    /// Answers `operation` from the source files, and scans only the genotypes that it needs.
    pub async fn read_answer(&self, operation: Operation) -> Result<PartAnswer, TaskError> {
        // Only an absent variant needs the margin, which with a fine index is most of the read.
        if let Operation::Lookup(lookups) = &operation
            && let [lookup] = &**lookups
            && self.get_contig().estimate_size(self.compute_lookup_interval(lookup))
                > MIN_DEFERRED_MARGIN_SIZE.max(2 * self.get_contig().point_read_size)
            && !self.get_contig().has_summaries
        {
            let answer = Self { right_margin: 0, ..self.clone() }.read_whole_answer(operation.clone()).await?;
            if matches!(&answer.value, TaskAnswer::Lookup(results) if results[0].counts.is_some_and(|counts| counts.exists()))
            {
                return Ok(answer);
            }
        }
        self.read_whole_answer(operation).await
    }

    async fn read_whole_answer(&self, operation: Operation) -> Result<PartAnswer, TaskError> {
        let read_interval = self.compute_read_interval(&operation);
        let _permit = self.reserve_job(self.get_contig().estimate_size(read_interval)).await;
        let records = Box::pin(self.read_records(&operation.list_intervals(), read_interval)).await?;
        let cache_inner_windows = self.plan_inner_windows(&operation);
        let answer_operation = move |records: &DatasetRecords| {
            cache_inner_windows.into_iter().for_each(|cache_windows| cache_windows(records));
            records.answer_operation(&operation, &mut None)
        };
        self.merge_records(records, answer_operation).await
    }

    /// Decodes the variants that overlap `intervals` from the records that overlap `read_interval`.
    ///
    /// htslib 1.24 indexes an SVLEN span one base short, so the read starts one base early. At the start of a window
    /// that would cost a whole index window. A caller that needs such a span there must include the earlier base.
    pub async fn read_records(
        &self,
        intervals: &[Interval],
        read_interval: Interval,
    ) -> Result<DatasetRecords, TaskError> {
        let is_window_start = self.get_contig().windows.is_cell_start(read_interval.start);
        let read_interval = read_interval.extend_left((!is_window_start).into());
        let mut records = match *self.get_contig().find_parts(read_interval) {
            [part] => self.read_part(part, intervals, read_interval).await?,
            ref parts => {
                let reads = stream::iter(parts.to_vec()).map(|part| self.read_part(part, intervals, read_interval));
                reads.buffer_unordered(MAX_CONCURRENT_FILE_COUNT).try_concat().await?
            }
        };
        records.sort_by_key(|(file_number, records)| (*file_number, records.statistics.first_position));
        Ok(DatasetRecords { dataset: self.access.dataset.clone(), records })
    }

    pub async fn merge_records<T: Send + 'static>(
        &self,
        records: DatasetRecords,
        merge: impl FnOnce(&DatasetRecords) -> T + Send + 'static,
    ) -> Result<T, TaskError> {
        let size = records.records.iter().map(|(_, records)| records.memory_size()).sum();
        self.run_merge(size, move || merge(&records)).await
    }

    /// Runs `merge`, whose input has `size` bytes, on this thread or on a decoding thread.
    pub async fn run_merge<T: Send + 'static>(
        &self,
        size: usize,
        merge: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, TaskError> {
        if size <= MAX_INLINE_MERGE_SIZE {
            return Ok(merge());
        }
        self.access.site.run_job(move || Ok(merge())).await.map_err(|_| describe_panic())
    }

    /// Returns once the site has confirmed each of `ids` within its `cache_ttl`.
    pub async fn confirm_versions(&self, ids: impl IntoIterator<Item = ObjectId>) -> Result<(), TaskError> {
        let mut ids = ids.into_iter();
        loop {
            let checks = ids.by_ref().filter_map(|id| self.access.confirm_version(id));
            let checks: Vec<_> = checks.take(MAX_CONCURRENT_FILE_COUNT).collect();
            if checks.is_empty() {
                return Ok(());
            }
            self.record_site_read();
            try_join_all(checks).await?;
        }
    }

    /// Confirms the data files from which cached work on `read_interval` derives.
    pub async fn confirm_sources(&self, read_interval: Interval) -> Result<(), TaskError> {
        let parts = self.get_contig().find_parts(read_interval);
        self.confirm_versions(parts.into_iter().map(|part| ObjectKind::Data.identify(part.file_number))).await
    }

    async fn read_part(
        &self,
        part: FilePart,
        intervals: &[Interval],
        read_interval: Interval,
    ) -> Result<Vec<(u32, Records)>, TaskError> {
        let (DatasetAccess { site, dataset }, id) = (&self.access, ObjectKind::Data.identify(part.file_number));
        let (file, contig) = (dataset.get_file(part.file_number), dataset.get_file_contig(part));
        if !contig.extent.overlaps(read_interval) {
            return self.confirm_versions([id]).await.map(|()| Vec::new());
        }
        let index = self.access.get_index(part.file_number).await?;
        let query = contig.to_file_interval(read_interval).extend_left(contig.left_margin);
        let ranges = index.query_ranges(contig.index_number, &[query]);
        let ranges = match site.worker.tuning.merges_ranges {
            true => coalesce_ranges(ranges, site.worker.tuning.max_gap_kib << 10),
            false => ranges.into_iter().flat_map(|range| index.split_range(range, 1)).collect(),
        };
        if ranges.is_empty() {
            return self.confirm_versions([id]).await.map(|()| Vec::new());
        }
        let spec = Arc::new(DecodeSpec {
            layout: file.layout.clone(),
            sample_count: file.sample_count,
            has_people: file.has_people(),
            contig: contig.key.clone(),
            moved_region: contig.moved_region,
            contig_name: contig.name.clone(),
            contig_number: contig.index_number,
            reference: dataset.reference.clone(),
            intervals: intervals.to_vec(),
            last_position: read_interval.end,
            pass_only: self.pass_only,
            keeps_spans: file.content.has_blocks(),
            measures_spans: false,
        });
        self.record_site_read();
        let registration = Some((&self.access, id));
        let decoder = RangeDecoder { access: site, object: &file.data, index: &index, spec: &spec, registration };
        let start_time = Instant::now();
        let outcome = match *ranges {
            [range] => decoder.decode_range(range).await.map(|records| vec![(part.file_number, records)]),
            _ => {
                let decodes = stream::iter(ranges).map(|range| decoder.decode_range(range));
                let records = decodes.buffer_unordered(MAX_CONCURRENT_RANGE_COUNT);
                records.map_ok(|records| (part.file_number, records)).try_collect().await
            }
        };
        dataset.versions.record_outcome(id, start_time, &outcome);
        let describe_error = |error: FileError| error.into_task_error(&file.data.path);
        let records: Vec<(u32, Records)> = outcome.map_err(describe_error)?;
        for (_, Records { statistics, .. }) in &records {
            check_indexed_spans(decoder, contig, statistics).await.map_err(describe_error)?;
        }
        Ok(records)
    }
}
