//! Launcher of a local cluster of processes.
