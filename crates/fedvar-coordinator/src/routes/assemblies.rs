//! `/v1/assemblies`. An alias such as `hg38` names the same entry as `GRCh38`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use fedvar_api::admin::{AssemblyDocument, AssemblyList, AssemblyRequest};
use fedvar_api::query::Matching;
use fedvar_genome::assembly::{HumanAssembly, resolve_assembly_name};
use fedvar_genome::assembly_names::{identify_contig_assembly, list_named_assemblies};
use fedvar_protocol::catalog::{Assembly, Catalog, CatalogChange};
use fedvar_protocol::{Digest, Name};
use fedvar_reference::{ReferenceError, ReferenceStore};
use utoipa_axum::routes;

use super::{ApiRouter, acknowledge_put};
use crate::auth::{Admin, Caller};
use crate::catalog::check_not_superseded;
use crate::error::{ApiError, ApiResult};
use crate::http::{JsonBody, PathId};
use crate::state::SharedState;
use crate::validation::parse_id;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(list_assemblies)).routes(routes!(put_assembly, get_assembly, delete_assembly))
}

fn get_reference_digest(assembly: &Assembly) -> Option<Digest> {
    assembly.reference.as_ref().map(|reference| reference.digest)
}

fn describe_assembly(assembly: &Assembly, caller: &Caller) -> AssemblyDocument {
    let reveal_url = |url: &String| caller.is_admin().then(|| url.clone());
    let chains = assembly.chains.iter();
    AssemblyDocument {
        id: assembly.id.to_string(),
        matching: if assembly.reference.is_some() { Matching::Normalized } else { Matching::Trimmed },
        has_annotation: assembly.annotation.is_some(),
        has_identifiers: assembly.identifiers.is_some(),
        lifts_to: assembly.chains.keys().map(Name::to_string).collect(),
        reference_digest: get_reference_digest(assembly).map(hex::encode),
        reference_url: assembly.reference.as_ref().and_then(|reference| reveal_url(&reference.url)),
        annotation_url: assembly.annotation.as_ref().and_then(|annotation| reveal_url(&annotation.url)),
        identifiers_url: assembly.identifiers.as_ref().and_then(|identifiers| reveal_url(&identifiers.url)),
        chain_urls: chains.filter_map(|(id, chain)| Some((id.to_string(), reveal_url(&chain.url)?))).collect(),
    }
}

fn check_unused(catalog: &Catalog, id: &Name, action: &str) -> ApiResult<()> {
    match catalog.datasets.values().find(|dataset| dataset.assembly == id) {
        Some(dataset) => Err(ApiError::conflict(
            "assembly_in_use",
            format!("cannot {action} assembly {id:?} while dataset {:?} uses it", dataset.id),
        )),
        None => Ok(()),
    }
}

/// Refuses the sequences of one human assembly under the name of another.
fn check_reference_name(assembly: &Assembly) -> ApiResult<()> {
    let (Some(human), Some(reference)) = (HumanAssembly::from_name(&assembly.id), &assembly.reference) else {
        return Ok(());
    };
    // UCSC hg19 is GRCh37 with another mitochondrial sequence.
    for (key, contig) in reference.contigs.iter().filter(|(key, _)| key.as_str() != "MT") {
        if let Some(other_name) = human.find_conflicting_assembly(key, contig.base_count) {
            let message = format!(
                "reference_url has contig {} of {} bases, which belongs to {other_name} and not to {}",
                contig.name, contig.base_count, assembly.id
            );
            return Err(ApiError::unprocessable("invalid_reference", message));
        }
    }
    Ok(())
}

/// Refuses a human assembly under an ID that names none. Every node and client takes the build from the ID.
fn check_build_is_named(assembly: &Assembly) -> ApiResult<()> {
    let build = match &assembly.reference {
        Some(reference) => {
            let mut contigs = reference.contigs.values();
            contigs.find_map(|contig| identify_contig_assembly(&contig.name, Some(contig.base_count)))
        }
        None => list_named_assemblies(&assembly.id).pop(),
    };
    let Some(build) = build.and_then(HumanAssembly::from_name).filter(|build| build.name() != assembly.id) else {
        return Ok(());
    };
    let message = format!(
        "must be {}, which the assembly is; under another ID, its pseudoautosomal regions and its aliases are unknown",
        build.name()
    );
    Err(ApiError::invalid_field("assembly id", &assembly.id, &message))
}

