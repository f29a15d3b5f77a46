//! Keeps the manifest's record of this node's copies true, and removes the files that it does not list.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fedvar_ledger::LedgerResult;
use fedvar_ledger::manifest::{
    CopyReport, CopyState, ManifestCommand, Segment, SegmentId, SegmentKind, is_commit_window_closed,
};
use tokio::time::{sleep, timeout};

use super::Passes;
use super::extra_copies::is_extra_copy_unfinished;
use crate::segment::copy::LocalCopy;
use crate::segment::reader::is_lost;
use crate::store::Store;

const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// This node's copies stop counting while a listing of its directory fails or takes longer.
const FILE_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn run_inventory(store: Arc<Store>) {
    let mut passes = Passes::start(&store, "report the copies of segments").await;
    loop {
        passes.wait_for_next(store.take_inventory().await).await;
    }
}

pub async fn run_file_check(store: Arc<Store>) {
    let set_unreadable = |value| store.ledger.update_holder_status(|status| status.is_directory_unreadable = value);
    loop {
        sleep(FILE_CHECK_INTERVAL).await;
        let mut check = std::pin::pin!(store.local.check_file_sizes());
        let result = loop {
            match timeout(FILE_CHECK_TIMEOUT, &mut check).await {
                Ok(result) => break result,
                Err(_) => tracing::warn!("the listing of the segment files takes over {FILE_CHECK_TIMEOUT:?}"),
            }
            set_unreadable(true);
        };
        set_unreadable(result.inspect_err(|error| tracing::warn!(%error, "cannot list the segment files")).is_err());
    }
}

impl Store {
    async fn take_inventory(&self) -> LedgerResult<()> {
        let (address, incarnation) = (self.ledger.get_rpc_address().clone(), self.ledger.get_executor_id());
        if self.ledger.read_manifest().header.holders.get(&address) != Some(&incarnation) {
            self.wal.files.wait_for_progress_file().await;
            self.ledger
                .change_manifest(ManifestCommand::RegisterHolder { address: address.clone(), incarnation })
                .await?;
        }
        for lost_address in self.ledger.list_unrecorded_lost_members() {
            self.record_lost_holder(&lost_address).await?;
        }
        // A replica that is being rebuilt has an old manifest, which lacks segments.
        self.pass_barrier().await?;
        let (clock, segments, erased_sites) = {
            let manifest = self.ledger.read_manifest();
            (manifest.clock, manifest.segments.clone(), manifest.header.erased_sites.clone())
        };
        let mut reports: Vec<_> =
            segments.iter().filter_map(|(id, segment)| self.find_unreported_change(*id, segment)).collect();
        let (topology, mut has_unreported_erased_frames) =
            (self.ledger.get_topology(), self.wal.files.may_have_sites(&erased_sites));
        reports.retain(|report| {
            let segment = &segments[&report.segment];
            let is_deferred =
                !segment.copies.contains_key(&address) && is_extra_copy_unfinished(segment, report.state, &topology);
            has_unreported_erased_frames |=
                is_deferred && segment.revision > 0 && segment.summary.sites.intersects(&erased_sites);
            !is_deferred
        });
        let is_unlisted = |copy: &LocalCopy| {
            !segments.contains_key(&copy.id) && is_commit_window_closed(copy.get_last_write_time_ms(), &clock)
        };
        // This precedes the report of a rewrite, after which the erased bytes count as gone.
        let mut removal_result = Ok(());
        for copy in self.local.list_quarantined_copies() {
            if is_unlisted(&copy) || self.has_erased_frames(&copy) {
                self.local.discard_quarantined_copy(&copy).await;
            }
        }
        for id in self.local.list_segments_with_obsolete_files().await {
            if let Err(error) = self.local.remove_obsolete_files(id).await {
                reports.retain(|report| report.segment != id || !matches!(report.state, CopyState::Intact { .. }));
                has_unreported_erased_frames |=
                    segments.get(&id).is_some_and(|segment| segment.summary.sites.intersects(&erased_sites));
                removal_result = Err(error);
            }
        }
        let is_incomplete = |id: &SegmentId| {
            self.local.find_copy(*id).is_some_and(|copy| !copy.is_damaged() && !copy.list_lost_ranges().is_empty())
        };
        let incomplete_segments = segments.keys().copied().filter(is_incomplete).collect();
        if !reports.is_empty() {
            self.ledger.change_manifest(ManifestCommand::ReportCopies { address, incarnation, reports }).await?;
        }
        // No summary has the sites of a batch that failed. Its file, or the end of that, goes within about a minute.
        let mut copies = self.local.list_copies().into_values().chain(self.local.list_quarantined_copies());
        let has_uncommitted_batch = copies.any(|copy| {
            let has_tail = |segment: &Segment| segment.writer.is_none() && self.may_have_erased_tail(copy.id, segment);
            self.find_segment(copy.id).is_none_or(|segment| has_tail(&segment))
        });
        let has_format_1_log = self.ledger.has_format_1_log()?;
        let result_segments = segments.iter().filter(|(_, segment)| segment.kind != SegmentKind::Audit);
        let result_copies = result_segments.filter_map(|(id, _)| self.local.find_copy(*id));
        let result_byte_count = result_copies.map(|copy| copy.get_file_size()).sum();
        self.ledger.update_holder_status(|status| {
            status.result_byte_count = result_byte_count;
            status.has_format_1_log = has_format_1_log;
            status.has_reported_copies = true;
            status.checked_erased_sites = Some(match (has_unreported_erased_frames, has_uncommitted_batch) {
                (true, _) => Default::default(),
                (false, true) => status.checked_erased_sites.take().unwrap_or_default(),
                (false, false) => erased_sites,
            });
            status.incomplete_segments = incomplete_segments;
        });
        self.has_repairable_copy.store(self.has_repairable_copy(), Ordering::Relaxed);
        if !self.ledger.has_restored_copies()
            && !self.is_wal_degraded(&topology)
            && !self.has_restorable_copy()
            && !self.ledger.lacks_format_1_chunks().await?
        {
            self.ledger.report_restored_copies();
        }
        for (id, copy) in self.local.list_copies() {
            if is_unlisted(&copy) {
                self.local.replace_copy(id, None).await?;
            }
        }
        self.retain_uploaded_rows().await?;
        self.evict_extra_copies().await?;
        Ok(removal_result?)
    }

