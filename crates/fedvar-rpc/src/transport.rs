//! Sockets between nodes: mutual TLS, or plain TCP on loopback.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, ToSocketAddrs};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::certificates::NodeTls;
use crate::channel::Destination;
use crate::{CertificateError, Channel, FetchGreeting, LocalNode, Router, Runtimes};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A connection whose peer acknowledges nothing for this long is closed, so that a healed
/// partition does not wait for the kernel's retransmission backoff.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(5);

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for T {}

pub type Connection = Box<dyn Socket>;

pub(crate) type Connector = Arc<dyn Fn(String, Lane) -> BoxFuture<'static, io::Result<Connection>> + Send + Sync>;

/// Each lane to a node is a separate connection, so that large messages do not delay small ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Heartbeats, votes, leases and pings.
    Control,
    /// Raft's log entries.
    Replication,
    Interactive,
    Bulk,
}

impl Lane {
    const ALL: [Self; 4] = [Self::Control, Self::Replication, Self::Interactive, Self::Bulk];

    /// Returns the runtime of the lane's connections and handlers, at both ends.
    fn select_runtime(self, runtimes: &Runtimes) -> Handle {
        match self {
            Self::Control | Self::Replication => runtimes.control.clone(),
            Self::Interactive | Self::Bulk => runtimes.data.clone(),
        }
    }
}

type LaneChannels = [Channel; Lane::ALL.len()];
type ChannelPool = Arc<RwLock<BTreeMap<String, LaneChannels>>>;

/// A node's credentials and its pool of channels.
#[derive(Clone)]
pub struct Transport {
    connector: Connector,
    acceptor: Option<NodeTls>,
    runtimes: Option<Runtimes>,
    local_node: LocalNode,
    channels: ChannelPool,
    /// The channels to the node that was last expected at each address.
    node_channels: ChannelPool,
}

impl Transport {
    /// Uses mutual TLS with the certificates in `certificate_directory`, or else [`Self::plain`].
    pub fn new(certificate_directory: Option<&Path>) -> Result<Self, CertificateError> {
        let Some(directory) = certificate_directory else { return Ok(Self::plain()) };
        let tls = NodeTls::load(directory)?;
        let client_tls = tls.clone();
        let transport = Self::with_lane_connector(move |address, lane| {
            let tls = client_tls.clone();
            async move { tls.connect(open_socket(address, lane).await?).await }
        });
        Ok(Self { acceptor: Some(tls), ..transport })
    }

    /// Uses unauthenticated TCP, and refuses addresses other than loopback.
    pub fn plain() -> Self {
        Self::with_lane_connector(|address, lane| async move {
            let addresses: Vec<_> = tokio::net::lookup_host(address).await?.collect();
            addresses.iter().try_for_each(require_loopback)?;
            open_socket(&addresses[..], lane).await
        })
    }

