//! Answers small operations from cached windows.
//!
//! A first miss reads only the ranges that it needs. A window is decoded whole and cached when it is
//! missed again soon, so uniform traffic neither pays for whole windows nor evicts hot ones.

use std::ops::RangeInclusive;
use std::sync::Arc;

use fedvar_formats::Segment;
use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Lookup, Operation, Selection, TaskError, WorkClass};
use fedvar_protocol::tuning::InnerWindowPolicy;
use fedvar_storage::ReadContext;
use futures::future::try_join_all;

use crate::cache::single_flight::SingleFlight;
use crate::cache::{CacheKey, CellKey};
use crate::dataset::LoadId;
use crate::source::file::recent_misses::Miss;
use crate::source::file::records::{ContigReader, DatasetRecords, PartAnswer};
use crate::task::execute::combine_answers;

/// A larger window is loaded in the background, because it takes much longer than the query's own ranges.
const MAX_AWAITED_WINDOW_SIZE: u64 = 4 << 20;

pub(crate) type WindowLoads = SingleFlight<(LoadId, CellKey, WorkClass), Result<Arc<Segment>, TaskError>>;

/// Returns whether the cell of `key`, which spans `interval`, was decoded from every record that `lookup` needs.
pub(crate) fn holds_lookup(interval: Interval, key: CellKey, lookup: &Lookup) -> bool {
    interval.contains(lookup.variant.span().extend_left(1))
        && interval.extend_right(key.right_margin).contains(lookup.search_interval)
}

enum WindowSource {
    Cached(Arc<Segment>),
    Load,
    Bypass,
}

impl ContigReader {
    /// Answers `lookups`, whose variants start in `window`.
    pub async fn look_up_in_window(&self, window: u64, lookups: Vec<Lookup>) -> Result<PartAnswer, TaskError> {
        let (interval, key) = (self.get_contig().windows.get_interval(window), self.create_cell_key(window));
        let is_inside = lookups.iter().all(|lookup| holds_lookup(interval, key, lookup));
        let (shard, operation) = (self.get_contig().shards.find_cell(interval.start), Operation::Lookup(lookups));
        if let Some(answer) = self.answer_from_rows(shard, &operation).await? {
            return Ok(answer);
        }
        let source = if is_inside { self.select_source(window) } else { WindowSource::Bypass };
        self.answer_from_source(window..=window, source, operation).await
    }

    /// Answers `operation` on `selection`. Consecutive windows that bypass the cache are one read.
    pub async fn answer_in_windows(
        &self,
        operation: &Operation,
        selection: Selection,
    ) -> Result<PartAnswer, TaskError> {
        let mut runs: Vec<(RangeInclusive<u64>, WindowSource, Selection)> = Vec::new();
        for (window, part) in self.get_contig().windows.split_selection(selection) {
            match (runs.last_mut(), self.select_source(window)) {
                (Some((windows, WindowSource::Bypass, run)), WindowSource::Bypass) => {
                    *windows = *windows.start()..=window;
                    run.interval.end = part.interval.end;
                }
                (_, source) => runs.push((window..=window, source, part)),
            }
        }
        let answer_run =
            |(windows, source, part)| self.answer_from_source(windows, source, operation.with_selection(part));
        Ok(combine_answers(try_join_all(runs.into_iter().map(answer_run)).await?))
    }

    pub fn caches_windows(&self) -> bool {
        self.get_worker().tuning.caches_windows && !self.access.get_cache_ttl().is_zero()
    }

    /// Returns a function that caches the whole windows among the records of `operation`, if they should be kept.
    ///
    /// They cost no further read, and a congested site gains from every later hit.
    pub fn plan_inner_windows(&self, operation: &Operation) -> Option<impl FnOnce(&DatasetRecords) + Send + use<>> {
        let (&Operation::Exists(selection) | &Operation::Count(selection) | &Operation::Rows(selection)) = operation
        else {
            return None;
        };
        let is_kept = match self.get_worker().tuning.keeps_inner_windows {
            InnerWindowPolicy::Never => false,
            InnerWindowPolicy::Congested => self.access.site.reader.is_congested(),
            InnerWindowPolicy::Always => true,
        };
        // A window must have been read with the whole margin of its key.
        let has_margin = self.right_margin >= self.get_contig().right_margin;
        let is_interactive = self.access.site.context.class == WorkClass::Interactive;
        let reader = (is_kept && has_margin && is_interactive && self.caches_windows()).then(|| self.clone())?;
        Some(move |records: &DatasetRecords| {
            let windows = reader.get_contig().windows;
            for (window, part) in windows.split_selection(selection) {
                if part.interval == windows.get_interval(window) {
                    reader.cache_window(window, records.build_window(part.interval));
                }
            }
        })
    }

