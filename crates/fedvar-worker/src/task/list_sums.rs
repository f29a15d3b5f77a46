//! Sums the resident counts of a list of variants over datasets. It declines a dataset that needs a read or a rare rule.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fedvar_evaluate::{KeyCounter, KeyList, KeySums, VariantCounts};
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_protocol::list_sums::{CountSums, SumCounts};
use fedvar_protocol::placement::{find_range_index, get_range_interval};
use fedvar_protocol::task::WorkClass;
use fedvar_storage::ReadContext;
use tokio::sync::Mutex;

use super::probe::{create_evaluator, find_data_age_ms};
use crate::cache::CacheKey;
use crate::cache::common_sums::{CommonSums, MAX_SUM_LIFETIME};
use crate::dataset::{LoadId, LoadedDataset};
use crate::source::site_access::{BACKGROUND_CONTEXT, SiteAccess};
use crate::worker::Worker;

/// A job ends after the dataset with which it has searched this many keys, so that other work gets its thread.
const KEYS_PER_JOB: usize = 20_000;
const RANGE_LOCK_COUNT: usize = 1024;

/// Lets the calls for one range run one after another, so that each finds the common sums of the earlier ones.
pub(crate) struct RangeLocks([Mutex<()>; RANGE_LOCK_COUNT]);

impl Default for RangeLocks {
    fn default() -> Self {
        Self([const { Mutex::const_new(()) }; _])
    }
}

fn compute_hash(value: impl std::hash::Hash) -> u64 {
    foldhash::fast::FixedState::default().hash_one(value)
}

enum DatasetState {
    /// It has no row, track or coverage at any key.
    Silent,
    Resident,
    NeedsTask,
}

/// One call, whose steps run on decoding threads.
struct Summation {
    worker: Arc<Worker>,
    request: SumCounts,
    range_index: u64,
    /// The datasets that are searched. Each list of this range has the same, unless one is not resident.
    datasets: Vec<Arc<LoadedDataset>>,
    data_ages_ms: Vec<Option<u64>>,
    expiry_time: Instant,
    common_sums: Option<Arc<CommonSums>>,
    /// For each key of the request, its sum if `common_sums` have it.
    known_sums: Vec<Option<VariantCounts>>,
    /// The other keys, and their sums over the first `summed_count` of `datasets`.
    open_keys: KeyList,
    open_sums: KeySums,
    summed_count: usize,
}

pub(crate) async fn sum_counts(worker: Arc<Worker>, request: SumCounts) -> Option<CountSums> {
    let range_index = find_range_index(request.keys.get_first_position()?);
    let lock = &worker.range_locks.0[compute_hash((&request.contig, range_index)) as usize % RANGE_LOCK_COUNT];
    // A short list must not wait for the turn of a long one.
    let _guard = if request.class == WorkClass::Scan { Some(lock.lock().await) } else { None };
    worker.datasets.check_references(request.versions.iter().copied(), 1);
    let context = ReadContext { class: request.class, user: request.user };
    let mut summation = Summation {
        worker: worker.clone(),
        request,
        range_index,
        datasets: Vec::new(),
        data_ages_ms: Vec::new(),
        expiry_time: Instant::now() + MAX_SUM_LIFETIME,
        common_sums: None,
        known_sums: Vec::new(),
        open_keys: KeyList::default(),
        open_sums: Vec::new(),
        summed_count: 0,
    };
    loop {
        let job = move || Ok(summation.run_step().map(|response| (summation, response)));
        match worker.pool.run_job(context, None, job).await.ok()?? {
            (_, Some(response)) => return Some(response),
            (unfinished, None) => summation = unfinished,
        }
    }
}

/// The methods return `None` if the keys are malformed, or if a dataset has lost its resident pages meanwhile.
impl Summation {
    /// Returns the response once every dataset is summed.
    fn run_step(&mut self) -> Option<Option<CountSums>> {
        if self.data_ages_ms.is_empty() {
            self.select_datasets()?;
            self.find_common_sums()?;
        }
        let (counter, mut key_count) = (KeyCounter::new(&self.open_keys)?, 0);
        if let Some(interval) = counter.get_interval() {
            for dataset in &self.datasets[self.summed_count..] {
                if key_count >= KEYS_PER_JOB {
                    break;
                }
                // A purge waits for the guard, so no dataset is used after its site's pause has been applied.
                let _guard = self.worker.datasets.read_datasets();
                let contig_number =
                    dataset.find_contig_number(&self.request.contig).filter(|_| !dataset.is_unloaded())?;
                let evaluator = create_evaluator(dataset, contig_number, interval, &self.request.options)?;
                let (footprint, pages) =
                    (dataset.contigs[contig_number as usize].footprint.get()?, dataset.resident.read_pages());
                let find_page = |position| pages.find_page(contig_number, position);
                key_count +=
                    counter.add_dataset(&evaluator, &footprint.intervals, find_page, &mut self.open_sums).ok()?;
                self.summed_count += 1;
            }
            self.worker.metrics.summed_lookups.inc_by(key_count as u64);
            if self.summed_count < self.datasets.len() {
                return Some(None);
            }
            self.keep_common_sums(&counter);
        }
        let mut open_sums = self.open_sums.iter().copied();
        let sums = self.known_sums.iter().map(|sum| sum.or_else(|| open_sums.next().flatten())).collect();
        Some(Some(CountSums { sums, data_ages_ms: std::mem::take(&mut self.data_ages_ms) }))
    }

