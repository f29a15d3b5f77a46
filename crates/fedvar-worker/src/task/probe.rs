//! Answers a probe in one synchronous loop over its datasets. It declines whatever needs a read, a wait or a rare rule.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use fedvar_evaluate::{EvaluationOptions, Evaluator, LookupResult, Probe};
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_protocol::probe::{ProbeDatasets, ProbeTarget, SiteProbe, VariantProbe};

use super::region_sums::RegionSummer;
use crate::dataset::LoadedDataset;
use crate::dataset::compiled::{CompiledDataset, prefetch_datasets};
use crate::dataset::footprint::BinSet;
use crate::dataset::store::needs_reload;
use crate::resident::maintenance::has_background_confirmations;
use crate::source::site_access::{BACKGROUND_CONTEXT, SiteAccess};
use crate::source::summary::probe_resident_pages;
use crate::source::versions::ObjectKind;
use crate::worker::Worker;

struct Prober<'a> {
    worker: &'a Arc<Worker>,
    target: &'a ProbeTarget,
    target_bins: BinSet,
    /// For the datasets that add no counts.
    existence_options: EvaluationOptions,
    /// See [`EvaluationOptions::show_all_calls`].
    unfiltered_options: Option<EvaluationOptions>,
    region_summer: Option<RegionSummer<'a>>,
    silent_count: u64,
    answered_count: u64,
}

pub(crate) fn probe_datasets(worker: &Arc<Worker>, request: &ProbeDatasets) -> Vec<SiteProbe> {
    let ProbeDatasets { target, versions, dataset_counts } = request;
    let options = target.variant.as_ref().map(|variant| variant.options.clone()).unwrap_or_default();
    let unfiltered_options = options.show_all_calls();
    let existence_options = EvaluationOptions { is_existence_test: true, ..options };
    let target_bins = BinSet::new(&[target.interval]);
    let mut prober = Prober {
        worker,
        target,
        target_bins,
        existence_options,
        unfiltered_options,
        region_summer: target.region.as_ref().map(|region| RegionSummer::new(worker, region)),
        silent_count: 0,
        answered_count: 0,
    };
    // All datasets of a probe have one assembly.
    worker.datasets.check_references(versions.iter().copied(), 1);
    // A purge waits for the guard, so no dataset is used after its site's pause has been applied.
    let (datasets, now) = (worker.datasets.read_datasets(), Instant::now());
    let (compiled_sites, mut versions) = (datasets.get_compiled_sites().read(), &versions[..]);
    let (compiled_contig, mut new_sites) = (compiled_sites.get_contig(&target.contig), Vec::new());
    let site_versions = dataset_counts.iter().map_while(|&count| versions.split_off(..count as usize));
    let sites =
        Vec::from_iter(site_versions.map(|versions| (versions, compiled_contig.and_then(|sites| sites.get(versions)))));
    prefetch_datasets(sites.iter().filter_map(|&(_, site)| site), target, &target_bins);
    let mut probes = Vec::with_capacity(sites.len());
    for (versions, site) in sites {
        if let Some(site) = site {
            probes.push(prober.probe_site(site, now));
            continue;
        }
        let site = datasets.compile_site(&target.contig, versions);
        probes.push(prober.probe_site(&site, now));
        new_sites.extend(site.iter().all(Option::is_some).then_some((versions, site)));
    }
    drop(compiled_sites);
    if !new_sites.is_empty() {
        let mut compiled_sites = datasets.get_compiled_sites().write();
        new_sites.into_iter().for_each(|(versions, site)| compiled_sites.insert_site(&target.contig, versions, site));
    }
    worker.metrics.silent_datasets.inc_by(prober.silent_count);
    worker.metrics.answered_datasets.inc_by(prober.answered_count);
    worker.metrics.key_hits.inc_by(if target.variant.is_some() { prober.answered_count } else { 0 });
    probes
}

impl Prober<'_> {
    fn probe_site(&mut self, datasets: &[Option<CompiledDataset>], now: Instant) -> SiteProbe {
        let site = datasets.iter().flatten().next().and_then(|compiled| {
            SiteAccess::new(self.worker.clone(), &compiled.dataset.definition.site, BACKGROUND_CONTEXT).ok()
        });
        let mut probe = SiteProbe::default();
        for (index, compiled) in (0..).zip(datasets) {
            let data_age_ms = compiled.as_ref().zip(site.as_ref()).and_then(|(compiled, site)| {
                let data_age_ms = find_data_age_ms(site, &compiled.dataset, now)?;
                self.probe_dataset(compiled, index, &mut probe).map(|()| data_age_ms)
            });
            match data_age_ms {
                Some(data_age_ms) => probe.data_age_ms = probe.data_age_ms.max(data_age_ms),
                None => probe.datasets.push((index, None)),
            }
        }
        probe
    }

    /// Adds what the dataset at `index` has to say to `probe`, or returns `None` if it needs a task.
    #[inline]
    fn probe_dataset(&mut self, compiled: &CompiledDataset, index: u32, probe: &mut SiteProbe) -> Option<()> {
        let (target, dataset, contig_number) = (self.target, &*compiled.dataset, compiled.contig_number);
        if target.is_confirmation {
            return (!needs_reload(dataset)).then_some(());
        }
        if compiled.footprint.is_silent(target, &self.target_bins) {
            self.silent_count += 1;
            return Some(());
        }
        if needs_reload(dataset) {
            return None;
        }
        if let Some(variant) = &target.variant {
            let result = Some(self.look_up_variant(dataset, contig_number, variant)?);
            match adds_counts(dataset, variant) {
                true => probe.add_result(variant, index, result),
                false => probe.datasets.push((index, result)),
            }
        } else {
            let sums = self.region_summer.as_mut()?.sum_dataset(compiled)?;
            **probe.sums.get_or_insert_default() += &sums;
        }
        self.answered_count += 1;
        Some(())
    }

    fn look_up_variant(
        &self,
        dataset: &LoadedDataset,
        contig_number: u32,
        variant: &VariantProbe,
    ) -> Option<LookupResult> {
        let options = if adds_counts(dataset, variant) { &variant.options } else { &self.existence_options };
        let look_up = |options| {
            let evaluator = create_evaluator(dataset, contig_number, self.target.interval, options)?;
            let (lookups, mut answer) = (std::slice::from_ref(&variant.lookup), None);
            probe_resident_pages(self.worker, (dataset, contig_number), &evaluator, lookups, |_, probe| {
                if let Probe::Answer(result) = probe {
                    answer = Some(result);
                }
            });
            answer
        };
        let mut result = look_up(options)?;
        if let Some(options) = self.unfiltered_options.as_ref().filter(|_| !result.counts.exists()) {
            result.add_unfiltered_result(look_up(options)?);
        }
        Some(result)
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
    if dataset.versions.has_changed_object() || dataset.versions.main_kind != ObjectKind::Summary {
        return None;
    }
    let age = dataset.versions.get_age_at(ObjectKind::Summary.identify(0), now);
    let is_usable = match age < Duration::from_millis(site.site.cache_ttl_ms) {
        true => has_background_confirmations(site) || age < site.get_renewal_age(),
        false => site.use_stale_data(&dataset.get_summary(0).object.path, age, &AtomicU64::new(0)),
    };
    is_usable.then(|| age.as_millis() as u64 + 1)
}
