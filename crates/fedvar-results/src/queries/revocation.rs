//! Frees the rows that a query keeps only for a possibly better answer, when a query at any coordinator needs their quota.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::LedgerResult;
use fedvar_ledger::manifest::OwnerHash;
use fedvar_protocol::method::Method;
use fedvar_rpc::{Lane, Router};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use super::hash_owner;
use crate::store::{ResultStore, Store};

const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns when the receiver's leases are revoked and their rows are released.
#[derive(Serialize, Deserialize)]
struct RevokeRowLeases;

impl Method for RevokeRowLeases {
    const NAME: &str = "results.revoke_row_leases";
    type Response = ();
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
pub(crate) struct RowLeases(Mutex<Vec<watch::Sender<()>>>);

impl RowLeases {
    async fn revoke_leases(self: Arc<Self>) {
        let senders = self.0.lock().clone();
        senders.iter().for_each(|sender| sender.send_replace(()));
        join_all(senders.iter().map(watch::Sender::closed)).await;
    }

    pub fn add_method(self: Arc<Self>, router: Router) -> Router {
        router.add_unary(move |RevokeRowLeases| self.clone().revoke_leases())
    }
}

impl Store {
    /// As [`Self::check_quota`], but revokes all leases in the cluster before it fails.
    pub(super) async fn reclaim_quota(&self, owner: OwnerHash) -> LedgerResult<()> {
        if self.check_quota(owner).is_ok() {
            return Ok(());
        }
        let revocations = Box::pin(join(self.row_leases.clone().revoke_leases(), self.revoke_peer_leases()));
        let _ = timeout(REVOCATION_TIMEOUT, revocations).await;
        self.check_quota(owner)
    }

    async fn revoke_peer_leases(&self) {
        let mut writers: BTreeSet<_> = {
            let manifest = self.ledger.read_manifest();
            let running_writers = manifest.running_queries.values().map(|query| &query.row_writers);
            running_writers.chain(manifest.header.uncommitted_row_writers.values()).flatten().copied().collect()
        };
        writers.remove(&self.ledger.get_executor_id());
        let calls = writers.into_iter().map(|writer| async move {
            let address = self.ledger.find_live_executor(writer)?;
            self.transport.get_channel(&address, Lane::Interactive).call(&RevokeRowLeases).await.ok()?;
            self.pass_barrier().await.ok()
        });
        join_all(calls).await;
    }
}

impl ResultStore {
    pub fn create_row_lease(&self) -> RowLease {
        let (sender, receiver) = watch::channel(());
        let mut senders = self.store.row_leases.0.lock();
        senders.retain(|sender| !sender.is_closed());
        senders.push(sender);
        RowLease(receiver)
    }

    /// As [`Self::check_admission`], but frees the leased rows before it fails for the quota or the disks.
    pub async fn request_admission(&self, owner: &str) -> LedgerResult<()> {
        let owner = hash_owner(owner);
        self.store.reclaim_quota(owner).await?;
        self.store.check_audit_share(owner)
    }
}
