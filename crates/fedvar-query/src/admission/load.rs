//! The limits on interactive queries that follow the scarce resource: CPU, or the reads of a site.

use std::time::Duration;

use fedvar_protocol::Name;
use tokio::time::Instant;

use super::limit::{AdaptiveLimit, RoundCounts};
use crate::dispatch::CongestedSite;

const MAX_QUERY_COUNT: u64 = 16_384;
/// A user with at most this many queries is light. The latency of a heavier one is due to that user's own queue.
pub(super) const MAX_LIGHT_QUERY_COUNT: u64 = 16;
/// Heavy users yield for this long after the last query of a light one.
const LIGHT_USER_LIFETIME: Duration = Duration::from_secs(5);

/// The queue delay above which all users are limited. A query waits in about five such queues.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(80);
/// The queue delay above which heavy users are limited in favor of light ones.
const MAX_SHARED_QUEUE_DELAY: Duration = Duration::from_millis(10);

/// The interactive queries of one user.
#[derive(Clone, Copy, Default)]
pub(super) struct UserLoad {
    pub query_count: u64,
    /// Those that are expected to read from the sites.
    pub uncached_count: u64,
    has_been_heavy: bool,
}

pub(super) struct InteractiveLoad {
    queries: RoundCounts,
    uncached_queries: RoundCounts,
    query_limit: AdaptiveLimit,
    /// Applies to each user, while a light user is active.
    user_limit: AdaptiveLimit,
    /// Follows the lateness of queries.
    pub uncached_limit: AdaptiveLimit,
    last_light_user: Option<(Name, Instant)>,
}

impl InteractiveLoad {
    pub fn new() -> Self {
        Self {
            queries: RoundCounts::default(),
            uncached_queries: RoundCounts::default(),
            query_limit: AdaptiveLimit::new(256..=MAX_QUERY_COUNT, 0.7),
            user_limit: AdaptiveLimit::new(MAX_LIGHT_QUERY_COUNT..=MAX_QUERY_COUNT, 0.5),
            uncached_limit: AdaptiveLimit::new(128..=MAX_QUERY_COUNT, 0.9),
            last_light_user: None,
        }
    }

    pub fn has_other_light_user(&self, user: &Name) -> bool {
        self.last_light_user.as_ref().is_some_and(|(other, time)| other != user && time.elapsed() < LIGHT_USER_LIFETIME)
    }

    /// Returns the cause of a refusal while the threads of this coordinator or of the workers have a `queue_delay`.
    pub fn check_cpu(&mut self, user: &Name, own: UserLoad, queue_delay: Duration) -> Result<(), String> {
        self.query_limit.record_sample(queue_delay > MAX_QUEUE_DELAY);
        self.user_limit.record_sample(queue_delay > MAX_SHARED_QUEUE_DELAY);
        let query_limit = self.query_limit.update_value(self.queries.query_count);
        let user_limit = self.user_limit.update_value(self.queries.get_max_own_count());
        if own.query_count >= user_limit && self.has_other_light_user(user) {
            return Err(format!(
                "user {user} runs {} queries at this coordinator, which is the user's share of the CPU; retry later",
                own.query_count
            ));
        }
        if self.queries.count_preceding_queries(own.query_count) >= query_limit {
            return Err("the service has more queries than its CPU can answer in time; retry later".into());
        }
        Ok(())
    }

    /// Returns the cause of the refusal of a query that is expected to read from the sites.
    pub fn check_reads(&mut self, own: UserLoad, congested_site: Option<CongestedSite>) -> Result<(), String> {
        let preceding_count = self.uncached_queries.count_preceding_queries(own.uncached_count);
        if let Some(site) = congested_site.filter(|site| preceding_count + own.uncached_count >= site.max_query_count) {
            return Err(format!(
                "site {} has a long queue of reads; retry later, or leave it out with the field sites",
                site.id
            ));
        }
        if preceding_count >= self.uncached_limit.update_value(self.uncached_queries.query_count) {
            return Err("the workers have a long queue of reads; retry later".into());
        }
        Ok(())
    }

    pub fn add_query(&mut self, own: &mut UserLoad, is_uncached: bool) {
        self.queries.add_query(&mut own.query_count);
        own.has_been_heavy |= own.query_count > MAX_LIGHT_QUERY_COUNT;
        if is_uncached {
            self.uncached_queries.add_query(&mut own.uncached_count);
        }
    }

    pub fn remove_query(&mut self, user: &Name, own: &mut UserLoad, is_uncached: bool) {
        self.queries.remove_query(&mut own.query_count);
        if is_uncached {
            self.uncached_queries.remove_query(&mut own.uncached_count);
        }
        if !own.has_been_heavy {
            self.last_light_user = Some((user.clone(), Instant::now()));
        }
    }
}
