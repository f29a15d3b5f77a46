//! Reads the records of all files of a dataset that can hold the variants of an interval.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use fedvar_core::catalog::Assembly;
use fedvar_core::contig::ContigKey;
use fedvar_core::interval::Interval;
use fedvar_core::task::TaskError;
use fedvar_formats::{RecordSource, Records, coalesce_ranges};
use fedvar_reference::{Reference, ReferenceStore};
use futures::{StreamExt, TryStreamExt, stream};

use crate::dataset::{FilePart, LoadedDataset};
use crate::error::FileError;
use crate::indexes::get_index;
use crate::range_decoder::{DecodeSpec, RangeDecoder};
use crate::site_access::SiteAccess;

const MAX_CONCURRENT_FILE_COUNT: usize = 128;
const MAX_CONCURRENT_RANGE_COUNT: usize = 32;
/// Decoding a gap of this size costs about as much as another read.
const MAX_GAP_SIZE: u64 = 16 << 10;
/// Less decoded data than this is merged in less time than a decoding thread takes to wake.
const MAX_INLINE_MERGE_SIZE: usize = 16 << 10;

pub(crate) async fn open_reference(
    references: &ReferenceStore,
    assembly: &Assembly,
) -> Result<Option<Arc<Reference>>, TaskError> {
    let Some(pin) = &assembly.reference else { return Ok(None) };
    let reference = references.open_reference(pin).await.map_err(|error| {
        tracing::error!(%error, assembly = %assembly.id, "cannot open the reference");
        TaskError::WorkerUnavailable(format!("the worker cannot open the reference of assembly {}", assembly.id))
    });
    reference.map(Some)
}

/// The records of a dataset, each with the number of its file.
pub(crate) struct DatasetRecords {
    dataset: Arc<LoadedDataset>,
    records: Vec<(u32, Records)>,
}

impl DatasetRecords {
    pub fn list_sources(&self) -> Vec<RecordSource<'_>> {
        let sources = self.records.iter();
        sources
            .map(|(number, records)| RecordSource { records, numbering: self.dataset.get_numbering(*number) })
            .collect()
    }

    pub fn get_max_left_shift(&self) -> u64 {
        self.records.iter().map(|(_, records)| records.statistics.max_left_shift).max().unwrap_or(0)
    }

    fn memory_size(&self) -> usize {
        self.records.iter().map(|(_, records)| records.memory_size()).sum()
    }
}

/// Reads one contig of one dataset for one task.
pub(crate) struct ContigReader {
    pub access: SiteAccess,
    pub dataset: Arc<LoadedDataset>,
    pub contig: ContigKey,
    pub pass_only: bool,
    pub right_margin: u64,
    pub has_read_site: AtomicBool,
}

impl ContigReader {
    /// Decodes the variants that overlap `intervals` from the records that overlap `read_interval`,
    /// and applies `merge` to them.
    pub async fn merge_records<T: Send + 'static>(
        &self,
        intervals: &[Interval],
        read_interval: Interval,
        merge: impl FnOnce(&DatasetRecords) -> T + Send + 'static,
    ) -> Result<T, TaskError> {
        let parts = self.find_parts(read_interval);
        let reads: Vec<_> = parts.into_iter().map(|part| self.read_part(part, intervals, read_interval)).collect();
        let records = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_FILE_COUNT).try_concat().await?;
        let mut records = DatasetRecords { dataset: self.dataset.clone(), records };
        records.records.sort_by_key(|(file_number, records)| (*file_number, records.statistics.first_position));
        if records.memory_size() <= MAX_INLINE_MERGE_SIZE {
            return Ok(merge(&records));
        }
        self.access.run_job(move || Ok(merge(&records))).await.map_err(|_| crate::error::describe_panic())
    }

    /// Returns the files that overlap `interval`, or else the nearest one, whose version stands for the dataset's.
    fn find_parts(&self, interval: Interval) -> Vec<FilePart> {
        let Some(tree) = self.dataset.parts_by_contig.get(&self.contig) else { return Vec::new() };
        let parts: Vec<_> = tree.find_overlapping(interval).into_iter().copied().collect();
        if parts.is_empty() { tree.find_nearest(interval.start).copied().into_iter().collect() } else { parts }
    }

    async fn read_part(
        &self,
        part: FilePart,
        intervals: &[Interval],
        read_interval: Interval,
    ) -> Result<Vec<(u32, Records)>, TaskError> {
        let (file, contig) = (self.dataset.get_file(part.file_number), self.dataset.get_file_contig(part));
        if !contig.extent.overlaps(read_interval) {
            return self.confirm_version(part.file_number).await.map(|()| Vec::new());
        }
        let index = get_index(&self.access, &self.dataset, part.file_number).await?;
        // htslib 1.24 indexes an SVLEN span one base short.
        let query = Interval::new(read_interval.start.saturating_sub(1 + contig.left_margin), read_interval.end);
        let ranges = coalesce_ranges(index.query_ranges(contig.index_number, &[query]), MAX_GAP_SIZE);
        if ranges.is_empty() {
            return self.confirm_version(part.file_number).await.map(|()| Vec::new());
        }
        let spec = Arc::new(DecodeSpec {
            layout: file.layout.clone(),
            sample_count: file.sample_count,
            contig: contig.key.clone(),
            contig_name: contig.name.clone(),
            contig_number: contig.index_number,
            reference: self.dataset.reference.clone(),
            intervals: intervals.to_vec(),
            last_position: read_interval.end,
            pass_only: self.pass_only,
            measures_spans: false,
        });
        self.has_read_site.store(true, Ordering::Relaxed);
        let (decoder, requested_at) =
            (RangeDecoder { access: &self.access, object: &file.data, index: &index, spec: &spec }, Instant::now());
        let decodes = stream::iter(ranges).map(|range| decoder.decode_range(range));
        let records =
            decodes.buffer_unordered(MAX_CONCURRENT_RANGE_COUNT).map_ok(|records| (part.file_number, records));
        let records = records.try_collect().await.map_err(|error: FileError| error.into_task_error(&file.data.path))?;
        self.dataset.record_confirmation(part.file_number, requested_at);
        Ok(records)
    }

    /// Asks the site for the file's version, unless it confirmed the version within its `cache_ttl`.
    async fn confirm_version(&self, file_number: u32) -> Result<(), TaskError> {
        if !self.dataset.is_confirmed(file_number, Duration::from_millis(self.access.site.cache_ttl_ms)) {
            self.has_read_site.store(true, Ordering::Relaxed);
            let requested_at = Instant::now();
            self.access.reader.verify_object(&self.dataset.get_file(file_number).data, self.access.context).await?;
            self.dataset.record_confirmation(file_number, requested_at);
        }
        Ok(())
    }
}
