//! Appends this coordinator's records to a write quorum, and keeps the acknowledged ones for its next checkpoint.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::QueryId;
use fedvar_ledger::manifest::{BitSet, WalEpoch, WalEpochId};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::holder::AppendBatch;
use super::pacing::PacedQueue;
use super::record::{Batch, BatchId, Record};
use crate::store::Store;

/// A larger record goes to a segment at once, because the log would write it twice, and its rows without compression.
const MAX_RECORD_SIZE: usize = 64 << 10;
const MAX_BATCH_RECORD_COUNT: usize = 256;
/// It is below the barrier's pause, so that the queries of one barrier find the writer idle and share a batch.
const MAX_PAUSE: Duration = Duration::from_millis(6);
const BURST_DURATION: Duration = Duration::from_millis(1);
/// A checkpoint starts early at this size.
const CHECKPOINT_SIZE: usize = 4 << 20;

/// A record, and the channel of its acknowledgement, which is dropped if it gets none.
type Append = (Arc<Record>, oneshot::Sender<()>);

#[derive(Default)]
struct Sequence {
    next_number: u64,
    numbers_in_flight: BTreeSet<u64>,
    acknowledged: Vec<(WalEpochId, Arc<Record>)>,
    acknowledged_size: usize,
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
        for (record, _) in acknowledged {
            sequence.acknowledged_size += record.estimate_size();
            sequence.acknowledged.push((batch.epoch_id, record.clone()));
        }
        if sequence.acknowledged_size >= CHECKPOINT_SIZE {
            self.checkpoint_urgency.notify_one();
        }
        self.checkpoint_need.notify_one();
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
        let mut appends = store.wal.writer.queue.take_batch(MAX_PAUSE, BURST_DURATION).await;
        while !appends.is_empty() {
            let batch = appends.split_off(appends.len().saturating_sub(MAX_BATCH_RECORD_COUNT));
            store.spawn(append_records(store.clone(), batch));
        }
    }
}

/// Tries write quorums until one has synced the records, or none is left without a holder that failed.
async fn append_records(store: Arc<Store>, mut appends: Vec<Append>) {
    let (writer, mut failed_indexes) = (&store.wal.writer, BitSet::default());
    while let Some(epoch) = store.find_open_epoch()
        && let Some(holder_indexes) = store.choose_write_quorum(&epoch, &failed_indexes)
    {
        let executor = store.ledger.get_executor_id();
        let own_index = holder_indexes.iter().find(|index| epoch.holders[*index as usize].1 == executor);
        // A writer outside its quorum could send rivals for a key to the one holder outside another quorum.
        appends.retain(|(record, _)| own_index.is_some() || record.get_key_hash().is_none());
        if appends.is_empty() {
            return;
        }
        let id = BatchId { writer: executor, sequence_number: writer.begin_batch() };
        let records = appends.iter().map(|(record, _)| record.clone()).collect();
        let batch = Arc::new(Batch { epoch_id: epoch.id, id, holder_indexes, records });
        match store.replicate_batch(&epoch, batch.clone(), own_index).await {
            Ok(refused_ids) => {
                appends.retain(|(record, _)| !record.is_result_of(&refused_ids));
                writer.end_batch(&batch, &appends);
                store.metrics.wal_record_count.inc_by(appends.len() as u64);
                return appends.into_iter().for_each(|(_, reply)| _ = reply.send(()));
            }
            Err(indexes) => {
                writer.end_batch(&batch, &[]);
                failed_indexes.insert_all(&indexes);
            }
        }
    }
}

impl Store {
    /// Returns the IDs that some holder refused, or else the indexes of the holders that failed.
    ///
    /// This node, at `own_index`, claims the keys first and accepts last. So it sends one query for each key, and
    /// lists only records that the whole quorum has accepted.
    async fn replicate_batch(
        &self,
        epoch: &WalEpoch,
        mut batch: Arc<Batch>,
        own_index: Option<u32>,
    ) -> Result<Vec<QueryId>, BitSet> {
        let mut refused_ids = Vec::new();
        if let Some(index) = own_index {
            let claimed = self.accept_batch(&batch, true).map_err(|_| BitSet::from_iter([index]))?;
            (refused_ids, batch) = (batch.list_omitted_ids(&claimed), claimed);
        }
        let append = async |index: u32, batch: Arc<Batch>| {
            let (address, incarnation) = &epoch.holders[index as usize];
            let (size, start_time) = (batch.estimate_size(), Instant::now());
            let request = AppendBatch { incarnation: *incarnation, batch, is_own: own_index == Some(index) };
            let result = self.call_quorum_member(address, size, request).await;
            result.inspect(|_| self.latencies.record_append(address, size, start_time.elapsed())).map_err(|_| index)
        };
        let other_indexes = batch.holder_indexes.iter().filter(|index| own_index != Some(*index));
        let mut failed_indexes = BitSet::default();
        for result in join_all(Vec::from_iter(other_indexes.map(|index| append(index, batch.clone())))).await {
            match result {
                Ok(ids) => refused_ids.extend(ids),
                Err(index) => failed_indexes.insert(index),
            }
        }
        if failed_indexes != BitSet::default() {
            return Err(failed_indexes);
        }
        if let Some(index) = own_index {
            let accepted = Arc::new(batch.filter_records(|record| !record.is_result_of(&refused_ids)));
            refused_ids.extend(append(index, accepted).await.map_err(|index| BitSet::from_iter([index]))?);
        }
        Ok(refused_ids)
    }

    /// Returns whether a write quorum has synced `record`. If not, it can still be committed, unless its key is taken.
    pub(crate) async fn append_to_wal(&self, record: Record) -> bool {
        if record.estimate_size() > MAX_RECORD_SIZE {
            return false;
        }
        if self.find_open_epoch().is_none() {
            // A closing then has less to commit.
            self.wal.writer.checkpoint_urgency.notify_waiters();
            return false;
        }
        let (reply, receiver) = oneshot::channel();
        self.wal.writer.queue.push_item((Arc::new(record), reply));
        receiver.await.is_ok()
    }
}
