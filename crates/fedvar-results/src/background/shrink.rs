//! Rewrites a copy without its released and erased frames.

use std::collections::BTreeSet;

use fedvar_ledger::manifest::{BitSet, Segment, SegmentId};
use fedvar_ledger::{LedgerError, LedgerResult};

use crate::queries::StoredQuery;
use crate::segment::frame::{Frame, FrameKind};
use crate::segment::reader::FrameCursor;
use crate::segment::rewrite::FrameAction;
use crate::store::Store;

impl Store {
    /// Leaves out the released and erased frames, and the shared chunks that no remaining query can use.
    pub(super) async fn shrink_copy(&self, id: SegmentId, segment: &Segment) -> LedgerResult<()> {
        let tombstones = self.ledger.list_tombstones(id).await?;
        let erased_sites = self.ledger.read_manifest().header.erased_sites.clone();
        let mut cursor = FrameCursor::new(self, id, segment.length);
        let (mut kept_offsets, mut erased_offsets) = (BTreeSet::new(), BTreeSet::new());
        while let Some(frames) = cursor.read_page().await? {
            for frame in &frames {
                let (sites, offsets) = list_used_offsets(frame)?;
                if sites.intersects(&erased_sites) {
                    erased_offsets.extend(offsets);
                } else if !tombstones.contains_key(&frame.location.offset) {
                    kept_offsets.extend(offsets);
                }
            }
        }
        // A repair resets the revision. That of the quarantined file shows whether the erasures preceded the damage.
        let quarantined_copies = self.local.list_quarantined_copies();
        let erasure_revision = segment.erasure_revision.unwrap_or(segment.revision);
        let may_have_erased_rows = segment.summary.sites.intersects(&erased_sites)
            && !quarantined_copies.iter().any(|copy| copy.id == id && copy.get_revision() >= erasure_revision);
        let choose_action = |frame: &Frame| {
            let offset = frame.location.offset;
            // `kept_offsets` lacks such a frame and its shared chunks, which can precede it.
            if cursor.lost_ranges.iter().any(|offsets| offsets.contains(&offset)) {
                let cause = format!("offset {offset} of segment {id:016x} became readable during a rewrite");
                return Err(LedgerError::Unavailable(cause));
            }
            // A lost frame can return. Its sites are unknown, and it can use any earlier shared chunk.
            let may_be_used = frame.has_kind(FrameKind::SharedChunk)
                && cursor.lost_ranges.last().is_some_and(|offsets| offset < offsets.start)
                && !erased_offsets.contains(&offset);
            Ok(match may_be_used {
                _ if kept_offsets.contains(&offset) => FrameAction::Keep,
                true if may_have_erased_rows => FrameAction::MarkLost,
                true => FrameAction::Keep,
                false => FrameAction::Erase,
            })
        };
        self.rewrite_copy(id, segment.length, segment.revision, choose_action).await
    }
}

/// Returns the sites of `frame`, and the offsets of the frames that it needs, including its own.
fn list_used_offsets(frame: &Frame) -> LedgerResult<(BitSet, Vec<u32>)> {
    let (sites, shared_chunks) = if frame.has_kind(FrameKind::Query) {
        let stored: StoredQuery<&[u8]> = frame.decode_payload()?;
        (stored.header.sites, stored.shared_chunks)
    } else if frame.has_kind(FrameKind::Chunk) {
        (frame.decode_payload::<(BitSet, &[u8])>()?.0, Vec::new())
    } else if frame.has_kind(FrameKind::Keys) {
        Default::default()
    } else {
        return Ok(Default::default());
    };
    Ok((sites, shared_chunks.into_iter().map(|(offset, _)| offset).chain([frame.location.offset]).collect()))
}
