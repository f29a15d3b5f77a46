//! Tests of the `fedvar` binary, on clusters of real processes.

mod access;
mod bad_input;
mod cap;
mod cases;
mod commands;
mod full_scan;
mod harness;
mod history;
mod http_fixture;
mod large_blocks;
mod limits;
mod oidc;
mod operation;
mod public_files;
mod queries;
mod random_datasets;
mod recovery;
mod reference;
mod registration;
mod sampled_files;
mod servers;
mod site_faults;
mod site_limits;
mod steward;
mod storage;
mod worker_cache;
