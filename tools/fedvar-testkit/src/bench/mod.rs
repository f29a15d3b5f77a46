//! Drives load against a cluster and checks every answer.

pub mod check;
mod deployment;
mod driver;
pub mod fault;
pub mod latency;
pub mod question;
mod read_metrics;
pub mod report;
pub mod resources;
pub mod run;
pub mod scenario;
pub mod senders;
mod surge;
mod update;
mod verify;
pub mod workload;
