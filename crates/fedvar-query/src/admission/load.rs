//! The limit that a congested site sets on the interactive queries that are expected to read from the sites.

use super::retry::RetrySchedule;
use super::rounds::RoundCounts;
use super::{MAX_LIGHT_QUERY_COUNT, create_busy_error};
use crate::QueryError;
use crate::dispatch::CongestedSite;

pub(super) struct ReadLoad {
    queries: RoundCounts,
    retries: RetrySchedule,
}

impl ReadLoad {
    pub fn new() -> Self {
        Self { queries: RoundCounts::default(), retries: RetrySchedule::new() }
    }

    /// Checks a query of a user who has `own_count` others.
    pub fn check_query(&mut self, own_count: u64, site: CongestedSite) -> Result<(), QueryError> {
        if self.queries.count_preceding_queries(own_count) + own_count < site.max_query_count {
            return Ok(());
        }
        let message =
            format!("site {} has a long queue of reads; retry later, or leave it out with the field sites", site.id);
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
