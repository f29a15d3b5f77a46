//! `/v1/datasets`.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use fedvar_api::admin::{
    ActiveDataset, DatasetChanges, DatasetCost, DatasetDocument, DatasetFile, DatasetList, DatasetRequest,
    DatasetState, RegistrationEstimate,
};
use fedvar_api::error::ErrorDetail;
use fedvar_api::query::QueryKind;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, CatalogChange, Site};
use fedvar_protocol::dataset::{self, AnswerDetail, Dataset, Registration, RegistrationState};
use fedvar_protocol::request_order::RequestArrival;
use futures::future::join_all;
use serde_json::json;
use tokio::task::spawn_blocking;
use utoipa_axum::routes;

use super::queries::WaitParameters;
use super::{ApiRouter, acknowledge_put};
use crate::audit_events::AuditedResource;
use crate::auth::{Caller, Manager};
use crate::error::{ApiError, ApiResult};
use crate::http::{Parameters, PathId, RawBody};
use crate::registration::{self, Definition, RegistrationOutcome, check_ownership};
use crate::state::{Coordinator, SharedState};
use crate::validation::parse_id;

/// Enough for 150,000 files with three paths of 120 bytes each.
const MAX_BODY_SIZE: usize = 64 << 20;
/// The fields of [`ActiveDataset`] that are known before the validation.
const SETTING_FIELDS: &[&str] = &[
    "groups",
    "max_detail",
    "queryable_columns",
    "sex_column",
    "min_cohort_size",
    "trusted_groups",
    "variant_types",
    "assay",
    "call_set_classes",
    "targets_format",
    "name",
    "description",
    "contact",
    "targets_path",
    "samples_path",
    "summary_path",
];

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_datasets))
        .routes(routes!(put_dataset, get_dataset, delete_dataset))
        .routes(routes!(estimate_registration))
}

/// The duration of one read that [`describe_cost`] assumes.
const ASSUMED_READ_DURATION_S: f64 = 0.025;

/// Describes what the registration read, and what an uncached query of one variant costs on the most expensive contig.
fn describe_cost(dataset: &Dataset, site: &Site) -> DatasetCost {
    let read_count = dataset.contigs.values().map(|contig| contig.point_read_count).max().unwrap_or(0).max(1);
    let byte_count = dataset.contigs.values().map(|contig| contig.point_read_size).max().unwrap_or(0);
    let permit_rate = f64::from(site.max_concurrent_reads) / (f64::from(read_count) * ASSUMED_READ_DURATION_S);
    let byte_rate = site.max_bytes_per_second.map_or(f64::INFINITY, |limit| limit as f64 / byte_count.max(1) as f64);
    DatasetCost {
        scanned_byte_count: dataset.scanned_size,
        reads_per_query: read_count,
        bytes_per_query: byte_count,
        max_queries_per_second: (100.0 * permit_rate.min(byte_rate)).round() / 100.0,
    }
}

fn describe_changes(changes: dataset::DatasetChanges) -> DatasetChanges {
    let dataset::DatasetChanges { added_person_count, removed_person_count, added_file_count, removed_file_count } =
        changes;
    DatasetChanges { added_person_count, removed_person_count, added_file_count, removed_file_count }
}

