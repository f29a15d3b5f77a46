//! Events: the audit records that belong to no query, such as an admin's action. They need no quota.
//!
//! An action first commits a provisional event to the manifest, so that no crash can leave it without a record.
//! The manifest also keeps each event that a segment cannot take in time, until the leader has moved it to one.

use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::manifest::{BitSet, ManifestCommand, PendingEvent, SegmentKind, Summary};
use fedvar_ledger::{LedgerError, LedgerResult, QueryId};
use fedvar_protocol::{Name, codec};
use tokio::time::timeout;

use super::{AuditRecord, AuditSubject};
use crate::segment::batch::PlainFrames;
use crate::segment::frame::FrameKind;
use crate::store::{ResultStore, Store};

/// After this time, an event is committed to the manifest instead.
const SEGMENT_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// A provisional event of this age is moved to a segment. It exceeds the longest `wait` of a request.
const MAX_ACTION_DURATION_MS: u64 = 2 * 3_600_000;
const MAX_MOVED_EVENT_COUNT: usize = 100;

#[derive(Clone, Debug)]
pub struct EventDraft {
    pub actor: Name,
    /// Opaque to the store.
    pub content: Bytes,
    /// The provisional event that this one replaces.
    pub replaced_id: Option<QueryId>,
    /// Without `replaced_id`, the manifest takes the event only while its events have fewer bytes than this.
    pub max_pending_size: usize,
}

impl From<PendingEvent> for AuditRecord {
    fn from(PendingEvent { id, actor, time_unix_ms, content, .. }: PendingEvent) -> Self {
        Self { id, owner: actor, time_unix_ms, sites: BitSet::default(), subject: AuditSubject::Event(content) }
    }
}

pub(crate) fn encode_audit_frames(records: &[AuditRecord]) -> PlainFrames {
    let mut frames = PlainFrames::new(FrameKind::Event, Summary::default());
    for record in records {
        frames.summary.add_record(record.id, record.time_unix_ms, &record.sites);
        frames.add_payload(codec::encode(record).into(), None);
    }
    frames
}

impl Store {
    fn create_event(&self, draft: &EventDraft, is_provisional: bool) -> PendingEvent {
        let (id, time_unix_ms) = (self.ledger.create_query_id(), self.ledger.get_unix_time_ms());
        PendingEvent { id, actor: draft.actor.clone(), time_unix_ms, content: draft.content.clone(), is_provisional }
    }

    async fn write_events(&self, events: Vec<PendingEvent>) -> LedgerResult<()> {
        self.write_records(&events.into_iter().map(AuditRecord::from).collect::<Vec<_>>()).await
    }

    /// Writes `records` to a segment of queries. They are outside the quota.
    pub(super) async fn write_records(&self, records: &[AuditRecord]) -> LedgerResult<()> {
        self.get_writer(SegmentKind::Queries).write_frames(encode_audit_frames(records)).await.map(drop)
    }

    async fn add_pending_event(&self, event: PendingEvent, draft: &EventDraft) -> LedgerResult<()> {
        let size: usize = self.ledger.read_manifest().pending_events.values().map(|event| event.content.len()).sum();
        if draft.replaced_id.is_none() && size >= draft.max_pending_size {
            return Err(LedgerError::Unavailable(format!(
                "{size} bytes of audit events wait for a segment; check the coordinators' disks"
            )));
        }
        let removed_ids = Vec::from_iter(draft.replaced_id);
        self.ledger.change_manifest(ManifestCommand::ChangeEvents { added: Some(event), removed_ids }).await.map(drop)
    }

    async fn remove_pending_events(&self, removed_ids: Vec<QueryId>) -> LedgerResult<()> {
        if removed_ids.is_empty() {
            return Ok(());
        }
        self.ledger.propose_manifest_change(ManifestCommand::ChangeEvents { added: None, removed_ids }).await.map(drop)
    }

    /// An interrupted call leaves some events twice, which readers merge.
    pub(crate) async fn move_pending_events(&self) -> LedgerResult<()> {
        let time_ms = self.ledger.get_clock().time_ms;
        let is_due = |event: &&PendingEvent| {
            !event.is_provisional || event.id.get_ledger_time_ms() + MAX_ACTION_DURATION_MS < time_ms
        };
        let events: Vec<_> = {
            let manifest = self.ledger.read_manifest();
            manifest.pending_events.values().filter(is_due).take(MAX_MOVED_EVENT_COUNT).cloned().collect()
        };
        if events.is_empty() {
            return Ok(());
        }
        let ids = events.iter().map(|event| event.id).collect();
        self.write_events(events).await?;
        self.remove_pending_events(ids).await
    }
}

impl ResultStore {
    /// Records an action that has not ended.
    pub async fn record_provisional_event(&self, draft: &EventDraft) -> LedgerResult<QueryId> {
        let event = self.store.create_event(draft, true);
        let id = event.id;
        self.store.add_pending_event(event, draft).await.map(|()| id)
    }

    /// Removes the provisional event of an action that was refused.
    pub async fn remove_provisional_event(&self, id: QueryId) -> LedgerResult<()> {
        self.store.remove_pending_events(vec![id]).await
    }

    /// Returns when a majority has the event, in a segment or in the manifest.
    pub async fn record_event(&self, draft: &EventDraft) -> LedgerResult<()> {
        let (store, event) = (&self.store, self.store.create_event(draft, false));
        let write = store.write_events(vec![event.clone()]);
        if !matches!(timeout(SEGMENT_WRITE_TIMEOUT, write).await, Ok(Ok(()))) {
            return store.add_pending_event(event, draft).await;
        }
        // If this fails, the log has both events.
        let _ = store.remove_pending_events(Vec::from_iter(draft.replaced_id)).await;
        Ok(())
    }
}
