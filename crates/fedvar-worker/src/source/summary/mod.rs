//! Answers an operation from the summaries of its files, whose blocks are cached as they are stored.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use fedvar_formats::FormatError;
use fedvar_formats::summary::{Summary, SummaryPlan, SummaryRead, SummarySource};
use fedvar_protocol::task::{Operation, TaskError, WorkClass};
use futures::{StreamExt, TryStreamExt, stream};

use crate::cache::CacheKey;
use crate::dataset::{FilePart, LoadedDataset};
use crate::error::{FileError, retry_corruption};
use crate::source::file::records::{ContigReader, MAX_CONCURRENT_FILE_COUNT, PartAnswer};
use crate::source::versions::ObjectKind;

/// Blocks that are at most this many bytes apart are one read.
const MAX_GAP_SIZE: u64 = 32 << 10;
const MAX_READ_SIZE: u64 = 2 << 20;
const MAX_UNQUEUED_FILE_COUNT: usize = 4;
const TYPICAL_BLOCK_SIZE: u64 = 16 << 10;

/// The summaries of the files that an operation overlaps.
struct SummarySet {
    dataset: Arc<LoadedDataset>,
    summaries: Vec<(FilePart, Arc<Summary>)>,
}

impl SummarySet {
    fn list_sources(&self) -> Vec<SummarySource<'_>> {
        let mut sources = Vec::with_capacity(self.summaries.len());
        for (part, summary) in &self.summaries {
            let contig = summary.find_contig(&self.dataset.get_file_contig(*part).name);
            let contig = contig.expect("registration found the contig in a head with this digest");
            sources.push(SummarySource { contig, numbering: self.dataset.get_numbering(part.file_number) });
        }
        sources
    }

    fn get_file_number(&self, read: &SummaryRead) -> u32 {
        self.summaries[read.source_index].0.file_number
    }

    fn create_cache_key(&self, read: &SummaryRead) -> CacheKey {
        CacheKey::SummaryBlock { file_number: self.get_file_number(read), offset: read.range.start }
    }

    fn describe_error(&self, error: FormatError) -> TaskError {
        let id = &self.dataset.definition.id;
        TaskError::InvalidData(format!("cannot use a summary of dataset {id}: {error}"))
    }
}

impl ContigReader {
    /// Returns `None` if one of the files has no summary, or the answer needs each sample's dosage.
    pub async fn answer_from_summaries(&self, operation: &Operation) -> Result<Option<PartAnswer>, TaskError> {
        let (contig, dataset) = (self.get_contig(), &self.access.dataset);
        let mut parts = match operation {
            Operation::Lookup(lookups) => {
                lookups.iter().flat_map(|lookup| contig.find_parts(self.compute_lookup_interval(lookup))).collect()
            }
            _ => contig.find_parts(self.compute_read_interval(operation)),
        };
        parts.sort_unstable();
        parts.dedup();
        if parts.iter().any(|part| dataset.get_file(part.file_number).summary.is_none()) {
            return Ok(None);
        }
        // An operation on many files first waits for a turn. That bounds its head loads and version
        // checks, and lets it find the blocks that earlier scans have cached meanwhile.
        let permit = match parts.len() > MAX_UNQUEUED_FILE_COUNT && !matches!(operation, Operation::Rows(_)) {
            true => Some(self.reserve_job(parts.len() as u64 * TYPICAL_BLOCK_SIZE).await),
            false => None,
        };
        // A summary is stale once its source has changed.
        let source_ids: Vec<_> = parts.iter().map(|part| ObjectKind::Data.identify(part.file_number)).collect();
        let (answer, ()) = tokio::try_join!(
            self.read_summaries(parts, operation, permit.is_some()),
            self.confirm_versions(source_ids)
        )?;
        Ok(answer)
    }

