//! Merges the classes of a table until each has at least `min_size` people. See `journal/cohort-size.md`.
//!
//! The result depends only on the table, so that all workers see the same classes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use indexmap::IndexMap;
use itertools::Itertools;

use crate::cell::{Cell, CellIndex, Column, Precision, UNKNOWN_CELL_INDEX};
use crate::column::ColumnType;
use crate::hierarchy::Hierarchy;
use crate::table::Classes;

/// The cell of a rare class in the column that is being generalized, and the size of the class.
#[derive(Clone, Copy)]
struct RareCell {
    index: CellIndex,
    person_count: usize,
}

pub(crate) fn generalize_classes(columns: &mut [Column], mut classes: Classes, min_size: usize) -> Classes {
    let mut true_keys = HashMap::new();
    for (key, members) in classes.iter().filter(|(_, members)| members.len() < min_size) {
        true_keys.extend(members.iter().map(|&member| (member, key.clone())));
    }
    for (column_index, column) in columns.iter_mut().enumerate().rev() {
        let rare_classes = classes.extract_if(.., |_, members| members.len() < min_size).collect_vec();
        // The later columns of a rare class are unknown by now.
        let mut classes_by_prefix = IndexMap::<_, Vec<_>>::new();
        for (key, members) in rare_classes {
            classes_by_prefix.entry(key[..column_index].to_vec()).or_default().push((key, members));
        }
        let mut generalizer = CellGeneralizer::new(column, min_size);
        for rare_classes in classes_by_prefix.into_values() {
            let cells = rare_classes.iter().map(|(key, members)| (key[column_index], members.len()));
            let cells = cells.map(|(index, person_count)| RareCell { index, person_count }).collect_vec();
            for ((mut key, members), cell) in rare_classes.into_iter().zip(generalizer.generalize_cells(&cells)) {
                key[column_index] = cell;
                classes.entry(key).or_default().extend(members);
            }
        }
    }
    let remainder = classes.extract_if(.., |_, members| members.len() < min_size).flat_map(|(_, members)| members);
    let remainder = remainder.collect_vec();
    let keys = remainder.iter().map(|member| true_keys[member].clone());
    if let Some(common_key) = keys.reduce(|left, right| intersect_keys(&left, &right)) {
        fill_last_class(&mut classes, common_key, remainder, min_size);
    }
    classes
}

fn intersect_keys(left: &[CellIndex], right: &[CellIndex]) -> Vec<CellIndex> {
    left.iter().zip(right).map(|(left, right)| if left == right { *left } else { UNKNOWN_CELL_INDEX }).collect()
}

/// Completes the fewer than `min_size` `members` who are in no class with people of another class. Both keep the cells
/// that they share. `common_key` has the true cells that `members` share.
fn fill_last_class(classes: &mut Classes, mut common_key: Vec<CellIndex>, mut members: Vec<u32>, min_size: usize) {
    let missing_count = min_size - members.len();
    let count_taken_people = |size: usize| if size - missing_count >= min_size { missing_count } else { size };
    let rank_donor = |&index: &usize| {
        let (key, people) = classes.get_index(index).expect("the index is below the length");
        let merged_key = intersect_keys(key, &common_key);
        let lost_count = key.iter().zip(&merged_key).filter(|(cell, merged_cell)| cell != merged_cell).count();
        let unknown_flags = merged_key.iter().map(|&cell| cell == UNKNOWN_CELL_INDEX).collect_vec();
        (lost_count * count_taken_people(people.len()), unknown_flags, Reverse(people.len()))
    };
    if let Some(index) = (0..classes.len()).min_by_key(rank_donor) {
        let (key, people) = classes.get_index_mut(index).expect("the index is below the length");
        common_key = intersect_keys(key, &common_key);
        // The first rows of a sheet rarely change, so its next version takes the same people.
        people.sort_unstable();
        members.extend(people.drain(..count_taken_people(people.len())));
    }
    classes.retain(|_, people| !people.is_empty());
    classes.entry(common_key).or_default().extend(members);
}

