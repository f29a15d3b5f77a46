//! Drives load against a cluster and checks every answer.

pub mod check;
mod deployment;
mod driver;
pub mod latency;
pub mod report;
pub mod read_metrics;
mod resources;
pub mod run;
pub mod scenario;
mod verify;
pub mod workload;
