//! CPU time and peak memory of processes, from `/proc`.

use std::collections::BTreeMap;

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
}

#[derive(Clone, Copy, Default)]
struct Sample {
    cpu_time_s: f64,
    peak_memory_mib: u64,
}

struct MonitoredProcess {
    role: String,
    pid: u32,
    last_sample: Sample,
}

pub struct ResourceMonitor {
    processes: Vec<MonitoredProcess>,
    roles: BTreeMap<String, RoleUsage>,
}

/// Returns `None` if the process has ended.
fn read_sample(pid: u32) -> Option<Sample> {
    let process = Process::new(pid as i32).ok()?;
    let statistics = process.stat().ok()?;
    Some(Sample {
        cpu_time_s: (statistics.utime + statistics.stime) as f64 / procfs::ticks_per_second() as f64,
        peak_memory_mib: process.status().ok()?.vmhwm? / 1024,
    })
}

impl ResourceMonitor {
    /// Starts to count the CPU time of `processes`, given as role and process ID.
    pub fn start(processes: impl Iterator<Item = (String, u32)>) -> Self {
        let mut monitor = Self { processes: Vec::new(), roles: BTreeMap::new() };
        for (role, pid) in processes {
            monitor.roles.entry(role.clone()).or_default().process_count += 1;
            monitor.processes.push(MonitoredProcess { role, pid, last_sample: read_sample(pid).unwrap_or_default() });
        }
        monitor
    }

    /// Samples each process. One that has ended keeps its previous sample.
    pub fn update_samples(&mut self) {
        for (role, usage) in &mut self.roles {
            let earlier_time_s = usage.cpu_time_s;
            for process in self.processes.iter_mut().filter(|process| process.role == *role) {
                let sample = read_sample(process.pid).unwrap_or(process.last_sample);
                usage.cpu_time_s += sample.cpu_time_s - process.last_sample.cpu_time_s;
                usage.max_memory_mib = usage.max_memory_mib.max(sample.peak_memory_mib);
                process.last_sample = sample;
            }
            usage.cpu_timeline_s.push((usage.cpu_time_s - earlier_time_s) as f32);
        }
    }

    pub fn finish(mut self) -> BTreeMap<String, RoleUsage> {
        self.update_samples();
        self.roles
    }
}
