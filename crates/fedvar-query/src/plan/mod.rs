//! Turns a request and a catalog snapshot into tasks. Planning reads no file and no index.

mod annotation;
mod annotator;
mod compiled;
mod cost;
mod coverage;
mod dataset;
mod dataset_handle;
mod feasibility;
mod filter;
mod margin;
mod options;
mod outline;
mod people;
mod people_values;
mod pseudoautosomal;
mod scope;
mod split;
mod standalone;
mod target;
mod task;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{Combine, Matching, QueryKind, QueryRequest};
use fedvar_evaluate::{LookupResult, SetOperation};
use fedvar_genome::filter::VariantFilter;
use fedvar_protocol::catalog::{Catalog, Site};
use fedvar_protocol::probe::ProbeTarget;
use fedvar_protocol::task::WorkClass;
use fedvar_protocol::tuning::QueryTuning;
use fedvar_reference::{Reference, ReferenceStore};
use parking_lot::RwLock;

pub(crate) use self::annotation::{LocusRange, SummedLoci};
pub(crate) use self::annotator::Annotator;
use self::cost::{DatasetCost, classify_cost};
use self::coverage::ContigPloidy;
use self::dataset::DatasetPlanner;
pub(crate) use self::dataset::PlannedDataset;
pub(crate) use self::filter::CommonVariants;
use self::filter::build_matcher;
use self::options::build_frequency_request;
pub(crate) use self::options::select_hot_totals;
use self::outline::UnplannedDatasets;
use self::scope::check_columns;
pub(crate) use self::scope::{Scope, ScopeCache, UnconsultedDatasets};
pub(crate) use self::split::{PlannedTask, Work};
pub use self::standalone::plan_standalone;
use self::target::TargetResolver;
pub(crate) use self::target::{Locus, Target, TargetForm, format_variant, matches_stored_entry};
pub(crate) use self::task::TaskBuilder;
use crate::QueryError;

pub(crate) const SMALL_PLAN_TIMEOUT: Duration = Duration::from_secs(10);
/// Added for each entry of a list, whose cost on the coordinator and the workers does not depend on the bytes read.
const LIST_ENTRY_TIMEOUT: Duration = Duration::from_millis(1);
pub(crate) const LARGE_PLAN_TIMEOUT: Duration = Duration::from_secs(600);
const TASK_MEMORY_SIZE: u64 = 160;
const MIN_ROW_BUFFER_SIZE: u64 = 512 << 10;
/// The memory for the totals and the result of one variant, and for one dataset's encoded answer to it.
const VARIANT_MEMORY_SIZE: u64 = 1500;
const LOOKUP_MEMORY_SIZE: u64 = 16;

#[derive(Clone)]
pub(crate) struct PlannedSite {
    pub site: Arc<Site>,
    /// Indexes into [`Plan::datasets`].
    pub datasets: Range<usize>,
    /// Indexes into [`Plan::tasks`].
    pub tasks: Range<usize>,
    cost: DatasetCost,
    pub unplanned: UnplannedDatasets,
}

impl PlannedSite {
    /// Returns the number of its tasks, with one for each dataset for which a probe stands.
    pub fn count_tasks(&self) -> usize {
        self.tasks.len() + self.unplanned.queried_count as usize
    }

    /// Returns whether the query uses the site's data.
    pub fn is_queried(&self) -> bool {
        self.count_tasks() > 0
    }
}

pub(crate) struct Plan {
    pub catalog_version: u64,
    pub matching: Matching,
    /// The request with its target normalized.
    pub echo: QueryRequest,
    pub matcher: Option<VariantFilter>,
    pub people: fedvar_protocol::task::PeopleQuery,
    pub target: Arc<Target>,
    pub scope: Arc<Scope>,
    pub sites: Vec<PlannedSite>,
    /// After a probe, only those that need a task or are in `probed_results`.
    pub datasets: Vec<PlannedDataset>,
    /// Set in an outline.
    probe_target: Option<Arc<ProbeTarget>>,
    /// The index and the result of each dataset that its probe has answered.
    pub probed_results: Vec<(usize, LookupResult)>,
    pub probe_duration: Duration,
    pub unconsulted_datasets: UnconsultedDatasets,
    pub tasks: Vec<PlannedTask>,
    pub class: WorkClass,
    pub timeout: Duration,
    /// The most bytes of row batches that the query holds or has requested.
    pub row_buffer_size: u64,
    /// For `max_carrier_frequency`: the plan that runs first, and finds the common variants. It has the same sites.
    pub frequency_plan: Option<Arc<Plan>>,
    /// Runs only if the datasets with tasks lack a value of `people`, and looks for it in all other consulted ones.
    pub value_plan: Option<Arc<Plan>>,
    /// A value of `people` that no consulted dataset has fails the query.
    pub checks_people_values: bool,
    /// Such a plan only states the cost and the sites. [`Self::plan_loci`] gives those that run.
    pub is_annotation: bool,
    pub purpose: Purpose,
    /// Set in the plan of an annotation that only counts.
    pub summed_loci: Option<Arc<SummedLoci>>,
    /// Set for a list of variants.
    reference: Option<Arc<Reference>>,
    /// Only in a frequency plan: a variant with a higher carrier frequency is common.
    pub max_rare_frequency: Option<f64>,
    /// See [`fedvar_protocol::task::EvaluationOptions::lists_possible_intervals`].
    pub lists_possible_intervals: bool,
    common_variants: RwLock<CommonVariants>,
    /// See [`Self::add_early_positions`].
    early_positions: RwLock<Option<task::EarlyPositions>>,
}

