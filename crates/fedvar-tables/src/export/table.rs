//! An answer as a table of the [`COLUMNS`] that apply to its query.

use std::io;

use fedvar_api::query::{GroupResult, QueryKind, QueryRequest, QueryResult, Row};

use super::columns::{COLUMNS, CONSEQUENCE_COLUMNS, Cell, Column, DATASET_COUNT_COLUMNS};

/// Only a query with `people` has this column.
const UNKNOWN_VALUE_COLUMN: &str = "unknown_value_carrier_count";

/// A cell and the name of its column.
pub type NamedCell<'a> = (&'static str, Cell<'a>);

/// The answer for one target: the whole query, or one entry of `variants`.
#[derive(Default)]
pub struct Answer<'a> {
    pub input: std::borrow::Cow<'a, str>,
    /// The normalized spelling, if the target is a valid variant.
    pub variant: Option<&'a str>,
    pub result: Option<&'a QueryResult>,
    pub error: Option<&'a str>,
}

impl<'a> Answer<'a> {
    pub fn get_verdict(&self) -> &'static str {
        self.result.map_or("error", |result| result.verdict.name())
    }

    pub fn get_result(&self) -> Option<&'a QueryResult> {
        self.result
    }

    /// Returns the result unless its zero carriers could be mistaken for "absent".
    pub fn get_decided_result(&self) -> Option<&'a QueryResult> {
        self.result.filter(|result| result.exists.is_some())
    }

    /// Returns the rows of an entry of a `records` query.
    pub fn get_records(&self) -> &'a [Row] {
        self.result.and_then(|result| result.records.as_deref()).unwrap_or_default()
    }

    pub fn format_text(&self, format: fn(&QueryResult) -> Option<String>) -> Cell<'a> {
        Cell::Text(self.result.and_then(format).map(Into::into))
    }
}

/// The table of a query whose result is not a record list.
pub struct AnswerTable<'a> {
    query: &'a QueryRequest,
    columns: Vec<&'static Column>,
}

impl<'a> AnswerTable<'a> {
    pub fn new(query: &'a QueryRequest) -> Self {
        let select_column = |column: &'static Column| {
            let replacement = DATASET_COUNT_COLUMNS.iter().find(|(name, _)| *name == column.name);
            replacement.filter(|_| !query.names_datasets()).map_or(column, |(_, replacement)| replacement)
        };
        let has_consequences = query.include_consequences && (query.variant.is_some() || query.variants.is_some());
        let columns = select_columns(has_consequences).filter(|column| column.get_answer_cell.is_some());
        Self { query, columns: columns.map(select_column).collect() }
    }

    /// Returns a null cell for each column.
    pub fn list_columns(&self) -> Vec<NamedCell<'static>> {
        self.list_cells(&Answer::default()).iter().map(|(name, cell)| (*name, cell.create_null())).collect()
    }

    /// Visits the row of the target, and then one for each of its groups. An entry of a `records` query has one row
    /// for each of its records, or else one with null cells.
    pub fn visit_rows(
        &self,
        answer: &Answer<'_>,
        mut visit: impl FnMut(&[NamedCell<'_>]) -> io::Result<()>,
    ) -> io::Result<()> {
        let cells = self.list_cells(answer);
        if !answer.get_records().is_empty() {
            let mut records = answer.get_records().iter();
            return records.try_for_each(|record| visit(&replace_cells(&cells, list_row_cells(record).collect())));
        }
        visit(&cells)?;
        let mut groups = answer.get_decided_result().into_iter().flat_map(|result| result.groups.iter().flatten());
        groups.try_for_each(|group| visit(&replace_cells(&cells, list_group_cells(group))))
    }

    fn list_cells<'b>(&self, answer: &Answer<'b>) -> Vec<NamedCell<'b>> {
        let mut cells = Vec::with_capacity(COLUMNS.len());
        cells.extend(self.columns.iter().filter_map(|column| Some((column.name, column.get_answer_cell?(answer)))));
        if self.query.kind == QueryKind::Records {
            let is_added = |(name, _): &NamedCell<'_>| self.columns.iter().all(|column| column.name != *name);
            cells.extend(list_row_columns(self.query).into_iter().filter(is_added));
        } else {
            cells.extend(self.query.feature.map(|feature| ("feature", Cell::from_text(feature.name()))));
            let count = answer.get_result().and_then(|result| result.unknown_value_carrier_count);
            cells.extend(self.query.people.as_ref().map(|_| (UNKNOWN_VALUE_COLUMN, Cell::Count(count))));
            cells.extend(self.query.group_by.as_ref().map(|_| ("group", Cell::Text(None))));
        }
        cells
    }
}

fn select_columns(has_consequences: bool) -> impl Iterator<Item = &'static Column> {
    COLUMNS.iter().chain(CONSEQUENCE_COLUMNS.iter().filter(move |_| has_consequences))
}

fn replace_cells<'a>(cells: &[NamedCell<'a>], replacements: Vec<NamedCell<'a>>) -> Vec<NamedCell<'a>> {
    cells.iter().map(|cell| replacements.iter().find(|other| other.0 == cell.0).unwrap_or(cell).clone()).collect()
}

fn list_group_cells<'a>(group: &GroupResult) -> Vec<NamedCell<'a>> {
    let cells = COLUMNS.iter().filter_map(|column| Some((column.name, column.get_group_cell?(group))));
    cells
        .chain([(UNKNOWN_VALUE_COLUMN, Cell::Count(None)), ("group", Cell::from_text(group.format_values()))])
        .collect()
}

pub fn list_row_cells(row: &Row) -> impl Iterator<Item = NamedCell<'_>> {
    select_columns(row.consequence.is_some()).filter_map(|column| Some((column.name, column.get_row_cell?(row))))
}

/// Returns a null cell for each column of a record list.
pub fn list_row_columns(query: &QueryRequest) -> Vec<NamedCell<'static>> {
    let row = Row { consequence: query.include_consequences.then(Default::default), ..Row::default() };
    list_row_cells(&row).map(|(name, cell)| (name, cell.create_null())).collect()
}

/// Returns no answers for a record list.
pub fn list_answers<'a>(query: &'a QueryRequest, result: &'a QueryResult) -> Vec<Answer<'a>> {
    match &result.variants {
        Some(entries) => entries
            .iter()
            .map(|entry| Answer {
                input: entry.input.as_str().into(),
                variant: entry.variant.as_deref(),
                result: entry.result.as_ref(),
                error: entry.error.as_ref().map(|error| error.message.as_str()),
            })
            .collect(),
        None if result.records.is_some() => Vec::new(),
        None => vec![Answer {
            input: query.get_target_name().into(),
            variant: query.variant.as_deref(),
            result: Some(result),
            error: None,
        }],
    }
}
