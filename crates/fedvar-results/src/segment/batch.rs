//! Lays out the frames of one batch, and collects what its commit tells the ledger.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use fedvar_ledger::QueryId;
use fedvar_ledger::manifest::{Batch, Location, OwnerHash, Summary, UploadedRows};
use fedvar_protocol::Digest;
use parking_lot::Mutex;

use super::frame::{FrameKind, HEADER_SIZE, encode_frame};

/// The size of a full batch, which a link of 20 Mbit/s transfers in under a second.
pub const MAX_SMALL_ITEM_SIZE: usize = 2 << 20;

/// The row chunks of the open segment, by the digest of their content.
pub type SharedChunks = Arc<Mutex<HashMap<Digest, Location>>>;

pub struct BatchBuilder {
    pub batch: Batch,
    pub frames: Vec<u8>,
    pub shared_chunks: SharedChunks,
    /// The earlier chunks to which the batch refers.
    pub reused_chunks: BTreeSet<Location>,
    pub uploads: Vec<(QueryId, UploadedRows)>,
}

impl BatchBuilder {
    pub fn add_frame(&mut self, kind: FrameKind, payload: &[u8]) -> Location {
        let location = encode_frame(self.batch.segment, self.batch.length, kind, payload, &mut self.frames);
        self.batch.length += location.size;
        location
    }
}

/// Frames that go to one segment together. They are laid out again if the batch fails.
pub trait Item: Send + Sync {
    /// Returns the locations that the item's sender needs.
    fn add_to_batch(&self, builder: &mut BatchBuilder) -> Vec<Location>;

    /// Returns whether the item would delay the others of its kind on a slow link.
    fn is_large(&self) -> bool {
        false
    }
}

/// Frames whose payloads do not depend on their locations.
pub struct PlainFrames {
    pub kind: FrameKind,
    pub payloads: Vec<Bytes>,
    pub summary: Summary,
    /// The parts of the frames that count against the shares of users.
    pub byte_counts_by_owner: BTreeMap<OwnerHash, u32>,
}

impl PlainFrames {
    pub fn new(kind: FrameKind, summary: Summary) -> Self {
        Self { kind, payloads: Vec::new(), summary, byte_counts_by_owner: BTreeMap::new() }
    }

    pub fn add_payload(&mut self, payload: Bytes, owner: Option<OwnerHash>) {
        if let Some(owner) = owner {
            *self.byte_counts_by_owner.entry(owner).or_default() += (HEADER_SIZE + payload.len()) as u32;
        }
        self.payloads.push(payload);
    }
}

impl Item for PlainFrames {
    fn add_to_batch(&self, builder: &mut BatchBuilder) -> Vec<Location> {
        let locations: Vec<_> = self.payloads.iter().map(|payload| builder.add_frame(self.kind, payload)).collect();
        builder.batch.row_byte_counts.extend(self.byte_counts_by_owner.clone());
        builder.batch.summary.add_summary(&self.summary);
        locations
    }

    fn is_large(&self) -> bool {
        self.kind == FrameKind::Event && self.payloads.iter().map(Bytes::len).sum::<usize>() > MAX_SMALL_ITEM_SIZE
    }
}
