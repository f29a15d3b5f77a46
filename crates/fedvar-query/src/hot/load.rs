//! Loads a block with the ordinary tasks of a `records` query.

use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{QueryKind, QueryRequest};
use fedvar_evaluate::{MergedBlock, PartContent, PartRows, RegionAnswer, TaskAnswer, TotalsKey};
use fedvar_genome::interval::Interval;
use fedvar_protocol::catalog::{Catalog, Principal, Role, Site};
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::probe::{ProbeTarget, SiteProbe};
use fedvar_protocol::task::{TaskOutput, UserKey, WorkClass};
use fedvar_reference::Reference;
use itertools::Itertools;
use tokio::time::Instant;

use super::rows::RowSegments;
use super::validity::CatalogEntries;
use super::{BlockKey, HotBlock, LoadRequest, Source, SourcePart};
use crate::dispatch::{CallContext, Dispatcher, Event, ReaderDirectory, mix_hash, probe_sites, send_probes};
use crate::plan::{Plan, PlannedDataset};
use crate::request::StoredRequest;

const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// A part is used for at most this long after its load, so that a file change that a worker has found takes effect.
const MAX_PART_AGE: Duration = Duration::from_secs(60);
/// A site that is down passes its `cache_ttl_s` before its data is stale. If it allows stale data, a block keeps its
/// expired part for this long, unused, so that a confirmation can revive it.
const EXPIRY_GRACE_MS: u64 = 5_000;
/// A block that lacks a dataset is loaded again after this time.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A merge of more rows, which takes some milliseconds, runs on its own thread.
const MAX_INLINE_ROW_COUNT: usize = 20_000;

/// One load of a block. It fetches only the datasets of which the previous block has no fresh part,
/// and none that a worker can confirm.
pub(crate) struct BlockLoad<'a> {
    key: &'a BlockKey,
    previous_block: Option<&'a HotBlock>,
    start_time: Instant,
    /// Their times are relative to `start_time`, and their indexes are those in `previous_block`.
    kept_sources: Vec<Source>,
    fetched_datasets: Vec<&'a Dataset>,
}

/// What one dataset's tasks gave.
#[derive(Default)]
struct FetchedRows {
    /// With the age of the site's confirmation.
    answer: Option<(Box<RegionAnswer>, Duration)>,
    is_unavailable: bool,
}

impl HotBlock {
    /// Returns `source` with times that are relative to `now`, if its part need not be fetched again.
    fn keep_fresh_source(&self, source: &Source, now: Instant) -> Option<Source> {
        let (part, age_ms) = (source.part?, u32::try_from((now - self.load_time).as_millis() + 1).ok()?);
        if source.is_revoked(age_ms.into()) {
            return None;
        }
        let part = SourcePart {
            index: part.index,
            lifetime_ms: part.lifetime_ms.checked_sub(age_ms)?,
            fresh_duration_ms: part.fresh_duration_ms.checked_sub(age_ms)?,
            data_age_ms: part.data_age_ms + u64::from(age_ms),
        };
        Some(Source { part: Some(part), ..source.clone() })
    }
}

impl<'a> BlockLoad<'a> {
    /// `previous_block` is that of `request`, or `None` to keep no part.
    pub fn new(request: &'a LoadRequest, previous_block: Option<&'a HotBlock>, catalog: &'a Catalog) -> Self {
        let (start_time, mut kept_sources, mut fetched_datasets) = (Instant::now(), Vec::new(), Vec::new());
        let (entries, mut added_ids) = (CatalogEntries::new(catalog), request.added_dataset_ids.clone());
        // The block keeps the datasets that users of other groups have asked for.
        for source in request.previous_block.iter().flat_map(|block| &block.sources) {
            added_ids.remove(&source.dataset.id);
            let block = previous_block.filter(|_| entries.contains_source(source));
            match block.and_then(|block| block.keep_fresh_source(source, start_time)) {
                Some(source) => kept_sources.push(source),
                None => fetched_datasets.extend(catalog.datasets.get(&source.dataset.id).map(Arc::as_ref)),
            }
        }
        fetched_datasets.extend(added_ids.iter().filter_map(|id| Some(&**catalog.datasets.get(id)?)));
        Self { key: &request.key, previous_block, start_time, kept_sources, fetched_datasets }
    }

