//! The clients. Each request goes to a random coordinator, and every response is recorded.

use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryKind, QueryRequest, QueryState, Row};
use fedvar_client::{Client, ClientError, Method, Request, generate_idempotency_key};
use fedvar_testkit::bench::workload::Query;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::Recorder;
use crate::history::{Event, Observation, Outcome};
use crate::scenario::{CACHED_SITE_SELECTIONS, SITE_SELECTIONS, SITES, Scenario, generate_queries};

/// How long after its `wait` a request is given up. It is shorter than most pauses.
const RESPONSE_MARGIN: Duration = Duration::from_secs(3);
/// How long a submission is repeated.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(300);
const POLL_WAIT: Duration = Duration::from_secs(2);
const MAX_REREAD_DELAY: Duration = Duration::from_secs(30);
/// It is shorter than many outages.
const SHORT_WAITING_TIMEOUT_S: f64 = 8.0;
const PAGE_SIZE: u32 = 700;
const MAX_CONCURRENT_FINAL_READS: usize = 24;
/// The number of attempts of each final read, which also runs after the recovery timeout.
const FINAL_ATTEMPT_COUNT: usize = 30;

/// The requests of one user for one query.
pub(super) struct Session<'a> {
    recorder: &'a Recorder,
    client: &'a Client,
    query_index: usize,
    request: QueryRequest,
    idempotency_key: String,
    id: Mutex<Option<String>>,
    recorded_digests: Mutex<Vec<String>>,
}

