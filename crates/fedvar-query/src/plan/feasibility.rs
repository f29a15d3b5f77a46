//! Refuses a plan that cannot meet its timeout even on an idle cluster.

use std::cmp::Reverse;

use fedvar_api::query::QueryKind;
use itertools::Itertools;

use super::cost::DatasetCost;
use super::{Plan, PlannedDataset, PlannedSite, Purpose, TargetForm};
use crate::QueryError;
use crate::request::get_waiting_timeout;

/// Optimistic rates in compressed bytes per second, so that no plan is refused that could succeed.
const MAX_SITE_RATE: u64 = 2_500_000_000;
const MAX_DECODE_THREAD_RATE: u64 = 600_000_000;
/// A shorter plan is never refused, because cached data may answer it.
const MIN_REFUSED_DURATION_S: f64 = 1.0;
const MAX_NAMED_DATASET_COUNT: usize = 10;

impl Plan {
    /// Returns the bytes that the query cannot avoid reading from an uncached dataset or site.
    fn get_required_bytes(&self, cost: &DatasetCost) -> u64 {
        match (self.echo.kind, &self.target.form) {
            (QueryKind::Exists, TargetForm::Regions) => cost.first_read_size,
            _ => cost.byte_count,
        }
    }

    pub(crate) fn estimate_transfer_time_s(&self, site: &PlannedSite) -> f64 {
        let byte_count = self.get_required_bytes(&site.cost);
        let rate = site.site.max_bytes_per_second.unwrap_or(MAX_SITE_RATE).clamp(1, MAX_SITE_RATE);
        if site.site.paused { 0.0 } else { byte_count as f64 / rate as f64 }
    }

    fn estimate_decode_time_s(&self, decode_thread_count: Option<u32>) -> f64 {
        let sites = self.sites.iter().filter(|site| !site.site.paused);
        let byte_count: u64 = sites.map(|site| self.get_required_bytes(&site.cost)).sum();
        decode_thread_count.map_or(0.0, |count| byte_count as f64 / (u64::from(count) * MAX_DECODE_THREAD_RATE) as f64)
    }

    /// Returns a lower bound for the plan's duration in seconds, with nothing cached.
    pub fn estimate_min_duration_s(&self, decode_thread_count: Option<u32>) -> f64 {
        let transfer_times = self.sites.iter().map(|site| self.estimate_transfer_time_s(site));
        transfer_times.fold(self.estimate_decode_time_s(decode_thread_count), f64::max)
    }

    /// A query that has been accepted is not refused. A site that has become too slow for it is incomplete.
    pub(super) fn check_feasibility(&self, decode_thread_count: Option<u32>) -> Result<(), QueryError> {
        let timeout = if self.echo.wait_for_sites { get_waiting_timeout(&self.echo) } else { self.timeout };
        let (duration_s, timeout_s) = (self.estimate_min_duration_s(decode_thread_count), timeout.as_secs_f64());
        if self.purpose == Purpose::Repetition || duration_s <= timeout_s.max(MIN_REFUSED_DURATION_S) {
            return Ok(());
        }
        let is_decode_bound = self.estimate_decode_time_s(decode_thread_count) > timeout_s;
        let slow_sites =
            self.sites.iter().filter(|site| is_decode_bound || self.estimate_transfer_time_s(site) > timeout_s);
        let mut causes: Vec<_> = slow_sites.flat_map(|site| &self.datasets[site.datasets.clone()]).collect();
        causes.sort_by_key(|dataset| Reverse(self.get_required_bytes(&dataset.cost)));
        let max_byte_count = causes.first().map_or(0, |dataset| self.get_required_bytes(&dataset.cost));
        causes.retain(|dataset| self.get_required_bytes(&dataset.cost) > max_byte_count / 100);
        let describe_cause = |dataset: &&PlannedDataset| {
            format!("{} ({:.3} GB)", dataset.dataset.id, self.get_required_bytes(&dataset.cost) as f64 / 1e9)
        };
        let mut names = causes.iter().take(MAX_NAMED_DATASET_COUNT).map(describe_cause).join(", ");
        if causes.len() > MAX_NAMED_DATASET_COUNT {
            names += &format!(" and {} more", causes.len() - MAX_NAMED_DATASET_COUNT);
        }
        let has_summaries =
            causes.iter().all(|dataset| dataset.dataset.contigs.values().all(|contig| contig.is_summarized));
        let summary_remedy =
            if has_summaries { "" } else { ", or ask their stewards to register summaries (fedvar summarize)" };
        let message = format!(
            "the query needs at least {duration_s:.0} s, but timeout_s is {timeout_s}, because it reads datasets {names}; \
             query a smaller target, raise timeout_s, or leave these out with the field datasets{summary_remedy}"
        );
        Err(QueryError::unanswerable("plan_too_large", message))
    }
}
