//! Lists and releases the queries that a user has retained.

use fedvar_api::listing::{QueryList, QuerySummary};
use fedvar_api::query::QueryState;
use fedvar_protocol::catalog::Principal;
use fedvar_results::QueryRecord;

use super::QueryEngine;
use crate::answer::StoredDocument;
use crate::{ErrorKind, QueryError, decode_request};

fn summarize_record(record: &QueryRecord) -> Result<QuerySummary, QueryError> {
    let document = record.state.get_outcome().map(|outcome| StoredDocument::decode(&outcome.document)).transpose()?;
    let (state, row_count) = match document.as_ref().map(|document| &document.answer) {
        None => (QueryState::Running, 0),
        Some(Err(_)) => (QueryState::Failed, 0),
        Some(Ok(answer)) if answer.sites.iter().any(|site| site.failure.is_some()) => {
            (QueryState::Partial, answer.rows.row_count())
        }
        Some(Ok(answer)) => (QueryState::Complete, answer.rows.row_count()),
    };
    let submitted_at =
        jiff::Timestamp::from_millisecond(record.submitted_at_unix_ms as i64).map_err(QueryError::internal)?;
    let request = decode_request(&record.request)?;
    let input =
        [&request.target, &request.variant, &request.gene, &request.region].into_iter().flatten().next().cloned();
    let answer = document.as_ref().and_then(|document| document.answer.as_ref().ok());
    let verdict = answer.filter(|_| request.has_single_verdict()).map(|answer| answer.decision.into());
    let transcript = request.transcript.clone();
    let query = document.map_or(request, |document| document.echo);
    let (id, submitted_at) = (record.id.to_string(), submitted_at.to_string());
    Ok(QuerySummary { id, state, verdict, input, transcript, submitted_at, row_count, query })
}

impl QueryEngine {
    pub async fn get_query_summary(&self, id: &str, principal: &Principal) -> Result<QuerySummary, QueryError> {
        self.summarize_for_caller(&self.read_record(id, principal).await?, principal)
    }

    /// Omits the answer of a query that `caller` can no longer read.
    fn summarize_for_caller(&self, record: &QueryRecord, caller: &Principal) -> Result<QuerySummary, QueryError> {
        let summary = summarize_record(record)?;
        match self.check_provider_groups(caller, record) {
            Ok(()) => Ok(summary),
            Err(_) => Ok(QuerySummary { verdict: None, row_count: 0, ..summary }),
        }
    }

    /// Returns up to `limit` queries of `principal` before `cursor`, newest first.
    pub async fn list_queries(
        &self,
        principal: &Principal,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<QueryList, QueryError> {
        let parse_cursor =
            |text: &str| text.parse().map_err(|_| QueryError::malformed(format!("cursor {text:?} is invalid")));
        let cursor = cursor.map(parse_cursor).transpose()?;
        let (mut records, size_cursor) = self.0.results.read_query_page(&principal.user, cursor, limit + 1).await?;
        let next_id = records.get(limit).map(|record| record.id).or(size_cursor);
        let has_more = next_id.is_some_and(|id| self.is_after_removal(principal, id));
        records.truncate(limit);
        // Clients of version 0.3 follow `next_cursor` even after `limit` queries.
        let next_cursor = size_cursor.filter(|_| has_more && records.len() < limit);
        let mut summaries = Vec::new();
        for record in records {
            if self.is_owner(principal, &record) {
                summaries.push(self.summarize_for_caller(&record, principal)?);
            }
            tokio::task::consume_budget().await;
        }
        Ok(QueryList { queries: summaries, has_more, next_cursor: next_cursor.map(|id| id.to_string()) })
    }

    /// Frees the stored result of a query that has ended.
    pub async fn release_query(&self, id: &str, principal: &Principal) -> Result<(), QueryError> {
        let record = self.read_record(id, principal).await?;
        if record.state.get_outcome().is_none() {
            return Err(QueryError::new(ErrorKind::Conflict, "running", "the query is running; cancel it first"));
        }
        Ok(self.0.results.release_query(record.id).await?)
    }
}
