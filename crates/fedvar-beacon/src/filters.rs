//! Beacon's filters, which select people by the queryable columns, and `/filtering_terms`, which lists them.

use std::collections::BTreeMap;

use fedvar_api::people::{PeopleCondition, PeopleOperators};
use fedvar_genome::text::abbreviate_text;
use fedvar_people::{ColumnType, ColumnTypes, Hierarchy};
use serde_json::{Value, json};

use crate::BeaconError;

/// Any other field, such as `excluded`, could change who is selected.
const FILTER_FIELDS: [&str; 7] = ["id", "operator", "value", "includeDescendantTerms", "similarity", "scope", "label"];

#[derive(Clone, Debug)]
pub(crate) enum Filter {
    /// An ID that names no column.
    Term(String),
    Comparison {
        column: String,
        operator: &'static str,
        value: String,
    },
}

impl std::fmt::Display for Filter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Term(id) => write!(formatter, "{id}"),
            Self::Comparison { column, operator, value } => write!(formatter, "{column}{operator}{value}"),
        }
    }
}

fn refuse_filter(filter: impl ToString, cause: &str) -> BeaconError {
    BeaconError::invalid(format!("filter {} {cause}", abbreviate_text(&filter.to_string())))
}

impl Filter {
    /// `filter` is an object, or its query-string form such as `HP:0001250`, `sex=female` or `age:>=50`.
    pub fn parse(filter: &Value) -> Result<Self, BeaconError> {
        let cause = "is not supported; expected a term with its descendants, or a column of the sample sheet as id, the \
                     operator =, >= or <=, and a value";
        filter
            .as_str()
            .map_or_else(|| Self::parse_object(filter), Self::parse_text)
            .ok_or_else(|| refuse_filter(filter, cause))
    }

    fn parse_text(text: &str) -> Option<Self> {
        let Some((start, value)) = text.split_once('=') else { return Some(Self::Term(text.into())) };
        let column = start.trim_end_matches(['<', '>', '!']);
        Self::create_comparison(column.trim_end_matches(':'), &text[column.len()..=start.len()], value.into())
    }

    fn parse_object(filter: &Value) -> Option<Self> {
        let id = filter["id"].as_str()?;
        filter.as_object()?.keys().all(|name| FILTER_FIELDS.contains(&name.as_str())).then_some(())?;
        let operator = filter.get("operator").map_or(Some("="), Value::as_str)?;
        let has_default = |name: &str, default: Value| filter.get(name).is_none_or(|value| *value == default);
        if !has_default("includeDescendantTerms", true.into()) || !has_default("similarity", "exact".into()) {
            return None;
        }
        match filter.get("value") {
            None => (operator == "=").then(|| Self::Term(id.into())),
            Some(Value::Number(number)) => Self::create_comparison(id, operator, number.to_string()),
            Some(value) => Self::create_comparison(id, operator, value.as_str()?.into()),
        }
    }

    fn create_comparison(column: &str, operator: &str, value: String) -> Option<Self> {
        let operator = ["=", ">=", "<="].into_iter().find(|other| *other == operator)?;
        // `%` is Beacon's wildcard.
        (!value.contains('%')).then(|| Self::Comparison { column: column.into(), operator, value })
    }

    fn translate(&self, types: &ColumnTypes) -> Result<(String, PeopleOperators), BeaconError> {
        let (column, operator, value) = match self {
            Self::Term(id) => {
                let operators = PeopleOperators { all: vec![id.clone()], ..PeopleOperators::default() };
                return Ok((find_term_column(id, types)?, operators));
            }
            Self::Comparison { column, operator, value } => (column, *operator, value),
        };
        let operators = PeopleOperators::from_comparison(operator, vec![value.clone()]);
        Ok((column.clone(), operators.ok_or_else(|| refuse_filter(self, "needs a number"))?))
    }
}

fn find_term_column(id: &str, types: &ColumnTypes) -> Result<String, BeaconError> {
    let has_term = |column_type: &ColumnType| {
        matches!(column_type, ColumnType::Terms(Hierarchy::Ontology(_))) && !column_type.resolve_value(id).is_empty()
    };
    match &Vec::from_iter(types.iter().filter(|(_, column_type)| has_term(column_type)).map(|(name, _)| name))[..] {
        [name] => Ok((*name).clone()),
        [] => Err(refuse_filter(id, "is not supported, because no column's ontology has it; see /filtering_terms")),
        names => Err(refuse_filter(id, &format!("is in the columns {names:?}; write COLUMN=TERM"))),
    }
}

/// A person must meet all `filters`, except that the values of one column are alternatives.
pub(crate) fn translate_filters(
    filters: &[Filter],
    types: &ColumnTypes,
) -> Result<BTreeMap<String, PeopleCondition>, BeaconError> {
    let mut people = BTreeMap::<_, PeopleOperators>::new();
    for filter in filters {
        let (column, operators) = filter.translate(types)?;
        people.entry(column).or_default().merge(operators);
    }
    Ok(people.into_iter().map(|(column, operators)| (column, operators.into())).collect())
}

/// Yields each declared column, and then the terms of their ontologies.
pub(crate) fn iter_filtering_terms(types: &ColumnTypes) -> impl Iterator<Item = Value> {
    let columns = types.iter().map(|(name, column_type)| {
        let mut entry = json!({"type": "alphanumeric", "id": name, "label": name, "scopes": ["genomicVariation"]});
        if let ColumnType::Category { values: Some(values) } = &**column_type {
            entry["values"] = json!(values);
        }
        entry
    });
    let terms = types.values().flat_map(|column_type| match &**column_type {
        ColumnType::Terms(Hierarchy::Ontology(ontology)) => ontology.list_terms(),
        _ => &[],
    });
    let mut listed_ids = std::collections::HashSet::new();
    let terms = terms.filter(move |term| listed_ids.insert(&term.id));
    columns.chain(terms.map(
        |term| json!({"type": "ontologyTerm", "id": term.id, "label": term.label, "scopes": ["genomicVariation"]}),
    ))
}
