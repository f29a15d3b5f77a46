//! The open-loop load driver. It keeps a digest of each large response, so that checking costs the run nothing.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use fedvar_client::{DEFAULT_RETRY_TIMEOUT, compute_busy_delay, parse_retry_after};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use indicatif::ProgressBar;
use reqwest::header::CONTENT_TYPE;
use reqwest::{RequestBuilder, StatusCode};
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::deployment::build_http_client;
use super::scenario::{ScheduledQuery, USER_COUNT};
use super::senders::Senders;
use crate::model::Model;

/// The `wait` parameter of each request.
const WAIT: Duration = Duration::from_secs(10);
/// A coordinator that has not answered after `WAIT` and this margin is unresponsive.
const WAIT_MARGIN: Duration = Duration::from_secs(2);
/// The failover timeout of interactive queries when a coordinator can be paused.
const SHORT_FAILOVER_TIMEOUT: Duration = Duration::from_millis(300);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_ATTEMPT_COUNT: usize = 200;
const MAX_RECORDED_SIZE: usize = 2 << 10;

/// The coordinators and the users' tokens.
#[derive(Clone)]
pub struct Service {
    pub http_client: reqwest::Client,
    pub ca_file: Option<PathBuf>,
    /// Without a trailing slash.
    pub urls: Vec<String>,
    pub user_tokens: Vec<String>,
}

#[derive(Debug)]
pub enum Response {
    /// The body of a 200 response.
    Terminal(Bytes),
    /// A large body, which the checks fetch again.
    TerminalDigest { id: String, digest: blake3::Hash },
    /// The body of a 429 response, without the numbers that make equal causes differ.
    Busy(String),
    /// Another status, a transport error or the end of the run.
    Error(String),
}

pub struct Outcome {
    pub response: Response,
    /// From the scheduled send time to the last byte of the response.
    pub latency: Duration,
    /// How much later than scheduled the request was sent.
    pub send_delay: Duration,
    /// The ID of a 202 response.
    pub running_id: Option<String>,
}

pub struct DriverOptions {
    pub start_time: Instant,
    /// Queries that are still running at this time are abandoned.
    pub deadline: Instant,
    pub has_short_failover: bool,
    pub retries_busy: bool,
    /// Makes the idempotency keys differ from those of other runs on the same cluster.
    pub run_id: u128,
}

impl Service {
    pub(super) fn clone_with_own_connections(&self) -> Result<Self> {
        Ok(Self { http_client: build_http_client(self.ca_file.as_deref())?, ..self.clone() })
    }

    /// Sends a request to one coordinator after another, from `first_index`, until one gives a status other than 503.
    ///
    /// An attempt that exceeds `failover_timeout` continues beside the next one. Returns `Retry-After` too.
    async fn send_with_failover(
        &self,
        first_index: usize,
        failover_timeout: Duration,
        build_request: impl Fn(&str) -> RequestBuilder,
    ) -> Result<((StatusCode, Bytes), Option<Duration>)> {
        let mut attempts = FuturesUnordered::new();
        let mut last_error = anyhow!("no coordinator responded");
        for attempt_index in first_index..first_index + MAX_ATTEMPT_COUNT {
            if attempts.len() < self.urls.len() {
                let request = build_request(&self.urls[attempt_index % self.urls.len()]);
                attempts.push(async {
                    let response = request.send().await?;
                    let retry_after = parse_retry_after(&response);
                    reqwest::Result::Ok(((response.status(), response.bytes().await?), retry_after))
                });
            }
            last_error = match timeout(failover_timeout, attempts.next()).await {
                Ok(Some(Ok(((status @ StatusCode::SERVICE_UNAVAILABLE, body), _)))) => describe_status(status, &body),
                Ok(Some(Ok(response))) => return Ok(response),
                Ok(Some(Err(error))) => error.without_url().into(),
                Ok(None) | Err(_) => continue,
            };
            sleep(RETRY_DELAY).await;
        }
        Err(last_error)
    }

    /// Sends a GET request for `path` as the user `user_index`.
    pub async fn send_get(&self, first_index: usize, user_index: usize, path: &str) -> Result<(StatusCode, Bytes)> {
        let build_request =
            |url: &str| self.http_client.get(format!("{url}{path}")).bearer_auth(&self.user_tokens[user_index]);
        Ok(self.send_with_failover(first_index, WAIT + WAIT_MARGIN, build_request).await?.0)
    }

