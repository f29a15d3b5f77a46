//! Decides from the replies to a survey which query has each idempotency key. It does no I/O.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_ledger::QueryId;
use fedvar_ledger::manifest::{BitSet, KeyHash, WalEpoch};

use super::record::{Batch, BatchId, LoggedResult, Record};

/// The record of one batch and query, and the holders that listed it.
struct Attempt {
    batch_id: BatchId,
    record: Arc<Record>,
    holder_indexes: BitSet,
    listing_indexes: BitSet,
}

/// What the writer of an attempt has replied, in order of strength.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WriterEvidence {
    /// It has restarted without the record, so that was acknowledged only if the writer has lost its disk.
    Missing,
    /// It is intact, and has acknowledged the record or still tries to.
    Pending,
    /// Its file has the record, so the whole quorum accepted that.
    Chosen,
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

fn remove_key(record: &Record) -> Arc<Record> {
    let copy_result = |result: &LoggedResult| {
        let (document, chunks) = (result.document.clone(), result.chunks.clone());
        LoggedResult { key_hash: None, document, chunks, ..*result }
    };
    let (header, request) = (record.header.clone(), record.request.clone());
    Arc::new(Record { header, request, result: record.result.as_ref().map(copy_result) })
}

impl Attempt {
    fn get_query_id(&self) -> QueryId {
        self.record.header.id
    }

