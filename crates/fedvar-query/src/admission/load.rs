//! The limits on the interactive queries of all users, which follow the scarce resource: machines, or a site's reads.

use std::time::Duration;

use tokio::time::Instant;

use super::MAX_LIGHT_QUERY_COUNT;
use super::backlog::Backlog;
use super::limit::{AdaptiveLimit, DOUBLING_TIME, RoundCounts};
use super::retry::{QUIET_TIME, RetrySchedule};
use crate::QueryError;
use crate::dispatch::CongestedSite;

const MAX_QUERY_COUNT: u64 = 16_384;
/// The time that queues may add to a query before all users are limited.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// A cold start, or a disk that has become slow, looks like an overload at first. So refusals begin only at this many
/// queries, and only a wait for threads lowers the limit further.
const MIN_QUEUEING_QUERY_COUNT: u64 = 256;
const MAX_THREAD_DELAY: Duration = Duration::from_millis(40);

/// Until the first refusal, each query of an overload costs its client and this node a new connection.
const DELAY_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const LATENESS_INTERVAL: Duration = Duration::from_millis(250);

/// The interactive queries of one user.
#[derive(Clone, Copy, Default)]
pub(super) struct UserLoad {
    pub query_count: u64,
    /// Those that are expected to read from the sites.
    pub uncached_count: u64,
}

/// The queries that use one resource.
pub(super) struct ResourceLoad {
    queries: RoundCounts,
    pub limit: AdaptiveLimit,
    retries: RetrySchedule,
}

impl ResourceLoad {
    fn new(limit: AdaptiveLimit) -> Self {
        Self { queries: RoundCounts::default(), limit, retries: RetrySchedule::new() }
    }

    fn refuse_query(&mut self, message: impl Into<String>) -> Result<(), QueryError> {
        Err(QueryError::busy("busy", self.retries.assign_turn(), message.into()))
    }

    fn check_limit(&mut self, own_count: u64, message: &str) -> Result<(), QueryError> {
        if self.queries.count_preceding_queries(own_count) >= self.limit.update_value(self.queries.query_count) {
            return self.refuse_query(message);
        }
        Ok(())
    }

    fn remove_query(&mut self, own_count: &mut u64) {
        self.queries.remove_query(own_count);
        self.retries.record_finished_query();
    }
}

pub(super) struct InteractiveLoad {
    machines: ResourceLoad,
    /// Its limit follows the lateness of queries.
    pub reads: ResourceLoad,
    pub backlog: Backlog,
    /// While only floods are refused, the limit of `machines` stays high enough for the other users.
    light_refusal_time: Option<Instant>,
}

impl InteractiveLoad {
    pub fn new() -> Self {
        Self {
            machines: ResourceLoad::new(AdaptiveLimit::new(32..=MAX_QUERY_COUNT, 0.95, DELAY_INTERVAL)),
            reads: ResourceLoad::new(AdaptiveLimit::new(128..=MAX_QUERY_COUNT, 0.9, LATENESS_INTERVAL)),
            backlog: Backlog::new(),
            light_refusal_time: None,
        }
    }

    /// `delay` is the time that all queues now add to a query, and `thread_delay` is one wait for a thread.
    pub fn check_delay(&mut self, own: UserLoad, delay: Duration, thread_delay: Duration) -> Result<(), QueryError> {
        let lacks_cpu =
            thread_delay > MAX_THREAD_DELAY && self.light_refusal_time.is_some_and(|time| time.elapsed() < QUIET_TIME);
        let is_queue = lacks_cpu || self.machines.queries.query_count > MIN_QUEUEING_QUERY_COUNT;
        // The limit keeps falling while a backlog drains, and then leaves the machines idle.
        self.machines.limit.doubling_time = if delay < MAX_DELAY / 4 { DOUBLING_TIME / 6 } else { DOUBLING_TIME };
        self.machines.limit.record_sample(is_queue && delay > MAX_DELAY);
        let result = self
            .machines
            .check_limit(own.query_count, "the service has more queries than it can answer in time; retry later");
        if result.is_err() && own.query_count <= MAX_LIGHT_QUERY_COUNT {
            self.light_refusal_time = Some(Instant::now());
        }
        result
    }

    /// Checks a query that is expected to read from the sites.
    pub fn check_reads(
        &mut self,
        own: UserLoad,
        congested_site: Option<CongestedSite>,
        thread_delay: Duration,
    ) -> Result<(), QueryError> {
        let preceding_count = self.reads.queries.count_preceding_queries(own.uncached_count);
        if let Some(site) = congested_site.filter(|site| preceding_count + own.uncached_count >= site.max_query_count) {
            return self.reads.refuse_query(format!(
                "site {} has a long queue of reads; retry later, or leave it out with the field sites",
                site.id
            ));
        }
        let message = "the workers have a long queue of reads; retry later";
        if self.backlog.is_full(preceding_count, thread_delay > MAX_THREAD_DELAY) {
            return self.reads.refuse_query(message);
        }
        self.reads.check_limit(own.uncached_count, message)
    }

    pub fn add_query(&mut self, own: &mut UserLoad, is_uncached: bool) {
        self.machines.queries.add_query(&mut own.query_count);
        if is_uncached {
            self.reads.queries.add_query(&mut own.uncached_count);
        }
    }

    pub fn remove_query(&mut self, own: &mut UserLoad, is_uncached: bool) {
        self.machines.remove_query(&mut own.query_count);
        if is_uncached {
            self.reads.remove_query(&mut own.uncached_count);
        }
    }
}
