//! The threads that send queries. Each has its own connections, so that a request wakes no other thread.

use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;
use tokio::runtime::{Builder, Runtime};

use super::driver::Service;
use super::scenario::ScheduledQuery;

/// A thread is then about a quarter busy.
const QUERIES_PER_THREAD_AND_SECOND: usize = 2000;

pub struct Senders(Vec<(Runtime, Arc<Service>)>);

impl Senders {
    pub fn start(service: &Service, schedule: &[ScheduledQuery]) -> Result<Self> {
        let counts = schedule.iter().map(|scheduled| scheduled.send_time.as_secs()).dedup_with_count();
        let max_rate = counts.map(|(count, _)| count).max().unwrap_or(0);
        let mut senders = Self(Vec::new());
        for _ in 0..=max_rate / QUERIES_PER_THREAD_AND_SECOND {
            let service = Arc::new(service.clone_with_own_connections()?);
            senders.0.push((Builder::new_multi_thread().worker_threads(1).enable_all().build()?, service));
        }
        Ok(senders)
    }

    /// The queries of one millisecond share a thread, and so one wakeup.
    pub fn select_sender(&self, scheduled: &ScheduledQuery) -> &(Runtime, Arc<Service>) {
        &self.0[scheduled.send_time.as_millis() as usize % self.0.len()]
    }
}

impl Drop for Senders {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|(runtime, _)| runtime.shutdown_background());
    }
}
