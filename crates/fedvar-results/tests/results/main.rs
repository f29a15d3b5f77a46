//! Tests of result stores in one process, on simulated disks and sockets with a paused clock.

mod audit;
#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../../fedvar-ledger/tests/ledger/cluster.rs"]
mod cluster;
mod commits;
mod durability;
mod extra_copies;
mod membership;
mod queries;
mod read_errors;
mod removal;
mod rewrites;
mod support;
mod wal;
mod wal_damage;
