//! The loops that every coordinator runs. Each pass derives its work from the manifest, so any pass
//! can be interrupted, and any coordinator can continue it.

mod archive;
mod extra_copies;
mod import;
mod inventory;
mod membership;
mod orphaned_rows;
mod repair;
mod scrub;
mod shrink;
mod status;

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::SegmentId;
use fedvar_ledger::{LedgerError, LedgerResult};
use fedvar_protocol::hash::mix_hash;
use tokio::time::sleep;

pub use self::status::StoreStatus;
use crate::audit::run_share_count;
use crate::store::Store;

const PASS_INTERVAL: Duration = Duration::from_millis(500);
/// Until the node is ready.
const STARTING_PASS_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) fn start_tasks(store: &Arc<Store>) {
    store.spawn(inventory::run_inventory(store.clone()));
    store.spawn(inventory::run_file_check(store.clone()));
    store.spawn(scrub::run_scrub(store.clone()));
    store.spawn(scrub::run_lost_frame_search(store.clone()));
    store.spawn(status::run_metrics(store.clone()));
    store.spawn(repair::run_repair(store.clone()));
    store.spawn(archive::run_indexer(store.clone()));
    store.spawn(archive::run_archiver(store.clone()));
    store.spawn(orphaned_rows::run_row_cleanup(store.clone()));
    store.spawn(run_share_count(store.clone()));
    store.spawn(import::run_import(store.clone()));
}

/// Paces one loop, and logs each of its errors once.
pub(crate) struct Passes {
    store: Arc<Store>,
    activity: &'static str,
    last_error: Option<LedgerError>,
}

impl Passes {
    pub async fn start(store: &Arc<Store>, activity: &'static str) -> Self {
        store.ledger.wait_until_ready().await;
        Self { store: store.clone(), activity, last_error: None }
    }

    pub async fn wait_for_next(&mut self, result: LedgerResult<()>) {
        let (ledger, error) = (&self.store.ledger, result.err());
        match &error {
            None | Some(LedgerError::NoQuorum(_) | LedgerError::QueryExpired) => {}
            Some(_) if error == self.last_error => {}
            Some(error) => tracing::warn!(%error, "cannot {}; this will be retried", self.activity),
        }
        sleep(if error.is_some() || ledger.has_restored_copies() { PASS_INTERVAL } else { STARTING_PASS_INTERVAL })
            .await;
        self.last_error = error;
        ledger.wait_until_ready().await;
    }
}

/// Orders `addresses` alike at every node, and differently for each segment.
fn rank_addresses<'a>(id: SegmentId, addresses: impl Iterator<Item = &'a String>) -> Vec<&'a String> {
    let mut addresses: Vec<_> = addresses.collect();
    addresses.sort_by_key(|address| mix_hash(id, crc32fast::hash(address.as_bytes()).into()));
    addresses
}

impl Store {
    pub(crate) fn is_leader(&self) -> bool {
        self.ledger.get_leader_address().as_ref() == Some(self.ledger.get_rpc_address())
    }
}
