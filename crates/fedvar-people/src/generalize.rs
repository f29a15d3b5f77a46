//! Merges the classes of a table until each has at least `min_size` people. See `journal/cohort-size.md`.
//!
//! The result depends only on the table, so that all workers see the same classes.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use indexmap::IndexMap;
use itertools::Itertools;

use crate::cell::{Cell, CellIndex, Column, UNKNOWN_CELL_INDEX};
use crate::column::ColumnType;
use crate::table::Classes;

/// The cell of a class in the column that is being generalized, and the size of the class.
#[derive(Clone, Copy)]
struct ClassCell {
    index: CellIndex,
    person_count: usize,
}

/// `strata` divide the people by what their files can show. The result has, in each class, none or at least `min_size`
/// people of each stratum that is large enough. The people of the other strata share one class with some of each.
pub(crate) fn generalize_strata(columns: &mut [Column], strata: Vec<Classes>, min_size: usize) -> Classes {
    let count_members = |classes: &Classes| classes.values().map(Vec::len).sum::<usize>();
    let (large_strata, small_strata): (Vec<_>, Vec<_>) =
        strata.into_iter().partition(|classes| count_members(classes) >= min_size);
    let small_classes = small_strata.into_iter().flatten();
    let mut shared_class = small_classes.reduce(|(key, mut members), (other_key, other_members)| {
        members.extend(other_members);
        (intersect_keys(&key, &other_key), members)
    });
    let mut all_classes = Classes::new();
    for classes in large_strata {
        let mut classes = generalize_classes(columns, classes, min_size);
        // Wherever a large stratum is covered, the shared class then has enough people too.
        if let Some((key, members)) = &mut shared_class {
            members.extend(take_donors(&mut classes, key, min_size, min_size));
        }
        classes.into_iter().for_each(|(key, members)| all_classes.entry(key).or_default().extend(members));
    }
    shared_class.into_iter().for_each(|(key, members)| all_classes.entry(key).or_default().extend(members));
    all_classes
}

fn generalize_classes(columns: &mut [Column], mut classes: Classes, min_size: usize) -> Classes {
    let mut true_keys = HashMap::new();
    for (key, members) in classes.iter().filter(|(_, members)| members.len() < min_size) {
        true_keys.extend(members.iter().map(|&member| (member, key.clone())));
    }
    for (column_index, column) in columns.iter_mut().enumerate().rev() {
        let cells =
            classes.iter().map(|(key, members)| ClassCell { index: key[column_index], person_count: members.len() });
        let mut generalizer = CellGeneralizer::new(column, cells, min_size);
        let rare_classes = classes.extract_if(.., |_, members| members.len() < min_size).collect_vec();
        // The later columns of a rare class are unknown by now.
        let mut classes_by_prefix = IndexMap::<_, Vec<_>>::new();
        for (key, members) in rare_classes {
            classes_by_prefix.entry(key[..column_index].to_vec()).or_default().push((key, members));
        }
        for rare_classes in classes_by_prefix.into_values() {
            let cells = rare_classes.iter().map(|(key, members)| (key[column_index], members.len()));
            let cells = cells.map(|(index, person_count)| ClassCell { index, person_count }).collect_vec();
            for ((mut key, members), cell) in rare_classes.into_iter().zip(generalizer.generalize_cells(&cells)) {
                key[column_index] = cell;
                classes.entry(key).or_default().extend(members);
            }
        }
    }
    let remainder = classes.extract_if(.., |_, members| members.len() < min_size).flat_map(|(_, members)| members);
    let remainder = remainder.collect_vec();
    let keys = remainder.iter().map(|member| true_keys[member].clone());
    if let Some(mut common_key) = keys.reduce(|left, right| intersect_keys(&left, &right)) {
        let donors = take_donors(&mut classes, &mut common_key, min_size - remainder.len(), min_size);
        classes.entry(common_key).or_default().extend(remainder.into_iter().chain(donors));
    }
    classes
}

fn intersect_keys(left: &[CellIndex], right: &[CellIndex]) -> Vec<CellIndex> {
    left.iter().zip(right).map(|(left, right)| if left == right { *left } else { UNKNOWN_CELL_INDEX }).collect()
}