impl Recorder {
    /// Sends queries at a constant rate until the load ends, and follows each one to its end.
    pub(super) async fn run_queries<'a>(
        &'a self,
        users: &'a [Client],
        mut probe_receiver: mpsc::UnboundedReceiver<usize>,
    ) -> Vec<Session<'a>> {
        let mut queries = generate_queries(&self.model).enumerate();
        let mut arrivals = tokio::time::interval(Duration::from_secs(1) / self.options.rate);
        let (mut running_sessions, mut sessions) = (FuturesUnordered::new(), Vec::new());
        loop {
            let coordinator_index = tokio::select! {
                () = self.load_end.cancelled() => break,
                Some(session) = running_sessions.next() => {
                    sessions.push(session);
                    continue;
                }
                index = probe_receiver.recv() => index,
                _ = arrivals.tick() => None,
            };
            let (query_index, query) = queries.next().expect("the queries never end");
            let session = Session::start(self, &users[query_index % users.len()], query_index, &query);
            running_sessions.push(session.run(coordinator_index));
        }
        sessions.extend(running_sessions.collect::<Vec<_>>().await);
        sessions
    }

    /// Returns the `sites` of a request.
    pub(super) fn select_sites(&self) -> Option<Vec<String>> {
        let mut random = rand::rng();
        let site_indexes = match self.options.has_scenario(Scenario::CachedAnswers) && rand::random_ratio(1, 3) {
            true => CACHED_SITE_SELECTIONS.choose(&mut random).copied(),
            false => {
                SITE_SELECTIONS
                    .choose_weighted(&mut random, |selection| selection.1)
                    .expect("the weights are positive")
                    .0
            }
        };
        site_indexes.map(|indexes| indexes.iter().map(|&index| SITES[index].id.into()).collect())
    }

    /// Requires a complete answer over all sites, once the faults have ended.
    pub(super) async fn wait_for_complete_answer(&self) {
        let start_us = self.history.get_time_us();
        let assembly = self.federation.assembly.clone();
        let request = QueryRequest {
            kind: QueryKind::Count,
            assembly,
            region: Some("chr1".into()),
            timeout_s: Some(30.0),
            ..QueryRequest::default()
        };
        loop {
            let result = self.select_coordinator(&self.client).1.run_query(&request).await;
            if result.as_ref().is_ok_and(|document| document.state == QueryState::Complete) {
                return;
            }
            if self.recovery_end.is_cancelled() {
                let message = format!("no complete answer after the faults; the last is {result:?}");
                return self.history.append_event(start_us, Event::RecoveryFailure { message });
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Reads every acknowledged query and its rows from every coordinator.
    pub(super) async fn read_everywhere(&self, sessions: &[Session<'_>]) {
        let read_from_coordinator = async |coordinator_index: usize| {
            let start_us = self.history.get_time_us();
            let mut reads = stream::iter(sessions)
                .map(|session| session.read_final_state(coordinator_index))
                .buffer_unordered(MAX_CONCURRENT_FINAL_READS);
            while let Some(result) = reads.next().await {
                if let Err(error) = result {
                    let message = format!("coordinator {coordinator_index} does not serve after the faults: {error}");
                    return self.history.append_event(start_us, Event::RecoveryFailure { message });
                }
            }
        };
        futures::future::join_all((0..self.client.get_coordinator_count()).map(read_from_coordinator)).await;
    }
}

impl<'a> Session<'a> {
    fn start(recorder: &'a Recorder, client: &'a Client, query_index: usize, query: &Query) -> Self {
        let mut request = query.build_request(&recorder.model);
        request.sites = recorder.select_sites();
        if !query.is_interactive() || rand::random_bool(0.2) {
            request.timeout_s = Some(40.0);
        }
        if recorder.options.has_scenario(Scenario::WaitingQueries) && rand::random_bool(0.2) {
            (request.wait_for_sites, request.timeout_s) =
                (true, rand::random_bool(0.2).then_some(SHORT_WAITING_TIMEOUT_S));
        }
        let event = Event::Query { query_index, request: request.clone().into() };
        recorder.history.append_event(recorder.history.get_time_us(), event);
        let idempotency_key = generate_idempotency_key();
        Self {
            recorder,
            client,
            query_index,
            request,
            idempotency_key,
            id: None.into(),
            recorded_digests: vec![].into(),
        }
    }

    async fn run(self, first_coordinator_index: Option<usize>) -> Self {
        self.recorder.recovery_end.run_until_cancelled(self.follow_query(first_coordinator_index)).await;
        self
    }

    async fn follow_query(&self, first_coordinator_index: Option<usize>) {
        let submit_duplicate = async { if rand::random_bool(0.1) { self.submit_query(None).await } else { None } };
        let (document, duplicate) = tokio::join!(self.submit_query(first_coordinator_index), submit_duplicate);
        let Some(mut document) = document.or(duplicate) else { return };
        if self.recorder.options.retention_s.is_none() && rand::random_bool(0.03) {
            self.reuse_key().await;
        }
        if rand::random_bool(0.03) {
            let start_us = self.recorder.history.get_time_us();
            self.recorder.history.append_event(start_us, Event::Cancel { query_index: self.query_index });
            let _ = self.recorder.select_coordinator(self.client).1.cancel_query(&document.id).await;
        }
        while document.state == QueryState::Running {
            match self.read_query(&document.id, None, POLL_WAIT).await {
                Ok(next_document) => document = next_document,
                Err(error) if matches!(error.get_status(), Some(404 | 410)) => return,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
        let _ = self.read_rows(&document, None).await;
        let id = std::mem::take(&mut document.id);
        drop(document);
        if self.recorder.options.has_scenario(Scenario::Releases) && rand::random_bool(0.3) {
            self.release_query(&id).await;
        }

        let delay = MAX_REREAD_DELAY.mul_f64(rand::random::<f64>().powi(4));
        self.recorder.load_end.run_until_cancelled(sleep(delay)).await;
        if rand::random_bool(0.15) {
            self.submit_query(None).await;
        } else if let Ok(document) = self.read_query(&id, None, Duration::ZERO).await {
            let _ = self.read_rows(&document, None).await;
        }
    }

    async fn reuse_key(&self) {
        let other_query = QueryRequest { pass_only: true, ..self.request.clone() };
        let request = Request::build_submission(&other_query, &self.idempotency_key, Duration::ZERO);
        let start_us = self.recorder.history.get_time_us();
        let result = self.select_client(None).1.fetch_bytes(&Request { timeout: RESPONSE_MARGIN, ..request }).await;
        let outcome = result.as_ref().map_or_else(Outcome::from, |_| Outcome::Success(()));
        self.recorder.history.append_event(start_us, Event::ReuseKey { query_index: self.query_index, outcome });
    }

    async fn release_query(&self, id: &str) {
        loop {
            let start_us = self.recorder.history.get_time_us();
            let result = self.select_client(None).1.release_records(id).await;
            let outcome = result.as_ref().map_or_else(Outcome::from, |()| Outcome::Success(()));
            self.recorder.history.append_event(start_us, Event::Release { query_index: self.query_index, outcome });
            if !result.is_err_and(|error| error.is_retryable()) {
                return;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn read_final_state(&self, coordinator_index: usize) -> Result<(), ClientError> {
        let Some(id) = self.id.lock().clone() else { return Ok(()) };
        let mut attempt_count = 0;
        loop {
            let result = match self.read_query(&id, Some(coordinator_index), Duration::ZERO).await {
                Ok(document) => self.read_rows(&document, Some(coordinator_index)).await,
                Err(error) => Err(error),
            };
            attempt_count += 1;
            match result {
                Err(error) if error.is_retryable() && attempt_count == FINAL_ATTEMPT_COUNT => return Err(error),
                Err(error) if error.is_retryable() => sleep(POLL_WAIT).await,
                // The checker judges any other response.
                _ => return Ok(()),
            }
        }
    }

    fn select_client(&self, coordinator_index: Option<usize>) -> (usize, Client) {
        match coordinator_index {
            Some(index) => (index, self.client.with_coordinator(index)),
            None => self.recorder.select_coordinator(self.client),
        }
    }

    /// Returns the digest of `value`, and `value` if this session has not recorded it yet.
    fn deduplicate_value<T: Serialize + Clone>(&self, value: &T) -> (String, Option<T>) {
        let digest = blake3::hash(&serde_json::to_vec(value).expect("API types serialize")).to_hex()[..32].to_owned();
        let mut digests = self.recorded_digests.lock();
        let is_new = !digests.contains(&digest);
        digests.extend(is_new.then(|| digest.clone()));
        (digest, is_new.then(|| value.clone()))
    }

    async fn fetch_document(
        &self,
        request: Request,
        coordinator_index: Option<usize>,
        wait: Duration,
    ) -> Result<QueryDocument, ClientError> {
        let (coordinator_index, client) = self.select_client(coordinator_index);
        let request = Request { timeout: wait + RESPONSE_MARGIN, ..request };
        let (start_us, query_index) = (self.recorder.history.get_time_us(), self.query_index);
        let result = client.fetch_json::<QueryDocument>(&request).await;
        let outcome = result.as_ref().map_or_else(Outcome::from, |document| {
            self.id.lock().get_or_insert_with(|| document.id.clone());
            let (digest, new_document) = self.deduplicate_value(document);
            let (id, state) = (document.id.clone(), document.state);
            Outcome::Success(Observation { id, state, digest, document: new_document.map(Box::new) })
        });
        let event = match request.method {
            Method::POST => Event::Submit { query_index, coordinator_index, outcome },
            _ => Event::Read { query_index, coordinator_index, outcome },
        };
        self.recorder.history.append_event(start_us, event);
        result
    }

    async fn submit_query(&self, mut coordinator_index: Option<usize>) -> Option<QueryDocument> {
        let deadline = Instant::now() + SUBMISSION_TIMEOUT;
        loop {
            let wait = Duration::from_millis(*[0, 0, 50, 1000, 10_000].choose(&mut rand::rng())?);
            let request = Request::build_submission(&self.request, &self.idempotency_key, wait);
            match self.fetch_document(request, coordinator_index.take(), wait).await {
                Err(error) if error.is_retryable() && Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                result => return result.ok(),
            }
        }
    }

    async fn read_query(
        &self,
        id: &str,
        coordinator_index: Option<usize>,
        wait: Duration,
    ) -> Result<QueryDocument, ClientError> {
        let request = Request::new(Method::GET, &["v1", "queries", id]).with_wait(wait);
        self.fetch_document(request, coordinator_index, wait).await
    }

    /// Reads all pages, if `document` has rows.
    async fn read_rows(&self, document: &QueryDocument, coordinator_index: Option<usize>) -> Result<(), ClientError> {
        if document.state == QueryState::Running
            || document.result.as_ref().is_none_or(|result| result.records.is_none())
        {
            return Ok(());
        }
        let start_us = self.recorder.history.get_time_us();
        let fetch_pages = async {
            let (mut rows, mut cursor) = (Vec::<Row>::new(), None);
            loop {
                let client = self.select_client(coordinator_index).1;
                let page = client.get_records(&document.id, cursor.as_deref(), PAGE_SIZE).await?;
                rows.extend(page.records);
                cursor = page.next_cursor;
                if cursor.is_none() {
                    return Ok(rows);
                }
            }
        };
        let result: Result<_, ClientError> = fetch_pages.await;
        let outcome = result.as_ref().map_or_else(Outcome::from, |rows| Outcome::Success(self.deduplicate_value(rows)));
        self.recorder.history.append_event(start_us, Event::ReadRows { query_index: self.query_index, outcome });
        result.map(drop)
    }
}
