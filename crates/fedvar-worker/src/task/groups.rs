//! Divides a dataset's people into the groups of a task, within a memory budget.

use fedvar_evaluate::SampleSet;
use fedvar_protocol::task::{
    DataFailure, GroupValues, MAX_ENTRY_GROUP_COUNT, MAX_GROUP_PERSON_COUNT, Operation, SizeFailure, Task, TaskError,
};

use crate::schedule::memory_budget::MemoryPermit;
use crate::source::sheet::{ColumnPeople, get_sheet};
use crate::source::versions::DatasetAccess;

/// A group has this many bitmaps: its people twice, its carriers and its covered people.
const SETS_PER_GROUP: u64 = 4;
/// The memory for the counts of one group in one lookup.
const GROUP_COUNTS_SIZE: u64 = 128;
/// With `combine`: the most bits in the carrier sets of all lookups and groups of one task.
const MAX_CARRIER_BIT_COUNT: u64 = SETS_PER_GROUP * MAX_GROUP_PERSON_COUNT;
/// A task whose groups need no more memory than this does not wait for it.
const MAX_UNRESERVED_SIZE: u64 = 512 << 10;

pub(super) struct PeopleGroups {
    /// Disjoint sets of people who are not withdrawn. There is at least one, and only a sole one can be empty.
    pub sets: Vec<(GroupValues, SampleSet)>,
    /// See [`fedvar_protocol::task::TaskOutput::unknown_value_indexes`].
    pub unknown_value_indexes: Vec<Vec<usize>>,
    pub memory: Option<MemoryPermit>,
}

/// Returns `None` if `task` is about everybody.
pub(super) async fn divide_people(access: &DatasetAccess, task: &Task) -> Result<Option<PeopleGroups>, TaskError> {
    let query = &task.people;
    if query.conditions.is_empty() && query.group_by.is_empty() {
        return Ok(None);
    }
    let (sheet, mut people) = (Box::pin(get_sheet(access)).await?, access.dataset.list_remaining_people());
    let mut unknown_value_indexes = Vec::new();
    for (name, values) in &query.conditions {
        let column = sheet.find_column(name)?;
        let is_unknown = |&index: &usize| !column.iter().any(|(value, _)| value.as_ref() == Some(&values[index]));
        unknown_value_indexes.push((0..values.len()).filter(is_unknown).collect());
        for (value, value_people) in column {
            if !value.as_ref().is_some_and(|value| values.contains(value)) {
                people.remove_all(value_people);
            }
        }
    }
    let columns: Vec<_> = query.group_by.iter().map(|name| sheet.find_column(name).ok()).collect();
    if columns.is_empty() || people.is_empty() {
        return Ok(Some(PeopleGroups {
            sets: vec![(vec![None; columns.len()], people)],
            unknown_value_indexes,
            memory: None,
        }));
    }
    let (dataset, site) = (&access.dataset.definition, &access.site);
    let lookup_count = if let Operation::Lookup(lookups) = &task.operation { lookups.len() as u64 } else { 1 };
    let carrier_set_count = if task.options.returns_carriers { lookup_count } else { 0 };
    let person_count = u64::from(dataset.sample_count).max(1);
    let max_group_count =
        (MAX_GROUP_PERSON_COUNT.min(MAX_CARRIER_BIT_COUNT / carrier_set_count.max(1)) / person_count).max(1);
    let partition_people = || {
        let failure = || SizeFailure::GroupsTimesPeople { dataset: dataset.id.to_string(), max_group_count };
        Partition::new(&people, &columns, max_group_count).ok_or_else(|| DataFailure::TooLarge(failure()))
    };
    let (mut partition, mut memory) = (partition_people()?, None);
    let group_count = partition.group_count as u64;
    if lookup_count * group_count > MAX_ENTRY_GROUP_COUNT {
        return Err(DataFailure::TooLarge(SizeFailure::EntriesTimesGroups { group_count }).into());
    }
    let size =
        group_count * ((SETS_PER_GROUP + carrier_set_count) * person_count / 8 + lookup_count * GROUP_COUNTS_SIZE);
    if size > MAX_UNRESERVED_SIZE {
        // Thousands of tasks can wait, so none may hold a partition.
        drop(partition);
        memory =
            Some(Box::pin(site.worker.group_memory.reserve_or_overdraw(&site.site.id, site.context.user, size)).await);
        partition = partition_people()?;
    }
    Ok(Some(PeopleGroups { sets: partition.build_sets(&people, &columns), unknown_value_indexes, memory }))
}

/// The groups that have people. They are sorted by the indexes of their values, column by column, because a
/// coordinator adds up the groups of different workers by their index.
struct Partition {
    /// By person number.
    group_indexes: Vec<u32>,
    group_count: usize,
}

impl Partition {
    /// Returns `None` if there are more than `max_group_count` groups.
    fn new(people: &SampleSet, columns: &[Option<&ColumnPeople>], max_group_count: u64) -> Option<Self> {
        let (mut group_indexes, mut group_count) = (vec![0u32; people.as_words().len() * 64], 1);
        for column in columns.iter().flatten() {
            // For each pair of a group and a value: first whether it has people, and then its new index.
            let mut new_indexes = vec![0u32; group_count * column.len()];
            for (value_index, (_, value_people)) in (0..).zip(*column) {
                value_people.intersect(people).as_members().for_each(|person| {
                    let index = &mut group_indexes[person as usize];
                    *index = *index * column.len() as u32 + value_index;
                    new_indexes[*index as usize] = 1;
                });
            }
            group_count = 0;
            for entry in &mut new_indexes {
                group_count += std::mem::replace(entry, group_count as u32) as usize;
            }
            if group_count as u64 > max_group_count {
                return None;
            }
            group_indexes.iter_mut().for_each(|index| *index = new_indexes[*index as usize]);
        }
        Some(Self { group_indexes, group_count })
    }

    fn build_sets(&self, people: &SampleSet, columns: &[Option<&ColumnPeople>]) -> Vec<(GroupValues, SampleSet)> {
        let mut members = vec![Vec::new(); self.group_count];
        people.as_members().for_each(|person| members[self.group_indexes[person as usize] as usize].push(person));
        let build_group = |members: Vec<u32>| {
            let find_value = |column: &Option<&ColumnPeople>| {
                (*column)?.iter().find(|(_, people)| people.contains(members[0]))?.0.clone()
            };
            // With the highest number first, the bitmap is allocated once.
            (columns.iter().map(find_value).collect(), members.iter().rev().copied().collect())
        };
        members.into_iter().map(build_group).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_are_sorted_by_the_indexes_of_their_values() {
        let create_set = |numbers: &[u32]| numbers.iter().copied().collect::<SampleSet>();
        let [z, b, a] = ["z", "b", "a"].map(|value| Some(value.to_owned()));
        let first = vec![(z.clone(), create_set(&[1, 2, 3, 70])), (None, create_set(&[0]))];
        let second =
            vec![(b.clone(), create_set(&[0, 2, 70])), (a.clone(), create_set(&[1])), (None, create_set(&[3]))];
        let (people, columns) = (create_set(&[0, 1, 2, 70]), [Some(&first), None, Some(&second)]);
        let expected = [
            (vec![z.clone(), None, b.clone()], create_set(&[2, 70])),
            (vec![z, None, a], create_set(&[1])),
            (vec![None, None, b], create_set(&[0])),
        ];
        assert_eq!(Partition::new(&people, &columns, 3).unwrap().build_sets(&people, &columns), expected);
        assert!(Partition::new(&people, &columns, 2).is_none());
    }
}
