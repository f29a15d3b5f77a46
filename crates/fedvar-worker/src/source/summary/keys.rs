//! Resident keys: the Keys pages of a dataset's summary, which answer most lookups without a read.
//!
//! Each reader of the site loads the pages of its own runs. They are used, expire and are purged like any other
//! cached page, and a lookup whose pages are not in memory reads blocks.

use std::sync::Arc;

use bytes::Bytes;
use fedvar_formats::summary::{Page, PageRead, PagedContig, PagedSummary, Section, search_keys};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::placement::{compute_run_key, rank_reader};
use fedvar_protocol::task::{Lookup, LookupResult, TaskError};
use futures::{StreamExt, TryStreamExt, stream};

use super::pages::PageReader;
use crate::cache::CacheKey;
use crate::source::versions::DatasetAccess;
use crate::task::context::TaskContext;

const MAX_CONCURRENT_REQUEST_COUNT: usize = 4;

/// Returns the length of each run of `lookups`, and its result if the resident keys decide it. The caller confirms
/// the summary's version.
pub(super) fn look_up_in_keys(
    context: &TaskContext,
    summary: &PagedSummary,
    lookups: &[Lookup],
) -> Vec<(usize, Option<LookupResult>)> {
    let Some(contig) = summary.contigs.get(&context.get_contig().key).filter(|_| context.options.check_keys().is_ok())
    else {
        return vec![(lookups.len(), None)];
    };
    let get_page = |page: &Page| {
        let key = CacheKey::KeysPage { offset: page.location.range.start };
        context.get_worker().cache.get_value::<Bytes>(&context.access.dataset, key)
    };
    let mut runs = Vec::new();
    search_keys(&contig.index, &context.create_evaluator(), lookups, get_page, |length, result| {
        runs.push((length, result))
    });
    runs
}

/// Decides which runs of a site's datasets belong to this worker.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct RunAssignment {
    pub worker: WorkerId,
    pub readers: Vec<WorkerId>,
    pub run_size_kib: u64,
}

impl RunAssignment {
    /// Returns the Keys pages of a contig, each with whether it overlaps a run of this worker.
    fn list_pages(&self, dataset: &Dataset, key: &ContigKey, contig: &PagedContig) -> Vec<(PageRead, bool)> {
        let Some(layout) = dataset.contigs.get(key) else { return Vec::new() };
        let (run_shift, mut pages) = (layout.compute_run_shift(self.run_size_kib), Vec::new());
        let is_own_run = |run_index| {
            let run_key = compute_run_key(dataset.version, key, run_index);
            self.readers.iter().max_by_key(|&&reader| rank_reader(run_key, reader)) == Some(&self.worker)
        };
        for page in contig.index.iter_pages(Section::Keys, 0) {
            let [first_run, last_run] =
                [page.interval.start, page.interval.end].map(|position| layout.get_piece_index(position, run_shift));
            pages.push((PageRead::new(0, page.location), (first_run..=last_run).any(is_own_run)));
        }
        pages
    }
}

/// Loads the missing pages of this worker's runs, as far as they fit in the cache, and removes those of other runs.
pub(crate) async fn load_keys(access: &DatasetAccess, assignment: &RunAssignment) -> Result<(), TaskError> {
    let (cache, dataset, mut reads) = (&access.site.worker.cache, &access.dataset, Vec::new());
    let summary = access.get_summary_head(0).await?;
    for (contig_key, contig) in &summary.contigs {
        for (read, is_own) in assignment.list_pages(&dataset.definition, contig_key, contig) {
            let key = CacheKey::KeysPage { offset: read.range.start };
            if !is_own {
                cache.remove_keys_page(dataset, key);
            } else if cache.get_value::<Bytes>(dataset, key).is_none() {
                reads.push(read);
            }
        }
        tokio::task::yield_now().await;
    }
    let reader = PageReader { access, reads: &reads, file_numbers: &[0] };
    let requests = reader.group_reads((0..reads.len()).collect()).into_iter().take_while(|_| cache.admits_keys());
    let mut responses = stream::iter(requests)
        .map(|indexes| reader.read_pages(indexes))
        .buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT)
        .boxed();
    while let Some(pages) = responses.try_next().await? {
        for (index, page) in pages {
            let (key, size) = (CacheKey::KeysPage { offset: reads[index].range.start }, page.len());
            cache.insert_value(dataset, key, access.site.context.class, Arc::new(page), size);
        }
    }
    Ok(())
}
