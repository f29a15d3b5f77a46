//! Turns a planned task into the message that a worker runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use fedvar_api::query::QueryKind;
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, intersect_intervals};
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_protocol::task::{EvaluationOptions, Lookup, Operation, Selection, Task, TaskSpec};

use super::split::PlannedTask;
use super::{Locus, Plan, TargetForm, Work};

/// A builder forgets its specs once they have this many lookups, selections, excluded variants and values of `people`.
const MAX_KEPT_ITEM_COUNT: usize = 100_000;
/// This many bases of a filter's patterns count as one item.
const PATTERN_ITEM_LENGTH: usize = 256;

#[derive(Default)]
pub(super) struct EarlyPositions {
    /// Each with its contig index, in ascending order.
    positions: Vec<(u32, u64)>,
    /// The datasets whose tasks get `positions`.
    dataset_indexes: BTreeSet<usize>,
}

impl EarlyPositions {
    fn get_positions(&self, dataset_index: u32) -> &[(u32, u64)] {
        if self.dataset_indexes.contains(&(dataset_index as usize)) { &self.positions } else { &[] }
    }
}

/// All that a task's spec depends on, apart from its plan.
#[derive(PartialEq, Eq, Hash)]
struct SpecKey {
    work: Work,
    contig_index: u32,
    lift_index: Option<usize>,
    adds_counts: bool,
    reports_coverage: bool,
    is_only_task: bool,
    early_position_count: usize,
}

/// Builds the tasks of one plan, so that those with the same work for different datasets share their spec.
#[derive(Default)]
pub(crate) struct TaskBuilder {
    specs: foldhash::HashMap<SpecKey, Arc<TaskSpec>>,
    item_count: usize,
}

impl TaskBuilder {
    /// Returns the task that a worker runs. Its right margin is at least `min_margin`.
    pub fn build_task(&mut self, plan: &Plan, task_index: usize, min_margin: u64) -> Task {
        if self.item_count > MAX_KEPT_ITEM_COUNT {
            *self = Self::default();
        }
        let (task, planned) = (&plan.tasks[task_index], plan.get_task_dataset(task_index));
        let key = SpecKey {
            work: task.work.clone(),
            contig_index: task.contig_index,
            lift_index: planned.lift_index,
            adds_counts: planned.adds_counts,
            reports_coverage: plan.reports_coverage(task_index),
            is_only_task: planned.tasks.len() == 1,
            early_position_count: (plan.early_positions.read().as_ref())
                .map_or(0, |early| early.get_positions(task.dataset_index).len()),
        };
        let spec = self.specs.entry(key).or_insert_with(|| {
            let spec = plan.build_spec(task_index);
            self.item_count += spec.options.excluded_variants.len() + spec.options.possibly_rare_variants.len();
            let patterns = spec.options.filter.iter().flat_map(|filter| [&filter.reference, &filter.alternate]);
            self.item_count += patterns.flatten().map(|pattern| pattern.len() / PATTERN_ITEM_LENGTH).sum::<usize>();
            self.item_count += spec.people.conditions.iter().flat_map(|(_, condition)| condition.iter_values()).count();
            self.item_count += spec.people.declarations.len() + spec.people.user_groups.len();
            self.item_count += if let Operation::Lookup(lookups) = &spec.operation { lookups.len() } else { 1 };
            Arc::new(spec)
        });
        let right_margin = task.right_margin.max(min_margin);
        Task { dataset: planned.dataset.version, right_margin, spec: spec.clone() }
    }
}

impl Locus {
    /// Returns `None` for a region.
    pub(super) fn build_lookup(&self, contig: &ContigKey) -> Option<Lookup> {
        let lookup = Lookup::new(contig, self.variant.clone()?, self.other_reading.clone(), self.interval);
        Some(lookup.with_surroundings(self.surroundings?))
    }
}

impl Plan {
    fn build_spec(&self, task_index: usize) -> TaskSpec {
        let (task, planned) = (&self.tasks[task_index], self.get_task_dataset(task_index));
        let contig = self.target.contigs[task.contig_index as usize].key.clone();
        let build_lookup = |locus_index| self.target.get_locus(planned.lift_index, locus_index)?.build_lookup(&contig);
        let operation = match (&task.work, self.get_dataset_kind(task.dataset_index as usize)) {
            (Work::Lookups(locus_indexes), _) => {
                Operation::Lookup(locus_indexes.clone().filter_map(build_lookup).collect())
            }
            // One carrier does not decide a dosage.
            (&Work::Selection(selection), _) if self.echo.min_dosage > Some(1) => Operation::Count(selection),
            (&Work::Selection(selection), QueryKind::Exists) => Operation::Exists(selection),
            (&Work::Selection(selection), QueryKind::Count) => Operation::Count(selection),
            (&Work::Selection(selection), QueryKind::Records) => Operation::Rows(selection),
        };
        TaskSpec {
            contig,
            is_only_task: planned.tasks.len() == 1,
            options: self.build_options(task_index).into(),
            people: self.people.clone(),
            coverage_intervals: match self.reports_coverage(task_index) {
                true => self.list_regions(task.contig_index),
                false => Vec::new(),
            },
            early_positions: match operation {
                Operation::Rows(selection) => self.select_early_positions(task, selection),
                _ => Vec::new(),
            },
            operation,
            set_operation: self.get_set_operation(),
        }
    }

