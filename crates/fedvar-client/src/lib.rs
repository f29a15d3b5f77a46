//! Client of the HTTP API.
//!
//! A request that gets no answer, a busy response or "no quorum" is repeated at the next
//! coordinator. Submissions carry an idempotency key, so a repeat never starts a second query.

#![forbid(unsafe_code)]

mod admin;
mod client;
mod error;
mod export;
mod query;
mod sink;
mod watch;

pub use client::{Client, ClientConfig, DEFAULT_RETRY_TIMEOUT, Request, compute_busy_delay, parse_retry_after};
pub use error::ClientError;
pub use query::generate_idempotency_key;
pub use reqwest::Method;
pub use sink::BodySink;
