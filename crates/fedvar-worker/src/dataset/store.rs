//! Fetches dataset definitions from the coordinators, and purges those that the catalog retires.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fedvar_genome::contig::ContigKey;
use fedvar_lease::{CatalogView, LeaseKeeper};
use fedvar_people::ColumnTypes;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Assembly, ColumnDeclarations};
use fedvar_protocol::catalog::{Residency, Site};
use fedvar_protocol::dataset::{DatasetFiles, DatasetVersion};
use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::method::Method;
use fedvar_protocol::placement::{FetchPlacement, ReaderPlacement};
use fedvar_protocol::protocol::{DatasetPage, FetchDataset, FetchDatasetError, ReportChangedFile};
use fedvar_protocol::task::{DataFailure, TaskError, WorkerFailure};
use fedvar_reference::{Reference, ReferenceStore};
use fedvar_rpc::{Lane, Transport};
use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{RwLock, RwLockReadGuard};

use crate::cache::Cache;
use crate::cache::single_flight::SingleFlight;
use crate::dataset::compiled::{CompiledDataset, CompiledSite, CompiledSites};
use crate::dataset::handover::IndexHandover;
use crate::dataset::{LoadId, LoadedDataset};
use crate::error::describe_panic;
use crate::source::versions::ChangedObjects;

/// The time after which a page is also requested from the next coordinator.
const FETCH_STAGGER: Duration = Duration::from_millis(200);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct StoreState {
    catalog: CatalogView,
    datasets: HashMap<DatasetVersion, Arc<LoadedDataset>>,
    /// They have only entries of `datasets`.
    compiled_sites: RwLock<CompiledSites>,
    /// They outlive a purge of their dataset.
    changed_objects: HashMap<DatasetVersion, Arc<ChangedObjects>>,
    handovers: Vec<IndexHandover>,
}

fn is_retired(catalog: &CatalogView, version: DatasetVersion) -> bool {
    version <= catalog.version && !catalog.dataset_versions.contains_key(&version)
}

/// A change of these settings purges the site's data.
fn get_terms(site: &Site) -> (&str, bool, u64, Residency) {
    (&site.url, site.paused, site.cache_ttl_ms, site.resident)
}

/// See [`DatasetStore::check_references`].
#[inline]
pub(crate) fn needs_reload(dataset: &LoadedDataset) -> bool {
    dataset.reference.as_ref().is_some_and(|reference| reference.is_known_stale())
}

fn check_not_withheld(dataset: Arc<LoadedDataset>) -> Result<Arc<LoadedDataset>, TaskError> {
    match dataset.definition.is_withheld {
        true => Err(DataFailure::DatasetWithheld { dataset: dataset.definition.id.to_string() }.into()),
        false => Ok(dataset),
    }
}

/// The loaded datasets. None is purged while it exists, so its holder must not wait.
pub(crate) struct DatasetsGuard<'a>(RwLockReadGuard<'a, StoreState>);

impl DatasetsGuard<'_> {
    #[inline]
    pub fn get_dataset(&self, version: DatasetVersion) -> Option<&Arc<LoadedDataset>> {
        self.0.datasets.get(&version).filter(|dataset| !needs_reload(dataset) && !dataset.definition.is_withheld)
    }

    pub fn compile_site(&self, contig: &ContigKey, versions: &[DatasetVersion]) -> CompiledSite {
        versions.iter().map(|&version| CompiledDataset::new(self.get_dataset(version)?, contig)).collect()
    }

    pub fn get_compiled_sites(&self) -> &RwLock<CompiledSites> {
        &self.0.compiled_sites
    }
}

pub(crate) struct DatasetStore {
    transport: Transport,
    keeper: OnceLock<LeaseKeeper>,
    references: ReferenceStore,
    cache: Arc<Cache>,
    max_shard_shift: u8,
    state: RwLock<StoreState>,
    loads: SingleFlight<DatasetVersion, Result<Arc<LoadedDataset>, TaskError>>,
}

impl DatasetStore {
    pub fn new(transport: Transport, references: ReferenceStore, cache: Arc<Cache>, max_shard_shift: u8) -> Self {
        Self {
            transport,
            keeper: OnceLock::new(),
            references,
            cache,
            max_shard_shift,
            state: RwLock::default(),
            loads: Default::default(),
        }
    }

    /// Sets the source of the coordinators' addresses.
    pub fn set_keeper(&self, keeper: LeaseKeeper) {
        self.keeper.get_or_init(|| keeper);
    }

    pub async fn get_dataset(self: &Arc<Self>, version: DatasetVersion) -> Result<Arc<LoadedDataset>, TaskError> {
        {
            let state = self.state.read();
            if let Some(dataset) = state.datasets.get(&version).filter(|dataset| !needs_reload(dataset)) {
                return check_not_withheld(dataset.clone());
            }
            if is_retired(&state.catalog, version) {
                return Err(TaskError::DatasetRetired(version));
            }
        }
        self.loads.join_detached_load(version, || self.clone().load_dataset(version)).await.and_then(check_not_withheld)
    }

