//! Loads a block with the ordinary tasks of a `records` query.

use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{QueryKind, QueryRequest};
use fedvar_evaluate::{MergedBlock, PartRows, RegionAnswer, TaskAnswer, TotalsKey};
use fedvar_protocol::catalog::{Catalog, Principal, Role};
use fedvar_protocol::task::{TaskOutput, UserKey, WorkClass};
use fedvar_reference::Reference;
use itertools::Itertools;
use tokio::time::Instant;

use super::{HotBlock, LoadRequest, Source, SourcePart};
use crate::dispatch::{CallContext, Dispatcher, Event, ReaderDirectory, mix_hash};
use crate::plan::Plan;
use crate::request::StoredRequest;

const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// A part is used for at most this long after its load, so that a file change that a worker has found takes effect.
const MAX_PART_AGE: Duration = Duration::from_secs(60);
/// A block that lacks a dataset is loaded again after this time.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Returns the query whose plan loads a block.
pub(crate) fn build_load_request(load: &LoadRequest, catalog: &Catalog) -> Option<StoredRequest> {
    let (key, mut interval) = (&load.key, load.key.get_interval());
    let reference = catalog.assemblies.get(&key.assembly)?.reference.as_ref();
    if let Some(contig) = reference.and_then(|reference| reference.contigs.get(&key.contig)) {
        interval.end = interval.end.min(contig.base_count);
    }
    let datasets = load.dataset_ids.iter().filter_map(|id| catalog.datasets.get(id));
    let TotalsKey { pass_only } = key.totals;
    let request = QueryRequest {
        kind: QueryKind::Records,
        assembly: key.assembly.to_string(),
        region: Some(format!("{}:{}-{}", key.contig, interval.start, interval.end)),
        datasets: Some(datasets.clone().map(|dataset| dataset.id.to_string()).collect()),
        pass_only,
        ..QueryRequest::default()
    };
    let groups = datasets.flat_map(|dataset| &dataset.groups).cloned().sorted().dedup().collect();
    Some(StoredRequest { principal: Principal { user: Default::default(), role: Role::Researcher, groups }, request })
}

