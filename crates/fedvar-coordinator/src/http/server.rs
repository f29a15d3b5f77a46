//! The listener of the HTTP API and its connections.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use axum::Router;
use axum::response::IntoResponse;
use fedvar_process::{Reloadable, load_reloadable};
use fedvar_rpc::{Socket, load_https_acceptor, repoll_when_woken};
use futures::FutureExt;
use futures::future::join;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Version};
use hyper_util::rt::TokioIo;
use prometheus_client::registry::Registry;
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

use super::connections::{ConnectionSlot, ConnectionTable, fit_connection_count};
use super::early_refusal::{SUBMISSION_PATH, refuse_submission};
use super::metrics::HttpMetrics;
use super::socket::{HandlerEvents, TimeoutSocket};
use crate::CoordinatorConfig;
use crate::error::ApiError;
use crate::state::SharedState;

const LISTEN_BACKLOG: u32 = 4096;
const MAX_HEAD_SIZE: usize = 16 << 10;
const MAX_BUFFER_SIZE: usize = 32 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Longer than the idle timeouts of common clients, so that the client closes first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// During a shutdown, a connection that sends nothing for this long is closed.
const SHUTDOWN_STALL_TIMEOUT: Duration = Duration::from_secs(4);

/// How long a closing connection discards input.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// The interval between attempts to free a file descriptor.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(250);

fn bind_socket(address: SocketAddr) -> anyhow::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| format!("cannot bind {address}"))?;
    Ok(socket)
}

pub fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    bind_socket(address)?.listen(LISTEN_BACKLOG).with_context(|| format!("cannot bind {address}"))
}

pub struct HttpServer {
    /// It refuses connections until [`Self::serve`].
    socket: TcpSocket,
    acceptor: Option<Reloadable<TlsAcceptor>>,
    pub max_connection_count: usize,
    metrics: HttpMetrics,
}

struct Service {
    state: SharedState,
    router: Router,
    acceptor: Option<Reloadable<TlsAcceptor>>,
    metrics: HttpMetrics,
    table: Arc<ConnectionTable>,
    shutdown: CancellationToken,
}

impl HttpServer {
    pub fn bind(config: &CoordinatorConfig, registry: &mut Registry) -> anyhow::Result<Self> {
        let tls_paths = config.tls_certificate.clone().zip(config.tls_key.clone());
        ensure!(
            tls_paths.is_some() || config.listen.ip().is_loopback(),
            "--listen {} is not a loopback address, so --tls-certificate and --tls-key are required",
            config.listen
        );
        Ok(Self {
            acceptor: tls_paths
                .map(|(certificate, key)| {
                    load_reloadable("tls_certificate", move || load_https_acceptor(&certificate, &key))
                })
                .transpose()?,
            socket: bind_socket(config.listen).context("cannot use --listen")?,
            max_connection_count: fit_connection_count(config.max_connections.get())?,
            metrics: HttpMetrics::new(registry),
        })
    }

    /// Accepts connections until the shutdown. Returns those that are still finishing a request.
    pub async fn serve(self, router: Router, state: SharedState) -> anyhow::Result<TaskTracker> {
        let Self { socket, acceptor, max_connection_count, metrics } = self;
        let listener = socket.listen(LISTEN_BACKLOG).context("cannot use --listen")?;
        let table = ConnectionTable::new(max_connection_count);
        let shutdown = state.shutdown.clone();
        let service = Arc::new(Service { state, router, acceptor, metrics, table, shutdown });
        let connections = TaskTracker::new();
        let accept_connections = async {
            loop {
                let ((socket, slot), service) = (service.accept_connection(&listener).await, service.clone());
                connections.spawn(async move {
                    service.metrics.open_connections.inc();
                    // A separate task, so that the gauge is also right after the stream of a response panics.
                    let _ = tokio::spawn(repoll_when_woken(service.clone().serve_connection(socket, slot))).await;
                    service.metrics.open_connections.dec();
                });
            }
        };
        let close_idle_connections = async {
            loop {
                sleep(IDLE_CHECK_INTERVAL).await;
                while service.table.close_idle_connection(IDLE_TIMEOUT) {}
            }
        };
        service.shutdown.run_until_cancelled(join(accept_connections, close_idle_connections)).await;
        service.table.close_all_connections();
        connections.close();
        Ok(connections)
    }
}