pub(crate) struct Planner<'a> {
    pub catalog: &'a Catalog,
    pub references: &'a ReferenceStore,
    pub tuning: &'a QueryTuning,
    pub decode_thread_count: Option<u32>,
    pub long_range_lock: &'a tokio::sync::Mutex<()>,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Query,
    /// A further plan of an accepted query. It accepts an excluded site or a column that the catalog has lost since.
    Repetition,
    /// A repetition for a part of its user's datasets. It accepts a removed one, and a contig on which none has a record.
    Subquery,
    Annotation,
}

impl Planner<'_> {
    /// `request` is valid, and `scope` is its scope in the catalog. The result can be an outline.
    pub async fn build_plan(&self, request: &QueryRequest, scope: &Arc<Scope>) -> Result<Plan, QueryError> {
        let reference = match &scope.assembly.reference {
            Some(pinned_reference) => Some(self.references.open_reference(pinned_reference).await?),
            None => None,
        };
        let mut echo = request.clone();
        echo.assembly = scope.assembly.id.to_string();
        let resolver = TargetResolver {
            scope,
            reference: reference.as_ref(),
            references: self.references,
            long_range_lock: self.long_range_lock,
            purpose: self.purpose,
            requested_assembly: &request.assembly,
            read_base_count: Default::default(),
        };
        let target = Arc::new(resolver.resolve_target(&mut echo).await?);
        let scope = scope.lifted_scope.as_ref().filter(|_| !target.lifts.is_empty()).unwrap_or(scope);
        if request.min_dosage.is_some() && target.loci.iter().any(|locus| locus.variant.is_some()) {
            return Err(QueryError::malformed(
                "min_dosage requires a region or a gene; a variant has homozygous_count",
            ));
        }
        let matcher = build_matcher(&echo, &target)?;
        let mut plan = self.create_empty_plan(scope, echo, &target, &matcher);
        if self.fill_outline(&mut plan, reference.as_deref()) {
            return Ok(plan);
        }
        plan.reference = reference.filter(|_| request.variants.is_some());
        if request.people.is_some() || request.group_by.is_some() {
            plan.people = Box::pin(self.build_people_query(request, scope)).await?;
        }
        let dataset_planner = DatasetPlanner::new(scope, &target, request.combine, self.tuning);
        if let Some((request, max_frequency)) = build_frequency_request(&plan.echo) {
            let mut frequency_plan = self.create_empty_plan(scope, request, &target, &matcher);
            frequency_plan.max_rare_frequency = Some(max_frequency);
            frequency_plan.lists_possible_intervals = true;
            self.fill_plan(&mut frequency_plan, scope, &dataset_planner, |_| true)?;
            plan.frequency_plan = Some(Arc::new(frequency_plan));
        }
        let mut has_columns = vec![true; scope.datasets.len()];
        for (dataset, has_columns) in scope.datasets.iter().zip(&mut has_columns).filter(|_| request.people.is_some()) {
            if let Err(exclusion) = check_columns(dataset, request.people.iter().flat_map(|people| people.keys())) {
                plan.unconsulted_datasets.push_dataset(dataset, exclusion);
                *has_columns = false;
            }
        }
        self.fill_plan(&mut plan, scope, &dataset_planner, |index| has_columns[index])?;
        if request.people.is_some() {
            plan.value_plan = self.build_value_plan(&plan, scope).map(Arc::new);
        }
        Ok(plan)
    }

    fn create_empty_plan(
        &self,
        scope: &Arc<Scope>,
        echo: QueryRequest,
        target: &Arc<Target>,
        matcher: &Option<VariantFilter>,
    ) -> Plan {
        let is_normalized = scope.assembly.reference.as_ref().is_some_and(|reference| {
            let contig_count = target.loci.last().map_or(0, |locus| locus.contig_index as usize + 1);
            target.contigs[..contig_count].iter().all(|contig| reference.contigs.contains_key(&contig.key))
        });
        Plan {
            catalog_version: self.catalog.version,
            matching: if is_normalized { Matching::Normalized } else { Matching::Trimmed },
            echo,
            matcher: matcher.clone(),
            people: Default::default(),
            target: target.clone(),
            scope: scope.clone(),
            sites: Vec::new(),
            datasets: Vec::new(),
            probe_target: None,
            probed_results: Vec::new(),
            probe_duration: Duration::ZERO,
            unconsulted_datasets: scope.unconsulted_datasets.clone(),
            tasks: Vec::new(),
            class: WorkClass::Interactive,
            timeout: Duration::ZERO,
            row_buffer_size: self.tuning.row_buffer_kib << 10,
            frequency_plan: None,
            value_plan: None,
            checks_people_values: true,
            is_annotation: self.purpose == Purpose::Annotation,
            purpose: self.purpose,
            summed_loci: None,
            reference: None,
            max_rare_frequency: None,
            lists_possible_intervals: false,
            common_variants: RwLock::default(),
            early_positions: RwLock::default(),
        }
    }

    /// Adds the sites, the datasets and the tasks, and derives the class and the timeout from their cost.
    fn fill_plan(
        &self,
        plan: &mut Plan,
        scope: &Scope,
        dataset_planner: &DatasetPlanner<'_>,
        includes_dataset: impl Fn(usize) -> bool,
    ) -> Result<(), QueryError> {
        plan.datasets.reserve(scope.datasets.len());
        for (site, scope_indexes) in &scope.sites {
            let start = plan.get_site_start();
            scope_indexes
                .clone()
                .filter(|&index| includes_dataset(index))
                .try_for_each(|index| dataset_planner.push_dataset(plan, index))?;
            let site = plan.finish_site(site, start);
            // A site that is only in the frequencies can be incomplete too.
            let frequency_site =
                plan.frequency_plan.as_ref().and_then(|frequency| frequency.sites.get(plan.sites.len()));
            let has_frequencies = frequency_site.is_some_and(|other| other.site.id == site.site.id);
            plan.sites.extend((!site.datasets.is_empty() || has_frequencies).then_some(site));
        }
        self.classify_plan(plan);
        plan.check_feasibility(self.decode_thread_count)
    }

    /// Derives the class and the timeout from the cost of the sites.
    fn classify_plan(&self, plan: &mut Plan) {
        plan.class = classify_cost(plan.sites.iter().map(|site| &site.cost), self.tuning.negligible_plan_kib << 10);
        let is_small =
            plan.class == WorkClass::Interactive && plan.estimate_min_duration_s(self.decode_thread_count) < 1.0;
        let entry_count = plan.echo.variants.as_ref().or(plan.echo.regions.as_ref()).map_or(0, Vec::len);
        let default_timeout = match is_small {
            true => SMALL_PLAN_TIMEOUT + LIST_ENTRY_TIMEOUT * entry_count as u32 + self.compute_sheet_timeout(plan),
            false => LARGE_PLAN_TIMEOUT,
        };
        plan.timeout = plan.echo.timeout_s.map_or(default_timeout, Duration::from_secs_f64);
        // A large annotation reads as a scan does: after other queries, and past their caches.
        if plan.is_annotation && plan.class != WorkClass::Interactive {
            plan.class = WorkClass::Scan;
        }
        if let Some(frequency_plan) = &plan.frequency_plan {
            (plan.class, plan.timeout) =
                (plan.class.max(frequency_plan.class), plan.timeout.max(frequency_plan.timeout));
        }
    }
}

