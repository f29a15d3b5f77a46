//! The entry points of the query engine.
#![allow(unused_variables)]

use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryRequest, RecordPage};
use fedvar_core::catalog::{Catalog, Principal};
use fedvar_core::tuning::QueryTuning;
use fedvar_ledger::Ledger;
use fedvar_reference::ReferenceStore;
use fedvar_rpc::{Router, Transport};
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

use crate::{QueryConfig, QueryError};

pub struct QuerySubmission {
    pub request: QueryRequest,
    pub principal: Principal,
    /// From [`Ledger::read_catalog`], called after the request arrived.
    pub catalog: Arc<Catalog>,
    pub idempotency_key: Option<String>,
    /// How long to wait for a terminal state.
    pub wait: Duration,
}

#[derive(Clone)]
pub struct QueryEngine {}

impl QueryEngine {
    pub fn new(
        config: &QueryConfig,
        ledger: Ledger,
        transport: Transport,
        references: Arc<ReferenceStore>,
        tuning: QueryTuning,
        registry: &mut Registry,
    ) -> Self {
        todo!()
    }

    /// Returns the methods that workers and other coordinators call.
    pub fn build_router(&self) -> Router {
        todo!()
    }

    /// Takes over the queries of lost coordinators until `shutdown`, and then releases its own.
    pub async fn run(&self, shutdown: CancellationToken) {
        todo!()
    }

    /// Returns a document whose ID is committed.
    pub async fn submit_query(&self, submission: QuerySubmission) -> Result<QueryDocument, QueryError> {
        todo!()
    }

    pub async fn get_query(
        &self,
        id: &str,
        principal: &Principal,
        wait: Duration,
    ) -> Result<QueryDocument, QueryError> {
        todo!()
    }

    pub async fn get_records(
        &self,
        id: &str,
        principal: &Principal,
        cursor: Option<&str>,
        limit: Option<u32>,
    ) -> Result<RecordPage, QueryError> {
        todo!()
    }

    /// Returns the terminal document, which is the earlier one if the query had ended.
    pub async fn cancel_query(&self, id: &str, principal: &Principal) -> Result<QueryDocument, QueryError> {
        todo!()
    }
}

/// Decodes the `request` of a ledger record or an audit record.
pub fn decode_request(stored_request: &[u8]) -> Result<QueryRequest, QueryError> {
    todo!()
}
