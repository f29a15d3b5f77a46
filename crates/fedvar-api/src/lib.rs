//! Request and response bodies of the HTTP API.

pub mod filter;
pub mod query;
