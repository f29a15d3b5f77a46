//! Drives load against a cluster and checks every answer.

pub mod check;
mod deployment;
mod driver;
pub mod latency;
pub mod read_metrics;
pub mod report;
mod resources;
pub mod run;
pub mod scenario;
mod verify;
pub mod workload;
