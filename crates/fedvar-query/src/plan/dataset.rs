//! The tasks of one dataset.

use std::ops::Range;

use fedvar_api::query::{Combine, QueryKind, UnconsultedReason};
use fedvar_evaluate::Coverage;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_protocol::dataset::{AnswerDetail, Dataset, DatasetContig};
use fedvar_protocol::tuning::QueryTuning;

use super::cost::DatasetCost;
use super::coverage::find_searched_contig;
use super::dataset_handle::{DatasetHandle, DatasetList};
use super::scope::Scope;
use super::split::TaskSplitter;
use super::target::Target;
use super::{Locus, Plan, TargetForm};
use crate::QueryError;

const MAX_TASK_COUNT: usize = 2_000_000;
const MIN_LOOKUPS_PER_TASK: usize = 256;
const MAX_LOOKUPS_PER_TASK: usize = 1024;
/// With `combine` and `group_by`, each lookup returns a bitmap for each group.
const GROUPED_SET_LOOKUPS_PER_TASK: usize = 32;
/// Two tasks both read the KeyCounts page between them, which spans about 250 variants of a genome.
const ANNOTATED_LOOKUPS_PER_TASK: usize = 2048;
/// The tasks of a list grow so that it has about this many, beyond one for each run of each dataset.
const LOOKUP_TASK_COUNT: usize = 50_000;

/// Bounds the memory that the workers need for the unanswered tasks of one list.
const MAX_PENDING_LOOKUP_COUNT: usize = 2_000_000;
const MAX_PENDING_LOOKUP_TASK_COUNT: usize = 32_768;

#[derive(Clone)]
pub(crate) struct PlannedDataset {
    pub dataset: DatasetHandle,
    pub site_index: usize,
    /// How many of the target's contigs the dataset has.
    pub coverage: Coverage,
    /// False if its `max_detail` is below the query's kind, or for a region if it has `trust_index`. It then decides only the verdict.
    pub adds_counts: bool,
    /// The dataset is unverified for a type that the target can have.
    pub has_unverified_type: bool,
    /// For a dataset of another assembly, an index into [`Target::lifts`].
    pub lift_index: Option<usize>,
    /// Indexes into [`Plan::tasks`], in row order. Empty only if the dataset is uncovered.
    pub tasks: Range<usize>,
    pub cost: DatasetCost,
}

impl PlannedDataset {
    /// Returns whether an answer may name or count the dataset's variants near a queried one.
    pub fn discloses_other_variants(&self) -> bool {
        self.adds_counts && self.dataset.max_detail >= AnswerDetail::Count
    }
}

/// Consecutive loci of the target, which ascend on one contig of a dataset's assembly.
struct LocusGroup<'a> {
    first_index: u32,
    loci: Vec<&'a Locus>,
    /// By index into the scope's datasets.
    layouts: &'a [Option<DatasetContig>],
}

/// Plans datasets in a time that depends on their number of tasks, and not on the number of variants.
pub(super) struct DatasetPlanner<'a> {
    scope: &'a Scope,
    datasets: DatasetList,
    target: &'a Target,
    tuning: &'a QueryTuning,
    /// A dataset of another assembly is consulted if this many loci lift to it.
    min_lifted_count: usize,
    own_groups: Vec<LocusGroup<'a>>,
    /// For each of [`Target::lifts`].
    lifted_groups: Vec<Vec<LocusGroup<'a>>>,
}

impl<'a> DatasetPlanner<'a> {
    pub fn new(scope: &'a Scope, target: &'a Target, combine: Option<Combine>, tuning: &'a QueryTuning) -> Self {
        let lifted_groups = (0..target.lifts.len()).map(|index| group_loci(scope, target, Some(index))).collect();
        let min_lifted_count = if combine == Some(Combine::All) { target.loci.len() } else { 1 };
        Self {
            scope,
            datasets: DatasetList::new(&scope.datasets),
            target,
            tuning,
            min_lifted_count,
            own_groups: group_loci(scope, target, None),
            lifted_groups,
        }
    }

