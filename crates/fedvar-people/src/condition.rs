//! A query's condition on one column, in three-valued logic.

use ordered_float::OrderedFloat;
use serde::{Deserialize, Serialize};

use crate::cell::{Cell, Column};
use crate::column::ColumnType;
use crate::hierarchy::Relation;

/// Its values come from [`ColumnType::resolve_value`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Both bounds are inclusive.
    Interval { min: OrderedFloat<f64>, max: OrderedFloat<f64> },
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
    pub fn from_bounds(min: Option<f64>, max: Option<f64>) -> Self {
        Self::Interval { min: min.unwrap_or(f64::MIN).into(), max: max.unwrap_or(f64::MAX).into() }
    }

    pub fn iter_values(&self) -> impl Iterator<Item = &String> {
        let (required, excluded) = match self {
            Self::Interval { .. } => (&[][..], &[][..]),
            Self::Values { required, excluded } => (&required[..], &excluded[..]),
        };
        required.iter().flatten().chain(excluded)
    }

    /// Returns the truth for each cell of `column`.
    pub(crate) fn evaluate_cells(&self, column: &Column) -> Vec<Truth> {
        match self {
            Self::Interval { min, max } => column.cells.iter().map(|cell| is_in_interval(cell, min, max)).collect(),
            Self::Values { required, excluded } => {
                let mut truths: Vec<_> = has_any_value(column, excluded).into_iter().map(Truth::negate).collect();
                for values in required {
                    let operands = truths.iter_mut().zip(has_any_value(column, values));
                    operands.for_each(|(truth, other)| *truth = other.min(*truth));
                }
                truths
            }
        }
    }
}

fn is_in_interval(cell: &Cell, queried_min: &OrderedFloat<f64>, queried_max: &OrderedFloat<f64>) -> Truth {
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
    let relate_category = |value| if values.contains(value) { Relation::Contained } else { Relation::Disjoint };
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
        Cell::Values(_) => Truth::False,
        Cell::Ancestors { possible_terms, possible_ancestors: Some(ancestors), .. } => {
            let is_possible =
                has_relation(possible_terms, Relation::Contained) || has_relation(ancestors, Relation::Overlapping);
            if is_possible { Truth::Unknown } else { Truth::False }
        }
        _ => Truth::Unknown,
    };
    column.cells.iter().map(evaluate_cell).collect()
}
