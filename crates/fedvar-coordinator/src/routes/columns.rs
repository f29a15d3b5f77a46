//! `/v1/columns`. It shows only declarations, and nothing that comes from a sample sheet.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use fedvar_api::people::{
    ColumnDocument, ColumnKind, ColumnList, ColumnRequest, TermDocument, TermHierarchy, TermList,
};
use fedvar_people::column::{MAX_VALUE_COUNT, split_cell};
use fedvar_people::hierarchy::Term;
use fedvar_people::{ColumnType, Hierarchy};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, CatalogChange, ColumnDeclaration};
use fedvar_query::QueryError;
use fedvar_reference::ReferenceStore;
use itertools::Itertools;
use serde::Deserialize;
use tokio::task::spawn_blocking;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{ApiRouter, acknowledge_put};
use crate::auth::{Admin, Caller};
use crate::catalog::check_not_superseded;
use crate::error::{ApiError, ApiResult};
use crate::http::{JsonBody, Parameters, PathId};
use crate::state::SharedState;
use crate::validation::{check_list_length, parse_label};

const MAX_DECLARATION_COUNT: usize = 256;
const MAX_TERM_COUNT: usize = 20;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_columns))
        .routes(routes!(put_column, get_column, delete_column))
        .routes(routes!(search_terms))
}

/// Yields a name once for each dataset that `caller` can query.
fn iter_queryable_columns(caller: &Caller) -> impl Iterator<Item = &Name> {
    let datasets = caller.catalog.datasets.values().filter(|dataset| dataset.is_open_to(&caller.principal.groups));
    datasets.flat_map(|dataset| &dataset.queryable_columns)
}

fn describe_column(name: &Name, declaration: Option<&Arc<ColumnDeclaration>>, caller: &Caller) -> ColumnDocument {
    let mut document = ColumnDocument {
        name: name.to_string(),
        is_declared: declaration.is_some(),
        dataset_count: iter_queryable_columns(caller).filter(|other| *other == name).count() as u32,
        ..ColumnDocument::default()
    };
    match declaration.map(Arc::as_ref) {
        None => {}
        Some(ColumnDeclaration::Category { values }) => document.values = Some(values.clone()),
        Some(ColumnDeclaration::Number) => document.kind = ColumnKind::Number,
        Some(ColumnDeclaration::PrefixTerms) => {
            (document.kind, document.hierarchy) = (ColumnKind::Terms, Some(TermHierarchy::Prefix))
        }
        Some(ColumnDeclaration::OntologyTerms(pin)) => {
            (document.kind, document.hierarchy) = (ColumnKind::Terms, Some(TermHierarchy::Ontology));
            document.ontology_url = caller.is_admin().then(|| pin.url.clone());
        }
    }
    document
}

fn check_values(values: &[String]) -> ApiResult<()> {
    check_list_length("values", values.len(), MAX_VALUE_COUNT)?;
    for value in values {
        parse_label("values", value)?;
        if !split_cell(value).eq([value.as_str()]) {
            return Err(ApiError::invalid_field("values", value, "must have no ; or |, and no space at either end"));
        }
    }
    match values.iter().duplicates_by(|value| value.to_lowercase()).next() {
        Some(value) => Err(ApiError::invalid_field("values", value, "is listed twice; letter case is ignored")),
        None => Ok(()),
    }
}

async fn parse_declaration(store: &ReferenceStore, request: ColumnRequest) -> ApiResult<ColumnDeclaration> {
    match (request.kind, request.values, request.ontology_url, request.hierarchy) {
        (ColumnKind::Category, Some(values), None, None) if !values.is_empty() => {
            check_values(&values).map(|()| ColumnDeclaration::Category { values })
        }
        (ColumnKind::Number, None, None, None) => Ok(ColumnDeclaration::Number),
        (ColumnKind::Terms, None, None, Some(TermHierarchy::Prefix)) => Ok(ColumnDeclaration::PrefixTerms),
        (ColumnKind::Terms, None, Some(url), None | Some(TermHierarchy::Ontology)) => {
            let refuse_file = |error| ApiError::unprocessable("invalid_ontology", format!("ontology_url: {error}"));
            store.pin_ontology(&url).await.map(ColumnDeclaration::OntologyTerms).map_err(refuse_file)
        }
        _ => Err(ApiError::malformed(
            "type category takes values, type number nothing else, and type terms either ontology_url or hierarchy prefix",
        )),
    }
}

/// Declare a queryable column for all datasets (admin)
///
/// In a sheet that is already registered, a cell that the declaration does not allow becomes unknown.
#[utoipa::path(put, path = "/v1/columns/{id}", tag = "columns", params(("id" = String, Path)),
    request_body = ColumnRequest,
    responses((status = OK, description = "Changed", body = ColumnDocument),
        (status = CREATED, description = "Created", body = ColumnDocument)))]
