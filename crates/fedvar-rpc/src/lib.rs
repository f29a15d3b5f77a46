//! Multiplexed calls between nodes.
//!
//! One connection carries any number of concurrent calls. Dropping a call cancels its handler.
//! A call has no timeout of its own and is never repeated, so callers decide both.

#![forbid(unsafe_code)]

mod certificates;
mod channel;
mod error;
mod frame;
mod handshake;
mod repoll;
mod router;
mod runtimes;
mod transport;

pub use certificates::{
    CertificateAuthority, CertificateError, DEFAULT_VALID_DAY_COUNT, Identity, create_cluster_certificates,
    load_https_acceptor,
};
pub use channel::{Channel, ResponseStream};
pub use error::RpcError;
pub use fedvar_protocol::method::Method;
pub use frame::MAX_MESSAGE_SIZE;
pub use handshake::{FetchGreeting, Greeting, Incompatibility, LocalNode, PROTOCOL_VERSION};
pub use repoll::repoll_when_woken;
pub use router::{ResponseSender, Router};
pub use runtimes::Runtimes;
pub use transport::{Connection, Lane, Socket, Transport};
