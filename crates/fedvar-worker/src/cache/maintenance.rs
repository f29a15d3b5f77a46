//! Background work: prefetching indexes and keys, rechecking idle files, and removing expired data.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fedvar_lease::LeaseKeeper;
use fedvar_protocol::Name;
use fedvar_protocol::dataset::DatasetVersion;
use fedvar_protocol::task::TaskError;
use foldhash::HashMap;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::cache::CacheKey;
use crate::dataset::LoadedDataset;
use crate::source::sheet::SheetColumns;
use crate::source::site_access::{BACKGROUND_CONTEXT, SiteAccess};
use crate::source::summary::keys::load_keys;
use crate::source::versions::{DatasetAccess, ObjectKind};
use crate::worker::Worker;

/// How often new grants and paused sites are noticed.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(10);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
/// Limits the rechecks of a dataset with many files.
const MIN_RECHECK_INTERVAL: Duration = Duration::from_millis(50);
/// How often the keys are compared with this worker's runs.
const KEYS_INTERVAL: Duration = Duration::from_secs(2);
/// With a shorter `cache_ttl`, keys would expire between two confirmations.
const MIN_RESIDENT_TTL: Duration = Duration::from_secs(6);
const MAX_CONCURRENT_PREFETCH_COUNT: usize = 16;

/// Runs until it is dropped.
pub(crate) async fn run_maintenance(worker: Arc<Worker>, keeper: LeaseKeeper) {
    tokio::join!(maintain_datasets(&worker, keeper), remove_expired_data(&worker));
}

/// Keeps one task for each dataset of the sites that this worker reads.
async fn maintain_datasets(worker: &Arc<Worker>, keeper: LeaseKeeper) {
    let (mut catalogs, mut tasks) = (keeper.watch_catalog(), HashMap::default());
    loop {
        let catalog = catalogs.borrow_and_update().clone();
        let is_readable = |site: &Name| {
            let reader = worker.storage.get_reader(site);
            reader.is_ok_and(|reader| !reader.get_site().paused)
        };
        tasks.retain(|version, _| catalog.dataset_versions.get(version).is_some_and(is_readable));
        for (&version, _) in catalog.dataset_versions.iter().filter(|(_, site)| is_readable(site)) {
            let start_task = || AbortOnDropHandle::new(tokio::spawn(maintain_dataset(worker.clone(), version)));
            tasks.entry(version).or_insert_with(start_task);
        }
        if let Ok(Err(_)) = tokio::time::timeout(POLL_INTERVAL, catalogs.changed()).await {
            return;
        }
    }
}

async fn maintain_dataset(worker: Arc<Worker>, version: DatasetVersion) {
    let prefetch = async {
        while let Err(error) = prefetch_indexes(&worker, version).await {
            tracing::debug!(version, %error, "cannot prefetch indexes");
            if let TaskError::InvalidData(_) = error {
                break;
            }
            sleep(RETRY_DELAY).await;
        }
    };
    let recheck = async {
        loop {
            if recheck_files(&worker, version).await.is_err() {
                sleep(RETRY_DELAY).await;
            }
        }
    };
    let keep_keys = async {
        prefetch.await;
        while let Err(error) = maintain_keys(&worker, version).await {
            tracing::debug!(version, %error, "cannot load keys");
            sleep(RETRY_DELAY).await;
        }
    };
    tokio::join!(recheck, keep_keys);
}

/// Keeps the keys of this worker's runs in memory and confirmed. Returns at once if the dataset has none.
async fn maintain_keys(worker: &Arc<Worker>, version: DatasetVersion) -> Result<(), TaskError> {
    let (id, mut loaded_state) = (ObjectKind::Summary.identify(0), None);
    loop {
        let access = open_dataset(worker, version).await?;
        if !access.dataset.has_dataset_summary() || !worker.tuning.keeps_resident_keys {
            return Ok(());
        }
        let (age, cache_ttl) = (access.dataset.versions.get_age(id), access.get_cache_ttl());
        if cache_ttl >= MIN_RESIDENT_TTL {
            if age >= cache_ttl / 2 {
                let start_time = Instant::now();
                access.check_version(id).await?;
                // The keys can have expired meanwhile.
                loaded_state = loaded_state.filter(|_| age.saturating_add(start_time.elapsed()) < cache_ttl);
            }
            let state = (access.dataset.load_id, worker.datasets.get_assignment(&access.site.site.id).await?);
            if loaded_state.as_ref() != Some(&state) {
                load_keys(&access, &state.1).await?;
                loaded_state = Some(state);
            }
        }
        drop(access);
        sleep(KEYS_INTERVAL).await;
    }
}

