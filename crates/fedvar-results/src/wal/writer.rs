//! Appends this coordinator's records to a write quorum, and keeps the acknowledged ones for its next checkpoint.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{BitSet, KeyHash, WalEpoch, WalEpochId};
use fedvar_ledger::{LedgerError, LedgerResult, QueryId};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use super::CatalogCheck;
use super::append::{AppendBatch, ProvisionalRecords};
use super::pacing::PacedQueue;
use super::record::{Batch, BatchId, Record};
use crate::store::Store;

/// A larger record goes to a segment at once, because the log would write it twice, and its rows without compression.
const MAX_RECORD_SIZE: usize = 64 << 10;
const MAX_BATCH_RECORD_COUNT: usize = 256;
/// A checkpoint starts early at this size.
const CHECKPOINT_SIZE: usize = 4 << 20;
/// For this long after an epoch has ended, records wait for the next. Through Raft, each key would need its own survey.
const EPOCH_CHANGE_TIMEOUT: Duration = Duration::from_secs(1);
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(5);

struct Append {
    record: Arc<Record>,
    /// The catalog version and the key of a provisional record.
    condition: Option<(u64, Option<KeyHash>)>,
    /// Dropped unless the record is acknowledged.
    reply: oneshot::Sender<()>,
}

/// Why an attempt to append a batch has acknowledged nothing.
enum Failure {
    EpochChange,
    Holders(BitSet),
    NoWriteQuorum,
}

impl Failure {
    fn from_errors(errors: impl IntoIterator<Item = (u32, LedgerError)>) -> Self {
        let faults = errors.into_iter().filter(|(_, error)| !matches!(error, LedgerError::EpochNotOpen(_)));
        let indexes = BitSet::from_iter(faults.map(|(index, _)| index));
        if indexes == BitSet::default() { Self::EpochChange } else { Self::Holders(indexes) }
    }
}

#[derive(Default)]
struct Sequence {
    next_number: u64,
    numbers_in_flight: BTreeSet<u64>,
    acknowledged: Vec<(WalEpochId, Arc<Record>)>,
    acknowledged_size: usize,
    /// The epoch and the sequence number of the acknowledged batch with the highest number.
    last_acknowledgement: Option<(WalEpochId, u64)>,
    /// The first failure for a change of the epoch since the last acknowledgement.
    epoch_change_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct WalWriter {
    queue: PacedQueue<Append>,
    sequence: Mutex<Sequence>,
    /// Notified when a batch has ended.
    pub checkpoint_need: Notify,
    /// Notified when a checkpoint should not wait for its interval.
    pub checkpoint_urgency: Notify,
}

impl WalWriter {
    fn begin_batch(&self) -> u64 {
        let mut sequence = self.sequence.lock();
        let number = sequence.next_number;
        sequence.next_number += 1;
        sequence.numbers_in_flight.insert(number);
        number
    }

    fn end_batch(&self, batch: &Batch, acknowledged: &[Append]) {
        let mut sequence = self.sequence.lock();
        sequence.numbers_in_flight.remove(&batch.id.sequence_number);
        sequence.epoch_change_time.take_if(|_| !acknowledged.is_empty());
        let is_last = sequence.last_acknowledgement.is_none_or(|(_, number)| number < batch.id.sequence_number);
        if is_last && !acknowledged.is_empty() {
            sequence.last_acknowledgement = Some((batch.epoch_id, batch.id.sequence_number));
        }
        for Append { record, .. } in acknowledged {
            sequence.acknowledged_size += record.estimate_size();
            sequence.acknowledged.push((batch.epoch_id, record.clone()));
        }
        if sequence.acknowledged_size >= CHECKPOINT_SIZE {
            self.checkpoint_urgency.notify_one();
        }
        self.checkpoint_need.notify_one();
    }

    pub fn get_last_acknowledgement(&self) -> Option<(WalEpochId, u64)> {
        self.sequence.lock().last_acknowledgement
    }

