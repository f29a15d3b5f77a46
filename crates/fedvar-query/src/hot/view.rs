//! One query's use of the hot blocks.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::QueryKind;
use fedvar_evaluate::{BlockQuery, MergedRegion, RowKey, Unsupported};
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant::Variant;
use fedvar_protocol::dataset::AnswerDetail;
use futures::future::join_all;
use tokio::time::timeout;

use super::{BLOCK_SHIFT, BlockKey, HotBlock, HotBlocks};
use crate::merge::{Merger, VariantTotals};
use crate::plan::{Plan, PlannedDataset, select_hot_totals};

/// A longer region neither uses hot blocks nor makes any block hot.
const MAX_BLOCK_COUNT: u64 = 12;

const MAX_LOAD_WAIT: Duration = Duration::from_secs(1);
/// In a shorter region somebody is usually no carrier, so its count would need the workers after the wait.
const MIN_WAITING_COUNT_LENGTH: u64 = 20_000;
const MIN_BUSY_QUEUE_DELAY: Duration = Duration::from_millis(2);

/// A block, with the part of each of the plan's datasets that it may use.
struct UsableBlock {
    block: Arc<HotBlock>,
    part_indexes: Vec<Option<usize>>,
    data_ages_ms: Vec<u64>,
    /// The indexes of the plan's sites that failed in the block's last load.
    unavailable_sites: Vec<usize>,
    /// A dataset that it could hold was registered after its load.
    lacks_dataset: bool,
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

/// Returns whether the coordinator may hold the rows of `planned`.
fn can_cache_rows(plan: &Plan, planned: &PlannedDataset) -> bool {
    let site = &plan.sites[planned.site_index].site;
    !planned.tasks.is_empty()
        && planned.lift_index.is_none()
        && planned.dataset.max_detail == AnswerDetail::Records
        && site.cache_ttl_ms > 0
        && !site.paused
}

impl HotBlocks {
    /// Returns the interval of `plan`, the indexes of the blocks that can answer it, and the key of each.
    fn locate_blocks(&self, plan: &Plan) -> Option<(Interval, RangeInclusive<u64>, impl Fn(u64) -> BlockKey)> {
        let totals = select_hot_totals(&plan.echo).ok()?;
        let interval = find_interval(plan).ok().filter(|interval| self.is_enabled() && interval.start > 0)?;
        let [first_index, last_index] = [interval.start, interval.end].map(|position| (position - 1) >> BLOCK_SHIFT);
        let create_key = move |block_index| BlockKey {
            assembly: plan.echo.assembly.as_str().into(),
            contig: plan.target.contigs[plan.target.loci[0].contig_index as usize].key.clone(),
            block_index,
            totals,
        };
        (last_index - first_index < MAX_BLOCK_COUNT).then_some((interval, first_index..=last_index, create_key))
    }

    /// Returns whether each block of `plan` is loaded, or due for a load.
    pub fn is_hot(&self, plan: &Plan) -> bool {
        self.locate_blocks(plan)
            .is_some_and(|(_, mut indexes, create_key)| indexes.all(|index| self.is_hot_block(&create_key(index))))
    }

