//! Decides from the replies to a survey which query has each idempotency key. It does no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_ledger::QueryId;
use fedvar_ledger::manifest::{BitSet, KeyHash, WalEpoch};

use super::record::{Batch, BatchId, Record};

/// The record of one batch and query, and the holders that listed it.
struct Attempt {
    batch_id: BatchId,
    record: Arc<Record>,
    holder_indexes: BitSet,
    listing_indexes: BitSet,
}

#[derive(Default)]
pub(super) struct Replies {
    intact_indexes: BitSet,
    /// By all that can tell two records of one batch apart.
    unkeyed_records: BTreeMap<(BatchId, QueryId, bool, BitSet), Arc<Record>>,
    attempts_by_key: BTreeMap<KeyHash, Vec<Attempt>>,
}

/// The records that may have been acknowledged.
#[derive(Default)]
pub(super) struct Findings {
    pub unkeyed_records: Vec<Arc<Record>>,
    /// One for each key.
    pub keyed_records: Vec<Arc<Record>>,
}

impl Attempt {
    fn get_query_id(&self) -> QueryId {
        self.record.header.id
    }
}

impl Replies {
    pub fn add_reply(&mut self, index: u32, is_intact: bool, batches: Vec<Batch>) {
        if is_intact {
            self.intact_indexes.insert(index);
        }
        for Batch { id: batch_id, holder_indexes, records, .. } in batches {
            for record in records {
                let (id, has_result) = (record.header.id, record.result.is_some());
                let Some(key_hash) = record.get_key_hash() else {
                    self.unkeyed_records.insert((batch_id, id, has_result, record.header.sites.clone()), record);
                    continue;
                };
                let attempts = self.attempts_by_key.entry(key_hash).or_default();
                match attempts.iter_mut().find(|attempt| (attempt.batch_id, attempt.get_query_id()) == (batch_id, id)) {
                    Some(attempt) => attempt.listing_indexes.insert(index),
                    None => {
                        let (holder_indexes, listing_indexes) = (holder_indexes.clone(), BitSet::from_iter([index]));
                        attempts.push(Attempt { batch_id, record, holder_indexes, listing_indexes });
                    }
                }
            }
        }
    }

    /// Returns whether no intact holder of the attempt's quorum lacks it.
    fn is_candidate(&self, attempt: &Attempt) -> bool {
        let lacks_record = |index| self.intact_indexes.contains(index) && !attempt.listing_indexes.contains(index);
        !attempt.holder_indexes.iter().any(lacks_record)
    }

    /// Returns `None` unless a read quorum of intact holders has replied, and has left each key at most one query.
    pub fn conclude_from_read_quorum(&self, epoch: &WalEpoch) -> Option<Findings> {
        if self.intact_indexes.iter().count() < epoch.get_read_quorum_size() {
            return None;
        }
        let mut keyed_records = Vec::new();
        for attempts in self.attempts_by_key.values() {
            let mut candidates = attempts.iter().filter(|attempt| self.is_candidate(attempt));
            let Some(first) = candidates.next() else { continue };
            if candidates.any(|other| other.get_query_id() != first.get_query_id()) {
                return None;
            }
            keyed_records.push(first.record.clone());
        }
        Some(Findings { unkeyed_records: self.unkeyed_records.values().cloned().collect(), keyed_records })
    }

    /// `epoch` must be from a barrier after the replies.
    ///
    /// Above the checkpoints, no holder lists a rival of an acknowledged query. So any candidate can take its key.
    pub fn conclude_from_all_holders(mut self, epoch: &WalEpoch) -> Findings {
        let is_pending = |id: &BatchId| !epoch.is_checkpointed(id.writer, id.sequence_number);
        self.unkeyed_records.retain(|(id, ..), _| is_pending(id));
        let choose_record = |attempts: &Vec<Attempt>| {
            let attempt =
                attempts.iter().find(|attempt| is_pending(&attempt.batch_id) && self.is_candidate(attempt))?;
            Some(attempt.record.clone())
        };
        let keyed_records = self.attempts_by_key.values().filter_map(choose_record).collect();
        Findings { unkeyed_records: self.unkeyed_records.into_values().collect(), keyed_records }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::queries::QueryHeader;
    use crate::wal::LoggedResult;

    /// Returns the only batch of holder `writer_index`, whose query has that number and the same key as all others.
    fn create_batch(writer_index: u32, holder_indexes: BitSet) -> Batch {
        let (id, owner) = (QueryId::new(writer_index.into(), 0), "alice".into());
        let header = QueryHeader { id, owner, submitted_at_unix_ms: 0, sites: BitSet::default() };
        let (request, document, chunks) = Default::default();
        let result =
            LoggedResult { key_hash: Some([1; 16]), checked_batch_count: 0, finished_at_ms: 0, document, chunks };
        Batch {
            epoch_id: 0,
            id: BatchId { writer: writer_index.into(), sequence_number: 0 },
            holder_indexes,
            records: vec![Arc::new(Record { header, request, result: Some(result) })],
        }
    }

    fn list_writer_indexes(findings: Findings) -> Vec<u64> {
        assert!(findings.unkeyed_records.is_empty());
        findings.keyed_records.iter().map(|record| record.header.id.get_ledger_time_ms()).collect()
    }

    /// Holder 0 has acknowledged its query. The last holder is outside that quorum, and has the file of an attempt of
    /// holder 1 that failed and was checkpointed before. Every other one is intact, has restarted or has lost its disk.
    #[test]
    fn acknowledged_query_keeps_its_key_whichever_minority_loses_its_disks() {
        for holder_count in 3..=7u32 {
            let epoch = WalEpoch {
                holders: (0..holder_count).map(|index| (index.to_string(), index.into())).collect(),
                write_quorum_size: WalEpoch::compute_write_quorum_size(holder_count as usize, holder_count as usize),
                checkpoints: [(1, 1)].into(),
                ..Default::default()
            };
            let acknowledged = create_batch(0, (0..epoch.write_quorum_size as u32).collect());
            let failed = create_batch(1, (1..holder_count).collect());
            for combination in 0..3u32.pow(holder_count) {
                let [is_intact, is_lost] = [0, 2].map(|state| move |index| combination / 3u32.pow(index) % 3 == state);
                if (0..holder_count).filter(|index| is_lost(*index)).count() as u32 > (holder_count - 1) / 2 {
                    continue;
                }
                let mut replies = Replies::default();
                for index in (0..holder_count).rev() {
                    let batch = if index + 1 == holder_count { &failed } else { &acknowledged };
                    replies.add_reply(
                        index,
                        is_intact(index),
                        Vec::from_iter((!is_lost(index)).then(|| batch.clone())),
                    );
                    let early_findings = replies.conclude_from_read_quorum(&epoch);
                    assert!(
                        early_findings.is_none_or(|findings| list_writer_indexes(findings) == [0]),
                        "{combination}"
                    );
                }
                assert_eq!(list_writer_indexes(replies.conclude_from_all_holders(&epoch)), [0], "{combination}");
            }
        }
    }
}