impl Plan {
    fn copy_without_datasets(&self) -> Self {
        Self {
            echo: self.echo.clone(),
            matcher: self.matcher.clone(),
            people: self.people.clone(),
            target: self.target.clone(),
            scope: self.scope.clone(),
            sites: Vec::new(),
            datasets: Vec::new(),
            probe_target: None,
            summed_loci: self.summed_loci.clone(),
            reference: self.reference.clone(),
            probed_results: Vec::new(),
            unconsulted_datasets: self.unconsulted_datasets.clone(),
            tasks: Vec::new(),
            frequency_plan: None,
            value_plan: None,
            common_variants: RwLock::default(),
            early_positions: RwLock::default(),
            ..*self
        }
    }

    /// Returns the indexes of the next site's first dataset and first task.
    fn get_site_start(&self) -> (usize, usize) {
        (self.datasets.len(), self.tasks.len())
    }

    /// Returns `site` with the datasets and the tasks that were added since [`Self::get_site_start`].
    fn finish_site(&self, site: &Arc<Site>, (first_dataset, first_task): (usize, usize)) -> PlannedSite {
        let (datasets, tasks) = (first_dataset..self.datasets.len(), first_task..self.tasks.len());
        let mut cost = DatasetCost::default();
        self.datasets[datasets.clone()].iter().for_each(|planned| cost.add_dataset(&planned.cost));
        PlannedSite { site: site.clone(), datasets, tasks, cost, unplanned: UnplannedDatasets::default() }
    }

