//! Closes an epoch whose holders are outdated, opens the next, and removes what is committed.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{ManifestCommand, Topology, WalCommand, WalEpoch, WalState};
use fedvar_ledger::{ExecutorId, LedgerResult};
use tokio::time::sleep;

use super::Selector;
use crate::background::Passes;
use crate::store::Store;

/// After a fence, busy writers commit their own records within this time, which the closing then need not fetch.
const CHECKPOINT_DELAY: Duration = Duration::from_millis(50);

pub(super) async fn run_epoch_changes(store: Arc<Store>) {
    let mut passes = Passes::start(&store, "close or open an epoch of the write-ahead log").await;
    loop {
        let result = store.change_epoch().await;
        let error = result.as_ref().err().filter(|_| store.is_wal_degraded(&store.ledger.get_topology()));
        let cause = error.map(|error| format!("it cannot commit the write-ahead log of the former processes: {error}"));
        store.ledger.update_holder_status(|status| status.wal_wait_cause = cause);
        passes.wait_for_next(result).await;
    }
}

pub(super) async fn run_trimming(store: Arc<Store>) {
    let mut passes = Passes::start(&store, "remove a file of the write-ahead log").await;
    loop {
        passes.wait_for_next(store.remove_obsolete_wal_files().await).await;
    }
}

impl Store {
    /// Returns whether the log may have records that only a former process of a holder had, or a former voter.
    pub(crate) fn is_wal_degraded(&self, topology: &Topology) -> bool {
        let manifest = self.ledger.read_manifest();
        let epoch = &manifest.header.wal_epoch;
        let is_registered_voter = |(address, incarnation): &(String, ExecutorId)| {
            topology.voters.contains(address) && manifest.header.holders.get(address) == Some(incarnation)
        };
        let is_majority = epoch.write_quorum_size > topology.voters.len() / 2;
        epoch.state != WalState::Closed && !(is_majority && epoch.holders.iter().all(is_registered_voter))
    }

    /// Returns the registered processes of the live voters.
    fn list_next_holders(&self, topology: &Topology) -> Vec<(String, ExecutorId)> {
        let mut holders = Vec::from_iter(self.ledger.read_manifest().header.holders.clone());
        holders.retain(|(address, incarnation)| {
            let is_live = *incarnation == self.ledger.get_executor_id() || self.ledger.is_reachable_peer(*incarnation);
            topology.voters.contains(address) && is_live
        });
        holders
    }

    /// An unreachable holder stays while write quorums can avoid it.
    fn is_epoch_outdated(&self, epoch: &WalEpoch) -> bool {
        let topology = self.ledger.get_topology();
        let next_holders = self.list_next_holders(&topology);
        let lacks_holder = next_holders.iter().any(|holder| !epoch.holders.contains(holder));
        let needs_smaller_quorum = next_holders.len() < epoch.write_quorum_size
            && topology.is_quorum(next_holders.iter().map(|(address, _)| address));
        epoch.state != WalState::Open || lacks_holder || needs_smaller_quorum || self.is_wal_degraded(&topology)
    }

    async fn change_epoch(&self) -> LedgerResult<()> {
        self.confirm_manifest().await?;
        let epoch = self.get_wal_epoch();
        let has_orphans = self.has_orphans(epoch.id);
        let delays_readiness = !self.ledger.has_restored_copies() && self.is_wal_degraded(&self.ledger.get_topology());
        if !(has_orphans || delays_readiness || self.is_leader() && self.is_epoch_outdated(&epoch)) {
            return Ok(());
        }
        let change = |command| self.ledger.change_manifest(ManifestCommand::ChangeWalEpoch(epoch.id, command));
        if epoch.state != WalState::Closed {
            change(WalCommand::Fence).await?;
            sleep(CHECKPOINT_DELAY).await;
            let findings = self.survey_holders(&epoch, &Selector::Closing).await?;
            self.commit_findings(epoch.id, findings).await?;
            change(WalCommand::Close).await?;
        }
        let topology = self.ledger.get_topology();
        let holders = self.list_next_holders(&topology);
        if self.tuning.uses_wal && topology.is_quorum(holders.iter().map(|(address, _)| address)) {
            change(WalCommand::Open { id: self.ledger.draw_random_number(), holders, has_progress_files: true })
                .await?;
        }
        Ok(())
    }
}
