//! Checks the conditions of `people` against the declarations of their columns.

use std::time::Duration;

use fedvar_api::people::PeopleOperators;
use fedvar_api::query::QueryRequest;
use fedvar_people::column::{is_ontology_id, parse_number};
use fedvar_people::{ColumnType, Condition};
use fedvar_protocol::task::PeopleQuery;
use itertools::Itertools;

use super::scope::Scope;
use super::{LARGE_PLAN_TIMEOUT, Plan, Planner};
use crate::QueryError;

/// Half of what one thread reaches on a sheet with 13 ICD codes for each person.
const GENERALIZED_PEOPLE_PER_SECOND: u64 = 10_000;
/// Sheets share the decoding threads with other queries, and workers can share their cores.
const THREADS_PER_SHEET_THREAD: u32 = 4;

impl Planner<'_> {
    pub(super) async fn build_people_query(
        &self,
        request: &QueryRequest,
        scope: &Scope,
    ) -> Result<PeopleQuery, QueryError> {
        let is_queried = |name: &str| request.people.as_ref().is_some_and(|people| people.contains_key(name));
        let types = self.references.open_columns(&self.catalog.select_columns(|name| is_queried(name))).await?;
        let mut conditions = Vec::new();
        for (column, condition) in request.people.iter().flatten() {
            let column_type = types.get(column).cloned().unwrap_or_default();
            conditions.push((column.clone(), resolve_condition(column, &column_type, &condition.to_operators())?));
        }
        let iter_datasets = || scope.datasets.iter();
        let is_trusted = |group| iter_datasets().any(|dataset| dataset.trusted_groups.contains(group));
        Ok(PeopleQuery {
            conditions,
            group_by: request.group_by.clone().unwrap_or_default(),
            user_groups: scope.user_groups.iter().filter(|group| is_trusted(*group)).cloned().collect(),
            declarations: (self.catalog)
                .select_columns(|name| iter_datasets().any(|dataset| dataset.queryable_columns.contains(name))),
        })
    }

    /// Returns the whole seconds in which the workers can generalize the sheets of `plan`, as its first query makes them.
    pub(super) fn compute_sheet_timeout(&self, plan: &Plan) -> Duration {
        if plan.people.is_everybody() {
            return Duration::ZERO;
        }
        let datasets = plan.scope.datasets.iter().filter(|dataset| !dataset.queryable_columns.is_empty());
        let person_counts = datasets.map(|dataset| u64::from(dataset.sample_count));
        let thread_count = u64::from((self.decode_thread_count.unwrap_or(0) / THREADS_PER_SHEET_THREAD).max(1));
        // One thread generalizes a whole sheet.
        let person_count = (person_counts.clone().sum::<u64>() / thread_count).max(person_counts.max().unwrap_or(0));
        Duration::from_secs(person_count / GENERALIZED_PEOPLE_PER_SECOND).min(LARGE_PLAN_TIMEOUT)
    }
}

fn resolve_condition(
    column: &str,
    column_type: &ColumnType,
    operators: &PeopleOperators,
) -> Result<Condition, QueryError> {
    let refuse = |message: &str| Err(QueryError::unanswerable("invalid_condition", message).in_field("people", column));
    let [min, max] = [&operators.min, &operators.max].map(|bound| bound.as_ref()?.as_f64());
    match column_type {
        ColumnType::Number if !operators.all.is_empty() => refuse("a person has one number; use any, none, min or max"),
        ColumnType::Number if min.zip(max).is_some_and(|(min, max)| min > max) => refuse("min is above max"),
        ColumnType::Number => {
            let parse_numbers =
                |texts: &[String]| texts.iter().map(|text| parse_number(text)).collect::<Option<Vec<_>>>();
            match parse_numbers(&operators.any).zip(parse_numbers(&operators.none)) {
                Some((numbers, excluded)) => Ok(Condition::from_numbers([min, max], &numbers, &excluded)),
                None => refuse("it holds numbers; list numbers with a decimal point, or use min and max"),
            }
        }
        _ if operators.has_bound() => refuse("min and max need a column that an admin has declared as number"),
        _ => {
            let resolve_values = |texts: &[String]| -> Result<Vec<_>, _> {
                texts.iter().map(|text| resolve_value(column, column_type, text)).flatten_ok().collect()
            };
            let lists = operators.all.chunks(1).chain(Some(&operators.any[..]).filter(|texts| !texts.is_empty()));
            let required = lists.map(resolve_values).try_collect()?;
            Ok(Condition::Values { required, excluded: resolve_values(&operators.none)? })
        }
    }
}

fn resolve_value(column: &str, column_type: &ColumnType, text: &str) -> Result<Vec<String>, QueryError> {
    let refuse =
        |code, message: &str| Err(QueryError::unanswerable(code, message).in_field(&format!("people.{column}"), text));
    let is_undeclared = matches!(column_type, ColumnType::Category { values: None });
    if is_undeclared && is_ontology_id(text) {
        let message = "a term matches its descendants, which are unknown until an admin declares the column with its \
                       ontology (`fedvar column add`)";
        return refuse("missing_ontology", message);
    }
    let values = column_type.resolve_value(text);
    match values.iter().find_map(|value| column_type.find_obsolete_term(value)) {
        None if values.is_empty() => refuse("unknown_value", &format!("not {}", column_type.describe_values())),
        None => Ok(values),
        Some([]) => refuse("unknown_value", "the term is obsolete, and nothing replaces it"),
        Some(ids) => refuse("unknown_value", &format!("the term is obsolete; consider {}", ids.join(", "))),
    }
}
