//! An HTTP/1.1 byte-range server that stands for a member's storage.
//!
//! It computes nothing for a query. It counts concurrent reads against a cap, and injects
//! latency, a bandwidth limit and faults, all of which can be changed while it runs.

#![forbid(unsafe_code)]

mod behavior;
mod config;
mod connection;
mod control;
mod counters;
mod fault;
mod link;
mod request;
mod response;
mod server;
mod source;

pub use behavior::Behavior;
pub use config::SiteConfig;
pub use counters::Counters;
pub use fault::{Fault, FaultKind};
pub use server::{Site, run_site};
pub use source::{DirectorySource, Object, ObjectSource};
