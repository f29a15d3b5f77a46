//! Background work: prefetching indexes and resident data, rechecking idle files, and removing expired data.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fedvar_lease::LeaseKeeper;
use fedvar_protocol::Name;
use fedvar_protocol::dataset::DatasetVersion;
use fedvar_protocol::placement::ReaderPlacement;
use fedvar_protocol::protocol::ReportChangedFile;
use fedvar_protocol::redaction::redact_quoted_values;
use fedvar_protocol::task::TaskError;
use foldhash::{HashMap, HashSet};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::cache::CacheKey;
use crate::cache::common_sums::CommonSums;
use crate::cache::loading::{LoadCause, LoadGuard};
use crate::dataset::LoadedDataset;
use crate::resident::inherit_head;
use crate::resident::maintenance::maintain_resident_data;
use crate::source::site_access::{BACKGROUND_CONTEXT, SiteAccess};
use crate::source::versions::{DatasetAccess, ObjectKind};
use crate::worker::Worker;

/// How often new grants and paused sites are noticed.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(10);
const REOPEN_DELAY: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
/// Limits the rechecks of a dataset with many files.
const MIN_RECHECK_INTERVAL: Duration = Duration::from_millis(50);
const PLACEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which the storage gets the settings of a site that the catalog has changed.
const SETTINGS_DELAY: Duration = Duration::from_millis(20);
const MAX_CONCURRENT_PREFETCH_COUNT: usize = 16;

/// Runs until it is dropped.
pub(crate) async fn run_maintenance(worker: Arc<Worker>, keeper: LeaseKeeper) {
    let (sender, placements) = watch::channel(Arc::default());
    tokio::join!(
        poll_placement(&worker, sender),
        maintain_datasets(&worker, keeper, placements),
        remove_expired_data(&worker)
    );
}

async fn poll_placement(worker: &Worker, sender: watch::Sender<Arc<ReaderPlacement>>) {
    loop {
        match worker.datasets.fetch_placement().await {
            Ok(placement) if placement != **sender.borrow() => drop(sender.send_replace(placement.into())),
            Ok(_) => {}
            Err(cause) => tracing::debug!(cause, "cannot fetch the placement"),
        }
        sleep(PLACEMENT_INTERVAL).await;
    }
}

/// Keeps one task for each dataset of the sites that this worker reads.
async fn maintain_datasets(
    worker: &Arc<Worker>,
    keeper: LeaseKeeper,
    placements: watch::Receiver<Arc<ReaderPlacement>>,
) {
    let (mut catalogs, mut tasks) = (keeper.watch_catalog(), HashMap::default());
    let (mut known_version, mut known_sites) = (0, HashSet::default());
    loop {
        let catalog = catalogs.borrow_and_update().clone();
        let is_readable = |site: &&Name| worker.storage.get_reader(site).is_ok_and(|reader| !reader.get_site().paused);
        let sites: HashSet<_> = catalog.sites.keys().filter(is_readable).cloned().collect();
        if (catalog.version, &sites) != (known_version, &known_sites) {
            tasks.retain(|version, _| catalog.dataset_versions.get(version).is_some_and(|site| sites.contains(site)));
            for (&version, site) in catalog.dataset_versions.iter().filter(|(_, site)| sites.contains(*site)) {
                tasks.entry(version).or_insert_with(|| {
                    let cause = if known_sites.contains(site) { LoadCause::NewDataset } else { LoadCause::NewSite };
                    let load = worker.loading_datasets.start_load(site, cause);
                    AbortOnDropHandle::new(tokio::spawn(maintain_dataset(
                        worker.clone(),
                        version,
                        placements.clone(),
                        load,
                    )))
                });
            }
            (known_version, known_sites) = (catalog.version, sites);
        }
        if let Ok(Err(_)) = tokio::time::timeout(POLL_INTERVAL, catalogs.changed()).await {
            return;
        }
    }
}

