//! `/beacon/v2` and `/vlm/match`. Their own specifications describe these routes, so the OpenAPI document omits them.

use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, get, on};
use fedvar_api::query::{QueryDocument, QueryRequest, QueryState, Verdict, VerdictReason};
use fedvar_beacon::{
    Beacon, BeaconError, BeaconRequest, InformationalRoute, VariantAnswer, VariantQueries, build_dataset_entry,
    translate_match_request,
};
use fedvar_genome::assembly::resolve_assembly_name;
use fedvar_query::QuerySubmission;
use futures::future::OptionFuture;
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tower_http::cors::{AllowOrigin, CorsLayer};

use super::ApiRouter;
use crate::auth::{Caller, MatchCaller};
use crate::error::{ApiError, ApiResult};
use crate::http::RawBody;
use crate::state::SharedState;

const MAX_BODY_SIZE: usize = 256 << 10;
/// The CORS layer answers `OPTIONS` before any handler runs.
const METHODS: MethodFilter = MethodFilter::GET.or(MethodFilter::POST).or(MethodFilter::OPTIONS);
const WAIT: Duration = Duration::from_secs(60);

static FILTERING_TERMS_LOCK: Mutex<()> = Mutex::const_new(());

type Body = ApiResult<RawBody<MAX_BODY_SIZE>>;

pub fn build_routes(beacon: &Beacon) -> ApiRouter {
    let router = ApiRouter::new()
        .route("/beacon/v2/datasets", on(METHODS, list_datasets))
        .route("/beacon/v2/filtering_terms", on(METHODS, list_filtering_terms))
        .route("/beacon/v2/g_variants", on(METHODS, query_variants));
    let router = InformationalRoute::PATHS.into_iter().fold(router, |router, (path, route)| {
        let describe_beacon = move |State(state): State<SharedState>, headers: HeaderMap| async move {
            Json(state.beacon.build_informational_response(route, &get_origin(&state, &headers)))
        };
        router.route(&format!("/beacon/v2{path}"), on(METHODS, describe_beacon))
    });
    let origins = beacon.beacon_cors_origins.iter().filter_map(|origin| origin.parse().ok());
    let cors = CorsLayer::new()
        .allow_origin(AllowOrigin::list(origins))
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE])
        .expose_headers([header::RETRY_AFTER]);
    router.layer(cors).route("/vlm/match", get(match_variant))
}

fn get_origin(state: &SharedState, headers: &HeaderMap) -> String {
    let host = headers.get(header::HOST).and_then(|host| host.to_str().ok()).unwrap_or("localhost");
    state.beacon.select_origin(format!("{}://{host}", if state.serves_tls { "https" } else { "http" }))
}

impl From<BeaconError> for ApiError {
    fn from(error: BeaconError) -> Self {
        Self::new(StatusCode::from_u16(error.status).unwrap_or(StatusCode::BAD_REQUEST), "beacon", error.message)
    }
}

fn parse_request(method: Method, query: Option<String>, body: Body) -> ApiResult<BeaconRequest> {
    let (query, RawBody(body)) = (query.unwrap_or_default(), body?);
    match (method == Method::POST && !body.is_empty(), query.is_empty()) {
        (true, true) => Ok(BeaconRequest::from_body(&body)?),
        (true, false) => Err(ApiError::malformed("the request has both a body and a query string")),
        (false, _) => Ok(BeaconRequest::from_query_string(&query)?),
    }
}

/// Reads the body only after the authentication, so that a client without a token cannot hold a connection.
async fn read_request(state: &SharedState, request: Request) -> (ApiResult<Caller>, ApiResult<BeaconRequest>) {
    let (mut parts, body) = request.into_parts();
    let (method, query) = (parts.method.clone(), parts.uri.query().map(str::to_owned));
    let caller = Caller::from_request_parts(&mut parts, state).await;
    let body = match caller {
        Ok(_) => RawBody::from_request(Request::from_parts(parts, body), state).await,
        Err(_) => Ok(RawBody(Default::default())),
    };
    (caller, parse_request(method, query, body))
}

/// Gives every failure, including one of authentication, the body of a Beacon error.
fn build_response(state: &SharedState, request: ApiResult<BeaconRequest>, result: ApiResult<Value>) -> Response {
    match result {
        Ok(body) => Json(body).into_response(),
        Err(error) => {
            let beacon_error = BeaconError { status: error.status.as_u16(), message: error.message.clone() };
            error.build_response(Json(state.beacon.build_error_response(&request.unwrap_or_default(), &beacon_error)))
        }
    }
}

async fn list_datasets(State(state): State<SharedState>, request: Request) -> Response {
    let (caller, request) = read_request(&state, request).await;
    let result = caller.and_then(|caller| {
        let datasets: Vec<_> = caller.catalog.datasets.values().map(|dataset| build_dataset_entry(dataset)).collect();
        Ok(state.beacon.build_datasets_response(&request.clone()?, &datasets)?)
    });
    build_response(&state, request, result)
}

