//! Turns a request and a catalog snapshot into tasks. Planning reads no file and no index.

mod cost;
mod coverage;
mod feasibility;
mod margin;
mod scope;
mod split;
mod target;
mod task;

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fedvar_api::filter::RowFilter;
use fedvar_api::query::{Matching, QueryKind, QueryRequest, UnconsultedReason};
use fedvar_evaluate::Coverage;
use fedvar_genome::filter::VariantFilter;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal, Site};
use fedvar_protocol::dataset::{AnswerDetail, Dataset};
use fedvar_protocol::task::WorkClass;
use fedvar_protocol::tuning::QueryTuning;
use fedvar_reference::ReferenceStore;

use self::cost::{DatasetCost, classify_cost};
use self::coverage::{ContigPloidy, find_searched_contig};
use self::scope::resolve_scope;
use self::split::TaskSplitter;
pub(crate) use self::split::{PlannedTask, Work};
pub(crate) use self::target::{Locus, TargetForm, format_variant};
use self::target::{Target, TargetResolver};
use crate::QueryError;
use crate::request::validate_request;

const SMALL_PLAN_TIMEOUT: Duration = Duration::from_secs(10);
const LARGE_PLAN_TIMEOUT: Duration = Duration::from_secs(600);
const TASK_MEMORY_SIZE: u64 = 160;
const MAX_TASK_COUNT: usize = 2_000_000;
/// Bounds the entries of `variants` times the registered datasets, which each entry's result can name.
const MAX_LOOKUP_COUNT: usize = 4_000_000;

pub(crate) struct PlannedDataset {
    pub dataset: Arc<Dataset>,
    pub site_index: usize,
    /// How many of the target's contigs the dataset has.
    pub coverage: Coverage,
    /// False if its `max_detail` is below the query's kind. It then decides only the verdict.
    pub adds_counts: bool,
    /// Indexes into [`Plan::tasks`], in row order. Empty only if the dataset is uncovered.
    pub tasks: Range<usize>,
    pub cost: DatasetCost,
}

pub(crate) struct PlannedSite {
    pub site: Arc<Site>,
    /// Indexes into [`Plan::datasets`].
    pub datasets: Range<usize>,
    /// Indexes into [`Plan::tasks`].
    pub tasks: Range<usize>,
}

pub(crate) struct Plan {
    pub catalog_version: u64,
    pub matching: Matching,
    /// The request with its target normalized.
    pub echo: QueryRequest,
    pub matcher: Option<VariantFilter>,
    pub target: Target,
    pub sites: Vec<PlannedSite>,
    pub datasets: Vec<PlannedDataset>,
    pub unconsulted_datasets: Vec<(Name, UnconsultedReason)>,
    pub tasks: Vec<PlannedTask>,
    pub class: WorkClass,
    pub timeout: Duration,
    /// The most bytes of row batches that the query holds or has requested.
    pub row_buffer_size: u64,
    /// See [`Self::set_early_positions`].
    early_positions: OnceLock<Vec<(u32, u64)>>,
}

pub(crate) async fn build_plan(
    request: &QueryRequest,
    principal: &Principal,
    catalog: &Catalog,
    references: &ReferenceStore,
    tuning: &QueryTuning,
    decode_thread_count: Option<u32>,
) -> Result<Plan, QueryError> {
    validate_request(request)?;
    let matcher = request.filter.as_ref().map(RowFilter::build_matcher).transpose().map_err(QueryError::malformed)?;
    let scope = resolve_scope(request, principal, catalog)?;
    let lookup_count = request.variants.as_ref().map_or(0, Vec::len) * catalog.datasets.len();
    if lookup_count > MAX_LOOKUP_COUNT {
        return Err(QueryError::too_large(format!(
            "variants can have at most {} entries in a catalog of {} datasets",
            MAX_LOOKUP_COUNT / catalog.datasets.len(),
            catalog.datasets.len()
        )));
    }
    let reference = match &scope.assembly.reference {
        Some(pinned_reference) => Some(references.open_reference(pinned_reference).await?),
        None => None,
    };
    let mut echo = request.clone();
    echo.assembly = scope.assembly.id.to_string();
    let resolver = TargetResolver { scope: &scope, reference: reference.as_deref(), references };
    let target = resolver.resolve_target(&mut echo).await?;
    let is_normalized = reference
        .is_some_and(|reference| target.contigs.iter().all(|contig| reference.get_contig(&contig.key).is_some()));

    let mut plan = Plan {
        catalog_version: catalog.version,
        matching: if is_normalized { Matching::Normalized } else { Matching::Trimmed },
        echo,
        matcher,
        target,
        sites: Vec::with_capacity(catalog.sites.len()),
        datasets: Vec::with_capacity(scope.datasets.len()),
        unconsulted_datasets: scope.unconsulted_datasets,
        tasks: Vec::with_capacity(scope.datasets.len()),
        class: WorkClass::Interactive,
        timeout: Duration::ZERO,
        row_buffer_size: tuning.row_buffer_kib << 10,
        early_positions: OnceLock::new(),
    };
    for datasets in scope.datasets.chunk_by(|left, right| left.site == right.site) {
        let site_id = &datasets[0].site;
        let site =
            catalog.sites.get(site_id).ok_or_else(|| QueryError::internal(format!("site {site_id} is missing")))?;
        let (first_dataset, first_task) = (plan.datasets.len(), plan.tasks.len());
        datasets.iter().try_for_each(|dataset| plan.push_dataset(dataset, tuning))?;
        let (datasets, tasks) = (first_dataset..plan.datasets.len(), first_task..plan.tasks.len());
        plan.sites.push(PlannedSite { site: site.clone(), datasets, tasks });
    }
    let site_byte_counts: Vec<_> = plan.sites.iter().map(|site| plan.sum_site_bytes(site)).collect();
    plan.class = classify_cost(
        &site_byte_counts,
        plan.datasets.iter().map(|dataset| dataset.cost),
        tuning.negligible_plan_kib << 10,
    );
    let is_small = plan.class == WorkClass::Interactive && plan.estimate_min_duration_s(decode_thread_count) < 1.0;
    let default_timeout = if is_small { SMALL_PLAN_TIMEOUT } else { LARGE_PLAN_TIMEOUT };
    plan.timeout = request.timeout_s.map_or(default_timeout, Duration::from_secs_f64);
    plan.check_feasibility(decode_thread_count)?;
    Ok(plan)
}

