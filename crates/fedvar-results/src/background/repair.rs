//! Copies the segments that this node should hold, and shrinks those with released or erased frames.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::LedgerResult;
use fedvar_ledger::manifest::{BitSet, CopyState, ManifestCommand, Segment, SegmentId, SegmentKind, Topology};
use futures::{StreamExt, stream};
use tokio::time::Instant;

use super::{Passes, rank_addresses};
use crate::segment::rewrite::FrameAction;
use crate::store::Store;

const MAX_CONCURRENT_REWRITE_COUNT: usize = 4;
/// After this time, other voters copy the segments of an unreachable holder.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(900);
/// After this time without progress, other voters also copy the segments that a holder lacks.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A pass starts no rewrite after this time, so that new damage does not wait for a long one.
const MAX_PASS_DURATION: Duration = Duration::from_secs(10);
/// Bounds the number of segments that a voter with persistent read errors causes.
const MIN_SEAL_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// In order of urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Repair {
    /// A damaged extra copy can be rewritten only once its segment is sealed.
    Seal,
    CopyIndex,
    Copy,
    Extend,
    Shrink,
    ExtraCopy,
}

#[derive(Default)]
struct RepairState {
    contact_times: BTreeMap<String, Instant>,
    /// The number of consecutive failures and the time of the next attempt.
    failures: BTreeMap<SegmentId, (u32, Instant)>,
    /// The segments that each member has to copy, and the time at which it last completed one.
    backlogs: BTreeMap<String, (BTreeSet<SegmentId>, Instant)>,
    last_seal_time: Option<Instant>,
}

pub async fn run_repair(store: Arc<Store>) {
    let (mut passes, mut state) = (Passes::start(&store, "repair a segment").await, RepairState::default());
    loop {
        let result = state.repair_segments(&store).await;
        passes.wait_for_next(result).await;
    }
}

impl RepairState {
    /// Returns the members that have answered within [`HOLDER_TIMEOUT`].
    fn list_present_members(&mut self, topology: &Topology) -> BTreeSet<String> {
        self.contact_times
            .retain(|address, _| topology.members.contains(address) && !topology.live_members.contains(address));
        let mut members = topology.members.clone();
        members.retain(|address| {
            self.contact_times.entry(address.clone()).or_insert_with(Instant::now).elapsed() < HOLDER_TIMEOUT
        });
        members
    }

    /// Returns the segments that lack a majority of copies, and wait for a member whose disk may have failed.
    fn list_stalled_segments(
        &mut self,
        segments: &BTreeMap<SegmentId, Arc<Segment>>,
        topology: &Topology,
        present_members: &BTreeSet<String>,
    ) -> BTreeSet<SegmentId> {
        let mut backlogs = BTreeMap::<String, (BTreeSet<_>, _)>::new();
        for (&id, segment) in segments {
            let intact: Vec<_> =
                list_presumed_holders(segment, topology).filter(|address| present_members.contains(*address)).collect();
            if !topology.is_quorum(intact.iter().copied()) && has_live_source(segment, topology) {
                let holders = assign_holders(id, segment, topology, present_members);
                for address in holders.into_iter().filter(|address| !intact.contains(address)) {
                    backlogs.entry(address.clone()).or_insert_with(|| (BTreeSet::new(), Instant::now())).0.insert(id);
                }
            }
        }
        for (address, (ids, progress_time)) in &mut backlogs {
            if let Some((_, time)) = self.backlogs.get(address).filter(|(previous_ids, _)| previous_ids.is_subset(ids))
            {
                *progress_time = *time;
            }
        }
        self.backlogs = backlogs;
        let stalled = self.backlogs.values().filter(|(_, progress_time)| progress_time.elapsed() >= STALL_TIMEOUT);
        stalled.flat_map(|(ids, _)| ids).copied().collect()
    }

    async fn repair_segments(&mut self, store: &Store) -> LedgerResult<()> {
        let (topology, segments, start_time) = (store.ledger.get_topology(), store.list_segments(), Instant::now());
        let present_members = self.list_present_members(&topology);
        let stalled_segments = self.list_stalled_segments(&segments, &topology, &present_members);
        self.failures.retain(|id, _| segments.contains_key(id));
        let makes_extra_copies =
            topology.voters.contains(store.ledger.get_rpc_address()) && store.has_space_for_extra_copies();
        let mut repairs = Vec::new();
        for (id, segment) in segments {
            if self.failures.get(&id).is_none_or(|(_, retry_time)| *retry_time <= start_time) {
                let repair =
                    store.plan_repair(id, &segment, &topology, &present_members, stalled_segments.contains(&id));
                let repair = repair.or_else(|| store.plan_extra_copy(id, &segment, &topology, makes_extra_copies));
                repairs.extend(repair.map(|repair| (repair, id, segment)));
            }
        }
        if self.last_seal_time.is_some_and(|time| time.elapsed() < MIN_SEAL_INTERVAL) {
            repairs.retain(|(repair, ..)| *repair != Repair::Seal);
        } else if repairs.iter().any(|(repair, ..)| *repair == Repair::Seal) {
            self.last_seal_time = Some(start_time);
        }
        repairs.sort_by_key(|(repair, ..)| *repair);
        let repairs = repairs.into_iter().take_while(move |_| start_time.elapsed() < MAX_PASS_DURATION);
        let rewrites = stream::iter(repairs).map(|(repair, id, segment)| async move {
            match repair {
                Repair::Seal => (id, store.ledger.change_manifest(ManifestCommand::SealSegment(id)).await.map(drop)),
                Repair::Extend => match store.extend_copy(id, segment.length).await {
                    // The holders may have lost a range.
                    Err(_) if segment.writer.is_none() => {
                        (id, store.rewrite_copy(id, segment.length, 0, |_| Ok(FrameAction::Keep)).await)
                    }
                    result => (id, result),
                },
                Repair::ExtraCopy if !store.has_space_for_extra_copies() => (id, Ok(())),
                Repair::Shrink | Repair::ExtraCopy if segment.revision > 0 => {
                    (id, store.shrink_copy(id, &segment).await)
                }
                _ => (id, store.rewrite_copy(id, segment.length, 0, |_| Ok(FrameAction::Keep)).await),
            }
        });
        let (mut rewrites, mut last_result) = (rewrites.buffer_unordered(MAX_CONCURRENT_REWRITE_COUNT).boxed(), Ok(()));
        while let Some((id, result)) = rewrites.next().await {
            let failure_count = self.failures.remove(&id).map_or(0, |(count, _)| count);
            if result.is_err() {
                self.failures.insert(id, (failure_count + 1, Instant::now() + RETRY_DELAY * failure_count.min(30)));
                last_result = result;
            }
        }
        last_result
    }
}