    pub fn read_datasets(&self) -> DatasetsGuard<'_> {
        DatasetsGuard(self.state.read())
    }

    /// Makes the datasets whose reference file has changed load again. It checks the first `max_count` distinct
    /// references of `versions`, with a system call each.
    pub fn check_references(&self, versions: impl Iterator<Item = DatasetVersion>, max_count: usize) {
        let state = self.state.read();
        let references = versions.filter_map(|version| state.datasets.get(&version)?.reference.as_ref());
        let mut checked_references = Vec::new();
        for reference in references {
            if !checked_references.contains(&Arc::as_ptr(reference)) {
                reference.is_stale();
                checked_references.push(Arc::as_ptr(reference));
            }
            if checked_references.len() == max_count {
                break;
            }
        }
    }

    pub fn find_loaded_dataset(&self, version: DatasetVersion) -> Option<Arc<LoadedDataset>> {
        self.state.read().datasets.get(&version).cloned()
    }

    /// Returns false if `site` has other terms than those under which its datasets are loaded.
    pub fn has_current_terms(&self, site: &Site) -> bool {
        self.state.read().catalog.sites.get(&site.id).is_some_and(|current| get_terms(current) == get_terms(site))
    }

    pub fn list_datasets_with_ttl(&self) -> HashMap<LoadId, (Arc<LoadedDataset>, Duration)> {
        let state = self.state.read();
        let describe_dataset = |dataset: &Arc<LoadedDataset>| {
            let cache_ttl_ms = state.catalog.sites.get(&dataset.definition.site).map_or(0, |site| site.cache_ttl_ms);
            (dataset.load_id, (dataset.clone(), Duration::from_millis(cache_ttl_ms)))
        };
        state.datasets.values().map(describe_dataset).collect()
    }

    pub async fn open_reference(&self, assembly: &Assembly) -> Result<Option<Arc<Reference>>, TaskError> {
        let Some(pin) = &assembly.reference else { return Ok(None) };
        let reference = self.references.open_reference(pin).await.map_err(|error| {
            tracing::error!(%error, assembly = %assembly.id, "cannot open the reference");
            WorkerFailure::ReferenceUnavailable { assembly: assembly.id.to_string() }.into()
        });
        reference.map(Some)
    }

    pub async fn open_columns(&self, declarations: &ColumnDeclarations) -> Result<ColumnTypes, TaskError> {
        self.references.open_columns(declarations).await.map_err(|error| {
            tracing::error!(%error, "cannot open an ontology");
            WorkerFailure::OntologyUnavailable.into()
        })
    }

    /// Purges the datasets that `catalog` lacks, and those whose site was paused, moved or given another TTL or `resident`.
    pub fn apply_catalog(&self, catalog: &CatalogView) {
        let mut state = self.state.write();
        let previous_catalog = std::mem::replace(&mut state.catalog, catalog.clone());
        let has_other_terms = |site: &Name| {
            let [previous_terms, terms] =
                [&previous_catalog, catalog].map(|catalog| catalog.sites.get(site).map(|site| get_terms(site)));
            previous_terms != terms
        };
        let is_obsolete = |&version: &DatasetVersion, dataset: &mut Arc<LoadedDataset>| {
            is_retired(catalog, version) || has_other_terms(&dataset.definition.site)
        };
        let datasets: Vec<_> = state.datasets.extract_if(is_obsolete).map(|(_, dataset)| dataset).collect();
        state.compiled_sites.get_mut().remove_datasets(&datasets);
        for dataset in &datasets {
            let is_candidate = |&(&version, site): &(&DatasetVersion, &Name)| {
                version > previous_catalog.version && *site == dataset.definition.site
            };
            let candidates =
                catalog.dataset_versions.iter().filter(is_candidate).map(|(&version, _)| version).collect();
            state.handovers.push(IndexHandover::collect(&self.cache, dataset, candidates));
        }
        state.changed_objects.retain(|&version, _| !is_retired(catalog, version));
        state.handovers.retain_mut(|handover| {
            handover.candidates.retain(|version| catalog.dataset_versions.contains_key(version));
            !handover.is_expired() && !has_other_terms(&handover.replaced.site)
        });
        drop(state);
        self.unload_datasets(&datasets);
    }

    fn unload_datasets(&self, datasets: &[Arc<LoadedDataset>]) {
        if !datasets.is_empty() {
            datasets.iter().for_each(|dataset| dataset.mark_unloaded());
            self.cache.purge_datasets(datasets);
        }
    }

    pub fn remove_expired_handovers(&self) {
        self.state.write().handovers.retain(|handover| !handover.is_expired());
    }

    /// Gives `dataset` the indexes of the dataset that it replaces.
    pub fn inherit_indexes(&self, dataset: &LoadedDataset) {
        let is_replaced = |handover: &mut IndexHandover| {
            handover.candidates.retain(|&version| version != dataset.definition.version);
            handover.replaced.id == dataset.definition.id
        };
        let handovers: Vec<_> = self.state.write().handovers.extract_if(.., is_replaced).collect();
        handovers.into_iter().for_each(|handover| handover.transfer(&self.cache, dataset));
        self.remove_expired_handovers();
    }

    async fn load_dataset(self: Arc<Self>, version: DatasetVersion) -> Result<Arc<LoadedDataset>, TaskError> {
        let (mut files, mut offset) = (DatasetFiles::default(), 0);
        let (definition, assembly) = loop {
            let page = self.fetch_page(FetchDataset { version, offset }).await?;
            files.append(page.files);
            match page.next_offset {
                Some(next_offset) => offset = next_offset,
                None => break (page.dataset, page.assembly),
            }
        };
        let reference = self.open_reference(&assembly).await?;
        let max_shard_shift = self.max_shard_shift;
        let dataset =
            tokio::task::spawn_blocking(move || LoadedDataset::new(definition, files, reference, max_shard_shift));
        let mut dataset = dataset.await.map_err(|_| describe_panic())?;
        let mut state = self.state.write();
        if is_retired(&state.catalog, version) {
            return Err(TaskError::DatasetRetired(version));
        }
        let create_changes = || match dataset.definition.has_changed_file {
            true => ChangedObjects::for_all_files(dataset.get_file_count()).into(),
            false => Arc::default(),
        };
        dataset.versions.changed_objects = state.changed_objects.entry(version).or_insert_with(create_changes).clone();
        let is_stale = state.datasets.get(&version).is_some_and(|loaded| needs_reload(loaded));
        let stale_dataset = is_stale.then(|| state.datasets.remove(&version)).flatten();
        state.compiled_sites.get_mut().remove_datasets(stale_dataset.as_slice());
        let dataset = state.datasets.entry(version).or_insert(Arc::new(dataset)).clone();
        drop(state);
        self.unload_datasets(stale_dataset.as_slice());
        self.inherit_indexes(&dataset);
        Ok(dataset)
    }

    pub fn get_worker_id(&self) -> WorkerId {
        self.keeper.get().map_or(0, LeaseKeeper::get_worker_id)
    }

    pub async fn fetch_placement(&self) -> Result<ReaderPlacement, String> {
        self.call_coordinators(&FetchPlacement, Ok).await
    }

    /// Returns once a coordinator has committed `report`, or has found it outdated.
    pub async fn report_changed_file(self: Arc<Self>, report: ReportChangedFile) {
        while let Err(cause) = self.call_coordinators(&report, |response| response).await {
            tracing::debug!(cause, "cannot report a changed file");
            tokio::time::sleep(FETCH_STAGGER).await;
        }
    }

    async fn fetch_page(&self, request: FetchDataset) -> Result<DatasetPage, TaskError> {
        let accept_response = |response| match response {
            Ok(page) => Ok(Ok(page)),
            Err(FetchDatasetError::Retired) => Ok(Err(TaskError::DatasetRetired(request.version))),
            Err(FetchDatasetError::Unavailable(message)) => Err(message),
        };
        self.call_coordinators(&request, accept_response)
            .await
            .map_err(|cause| WorkerFailure::DatasetUnavailable { version: request.version, cause })?
    }

    /// Returns the first response that `accept_response` accepts, or else the last cause of failure.
    async fn call_coordinators<M: Method + Sync, T>(
        &self,
        request: &M,
        accept_response: impl Fn(M::Response) -> Result<T, String>,
    ) -> Result<T, String> {
        let addresses = self.keeper.get().map(LeaseKeeper::list_coordinator_addresses).unwrap_or_default();
        let call_coordinator = |(index, address): (u32, String)| {
            let channel = self.transport.get_channel(&address, Lane::Bulk);
            async move {
                tokio::time::sleep(FETCH_STAGGER * index).await;
                let response = tokio::time::timeout(FETCH_TIMEOUT, channel.call(request)).await;
                response.map_err(|_| format!("{address} did not respond"))?.map_err(|error| error.to_string())
            }
        };
        let mut calls: FuturesUnordered<_> = (0..).zip(addresses).map(call_coordinator).collect();
        let mut cause = "no coordinator is known".to_owned();
        while let Some(outcome) = calls.next().await {
            match outcome.and_then(&accept_response) {
                Ok(value) => return Ok(value),
                Err(message) => cause = message,
            }
        }
        Err(cause)
    }
}
