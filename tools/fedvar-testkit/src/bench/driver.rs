//! The open-loop load driver. Each sender is a thread with its own connections and its own file of outcomes.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use fedvar_api::query::{QueryDocument, QueryRequest};
use fedvar_client::{DEFAULT_RETRY_TIMEOUT, compute_busy_delay};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use http::{StatusCode, Uri};
use indicatif::ProgressBar;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::connections::{ConnectionPool, DEFAULT_FAILOVER_TIMEOUT, Request, Service, WAIT};
use super::outcome::{Answer, Outcome, OutcomeReader, OutcomeWriter, find_document_id};
use super::scenario::Scenario;
use super::traffic::{Arrival, Content, Traffic};
use crate::model::Model;

/// The failover timeout of interactive queries when a coordinator can be paused.
const SHORT_FAILOVER_TIMEOUT: Duration = Duration::from_millis(300);
/// For each stream and coordinator. The wait for a connection is a part of the latency.
const MAX_CONNECTION_COUNT: usize = 4000;
/// For each sender. Later queries are sent late, which is a part of their latency.
const MAX_RUNNING_QUERY_COUNT: usize = 200_000;
/// The waiting queries that one sender reads at one time.
const MAX_WAITING_READ_COUNT: usize = 64;
const PROGRESS_STEP: u64 = 64;

pub struct Driver {
    pub service: Arc<Service>,
    pub model: Arc<Model>,
    pub scenario: Scenario,
    pub seed: u64,
    pub start_time: Instant,
    /// Queries that are still running at this time are abandoned.
    pub deadline: Instant,
    /// Makes the idempotency keys differ from those of other runs on the same cluster.
    pub run_id: u128,
    /// Holds the temporary files of outcomes.
    pub directory: PathBuf,
    pub progress: ProgressBar,
}

impl Driver {
    /// Sends each query at its scheduled time, whether or not the earlier ones have ended.
    pub async fn drive_load(self) -> Result<Vec<OutcomeReader>> {
        let (driver, mut threads) = (Arc::new(self), Vec::new());
        for (stream_index, stream) in driver.scenario.streams.iter().enumerate() {
            for sender_index in 0..stream.count_senders() {
                let driver = driver.clone();
                threads.push(tokio::task::spawn_blocking(move || {
                    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                    runtime.block_on(driver.run_sender(stream_index, sender_index))
                }));
            }
        }
        try_join_all(threads).await?.into_iter().collect()
    }

    async fn run_sender(&self, stream_index: usize, sender_index: u64) -> Result<OutcomeReader> {
        let sender_count = self.scenario.streams[stream_index].count_senders() as usize;
        let waits_for_sites = matches!(self.scenario.streams[stream_index].content, Content::WaitingCount);
        let sender = Sender {
            waiting_reads: waits_for_sites.then(|| Semaphore::new(MAX_WAITING_READ_COUNT)),
            driver: self,
            traffic: Traffic::new(&self.model, &self.scenario.streams, self.seed),
            pool: ConnectionPool::new(self.service.clone(), MAX_CONNECTION_COUNT / sender_count),
            submission_path: format!("/v1/queries?wait={}", if waits_for_sites { 0 } else { WAIT.as_secs() })
                .try_into()?,
        };
        let wait_for_arrival = async |arrival: Arrival| {
            let send_time = self.start_time + arrival.send_time;
            if send_time > Instant::now() {
                sleep_until(send_time).await;
            }
            arrival
        };
        let arrivals = stream::iter(sender.traffic.iter_arrivals(stream_index, sender_index)).then(wait_for_arrival);
        let outcomes = arrivals.map(|arrival| sender.record_query(arrival)).buffer_unordered(MAX_RUNNING_QUERY_COUNT);
        let (mut outcomes, mut writer) = (pin!(outcomes.enumerate()), OutcomeWriter::create(&self.directory)?);
        while let Some((index, outcome)) = outcomes.next().await {
            writer.write_outcome(&outcome)?;
            if (index as u64 + 1).is_multiple_of(PROGRESS_STEP) {
                self.progress.inc(PROGRESS_STEP);
            }
        }
        writer.finish()
    }
}