async fn open_dataset(worker: &Arc<Worker>, version: DatasetVersion) -> Result<DatasetAccess, TaskError> {
    let dataset = worker.datasets.get_dataset(version).await?;
    Ok(DatasetAccess { site: SiteAccess::new(worker.clone(), &dataset.definition.site, BACKGROUND_CONTEXT)?, dataset })
}

async fn prefetch_indexes(worker: &Arc<Worker>, version: DatasetVersion) -> Result<(), TaskError> {
    let access = &open_dataset(worker, version).await?;
    // A query can have loaded the dataset before this worker learned that the previous one is retired.
    worker.datasets.inherit_indexes(&access.dataset);
    let prefetch_index = |file_number| async move {
        match access.dataset.find_summary(file_number) {
            Some(_) => access.get_summary_head(file_number).await.map(drop),
            None => access.get_index(file_number).await.map(drop),
        }
    };
    let has_free_capacity = |_: &u32| worker.tuning.prefetches_indexes && worker.cache.has_capacity_for_prefetch();
    let file_numbers = stream::iter((0..access.dataset.get_file_count()).take_while(has_free_capacity));
    file_numbers.map(prefetch_index).buffer_unordered(MAX_CONCURRENT_PREFETCH_COUNT).try_collect().await
}

/// Checks, evenly over one period, each data file.
///
/// A file that was read lately is checked too, because its next turn is a whole period away.
async fn recheck_files(worker: &Arc<Worker>, version: DatasetVersion) -> Result<(), TaskError> {
    let file_count = open_dataset(worker, version).await?.dataset.get_file_count().max(1);
    let period = Duration::from_millis((worker.tuning.recheck_period_s * 1000.0) as u64);
    let interval = (period / file_count).max(MIN_RECHECK_INTERVAL);
    let check_file = |file_number| async move {
        let access = open_dataset(worker, version).await?;
        if file_number < access.dataset.get_file_count() {
            // A change is recorded in the dataset, and any other failure is left to the next period.
            let _ = access.check_version(access.dataset.versions.main_kind.identify(file_number)).await;
        }
        Ok(())
    };
    let file_numbers = stream::iter(0..file_count).then(|file_number| sleep(interval).map(move |()| file_number));
    file_numbers.map(check_file).buffer_unordered(MAX_CONCURRENT_PREFETCH_COUNT).try_collect().await
}

async fn remove_expired_data(worker: &Arc<Worker>) {
    loop {
        let (worker, start_time) = (worker.clone(), Instant::now());
        let remove_entries = move || {
            worker.datasets.remove_expired_handovers();
            let datasets = worker.datasets.list_datasets_with_ttl();
            worker.cache.remove_entries(|load_id, key| {
                datasets.get(&load_id).is_some_and(|(dataset, cache_ttl)| is_expired(&worker, dataset, key, *cache_ttl))
            });
        };
        let _ = tokio::task::spawn_blocking(remove_entries).await;
        sleep(EXPIRY_INTERVAL.max(20 * start_time.elapsed())).await;
    }
}

fn is_expired(worker: &Worker, dataset: &LoadedDataset, key: CacheKey, cache_ttl: Duration) -> bool {
    let can_keep = |age| worker.storage.can_keep_stale_data(&dataset.definition.site, age);
    let is_too_old = |age| age >= cache_ttl && !can_keep(age);
    let is_unconfirmed =
        |kind: ObjectKind, file_number| is_too_old(dataset.versions.get_age(kind.identify(file_number)));
    match key {
        CacheKey::Index { .. } | CacheKey::SummaryHead { .. } | CacheKey::RemainingStrata { .. } => false,
        CacheKey::Sheet { .. } => worker
            .cache
            .get_value::<SheetColumns>(dataset, key)
            .is_some_and(|sheet| is_too_old(sheet.read_time.elapsed())),
        CacheKey::KeysPage { .. } | CacheKey::SliceTotals { .. } => is_unconfirmed(ObjectKind::Summary, 0),
        CacheKey::SummaryPage { file_number, .. } => is_unconfirmed(ObjectKind::Summary, file_number),
        CacheKey::Window(cell, _) | CacheKey::ShardTotals { cell, .. } | CacheKey::ShardRows(cell) => {
            let contig = &dataset.contigs[cell.contig_number as usize];
            let grid = if let CacheKey::Window(..) = key { contig.windows } else { contig.shards };
            let parts = contig.find_parts(grid.get_interval(cell.cell).extend_right(cell.right_margin));
            parts.iter().any(|part| is_unconfirmed(ObjectKind::Data, part.file_number))
        }
    }
}
