//! The first exchange on a connection: each side sends its [`Greeting`], and checks the other's.

use std::io;
use std::time::{Duration, UNIX_EPOCH};

use fedvar_protocol::codec::{self, Encoding};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;

use crate::{Method, Socket};

/// Increases with each change of a message that a node of the previous version cannot read.
const PROTOCOL_VERSION: u32 = 2;
/// The oldest version with which this program still works.
const MIN_PROTOCOL_VERSION: u32 = 2;
const MAGIC: &[u8; 6] = b"fedvar";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// What a node states about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    pub protocol_version: u32,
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
         protocol version {PROTOCOL_VERSION}; upgrade the older node"
    )]
    Version { program_version: String, protocol_version: u32 },
    #[error("it belongs to another cluster ({actual_id:016x}, not {expected_id:016x})")]
    Cluster { actual_id: u64, expected_id: u64 },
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
#[derive(Clone, Default)]
pub struct LocalNode {
    cluster_id: watch::Sender<Option<u64>>,
    node_id: watch::Sender<Option<u64>>,
}

impl LocalNode {
    /// Closes the accepted connections of other clusters, and refuses later ones in both directions.
    pub fn set_cluster_id(&self, cluster_id: u64) {
        self.cluster_id.send_if_modified(|current| current.replace(cluster_id) != Some(cluster_id));
    }

    pub fn set_node_id(&self, node_id: u64) {
        self.node_id.send_replace(Some(node_id));
    }

    pub fn create_greeting(&self) -> Greeting {
        Greeting {
            protocol_version: PROTOCOL_VERSION,
            min_protocol_version: MIN_PROTOCOL_VERSION,
            program_version: env!("CARGO_PKG_VERSION").into(),
            cluster_id: *self.cluster_id.borrow(),
            node_id: *self.node_id.borrow(),
            unix_time_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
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
        tokio::time::timeout(HANDSHAKE_TIMEOUT, exchange).await?.map_err(|error| {
            io::Error::other(format!("the peer sent no greeting of protocol version {PROTOCOL_VERSION}: {error}"))
        })
    }

    pub(crate) fn check_peer(&self, peer: &Greeting) -> Result<(), Incompatibility> {
        if peer.protocol_version < MIN_PROTOCOL_VERSION || peer.min_protocol_version > PROTOCOL_VERSION {
            let Greeting { program_version, protocol_version, .. } = peer.clone();
            return Err(Incompatibility::Version { program_version, protocol_version });
        }
        match peer.cluster_id.zip(*self.cluster_id.borrow()) {
            Some((actual_id, expected_id)) if actual_id != expected_id => {
                Err(Incompatibility::Cluster { actual_id, expected_id })
            }
            _ => Ok(()),
        }
    }

    /// Returns at once if `peer` is incompatible, or else when this node joins a cluster other than `peer`'s.
    pub(crate) async fn wait_until_incompatible(&self, peer: &Greeting) -> Incompatibility {
        let mut cluster_ids = self.cluster_id.subscribe();
        loop {
            if let Err(incompatibility) = self.check_peer(peer) {
                return incompatibility;
            }
            let _ = cluster_ids.changed().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newer_node_is_accepted_only_if_it_supports_this_version() {
        let node = LocalNode::default();
        let newer = Greeting { protocol_version: 9, program_version: "9.0.0".into(), ..node.create_greeting() };
        assert_eq!(node.check_peer(&newer), Ok(()));
        let error = node.check_peer(&Greeting { min_protocol_version: 9, ..newer }).unwrap_err();
        assert!(error.to_string().contains("fedvar 9.0.0 with protocol version 9"), "{error}");
        assert!(node.check_peer(&Greeting { protocol_version: 1, ..node.create_greeting() }).is_err());
    }
}
