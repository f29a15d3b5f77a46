//! Divides a dataset's people into the groups of a task, within a memory budget.

use std::sync::Arc;

use fedvar_evaluate::{Cohorts, SampleSet};
use fedvar_people::Truth;
use fedvar_protocol::task::{
    DataFailure, GroupValues, MAX_ENTRY_GROUP_COUNT, MAX_GROUP_PERSON_COUNT, Operation, SizeFailure, Task, TaskError,
};
use itertools::Itertools;

use crate::schedule::memory_budget::MemoryPermit;
use crate::source::sheet::get_sheet;
use crate::source::versions::DatasetAccess;
use crate::task::context::SourceUsage;
use crate::task::inferred_males::get_inferred_males;

/// A group has this many bitmaps: its people twice, its carriers and its covered people.
const SETS_PER_GROUP: u64 = 4;
/// The memory for the counts of one group in one lookup.
const GROUP_COUNTS_SIZE: u64 = 128;
/// With `combine`: the most bits in the carrier sets of all lookups and groups of one task.
const MAX_CARRIER_BIT_COUNT: u64 = SETS_PER_GROUP * MAX_GROUP_PERSON_COUNT;
/// A task whose groups need no more memory than this does not wait for it.
const MAX_UNRESERVED_SIZE: u64 = 512 << 10;

#[derive(Default)]
pub(super) struct PeopleGroups {
    /// Disjoint sets of people who are not withdrawn. There is at least one, and only a sole one can be empty.
    pub sets: Vec<(GroupValues, SampleSet)>,
    /// The people whom only unknown values keep out of `sets`.
    pub undecided_people: SampleSet,
    /// See [`fedvar_protocol::task::TaskOutput::unknown_value_indexes`].
    pub unknown_value_indexes: Vec<Vec<usize>>,
    pub memory: Option<MemoryPermit>,
    /// Set if the task tells some classes of a generalized sheet from others.
    pub cohorts: Option<Arc<Cohorts>>,
}

impl PeopleGroups {
    /// Returns one group of `people`, for a further evaluation of the same task.
    pub fn replace_people(&self, people: SampleSet) -> Self {
        Self { sets: vec![(Vec::new(), people)], cohorts: self.cohorts.clone(), ..Self::default() }
    }
}

/// Returns `None` if `task` is about everybody.
///
/// The groups are sorted by their values, because a coordinator adds up those of different workers by their index.
pub(super) async fn divide_people(
    access: &DatasetAccess,
    task: &Task,
    query_id: u128,
    usage: &SourceUsage,
) -> Result<Option<PeopleGroups>, TaskError> {
    let query = &task.people;
    if query.is_everybody() {
        return Ok(None);
    }
    let sheet = Box::pin(get_sheet(access, query, &usage.data_age_ms)).await?;
    let (mut groups, mut conditions, table) = (PeopleGroups::default(), Vec::new(), &sheet.table);
    for ((name, condition), values) in query.conditions.iter().zip(query.list_unchecked_values()) {
        let index = table.find_column(name).ok_or_else(|| DataFailure::UnknownColumn { name: name.clone() })?;
        conditions.push((index, condition));
        let unknown_indexes = values.into_iter().positions(|value| !table.iter_values(index).contains(value));
        groups.unknown_value_indexes.push(unknown_indexes.collect());
    }
    let truths = table.evaluate_conditions(conditions);
    let list_classes = |expected: Truth| truths.iter().positions(|&truth| truth == expected).collect_vec();
    if query.group_by.is_empty() || !truths.contains(&Truth::True) {
        groups.sets.push((vec![None; query.group_by.len()], sheet.collect_people(&list_classes(Truth::True))));
    } else {
        let group_classes = || table.group_classes(&list_classes(Truth::True), &query.group_by);
        let (mut classes_by_values, site) = (group_classes(), &access.site);
        let size = check_group_count(access, task, classes_by_values.len() as u64)?;
        if size > MAX_UNRESERVED_SIZE {
            // Thousands of tasks can wait, so none may hold its groups.
            drop(classes_by_values);
            let reservation =
                site.worker.group_memory.reserve_memory(&usage.group_attempt, &site.site.id, site.context.user, size);
            groups.memory = Some(Box::pin(reservation).await);
            classes_by_values = group_classes();
        }
        groups
            .sets
            .extend(classes_by_values.into_iter().map(|(values, indexes)| (values, sheet.collect_people(&indexes))));
    }
    groups.undecided_people = sheet.collect_people(&list_classes(Truth::Unknown));
    groups.cohorts = sheet.cohorts.clone().filter(|_| groups.sets.len() > 1 || !truths.iter().all_equal());
    if let Some(cohorts) =
        groups.cohorts.as_mut().filter(|_| !sheet.has_sexes && ["X", "Y"].contains(&task.contig.as_str()))
    {
        *cohorts = cohorts.with_inferred_males(Box::pin(get_inferred_males(access, query_id)).await?).into();
    }
    Ok(Some(groups))
}

/// Returns the memory that `task` needs for `group_count` groups, unless they exceed a limit.
fn check_group_count(access: &DatasetAccess, task: &Task, group_count: u64) -> Result<u64, DataFailure> {
    let dataset = &access.dataset.definition;
    let lookup_count = if let Operation::Lookup(lookups) = &task.operation { lookups.len() as u64 } else { 1 };
    let carrier_set_count = if task.options.returns_carriers { lookup_count } else { 0 };
    let person_count = u64::from(dataset.sample_count).max(1);
    let max_group_count =
        (MAX_GROUP_PERSON_COUNT.min(MAX_CARRIER_BIT_COUNT / carrier_set_count.max(1)) / person_count).max(1);
    if group_count > max_group_count {
        let failure = SizeFailure::GroupsTimesPeople { dataset: dataset.id.to_string(), max_group_count };
        return Err(DataFailure::TooLarge(failure));
    }
    if lookup_count * group_count > MAX_ENTRY_GROUP_COUNT {
        return Err(DataFailure::TooLarge(SizeFailure::EntriesTimesGroups { group_count }));
    }
    Ok(group_count * ((SETS_PER_GROUP + carrier_set_count) * person_count / 8 + lookup_count * GROUP_COUNTS_SIZE))
}
