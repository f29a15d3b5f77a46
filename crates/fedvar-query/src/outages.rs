//! The sites that background work has found to be down. It keeps thousands of waiting queries and watches from asking them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fedvar_protocol::Name;
use parking_lot::Mutex;
use tokio::time::Instant;

/// After this many consecutive failures, only one caller at a time asks a site. One failure can be that of a file.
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

    /// Returns the sites that the caller must not ask. It becomes the probe of each of `needed_sites` whose turn it is.
    pub fn list_blocked_sites(&self, needed_sites: &[Name]) -> BTreeSet<Name> {
        let (mut outages, now) = (self.0.lock(), Instant::now());
        outages.retain(|_, outage| now < outage.next_probe_time + MAX_IDLE_DURATION);
        let mut blocked_sites = BTreeSet::new();
        for (site, outage) in outages.iter_mut().filter(|(_, outage)| outage.failure_count >= MAX_FAILURE_COUNT) {
            if !outage.is_blocking() && needed_sites.contains(site) {
                outage.next_probe_time = now + PROBE_INTERVAL;
            } else {
                blocked_sites.insert(site.clone());
            }
        }
        blocked_sites
    }

    pub fn record_answer(&self, site: &Name) {
        self.0.lock().remove(site);
    }

    pub fn record_failure(&self, site: &Name) {
        let (mut outages, next_probe_time) = (self.0.lock(), Instant::now() + PROBE_INTERVAL);
        let failure_count = outages.get(site).map_or(0, |outage| outage.failure_count).saturating_add(1);
        outages.insert(site.clone(), Outage { failure_count, next_probe_time });
    }
}