    async fn read_summaries(
        &self,
        parts: Vec<FilePart>,
        operation: &Operation,
        has_turn: bool,
    ) -> Result<Option<PartAnswer>, TaskError> {
        let load_head = |part: FilePart| async move {
            self.access.get_summary_head(part.file_number).await.map(|summary| (part, summary))
        };
        let summaries = stream::iter(parts).map(load_head).buffered(MAX_CONCURRENT_FILE_COUNT).try_collect().await?;
        let set = SummarySet { dataset: self.access.dataset.clone(), summaries };
        let plan = SummaryPlan::new(&set.list_sources(), operation);
        let get_block = |read| self.get_worker().cache.get_value::<Bytes>(&set.dataset, set.create_cache_key(read));
        let mut blocks: Vec<_> = plan.reads.iter().map(|read| get_block(read).as_deref().cloned()).collect();
        let missing_indexes: Vec<_> = (0..blocks.len()).filter(|&index| blocks[index].is_none()).collect();
        let size = plan.reads.iter().map(|read| read.range.end - read.range.start).sum();
        let mut is_read = vec![false; set.summaries.len()];
        let mut _permit = None;
        if !missing_indexes.is_empty() {
            self.record_site_read();
            if !has_turn {
                _permit = Some(self.reserve_job(size).await);
            }
            // A scan of rows would evict the totals that other scans use.
            let is_row_scan =
                self.access.site.context.class == WorkClass::Scan && matches!(operation, Operation::Rows(_));
            let is_cached = self.caches_windows() && !is_row_scan;
            let runs = stream::iter(group_reads(&plan.reads, missing_indexes));
            let runs = runs.map(|indexes| self.read_blocks(&set, &plan, indexes, is_cached));
            for (index, block) in runs.buffer_unordered(MAX_CONCURRENT_FILE_COUNT).try_concat().await? {
                (blocks[index], is_read[plan.reads[index].source_index]) = (Some(block), true);
            }
        }
        let unread_sources = set.summaries.iter().zip(is_read).filter(|(_, is_read)| !is_read);
        let unread_ids: Vec<_> =
            unread_sources.map(|((part, _), _)| ObjectKind::Summary.identify(part.file_number)).collect();
        self.confirm_versions(unread_ids).await?;
        let (operation, pass_only) = (operation.clone(), self.pass_only);
        let answer_operation = move || {
            let blocks: Vec<_> = blocks.into_iter().flatten().collect();
            plan.answer(&set.list_sources(), &operation, pass_only, &blocks).map_err(|error| set.describe_error(error))
        };
        let answer = self.run_merge(size as usize, answer_operation).await??;
        Ok(answer.map(|value| PartAnswer { value, max_left_shift: 0 }))
    }

    /// Fetches the reads at `indexes` of `plan` with one request.
    async fn read_blocks(
        &self,
        set: &SummarySet,
        plan: &SummaryPlan,
        indexes: Vec<usize>,
        is_cached: bool,
    ) -> Result<Vec<(usize, Bytes)>, TaskError> {
        let (first_read, last_read) = (&plan.reads[indexes[0]], &plan.reads[indexes[indexes.len() - 1]]);
        let (id, start) = (ObjectKind::Summary.identify(set.get_file_number(first_read)), first_read.range.start);
        let attempt = || async {
            let bytes = self.access.read_shared_range(id, start..last_read.range.end).await?;
            let extract_block = |&index: &usize| {
                let read = &plan.reads[index];
                let block = &bytes[(read.range.start - start) as usize..(read.range.end - start) as usize];
                read.verify(block)?;
                // A copy holds neither the other blocks nor the read's memory permit.
                Ok((index, Bytes::copy_from_slice(block)))
            };
            indexes.iter().map(extract_block).collect::<Result<Vec<_>, FileError>>()
        };
        let start_time = Instant::now();
        let outcome = retry_corruption(attempt).await;
        set.dataset.versions.record_outcome(id, start_time, &outcome);
        let blocks = outcome.map_err(|error| error.into_task_error(&self.access.get_object(id).path))?;
        for (index, block) in blocks.iter().filter(|_| is_cached) {
            let (key, class) = (set.create_cache_key(&plan.reads[*index]), self.access.site.context.class);
            // The allocator rounds each size up to one of four classes for each power of two.
            let size = block.len() + block.len() / 8;
            self.get_worker().cache.insert_value(&set.dataset, key, class, Arc::new(block.clone()), size);
        }
        Ok(blocks)
    }
}

/// Groups the ascending `indexes` into runs of `reads` that one request can fetch.
fn group_reads(reads: &[SummaryRead], indexes: Vec<usize>) -> Vec<Vec<usize>> {
    let mut runs: Vec<Vec<usize>> = Vec::new();
    for index in indexes {
        let read = &reads[index];
        let is_continued = |run: &&mut Vec<usize>| {
            let (first_read, last_read) = (&reads[run[0]], &reads[run[run.len() - 1]]);
            last_read.source_index == read.source_index
                && read.range.start <= last_read.range.end + MAX_GAP_SIZE
                && read.range.end <= first_read.range.start + MAX_READ_SIZE
        };
        match runs.last_mut().filter(is_continued) {
            Some(run) => run.push(index),
            None => runs.push(vec![index]),
        }
    }
    runs
}
