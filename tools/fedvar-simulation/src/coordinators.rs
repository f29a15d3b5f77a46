//! Coordinator hosts that run the real ledger, and the faults of their processes and disks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fedvar_ledger::{Ledger, LedgerConfig, WallClock};
use fedvar_protocol::tuning::ResultTuning;
use fedvar_results::ResultStore;
use fedvar_rpc::{Router, Transport};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use turmoil::Sim;

use crate::host_disk::HostDisk;
use crate::network::{create_transport, get_rpc_address, serve_router};
use crate::refusals;

pub const TRUE_DAY: u64 = 20_000;
pub const DAY_MS: u64 = 86_400_000;

#[derive(Default)]
struct HostState {
    disk: Arc<HostDisk>,
    ledger: Option<Ledger>,
}

pub struct CoordinatorHost {
    pub name: String,
    /// The day that the host's wall clock shows.
    pub day: Arc<AtomicU64>,
    state: Arc<Mutex<HostState>>,
}

/// Small segments and generations make a short run seal, archive and index many times.
fn draw_tuning() -> ResultTuning {
    ResultTuning {
        segment_kib: [4, 32, 1 << 16][rand::random_range(0..3)].try_into().expect("no size is 0"),
        index_query_count: [1, 20, 1 << 17][rand::random_range(0..3)].try_into().expect("no count is 0"),
        makes_extra_copies: rand::random(),
        uses_wal: true,
    }
}

/// Makes the members replace their stores during the faults, as erasures and withdrawals do.
async fn request_history_purges(ledger: Ledger) {
    loop {
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..60_000))).await;
        let _ = ledger.request_history_purge().await;
    }
}

/// Adds `count` hosts. At every start, `start_services` returns the methods that run beside the ledger.
pub fn add_coordinators(
    simulation: &mut Sim,
    count: usize,
    config: LedgerConfig,
    start_services: impl Fn(ResultStore, Transport) -> Router + Clone + 'static,
) -> Vec<CoordinatorHost> {
    let names: Vec<_> = (0..count).map(|index| format!("coordinator{index}")).collect();
    let config = LedgerConfig { peers: names.iter().map(|name| get_rpc_address(name)).collect(), ..config };
    let add_host = |name: String| {
        let host = CoordinatorHost { name: name.clone(), day: Arc::new(TRUE_DAY.into()), state: Arc::default() };
        let day = host.day.clone();
        let read_clock = move || {
            day.load(Ordering::Relaxed) * DAY_MS
                + DAY_MS / 2
                + turmoil::sim_elapsed().unwrap_or_default().as_millis() as u64
        };
        let config = LedgerConfig { wall_clock: WallClock(Arc::new(read_clock)), ..config.clone() };
        let inputs = (host.state.clone(), config, get_rpc_address(&name), start_services.clone());
        simulation.host(name, move || {
            let (state, config, address, start_services) = inputs.clone();
            async move {
                let (disk, transport, mut registry) =
                    (state.lock().disk.clone(), create_transport(), Default::default());
                let ledger = Ledger::start_on_disk(
                    &config,
                    disk.ledger.clone(),
                    rand::make_rng(),
                    &address,
                    transport.clone(),
                    &mut registry,
                )
                .await?;
                state.lock().ledger = Some(ledger.clone());
                let results = ResultStore::start(
                    ledger.clone(),
                    disk.segments.clone(),
                    transport.clone(),
                    draw_tuning(),
                    &mut registry,
                )?;
                tokio::spawn(request_history_purges(ledger.clone()));
                let router = refusals::add_route(ledger.build_router(), ledger).merge(results.build_router());
                Ok(serve_router(router.merge(start_services(results, transport))).await?)
            }
        });
        host
    };
    names.into_iter().map(add_host).collect()
}

impl CoordinatorHost {
    pub fn get_disk(&self) -> Arc<HostDisk> {
        self.state.lock().disk.clone()
    }

    pub fn is_ready(&self) -> bool {
        self.state.lock().ledger.as_ref().is_some_and(|ledger| ledger.is_ready() && ledger.has_restored_copies())
    }

    pub fn is_leader(&self) -> bool {
        self.state.lock().ledger.as_ref().is_some_and(|ledger| ledger.watch_leadership().borrow().is_some())
    }

    /// Returns the disk as a power loss would leave it: with a random part of the unsynced writes.
    pub fn copy_disk(&self, random: &mut StdRng) -> Arc<HostDisk> {
        Arc::new(self.get_disk().copy_after_power_loss(|batch_count| random.random_range(0..=batch_count)))
    }

    /// Stops the host. `Sim::bounce` starts it on `next_disk`.
    pub fn crash(&self, simulation: &mut Sim, next_disk: Arc<HostDisk>) {
        simulation.crash(&*self.name);
        next_disk.set_latency(Duration::from_millis(1));
        *self.state.lock() = HostState { disk: next_disk, ledger: None };
    }
}
