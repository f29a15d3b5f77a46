//! How well the segments are replicated.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fedvar_ledger::LedgerResult;
use fedvar_ledger::manifest::{BitSet, CopyState, Segment, SegmentId, SegmentKind, Topology};
use tokio::time::sleep;

use super::PASS_INTERVAL;
use crate::segment::reader::is_lost;
use crate::store::{ResultStore, Store};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreStatus {
    pub query_count: u64,
    /// The size of one copy of everything that counts against the quota.
    pub byte_count: u64,
    pub quota_byte_count: u64,
    pub audit_byte_count: u64,
    pub segment_count: u64,
    /// Segments that have a copy, but no intact, reachable one on a majority of the voters.
    /// It is at least 1 while the manifest cannot show that another disk may be replaced.
    pub under_replicated_count: u64,
    /// Segments of which some or all frames have no copy.
    pub lost_count: u64,
    /// Segments of which some copy still holds frames that are to be removed.
    pub pending_rewrite_count: u64,
    /// The erased sites of which some coordinator may still have results in its segments or its write-ahead log.
    pub erasing_sites: BitSet,
    pub is_importing: bool,
}

/// Returns whether `segment` is under-replicated, and whether any of its frames is lost.
fn assess_segment(id: SegmentId, segment: &Segment, topology: &Topology) -> (bool, bool) {
    if is_lost(segment, topology) {
        return (false, true);
    }
    let holders = segment.list_intact_holders().filter(|address| topology.reporting_members.contains_key(*address));
    let (incomplete, complete): (Vec<_>, Vec<_>) =
        holders.partition(|address| topology.reporting_members[*address].incomplete_segments.contains(&id));
    let has_lost_frames = complete.is_empty() && !incomplete.is_empty();
    (!topology.is_quorum(if has_lost_frames { incomplete } else { complete }), has_lost_frames)
}

/// Returns whether a voter may have an unreported extra copy of `segment` with frames of `erased_sites`.
fn may_have_unlisted_erased_frames(segment: &Segment, erased_sites: &BitSet, topology: &Topology) -> bool {
    let has_checked = |address: &String| {
        let status = topology.reporting_members.get(address);
        status.is_some_and(|status| status.checked_erased_sites.as_ref().is_none_or(|sites| sites == erased_sites))
    };
    segment.revision > 0
        && segment.summary.sites.intersects(erased_sites)
        && !topology.voters.iter().all(|address| segment.copies.contains_key(address) || has_checked(address))
}

/// Returns whether a member has a copy of `segment` from before `revision`.
fn has_copy_before(revision: u32, segment: &Segment, topology: &Topology) -> bool {
    segment.copies.iter().filter(|(address, _)| topology.members.contains(*address)).any(|(_, state)| match state {
        CopyState::Intact { revision: copy_revision } => *copy_revision < revision,
        CopyState::Damaged => revision > 0,
        CopyState::Missing => false,
    })
}

/// Needs neither a quorum nor the disk, so that the gauges show the loss of either.
pub async fn run_metrics(store: Arc<Store>) {
    loop {
        store.update_metrics();
        sleep(PASS_INTERVAL).await;
    }
}

impl Store {
    fn get_status(&self) -> StoreStatus {
        let (topology, segments) = (self.ledger.get_topology(), self.list_segments());
        let mut status = StoreStatus {
            quota_byte_count: self.ledger.compute_quota_byte_count(),
            segment_count: segments.len() as u64,
            is_importing: self.ledger.has_format_1_queries(),
            ..Default::default()
        };
        status.query_count = self.ledger.read_manifest().count_queries();
        status.byte_count = self.ledger.read_manifest().byte_count;
        let erased_sites = self.ledger.read_manifest().header.erased_sites.clone();
        let mut unerased_sites = BitSet::default();
        for (id, segment) in &segments {
            status.audit_byte_count += if segment.kind == SegmentKind::Audit { segment.byte_count } else { 0 };
            let (is_under_replicated, has_lost_frames) = assess_segment(*id, segment, &topology);
            status.under_replicated_count += u64::from(is_under_replicated);
            status.lost_count += u64::from(has_lost_frames);
            let has_unlisted_copy = may_have_unlisted_erased_frames(segment, &erased_sites, &topology);
            status.pending_rewrite_count +=
                u64::from(has_unlisted_copy || has_copy_before(segment.revision, segment, &topology));
            // A later release raises the revision too, but does not reopen the erasure.
            let erasure_revision = segment.erasure_revision.unwrap_or(segment.revision);
            if has_unlisted_copy || has_copy_before(erasure_revision, segment, &topology) {
                unerased_sites.insert_all(&segment.summary.sites);
            }
        }
        let has_format_1_log = topology.reporting_members.values().any(|status| status.has_format_1_log);
        // A file of the write-ahead log or of the Raft log is no segment.
        let may_be_in_log = |site: u32| {
            let mut checked_sites =
                topology.reporting_members.values().filter_map(|status| status.checked_erased_sites.as_ref());
            has_format_1_log || checked_sites.any(|sites| !sites.contains(site))
        };
        status.pending_rewrite_count = status.pending_rewrite_count.max(erased_sites.iter().any(may_be_in_log).into());
        let is_erasing = |site: &u32| may_be_in_log(*site) || unerased_sites.contains(*site);
        status.erasing_sites = erased_sites.iter().filter(is_erasing).collect();
        // A node that has not caught up lacks segments, and the rows of format 1 are in none until their import.
        let is_unknown = !topology.reporting_members.contains_key(self.ledger.get_rpc_address())
            || self.is_wal_degraded(&topology)
            || status.is_importing && !topology.members.is_subset(&topology.restored_members);
        status.under_replicated_count = status.under_replicated_count.max(is_unknown.into());
        status
    }

    fn update_metrics(&self) {
        let (status, metrics) = (self.get_status(), &self.metrics);
        // A starting node does not know the settings of the others yet.
        if self.ledger.has_restored_copies() {
            self.recent_quota_byte_count.store(status.quota_byte_count, Ordering::Relaxed);
        }
        metrics.segment_count.set(status.segment_count as i64);
        metrics.under_replicated_count.set(status.under_replicated_count as i64);
        metrics.lost_count.set(status.lost_count as i64);
        metrics.quota_size.set(status.quota_byte_count as i64);
        let copies = self.local.list_copies().into_keys().filter_map(|id| self.local.find_copy(id));
        let copies = copies.chain(self.local.list_quarantined_copies());
        metrics.disk_size.set(copies.map(|copy| copy.get_file_size() as i64).sum());
    }
}

impl ResultStore {
    /// Describes the local manifest, which may be stale.
    pub fn get_status(&self) -> StoreStatus {
        self.store.get_status()
    }

    /// Ends the erasure of `sites` if every member has purged its ledger and rewritten its segments. Returns whether it has.
    ///
    /// The caller has removed their data from the ledger's records, and has then requested a purge.
    pub async fn finish_erasure(&self, sites: &BitSet) -> LedgerResult<bool> {
        let (store, ledger) = (&self.store, &self.store.ledger);
        let (Some(purge_index), topology) = (ledger.get_history_purge_index(), ledger.get_topology()) else {
            return Ok(false);
        };
        let has_purged = |address: &String| match topology.reporting_members.get(address) {
            Some(status) => status.history_purge_index >= Some(purge_index),
            None => store.is_holder_lost(address),
        };
        let is_finished =
            topology.members.iter().all(has_purged) && !store.get_status().erasing_sites.intersects(sites);
        if is_finished {
            ledger.finish_erasure(sites.clone(), purge_index).await?;
        }
        Ok(is_finished)
    }
}
