//! The sites that background work has found to be down. It keeps thousands of waiting queries and watches from asking
//! them again. Each asks a site once regardless, so no caller's failures can hide a site from another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fedvar_protocol::Name;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::FailureClass;

/// After this many consecutive failures, only one caller at a time asks a site.
const MAX_FAILURE_COUNT: u32 = 3;
const PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// An outage that nobody has probed for this long is no longer known.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(30);

struct Outage {
    failure_count: u32,
    next_probe_time: Instant,
}

impl Outage {
    fn is_blocking(&self) -> bool {
        self.failure_count >= MAX_FAILURE_COUNT && Instant::now() < self.next_probe_time
    }
}

#[derive(Default)]
pub struct SiteOutages(Mutex<BTreeMap<Name, Outage>>);

impl SiteOutages {
    pub fn can_ask(&self, site: &Name) -> bool {
        !self.0.lock().get(site).is_some_and(Outage::is_blocking)
    }

    pub(crate) fn has_outage(&self, site: &Name) -> bool {
        self.0.lock().get(site).is_some_and(|outage| outage.failure_count >= MAX_FAILURE_COUNT)
    }

    /// Returns those of `failed_sites` that the caller must not ask again. It becomes the probe of each whose turn it is.
    pub fn list_blocked_sites(&self, failed_sites: &[Name]) -> BTreeSet<Name> {
        let (mut outages, now) = (self.0.lock(), Instant::now());
        outages.retain(|_, outage| now < outage.next_probe_time + MAX_IDLE_DURATION);
        let mut blocked_sites = BTreeSet::new();
        for site in failed_sites {
            match outages.get_mut(site).filter(|outage| outage.failure_count >= MAX_FAILURE_COUNT) {
                Some(outage) if outage.is_blocking() => _ = blocked_sites.insert(site.clone()),
                Some(outage) => outage.next_probe_time = now + PROBE_INTERVAL,
                None => {}
            }
        }
        blocked_sites
    }

    pub fn record_answer(&self, site: &Name) {
        self.0.lock().remove(site);
    }

    pub fn record_failure(&self, site: &Name, class: FailureClass) {
        match class {
            FailureClass::Outage => self.record_outage(site),
            // A probe that meets an unusable file must not keep the callers behind it waiting.
            FailureClass::UnusableData => self.record_answer(site),
            FailureClass::Skipped | FailureClass::Unfinished => {}
        }
    }

    fn record_outage(&self, site: &Name) {
        let (mut outages, next_probe_time) = (self.0.lock(), Instant::now() + PROBE_INTERVAL);
        let failure_count = outages.get(site).map_or(0, |outage| outage.failure_count).saturating_add(1);
        outages.insert(site.clone(), Outage { failure_count, next_probe_time });
    }
}
