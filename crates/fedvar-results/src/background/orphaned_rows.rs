//! Frees the rows that a lost coordinator wrote for queries that it did not end, and those of failed commits.
//!
//! Safety does not depend on this module's view of who is lost: the ledger rejects an outcome with discarded rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fedvar_ledger::ExecutorId;
use fedvar_ledger::manifest::ManifestCommand;
use futures::future::try_join_all;
use tokio::time::Instant;

use super::Passes;
use crate::store::Store;

/// The leader discards the rows of a writer that has not answered it for this long.
const WRITER_TIMEOUT: Duration = Duration::from_secs(3);
/// A write with an unknown result can reach the local manifest this much later.
const UNCONFIRMED_ID_TTL: Duration = Duration::from_secs(600);

pub async fn run_row_cleanup(store: Arc<Store>) {
    let (mut passes, mut loss_times) = (Passes::start(&store, "free orphaned rows").await, BTreeMap::new());
    loop {
        let commands = store.plan_row_cleanup(&mut loss_times);
        let result = try_join_all(commands.into_iter().map(|command| store.ledger.change_manifest(command))).await;
        passes.wait_for_next(result.map(drop)).await;
    }
}

impl Store {
    /// `loss_times` has the time since which each writer has been unreachable.
    fn plan_row_cleanup(&self, loss_times: &mut BTreeMap<ExecutorId, Instant>) -> Vec<ManifestCommand> {
        let (uncommitted_queries, running_queries) = {
            let manifest = self.ledger.read_manifest();
            let running_queries = manifest.running_queries.values();
            let moved_queries =
                running_queries.filter(|query| query.row_writers.iter().any(|id| *id != query.executor));
            (manifest.header.uncommitted_row_writers.clone(), Vec::from_iter(moved_queries.cloned()))
        };
        let own_executor = self.ledger.get_executor_id();
        let writers = uncommitted_queries.values().chain(running_queries.iter().map(|query| &query.row_writers));
        *loss_times = (writers.flatten().copied())
            .filter(|&writer| writer != own_executor && self.is_leader() && !self.ledger.is_reachable_peer(writer))
            .map(|writer| (writer, loss_times.get(&writer).copied().unwrap_or_else(Instant::now)))
            .collect();
        let is_lost = |writer: &ExecutorId| loss_times.get(writer).is_some_and(|time| time.elapsed() >= WRITER_TIMEOUT);
        let uploads: Vec<_> = self.uploads.lock().iter().filter_map(Weak::upgrade).collect();
        let active_ids: BTreeSet<_> = uploads.iter().filter_map(|upload| upload.query_id).collect();
        let mut commands = Vec::new();
        let mut unconfirmed_ids = self.unconfirmed_query_ids.lock();
        for (&id, writers) in &uncommitted_queries {
            let is_dropped = writers.contains(&own_executor) && !active_ids.contains(&id);
            let is_discarded = writers.iter().all(is_lost) || is_dropped && unconfirmed_ids.contains_key(&id);
            if is_discarded || is_dropped {
                commands.push(ManifestCommand::RemoveUncommittedRows { id, is_discarded });
            }
        }
        unconfirmed_ids.retain(|id, time| uncommitted_queries.contains_key(id) || time.elapsed() < UNCONFIRMED_ID_TTL);
        for query in running_queries {
            if query.row_writers.iter().all(|writer| *writer == query.executor || is_lost(writer)) {
                commands.push(ManifestCommand::DiscardQueryRows { id: query.id, executor: query.executor });
            }
        }
        commands
    }
}
