//! CPU time and peak memory of processes, from `/proc`.

use std::collections::BTreeMap;

use procfs::process::Process;
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RoleUsage {
    pub process_count: usize,
    pub cpu_time_s: f64,
    /// The highest peak resident size of one process since its start.
    pub max_memory_mib: u64,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    cpu_time_s: f64,
    peak_memory_mib: u64,
}

struct MonitoredProcess {
    role: String,
    pid: u32,
    first_sample: Sample,
    last_sample: Sample,
}

pub struct ResourceMonitor(Vec<MonitoredProcess>);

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
        let monitor_process = |(role, pid)| {
            let sample = read_sample(pid).unwrap_or_default();
            MonitoredProcess { role, pid, first_sample: sample, last_sample: sample }
        };
        Self(processes.map(monitor_process).collect())
    }

    /// Samples each process. One that has ended keeps its previous sample.
    pub fn update_samples(&mut self) {
        for process in &mut self.0 {
            process.last_sample = read_sample(process.pid).unwrap_or(process.last_sample);
        }
    }

    pub fn finish(mut self) -> BTreeMap<String, RoleUsage> {
        self.update_samples();
        let mut roles = BTreeMap::<String, RoleUsage>::new();
        for process in self.0 {
            let usage = roles.entry(process.role).or_default();
            usage.process_count += 1;
            usage.cpu_time_s += process.last_sample.cpu_time_s - process.first_sample.cpu_time_s;
            usage.max_memory_mib = usage.max_memory_mib.max(process.last_sample.peak_memory_mib);
        }
        roles
    }
}
