//! Faults of workers, most of which outlast a lease or a quarantine.

use std::time::Duration;

use fedvar_storage::MAX_DELIVERY_DELAY;
use rand::RngExt;
use rand::rngs::StdRng;
use turmoil::Sim;

use super::worker::WorkerHost;
use super::{Settings, SharedWorld, WORKER_COUNT};

#[derive(Clone, Copy)]
struct ActiveFault {
    end_time: Duration,
    has_delayed_write: bool,
}

pub struct WorkerFaults {
    random: StdRng,
    coordinators: Vec<String>,
    workers: Vec<WorkerHost>,
    world: SharedWorld,
    settings: Settings,
    active_faults: [Option<ActiveFault>; WORKER_COUNT],
}

impl WorkerFaults {
    pub fn new(
        random: StdRng,
        coordinators: Vec<String>,
        workers: Vec<WorkerHost>,
        world: SharedWorld,
        settings: Settings,
    ) -> Self {
        Self { random, coordinators, workers, world, settings, active_faults: [None; WORKER_COUNT] }
    }

    pub fn has_delayed_write(&self) -> bool {
        self.active_faults.iter().flatten().any(|fault| fault.has_delayed_write)
    }

    /// Undoes the faults that end by `time`.
    pub fn repair_faults(&mut self, simulation: &mut Sim, time: Duration) {
        for (index, worker) in self.workers.iter().enumerate() {
            if self.active_faults[index].take_if(|fault| fault.end_time <= time).is_some() {
                self.world.lock().links[index] = Default::default();
                self.coordinators.iter().for_each(|coordinator| simulation.release(&*worker.name, &**coordinator));
                if !simulation.is_host_running(&*worker.name) {
                    simulation.bounce(&*worker.name);
                }
            }
        }
    }

    /// Returns the name of the fault and its host, or `None` if the drawn worker already has a fault.
    pub fn inject_fault(&mut self, simulation: &mut Sim) -> Option<(&'static str, String)> {
        let index =
            Some(self.random.random_range(0..WORKER_COUNT)).filter(|&index| self.active_faults[index].is_none())?;
        let (host, now) = (self.workers[index].name.clone(), simulation.elapsed());
        let max_duration_ms = [3_000, 12_000, 35_000][self.random.random_range(0..3)];
        let mut end_time = now + Duration::from_millis(self.random.random_range(0..max_duration_ms));
        let hold_links = || self.coordinators.iter().for_each(|coordinator| simulation.hold(&*host, &**coordinator));
        let kind = self.random.random_range(0..11);
        // The first worker also gets the faults that the coordinators get, which would end a pause early.
        let has_delayed_write = kind >= 9 && index > 0;
        let name = match kind {
            _ if has_delayed_write => {
                hold_links();
                // A pause of any length is safe only if the cap has a reserve for every worker.
                if self.settings.caps.iter().any(|&cap| cap < 3 * WORKER_COUNT as u32) {
                    end_time = end_time.min(now + MAX_DELIVERY_DELAY);
                }
                self.world.lock().links[index].delayed_write_time = Some(end_time);
                // The simulated worker keeps running and forgets the write, so it must not report early.
                end_time += self.settings.max_read_duration + Duration::from_millis(200);
                "pauses before a write"
            }
            0..2 => {
                simulation.crash(&*host);
                "long worker crashes"
            }
            2 if !self.has_delayed_write() => {
                for (worker, fault) in self.workers.iter().zip(&mut self.active_faults) {
                    simulation.crash(&*worker.name);
                    fault.get_or_insert(ActiveFault { end_time: now + Duration::from_secs(1), has_delayed_write });
                }
                "crashes of all workers"
            }
            2..4 => {
                self.workers[index].restart_signal.notify_waiters();
                "clean worker restarts"
            }
            4..6 => {
                hold_links();
                "workers cut off from the coordinators"
            }
            6 => {
                self.world.lock().links[index].partition_end = end_time;
                "workers cut off from the site"
            }
            _ => {
                hold_links();
                self.world.lock().links[index].partition_end = end_time;
                "isolated workers"
            }
        };
        self.active_faults[index] = Some(ActiveFault { end_time, has_delayed_write });
        Some((name, host))
    }
}
