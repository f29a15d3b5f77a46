//! Validated byte-range reads from sites, under permits.
//!
//! A permit is one HTTP/1.1 connection with at most one request. A spawned task owns the permit
//! until the site has stopped working on the request, whatever the caller does meanwhile.
//!
//! A [`SiteReader`] retries (`reader`) rounds (`round`) of hedged attempts (`attempt`). Each attempt
//! holds a permit (`permits`), which the site's `schedule` assigns.

#![deny(unsafe_code)]

mod allowance;
mod attempt;
mod check;
mod connection;
mod connector;
mod credentials;
mod early_close;
mod endpoint;
mod error;
mod hedging;
mod lease;
mod listing;
mod metrics;
mod migrating_socket;
mod path;
mod permits;
mod probe;
mod reader;
mod response_reader;
mod round;
mod schedule;
mod service_error;
mod spare_connections;
mod storage;
mod timer_grid;
mod validation;

pub use allowance::{Allowance, DailyAllowance, PermitUsage, SiteContact};
pub use connector::{Connector, SiteAddress, TcpConnector};
pub use error::ReadError;
pub use lease::MAX_DELIVERY_DELAY;
pub use path::validate_path;
pub use reader::{ReadContext, SiteReader};
pub use storage::Storage;
pub use timer_grid::TimerGrid;
