//! Delays or refuses the interactive queries that need a saturated site.

use std::collections::BTreeMap;
use std::time::Duration;

use fedvar_protocol::Name;
use tokio::time::Instant;

use super::retry::RetrySchedule;
use super::rounds::RoundCounts;
use super::window::{MAX_OVERLOAD_WAIT, MAX_WAIT};
use super::{CACHED_SIZE_FACTOR, MAX_LIGHT_QUERY_COUNT, create_busy_error};
use crate::QueryError;
use crate::dispatch::{OpenTasks, SaturatedSite};

/// A light user's query waits this long, which outlasts the filling of the caches, and the time until a hang is known.
const MAX_LIGHT_WAIT: Duration = Duration::from_secs(4);
/// For this long after a light user's query is refused, the site is overloaded, and others wait for [`MAX_OVERLOAD_WAIT`].
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);
/// Cached tasks are open only briefly, but one query can have more of them than the limit.
const CACHED_QUERY_MARGIN: u64 = 4;

/// A query that asks to read.
pub(super) struct ReadRequest {
    /// The user's other uncached queries.
    pub own_count: u64,
    pub is_uncached: bool,
    pub wait_duration: Duration,
}

pub(super) struct ReadLoad {
    /// The running queries that are expected to read from the sites.
    queries: RoundCounts,
    query_count: u64,
    overload_ends: BTreeMap<Name, Instant>,
    retries: RetrySchedule,
}

impl ReadLoad {
    pub fn new() -> Self {
        Self {
            queries: RoundCounts::default(),
            query_count: 0,
            overload_ends: BTreeMap::new(),
            retries: RetrySchedule::new(),
        }
    }

    fn has_room(&self, site: &SaturatedSite, request: &ReadRequest) -> bool {
        let Some(max_count) = site.queue.get_max_task_count().map(u64::from) else { return true };
        // Only the share of the queries that precede this one in a rotation of the users counts.
        let preceding_count = self.queries.count_preceding_queries(request.own_count);
        let open_count = u64::from(site.queue.count_open_tasks()) * (preceding_count + 1) / (self.query_count + 1);
        match request.is_uncached {
            true => open_count < max_count,
            false => open_count < CACHED_SIZE_FACTOR * max_count + CACHED_QUERY_MARGIN * u64::from(site.task_count),
        }
    }

    /// Counts the query's tasks at each of `sites`, or returns `None` if it must wait.
    pub fn reserve_tasks(
        &mut self,
        sites: &[SaturatedSite],
        request: &ReadRequest,
    ) -> Result<Option<Vec<OpenTasks>>, QueryError> {
        let now = Instant::now();
        self.overload_ends.retain(|_, end| now < *end);
        let full_sites = sites.iter().filter(|site| !self.has_room(site, request));
        let Some(site) = full_sites.max_by_key(|site| self.overload_ends.contains_key(&site.id)) else {
            return Ok(Some(sites.iter().map(|site| OpenTasks::new(site.queue.clone(), site.task_count)).collect()));
        };
        let is_light = request.own_count <= MAX_LIGHT_QUERY_COUNT;
        let max_wait = match self.overload_ends.contains_key(&site.id) {
            true => MAX_OVERLOAD_WAIT,
            false if is_light => MAX_LIGHT_WAIT,
            false => MAX_WAIT,
        };
        if request.wait_duration < max_wait {
            return Ok(None);
        }
        let message =
            format!("site {} has a long queue of reads; retry later, or leave it out with the field sites", site.id);
        // A heavy user must not take the turns of the others.
        if !is_light {
            return Err(create_busy_error(message));
        }
        self.overload_ends.insert(site.id.clone(), now + OVERLOAD_DURATION);
        Err(QueryError::busy("busy", self.retries.assign_turn(), message))
    }

    pub fn add_query(&mut self, own_count: &mut u64) {
        self.queries.add_query(own_count);
        self.query_count += 1;
    }

    pub fn remove_query(&mut self, own_count: &mut u64) {
        self.queries.remove_query(own_count);
        self.query_count -= 1;
        self.retries.record_finished_query();
    }
}
