//! The in-memory state that readers see. It is updated after the store, and `progress` last.

use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::grants::GrantTable;
use openraft::LogIdOptionExt;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::Instant;

use super::{Progress, Registry, State};
use crate::maintenance::MAINTENANCE_INTERVAL;
use crate::manifest::Manifest;

#[derive(Default)]
pub struct Published {
    pub catalog: watch::Sender<Arc<Catalog>>,
    pub grants: watch::Sender<Arc<GrantTable>>,
    pub progress: watch::Sender<Progress>,
    registry: RwLock<Arc<Registry>>,
    /// Changed in place, so it can be ahead of the store. It holds only committed changes.
    pub manifest: RwLock<Manifest>,
    clock_change_time: Mutex<Option<Instant>>,
}

impl Published {
    pub(super) fn replace_state(&self, state: &State, mut manifest: Manifest) {
        manifest.load_number = self.manifest.read().load_number + 1;
        let _previous = std::mem::replace(&mut *self.manifest.write(), manifest);
        self.update_state(state);
        *self.clock_change_time.lock() = Some(Instant::now());
    }

    pub(super) fn update_state(&self, state: &State) {
        // Whoever sees a site in the catalog must find its number in the registry.
        *self.registry.write() = state.registry.clone();
        // A node that reloads an older store keeps showing the newer catalog and grants.
        if state.catalog.version > self.catalog.borrow().version {
            self.catalog.send_replace(state.catalog.clone());
        }
        if state.grants.table.revision > self.grants.borrow().revision {
            self.grants.send_replace(state.grants.table.clone());
        }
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn registry_is_published_before_the_catalog() {
        let (catalog, registry) = (Arc::new(Catalog { version: 1, ..Catalog::default() }), Arc::<Registry>::default());
        let (published, progress, grants, retention) =
            (Published::default(), Default::default(), Default::default(), Default::default());
        let state = State { catalog, registry, progress, grants, retention };
        std::thread::scope(|scope| {
            // This reader keeps the catalog from changing.
            let (_catalog, start_time) = (published.catalog.borrow(), Instant::now());
            scope.spawn(|| published.update_state(&state));
            while !Arc::ptr_eq(&published.get_registry(), &state.registry) {
                assert!(start_time.elapsed() < Duration::from_secs(30), "the registry waits for the catalog");
                std::thread::yield_now();
            }
        });
    }
}