/// Runs the `plan` of [`build_load_request`]. Returns `None` if it costs more than an interactive query.
pub(crate) async fn load_block(
    plan: &Plan,
    directory: &ReaderDirectory,
    query_id: u128,
    reference: Option<Arc<Reference>>,
) -> Option<HotBlock> {
    let ([locus], WorkClass::Interactive) = (&plan.target.loci[..], plan.class) else { return None };
    let start_time = Instant::now();
    let mut answers = fetch_rows(plan, directory, query_id).await;
    let early_keys = answers.iter().flatten().flat_map(|(answer, _)| {
        answer.rows.iter().map(|(key, _)| key).take_while(|key| key.span.start < locus.interval.start)
    });
    let early_rows =
        early_keys.map(|key| (key.span.start, key.classify())).sorted_by_key(|row| row.0).dedup().collect_vec();
    let lacks_row =
        |answer: &RegionAnswer| early_rows.iter().any(|&(start, types)| answer.baseline.lacks_variant(start, types));
    if answers.iter().flatten().any(|(answer, _)| lacks_row(answer)) {
        let early_positions = early_rows.iter().map(|&(start, _)| (locus.contig_index, start)).dedup().collect_vec();
        plan.add_early_positions(early_positions, answers.iter().positions(Option::is_some));
        // The positions lack those of a dataset without a first answer, so its second one cannot be used.
        for (answer, second_answer) in answers.iter_mut().zip(fetch_rows(plan, directory, query_id).await) {
            *answer = answer.take().and(second_answer);
        }
    }
    let (mut parts, mut sources, mut lifetime, mut refresh_delay) =
        (Vec::new(), Vec::new(), MAX_PART_AGE, MAX_PART_AGE);
    for (planned, answer) in plan.datasets.iter().zip(answers) {
        let mut source = Source {
            dataset: Arc::clone(&planned.dataset),
            site: plan.sites[planned.site_index].site.clone(),
            part: None,
            stale_health: None,
        };
        let mut max_age = Duration::from_millis(source.site.cache_ttl_ms);
        if answer.as_ref().is_some_and(|&(_, data_age)| data_age > max_age) {
            source.stale_health = directory.get_site_health(&source.site.id);
            max_age = Duration::from_millis(source.stale_health.as_ref().map_or(0, |_| source.site.stale_if_error_ms));
        }
        match answer {
            Some((answer, data_age)) if data_age + start_time.elapsed() < max_age => {
                let part_lifetime = MAX_PART_AGE.min(max_age - data_age);
                let (lifetime_ms, data_age_ms) = (part_lifetime.as_millis() as u32, data_age.as_millis() as u64);
                source.part = Some(SourcePart { index: parts.len() as u32, lifetime_ms, data_age_ms });
                lifetime = lifetime.min(part_lifetime);
                parts.push(PartRows { site_index: planned.site_index as u32, answer });
            }
            _ if planned.tasks.is_empty() => {}
            _ => refresh_delay = RETRY_DELAY,
        }
        sources.push(source);
    }
    let (part_count, merged) = (parts.len(), MergedBlock::new(locus.interval, parts).ok()?);
    // Blocks that were loaded together are refreshed at different times.
    let refresh_percent = 50 + (mix_hash(locus.interval.start, query_id as u64) % 40) as u32;
    Some(HotBlock {
        interval: locus.interval,
        memory_size: merged.memory_size() + 2 * sources.len() * size_of::<Source>(),
        merged,
        part_count,
        source_indexes: sources.iter().map(|source| source.dataset.version).zip(0..).collect(),
        sources,
        reference,
        load_time: start_time,
        refresh_time: start_time + refresh_delay.min(lifetime / 100 * refresh_percent),
        expiry_time: start_time + lifetime,
    })
}

/// Returns, for each dataset whose tasks all succeed, its rows and the age of its site's confirmation.
async fn fetch_rows(plan: &Plan, directory: &ReaderDirectory, query_id: u128) -> Vec<Option<(RegionAnswer, Duration)>> {
    let context = CallContext {
        query_id,
        // As one user, all loads would share one turn in the workers' queues just when they are most needed.
        user: UserKey(mix_hash((query_id >> 64) as u64, query_id as u64)),
        deadline: Instant::now() + LOAD_TIMEOUT,
        task_class: WorkClass::Interactive,
        max_site_silence: Duration::ZERO,
    };
    let (mut dispatcher, mut events) = (Dispatcher::new(plan, directory, &context), Vec::new());
    let (mut outputs, mut is_pending) = (vec![None; plan.tasks.len()], vec![false; plan.tasks.len()]);
    for planned in &plan.datasets {
        let site = &plan.sites[planned.site_index].site;
        if planned.adds_counts && !site.paused && site.cache_ttl_ms > 0 {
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
                Event::SiteFailed { site_index, .. } => is_pending[plan.sites[site_index].tasks.clone()].fill(false),
                Event::SummedRows { task_indexes, .. } => {
                    task_indexes.into_iter().for_each(|index| outputs[index] = None)
                }
                Event::DatasetRetired | Event::TooLarge(_) => is_pending.fill(false),
            }
        }
    }
    plan.datasets.iter().map(|planned| combine_outputs(plan, planned.tasks.clone(), &mut outputs)).collect()
}

fn combine_outputs(
    plan: &Plan,
    task_indexes: std::ops::Range<usize>,
    outputs: &mut [Option<TaskOutput>],
) -> Option<(RegionAnswer, Duration)> {
    let (mut combined, mut data_age_ms) = (None::<RegionAnswer>, 0);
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
            None => combined = Some(*answer),
        }
    }
    Some((combined?, Duration::from_millis(data_age_ms)))
}
