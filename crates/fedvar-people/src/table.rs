//! The queryable columns of a dataset, as classes of people whom no query can tell apart.

use std::collections::BTreeMap;
use std::hash::Hash;

use indexmap::IndexMap;
use itertools::Itertools;

use crate::cell::{Cell, CellIndex, Column, UNKNOWN_CELL_INDEX};
use crate::column::ColumnTypes;
use crate::condition::{Condition, Truth};
use crate::generalize::generalize_strata;

/// Bounds the generalizations of one table. After this many, every remaining subset divides the strata.
const MAX_SUBSET_ROUND_COUNT: usize = 4;

/// By a cell of each column, the positions in [`PeopleTable::people`] of those who have these cells.
pub(crate) type Classes = IndexMap<Vec<CellIndex>, Vec<u32>>;

/// The value of each grouping column, or `None` if it is unknown.
pub type GroupValues = Vec<Option<String>>;

/// It holds no sample name. Every selection and every group is a union of whole classes.
#[derive(Clone)]
pub struct PeopleTable {
    columns: Vec<Column>,
    /// The person numbers, in the order in which they were added.
    people: Vec<u32>,
    classes: Classes,
}

impl PeopleTable {
    /// `names` are in the order of a dataset's `queryable_columns`.
    pub fn new<'a>(names: impl IntoIterator<Item = &'a str>, types: &ColumnTypes) -> Self {
        let create_column = |name: &str| Column::new(name.to_owned(), types.get(name).cloned().unwrap_or_default());
        Self { columns: names.into_iter().map(create_column).collect(), people: Vec::new(), classes: Classes::new() }
    }

    /// Adds a counted person, with the text of each column. A missing text is unknown. So is one that its column's
    /// type does not allow, and the index of the first such column is returned.
    pub fn add_person<'a>(&mut self, person: u32, texts: impl IntoIterator<Item = &'a str>) -> Option<usize> {
        let texts = texts.into_iter().chain(std::iter::repeat(""));
        let cells = self.columns.iter_mut().zip(texts).map(|(column, text)| column.parse_cell(text)).collect_vec();
        let key = cells.iter().map(|cell| cell.unwrap_or(UNKNOWN_CELL_INDEX)).collect();
        self.classes.entry(key).or_default().push(self.people.len() as u32);
        self.people.push(person);
        cells.iter().position(Option::is_none)
    }

    /// Replaces each person by the result of `find_number`, and removes those without one.
    pub fn renumber_people(&mut self, mut find_number: impl FnMut(u32) -> Option<u32>) {
        let mut people = Vec::new();
        let move_person =
            |person| find_number(person).inspect(|&number| people.push(number)).map(|_| people.len() as u32 - 1);
        let positions = self.people.iter().copied().map(move_person).collect_vec();
        self.classes.retain(|_, members| {
            *members = members.iter().filter_map(|&member| positions[member as usize]).collect();
            !members.is_empty()
        });
        self.people = people;
    }

    /// Returns a table in which each class has at least `min_cohort_size` people, or everybody. It keeps no value
    /// that it hides. For each column, it also returns the number of people whose cell has changed.
    ///
    /// A locus can be covered in only some strata, such as the males or the people with genomes. So a class also has
    /// none or enough people of each stratum, unless that is itself too small. `find_stratum` takes a person number.
    pub fn generalize<Stratum: Ord + Hash>(
        mut self,
        min_cohort_size: u32,
        find_stratum: impl Fn(u32) -> Stratum,
    ) -> (Self, Vec<u32>) {
        let (true_classes, mut strata) = (self.classes, BTreeMap::<_, Classes>::new());
        for (key, members) in &true_classes {
            for (stratum, members) in
                members.iter().copied().into_group_map_by(|&member| find_stratum(self.people[member as usize]))
            {
                strata.entry(stratum).or_default().insert(key.clone(), members);
            }
        }
        let classes = generalize_strata(&mut self.columns, strata.into_values().collect(), min_cohort_size as usize);
        let min_size = self.people.len().min(min_cohort_size as usize);
        assert!(classes.values().all(|members| members.len() >= min_size), "a class is below min_cohort_size");

        let mut true_keys = vec![&[][..]; self.people.len()];
        for (key, members) in &true_classes {
            members.iter().for_each(|&member| true_keys[member as usize] = key);
        }
        let count_changes = |column_index: usize| {
            let members = classes.iter().flat_map(|(key, members)| members.iter().map(move |&member| (key, member)));
            members.filter(|&(key, member)| key[column_index] != true_keys[member as usize][column_index]).count()
                as u32
        };
        let changed_counts = (0..self.columns.len()).map(count_changes).collect();

        let create_column = |column: &Column| Column::new(column.name.clone(), column.column_type.clone());
        let mut columns = self.columns.iter().map(create_column).collect_vec();
        let import_class = |(key, members): (Vec<CellIndex>, Vec<u32>)| {
            let cells = columns.iter_mut().zip(&self.columns).zip(key);
            (cells.map(|((column, source), index)| column.import_cell(source, index)).collect(), members)
        };
        let classes = classes.into_iter().map(import_class).collect();
        (Self { columns, people: self.people, classes }, changed_counts)
    }

    /// Does [`Self::generalize`], and also divides the strata by each of `subset_count` subsets of the people that
    /// would otherwise have too few people of a class. `is_in_subset` takes a subset's index and a person number.
    ///
    /// A subset that leaves no class too small costs nobody a value.
    pub fn generalize_for_subsets<Stratum: Ord + Hash>(
        self,
        min_cohort_size: u32,
        find_stratum: impl Fn(u32) -> Stratum,
        subset_count: usize,
        is_in_subset: impl Fn(usize, u32) -> bool,
    ) -> (Self, Vec<u32>) {
        let (mut dividing_indexes, mut other_indexes) = (Vec::new(), (0..subset_count).collect_vec());
        for round_number in 1.. {
            let find_part = |person| {
                let memberships = dividing_indexes.iter().map(|&index| is_in_subset(index, person));
                (find_stratum(person), memberships.collect_vec())
            };
            if other_indexes.is_empty() {
                return self.generalize(min_cohort_size, find_part);
            }
            let (table, changed_counts) = self.clone().generalize(min_cohort_size, find_part);
            let cohorts = table.list_cohorts(min_cohort_size as usize, &find_stratum);
            let isolates_people = |index: usize| {
                cohorts.iter().any(|people| {
                    let members = people.iter().filter(|&&person| is_in_subset(index, person));
                    (1..min_cohort_size as usize).contains(&members.take(min_cohort_size as usize).count())
                })
            };
            let isolating_indexes = other_indexes.extract_if(.., |index| isolates_people(*index)).collect_vec();
            if isolating_indexes.is_empty() {
                return (table, changed_counts);
            }
            dividing_indexes.extend(isolating_indexes);
            if round_number == MAX_SUBSET_ROUND_COUNT {
                dividing_indexes.append(&mut other_indexes);
            }
        }
        unreachable!("the round after MAX_SUBSET_ROUND_COUNT has no other subset")
    }

    /// Returns the people of each class, and those of each of its strata, if they are at least `min_size`.
    fn list_cohorts<Stratum: Ord + Hash>(
        &self,
        min_size: usize,
        find_stratum: impl Fn(u32) -> Stratum,
    ) -> Vec<Vec<u32>> {
        let mut cohorts = Vec::new();
        for people in (0..self.count_classes()).map(|class_index| self.iter_people(class_index)) {
            let strata = people.clone().into_group_map_by(|&person| find_stratum(person));
            cohorts.extend((strata.len() > 1).then(|| people.collect_vec()));
            cohorts.extend(strata.into_values());
        }
        cohorts.retain(|people| people.len() >= min_size);
        cohorts
    }

    pub fn count_classes(&self) -> usize {
        self.classes.len()
    }

    /// Returns the person numbers of a class.
    pub fn iter_people(&self, class_index: usize) -> impl ExactSizeIterator<Item = u32> + Clone {
        self.classes[class_index].iter().map(|&member| self.people[member as usize])
    }

    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// Returns the distinct values of a column of categories or terms.
    pub fn iter_values(&self, column_index: usize) -> impl ExactSizeIterator<Item = &String> {
        self.columns[column_index].values.iter()
    }

    /// Returns for each class whether it meets all `conditions`, each of which follows the index of its column.
    pub fn evaluate_conditions<'a>(&self, conditions: impl IntoIterator<Item = (usize, &'a Condition)>) -> Vec<Truth> {
        let mut truths = vec![Truth::True; self.classes.len()];
        for (column_index, condition) in conditions {
            let cell_truths = condition.evaluate_cells(&self.columns[column_index]);
            for (truth, key) in truths.iter_mut().zip(self.classes.keys()) {
                *truth = cell_truths[key[column_index] as usize].min(*truth);
            }
        }
        truths
    }

    /// Divides `class_indexes` by their values in the columns `names`. A column that the table lacks is unknown.
    pub fn group_classes(&self, class_indexes: &[usize], names: &[String]) -> BTreeMap<GroupValues, Vec<usize>> {
        let column_indexes = names.iter().map(|name| self.find_column(name)).collect_vec();
        let format_values = |class_index: usize| {
            let key = self.classes.get_index(class_index).expect("class_index is from this table").0;
            let format_value = |index: usize| self.columns[index].format_cell(key[index]);
            column_indexes.iter().map(|index| index.and_then(format_value)).collect()
        };
        let mut groups = BTreeMap::<GroupValues, Vec<usize>>::new();
        class_indexes.iter().for_each(|&index| groups.entry(format_values(index)).or_default().push(index));
        groups
    }

    pub fn estimate_size(&self) -> usize {
        const ENTRY_SIZE: usize = 96;
        let count_entries = |column: &Column| column.cells.len() + column.values.len();
        let entry_count = self.classes.len() + self.columns.iter().map(count_entries).sum::<usize>();
        let value_index_count: usize =
            self.columns.iter().flat_map(|column| &column.cells).map(Cell::count_values).sum();
        let index_count = 2 * self.people.len() + self.classes.len() * self.columns.len() + value_index_count;
        entry_count * ENTRY_SIZE + index_count * size_of::<u32>()
    }
}
