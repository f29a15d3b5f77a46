//! The requests to remove deleted and replaced values from the files of every member.

use std::io;

use serde::{Deserialize, Serialize};

use super::{State, Transaction};
use crate::RecordTransaction;
use crate::command::{CommandOutput, CommandResult};
use crate::manifest::{BitSet, Verdict};
use crate::node::Node;

/// Replicas replay different parts of the log of an earlier release, so its removals must not count.
const MIN_COMMAND_VERSION: u32 = 5;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PurgeState {
    /// The index of the last request. Each member removes the entries up to it, and rewrites its stores.
    pub log_index: Option<u64>,
    /// The erased sites of which no member has had any data since a purge.
    pub finished_sites: BitSet,
    /// The ledger time of the first removal of a record since the last request.
    first_removal_time_ms: Option<u64>,
}

impl State {
    pub(super) fn request_purge(&mut self, transaction: &mut Transaction) {
        let log_index = self.progress.applied_log_id.map(|log_id| log_id.index);
        let registry = self.get_registry_mut(transaction);
        (registry.purge.log_index, registry.purge.first_removal_time_ms) = (log_index, None);
        registry.blobs.values_mut().for_each(|blob| blob.mark_for_purge());
    }

    /// Precedes a rise to `command_version`. The replaced datasets of an earlier release have people's variant positions.
    pub(super) fn purge_earlier_release(&mut self, transaction: &mut Transaction, command_version: u32) {
        let is_upgrade = self.registry.command_version < MIN_COMMAND_VERSION && command_version >= MIN_COMMAND_VERSION;
        if is_upgrade && self.registry.catalog_version > 0 {
            self.request_purge(transaction);
        }
    }

    /// A removed record can hold a part of a result, so it stays on disk for no longer than a released result does.
    pub(super) fn purge_expired_records(&mut self, transaction: &mut Transaction) {
        let horizon_ms = self.progress.clock.query_horizon_ms;
        if self.registry.purge.first_removal_time_ms.is_some_and(|time_ms| time_ms < horizon_ms) {
            self.request_purge(transaction);
        }
    }

    pub(super) fn change_records(
        &mut self,
        transaction: &mut Transaction,
        node: &Node,
        change: &RecordTransaction,
    ) -> io::Result<CommandResult> {
        if change.sites.intersects(&node.published.manifest.read().header.erased_sites) {
            // The log has the rejected values.
            self.request_purge(transaction);
            let finished_sites = &mut self.get_registry_mut(transaction).purge.finished_sites;
            *finished_sites = finished_sites.subtract(&change.sites);
            return Ok(Ok(CommandOutput::Manifest(Verdict::Rejected)));
        }
        let is_first_removal = change.has_removal() && self.registry.purge.first_removal_time_ms.is_none();
        if is_first_removal && self.registry.command_version >= MIN_COMMAND_VERSION {
            self.get_registry_mut(transaction).purge.first_removal_time_ms = Some(self.progress.clock.time_ms);
        }
        Ok(Ok(CommandOutput::Manifest(change.apply(transaction)?)))
    }

    /// Has no effect if a purge was requested after `purge_index`.
    pub(super) fn finish_erasure(&mut self, transaction: &mut Transaction, sites: &BitSet, purge_index: u64) {
        if self.registry.purge.log_index == Some(purge_index) {
            self.get_registry_mut(transaction).purge.finished_sites.insert_all(sites);
        }
    }
}