    /// Returns the query whose plan fetches the rows.
    pub fn build_request(&self, catalog: &Catalog) -> Option<StoredRequest> {
        let (key, mut interval) = (self.key, self.key.get_interval());
        let reference = catalog.assemblies.get(&key.assembly)?.reference.as_ref();
        if let Some(contig) = reference.and_then(|reference| reference.contigs.get(&key.contig)) {
            interval.end = interval.end.min(contig.base_count);
        }
        let TotalsKey { pass_only } = key.totals;
        let request = QueryRequest {
            kind: QueryKind::Records,
            assembly: key.assembly.to_string(),
            region: Some(format!("{}:{}-{}", key.contig, interval.start, interval.end)),
            datasets: Some(self.fetched_datasets.iter().map(|dataset| dataset.id.to_string()).collect()),
            pass_only,
            ..QueryRequest::default()
        };
        let groups =
            self.fetched_datasets.iter().flat_map(|dataset| &dataset.groups).cloned().sorted().dedup().collect();
        Some(StoredRequest {
            principal: Principal { user: Default::default(), role: Role::Researcher, groups },
            request,
        })
    }

    /// Runs the `plan` of [`Self::build_request`]. Returns `None` if it costs more than an interactive query, or if a
    /// part lacks the start of another's row.
    pub async fn load_block(
        self,
        mut plan: Plan,
        directory: &ReaderDirectory,
        query_id: u128,
        reference: Option<Arc<Reference>>,
    ) -> Option<HotBlock> {
        let ([locus], WorkClass::Interactive) = (&plan.target.loci[..], plan.class) else { return None };
        let (interval, context) = (locus.interval, create_context(query_id));
        // By scope index, the sources that need no task.
        let mut known_sources = self.confirm_sources(&plan, directory, &context).await;
        if plan.is_outline() {
            let mut probes = vec![None; plan.sites.len()];
            probe_sites(&plan, directory, &context, &mut probes).await;
            for (scope_index, source) in self.list_silent_sources(&plan, &probes, directory) {
                known_sources[scope_index].get_or_insert(source);
            }
            plan = plan.plan_datasets(probes, Duration::ZERO, &directory.tuning).ok()?;
        }
        plan.lists_possible_intervals = true;
        let is_fetched = |planned: &PlannedDataset| known_sources[planned.dataset.get_scope_index()].is_none();
        let all_rows = self.fetch_rows_with_baselines((&plan, &is_fetched), directory, query_id).await;
        let mut sources = Vec::new();
        for (planned, rows) in plan.datasets.iter().zip(all_rows).filter(|(planned, _)| is_fetched(planned)) {
            let (answer, data_age) = rows.answer.unzip();
            let source =
                self.create_source(&planned.dataset, &plan.sites[planned.site_index].site, data_age, directory);
            let part = source.part.map(|part| SourcePart { index: Some(0), ..part });
            sources.push((Source { part, is_unavailable: rows.is_unavailable, ..source }, answer));
        }
        sources.extend(known_sources.into_iter().flatten().map(|source| (source, None)));
        sources.extend(self.kept_sources.iter().map(|source| (source.clone(), None)));
        sources.sort_by(|(left, _), (right, _)| {
            (&left.site.id, &left.dataset.id).cmp(&(&right.site.id, &right.dataset.id))
        });
        let (merged, row_segments) = self.merge_parts(interval, &mut sources).await?;
        let mut sources = Vec::from_iter(sources.into_iter().map(|(source, _)| source));
        let mut part_count = 0;
        for index in sources.iter_mut().filter_map(|source| source.part.as_mut()?.index.as_mut()) {
            (*index, part_count) = (part_count, part_count + 1);
        }
        // Blocks that were loaded together are refreshed at different times.
        let refresh_percent = (mix_hash(interval.start, query_id as u64) % 80) as u32;
        let compute_refresh_delay = |source: &Source| match source.part {
            Some(SourcePart { lifetime_ms, fresh_duration_ms, .. }) => Duration::from_millis(
                (fresh_duration_ms + (lifetime_ms - fresh_duration_ms) / 100 * refresh_percent).into(),
            ),
            None if source.dataset.contigs.contains_key(&self.key.contig) => RETRY_DELAY,
            None => MAX_PART_AGE,
        };
        let lifetimes = sources.iter().filter_map(|source| {
            let SourcePart { lifetime_ms, data_age_ms, .. } = source.part?;
            let stale_lifetime_ms = source.site.stale_if_error_ms.saturating_sub(data_age_ms);
            let lifetime_ms = u64::from(lifetime_ms);
            Some(Duration::from_millis(stale_lifetime_ms.clamp(lifetime_ms, lifetime_ms + EXPIRY_GRACE_MS)))
        });
        Some(HotBlock {
            interval,
            memory_size: merged.memory_size() + RowSegments::estimate_memory_size(&merged) + 3 * size_of_val(&*sources),
            merged,
            row_segments,
            scopes: Default::default(),
            part_count: part_count as usize,
            source_indexes: sources.iter().map(|source| source.dataset.version).zip(0..).collect(),
            reference,
            load_time: self.start_time,
            refresh_time: self.start_time + sources.iter().map(compute_refresh_delay).min().unwrap_or(MAX_PART_AGE),
            expiry_time: self.start_time + lifetimes.min().unwrap_or(MAX_PART_AGE),
            sources,
        })
    }

