//! What an assembly's annotation says about a gene, and example targets for this catalog.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use fedvar_genome::assembly::resolve_assembly_name;
use fedvar_genome::interval::Interval;
use fedvar_protocol::catalog::Assembly;
use fedvar_protocol::dataset::AnswerDetail;
use fedvar_query::QueryError;
use fedvar_reference::{Annotation, Feature};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::http::{Parameters, PathId};
use crate::state::SharedState;

const EXAMPLE_REGION_LENGTH: u64 = 20_000;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_gene)).routes(routes!(list_examples))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct GeneParameters {
    /// A symbol or an identifier.
    name: String,
}

/// 1-based and inclusive.
#[derive(Serialize, ToSchema)]
struct Span {
    contig: String,
    start: u64,
    end: u64,
}

/// The sorted unions over all transcripts.
#[derive(Serialize, ToSchema)]
struct Gene {
    exons: Vec<Span>,
    coding_sequence: Vec<Span>,
}

#[derive(Serialize, ToSchema)]
struct ExampleList {
    /// Values for a query's `target`.
    examples: Vec<String>,
}

pub(super) fn find_assembly<'a>(caller: &'a Caller, id: &str) -> ApiResult<&'a Assembly> {
    Ok(caller.catalog.assemblies.get(&resolve_assembly_name(id)).ok_or_else(|| ApiError::not_found("assembly", id))?)
}

pub(super) async fn open_annotation(state: &SharedState, assembly: &Assembly) -> ApiResult<Arc<Annotation>> {
    let Some(pin) = &assembly.annotation else { return Ok(Arc::default()) };
    Ok(state.references.open_annotation(pin).await.map_err(QueryError::from)?)
}

/// Get the exons of a gene
#[utoipa::path(get, path = "/v1/assemblies/{id}/genes", tag = "assemblies", params(("id" = String, Path), GeneParameters),
    responses((status = OK, description = "The gene", body = Gene)))]
async fn get_gene(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
    Parameters(GeneParameters { name }): Parameters<GeneParameters>,
) -> ApiResult<Json<Gene>> {
    let assembly = find_assembly(&caller, &id)?;
    let annotation = open_annotation(&state, assembly).await?;
    let loci = Some(annotation.find_gene(&name)).filter(|loci| !loci.is_empty());
    let mut gene = Gene { exons: Vec::new(), coding_sequence: Vec::new() };
    for locus in loci.ok_or_else(|| ApiError::not_found("gene", &name))? {
        // Rows spell a contig as the reference does, or else as a dataset does.
        let in_reference = assembly.reference.as_ref().and_then(|reference| reference.contigs.get(&locus.contig));
        let mut datasets = caller.catalog.datasets.values().filter(|dataset| dataset.assembly == assembly.id);
        let in_dataset = datasets.find_map(|dataset| Some(dataset.contigs.get(&locus.contig)?.name.as_str()));
        let contig = in_reference.map(|contig| contig.name.as_str()).or(in_dataset).unwrap_or(locus.contig.as_str());
        let create_span = |&Interval { start, end }| Span { contig: contig.to_owned(), start, end };
        gene.exons.extend(locus.get_intervals(Feature::Exon).iter().map(create_span));
        gene.coding_sequence.extend(locus.get_intervals(Feature::Cds).iter().map(create_span));
    }
    Ok(Json(gene))
}

/// List targets that the largest dataset that is open to the caller has records near
#[utoipa::path(get, path = "/v1/assemblies/{id}/examples", tag = "assemblies", params(("id" = String, Path)),
    responses((status = OK, description = "The examples", body = ExampleList)))]
async fn list_examples(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
) -> ApiResult<Json<ExampleList>> {
    let assembly = find_assembly(&caller, &id)?;
    let datasets = caller
        .catalog
        .datasets
        .values()
        .filter(|dataset| dataset.assembly == assembly.id && dataset.is_open_to(&caller.principal.groups))
        .filter(|dataset| dataset.max_detail >= AnswerDetail::Count);
    let contig = datasets.max_by_key(|dataset| dataset.sample_count).and_then(|dataset| dataset.contigs.iter().next());
    let Some((key, contig)) = contig else { return Ok(Json(ExampleList { examples: Vec::new() })) };
    let annotation = open_annotation(&state, assembly).await?;
    let gene = annotation.find_overlapping_gene(key, contig.extent);
    let start = gene.map_or(contig.extent.start, |gene| gene.get_intervals(Feature::Gene)[0].start).max(1);
    let mut examples = Vec::from_iter(gene.map(|gene| gene.name.to_string()));
    examples.push(format!("{}:{start}-{}", contig.name, start + EXAMPLE_REGION_LENGTH));
    examples.extend(assembly.reference.as_ref().map(|_| format!("{}:g.{start}dup", contig.name)));
    Ok(Json(ExampleList { examples }))
}
