//! Request accounting against the cap.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Totals since the start or the last reset. Every arriving request counts as a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub read_count: u64,
    /// Bytes of response bodies.
    pub byte_count: u64,
    /// Requests that arrived above the cap, and were answered with 429.
    pub over_cap_count: u64,
    /// Requests that an injected fault changed.
    pub fault_count: u64,
    pub connection_count: u64,
    /// Reads in progress.
    pub concurrency: u32,
    /// The largest concurrency at any arrival, the arriving request included.
    pub max_concurrency: u32,
}

/// One read in progress.
pub(crate) struct Slot<'a>(&'a Mutex<Counters>);

impl<'a> Slot<'a> {
    /// Counts an arriving request. Returns `None` if it is above `max_concurrent_reads`.
    pub(crate) fn acquire(shared_counters: &'a Mutex<Counters>, max_concurrent_reads: u32) -> Option<Self> {
        let mut counters = shared_counters.lock();
        counters.read_count += 1;
        counters.max_concurrency = counters.max_concurrency.max(counters.concurrency + 1);
        if counters.concurrency >= max_concurrent_reads {
            counters.over_cap_count += 1;
            return None;
        }
        counters.concurrency += 1;
        Some(Self(shared_counters))
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.0.lock().concurrency -= 1;
    }
}
