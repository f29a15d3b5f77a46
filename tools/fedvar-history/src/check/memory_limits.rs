//! Data in memory answers only within `cache_ttl_s` or `stale_if_error_s`, and never after a denial or a pause.
//!
//! A site confirms nothing during an outage. So a query that starts and ends within one has answered from memory, with
//! data that is at least as old as the outage was at the query's start.

use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use fedvar_api::query::{QueryState, SiteState, StaleSite};
use fedvar_site::FaultKind;

use super::queries::QueryHistory;
use super::{Promise, Report};
use crate::history::{Entry, Event, Outcome};
use crate::scenario::{CacheSettings, DELETED_SITE_INDEX, SITES, SitePlan};

/// The time after a 401, 403 or 404 in which stale data can still answer.
const DENIAL_DELAY_US: u64 = 3_000_000;
/// The time in which a request that has left a worker arrives.
const DELIVERY_DELAY_US: u64 = 500_000;
/// The time after its fault in which a worker can still be out of contact with a coordinator.
const RECONNECTION_DELAY_US: u64 = 5_000_000;

type Period = RangeInclusive<u64>;

fn convert_to_us(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

fn contains_period(outer: &Period, inner: &Period) -> bool {
    outer.start() <= inner.start() && inner.end() <= outer.end()
}

/// What limits the answers of one site.
struct SiteLimits {
    plan: &'static SitePlan,
    settings: CacheSettings,
    /// Each starts at the latest time of a confirmation.
    outages: Vec<Period>,
    pauses: Vec<Period>,
    /// The times by which a denial has reached a reader that could tell the others.
    denial_times_us: Vec<u64>,
}

impl SiteLimits {
    fn new(plan: &'static SitePlan, settings: CacheSettings, entries: &[Entry]) -> Self {
        let mut limits = Self { plan, settings, outages: Vec::new(), pauses: Vec::new(), denial_times_us: Vec::new() };
        // A query may share a read that the site accepted before the fault began.
        let margin_us = convert_to_us(plan.max_read_duration_s + 1.0);
        for entry in entries {
            let outage = entry.start_us + margin_us..=entry.end_us;
            match &entry.event {
                Event::SiteOutage { site } if site == plan.id => limits.outages.push(outage),
                Event::SiteFault { site, fault: Some(fault) } if site == plan.id => {
                    // With these faults, the response head still confirms the file's version.
                    let has_valid_head =
                        matches!(fault.kind, FaultKind::CorruptBody | FaultKind::ShortBody | FaultKind::TruncatedBody);
                    let is_total = fault.probability.is_none() && fault.path_suffix.is_none();
                    limits.outages.extend((is_total && !has_valid_head).then_some(outage));
                }
                Event::SitePause { site } if site == plan.id => limits.pauses.push(entry.start_us..=entry.end_us),
                Event::SiteDenial { site } if site == plan.id && !overlaps_node_fault(entries, entry) => {
                    limits.denial_times_us.push(entry.end_us);
                }
                _ => {}
            }
        }
        limits
    }

    /// Returns why the site cannot be complete in a query during `period`, if it cannot.
    fn find_prohibition(&self, period: &Period) -> Option<&'static str> {
        if self.pauses.iter().any(|pause| contains_period(pause, period)) {
            return Some("during its pause");
        }
        let (outage, CacheSettings { cache_ttl_s, stale_if_error_s, .. }) = (self.find_outage(period)?, self.settings);
        let (age_us, earlier_times) = (period.start() - outage.start(), *outage.start()..=*period.start());
        let is_denied = |time_us: &u64| earlier_times.contains(time_us) && time_us + DENIAL_DELAY_US <= *period.start();
        if self.pauses.iter().any(|pause| earlier_times.contains(pause.end())) {
            Some("after a pause in its outage")
        } else if age_us >= convert_to_us(cache_ttl_s.max(stale_if_error_s)) {
            Some("after its data had expired in an outage")
        } else if age_us >= convert_to_us(cache_ttl_s) && self.denial_times_us.iter().any(is_denied) {
            Some("after a denial in its outage")
        } else {
            None
        }
    }

    fn find_outage(&self, period: &Period) -> Option<&Period> {
        self.outages.iter().filter(|outage| contains_period(outage, period)).min_by_key(|outage| outage.start())
    }

    /// Checks an answer in which the site is complete.
    fn check_site(&self, stale_sites: &[StaleSite], is_waiting: bool, period: &Period) -> Result<()> {
        let site = self.plan;
        if let Some(prohibition) = self.find_prohibition(period) {
            bail!("site {} is complete {prohibition}", site.id);
        }
        let min_age_us = self.find_outage(period).map_or(0, |outage| period.start() - outage.start());
        let Some(stale) = stale_sites.iter().find(|stale| stale.id == site.id) else {
            ensure!(min_age_us <= convert_to_us(self.settings.cache_ttl_s), "site {} is not in stale_sites", site.id);
            return Ok(());
        };
        ensure!(self.settings.stale_if_error_s > 0.0, "site {} is stale, but has no stale_if_error_s", site.id);
        // The age of a stored part adds to that of its data.
        let part_age_s = if is_waiting { (period.end() - period.start()).div_ceil(1_000_000) } else { 0 };
        let expected_ages_s = min_age_us / 1_000_000..=self.settings.stale_if_error_s as u64 + part_age_s;
        ensure!(expected_ages_s.contains(&stale.data_age_s), "{stale:?}, expected an age in {expected_ages_s:?}");
        Ok(())
    }

    fn check_annotations(&self, entries: &[Entry], report: &mut Report) {
        for entry in entries {
            let Event::Annotate { sites, outcome: Outcome::Success((status, _)), .. } = &entry.event else { continue };
            let is_selected = sites.as_ref().is_none_or(|sites| sites.iter().any(|site| site == self.plan.id));
            if is_selected
                && !status.incomplete_reasons.contains_key(self.plan.id)
                && let Err(error) = self.check_site(&status.stale_sites, false, &(entry.start_us..=entry.end_us))
            {
                let message = format!("annotation at {} us: {error}", entry.start_us);
                report.violations.push(Promise::MemoryLimits.create_violation(message));
            }
        }
    }

    fn check_paused_reads(&self, entries: &[Entry], report: &mut Report) {
        for entry in entries {
            let Event::SiteCounters { site, counters, .. } = &entry.event else { continue };
            let period = entry.start_us.saturating_sub(DELIVERY_DELAY_US)..=entry.end_us;
            if site == self.plan.id
                && counters.read_count > 0
                && self.pauses.iter().any(|pause| contains_period(pause, &period))
            {
                let message =
                    format!("site {site} counted {} reads in {period:?} us, during its pause", counters.read_count);
                report.violations.push(Promise::MemoryLimits.create_violation(message));
            }
        }
    }
}