struct CellGeneralizer<'a> {
    column: &'a mut Column,
    min_size: usize,
    /// By a term, itself and its ancestors. All are indexes into [`Column::values`].
    ancestors: HashMap<u32, BTreeSet<u32>>,
}

impl<'a> CellGeneralizer<'a> {
    fn new(column: &'a mut Column, min_size: usize) -> Self {
        Self { column, min_size, ancestors: HashMap::new() }
    }

    /// Returns a new cell for each of `cells`. At least `min_size` people share each one that is not unknown.
    fn generalize_cells(&mut self, cells: &[RareCell]) -> Vec<CellIndex> {
        let mut new_cells = vec![UNKNOWN_CELL_INDEX; cells.len()];
        let known_indexes = cells.iter().positions(|cell| cell.index != UNKNOWN_CELL_INDEX).collect_vec();
        if count_people(cells, &known_indexes) < self.min_size {
            return new_cells;
        }
        let merged_cells = match &*self.column.column_type.clone() {
            ColumnType::Category { .. } => Vec::new(),
            ColumnType::Number => self.merge_numbers(cells, known_indexes),
            ColumnType::Terms(hierarchy) => self.merge_terms(hierarchy, cells, known_indexes),
        };
        for (cell, indexes) in merged_cells {
            let cell_index = self.column.insert_cell(cell);
            indexes.into_iter().for_each(|index| new_cells[index] = cell_index);
        }
        new_cells
    }

    /// Returns the narrowest round intervals that have enough people, each with its indexes into `cells`.
    fn merge_numbers(&self, cells: &[RareCell], mut indexes: Vec<usize>) -> Vec<(Cell, Vec<usize>)> {
        let get_number = |index: usize| match self.column.cells[cells[index].index as usize] {
            Cell::Interval { min, .. } => min.0,
            _ => unreachable!("a known cell of a number column is an interval"),
        };
        let has_only_integers = indexes.iter().all(|&index| get_number(index).fract() == 0.0);
        let magnitude = indexes.iter().map(|&index| get_number(index).abs()).fold(0.0, f64::max);
        let max_exponent = magnitude.log10().ceil().clamp(-290.0, 290.0) as i32;
        let min_exponent = (max_exponent - 4).max(if has_only_integers { 0 } else { i32::MIN });
        let mut merged_cells = Vec::new();
        for (exponent, factor) in (min_exponent..=max_exponent).cartesian_product([1.0, 2.0, 5.0]) {
            let mut indexes_by_interval = IndexMap::<_, Vec<_>>::new();
            for index in std::mem::take(&mut indexes) {
                let interval = find_round_interval(get_number(index), factor, exponent, has_only_integers);
                indexes_by_interval.entry(interval).or_default().push(index);
            }
            for (interval, members) in indexes_by_interval {
                match interval.filter(|_| count_people(cells, &members) >= self.min_size) {
                    Some(cell) => merged_cells.push((cell, members)),
                    None => indexes.extend(members),
                }
            }
        }
        merged_cells
    }

    /// Returns sets of common ancestors that have enough people, each with its indexes into `cells`.
    fn merge_terms(
        &mut self,
        hierarchy: &Hierarchy,
        cells: &[RareCell],
        indexes: Vec<usize>,
    ) -> Vec<(Cell, Vec<usize>)> {
        let list_terms = |cell: &RareCell| match &self.column.cells[cell.index as usize] {
            Cell::Values { indexes, .. } => indexes.clone(),
            _ => Vec::new(),
        };
        let terms = cells.iter().map(list_terms).collect_vec();
        terms.iter().flatten().for_each(|&term| self.load_ancestors(hierarchy, term));
        let collect_ancestors =
            |terms: &Vec<u32>| terms.iter().flat_map(|term| &self.ancestors[term]).copied().collect();
        let ancestors: Vec<BTreeSet<u32>> = terms.iter().map(collect_ancestors).collect();

        let (mut pending_parts, _) = self.split_by_terms(cells, &ancestors, indexes, 0);
        let mut merged_cells = Vec::new();
        while let Some(part) = pending_parts.pop() {
            let (parts, rest) = self.split_by_terms(cells, &ancestors, part, self.min_size);
            pending_parts.extend(parts);
            let common_terms = rest.iter().map(|&index| ancestors[index].clone()).reduce(|left, right| &left & &right);
            let own_terms = rest.iter().flat_map(|&index| &terms[index]);
            merged_cells.push((self.create_ancestor_cell(&common_terms.unwrap_or_default(), own_terms), rest));
        }
        merged_cells
    }

