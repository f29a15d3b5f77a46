//! CPU time and peak memory of processes, from `/proc`.

use std::collections::{BTreeMap, HashMap};

use procfs::process::Process;
use serde::Serialize;

#[derive(Clone, Debug, Default, Serialize)]
pub struct RoleUsage {
    pub process_count: usize,
    pub cpu_time_s: f64,
    /// The highest peak resident size of one process since its start.
    pub max_memory_mib: u64,
    /// The CPU time between consecutive samples.
    pub cpu_timeline_s: Vec<f32>,
    /// The anonymous memory of all processes at each sample.
    pub memory_timeline_mib: Vec<u64>,
}

struct Sample {
    cpu_time_s: f64,
    peak_memory_mib: u64,
    anonymous_memory_mib: u64,
}

/// The role and the ID of each process.
pub type ProcessList = Vec<(String, u32)>;

pub struct ResourceMonitor {
    /// By process ID, at the last sample.
    cpu_times_s: HashMap<u32, f64>,
    roles: BTreeMap<String, RoleUsage>,
}

/// Returns `None` if the process has ended.
fn read_sample(pid: u32) -> Option<Sample> {
    let process = Process::new(pid as i32).ok()?;
    let (statistics, status) = (process.stat().ok()?, process.status().ok()?);
    Some(Sample {
        cpu_time_s: (statistics.utime + statistics.stime) as f64 / procfs::ticks_per_second() as f64,
        peak_memory_mib: status.vmhwm? / 1024,
        anonymous_memory_mib: status.rssanon? / 1024,
    })
}

impl ResourceMonitor {
    pub fn start(processes: &ProcessList) -> Self {
        let mut monitor = Self { cpu_times_s: HashMap::new(), roles: BTreeMap::new() };
        for (role, pid) in processes {
            monitor.roles.entry(role.clone()).or_default().process_count += 1;
            monitor.cpu_times_s.extend(read_sample(*pid).map(|sample| (*pid, sample.cpu_time_s)));
        }
        monitor
    }

    /// A process that is new in `processes` counts from its start.
    pub fn update_samples(&mut self, processes: &ProcessList) {
        for (role, usage) in &mut self.roles {
            let (earlier_time_s, mut memory_mib) = (usage.cpu_time_s, 0);
            for (_, pid) in processes.iter().filter(|process| process.0 == *role) {
                let Some(sample) = read_sample(*pid) else { continue };
                usage.cpu_time_s += sample.cpu_time_s - self.cpu_times_s.insert(*pid, sample.cpu_time_s).unwrap_or(0.0);
                usage.max_memory_mib = usage.max_memory_mib.max(sample.peak_memory_mib);
                memory_mib += sample.anonymous_memory_mib;
            }
            usage.memory_timeline_mib.push(memory_mib);
            usage.cpu_timeline_s.push((usage.cpu_time_s - earlier_time_s) as f32);
        }
    }

    pub fn finish(mut self, processes: &ProcessList) -> BTreeMap<String, RoleUsage> {
        self.update_samples(processes);
        self.roles
    }
}
