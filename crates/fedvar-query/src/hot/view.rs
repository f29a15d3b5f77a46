//! One query's use of the hot blocks.

use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::QueryKind;
use fedvar_evaluate::{MergedRegion, Unsupported};
use fedvar_genome::interval::Interval;
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use super::cache::REGION_SCORE;
use super::scope::{ScopeSources, list_cacheable_datasets};
use super::{BLOCK_SHIFT, BlockKey, HotBlock, HotBlocks, SourcePart};
use crate::answer::RowEncoder;
use crate::dispatch::ReaderDirectory;
use crate::merge::Merger;
use crate::plan::{Plan, PlannedDataset, select_hot_totals};

/// A longer region neither uses hot blocks nor makes any block hot.
const MAX_BLOCK_COUNT: u64 = 12;

const SHORT_LOAD_WAIT: Duration = Duration::from_secs(1);
/// For a query whose own tasks would repeat those of the load or queue behind them, and so take as long.
const LONG_LOAD_WAIT: Duration = Duration::from_secs(4);
/// The probe of a variant has the score 1 for this many datasets.
const PROBED_DATASETS_PER_SCORE: usize = 256;
/// In a shorter region somebody is usually no carrier, so its count would need the workers after the wait.
const MIN_WAITING_COUNT_LENGTH: u64 = 20_000;
const MIN_BUSY_QUEUE_DELAY: Duration = Duration::from_millis(2);

/// A block at the time of one query.
struct UsableBlock {
    block: Arc<HotBlock>,
    sources: Arc<ScopeSources>,
    age_ms: u64,
    /// The part of each of the plan's datasets that the query may use.
    parts: Vec<Option<SourcePart>>,
    /// The indexes of the plan's sites that failed in the block's last load.
    unavailable_sites: Vec<usize>,
}

impl UsableBlock {
    fn select_parts(&mut self, plan: &Plan) {
        let select_part = |planned: &PlannedDataset| {
            let index = self.sources.source_indexes[planned.dataset.get_scope_index()]?;
            let source = Some(&self.block.sources[index as usize]).filter(|source| !source.is_revoked(self.age_ms))?;
            self.unavailable_sites.extend(source.is_unavailable.then_some(planned.site_index));
            source.part.filter(|part| self.age_ms < part.lifetime_ms.into())
        };
        self.parts = plan.datasets.iter().map(select_part).collect();
    }

    fn get_part_index(&self, dataset_index: usize) -> Option<usize> {
        Some(self.parts[dataset_index]?.index? as usize)
    }
}

/// The blocks that hold all of a plan's one locus.
pub(crate) struct HotView<'a> {
    plan: &'a Plan,
    cache: &'a HotBlocks,
    interval: Interval,
    blocks: Vec<UsableBlock>,
    /// For rows, the variants of each dataset.
    variant_counts: Vec<u64>,
}

/// Returns the interval of the plan's only locus.
fn find_interval(plan: &Plan) -> Result<Interval, Unsupported> {
    let [locus] = &plan.target.loci[..] else { return Err(Unsupported) };
    if plan.matcher.is_some() || locus.other_reading.is_some() {
        return Err(Unsupported);
    }
    match &locus.variant {
        Some(variant) => Ok(locus.interval.enclose(variant.span())),
        None if locus.interval.base_count() > 1 => Ok(locus.interval),
        // The verdict for a single position depends on the calls of each variant there.
        None => Err(Unsupported),
    }
}

/// A variant has the score of a region if half of its datasets need a task, and up to half of it for its probe.
fn compute_score(plan: &Plan) -> u32 {
    if plan.target.loci[0].variant.is_none() {
        return REGION_SCORE;
    }
    let task_count = plan.tasks.len() - plan.probed_results.len();
    let task_score = 2 * REGION_SCORE as usize * task_count / (task_count + plan.count_probed_datasets()).max(1);
    let probe_score = (plan.scope.datasets.len() / PROBED_DATASETS_PER_SCORE).clamp(1, REGION_SCORE as usize / 2);
    (task_score.max(probe_score) as u32).min(REGION_SCORE)
}

/// Returns how long `plan` may wait for the running loads of `interval`, in place of its own tasks.
fn select_load_wait(plan: &Plan, interval: Interval, directory: &ReaderDirectory) -> Option<Duration> {
    let locus = &plan.target.loci[0];
    // Somebody of a panel or an exome is nearly always no carrier, so their counts would need tasks after the wait.
    let has_targets = || plan.scope.compile_contig(&plan.target.contigs[locus.contig_index as usize].key).has_targets;
    if !plan.has_row_tasks() && locus.variant.is_none() && plan.echo.kind == QueryKind::Count && has_targets() {
        None
    } else if plan.has_row_tasks() || directory.has_long_backlog() {
        Some(LONG_LOAD_WAIT.min(plan.timeout / 4))
    } else {
        let is_busy = directory.get_queue_delay() >= MIN_BUSY_QUEUE_DELAY;
        (is_busy || interval.base_count() >= MIN_WAITING_COUNT_LENGTH).then(|| SHORT_LOAD_WAIT.min(plan.timeout / 8))
    }
}