    /// Returns the records that were acknowledged since the last call, and a sequence number below which no batch has others.
    pub fn take_acknowledged_records(&self) -> (Vec<(WalEpochId, Arc<Record>)>, u64) {
        let mut sequence = self.sequence.lock();
        sequence.acknowledged_size = 0;
        let end_number = sequence.numbers_in_flight.first().copied().unwrap_or(sequence.next_number);
        (std::mem::take(&mut sequence.acknowledged), end_number)
    }
}

pub(super) async fn run_appends(store: Arc<Store>) {
    loop {
        let mut appends = store.wal.writer.queue.take_batch().await;
        while appends.len() > MAX_BATCH_RECORD_COUNT {
            store.spawn(append_records(store.clone(), appends.split_off(appends.len() - MAX_BATCH_RECORD_COUNT)));
        }
        store.spawn(append_records(store.clone(), appends));
    }
}

/// Tries write quorums until one has synced the records, or none is left without a holder that failed.
async fn append_records(store: Arc<Store>, mut appends: Vec<Append>) {
    let (writer, mut failed_indexes) = (&store.wal.writer, BitSet::default());
    while store.ledger.is_ready() {
        match store.attempt_append(&mut appends, &failed_indexes).await {
            Ok(()) => {
                store.metrics.wal_record_count.inc_by(appends.len() as u64);
                return appends.into_iter().for_each(|append| _ = append.reply.send(()));
            }
            Err(Failure::Holders(indexes)) => failed_indexes.insert_all(&indexes),
            Err(Failure::NoWriteQuorum) => return,
            Err(Failure::EpochChange) => {
                // A closing then has less to commit.
                writer.checkpoint_urgency.notify_waiters();
                let start_time = *writer.sequence.lock().epoch_change_time.get_or_insert_with(Instant::now);
                if start_time.elapsed() >= EPOCH_CHANGE_TIMEOUT || !store.tuning.uses_wal {
                    return;
                }
                sleep(EPOCH_POLL_INTERVAL).await;
                failed_indexes = BitSet::default();
            }
        }
    }
}

impl Store {
    /// Removes the provisional records whose catalog this node knows to be outdated, and describes the others.
    fn prepare_provisional_records(&self, appends: &mut Vec<Append>) -> Option<Arc<ProvisionalRecords>> {
        appends.iter().find(|append| append.condition.is_some())?;
        let position = self.ledger.read_applied_position();
        let current_version = position.as_ref().map(|_| self.ledger.get_local_catalog().version);
        appends.retain(|append| append.condition.is_none_or(|(version, _)| Some(version) == current_version));
        let mut provisional =
            ProvisionalRecords { position: position?, result_ids: Vec::new(), audit_records: Vec::new() };
        for Append { record, condition, .. } in appends {
            match (condition, &record.result) {
                (Some(_), Some(_)) => provisional.result_ids.push(record.header.id),
                (Some((_, key_hash)), None) => provisional.audit_records.push((record.header.id, *key_hash)),
                (None, _) => {}
            }
        }
        Some(Arc::new(provisional))
    }

    /// Sends one batch to the best write quorum. On success, `appends` keeps only the acknowledged records.
    async fn attempt_append(&self, appends: &mut Vec<Append>, failed_indexes: &BitSet) -> Result<(), Failure> {
        let (writer, executor) = (&self.wal.writer, self.ledger.get_executor_id());
        let epoch = self.find_open_epoch().ok_or(Failure::EpochChange)?;
        let holder_indexes = self.choose_write_quorum(&epoch, failed_indexes).ok_or(Failure::NoWriteQuorum)?;
        let own_index = holder_indexes.iter().find(|index| epoch.holders[*index as usize].1 == executor);
        // A writer outside its quorum could send rivals for a key to the one holder outside another quorum.
        appends.retain(|append| own_index.is_some() || append.record.get_key_hash().is_none());
        let provisional = self.prepare_provisional_records(appends);
        if appends.is_empty() {
            return Ok(());
        }
        let id = BatchId { writer: executor, sequence_number: writer.begin_batch() };
        let records = appends.iter().map(|append| append.record.clone()).collect();
        let batch = Arc::new(Batch { epoch_id: epoch.id, id, holder_indexes, records });
        let result = self.replicate_batch(&epoch, batch.clone(), provisional, own_index).await;
        let result = result.map(|refused_ids| {
            let refused_ids = BTreeSet::from_iter(refused_ids);
            appends.retain(|append| !refused_ids.contains(&append.record.header.id));
        });
        writer.end_batch(&batch, if result.is_ok() { appends } else { &[] });
        result
    }

