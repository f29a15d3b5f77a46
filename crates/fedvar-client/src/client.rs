//! Requests, retries and failover.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fedvar_api::error::{ErrorBody, ErrorDetail};
use fedvar_api::export::END_MARKER_HEADER;
use fedvar_protocol::network::is_secure_url;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Method, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use url::Url;

use crate::{BodySink, ClientError};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const DEFAULT_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
pub const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(20);
/// How many successive attempts that receive a part of a body, and no more than an earlier one, renew the retry timeout.
const MAX_STALL_COUNT: u32 = 5;
const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
const FIRST_BUSY_JITTER: Duration = Duration::from_secs(1);
/// Longer than the wait of a poll, so that a healthy coordinator gets few probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(1250);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A coordinator refuses a request body that arrives more slowly.
const MIN_UPLOAD_BYTES_PER_SECOND: usize = 65_536;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ClientConfig {
    /// The URLs of one or more coordinators, separated by commas.
    #[arg(long = "url", env = "FEDVAR_URL", global = true, value_delimiter = ',', value_name = "URL")]
    pub urls: Vec<String>,
    /// The bearer token.
    #[arg(long, env = "FEDVAR_TOKEN", global = true, hide_env_values = true)]
    pub token: Option<String>,
    /// A PEM file with the coordinators' private certificate authority.
    #[arg(long = "server-ca-file", id = "server_ca_file", env = "FEDVAR_CA_FILE", global = true, value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
}

/// One request, which can be sent repeatedly.
#[derive(Clone, Debug)]
pub struct Request {
    pub method: Method,
    /// Each segment is percent-encoded when the request is sent.
    pub path_segments: Vec<String>,
    pub parameters: Vec<(&'static str, String)>,
    /// The content type and the content.
    pub body: Option<(&'static str, Bytes)>,
    pub idempotency_key: Option<String>,
    /// Text that the coordinator must append to the response, and that the client removes.
    pub end_marker: Option<String>,
    /// The longest wait of an attempt for the response's head after the upload, and for each chunk of its body.
    pub timeout: Duration,
}

impl Request {
    pub fn new(method: Method, path_segments: &[&str]) -> Self {
        Self {
            method,
            path_segments: path_segments.iter().map(|&segment| segment.into()).collect(),
            parameters: Vec::new(),
            body: None,
            idempotency_key: None,
            end_marker: None,
            timeout: DEFAULT_REQUEST_TIMEOUT,
        }
    }

    pub fn with_json(self, body: &impl Serialize) -> Self {
        let content = serde_json::to_vec(body).expect("request bodies have only string keys");
        Self { body: Some(("application/json", content.into())), ..self }
    }

    pub fn with_parameter(mut self, name: &'static str, value: impl ToString) -> Self {
        self.parameters.push((name, value.to_string()));
        self
    }
}

/// A handle to a cluster. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    http_client: reqwest::Client,
    urls: Arc<[Url]>,
    /// The coordinator that gets the next request.
    url_index: Arc<AtomicUsize>,
    token: Arc<str>,
    retry_timeout: Duration,
}

/// Returns the wait after attempt number `attempt_count` was busy. Its random part doubles with each attempt, up
/// to 8 s, so that clients that were refused together do not return together.
pub fn compute_busy_delay(retry_after: Option<Duration>, attempt_count: usize) -> Duration {
    let max_jitter = FIRST_BUSY_JITTER * (1 << attempt_count.saturating_sub(1).min(3));
    retry_after.unwrap_or(MAX_BACKOFF) + max_jitter.mul_f64(rand::random())
}

pub fn parse_retry_after(response: &Response) -> Option<Duration> {
    response.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok().map(Duration::from_secs)
}

fn parse_coordinator_url(text: &str) -> Result<Url, ClientError> {
    let url = Url::parse(text).map_err(|error| ClientError::Config(format!("invalid URL {text:?}: {error}")))?;
    if is_secure_url(&url) {
        return Ok(url);
    }
    Err(ClientError::Config(format!("URL {text:?} must start with https://, or with http:// on loopback")))
}

impl Client {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        if config.urls.is_empty() {
            return Err(ClientError::Config("set FEDVAR_URL or pass --url".into()));
        }
        let urls = config.urls.iter().map(|url| parse_coordinator_url(url)).collect::<Result<Arc<[_]>, _>>()?;
        let token = config.token.as_deref().map(str::trim);
        let token = token.ok_or_else(|| ClientError::Config("set FEDVAR_TOKEN or pass --token".into()))?;
        let mut builder = reqwest::Client::builder()
            .http1_only()
            .user_agent(concat!("fedvar/", env!("CARGO_PKG_VERSION")))
            .connect_timeout(CONNECT_TIMEOUT)
            .redirect(reqwest::redirect::Policy::none());
        if let Some(path) = &config.ca_file {
            let describe = |cause: String| ClientError::Config(format!("cannot read {}: {cause}", path.display()));
            let pem = std::fs::read(path).map_err(|error| describe(error.to_string()))?;
            let roots = reqwest::Certificate::from_pem_bundle(&pem).map_err(|error| describe(error.to_string()))?;
            builder = builder.tls_certs_only(roots);
        }
        if urls.iter().all(|url| url.scheme() == "http") {
            // Loopback needs no proxy, and loading the system's root certificates takes milliseconds.
            builder = builder.no_proxy().tls_certs_only([]);
        }
        Ok(Self {
            http_client: builder.build().map_err(|error| ClientError::Config(error.to_string()))?,
            url_index: Arc::new(rand::random_range(0..urls.len()).into()),
            urls,
            token: token.into(),
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
        })
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    /// Sets how long after its first failure a request is repeated. Zero allows one attempt.
    pub fn with_retry_timeout(&self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self.clone() }
    }