    /// Returns the holders of its quorum that did not list it.
    fn list_missing_indexes(&self) -> impl Iterator<Item = u32> {
        self.holder_indexes.iter().filter(|index| !self.listing_indexes.contains(*index))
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

    fn is_refused_by_intact_holder(&self, attempt: &Attempt) -> bool {
        attempt.list_missing_indexes().any(|index| self.intact_indexes.contains(index))
    }

    /// Returns `None` unless a read quorum of intact holders has replied, and has left each key at most one query.
    pub fn conclude_from_read_quorum(&self, epoch: &WalEpoch) -> Option<Findings> {
        if self.intact_indexes.iter().count() < epoch.get_read_quorum_size() {
            return None;
        }
        let mut keyed_records = Vec::new();
        for attempts in self.attempts_by_key.values() {
            let mut candidates = attempts.iter().filter(|attempt| !self.is_refused_by_intact_holder(attempt));
            let Some(first) = candidates.next() else { continue };
            if candidates.any(|other| other.get_query_id() != first.get_query_id()) {
                return None;
            }
            keyed_records.push(first.record.clone());
        }
        Some(Findings { unkeyed_records: self.unkeyed_records.values().cloned().collect(), keyed_records })
    }

    fn find_writer_evidence(&self, attempt: &Attempt, epoch: &WalEpoch) -> WriterEvidence {
        let is_writer = |index: &u32| epoch.holders[*index as usize].1 == attempt.batch_id.writer;
        match attempt.listing_indexes.iter().find(is_writer) {
            None => WriterEvidence::Missing,
            Some(index) if self.intact_indexes.contains(index) => WriterEvidence::Pending,
            Some(_) => WriterEvidence::Chosen,
        }
    }

    /// Returns `None` while two writers still try to get one key. A barrier must have followed the replies.
    ///
    /// A restarted holder can have lost a record, but it never had two queries with one key above the checkpoints.
    pub fn conclude_from_all_holders(mut self, epoch: &WalEpoch) -> Option<Findings> {
        let is_pending = |id: &BatchId| !epoch.is_checkpointed(id.writer, id.sequence_number);
        self.unkeyed_records.retain(|(id, ..), _| is_pending(id));
        self.attempts_by_key.values_mut().for_each(|attempts| attempts.retain(|attempt| is_pending(&attempt.batch_id)));
        let unkeyed_records = self.unkeyed_records.values().cloned().collect();
        let mut findings = Findings { unkeyed_records, keyed_records: Vec::new() };
        for attempts in self.attempts_by_key.values() {
            let has_rival = |attempt: &Attempt| {
                let mut rivals = attempts.iter().filter(|other| other.get_query_id() != attempt.get_query_id());
                rivals.any(|rival| attempt.list_missing_indexes().any(|index| rival.listing_indexes.contains(index)))
            };
            let candidates =
                attempts.iter().filter(|attempt| !self.is_refused_by_intact_holder(attempt) && !has_rival(attempt));
            let mut candidates =
                Vec::from_iter(candidates.map(|attempt| (self.find_writer_evidence(attempt, epoch), attempt)));
            candidates.sort_by_key(|(evidence, attempt)| (Reverse(*evidence), attempt.list_missing_indexes().count()));
            let Some(&(best_evidence, best)) = candidates.first() else { continue };
            findings.keyed_records.push(best.record.clone());
            for (evidence, other) in candidates.iter().filter(|(_, other)| other.get_query_id() != best.get_query_id())
            {
                match (best_evidence, evidence) {
                    (WriterEvidence::Chosen, _) => {}
                    (_, WriterEvidence::Pending) => return None,
                    // It was acknowledged only if its writer and another holder have both lost their disks.
                    _ => findings.unkeyed_records.push(remove_key(&other.record)),
                }
            }
        }
        Some(findings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::queries::QueryHeader;

    /// Returns the only batch of holder `writer_index`, whose query has that number and the same key as all others.
    fn create_batch(writer_index: u32, holder_indexes: &[u32]) -> Batch {
        let (id, owner) = (QueryId::new(writer_index.into(), 0), "alice".into());
        let header = QueryHeader { id, owner, submitted_at_unix_ms: 0, sites: BitSet::default() };
        let (request, document, chunks) = Default::default();
        let result =
            LoggedResult { key_hash: Some([1; 16]), checked_batch_count: 0, finished_at_ms: 0, document, chunks };
        Batch {
            epoch_id: 0,
            id: BatchId { writer: writer_index.into(), sequence_number: 0 },
            holder_indexes: holder_indexes.iter().copied().collect(),
            records: vec![Arc::new(Record { header, request, result: Some(result) })],
        }
    }

    /// Holders 0 and 4 write rivals that meet at holder 2. Each reply is its intactness and the writer that it lists.
    fn decide(replies_by_holder: [(bool, Option<u32>); 5]) -> Option<[Vec<u64>; 2]> {
        let holders = (0..5).map(|index| (index.to_string(), index)).collect();
        let (epoch, mut replies) =
            (WalEpoch { holders, write_quorum_size: 3, ..Default::default() }, Replies::default());
        for (index, (is_intact, writer_index)) in (0..).zip(replies_by_holder) {
            let create =
                |writer_index| create_batch(writer_index, if writer_index == 0 { &[0, 1, 2] } else { &[2, 3, 4] });
            replies.add_reply(index, is_intact, Vec::from_iter(writer_index.map(create)));
        }
        let findings =
            replies.conclude_from_read_quorum(&epoch).or_else(|| replies.conclude_from_all_holders(&epoch))?;
        let list_writers = |records: Vec<Arc<Record>>| {
            Vec::from_iter(records.iter().map(|record| record.header.id.get_ledger_time_ms()))
        };
        Some([findings.keyed_records, findings.unkeyed_records].map(list_writers))
    }

    #[test]
    fn key_goes_to_the_query_that_can_have_been_acknowledged() {
        let (intact, restarted) = (|writer| (true, writer), |writer| (false, writer));
        let (first, last) = (Some(0), Some(4));
        let expected = Some([vec![4], vec![]]);
        // The first writer has given up, the common holder has the last query, or the last writer's file has it.
        assert_eq!(decide([intact(None), intact(first), restarted(None), intact(last), intact(last)]), expected);
        assert_eq!(
            decide([restarted(None), restarted(first), restarted(last), restarted(None), restarted(None)]),
            expected
        );
        assert_eq!(decide([intact(first), intact(first), restarted(None), restarted(last), restarted(last)]), expected);
    }

    #[test]
    fn two_live_writers_are_awaited_and_a_dead_rival_keeps_its_id() {
        let mut replies = [(true, Some(0)), (true, Some(0)), (false, None), (true, Some(4)), (true, Some(4))];
        assert_eq!(decide(replies), None);
        replies[4] = (false, None);
        assert_eq!(decide(replies), Some([vec![0], vec![4]]));
    }
}
