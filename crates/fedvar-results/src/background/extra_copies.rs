//! Copies at the voters beyond a segment's majority, with which a sole survivor has every result.
//!
//! The extra copy of an open segment follows its committed length. The manifest lists it only once it is whole.
//! A voter that is short of space evicts any of its copies that a majority of other voters has too.

use fedvar_ledger::manifest::{CopyState, ManifestCommand, Segment, SegmentId, SegmentKind, Topology};
use fedvar_ledger::{LedgerError, LedgerResult};

use super::rank_addresses;
use crate::segment::frame::Span;
use crate::segment::reader::{BULK_READ, PAGE_SIZE};
use crate::segment::remote::ReadSpans;
use crate::store::Store;

/// Extra copies leave this much free above `min_free_disk_mib`, and half the size of this node's files.
const MIN_RESERVE_MIB: u64 = 1024;
/// For each pass, so that voters that are short of space at the same time share the evictions.
const MAX_EVICTION_COUNT: usize = 16;

/// Returns whether a copy in `state` that `segment` does not list stays unreported. A report would seal the segment.
pub fn is_extra_copy_unfinished(segment: &Segment, state: CopyState, topology: &Topology) -> bool {
    (segment.writer.is_some() || state == CopyState::Damaged)
        && segment.list_intact_holders().any(|address| topology.members.contains(address))
}

/// Returns the reachable holders, except `address`, that have every frame of `segment`.
fn list_other_complete_holders(address: &str, id: SegmentId, segment: &Segment, topology: &Topology) -> Vec<String> {
    let is_complete = |holder: &String| {
        topology.reporting_members.get(holder).is_some_and(|status| !status.incomplete_segments.contains(&id))
    };
    segment.list_intact_holders().filter(|holder| *holder != address && is_complete(holder)).cloned().collect()
}

impl Store {
    fn compute_reserve_mib(&self) -> u64 {
        let file_size: u64 = self.local.list_copies().values().map(|copy| copy.get_file_size()).sum();
        MIN_RESERVE_MIB + (file_size >> 20) / 2
    }

    pub(super) fn has_space_for_extra_copies(&self) -> bool {
        self.tuning.makes_extra_copies && self.ledger.compute_disk_shortage(self.compute_reserve_mib()) == 0
    }

    /// Frees space up to half of the reserve, which is too little for a new extra copy.
    ///
    /// It must not run during an inventory, which would report a file between its eviction and its removal.
    pub(super) async fn evict_extra_copies(&self) -> LedgerResult<()> {
        let mut shortage = self.ledger.compute_disk_shortage(self.compute_reserve_mib() / 2);
        let (address, topology) = (self.ledger.get_rpc_address(), self.ledger.get_topology());
        if shortage == 0 || !topology.voters.contains(address) {
            return Ok(());
        }
        let mut candidates = Vec::from_iter(self.list_segments());
        // A copy of an earlier revision stays listed, so that its erasure stays pending.
        candidates.retain(|(_, segment)| {
            segment.writer.is_none()
                && segment.kind != SegmentKind::Index
                && segment.copies.get(address) == Some(&CopyState::Intact { revision: segment.revision })
                && segment.copies.len() > topology.voters.len() / 2 + 1
        });
        // Each voter prefers other segments.
        candidates.sort_by_cached_key(|(id, segment)| {
            let rank = rank_addresses(*id, segment.copies.keys()).into_iter().position(|holder| holder == address);
            (rank, segment.last_time_ms)
        });
        let mut copies = Vec::new();
        for (id, segment) in candidates {
            if shortage == 0 || copies.len() == MAX_EVICTION_COUNT {
                break;
            }
            let other_holders = list_other_complete_holders(address, id, &segment, &topology);
            if topology.is_quorum(&other_holders) {
                shortage = shortage.saturating_sub(self.local.find_copy(id).map_or(0, |copy| copy.get_file_size()));
                copies.push((id, other_holders));
            }
        }
        if copies.is_empty() {
            return Ok(());
        }
        let command = ManifestCommand::EvictCopies { address: address.clone(), copies: copies.clone() };
        self.ledger.change_manifest(command).await?;
        for (id, _) in copies {
            if self.find_segment(id).is_some_and(|segment| !segment.copies.contains_key(address)) {
                self.local.evict_copy(id).await?;
            }
        }
        Ok(())
    }

    /// Appends the frames up to `length` to this node's extra copy. After a restart, it begins again at offset 0.
    pub(super) async fn extend_copy(&self, id: SegmentId, length: u32) -> LedgerResult<()> {
        let mut offset = self.local.find_copy(id).map_or(0, |copy| copy.get_appended_length());
        while offset < length {
            let request = ReadSpans { segment: id, offsets: offset..length, max_size: PAGE_SIZE };
            for span in self.ask_holders(id, BULK_READ, request).await? {
                let Span::Frames(frames) = span else {
                    return Err(LedgerError::Unavailable(format!(
                        "segment {id:016x} was rewritten while it was copied"
                    )));
                };
                let size = frames.len() as u32;
                self.local.append_frames(id, offset, frames, self.ledger.estimate_time_ms()).await?;
                self.metrics.rewritten_byte_count.inc_by(size.into());
                offset += size;
            }
        }
        Ok(())
    }
}