    /// Returns whether some task has no result from a probe.
    pub fn has_open_tasks(&self) -> bool {
        self.tasks.len() > self.probed_results.len()
    }

    /// Returns the tasks of `site` that no probe has answered, or in an outline those that it can get.
    pub fn count_open_tasks_at(&self, site: &PlannedSite) -> usize {
        let find_position = |index| self.probed_results.partition_point(|(dataset_index, _)| *dataset_index < index);
        match self.is_outline() {
            true => site.count_tasks().max(site.is_queried().into()),
            false => site.tasks.len() - (find_position(site.datasets.end) - find_position(site.datasets.start)),
        }
    }

    /// Returns whether the document has fields of datasets without a hit.
    pub fn names_all_datasets(&self) -> bool {
        self.echo.names_datasets() || self.echo.include_datasets
    }

    /// Returns whether the tasks return row batches.
    pub fn has_row_tasks(&self) -> bool {
        self.echo.kind == QueryKind::Records && matches!(self.target.form, TargetForm::Regions)
    }

    /// Returns how `combine` joins the people of the entries.
    pub fn get_set_operation(&self) -> Option<SetOperation> {
        self.echo.combine.map(|combine| match combine {
            Combine::Any => SetOperation::Union,
            Combine::All => SetOperation::Intersection,
        })
    }

    pub fn estimate_row_bytes(&self) -> u64 {
        self.sites.iter().map(|site| site.cost.row_byte_count).sum()
    }

    /// Datasets share an unknown part of their variants, so this is the geometric mean of the two extremes.
    pub fn estimate_row_count(&self) -> u64 {
        let max_byte_count = self.sites.iter().map(|site| site.cost.max_row_byte_count).max().unwrap_or(0);
        (max_byte_count as f64 * self.estimate_row_bytes() as f64).sqrt() as u64 / cost::ROW_SIZE
    }

    /// Returns the memory for rows that the query has without a reservation.
    pub fn get_min_row_buffer_size(&self) -> u64 {
        self.row_buffer_size.min(MIN_ROW_BUFFER_SIZE)
    }

    /// Estimates the coordinator's memory for tasks and lookups.
    pub fn estimate_task_memory(&self) -> u64 {
        // Annotations wait for their own memory.
        if self.is_annotation {
            return 0;
        }
        let is_regions = matches!(self.target.form, TargetForm::Regions);
        let variant_count = if is_regions { 0 } else { self.target.loci.len() as u64 };
        self.sites.iter().map(PlannedSite::count_tasks).sum::<usize>() as u64 * TASK_MEMORY_SIZE
            + variant_count * (VARIANT_MEMORY_SIZE + self.datasets.len() as u64 * LOOKUP_MEMORY_SIZE)
    }

    pub fn get_task_dataset(&self, task_index: usize) -> &PlannedDataset {
        &self.datasets[self.tasks[task_index].dataset_index as usize]
    }

    /// Returns the sites whose data the query uses.
    pub fn list_queried_sites(&self) -> impl Iterator<Item = &Site> {
        let value_sites = self.value_plan.as_ref().map_or(&[][..], |plan| &plan.sites);
        let frequency_sites = self.frequency_plan.as_ref().map_or(&[][..], |plan| &plan.sites);
        let is_queried = |&(index, site): &(usize, &PlannedSite)| {
            site.is_queried()
                || frequency_sites.get(index).is_some_and(PlannedSite::is_queried)
                || value_sites.iter().any(|other| other.site.id == site.site.id)
        };
        self.sites.iter().enumerate().filter(is_queried).map(|(_, site)| &*site.site)
    }

    pub fn get_ploidy(&self, contig_index: u32) -> ContigPloidy {
        ContigPloidy::new(self.scope.get_build_name(), &self.target.contigs[contig_index as usize].key)
    }
}