    fn load_ancestors(&mut self, hierarchy: &Hierarchy, term: u32) {
        if self.ancestors.contains_key(&term) {
            return;
        }
        let names = hierarchy.list_ancestors(&self.column.values[term as usize]);
        let ancestors: BTreeSet<_> = names.into_iter().map(|name| self.column.insert_value(name)).collect();
        self.ancestors.insert(term, ancestors.clone());
        ancestors.into_iter().for_each(|ancestor| self.load_ancestors(hierarchy, ancestor));
    }

    /// For each term, from the most specific one on, takes those of `indexes` that have it as a part, if they are
    /// enough people and leave at least `min_rest_size`. Returns the parts and the rest.
    fn split_by_terms(
        &self,
        cells: &[RareCell],
        ancestors: &[BTreeSet<u32>],
        indexes: Vec<usize>,
        min_rest_size: usize,
    ) -> (Vec<Vec<usize>>, Vec<usize>) {
        let (mut rest_size, mut parts) = (count_people(cells, &indexes), Vec::new());
        if rest_size < self.min_size + min_rest_size {
            return (parts, indexes);
        }
        let mut indexes_by_term = BTreeMap::<_, Vec<_>>::new();
        for &index in &indexes {
            for term in &ancestors[index] {
                indexes_by_term.entry((Reverse(self.ancestors[term].len()), *term)).or_default().push(index);
            }
        }
        let mut rest = BTreeSet::from_iter(indexes);
        for mut part in indexes_by_term.into_values() {
            part.retain(|index| rest.contains(index));
            let size = count_people(cells, &part);
            if size >= self.min_size && rest_size - size >= min_rest_size {
                part.iter().for_each(|index| _ = rest.remove(index));
                rest_size -= size;
                parts.push(part);
            }
        }
        (parts, rest.into_iter().collect())
    }

    /// Returns the cell of the most specific of `common_terms`, for people who have `own_terms` between them.
    fn create_ancestor_cell<'b>(
        &self,
        common_terms: &BTreeSet<u32>,
        mut own_terms: impl Iterator<Item = &'b u32>,
    ) -> Cell {
        let has_descendant =
            |term: &u32| common_terms.iter().any(|other| other != term && self.ancestors[other].contains(term));
        let indexes = common_terms.iter().copied().filter(|term| !has_descendant(term)).collect_vec();
        let is_complete = own_terms.all(|term| indexes.iter().any(|ancestor| self.ancestors[term].contains(ancestor)));
        Cell::Values {
            indexes,
            precision: if is_complete { Precision::AllAncestors } else { Precision::SomeAncestors },
        }
    }
}

fn count_people(cells: &[RareCell], indexes: &[usize]) -> usize {
    indexes.iter().map(|&index| cells[index].person_count).sum()
}

/// Returns the interval around `number` whose bounds are adjacent multiples of `factor` times 10 to the `exponent`.
fn find_round_interval(number: f64, factor: f64, exponent: i32, has_only_integers: bool) -> Option<Cell> {
    // A division gives the decimal fraction that a query's bound is parsed to, and a multiplication by 0.1 does not.
    let scale = 10f64.powi(exponent.abs());
    let get_bound = |index: f64| if exponent < 0 { index * factor / scale } else { index * factor * scale } + 0.0;
    let nearest_index = (number / get_bound(1.0)).round();
    let index = if get_bound(nearest_index) <= number { nearest_index } else { nearest_index - 1.0 };
    let (min, end) = (get_bound(index), get_bound(index + 1.0));
    let max = if has_only_integers { end - 1.0 } else { end.next_down() };
    (min..=max).contains(&number).then_some(Cell::Interval { min: min.into(), max: max.into() })
}