async fn put_column(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(name): PathId,
    JsonBody(request): JsonBody<ColumnRequest>,
) -> ApiResult<Response> {
    let name = parse_label("column name", &name)?;
    let declaration = Arc::new(parse_declaration(&state.references, request).await?);
    let build_changes = |catalog: &Catalog| {
        let is_changed = ![caller.catalog.columns.get(&name), Some(&declaration)].contains(&catalog.columns.get(&name));
        check_not_superseded(catalog, &caller, CatalogChange::DeleteColumn(name.clone()), is_changed)?;
        let count = catalog.columns.len() + usize::from(!catalog.columns.contains_key(&name));
        check_list_length("the list of declared columns", count, MAX_DECLARATION_COUNT)?;
        Ok(vec![CatalogChange::PutColumn(name.clone(), declaration.clone())])
    };
    let commit = state.update_catalog(build_changes).await?;
    tracing::info!(actor = %caller.principal.user, column = %name, "declared a column");
    let document = describe_column(&name, Some(&declaration), &caller);
    Ok(acknowledge_put(commit.previous.columns.contains_key(&name), document))
}

/// List the declared columns, and the other queryable ones
#[utoipa::path(get, path = "/v1/columns", tag = "columns",
    responses((status = OK, description = "The columns", body = ColumnList)))]
async fn list_columns(caller: Caller) -> Json<ColumnList> {
    let names: BTreeSet<_> = caller.catalog.columns.keys().chain(iter_queryable_columns(&caller)).collect();
    let columns = names.into_iter().map(|name| describe_column(name, caller.catalog.columns.get(name), &caller));
    Json(ColumnList { columns: columns.collect() })
}

/// Get a column
#[utoipa::path(get, path = "/v1/columns/{id}", tag = "columns", params(("id" = String, Path)),
    responses((status = OK, description = "The column", body = ColumnDocument)))]
async fn get_column(caller: Caller, PathId(id): PathId) -> ApiResult<Json<ColumnDocument>> {
    let name =
        caller.catalog.columns.keys().chain(iter_queryable_columns(&caller)).find(|name| name.as_str() == id.as_str());
    let name = name.ok_or_else(|| ApiError::not_found("column", &id))?;
    Ok(Json(describe_column(name, caller.catalog.columns.get(name), &caller)))
}

/// Delete a declaration, which makes its column a category without fixed values (admin)
#[utoipa::path(delete, path = "/v1/columns/{id}", tag = "columns", params(("id" = String, Path)),
    responses((status = NO_CONTENT, description = "Deleted")))]
async fn delete_column(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(id): PathId,
) -> ApiResult<StatusCode> {
    let name = Name::new(&id);
    let build_changes = |catalog: &Catalog| {
        catalog.columns.get(&name).ok_or_else(|| ApiError::not_found("declared column", &name))?;
        Ok(vec![CatalogChange::DeleteColumn(name.clone())])
    };
    state.update_catalog(build_changes).await?;
    tracing::info!(actor = %caller.principal.user, column = %name, "deleted a column's declaration");
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct TermParameters {
    /// A term's ID, or a part of its label.
    search: String,
}

/// Find up to 20 terms of a column's ontology, with the shortest labels first
#[utoipa::path(get, path = "/v1/columns/{id}/terms", tag = "columns", params(("id" = String, Path), TermParameters),
    responses((status = OK, description = "The terms", body = TermList)))]
async fn search_terms(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
    Parameters(TermParameters { search }): Parameters<TermParameters>,
) -> ApiResult<Json<TermList>> {
    let declarations = caller.catalog.select_columns(|name| name.as_str() == id.as_str());
    let types = state.references.open_columns(&declarations).await.map_err(QueryError::from)?;
    let column_type = types.into_values().next().unwrap_or_default();
    let find_terms = move || {
        let ColumnType::Terms(Hierarchy::Ontology(ontology)) = &*column_type else { return None };
        let (ids, text) = (column_type.resolve_value(search.trim()), search.trim().to_lowercase());
        let is_match = |term: &&Term| ids.contains(&term.id) || term.label.to_lowercase().contains(&text);
        let terms = ontology
            .list_terms()
            .iter()
            .filter(is_match)
            .k_smallest_by_key(MAX_TERM_COUNT, |term| (term.label.len(), &term.id));
        Some(terms.map(|term| TermDocument { id: term.id.clone(), label: term.label.clone() }).collect())
    };
    let terms = spawn_blocking(find_terms).await?.ok_or_else(|| ApiError::not_found("ontology of column", &id))?;
    Ok(Json(TermList { terms }))
}