    async fn run_query(&self, submission: &Submission, running_id: &mut Option<String>) -> Result<Response> {
        #[derive(Deserialize)]
        struct RunningDocument {
            id: String,
        }
        let Submission { query_index, user_index, failover_timeout, .. } = *submission;
        let build_request = |url: &str| {
            (self.http_client.post(format!("{url}/v1/queries?wait={}", WAIT.as_secs())))
                .bearer_auth(&self.user_tokens[user_index])
                .header("Idempotency-Key", &submission.idempotency_key)
                .header(CONTENT_TYPE, "application/json")
                .body(submission.body.clone())
        };
        let send_submission = |first_index| async move {
            let _slot = OptionFuture::from(submission.request_slots.as_deref().map(Semaphore::acquire)).await;
            self.send_with_failover(first_index, failover_timeout, build_request).await
        };
        let (mut response, mut retry_after) = send_submission(query_index).await?;
        let (retry_deadline, mut busy_count) = (Instant::now() + DEFAULT_RETRY_TIMEOUT, 0);
        while response.0 == StatusCode::TOO_MANY_REQUESTS && submission.retries_busy {
            busy_count += 1;
            let retry_time = Instant::now() + compute_busy_delay(retry_after, busy_count);
            if retry_time >= retry_deadline {
                break;
            }
            sleep_until(retry_time).await;
            (response, retry_after) = send_submission(query_index + busy_count).await?;
        }
        while response.0 == StatusCode::ACCEPTED {
            let document: RunningDocument = serde_json::from_slice(&response.1).context("invalid 202 response")?;
            let path = format!("/v1/queries/{}?wait={}", running_id.insert(document.id), WAIT.as_secs());
            response = self.send_get(query_index, user_index, &path).await?;
        }
        match response {
            (StatusCode::OK, body) => Ok(record_body(&body)),
            (StatusCode::TOO_MANY_REQUESTS, body) => {
                Ok(Response::Busy(String::from_utf8_lossy(&body).replace(char::is_numeric, "")))
            }
            (status, body) => Err(describe_status(status, &body)),
        }
    }
}

fn record_body(body: &[u8]) -> Response {
    let id = body.strip_prefix(br#"{"id":""#).and_then(|text| text.split(|&byte| byte == b'"').next());
    match id.filter(|_| body.len() > MAX_RECORDED_SIZE) {
        Some(id) => Response::TerminalDigest { id: String::from_utf8_lossy(id).into(), digest: blake3::hash(body) },
        // The copy releases the connection's read buffer, which `body` can share.
        None => Response::Terminal(Bytes::copy_from_slice(body)),
    }
}

pub fn describe_status(status: StatusCode, body: &[u8]) -> anyhow::Error {
    anyhow!("status {status}: {}", String::from_utf8_lossy(body))
}

struct Submission {
    query_index: usize,
    user_index: usize,
    failover_timeout: Duration,
    retries_busy: bool,
    /// In an overload, one for each user and coordinator, because one process has only so many ports and descriptors.
    /// The wait for a slot is a part of the latency.
    request_slots: Option<Arc<Semaphore>>,
    idempotency_key: String,
    body: Bytes,
}

/// Sends each query at its scheduled time, whether or not the earlier ones have ended.
pub async fn drive_load(
    service: &Arc<Service>,
    model: &Model,
    schedule: &[ScheduledQuery],
    options: &DriverOptions,
    progress: &ProgressBar,
) -> Result<Vec<Outcome>> {
    let (senders, mut tasks) = (Senders::start(service, schedule)?, Vec::with_capacity(schedule.len()));
    let request_slots = options.retries_busy.then(|| Arc::new(Semaphore::new(USER_COUNT * service.urls.len())));
    for (query_index, scheduled) in schedule.iter().enumerate() {
        let has_short_failover = options.has_short_failover && scheduled.query.is_interactive();
        let submission = Submission {
            query_index,
            user_index: scheduled.user_index,
            failover_timeout: if has_short_failover { SHORT_FAILOVER_TIMEOUT } else { WAIT + WAIT_MARGIN },
            retries_busy: options.retries_busy,
            request_slots: request_slots.clone(),
            idempotency_key: format!("{:x}-{query_index}", options.run_id),
            body: serde_json::to_vec(&scheduled.query.build_request(model))?.into(),
        };
        let send_time = options.start_time + scheduled.send_time;
        if send_time > Instant::now() {
            sleep_until(send_time).await;
        }
        let (runtime, service) = senders.select_sender(scheduled);
        let (service, deadline, progress) = (service.clone(), options.deadline, progress.clone());
        tasks.push(runtime.spawn(async move {
            let send_delay = send_time.elapsed();
            let mut running_id = None;
            let result = timeout_at(deadline, service.run_query(&submission, &mut running_id)).await;
            let result = result.unwrap_or_else(|_| Err(anyhow!("still running at the end of the run")));
            let response = result.unwrap_or_else(|error| Response::Error(format!("{error:#}")));
            let latency = send_time.elapsed();
            progress.inc(1);
            Outcome { response, latency, send_delay, running_id }
        }));
    }
    let mut outcomes = Vec::with_capacity(tasks.len());
    for task in tasks {
        outcomes.push(task.await?);
    }
    Ok(outcomes)
}