    /// Returns whether `quarantined` may have frames of an erased site, which a rewrite has left out since.
    fn has_erased_frames(&self, quarantined: &LocalCopy) -> bool {
        let revision = self.local.find_copy(quarantined.id).map(|copy| copy.get_revision());
        let manifest = self.ledger.read_manifest();
        manifest.segments.get(&quarantined.id).is_some_and(|segment| {
            let revision = revision.unwrap_or(segment.revision);
            segment.summary.sites.intersects(&manifest.header.erased_sites)
                && (quarantined.get_revision() + 1..=revision).contains(&segment.erasure_revision.unwrap_or(revision))
        })
    }

    fn find_unreported_change(&self, id: SegmentId, segment: &Segment) -> Option<CopyReport> {
        let (copy, reported_state) = (self.local.find_copy(id), segment.copies.get(self.ledger.get_rpc_address()));
        if let Some(copy) = copy.as_ref().filter(|copy| copy.get_last_write_time_ms() == 0)
            && reported_state == Some(&CopyState::Damaged)
        {
            copy.mark_damaged(&io::Error::other("it was reported as damaged before the restart"));
        }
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

    /// Returns whether this node lacks one of its copies, has the space for it, and reaches an intact one.
    ///
    /// The last two conditions keep damage that no node can repair from making all of its holders unready.
    fn has_repairable_copy(&self) -> bool {
        let (own_address, topology) = (self.ledger.get_rpc_address(), self.ledger.get_topology());
        topology.writable_members.contains(own_address)
            && self.list_segments().values().any(|segment| {
                matches!(segment.copies.get(own_address), Some(CopyState::Missing | CopyState::Damaged))
                    && segment.list_intact_holders().any(|address| topology.reporting_members.contains_key(address))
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
