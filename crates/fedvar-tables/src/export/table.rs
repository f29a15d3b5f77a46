//! An answer as typed columns.

use std::borrow::Cow;

use fedvar_api::query::{GroupResult, QueryKind, QueryRequest, QueryResult, Row};
use itertools::Itertools;

#[derive(Clone, Debug)]
pub enum Cell<'a> {
    Text(Option<Cow<'a, str>>),
    Count(Option<u64>),
    Frequency(Option<f64>),
}

impl<'a> Cell<'a> {
    fn from_text(text: impl Into<Cow<'a, str>>) -> Self {
        Self::Text(Some(text.into()))
    }
}

/// A cell and the name of its column.
pub type NamedCell<'a> = (&'static str, Cell<'a>);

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
        self.result.map_or("error", |result| result.verdict.name())
    }

    /// Returns the result unless its zero carriers could be mistaken for "absent".
    pub fn get_decided_result(&self) -> Option<&'a QueryResult> {
        self.result.filter(|result| result.exists.is_some())
    }

    /// Returns the rows of an entry of a `records` query.
    pub fn get_records(&self) -> &'a [Row] {
        self.result.and_then(|result| result.records.as_deref()).unwrap_or_default()
    }

    /// Returns the row of the target, and then one for each of its groups. For `records`, see [`join_records`].
    pub fn list_rows(&self, query: &QueryRequest) -> Vec<Vec<NamedCell<'a>>> {
        let mut cells = self.list_cells();
        if query.kind == QueryKind::Records {
            return join_records(cells, self.get_records());
        }
        cells.extend(query.feature.map(|feature| ("feature", Cell::from_text(feature.name()))));
        cells.extend(query.group_by.as_ref().map(|_| ("group", Cell::Text(None))));
        let mut rows = vec![cells];
        for group in self.get_decided_result().into_iter().flat_map(|result| result.groups.iter().flatten()) {
            rows.push(replace_cells(&rows[0], &list_group_cells(group)));
        }
        rows
    }

    fn list_cells(&self) -> Vec<NamedCell<'a>> {
        let decided_result = self.get_decided_result();
        let carriers = |get: fn(&QueryResult) -> Option<u64>| Cell::Count(decided_result.and_then(get));
        let count = |get: fn(&QueryResult) -> Option<u64>| Cell::Count(self.result.and_then(get));
        let text = |format: fn(&QueryResult) -> String| Cell::Text(self.result.map(|result| format(result).into()));
        vec![
            ("input", Cell::from_text(self.input)),
            ("variant", Cell::Text(self.variant.map(Cow::from))),
            ("verdict", Cell::from_text(self.get_verdict())),
            ("carrier_count", carriers(|result| result.carrier_count?)),
            ("sample_count", count(|result| Some(result.sample_count))),
            ("allele_count", carriers(|result| result.allele_count?)),
            ("homozygous_count", carriers(|result| result.homozygous_count)),
            ("hemizygous_count", carriers(|result| result.hemizygous_count)),
            ("filtered_carrier_count", carriers(|result| result.filtered_carrier_count)),
            ("called_sample_count", count(|result| result.called_sample_count)),
            ("allele_number", count(|result| result.allele_number)),
            ("unlisted_sample_count", count(|result| result.unlisted_sample_count)),
            ("overlapping_variant_count", count(|result| result.overlapping_variant_count)),
            ("uncovered_datasets", text(|result| result.uncovered_datasets.join(" "))),
            ("uncounted_datasets", text(|result| result.uncounted_datasets.join(" "))),
            ("error", Cell::Text(self.error.map(Cow::from))),
            ("verdict_reasons", text(|result| result.verdict_reasons.iter().map(|reason| reason.name()).join(" "))),
            ("related_variants", text(|result| result.related_variants.iter().flatten().join(", "))),
            ("missing_sample_count", count(|result| result.missing_sample_count)),
            ("off_target_carrier_count", carriers(|result| result.off_target_carrier_count)),
            ("carrier_frequency", Cell::Frequency(decided_result.and_then(|result| result.carrier_frequency?))),
            ("allele_frequency", Cell::Frequency(decided_result.and_then(|result| result.allele_frequency?))),
            ("unconsulted_datasets", text(|result| result.unconsulted_datasets.iter().join(", "))),
        ]
    }
}