struct Sender<'a> {
    driver: &'a Driver,
    traffic: Traffic<'a>,
    pool: ConnectionPool,
    submission_path: Uri,
    /// Present if the stream's queries wait for sites.
    waiting_reads: Option<Semaphore>,
}

impl Sender<'_> {
    async fn record_query(&self, arrival: Arrival) -> Outcome {
        let send_time = self.driver.start_time + arrival.send_time;
        let (send_delay, mut running_id) = (send_time.elapsed(), None);
        let result = timeout_at(self.driver.deadline, self.run_query(arrival, &mut running_id)).await;
        let latency = match &result {
            Ok(Ok(Answer::Terminal(body))) if self.waiting_reads.is_some() => {
                let duration_ms =
                    serde_json::from_slice(body).ok().and_then(|document: QueryDocument| document.duration_ms);
                duration_ms.map_or(send_time.elapsed(), Duration::from_millis)
            }
            _ => send_time.elapsed(),
        };
        let result = result.unwrap_or_else(|_| Err(anyhow!("still running at the end of the run")));
        let answer = result.unwrap_or_else(|error| Answer::Error(format!("{error:#}")));
        Outcome { arrival, answer, latency, send_delay, running_id }
    }

    async fn run_query(&self, arrival: Arrival, running_id: &mut Option<String>) -> Result<Answer> {
        let Driver { scenario, model, run_id, .. } = self.driver;
        let scheduled = self.traffic.build_query(arrival);
        let has_short_failover = scenario.affects_leader() && scheduled.query.is_interactive();
        let format_key = || format!("{run_id:x}-{}-{}", arrival.stream_index, arrival.query_index).try_into();
        let body = QueryRequest {
            site_detail: scenario.site_detail,
            wait_for_sites: self.waiting_reads.is_some(),
            ..scheduled.query.build_request(model)
        };
        let submission = Request {
            path: self.submission_path.clone(),
            user_index: scheduled.user_index,
            idempotency_key: scenario.sends_idempotency_keys.then(format_key).transpose()?,
            body: Some(serde_json::to_vec(&body)?.into()),
            failover_timeout: if has_short_failover { SHORT_FAILOVER_TIMEOUT } else { DEFAULT_FAILOVER_TIMEOUT },
        };
        let mut response = self.pool.send_request(scheduled.coordinator_number, &submission).await?;
        let (retry_deadline, mut busy_count) = (Instant::now() + DEFAULT_RETRY_TIMEOUT, 0);
        while response.status == StatusCode::TOO_MANY_REQUESTS && scenario.retries_busy {
            busy_count += 1;
            let retry_time = Instant::now() + compute_busy_delay(response.retry_after, busy_count);
            if retry_time >= retry_deadline {
                break;
            }
            sleep_until(retry_time).await;
            response = self.pool.send_request(scheduled.coordinator_number + busy_count, &submission).await?;
        }
        let mut _read_permit = None;
        if let Some(waiting_reads) = &self.waiting_reads {
            // The document would keep the connection's buffer.
            response.body = response.body.to_vec().into();
            sleep_until(self.driver.start_time + Duration::from_secs(scenario.duration_s.into())).await;
            _read_permit = Some(waiting_reads.acquire().await?);
        }
        while response.status == StatusCode::ACCEPTED {
            let id = running_id.insert(find_document_id(&response.body).context("invalid 202 response")?);
            let request =
                Request::build_get(scheduled.user_index, format!("/v1/queries/{id}?wait={}", WAIT.as_secs()))?;
            response = self.pool.send_request(scheduled.coordinator_number, &request).await?;
        }
        match response.status {
            StatusCode::OK => Ok(Answer::from_terminal_document(response.body)),
            StatusCode::TOO_MANY_REQUESTS => {
                Ok(Answer::Busy(String::from_utf8_lossy(&response.body).replace(char::is_numeric, "")))
            }
            _ => Err(response.to_error()),
        }
    }
}
