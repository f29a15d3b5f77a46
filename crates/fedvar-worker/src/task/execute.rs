//! Runs one task: finds its people, and adds to its operation the parts that lie elsewhere.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fedvar_evaluate::{CombinedPeople, Group, RowBatch, RowKey, SampleSet, SetOperation};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_protocol::task::{
    DataFailure, EvaluationOptions, Lookup, LookupResult, Operation, PeopleQuery, Selection, Task, TaskAnswer,
    TaskError, TaskOutput, TaskSpec,
};
use fedvar_storage::ReadContext;
use futures::future::try_join_all;

use crate::dataset::people::ContigPeople;
use crate::source::site_access::SiteAccess;
use crate::source::versions::{DatasetAccess, ObjectKind};
use crate::task::breakends::add_intronic_breakends;
use crate::task::composites::add_related_composites;
use crate::task::context::{PartAnswer, SourceUsage, TaskContext};
use crate::task::early_rows::{answer_with_repeats, list_rows_by_position};
use crate::task::groups::{PeopleGroups, divide_people};
use crate::task::hidden_calls::{add_unfiltered_answer, create_unfiltered_task};
use crate::task::long_intervals::add_long_intervals;
use crate::task::pseudoautosomal::{CrossingSearch, add_crossing_evidence, list_regions_on_x};
use crate::task::region_sums::keep_region_sums;
use crate::task::segments::add_divided_variants;
use crate::task::split::answer_operation;
use crate::task::uncounted_evidence::remove_uncounted_evidence;
use crate::task::unknown_values::{add_undecided_people, create_carrier_task};
use crate::worker::Worker;

/// A row must fit into a stored chunk of 32 MiB.
const MAX_ROW_ALLELE_SIZE: usize = 31 << 20;

pub(crate) async fn execute_task(
    worker: Arc<Worker>,
    query_id: u128,
    task: Task,
    read_context: ReadContext,
) -> Result<TaskOutput, TaskError> {
    let dataset = worker.datasets.get_dataset(task.dataset).await?;
    let access = DatasetAccess { site: SiteAccess::new(worker, &dataset.definition.site, read_context)?, dataset };
    if access.dataset.versions.has_changed_object() {
        Box::pin(access.confirm_changed_objects()).await?;
    }
    let (site, dataset_id) = (&access.site, &access.dataset.definition.id);
    let outcome = if task.people.group_by.is_empty() {
        answer_task(&access, &task, query_id, Arc::default()).await
    } else {
        let start_attempt = |group_attempt| {
            let usage = Arc::new(SourceUsage { group_attempt, ..SourceUsage::default() });
            (answer_task(&access, &task, query_id, usage.clone()), move || usage.has_read_site.load(Ordering::Relaxed))
        };
        let is_site_silent = |duration| site.reader.is_silent_for(duration);
        Box::pin(site.worker.group_memory.run_task(&site.site.id, is_site_silent, start_attempt)).await
    };
    if let Ok(output) = &outcome {
        keep_region_sums(&access, &task, &output.answer);
    }
    match &outcome {
        Ok(output) if output.has_read_site => site.reader.record_content_error(dataset_id, None),
        Err(TaskError::InvalidData(error @ (DataFailure::InvalidFile { .. } | DataFailure::InvalidSummary { .. }))) => {
            site.reader.record_content_error(dataset_id, Some(error.to_string()))
        }
        _ => {}
    }
    outcome
}

async fn answer_task(
    access: &DatasetAccess,
    task: &Task,
    query_id: u128,
    usage: Arc<SourceUsage>,
) -> Result<TaskOutput, TaskError> {
    let mut groups = divide_people(access, task, query_id, &usage).await?;
    let undecided_people = groups.as_mut().map(|groups| std::mem::take(&mut groups.undecided_people));
    let Some(people) = undecided_people.filter(|people| !people.is_empty()) else {
        return answer_groups(access, task, query_id, usage, groups).await;
    };
    let answer_both = async {
        let undecided_group = groups.as_ref().map(|groups| groups.replace_people(people));
        let undecided =
            answer_groups(access, &create_carrier_task(task), query_id, usage.clone(), undecided_group).await?;
        let mut output = answer_groups(access, task, query_id, usage, groups).await?;
        output.max_left_shift = output.max_left_shift.max(undecided.max_left_shift);
        add_undecided_people(&mut output.answer, undecided.answer);
        Ok(output)
    };
    Box::pin(answer_both).await
}