/// A reader that is killed or cut off cannot pass on the `denial` that it has received.
fn overlaps_node_fault(entries: &[Entry], denial: &Entry) -> bool {
    entries.iter().filter(|entry| matches!(entry.event, Event::NodeFault { .. })).any(|fault| {
        fault.start_us <= denial.end_us + DENIAL_DELAY_US && denial.start_us <= fault.end_us + RECONNECTION_DELAY_US
    })
}

pub(super) fn check_memory_limits(entries: &[Entry], queries: &[QueryHistory], report: &mut Report) {
    let Event::Start { scenarios, .. } = &entries[0].event else { unreachable!("a history has its start") };
    for (site_index, plan) in SITES.iter().enumerate() {
        let limits = SiteLimits::new(plan, CacheSettings::new(site_index, scenarios), entries);
        limits.check_paused_reads(entries, report);
        // An annotation does not show whether that site had a dataset.
        if site_index != DELETED_SITE_INDEX {
            limits.check_annotations(entries, report);
        }
        for query in queries {
            let Some((end_us, document)) = query.find_terminal_document() else { continue };
            let Some(site) = document.sites.iter().find(|site| site.id == plan.id) else { continue };
            let period = query.start_us..=end_us;
            if let Some(prohibition) = limits.find_prohibition(&period) {
                report.add_count("Queries of a site", prohibition, 1);
            }
            if document.state == QueryState::Failed || site.state != SiteState::Complete || site.sample_count == 0 {
                continue;
            }
            report.add_count(
                "Checked",
                "stale sites",
                document.stale_sites.iter().any(|stale| stale.id == site.id).into(),
            );
            if let Err(error) = limits.check_site(&document.stale_sites, query.request.wait_for_sites, &period) {
                report.violations.push(query.add_context(Promise::MemoryLimits.create_violation(error)));
            }
        }
    }
}
