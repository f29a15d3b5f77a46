//! Loads the pages of a plan, from resident data, the cache or the site.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use bytes::Bytes;
use fedvar_evaluate::{LongInterval, SliceTotals, TotalsKey};
use fedvar_formats::summary::{PageRead, find_long_intervals};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::catalog::Residency;
use fedvar_protocol::task::TaskError;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::read_ahead::add_neighbors;
use crate::cache::CacheKey;
use crate::error::{FileError, retry_corruption};
use crate::resident::PackedBlock;
use crate::source::versions::{DatasetAccess, ObjectId, ObjectKind};
use crate::task::context::{MAX_CONCURRENT_FILE_COUNT, TaskContext};

/// Pages that are at most this many bytes apart are one request.
const MAX_GAP_SIZE: u64 = 32 << 10;
/// A request of up to this size can have larger gaps, such as that between the two edges of a count.
const SMALL_REQUEST_SIZE: u64 = 64 << 10;
const MAX_REQUEST_SIZE: u64 = 2 << 20;

#[derive(Clone)]
pub(super) enum LoadedPage {
    Plain(Bytes),
    Resident(PackedBlock),
}

impl LoadedPage {
    /// Call it on the thread that evaluates the page.
    pub fn into_content(self, context: &TaskContext) -> Bytes {
        match self {
            Self::Plain(content) => content,
            Self::Resident(block) => block.unpack(context.people.strata.person_counts().len()),
        }
    }
}

/// Returns the verified page of each read of `reader`, once every summary's version is confirmed.
///
/// The pages that are read are put in the cache if `is_cached` is set.
pub(super) async fn load_pages(
    context: &TaskContext,
    reader: &PageReader<'_>,
    has_permit: bool,
    is_cached: bool,
) -> Result<Vec<LoadedPage>, TaskError> {
    let (cache, dataset, reads) = (&context.get_worker().cache, &context.access.dataset, reader.reads);
    let create_cache_key = |read: &PageRead| CacheKey::SummaryPage {
        file_number: reader.file_numbers[read.source_index],
        offset: read.range.start,
    };
    let (mut pages, mut missing_indexes, mut size) =
        (vec![LoadedPage::Plain(Bytes::new()); reads.len()], Vec::new(), 0);
    let has_resident_counts = context.access.site.site.resident == Residency::Counts;
    for (index, read) in reads.iter().enumerate() {
        let page_size = read.range.end - read.range.start;
        if let Some(interval) = read.counts_interval.filter(|_| has_resident_counts)
            && let Some(block) = dataset.resident.read_pages().find_packed_block(context.contig_number, interval)
        {
            context.get_worker().metrics.resident_page_hits.inc();
            pages[index] = LoadedPage::Resident(block);
        } else if let Some(page) = cache.get_value::<Bytes>(dataset, create_cache_key(read)) {
            pages[index] = LoadedPage::Plain(Bytes::clone(&page));
        } else {
            missing_indexes.push(index);
        }
        size += page_size;
    }
    let mut is_read = vec![false; reader.file_numbers.len()];
    // A page of a dataset's summary can be equal in another version, so its read does not confirm the cached ones.
    let needs_confirmation = dataset.has_dataset_summary() && missing_indexes.len() < reads.len();
    if !missing_indexes.is_empty() {
        context.record_site_read();
        if dataset.has_dataset_summary() && is_cached {
            // The cache keeps only the pages of a confirmed version.
            drop(context.access.confirm_version(ObjectKind::Summary.identify(0), &AtomicU64::new(0)));
        }
        let _permit = if has_permit { None } else { Some(context.reserve_job(size).await) };
        let read_size = missing_indexes.iter().map(|&index| reads[index].range.end - reads[index].range.start).sum();
        let extended_reads = if is_cached { add_neighbors(context, reads, &missing_indexes) } else { None };
        let reader = &PageReader { reads: extended_reads.as_deref().unwrap_or(reads), ..*reader };
        let indexes = extended_reads.as_ref().map_or(missing_indexes, |reads| (0..reads.len()).collect());
        let requests = reader.group_reads(indexes).into_iter().map(|indexes| reader.read_pages(indexes));
        let responses = match requests.len() {
            // It allocates less, but polls every request whenever one wakes.
            ..=2 => try_join_all(requests).await?,
            _ => stream::iter(requests).buffer_unordered(MAX_CONCURRENT_FILE_COUNT).try_collect().await?,
        };
        for (index, page) in responses.into_iter().flatten() {
            let read = &reader.reads[index];
            if is_cached {
                let (key, class) = (create_cache_key(read), context.access.site.context.class);
                cache.insert_page(dataset, key, class, page.clone(), read_size);
            }
            let own_index =
                if extended_reads.is_some() { reads.iter().position(|own| own == read) } else { Some(index) };
            if let Some(index) = own_index {
                (pages[index], is_read[read.source_index]) = (LoadedPage::Plain(page), true);
            }
        }
    }
    let unread_sources = (0..is_read.len()).filter(|&source_index| needs_confirmation || !is_read[source_index]);
    context.confirm_versions(unread_sources.map(|index| reader.identify_source(index)).collect::<Vec<_>>()).await?;
    Ok(pages)
}

