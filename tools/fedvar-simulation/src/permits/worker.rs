//! Worker hosts that run the real storage and lease keeper, with more reads than they have permits.

use std::sync::Arc;
use std::time::Duration;

use fedvar_lease::LeaseKeeper;
use fedvar_protocol::task::{UserKey, WorkClass};
use fedvar_storage::{ReadContext, Storage};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use turmoil::Sim;

use super::Settings;
use super::admin::SITE_IDS;
use super::site::{Listener, SiteConnector};
use crate::Defect;
use crate::network::{create_transport, get_rpc_address};

pub struct WorkerHost {
    pub name: String,
    /// Makes the worker shut down cleanly and start again.
    pub restart_signal: Arc<Notify>,
}

pub fn add_worker(
    simulation: &mut Sim,
    worker_index: usize,
    coordinators: Vec<String>,
    listener: Listener,
    settings: Settings,
) -> WorkerHost {
    let host = WorkerHost { name: format!("worker{worker_index}"), restart_signal: Arc::default() };
    let inputs = (get_rpc_address(&host.name), host.restart_signal.clone(), coordinators, listener);
    simulation.host(&*host.name, move || {
        let (address, restart_signal, coordinators, listener) = inputs.clone();
        async move {
            loop {
                let connector = SiteConnector { worker_index, listener: listener.clone() };
                let storage = Storage::with_connector(&Default::default(), &mut Default::default(), connector);
                let id =
                    if settings.defect == Some(Defect::ReuseWorkerId) { worker_index as u64 } else { rand::random() };
                let keeper = LeaseKeeper::start_with_id(
                    id,
                    storage.clone(),
                    create_transport(),
                    coordinators.clone(),
                    address.clone(),
                    |_| {},
                );
                let restart = async {
                    restart_signal.notified().await;
                    keeper.shut_down().await;
                };
                tokio::select! {
                    () = restart => {}
                    () = run_reads(storage) => {}
                }
            }
        }
    });
    host
}

/// A fifth of the reads are cancelled early.
async fn run_reads(storage: Storage) {
    let mut reads = JoinSet::new();
    loop {
        while reads.try_join_next().is_some() {}
        let readers = SITE_IDS.into_iter().filter_map(|site| storage.get_reader(site).ok());
        for reader in readers {
            for _ in reads.len()..2 * reader.get_permit_count() as usize {
                // Bulk reads leave a reserve, so only interactive ones can saturate the cap.
                let class = match rand::random_range(0..10) {
                    0 => WorkClass::Batch,
                    1 => WorkClass::Scan,
                    _ => WorkClass::Interactive,
                };
                let (reader, context) =
                    (reader.clone(), ReadContext { class, user: UserKey(rand::random_range(0..3)) });
                let read_timeout =
                    Duration::from_millis(if rand::random_bool(0.2) { rand::random_range(0..500) } else { 3000 });
                reads.spawn(timeout(read_timeout, async move { reader.pin_object("file", context).await }));
            }
        }
        sleep(Duration::from_millis(20)).await;
    }
}
