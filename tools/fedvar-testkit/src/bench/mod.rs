//! Drives load against a cluster and checks every answer.

pub mod annotation;
pub mod check;
mod classification;
mod connections;
mod consortium_check;
mod deployment;
mod driver;
pub mod fault;
mod genomes;
mod injection;
mod outcome;
pub mod question;
mod read_metrics;
pub mod report;
pub mod resources;
pub mod run;
pub mod scenario;
pub mod statistics;
pub mod traffic;
mod update;
mod verify;
pub mod watches;
pub mod workload;
