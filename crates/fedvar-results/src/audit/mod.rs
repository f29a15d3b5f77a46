//! The audit log: every query and event, newest first.
//!
//! A record is first in the write-ahead log or, while its query runs, in the manifest, then in the query's segment, and once that
//! is sealed in a compressed block of an audit segment. For a while it is in two, so readers merge by ID.

mod abandoned;
pub(crate) mod backup;
mod events;
mod page;
mod position;
mod search;
mod shares;

use bytes::Bytes;
use fedvar_ledger::manifest::{BitSet, SegmentKind, Summary};
use fedvar_ledger::{LedgerResult, QueryId};
use fedvar_protocol::{Name, codec};
use serde::{Deserialize, Serialize};

pub(crate) use self::abandoned::MAX_ABANDONED_RECORDS_SIZE;
pub use self::events::EventDraft;
pub(crate) use self::events::encode_audit_frames;
pub use self::page::AuditPage;
pub use self::position::AuditPosition;
pub use self::search::AuditFilter;
pub(crate) use self::search::{SearchAudit, extract_records};
pub(crate) use self::shares::run_share_count;
use crate::queries::{QueryHeader, hash_owner};
use crate::segment::batch::PlainFrames;
use crate::segment::frame::{FrameKind, compress_value};
use crate::store::Store;

/// The uncompressed size at which a block ends.
const BLOCK_SIZE: usize = 256 << 10;
const OWNER_FILTER_BIT_COUNT: u32 = 1 << 14;

/// The bytes are opaque to the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditSubject {
    /// [`crate::Submission::request`].
    Query(Bytes),
    Event(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    pub id: QueryId,
    pub owner: Name,
    pub time_unix_ms: u64,
    /// The sites whose data the query used.
    pub sites: BitSet,
    pub subject: AuditSubject,
}

impl AuditRecord {
    pub(crate) fn from_query(header: QueryHeader, request: Bytes) -> Self {
        let QueryHeader { id, owner, submitted_at_unix_ms, sites } = header;
        Self { id, owner, time_unix_ms: submitted_at_unix_ms, sites, subject: AuditSubject::Query(request) }
    }

    fn get_position(&self) -> AuditPosition {
        AuditPosition { time_unix_ms: self.time_unix_ms, id: self.id }
    }

    fn estimate_size(&self) -> usize {
        let (AuditSubject::Query(bytes) | AuditSubject::Event(bytes)) = &self.subject;
        64 + bytes.len()
    }
}

fn list_owner_bits(owner: &str) -> [u32; 2] {
    let hash = hash_owner(owner);
    [hash as u32, (hash >> 24) as u32].map(|bits| bits % OWNER_FILTER_BIT_COUNT)
}

/// A block is a summary, and the compressed records.
fn encode_blocks(mut records: &[AuditRecord]) -> PlainFrames {
    let mut frames = PlainFrames::new(FrameKind::AuditBlock, Summary::default());
    while !records.is_empty() {
        let (mut summary, mut size, mut count) = (Summary::default(), 0, 0);
        while let Some(record) = records.get(count).filter(|_| size < BLOCK_SIZE) {
            summary.add_record(record.id, record.time_unix_ms, &record.sites);
            list_owner_bits(&record.owner).into_iter().for_each(|bit| frames.summary.owners.insert(bit));
            (size, count) = (size + record.estimate_size(), count + 1);
        }
        let payload = codec::encode(&(&summary, compress_value(&&records[..count])));
        for record in &records[..count] {
            let byte_count = payload.len() * record.estimate_size() / size;
            *frames.byte_counts_by_owner.entry(hash_owner(&record.owner)).or_default() += byte_count as u32;
        }
        frames.add_payload(payload.into(), None);
        frames.summary.add_summary(&summary);
        records = &records[count..];
    }
    frames
}

impl Store {
    pub async fn append_audit_records(&self, records: Vec<AuditRecord>) -> LedgerResult<()> {
        if records.is_empty() {
            return Ok(());
        }
        let frames = self.local.run_computation(move || encode_blocks(&records)).await?;
        self.get_writer(SegmentKind::Audit).write_frames(frames).await.map(drop)
    }
}
