//! Division of each site's read cap among workers.
#![allow(unused_variables)]

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fedvar_core::Name;
use fedvar_core::catalog::Site;
use fedvar_core::dataset::DatasetVersion;
use fedvar_core::grants::{Reader, WorkerId};
use fedvar_core::tuning::StorageTuning;
use fedvar_ledger::Ledger;
use fedvar_rpc::{Router, Transport};
use fedvar_storage::Storage;
use tokio::sync::watch;

#[derive(Clone, Debug, Default)]
pub struct CatalogView {
    pub version: u64,
    pub sites: BTreeMap<Name, Arc<Site>>,
    pub dataset_versions: BTreeSet<DatasetVersion>,
}

#[derive(Clone)]
pub struct LeaseKeeper {}

impl LeaseKeeper {
    pub fn start(
        storage: Storage,
        transport: Transport,
        coordinator_addresses: Vec<String>,
        rpc_address: String,
        on_catalog_change: impl Fn(&CatalogView) + Send + Sync + 'static,
    ) -> Self {
        todo!()
    }

    pub fn get_worker_id(&self) -> WorkerId {
        todo!()
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<CatalogView>> {
        todo!()
    }

    pub fn list_coordinator_addresses(&self) -> Vec<String> {
        todo!()
    }

    pub fn is_ready(&self) -> bool {
        todo!()
    }

    pub async fn shut_down(&self) {
        todo!()
    }
}

#[derive(Clone)]
pub struct GrantService {}

impl GrantService {
    pub fn start(ledger: Ledger, transport: Transport, tuning: &StorageTuning) -> Self {
        todo!()
    }

    pub fn build_router(&self) -> Router {
        todo!()
    }

    pub async fn wait_until_in_force(&self, catalog_version: u64, site: Option<&str>) {
        todo!()
    }

    pub async fn wait_for_readers(&self, site: &str) -> Vec<Reader> {
        todo!()
    }

    pub async fn drain_worker(&self, rpc_address: &str) -> bool {
        todo!()
    }

    pub fn shut_down(&self) {
        todo!()
    }
}
