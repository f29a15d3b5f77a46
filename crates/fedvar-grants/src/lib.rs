//! Division of each site's read cap among workers. `docs/internals/cap.md` has the mechanism and its assumptions.
//!
//! Workers send heartbeats ([`fedvar_lease::LeaseKeeper`]). The leader ([`GrantService`]) plans the next
//! [`fedvar_protocol::grants::GrantTable`] from them, and commits it by compare-and-set.

#![forbid(unsafe_code)]

mod candidates;
mod controller;
#[cfg(test)]
mod controller_tests;
mod daily_budget;
mod demand;
mod ledger;
mod placement;
mod planner;
#[cfg(test)]
mod planner_tests;
mod restarts;
mod service;

pub use ledger::GrantLedger;
pub use service::GrantService;
