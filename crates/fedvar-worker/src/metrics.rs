//! The worker's Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::{Metric, Registry};

const CLASS_NAMES: [&str; 3] = ["interactive", "batch", "scan"];

type Label = [(&'static str, &'static str); 1];

/// Each array of three is indexed by work class.
pub(crate) struct WorkerMetrics {
    pub tasks: [Counter; 3],
    pub pending_tasks: [Gauge; 3],
    pub failed_tasks: [Counter; 3],
    pub requested_bytes: [Counter; 3],
    pub decode_microseconds: [Counter; 3],
    pub window_hits: Counter,
    pub window_loads: Counter,
    pub window_bypasses: Counter,
    pub shard_hits: Counter,
    pub shard_jobs: Counter,
    pub shard_joins: Counter,
    pub silent_datasets: Counter,
    pub answered_datasets: Counter,
    pub summed_lookups: Counter,
    pub common_sum_hits: Counter,
    pub row_hits: Counter,
    pub short_reads: Counter,
    pub index_loads: Counter,
    pub sheet_loads: Counter,
    pub cache_bytes: Gauge,
    pub key_hits: Counter,
    pub key_bytes: Gauge,
    pub resident_page_hits: Counter,
    pub resident_count_bytes: Gauge,
    pub region_count_hits: Counter,
    pub region_sum_hits: Counter,
    pub masked_pages: Counter,
}

/// Registers one series for each of the `values` of `label`.
fn register_series<M, const N: usize>(
    registry: &mut Registry,
    (name, help): (&str, &str),
    label: &'static str,
    values: [&'static str; N],
) -> [M; N]
where
    M: Clone + Default,
    Family<Label, M>: Metric,
{
    let family = Family::<Label, M>::default();
    registry.register(name, help, family.clone());
    values.map(|value| family.get_or_create(&[(label, value)]).clone())
}

impl WorkerMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("fedvar_worker");
        let description = ("windows", "Windows answered from the cache, loaded into it, or read past it");
        let [window_hits, window_loads, window_bypasses] =
            register_series(registry, description, "source", ["cache", "load", "bypass"]);
        let description = ("shards", "Shards answered from cached totals, by a new job, or by a shared job");
        let [shard_hits, shard_jobs, shard_joins] =
            register_series(registry, description, "source", ["cache", "job", "shared_job"]);
        let description =
            ("probed_datasets", "Datasets that needed no task, by whether they had anything at the target");
        let [silent_datasets, answered_datasets] =
            register_series(registry, description, "outcome", ["silent", "answered"]);
        let (row_hits, index_loads, cache_bytes) = (Counter::default(), Counter::default(), Gauge::default());
        let (summed_lookups, common_sum_hits) = (Counter::default(), Counter::default());
        registry.register("common_sum_hits", "Variants of annotations whose sum was cached", common_sum_hits.clone());
        registry.register(
            "summed_lookups",
            "Variants of annotations times the datasets whose resident counts were summed",
            summed_lookups.clone(),
        );
        let short_reads = Counter::default();
        registry.register(
            "short_reads",
            "Reads repeated because their estimated end was too early",
            short_reads.clone(),
        );
        registry.register("row_hits", "Parts of tasks answered from the cached rows of a shard", row_hits.clone());
        registry.register("index_loads", "Indexes and summary heads fetched for queries", index_loads.clone());
        let sheet_loads = Counter::default();
        registry.register("sheet_loads", "Sample sheets parsed for queries", sheet_loads.clone());
        registry.register("cache_bytes", "Memory that the cache holds", cache_bytes.clone());
        let (key_hits, key_bytes) = (Counter::default(), Gauge::default());
        registry.register("key_hits", "Lookups answered from resident keys", key_hits.clone());
        registry.register("key_bytes", "The part of the cache that resident keys hold", key_bytes.clone());
        let region_sum_hits = Counter::default();
        registry.register(
            "region_sum_hits",
            "Datasets whose probe was answered from an earlier count",
            region_sum_hits.clone(),
        );
        let region_count_hits = Counter::default();
        registry.register("region_count_hits", "Counts answered from RegionCounts pages", region_count_hits.clone());
        let (resident_page_hits, resident_count_bytes) = (Counter::default(), Gauge::default());
        registry.register(
            "resident_page_hits",
            "Pages and listed variants taken from resident counts",
            resident_page_hits.clone(),
        );
        registry.register(
            "resident_count_bytes",
            "The part of the cache that resident counts hold",
            resident_count_bytes.clone(),
        );
        let masked_pages = Counter::default();
        registry.register(
            "masked_pages",
            "Pages whose withdrawn people were separated from the others",
            masked_pages.clone(),
        );
        let pending_tasks = register_series(registry, ("pending_tasks", "Tasks in progress"), "class", CLASS_NAMES);
        let [tasks, failed_tasks, requested_bytes, decode_microseconds] = [
            ("tasks", "Tasks received"),
            ("failed_tasks", "Tasks that ended with an error"),
            ("requested_bytes", "Bytes requested from sites, without hedges and retries"),
            ("decode_microseconds", "Wall time of decoding jobs"),
        ]
        .map(|description| register_series(registry, description, "class", CLASS_NAMES));
        Self {
            tasks,
            pending_tasks,
            failed_tasks,
            requested_bytes,
            decode_microseconds,
            window_hits,
            window_loads,
            window_bypasses,
            shard_hits,
            shard_jobs,
            shard_joins,
            silent_datasets,
            answered_datasets,
            summed_lookups,
            common_sum_hits,
            row_hits,
            short_reads,
            index_loads,
            sheet_loads,
            cache_bytes,
            key_hits,
            key_bytes,
            resident_page_hits,
            resident_count_bytes,
            region_count_hits,
            region_sum_hits,
            masked_pages,
        }
    }
}
