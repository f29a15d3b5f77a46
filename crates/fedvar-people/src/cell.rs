//! What is known about one person in one column.

use std::sync::Arc;

use indexmap::IndexSet;
use itertools::Itertools;
use ordered_float::OrderedFloat;

use crate::column::{ColumnType, is_missing_value, parse_number, split_cell};

pub(crate) type CellIndex = u32;
/// The index of [`Cell::Unknown`] in every column.
pub(crate) const UNKNOWN_CELL_INDEX: CellIndex = 0;

/// Its lists are sorted indexes into [`Column::values`].
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Cell {
    Unknown,
    Values(Vec<u32>),
    Ancestors {
        /// The person has a descendant of each.
        common_terms: Vec<u32>,
        /// Each of the person's terms is one of these, or a descendant of one of `possible_ancestors`.
        possible_terms: Vec<u32>,
        /// `None` if the person can have any term.
        possible_ancestors: Option<Vec<u32>>,
        /// Somebody with this cell has a term that descends from none of `common_terms`.
        has_other_terms: bool,
    },
    /// Both bounds are inclusive.
    Interval {
        min: OrderedFloat<f64>,
        max: OrderedFloat<f64>,
    },
}

impl Cell {
    pub fn count_values(&self) -> usize {
        match self {
            Self::Unknown | Self::Interval { .. } => 0,
            Self::Values(indexes) => indexes.len(),
            Self::Ancestors { common_terms, possible_terms, possible_ancestors, .. } => {
                common_terms.len() + possible_terms.len() + possible_ancestors.as_ref().map_or(0, Vec::len)
            }
        }
    }
}

/// The distinct cells of one column. It has no `Debug` implementation, which keeps them out of logs.
#[derive(Clone)]
pub(crate) struct Column {
    pub name: String,
    pub column_type: Arc<ColumnType>,
    /// In their declared spelling.
    pub values: IndexSet<String>,
    pub cells: IndexSet<Cell>,
}

impl Column {
    pub fn new(name: String, column_type: Arc<ColumnType>) -> Self {
        Self { name, column_type, values: IndexSet::new(), cells: [Cell::Unknown].into() }
    }

    pub fn insert_cell(&mut self, cell: Cell) -> CellIndex {
        self.cells.insert_full(cell).0 as CellIndex
    }

    pub fn insert_value(&mut self, value: String) -> u32 {
        self.values.insert_full(value).0 as u32
    }

    fn insert_values(&mut self, values: impl IntoIterator<Item = String>) -> Vec<u32> {
        values.into_iter().map(|value| self.insert_value(value)).sorted().dedup().collect()
    }

    /// Returns `None` if the column's type does not allow `text`.
    pub fn parse_cell(&mut self, text: &str) -> Option<CellIndex> {
        let is_category = matches!(*self.column_type, ColumnType::Category { .. });
        // A category keeps a text such as `none`, if it is declared or can be a value.
        if text.is_empty()
            || is_missing_value(text) && (!is_category || self.column_type.resolve_value(text).is_empty())
        {
            return Some(UNKNOWN_CELL_INDEX);
        }
        if let ColumnType::Number = *self.column_type {
            let number = OrderedFloat(parse_number(text)?);
            return Some(self.insert_cell(Cell::Interval { min: number, max: number }));
        }
        // R joins an empty further code as `NA`.
        let values = split_cell(text).filter(|value| is_category || !is_missing_value(value));
        let values = values.map(|value| self.column_type.resolve_value(value)).collect_vec();
        if values.iter().any(Vec::is_empty) {
            return None;
        }
        let indexes = self.insert_values(values.concat());
        Some(if indexes.is_empty() { UNKNOWN_CELL_INDEX } else { self.insert_cell(Cell::Values(indexes)) })
    }

    /// Copies a cell of `source`.
    pub fn import_cell(&mut self, source: &Self, index: CellIndex) -> CellIndex {
        let mut import_values =
            |indexes: &Vec<u32>| self.insert_values(indexes.iter().map(|&index| source.values[index as usize].clone()));
        let cell = match &source.cells[index as usize] {
            Cell::Values(indexes) => Cell::Values(import_values(indexes)),
            Cell::Ancestors { common_terms, possible_terms, possible_ancestors, has_other_terms } => Cell::Ancestors {
                common_terms: import_values(common_terms),
                possible_terms: import_values(possible_terms),
                possible_ancestors: possible_ancestors.as_ref().map(import_values),
                has_other_terms: *has_other_terms,
            },
            cell => cell.clone(),
        };
        self.insert_cell(cell)
    }

    /// Returns the value of the cell's group, or `None` if it is unknown.
    pub fn format_cell(&self, index: CellIndex) -> Option<String> {
        let join_values =
            |indexes: &[u32]| indexes.iter().map(|&index| &self.values[index as usize]).sorted().join(";");
        match &self.cells[index as usize] {
            Cell::Unknown => None,
            Cell::Values(indexes) => Some(join_values(indexes)),
            Cell::Ancestors { common_terms, has_other_terms, .. } => {
                Some(join_values(common_terms) + if *has_other_terms { ";..." } else { "" })
            }
            Cell::Interval { min, max } if min == max => Some(min.to_string()),
            Cell::Interval { min, max } if max.fract() == 0.0 => Some(format!("{min} to {max}")),
            Cell::Interval { min, max } => Some(format!("{min} to under {}", max.next_up() + 0.0)),
        }
    }
}
