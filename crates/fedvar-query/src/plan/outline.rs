//! Plans a query in two stages, so that a dataset with nothing to say gets no task.
//!
//! The *outline* is a plan with every site, its class and its timeout, and without datasets. Workers probe its datasets,
//! and the final plan has only those that need a task or have a result of their own (journal/compiled-plans.md).

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fedvar_api::query::QueryKind;
use fedvar_evaluate::DatasetSums;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};
use fedvar_genome::variant_type::{MIN_STRUCTURAL_LENGTH, VariantClass};
use fedvar_ledger::Ledger;
use fedvar_ledger::manifest::BitSet;
use fedvar_protocol::probe::{ProbeTarget, RegionProbe, SiteProbe, VariantProbe};
use fedvar_protocol::task::{MIN_RIGHT_MARGIN, WorkClass};
use fedvar_protocol::tuning::QueryTuning;
use fedvar_reference::Reference;
use itertools::Itertools;

use super::compiled::CompiledContig;
use super::cost::DatasetCost;
use super::dataset::DatasetPlanner;
use super::margin::compute_repeat_margin;
use super::options::allows_probe;
use super::{Plan, PlannedSite, Planner, TargetForm};
use crate::QueryError;

/// An outline takes a time that is proportional to its regions times its datasets.
const MAX_REGION_COUNT: usize = 512;
/// A small variant that overlaps a region, and any composite with it, ends within this distance, unless it is an
/// indel in a long repeat.
const REGION_MARGIN: u64 = 2048;

/// The datasets of one site that are in the scope, and not in [`Plan::datasets`].
#[derive(Clone, Debug, Default)]
pub(crate) struct UnplannedDatasets {
    pub count: u32,
    /// Those that have the target's contig. In an outline they await their probe or their tasks.
    pub queried_count: u32,
    /// The sums of those that are not silent.
    pub sums: Option<Box<DatasetSums>>,
    /// That of the site's probe.
    pub data_age_ms: u64,
}

impl Planner<'_> {
    /// Makes the empty `plan` an outline, and returns false, with `plan` unchanged, if a probe cannot or need not answer.
    pub(super) fn fill_outline(&self, plan: &mut Plan, reference: Option<&Reference>) -> bool {
        let Some(mut target) = self.tuning.probes_datasets.then(|| plan.build_probe_target(reference)).flatten() else {
            return false;
        };
        let scope = plan.scope.clone();
        let contig = scope.compile_contig(&target.contig);
        // A probe saves a region only the tasks of silent datasets, and genomes are never silent.
        let is_useful = target.variant.is_some() || contig.has_targets || !plan.has_small_scope(self.tuning);
        if contig.versions.is_empty() || !is_useful {
            return false;
        }
        plan.sites = plan.outline_sites(contig);
        if plan.estimate_min_duration_s(self.decode_thread_count) >= 1.0 {
            // The error of an infeasible plan names its datasets.
            plan.sites.clear();
            return false;
        }
        self.classify_plan(plan);
        target.region.iter_mut().for_each(|region| region.evaluates_pages = plan.class != WorkClass::Scan);
        plan.probe_target = Some(Arc::new(target));
        true
    }
}

/// Returns whether an indel that overlaps `region` can be written outside of [`REGION_MARGIN`].
fn has_long_repeat_at_edge(sequence: &dyn ContigSequence, region: Interval) -> bool {
    let margin = 2 * MIN_STRUCTURAL_LENGTH;
    let positions = [region.start.checked_sub(MIN_RIGHT_MARGIN + margin), Some(region.end.saturating_add(margin))];
    positions.into_iter().flatten().any(|position| compute_repeat_margin(sequence, position) > 0)
}

impl Plan {
    pub fn is_outline(&self) -> bool {
        self.probe_target.is_some()
    }

    /// Returns whether a plan of all datasets costs less than a call to the workers.
    pub fn has_small_scope(&self, tuning: &QueryTuning) -> bool {
        self.scope.datasets.len() <= tuning.max_small_scope_dataset_count
    }

