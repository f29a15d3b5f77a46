//! The calls that report a worker's state and keep its memory in step with the catalog.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Name;
use crate::catalog::Catalog;
use crate::dataset::DatasetVersion;
use crate::method::Method;

/// The site of every dataset in one catalog version.
///
/// As a call (unary; served by workers), it returns once the worker has purged all data of the
/// earlier datasets that are not listed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DatasetList {
    pub catalog_version: u64,
    pub sites_by_dataset: BTreeMap<DatasetVersion, Name>,
}

impl DatasetList {
    pub fn new(catalog: &Catalog) -> Self {
        let sites_by_dataset = catalog.datasets.values().map(|dataset| (dataset.version, dataset.site.clone()));
        Self { catalog_version: catalog.version, sites_by_dataset: sites_by_dataset.collect() }
    }

    pub fn is_retired(&self, version: DatasetVersion) -> bool {
        version <= self.catalog_version && !self.sites_by_dataset.contains_key(&version)
    }
}

impl Method for DatasetList {
    const NAME: &'static str = "apply_dataset_list";
    type Response = ();
}

/// Returns the coordinator's list if its catalog is newer than `known_version`. Unary; served by
/// every coordinator, without a read barrier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchDatasetList {
    pub known_version: u64,
}

impl Method for FetchDatasetList {
    const NAME: &'static str = "fetch_dataset_list";
    type Response = Option<DatasetList>;
}
