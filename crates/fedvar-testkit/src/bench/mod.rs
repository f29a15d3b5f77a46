//! Drives load against a cluster and checks every answer.

pub mod check;
pub mod workload;
