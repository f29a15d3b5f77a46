//! Promises 1, 2, 4 and 5: the real ledger, planner, merge, takeover and scheduling, with model data.

mod checks;
mod clients;
pub mod faults;
mod model;
mod removals;
mod service;
mod site;
mod store_clients;
mod store_service;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use fedvar_ledger::LedgerConfig;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::clients::Clients;
use self::faults::Faults;
use crate::coordinators::add_coordinators;
use crate::network::{create_simulation, create_transport, get_rpc_address, run_for};
use crate::report::Report;
use crate::{Defect, Scenario};

const WORKER_COUNT: usize = 3;
const FAULT_DURATION: Duration = Duration::from_secs(30);
const STORE_FAULT_DURATION: Duration = Duration::from_secs(12);
/// A run that has not verified every query by this time has lost one or is stuck.
const MAX_DURATION: Duration = Duration::from_secs(150);
/// Until this long after the faults, the clients of a cluster that cannot recover look for a wrong response.
const REFUSAL_CHECK_DELAY: Duration = Duration::from_secs(60);
const STEP: Duration = Duration::from_millis(10);
const KEY_FAULT_PROBABILITY: f64 = 0.3;
const READ_FAULT_PROBABILITY: f64 = 0.002;

#[derive(Default)]
struct History {
    report: Report,
    /// The last acknowledged generation of each site's dataset.
    generations: [u32; model::SITE_COUNT],
    /// The last acknowledged one, in [`Scenario::Commits`].
    catalog_version: u64,
    /// The index of the coordinator that has just acknowledged one of several uses of a key.
    key_winner_index: Option<usize>,
    is_set_up: bool,
    is_healed: bool,
}

type SharedHistory = Arc<Mutex<History>>;

async fn sleep_up_to(max_ms: u64) {
    tokio::time::sleep(Duration::from_millis(rand::random_range(0..max_ms))).await;
}

pub fn run_scenario(seed: u64, defect: Option<Defect>, scenario: Scenario) -> Result<Report> {
    let (has_removals, runs_engine) =
        (scenario == Scenario::Removals, matches!(scenario, Scenario::Queries | Scenario::Removals));
    let contests_keys = scenario == Scenario::Keys;
    let (mut simulation, mut random) = (create_simulation(seed, MAX_DURATION), StdRng::seed_from_u64(!seed));
    let history = SharedHistory::default();
    // A short log makes lagging coordinators need snapshots.
    let config = LedgerConfig { retained_log_kib: if random.random() { 2 } else { 1 << 20 }, ..Default::default() };
    let config = LedgerConfig { retention_s: if seed % 4 == 3 { 15 } else { config.retention_s }, ..config };
    let retention = Duration::from_secs(config.retention_s);
    let coordinator_count = if random.random_bool(if contests_keys { 0.3 } else { 0.7 }) { 3 } else { 5 };
    let start_service = move |results, transport| service::start_service(results, transport, runs_engine);
    let coordinators = add_coordinators(&mut simulation, coordinator_count, config, start_service);
    let coordinator_addresses: Vec<_> = coordinators.iter().map(|host| get_rpc_address(&host.name)).collect();
    let (worker_count, fault_duration) =
        if runs_engine { (WORKER_COUNT, FAULT_DURATION) } else { (0, STORE_FAULT_DURATION) };
    let workers: Vec<_> = (0..worker_count).map(|index| format!("worker{index}")).collect();
    for name in &workers {
        let (addresses, history) = (coordinator_addresses.clone(), history.clone());
        simulation.host(&**name, move || worker::run_worker(addresses.clone(), history.clone(), defect));
    }
    let worker_addresses = workers.iter().map(|name| get_rpc_address(name)).collect();
    let clients = Clients {
        transport: create_transport(),
        coordinator_addresses,
        worker_addresses,
        retention,
        has_removals,
        contests_keys,
        history: history.clone(),
    };
    simulation.client("clients", async move {
        let result = if runs_engine { clients.run().await } else { clients.run_store_clients().await };
        result.map_err(|error| format!("{error:#}").into())
    });

    while !history.lock().is_set_up {
        run_for(&mut simulation, STEP)?;
    }
    let fault_probability = random.random_range(0.003..0.015);
    let mut faults = Faults::new(StdRng::from_rng(&mut random), coordinators, workers, defect);
    while simulation.elapsed() < fault_duration {
        run_for(&mut simulation, STEP)?;
        let time = simulation.elapsed();
        faults.repair_faults(&mut simulation, time);
        let key_winner_index = history.lock().key_winner_index.take();
        if let Some(index) = key_winner_index.filter(|_| contests_keys && random.random_bool(KEY_FAULT_PROBABILITY))
            && let Some(indexes) = faults.lose_minority(&mut simulation, index)
        {
            history.lock().report.record_event("lost minorities", (indexes, time));
        }
        if random.random_bool(if contests_keys { fault_probability / 10.0 } else { fault_probability }) {
            let (name, host) = faults.inject_fault(&mut simulation);
            history.lock().report.record_event(name, (host, time));
        }
        if has_removals && random.random_bool(READ_FAULT_PROBABILITY) {
            let hosts = faults.inject_read_errors(time);
            history.lock().report.record_event("periods of read errors", (hosts, time));
        }
    }
    faults.repair_faults(&mut simulation, Duration::MAX);
    history.lock().is_healed = true;
    let mut refusal_check_time = Some(simulation.elapsed() + REFUSAL_CHECK_DELAY);
    while !simulation.step().map_err(|error| anyhow!("{error}"))? {
        if refusal_check_time.take_if(|time| simulation.elapsed() >= *time).is_some()
            && faults.check_unrecoverable_loss(&mut simulation)?
        {
            history.lock().report.record_event("refusals after a loss of every copy", ());
            break;
        }
    }
    let mut report = history.lock().report.clone();
    report.add_count("segment copies", faults.count_segment_copies() as u64);
    Ok(report)
}
