//! Sums the resident counts of a list of variants over datasets. It declines a dataset that needs a read or a rare rule.

use std::sync::Arc;
use std::time::Instant;

use fedvar_evaluate::{KeyCounter, KeySums};
use fedvar_genome::interval::overlaps_any;
use fedvar_protocol::list_sums::{CountSums, SumCounts};
use fedvar_storage::ReadContext;

use super::probe::{create_evaluator, find_data_age_ms};
use crate::dataset::LoadedDataset;
use crate::source::site_access::{BACKGROUND_CONTEXT, SiteAccess};
use crate::worker::Worker;

/// A job ends after the dataset with which it has searched this many keys, so that other work gets its thread.
const KEYS_PER_JOB: usize = 20_000;

pub(crate) async fn sum_counts(worker: Arc<Worker>, request: SumCounts) -> Option<CountSums> {
    let (context, request) = (ReadContext { class: request.class, user: request.user }, Arc::new(request));
    worker.datasets.check_references(request.versions.iter().copied(), 1);
    let mut response = CountSums { sums: Vec::new(), data_ages_ms: Vec::with_capacity(request.versions.len()) };
    while response.data_ages_ms.len() < request.versions.len() {
        let (job_worker, request) = (worker.clone(), request.clone());
        let job = move || Ok(add_datasets(&job_worker, &request, response));
        response = worker.pool.run_job(context, None, job).await.ok()??;
    }
    Some(response)
}

/// Continues `response` with the next datasets of `request`. Returns `None` if its keys are malformed.
fn add_datasets(worker: &Arc<Worker>, request: &SumCounts, mut response: CountSums) -> Option<CountSums> {
    let (counter, now, mut key_count) = (KeyCounter::new(&request.keys)?, Instant::now(), 0);
    let (mut sums, mut site) = (std::mem::take(&mut response.sums), None::<SiteAccess>);
    let has_sums = !sums.is_empty();
    if !has_sums {
        sums = counter.create_sums();
    }
    for &version in &request.versions[response.data_ages_ms.len()..] {
        // A purge waits for the guard, so no dataset is used after its site's pause has been applied.
        let datasets = worker.datasets.read_datasets();
        let data_age_ms = datasets.get_dataset(version).and_then(|dataset| {
            if site.as_ref().is_none_or(|site| site.site.id != dataset.definition.site) {
                site = SiteAccess::new(worker.clone(), &dataset.definition.site, BACKGROUND_CONTEXT).ok();
            }
            let data_age_ms = find_data_age_ms(site.as_ref()?, dataset, now)?;
            key_count += add_dataset(dataset, request, &counter, &mut sums)?;
            Some(data_age_ms)
        });
        response.data_ages_ms.push(data_age_ms);
        if key_count >= KEYS_PER_JOB {
            break;
        }
    }
    worker.metrics.summed_lookups.inc_by(key_count as u64);
    Some(CountSums { sums: if has_sums || key_count > 0 { sums } else { Vec::new() }, ..response })
}

/// Returns the number of keys that it has searched, or `None`, with `sums` unchanged, if the dataset needs a task.
fn add_dataset(
    dataset: &LoadedDataset,
    request: &SumCounts,
    counter: &KeyCounter<'_>,
    sums: &mut KeySums,
) -> Option<usize> {
    let contig_number = dataset.find_contig_number(&request.contig)?;
    let (footprint, interval) =
        (&dataset.contigs[contig_number as usize].footprint.get()?.intervals, counter.get_interval()?);
    if !overlaps_any(footprint, interval) {
        return Some(0);
    }
    let (evaluator, pages) =
        (create_evaluator(dataset, contig_number, interval, &request.options)?, dataset.resident.read_pages());
    counter.add_dataset(&evaluator, footprint, |position| pages.find_page(contig_number, position), sums).ok()
}
