//! Changes of membership, which wait for the copies of the segments.

use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_ledger::manifest::{CopyReport, CopyState, ManifestCommand, Segment, SegmentId, Topology};
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult, MemberRole};
use tokio::time::{Duration, Instant, sleep};

use super::repair::list_presumed_holders;
use crate::store::{ResultStore, Store};

/// A change of membership fails if no segment gains its copies for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The incarnation of a holder that was declared lost. A holder that returns registers its own.
const LOST_INCARNATION: ExecutorId = 0;

type Segments = BTreeMap<SegmentId, Arc<Segment>>;

/// Returns whether a new copy of `segment` needs no answer of an unreachable member.
fn can_copy_segment(segment: &Segment, topology: &Topology) -> bool {
    let is_live = |address: &String| topology.live_members.contains(address);
    let copies = segment.copies.iter().filter(|(_, state)| **state != CopyState::Missing);
    let sources: Vec<_> = copies.filter_map(|(address, _)| topology.members.get(address)).collect();
    segment.list_intact_holders().any(is_live) || !sources.is_empty() && sources.into_iter().all(is_live)
}

/// Returns whether `address` may have a frame of `segment` that no other reachable member has.
fn is_last_holder(address: &str, id: SegmentId, segment: &Segment, topology: &Topology) -> bool {
    let has_lost_frames =
        |address: &str| topology.reporting_members.get(address).map(|status| status.incomplete_segments.contains(&id));
    let is_substitute = |other: &String| match has_lost_frames(other) {
        Some(is_incomplete) => other != address && (!is_incomplete || has_lost_frames(address) != Some(false)),
        None => false,
    };
    segment.copies.get(address).is_some_and(|state| *state != CopyState::Missing)
        && !segment.list_intact_holders().any(is_substitute)
}

/// Fails if the leaving member at `address` has the last copy of a segment, and that cannot be copied.
fn check_removal(address: &str, topology: &Topology, segments: &Segments) -> LedgerResult<()> {
    for (&id, segment) in segments {
        if is_last_holder(address, id, segment, topology) && !can_copy_segment(segment, topology) {
            let unreachable = topology.members.difference(&topology.live_members).map(String::as_str);
            let has_copy =
                |holder: &&str| segment.copies.get(*holder).is_some_and(|state| *state != CopyState::Missing);
            let holder = unreachable.filter(has_copy).min_by_key(|holder| *holder != address).unwrap_or(address);
            return Err(LedgerError::InvalidRequest(format!(
                "without {address}, no reachable coordinator has an intact copy of segment {id:016x}; first start \
                 {holder}, or give up the results that only it has with `fedvar admin coordinator declare-lost {holder}`"
            )));
        }
    }
    Ok(())
}

impl Store {
    /// Returns whether no answer is expected from `address`, because it was removed or declared lost.
    pub(crate) fn is_holder_lost(&self, address: &String) -> bool {
        let is_declared_lost = self.ledger.read_manifest().header.holders.get(address) == Some(&LOST_INCARNATION);
        is_declared_lost || !self.ledger.list_member_addresses().contains(address)
    }

    /// Makes the copies of `address` count as missing until it returns.
    pub(super) async fn record_lost_holder(&self, address: &str) -> LedgerResult<()> {
        let (ledger, incarnation) = (&self.ledger, LOST_INCARNATION);
        ledger.change_manifest(ManifestCommand::RegisterHolder { address: address.into(), incarnation }).await?;
        let segments = self.list_segments().into_iter().filter(|(_, segment)| segment.copies.contains_key(address));
        let reports =
            segments.map(|(segment, _)| CopyReport { segment, state: CopyState::Missing, file_size: 0 }).collect();
        ledger.change_manifest(ManifestCommand::ReportCopies { address: address.into(), incarnation, reports }).await?;
        ledger.forget_lost_member(address);
        Ok(())
    }

    /// Returns segments that include the reports of every member that the topology lists as reporting.
    async fn read_placement(&self) -> LedgerResult<(Topology, Segments)> {
        self.pass_barrier().await?;
        let topology = self.ledger.get_topology();
        self.pass_barrier().await?;
        Ok((topology, self.list_segments()))
    }

    /// Waits until each segment that can be copied is on a majority of the current voters.
    async fn wait_until_replicated(&self, leaving_address: Option<&str>) -> LedgerResult<()> {
        let (mut min_count, mut progress_time) = (usize::MAX, Instant::now());
        loop {
            let (topology, mut segments) = self.read_placement().await?;
            if let Some(address) = leaving_address {
                check_removal(address, &topology, &segments)?;
            }
            segments.retain(|id, segment| {
                let is_at_risk =
                    leaving_address.is_some_and(|address| is_last_holder(address, *id, segment, &topology));
                (is_at_risk || !topology.is_quorum(list_presumed_holders(segment, &topology)))
                    && can_copy_segment(segment, &topology)
            });
            match segments.len() + usize::from(self.is_wal_degraded(&topology)) {
                0 => return Ok(()),
                count if count < min_count => (min_count, progress_time) = (count, Instant::now()),
                _ if segments.is_empty() && progress_time.elapsed() > PROGRESS_TIMEOUT => {
                    let unreachable = Vec::from_iter(topology.members.difference(&topology.live_members));
                    return Err(LedgerError::Unavailable(format!(
                        "the newest queries may be only at {unreachable:?}; start them, or give those queries up with \
                         `fedvar admin coordinator declare-lost`"
                    )));
                }
                count if progress_time.elapsed() > PROGRESS_TIMEOUT => {
                    return Err(LedgerError::Unavailable(format!(
                        "{count} segments are not on a majority of the voters yet"
                    )));
                }
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the import no longer needs the chunks of format 1 that `address` may have.
    async fn wait_until_imported(&self, address: &str) -> LedgerResult<()> {
        let start_time = Instant::now();
        while self.ledger.has_format_1_queries()
            && self.ledger.read_manifest().header.holders.get(address) != Some(&LOST_INCARNATION)
        {
            if start_time.elapsed() > PROGRESS_TIMEOUT {
                return Err(LedgerError::Unavailable(format!(
                    "coordinator {address} stays a non-voter, because it may have results of version 0.1 that are \
                     not imported yet; repeat the request when storage.is_importing is false"
                )));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

impl ResultStore {
    /// Adds the coordinator at `address` or changes its role, and waits until the segments are on the new majority.
    pub async fn add_member(&self, address: &str, role: MemberRole) -> LedgerResult<()> {
        self.store.ledger.add_member(address, role).await?;
        self.store.wait_until_replicated(None).await
    }

    /// Removes the coordinator at `address`, once a majority of the other voters has its results.
    pub async fn remove_member(&self, address: &str) -> LedgerResult<()> {
        let store = &self.store;
        let (topology, segments) = store.read_placement().await?;
        if topology.members.contains(address) {
            check_removal(address, &topology, &segments)?;
        }
        store.ledger.demote_member(address).await?;
        store.wait_until_imported(address).await?;
        store.wait_until_replicated(Some(address)).await?;
        store.ledger.remove_member(address).await
    }

    /// Like [`fedvar_ledger::Ledger::declare_member_lost`]. The member's copies count as missing until it returns.
    pub async fn declare_member_lost(&self, address: &str) -> LedgerResult<()> {
        self.store.ledger.declare_member_lost(address).await?;
        self.store.record_lost_holder(address).await
    }
}
