//! `/v1/lists`, and `/v1/names` for the clients that parse a list themselves.

use axum::Json;
use axum::extract::State;
use fedvar_genome::assembly::resolve_assembly_name;
use fedvar_lists::{AssemblyNames, ListError, ListLimits, ListParser, ListText};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use super::genes::{find_assembly, open_annotation};
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::http::{Parameters, RawBody};
use crate::state::SharedState;

/// A long list takes hundreds of megabytes while it is parsed. No permit is held during a transfer.
static LIST_PERMITS: Semaphore = Semaphore::const_new(2);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(parse_list)).routes(routes!(list_names))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct NameParameters {
    /// Without it, the names are those of all assemblies.
    assembly: Option<String>,
}

/// Sorted, and in upper case.
#[derive(Serialize, ToSchema)]
struct NameList {
    /// The annotation's symbols, aliases and identifiers, except for the accessions of transcripts.
    genes: Vec<String>,
    /// Those of the reference and of the caller's datasets, without the prefix `chr`.
    contigs: Vec<String>,
}

/// List the genes and the contigs of an assembly, so that a client sends no other word of a list
#[utoipa::path(get, path = "/v1/names", tag = "assemblies", params(NameParameters),
    responses((status = OK, description = "The names", body = NameList)))]
async fn list_names(
    State(state): State<SharedState>,
    caller: Caller,
    Parameters(NameParameters { assembly }): Parameters<NameParameters>,
) -> ApiResult<Json<NameList>> {
    assembly.as_ref().map(|id| find_assembly(&caller, id)).transpose()?;
    let AssemblyNames { genes, contigs } = collect_names(&state, &caller, assembly.as_deref()).await?;
    Ok(Json(NameList { genes: Vec::from_iter(genes), contigs: Vec::from_iter(contigs) }))
}

async fn collect_names(state: &SharedState, caller: &Caller, assembly_id: Option<&str>) -> ApiResult<AssemblyNames> {
    let assembly_id = assembly_id.map(resolve_assembly_name);
    let assemblies = caller.catalog.assemblies.values();
    let (mut annotations, mut names) = (Vec::new(), AssemblyNames::default());
    for assembly in assemblies.filter(|assembly| assembly_id.as_ref().is_none_or(|id| *id == assembly.id)) {
        annotations.push(open_annotation(state, assembly).await?);
        let in_reference = assembly.reference.iter().flat_map(|reference| reference.contigs.keys());
        let datasets = caller.catalog.datasets.values();
        let datasets =
            datasets.filter(|dataset| dataset.assembly == assembly.id && dataset.is_open_to(&caller.principal.groups));
        let keys = in_reference.chain(datasets.flat_map(|dataset| dataset.contigs.keys()));
        names.contigs.extend(keys.map(|key| key.as_str().to_owned()));
    }
    // A human annotation has about 200,000 names.
    let collect_genes =
        move || annotations.iter().flat_map(|annotation| annotation.list_names()).map(ToString::to_string).collect();
    Ok(AssemblyNames { genes: tokio::task::spawn_blocking(collect_genes).await?, ..names })
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ListKind {
    /// A VCF, CSV or TSV file.
    Variants,
    /// A BED file.
    Regions,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ListParameters {
    #[param(inline)]
    kind: ListKind,
    /// The assembly of the query. A list that states another one is refused.
    assembly: Option<String>,
    /// The roles of columns by title or number, such as `Result=variant,Specimen=ignore`.
    columns: Option<String>,
    /// Adds `row_numbers` to a list of variants.
    #[serde(default)]
    include_rows: bool,
}

/// The target field of a query.
#[derive(Default, Serialize, ToSchema)]
struct TargetList {
    #[serde(skip_serializing_if = "Option::is_none")]
    variants: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    regions: Option<Vec<String>>,
    /// With `include_rows`: the row of each variant, as a spreadsheet counts.
    #[serde(skip_serializing_if = "Option::is_none")]
    row_numbers: Option<Vec<u64>>,
}

/// Convert a file to the `variants` or `regions` of a query
#[utoipa::path(post, path = "/v1/lists", tag = "queries", params(ListParameters),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, description = "The entries, in order", body = TargetList)))]
async fn parse_list(
    State(state): State<SharedState>,
    caller: Caller,
    Parameters(parameters): Parameters<ListParameters>,
    RawBody(content): RawBody<{ ListLimits::UPLOAD.size as usize }>,
) -> ApiResult<Json<TargetList>> {
    let permit = LIST_PERMITS.acquire().await.map_err(ApiError::internal)?;
    let names = Some(collect_names(&state, &caller, parameters.assembly.as_deref()).await?);
    let list = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        let columns = parameters.columns.unwrap_or_default().parse()?;
        let parser = ListParser { assembly: parameters.assembly, columns, names };
        let text = ListText::from_bytes(&content, ListLimits::UPLOAD)?;
        Ok(match parameters.kind {
            ListKind::Variants => {
                let list = parser.parse_variants(&text)?;
                let row_numbers = parameters.include_rows.then_some(list.row_numbers);
                TargetList { variants: Some(list.entries), regions: None, row_numbers }
            }
            ListKind::Regions => {
                TargetList { regions: Some(parser.parse_regions(&text)?.entries), ..TargetList::default() }
            }
        })
    });
    list.await?.map(Json).map_err(|error| match error {
        ListError::TooLarge(_) => ApiError::too_large(error),
        _ => ApiError::unprocessable("invalid_list", error),
    })
}
