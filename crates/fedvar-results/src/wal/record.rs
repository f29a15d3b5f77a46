//! The content of the write-ahead log. Its files hold each [`Batch`] in postcard, so a change needs a new kind of frame.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_ledger::manifest::{BitSet, KeyHash, OwnerHash, WalEpochId};
use fedvar_ledger::{ExecutorId, QueryId};
use serde::{Deserialize, Serialize};

use crate::queries::{ChunkSet, QueryHeader, hash_owner, inline_chunks};

/// The memory of a record, apart from its byte strings.
const FIXED_RECORD_SIZE: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub header: QueryHeader,
    pub request: Bytes,
    /// `None` in the audit record of a query that has not ended.
    pub result: Option<LoggedResult>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LoggedResult {
    pub key_hash: Option<KeyHash>,
    /// Neither the ID nor the key is in this many batches of the manifest.
    pub checked_batch_count: u64,
    pub finished_at_ms: u64,
    pub document: Bytes,
    #[serde(with = "inline_chunks")]
    pub chunks: ChunkSet,
}

impl Record {
    pub fn get_key_hash(&self) -> Option<KeyHash> {
        self.result.as_ref()?.key_hash
    }

    pub fn estimate_size(&self) -> usize {
        let measure_result = |result: &LoggedResult| result.document.len() + result.chunks.measure_inline_chunks();
        FIXED_RECORD_SIZE + self.request.len() + self.result.as_ref().map_or(0, measure_result)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct BatchId {
    pub writer: ExecutorId,
    pub sequence_number: u64,
}

/// One attempt to append records. A record is acknowledged only if each of `holder_indexes` has synced it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Batch {
    pub epoch_id: WalEpochId,
    pub id: BatchId,
    pub holder_indexes: BitSet,
    pub records: Vec<Arc<Record>>,
}

impl Batch {
    pub fn with_records(&self, records: Vec<Arc<Record>>) -> Self {
        Self { holder_indexes: self.holder_indexes.clone(), records, ..*self }
    }

    pub fn filter_records(&self, mut is_kept: impl FnMut(&Record) -> bool) -> Self {
        self.with_records(self.records.iter().filter(|record| is_kept(record)).cloned().collect())
    }

    pub fn without_queries(self: Arc<Self>, query_ids: &[QueryId]) -> Arc<Self> {
        if query_ids.is_empty() {
            return self;
        }
        let query_ids = BTreeSet::from_iter(query_ids);
        Arc::new(self.filter_records(|record| !query_ids.contains(&record.header.id)))
    }

    /// Returns the IDs of the records that [`Self::filter_records`] has left out of `filtered`.
    pub fn list_omitted_ids(&self, filtered: &Self) -> Vec<QueryId> {
        let mut kept = filtered.records.iter().peekable();
        let omitted = self.records.iter().filter(|record| kept.next_if(|next| Arc::ptr_eq(next, record)).is_none());
        omitted.map(|record| record.header.id).collect()
    }

    pub fn estimate_size(&self) -> usize {
        self.records.iter().map(|record| record.estimate_size()).sum()
    }
}

/// The records that a survey asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Selector {
    Query(QueryId),
    Owner(OwnerHash),
    /// The keys are sorted. Each holder that replies accepts no further record with one of them.
    Keys(Vec<KeyHash>),
    /// Every record, without its result.
    AuditLog,
    /// Each holder that replies accepts no further batch.
    Closing,
}

impl Selector {
    pub(super) fn select_record(&self, record: &Arc<Record>) -> Option<Arc<Record>> {
        let is_selected = match self {
            Self::Query(id) => record.result.is_some() && record.header.id == *id,
            Self::Owner(owner) => record.result.is_some() && hash_owner(&record.header.owner) == *owner,
            Self::Keys(keys) => record.get_key_hash().is_some_and(|key_hash| keys.binary_search(&key_hash).is_ok()),
            Self::Closing => true,
            Self::AuditLog => {
                return Some(Arc::new(Record {
                    header: record.header.clone(),
                    request: record.request.clone(),
                    result: None,
                }));
            }
        };
        is_selected.then(|| record.clone())
    }
}
