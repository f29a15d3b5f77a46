//! The limits on the interactive queries of all users that are expected to read from the sites.

use std::time::Duration;

use super::backlog::Backlog;
use super::limit::{AdaptiveLimit, RoundCounts};
use super::retry::RetrySchedule;
use super::{MAX_LIGHT_QUERY_COUNT, create_busy_error};
use crate::QueryError;
use crate::dispatch::CongestedSite;

pub(super) const LATENESS_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct ReadLoad {
    queries: RoundCounts,
    /// Follows the lateness of queries.
    pub limit: AdaptiveLimit,
    pub backlog: Backlog,
    retries: RetrySchedule,
}

impl ReadLoad {
    pub fn new() -> Self {
        Self {
            queries: RoundCounts::default(),
            limit: AdaptiveLimit::new(128..=16_384, LATENESS_INTERVAL),
            backlog: Backlog::new(),
            retries: RetrySchedule::new(),
        }
    }

    /// Checks a query of a user who has `own_count` others.
    pub fn check_query(&mut self, own_count: u64, congested_site: Option<CongestedSite>) -> Result<(), QueryError> {
        let preceding_count = self.queries.count_preceding_queries(own_count);
        let message =
            if let Some(site) = congested_site.filter(|site| preceding_count + own_count >= site.max_query_count) {
                format!("site {} has a long queue of reads; retry later, or leave it out with the field sites", site.id)
            } else if self.backlog.is_full(preceding_count)
                || preceding_count >= self.limit.update_value(self.queries.query_count)
            {
                "the workers have a long queue of reads; retry later".into()
            } else {
                return Ok(());
            };
        // A heavy user must not take the turns of the others.
        match own_count > MAX_LIGHT_QUERY_COUNT {
            true => Err(create_busy_error(message)),
            false => Err(QueryError::busy("busy", self.retries.assign_turn(), message)),
        }
    }

    pub fn add_query(&mut self, own_count: &mut u64) {
        self.queries.add_query(own_count);
    }

    pub fn remove_query(&mut self, own_count: &mut u64) {
        self.queries.remove_query(own_count);
        self.retries.record_finished_query();
    }
}
