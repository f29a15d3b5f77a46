//! Renders ledger records as documents and pages, at any coordinator.

use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryKind, RecordPage};
use fedvar_ledger::QueryId;
use fedvar_protocol::method::Method;
use fedvar_results::{Outcome, QueryRecord, QueryState};
use fedvar_rpc::Lane;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::waiting::is_waiting_request;
use super::{MIN_SERIALIZED_CRASH_COUNT, QueryEngine};
use crate::admission::PlanSize;
use crate::answer::{Answer, StoredDocument, render_document, render_running_document};
use crate::plan::Purpose;
use crate::progress::Progress;
use crate::request::{StoredRequest, as_json, decode_catalog_version, decode_versioned, resolve_limit};
use crate::result_size::ListSize;
use crate::{ErrorKind, QueryError};

const PROGRESS_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a reader waits for an unreachable executor or its successor, if the catalog has changed.
const EXECUTOR_TIMEOUT: Duration = Duration::from_secs(5);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A stored document of this size, before compression, is that of a long list.
const MIN_LARGE_BODY_SIZE: usize = 2 << 20;

/// Asks the executor of a query for its running document.
#[derive(Serialize, Deserialize)]
pub(super) struct GetProgress {
    pub id: QueryId,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RunningDocument(#[serde(with = "as_json")] QueryDocument);

impl Method for GetProgress {
    const NAME: &'static str = "get_query_progress";
    type Response = Option<RunningDocument>;
}

/// How long a reader waits for the end of a running query that the current catalog cannot plan.
const UNPLANNED_QUERY_WAIT: Duration = Duration::from_secs(2);

impl QueryEngine {
    pub(super) async fn wait_for_document(
        &self,
        mut record: QueryRecord,
        wait: Duration,
    ) -> Result<QueryDocument, QueryError> {
        if matches!(record.state, QueryState::Running { .. }) && !wait.is_zero() {
            // If the wait fails, the record that was read before it is still a true answer.
            let later_record =
                self.0.draining.run_until_cancelled(Box::pin(self.0.results.wait_for_query(record.id, wait))).await;
            record = later_record.and_then(Result::ok).unwrap_or(record);
        }
        self.render_record(&record).await
    }

    pub(super) async fn render_record(&self, record: &QueryRecord) -> Result<QueryDocument, QueryError> {
        let document = match &record.state {
            QueryState::Finished(outcome) => self.render_outcome(record.id, outcome).await,
            QueryState::Running { .. } => Box::pin(self.render_running_record(record)).await,
        };
        // An erasure can follow the read of `record`, and so can a new plan with more sites.
        self.0.results.check_not_erased(&record.sites)?;
        if let Some(query) = self.0.results.find_running_query(record.id) {
            self.0.results.check_not_erased(&query.sites)?;
        }
        document
    }

    async fn render_running_record(&self, record: &QueryRecord) -> Result<QueryDocument, QueryError> {
        if let Some(document) = self.describe_running_query(record).await? {
            return Ok(document);
        }
        let wait = self.0.results.wait_for_query(record.id, UNPLANNED_QUERY_WAIT);
        let later_record = self.0.draining.run_until_cancelled(wait).await.transpose()?;
        let Some(outcome) = later_record.as_ref().and_then(|record| record.state.get_outcome()) else {
            let message = "the query is running, but this coordinator cannot report its progress; retry later";
            return Err(QueryError::new(ErrorKind::Unavailable, "progress_unavailable", message));
        };
        self.render_outcome(record.id, outcome).await
    }

    async fn render_outcome(&self, id: QueryId, outcome: &Outcome) -> Result<QueryDocument, QueryError> {
        let permits = &self.0.large_document_permits;
        let has_large_body = StoredDocument::read_body_size(&outcome.document)? >= MIN_LARGE_BODY_SIZE;
        let _body_permit = if has_large_body { permits.acquire().await.ok() } else { None };
        let mut document = StoredDocument::decode(&outcome.document)?;
        document.withhold_restricted_variants(&self.0.ledger.get_local_catalog());
        let size = document.answer.as_ref().map(|answer| ListSize::new(&document.echo, answer)).unwrap_or_default();
        size.check_stored_limits()?;
        let _list_permit = if size.is_large() && !has_large_body { permits.acquire().await.ok() } else { None };
        let page = match &document.answer {
            Ok(answer) if document.echo.kind == QueryKind::Records => {
                Some(Box::pin(self.read_page(outcome, answer, None, resolve_limit(document.echo.limit)?)).await?)
            }
            _ => None,
        };
        Ok(render_document(id.to_string(), document, page))
    }

    pub(super) async fn read_record_page(
        &self,
        outcome: &Outcome,
        cursor: Option<&str>,
        limit: u32,
    ) -> Result<RecordPage, QueryError> {
        let document = StoredDocument::decode(&outcome.document)?;
        let cause = match &document.answer {
            Ok(answer) if document.echo.kind == QueryKind::Records => {
                return self.read_page(outcome, answer, cursor, limit).await;
            }
            Ok(_) => "its kind is not \"records\"",
            Err(_) => "its state is \"failed\"",
        };
        Err(QueryError::new(ErrorKind::Conflict, "no_records", format!("the query has no rows, because {cause}")))
    }

    async fn read_page(
        &self,
        outcome: &Outcome,
        answer: &Answer,
        cursor: Option<&str>,
        limit: u32,
    ) -> Result<RecordPage, QueryError> {
        let is_large = answer.rows.row_count().min(limit.into()) > 10_000;
        let _permit = if is_large { self.0.large_page_permits.acquire().await.ok() } else { None };
        let read_chunk =
            |chunk_index| async move { Ok(self.0.results.read_chunk(&outcome.chunks, chunk_index as usize).await?) };
        answer.rows.read_page(&answer.contig_names, answer.rows.parse_cursor(cursor)?, limit, read_chunk).await
    }

    pub(super) async fn report_progress(&self, id: QueryId) -> Option<RunningDocument> {
        let progress = self.0.running_queries.lock().get(&id)?.get_progress();
        Some(RunningDocument(render_running_document(id.to_string(), &progress).await))
    }

    pub(super) async fn fetch_progress(&self, record: &QueryRecord) -> Option<QueryDocument> {
        let QueryState::Running { executor } = record.state else { return None };
        let address =
            self.0.ledger.find_live_executor(executor).filter(|_| executor != self.0.ledger.get_executor_id())?;
        let channel = self.0.transport.get_channel(&address, Lane::Interactive);
        Some(timeout(PROGRESS_TIMEOUT, channel.call(&GetProgress { id: record.id })).await.ok()?.ok()??.0)
    }

    /// A former executor keeps running its plan, whose catalog can be older than that of its successor's plan. A
    /// successor has a plan before it has excluded the outcome of that older one.
    async fn find_current_progress(&self, record: &QueryRecord) -> Option<QueryDocument> {
        let ledger = &self.0.ledger;
        let is_executor =
            matches!(record.state, QueryState::Running { executor } if executor == ledger.get_executor_id());
        if let Some(RunningDocument(document)) = self.report_progress(record.id).await
            && (is_executor
                || [decode_catalog_version(&record.request), Some(ledger.get_local_catalog().version)]
                    == [Some(document.catalog_version); 2])
        {
            return Some(document);
        }
        self.fetch_progress(record).await
    }

    /// Returns the document of whichever executor has query `id`, or `None` once the query has ended.
    async fn poll_progress(&self, id: QueryId) -> Option<QueryDocument> {
        loop {
            sleep(PROGRESS_POLL_INTERVAL).await;
            let record = QueryRecord::from(&*self.0.results.find_running_query(id)?);
            if let Some(document) = self.find_current_progress(&record).await {
                return Some(document);
            }
        }
    }

    /// Shows no progress while the executor is unreachable or the query waits for a takeover.
    ///
    /// Returns `None` if the query then has no plan either, because a document without its sites would omit datasets.
    async fn describe_running_query(&self, record: &QueryRecord) -> Result<Option<QueryDocument>, QueryError> {
        let size = PlanSize::from_encoded_request(&record.request);
        let permit = self.0.planning_queues.client_pool.acquire_permit(&record.owner, size).await?;
        if is_waiting_request(&record.request) {
            return Box::pin(self.describe_waiting_query(record, &permit)).await;
        }
        let document = self.find_current_progress(record).await;
        // If planning is what crashes coordinators, a client that polls must not repeat it.
        if document.is_some() || self.count_crashes(record.id) >= MIN_SERIALIZED_CRASH_COUNT {
            return Ok(document);
        }
        let catalog = self.0.ledger.get_local_catalog();
        // A plan on a later catalog would show a version and datasets that the executor's answer lacks.
        if decode_catalog_version(&record.request).is_some_and(|version| version != catalog.version) {
            let poll = timeout(EXECUTOR_TIMEOUT, Box::pin(self.poll_progress(record.id)));
            return Ok(self.0.draining.run_until_cancelled(poll).await.and_then(Result::ok).flatten());
        }
        let stored_request: StoredRequest = decode_versioned(&record.request)?;
        let plan = self.plan_request(&stored_request, &catalog, Purpose::Repetition, &permit).await.ok();
        let Some(plan) = plan else { return Ok(None) };
        Ok(Some(render_running_document(record.id.to_string(), &Progress::new(Arc::new(plan))).await))
    }
}