    fn cache_window(&self, window: u64, segment: Segment) -> Arc<Segment> {
        let (key, size, segment) =
            (CacheKey::Window(self.create_cell_key(window)), segment.memory_size(), Arc::new(segment));
        self.get_worker().cache.insert_value(
            &self.access.dataset,
            key,
            self.access.site.context.class,
            segment.clone(),
            size,
        );
        segment
    }

    fn select_source(&self, window: u64) -> WindowSource {
        let (worker, dataset, contig) = (self.get_worker(), &self.access.dataset, self.get_contig());
        if !self.caches_windows() {
            return WindowSource::Bypass;
        }
        if let Some(segment) = worker.cache.get_value(dataset, CacheKey::Window(self.create_cell_key(window))) {
            return WindowSource::Cached(segment);
        }
        let ReadContext { class, user } = self.access.site.context;
        let is_admitted = || {
            dataset.recent_misses.is_hot(self.contig_number, window, user, &worker.tuning)
                || worker.window_loads.is_loading(&(dataset.load_id, self.create_cell_key(window), class))
        };
        if !worker.cache.has_capacity() || !is_admitted() {
            return WindowSource::Bypass;
        }
        if contig.estimate_size(contig.windows.get_interval(window)) <= MAX_AWAITED_WINDOW_SIZE {
            return WindowSource::Load;
        }
        let reader = Self { access: self.access.with_class(WorkClass::Scan), has_read_site: Arc::default(), ..*self };
        let key = (dataset.load_id, self.create_cell_key(window), WorkClass::Scan);
        drop(worker.window_loads.join_detached_load(key, || reader.load_window(window)));
        WindowSource::Bypass
    }

    async fn answer_from_source(
        &self,
        windows: RangeInclusive<u64>,
        source: WindowSource,
        operation: Operation,
    ) -> Result<PartAnswer, TaskError> {
        let (worker, dataset, window) = (self.get_worker(), &self.access.dataset, *windows.start());
        let key = self.create_cell_key(window);
        let segment = match source {
            WindowSource::Cached(segment) => {
                worker.metrics.window_hits.inc();
                self.confirm_sources(self.get_contig().windows.get_interval(window).extend_right(key.right_margin))
                    .await?;
                segment
            }
            WindowSource::Load => {
                self.record_site_read();
                let key = (dataset.load_id, key, self.access.site.context.class);
                worker.window_loads.join_load(key, || self.clone().load_window(window)).await?
            }
            WindowSource::Bypass => {
                worker.metrics.window_bypasses.inc();
                self.record_miss(windows.clone(), true);
                let answer = Box::pin(self.read_answer(operation)).await?;
                self.record_miss(windows, false);
                return Ok(answer);
            }
        };
        Ok(PartAnswer { value: segment.answer_operation(&operation), max_left_shift: segment.max_left_shift() })
    }

    fn record_miss(&self, windows: RangeInclusive<u64>, is_pending: bool) {
        let (ReadContext { class, user }, tuning) = (self.access.site.context, &self.get_worker().tuning);
        if class != WorkClass::Scan && (!is_pending || tuning.counts_pending_misses) {
            let miss = Miss { contig_number: self.contig_number, windows, pending_user: is_pending.then_some(user) };
            self.access.dataset.recent_misses.record_miss(miss, tuning);
        }
    }

    async fn load_window(self, window: u64) -> Result<Arc<Segment>, TaskError> {
        let (worker, key) = (self.get_worker(), self.create_cell_key(window));
        worker.metrics.window_loads.inc();
        // A zone stays hot while its windows are being loaded.
        self.record_miss(window..=window, true);
        let interval = self.get_contig().windows.get_interval(window);
        let _permit = self.reserve_job(self.get_contig().estimate_size(interval)).await;
        let records = Box::pin(self.read_records(&[interval], interval.extend_right(key.right_margin))).await?;
        Ok(self.cache_window(window, self.merge_records(records, move |records| records.build_window(interval)).await?))
    }
}
