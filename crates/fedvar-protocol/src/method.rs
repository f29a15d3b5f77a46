//! The declaration of a call between nodes.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::Encoding;

/// A request type. A streaming method sends any number of responses.
pub trait Method: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique among the methods of a node.
    const NAME: &'static str;
    /// Applies to the request and to the responses.
    const ENCODING: Encoding = Encoding::Compact;
    type Response: Serialize + DeserializeOwned + Send + Sync + 'static;
}
