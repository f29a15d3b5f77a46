//! Tests of ledgers in one process: on simulated disks and sockets with a paused clock, and on real disks.

mod cluster;
mod formats;
mod membership;
mod operations;
mod restarts;
mod stored_data;
