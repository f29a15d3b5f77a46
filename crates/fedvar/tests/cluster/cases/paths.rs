//! The ways in which the service can answer a case, and the check that a path has really answered.

use std::collections::BTreeMap;

use fedvar_client::{Method, Request};
use serde_json::Value;

use crate::harness::TestCluster;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataSource {
    Files,
    /// Every file that htslib can convert is BCF, whatever its name.
    BcfFiles,
    FileSummaries,
    DatasetSummary,
    /// `summarize` reads the sample sheet, and leaves out the withdrawn people.
    DatasetSummaryWithSheet,
}

/// What follows each registration.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WarmUp {
    None,
    WaitForKeys,
    /// The same at sites with `resident: counts`.
    WaitForCounts,
    ScanContigs,
}

/// How a query step is sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QueryMode {
    Plain,
    /// Also with `site_detail: hits`, which lets a probe sum datasets.
    WithSums,
    /// With `wait_for_sites`.
    Waiting,
    /// A second time while every site refuses connections, after `cache_ttl_s` and within `stale_if_error_s`.
    WithOutage,
    /// Also as a watch, whose events must show what its `count` shows.
    Watch,
}

/// The start of the lines of a Prometheus counter or gauge. Several that `|` separates stand for their sum.
pub type Metric = &'static str;

pub const FILE_READS: Metric = "fedvar_worker_windows_total{source=\"bypass\"";
pub const WINDOW_HITS: Metric = "fedvar_worker_windows_total{source=\"cache\"";
pub const SHARD_JOBS: Metric = "fedvar_worker_shards_total{source=\"job\"";
pub const SHARD_TOTAL_HITS: Metric = "fedvar_worker_shards_total{source=\"cache\"";
pub const SHARD_ROW_HITS: Metric = "fedvar_worker_row_hits_total";
pub const KEY_HITS: Metric = "fedvar_worker_key_hits_total";
pub const RESIDENT_PAGE_HITS: Metric = "fedvar_worker_resident_page_hits_total";
pub const REGION_COUNT_HITS: Metric = "fedvar_worker_region_count_hits_total";
pub const PROBED_DATASETS: Metric = "fedvar_worker_probed_datasets_total";
pub const ANSWERED_DATASETS: Metric = "fedvar_worker_probed_datasets_total{outcome=\"answered\"";
pub const HOT_BLOCK_ANSWERS: Metric = "fedvar_hot_block_answers_total";
pub const SUMMED_LOOKUPS: Metric = "fedvar_worker_summed_lookups_total";
pub const COMMON_SUM_HITS: Metric = "fedvar_worker_common_sum_hits_total";
pub const SPILL_FILES: Metric = "fedvar_query_spill_files_total";
pub const RESTORED_PARTS: Metric = "fedvar_query_restored_parts_total";
pub const STALE_ANSWERS: Metric = "fedvar_query_stale_sites_total";
// With default settings, the speed of the machine decides which steps find a hot block.
pub const WINDOWS_OR_HOT_BLOCKS: Metric = "fedvar_worker_windows_total{source=\"cache\"|fedvar_hot_block_answers_total";
pub const PROBES_OR_HOT_BLOCKS: Metric = "fedvar_worker_probed_datasets_total|fedvar_hot_block_answers_total";

/// Each source of answers other than a summary's pages.
const SOURCE_COUNTERS: [Metric; 14] = [
    FILE_READS,
    WINDOW_HITS,
    SHARD_JOBS,
    SHARD_TOTAL_HITS,
    SHARD_ROW_HITS,
    KEY_HITS,
    RESIDENT_PAGE_HITS,
    PROBED_DATASETS,
    HOT_BLOCK_ANSWERS,
    SUMMED_LOOKUPS,
    COMMON_SUM_HITS,
    SPILL_FILES,
    RESTORED_PARTS,
    STALE_ANSWERS,
];

pub const WITHOUT_FAST_PATHS: &[&str] = &[
    "worker.caches_windows=false",
    "worker.caches_shard_totals=false",
    "worker.caches_shard_rows=false",
    "worker.keeps_resident_keys=false",
    "worker.reads_region_counts=false",
    "query.probes_datasets=false",
    "query.hot_block_query_count=1000000",
];

