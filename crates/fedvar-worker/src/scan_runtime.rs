//! The network threads of scans.
//!
//! A runtime runs its tasks in order of arrival, so the reads of a wave of scans would delay
//! interactive tasks on a shared one.

use std::io;

use tokio::runtime::{Builder, Handle};

/// Starts a runtime with as many threads as the current one.
///
/// It is never stopped, because a read must keep its permit until the site has answered.
pub(crate) fn start_scan_runtime() -> io::Result<Handle> {
    let thread_count = Handle::current().metrics().num_workers();
    let runtime = Builder::new_multi_thread().worker_threads(thread_count).thread_name("scan").enable_all().build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}
