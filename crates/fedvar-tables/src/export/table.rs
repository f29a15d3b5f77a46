//! An answer as typed columns.

use std::borrow::Cow;

use fedvar_api::query::{QueryDocument, QueryRequest, QueryResult, Row};

#[derive(Clone, Debug)]
pub enum Cell<'a> {
    Text(Option<Cow<'a, str>>),
    Number(Option<u64>),
}

impl<'a> Cell<'a> {
    fn from_text(text: impl Into<Cow<'a, str>>) -> Self {
        Self::Text(Some(text.into()))
    }
}

pub struct Column {
    pub name: &'static str,
    pub is_text: bool,
}

/// The columns of an export, and its rows unless they are a record list.
pub struct Table<'a> {
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<Cell<'a>>>,
}

/// The answer for one target: the whole query, or one entry of `variants`.
pub struct Answer<'a> {
    pub input: &'a str,
    /// The normalized spelling, if the target is a valid variant.
    pub variant: Option<&'a str>,
    pub result: Option<&'a QueryResult>,
    pub error: Option<&'a str>,
}

impl<'a> Answer<'a> {
    pub fn get_verdict(&self) -> &'static str {
        match self.result.map(|result| result.exists) {
            Some(Some(true)) => "present",
            Some(Some(false)) => "absent",
            Some(None) => "incomplete",
            None => "error",
        }
    }

    /// Returns the result unless its zero counts could be mistaken for "absent".
    pub fn get_decided_result(&self) -> Option<&'a QueryResult> {
        self.result.filter(|result| result.exists.is_some())
    }

    fn list_named_cells(&self) -> Vec<(&'static str, Cell<'a>)> {
        let count = |get: fn(&QueryResult) -> Option<u64>| Cell::Number(self.get_decided_result().and_then(get));
        let join =
            |get: fn(&QueryResult) -> &[String]| Cell::Text(self.result.map(|result| get(result).join(" ").into()));
        vec![
            ("input", Cell::from_text(self.input)),
            ("variant", Cell::Text(self.variant.map(Cow::from))),
            ("verdict", Cell::from_text(self.get_verdict())),
            ("carrier_count", count(|result| result.carrier_count.flatten())),
            ("sample_count", Cell::Number(self.result.map(|result| result.sample_count))),
            ("allele_count", count(|result| result.allele_count.flatten())),
            ("homozygous_count", count(|result| result.homozygous_count)),
            ("hemizygous_count", count(|result| result.hemizygous_count)),
            ("filtered_carrier_count", count(|result| result.filtered_carrier_count)),
            ("called_sample_count", count(|result| result.called_sample_count)),
            ("allele_number", count(|result| result.allele_number)),
            ("unlisted_sample_count", count(|result| result.unlisted_sample_count)),
            ("overlapping_variant_count", count(|result| result.overlapping_variant_count)),
            ("uncovered_datasets", join(|result| &result.uncovered_datasets)),
            ("uncounted_datasets", join(|result| &result.uncounted_datasets)),
            ("error", Cell::Text(self.error.map(Cow::from))),
        ]
    }
}

/// Returns the single target of `query`, or the name of its list.
pub fn get_target(query: &QueryRequest) -> &str {
    let list_name = if query.variants.is_some() { "variants" } else { "regions" };
    [&query.variant, &query.gene, &query.region].into_iter().find_map(Option::as_deref).unwrap_or(list_name)
}

/// Returns no answers for a record list.
pub fn list_answers<'a>(document: &'a QueryDocument, result: &'a QueryResult) -> Vec<Answer<'a>> {
    let query = &document.query;
    match &result.variants {
        Some(entries) => entries
            .iter()
            .map(|entry| Answer {
                input: &entry.input,
                variant: entry.variant.as_deref(),
                result: entry.result.as_ref(),
                error: entry.error.as_ref().map(|error| error.message.as_str()),
            })
            .collect(),
        None if result.records.is_some() => Vec::new(),
        None => vec![Answer {
            input: get_target(query),
            variant: query.variant.as_deref(),
            result: Some(result),
            error: None,
        }],
    }
}

impl<'a> Table<'a> {
    pub fn new(document: &'a QueryDocument, result: &'a QueryResult) -> Self {
        let answers = list_answers(document, result);
        let empty_row = Row::default();
        let named_cells =
            answers.first().map_or_else(|| list_named_row_cells(&empty_row).into(), Answer::list_named_cells);
        let columns = named_cells.iter().map(|(name, cell)| Column { name, is_text: matches!(cell, Cell::Text(_)) });
        let rows = answers.iter().map(|answer| answer.list_named_cells().into_iter().map(|(_, cell)| cell).collect());
        Self { columns: columns.collect(), rows: rows.collect() }
    }
}

fn list_named_row_cells(row: &Row) -> [(&'static str, Cell<'_>); 14] {
    let number = |value| Cell::Number(Some(value));
    [
        ("contig", Cell::from_text(&row.contig)),
        ("position", number(row.position)),
        ("end", number(row.end)),
        ("ref", Cell::from_text(&row.reference)),
        ("alt", Cell::from_text(&row.alternate)),
        ("carrier_count", Cell::Number(row.carrier_count)),
        ("allele_count", Cell::Number(row.allele_count)),
        ("homozygous_count", number(row.homozygous_count)),
        ("hemizygous_count", number(row.hemizygous_count)),
        ("filtered_carrier_count", number(row.filtered_carrier_count)),
        ("called_sample_count", number(row.called_sample_count)),
        ("allele_number", number(row.allele_number)),
        ("unlisted_sample_count", number(row.unlisted_sample_count)),
        ("site_count", number(row.site_count.into())),
    ]
}

pub fn list_row_cells(row: &Row) -> [Cell<'_>; 14] {
    list_named_row_cells(row).map(|(_, cell)| cell)
}
