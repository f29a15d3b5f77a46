//! Adds the neighbors of a missing page to its request, where a few kilobytes cover many genes.
//!
//! A request costs more than 64 KiB of its body, so the cache of a busy exome fills with far fewer of them
//! (journal/read-ahead.md).

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use fedvar_formats::summary::{PageRead, PagedSummary};
use fedvar_protocol::placement::RANGE_SHIFT;

use crate::cache::CacheKey;
use crate::task::context::TaskContext;

const MAX_WINDOW_SIZE: u64 = 64 << 10;
/// A shorter window has too few other regions, and a longer one reaches into the runs of other readers.
const WINDOW_SHIFTS: RangeInclusive<u32> = 19..=RANGE_SHIFT;
/// A dataset that is seldom queried sends only the pages that a query needs.
const MIN_MISS_COUNT: u64 = 16;
/// A load of more pages has few requests for its bytes already.
const MAX_READ_COUNT: usize = 6;

/// Returns the `reads` at `missing_indexes` and their uncached neighbors in ascending order, or `None` without any.
pub(super) fn add_neighbors(
    context: &TaskContext,
    reads: &[PageRead],
    missing_indexes: &[usize],
) -> Option<Vec<PageRead>> {
    let (worker, dataset, site) = (context.get_worker(), &context.access.dataset, &context.access.site);
    let is_suitable = worker.tuning.reads_ahead
        && dataset.has_dataset_summary()
        && reads.len() <= MAX_READ_COUNT
        && site.site.max_bytes_per_second.or(site.site.max_bytes_per_day).is_none()
        && dataset.page_miss_count.fetch_add(1, Ordering::Relaxed) >= MIN_MISS_COUNT
        && worker.cache.has_capacity_for_pages(site.context.class);
    is_suitable.then_some(())?;
    let summary = worker.cache.get_value::<PagedSummary>(dataset, CacheKey::SummaryHead { file_number: 0 })?;
    let index = &summary.contigs.get(&context.get_contig().key)?.index;
    let mut neighbors = Vec::<PageRead>::new();
    for read in missing_indexes.iter().map(|&index| &reads[index]) {
        if neighbors.last().is_none_or(|last| last.range.start < read.range.start) {
            neighbors.extend(read.list_neighbors(index, WINDOW_SHIFTS, MAX_WINDOW_SIZE));
        }
    }
    neighbors.retain(|PageRead { range, .. }| {
        let key = CacheKey::SummaryPage { file_number: 0, offset: range.start };
        reads.iter().all(|read| read.range != *range) && !worker.cache.contains_entry(dataset, key)
    });
    (!neighbors.is_empty()).then_some(())?;
    neighbors.extend(missing_indexes.iter().map(|&index| reads[index].clone()));
    neighbors.sort_unstable_by_key(|read| read.range.start);
    neighbors.dedup();
    Some(neighbors)
}
