//! What has changed at each site.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_ledger::Ledger;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::{Name, codec};

use crate::format::SiteKey;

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
    /// Those of all datasets.
    trusted_groups: BTreeSet<Name>,
}

impl SiteVersion {
    pub fn has_datasets(&self) -> bool {
        !self.datasets.is_empty()
    }

    /// Returns those of `groups` that open a dataset, or its true values to a query that `selects_people`.
    pub fn select_groups(&self, groups: &[Name], selects_people: bool) -> Vec<Name> {
        let opens_dataset = |group: &&Name| self.datasets.iter().any(|(_, groups)| groups.contains(group));
        let opens_values = |group: &&Name| selects_people && self.trusted_groups.contains(*group);
        groups.iter().filter(|group| opens_dataset(group) || opens_values(group)).cloned().collect()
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
            datasets.entry(&dataset.site).or_default().push(dataset);
        }
        let sites = catalog.sites.values().map(|site| {
            let datasets = datasets.remove(&site.id).unwrap_or_default();
            SiteVersion {
                key: (site.id.clone(), site.incarnation),
                is_paused: site.paused,
                datasets: datasets.iter().map(|dataset| (dataset.version, dataset.groups.clone())).collect(),
                trusted_groups: datasets.iter().flat_map(|dataset| dataset.trusted_groups.clone()).collect(),
            }
        });
        Self { sites: sites.collect(), erased_sites }
    }
}
