//! Answers small operations from cached windows.
//!
//! A first miss reads only the ranges that it needs. A window is decoded whole and cached when it is
//! missed again soon, so uniform traffic neither pays for whole windows nor evicts hot ones.

use std::ops::RangeInclusive;
use std::sync::Arc;

use fedvar_evaluate::{BlockOptions, Detail};
use fedvar_protocol::task::{Operation, Selection, TaskError, WorkClass};
use fedvar_storage::ReadContext;
use futures::future::try_join_all;

use super::cells::{CellBlocks, confirm_sources, create_cell_key, enclose_lookups};
use super::recent_misses::Miss;
use super::records::{read_answer, read_records};
use crate::cache::CacheKey;
use crate::cache::single_flight::SingleFlight;
use crate::dataset::LoadId;
use crate::task::context::{PartAnswer, TaskContext};

/// A larger window is loaded in the background, because it takes much longer than the query's own ranges.
const MAX_AWAITED_WINDOW_SIZE: u64 = 4 << 20;
/// A count decodes two blocks and unites the totals of the others. Those totals have a quarter of a byte for each
/// person, so a block has two bytes for each person, and at least this size.
const MIN_BLOCK_SIZE: usize = 4 << 10;
/// A selection of more windows is one read past the cache. A record with a distant END can give a shard billions.
const MAX_VISITED_WINDOW_COUNT: u64 = 1 << 14;

pub(crate) type WindowLoads = SingleFlight<(LoadId, CacheKey, WorkClass), Result<Arc<CellBlocks>, TaskError>>;

enum WindowSource {
    Cached(Arc<CellBlocks>),
    Load,
}

/// Answers the lookups of `operation`, whose variants start in `window`. Their neighborhoods can be in the adjacent windows.
pub(crate) async fn look_up_in_window(
    context: &TaskContext,
    window: u64,
    operation: Operation,
) -> Result<PartAnswer, TaskError> {
    let (grid, key) = (&context.get_contig().windows, create_cell_key(context, window));
    let (interval, searched_interval) = enclose_lookups(&operation).expect("the operation has a lookup");
    let windows = grid.find_cell(interval.start).min(window)..=grid.find_cell(interval.end).max(window);
    let is_adjacent = window - windows.start() <= 1 && windows.end() - window <= 1;
    if !is_adjacent || !grid.get_interval(window).extend_right(key.right_margin).contains(searched_interval) {
        return answer_from_sources(context, window..=window, Vec::new(), operation).await;
    }
    let sources = windows.clone().map(|window| select_source(context, window)).collect::<Option<_>>();
    answer_from_sources(context, windows, sources.unwrap_or_default(), operation).await
}

/// Answers `operation` on `selection`. Consecutive windows that bypass the cache are one read.
pub(crate) async fn answer_in_windows(
    context: &TaskContext,
    operation: &Operation,
    selection: Selection,
) -> Result<PartAnswer, TaskError> {
    let [first, last] = [selection.interval.start, selection.interval.end]
        .map(|position| context.get_contig().windows.find_cell(position));
    if last - first >= MAX_VISITED_WINDOW_COUNT {
        return answer_from_sources(context, first..=last, Vec::new(), operation.with_selection(selection)).await;
    }
    let mut runs: Vec<(RangeInclusive<u64>, Option<WindowSource>, Selection)> = Vec::new();
    for (window, part) in context.get_contig().windows.split_selection(selection) {
        match (runs.last_mut(), select_source(context, window)) {
            (Some((windows, None, run)), None) => {
                *windows = *windows.start()..=window;
                run.interval.end = part.interval.end;
            }
            (_, source) => runs.push((window..=window, source, part)),
        }
    }
    let answer_run = |(windows, source, part)| {
        answer_from_sources(context, windows, Vec::from_iter(source), operation.with_selection(part))
    };
    Ok(PartAnswer::combine(try_join_all(runs.into_iter().map(answer_run)).await?))
}

fn select_detail(context: &TaskContext) -> Detail {
    if context.groups.is_some() { Detail::Calls } else { Detail::Carriers }
}

fn create_window_key(context: &TaskContext, window: u64) -> CacheKey {
    CacheKey::Window(create_cell_key(context, window), select_detail(context))
}

