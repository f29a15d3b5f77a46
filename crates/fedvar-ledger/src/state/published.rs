//! The in-memory state that readers see. It is updated after the store, and `progress` last.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::grants::GrantTable;
use openraft::LogIdOptionExt;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{Progress, Registry, State};
use crate::maintenance::MAINTENANCE_INTERVAL;
use crate::{ExecutorId, QueryId, RunningQuery};

#[derive(Default)]
pub struct Published {
    pub catalog: watch::Sender<Arc<Catalog>>,
    pub grants: watch::Sender<Arc<GrantTable>>,
    pub progress: watch::Sender<Progress>,
    registry: RwLock<Arc<Registry>>,
    /// The token is cancelled when the query finishes or the state is replaced.
    running_queries: Mutex<BTreeMap<QueryId, (ExecutorId, CancellationToken)>>,
    clock_change_time: Mutex<Option<Instant>>,
}

impl Published {
    pub(super) fn replace_state(&self, state: &State, running: Vec<(QueryId, ExecutorId)>) {
        let running = running.into_iter().map(|(id, executor)| (id, (executor, CancellationToken::new())));
        let previous = std::mem::replace(&mut *self.running_queries.lock(), running.collect());
        self.update_state(state, Vec::new());
        *self.clock_change_time.lock() = Some(Instant::now());
        previous.values().for_each(|(_, token)| token.cancel());
    }

    pub(super) fn update_state(&self, state: &State, executor_changes: Vec<(QueryId, Option<ExecutorId>)>) {
        // A node that reloads an older store keeps showing the newer catalog and grants.
        if state.catalog.version > self.catalog.borrow().version {
            self.catalog.send_replace(state.catalog.clone());
        }
        if state.grants.table.revision > self.grants.borrow().revision {
            self.grants.send_replace(state.grants.table.clone());
        }
        *self.registry.write() = state.registry.clone();
        let mut running_queries = self.running_queries.lock();
        for (id, executor) in executor_changes {
            match executor {
                Some(executor) => running_queries.entry(id).or_default().0 = executor,
                None => running_queries.remove(&id).into_iter().for_each(|(_, token)| token.cancel()),
            }
        }
        drop(running_queries);
        if self.progress.send_replace(state.progress).clock.time_ms != state.progress.clock.time_ms {
            *self.clock_change_time.lock() = Some(Instant::now());
        }
    }

    pub fn get_progress(&self) -> Progress {
        *self.progress.borrow()
    }

    pub fn get_registry(&self) -> Arc<Registry> {
        self.registry.read().clone()
    }

    /// Returns the ledger time, interpolated between the leader's updates.
    pub fn estimate_time_ms(&self) -> u64 {
        let elapsed = self.clock_change_time.lock().map_or(Duration::ZERO, |time| time.elapsed());
        self.get_progress().clock.time_ms + elapsed.min(MAINTENANCE_INTERVAL).as_millis() as u64
    }

    pub async fn wait_until_applied(&self, log_index: u64) {
        let mut progress = self.progress.subscribe();
        let _ = progress.wait_for(|progress| progress.applied_log_id.next_index() > log_index).await;
    }

    pub fn list_running_queries(&self) -> Vec<RunningQuery> {
        self.running_queries.lock().iter().map(|(&id, &(executor, _))| RunningQuery { id, executor }).collect()
    }

    pub fn find_finish_token(&self, id: QueryId) -> Option<CancellationToken> {
        self.running_queries.lock().get(&id).map(|(_, token)| token.clone())
    }
}
