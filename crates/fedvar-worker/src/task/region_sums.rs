//! Keeps a dataset's counts for a region with carriers, so that a probe answers every region with the same rows and
//! coverage: a gene, a whole contig, or any bounds that lie between the same targets.

use std::sync::Arc;

use fedvar_evaluate::DatasetSums;
use fedvar_genome::interval::Interval;
use fedvar_protocol::probe::RegionProbe;
use fedvar_protocol::task::{Operation, Task, TaskAnswer};

use crate::cache::{Cache, CacheKey};
use crate::dataset::LoadedDataset;
use crate::source::versions::DatasetAccess;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RegionKey {
    contig_number: u32,
    /// The region without the silent bases at its ends.
    interval: Interval,
    /// The region has such bases, and so is not wholly covered.
    is_clipped: bool,
    pass_only: bool,
    is_existence_test: bool,
}

fn create_key(
    (dataset, contig_number): (&LoadedDataset, u32),
    region: Interval,
    pass_only: bool,
    is_existence_test: bool,
) -> Option<CacheKey> {
    let interval = dataset.contigs[contig_number as usize].footprint.get()?.clip_interval(region)?;
    let is_clipped = interval != region;
    Some(CacheKey::RegionSums(RegionKey { contig_number, interval, is_clipped, pass_only, is_existence_test }))
}

/// The caller confirms the version of the dataset's summary.
pub(super) fn find_region_sums(
    cache: &Cache,
    (dataset, contig_number): (&LoadedDataset, u32),
    probe: &RegionProbe,
) -> Option<Arc<DatasetSums>> {
    let key = create_key((dataset, contig_number), probe.interval, probe.pass_only, probe.is_existence_test)?;
    cache.get_value(dataset, key)
}

/// Returns `None`, and keeps nothing, unless `task` is a dataset's whole work for a [`RegionProbe`].
pub(super) fn keep_region_sums(access: &DatasetAccess, task: &Task, answer: &TaskAnswer) -> Option<()> {
    let (TaskAnswer::Region(answer), &[region]) = (answer, &task.coverage_intervals[..]) else { return None };
    let (Operation::Exists(selection) | Operation::Count(selection)) = task.operation else { return None };
    let (worker, dataset) = (&access.site.worker, &*access.dataset);
    let is_whole = task.is_only_task && region == selection.interval && task.people.is_everybody();
    if !is_whole || access.get_cache_ttl().is_zero() || !worker.tuning.caches_windows {
        return None;
    }
    let is_existence_test = matches!(task.operation, Operation::Exists(_));
    let (contig_number, totals) = (dataset.find_contig_number(&task.contig)?, task.options.select_totals().ok()?);
    let key = create_key((dataset, contig_number), region, totals.pass_only, is_existence_test)?;
    let sums = Arc::new(DatasetSums::from_region_hit(answer, is_existence_test)?);
    worker.cache.insert_value(dataset, key, access.site.context.class, sums, size_of::<DatasetSums>());
    Some(())
}
