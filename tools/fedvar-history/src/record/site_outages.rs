//! Faults of several sites at once, outages that outlast `stale_if_error_s`, and pauses by a steward.

use std::time::Duration;

use fedvar_api::admin::SiteUpdate;
use fedvar_client::Client;
use fedvar_site::{Fault, FaultKind};
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Recorder;
use super::catalog::ChangeResult;
use super::sites::RecordedSite;
use crate::history::Event;
use crate::scenario::{
    CHANGING_SITE_INDEX, CONCURRENT_SITE_FAULT_COUNT, DELETED_SITE_INDEX, STALE_SITE_INDEXES, Scenario,
};

const SINGLE_FAULT_STREAM: u64 = 1;
const FIRST_FAULT_STREAM: u64 = 200;
const FIRST_OUTAGE_STREAM: u64 = 300;
const PAUSE_STREAM: u64 = 400;
const PAUSE_DURATION: Duration = Duration::from_secs(3);
const DENIAL_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The faults during which `stale_if_error_s` applies.
const OUTAGE_KINDS: [FaultKind; 6] = [
    FaultKind::Unavailable,
    FaultKind::ServerError,
    FaultKind::Throttle,
    FaultKind::Reset,
    FaultKind::Hang,
    FaultKind::RefuseConnections,
];

/// What happens in the middle of an outage.
#[derive(Clone, Copy)]
enum Interruption {
    /// The outage lasts beyond `stale_if_error_s`.
    Expiry,
    Denial(FaultKind),
    Pause,
    /// Only the summaries fail, so that withdrawals can be registered.
    SummaryOutage,
}

const INTERRUPTIONS: [Interruption; 5] = [
    Interruption::Denial(FaultKind::Forbidden),
    Interruption::Pause,
    Interruption::Expiry,
    Interruption::SummaryOutage,
    Interruption::Denial(FaultKind::NotFound),
];

impl Recorder {
    /// Leaves every site healthy once the load has ended.
    pub(super) async fn run_site_scenarios(&self) {
        let has_scenario = |scenario| self.options.has_scenario(scenario);
        tokio::join!(
            self.load_end.cancelled(),
            join_all(has_scenario(Scenario::Faults).then(|| self.run_site_faults(SINGLE_FAULT_STREAM, 4.0))),
            join_all(has_scenario(Scenario::MixedSiteFaults).then(|| self.run_concurrent_site_faults())),
            join_all(has_scenario(Scenario::StaleData).then(|| self.run_site_outages())),
            join_all(has_scenario(Scenario::CachedAnswers).then(|| self.run_pauses())),
        );
        if has_scenario(Scenario::StaleData) {
            join_all(STALE_SITE_INDEXES.map(|index| self.set_paused(&self.sites[index], false))).await;
        }
        self.end_stalls();
    }

    async fn run_concurrent_site_faults(&self) {
        join_all((0..CONCURRENT_SITE_FAULT_COUNT).map(|index| self.run_site_faults(FIRST_FAULT_STREAM + index, 8.0)))
            .await;
    }

    async fn run_site_outages(&self) {
        join_all(STALE_SITE_INDEXES.iter().enumerate().map(async |(loop_index, &site_index)| {
            let mut random = self.create_random(FIRST_OUTAGE_STREAM + loop_index as u64);
            // The sites start with different interruptions, so that a short run has several.
            let mut interruptions = INTERRUPTIONS.into_iter().cycle().skip(loop_index);
            while self.wait_for_next_step(&mut random, 5.0).await {
                let interruption = interruptions.next().expect("the cycle never ends");
                self.run_outage(site_index, interruption, &mut random).await;
            }
        }))
        .await;
    }

    /// Pauses a site whose data is in the caches, with or without a fault.
    async fn run_pauses(&self) {
        let mut random = self.create_random(PAUSE_STREAM);
        while self.wait_for_next_step(&mut random, 20.0).await {
            self.pause_site(&self.sites[CHANGING_SITE_INDEX], PAUSE_DURATION).await;
        }
    }

    async fn run_outage(&self, site_index: usize, interruption: Interruption, random: &mut StdRng) {
        let site = &self.sites[site_index];
        let _fault_guard = site.fault_lock.lock().await;
        let stale_duration = Duration::from_secs_f64(site.cache_settings.stale_if_error_s);
        let [first_kind, last_kind] = [(); 2].map(|()| *OUTAGE_KINDS.choose(random).expect("there are kinds"));
        if let Interruption::SummaryOutage = interruption {
            let fault = Fault { path_suffix: Some(".fvs".into()), ..FaultKind::Unavailable.into() };
            self.hold_fault(site, fault, sleep(stale_duration / 2)).await;
            return site.server.set_fault(None).await;
        }
        site.server.set_fault(Some(first_kind.into())).await;
        let start_us = self.history.get_time_us();
        self.hold_fault(site, first_kind.into(), sleep(stale_duration / 4)).await;
        match interruption {
            Interruption::Denial(kind) => self.hold_fault(site, kind.into(), self.record_denial(site)).await,
            // A deletion of the site would end its pause.
            Interruption::Pause if site_index != DELETED_SITE_INDEX => {
                self.hold_fault(site, first_kind.into(), self.pause_site(site, stale_duration / 8)).await;
            }
            _ => self.hold_fault(site, FaultKind::Unavailable.into(), sleep(stale_duration * 3 / 4)).await,
        }
        self.hold_fault(site, last_kind.into(), sleep(stale_duration / 2)).await;
        self.history.append_event(start_us, Event::SiteOutage { site: site.plan.id.into() });
        site.server.set_fault(None).await;
    }

    /// Records `fault` until `action` or the load ends, and leaves it in force.
    async fn hold_fault(&self, site: &RecordedSite, fault: Fault, action: impl Future<Output = ()>) {
        site.server.set_fault(Some(fault.clone())).await;
        let start_us = self.history.get_time_us();
        self.load_end.run_until_cancelled(action).await;
        self.history.append_event(start_us, Event::SiteFault { site: site.plan.id.into(), fault: Some(fault) });
    }

    /// Waits until `site` has answered a request with its current fault.
    async fn record_denial(&self, site: &RecordedSite) {
        // A request that arrived before the fault does not count.
        sleep(DENIAL_POLL_INTERVAL).await;
        self.record_counters(site);
        let start_us = self.history.get_time_us();
        while site.server.get_counters().fault_count == 0 {
            sleep(DENIAL_POLL_INTERVAL).await;
        }
        sleep(Duration::from_secs_f64(site.plan.max_read_duration_s)).await;
        self.history.append_event(start_us, Event::SiteDenial { site: site.plan.id.into() });
    }

    /// If it is dropped, [`Self::run_site_scenarios`] ends the pause.
    async fn pause_site(&self, site: &RecordedSite, duration: Duration) {
        let _settings_guard = site.settings_lock.lock().await;
        let result = self.set_paused(site, true).await;
        let start_us = self.history.get_time_us();
        sleep(duration).await;
        self.wait_until_settled(result).await;
        if let ChangeResult::Acknowledged { .. } = result {
            self.history.append_event(start_us, Event::SitePause { site: site.plan.id.into() });
        }
        self.wait_until_settled(self.set_paused(site, false).await).await;
    }

    async fn set_paused(&self, site: &RecordedSite, is_paused: bool) -> ChangeResult {
        let update = SiteUpdate { paused: Some(is_paused), ..SiteUpdate::default() };
        self.repeat_change(async |client: Client| client.update_site(site.plan.id, &update).await.map(drop)).await
    }
}
