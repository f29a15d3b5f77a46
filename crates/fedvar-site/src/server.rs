//! A running site.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::connection::serve_connection;
use crate::control::build_control_router;
use crate::link::Link;
use crate::{Behavior, Counters, DirectorySource, Fault, FaultKind, ObjectSource, SiteConfig};

const LISTEN_BACKLOG: u32 = 4096;

pub(crate) struct SiteState {
    pub source: Arc<dyn ObjectSource>,
    pub behavior: Mutex<Behavior>,
    pub counters: Mutex<Counters>,
    pub link: Link,
    pub tls_acceptor: Option<TlsAcceptor>,
    pub authorization: Option<String>,
    fault: Mutex<Option<Fault>>,
    address: SocketAddr,
    /// The task that owns the listener and the connections; `None` while connections are refused.
    acceptor: tokio::sync::Mutex<Option<AbortOnDropHandle<()>>>,
    shutdown: CancellationToken,
}

impl SiteState {
    pub(crate) fn select_fault(&self, path: &str) -> Option<FaultKind> {
        let kind = self.fault.lock().as_mut()?.select_request(path)?;
        self.counters.lock().fault_count += 1;
        Some(kind)
    }

    pub(crate) fn reset_counters(&self) -> Counters {
        let mut counters = self.counters.lock();
        let concurrency = counters.concurrency;
        std::mem::replace(&mut counters, Counters { concurrency, max_concurrency: concurrency, ..Counters::default() })
    }

    pub(crate) fn set_behavior(&self, behavior: Behavior) -> Result<()> {
        behavior.validate()?;
        self.link.set_bandwidth(behavior.bandwidth_mbit_s);
        *self.behavior.lock() = behavior;
        Ok(())
    }

    pub(crate) async fn set_fault(self: &Arc<Self>, fault: Option<Fault>) {
        let is_refusing = fault.as_ref().is_some_and(|fault| fault.kind == FaultKind::RefuseConnections);
        *self.fault.lock() = fault.filter(|_| !is_refusing);
        if let Err(error) = self.set_listening(!is_refusing).await {
            tracing::error!(%error, address = %self.address, "cannot listen");
        }
    }

    async fn set_listening(self: &Arc<Self>, is_listening: bool) -> io::Result<()> {
        let mut acceptor = self.acceptor.lock().await;
        if is_listening && acceptor.is_none() {
            let listener = bind_socket(self.address)?.listen(LISTEN_BACKLOG)?;
            let task = self.shutdown.clone().run_until_cancelled_owned(self.clone().accept_connections(listener));
            *acceptor = Some(AbortOnDropHandle::new(tokio::spawn(async { task.await.unwrap_or_default() })));
        } else if let Some(task) = acceptor.take_if(|_| !is_listening) {
            task.abort();
            let _ = task.await;
        }
        Ok(())
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((socket, _)) => {
                    let site = self.clone();
                    connections.spawn(async move { serve_connection(&site, socket).await });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// A site that runs on the current Tokio runtime until it is dropped.
pub struct Site {
    state: Arc<SiteState>,
    /// Bound but not listening: it keeps the port while connections are refused.
    _port_reservation: TcpSocket,
    _shutdown: DropGuard,
}

impl Site {
    pub async fn start(config: &SiteConfig, source: Arc<dyn ObjectSource>) -> Result<Self> {
        let describe_failure = |address| move || format!("cannot listen on {address}");
        let port_reservation = bind_socket(config.listen).with_context(describe_failure(config.listen))?;
        let shutdown = CancellationToken::new();
        let guard = shutdown.clone().drop_guard();
        let state = Arc::new(SiteState {
            source,
            behavior: Mutex::new(config.behavior),
            counters: Mutex::default(),
            link: Link::new(),
            tls_acceptor: config.load_tls_acceptor()?,
            authorization: config.load_authorization()?,
            fault: Mutex::default(),
            address: port_reservation.local_addr()?,
            acceptor: tokio::sync::Mutex::default(),
            shutdown: shutdown.clone(),
        });
        state.set_behavior(config.behavior)?;
        state.set_listening(true).await.with_context(describe_failure(config.listen))?;
        let site = state.clone();
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(async move { site.link.run_scheduler().await }));
        if let Some(address) = config.control_listen {
            ensure!(address.ip().is_loopback(), "control_listen is {address}, expected a loopback address");
            let listener = TcpListener::bind(address).await.with_context(describe_failure(address))?;
            let server = axum::serve(listener, build_control_router(state.clone()));
            tokio::spawn(server.with_graceful_shutdown(shutdown.cancelled_owned()).into_future());
        }
        Ok(Self { state, _port_reservation: port_reservation, _shutdown: guard })
    }

    /// Serves `directory` over plain HTTP on a free loopback port.
    pub async fn serve_directory(directory: &Path, behavior: Behavior) -> Result<Self> {
        Self::start(&behavior.into(), Arc::new(DirectorySource::new(directory)?)).await
    }

    pub fn get_address(&self) -> SocketAddr {
        self.state.address
    }

    /// Returns the base URL, which ends with a slash.
    pub fn get_url(&self) -> String {
        format!("{}://{}/", if self.state.tls_acceptor.is_some() { "https" } else { "http" }, self.state.address)
    }

    pub fn get_counters(&self) -> Counters {
        *self.state.counters.lock()
    }

    /// Returns the counters and resets them, atomically.
    pub fn reset_counters(&self) -> Counters {
        self.state.reset_counters()
    }

    pub fn get_behavior(&self) -> Behavior {
        *self.state.behavior.lock()
    }

    /// Applies `behavior` to the requests that arrive from now on.
    pub fn set_behavior(&self, behavior: Behavior) -> Result<()> {
        self.state.set_behavior(behavior)
    }

    /// Replaces the active fault. `None` clears it.
    pub async fn set_fault(&self, fault: Option<Fault>) {
        self.state.set_fault(fault).await;
    }
}

/// Serves `source` until `shutdown` is cancelled.
pub async fn run_site(config: &SiteConfig, source: Arc<dyn ObjectSource>, shutdown: CancellationToken) -> Result<()> {
    let site = Site::start(config, source).await?;
    tracing::info!(url = site.get_url(), "site is ready");
    shutdown.cancelled().await;
    tracing::info!(counters = ?site.get_counters(), "site stopped");
    Ok(())
}
