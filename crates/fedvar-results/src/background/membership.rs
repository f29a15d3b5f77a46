//! Changes of membership, which wait for the copies of the segments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fedvar_ledger::manifest::{CopyReport, CopyState, ManifestCommand, Segment, SegmentId, Topology};
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult, MemberRole};
use tokio::time::{Duration, Instant, sleep};

use super::repair::list_presumed_holders;
use crate::segment::reader::FrameCursor;
use crate::store::{ResultStore, Store};

/// A change of membership fails if no segment gains its copies for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The incarnation of a holder that was declared lost. A holder that returns registers its own.
const LOST_INCARNATION: ExecutorId = 0;
/// The removal of an unreachable holder gives up one damaged range of the other copies of a segment, if it has at
/// most this size and at most one part in [`MIN_SEGMENT_TO_DAMAGE_RATIO`] of the segment.
const MAX_ISOLATED_DAMAGE_SIZE: u32 = 4 << 10;
const MIN_SEGMENT_TO_DAMAGE_RATIO: u32 = 8;

type Segments = BTreeMap<SegmentId, Arc<Segment>>;

struct Removal<'a> {
    address: &'a str,
    /// The segments whose other copies have isolated damage. They can be repaired only after the removal.
    damaged_segments: BTreeSet<SegmentId>,
}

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

impl Store {
    /// Returns segments that include the reports of every member that the topology lists as reporting.
    async fn read_placement(&self) -> LedgerResult<(Topology, Segments)> {
        self.pass_barrier().await?;
        let topology = self.ledger.get_topology();
        self.pass_barrier().await?;
        Ok((topology, self.list_segments()))
    }

    /// Returns whether the other holders than `address` are ready, and have `segment` but for one small range.
    async fn is_damage_isolated(&self, address: &str, id: SegmentId, segment: &Segment, topology: &Topology) -> bool {
        let mut other_holders =
            segment.copies.keys().filter(|other| *other != address && topology.members.contains(*other));
        if topology.live_members.contains(address)
            || !other_holders.all(|other| topology.restored_members.contains(other))
        {
            return false;
        }
        let max_size = MAX_ISOLATED_DAMAGE_SIZE.min(segment.length / MIN_SEGMENT_TO_DAMAGE_RATIO) as usize;
        let mut cursor = FrameCursor::new(self, id, segment.length);
        cursor.excluded_holder = Some(address);
        while cursor.lost_ranges.len() <= 1 && cursor.lost_ranges.iter().all(|offsets| offsets.len() <= max_size) {
            match cursor.read_page().await {
                Ok(Some(_)) => {}
                result => return result.is_ok(),
            }
        }
        false
    }

    /// Fails if the leaving member has the last copy of a segment, and that cannot be copied.
    async fn check_removal(
        &self,
        removal: &mut Removal<'_>,
        topology: &Topology,
        segments: &Segments,
    ) -> LedgerResult<()> {
        let address = removal.address;
        for (&id, segment) in segments {
            if !is_last_holder(address, id, segment, topology)
                || can_copy_segment(segment, topology)
                || removal.damaged_segments.contains(&id)
            {
                continue;
            }
            if !self.is_damage_isolated(address, id, segment, topology).await {
                let unreachable =
                    Vec::from_iter(topology.members.difference(&topology.live_members).cloned()).join(", ");
                return Err(LedgerError::InvalidRequest(format!(
                    "without {address}, no reachable coordinator has an intact copy of segment {id:016x}; start \
                     {unreachable}, or give up the results with `fedvar admin coordinator declare-lost`"
                )));
            }
            tracing::warn!(
                address,
                segment = format!("{id:016x}"),
                "the removal gives up a damaged range of a segment"
            );
            removal.damaged_segments.insert(id);
        }
        Ok(())
    }

    /// Waits until each segment that can be copied is on a majority of the current voters.
    async fn wait_until_replicated(&self, mut removal: Option<&mut Removal<'_>>) -> LedgerResult<()> {
        let (mut min_count, mut progress_time) = (usize::MAX, Instant::now());
        let leaving_address = removal.as_ref().map(|removal| removal.address);
        loop {
            let (topology, mut segments) = self.read_placement().await?;
            if let Some(removal) = &mut removal {
                self.check_removal(removal, &topology, &segments).await?;
            }
            segments.retain(|id, segment| {
                let is_at_risk =
                    leaving_address.is_some_and(|address| is_last_holder(address, *id, segment, &topology));
                (is_at_risk || !topology.is_quorum(list_presumed_holders(segment, &topology)))
                    && can_copy_segment(segment, &topology)
            });
            match segments.len() {
                0 => return Ok(()),
                count if count < min_count => (min_count, progress_time) = (count, Instant::now()),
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
        let (store, mut removal) = (&self.store, Removal { address, damaged_segments: BTreeSet::new() });
        let (topology, segments) = store.read_placement().await?;
        if topology.members.contains(address) {
            store.check_removal(&mut removal, &topology, &segments).await?;
        }
        store.ledger.demote_member(address).await?;
        store.wait_until_imported(address).await?;
        store.wait_until_replicated(Some(&mut removal)).await?;
        store.ledger.remove_member(address).await?;
        if !removal.damaged_segments.is_empty() {
            store.wait_until_replicated(None).await?;
        }
        Ok(())
    }

    /// Like [`fedvar_ledger::Ledger::declare_member_lost`]. The member's copies count as missing until it returns.
    pub async fn declare_member_lost(&self, address: &str) -> LedgerResult<()> {
        let (ledger, address, incarnation) = (&self.store.ledger, address.to_owned(), LOST_INCARNATION);
        ledger.declare_member_lost(&address).await?;
        ledger.change_manifest(ManifestCommand::RegisterHolder { address: address.clone(), incarnation }).await?;
        let segments =
            self.store.list_segments().into_iter().filter(|(_, segment)| segment.copies.contains_key(&address));
        let reports =
            segments.map(|(segment, _)| CopyReport { segment, state: CopyState::Missing, file_size: 0 }).collect();
        ledger.change_manifest(ManifestCommand::ReportCopies { address, incarnation, reports }).await.map(drop)
    }
}
