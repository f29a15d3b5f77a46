//! Plans a request without an engine, for the fuzz target `query_plan`.

use fedvar_api::query::QueryRequest;
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_reference::ReferenceStore;

use super::{Planner, Purpose, ScopeCache};
use crate::QueryError;
use crate::request::validate_request;

/// Validates and plans `request` as a submission does, and returns the request with its target normalized.
pub async fn plan_standalone(
    request: &QueryRequest,
    principal: &Principal,
    catalog: &Catalog,
    references: &ReferenceStore,
) -> Result<QueryRequest, QueryError> {
    validate_request(request)?;
    let purpose = Purpose::Query;
    let scope = ScopeCache::default().resolve_scope(request, principal, catalog, purpose)?;
    let (tuning, long_range_lock) = (&Default::default(), &Default::default());
    let planner = Planner { catalog, references, tuning, decode_thread_count: None, long_range_lock, purpose };
    Ok(planner.build_plan(request, &scope).await?.echo)
}