    /// Counts the query of `plan`, and starts the loads that are due.
    ///
    /// If all missing blocks are being loaded, a region waits for them, because its own tasks would repeat that work.
    /// A variant is faster without the wait, unless tasks have a `queue_delay`, which its own would add to.
    pub async fn open_view<'a>(&'a self, plan: &'a Plan, queue_delay: Duration) -> Option<HotView<'a>> {
        let (interval, block_indexes, create_key) = self.locate_blocks(plan)?;
        let (first_index, last_index) = block_indexes.into_inner();
        let open_block = |block_index| self.open_block(plan, create_key(block_index), interval);
        let mut blocks: Vec<_> = (first_index..=last_index).map(open_block).collect();
        // Rows need every dataset, and a load that adds one is much cheaper than the tasks of all.
        for (block, block_index) in blocks.iter_mut().zip(first_index..).filter(|_| plan.has_row_tasks()) {
            block.take_if(|block| block.lacks_dataset && self.find_load(&create_key(block_index)).is_some());
        }
        let (mut loads, is_waiting) = (
            Vec::new(),
            plan.has_row_tasks()
                || interval.base_count() >= MIN_WAITING_COUNT_LENGTH
                || queue_delay >= MIN_BUSY_QUEUE_DELAY,
        );
        for (_, block_index) in blocks.iter().zip(first_index..).filter(|(block, _)| block.is_none()) {
            loads.push(self.find_load(&create_key(block_index)).filter(|_| is_waiting)?.cancelled_owned());
        }
        if !loads.is_empty() {
            timeout(MAX_LOAD_WAIT.min(plan.timeout / 8), join_all(loads)).await.ok()?;
        }
        let blocks = blocks.into_iter().zip(first_index..).map(|(block, index)| block.or_else(|| open_block(index)));
        Some(HotView {
            plan,
            cache: self,
            interval,
            blocks: blocks.collect::<Option<_>>()?,
            variant_counts: Vec::new(),
        })
    }

    fn open_block(&self, plan: &Plan, key: BlockKey, interval: Interval) -> Option<UsableBlock> {
        let (now, needed_interval) = (tokio::time::Instant::now(), key.get_interval().intersect(interval)?);
        let (block, may_load) = self.record_query(key.clone(), now);
        let (mut part_indexes, needs_load) = (Vec::new(), block.as_ref().is_none_or(|block| now >= block.refresh_time));
        let mut data_ages_ms = Vec::with_capacity(plan.datasets.len());
        let (mut unavailable_sites, mut lacks_dataset) = (Vec::new(), false);
        if let Some(block) = &block {
            part_indexes.reserve(plan.datasets.len());
            let (age_ms, mut next_index) = ((now - block.load_time).as_millis() as u64, 0);
            for planned in &plan.datasets {
                let source = block.find_source(&planned.dataset, &plan.sites[planned.site_index].site, &mut next_index);
                let source = source.filter(|source| !source.is_revoked(age_ms));
                lacks_dataset |= source.is_none() && can_cache_rows(plan, planned);
                unavailable_sites.extend(source.filter(|source| source.is_unavailable).map(|_| planned.site_index));
                let part = source.and_then(|source| source.part).filter(|part| age_ms < part.lifetime_ms.into());
                data_ages_ms.push(part.map_or(0, |part| part.data_age_ms + age_ms));
                part_indexes.push(part.map(|part| part.index as usize));
            }
        }
        if may_load
            && (needs_load || lacks_dataset)
            && plan.datasets.iter().any(|planned| can_cache_rows(plan, planned))
        {
            // The block keeps the datasets that users of other groups have asked for.
            let sources = block.iter().flat_map(|block| &block.sources).map(|source| &source.dataset);
            let datasets =
                plan.datasets.iter().filter(|planned| can_cache_rows(plan, planned)).map(|planned| &*planned.dataset);
            self.request_load(key, || datasets.chain(sources).map(|dataset| dataset.id.clone()).collect());
        }
        let block = block.filter(|block| block.interval.contains(needed_interval))?;
        Some(UsableBlock { block, part_indexes, data_ages_ms, unavailable_sites, lacks_dataset })
    }
}

impl HotView<'_> {
    pub fn has_all_datasets(&self) -> bool {
        self.plan.datasets.iter().enumerate().all(|(index, planned)| planned.tasks.is_empty() || self.has_parts(index))
    }

    fn has_parts(&self, dataset_index: usize) -> bool {
        self.blocks.iter().all(|usable| usable.part_indexes[dataset_index].is_some())
    }

    /// Returns whether the site is probably still down, and the query gives it up at once.
    fn expects_failure(&self, site_index: usize) -> bool {
        self.plan.echo.timeout_s.is_none()
            && self.blocks.iter().any(|usable| usable.unavailable_sites.binary_search(&site_index).is_ok())
    }

