//! The state of a cluster that continues from a survivor or a backup.

use std::io;

use fedvar_protocol::catalog::CatalogChange;

use super::catalog::ChangeRequest;
use super::{State, Transaction};
use crate::QueryId;
use crate::command::{CommandResult, EncodedChange};
use crate::disaster::{MAX_COMMIT_DELAY_MS, Recovery};
use crate::disk::encode_value;
use crate::manifest::{ManifestCommand, Summary};
use crate::node::Node;

impl State {
    pub(super) async fn begin_recovery(
        &mut self,
        transaction: &mut Transaction,
        node: &Node,
        log_index: u64,
        recovery: Recovery,
    ) -> io::Result<CommandResult> {
        let clock = &mut self.progress.clock;
        clock.time_ms = clock.time_ms.max(recovery.time_ms);
        let id = QueryId::new(clock.time_ms, log_index.into());
        let start_unix_ms =
            recovery.gap_start_unix_ms.unwrap_or(clock.unix_time_ms).saturating_sub(MAX_COMMIT_DELAY_MS);
        let gap = Summary {
            ids: Some((id, id)),
            times_unix_ms: Some((start_unix_ms, start_unix_ms.max(recovery.gap_end_unix_ms))),
            sites: self.registry.site_numbers.values().copied().collect(),
            ..Default::default()
        };
        node.published
            .manifest
            .write()
            .apply_command(&mut self.get_context(transaction), &ManifestCommand::AddAuditGap(gap))?;
        self.get_registry_mut(transaction).is_recovered = true;
        let changes = &[EncodedChange::Inline(encode_value(&CatalogChange::SetRecoveryPending(true)))];
        self.change_catalog(transaction, node, log_index, ChangeRequest { id, expected_version: None, changes }).await
    }
}
