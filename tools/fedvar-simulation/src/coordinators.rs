//! Coordinator hosts that run the real ledger, and the faults of their processes and disks.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::disk::MemoryDisk;
use fedvar_ledger::{Ledger, LedgerConfig};
use fedvar_rpc::{Router, Transport};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use turmoil::Sim;

use crate::network::{create_transport, get_rpc_address, serve_router};

#[derive(Default)]
struct HostState {
    disk: Arc<MemoryDisk>,
    ledger: Option<Ledger>,
}

pub struct CoordinatorHost {
    pub name: String,
    state: Arc<Mutex<HostState>>,
}

/// Adds `count` hosts. At every start, `start_services` returns the methods that run beside the ledger.
pub fn add_coordinators(
    simulation: &mut Sim,
    count: usize,
    config: LedgerConfig,
    start_services: impl Fn(Ledger, Transport) -> Router + Clone + 'static,
) -> Vec<CoordinatorHost> {
    let names: Vec<_> = (0..count).map(|index| format!("coordinator{index}")).collect();
    let config = LedgerConfig { peers: names.iter().map(|name| get_rpc_address(name)).collect(), ..config };
    let add_host = |name: String| {
        let host = CoordinatorHost { name: name.clone(), state: Arc::default() };
        let inputs = (host.state.clone(), config.clone(), get_rpc_address(&name), start_services.clone());
        simulation.host(name, move || {
            let (state, config, address, start_services) = inputs.clone();
            async move {
                let (disk, transport, mut registry) =
                    (state.lock().disk.clone(), create_transport(), Default::default());
                let ledger =
                    Ledger::start_on_disk(&config, disk, rand::make_rng(), &address, transport.clone(), &mut registry)
                        .await?;
                state.lock().ledger = Some(ledger.clone());
                Ok(serve_router(ledger.build_router().merge(start_services(ledger, transport))).await?)
            }
        });
        host
    };
    names.into_iter().map(add_host).collect()
}

impl CoordinatorHost {
    pub fn get_disk(&self) -> Arc<MemoryDisk> {
        self.state.lock().disk.clone()
    }

    pub fn is_ready(&self) -> bool {
        self.state.lock().ledger.as_ref().is_some_and(Ledger::is_ready)
    }

    pub fn is_leader(&self) -> bool {
        self.state.lock().ledger.as_ref().is_some_and(|ledger| ledger.watch_leadership().borrow().is_some())
    }

    /// Returns the disk as a power loss would leave it: with a random part of the unsynced writes.
    pub fn copy_disk(&self, random: &mut StdRng) -> Arc<MemoryDisk> {
        Arc::new(self.get_disk().copy_after_power_loss(|batch_count| random.random_range(0..=batch_count)))
    }

    /// Stops the host. `Sim::bounce` starts it on `next_disk`.
    pub fn crash(&self, simulation: &mut Sim, next_disk: Arc<MemoryDisk>) {
        simulation.crash(&*self.name);
        next_disk.set_latency(Duration::from_millis(1));
        *self.state.lock() = HostState { disk: next_disk, ledger: None };
    }
}
