//! HTTP/1.1 connections to the coordinators. The connections of a pool run on the runtime that uses it, so that a
//! request wakes no other thread.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue, RETRY_AFTER, USER_AGENT};
use http::uri::{Authority, Scheme};
use http::{Method, StatusCode, Uri};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{Builder, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

/// The `wait` parameter of each request.
pub const WAIT: Duration = Duration::from_secs(10);
/// A coordinator that has not answered after `WAIT` and a margin is unresponsive.
pub const DEFAULT_FAILOVER_TIMEOUT: Duration = Duration::from_secs(12);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_ATTEMPT_COUNT: usize = 200;
const MAX_READ_BUFFER_SIZE: usize = 128 << 10;

struct Endpoint {
    authority: Authority,
    host_header: HeaderValue,
    is_https: bool,
}

/// The coordinators and the users' tokens.
pub struct Service {
    endpoints: Vec<Endpoint>,
    tls_connector: TlsConnector,
    /// By user.
    authorizations: Vec<HeaderValue>,
}

impl Service {
    pub fn new(urls: &[String], ca_file: Option<&Path>, user_tokens: &[String]) -> Result<Self> {
        let parse_endpoint = |url: &String| {
            let uri: Uri = url.parse()?;
            let authority = uri.authority().with_context(|| format!("URL {url} has no host"))?.clone();
            let (host_header, is_https) = (authority.as_str().parse()?, uri.scheme() == Some(&Scheme::HTTPS));
            Ok(Endpoint { authority, host_header, is_https })
        };
        let mut roots = rustls::RootCertStore::empty();
        if let Some(path) = ca_file {
            for certificate in CertificateDer::pem_file_iter(path)? {
                roots.add(certificate?)?;
            }
        }
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let config = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let authorizations = user_tokens.iter().map(|token| Ok(format!("Bearer {token}").parse()?));
        Ok(Self {
            endpoints: urls.iter().map(parse_endpoint).collect::<Result<_>>()?,
            tls_connector: Arc::new(config.with_root_certificates(roots).with_no_client_auth()).into(),
            authorizations: authorizations.collect::<Result<_>>()?,
        })
    }

    pub fn get_coordinator_count(&self) -> usize {
        self.endpoints.len()
    }

    async fn connect(&self, endpoint: &Endpoint) -> Result<Connection> {
        let stream = TcpStream::connect(endpoint.authority.as_str()).await?;
        stream.set_nodelay(true)?;
        if !endpoint.is_https {
            return start_connection(stream).await;
        }
        let server_name = ServerName::try_from(endpoint.authority.host().to_owned())?;
        start_connection(self.tls_connector.connect(server_name, stream).await?).await
    }
}

type Connection = SendRequest<Full<Bytes>>;

async fn start_connection(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Result<Connection> {
    let (sender, connection) =
        Builder::new().max_buf_size(MAX_READ_BUFFER_SIZE).handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender)
}

/// A POST request if it has a `body`, and otherwise a GET request.
pub struct Request {
    pub path: Uri,
    pub user_index: usize,
    pub idempotency_key: Option<HeaderValue>,
    pub body: Option<Bytes>,
    /// An attempt that takes longer continues beside one at the next coordinator.
    pub failover_timeout: Duration,
}

impl Request {
    pub fn build_get(user_index: usize, path: String) -> Result<Self> {
        let failover_timeout = DEFAULT_FAILOVER_TIMEOUT;
        Ok(Self { path: path.try_into()?, user_index, idempotency_key: None, body: None, failover_timeout })
    }
}

pub struct Response {
    pub status: StatusCode,
    pub retry_after: Option<Duration>,
    pub body: Bytes,
}

impl Response {
    pub fn to_error(&self) -> anyhow::Error {
        anyhow!("status {}: {}", self.status, String::from_utf8_lossy(&self.body))
    }
}

pub struct ConnectionPool {
    service: Arc<Service>,
    /// By coordinator, with the most recently used connection last.
    idle_connections: Vec<Mutex<Vec<Connection>>>,
    /// By coordinator. One process has only so many ports and descriptors.
    request_slots: Vec<Semaphore>,
}

impl ConnectionPool {
    /// `max_connection_count` applies to each coordinator.
    pub fn new(service: Arc<Service>, max_connection_count: usize) -> Self {
        Self {
            idle_connections: service.endpoints.iter().map(|_| Mutex::default()).collect(),
            request_slots: service.endpoints.iter().map(|_| Semaphore::new(max_connection_count)).collect(),
            service,
        }
    }

    /// Sends `request` to one coordinator after another, from `first_index`, until one gives a status other than 503.
    pub async fn send_request(&self, first_index: usize, request: &Request) -> Result<Response> {
        let coordinator_count = self.service.get_coordinator_count();
        let mut attempts = FuturesUnordered::new();
        let mut last_error = None;
        for attempt_index in first_index..first_index + MAX_ATTEMPT_COUNT {
            if attempts.len() < coordinator_count {
                attempts.push(self.send_attempt(attempt_index % coordinator_count, request));
            }
            last_error = Some(match timeout(request.failover_timeout, attempts.next()).await {
                Ok(Some(Ok(response))) if response.status == StatusCode::SERVICE_UNAVAILABLE => response.to_error(),
                Ok(Some(Ok(response))) => return Ok(response),
                Ok(Some(Err(error))) => error,
                Ok(None) | Err(_) => continue,
            });
            sleep(RETRY_DELAY).await;
        }
        Err(last_error.unwrap_or_else(|| anyhow!("no coordinator responded")))
    }

    async fn send_attempt(&self, coordinator_index: usize, request: &Request) -> Result<Response> {
        let _slot = self.request_slots[coordinator_index].acquire().await?;
        let mut connection = self.take_connection(coordinator_index).await?;
        let mut builder = http::Request::builder()
            .uri(request.path.clone())
            .header(HOST, self.service.endpoints[coordinator_index].host_header.clone())
            // A request without a user agent gets only the verdict reasons of version 0.2.
            .header(USER_AGENT, HeaderValue::from_static("fedvar-bench"))
            .header(AUTHORIZATION, self.service.authorizations[request.user_index].clone());
        if request.body.is_some() {
            builder = builder.method(Method::POST).header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        }
        if let Some(key) = &request.idempotency_key {
            builder = builder.header("idempotency-key", key.clone());
        }
        let body = Full::new(request.body.clone().unwrap_or_default());
        let (head, body) = connection.send_request(builder.body(body)?).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        self.idle_connections[coordinator_index].lock().push(connection);
        let retry_after_s = head.headers.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        Ok(Response { status: head.status, retry_after: retry_after_s.map(Duration::from_secs), body })
    }

    async fn take_connection(&self, coordinator_index: usize) -> Result<Connection> {
        let pop_connection = || self.idle_connections[coordinator_index].lock().pop();
        while let Some(mut connection) = pop_connection() {
            if connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        // The box keeps the state of a TLS handshake out of every request's future.
        Box::pin(self.service.connect(&self.service.endpoints[coordinator_index])).await
    }
}