    /// Adds the dataset at `scope_index` to `plan`, as unconsulted if too little of the target lifts to its assembly.
    pub fn push_dataset(&self, plan: &mut Plan, scope_index: usize) -> Result<(), QueryError> {
        self.push_dataset_loci(plan, scope_index, std::slice::from_ref(&(0..u32::MAX)))
    }

    /// As [`Self::push_dataset`], with tasks only for the ascending `ranges` of locus indexes.
    pub fn push_dataset_loci(
        &self,
        plan: &mut Plan,
        scope_index: usize,
        mut ranges: &[Range<u32>],
    ) -> Result<(), QueryError> {
        let dataset = &self.scope.datasets[scope_index];
        let lift_index = self.target.lifts.iter().position(|lift| lift.assembly == dataset.assembly);
        let groups = lift_index.map_or(&self.own_groups, |index| &self.lifted_groups[index]);
        let lifted_count: usize = groups.iter().map(|group| group.loci.len()).sum();
        if let Some(index) = lift_index.filter(|_| lifted_count < self.min_lifted_count) {
            let detail = self.target.lifts[index].loci.iter().find_map(|locus| Some(locus.as_ref().err()?.to_string()));
            plan.unconsulted_datasets.push_dataset(dataset, (UnconsultedReason::OtherAssembly, detail));
            return Ok(());
        }
        let mut planned = PlannedDataset {
            dataset: self.datasets.create_handle(scope_index),
            site_index: plan.sites.len(),
            coverage: Coverage::None,
            adds_counts: plan.adds_counts(dataset),
            has_unverified_type: plan.has_target_type(dataset.get_unverified_types()),
            lift_index,
            tasks: plan.tasks.len()..plan.tasks.len(),
            cost: DatasetCost::default(),
        };
        let mut covered_count = 0;
        for group in groups {
            let layout = group.layouts.get(scope_index).and_then(Option::as_ref);
            covered_count += layout.map_or(0, |_| group.loci.len());
            let key = &self.target.contigs[group.loci[0].contig_index as usize].key;
            if let Some(layout) = layout.or_else(|| find_searched_contig(dataset, key, group.loci[0])) {
                let (start, end) = (group.first_index, group.first_index + group.loci.len() as u32);
                ranges = &ranges[ranges.partition_point(|range| range.end <= start)..];
                for range in ranges.iter().take_while(|range| range.start < end) {
                    let (first_index, end_index) = (range.start.max(start), range.end.min(end));
                    let loci = &group.loci[(first_index - start) as usize..(end_index - start) as usize];
                    self.push_tasks(plan, &mut planned, (first_index, loci), layout)?;
                }
            }
        }
        if covered_count > 0 {
            planned.coverage = if covered_count == self.target.loci.len() { Coverage::Whole } else { Coverage::Part };
        }
        plan.datasets.push(planned);
        Ok(())
    }

    fn push_tasks(
        &self,
        plan: &mut Plan,
        planned: &mut PlannedDataset,
        (first_index, loci): (u32, &[&Locus]),
        layout: &DatasetContig,
    ) -> Result<(), QueryError> {
        let kind = if planned.adds_counts { plan.echo.kind } else { QueryKind::Exists };
        let lookups_per_task = plan.compute_lookups_per_task(self.scope.datasets.len());
        let dataset = (plan.datasets.len() as u32, &**planned.dataset);
        let mut splitter =
            TaskSplitter::new(&mut plan.tasks, dataset, (loci[0].contig_index, layout), kind, self.tuning);
        if loci[0].variant.is_some() {
            planned.cost.add_lookups(layout, loci);
            splitter.push_lookups(first_index, loci, lookups_per_task);
        } else {
            // A summary's totals include the calls that `min_cohort_size` withholds.
            let may_withhold_calls =
                !plan.people.is_everybody() && dataset.1.get_min_cohort_size(&plan.people.user_groups) > 1;
            let allows_totals = !may_withhold_calls || kind != QueryKind::Count;
            planned.cost.add_regions(dataset.1, layout, loci, kind, allows_totals);
            if dataset.1.may_have_breakends() {
                let extent = loci[0].interval.enclose(loci[loci.len() - 1].interval);
                planned.cost.add_scans(layout, self.target.list_breakend_intervals(loci[0].contig_index, extent));
            }
            if !allows_totals {
                splitter.limit_tasks_to_runs();
            }
            if !layout.is_summarized
                && let Ok(index) = self.scope.sites.binary_search_by_key(&&dataset.1.site, |(site, _)| &site.id)
                && let Some(rate) = self.scope.sites[index].0.max_bytes_per_second
            {
                splitter.limit_task_size(rate);
            }
            loci.iter().for_each(|locus| splitter.push_region(locus.interval, locus.repeat_margin));
        }
        planned.tasks.end = plan.tasks.len();
        if plan.tasks.len() > MAX_TASK_COUNT {
            return Err(QueryError::too_large(format!(
                "the plan exceeds {MAX_TASK_COUNT} tasks; query fewer regions, sites or datasets at a time"
            )));
        }
        Ok(())
    }
}

