//! Promise 3: the real ledger, grants, leases and permits, with a model site that counts concurrency.

mod admin;
mod faults;
mod site;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use fedvar_ledger::LedgerConfig;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use turmoil::Sim;

use self::faults::WorkerFaults;
use self::site::Link;
use crate::Defect;
use crate::coordinators::add_coordinators;
use crate::network::{create_simulation, get_rpc_address, run_for};
use crate::queries::faults::Faults;
use crate::report::Report;

const WORKER_COUNT: usize = 4;
const FAULT_DURATION: Duration = Duration::from_secs(70);
/// After the last fault, the site must be saturated again within this time: a suspension, a
/// quarantine, and a last change of the cap. Two of those grow with a read duration above [`BASE_READ_DURATION`].
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(50);
const BASE_READ_DURATION: Duration = Duration::from_secs(10);
const STEP: Duration = Duration::from_millis(50);

/// The caps between which the site changes in one run.
const CAP_SETS: [&[u32]; 7] = [&[1], &[2], &[1, 2, 3], &[3], &[2, 7, 30], &[12, 300], &[300]];

#[derive(Clone, Copy, Debug)]
struct Settings {
    caps: &'static [u32],
    max_read_duration: Duration,
    /// The share of requests that take all of `max_read_duration`.
    stall_probability: f64,
    reset_probability: f64,
    /// Each request is one byte.
    max_bytes_per_day: Option<u64>,
    defect: Option<Defect>,
}

#[derive(Default)]
struct World {
    report: Report,
    /// A higher cap applies when it is submitted, and a lower one when it is acknowledged.
    cap: u32,
    concurrency: u32,
    request_count: u64,
    links: [Link; WORKER_COUNT],
    violation: Option<String>,
    is_healed: bool,
    is_admin_finished: bool,
}

impl World {
    /// A tenth of the cap stays unassigned, and at least one permit from a cap of 3.
    fn is_saturated(&self) -> bool {
        self.concurrency >= self.cap - (self.cap / 10).max((self.cap >= 3).into())
    }
}

type SharedWorld = Arc<Mutex<World>>;

fn get_time() -> Duration {
    turmoil::sim_elapsed().unwrap_or_default()
}

fn run_step(simulation: &mut Sim, world: &SharedWorld, settings: Settings) -> Result<()> {
    run_for(simulation, STEP)?;
    let world = world.lock();
    if let Some(violation) = &world.violation {
        bail!("{violation}, with {settings:?}");
    }
    ensure!(settings.max_bytes_per_day.is_none_or(|limit| world.request_count <= limit), "exceeded {settings:?}");
    Ok(())
}

pub fn run_scenario(seed: u64, defect: Option<Defect>) -> Result<Report> {
    let mut simulation = create_simulation(seed, 2 * (FAULT_DURATION + RECOVERY_TIMEOUT));
    let mut random = StdRng::seed_from_u64(!seed);
    let caps = *CAP_SETS.choose(&mut random).expect("there are cap sets");
    let settings = Settings {
        caps,
        max_read_duration: Duration::from_millis(random.random_range(1_000..15_000)),
        stall_probability: [0.02, 0.2, 0.9][random.random_range(0..3)],
        reset_probability: [0.0, 0.01, 0.1][random.random_range(0..3)],
        max_bytes_per_day: random.random_bool(0.1).then(|| u64::from(caps[0]) * random.random_range(10..60)),
        defect,
    };
    let world = SharedWorld::default();
    let coordinators = add_coordinators(&mut simulation, 3, LedgerConfig::default(), |results, transport| {
        admin::start_service(results.get_ledger().clone(), transport)
    });
    let coordinator_names: Vec<_> = coordinators.iter().map(|host| host.name.clone()).collect();
    let addresses: Vec<_> = coordinator_names.iter().map(|name| get_rpc_address(name)).collect();
    let listener = site::add_site(&mut simulation, world.clone(), settings);
    let workers: Vec<_> = (0..WORKER_COUNT)
        .map(|index| worker::add_worker(&mut simulation, index, addresses.clone(), listener.clone(), settings))
        .collect();
    simulation.client("admin", admin::run_admin(addresses, world.clone(), settings));

    // Frequent faults leave the cap unsaturated, so most runs have few.
    let fault_probability = [0.0, 0.002, 0.005, 0.02][random.random_range(0..4)];
    let mut faults = Faults::new(StdRng::from_rng(&mut random), coordinators, vec![workers[0].name.clone()], None);
    let mut worker_faults =
        WorkerFaults::new(StdRng::from_rng(&mut random), coordinator_names, workers, world.clone(), settings);
    while simulation.elapsed() < FAULT_DURATION {
        run_step(&mut simulation, &world, settings)?;
        let time = simulation.elapsed();
        faults.repair_faults(&mut simulation, time);
        worker_faults.repair_faults(&mut simulation, time);
        let fault = random.random_bool(fault_probability).then(|| faults.inject_fault(&mut simulation));
        let worker_fault = random.random_bool(0.01).then(|| worker_faults.inject_fault(&mut simulation)).flatten();
        for (name, host) in fault.into_iter().chain(worker_fault) {
            world.lock().report.record_event(name, (host, time));
        }
    }
    faults.repair_faults(&mut simulation, Duration::MAX);
    while worker_faults.has_delayed_write() {
        run_step(&mut simulation, &world, settings)?;
        let time = simulation.elapsed();
        worker_faults.repair_faults(&mut simulation, time);
    }
    worker_faults.repair_faults(&mut simulation, Duration::MAX);
    world.lock().is_healed = true;

    let deadline =
        simulation.elapsed() + RECOVERY_TIMEOUT + 2 * settings.max_read_duration.saturating_sub(BASE_READ_DURATION);
    let is_recovered =
        |world: &World| world.is_admin_finished && (settings.max_bytes_per_day.is_some() || world.is_saturated());
    while !is_recovered(&world.lock()) {
        run_step(&mut simulation, &world, settings)?;
        let World { concurrency, cap, is_admin_finished, .. } = *world.lock();
        if simulation.elapsed() >= deadline {
            ensure!(
                faults.check_unrecoverable_loss(&mut simulation)?,
                "no recovery: {concurrency} reads at cap {cap}, {is_admin_finished}, {settings:?}"
            );
            world.lock().report.record_event("refusals after a loss of every copy", ());
            break;
        }
    }
    let world = &mut *world.lock();
    world.report.add_count("site requests", world.request_count);
    Ok(world.report.clone())
}
