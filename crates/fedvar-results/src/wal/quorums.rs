//! Chooses the holders of a batch or a barrier, and calls them.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{BitSet, WalEpoch, WalEpochId, WalState};
use fedvar_ledger::{LedgerError, LedgerResult};
use fedvar_rpc::Lane;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::segment::remote::HolderMethod;
use crate::store::Store;

/// The interval of the pings, from which the order follows.
const ORDER_TTL: Duration = Duration::from_millis(200);

/// A failure counts as a call of this duration. The timeout follows from such durations, and must not feed on itself.
const MAX_FAILURE_PENALTY: Duration = Duration::from_millis(500);

/// The indexes of the usable holders of one epoch, the best first, and the time at which they were ranked.
#[derive(Default)]
pub(super) struct HolderOrder(Mutex<Option<(WalEpochId, Instant, Vec<u32>)>>);

impl Store {
    pub(crate) fn get_wal_epoch(&self) -> Arc<WalEpoch> {
        self.ledger.read_manifest().header.wal_epoch.clone()
    }

    pub(super) fn find_open_epoch(&self) -> Option<Arc<WalEpoch>> {
        Some(self.get_wal_epoch()).filter(|epoch| epoch.state == WalState::Open && self.ledger.is_ready())
    }

    /// Returns the indexes of the best write quorum without `failed_indexes`.
    pub(super) fn choose_write_quorum(&self, epoch: &WalEpoch, failed_indexes: &BitSet) -> Option<BitSet> {
        let mut order = self.wal.holder_order.0.lock();
        order.take_if(|(epoch_id, time, _)| *epoch_id != epoch.id || time.elapsed() >= ORDER_TTL);
        let (_, _, indexes) = order.get_or_insert_with(|| {
            let topology = self.ledger.get_topology();
            let mut holders = Vec::from_iter((0..).zip(&epoch.holders));
            holders.retain(|(_, (address, incarnation))| {
                topology.writable_members.contains(address) && self.ledger.find_live_executor(*incarnation).is_some()
            });
            // Only a write quorum with its writer takes a record with a key.
            holders.sort_by_cached_key(|(_, (address, _))| {
                (address != self.ledger.get_rpc_address(), self.rank_candidate(address, &topology))
            });
            (epoch.id, Instant::now(), holders.into_iter().map(|(index, _)| index).collect())
        });
        let usable_indexes = indexes.iter().copied().filter(|index| !failed_indexes.contains(*index));
        let quorum = BitSet::from_iter(usable_indexes.take(epoch.write_quorum_size));
        (quorum.iter().count() == epoch.write_quorum_size).then_some(quorum)
    }

    /// Calls the holder at `address`, and ranks it lower if it fails.
    pub(super) async fn call_quorum_member<M: HolderMethod>(
        &self,
        address: &str,
        byte_count: usize,
        request: M,
    ) -> LedgerResult<M::Output> {
        let timeout = self.latencies.compute_timeout(address, byte_count, false);
        let result = self.call_holder(address, Lane::Interactive, timeout, request).await;
        if result.as_ref().is_err_and(|error| !matches!(error, LedgerError::EpochNotOpen(_))) {
            self.latencies.record_append(address, byte_count, timeout.min(MAX_FAILURE_PENALTY));
            self.wal.holder_order.0.lock().take();
        }
        result
    }
}