    /// Returns the number of datasets that a probe has answered, and that cover or list the target.
    pub fn count_probed_datasets(&self) -> usize {
        let sums = self.sites.iter().filter_map(|site| site.unplanned.sums.as_deref());
        self.probed_results.len() + sums.map(|sums| sums.covered_dataset_count as usize).sum::<usize>()
    }

    /// Returns the numbers of [`Self::list_queried_sites`]. All outlines of a scope's contig have the same.
    pub fn number_queried_sites(&self, ledger: &Ledger) -> BitSet {
        let kept_numbers =
            self.probe_target.as_ref().map(|target| &self.scope.compile_contig(&target.contig).site_numbers);
        if let Some(numbers) = kept_numbers.and_then(OnceLock::get) {
            return numbers.clone();
        }
        let numbers = ledger.number_sites(self.list_queried_sites());
        if let Some(kept_numbers) = kept_numbers.filter(|_| numbers.iter().count() == self.list_queried_sites().count())
        {
            kept_numbers.get_or_init(|| numbers.clone());
        }
        numbers
    }

    fn build_probe_target(&self, reference: Option<&Reference>) -> Option<ProbeTarget> {
        let loci = &self.target.loci[..];
        let contig_index = loci.iter().map(|locus| locus.contig_index).all_equal_value().ok()?;
        if !allows_probe(&self.echo) || !self.target.lifts.is_empty() || loci.len() > MAX_REGION_COUNT {
            return None;
        }
        let contig = self.target.contigs[contig_index as usize].key.clone();
        match (&self.target.form, loci) {
            (TargetForm::Regions, _) => {
                let region = loci.iter().map(|locus| locus.interval).reduce(Interval::enclose)?;
                let (lists_rows, sequence) =
                    (self.has_row_tasks(), reference.and_then(|reference| reference.get_contig(&contig)));
                if lists_rows && sequence.is_some_and(|sequence| has_long_repeat_at_edge(sequence, region)) {
                    return None;
                }
                let region = self.target.list_breakend_intervals(contig_index, region).fold(region, Interval::enclose);
                let interval = region.extend_left(REGION_MARGIN).extend_right(REGION_MARGIN);
                Some(ProbeTarget {
                    contig,
                    interval,
                    lists_rows,
                    is_confirmation: false,
                    variant: None,
                    region: self.build_region_probe(),
                })
            }
            (TargetForm::Variant, [locus]) if self.matcher.is_none() && !locus.is_structural() => {
                let lookup = locus.build_lookup(&contig)?;
                let (reference, alternate) = (&lookup.variant.reference, &lookup.variant.alternate);
                let is_small = VariantClass::classify_for_coverage(reference, alternate).is_small();
                if !is_small || classify_allele(alternate) != AlleleKind::Sequence {
                    return None;
                }
                let interval = lookup.interval.enclose(lookup.search_interval).enclose(lookup.variant.span());
                let variant = VariantProbe {
                    lookup,
                    options: self.build_unfiltered_options(self.echo.kind == QueryKind::Exists),
                    required_detail: self.get_required_detail(),
                    allows_sums: !self.names_all_datasets(),
                };
                Some(ProbeTarget {
                    contig,
                    interval,
                    lists_rows: false,
                    is_confirmation: false,
                    variant: Some(variant),
                    region: None,
                })
            }
            _ => None,
        }
    }

    fn build_region_probe(&self) -> Option<RegionProbe> {
        let [locus] = &self.target.loci[..] else { return None };
        let options = self.build_unfiltered_options(self.echo.kind == QueryKind::Exists);
        options.select_totals().ok()?;
        let is_filtered = self.matcher.is_some() || !self.target.consequences.filters.is_empty();
        let (interval, required_detail) = (locus.interval, self.get_required_detail());
        let probe = RegionProbe { interval, options, evaluates_pages: false, required_detail };
        (!is_filtered && !self.has_row_tasks() && !self.names_all_datasets()).then_some(probe)
    }

