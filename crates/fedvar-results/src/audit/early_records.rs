//! The audit records that precede a query's commit. Their frames count in the owner's quota.
//!
//! The query's own frame lists them, so that its release frees them. A tombstone hides no audit record.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use fedvar_ledger::manifest::{Location, ManifestCommand, OwnerHash};
use fedvar_ledger::{LedgerResult, QueryId};
use parking_lot::Mutex;

use super::abandoned::build_record;
use crate::Submission;
use crate::queries::hash_owner;
use crate::store::{ResultStore, Store};

/// Once the query is committed, dropping this frees the records that its outcome does not list.
pub struct EarlyRecords {
    store: Arc<Store>,
    id: QueryId,
    owner: OwnerHash,
    /// Those that no committed frame is known to list.
    pub(crate) locations: Mutex<Vec<Location>>,
    is_committed: AtomicBool,
}

impl EarlyRecords {
    /// Returns when a majority has the audit record of `submission`. Readers merge it with any other record of its ID.
    pub async fn write_record(self: Arc<Self>, submission: Submission) -> LedgerResult<()> {
        let locations = self.store.write_records(&[build_record(submission)]).await?;
        self.locations.lock().extend(locations);
        self.store.early_records.lock().insert(self.id, Arc::downgrade(&self));
        Ok(())
    }

    pub fn confirm_commit(&self) {
        self.is_committed.store(true, Ordering::Relaxed);
    }
}

impl Drop for EarlyRecords {
    fn drop(&mut self) {
        self.store.early_records.lock().remove(&self.id);
        let frames: Vec<_> = self.locations.get_mut().iter().map(|location| (*location, location.size)).collect();
        // Before command version 3 no outcome lists them, so every query would need another commit.
        if *self.is_committed.get_mut() && !frames.is_empty() && self.store.ledger.has_command_version(3) {
            let command = ManifestCommand::ReleaseFrames { owner: self.owner, frames, key: None, shared_size: None };
            let store = self.store.clone();
            self.store.spawn(async move { store.retry_release(command).await });
        }
    }
}

impl Store {
    pub fn find_early_records(&self, id: QueryId) -> Option<Arc<EarlyRecords>> {
        self.early_records.lock().get(&id).and_then(Weak::upgrade)
    }
}

impl ResultStore {
    pub fn create_early_records(&self, id: QueryId, owner: &str) -> Arc<EarlyRecords> {
        let (locations, is_committed) = Default::default();
        Arc::new(EarlyRecords { store: self.store.clone(), id, owner: hash_owner(owner), locations, is_committed })
    }
}