impl Plan {
    fn compute_lookups_per_task(&self, dataset_count: usize) -> usize {
        if self.echo.combine.is_some() && self.echo.group_by.is_some() {
            return GROUPED_SET_LOOKUPS_PER_TASK;
        }
        if self.is_annotation {
            return ANNOTATED_LOOKUPS_PER_TASK;
        }
        (self.target.loci.len() * dataset_count / LOOKUP_TASK_COUNT).clamp(MIN_LOOKUPS_PER_TASK, MAX_LOOKUPS_PER_TASK)
    }

    /// Returns the most tasks of lookups that one dataset may have without a result.
    pub fn compute_lookup_window(&self) -> usize {
        let dataset_share = MAX_PENDING_LOOKUP_COUNT.div_ceil(self.datasets.len());
        let max_task_count = MAX_PENDING_LOOKUP_TASK_COUNT.div_ceil(self.datasets.len());
        if self.target.loci.len() <= dataset_share {
            return max_task_count;
        }
        dataset_share.div_ceil(self.compute_lookups_per_task(self.datasets.len())).min(max_task_count)
    }

    /// See [`PlannedDataset::adds_counts`].
    pub fn adds_counts(&self, dataset: &Dataset) -> bool {
        let is_region_count = matches!(self.target.form, TargetForm::Regions) && self.echo.kind != QueryKind::Exists;
        let can_hide_carriers = is_region_count && dataset.trusts_index();
        dataset.max_detail >= self.get_required_detail() && !can_hide_carriers
    }

    /// The rows of a frequency plan are shown to nobody, so it needs only a dataset's counts.
    pub(super) fn get_required_detail(&self) -> AnswerDetail {
        match self.echo.kind {
            QueryKind::Exists => AnswerDetail::Exists,
            QueryKind::Records if self.max_rare_frequency.is_none() => AnswerDetail::Records,
            QueryKind::Count | QueryKind::Records => AnswerDetail::Count,
        }
    }
}

/// A breakend is a group of its own, because a dataset without its contig can have that of its mate.
fn group_loci<'a>(scope: &'a Scope, target: &'a Target, lift_index: Option<usize>) -> Vec<LocusGroup<'a>> {
    let is_breakend = |locus: &Locus| {
        locus.variant.as_ref().is_some_and(|variant| classify_allele(&variant.alternate) == AlleleKind::Breakend)
    };
    let (mut groups, mut previous) = (Vec::<LocusGroup>::new(), None::<&Locus>);
    for index in 0..target.loci.len() as u32 {
        let locus = target.get_locus(lift_index, index);
        let continues_group = previous.zip(locus).is_some_and(|(previous, locus)| {
            previous.contig_index == locus.contig_index
                && previous.interval.start <= locus.interval.start
                && !is_breakend(previous)
                && !is_breakend(locus)
        });
        match (locus, groups.last_mut()) {
            (Some(locus), Some(group)) if continues_group => group.loci.push(locus),
            (Some(locus), _) => {
                let layouts = &scope.compile_contig(&target.contigs[locus.contig_index as usize].key).layouts;
                groups.push(LocusGroup { first_index: index, loci: vec![locus], layouts });
            }
            (None, _) => {}
        }
        previous = locus;
    }
    groups
}
