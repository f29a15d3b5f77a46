//! The progress of a running query, by site.

use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{SiteDuration, SiteProgress};
use fedvar_protocol::Name;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::interim::SnapshotExchange;
use crate::merge::Merger;
use crate::plan::{Plan, PlannedSite};

const SLOWEST_SITE_COUNT: usize = 3;

#[derive(Clone, Debug, Default)]
pub(crate) struct SiteStatus {
    pub progress: SiteProgress,
    pub has_hit: bool,
    pub failure: Option<String>,
    /// The time that the site took to complete or fail.
    duration: Option<Duration>,
}

impl SiteStatus {
    pub fn is_complete(&self) -> bool {
        self.failure.is_none() && self.progress.completed_task_count == self.progress.task_count
    }
}

/// How long a query took, and which sites it waited for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timing {
    pub duration_ms: u64,
    pub slowest_sites: Vec<SiteDuration>,
}

impl Timing {
    pub fn new(duration: Duration, slowest_sites: Vec<SiteDuration>) -> Self {
        Self { duration_ms: duration.as_millis() as u64, slowest_sites }
    }
}

pub(crate) struct Progress {
    pub plan: Arc<Plan>,
    sites: Mutex<Vec<SiteStatus>>,
    start_time: Instant,
    pub snapshots: SnapshotExchange,
}

impl Progress {
    pub fn new(plan: Arc<Plan>) -> Arc<Self> {
        let create_status = |site: &PlannedSite| {
            let probed_count = if plan.is_outline() { 0 } else { site.unplanned.queried_count.into() };
            let progress = SiteProgress { completed_task_count: probed_count, task_count: site.count_tasks() as u64 };
            let duration = (probed_count == progress.task_count).then_some(plan.probe_duration);
            let has_hit = site.unplanned.sums.as_ref().is_some_and(|sums| sums.hits.has_hit());
            SiteStatus { progress, duration, has_hit, ..SiteStatus::default() }
        };
        Arc::new(Self {
            sites: Mutex::new(plan.sites.iter().map(create_status).collect()),
            start_time: Instant::now() - plan.probe_duration,
            plan,
            snapshots: SnapshotExchange::default(),
        })
    }

    pub fn update_site(&self, merger: &Merger, site_index: usize) {
        let status = &mut self.sites.lock()[site_index];
        status.progress.completed_task_count =
            status.progress.task_count - merger.count_missing_tasks(site_index) as u64;
        status.has_hit = merger.get_summed_hits(site_index).has_hit()
            || self.plan.sites[site_index].datasets.clone().any(|index| merger.get_hit_counts(index).has_hit());
        status.failure = merger.get_failure(site_index).map(|error| error.reason.clone());
        let has_ended = status.failure.is_some() || status.is_complete();
        status.duration = has_ended.then(|| status.duration.unwrap_or_else(|| self.start_time.elapsed()));
    }

    /// Returns the slowest of the sites that got a task, slowest first.
    pub fn list_slowest_sites(&self) -> Vec<SiteDuration> {
        let statuses = self.sites.lock();
        let sites = self.plan.sites.iter().zip(statuses.iter());
        let queried_sites = sites.filter(|(site, _)| site.is_queried() && !site.site.paused);
        let durations = queried_sites
            .map(|(site, status)| (status.duration.unwrap_or_else(|| self.start_time.elapsed()), &site.site.id));
        let create_entry = |(duration, id): (Duration, &Name)| SiteDuration {
            id: id.to_string(),
            duration_ms: duration.as_millis() as u64,
        };
        durations.k_largest(SLOWEST_SITE_COUNT).map(create_entry).collect()
    }

    pub fn list_statuses(&self) -> Vec<SiteStatus> {
        self.sites.lock().clone()
    }
}
