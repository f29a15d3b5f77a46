//! Copies at the voters beyond a segment's majority, with which a sole survivor has every result.
//!
//! The extra copy of an open segment follows its committed length. The manifest lists it only once it is whole.

use fedvar_ledger::manifest::{CopyState, Segment, SegmentId, Topology};
use fedvar_ledger::{LedgerError, LedgerResult};

use crate::segment::frame::Span;
use crate::segment::reader::{BULK_READ, PAGE_SIZE};
use crate::segment::remote::ReadSpans;
use crate::store::Store;

/// Extra copies leave this much free above `min_free_disk_mib`, and half the size of this node's files.
const MIN_RESERVE_MIB: u64 = 1024;

/// Returns whether a copy in `state` that `segment` does not list stays unreported. A report would seal the segment.
pub fn is_extra_copy_unfinished(segment: &Segment, state: CopyState, topology: &Topology) -> bool {
    (segment.writer.is_some() || state == CopyState::Damaged)
        && segment.list_intact_holders().any(|address| topology.members.contains(address))
}

impl Store {
    pub(super) fn has_space_for_extra_copies(&self) -> bool {
        let file_size: u64 = self.local.list_copies().values().map(|copy| copy.get_file_size()).sum();
        self.tuning.makes_extra_copies && self.ledger.has_disk_reserve(MIN_RESERVE_MIB + (file_size >> 20) / 2)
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