impl HotBlocks {
    /// Returns the interval of `plan`, and the keys of the blocks that can answer it.
    pub(super) fn locate_blocks(&self, plan: &Plan) -> Option<(Interval, impl Iterator<Item = BlockKey>)> {
        let totals = select_hot_totals(&plan.echo).ok()?;
        let interval = find_interval(plan).ok().filter(|interval| self.is_enabled() && interval.start > 0)?;
        let [first_index, last_index] = [interval.start, interval.end].map(|position| (position - 1) >> BLOCK_SHIFT);
        let create_key = move |block_index| BlockKey {
            assembly: plan.scope.assembly.id.clone(),
            contig: plan.target.contigs[plan.target.loci[0].contig_index as usize].key.clone(),
            block_index,
            totals,
        };
        (last_index - first_index < MAX_BLOCK_COUNT).then(|| (interval, (first_index..=last_index).map(create_key)))
    }

    /// Counts the query of `plan`, and starts the loads that are due. It can wait if all missing blocks are being loaded.
    pub async fn open_view<'a>(&'a self, plan: &'a Plan, directory: &ReaderDirectory) -> Option<HotView<'a>> {
        let (interval, keys) = self.locate_blocks(plan)?;
        let (keys, score) = (Vec::from_iter(keys), compute_score(plan));
        let mut blocks = Vec::from_iter(keys.iter().map(|key| self.open_block(plan, key, interval, score)));
        if !plan.has_open_tasks() {
            self.answer_count.inc_by((plan.probe_duration.is_zero() && blocks[0].is_some()).into());
            return None;
        }
        // Rows need every dataset, and a load that adds one is much cheaper than the tasks of all.
        for (block, key) in blocks.iter_mut().zip(&keys).filter(|_| plan.has_row_tasks()) {
            block.take_if(|block| block.sources.lacks_dataset(block.age_ms) && self.find_load(key).is_some());
        }
        let max_wait =
            blocks.iter().any(Option::is_none).then(|| select_load_wait(plan, interval, directory)).flatten();
        // Without a summary, the rest of a cold block can be far more bytes than the query needs.
        let has_only_summaries = || plan.scope.datasets.iter().all(|dataset| dataset.summary_path.is_some());
        if max_wait.is_some() && keys.len() > 1 && has_only_summaries() {
            self.list_cold_neighbors(&keys, Instant::now()).into_iter().for_each(|key| self.start_load(plan, key));
        }
        let mut loads = Vec::new();
        for (_, key) in blocks.iter().zip(&keys).filter(|(block, _)| block.is_none()) {
            loads.push(self.find_load(key)?.cancelled_owned());
        }
        if !loads.is_empty() {
            timeout(max_wait?, join_all(loads)).await.ok()?;
        }
        let complete_block = |(block, key): (Option<UsableBlock>, _)| {
            let mut block = block.or_else(|| self.open_block(plan, key, interval, 0))?;
            block.select_parts(plan);
            Some(block)
        };
        let blocks = blocks.into_iter().zip(&keys).map(complete_block).collect::<Option<_>>()?;
        Some(HotView { plan, cache: self, interval, blocks, variant_counts: Vec::new() })
    }

    /// Adds `score` to that of the block, and starts its load if that is due. The result has no `parts` yet.
    fn open_block(&self, plan: &Plan, key: &BlockKey, interval: Interval, score: u32) -> Option<UsableBlock> {
        let (now, needed_interval) = (Instant::now(), key.get_interval().intersect(interval)?);
        let (block, may_load) = self.record_query(key.clone(), score, now);
        let usable = block.map(|block| UsableBlock {
            sources: block.match_scope(key, &plan.scope),
            age_ms: block.get_age_ms(now),
            block,
            parts: Vec::new(),
            unavailable_sites: Vec::new(),
        });
        let needs_load =
            |usable: &UsableBlock| now >= usable.block.refresh_time || usable.sources.lacks_dataset(usable.age_ms);
        if may_load && usable.as_ref().is_none_or(needs_load) {
            self.start_load(plan, key);
        }
        usable.filter(|usable| usable.block.interval.contains(needed_interval))
    }

    fn start_load(&self, plan: &Plan, key: &BlockKey) {
        if list_cacheable_datasets(&plan.scope, key).next().is_some() {
            self.request_load(key.clone(), |block| {
                let sources = block.map(|block| block.match_scope(key, &plan.scope));
                let is_added =
                    |&index: &usize| sources.as_ref().is_none_or(|sources| sources.source_indexes[index].is_none());
                let indexes = list_cacheable_datasets(&plan.scope, key).filter(is_added);
                indexes.map(|index| plan.scope.datasets[index].id.clone()).collect()
            });
        }
    }
}