impl Service {
    async fn accept_connection(&self, listener: &TcpListener) -> (TcpStream, ConnectionSlot) {
        loop {
            match listener.accept().await {
                Ok((socket, _)) => return (socket, self.table.acquire_slot().await),
                Err(error) => tracing::warn!(%error, "cannot accept a client connection"),
            }
            self.table.close_oldest_idle_connection();
            sleep(ACCEPT_RETRY_INTERVAL).await;
        }
    }

    async fn serve_connection(self: Arc<Self>, mut socket: TcpStream, slot: ConnectionSlot) {
        let _ = socket.set_nodelay(true);
        let Some(acceptor) = &self.acceptor else {
            return self.serve_requests(&mut socket, |socket| socket, &slot).await;
        };
        let handshake = acceptor.borrow().accept(socket);
        if let Ok(Ok(mut socket)) = timeout(HANDSHAKE_TIMEOUT, handshake).await {
            self.serve_requests(&mut socket, |socket| socket.get_ref().0, &slot).await;
        }
    }

    async fn serve_requests<S: Socket>(
        &self,
        mut socket: &mut S,
        get_stream: fn(&S) -> &TcpStream,
        slot: &ConnectionSlot,
    ) {
        // An orderly close ends a streamed HTTP/1.0 response as if it were whole. With a linger time of zero, the
        // kernel resets the connection instead, also if the process is killed.
        let _ = SockRef::from(get_stream(socket)).set_linger(Some(Duration::ZERO));
        let uses_http_1_0 = AtomicBool::new(false);
        let events = Arc::new(HandlerEvents::default());
        let handler = service_fn(|mut request: Request<_>| {
            uses_http_1_0.store(request.version() == Version::HTTP_10, Ordering::Relaxed);
            let (events, started_at) = (&events, Instant::now());
            events.record_event();
            slot.mark_busy();
            async move {
                let run_handler = async {
                    fedvar_faults::inject_panic("handler");
                    if let Some(response) = refuse_submission(&self.state, &mut request).await {
                        return (response, SUBMISSION_PATH);
                    }
                    let Ok(response) = self.router.clone().oneshot(request).await;
                    (response, "none")
                };
                let (response, default_route) =
                    AssertUnwindSafe(run_handler).catch_unwind().await.unwrap_or_else(|_| {
                        (ApiError::internal("the request's handler has panicked").into_response(), "none")
                    });
                events.record_event();
                slot.mark_idle();
                self.metrics.record_response(&response, default_route, started_at.elapsed());
                Ok::<_, Infallible>(response)
            }
        });
        let (has_failed, is_closed_by_server) = {
            let mut connection = pin!(
                http1::Builder::new()
                    .header_read_timeout(None)
                    .max_header_size(MAX_HEAD_SIZE)
                    .max_buf_size(MAX_BUFFER_SIZE)
                    .serve_connection(TokioIo::new(TimeoutSocket::new(&mut socket, events.clone())), handler)
            );
            tokio::select! {
                biased;
                result = &mut connection => (result.is_err_and(|error| !error.is_parse()), false),
                () = slot.wait_for_close_request() => {
                    connection.as_mut().graceful_shutdown();
                    let wait_for_stall = async {
                        self.shutdown.cancelled().await;
                        events.wait_until_writes_stop(SHUTDOWN_STALL_TIMEOUT).await;
                    };
                    tokio::select! {
                        biased;
                        result = connection => (result.is_err(), true),
                        () = wait_for_stall => (true, true),
                    }
                }
            }
        };
        if has_failed && uses_http_1_0.into_inner() {
            return;
        }
        let _ = SockRef::from(get_stream(socket)).set_linger(None);
        // Closing with unread input resets the connection, and the client can then lose a refusal.
        if !has_failed && !is_closed_by_server {
            let discard_input = async {
                let _ = socket.shutdown().await;
                tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
            };
            let _ = timeout(LINGER_TIMEOUT, discard_input).await;
        }
    }
}