async fn maintain_dataset(
    worker: Arc<Worker>,
    version: DatasetVersion,
    placements: watch::Receiver<Arc<ReaderPlacement>>,
    load: LoadGuard,
) {
    let recheck = async {
        loop {
            if recheck_files(&worker, version).await.is_err() {
                sleep(RETRY_DELAY).await;
            }
        }
    };
    let load_data = async {
        if load.get_cause() == LoadCause::NewSite
            && worker.tuning.keeps_resident_keys
            && let Ok(access) = open_dataset(&worker, version).await
            && access.dataset.has_dataset_summary()
            && !access.get_cache_ttl().is_zero()
        {
            let placement = placements.borrow().clone();
            Box::pin(inherit_head(&access, &placement)).await;
        }
        let mut load = Some(load);
        while let Err(error) = prefetch_indexes(&worker, version).await {
            tracing::debug!(version, error = redact_quoted_values(&error.to_string()), "cannot prefetch indexes");
            load = None;
            if let TaskError::InvalidData(_) = error {
                break;
            }
            sleep(RETRY_DELAY).await;
        }
        if !worker.tuning.keeps_resident_keys {
            return;
        }
        // Each pass ends with a purge of the dataset.
        loop {
            match open_dataset(&worker, version).await {
                Ok(access) if !access.dataset.has_dataset_summary() => break,
                Ok(access) if worker.datasets.has_current_terms(&access.site.site) => {
                    Box::pin(maintain_resident_data(&access, placements.clone(), || drop(load.take()))).await;
                    load = Some(worker.loading_datasets.start_load(&access.site.site.id, LoadCause::NewDataset));
                }
                Ok(_) => sleep(SETTINGS_DELAY).await,
                Err(error) => {
                    tracing::debug!(version, %error, "cannot open a dataset");
                    load = None;
                    sleep(REOPEN_DELAY).await;
                }
            }
        }
    };
    tokio::join!(recheck, load_data, report_first_change(&worker, version));
}

/// Every query confirms a sole file or a dataset's summary, so only a change among several files must be committed.
async fn report_first_change(worker: &Arc<Worker>, version: DatasetVersion) {
    let dataset = loop {
        match worker.datasets.get_dataset(version).await {
            Ok(dataset) if dataset.files.files.len() <= 1 || dataset.definition.has_changed_file => return,
            Ok(dataset) => break dataset,
            Err(_) => sleep(REOPEN_DELAY).await,
        }
    };
    // A purged dataset must not stay in memory meanwhile.
    let (id, changed_objects) = (dataset.definition.id.clone(), dataset.versions.changed_objects.clone());
    drop(dataset);
    let file_number = changed_objects.wait_for_changed_file().await;
    let Ok(dataset) = worker.datasets.get_dataset(version).await else { return };
    let file = dataset.get_file(file_number).data.clone();
    // The report also applies to a version that replaces this one and keeps the file.
    tokio::spawn(worker.datasets.clone().report_changed_file(ReportChangedFile { dataset: id, file }));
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
    file_numbers.map(prefetch_index).buffer_unordered(MAX_CONCURRENT_PREFETCH_COUNT).try_collect::<()>().await?;
    access.prepare_people().await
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
            // Resident pages expire with the other pages of their summary.
            for (dataset, cache_ttl) in datasets.values().filter(|(dataset, _)| dataset.has_dataset_summary()) {
                if is_expired(&worker, dataset, CacheKey::SummaryPage { file_number: 0, offset: 0 }, *cache_ttl) {
                    worker.cache.update_resident(|store| store.remove_dataset(dataset));
                }
            }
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
        CacheKey::Index { .. }
        | CacheKey::SummaryHead { .. }
        | CacheKey::RemainingStrata { .. }
        | CacheKey::Sexes
        | CacheKey::InferredMales => false,
        // A change of the sheet clears its confirmation.
        CacheKey::Sheet { .. } => dataset.versions.get_age(ObjectKind::Sheet.identify(0)) == Duration::MAX,
        CacheKey::CommonSums { .. } => {
            worker.cache.get_value::<CommonSums>(dataset, key).is_some_and(|sums| Instant::now() >= sums.expiry_time)
        }
        CacheKey::MaskedPage { .. }
        | CacheKey::WithdrawnPage { .. }
        | CacheKey::SliceTotals { .. }
        | CacheKey::RegionSums(_) => is_unconfirmed(ObjectKind::Summary, 0),
        CacheKey::SummaryPage { file_number, .. } => is_unconfirmed(ObjectKind::Summary, file_number),
        CacheKey::Window(cell, _) | CacheKey::ShardTotals { cell, .. } | CacheKey::ShardRows(cell) => {
            let contig = &dataset.contigs[cell.contig_number as usize];
            let grid = if let CacheKey::Window(..) = key { contig.windows } else { contig.shards };
            let parts = contig.find_parts(grid.get_interval(cell.cell).extend_right(cell.right_margin));
            parts.iter().any(|part| is_unconfirmed(ObjectKind::Data, part.file_number))
        }
    }
}