/// Returns a further evaluation of the target of `task`, which reports no coverage and leaves its people uncounted.
pub(super) fn derive_task(
    task: &Task,
    operation: Operation,
    options: EvaluationOptions,
    set_operation: Option<SetOperation>,
) -> Task {
    let spec = TaskSpec {
        contig: task.contig.clone(),
        operation,
        options: options.into(),
        people: PeopleQuery::default(),
        coverage_intervals: Vec::new(),
        early_positions: Vec::new(),
        is_only_task: false,
        set_operation,
    };
    Task { spec: spec.into(), ..task.clone() }
}

async fn answer_groups(
    access: &DatasetAccess,
    task: &Task,
    query_id: u128,
    usage: Arc<SourceUsage>,
    groups: Option<PeopleGroups>,
) -> Result<TaskOutput, TaskError> {
    let unknown_value_indexes = groups.as_ref().map(|groups| groups.unknown_value_indexes.clone()).unwrap_or_default();
    let execution = Execution { task, access, query_id, groups, usage };
    let PartAnswer { value: mut answer, mut max_left_shift } = execution.answer_target().await?;
    if let Some(unfiltered_task) = create_unfiltered_task(task, &answer) {
        let groups = execution.groups.as_ref().map(|groups| groups.replace_people(execution.list_people()));
        let second_execution =
            Execution { task: &unfiltered_task, groups, usage: execution.usage.clone(), ..execution };
        let unfiltered = Box::pin(second_execution.answer_target()).await?;
        max_left_shift = max_left_shift.max(unfiltered.max_left_shift);
        add_unfiltered_answer(task, &mut answer, unfiltered.value);
    }
    let (answer, combined_people) = match task.set_operation {
        Some(operation) => Box::pin(execution.combine_people(answer, operation)).await?,
        None => (answer, Vec::new()),
    };
    let groups = execution.groups.filter(|_| !task.people.group_by.is_empty());
    Ok(TaskOutput {
        answer,
        group_values: groups.into_iter().flat_map(|groups| groups.sets).map(|(values, _)| values).collect(),
        max_left_shift,
        has_read_site: execution.usage.has_read_site.load(Ordering::Relaxed),
        data_age_ms: execution.usage.data_age_ms.load(Ordering::Relaxed),
        combined_people,
        unknown_value_indexes,
    })
}

struct Execution<'a> {
    task: &'a Task,
    access: &'a DatasetAccess,
    query_id: u128,
    groups: Option<PeopleGroups>,
    usage: Arc<SourceUsage>,
}