fn has_live_source(segment: &Segment, topology: &Topology) -> bool {
    segment
        .copies
        .iter()
        .any(|(address, state)| *state != CopyState::Missing && topology.live_members.contains(address))
}

/// Returns the holders of intact copies, except the live ones that cannot confirm them.
pub(super) fn list_presumed_holders<'a>(
    segment: &'a Segment,
    topology: &'a Topology,
) -> impl Iterator<Item = &'a String> {
    segment.list_intact_holders().filter(|address| {
        topology.reporting_members.contains_key(*address) || !topology.live_members.contains(*address)
    })
}

/// A listed holder restores its own copy. Further voters join until the holders are a majority.
fn assign_holders<'a>(
    id: SegmentId,
    segment: &'a Segment,
    topology: &'a Topology,
    present_members: &BTreeSet<String>,
) -> Vec<&'a String> {
    let mut holders: Vec<_> = segment.copies.keys().filter(|address| present_members.contains(*address)).collect();
    let candidates = topology.voters.intersection(&topology.writable_members);
    for address in rank_addresses(id, candidates.filter(|address| !segment.copies.contains_key(*address))) {
        if !topology.is_quorum(holders.iter().copied()) {
            holders.push(address);
        }
    }
    holders
}

impl Store {
    /// A batch that did not commit stays after `segment.length`, and the segment's summary lacks its sites.
    pub(super) fn may_have_erased_tail(&self, id: SegmentId, segment: &Segment) -> bool {
        let copy = self.local.find_copy(id).filter(|copy| copy.accepts_appends());
        copy.is_some_and(|copy| copy.get_file_size() > segment.length.into())
            && !matches!(segment.kind, SegmentKind::Audit | SegmentKind::Index)
            && self.ledger.read_manifest().header.erased_sites != BitSet::default()
    }

    fn plan_repair(
        &self,
        id: SegmentId,
        segment: &Segment,
        topology: &Topology,
        present_members: &BTreeSet<String>,
        is_stalled: bool,
    ) -> Option<Repair> {
        let own_address = self.ledger.get_rpc_address();
        let state = self.local.find_copy(id).map(|copy| copy.get_state(segment.length));
        if segment.writer.is_some() {
            return None;
        }
        if let Some(CopyState::Intact { revision }) = state {
            if revision < segment.revision {
                return (!segment.has_audit_records()).then_some(Repair::Shrink);
            }
            return (self.may_have_erased_tail(id, segment) && topology.writable_members.contains(own_address))
                .then_some(Repair::Copy);
        }
        if !has_live_source(segment, topology) || !topology.writable_members.contains(own_address) {
            return None;
        }
        if segment.kind == SegmentKind::Index {
            return Some(Repair::CopyIndex);
        }
        let is_assigned = assign_holders(id, segment, topology, present_members).contains(&own_address);
        (is_assigned || is_stalled && topology.voters.contains(own_address)).then_some(Repair::Copy)
    }

    /// A copy that was begun is completed even without `makes_extra_copies`, once its segment is sealed.
    fn plan_extra_copy(
        &self,
        id: SegmentId,
        segment: &Segment,
        topology: &Topology,
        makes_extra_copies: bool,
    ) -> Option<Repair> {
        let (own_address, is_open) = (self.ledger.get_rpc_address(), segment.writer.is_some());
        if segment.copies.contains_key(own_address)
            || !has_live_source(segment, topology)
            || !topology.writable_members.contains(own_address)
            || is_open && !makes_extra_copies
        {
            return None;
        }
        if is_open && self.local.has_damaged_copy(id) {
            return Some(Repair::Seal);
        }
        let Some(copy) = self.local.find_copy(id) else {
            let awaits_archive = segment.revision > 0 && segment.has_audit_records();
            return if is_open {
                Some(Repair::Extend)
            } else {
                (makes_extra_copies && !awaits_archive).then_some(Repair::ExtraCopy)
            };
        };
        match copy.get_state(segment.length) {
            CopyState::Intact { .. } => None,
            _ if is_open => copy.accepts_appends().then_some(Repair::Extend),
            // Only a rewrite can copy erased ranges.
            _ if copy.accepts_appends() && segment.revision == 0 => Some(Repair::Extend),
            _ => Some(Repair::Copy),
        }
    }
}
