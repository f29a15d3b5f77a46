//! Division of each site's read cap among workers. `docs/cap.md` has the mechanism and its assumptions.
//!
//! Workers send heartbeats ([`LeaseKeeper`]). The leader ([`GrantService`]) plans the next
//! [`fedvar_core::grants::GrantTable`] from them, and commits it by compare-and-set.

mod controller;
mod daily_budget;
mod keeper;
mod ledger;
mod placement;
mod planner;
#[cfg(test)]
mod planner_tests;
mod protocol;
mod service;
mod timing;

pub use keeper::LeaseKeeper;
pub use ledger::GrantLedger;
pub use protocol::CatalogView;
pub use service::GrantService;
pub use timing::{LEASE_DURATION, SUSPENSION_TIMEOUT, compute_quarantine};