    /// Opens connections with `connect`, for example on a simulated network.
    pub fn with_connector<S: Socket, F>(connect: impl Fn(String) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = io::Result<S>> + Send + 'static,
    {
        Self::with_lane_connector(move |address, _| connect(address))
    }

    fn with_lane_connector<S: Socket, F>(connect: impl Fn(String, Lane) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = io::Result<S>> + Send + 'static,
    {
        let connector: Connector = Arc::new(move |address, lane| {
            timeout(CONNECT_TIMEOUT, connect(address, lane)).map(|socket| Ok(Box::new(socket??) as Connection)).boxed()
        });
        let (local_node, channels, node_channels) = Default::default();
        Self { connector, acceptor: None, runtimes: None, local_node, channels, node_channels }
    }

    /// Runs each lane on its runtime. Call [`Self::serve`] on the control runtime then.
    pub fn with_runtimes(self, runtimes: Runtimes) -> Self {
        Self { runtimes: Some(runtimes), ..self }
    }

    /// Acts as the release that has `protocol_version`. Call it before the first use of a channel.
    pub fn with_protocol_version(mut self, protocol_version: u32) -> Self {
        self.local_node.protocol_version = protocol_version;
        self
    }

    /// Returns the time for which the handlers of interactive calls wait for a thread, or 0 without runtimes.
    pub fn get_queue_delay(&self) -> Duration {
        self.runtimes.as_ref().map_or(Duration::ZERO, Runtimes::get_queue_delay)
    }

    pub fn get_local_node(&self) -> &LocalNode {
        &self.local_node
    }

    fn select_runtime(&self, lane: Lane) -> Option<Handle> {
        self.runtimes.as_ref().map(|runtimes| lane.select_runtime(runtimes))
    }

    /// Returns the pooled channel to whichever node answers at `address` (`HOST:PORT`).
    pub fn get_channel(&self, address: &str, lane: Lane) -> Channel {
        self.get_pooled_channel(&self.channels, address, None, lane)
    }

    /// Returns the pooled channel to node `node_id`. Its calls fail while another node answers at `address`.
    pub fn get_node_channel(&self, address: &str, node_id: u64, lane: Lane) -> Channel {
        self.get_pooled_channel(&self.node_channels, address, Some(node_id), lane)
    }

    fn get_pooled_channel(&self, pool: &ChannelPool, address: &str, node_id: Option<u64>, lane: Lane) -> Channel {
        let find_channel = |pool: &BTreeMap<String, LaneChannels>| {
            Some(&pool.get(address)?[lane as usize]).filter(|channel| channel.get_node_id() == node_id).cloned()
        };
        if let Some(channel) = find_channel(&pool.read()) {
            return channel;
        }
        let mut pool = pool.write();
        find_channel(&pool).unwrap_or_else(|| {
            let channels = Lane::ALL.map(|lane| {
                let (address, connector, local_node) =
                    (address.into(), self.connector.clone(), self.local_node.clone());
                Channel::new(Destination { address, node_id, lane, connector, local_node }, self.select_runtime(lane))
            });
            pool.insert(address.into(), channels.clone());
            channels[lane as usize].clone()
        })
    }

    /// Serves `router` until the future is dropped, which closes every connection.
    ///
    /// Returns only if `listener` is off loopback and the transport has no certificates.
    pub async fn serve(&self, listener: TcpListener, router: Router) -> io::Result<()> {
        if self.acceptor.is_none() {
            require_loopback(&listener.local_addr()?)?;
        }
        let local_node = self.local_node.clone();
        let router = router.add_unary(move |FetchGreeting| std::future::ready(local_node.create_greeting()));
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((socket, peer)) => {
                    let connection = self.clone().route_socket(socket, router.clone());
                    let local_node = self.local_node.clone();
                    connections.spawn(connection.map(move |result| {
                        result.unwrap_or_else(|error| local_node.log_refusal(&peer.to_string(), error.to_string()));
                    }));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a node connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }

    /// Serves `socket` on the runtime of the lane that its first byte names.
    async fn route_socket(self, mut socket: TcpStream, router: Router) -> io::Result<()> {
        let lane_index = timeout(CONNECT_TIMEOUT, socket.read_u8()).await??;
        let lane = *Lane::ALL.get(usize::from(lane_index)).ok_or_else(|| {
            io::Error::other(format!("first byte {lane_index} names no lane, so the peer is no node of this version"))
        })?;
        let (runtime, socket) = (self.select_runtime(lane).unwrap_or_else(Handle::current), socket.into_std()?);
        let connection =
            async move { serve_socket(TcpStream::from_std(socket)?, self.acceptor, router, &self.local_node).await };
        AbortOnDropHandle::new(runtime.spawn(connection)).await?
    }
}

async fn open_socket(address: impl ToSocketAddrs, lane: Lane) -> io::Result<Connection> {
    let mut socket = configure_socket(TcpStream::connect(address).await?)?;
    socket.write_u8(lane as u8).await?;
    let port = socket.peer_addr()?.port();
    Ok(Box::new(fedvar_faults::wrap_socket(socket, port, UNACKNOWLEDGED_TIMEOUT)))
}

async fn serve_socket(
    socket: TcpStream,
    acceptor: Option<NodeTls>,
    router: Router,
    node: &LocalNode,
) -> io::Result<()> {
    let socket = configure_socket(socket)?;
    match acceptor {
        Some(acceptor) => {
            router.serve_connection_as(node, timeout(CONNECT_TIMEOUT, acceptor.accept(socket)).await??).await
        }
        None => router.serve_connection_as(node, socket).await,
    }
}

fn require_loopback(address: &SocketAddr) -> io::Result<()> {
    if address.ip().is_loopback() {
        return Ok(());
    }
    Err(io::Error::other(format!("node address {address} is not loopback, so cluster certificates are required")))
}

fn configure_socket(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(UNACKNOWLEDGED_TIMEOUT).with_interval(Duration::from_secs(1)),
    )?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    Ok(socket)
}