impl Plan {
    fn push_dataset(&mut self, dataset: &Arc<Dataset>, tuning: &QueryTuning) -> Result<(), QueryError> {
        let (dataset_index, first_task) = (self.datasets.len() as u32, self.tasks.len());
        let adds_counts = match self.echo.kind {
            QueryKind::Exists => true,
            QueryKind::Count => dataset.max_detail >= AnswerDetail::Count,
            QueryKind::Records => dataset.max_detail >= AnswerDetail::Records,
        };
        let kind = if adds_counts { self.echo.kind } else { QueryKind::Exists };
        let (mut coverage, mut cost, mut first_locus) = (None::<Coverage>, DatasetCost::default(), 0);
        for loci in self.target.loci.chunk_by(|left, right| left.contig_index == right.contig_index) {
            let contig_index = loci[0].contig_index;
            let key = &self.target.contigs[contig_index as usize].key;
            let contig_coverage = if dataset.contigs.contains_key(key) { Coverage::Whole } else { Coverage::None };
            coverage = Some(coverage.map_or(contig_coverage, |coverage| coverage.combine(contig_coverage)));
            let find_contig = |locus: &Locus| find_searched_contig(dataset, key, locus);
            let is_searched = |locus: &Locus| contig_coverage == Coverage::Whole || find_contig(locus).is_some();
            let covered_loci: smallvec::SmallVec<[_; 1]> =
                loci.iter().zip(first_locus..).filter(|(locus, _)| is_searched(locus)).collect();
            first_locus += loci.len() as u32;
            let Some(contig) = covered_loci.first().and_then(|(locus, _)| find_contig(locus)) else { continue };
            cost.add_loci(dataset, contig, covered_loci.iter().map(|(locus, _)| *locus), kind);
            let mut splitter =
                TaskSplitter::new(&mut self.tasks, (dataset_index, dataset), (contig_index, contig), kind, tuning);
            for (locus, locus_index) in covered_loci {
                match locus.variant {
                    Some(_) => splitter.push_lookup(locus_index, locus.interval.start),
                    None => splitter.push_region(locus.interval, locus.repeat_margin),
                }
            }
            if self.tasks.len() > MAX_TASK_COUNT {
                return Err(QueryError::too_large(format!(
                    "the plan exceeds {MAX_TASK_COUNT} tasks; query fewer regions, sites or datasets at a time"
                )));
            }
        }
        self.datasets.push(PlannedDataset {
            dataset: dataset.clone(),
            site_index: self.sites.len(),
            coverage: coverage.unwrap_or(Coverage::None),
            adds_counts,
            tasks: first_task..self.tasks.len(),
            cost,
        });
        Ok(())
    }

    fn sum_site_bytes(&self, site: &PlannedSite) -> u64 {
        self.datasets[site.datasets.clone()].iter().map(|dataset| dataset.cost.byte_count).sum()
    }

    /// Returns whether the tasks return row batches.
    pub fn has_row_tasks(&self) -> bool {
        self.echo.kind == QueryKind::Records && matches!(self.target.form, TargetForm::Regions)
    }

    pub fn estimate_row_bytes(&self) -> u64 {
        self.datasets.iter().map(|dataset| dataset.cost.row_byte_count).sum()
    }

    /// Datasets share an unknown part of their variants, so this is the geometric mean of the two extremes.
    pub fn estimate_row_count(&self) -> u64 {
        let max_byte_count = self.datasets.iter().map(|dataset| dataset.cost.row_byte_count).max().unwrap_or(0);
        (max_byte_count as f64 * self.estimate_row_bytes() as f64).sqrt() as u64 / cost::ROW_SIZE
    }

    pub fn estimate_row_buffer_size(&self) -> u64 {
        self.estimate_row_bytes().min(self.row_buffer_size)
    }

    /// Estimates the coordinator's memory for tasks and lookups.
    pub fn estimate_task_memory(&self) -> u64 {
        let is_regions = matches!(self.target.form, TargetForm::Regions);
        let lookup_count = if is_regions { 0 } else { self.target.loci.len() * self.datasets.len() };
        (self.tasks.len() + lookup_count) as u64 * TASK_MEMORY_SIZE
    }

    pub fn get_task_dataset(&self, task_index: usize) -> &PlannedDataset {
        &self.datasets[self.tasks[task_index].dataset_index as usize]
    }

    /// Returns the sites whose data the query uses.
    pub fn list_queried_sites(&self) -> impl Iterator<Item = &Site> {
        self.sites.iter().filter(|site| !site.tasks.is_empty()).map(|site| &*site.site)
    }

    pub fn get_ploidy(&self, contig_index: u32) -> ContigPloidy {
        ContigPloidy::new(&self.echo.assembly, &self.target.contigs[contig_index as usize].key)
    }
}
