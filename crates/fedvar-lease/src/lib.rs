//! A worker's lease on its permits, and the heartbeats that renew it. `docs/internals/cap.md` has the mechanism.

#![forbid(unsafe_code)]

mod keeper;
pub mod protocol;
mod reachability;
pub mod timing;

pub use keeper::{LeaseKeeper, WorkerLocation};
pub use protocol::CatalogView;
