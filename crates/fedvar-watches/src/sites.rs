//! What has changed at each site, and which sites are worth asking.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fedvar_ledger::Ledger;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::{Name, codec};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::format::SiteKey;

/// After this many consecutive failures, only one owner at a time asks a site. One failure can be that of a file.
const MAX_FAILURE_COUNT: u32 = 3;
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

pub fn list_erased_sites(ledger: &Ledger) -> BTreeSet<SiteKey> {
    let erased_numbers = ledger.read_manifest().header.erased_sites.clone();
    ledger
        .list_site_numbers()
        .into_iter()
        .filter(|(_, number)| erased_numbers.contains(*number))
        .map(|(key, _)| key)
        .collect()
}

#[derive(PartialEq, Eq)]
pub struct SiteVersion {
    pub key: SiteKey,
    pub is_paused: bool,
    /// Each dataset's version and access groups.
    datasets: Vec<(u64, Vec<Name>)>,
}

impl SiteVersion {
    pub fn has_datasets(&self) -> bool {
        !self.datasets.is_empty()
    }

    /// Returns those of `groups` that open a dataset.
    pub fn select_groups(&self, groups: &[Name]) -> Vec<Name> {
        let opens_dataset = |group: &&Name| self.datasets.iter().any(|(_, groups)| groups.contains(group));
        groups.iter().filter(opens_dataset).cloned().collect()
    }

    /// Returns a value that changes whenever a count can change for a user in `groups`.
    pub fn compute_fingerprint(&self, groups: &[Name]) -> u64 {
        let digest = blake3::hash(&codec::encode(&(&self.datasets, groups)));
        u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes"))
    }
}

/// Everything of a catalog, besides tokens, that can make an evaluation due.
#[derive(Default, PartialEq, Eq)]
pub struct SiteVersions {
    pub sites: Vec<SiteVersion>,
    pub erased_sites: BTreeSet<SiteKey>,
}

impl SiteVersions {
    pub fn new(catalog: &Catalog, erased_sites: BTreeSet<SiteKey>) -> Self {
        let mut datasets = BTreeMap::<_, Vec<_>>::new();
        for dataset in catalog.datasets.values() {
            datasets.entry(&dataset.site).or_default().push((dataset.version, dataset.groups.clone()));
        }
        let sites = catalog.sites.values().map(|site| SiteVersion {
            key: (site.id.clone(), site.incarnation),
            is_paused: site.paused,
            datasets: datasets.remove(&site.id).unwrap_or_default(),
        });
        Self { sites: sites.collect(), erased_sites }
    }
}

struct Outage {
    failure_count: u32,
    next_probe_time: Instant,
}

impl Outage {
    fn is_blocking(&self) -> bool {
        self.failure_count >= MAX_FAILURE_COUNT && Instant::now() < self.next_probe_time
    }
}

/// Keeps thousands of owners from asking a site that is down, each with an audit record.
#[derive(Default)]
pub struct Outages(Mutex<BTreeMap<Name, Outage>>);

impl Outages {
    pub fn can_ask(&self, site: &Name) -> bool {
        !self.0.lock().get(site).is_some_and(Outage::is_blocking)
    }

    /// As [`Self::can_ask`], and if the site is down, the caller is its probe.
    pub fn acquire_turn(&self, site: &Name) -> bool {
        match self.0.lock().get_mut(site) {
            Some(outage) if outage.is_blocking() => return false,
            Some(outage) => outage.next_probe_time = Instant::now() + PROBE_INTERVAL,
            None => {}
        }
        true
    }

    pub fn record_answer(&self, site: &Name) {
        self.0.lock().remove(site);
    }

    pub fn record_failure(&self, site: &Name) {
        let (mut outages, next_probe_time) = (self.0.lock(), Instant::now() + PROBE_INTERVAL);
        let failure_count = outages.get(site).map_or(0, |outage| outage.failure_count) + 1;
        outages.insert(site.clone(), Outage { failure_count, next_probe_time });
    }
}
