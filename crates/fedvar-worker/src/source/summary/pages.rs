//! Loads the pages of a plan, from the cache or from the site.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use fedvar_formats::summary::PageRead;
use fedvar_protocol::task::TaskError;
use futures::{StreamExt, TryStreamExt, stream};

use crate::cache::CacheKey;
use crate::error::{FileError, retry_corruption};
use crate::source::versions::{ObjectId, ObjectKind};
use crate::task::context::{MAX_CONCURRENT_FILE_COUNT, TaskContext};

/// Pages that are at most this many bytes apart are one request.
const MAX_GAP_SIZE: u64 = 32 << 10;
const MAX_REQUEST_SIZE: u64 = 2 << 20;

pub(super) struct PageLoader<'a> {
    pub context: &'a TaskContext,
    pub reads: &'a [PageRead],
    /// By source.
    pub file_numbers: &'a [u32],
    /// The pages that are read are put in the cache.
    pub is_cached: bool,
}

impl PageLoader<'_> {
    /// Returns the verified page of each read, once every summary's version is confirmed.
    pub async fn load_pages(&self, has_permit: bool) -> Result<Vec<Bytes>, TaskError> {
        let (context, dataset) = (self.context, &self.context.access.dataset);
        let (mut pages, mut missing_indexes, mut size) = (Vec::with_capacity(self.reads.len()), Vec::new(), 0);
        for (index, read) in self.reads.iter().enumerate() {
            let page = context.get_worker().cache.get_value::<Bytes>(dataset, self.create_cache_key(read));
            missing_indexes.extend(page.is_none().then_some(index));
            pages.push(page.as_deref().cloned().unwrap_or_default());
            size += read.range.end - read.range.start;
        }
        let mut is_read = vec![false; self.file_numbers.len()];
        if !missing_indexes.is_empty() {
            context.record_site_read();
            let _permit = if has_permit { None } else { Some(context.reserve_job(size).await) };
            let requests = stream::iter(self.group_reads(missing_indexes)).map(|indexes| self.read_pages(indexes));
            for (index, page) in requests.buffer_unordered(MAX_CONCURRENT_FILE_COUNT).try_concat().await? {
                (pages[index], is_read[self.reads[index].source_index]) = (page, true);
            }
        }
        let unread_sources = (0..is_read.len()).filter(|&source_index| !is_read[source_index]);
        context.confirm_versions(unread_sources.map(|index| self.identify_source(index)).collect::<Vec<_>>()).await?;
        Ok(pages)
    }

    fn identify_source(&self, source_index: usize) -> ObjectId {
        ObjectKind::Summary.identify(self.file_numbers[source_index])
    }

    fn create_cache_key(&self, read: &PageRead) -> CacheKey {
        CacheKey::SummaryPage { file_number: self.file_numbers[read.source_index], offset: read.range.start }
    }

    /// Groups the ascending `indexes` into runs of reads that one request can fetch.
    fn group_reads(&self, indexes: Vec<usize>) -> Vec<Vec<usize>> {
        let mut runs: Vec<Vec<usize>> = Vec::new();
        for index in indexes {
            let read = &self.reads[index];
            let is_continued = |run: &&mut Vec<usize>| {
                let (first_read, last_read) = (&self.reads[run[0]], &self.reads[run[run.len() - 1]]);
                last_read.source_index == read.source_index
                    && (last_read.range.end..=last_read.range.end + MAX_GAP_SIZE).contains(&read.range.start)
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
    async fn read_pages(&self, indexes: Vec<usize>) -> Result<Vec<(usize, Bytes)>, TaskError> {
        let (first_read, last_read) = (&self.reads[indexes[0]], &self.reads[indexes[indexes.len() - 1]]);
        let (access, id, start) =
            (&self.context.access, self.identify_source(first_read.source_index), first_read.range.start);
        let attempt = || async {
            let bytes = access.read_shared_range(id, start..last_read.range.end).await?;
            let extract_page = |&index: &usize| {
                let read = &self.reads[index];
                let page = &bytes[(read.range.start - start) as usize..(read.range.end - start) as usize];
                read.verify(page)?;
                // A copy holds neither the other pages nor the read's memory permit.
                Ok((index, Bytes::copy_from_slice(page)))
            };
            indexes.iter().map(extract_page).collect::<Result<Vec<_>, FileError>>()
        };
        let start_time = Instant::now();
        let outcome = retry_corruption(attempt).await;
        access.dataset.versions.record_outcome(id, start_time, &outcome);
        let pages = outcome.map_err(|error| error.into_task_error(&access.get_object(id).path))?;
        for (index, page) in pages.iter().filter(|_| self.is_cached) {
            let (key, class) = (self.create_cache_key(&self.reads[*index]), access.site.context.class);
            // The allocator rounds each size up to one of four classes for each power of two.
            let size = page.len() + page.len() / 8;
            access.site.worker.cache.insert_value(&access.dataset, key, class, Arc::new(page.clone()), size);
        }
        Ok(pages)
    }
}