fn replace_cells<'a>(cells: &[NamedCell<'a>], replacements: &[NamedCell<'a>]) -> Vec<NamedCell<'a>> {
    cells.iter().map(|cell| replacements.iter().find(|other| other.0 == cell.0).unwrap_or(cell).clone()).collect()
}

/// Returns the `cells` of an entry once with each of its `records`, or once with empty cells if it has none.
fn join_records<'a>(mut cells: Vec<NamedCell<'a>>, records: &'a [Row]) -> Vec<Vec<NamedCell<'a>>> {
    let (text, count) = (|name| (name, Cell::Text(None)), |name| (name, Cell::Count(None)));
    cells.extend([text("contig"), count("position"), count("end"), text("ref"), text("alt"), count("site_count")]);
    if records.is_empty() {
        return vec![cells];
    }
    records.iter().map(|record| replace_cells(&cells, &list_row_cells(record))).collect()
}

/// A verdict belongs to the target, so a group has none.
fn list_group_cells<'a>(group: &GroupResult) -> [NamedCell<'a>; 15] {
    [
        ("group", Cell::from_text(group.format_values())),
        ("verdict", Cell::Text(None)),
        ("carrier_count", Cell::Count(Some(group.carrier_count))),
        ("sample_count", Cell::Count(Some(group.sample_count))),
        ("allele_count", Cell::Count(Some(group.allele_count))),
        ("homozygous_count", Cell::Count(group.homozygous_count)),
        ("hemizygous_count", Cell::Count(group.hemizygous_count)),
        ("filtered_carrier_count", Cell::Count(group.filtered_carrier_count)),
        ("called_sample_count", Cell::Count(group.called_sample_count)),
        ("allele_number", Cell::Count(group.allele_number)),
        ("unlisted_sample_count", Cell::Count(group.unlisted_sample_count)),
        ("missing_sample_count", Cell::Count(group.missing_sample_count)),
        ("off_target_carrier_count", Cell::Count(group.off_target_carrier_count)),
        ("carrier_frequency", Cell::Frequency(group.carrier_frequency.flatten())),
        ("allele_frequency", Cell::Frequency(group.allele_frequency.flatten())),
    ]
}

/// Returns no answers for a record list.
pub fn list_answers<'a>(query: &'a QueryRequest, result: &'a QueryResult) -> Vec<Answer<'a>> {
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
            input: query.get_target_name(),
            variant: query.variant.as_deref(),
            result: Some(result),
            error: None,
        }],
    }
}

pub fn list_row_cells(row: &Row) -> [NamedCell<'_>; 19] {
    let count = |value| Cell::Count(Some(value));
    [
        ("contig", Cell::from_text(&row.contig)),
        ("position", count(row.position)),
        ("end", count(row.end)),
        ("ref", Cell::from_text(&row.reference)),
        ("alt", Cell::from_text(&row.alternate)),
        ("carrier_count", Cell::Count(row.carrier_count)),
        ("allele_count", Cell::Count(row.allele_count)),
        ("homozygous_count", count(row.homozygous_count)),
        ("hemizygous_count", count(row.hemizygous_count)),
        ("filtered_carrier_count", count(row.filtered_carrier_count)),
        ("called_sample_count", count(row.called_sample_count)),
        ("allele_number", count(row.allele_number)),
        ("unlisted_sample_count", count(row.unlisted_sample_count)),
        ("site_count", count(row.site_count.into())),
        ("sample_count", Cell::Count(row.sample_count)),
        ("missing_sample_count", Cell::Count(row.missing_sample_count)),
        ("off_target_carrier_count", Cell::Count(row.off_target_carrier_count)),
        ("carrier_frequency", Cell::Frequency(row.carrier_frequency.flatten())),
        ("allele_frequency", Cell::Frequency(row.allele_frequency.flatten())),
    ]
}