    fn select_datasets(&mut self) -> Option<()> {
        let (counter, now) = (KeyCounter::new(&self.request.keys)?, Instant::now());
        let (datasets, mut site) = (self.worker.datasets.read_datasets(), None::<SiteAccess>);
        for &version in &self.request.versions {
            let data_age_ms = datasets.get_dataset(version).and_then(|dataset| {
                if site.as_ref().is_none_or(|site| site.site.id != dataset.definition.site) {
                    site = SiteAccess::new(self.worker.clone(), &dataset.definition.site, BACKGROUND_CONTEXT).ok();
                }
                let site = site.as_ref()?;
                let data_age_ms = find_data_age_ms(site, dataset, now)?;
                match classify_dataset(dataset, &self.request, &counter, get_range_interval(self.range_index))? {
                    DatasetState::Silent => {}
                    DatasetState::Resident => {
                        let lifetime = Duration::from_millis(site.site.cache_ttl_ms.saturating_sub(data_age_ms));
                        self.expiry_time = self.expiry_time.min(now + lifetime.min(MAX_SUM_LIFETIME));
                        self.datasets.push(dataset.clone());
                    }
                    DatasetState::NeedsTask => return None,
                }
                Some(data_age_ms)
            });
            self.data_ages_ms.push(data_age_ms);
        }
        Some(())
    }

    fn list_load_ids(&self) -> Vec<LoadId> {
        self.datasets.iter().map(|dataset| dataset.load_id).collect()
    }

    /// Returns the dataset under which the common sums are cached, and their key.
    fn create_cache_key(&self) -> Option<(&LoadedDataset, CacheKey)> {
        let dataset = self.datasets.first().filter(|_| self.worker.tuning.caches_common_sums)?;
        let key = CacheKey::CommonSums {
            contig_number: dataset.find_contig_number(&self.request.contig)?,
            range_index: self.range_index,
            totals: self.request.options.select_totals().ok()?,
            datasets_hash: compute_hash(self.list_load_ids()),
        };
        Some((dataset, key))
    }

    fn find_common_sums(&mut self) -> Option<()> {
        if self.datasets.is_empty() {
            return Some(());
        }
        let cached =
            self.create_cache_key().and_then(|(dataset, key)| self.worker.cache.get_value::<CommonSums>(dataset, key));
        self.common_sums = cached.filter(|sums| sums.load_ids == self.list_load_ids());
        let counter = KeyCounter::new(&self.request.keys)?;
        self.known_sums = match &self.common_sums {
            Some(sums) => sums.find_sums(counter.iter_keys()),
            None => counter.iter_keys().map(|_| None).collect(),
        };
        for (key, _) in counter.iter_keys().zip(&self.known_sums).filter(|(_, sum)| sum.is_none()) {
            self.open_keys.push_key(key);
            self.open_sums.push(Some(VariantCounts::default()));
        }
        self.worker.metrics.common_sum_hits.inc_by((self.known_sums.len() - self.open_sums.len()) as u64);
        Some(())
    }

    fn keep_common_sums(&self, counter: &KeyCounter<'_>) {
        let Some((dataset, key)) = self.create_cache_key() else { return };
        let sums = counter.iter_keys().zip(&self.open_sums).filter_map(|(key, sum)| Some((key, (*sum)?)));
        let (earlier, min_carrier_count) =
            (self.common_sums.as_deref(), self.worker.tuning.min_common_carrier_count.into());
        let Some(sums) = CommonSums::merge(earlier, sums, &self.list_load_ids(), self.expiry_time, min_carrier_count)
        else {
            return;
        };
        let _guard = self.worker.datasets.read_datasets();
        if self.datasets.iter().all(|dataset| !dataset.is_unloaded()) {
            let size = sums.memory_size();
            self.worker.cache.insert_value(dataset, key, WorkClass::Scan, sums, size);
        }
    }
}

/// Returns `None` if the dataset is not ready. The keys of `counter` start in `range`.
fn classify_dataset(
    dataset: &LoadedDataset,
    request: &SumCounts,
    counter: &KeyCounter<'_>,
    range: Interval,
) -> Option<DatasetState> {
    let (contig_number, interval) = (dataset.find_contig_number(&request.contig)?, counter.get_interval()?);
    let footprint = &dataset.contigs[contig_number as usize].footprint.get()?.intervals;
    if !overlaps_any(footprint, range.enclose(interval)) {
        return Some(DatasetState::Silent);
    }
    let (evaluator, pages) =
        (create_evaluator(dataset, contig_number, interval, &request.options), dataset.resident.read_pages());
    Some(
        if evaluator
            .is_some_and(|evaluator| counter.has_pages(&evaluator, |position| pages.find_page(contig_number, position)))
        {
            DatasetState::Resident
        } else if counter.overlaps_footprint(footprint) {
            DatasetState::NeedsTask
        } else {
            DatasetState::Silent
        },
    )
}
