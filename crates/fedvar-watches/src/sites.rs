//! What has changed at each site.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fedvar_ledger::Ledger;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::{Name, codec};
use parking_lot::Mutex;
use serde::Serialize;

use crate::counts::DataState;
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

pub fn compute_fingerprint(value: &impl Serialize) -> u64 {
    let digest = blake3::hash(&codec::encode(value));
    u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes"))
}

#[derive(Clone, PartialEq, Eq, Serialize)]
struct DatasetState {
    id: Name,
    /// Every registration changes it, also one that only changes the groups.
    version: u64,
    /// Of the declarations of all its queryable columns, because each can change how the others are generalized.
    columns_fingerprint: u64,
    /// It follows from `version`.
    #[serde(skip)]
    data: DataState,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct SiteVersion {
    pub key: SiteKey,
    pub is_paused: bool,
    /// Sorted by ID.
    datasets: Vec<DatasetState>,
    /// An annotation or a chain decides what a target is in every dataset.
    assemblies_fingerprint: u64,
    /// Of the two fields above.
    fingerprint: u64,
    /// Those of all datasets.
    access_groups: BTreeSet<Name>,
    trusted_groups: BTreeSet<Name>,
}

/// The datasets of a site whose counts can differ from those of an earlier version.
#[derive(Default)]
pub struct DatasetChanges {
    registered_ids: Vec<Name>,
    /// Those of them that have gained nothing, as after a withdrawal.
    pub reduced_ids: BTreeSet<Name>,
    /// These have only another declaration of a column.
    redeclared_ids: Vec<Name>,
    has_removal: bool,
}

impl DatasetChanges {
    pub fn list_datasets(&self, selects_people: bool) -> impl Iterator<Item = &Name> {
        self.registered_ids.iter().chain(self.redeclared_ids.iter().filter(move |_| selects_people))
    }

    pub fn affects_query(&self, selects_people: bool) -> bool {
        self.has_removal || self.list_datasets(selects_people).next().is_some()
    }
}

impl SiteVersion {
    /// Returns the version of a site that the catalog no longer has.
    pub fn new_removed(key: &SiteKey) -> Self {
        Self { key: key.clone(), ..Self::default() }
    }

    /// Returns a version that differs from every registered one in the datasets with `ids`. It has the current content
    /// only of those that are in `reduced_ids`.
    pub fn with_unknown_versions(&self, ids: &BTreeSet<Name>, reduced_ids: &BTreeSet<Name>) -> Self {
        let mut datasets = self.datasets.clone();
        for dataset in datasets.iter_mut().filter(|dataset| ids.contains(&dataset.id)) {
            match reduced_ids.contains(&dataset.id) {
                true => dataset.version = u64::MAX,
                false => (dataset.version, dataset.data.content_version) = (0, 0),
            }
        }
        Self { fingerprint: compute_fingerprint(&(&datasets, self.assemblies_fingerprint)), datasets, ..self.clone() }
    }

    fn find_dataset(&self, id: &Name) -> Option<&DatasetState> {
        self.datasets.binary_search_by_key(&id, |dataset| &dataset.id).ok().map(|index| &self.datasets[index])
    }

    pub fn get_data_state(&self, id: &Name) -> Option<DataState> {
        self.find_dataset(id).map(|dataset| dataset.data)
    }

    pub fn has_dataset(&self, id: &Name) -> bool {
        self.find_dataset(id).is_some()
    }

    pub fn list_datasets(&self) -> impl Iterator<Item = &Name> {
        self.datasets.iter().map(|dataset| &dataset.id)
    }

    /// Returns those of `groups` that open a dataset, or its true values to a query that `selects_people`.
    pub fn select_groups(&self, groups: &[Name], selects_people: bool) -> Vec<Name> {
        let opens_values = |group: &Name| selects_people && self.trusted_groups.contains(group);
        groups.iter().filter(|group| self.access_groups.contains(*group) || opens_values(group)).cloned().collect()
    }

    /// Returns a value that changes whenever a count can change for a user in `groups`.
    pub fn compute_fingerprint(&self, groups: &[Name]) -> u64 {
        compute_fingerprint(&(self.fingerprint, groups))
    }