/// Removes and returns at least `missing_count` people of one class, to complete a class that is too small. That has
/// `common_key`, which keeps the cells that both share.
fn take_donors(
    classes: &mut Classes,
    common_key: &mut Vec<CellIndex>,
    missing_count: usize,
    min_size: usize,
) -> Vec<u32> {
    let count_taken_people = |size: usize| if size - missing_count >= min_size { missing_count } else { size };
    let rank_donor = |&index: &usize| {
        let (key, people) = classes.get_index(index).expect("the index is below the length");
        let merged_key = intersect_keys(key, common_key);
        let lost_count = key.iter().zip(&merged_key).filter(|(cell, merged_cell)| cell != merged_cell).count();
        let unknown_flags = merged_key.iter().map(|&cell| cell == UNKNOWN_CELL_INDEX).collect_vec();
        (lost_count * count_taken_people(people.len()), unknown_flags, Reverse(people.len()))
    };
    let Some(index) = (0..classes.len()).min_by_key(rank_donor) else { return Vec::new() };
    let (key, people) = classes.get_index_mut(index).expect("the index is below the length");
    *common_key = intersect_keys(key, common_key);
    // The first rows of a sheet rarely change, so its next version takes the same people.
    people.sort_unstable();
    let donors = people.drain(..count_taken_people(people.len())).collect();
    classes.retain(|_, people| !people.is_empty());
    donors
}

struct CellGeneralizer<'a> {
    column: &'a mut Column,
    min_size: usize,
    /// By a term, itself and its ancestors. All are indexes into [`Column::values`].
    ancestors: Vec<Vec<u32>>,
    /// By a term, the people of the table who have it or a descendant.
    person_counts: Vec<usize>,
}

impl<'a> CellGeneralizer<'a> {
    /// `cells` are those of all classes.
    fn new(column: &'a mut Column, cells: impl Iterator<Item = ClassCell>, min_size: usize) -> Self {
        let mut generalizer = Self { column, min_size, ancestors: Vec::new(), person_counts: Vec::new() };
        let column_type = generalizer.column.column_type.clone();
        let ColumnType::Terms(hierarchy) = &*column_type else { return generalizer };
        while let Some(term) = generalizer.column.values.get_index(generalizer.ancestors.len()) {
            let terms = hierarchy.list_ancestors(term).into_iter();
            generalizer.ancestors.push(terms.map(|term| generalizer.column.insert_value(term)).sorted().collect());
        }
        generalizer.person_counts = vec![0; generalizer.ancestors.len()];
        for cell in cells {
            for term in generalizer.list_ancestors(cell) {
                generalizer.person_counts[term as usize] += cell.person_count;
            }
        }
        generalizer
    }

    fn get_terms(&self, cell: ClassCell) -> &[u32] {
        if let Cell::Values(terms) = &self.column.cells[cell.index as usize] { terms } else { &[] }
    }

    /// Returns the terms of `cell` and their ancestors, sorted.
    fn list_ancestors(&self, cell: ClassCell) -> Vec<u32> {
        let ancestors = self.get_terms(cell).iter().flat_map(|&term| &self.ancestors[term as usize]);
        ancestors.copied().sorted_unstable().dedup().collect()
    }

    fn is_descendant(&self, term: u32, ancestor: u32) -> bool {
        self.ancestors[term as usize].binary_search(&ancestor).is_ok()
    }

    /// Returns a new cell for each of `cells`. At least `min_size` people share each one that is not unknown.
    fn generalize_cells(&mut self, cells: &[ClassCell]) -> Vec<CellIndex> {
        let mut new_cells = vec![UNKNOWN_CELL_INDEX; cells.len()];
        let known_indexes = cells.iter().positions(|cell| cell.index != UNKNOWN_CELL_INDEX).collect_vec();
        if count_people(cells, &known_indexes) < self.min_size {
            return new_cells;
        }
        let merged_cells = match *self.column.column_type {
            ColumnType::Category { .. } => Vec::new(),
            ColumnType::Number => self.merge_numbers(cells, known_indexes),
            ColumnType::Terms(_) => self.merge_terms(cells, known_indexes),
        };
        for (cell, indexes) in merged_cells {
            let cell_index = self.column.insert_cell(cell);
            indexes.into_iter().for_each(|index| new_cells[index] = cell_index);
        }
        new_cells
    }

