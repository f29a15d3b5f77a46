//! How well the segments are replicated.

use fedvar_ledger::manifest::{CopyState, Segment, SegmentKind, Topology};
use fedvar_ledger::{LedgerError, LedgerResult, MemberRole};
use tokio::time::{Duration, Instant, sleep};

use super::PASS_INTERVAL;
use crate::segment::reader::is_lost;
use crate::store::{ResultStore, Store};

/// A change of membership fails if no segment gains its copies for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatus {
    pub query_count: u64,
    /// The size of one copy of everything that counts against the quota.
    pub byte_count: u64,
    pub quota_byte_count: u64,
    pub audit_byte_count: u64,
    pub segment_count: u64,
    /// Segments that are not lost, and lack an intact, reachable copy on a majority of the voters.
    pub under_replicated_count: u64,
    pub lost_count: u64,
    /// Segments of which some copy still holds frames that are to be removed.
    pub pending_rewrite_count: u64,
    pub is_importing: bool,
}

fn is_under_replicated(segment: &Segment, topology: &Topology) -> bool {
    let holders = segment.list_intact_holders().filter(|address| topology.live_members.contains(*address));
    !topology.is_quorum(holders) && !is_lost(segment, topology)
}

impl Store {
    fn get_status(&self) -> StoreStatus {
        let (topology, segments) = (self.ledger.get_topology(), self.list_segments());
        let mut status = StoreStatus {
            quota_byte_count: self.ledger.get_settings().query_quota_mib.saturating_mul(1 << 20),
            segment_count: segments.len() as u64,
            is_importing: self.ledger.has_format_1_queries(),
            ..Default::default()
        };
        status.query_count = self.ledger.read_manifest().count_queries();
        status.byte_count = self.ledger.read_manifest().byte_count;
        for segment in segments.values() {
            let is_outdated = |(address, state): (&String, &CopyState)| {
                let revision = if let CopyState::Intact { revision } = state { *revision } else { 0 };
                topology.members.contains(address) && *state != CopyState::Missing && revision < segment.revision
            };
            status.audit_byte_count += if segment.kind == SegmentKind::Audit { segment.byte_count } else { 0 };
            status.under_replicated_count += u64::from(is_under_replicated(segment, &topology));
            status.lost_count += u64::from(is_lost(segment, &topology));
            status.pending_rewrite_count += u64::from(segment.copies.iter().any(is_outdated));
        }
        status
    }

    pub(super) fn update_metrics(&self) {
        let (status, metrics) = (self.get_status(), &self.metrics);
        metrics.segment_count.set(status.segment_count as i64);
        metrics.under_replicated_count.set(status.under_replicated_count as i64);
        metrics.lost_count.set(status.lost_count as i64);
        metrics.quota_size.set(status.quota_byte_count as i64);
        metrics.disk_size.set(self.local.list_copies().values().map(|copy| copy.get_file_size() as i64).sum());
    }

    /// Waits until each segment that has a reachable copy is on a majority of the current voters.
    async fn wait_until_replicated(&self) -> LedgerResult<()> {
        let (mut min_count, mut progress_time) = (usize::MAX, Instant::now());
        loop {
            self.pass_barrier().await?;
            let topology = self.ledger.get_topology();
            let is_pending = |segment: &Segment| {
                !topology.is_quorum(segment.list_intact_holders())
                    && segment
                        .copies
                        .iter()
                        .any(|(address, state)| *state != CopyState::Missing && topology.live_members.contains(address))
            };
            match self.list_segments().values().filter(|segment| is_pending(segment)).count() {
                0 => return Ok(()),
                count if count < min_count => (min_count, progress_time) = (count, Instant::now()),
                count if progress_time.elapsed() > PROGRESS_TIMEOUT => {
                    return Err(LedgerError::Unavailable(format!(
                        "{count} segments are not on a majority of the voters yet"
                    )));
                }
                _ => {}
            }
            sleep(PASS_INTERVAL / 5).await;
        }
    }
}

impl ResultStore {
    /// Describes the local manifest, which may be stale.
    pub fn get_status(&self) -> StoreStatus {
        self.store.get_status()
    }

    /// Adds the coordinator at `address` or changes its role, and waits until the segments are on the new majority.
    pub async fn add_member(&self, address: &str, role: MemberRole) -> LedgerResult<()> {
        self.store.ledger.add_member(address, role).await?;
        self.store.wait_until_replicated().await
    }

    /// Removes the coordinator at `address`, once a majority of the other voters has its segments.
    pub async fn remove_member(&self, address: &str) -> LedgerResult<()> {
        self.store.ledger.demote_member(address).await?;
        self.store.wait_until_replicated().await?;
        self.store.ledger.remove_member(address).await
    }
}