    /// Returns the kind of answer that a dataset gives.
    pub fn get_dataset_kind(&self, dataset_index: usize) -> QueryKind {
        if self.datasets[dataset_index].adds_counts { self.echo.kind } else { QueryKind::Exists }
    }

    /// Returns whether a task is the first for the regions of its dataset and contig.
    pub fn reports_coverage(&self, task_index: usize) -> bool {
        let identify_contig = |index: usize| (self.tasks[index].dataset_index, self.tasks[index].contig_index);
        matches!(self.target.form, TargetForm::Regions)
            && task_index.checked_sub(1).map(identify_contig) != Some(identify_contig(task_index))
            && !self.list_regions(self.tasks[task_index].contig_index).is_empty()
    }

    /// Makes later row tasks of `dataset_indexes` include the baselines at `positions`, each with its contig index.
    /// Returns whether one of them is new.
    ///
    /// `positions` must include those of these datasets' own rows, because a worker of version 0.2 lists no others.
    pub fn add_early_positions(
        &self,
        positions: Vec<(u32, u64)>,
        dataset_indexes: impl IntoIterator<Item = usize>,
    ) -> bool {
        let mut early = self.early_positions.write();
        let early = early.get_or_insert_default();
        early.dataset_indexes.extend(dataset_indexes);
        let all_positions = &mut early.positions;
        let previous_count = all_positions.len();
        all_positions.extend(positions);
        all_positions.sort_unstable();
        all_positions.dedup();
        all_positions.len() > previous_count
    }

    pub fn has_early_positions(&self) -> bool {
        self.early_positions.read().is_some()
    }

    fn select_early_positions(&self, task: &PlannedTask, selection: Selection) -> Vec<u64> {
        let early = self.early_positions.read();
        let positions = early.as_ref().map_or(&[][..], |early| early.get_positions(task.dataset_index));
        let [start, end] = [selection.min_position, selection.interval.start]
            .map(|bound| positions.partition_point(|&position| position < (task.contig_index, bound)));
        positions.get(start..end).unwrap_or_default().iter().map(|&(_, position)| position).collect()
    }

    fn list_regions(&self, contig_index: u32) -> Vec<Interval> {
        let loci = &self.target.loci[self.target.loci.partition_point(|locus| locus.contig_index < contig_index)..];
        let loci = loci.iter().take_while(|locus| locus.contig_index == contig_index);
        let regions = loci.map(|locus| locus.interval).collect::<Vec<_>>();
        match self.target.consequences.filters.get(contig_index as usize) {
            Some(filter) => intersect_intervals(&regions, filter.get_required_intervals()),
            None => regions,
        }
    }

    /// See [`EvaluationOptions::counts_crossing_alleles`].
    fn counts_crossing_alleles(&self, task: &PlannedTask) -> bool {
        let get_name = |contig_index: u32| self.target.contigs[contig_index as usize].key.as_str();
        let Some(selection) = task.work.get_selection().filter(|_| get_name(task.contig_index) == "X") else {
            return false;
        };
        let has_next_base = |region: PseudoautosomalRegion| {
            let base = Interval::new(region.on_y.end + 1, region.on_y.end + 1);
            self.target.loci.iter().any(|locus| locus.interval.contains(base) && get_name(locus.contig_index) == "Y")
        };
        let assembly = HumanAssembly::from_name(&self.scope.assembly.id);
        let regions = assembly.into_iter().flat_map(PseudoautosomalRegion::list_regions);
        let mut regions = regions.filter(|region| region.on_x.overlaps(selection.interval)).peekable();
        regions.peek().is_some() && regions.all(has_next_base)
    }

    fn build_options(&self, task_index: usize) -> EvaluationOptions {
        let (filter, excluded_variants) = self.build_task_filter(task_index);
        let task = &self.tasks[task_index];
        let kind = self.get_dataset_kind(task.dataset_index as usize);
        EvaluationOptions {
            filter,
            consequences: self.build_consequence_filter(task_index),
            excluded_variants,
            possibly_rare_variants: self.select_possibly_rare_variants(task_index),
            max_rare_carrier_count: self.common_variants.read().max_rare_carrier_count,
            counts_crossing_alleles: self.counts_crossing_alleles(task),
            ..self.build_unfiltered_options(kind == QueryKind::Exists)
        }
    }

    pub fn build_unfiltered_options(&self, is_existence_test: bool) -> EvaluationOptions {
        EvaluationOptions {
            pass_only: self.echo.pass_only,
            min_dosage: self.echo.min_dosage.unwrap_or(1),
            calls: match self.echo.calls.unwrap_or_default() {
                fedvar_api::query::Calls::All => fedvar_evaluate::CallFilter::All,
                fedvar_api::query::Calls::HighQuality => fedvar_evaluate::CallFilter::HighQuality,
            },
            filter: None,
            consequences: None,
            excluded_variants: Vec::new(),
            possibly_rare_variants: Vec::new(),
            max_rare_carrier_count: 0,
            lists_possible_intervals: self.lists_possible_intervals,
            returns_carriers: self.echo.combine.is_some(),
            is_existence_test,
            is_count_only: self.summed_loci.is_some() || self.max_rare_frequency.is_some() && self.has_row_tasks(),
            skips_witnesses: false,
            counts_crossing_alleles: false,
            lists_segments: false,
            searches_breakends: false,
            min_end: 0,
        }
    }
}