/// Returns `None` to bypass the cache.
fn select_source(context: &TaskContext, window: u64) -> Option<WindowSource> {
    let (worker, dataset, contig) = (context.get_worker(), &context.access.dataset, context.get_contig());
    if !context.may_cache() || !worker.tuning.caches_windows {
        return None;
    }
    let key = create_window_key(context, window);
    if let Some(blocks) = worker.cache.get_value(dataset, key) {
        return Some(WindowSource::Cached(blocks));
    }
    let ReadContext { class, user } = context.access.site.context;
    let is_admitted = || {
        dataset.recent_misses.is_hot(context.contig_number, window, user)
            || worker.window_loads.is_loading(&(dataset.load_id, key, class))
    };
    if !worker.cache.has_capacity() || !is_admitted() {
        return None;
    }
    if contig.estimate_size(contig.windows.get_interval(window)) <= MAX_AWAITED_WINDOW_SIZE {
        return Some(WindowSource::Load);
    }
    let access = context.access.with_class(WorkClass::Scan);
    let context = TaskContext { access, usage: Arc::default(), ..context.clone() };
    drop(
        worker
            .window_loads
            .join_detached_load((dataset.load_id, key, WorkClass::Scan), || load_window(context, window)),
    );
    None
}

async fn get_blocks(context: &TaskContext, window: u64, source: WindowSource) -> Result<Arc<CellBlocks>, TaskError> {
    let (worker, dataset) = (context.get_worker(), &context.access.dataset);
    match source {
        WindowSource::Cached(blocks) => {
            worker.metrics.window_hits.inc();
            let interval = context.get_contig().windows.get_interval(window);
            confirm_sources(context, interval, create_cell_key(context, window)).await?;
            Ok(blocks)
        }
        WindowSource::Load => {
            context.record_site_read();
            let key = (dataset.load_id, create_window_key(context, window), context.access.site.context.class);
            worker.window_loads.join_load(key, || load_window(context.clone(), window)).await
        }
    }
}

/// `sources` has one for each of `windows`, or is empty to bypass the cache.
async fn answer_from_sources(
    context: &TaskContext,
    windows: RangeInclusive<u64>,
    sources: Vec<WindowSource>,
    operation: Operation,
) -> Result<PartAnswer, TaskError> {
    let cells =
        try_join_all(windows.clone().zip(sources).map(|(window, source)| get_blocks(context, window, source))).await?;
    if let Some(Ok(answer)) = CellBlocks::join_cells(cells).map(|blocks| blocks.answer_operation(context, &operation)) {
        return Ok(answer);
    }
    let worker = context.get_worker();
    worker.metrics.window_bypasses.inc_by((!context.get_contig().has_no_parts).into());
    record_miss(context, windows.clone(), true);
    let answer = Box::pin(read_answer(context, operation)).await?;
    record_miss(context, windows, false);
    Ok(answer)
}

fn record_miss(context: &TaskContext, windows: RangeInclusive<u64>, is_pending: bool) {
    let ReadContext { class, user } = context.access.site.context;
    if class != WorkClass::Scan {
        let miss = Miss { contig_number: context.contig_number, windows, pending_user: is_pending.then_some(user) };
        context.access.dataset.recent_misses.record_miss(miss);
    }
}

async fn load_window(context: TaskContext, window: u64) -> Result<Arc<CellBlocks>, TaskError> {
    let (worker, interval) = (context.get_worker(), context.get_contig().windows.get_interval(window));
    worker.metrics.window_loads.inc();
    // A zone stays hot while its windows are being loaded.
    record_miss(&context, window..=window, true);
    let _permit = context.reserve_job(context.get_contig().estimate_size(interval)).await;
    let read_interval = interval.extend_right(create_cell_key(&context, window).right_margin);
    let records = Box::pin(read_records(&context, &[interval], read_interval)).await?;
    let size = MIN_BLOCK_SIZE.max(2 * context.people.strata.number_count() as usize);
    let options = BlockOptions { detail: select_detail(&context), size, has_totals: true };
    let blocks = context.run_computation(records.memory_size(), move |context| {
        Arc::new(records.sort_lines(context).build_blocks(interval, options))
    });
    let (blocks, key, class) = (blocks.await?, create_window_key(&context, window), context.access.site.context.class);
    worker.cache.insert_value(&context.access.dataset, key, class, blocks.clone(), blocks.memory_size());
    Ok(blocks)
}
