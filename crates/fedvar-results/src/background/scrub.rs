//! Looks for damage in this node's copies, and for lost frames that have become readable.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::SegmentId;
use tokio::time::{Instant, sleep, sleep_until};

use crate::segment::frame::Span;
use crate::store::Store;

/// A scrub reads 8 MiB/s, and therefore 350 GB in 12 hours.
const SCRUB_PAGE_SIZE: u32 = 1 << 20;
const SCRUB_PAGE_INTERVAL: Duration = Duration::from_millis(125);
const MIN_SCRUB_PERIOD: Duration = Duration::from_secs(20);
/// The interval between two searches for the lost frames of a segment doubles between these bounds.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(3_600);

/// Reads every copy in turn, the newest first. A read marks a damaged copy, which the other loops then repair.
pub async fn run_scrub(store: Arc<Store>) {
    loop {
        store.ledger.wait_until_ready().await;
        let (end_time, mut segments) = (Instant::now() + MIN_SCRUB_PERIOD, Vec::from_iter(store.list_segments()));
        segments.sort_by_key(|(_, segment)| std::cmp::Reverse(segment.last_time_ms));
        for (id, segment) in segments {
            let Some(copy) = store.local.find_copy(id) else { continue };
            store.local.check_erased_ranges(&copy).await;
            let mut offset = 0;
            while offset < segment.length
                && let Ok(spans) = store.local.read_spans(id, offset..segment.length, SCRUB_PAGE_SIZE).await
            {
                let size = match spans.iter().map(Span::get_size).sum() {
                    0 => store
                        .local
                        .measure_damage(id, offset..segment.length, segment.length)
                        .await
                        .ok()
                        .flatten()
                        .unwrap_or(segment.length),
                    size => size,
                };
                offset += size;
                sleep(SCRUB_PAGE_INTERVAL * size.min(SCRUB_PAGE_SIZE) / SCRUB_PAGE_SIZE).await;
            }
        }
        sleep_until(end_time).await;
    }
}

/// Marks a copy as damaged if a quarantined file or another holder has one of its lost frames.
pub async fn run_lost_frame_search(store: Arc<Store>) {
    for copy in store.local.list_copies().values() {
        store.local.check_erased_ranges(copy).await;
    }
    // The time of the last search and the interval until the next.
    let mut searches = BTreeMap::<SegmentId, (Instant, Duration)>::new();
    loop {
        store.ledger.wait_until_ready().await;
        let mut copies = store.local.list_copies();
        copies.retain(|_, copy| !copy.list_lost_ranges().is_empty());
        searches.retain(|id, _| copies.contains_key(id));
        for (id, copy) in copies {
            let (last_time, interval) = searches.entry(id).or_insert((Instant::now(), Duration::ZERO));
            if last_time.elapsed() < *interval {
                continue;
            }
            (*last_time, *interval) = (Instant::now(), (2 * *interval).clamp(MIN_SEARCH_INTERVAL, MAX_SEARCH_INTERVAL));
            for offsets in copy.list_lost_ranges() {
                if !copy.is_damaged() && store.has_readable_frame(id, offsets).await {
                    copy.mark_damaged(&io::Error::other("it lacks a frame that has become readable"));
                }
            }
        }
        sleep(MIN_SEARCH_INTERVAL).await;
    }
}

impl Store {
    async fn has_readable_frame(&self, id: SegmentId, offsets: Range<u32>) -> bool {
        let Some(segment) = self.find_segment(id) else { return false };
        let mut damage_size = self.local.measure_quarantined_damage(id, offsets.clone(), segment.length).await;
        for address in self.list_sources(id).unwrap_or_default() {
            if let Ok(Some(size)) = self.measure_holder_damage(&address, id, offsets.clone()).await {
                damage_size = damage_size.min(size);
            }
        }
        damage_size < offsets.len() as u32
    }
}