    /// Returns a client of only the coordinator at `index` in the configured URLs.
    pub fn with_coordinator(&self, index: usize) -> Self {
        Self { urls: [self.urls[index].clone()].into(), url_index: Arc::default(), ..self.clone() }
    }

    /// Returns a client that starts `offset` coordinators after this one's, and fails over by itself.
    pub fn with_coordinator_offset(&self, offset: usize) -> Self {
        let url_index = (self.url_index.load(Ordering::Relaxed) + offset) % self.urls.len();
        Self { url_index: Arc::new(url_index.into()), ..self.clone() }
    }

    pub fn get_coordinator_count(&self) -> usize {
        self.urls.len()
    }

    /// Sends `request` and decodes its JSON response.
    pub async fn fetch_json<T: DeserializeOwned>(&self, request: &Request) -> Result<T, ClientError> {
        Ok(serde_json::from_slice(&self.fetch_bytes(request).await?)?)
    }

    /// Sends `request` until it succeeds, fails for good, or the retry timeout has passed.
    pub async fn fetch_bytes(&self, request: &Request) -> Result<Bytes, ClientError> {
        let mut body = Vec::new();
        self.fetch_body(request, &mut body).await?;
        Ok(body.into())
    }

    /// Repeats `request` as [`Self::fetch_bytes`] does, until `sink` has a whole response body.
    pub async fn fetch_body(&self, request: &Request, sink: &mut dyn BodySink) -> Result<(), ClientError> {
        let (mut max_received_size, mut stall_count) = (0, 0);
        let mut deadline = None;
        let mut backoff = INITIAL_BACKOFF;
        let mut attempt_count = 0;
        loop {
            let received_size = AtomicUsize::new(0);
            let url_index = self.url_index.load(Ordering::Relaxed);
            let result = tokio::select! {
                biased;
                result = self.send_attempt(&self.urls[url_index], request, sink, &received_size) => result,
                error = self.wait_until_unresponsive(&self.urls[url_index], &received_size), if self.urls.len() > 1 => Err(error),
            };
            let error = match result {
                Err(error) if error.is_retryable() => error,
                result => return result,
            };
            // An interrupted download is a new failure, unless its attempts keep ending before an earlier one did.
            let received_size = received_size.into_inner();
            if received_size > 0 {
                stall_count = if received_size > max_received_size { 0 } else { stall_count + 1 };
                max_received_size = max_received_size.max(received_size);
                deadline = deadline.filter(|_| stall_count > MAX_STALL_COUNT);
            }
            let next_index = (url_index + 1) % self.urls.len();
            let _ = self.url_index.compare_exchange(url_index, next_index, Ordering::Relaxed, Ordering::Relaxed);
            attempt_count += 1;
            let delay = match &error {
                ClientError::Api { status: 429, retry_after, .. } => compute_busy_delay(*retry_after, attempt_count),
                _ if attempt_count % self.urls.len() != 0 => Duration::ZERO,
                _ => {
                    backoff = MAX_BACKOFF.min(backoff * 2);
                    backoff.mul_f64(rand::random_range(0.5..1.0))
                }
            };
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + self.retry_timeout);
            if delay >= deadline.saturating_duration_since(Instant::now()) {
                return Err(error);
            }
            tokio::time::sleep(delay).await;
        }
    }

    /// A paused coordinator keeps its connections open, so only a probe tells it from one with a long request.
    async fn wait_until_unresponsive(&self, base_url: &Url, received_size: &AtomicUsize) -> ClientError {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let probe = Request { timeout: PROBE_TIMEOUT, ..Request::new(Method::GET, &["healthz"]) };
            // A download that saturates the link can delay the probe.
            let previous_size = received_size.load(Ordering::Relaxed);
            match Box::pin(self.send_attempt(base_url, &probe, &mut Vec::new(), &AtomicUsize::new(0))).await {
                Err(ClientError::Transport { url, source })
                    if source.kind() == io::ErrorKind::TimedOut
                        && received_size.load(Ordering::Relaxed) == previous_size =>
                {
                    return ClientError::Transport { url, source };
                }
                _ => {}
            }
        }
    }

    /// Adds the size of each chunk of a successful response to `received_size`.
    async fn send_attempt(
        &self,
        base_url: &Url,
        request: &Request,
        sink: &mut dyn BodySink,
        received_size: &AtomicUsize,
    ) -> Result<(), ClientError> {
        let mut url = base_url.clone();
        url.path_segments_mut().expect("HTTP URLs have a path").pop_if_empty().extend(&request.path_segments);
        let mut builder = self.http_client.request(request.method.clone(), url).query(&request.parameters);
        if let Some((content_type, content)) = &request.body {
            builder = builder.header(CONTENT_TYPE, *content_type).body(content.clone());
        }
        if let Some(key) = &request.idempotency_key {
            builder = builder.header("Idempotency-Key", key);
        }
        if let Some(marker) = &request.end_marker {
            builder = builder.header(END_MARKER_HEADER, marker);
        }
        let http_request = builder.bearer_auth(&self.token).build();
        let http_request = http_request.map_err(|error| ClientError::Config(format!("invalid header: {error}")))?;
        let wrap_error = |source| ClientError::Transport { url: base_url.to_string(), source };
        let upload_size = request.body.as_ref().map_or(0, |(_, content)| content.len());
        let head_timeout = request.timeout + Duration::from_secs((upload_size / MIN_UPLOAD_BYTES_PER_SECOND) as u64);
        let mut response =
            apply_timeout(head_timeout, self.http_client.execute(http_request)).await.map_err(wrap_error)?;
        let status = response.status();
        let retry_after = parse_retry_after(&response);
        if status.is_success() {
            let marker = request.end_marker.as_deref().unwrap_or_default().as_bytes();
            if !marker.is_empty() && !response.headers().contains_key(END_MARKER_HEADER) {
                let message = format!("the header {END_MARKER_HEADER} is missing");
                return Err(wrap_error(io::Error::other(message)));
            }
            sink.restart_body().map_err(ClientError::Output)?;
            let mut tail = Vec::new();
            while let Some(chunk) = apply_timeout(request.timeout, response.chunk()).await.map_err(wrap_error)? {
                received_size.fetch_add(chunk.len(), Ordering::Relaxed);
                tail.extend_from_slice(&chunk);
                let content = tail.drain(..tail.len().saturating_sub(marker.len()));
                sink.write_chunk(content.as_slice()).map_err(ClientError::Output)?;
            }
            return if tail == marker {
                Ok(())
            } else {
                Err(wrap_error(io::Error::other("the download was interrupted")))
            };
        }
        let body = apply_timeout(request.timeout, response.bytes()).await.map_err(wrap_error)?;
        let error = serde_json::from_slice::<ErrorBody>(&body).map_or_else(
            |_| ErrorDetail { code: "unexpected_response".into(), message: format!("{base_url} answered {status}") },
            |body| body.error,
        );
        Err(ClientError::Api { status: status.as_u16(), error, retry_after })
    }
}

async fn apply_timeout<T>(timeout: Duration, transfer: impl Future<Output = reqwest::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(timeout, transfer).await?.map_err(|error| io::Error::other(error.without_url()))
}
