//! Queries and their rows.

use std::time::Duration;

use fedvar_api::listing::QueryList;
use fedvar_api::query::{QueryDocument, QueryRequest, QueryState, RecordPage, Row};
use reqwest::Method;

use crate::{Client, ClientError, Request};

/// How long a coordinator may take beyond `wait` before the next one is asked.
const RESPONSE_MARGIN: Duration = Duration::from_secs(10);
/// The interval between progress reports.
const POLL_WAIT: Duration = Duration::from_secs(1);
const MAX_PAGE_SIZE: u32 = 100_000;

pub fn generate_idempotency_key() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

impl Request {
    /// Asks the coordinator to wait up to `wait` for the query's end.
    pub fn with_wait(self, wait: Duration) -> Self {
        Self { timeout: wait + RESPONSE_MARGIN, ..self.with_parameter("wait", wait.as_secs_f64()) }
    }

    pub fn build_submission(query: &QueryRequest, idempotency_key: &str, wait: Duration) -> Self {
        let request = Self::new(Method::POST, &["v1", "queries"]).with_json(query).with_wait(wait);
        Self { idempotency_key: Some(idempotency_key.into()), ..request }
    }
}

impl Client {
    pub async fn submit_query(
        &self,
        query: &QueryRequest,
        idempotency_key: &str,
        wait: Duration,
    ) -> Result<QueryDocument, ClientError> {
        self.fetch_json(&Request::build_submission(query, idempotency_key, wait)).await
    }

    pub async fn get_query(&self, id: &str, wait: Duration) -> Result<QueryDocument, ClientError> {
        self.fetch_json(&Request::new(Method::GET, &["v1", "queries", id]).with_wait(wait)).await
    }

    pub async fn cancel_query(&self, id: &str) -> Result<(), ClientError> {
        self.fetch_bytes(&Request::new(Method::DELETE, &["v1", "queries", id])).await.map(drop)
    }

    /// Returns the user's latest queries, newest first.
    pub async fn list_queries(&self, limit: u32) -> Result<QueryList, ClientError> {
        let build_request = |limit| Request::new(Method::GET, &["v1", "queries"]).with_parameter("limit", limit);
        let mut list: QueryList = self.fetch_json(&build_request(limit)).await?;
        while let Some(cursor) = list.next_cursor.take() {
            let request = build_request(limit - list.queries.len() as u32).with_parameter("cursor", cursor);
            let page: QueryList = self.fetch_json(&request).await?;
            list.queries.extend(page.queries);
            (list.has_more, list.next_cursor) = (page.has_more, page.next_cursor);
        }
        Ok(list)
    }

    pub async fn release_records(&self, id: &str) -> Result<(), ClientError> {
        self.fetch_bytes(&Request::new(Method::DELETE, &["v1", "queries", id, "records"])).await.map(drop)
    }

    /// Submits `query` and returns its terminal document, which may be `partial` or `failed`.
    pub async fn run_query(&self, query: &QueryRequest) -> Result<QueryDocument, ClientError> {
        let document = self.submit_query(query, &generate_idempotency_key(), POLL_WAIT).await?;
        self.wait_for_query(document, |_| {}).await
    }

    /// Polls until `document` is terminal. `report_progress` gets the `running` document about once a second.
    pub async fn wait_for_query(
        &self,
        mut document: QueryDocument,
        mut report_progress: impl FnMut(&QueryDocument),
    ) -> Result<QueryDocument, ClientError> {
        while document.state == QueryState::Running {
            report_progress(&document);
            document = self.get_query(&document.id, POLL_WAIT).await?;
        }
        Ok(document)
    }

    /// Returns up to `limit` rows from `cursor`, or from the first row.
    pub async fn get_records(&self, id: &str, cursor: Option<&str>, limit: u32) -> Result<RecordPage, ClientError> {
        let mut request = Request::new(Method::GET, &["v1", "queries", id, "records"]).with_parameter("limit", limit);
        request.parameters.extend(cursor.map(|cursor| ("cursor", cursor.into())));
        self.fetch_json(&request).await
    }

    /// Returns the rows in `document` and in all of its later pages.
    pub async fn fetch_all_records(&self, document: &QueryDocument) -> Result<Vec<Row>, ClientError> {
        let result = document.result.as_ref();
        let mut rows = result.and_then(|result| result.records.clone()).unwrap_or_default();
        let mut next_cursor = result.and_then(|result| result.next_cursor.clone().flatten());
        while let Some(cursor) = next_cursor {
            let page = self.get_records(&document.id, Some(&cursor), MAX_PAGE_SIZE).await?;
            rows.extend(page.records);
            next_cursor = page.next_cursor;
        }
        Ok(rows)
    }
}
