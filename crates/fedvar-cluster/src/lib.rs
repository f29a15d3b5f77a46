//! Launcher of a local cluster of processes.

pub mod federation;