    /// Returns, by scope index, the sources of the previous block whose summaries a worker confirms. A version is
    /// immutable, so they still have the same rows.
    async fn confirm_sources(
        &self,
        plan: &Plan,
        directory: &ReaderDirectory,
        context: &CallContext,
    ) -> Vec<Option<Source>> {
        let mut sources = vec![None; plan.scope.datasets.len()];
        let Some(block) = self.previous_block else { return sources };
        let (previous_sources, mut probes) = (block.match_scope(self.key, &plan.scope), vec![None; plan.sites.len()]);
        let get_part = |scope_index: usize| block.sources[previous_sources.source_indexes[scope_index]? as usize].part;
        let probed_indexes = &plan.scope.compile_contig(&self.key.contig).probed_indexes;
        if directory.tuning.probes_datasets && probed_indexes.iter().any(|&index| get_part(index as usize).is_some()) {
            let (contig, interval) = (self.key.contig.clone(), block.interval);
            let target =
                ProbeTarget { contig, interval, lists_rows: false, variant: None, region: None, is_confirmation: true };
            send_probes((plan, &target), directory, context, &mut probes).await;
        }
        for (scope_index, source) in self.list_silent_sources(plan, &probes, directory) {
            let part = source
                .part
                .zip(get_part(scope_index))
                .map(|(part, previous)| SourcePart { index: previous.index, ..part });
            sources[scope_index] = part.map(|part| Source { part: Some(part), ..source });
        }
        sources
    }

    /// Fetches the rows a second time if a baseline lacks a row that starts before the block.
    async fn fetch_rows_with_baselines(
        &self,
        (plan, is_fetched): (&Plan, &(impl Fn(&PlannedDataset) -> bool + Sync)),
        directory: &ReaderDirectory,
        query_id: u128,
    ) -> Vec<FetchedRows> {
        let (locus, mut all_rows) = (&plan.target.loci[0], fetch_rows((plan, is_fetched), directory, query_id).await);
        let answers = || all_rows.iter().filter_map(|rows| Some(&*rows.answer.as_ref()?.0));
        let early_keys = answers()
            .flat_map(|answer| {
                answer.rows.iter().map(|(key, _)| key).take_while(|key| key.span.start < locus.interval.start)
            })
            .chain(self.previous_block.into_iter().flat_map(|block| block.merged.list_early_keys()));
        let early_rows =
            early_keys.map(|key| (key.span.start, key.classify())).sorted_by_key(|row| row.0).dedup().collect_vec();
        let lacks_row = |answer: &RegionAnswer| {
            early_rows.iter().any(|&(start, types)| answer.baseline.lacks_variant(start, types))
        };
        if answers().any(lacks_row) {
            let early_positions =
                early_rows.iter().map(|&(start, _)| (locus.contig_index, start)).dedup().collect_vec();
            plan.add_early_positions(early_positions, all_rows.iter().positions(|rows| rows.answer.is_some()));
            // The positions lack those of a dataset without a first answer, so its second one cannot be used.
            for (rows, second_rows) in
                all_rows.iter_mut().zip(fetch_rows((plan, is_fetched), directory, query_id).await)
            {
                if rows.answer.is_some() {
                    *rows = second_rows;
                }
            }
        }
        all_rows
    }