impl HotView<'_> {
    pub fn has_all_datasets(&self) -> bool {
        self.plan.datasets.iter().enumerate().all(|(index, planned)| planned.tasks.is_empty() || self.has_parts(index))
    }

    fn has_parts(&self, dataset_index: usize) -> bool {
        self.blocks.iter().all(|usable| usable.parts[dataset_index].is_some())
    }

    /// Returns whether the site is probably still down, and the query gives it up at once.
    fn expects_failure(&self, site_index: usize) -> bool {
        self.plan.echo.timeout_s.is_none()
            && self.blocks.iter().any(|usable| usable.unavailable_sites.binary_search(&site_index).is_ok())
    }

    /// Returns whether the dataset adds rows that [`Self::push_rows`] lacks.
    pub fn lacks_rows(&self, dataset_index: usize) -> bool {
        self.plan.datasets[dataset_index].adds_counts && !self.has_parts(dataset_index)
    }

    /// Completes in `merger` each dataset whose answer the blocks decide. Returns the view if the query's rows
    /// must be taken from it, unless a dataset that it [`Self::lacks_rows`] of answers.
    pub fn answer_datasets(mut self, merger: &mut Merger) -> Option<Self> {
        let (plan, has_rows) = (self.plan, self.plan.has_row_tasks());
        let lacks_rows = |(index, planned): (usize, &PlannedDataset)| {
            let adds_rows = merger.is_open(index) && planned.adds_counts && !plan.sites[planned.site_index].site.paused;
            adds_rows && !self.has_parts(index) && !self.expects_failure(planned.site_index)
        };
        if has_rows && plan.datasets.iter().enumerate().any(lacks_rows) {
            return None;
        }
        match plan.target.loci[0].variant {
            Some(_) => self.look_up_variant(merger),
            None => self.variant_counts = self.count_region(merger),
        }
        self.cache.answer_count.inc_by(merger.is_finished().into());
        has_rows.then_some(self)
    }

    fn set_data_age(&self, dataset_index: usize, merger: &mut Merger) {
        let ages_ms =
            self.blocks.iter().filter_map(|usable| Some(usable.parts[dataset_index]?.data_age_ms + usable.age_ms));
        merger.set_data_age(dataset_index, ages_ms.max().unwrap_or(0));
    }

    fn look_up_variant(&self, merger: &mut Merger) {
        let [usable] = &self.blocks[..] else { return };
        let Some(query) = usable.block.build_query(self.plan) else { return };
        usable.block.merged.prepare_lookup(&query, |lookup| {
            for dataset_index in 0..self.plan.datasets.len() {
                let part_index = usable.get_part_index(dataset_index).filter(|_| merger.is_open(dataset_index));
                if let Some(result) = part_index.and_then(|index| lookup.look_up_part(index)) {
                    merger.accept_lookup(dataset_index, result);
                    self.set_data_age(dataset_index, merger);
                }
            }
        });
    }

    /// Returns the variants of each dataset that has parts.
    fn count_region(&self, merger: &mut Merger) -> Vec<u64> {
        let blocks = self.blocks.iter().map(|usable| &*usable.block.merged);
        let region = MergedRegion::new(
            self.interval,
            blocks,
            self.blocks[0].block.get_sequence(self.plan),
            self.plan.echo.pass_only,
        );
        let (mut variant_counts, mut part_indexes) = (vec![0; self.plan.datasets.len()], Vec::new());
        for dataset_index in (0..self.plan.datasets.len()).filter(|&index| self.has_parts(index)) {
            part_indexes.clear();
            part_indexes.extend(self.blocks.iter().map(|usable| usable.get_part_index(dataset_index)));
            variant_counts[dataset_index] = region.count_variants(&part_indexes);
            let counts = merger.is_open(dataset_index).then(|| region.count_dataset(&part_indexes)).flatten();
            if let Some(counts) = counts
                && (counts.carrier_count.is_some() || self.plan.echo.kind != QueryKind::Count)
            {
                merger.accept_region_counts(dataset_index, counts);
                self.set_data_age(dataset_index, merger);
            }
        }
        variant_counts
    }

    /// Pushes the region's rows, totalled over the complete sites, and counts those of each dataset.
    pub fn push_rows(&self, merger: &mut Merger, encoder: &mut RowEncoder) {
        for (dataset_index, &variant_count) in self.variant_counts.iter().enumerate() {
            merger.set_variant_count(dataset_index, variant_count);
        }
        let is_complete = Vec::from_iter((0..self.plan.sites.len()).map(|site_index| merger.is_complete(site_index)));
        for UsableBlock { block, sources, .. } in &self.blocks {
            // A part of the scope that the plan lacks is silent in the region.
            let is_counted =
                sources.site_indexes.iter().map(|index| index.is_some_and(|index| is_complete[index as usize]));
            block.row_segments.push_rows(
                &block.merged,
                &Vec::from_iter(is_counted),
                (self.plan, self.interval),
                encoder,
            );
        }
    }
}
