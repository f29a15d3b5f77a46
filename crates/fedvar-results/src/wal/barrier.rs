//! The read barrier of a submission: one call to the nearest majority serves all that arrived before it began.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{BitSet, KeyHash};
use fedvar_ledger::{LedgerResult, LogPosition};
use fedvar_protocol::catalog::Catalog;
use fedvar_rpc::Method;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::Selector;
use super::pacing::PacedQueue;
use crate::IdempotencyKey;
use crate::segment::remote::HolderMethod;
use crate::store::{ResultStore, Store};

/// A round costs as much CPU as a few cached answers (`journal/write-ahead-log.md`).
const MAX_PAUSE: Duration = Duration::from_millis(10);

struct Outcome {
    is_catalog_current: bool,
    /// A voter has seen the caller's idempotency key.
    is_key_known: bool,
}

pub(super) type Barrier = PacedQueue<Caller>;

pub(super) struct Caller {
    key_hash: Option<KeyHash>,
    reply: oneshot::Sender<Outcome>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadPosition {
    key_hashes: Arc<[KeyHash]>,
}

impl Method for ReadPosition {
    const NAME: &str = "results.read_position";
    /// The voter's position, and those of the keys that it knows.
    type Response = LedgerResult<(LogPosition, Vec<KeyHash>)>;
}

impl HolderMethod for ReadPosition {
    type Output = (LogPosition, Vec<KeyHash>);

    async fn handle(self, store: &Store) -> LedgerResult<Self::Output> {
        Ok((store.ledger.read_log_position()?, store.list_known_keys(&self.key_hashes)))
    }
}

pub(super) async fn run_rounds(store: Arc<Store>) {
    loop {
        let callers = store.wal.barrier.take_batch(MAX_PAUSE, Duration::ZERO).await;
        store.spawn(run_round(store.clone(), callers));
    }
}

/// A caller whose reply is dropped passes the Raft barrier instead.
async fn run_round(store: Arc<Store>, callers: Vec<Caller>) {
    let request = ReadPosition { key_hashes: callers.iter().filter_map(|caller| caller.key_hash).collect() };
    let mut failed_indexes = BitSet::default();
    while let Some(epoch) = store.find_open_epoch()
        && let Some(quorum) = store.choose_write_quorum(&epoch, &failed_indexes)
    {
        let call = |index: u32| store.call_quorum_member(&epoch.holders[index as usize].0, 0, request.clone());
        let (mut positions, mut known_keys) = (Vec::new(), Vec::new());
        for (index, reply) in quorum.iter().zip(join_all(quorum.iter().map(call)).await) {
            match reply {
                Ok((position, key_hashes)) => {
                    positions.push(position);
                    known_keys.extend(key_hashes);
                }
                Err(_) => failed_indexes.insert(index),
            }
        }
        if positions.len() == epoch.write_quorum_size {
            let is_catalog_current = store.ledger.has_applied_changes(&positions);
            known_keys.sort_unstable();
            for Caller { key_hash, reply } in callers {
                let is_key_known = key_hash.is_some_and(|key_hash| known_keys.binary_search(&key_hash).is_ok());
                let _ = reply.send(Outcome { is_catalog_current, is_key_known });
            }
            return;
        }
    }
}

impl ResultStore {
    /// Returns a catalog with every change that was acknowledged before the call, usually without the Raft leader.
    ///
    /// Unlike after [`fedvar_ledger::Ledger::read_catalog`], the manifest can be stale. It usually has the query with `key`.
    pub async fn confirm_catalog(&self, key: Option<&IdempotencyKey>) -> LedgerResult<Arc<Catalog>> {
        let (store, key_hash) = (&self.store, key.map(|key| key.hash));
        if store.find_open_epoch().is_none() {
            return Box::pin(store.ledger.read_catalog()).await;
        }
        let (reply, receiver) = oneshot::channel();
        store.wal.barrier.push_item(Caller { key_hash, reply });
        match receiver.await {
            Ok(Outcome { is_key_known: true, .. }) => {
                Box::pin(store.flush_wal(Selector::Keys(Vec::from_iter(key_hash)))).await?
            }
            Ok(Outcome { is_catalog_current: true, .. }) => {}
            _ => Box::pin(store.pass_barrier()).await?,
        }
        Ok(store.ledger.get_local_catalog())
    }

    /// Returns how long a call of [`Self::confirm_catalog`] now waits for the start of its round.
    pub fn get_barrier_delay(&self) -> Duration {
        self.store.wal.barrier.get_remaining_pause()
    }
}