    /// Returns the scope index and the source of each dataset of `outline` that its `probes` omit.
    fn list_silent_sources(
        &self,
        outline: &Plan,
        probes: &[Option<SiteProbe>],
        directory: &ReaderDirectory,
    ) -> Vec<(usize, Source)> {
        let (contig, mut sources) = (outline.scope.compile_contig(&self.key.contig), Vec::new());
        for ((planned, compiled), probe) in outline.sites.iter().zip(&contig.sites).zip(probes) {
            let Some(probe) = probe else { continue };
            for (index, &scope_index) in (0..).zip(&contig.probed_indexes[compiled.probed_range.clone()]) {
                if probe.datasets.binary_search_by_key(&index, |dataset| dataset.0).is_err() {
                    let (dataset, data_age) =
                        (&outline.scope.datasets[scope_index as usize], Duration::from_millis(probe.data_age_ms));
                    sources.push((
                        scope_index as usize,
                        self.create_source(dataset, &planned.site, Some(data_age), directory),
                    ));
                }
            }
        }
        sources
    }

    /// Returns a source that is silent, or that has no part if `data_age` is `None` or too high.
    fn create_source(
        &self,
        dataset: &Arc<Dataset>,
        site: &Arc<Site>,
        data_age: Option<Duration>,
        directory: &ReaderDirectory,
    ) -> Source {
        let (dataset, site) = (dataset.clone(), site.clone());
        let mut source = Source { dataset, site, part: None, stale_health: None, is_unavailable: false };
        let Some(data_age) = data_age else { return source };
        let mut max_age = Duration::from_millis(source.site.cache_ttl_ms);
        if data_age > max_age {
            source.stale_health = directory.get_site_health(&source.site.id);
            max_age = Duration::from_millis(source.stale_health.as_ref().map_or(0, |_| source.site.stale_if_error_ms));
        }
        if data_age + self.start_time.elapsed() >= max_age {
            return source;
        }
        let (lifetime_ms, data_age_ms) =
            (MAX_PART_AGE.min(max_age - data_age).as_millis() as u32, data_age.as_millis() as u64);
        source.part = Some(SourcePart { index: None, lifetime_ms, fresh_duration_ms: lifetime_ms / 2, data_age_ms });
        source
    }

    /// Takes the answers out of `sources`. A part without one is that of the previous block.
    async fn merge_parts(
        &self,
        interval: Interval,
        sources: &mut [(Source, Option<Box<RegionAnswer>>)],
    ) -> Option<(Arc<MergedBlock>, Arc<RowSegments>)> {
        let get_version = |source: &Source| source.part?.index.map(|_| source.dataset.version);
        if let Some(block) = self.previous_block {
            // A version is immutable, so it has given the same rows again.
            if block
                .sources
                .iter()
                .filter_map(get_version)
                .eq(sources.iter().filter_map(|(source, _)| get_version(source)))
            {
                return Some((block.merged.clone(), block.row_segments.clone()));
            }
        }
        let (mut parts, mut row_count, mut previous) = (Vec::new(), 0, None);
        for (site_index, sources) in (0..).zip(sources.chunk_by_mut(|left, right| left.0.site.id == right.0.site.id)) {
            for (source, answer) in sources {
                let Some(index) = source.part.and_then(|part| part.index) else { continue };
                row_count += answer.as_ref().map_or(0, |answer| answer.rows.count_rows());
                previous = previous.or(self.previous_block.filter(|_| answer.is_none()));
                let content = answer.take().map_or(PartContent::Kept(index as usize), PartContent::Answer);
                parts.push(PartRows { site_index, content });
            }
        }
        let previous = previous.map_or_else(|| Arc::new(MergedBlock::new(interval)), |block| block.merged.clone());
        row_count += previous.count_entries();
        let merge_parts = move || previous.replace_parts(parts).ok();
        let merged = match row_count <= MAX_INLINE_ROW_COUNT {
            true => merge_parts(),
            false => tokio::task::spawn_blocking(merge_parts).await.ok()?,
        };
        Some((Arc::new(merged?), Arc::default()))
    }
}

