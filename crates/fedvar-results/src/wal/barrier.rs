//! The read barrier of a submission. An append usually passes it; otherwise one call to the nearest holders serves all
//! that arrived before it began.

use std::sync::{Arc, OnceLock};

use fedvar_ledger::manifest::{BitSet, KeyHash};
use fedvar_ledger::{AppliedPosition, Confirmation, LedgerError, LedgerResult};
use fedvar_protocol::catalog::Catalog;
use fedvar_rpc::Method;
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::Selector;
use super::pacing::PacedQueue;
use crate::IdempotencyKey;
use crate::segment::remote::HolderMethod;
use crate::store::{ResultStore, Store};

/// Whether a submission's catalog has every change that was acknowledged before its request arrived.
///
/// Until that is confirmed, the submission must read no site, show nothing, and reach the store only with this check.
pub struct CatalogCheck {
    pub(super) catalog_version: u64,
    pub(super) key_hash: Option<KeyHash>,
    /// The first verdict counts.
    is_current: OnceLock<bool>,
}

impl CatalogCheck {
    /// `catalog` is a local one. The check also fails if the write-ahead log has another query with `key`.
    pub fn new(catalog: &Catalog, key: Option<&IdempotencyKey>) -> Self {
        Self { catalog_version: catalog.version, key_hash: key.map(|key| key.hash), is_current: OnceLock::new() }
    }

    /// For a `catalog` that has passed a barrier.
    pub fn new_confirmed(catalog: &Catalog) -> Self {
        Self { catalog_version: catalog.version, key_hash: None, is_current: true.into() }
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_current.get() == Some(&true)
    }

    /// If so, the submission starts again on the local catalog, which has then passed a barrier.
    pub fn is_outdated(&self) -> bool {
        self.is_current.get() == Some(&false)
    }

    /// Fails with [`LedgerError::VersionConflict`] if the first verdict is that the catalog is outdated.
    pub(super) fn record_verdict(&self, store: &Store, is_current: bool) -> LedgerResult<()> {
        if *self.is_current.get_or_init(|| is_current) {
            return Ok(());
        }
        let current_version = store.ledger.get_local_catalog().version;
        Err(LedgerError::VersionConflict { expected_version: self.catalog_version, current_version })
    }
}

struct Outcome {
    is_catalog_current: bool,
    /// A holder has seen the caller's idempotency key.
    is_key_known: bool,
}

pub(super) type Barrier = PacedQueue<Caller>;

pub(super) struct Caller {
    key_hash: Option<KeyHash>,
    reply: oneshot::Sender<Outcome>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ConfirmPosition {
    position: Option<AppliedPosition>,
    key_hashes: Arc<[KeyHash]>,
}

impl Method for ConfirmPosition {
    const NAME: &str = "results.confirm_position";
    /// With those of the keys that the holder knows.
    type Response = LedgerResult<(Option<Confirmation>, Vec<KeyHash>)>;
}

impl HolderMethod for ConfirmPosition {
    type Output = (Option<Confirmation>, Vec<KeyHash>);

    async fn handle(self, store: &Store) -> LedgerResult<Self::Output> {
        let confirmation = self.position.and_then(|position| store.ledger.confirm_position(&position));
        Ok((confirmation, store.list_known_keys(&self.key_hashes)))
    }
}

pub(super) async fn run_rounds(store: Arc<Store>) {
    loop {
        let callers = store.wal.barrier.take_batch().await;
        store.spawn(run_round(store.clone(), callers));
    }
}

/// A caller whose reply is dropped passes the Raft barrier instead.
async fn run_round(store: Arc<Store>, callers: Vec<Caller>) {
    let key_hashes = callers.iter().filter_map(|caller| caller.key_hash).collect();
    let request = ConfirmPosition { position: store.ledger.read_applied_position(), key_hashes };
    let mut failed_indexes = BitSet::default();
    while let Some(epoch) = store.find_open_epoch()
        && let Some(quorum) = store.choose_write_quorum(&epoch, &failed_indexes)
    {
        let call = |index: u32| store.call_quorum_member(&epoch.holders[index as usize].0, 0, request.clone());
        let (mut confirmations, mut known_keys) = (Vec::new(), Vec::new());
        for (index, reply) in quorum.iter().zip(join_all(quorum.iter().map(call)).await) {
            match reply {
                Ok((confirmation, key_hashes)) => {
                    confirmations.extend(confirmation);
                    known_keys.extend(key_hashes);
                }
                Err(_) => failed_indexes.insert(index),
            }
        }
        if !quorum.intersects(&failed_indexes) {
            let is_catalog_current = request.position.is_some_and(|position| position.is_confirmed_by(&confirmations));
            known_keys.sort_unstable();
            for Caller { key_hash, reply } in callers {
                let is_key_known = key_hash.is_some_and(|key_hash| known_keys.binary_search(&key_hash).is_ok());
                let _ = reply.send(Outcome { is_catalog_current, is_key_known });
            }
            return;
        }
    }
}

impl Store {
    /// Passes a barrier for the catalog, usually without the Raft leader.
    ///
    /// Returns whether a holder knew `key_hash`. The manifest then has its query, and can otherwise be stale.
    async fn pass_catalog_barrier(&self, key_hash: Option<KeyHash>) -> LedgerResult<bool> {
        let (reply, receiver) = oneshot::channel();
        self.wal.barrier.push_item(Caller { key_hash, reply });
        match receiver.await {
            Ok(Outcome { is_key_known: true, .. }) => {
                self.flush_wal(Selector::Keys(Vec::from_iter(key_hash))).await.map(|()| true)
            }
            Ok(Outcome { is_catalog_current: true, .. }) => Ok(false),
            _ => self.pass_barrier().await.map(|()| false),
        }
    }

    /// Decides `check` by a barrier, unless it is decided.
    pub(super) async fn decide_check(&self, check: &CatalogCheck, key_hash: Option<KeyHash>) -> LedgerResult<()> {
        let is_current = match check.is_current.get() {
            Some(is_current) => *is_current,
            None => {
                let is_key_known = self.pass_catalog_barrier(key_hash).boxed().await?;
                !is_key_known && self.ledger.get_local_catalog().version == check.catalog_version
            }
        };
        check.record_verdict(self, is_current)
    }
}

impl ResultStore {
    /// Returns once `check` is confirmed. Fails with [`LedgerError::VersionConflict`] if it is outdated.
    pub async fn confirm_catalog(&self, check: &CatalogCheck) -> LedgerResult<()> {
        self.store.decide_check(check, check.key_hash).await
    }

    /// Returns whether the key of `check` is in this node's part of the write-ahead log, or in its manifest.
    pub fn knows_key(&self, check: &CatalogCheck) -> bool {
        check.key_hash.is_some_and(|key_hash| !self.store.list_known_keys(&[key_hash]).is_empty())
    }
}
