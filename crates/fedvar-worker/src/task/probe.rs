//! Answers a probe in one synchronous loop over its datasets. It declines whatever needs a read, a wait or a rare rule.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use fedvar_evaluate::{EvaluationOptions, Evaluator, LookupResult, MissTotals, Probe};
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_protocol::dataset::DatasetVersion;
use fedvar_protocol::probe::{ProbeDatasets, ProbeTarget, SiteProbe, VariantProbe};

use crate::dataset::LoadedDataset;
use crate::source::site_access::{BACKGROUND_CONTEXT, SiteAccess};
use crate::source::summary::probe_resident_pages;
use crate::source::versions::ObjectKind;
use crate::worker::Worker;

enum Outcome {
    Silent,
    Answered(LookupResult),
    NeedsTask,
}

struct Prober<'a> {
    worker: &'a Arc<Worker>,
    target: &'a ProbeTarget,
    /// For the datasets that add no counts.
    existence_options: EvaluationOptions,
    silent_count: u64,
    answered_count: u64,
}

pub(crate) fn probe_datasets(worker: &Arc<Worker>, request: &ProbeDatasets) -> Vec<SiteProbe> {
    let options = request.target.variant.as_ref().map(|variant| variant.options.clone()).unwrap_or_default();
    let existence_options = EvaluationOptions { is_existence_test: true, ..options };
    let mut prober = Prober { worker, target: &request.target, existence_options, silent_count: 0, answered_count: 0 };
    // All datasets of a probe have one assembly.
    worker.datasets.check_references(request.versions.iter().copied(), 1);
    let mut versions = &request.versions[..];
    let site_versions = request.dataset_counts.iter().map_while(|&count| versions.split_off(..count as usize));
    let sites = site_versions.map(|versions| prober.probe_site(versions)).collect();
    worker.metrics.silent_datasets.inc_by(prober.silent_count);
    worker.metrics.answered_datasets.inc_by(prober.answered_count);
    worker.metrics.key_hits.inc_by(prober.answered_count);
    sites
}

impl Prober<'_> {
    fn probe_site(&mut self, versions: &[DatasetVersion]) -> SiteProbe {
        // A purge waits for the guard, so no dataset is used after its site's pause has been applied.
        let datasets = self.worker.datasets.read_datasets();
        let site = versions.iter().find_map(|&version| datasets.get_dataset(version)).and_then(|dataset| {
            SiteAccess::new(self.worker.clone(), &dataset.definition.site, BACKGROUND_CONTEXT).ok()
        });
        let (mut probe, now) = (SiteProbe::default(), Instant::now());
        for (index, &version) in (0..).zip(versions) {
            let confirmed_dataset = (datasets.get_dataset(version).zip(site.as_ref()))
                .and_then(|(dataset, site)| Some((dataset, find_data_age_ms(site, dataset, now)?)));
            let Some((dataset, data_age_ms)) = confirmed_dataset else {
                probe.datasets.push((index, None));
                continue;
            };
            match self.probe_dataset(dataset) {
                Outcome::NeedsTask => {
                    probe.datasets.push((index, None));
                    continue;
                }
                Outcome::Silent => self.silent_count += 1,
                Outcome::Answered(result) => {
                    self.answered_count += 1;
                    self.add_result(&mut probe, (index, dataset), result);
                }
            }
            probe.data_age_ms = probe.data_age_ms.max(data_age_ms);
        }
        probe
    }

    fn probe_dataset(&self, dataset: &LoadedDataset) -> Outcome {
        let Some(contig_number) = dataset.find_contig_number(&self.target.contig) else { return Outcome::NeedsTask };
        let contig = &dataset.contigs[contig_number as usize];
        match (contig.footprint.get(), &self.target.variant) {
            (Some(footprint), _) if footprint.is_silent(self.target) => Outcome::Silent,
            (Some(footprint), Some(variant)) if !footprint.has_long_intervals => {
                self.look_up_variant(dataset, contig_number, variant).map_or(Outcome::NeedsTask, Outcome::Answered)
            }
            _ => Outcome::NeedsTask,
        }
    }

    fn look_up_variant(
        &self,
        dataset: &LoadedDataset,
        contig_number: u32,
        variant: &VariantProbe,
    ) -> Option<LookupResult> {
        let options = if adds_counts(dataset, variant) { &variant.options } else { &self.existence_options };
        let evaluator = create_evaluator(dataset, contig_number, self.target.interval, options)?;
        let (lookups, mut answer) = (std::slice::from_ref(&variant.lookup), None);
        probe_resident_pages(self.worker, (dataset, contig_number), &evaluator, lookups, |_, probe| {
            if let Probe::Answer(result) = probe {
                answer = Some(result);
            }
        });
        answer
    }

    fn add_result(&self, probe: &mut SiteProbe, (index, dataset): (u32, &LoadedDataset), result: LookupResult) {
        match &self.target.variant {
            Some(variant) if variant.sums_misses && result.is_plain_miss() && adds_counts(dataset, variant) => {
                let misses = probe.misses.get_or_insert_with(MissTotals::default);
                misses.add_result(&result, variant.options.is_existence_test);
            }
            _ => probe.datasets.push((index, Some(result))),
        }
    }
}

/// Returns the evaluator of all remaining people, or `None` if an answer in `interval` needs a task's further steps.
#[inline]
pub(super) fn create_evaluator<'a>(
    dataset: &'a LoadedDataset,
    contig_number: u32,
    interval: Interval,
    options: &'a EvaluationOptions,
) -> Option<Evaluator<'a>> {
    let contig = &dataset.contigs[contig_number as usize];
    let people = contig.people.get()?;
    let is_refined = people.refinement.iter().any(|(_, intervals)| overlaps_any(intervals, interval));
    (!is_refined && !dataset.definition.hides_uncounted_evidence()).then(|| Evaluator {
        contig: &contig.key,
        sequence: dataset.reference.as_ref().and_then(|reference| reference.get_contig(&contig.key)),
        strata: &people.strata,
        coverage: &people.coverage,
        groups: people.remaining_people.as_deref(),
        options,
    })
}

fn adds_counts(dataset: &LoadedDataset, variant: &VariantProbe) -> bool {
    dataset.definition.max_detail >= variant.required_detail
}

/// Returns the age of the confirmation of the dataset's summary, or `None` if it is time for a task to renew that.
#[inline]
pub(super) fn find_data_age_ms(site: &SiteAccess, dataset: &LoadedDataset, now: Instant) -> Option<u64> {
    if dataset.versions.has_changed_object() || !dataset.has_dataset_summary() {
        return None;
    }
    let age = dataset.versions.get_age_at(ObjectKind::Summary.identify(0), now);
    let can_use_stale_data = || {
        age >= Duration::from_millis(site.site.cache_ttl_ms)
            && site.use_stale_data(&dataset.get_summary(0).object.path, age, &AtomicU64::new(0))
    };
    let is_usable = age < site.get_renewal_age() || can_use_stale_data();
    is_usable.then(|| age.as_millis() as u64 + 1)
}
