//! Frees the rows that a query keeps only for a possibly better answer, when a query at any coordinator needs their quota.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fedvar_ledger::manifest::OwnerHash;
use fedvar_ledger::{LedgerError, LedgerResult};
use fedvar_protocol::method::Method;
use fedvar_rpc::{Lane, Router};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use super::{ChunkWriter, UploadedChunks, hash_owner};
use crate::store::{ResultStore, Store};

const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Revokes leases of the receiver only if that lifts the refusal of `owner`, and returns when their rows are released.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct RevokeRowLeases {
    owner: OwnerHash,
    /// The stored bytes plus those of `owner`, minus the quota.
    excess_byte_count: u64,
}

impl Method for RevokeRowLeases {
    const NAME: &str = "results.revoke_row_leases";
    type Response = ();
}

/// The uploaded rows that a lease covers. A lease without rows is not revoked.
#[derive(Clone, Default)]
pub struct LeasedRows(Arc<Mutex<Weak<UploadedChunks>>>);

impl LeasedRows {
    pub fn set_writer(&self, writer: Option<&ChunkWriter>) {
        *self.0.lock() = writer.and_then(|writer| writer.upload.as_ref()).map(Arc::downgrade).unwrap_or_default();
    }

    /// Counts as [`Store::check_quota`] does: the rows of `owner` count twice.
    fn count_quota_bytes(&self, owner: OwnerHash) -> u64 {
        let Some(upload) = self.0.lock().upgrade() else { return 0 };
        let byte_count: u64 = upload.locations.lock().iter().map(|location| u64::from(location.size)).sum();
        if upload.owner == owner { 2 * byte_count } else { byte_count }
    }
}

/// Its holder releases its rows on a revocation, and then drops it.
pub struct RowLease(watch::Receiver<()>);

impl RowLease {
    pub async fn wait_for_revocation(&mut self) {
        // An error means that the store has stopped.
        let _ = self.0.changed().await;
    }
}

#[derive(Default)]
pub(crate) struct RowLeases(Mutex<Vec<(LeasedRows, watch::Sender<()>)>>);

impl RowLeases {
    async fn revoke_leases(self: Arc<Self>, request: RevokeRowLeases) {
        let mut leases = self.0.lock().clone();
        leases.retain(|(_, sender)| !sender.is_closed());
        leases.sort_by_cached_key(|(rows, _)| Reverse(rows.count_quota_bytes(request.owner)));
        let mut byte_count = 0;
        let last_index = leases.iter().position(|(rows, _)| {
            byte_count += rows.count_quota_bytes(request.owner);
            byte_count > request.excess_byte_count
        });
        leases.truncate(last_index.map_or(0, |index| index + 1));
        leases.iter().for_each(|(_, sender)| sender.send_replace(()));
        for (_, sender) in leases {
            sender.closed().await;
        }
    }

    pub fn add_method(self: Arc<Self>, router: Router) -> Router {
        router.add_unary(move |request: RevokeRowLeases| self.clone().revoke_leases(request))
    }
}

impl Store {
    /// As [`Self::check_quota`], but first revokes leases if that lifts the refusal.
    pub(super) async fn reclaim_quota(&self, owner: OwnerHash) -> LedgerResult<()> {
        let request = match self.check_quota(owner) {
            Err(LedgerError::QuotaExceeded { stored_byte_count, owned_byte_count, quota_byte_count }) => {
                RevokeRowLeases { owner, excess_byte_count: stored_byte_count + owned_byte_count - quota_byte_count }
            }
            result => return result,
        };
        let revocations =
            Box::pin(join(self.row_leases.clone().revoke_leases(request), self.revoke_peer_leases(request)));
        let _ = timeout(REVOCATION_TIMEOUT, revocations).await;
        self.check_quota(owner)
    }

    async fn revoke_peer_leases(&self, request: RevokeRowLeases) {
        let mut writers: BTreeSet<_> = {
            let manifest = self.ledger.read_manifest();
            let running_writers = manifest.running_queries.values().map(|query| &query.row_writers);
            running_writers.chain(manifest.header.uncommitted_row_writers.values()).flatten().copied().collect()
        };
        writers.remove(&self.ledger.get_executor_id());
        let calls = writers.into_iter().map(|writer| async move {
            let address = self.ledger.find_live_executor(writer)?;
            self.transport.get_channel(&address, Lane::Interactive).call(&request).await.ok()?;
            self.pass_barrier().await.ok()
        });
        join_all(calls).await;
    }
}

impl ResultStore {
    pub fn create_row_lease(&self, rows: LeasedRows) -> RowLease {
        let (sender, receiver) = watch::channel(());
        let mut leases = self.store.row_leases.0.lock();
        leases.retain(|(_, sender)| !sender.is_closed());
        leases.push((rows, sender));
        RowLease(receiver)
    }

    /// As [`Self::check_admission`], but first revokes leases if that lifts a refusal for the quota.
    pub async fn request_admission(&self, owner: &str) -> LedgerResult<()> {
        let owner = hash_owner(owner);
        match self.store.check_quota(owner) {
            Err(LedgerError::QuotaExceeded { .. }) => {
                // The manifest can lack a release.
                Box::pin(self.store.pass_barrier()).await?;
                Box::pin(self.store.reclaim_quota(owner)).await?;
            }
            result => result?,
        }
        self.store.check_audit_share(owner)
    }
}