pub struct AnswerPath {
    pub source: DataSource,
    pub base_tuning: &'static [&'static str],
    /// It overrides `base_tuning`.
    pub tuning: &'static [&'static str],
    pub warm_up: WarmUp,
    pub mode: QueryMode,
    pub shares: &'static [MinShare],
    /// The sources that may answer what the path declines. All others, apart from those of `shares`, must be unused.
    pub fallbacks: &'static [Metric],
}

/// A counter, a kind of step as [`classify_step`] names it, and the least percentage of such steps that increase the
/// counter. A fast path declines some questions by design, such as those with a filter.
pub struct MinShare(pub Metric, pub &'static str, pub usize);

/// What is asked for one query step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Question {
    Queries,
    Annotation,
    StaleQueries,
}

/// Returns the expected verdict and the kind of target of a query step, such as "absent variant" or "present annotation".
fn classify_step(step: &Value, question: Question) -> Option<String> {
    let target = ["variant", "region"].into_iter().find(|field| step["query"].get(field).is_some())?;
    let verdict = step["expected"]["verdict"].as_str()?;
    match question {
        Question::Queries => Some(format!("{verdict} {target}")),
        Question::Annotation => (target == "variant").then(|| format!("{verdict} annotation")),
        Question::StaleQueries => Some(format!("stale {verdict} {target}")),
    }
}

/// The metrics of the coordinator and of all workers at one time.
pub struct MetricValues(String);

impl MetricValues {
    pub async fn fetch(cluster: &TestCluster) -> Self {
        let requests = [&["metrics"][..], &["metrics", "workers"]].map(|path| Request::new(Method::GET, path));
        let texts = futures::future::try_join_all(requests.iter().map(|request| cluster.client.fetch_bytes(request)));
        Self(String::from_utf8(texts.await.unwrap().concat()).unwrap())
    }

    pub fn sum_metric(&self, metric: Metric) -> u64 {
        let series = metric.split('|').map(|metric| metric.split_once('{').unwrap_or((metric, "")));
        let lines = series.flat_map(|(name, label)| {
            self.0.lines().filter(move |line| line.starts_with(name) && line.contains(label))
        });
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    }
}

/// Counts which sources have answered the steps of a path.
pub struct PathUsage {
    path: &'static AnswerPath,
    /// By index into [`AnswerPath::shares`], whether each step of its kind has increased its counter.
    outcomes: BTreeMap<usize, Vec<bool>>,
}

impl PathUsage {
    pub fn new(path: &'static AnswerPath) -> Self {
        Self { path, outcomes: BTreeMap::new() }
    }

    /// Returns the index and the counter of each share that applies to `step`.
    pub fn select_shares(&self, step: &Value, question: Question) -> Vec<(usize, Metric)> {
        let (step_kind, shares) = (classify_step(step, question), self.path.shares.iter().enumerate());
        let shares = shares.filter(|(_, MinShare(_, kind, _))| step_kind.as_deref() == Some(kind));
        shares.map(|(index, &MinShare(counter, ..))| (index, counter)).collect()
    }

    pub fn record_outcome(&mut self, share_index: usize, is_answered: bool) {
        self.outcomes.entry(share_index).or_default().push(is_answered);
    }

    /// Describes each share that the steps of all cases have missed.
    pub fn list_missed_shares(&self) -> Vec<String> {
        let describe_share = |(index, &MinShare(counter, kind, min_percent)): (usize, &MinShare)| {
            let outcomes = &self.outcomes[&index];
            let (step_count, hit_count) = (outcomes.len(), outcomes.iter().filter(|&&is_answered| is_answered).count());
            (100 * hit_count < min_percent * step_count).then(|| {
                format!("{counter} grew in {hit_count} of {step_count} steps with a {kind}, expected {min_percent}%")
            })
        };
        self.path.shares.iter().enumerate().filter_map(describe_share).collect()
    }

    /// Describes each source that has answered although it is no part of the path.
    pub fn list_unexpected_sources(&self, values: &MetricValues) -> Vec<String> {
        let is_permitted = |counter: &Metric| {
            self.path.fallbacks.contains(counter) || self.path.shares.iter().any(|share| share.0 == *counter)
        };
        let counters =
            SOURCE_COUNTERS.into_iter().filter(|counter| !is_permitted(counter) && values.sum_metric(counter) > 0);
        counters.map(|counter| format!("{counter} is {}, expected 0", values.sum_metric(counter))).collect()
    }
}
