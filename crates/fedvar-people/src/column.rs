//! The consortium's declarations of queryable columns.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::hierarchy::Hierarchy;

/// Of a category.
pub const MAX_VALUE_COUNT: usize = 64;

/// Without a declaration, a column is a category whose values are not fixed.
pub type ColumnTypes = BTreeMap<String, Arc<ColumnType>>;

#[derive(Clone, Debug)]
pub enum ColumnType {
    /// `values` match in any letter case. Without them, every text is a value, and matches exactly.
    Category {
        values: Option<Vec<String>>,
    },
    Number,
    Terms(Hierarchy),
}

impl Default for ColumnType {
    fn default() -> Self {
        Self::Category { values: None }
    }
}

impl ColumnType {
    /// Returns the declared spellings of `text`: none if it is invalid, and several for a term that several replace.
    pub fn resolve_value(&self, text: &str) -> Vec<String> {
        match self {
            Self::Category { values: None } => vec![text.to_owned()],
            Self::Category { values: Some(values) } => {
                let text = text.to_lowercase();
                values.iter().filter(|value| value.to_lowercase() == text).cloned().collect()
            }
            Self::Number => Vec::new(),
            Self::Terms(hierarchy) => hierarchy.resolve_term(text),
        }
    }

    /// Returns the terms to consider instead of a resolved `value`, if it is an obsolete term that nothing replaces.
    pub fn find_obsolete_term(&self, value: &str) -> Option<&[String]> {
        let Self::Terms(Hierarchy::Ontology(ontology)) = self else { return None };
        ontology.find_obsolete_term(value)
    }

    /// Completes "the value is not".
    pub fn describe_values(&self) -> String {
        match self {
            Self::Category { values: None } => "a text".into(),
            Self::Category { values: Some(values) } => format!("one of the declared values {values:?}"),
            Self::Number => "one number, with a decimal point".into(),
            Self::Terms(Hierarchy::Ontology(_)) => "the ID of a term of the column's ontology".into(),
            Self::Terms(Hierarchy::Prefix) => "a code of letters, digits and dots".into(),
        }
    }
}

/// Returns whether `cell` is empty, as a person, R, pandas, SQL, a spreadsheet or bcftools writes that.
pub fn is_missing_value(cell: &str) -> bool {
    const SPELLINGS: [&str; 17] = [
        "", ".", "-", "?", "NA", "N/A", "n.a.", "#N/A", "#NV", "#N/D", "<NA>", "NaN", "None", "NULL", "\\N", "unknown",
        "missing",
    ];
    // These two are names.
    !["Na", "Nan"].contains(&cell) && SPELLINGS.iter().any(|spelling| cell.eq_ignore_ascii_case(spelling))
}

/// Returns `None` unless `text` is a finite number.
pub fn parse_number(text: &str) -> Option<f64> {
    // The addition turns -0 into 0.
    Some(text.parse::<f64>().ok().filter(|number| number.is_finite())? + 0.0)
}

/// Returns the values of a sheet's cell.
pub fn split_cell(text: &str) -> impl Iterator<Item = &str> {
    text.split([';', '|']).map(str::trim).filter(|value| !value.is_empty())
}

/// Returns whether `text` has the form of an ontology's ID, such as `HP:0001250`, `NCIT:C4872` or `MONDO_0005027`.
pub fn is_ontology_id(text: &str) -> bool {
    let Some((prefix, local_id)) = text.split_once([':', '_']) else { return false };
    // An ordinary label such as `batch_001` has an underscore too.
    let min_digit_count = if text.contains(':') { 3 } else { 7 };
    let digits = local_id.strip_prefix(|character: char| character.is_ascii_uppercase()).unwrap_or(local_id);
    let has_prefix = prefix.len() >= 2
        && prefix.starts_with(|character: char| character.is_ascii_alphabetic())
        && prefix.bytes().all(|byte| byte.is_ascii_alphanumeric());
    has_prefix && digits.len() >= min_digit_count && digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
}
