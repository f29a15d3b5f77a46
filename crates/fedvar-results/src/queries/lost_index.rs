//! The idempotency keys of an index that no coordinator can read.
//!
//! A list in a segment of rows, which no release or erasure removes, shows which keys are used. So do the frames of the
//! queries, but not which of two frames with one ID or key the ledger accepted. Such a key is therefore refused, and
//! never answered from a frame.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use fedvar_ledger::manifest::{Generation, IndexFile, KeyHash, SegmentId, SegmentKind, Summary, Tombstone};
use fedvar_ledger::{LedgerError, LedgerResult};

use super::StoredQuery;
use super::lookup::ignore_removal;
use crate::segment::batch::PlainFrames;
use crate::segment::frame::{FrameKind, compress_value, decompress_value};
use crate::segment::reader::FrameCursor;
use crate::store::Store;

/// The latest finish time of the queries with each key.
type FinishTimes = HashMap<KeyHash, u64>;

#[derive(Default)]
pub(crate) struct RecoveredKeys {
    is_requested: AtomicBool,
    finish_times_ms: OnceLock<FinishTimes>,
}

impl RecoveredKeys {
    pub fn request_scan(&self) {
        self.is_requested.store(true, Ordering::Relaxed);
    }

    /// Succeeds if no query with `key_hash` has finished since `horizon_ms`.
    pub fn require_unused_key(&self, key_hash: &KeyHash, horizon_ms: u64) -> LedgerResult<()> {
        let Some(finish_times_ms) = self.finish_times_ms.get() else {
            self.request_scan();
            return Err(LedgerError::Unavailable("the idempotency keys of a lost index are being recovered".into()));
        };
        match finish_times_ms.get(key_hash).is_some_and(|&time_ms| time_ms >= horizon_ms) {
            true => Err(LedgerError::QueryRemoved("all copies of its index were lost".into())),
            false => Ok(()),
        }
    }

    /// Reads the keys from every segment whose IDs overlap those of `file`, once that was requested.
    pub async fn run_requested_scan(&self, store: &Store, file: IndexFile) -> LedgerResult<()> {
        if !self.is_requested.load(Ordering::Relaxed) || self.finish_times_ms.get().is_some() {
            return Ok(());
        }
        let mut finish_times_ms = FinishTimes::new();
        for (id, segment) in store.list_segments() {
            let overlaps = segment.summary.ids.is_some_and(|(first, last)| first <= file.ids.1 && file.ids.0 <= last);
            if matches!(segment.kind, SegmentKind::Queries | SegmentKind::Rows) && overlaps {
                collect_keys(store, id, segment.length, &mut finish_times_ms).await?;
            }
        }
        self.finish_times_ms.get_or_init(|| finish_times_ms);
        Ok(())
    }
}

/// Returns `None` if no query of `generation` has a key.
pub(crate) fn encode_key_list(generation: &Generation) -> Option<PlainFrames> {
    let entries = generation.entries.iter();
    let keys: Vec<_> = entries.clone().filter_map(|entry| Some((entry.key_hash?, entry.finished_at_ms))).collect();
    let ids = entries.map(|entry| entry.id);
    let mut frames =
        PlainFrames::new(FrameKind::Keys, Summary { ids: ids.clone().min().zip(ids.max()), ..Default::default() });
    frames.add_payload(compress_value(&keys), None);
    (!keys.is_empty()).then_some(frames)
}

async fn collect_keys(
    store: &Store,
    id: SegmentId,
    length: u32,
    finish_times_ms: &mut FinishTimes,
) -> LedgerResult<()> {
    let mut add_key = |key_hash, finished_at_ms: u64| {
        let time_ms = finish_times_ms.entry(key_hash).or_default();
        *time_ms = finished_at_ms.max(*time_ms);
    };
    let mut cursor = FrameCursor::new(store, id, length);
    while let Some(frames) = ignore_removal(cursor.read_page().await)?.flatten() {
        for frame in frames {
            if frame.has_kind(FrameKind::Query) {
                let stored: StoredQuery<&[u8]> = frame.decode_payload()?;
                stored.key_hash.into_iter().for_each(|key_hash| add_key(key_hash, stored.finished_at_ms));
            } else if frame.has_kind(FrameKind::Keys) {
                let keys: Vec<(KeyHash, u64)> = decompress_value(&frame.get_payload())?;
                keys.into_iter().for_each(|(key_hash, finished_at_ms)| add_key(key_hash, finished_at_ms));
            }
        }
    }
    // They are read last, so that they include each frame that a rewrite has removed meanwhile.
    for tombstone in store.ledger.list_tombstones(id).await?.into_values() {
        if let Tombstone::ReleasedWithKey(key_hash, finished_at_ms) = tombstone {
            add_key(key_hash, finished_at_ms);
        }
    }
    Ok(())
}