impl Execution<'_> {
    async fn answer_target(&self) -> Result<PartAnswer, TaskError> {
        let Self { task, access, .. } = *self;
        let mut answer = match &task.operation {
            Operation::Lookup(lookups) if lookups.iter().any(Lookup::is_breakend) => {
                Box::pin(self.look_up_with_mates(lookups)).await?
            }
            Operation::Lookup(_) => answer_operation(&self.open_own_contig().await?, &task.operation).await?,
            &(Operation::Exists(selection) | Operation::Count(selection) | Operation::Rows(selection)) => {
                Box::pin(self.answer_region(selection)).await?
            }
        };
        if let (Operation::Lookup(lookups), TaskAnswer::Lookup(results)) = (&task.operation, &mut answer.value) {
            for search in CrossingSearch::list_searches(&access.dataset.definition.assembly, &task.contig, lookups) {
                let Some(context) = self.open_contig(&ContigKey::new("Y")).await? else { break };
                Box::pin(search.add_hits(&context, results.isolate_result(search.lookup_index))).await?;
            }
        }
        if access.has_long_intervals().await?
            && let Some(context) = self.open_contig(&task.contig).await?
        {
            Box::pin(add_long_intervals(&context, &task.operation, || self.list_people(), &mut answer.value)).await?;
        }
        if access.dataset.definition.hides_uncounted_evidence() {
            remove_uncounted_evidence(&mut answer.value);
        }
        Ok(answer)
    }

    /// Returns `None` if the dataset does not have `contig`.
    async fn open_contig(&self, contig: &ContigKey) -> Result<Option<TaskContext>, TaskError> {
        let Some(contig_number) = self.access.dataset.find_contig_number(contig) else { return Ok(None) };
        // No file is read on a contig without records, so the first one's version stands for the dataset's.
        if self.access.dataset.contigs[contig_number as usize].has_no_parts
            && !self.access.dataset.files.files.is_empty()
            && let Some(check) = self.access.confirm_version(ObjectKind::Data.identify(0), &self.usage.data_age_ms)
        {
            self.usage.has_read_site.store(true, Ordering::Relaxed);
            check.await?;
        }
        let people = self.access.get_people(contig_number).await?;
        let people = match &people.refinement {
            Some((refined, intervals)) if *contig != self.task.contig || self.overlaps_task(intervals) => {
                refined.clone()
            }
            _ => people,
        };
        Ok(Some(self.create_context(contig_number, people)))
    }

    fn overlaps_task(&self, intervals: &[Interval]) -> bool {
        let is_overlapping = |interval| overlaps_any(intervals, interval);
        self.task.coverage_intervals.iter().copied().any(is_overlapping)
            || match &self.task.operation {
                Operation::Lookup(lookups) => lookups.iter().any(|lookup| is_overlapping(lookup.enclose_intervals())),
                operation => operation.get_selection().is_some_and(|selection| is_overlapping(selection.interval)),
            }
    }

    fn create_context(&self, contig_number: u32, people: Arc<ContigPeople>) -> TaskContext {
        let groups = match &self.groups {
            None => people.remaining_people.clone(),
            Some(PeopleGroups { sets, cohorts, .. }) => {
                let groups =
                    sets.iter().map(|(_, set)| Group::new(set.clone(), &people.strata).with_cohorts(cohorts.clone()));
                let groups: Arc<[_]> =
                    groups.map(|group| group.with_withdrawn(people.withdrawn_people.clone())).collect();
                (groups.len() > 1 || cohorts.is_some() || !groups[0].is_everybody(&people.strata)).then_some(groups)
            }
        };
        TaskContext {
            access: self.access.clone(),
            query_id: self.query_id,
            contig_number,
            right_margin: self.task.right_margin,
            people,
            groups,
            options: self.task.options.clone(),
            usage: self.usage.clone(),
            counted_selection: None,
        }
    }

    /// The carriers of a region do not depend on the strata, so those of refined strata can come from stored totals.
    /// A stored stratum has the gaps of all its people, so genotypes that it shows need no refinement either.
    async fn find_unrefined_hit(&self, context: &TaskContext) -> Result<Option<PartAnswer>, TaskError> {
        let operation = &self.task.operation;
        if !context.people.strata.is_refined
            || context.people.coverage.has_ploidies()
            || context.create_evaluator().withholds_calls()
            || matches!(operation, Operation::Rows(_))
        {
            return Ok(None);
        }
        let context = self.create_context(context.contig_number, self.access.get_people(context.contig_number).await?);
        let answer = Box::pin(answer_with_repeats(&context, operation)).await?;
        let is_final = matches!(&answer.value, TaskAnswer::Region(answer) if answer.evidence.counts.has_carrier || answer.evidence.witnesses.has_witness && !answer.lacks_required_witness);
        Ok(is_final.then_some(answer))
    }

    fn describe_missing_contig(&self) -> TaskError {
        let dataset = self.access.dataset.definition.id.to_string();
        DataFailure::MissingContig { dataset, contig: self.task.contig.clone() }.into()
    }

    async fn open_own_contig(&self) -> Result<TaskContext, TaskError> {
        self.open_contig(&self.task.contig).await?.ok_or_else(|| self.describe_missing_contig())
    }

    async fn look_up_with_mates(&self, lookups: &[Lookup]) -> Result<PartAnswer, TaskError> {
        let mut mate_searches = Vec::new();
        for (index, lookup) in lookups.iter().enumerate() {
            if let Some((contig, search)) = lookup.create_mate_search(&self.task.contig)
                && let Some(context) = self.open_contig(&contig).await?
            {
                mate_searches.push(async move {
                    let answer = Box::pin(answer_operation(&context, &Operation::Lookup(vec![search]))).await?;
                    Ok((index, answer.value))
                });
            }
        }
        let has_all_mates = mate_searches.len() == lookups.len();
        let own_search = async {
            match self.open_contig(&self.task.contig).await? {
                Some(context) => answer_operation(&context, &self.task.operation).await,
                // The dataset does not cover the breakends, and is searched only for the variants at their mates.
                None if has_all_mates => {
                    let value = TaskAnswer::Lookup(lookups.iter().map(|_| LookupResult::default()).collect());
                    Ok(PartAnswer { value, max_left_shift: 0 })
                }
                None => Err(self.describe_missing_contig()),
            }
        };
        let (mut answer, mate_answers) = tokio::try_join!(own_search, try_join_all(mate_searches))?;
        if let TaskAnswer::Lookup(runs) = &mut answer.value {
            let mut results = std::mem::take(runs).into_vec();
            for (index, mate_answer) in mate_answers {
                let TaskAnswer::Lookup(mate_results) = mate_answer else { unreachable!("a lookup has results") };
                mate_results.into_vec().into_iter().for_each(|result| results[index].add_related_variants(result));
            }
            *runs = results.into_iter().collect();
        }
        Ok(answer)
    }

    async fn combine_people(
        &self,
        answer: TaskAnswer,
        operation: SetOperation,
    ) -> Result<(TaskAnswer, Vec<CombinedPeople>), TaskError> {
        let Some(context) = self.open_contig(&self.task.contig).await? else { return Ok((answer, Vec::new())) };
        let size = answer.estimate_size();
        let combine = move |context: &TaskContext| {
            let people = context.create_evaluator().combine_people(&answer, operation);
            (answer, people)
        };
        context.run_computation(size, combine).await
    }

    async fn answer_region(&self, selection: Selection) -> Result<PartAnswer, TaskError> {
        let TaskSpec { operation, coverage_intervals, early_positions, is_only_task, .. } = &*self.task.spec;
        if let Some((filter, reference)) =
            self.task.options.consequences.as_ref().zip(self.access.dataset.reference.as_ref())
        {
            filter.load_models(|transcript| reference.translate_transcript(&self.task.contig, transcript)?.ok());
        }
        let counted_selection = (*is_only_task && self.task.set_operation.is_none()).then_some(selection);
        let context = TaskContext { counted_selection, ..self.open_own_contig().await? };
        let mut answer = match self.find_unrefined_hit(&context).await? {
            Some(answer) => answer,
            None if early_positions.is_empty() => answer_with_repeats(&context, operation).await?,
            None => Box::pin(list_rows_by_position(&context, selection, early_positions)).await?,
        };
        if let TaskAnswer::Region(answer) = &mut answer.value {
            check_allele_sizes(&answer.rows)?;
            Box::pin(add_related_composites(&context, selection, answer)).await?;
            if !answer.segment_seeds.is_empty() {
                Box::pin(add_divided_variants(&context, answer)).await?;
            }
            if self.task.options.consequences.is_some() && self.access.dataset.definition.may_have_breakends() {
                Box::pin(add_intronic_breakends(&context, selection, || self.list_people(), answer)).await?;
            }
            for region in list_regions_on_x(&self.access.dataset.definition.assembly, &self.task.contig) {
                if region.on_x.overlaps(selection.interval)
                    && let Some(y_context) = self.open_contig(&ContigKey::new("Y")).await?
                {
                    Box::pin(add_crossing_evidence(&y_context, region, selection.interval, answer)).await?;
                }
            }
        }
        context.create_evaluator().finish_answer(operation, coverage_intervals, &mut answer.value);
        if let (TaskAnswer::Region(answer), true) = (&mut answer.value, is_only_task) {
            answer.count_people(matches!(operation, Operation::Exists(_)));
        }
        Ok(answer)
    }

    /// Returns the people whom the task counts, whether or not they are covered on its contig.
    fn list_people(&self) -> SampleSet {
        let Some(groups) = &self.groups else { return self.access.dataset.list_remaining_people() };
        let mut people = SampleSet::default();
        groups.sets.iter().for_each(|(_, set)| people.insert_all(set));
        people
    }
}

fn check_allele_sizes(rows: &RowBatch) -> Result<(), DataFailure> {
    let is_small = |(key, _): (RowKey<'_>, _)| key.reference.len() + key.alternate.len() <= MAX_ROW_ALLELE_SIZE;
    if rows.byte_count() <= MAX_ROW_ALLELE_SIZE || rows.iter().all(is_small) {
        return Ok(());
    }
    let cause = format!("the alleles of a row exceed {MAX_ROW_ALLELE_SIZE} bases; leave it out with filter.max_length");
    Err(DataFailure::InvalidRead { cause })
}