/// Reads every file of `request`, and checks that it belongs to the assembly.
async fn pin_assembly(store: &ReferenceStore, id: Name, request: &AssemblyRequest) -> ApiResult<Assembly> {
    let refuse_file = |code, field: &'static str| {
        move |error: ReferenceError| ApiError::unprocessable(code, format!("{field}: {error}"))
    };
    let mut assembly = Assembly { id: id.clone(), ..Assembly::default() };
    if let Some(url) = &request.reference_url {
        assembly.reference =
            Some(store.pin_reference(url).await.map_err(refuse_file("invalid_reference", "reference_url"))?);
        check_reference_name(&assembly)?;
    } else if !request.allow_missing_reference {
        return Err(ApiError::malformed("reference_url is required, unless allow_missing_reference is true"));
    }
    let reference = assembly.reference.as_ref();
    if let Some(url) = &request.annotation_url {
        let pin = store.pin_annotation(url, &id, reference).await;
        assembly.annotation = Some(pin.map_err(refuse_file("invalid_annotation", "annotation_url"))?);
    }
    if let Some(url) = &request.identifiers_url {
        let pin = store.pin_identifiers(url, &id).await;
        assembly.identifiers = Some(pin.map_err(refuse_file("invalid_identifiers", "identifiers_url"))?);
    }
    for (name, url) in &request.chain_urls {
        let other_id = parse_id("chain_urls", &resolve_assembly_name(name))?;
        let reference = reference.ok_or_else(|| ApiError::malformed("chain_urls requires reference_url"))?;
        if other_id == id || assembly.chains.contains_key(&other_id) {
            return Err(ApiError::invalid_field("chain_urls", name, "must name another assembly, once"));
        }
        let pin = store.pin_chain(url, &id, reference).await;
        assembly.chains.insert(other_id, pin.map_err(refuse_file("invalid_chain", "chain_urls"))?);
    }
    Ok(assembly)
}

/// Register or change an assembly (admin)
#[utoipa::path(put, path = "/v1/assemblies/{id}", tag = "assemblies", params(("id" = String, Path)),
    request_body = AssemblyRequest,
    responses((status = OK, description = "Changed", body = AssemblyDocument),
        (status = CREATED, description = "Created", body = AssemblyDocument)))]
async fn put_assembly(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(id): PathId,
    JsonBody(request): JsonBody<AssemblyRequest>,
) -> ApiResult<Response> {
    let id = parse_id("assembly id", &resolve_assembly_name(&id))?;
    let assembly = Arc::new(pin_assembly(&state.references, id.clone(), &request).await?);
    // An assembly of an earlier release can still get another annotation.
    if caller.catalog.assemblies.get(&id).is_none_or(|old| get_reference_digest(old) != get_reference_digest(&assembly))
    {
        check_build_is_named(&assembly)?;
    }
    let build_changes = |catalog: &Catalog| {
        let is_changed = ![caller.catalog.assemblies.get(&id), Some(&assembly)].contains(&catalog.assemblies.get(&id));
        check_not_superseded(catalog, &caller, CatalogChange::DeleteAssembly(id.clone()), is_changed)?;
        if catalog.assemblies.get(&id).is_some_and(|old| get_reference_digest(old) != get_reference_digest(&assembly)) {
            check_unused(catalog, &id, "change the reference of")?;
        }
        Ok(vec![CatalogChange::PutAssembly(assembly.clone())])
    };
    let commit = state.update_catalog(build_changes).await?;
    tracing::info!(actor = %caller.principal.user, assembly = %id, "registered an assembly");
    Ok(acknowledge_put(commit.previous.assemblies.contains_key(&id), describe_assembly(&assembly, &caller)))
}

/// List the assemblies
#[utoipa::path(get, path = "/v1/assemblies", tag = "assemblies",
    responses((status = OK, description = "The assemblies", body = AssemblyList)))]
async fn list_assemblies(caller: Caller) -> Json<AssemblyList> {
    let assemblies = caller.catalog.assemblies.values().map(|assembly| describe_assembly(assembly, &caller));
    Json(AssemblyList { assemblies: assemblies.collect() })
}

/// Get an assembly
#[utoipa::path(get, path = "/v1/assemblies/{id}", tag = "assemblies", params(("id" = String, Path)),
    responses((status = OK, description = "The assembly", body = AssemblyDocument)))]
async fn get_assembly(caller: Caller, PathId(id): PathId) -> ApiResult<Json<AssemblyDocument>> {
    let assembly = caller.catalog.assemblies.get(&resolve_assembly_name(&id));
    Ok(Json(describe_assembly(assembly.ok_or_else(|| ApiError::not_found("assembly", &id))?, &caller)))
}

/// Delete an assembly that no dataset uses (admin)
#[utoipa::path(delete, path = "/v1/assemblies/{id}", tag = "assemblies", params(("id" = String, Path)),
    responses((status = NO_CONTENT, description = "Deleted")))]
async fn delete_assembly(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(id): PathId,
) -> ApiResult<StatusCode> {
    let id = resolve_assembly_name(&id);
    let build_changes = |catalog: &Catalog| {
        catalog.assemblies.get(&id).ok_or_else(|| ApiError::not_found("assembly", &id))?;
        check_unused(catalog, &id, "delete")?;
        Ok(vec![CatalogChange::DeleteAssembly(id.clone())])
    };
    state.update_catalog(build_changes).await?;
    tracing::info!(actor = %caller.principal.user, assembly = %id, "deleted an assembly");
    Ok(StatusCode::NO_CONTENT)
}