    /// Returns the narrowest round intervals that have enough people, each with its indexes into `cells`.
    fn merge_numbers(&self, cells: &[ClassCell], mut indexes: Vec<usize>) -> Vec<(Cell, Vec<usize>)> {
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
    fn merge_terms(&self, cells: &[ClassCell], indexes: Vec<usize>) -> Vec<(Cell, Vec<usize>)> {
        let ancestors = cells.iter().map(|&cell| self.list_ancestors(cell)).collect_vec();
        let (mut pending_parts, _) = self.split_by_terms(cells, &ancestors, indexes, 0);
        let mut merged_cells = Vec::new();
        while let Some(part) = pending_parts.pop() {
            let (parts, rest) = self.split_by_terms(cells, &ancestors, part, self.min_size);
            pending_parts.extend(parts);
            let mut shared_terms = ancestors[rest[0]].clone();
            shared_terms.retain(|term| rest.iter().all(|&index| ancestors[index].binary_search(term).is_ok()));
            let own_terms = rest.iter().flat_map(|&index| self.get_terms(cells[index])).copied().collect_vec();
            merged_cells.push((self.create_ancestor_cell(&shared_terms, &own_terms), rest));
        }
        merged_cells
    }

    /// For each term, from the most specific one on, takes those of `indexes` that have it as a part, if they are
    /// enough people and leave at least `min_rest_size`. Returns the parts and the rest.
    fn split_by_terms(
        &self,
        cells: &[ClassCell],
        ancestors: &[Vec<u32>],
        indexes: Vec<usize>,
        min_rest_size: usize,
    ) -> (Vec<Vec<usize>>, Vec<usize>) {
        let (mut rest_size, mut parts) = (count_people(cells, &indexes), Vec::new());
        if rest_size < self.min_size + min_rest_size {
            return (parts, indexes);
        }
        let holders = indexes
            .iter()
            .enumerate()
            .flat_map(|(position, &index)| ancestors[index].iter().map(move |&term| (term, position)));
        let holders = holders
            .sorted_unstable_by_key(|&(term, position)| (Reverse(self.ancestors[term as usize].len()), term, position))
            .collect_vec();
        let mut is_taken = vec![false; indexes.len()];
        for holders in holders.chunk_by(|left, right| left.0 == right.0) {
            let positions = holders.iter().map(|holder| holder.1).filter(|&position| !is_taken[position]);
            let size: usize = positions.clone().map(|position| cells[indexes[position]].person_count).sum();
            if size >= self.min_size && rest_size - size >= min_rest_size {
                parts.push(positions.map(|position| indexes[position]).collect());
                holders.iter().for_each(|holder| is_taken[holder.1] = true);
                rest_size -= size;
            }
        }
        (parts, indexes.into_iter().zip(is_taken).filter(|(_, is_taken)| !is_taken).map(|(index, _)| index).collect())
    }

    /// Returns the cell of people who all have descendants of `shared_terms`, and have `own_terms` between them.
    fn create_ancestor_cell(&self, shared_terms: &[u32], own_terms: &[u32]) -> Cell {
        let has_descendant =
            |term: u32| shared_terms.iter().any(|&other| other != term && self.is_descendant(other, term));
        let common_terms = shared_terms.iter().copied().filter(|&term| !has_descendant(term)).collect_vec();
        let is_other = |&term: &u32| !common_terms.iter().any(|&ancestor| self.is_descendant(term, ancestor));
        // A term that too few people have must not be told from its siblings, even as a possibility.
        let is_frequent = |term: &u32| self.person_counts[*term as usize] >= self.min_size;
        let find_frequent_ancestor = |term: u32| {
            let ancestors = self.ancestors[term as usize].iter().copied().filter(is_frequent);
            ancestors.max_by_key(|&ancestor| self.ancestors[ancestor as usize].len())
        };
        let (possible_terms, rare_terms): (Vec<_>, Vec<_>) =
            own_terms.iter().copied().sorted().dedup().partition(is_frequent);
        let possible_ancestors: Option<BTreeSet<_>> = rare_terms.into_iter().map(find_frequent_ancestor).collect();
        Cell::Ancestors {
            has_other_terms: own_terms.iter().any(is_other),
            possible_terms,
            possible_ancestors: possible_ancestors.map(Vec::from_iter),
            common_terms,
        }
    }
}

fn count_people(cells: &[ClassCell], indexes: &[usize]) -> usize {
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