fn describe_active_dataset(dataset: &Dataset, caller: &Caller) -> ActiveDataset {
    let private_fields = Some(dataset).filter(|_| caller.manages_site(&dataset.site));
    let contigs = || dataset.contigs.values().filter(|contig| !contig.is_targets_only);
    // Version 0.1 measured neither.
    let is_measured = contigs().all(|contig| contig.point_read_count > 0);
    let site = caller.catalog.sites.get(&dataset.site).filter(|_| is_measured);
    let files = caller.catalog.dataset_files.get(&dataset.id).filter(|_| caller.require_manager().is_ok());
    // The caller's catalog lacks a dataset that its own request has registered.
    let files = files.filter(|_| dataset.version <= caller.catalog.version);
    let call_sets = private_fields.map_or(&[][..], |dataset| &dataset.call_sets);
    let declarations = private_fields.into_iter().flat_map(|dataset| &dataset.call_set_classes);
    ActiveDataset {
        version: dataset.version,
        active_site: dataset.site.to_string(),
        active_assembly: dataset.assembly.to_string(),
        sample_count: dataset.count_people(),
        file_count: dataset.file_count,
        contigs: contigs().map(|contig| contig.name.clone()).collect(),
        is_summarized: contigs().next().is_some() && contigs().all(|contig| contig.is_summarized),
        target_base_count: (dataset.targets.as_ref()).map(|targets| {
            targets.values().flatten().fold(0, |sum, interval| interval.base_count().saturating_add(sum))
        }),
        variant_types: dataset.variant_types.as_ref().map(|types| types.iter().map(ToString::to_string).collect()),
        assay: dataset.assay.map(|assay| assay.to_string()),
        targets_format: private_fields.and_then(|dataset| Some(dataset.targets_format.as_ref()?.to_string())),
        call_set_classes: declarations.map(|(name, classes)| (name.clone(), classes.list_names())).collect(),
        call_sets: call_sets.iter().map(registration::describe_call_set).collect(),
        groups: dataset.groups.iter().map(ToString::to_string).collect(),
        max_detail: match dataset.max_detail {
            AnswerDetail::Exists => QueryKind::Exists,
            AnswerDetail::Count => QueryKind::Count,
            AnswerDetail::Records => QueryKind::Records,
        },
        is_verified: dataset.is_verified,
        is_outdated: dataset.is_outdated(),
        ignored_contigs: dataset.ignored_contigs.clone(),
        queryable_columns: dataset.queryable_columns.iter().map(ToString::to_string).collect(),
        sex_column: dataset.sex_column.as_ref().map(ToString::to_string),
        min_cohort_size: dataset.get_min_cohort_size(&[]),
        trusted_groups: dataset.trusted_groups.iter().map(ToString::to_string).collect(),
        generalized_person_counts: private_fields
            .map(|dataset| dataset.generalized_person_counts.clone())
            .unwrap_or_default(),
        name: dataset.name.clone(),
        description: dataset.description.clone(),
        contact: dataset.contact.clone(),
        targets_path: private_fields.and_then(|dataset| dataset.targets_path.clone()),
        samples_path: private_fields.and_then(|dataset| dataset.samples_path.clone()),
        summary_path: private_fields.and_then(|dataset| dataset.summary_path.clone()),
        summary_version_path: private_fields.and_then(|dataset| dataset.summary_version_path.clone()),
        summary_version_digest: files.and_then(|files| Some(hex::encode(files.summary.as_ref()?.head_digest))),
        withdrawn_count: private_fields.map(|dataset| dataset.withdrawn_count),
        warnings: private_fields.map_or(Vec::new(), |dataset| {
            registration::list_warnings(&caller.catalog, dataset, files.map(AsRef::as_ref))
        }),
        changes: private_fields.filter(|_| is_measured).map(|dataset| describe_changes(dataset.changes)),
        cost: private_fields.zip(site).map(|(dataset, site)| describe_cost(dataset, site)),
        files: None,
    }
}

pub fn format_registration_id(arrival: RequestArrival) -> String {
    format!("{:x}-{:x}", arrival.executor, arrival.number)
}

fn describe_dataset(dataset: &Dataset, caller: &Caller) -> DatasetDocument {
    let arrival = match dataset.version > caller.catalog.version {
        true => Some(caller.arrival),
        false => caller.catalog.dataset_files.get(&dataset.id).and_then(|files| files.arrival),
    };
    let arrival = arrival.filter(|&arrival| arrival != RequestArrival::UNKNOWN);
    DatasetDocument {
        id: dataset.id.to_string(),
        state: DatasetState::Active,
        site: dataset.site.to_string(),
        assembly: dataset.assembly.to_string(),
        registration_id: arrival.filter(|_| caller.manages_site(&dataset.site)).map(format_registration_id),
        active: Some(describe_active_dataset(dataset, caller)),
        progress: None,
        error: None,
    }
}

