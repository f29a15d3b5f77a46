//! Tests of ledgers in one process: on simulated disks and sockets with a paused clock, and on real disks.

mod agreement;
mod cluster;
mod disaster;
mod distance;
mod formats;
mod history_purge;
mod links;
mod lost_states;
mod membership;
mod operations;
mod repair;
mod restarts;
mod safety;
mod sole_voter;
mod space;
mod stored_data;