fn create_context(query_id: u128) -> CallContext {
    CallContext {
        query_id,
        // As one user, all loads would share one turn in the workers' queues just when they are most needed.
        user: UserKey(mix_hash((query_id >> 64) as u64, query_id as u64)),
        deadline: Instant::now() + LOAD_TIMEOUT,
        max_timeout_extension: Duration::ZERO,
        task_class: WorkClass::Interactive,
        max_site_silence: Duration::ZERO,
    }
}

/// Returns the rows of each dataset that `is_fetched` and whose tasks all succeed.
async fn fetch_rows(
    (plan, is_fetched): (&Plan, &(impl Fn(&PlannedDataset) -> bool + Sync)),
    directory: &ReaderDirectory,
    query_id: u128,
) -> Vec<FetchedRows> {
    let context = create_context(query_id);
    let (mut dispatcher, mut events) = (Dispatcher::new(plan, directory, &context), Vec::new());
    let (mut outputs, mut is_pending) = (vec![None; plan.tasks.len()], vec![false; plan.tasks.len()]);
    let mut has_site_failed = vec![false; plan.sites.len()];
    for planned in &plan.datasets {
        let site = &plan.sites[planned.site_index].site;
        if is_fetched(planned) && planned.adds_counts && !site.paused && site.cache_ttl_ms > 0 {
            planned.tasks.clone().for_each(|task_index| dispatcher.queue_task(task_index, 0));
            is_pending[planned.tasks.clone()].fill(true);
        }
    }
    while is_pending.contains(&true) && Instant::now() < context.deadline {
        dispatcher.wait_for_events(&mut events).await;
        for event in events.drain(..) {
            match event {
                Event::Output { task_index, output, .. } => {
                    (outputs[task_index], is_pending[task_index]) = (Some(output), false)
                }
                Event::SiteFailed { site_index, .. } => {
                    has_site_failed[site_index] = true;
                    is_pending[plan.sites[site_index].tasks.clone()].fill(false)
                }
                Event::DatasetRetired { .. } | Event::TooLarge(_) => is_pending.fill(false),
            }
        }
    }
    let collect_rows = |planned: &PlannedDataset| FetchedRows {
        answer: combine_outputs(plan, planned.tasks.clone(), &mut outputs),
        is_unavailable: has_site_failed[planned.site_index],
    };
    plan.datasets.iter().map(collect_rows).collect()
}

fn combine_outputs(
    plan: &Plan,
    task_indexes: std::ops::Range<usize>,
    outputs: &mut [Option<TaskOutput>],
) -> Option<(Box<RegionAnswer>, Duration)> {
    let (mut combined, mut data_age_ms) = (None::<Box<RegionAnswer>>, 0);
    for task_index in task_indexes {
        let output =
            outputs[task_index].take().filter(|output| output.max_left_shift <= plan.tasks[task_index].right_margin)?;
        let TaskAnswer::Region(answer) = output.answer else { return None };
        // The rows do not show withdrawn evidence, so only the workers can answer for this dataset.
        if !answer.evidence.reasons.is_empty() {
            return None;
        }
        data_age_ms = output.data_age_ms.max(data_age_ms);
        match &mut combined {
            Some(combined) => combined.append(*answer),
            None => combined = Some(answer),
        }
    }
    Some((combined?, Duration::from_millis(data_age_ms)))
}
