//! Tests of the `fedvar` binary, on clusters of real processes.

mod bad_input;
mod cases;
mod commands;
mod full_scan;
mod harness;
mod history;
mod public_files;
mod queries;
mod random_datasets;
mod recovery;
mod site_faults;
mod worker_cache;
