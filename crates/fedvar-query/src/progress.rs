//! The progress of a running query, by site.

use std::sync::Arc;

use fedvar_api::query::SiteProgress;
use parking_lot::Mutex;

use crate::merge::Merger;
use crate::plan::{Plan, PlannedSite};

#[derive(Clone, Debug, Default)]
pub(crate) struct SiteStatus {
    pub progress: SiteProgress,
    pub has_hit: bool,
    pub failure: Option<String>,
}

pub(crate) struct Progress {
    pub plan: Arc<Plan>,
    sites: Mutex<Vec<SiteStatus>>,
}

impl Progress {
    pub fn new(plan: Arc<Plan>) -> Arc<Self> {
        let create_status = |site: &PlannedSite| SiteStatus {
            progress: SiteProgress { completed_task_count: 0, task_count: site.tasks.len() as u64 },
            ..SiteStatus::default()
        };
        Arc::new(Self { sites: Mutex::new(plan.sites.iter().map(create_status).collect()), plan })
    }

    pub fn update_site(&self, merger: &Merger, site_index: usize) {
        let status = &mut self.sites.lock()[site_index];
        status.progress.completed_task_count =
            status.progress.task_count - merger.count_missing_tasks(site_index) as u64;
        status.has_hit = self.plan.sites[site_index].datasets.clone().any(|index| merger.get_evidence(index).exists());
        status.failure = merger.get_failure(site_index).map(str::to_owned);
    }

    pub fn list_statuses(&self) -> Vec<SiteStatus> {
        self.sites.lock().clone()
    }
}