async fn describe_registration(
    state: &Coordinator,
    id: &str,
    registration: &Registration,
    caller: &Caller,
) -> DatasetDocument {
    let (dataset_state, progress, error) = match &registration.state {
        RegistrationState::Validating { executor, .. } => {
            (DatasetState::Validating, registration::fetch_progress(state, *executor, registration.attempt).await, None)
        }
        RegistrationState::Rejected { code, message } => {
            (DatasetState::Rejected, None, Some(ErrorDetail { code: code.clone(), message: message.clone() }))
        }
    };
    DatasetDocument {
        id: id.to_owned(),
        state: dataset_state,
        site: registration.site.to_string(),
        assembly: registration.assembly.to_string(),
        registration_id: registration.arrival.map(format_registration_id),
        active: caller.catalog.datasets.get(id).map(|dataset| describe_active_dataset(dataset, caller)),
        progress,
        error,
    }
}

/// Only those who manage its site see an unfinished registration, whose error can name paths.
async fn describe_entry(state: &Coordinator, id: &str, caller: &Caller) -> Option<DatasetDocument> {
    match caller.catalog.registrations.get(id).filter(|registration| caller.manages_site(&registration.site)) {
        Some(registration) => Some(describe_registration(state, id, registration, caller).await),
        None => caller.catalog.datasets.get(id).map(|dataset| describe_dataset(dataset, caller)),
    }
}

/// Register or atomically replace a dataset (admin or the site's steward)
///
/// After 202, poll `GET` until `state` is `active` or `rejected`. A rejection keeps the previous dataset.
#[utoipa::path(put, path = "/v1/datasets/{id}", tag = "datasets", params(("id" = String, Path), WaitParameters),
    request_body = DatasetRequest,
    responses((status = OK, description = "Replaced, in every later query", body = DatasetDocument),
        (status = CREATED, description = "Created, in every later query", body = DatasetDocument),
        (status = ACCEPTED, description = "Validation continues", body = DatasetDocument)))]
async fn put_dataset(
    State(state): State<SharedState>,
    Manager(caller): Manager,
    PathId(id): PathId,
    Parameters(parameters): Parameters<WaitParameters>,
    RawBody(body): RawBody<MAX_BODY_SIZE>,
) -> ApiResult<Response> {
    let wait = parameters.get_duration(WaitParameters::SUBMISSION_DEFAULT_S)?;
    let dataset_id = parse_id("dataset id", &id)?;
    let previous = caller.catalog.datasets.get(&dataset_id).cloned();
    let note = if previous.is_some() { registration::NO_WITHDRAWAL_NOTE } else { "" };
    let definition = spawn_blocking(move || Definition::parse(dataset_id, body, previous.as_deref())).await?;
    let definition = definition.map_err(|error| error.append_note(note))?;
    let requested = describe_active_dataset(&definition.dataset, &caller);
    Ok(match registration::register_dataset(&state, &caller, definition, wait).await? {
        RegistrationOutcome::Active { dataset, files, was_present } => {
            let mut document = describe_dataset(&dataset, &caller);
            // The audit log does not get the path of a data file, which can identify a patient.
            let resource = AuditedResource::attach(&document);
            if let Some(active) = &mut document.active {
                // The registration can have withheld other datasets.
                let catalog = state.ledger.get_local_catalog();
                active.warnings = registration::list_warnings(&catalog, &dataset, Some(&files));
            }
            (resource, acknowledge_put(was_present, document)).into_response()
        }
        RegistrationOutcome::Validating(registration) => {
            let document = describe_registration(&state, &id, &registration, &caller).await;
            let (mut resource, requested) = (json!(document), json!(requested));
            resource.as_object_mut().expect("a document is an object").remove("warnings");
            resource["requested"] = SETTING_FIELDS.iter().map(|&field| (field, requested[field].clone())).collect();
            (StatusCode::ACCEPTED, AuditedResource::attach(&resource), Json(document)).into_response()
        }
    })
}

