//! What every node process has: files that it can read again or replace durably, its own metrics, and its permanent tasks.
//!
//! The state is global, as are the signal that requests a reload and the resources that are measured.

#![forbid(unsafe_code)]

mod durable_file;
mod metrics;
mod permanent_task;
mod reload;

pub use durable_file::{replace_file, sync_parent_directory};
pub use metrics::{record_certificate_expiry, record_reload_outcome, register_process_metrics};
pub use permanent_task::{PANIC_EXIT_CODE, exit_on_panic};
pub use reload::{Reloadable, load_reloadable, request_reload, subscribe_to_reloads};
