//! Finds the records that may have been acknowledged, and decides between those with one idempotency key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{BitSet, KeyHash, WalEpoch, WalEpochId, WalState};
use fedvar_ledger::{LedgerError, LedgerResult, QueryId};
use fedvar_rpc::Lane;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::holder::{ListRecords, RecordPage};
use super::record::{Batch, BatchId, LoggedResult, Record, Selector};
use crate::AuditRecord;
use crate::queries::QueryHeader;
use crate::store::Store;

/// For a page of a few MiB.
const PAGE_TIMEOUT: Duration = Duration::from_secs(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A caller repeats failed surveys for this long, in which a closing usually ends.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The records of one batch and query, and the holders that listed them.
struct Attempt {
    record: Arc<Record>,
    holder_indexes: BitSet,
    listing_indexes: BitSet,
}

#[derive(Default)]
struct Replies {
    indexes: BitSet,
    intact_indexes: BitSet,
    /// By all that can tell two records of one batch apart.
    unkeyed_records: BTreeMap<(BatchId, QueryId, bool, BitSet), Arc<Record>>,
    attempts_by_key: BTreeMap<KeyHash, BTreeMap<(BatchId, QueryId), Attempt>>,
}

impl Replies {
    fn add_reply(&mut self, index: u32, is_intact: bool, batches: Vec<Batch>) {
        self.indexes.insert(index);
        if is_intact {
            self.intact_indexes.insert(index);
        }
        for Batch { id: batch_id, holder_indexes, records, .. } in batches {
            for record in records {
                let id = record.header.id;
                let Some(key_hash) = record.get_key_hash() else {
                    self.unkeyed_records
                        .insert((batch_id, id, record.result.is_some(), record.header.sites.clone()), record);
                    continue;
                };
                let attempt =
                    Attempt { record, holder_indexes: holder_indexes.clone(), listing_indexes: BitSet::default() };
                self.attempts_by_key
                    .entry(key_hash)
                    .or_default()
                    .entry((batch_id, id))
                    .or_insert(attempt)
                    .listing_indexes
                    .insert(index);
            }
        }
    }

    fn remove_checkpointed_records(&mut self, epoch: &WalEpoch) {
        let is_pending = |id: &BatchId| !epoch.is_checkpointed(id.writer, id.sequence_number);
        self.unkeyed_records.retain(|(id, ..), _| is_pending(id));
        self.attempts_by_key.values_mut().for_each(|attempts| attempts.retain(|(id, _), _| is_pending(id)));
    }

    /// Returns, for each key, the queries that may have been acknowledged.
    ///
    /// A restarted holder can have lost a record, but it never had two queries with one key, unless the first was
    /// checkpointed. So `uses_rivals` needs [`Self::remove_checkpointed_records`] with a current epoch.
    fn list_candidates(&self, uses_rivals: bool) -> Vec<Vec<Arc<Record>>> {
        let list_for_key = |attempts: &BTreeMap<(BatchId, QueryId), Attempt>| {
            let mut candidates = BTreeMap::new();
            for ((_, id), attempt) in attempts {
                let has_rival = |index| {
                    attempts
                        .iter()
                        .any(|((_, other_id), other)| other_id != id && other.listing_indexes.contains(index))
                };
                let has_refused = |index| {
                    !attempt.listing_indexes.contains(index)
                        && (self.intact_indexes.contains(index) || uses_rivals && has_rival(index))
                };
                if !attempt.holder_indexes.iter().any(has_refused) {
                    candidates.insert(*id, attempt.record.clone());
                }
            }
            Vec::from_iter(candidates.into_values())
        };
        self.attempts_by_key.values().map(list_for_key).filter(|candidates| !candidates.is_empty()).collect()
    }
}

#[derive(Default)]
pub(super) struct Findings {
    unkeyed_records: Vec<Arc<Record>>,
    /// The candidates for each key. There are several only after the loss of a disk.
    candidates: Vec<Vec<Arc<Record>>>,
}

/// Returns a copy of `record` with `id` and `key_hash`.
fn relabel_record(record: &Record, id: QueryId, key_hash: Option<KeyHash>) -> Arc<Record> {
    let copy_result = |result: &LoggedResult| LoggedResult {
        key_hash,
        document: result.document.clone(),
        chunks: result.chunks.clone(),
        ..*result
    };
    let header = QueryHeader { id, ..record.header.clone() };
    Arc::new(Record { header, request: record.request.clone(), result: record.result.as_ref().map(copy_result) })
}

impl Store {
    async fn fetch_batches(
        &self,
        epoch: &WalEpoch,
        index: u32,
        selector: &Selector,
    ) -> LedgerResult<(bool, Vec<Batch>)> {
        let (address, incarnation) = &epoch.holders[index as usize];
        let (lane, timeout) = match selector {
            Selector::Closing => (Lane::Bulk, PAGE_TIMEOUT),
            _ => (Lane::Interactive, CALL_TIMEOUT),
        };
        let mut request =
            ListRecords { epoch_id: epoch.id, incarnation: *incarnation, selector: selector.clone(), cursor: None };
        let (mut all_batches, mut is_whole_intact) = (Vec::new(), None);
        loop {
            let RecordPage { is_intact, batches, next_cursor } =
                self.call_holder(address, lane, timeout, request.clone()).await?;
            if *is_whole_intact.get_or_insert(is_intact) != is_intact {
                return Err(LedgerError::Unavailable(format!("coordinator {address} restarted during a survey")));
            }
            all_batches.extend(batches);
            request.cursor = next_cursor;
            if next_cursor.is_none() {
                return Ok((is_intact, all_batches));
            }
        }
    }

    /// Returns the selected records of `epoch` that may have been acknowledged before the call, unless they are committed.
    pub(super) async fn survey_holders(&self, epoch: &WalEpoch, selector: &Selector) -> LedgerResult<Findings> {
        let fetch = |index| async move { (index, self.fetch_batches(epoch, index, selector).await) };
        let mut calls = FuturesUnordered::from_iter((0..epoch.holders.len() as u32).map(fetch));
        let (mut replies, mut causes) = (Replies::default(), Vec::new());
        let conclude = |replies: Replies, candidates| {
            Ok(Findings { unkeyed_records: replies.unkeyed_records.into_values().collect(), candidates })
        };
        while let Some((index, result)) = calls.next().await {
            match result {
                Ok((is_intact, batches)) => replies.add_reply(index, is_intact, batches),
                Err(error) => causes.push((index, error)),
            }
            if replies.intact_indexes.iter().count() >= epoch.get_read_quorum_size() {
                let candidates = replies.list_candidates(false);
                if candidates.iter().all(|records| records.len() == 1) {
                    return conclude(replies, candidates);
                }
            }
        }
        self.pass_barrier().await?;
        causes.retain(|(index, _)| !self.is_holder_lost(&epoch.holders[*index as usize].0));
        if let Some((index, cause)) = causes.first() {
            let address = &epoch.holders[*index as usize].0;
            return Err(LedgerError::NoQuorum(format!("coordinator {address} may have the newest queries: {cause}")));
        }
        let current_epoch = self.get_wal_epoch();
        if current_epoch.id != epoch.id || current_epoch.state == WalState::Closed {
            return Ok(Findings::default());
        }
        replies.remove_checkpointed_records(&current_epoch);
        let candidates = replies.list_candidates(true);
        conclude(replies, candidates)
    }

    /// Commits the findings of a survey that has locked their keys, or has fenced the epoch.
    pub(super) async fn commit_findings(&self, epoch_id: WalEpochId, findings: Findings) -> LedgerResult<()> {
        let (mut records, mut placeholder_ids) = (findings.unkeyed_records, Vec::new());
        for candidates in findings.candidates {
            if let [record] = &candidates[..] {
                records.push(record.clone());
                continue;
            }
            // Each keeps its ID, and a released query takes the key, so that it gives 410 instead of a second ID.
            let placeholder_id = self.ledger.create_query_id();
            tracing::error!(query_id = %placeholder_id, "a lost disk had the only record of which query has an idempotency key");
            records.push(relabel_record(&candidates[0], placeholder_id, candidates[0].get_key_hash()));
            records.extend(candidates.iter().map(|record| relabel_record(record, record.header.id, None)));
            placeholder_ids.push(placeholder_id);
        }
        self.commit_records(epoch_id, &records).await?;
        for id in placeholder_ids {
            self.pass_barrier().await?;
            crate::queries::ignore_removal(self.release_query(id).await)?;
        }
        Ok(())
    }

    /// Surveys the local manifest's epoch until that succeeds. Returns its ID, and the findings.
    async fn survey_current_epoch(&self, selector: &Selector) -> LedgerResult<(WalEpochId, Findings)> {
        let deadline = Instant::now() + SURVEY_TIMEOUT;
        loop {
            let epoch = self.get_wal_epoch();
            if epoch.state == WalState::Closed {
                return Ok((epoch.id, Findings::default()));
            }
            match self.ledger.require_contact(self.survey_holders(&epoch, selector)).await {
                Ok(findings) => return Ok((epoch.id, findings)),
                Err(error) if Instant::now() >= deadline || !self.ledger.is_ready() => return Err(error),
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Keeps the log from acknowledging a query with `key_hash` in the returned epoch, so that `id` can be proposed in it.
    ///
    /// Returns `None` if another query may have been acknowledged, after it has committed that one.
    pub(crate) async fn lock_key(&self, key_hash: KeyHash, id: QueryId) -> LedgerResult<Option<WalEpochId>> {
        let (epoch_id, findings) = self.survey_current_epoch(&Selector::Keys(vec![key_hash])).await?;
        if findings.candidates.iter().flatten().all(|record| record.header.id == id) {
            return Ok(Some(epoch_id));
        }
        self.commit_findings(epoch_id, findings).await.map(|()| None)
    }

    /// Returns when the local manifest has every commit, and each selected query, that was acknowledged before the call.
    pub(crate) async fn flush_wal(&self, selector: Selector) -> LedgerResult<()> {
        loop {
            let (epoch_id, mut findings) = self.survey_current_epoch(&selector).await?;
            if !matches!(selector, Selector::Keys(_)) && !findings.candidates.is_empty() {
                let candidates = std::mem::take(&mut findings.candidates);
                let key_hashes = BTreeSet::from_iter(candidates.iter().filter_map(|records| records[0].get_key_hash()));
                let (key_epoch_id, keyed) =
                    self.survey_current_epoch(&Selector::Keys(Vec::from_iter(key_hashes))).await?;
                if key_epoch_id == epoch_id {
                    findings.candidates = keyed.candidates;
                }
            }
            self.commit_findings(epoch_id, findings).await?;
            self.pass_barrier().await?;
            if self.get_wal_epoch().id == epoch_id {
                return Ok(());
            }
        }
    }

    /// Returns the audit records that were acknowledged before the call, unless the local manifest has them on return.
    pub(crate) async fn list_uncommitted_audit_records(&self) -> LedgerResult<Vec<AuditRecord>> {
        loop {
            let (epoch_id, findings) = self.survey_current_epoch(&Selector::AuditLog).await?;
            self.pass_barrier().await?;
            if self.get_wal_epoch().id == epoch_id {
                let describe =
                    |record: &Arc<Record>| AuditRecord::from_query(record.header.clone(), record.request.clone());
                return Ok(findings.unkeyed_records.iter().map(describe).collect());
            }
        }
    }
}
