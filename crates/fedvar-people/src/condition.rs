//! A query's condition on one column, in three-valued logic.

use std::collections::BTreeSet;

use ordered_float::OrderedFloat;
use serde::{Deserialize, Serialize};

use crate::cell::{Cell, Column};
use crate::column::{ColumnType, is_missing_value};
use crate::hierarchy::Relation;

pub type NumberInterval = [OrderedFloat<f64>; 2];

/// Its values come from [`ColumnType::resolve_value`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// The person's number is in one of the inclusive intervals of each list in `required`, and in none of `excluded`.
    Numbers { required: Vec<Vec<NumberInterval>>, excluded: Vec<NumberInterval> },
    /// The person has a value of each list in `required`, and none of `excluded`.
    Values { required: Vec<Vec<String>>, excluded: Vec<String> },
}

/// The minimum of two is their conjunction, and the maximum their disjunction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Truth {
    False,
    Unknown,
    True,
}

impl Truth {
    fn negate(self) -> Self {
        match self {
            Self::False => Self::True,
            Self::Unknown => Self::Unknown,
            Self::True => Self::False,
        }
    }
}

impl Condition {
    /// The number is within the bounds, is one of `numbers` unless that is empty, and is none of `excluded_numbers`.
    pub fn from_numbers([min, max]: [Option<f64>; 2], numbers: &[f64], excluded_numbers: &[f64]) -> Self {
        let list_intervals = |numbers: &[f64]| Vec::from_iter(numbers.iter().map(|&number| [number.into(); 2]));
        let mut required = vec![vec![[min.unwrap_or(f64::MIN).into(), max.unwrap_or(f64::MAX).into()]]];
        required.extend((!numbers.is_empty()).then(|| list_intervals(numbers)));
        Self::Numbers { required, excluded: list_intervals(excluded_numbers) }
    }

    pub fn iter_values(&self) -> impl Iterator<Item = &String> {
        let (required, excluded) = match self {
            Self::Numbers { .. } => (&[][..], &[][..]),
            Self::Values { required, excluded } => (&required[..], &excluded[..]),
        };
        required.iter().flatten().chain(excluded)
    }

    /// Returns the truth for each cell of `column`.
    pub(crate) fn evaluate_cells(&self, column: &Column) -> Vec<Truth> {
        match self {
            Self::Numbers { required, excluded } => combine_lists(required, excluded, |intervals| {
                let is_in_any = |cell| intervals.iter().map(|interval| is_in_interval(cell, interval)).max();
                column.cells.iter().map(|cell| is_in_any(cell).unwrap_or(Truth::False)).collect()
            }),
            Self::Values { required, excluded } => {
                combine_lists(required, excluded, |values| has_any_value(column, values))
            }
        }
    }
}

/// `evaluate_list` returns for each cell whether it has any item of a list.
fn combine_lists<T>(required: &[Vec<T>], excluded: &[T], evaluate_list: impl Fn(&[T]) -> Vec<Truth>) -> Vec<Truth> {
    let mut truths: Vec<_> = evaluate_list(excluded).into_iter().map(Truth::negate).collect();
    for items in required {
        truths.iter_mut().zip(evaluate_list(items)).for_each(|(truth, other)| *truth = other.min(*truth));
    }
    truths
}

fn is_in_interval(cell: &Cell, [queried_min, queried_max]: &NumberInterval) -> Truth {
    match cell {
        Cell::Interval { min, max } if queried_min <= min && max <= queried_max => Truth::True,
        Cell::Interval { min, max } if max < queried_min || queried_max < min => Truth::False,
        _ => Truth::Unknown,
    }
}

/// Returns the truth for each cell of `column`.
fn has_any_value(column: &Column, values: &[String]) -> Vec<Truth> {
    if values.is_empty() {
        return vec![Truth::False; column.cells.len()];
    }
    let lowercase_values = BTreeSet::from_iter(values.iter().map(|value| value.to_lowercase()));
    let relate_category = |value: &String| match *column.column_type {
        _ if values.contains(value) => Relation::Contained,
        // Beside `+`, a minus is the opposite result.
        _ if value == "-" && values.iter().any(|queried| queried == "+") => Relation::Disjoint,
        // Only a declaration tells whether `none` or `NA` is a value.
        ColumnType::Category { values: None } if is_missing_value(value) => Relation::Undetermined,
        // Nor is it known whether another site's `Affected` is the queried `affected`.
        ColumnType::Category { values: None } if lowercase_values.contains(&value.to_lowercase()) => {
            Relation::Undetermined
        }
        _ => Relation::Disjoint,
    };
    let relations = match &*column.column_type {
        ColumnType::Terms(hierarchy) => hierarchy.relate_terms(column.values.iter(), values),
        _ => column.values.iter().map(relate_category).collect(),
    };
    let has_relation = |indexes: &[u32], relation| indexes.iter().any(|&index| relations[index as usize] >= relation);
    let evaluate_cell = |cell: &Cell| match cell {
        Cell::Values(indexes) | Cell::Ancestors { common_terms: indexes, .. }
            if has_relation(indexes, Relation::Contained) =>
        {
            Truth::True
        }
        Cell::Values(indexes) if !has_relation(indexes, Relation::Undetermined) => Truth::False,
        Cell::Ancestors { possible_terms, possible_ancestors: Some(ancestors), .. } => {
            let is_possible =
                has_relation(possible_terms, Relation::Undetermined) || has_relation(ancestors, Relation::Overlapping);
            if is_possible { Truth::Unknown } else { Truth::False }
        }
        _ => Truth::Unknown,
    };
    column.cells.iter().map(evaluate_cell).collect()
}
