//! Keeps the manifest's record of this node's copies true, and removes the files that it does not list.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fedvar_ledger::LedgerResult;
use fedvar_ledger::manifest::{CopyReport, CopyState, ManifestCommand, Segment, SegmentId, is_commit_window_closed};
use tokio::time::{Instant, sleep, sleep_until};

use super::Passes;
use crate::segment::frame::Span;
use crate::segment::reader::is_lost;
use crate::store::Store;

const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A scrub reads 8 MiB/s, and therefore 350 GB in 12 hours.
const SCRUB_PAGE_SIZE: u32 = 1 << 20;
const SCRUB_PAGE_INTERVAL: Duration = Duration::from_millis(125);
const MIN_SCRUB_PERIOD: Duration = Duration::from_secs(20);

pub async fn run_inventory(store: Arc<Store>) {
    let (mut passes, mut check_time) = (Passes::start(&store, "report the copies of segments").await, Instant::now());
    loop {
        let mut result = store.take_inventory().await;
        if check_time.elapsed() >= FILE_CHECK_INTERVAL {
            (result, check_time) =
                (result.and(store.local.check_file_sizes().await.map_err(Into::into)), Instant::now());
        }
        store.update_metrics();
        passes.wait_for_next(result).await;
    }
}

/// Reads every copy in turn, the newest first. A read marks a damaged copy, which the other loops then repair.
pub async fn run_scrub(store: Arc<Store>) {
    loop {
        store.ledger.wait_until_ready().await;
        let (end_time, mut segments) = (Instant::now() + MIN_SCRUB_PERIOD, Vec::from_iter(store.list_segments()));
        segments.sort_by_key(|(_, segment)| std::cmp::Reverse(segment.last_time_ms));
        for (id, segment) in segments {
            let mut offset = 0;
            while offset < segment.length
                && let Ok(spans) = store.local.read_spans(id, offset..segment.length, SCRUB_PAGE_SIZE).await
            {
                let size = match spans.iter().map(Span::get_size).sum() {
                    0 => store
                        .local
                        .measure_damage(id, offset..segment.length)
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

impl Store {
    async fn take_inventory(&self) -> LedgerResult<()> {
        let (address, incarnation) = (self.ledger.get_rpc_address().clone(), self.ledger.get_executor_id());
        if self.ledger.read_manifest().header.holders.get(&address) != Some(&incarnation) {
            self.ledger
                .change_manifest(ManifestCommand::RegisterHolder { address: address.clone(), incarnation })
                .await?;
        }
        // A replica that is being rebuilt has an old manifest, which lacks segments.
        self.pass_barrier().await?;
        let (clock, segments) = {
            let manifest = self.ledger.read_manifest();
            (manifest.clock, manifest.segments.clone())
        };
        let reports: Vec<_> =
            segments.iter().filter_map(|(id, segment)| self.find_unreported_change(*id, segment)).collect();
        if !reports.is_empty() {
            self.ledger.change_manifest(ManifestCommand::ReportCopies { address, incarnation, reports }).await?;
        } else if !self.ledger.has_restored_copies() && !self.has_restorable_copy() {
            self.ledger.report_restored_copies();
        }
        for (id, copy) in self.local.list_copies() {
            if !segments.contains_key(&id) && is_commit_window_closed(copy.get_last_write_time_ms(), &clock) {
                self.local.replace_copy(id, None).await?;
            }
        }
        self.retain_uploaded_rows().await
    }

    fn find_unreported_change(&self, id: SegmentId, segment: &Segment) -> Option<CopyReport> {
        let (copy, reported_state) = (self.local.find_copy(id), segment.copies.get(self.ledger.get_rpc_address()));
        let state = copy.as_ref().map_or(CopyState::Missing, |copy| copy.get_state(segment.length));
        let file_size = copy.map_or(0, |copy| copy.get_file_size());
        (state != reported_state.copied().unwrap_or(CopyState::Missing)).then_some(CopyReport {
            segment: id,
            state,
            file_size,
        })
    }

    /// Returns whether this node lacks one of its copies, of which some member has at least a part.
    fn has_restorable_copy(&self) -> bool {
        let (own_address, topology) = (self.ledger.get_rpc_address(), self.ledger.get_topology());
        self.list_segments().values().any(|segment| {
            matches!(segment.copies.get(own_address), Some(CopyState::Missing | CopyState::Damaged))
                && !is_lost(segment, &topology)
        })
    }

    /// Keeps the rows of a query that runs for longer than the retention period.
    async fn retain_uploaded_rows(&self) -> LedgerResult<()> {
        let mut uploads = Vec::new();
        self.uploads.lock().retain(|upload| upload.upgrade().map(|upload| uploads.push(upload)).is_some());
        let mut ids = BTreeSet::new();
        for upload in uploads.iter().filter(|upload| !upload.is_referenced.load(Ordering::Relaxed)) {
            ids.extend(upload.locations.lock().iter().map(|location| location.segment));
        }
        let min_time_ms =
            self.ledger.get_clock().time_ms.saturating_sub(self.ledger.get_settings().retention_s.saturating_mul(250));
        ids.retain(|id| self.find_segment(*id).is_some_and(|segment| segment.last_time_ms < min_time_ms));
        if !ids.is_empty() {
            self.ledger.change_manifest(ManifestCommand::RetainSegments(ids.into_iter().collect())).await?;
        }
        Ok(())
    }
}