/// It needs no token, because declarations and ontologies say nothing about any dataset. It reads no body.
async fn list_filtering_terms(State(state): State<SharedState>, uri: Uri) -> Response {
    let request = BeaconRequest::from_query_string(uri.query().unwrap_or_default()).map_err(ApiError::from);
    let list_terms = async {
        // An ontology has megabytes of terms, so anonymous clients take turns.
        let _guard = FILTERING_TERMS_LOCK.lock().await;
        let (state, request) = (state.clone(), request.clone()?);
        let types = state.references.open_columns(&state.ledger.get_local_catalog().columns).await;
        let types = types.map_err(|_| ApiError::unavailable("reference_unavailable", "an ontology cannot be read"))?;
        Ok(spawn_blocking(move || Json(state.beacon.build_filtering_terms_response(&request, &types)).into_response())
            .await?)
    };
    let outcome: ApiResult<_> = list_terms.await;
    outcome.unwrap_or_else(|error| build_response(&state, request, Err(error)))
}

async fn match_variant(
    State(state): State<SharedState>,
    caller: ApiResult<MatchCaller>,
    uri: Uri,
    headers: HeaderMap,
) -> Response {
    let answer_request = async {
        let (caller, query) = (caller?.0, translate_match_request(uri.query().unwrap_or_default())?);
        Ok(state
            .beacon
            .build_match_response(&run_query(&state, &caller, query).await?, &get_origin(&state, &headers))?)
    };
    build_response(&state, Ok(BeaconRequest::default()), answer_request.await)
}

async fn query_variants(State(state): State<SharedState>, request: Request) -> Response {
    let url = get_origin(&state, request.headers()) + "/";
    let (caller, request) = read_request(&state, request).await;
    let result = async { answer_request(&state, &caller?, &request.clone()?, url).await }.await;
    build_response(&state, request, result)
}

async fn answer_request(
    state: &SharedState,
    caller: &Caller,
    request: &BeaconRequest,
    url: String,
) -> ApiResult<Value> {
    let assemblies: Vec<_> = caller.catalog.assemblies.keys().map(|name| name.as_str()).collect();
    let declarations = caller.catalog.select_columns(|_| request.has_filters());
    let column_types = state.references.open_columns(&declarations).await.map_err(fedvar_query::QueryError::from)?;
    let queries = request.translate(&assemblies, &column_types)?;
    let mut expanded_answer = None;
    // Only a variant is lifted, and found in every spelling.
    if let Some(expanded) = expand_request(state, caller, request, &queries.main.assembly).await? {
        let answer = run_queries(state, caller, expanded.translate(&assemblies, &column_types)?, &url).await?;
        let result = answer.main.result.as_ref();
        if result.is_some_and(|result| result.verdict == Verdict::Present) {
            return Ok(state.beacon.build_variants_response(request, &answer)?);
        }
        let is_undecided = result.is_none_or(|result| {
            result.verdict == Verdict::Inconclusive && !result.verdict_reasons.contains(&VerdictReason::Filtered)
        });
        expanded_answer = is_undecided.then_some(answer);
    }
    let answer = run_queries(state, caller, queries, &url).await?;
    let has_hit = answer.main.result.as_ref().is_some_and(|result| result.verdict == Verdict::Present);
    Ok(state.beacon.build_variants_response(request, &expanded_answer.filter(|_| !has_hit).unwrap_or(answer))?)
}

/// See [`BeaconRequest::expand_alleles`]. `assembly_name` can be an alias.
async fn expand_request(
    state: &SharedState,
    caller: &Caller,
    request: &BeaconRequest,
    assembly_name: &str,
) -> ApiResult<Option<BeaconRequest>> {
    let assembly = caller.catalog.assemblies.get(&resolve_assembly_name(assembly_name));
    let Some((assembly, pin)) = assembly.and_then(|assembly| Some((assembly, assembly.reference.as_ref()?))) else {
        return Ok(None);
    };
    let reference = state.references.open_reference(pin).await.map_err(fedvar_query::QueryError::from)?;
    Ok(request.expand_alleles(|contig, start, length| {
        let bases = reference.get_contig(&assembly.resolve_contig(contig).ok()?)?.read_bases_after(start, length);
        String::from_utf8(bases).ok().filter(|bases| bases.len() == length)
    }))
}

async fn run_queries(
    state: &SharedState,
    caller: &Caller,
    queries: VariantQueries,
    url: &str,
) -> ApiResult<VariantAnswer> {
    let count_carriers = OptionFuture::from(queries.carriers.map(|query| run_query(state, caller, query)));
    let (main, carriers) = tokio::join!(run_query(state, caller, queries.main), count_carriers);
    let main = main?;
    // The carriers are additional information, so a refusal to count them does not fail the request.
    let assembly = caller.catalog.assemblies.get(main.query.assembly.as_str()).cloned();
    Ok(VariantAnswer { assembly, url: url.to_owned(), main, carriers: carriers.and_then(Result::ok) })
}

async fn run_query(state: &SharedState, caller: &Caller, request: QueryRequest) -> ApiResult<QueryDocument> {
    let (principal, catalog) = (caller.principal.clone(), caller.catalog.clone());
    let _reservation = state.wait_budget.reserve(principal.user.clone(), 1)?;
    let submission = QuerySubmission { request, principal, catalog, idempotency_key: None, wait: WAIT };
    let mut document = state.engine.submit_query(submission).await?;
    while document.state == QueryState::Running {
        if state.shutdown.is_cancelled() {
            return Err(ApiError::unavailable("shutting_down", "this coordinator is shutting down; use another one"));
        }
        document = state.engine.get_query(&document.id, &caller.principal, WAIT).await?;
    }
    Ok(document)
}
