//! The failures of a call.

use fedvar_protocol::codec::DecodeError;

use crate::{Incompatibility, MAX_MESSAGE_SIZE};

#[derive(Clone, Debug, thiserror::Error)]
pub enum RpcError {
    /// The request was not sent.
    #[error("cannot connect to node {address}: {cause}")]
    Connect { address: String, cause: String },
    /// The request was not sent.
    #[error("refused node {address}: {cause}")]
    Incompatible { address: String, cause: Incompatibility },
    /// The peer may have executed the request.
    #[error("the connection to the node closed: {0}")]
    Disconnected(String),
    /// The peer does not know the method, cannot decode the request, or panicked.
    #[error("the node failed the call: {0}")]
    Remote(String),
    #[error("message size {0} exceeds the limit of {MAX_MESSAGE_SIZE} bytes")]
    TooLarge(usize),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}
