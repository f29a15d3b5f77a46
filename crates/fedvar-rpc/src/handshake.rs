//! The first exchange on a connection: each side sends its [`Greeting`], and checks the other's.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::codec::{self, Encoding};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{Method, Socket};

/// Increases with each release that changes a message. Nodes of different versions refuse each other.
pub const PROTOCOL_VERSION: u32 = 5;
const MAGIC: &[u8; 6] = b"fedvar";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);
const MAX_LOGGED_REFUSAL_COUNT: usize = 64;

/// What a node states about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    pub protocol_version: u32,
    /// Equals `protocol_version`. A node of fedvar 0.3 needs it to refuse the connection, and to log why.
    pub min_protocol_version: u32,
    pub program_version: String,
    /// `None` until the node has joined a cluster.
    pub cluster_id: Option<u64>,
    /// A worker's ID, or a coordinator's ID in Raft.
    pub node_id: Option<u64>,
    /// The node's own wall clock.
    pub unix_time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Incompatibility {
    #[error(
        "it runs fedvar {program_version} with protocol version {protocol_version}, which is incompatible with \
         protocol version {local_version}; stop all nodes, and start them on the same release"
    )]
    Version { program_version: String, protocol_version: u32, local_version: u32 },
    #[error("it belongs to another cluster ({actual_id:016x}, not {expected_id:016x})")]
    Cluster { actual_id: u64, expected_id: u64 },
    #[error("another node answers at this address ({actual_id:016x}, not {expected_id:016x})")]
    Node { actual_id: u64, expected_id: u64 },
}

/// Returns the current [`Greeting`]. Every node serves it.
#[derive(Serialize, Deserialize)]
pub struct FetchGreeting;

impl Method for FetchGreeting {
    const NAME: &str = "fetch_greeting";
    const ENCODING: Encoding = Encoding::Named;
    type Response = Greeting;
}

/// The identity that a node presents on its connections.
#[derive(Clone)]
pub struct LocalNode {
    pub(crate) protocol_version: u32,
    cluster_id: watch::Sender<Option<u64>>,
    node_id: watch::Sender<Option<u64>>,
    /// Each open connection from a node that has joined a cluster holds a receiver.
    cluster_callers: watch::Sender<()>,
    /// When each recent cause of a refusal was logged.
    refusal_log_times: Arc<Mutex<BTreeMap<String, Instant>>>,
}

impl Default for LocalNode {
    fn default() -> Self {
        let (cluster_id, node_id, cluster_callers, refusal_log_times) = Default::default();
        let protocol_version = PROTOCOL_VERSION + fedvar_faults::get_version_offset();
        Self { protocol_version, cluster_id, node_id, cluster_callers, refusal_log_times }
    }
}

impl LocalNode {
    /// Closes the connections with nodes of other clusters, and refuses later ones.
    pub fn set_cluster_id(&self, cluster_id: u64) {
        self.cluster_id.send_if_modified(|current| current.replace(cluster_id) != Some(cluster_id));
    }

    pub fn set_node_id(&self, node_id: u64) {
        self.node_id.send_replace(Some(node_id));
    }

    /// Returns whether a node that had joined a cluster when it connected has an open connection to this one.
    pub fn has_caller_in_cluster(&self) -> bool {
        self.cluster_callers.receiver_count() > 0
    }

    /// `peer` counts for [`Self::has_caller_in_cluster`] until the result is dropped.
    pub(crate) fn register_caller(&self, peer: &Greeting) -> Option<watch::Receiver<()>> {
        peer.cluster_id.map(|_| self.cluster_callers.subscribe())
    }

    pub fn create_greeting(&self) -> Greeting {
        Greeting {
            protocol_version: self.protocol_version,
            min_protocol_version: self.protocol_version,
            program_version: match fedvar_faults::get_version_offset() {
                0 => env!("CARGO_PKG_VERSION").into(),
                offset => format!("{}+{offset}", env!("CARGO_PKG_VERSION")),
            },
            cluster_id: *self.cluster_id.borrow(),
            node_id: *self.node_id.borrow(),
            unix_time_ms: fedvar_faults::read_unix_time_ms(),
        }
    }

    pub(crate) async fn exchange_greetings(&self, socket: &mut impl Socket) -> io::Result<Greeting> {
        let exchange = async {
            let body = codec::encode_named(&self.create_greeting());
            socket.write_all(&[&MAGIC[..], &(body.len() as u16).to_be_bytes(), &body].concat()).await?;
            socket.flush().await?;
            let mut magic = [0; MAGIC.len()];
            socket.read_exact(&mut magic).await?;
            if magic != *MAGIC {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let mut body = vec![0; socket.read_u16().await?.into()];
            socket.read_exact(&mut body).await?;
            codec::decode_named(&body).map_err(io::Error::other)
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, exchange)
            .await?
            .map_err(|error| io::Error::other(format!("the peer sent no greeting ({error})")))
    }

    fn check_peer(&self, peer: &Greeting, expected_node_id: Option<u64>) -> Result<(), Incompatibility> {
        if peer.protocol_version != self.protocol_version {
            let Greeting { program_version, protocol_version, .. } = peer.clone();
            let local_version = self.protocol_version;
            return Err(Incompatibility::Version { program_version, protocol_version, local_version });
        }
        let find_mismatch = |actual: Option<u64>, expected| actual.zip(expected).filter(|ids| ids.0 != ids.1);
        if let Some((actual_id, expected_id)) = find_mismatch(peer.cluster_id, *self.cluster_id.borrow()) {
            return Err(Incompatibility::Cluster { actual_id, expected_id });
        }
        if let Some((actual_id, expected_id)) = find_mismatch(peer.node_id, expected_node_id) {
            return Err(Incompatibility::Node { actual_id, expected_id });
        }
        Ok(())
    }

    /// Returns at once if `peer` is incompatible, or else when this node joins a cluster other than `peer`'s.
    pub(crate) async fn wait_until_incompatible(
        &self,
        peer: &Greeting,
        expected_node_id: Option<u64>,
    ) -> Incompatibility {
        let mut cluster_ids = self.cluster_id.subscribe();
        loop {
            if let Err(incompatibility) = self.check_peer(peer, expected_node_id) {
                return incompatibility;
            }
            let _ = cluster_ids.changed().await;
        }
    }

    /// Logs each `cause` once in [`REFUSAL_LOG_INTERVAL`], because a refused node reconnects many times a second.
    pub(crate) fn log_refusal(&self, peer: &str, cause: String) {
        let mut times = self.refusal_log_times.lock();
        times.retain(|_, time| time.elapsed() < REFUSAL_LOG_INTERVAL);
        if times.len() < MAX_LOGGED_REFUSAL_COUNT && !times.contains_key(&cause) {
            tracing::warn!(peer, error = cause, "refused a node connection");
            times.insert(cause, Instant::now());
        }
    }
}
