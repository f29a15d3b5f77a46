//! The network threads of scans.
//!
//! A runtime runs its tasks in order of arrival, so the reads of a wave of scans would delay
//! interactive tasks on a shared one.

use std::io;

use tokio::runtime::{Builder, Handle};

use crate::schedule::thread_priority::lower_thread_priority;

/// With 0, a wave of small reads delays interactive tasks (journal/decode-priorities.md).
const NICENESS: i32 = 10;

/// Starts a runtime with as many threads as the current one.
///
/// It is never stopped, because a read must keep its permit until the site has answered.
pub(crate) fn start_scan_runtime() -> io::Result<Handle> {
    let thread_count = Handle::current().metrics().num_workers();
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name("scan").on_thread_start(|| lower_thread_priority(NICENESS));
    let runtime = builder.enable_all().build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}