    /// Returns the IDs that some holder refused, or whose catalog no majority has confirmed.
    ///
    /// This node, at `own_index`, claims the keys first and accepts last. So it sends one query for each key, and
    /// lists only records that the whole quorum has accepted.
    async fn replicate_batch(
        &self,
        epoch: &WalEpoch,
        mut batch: Arc<Batch>,
        provisional: Option<Arc<ProvisionalRecords>>,
        own_index: Option<u32>,
    ) -> Result<Vec<QueryId>, Failure> {
        let mut refused_ids = Vec::new();
        if let Some(index) = own_index {
            let claimed = self.accept_batch(&batch, true).map_err(|error| Failure::from_errors([(index, error)]))?;
            (refused_ids, batch) = (batch.list_omitted_ids(&claimed), claimed);
        }
        let append = async |index: u32, batch: Arc<Batch>, provisional| {
            let (address, incarnation) = &epoch.holders[index as usize];
            let (size, start_time) = (batch.estimate_size(), Instant::now());
            let is_own = own_index == Some(index);
            let request = AppendBatch { incarnation: *incarnation, batch, provisional, is_own };
            let reply = self.call_quorum_member(address, size, request).await.map_err(|error| (index, error))?;
            self.latencies.record_append(address, size, start_time.elapsed());
            Ok(reply)
        };
        let other_indexes = batch.holder_indexes.iter().filter(|index| own_index != Some(*index));
        let calls = Vec::from_iter(other_indexes.map(|index| append(index, batch.clone(), provisional.clone())));
        let (mut confirmations, mut errors) = (Vec::new(), Vec::new());
        for result in join_all(calls).await {
            match result {
                Ok(reply) => {
                    refused_ids.extend(reply.refused_ids);
                    confirmations.extend(reply.confirmation);
                }
                Err(error) => errors.push(error),
            }
        }
        if !errors.is_empty() {
            return Err(Failure::from_errors(errors));
        }
        if let Some(provisional) = provisional.filter(|records| !records.position.is_confirmed_by(&confirmations)) {
            refused_ids.extend(provisional.list_ids());
        }
        if let Some(index) = own_index {
            let reply = append(index, batch.without_queries(&refused_ids), None).await;
            refused_ids.extend(reply.map_err(|error| Failure::from_errors([error]))?.refused_ids);
        }
        Ok(refused_ids)
    }

    async fn wait_for_append(&self, record: Arc<Record>, condition: Option<(u64, Option<KeyHash>)>) -> bool {
        let (reply, receiver) = oneshot::channel();
        self.wal.writer.queue.push_item(Append { record, condition, reply });
        receiver.await.is_ok()
    }

    /// Returns whether one other holder's confirmation completes a majority with this node's.
    fn can_append_provisional_result(&self) -> bool {
        let (epoch, executor) = (&self.ledger.read_manifest().header.wal_epoch, self.ledger.get_executor_id());
        epoch.write_quorum_size <= 2 && epoch.holders.iter().any(|(_, incarnation)| *incarnation == executor)
    }

    /// Confirms `check`, and returns whether a write quorum has synced `record`.
    ///
    /// If none has, or after an error, `record` can still be committed, unless its key is taken or its catalog outdated.
    pub(crate) async fn append_to_wal(&self, record: Record, check: Option<&CatalogCheck>) -> LedgerResult<bool> {
        let (is_small, record) = (record.estimate_size() <= MAX_RECORD_SIZE, Arc::new(record));
        if let Some(check) = check.filter(|check| !check.is_confirmed()) {
            let is_result = record.result.is_some();
            if is_small
                && !check.is_outdated()
                && (!is_result || self.can_append_provisional_result())
                && self.wait_for_append(record.clone(), Some((check.catalog_version, check.key_hash))).await
            {
                // The verdict of a concurrent barrier can be first only if `record` is an audit record.
                return check.record_verdict(self, true).map(|()| true);
            }
            // The holders may know the key of a result from that attempt, and its commit checks the key anyway.
            self.decide_check(check, check.key_hash.filter(|_| !is_result)).await?;
        }
        Ok(is_small && self.wait_for_append(record, None).await)
    }
}