/// Measure what a registration would read, and change nothing (admin or the site's steward)
#[utoipa::path(post, path = "/v1/datasets/{id}/estimate", tag = "datasets", params(("id" = String, Path)),
    request_body = DatasetRequest,
    responses((status = OK, description = "The bytes that `PUT` would read", body = RegistrationEstimate)))]
async fn estimate_registration(
    State(state): State<SharedState>,
    Manager(caller): Manager,
    PathId(id): PathId,
    RawBody(body): RawBody<MAX_BODY_SIZE>,
) -> ApiResult<Json<RegistrationEstimate>> {
    let dataset_id = parse_id("dataset id", &id)?;
    let previous = caller.catalog.datasets.get(&dataset_id).cloned();
    let definition = spawn_blocking(move || Definition::parse(dataset_id, body, previous.as_deref())).await??;
    Ok(Json(registration::estimate_registration(&state, &caller, definition).await?))
}

/// List the datasets
#[utoipa::path(get, path = "/v1/datasets", tag = "datasets",
    responses((status = OK, description = "The datasets, without their files", body = DatasetList)))]
async fn list_datasets(State(state): State<SharedState>, caller: Caller) -> Json<DatasetList> {
    let ids: BTreeSet<&Name> = caller.catalog.datasets.keys().chain(caller.catalog.registrations.keys()).collect();
    let documents = join_all(ids.into_iter().map(|id| describe_entry(&state, id, &caller))).await;
    Json(DatasetList { datasets: documents.into_iter().flatten().collect() })
}

/// Get a dataset, and the state of its latest registration
#[utoipa::path(get, path = "/v1/datasets/{id}", tag = "datasets", params(("id" = String, Path)),
    responses((status = OK, description = "The dataset", body = DatasetDocument)))]
async fn get_dataset(State(state): State<SharedState>, caller: Caller, PathId(id): PathId) -> ApiResult<Response> {
    let mut document = describe_entry(&state, &id, &caller).await.ok_or_else(|| ApiError::not_found("dataset", &id))?;
    // A client that polls a replacement does not need the previous files each time.
    let shows_files = document.state == DatasetState::Active && caller.manages_site(&document.site);
    let files = caller.catalog.dataset_files.get(id.as_str()).filter(|_| shows_files).cloned();
    let build_response = move || {
        if let Some((active, files)) = document.active.as_mut().zip(files) {
            let files = files.files.iter().map(|file| DatasetFile {
                path: file.data.path.clone(),
                index_path: Some(file.index.path.clone()),
                summary_path: file.summary.as_ref().map(|summary| summary.object.path.clone()),
                ..DatasetFile::default()
            });
            active.files = Some(files.collect());
        }
        Json(document).into_response()
    };
    Ok(spawn_blocking(build_response).await?)
}

/// Delete a dataset and cancel its registration (admin or the site's steward)
#[utoipa::path(delete, path = "/v1/datasets/{id}", tag = "datasets", params(("id" = String, Path)),
    responses((status = NO_CONTENT, description = "Removed from every later query and from every cache")))]
async fn delete_dataset(
    State(state): State<SharedState>,
    Manager(caller): Manager,
    PathId(id): PathId,
) -> ApiResult<StatusCode> {
    let id = Name::from(id);
    let build_changes = |catalog: &Catalog| {
        check_ownership(catalog, &id, &caller)?;
        if !catalog.datasets.contains_key(&id) && !catalog.registrations.contains_key(&id) {
            return Err(ApiError::not_found("dataset", &id));
        }
        let changes = [CatalogChange::DeleteDataset(id.clone()), CatalogChange::DeleteRegistration(id.clone())];
        let changes = changes.into_iter().chain(registration::retain_withdrawals(catalog, &id));
        Ok(changes.chain(registration::create_purge(catalog, &id)).collect())
    };
    let commit = state.commit_deletion(build_changes).await?;
    tracing::info!(actor = %caller.principal.user, dataset = %id, "deleted a dataset");
    state.wait_until_in_force(commit.version, None).await?;
    Ok(StatusCode::NO_CONTENT)
}
