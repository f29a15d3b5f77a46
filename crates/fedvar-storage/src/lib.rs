//! Validated byte-range reads from sites, under permits.
//!
//! A permit is one HTTP/1.1 connection with at most one request. A spawned task owns the permit
//! until the site has stopped working on the request, whatever the caller does meanwhile.

mod attempt;
mod connection;
mod connector;
mod endpoint;
mod error;
mod lease;
mod path;
mod permits;
mod reader;
mod storage;
mod validation;

pub use connector::{Connector, SiteAddress, TcpConnector};
pub use error::ReadError;
pub use lease::MAX_DELIVERY_DELAY;
pub use path::validate_path;
pub use permits::{Allowance, PermitUsage};
pub use reader::{ReadContext, SiteReader};
pub use storage::{Storage, StorageConfig};
