//! Commits records of the write-ahead log to segments and the manifest. Any coordinator can, and more than once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{Location, ManifestCommand, Precondition, SegmentKind, WalCommand, WalEpochId, WalState};
use fedvar_ledger::{LedgerError, LedgerResult};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::record::{LoggedResult, Record};
use crate::audit::encode_audit_frames;
use crate::queries::{FinishedQuery, hash_owner, ignore_removal};
use crate::segment::batch::{BatchBuilder, Item, PlainFrames};
use crate::segment::writer::WRITE_TIMEOUT;
use crate::store::{ResultStore, Store};
use crate::{AuditRecord, IdempotencyKey, Outcome};

/// A checkpoint costs as much CPU as 30 cached answers. The quota and the status lag by this much.
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The other voters may be stopping too.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_GROUP_SIZE: usize = 512 << 10;

/// Records that go to one batch of a segment.
struct RecordGroup {
    queries: Vec<FinishedQuery>,
    audit_frames: PlainFrames,
}

impl Item for RecordGroup {
    fn add_to_batch(&self, builder: &mut BatchBuilder) -> Vec<Location> {
        self.audit_frames.add_to_batch(builder);
        self.queries.iter().flat_map(|query| query.add_to_batch(builder)).collect()
    }
}

pub(super) async fn run_checkpoints(store: Arc<Store>) {
    let writer = &store.wal.writer;
    loop {
        writer.checkpoint_need.notified().await;
        let _ = timeout(CHECKPOINT_INTERVAL, writer.checkpoint_urgency.notified()).await;
        let (records, sequence_number) = writer.take_acknowledged_records();
        while store.write_checkpoint(&records, sequence_number).await.is_err() {
            sleep(RETRY_DELAY).await;
            store.ledger.wait_until_ready().await;
        }
    }
}

impl ResultStore {
    /// Commits the records that this coordinator has acknowledged, so that a stopped cluster needs no file of the log.
    pub async fn commit_wal(&self) {
        let (store, writer) = (&self.store, &self.store.wal.writer);
        let Some((epoch_id, sequence_number)) = writer.get_last_acknowledgement() else { return };
        let is_pending = || {
            let epoch = store.get_wal_epoch();
            epoch.id == epoch_id && !epoch.is_checkpointed(store.ledger.get_executor_id(), sequence_number)
        };
        let wait = async {
            while store.ledger.is_ready() && is_pending() {
                writer.checkpoint_urgency.notify_one();
                sleep(RETRY_DELAY / 10).await;
            }
        };
        let _ = timeout(SHUTDOWN_TIMEOUT, wait).await;
    }
}

/// Removes each audit record that an acknowledged result of its query makes redundant.
fn remove_redundant_audit_records(records: &mut Vec<Arc<Record>>) {
    if records.iter().all(|record| record.result.is_some()) {
        return;
    }
    let results = records.iter().filter(|record| record.result.is_some());
    let sites_by_id: HashMap<_, _> = results.map(|record| (record.header.id, record.header.sites.clone())).collect();
    records
        .retain(|record| record.result.is_some() || sites_by_id.get(&record.header.id) != Some(&record.header.sites));
}

impl Store {
    async fn write_checkpoint(&self, records: &[(WalEpochId, Arc<Record>)], sequence_number: u64) -> LedgerResult<()> {
        // An older epoch would make the records of the current one look committed.
        let report_load = || LedgerError::Unavailable("the ledger is catching up".into());
        let epoch = self.find_confirmed_epoch().ok_or_else(report_load)?;
        if epoch.state == WalState::Closed {
            return Ok(());
        }
        let current_records = records.iter().filter(|(epoch_id, _)| *epoch_id == epoch.id);
        let mut records = Vec::from_iter(current_records.map(|(_, record)| record.clone()));
        remove_redundant_audit_records(&mut records);
        self.commit_records(epoch.id, &records).await?;
        let command = WalCommand::AdvanceCheckpoint { writer: self.ledger.get_executor_id(), sequence_number };
        self.ledger.propose_manifest_change(ManifestCommand::ChangeWalEpoch(epoch.id, command)).await.map(drop)
    }

    /// Returns when the ledger has each of `records` or another query with its key, or has opened a later epoch.
    ///
    /// A record with a key must be acknowledged, or be the only candidate of a survey that locked the key.
    pub(super) async fn commit_records(&self, epoch_id: WalEpochId, records: &[Arc<Record>]) -> LedgerResult<()> {
        let mut size = 0;
        let groups = records.split_inclusive(|record| {
            size = record.estimate_size() + if size >= MAX_GROUP_SIZE { 0 } else { size };
            size >= MAX_GROUP_SIZE
        });
        try_join_all(Vec::from_iter(groups.map(|records| self.commit_group(epoch_id, records)))).await.map(drop)
    }

    async fn commit_group(&self, wal_epoch: WalEpochId, records: &[Arc<Record>]) -> LedgerResult<()> {
        let describe = |record: &Arc<Record>| AuditRecord::from_query(record.header.clone(), record.request.clone());
        let mut audit_records = Vec::from_iter(records.iter().filter(|record| record.result.is_none()).map(describe));
        loop {
            let mut queries = Vec::new();
            for record in records {
                let Some(result) = &record.result else { continue };
                let Some(checked_batch_count) = self.check_novelty(record, result).await? else { continue };
                queries.push(FinishedQuery {
                    header: record.header.clone(),
                    owner: hash_owner(&record.header.owner),
                    request: record.request.clone(),
                    key_hash: result.key_hash,
                    outcome: Outcome { document: result.document.clone(), chunks: result.chunks.clone() },
                    finished_at_ms: Some(result.finished_at_ms),
                    precondition: Precondition::IsNewInEpoch { checked_batch_count, wal_epoch },
                });
            }
            if queries.is_empty() && audit_records.is_empty() {
                return Ok(());
            }
            let group = RecordGroup { queries, audit_frames: encode_audit_frames(&std::mem::take(&mut audit_records)) };
            if self.get_writer(SegmentKind::Queries).write_item(Arc::new(group), WRITE_TIMEOUT).await?.is_some() {
                return Ok(());
            }
            self.pass_barrier().await?;
            if self.get_wal_epoch().id != wal_epoch {
                return Ok(());
            }
        }
    }

    /// Returns a number of batches that have neither the ID nor the key of `record`, or `None` if the ledger has either.
    async fn check_novelty(&self, record: &Record, result: &LoggedResult) -> LedgerResult<Option<u64>> {
        let (id, key_hash) = (record.header.id, result.key_hash);
        let batch_count = {
            let manifest = self.ledger.read_manifest();
            if result.checked_batch_count >= manifest.header.indexed_batch_count {
                let is_new = manifest.is_new_query(id, key_hash, result.checked_batch_count, &manifest.clock);
                return Ok(is_new.then_some(manifest.batch_count));
            }
            manifest.batch_count
        };
        let search_indexes = async {
            if ignore_removal(self.find_entry(id).await)?.flatten().is_some() {
                return Ok(None);
            }
            let Some(mut key) = key_hash.map(IdempotencyKey::from_hash) else { return Ok(Some(batch_count)) };
            let is_unused = matches!(ignore_removal(self.find_query_by_key(&mut key).await)?, Some(None));
            Ok(is_unused.then_some(batch_count))
        };
        Box::pin(search_indexes).await
    }
}