    /// Returns `None` if the counts of every dataset can differ from those in `earlier`.
    pub fn list_changes(&self, earlier: &Self) -> Option<DatasetChanges> {
        if self.assemblies_fingerprint != earlier.assemblies_fingerprint {
            return None;
        }
        let has_removal = !earlier.list_datasets().all(|id| self.has_dataset(id));
        let mut changes = DatasetChanges { has_removal, ..DatasetChanges::default() };
        for dataset in &self.datasets {
            match earlier.find_dataset(&dataset.id) {
                Some(other) if other == dataset => {}
                Some(other) if other.version == dataset.version => changes.redeclared_ids.push(dataset.id.clone()),
                other => {
                    let get_content = |state: &DatasetState| (state.data.content_version, state.columns_fingerprint);
                    let is_reduced = other.map(get_content) == Some(get_content(dataset));
                    changes.reduced_ids.extend(is_reduced.then(|| dataset.id.clone()));
                    changes.registered_ids.push(dataset.id.clone());
                }
            }
        }
        Some(changes)
    }
}

/// Everything of a catalog, besides tokens, that can make an evaluation due.
#[derive(Default, PartialEq, Eq)]
pub struct SiteVersions {
    /// Sorted by key.
    pub sites: Vec<Arc<SiteVersion>>,
    pub erased_sites: BTreeSet<SiteKey>,
}

impl SiteVersions {
    pub fn find_site(&self, key: &SiteKey) -> Option<&Arc<SiteVersion>> {
        self.sites.binary_search_by_key(&key, |site| &site.key).ok().map(|index| &self.sites[index])
    }

    /// It shares the sites that are equal in `earlier`, so that the owners' progress holds few copies of each.
    fn new(catalog: &Catalog, erased_sites: BTreeSet<SiteKey>, earlier: &Self) -> Self {
        let mut datasets = BTreeMap::<_, Vec<_>>::new();
        for dataset in catalog.datasets.values() {
            datasets.entry(&dataset.site).or_default().push(dataset);
        }
        let assemblies_fingerprint = compute_fingerprint(&catalog.assemblies);
        let column_fingerprints: BTreeMap<_, _> =
            catalog.columns.iter().map(|(name, declaration)| (name, compute_fingerprint(declaration))).collect();
        let describe_dataset = |dataset: &Dataset| {
            let columns = Vec::from_iter(dataset.queryable_columns.iter().map(|name| column_fingerprints.get(name)));
            let columns_fingerprint = compute_fingerprint(&columns);
            let data = DataState {
                withdrawal_commit_count: dataset.lineage.withdrawal_commit_count,
                content_version: dataset.get_content_version(),
            };
            DatasetState { id: dataset.id.clone(), version: dataset.version, columns_fingerprint, data }
        };
        let sites = catalog.sites.values().map(|site| {
            let datasets = datasets.remove(&site.id).unwrap_or_default();
            let key = (site.id.clone(), site.incarnation);
            let earlier_site = earlier.find_site(&key);
            let states = Vec::from_iter(datasets.iter().map(|dataset| describe_dataset(dataset)));
            let version = SiteVersion {
                key,
                is_paused: site.paused,
                fingerprint: compute_fingerprint(&(&states, assemblies_fingerprint)),
                datasets: states,
                assemblies_fingerprint,
                access_groups: datasets.iter().flat_map(|dataset| dataset.groups.clone()).collect(),
                trusted_groups: datasets.iter().flat_map(|dataset| dataset.trusted_groups.clone()).collect(),
            };
            earlier_site.filter(|other| ***other == version).cloned().unwrap_or_else(|| version.into())
        });
        Self { sites: sites.collect(), erased_sites }
    }
}

/// The [`SiteVersions`] of the catalog version that was last asked for, which all owners share.
#[derive(Default)]
pub struct VersionCache(Mutex<(Option<u64>, Arc<SiteVersions>)>);

impl VersionCache {
    pub fn get_versions(&self, catalog: &Catalog, erased_sites: BTreeSet<SiteKey>) -> Arc<SiteVersions> {
        let (catalog_version, versions) = &mut *self.0.lock();
        if *catalog_version != Some(catalog.version) || versions.erased_sites != erased_sites {
            *versions = SiteVersions::new(catalog, erased_sites, versions).into();
            *catalog_version = Some(catalog.version);
        }
        versions.clone()
    }
}