/// Returns the long intervals of the dataset's summary that overlap the sorted, disjoint `intervals` of `contig`.
pub(crate) async fn load_long_intervals(
    context: &TaskContext,
    contig: &ContigKey,
    intervals: Vec<Interval>,
) -> Result<Vec<LongInterval>, TaskError> {
    let access = &context.access;
    let Some(location) = access.get_summary_head(0).await?.long_intervals.get(contig).cloned() else {
        return Ok(Vec::new());
    };
    let reader = PageReader { access, reads: &[PageRead::new(0, location)], file_numbers: &[0] };
    let page = load_pages(context, &reader, false, context.may_cache()).await?.swap_remove(0).into_content(context);
    let entries = context.run_computation(page.len(), move |_| find_long_intervals(&page, &intervals)).await?;
    entries.map_err(|error| FileError::from(error).into_task_error(&access.dataset.get_summary(0).object.path))
}

/// Returns the totals of the Calls page at `range` of the dataset's summary, if an earlier query has cached that page.
pub(super) fn find_slice_totals(
    context: &TaskContext,
    range: &Range<u64>,
    totals: TotalsKey,
) -> Option<Arc<SliceTotals>> {
    let (cache, dataset, offset) = (&context.get_worker().cache, &context.access.dataset, range.start);
    let page = cache.get_value::<Bytes>(dataset, CacheKey::SummaryPage { file_number: 0, offset })?;
    let key = CacheKey::SliceTotals { offset, totals };
    cache.get_value(dataset, key).or_else(|| {
        let size = SliceTotals::compute_max_size(page.len(), context.people.strata.number_count());
        let totals = Arc::new(SliceTotals::default());
        cache.insert_value(dataset, key, context.access.site.context.class, totals.clone(), size);
        Some(totals)
    })
}

pub(crate) struct PageReader<'a> {
    pub access: &'a DatasetAccess,
    pub reads: &'a [PageRead],
    /// By source.
    pub file_numbers: &'a [u32],
}

impl PageReader<'_> {
    fn identify_source(&self, source_index: usize) -> ObjectId {
        ObjectKind::Summary.identify(self.file_numbers[source_index])
    }

    /// Groups the ascending `indexes` into runs of reads that one request can fetch.
    pub fn group_reads(&self, indexes: Vec<usize>) -> Vec<Vec<usize>> {
        let mut runs: Vec<Vec<usize>> = Vec::new();
        for index in indexes {
            let read = &self.reads[index];
            let is_continued = |run: &&mut Vec<usize>| {
                let (first_read, last_read) = (&self.reads[run[0]], &self.reads[run[run.len() - 1]]);
                last_read.source_index == read.source_index
                    && last_read.range.end <= read.range.start
                    && (read.range.start <= last_read.range.end + MAX_GAP_SIZE
                        || read.range.end <= first_read.range.start + SMALL_REQUEST_SIZE)
                    && read.range.end <= first_read.range.start + MAX_REQUEST_SIZE
            };
            match runs.last_mut().filter(is_continued) {
                Some(run) => run.push(index),
                None => runs.push(vec![index]),
            }
        }
        runs
    }

    /// Fetches the reads at `indexes` with one request.
    pub async fn read_pages(&self, indexes: Vec<usize>) -> Result<Vec<(usize, Bytes)>, TaskError> {
        let (first_read, last_read) = (&self.reads[indexes[0]], &self.reads[indexes[indexes.len() - 1]]);
        let (access, id, start) = (self.access, self.identify_source(first_read.source_index), first_read.range.start);
        let attempt = || async {
            let bytes = access.read_shared_range(id, start..last_read.range.end).await?;
            let extract_page = |&index: &usize| {
                let read = &self.reads[index];
                let page = &bytes[(read.range.start - start) as usize..(read.range.end - start) as usize];
                match read.verify(page) {
                    // A copy holds neither the other pages nor the read's memory permit.
                    Ok(()) => Some(Ok((index, Bytes::copy_from_slice(page)))),
                    Err(error) => (!read.is_optional).then(|| Err(error.into())),
                }
            };
            indexes.iter().filter_map(extract_page).collect::<Result<Vec<_>, FileError>>()
        };
        let start_time = Instant::now();
        let outcome = retry_corruption(attempt).await;
        if outcome.is_err() || !access.dataset.has_dataset_summary() {
            access.dataset.versions.record_outcome(id, start_time, &outcome);
        }
        outcome.map_err(|error| error.into_task_error(&access.get_object(id).path))
    }
}