    /// Returns whether the dataset adds rows that [`Self::emit_rows`] lacks.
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
        match &plan.target.loci[0].variant {
            Some(variant) => self.look_up(variant, merger),
            None => self.variant_counts = self.count_region(merger),
        }
        for index in 0..plan.datasets.len() {
            if !merger.is_open(index) && self.has_parts(index) {
                merger.set_data_age(
                    index,
                    self.blocks.iter().map(|usable| usable.data_ages_ms[index]).max().unwrap_or(0),
                );
            }
        }
        self.cache.answer_count.inc_by(merger.is_finished().into());
        has_rows.then_some(self)
    }

    fn get_sequence(&self) -> Option<&dyn ContigSequence> {
        let contig = &self.plan.target.contigs[self.plan.target.loci[0].contig_index as usize].key;
        self.blocks[0].block.reference.as_ref()?.get_contig(contig)
    }

    fn look_up(&self, variant: &Variant, merger: &mut Merger) {
        let [UsableBlock { block, part_indexes, .. }] = &self.blocks[..] else { return };
        let (plan, locus) = (self.plan, &self.plan.target.loci[0]);
        let query = BlockQuery {
            contig: &plan.target.contigs[locus.contig_index as usize].key,
            sequence: self.get_sequence(),
            variant,
            neighborhood: locus.surroundings.map(|surroundings| surroundings.neighborhood),
            pass_only: plan.echo.pass_only,
            is_existence_test: plan.echo.kind == QueryKind::Exists,
        };
        let parts = part_indexes.iter().enumerate().filter_map(|(index, &part_index)| Some((index, part_index?)));
        block.merged.look_up(&query, parts, |dataset_index, result| merger.accept_lookup(dataset_index, result));
    }

    /// Returns the variants of each dataset that has parts.
    fn count_region(&self, merger: &mut Merger) -> Vec<u64> {
        let blocks = self.blocks.iter().map(|usable| &*usable.block.merged);
        let region = MergedRegion::new(self.interval, blocks, self.get_sequence());
        let (mut variant_counts, mut part_indexes) = (vec![0; self.plan.datasets.len()], Vec::new());
        for dataset_index in (0..self.plan.datasets.len()).filter(|&index| self.has_parts(index)) {
            part_indexes.clear();
            part_indexes.extend(self.blocks.iter().filter_map(|usable| usable.part_indexes[dataset_index]));
            variant_counts[dataset_index] = region.count_variants(&part_indexes);
            let counts = merger.is_open(dataset_index).then(|| region.count_dataset(&part_indexes)).flatten();
            if let Some(counts) = counts
                && (counts.carrier_count.is_some() || self.plan.echo.kind != QueryKind::Count)
            {
                merger.accept_region_counts(dataset_index, counts);
            }
        }
        variant_counts
    }

    /// Emits the region's rows in order, totalled over the complete sites, and counts those of each dataset.
    pub fn emit_rows(&self, merger: &mut Merger, mut emit: impl FnMut(u32, &RowKey<'_>, VariantTotals)) {
        let (plan, contig_index) = (self.plan, self.plan.target.loci[0].contig_index);
        let is_complete: Vec<_> = (0..plan.sites.len()).map(|site_index| merger.is_complete(site_index)).collect();
        for (dataset_index, &variant_count) in self.variant_counts.iter().enumerate() {
            merger.set_variant_count(dataset_index, variant_count);
        }
        let ploidy = plan.get_ploidy(contig_index);
        for UsableBlock { block, part_indexes, .. } in &self.blocks {
            let mut is_counted = vec![false; block.part_count];
            for (planned, part_index) in plan.datasets.iter().zip(part_indexes) {
                part_index.iter().for_each(|&index| is_counted[index] = is_complete[planned.site_index]);
            }
            block.merged.visit_rows(self.interval, &is_counted, |key, totals| {
                let has_unknown_ploidy = ploidy.is_unknown(key.span.start);
                emit(contig_index, key, VariantTotals::new(&totals.counts, totals.site_count, has_unknown_ploidy));
            });
        }
    }
}
