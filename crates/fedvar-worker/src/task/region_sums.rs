//! Answers a probe for a region with carriers, from cached pages or from a dataset's earlier counts. Those stand for
//! every region with the same rows and coverage: a gene, a whole contig, or any bounds that lie between the same targets.

use std::sync::Arc;

use fedvar_evaluate::{DatasetSums, EvaluationOptions, TotalsKey};
use fedvar_genome::interval::Interval;
use fedvar_protocol::probe::RegionProbe;
use fedvar_protocol::task::{Operation, Selection, Task, TaskAnswer, WorkClass};

use super::context::MAX_INLINE_SIZE;
use super::early_rows::lacks_repeated_indels;
use super::probe::create_evaluator;
use super::pseudoautosomal::list_regions_on_x;
use crate::cache::CacheKey;
use crate::dataset::LoadedDataset;
use crate::dataset::compiled::CompiledDataset;
use crate::dataset::footprint::ContigFootprint;
use crate::source::summary::cached::answer_from_cached_pages;
use crate::source::versions::DatasetAccess;
use crate::worker::Worker;

/// The most bytes of pages that one probe evaluates. It holds its thread and delays purges for a few milliseconds.
const MAX_PROBE_SIZE: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RegionKey {
    contig_number: u32,
    /// The region without the silent bases at its ends.
    interval: Interval,
    /// The region has such bases, and so is not wholly covered.
    is_clipped: bool,
    totals: TotalsKey,
    is_existence_test: bool,
}

fn create_key(
    (footprint, contig_number): (&ContigFootprint, u32),
    region: Interval,
    options: &EvaluationOptions,
) -> Option<RegionKey> {
    let (totals, is_existence_test) = (options.select_totals().ok()?, options.is_existence_test);
    let interval = footprint.clip_interval(region)?;
    Some(RegionKey { contig_number, interval, is_clipped: interval != region, totals, is_existence_test })
}

/// Sums one region in the datasets of a probe.
pub(super) struct RegionSummer<'a> {
    worker: &'a Worker,
    probe: &'a RegionProbe,
    operation: Operation,
    /// The bytes of pages that the probe may still evaluate.
    remaining_size: u64,
}

impl<'a> RegionSummer<'a> {
    pub fn new(worker: &'a Worker, probe: &'a RegionProbe) -> Self {
        let selection = Selection::overlapping(probe.interval);
        let operation =
            if probe.options.is_existence_test { Operation::Exists(selection) } else { Operation::Count(selection) };
        Self { worker, probe, operation, remaining_size: if probe.evaluates_pages { MAX_PROBE_SIZE } else { 0 } }
    }

    /// Returns `None` if the dataset needs a task. The caller confirms the version of its summary.
    pub fn sum_dataset(&mut self, compiled: &CompiledDataset) -> Option<DatasetSums> {
        let (dataset, contig_number) = (&*compiled.dataset, compiled.contig_number);
        let (worker, RegionProbe { interval, options, required_detail, .. }) = (self.worker, self.probe);
        (dataset.definition.max_detail >= *required_detail).then_some(())?;
        let key = create_key((&compiled.footprint, contig_number), *interval, options)?;
        if let Some(sums) = worker.cache.get_value(dataset, CacheKey::RegionSums(key)) {
            worker.metrics.region_sum_hits.inc();
            return Some(*sums);
        }
        let sums = self.evaluate_pages(dataset, contig_number)?;
        // Few other regions have the bounds of one that is not clipped.
        if key.is_clipped {
            insert_sums(worker, dataset, key, sums);
        }
        Some(sums)
    }

    /// A task adds nothing to the answer of the pages if that has a counted carrier, except in the cases declined here.
    fn evaluate_pages(&mut self, dataset: &LoadedDataset, contig_number: u32) -> Option<DatasetSums> {
        let (RegionProbe { interval, options, .. }, definition) = (self.probe, &dataset.definition);
        (self.remaining_size > 0 && !lacks_repeated_indels(definition)).then_some(())?;
        let evaluator = create_evaluator(dataset, contig_number, *interval, options)?;
        let regions_on_x = list_regions_on_x(&definition.assembly, evaluator.contig);
        regions_on_x.iter().all(|region| !region.on_x.overlaps(*interval)).then_some(())?;
        let max_size = self.remaining_size.min(MAX_INLINE_SIZE as u64);
        let (mut answer, size) = answer_from_cached_pages(self.worker, dataset, &evaluator, &self.operation, max_size)?;
        self.remaining_size -= size;
        evaluator.finish_answer(&self.operation, &[*interval], &mut answer);
        let TaskAnswer::Region(answer) = &mut answer else { unreachable!("a selection has a region answer") };
        answer.count_people(options.is_existence_test);
        DatasetSums::from_region_hit(answer, options.is_existence_test)
    }
}

fn insert_sums(worker: &Worker, dataset: &LoadedDataset, key: RegionKey, sums: DatasetSums) {
    if worker.tuning.caches_windows && worker.tuning.caches_region_sums {
        let key = CacheKey::RegionSums(key);
        worker.cache.insert_value(dataset, key, WorkClass::Interactive, Arc::new(sums), size_of::<DatasetSums>());
    }
}

/// Returns `None`, and keeps nothing, unless `task` is a dataset's whole work for a [`RegionProbe`].
pub(super) fn keep_region_sums(access: &DatasetAccess, task: &Task, answer: &TaskAnswer) -> Option<()> {
    let (TaskAnswer::Region(answer), &[region]) = (answer, &task.coverage_intervals[..]) else { return None };
    let selection = match (&task.operation, task.options.is_existence_test) {
        (Operation::Exists(selection), true) | (Operation::Count(selection), false) => selection,
        _ => return None,
    };
    let (worker, dataset) = (&access.site.worker, &*access.dataset);
    let is_whole = task.is_only_task && region == selection.interval && task.people.is_everybody();
    (is_whole && !access.get_cache_ttl().is_zero()).then_some(())?;
    let contig_number = dataset.find_contig_number(&task.contig)?;
    let footprint = dataset.contigs[contig_number as usize].footprint.get()?;
    let key = create_key((footprint, contig_number), region, &task.options)?;
    insert_sums(worker, dataset, key, DatasetSums::from_region_hit(answer, key.is_existence_test)?);
    Some(())
}
