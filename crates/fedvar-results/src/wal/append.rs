//! The call by which a holder accepts and syncs a batch. It is also the read barrier of the batch's provisional records.

use std::sync::Arc;

use fedvar_ledger::manifest::KeyHash;
use fedvar_ledger::{AppliedPosition, Confirmation, ExecutorId, LedgerResult, QueryId};
use fedvar_rpc::Method;
use serde::{Deserialize, Serialize};

use super::record::Batch;
use crate::segment::remote::HolderMethod;
use crate::store::Store;

/// The records of a batch whose catalog has passed no barrier.
#[derive(Serialize, Deserialize)]
pub(super) struct ProvisionalRecords {
    /// It was read after their requests arrived, and they have its catalog.
    pub position: AppliedPosition,
    pub result_ids: Vec<QueryId>,
    /// An audit record is unnecessary if another query has its key.
    pub audit_records: Vec<(QueryId, Option<KeyHash>)>,
}

impl ProvisionalRecords {
    pub fn list_ids(&self) -> impl Iterator<Item = QueryId> {
        self.result_ids.iter().copied().chain(self.audit_records.iter().map(|(id, _)| *id))
    }

    /// A survey can commit whatever one holder has accepted. So a result needs a majority of that holder and the writer.
    fn list_refused_ids(&self, store: &Store, confirmation: Option<Confirmation>) -> Vec<QueryId> {
        let Some(confirmation) = confirmation else { return self.list_ids().collect() };
        let mut ids = if self.position.is_confirmed_by(&[confirmation]) { Vec::new() } else { self.result_ids.clone() };
        let known_keys = store.list_known_keys(&Vec::from_iter(self.audit_records.iter().filter_map(|(_, key)| *key)));
        let repeated = self.audit_records.iter().filter(|(_, key)| key.is_some_and(|key| known_keys.contains(&key)));
        ids.extend(repeated.map(|(id, _)| *id));
        ids
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct AppendBatch {
    /// The process that the epoch counts on.
    pub incarnation: ExecutorId,
    pub batch: Arc<Batch>,
    pub provisional: Option<Arc<ProvisionalRecords>>,
    /// The receiver is the writer, and every other holder has accepted `batch`.
    #[serde(skip)]
    pub is_own: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct AppendReply {
    /// The holder has synced the records of all other queries.
    pub refused_ids: Vec<QueryId>,
    pub confirmation: Option<Confirmation>,
}

impl Method for AppendBatch {
    const NAME: &str = "results.append_wal_batch";
    type Response = LedgerResult<AppendReply>;
}

impl HolderMethod for AppendBatch {
    type Output = AppendReply;

    async fn handle(self, store: &Store) -> LedgerResult<AppendReply> {
        store.check_incarnation(self.incarnation)?;
        let mut reply = AppendReply { refused_ids: Vec::new(), confirmation: None };
        if let Some(provisional) = &self.provisional {
            reply.confirmation = store.ledger.confirm_position(&provisional.position);
            reply.refused_ids = provisional.list_refused_ids(store, reply.confirmation);
        }
        let batch = self.batch.without_queries(&reply.refused_ids);
        let accepted = if self.is_own { store.list_own_batch(&batch)? } else { store.accept_batch(&batch, false)? };
        reply.refused_ids.extend(batch.list_omitted_ids(&accepted));
        if !accepted.records.is_empty() {
            store.wal.files.sync_batch(accepted).await?;
        }
        Ok(reply)
    }
}