    fn outline_sites(&self, contig: &CompiledContig) -> Vec<PlannedSite> {
        let regions = self.target.loci.iter().filter(|locus| locus.variant.is_none()).collect_vec();
        let sum_region_costs = |scope_indexes: &[u32]| {
            let mut total = DatasetCost::default();
            for &index in scope_indexes {
                let (dataset, mut cost) = (&self.scope.datasets[index as usize], DatasetCost::default());
                if let Some(layout) = &contig.layouts[index as usize] {
                    // A count costs as much as an existence test, and reading each dataset's entry misses the cache.
                    let lists_rows = self.echo.kind == QueryKind::Records && self.adds_counts(dataset);
                    let kind = if lists_rows { QueryKind::Records } else { QueryKind::Exists };
                    cost.add_regions(dataset, layout, &regions, kind, true);
                    total.add_dataset(&cost);
                }
            }
            total
        };
        let sites = self.scope.sites.iter().zip(&contig.sites).map(|((site, scope_indexes), compiled)| {
            let mut cost = compiled.lookup_cost;
            if !regions.is_empty() {
                cost = sum_region_costs(&contig.probed_indexes[compiled.probed_range.clone()]);
                cost.add_dataset(&sum_region_costs(&compiled.other_indexes));
            }
            let (count, queried_count) = (scope_indexes.len() as u32, compiled.queried_count);
            let unplanned = UnplannedDatasets { count, queried_count, ..UnplannedDatasets::default() };
            PlannedSite { site: site.clone(), datasets: 0..0, tasks: 0..0, cost, unplanned }
        });
        sites.collect()
    }

    /// Returns `None` unless the plan is an outline.
    pub fn get_probe_target(&self) -> Option<&ProbeTarget> {
        self.probe_target.as_deref()
    }

    /// Returns the final plan of this outline. `probes` are by site index, and took `probe_duration`.
    /// A site without one gets the tasks of all its datasets.
    pub fn plan_datasets(
        &self,
        probes: Vec<Option<SiteProbe>>,
        probe_duration: Duration,
        tuning: &QueryTuning,
    ) -> Result<Self, QueryError> {
        let contig = self.scope.compile_contig(&self.probe_target.as_ref().expect("the plan is an outline").contig);
        let mut plan = Self { probe_duration, ..self.copy_without_datasets() };
        plan.sites.reserve(self.sites.len());
        let (planner, mut probes) = (DatasetPlanner::new(&self.scope, &self.target, None, tuning), probes.into_iter());
        for (outlined, compiled) in self.sites.iter().zip(&contig.sites) {
            let probed_indexes = &contig.probed_indexes[compiled.probed_range.clone()];
            let probe = probes.next().flatten().unwrap_or_else(|| SiteProbe {
                datasets: (0..probed_indexes.len() as u32).map(|index| (index, None)).collect(),
                ..SiteProbe::default()
            });
            let queried_count = (probed_indexes.len() - probe.datasets.len()) as u32;
            let start = plan.get_site_start();
            let datasets = probe.datasets.into_iter().map(|(index, result)| (probed_indexes[index as usize], result));
            let other_datasets = compiled.other_indexes.iter().map(|&index| (index, None));
            for (scope_index, result) in datasets.merge_by(other_datasets, |left, right| left.0 < right.0) {
                plan.probed_results.extend(result.map(|result| (plan.datasets.len(), result)));
                planner.push_dataset(&mut plan, scope_index as usize)?;
            }
            let mut site = plan.finish_site(&outlined.site, start);
            site.unplanned = UnplannedDatasets {
                count: outlined.unplanned.count - site.datasets.len() as u32,
                queried_count,
                sums: probe.sums,
                data_age_ms: probe.data_age_ms,
            };
            plan.sites.push(site);
        }
        Ok(plan)
    }
}
