//! Ends a query with an error, in a document that can always be stored.

use bytes::Bytes;
use fedvar_api::query::{Matching, QueryRequest};
use fedvar_genome::text::abbreviate_text;
use fedvar_results::{MAX_QUERY_SIZE, Outcome, QueryRecord};

use super::QueryEngine;
use super::takeover::compute_age;
use crate::answer::StoredDocument;
use crate::progress::Timing;
use crate::{QueryError, decode_request};

/// A document of up to this size fits beside any request that the ledger accepts.
const MAX_UNCHECKED_SIZE: usize = 1 << 20;

/// Encodes `document`. If it does not fit beside its request, first makes it a failure that omits the target.
pub(super) fn encode_within_limit(document: &mut StoredDocument, get_request_size: impl FnOnce() -> usize) -> Bytes {
    let encoded = document.encode();
    if encoded.len() <= MAX_UNCHECKED_SIZE || encoded.len() + get_request_size() <= MAX_QUERY_SIZE {
        return encoded;
    }
    if document.answer.is_ok() {
        let message = format!("the request and its result exceed {MAX_QUERY_SIZE} bytes; send fewer entries at a time");
        document.answer = Err(QueryError::too_large(message).into());
    }
    let (kind, assembly) = (document.echo.kind, abbreviate_text(&document.echo.assembly).to_string());
    document.echo = QueryRequest { kind, assembly, ..QueryRequest::default() };
    document.encode()
}

impl QueryEngine {
    /// Ends the query of `record` with `error`, and returns the record with its first outcome.
    ///
    /// It does not plan the query, because planning can be what fails.
    pub(super) async fn fail_query(&self, record: &QueryRecord, error: QueryError) -> Result<QueryRecord, QueryError> {
        let progress = self.0.running_queries.lock().get(&record.id).map(|query| query.get_progress());
        let (catalog_version, matching, echo) = if let Some(progress) = &progress {
            (progress.plan.catalog_version, progress.plan.matching, progress.plan.echo.clone())
        } else if let Some(document) = self.fetch_progress(record).await {
            (document.catalog_version, document.matching, document.query)
        } else {
            let request = decode_request(&record.request).unwrap_or_default();
            (self.0.ledger.get_local_catalog().version, Matching::Trimmed, request)
        };
        let running = self.0.results.find_running_query(record.id);
        let catalog_version = catalog_version.max(running.map_or(0, |query| query.min_catalog_version));
        let slowest_sites = progress.map(|progress| progress.list_slowest_sites()).unwrap_or_default();
        let timing = Some(Timing::new(compute_age(&self.0.ledger, record), slowest_sites));
        let mut document = StoredDocument { catalog_version, matching, echo, answer: Err(error.into()), timing };
        let document = encode_within_limit(&mut document, || record.request.len());
        let outcome = Outcome { document, chunks: Default::default() };
        Ok(self.0.results.finish_query(record.id, outcome, &Default::default()).await?)
    }
}
