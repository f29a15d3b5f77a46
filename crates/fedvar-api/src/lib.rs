//! Request and response bodies of the HTTP API.

#![forbid(unsafe_code)]

pub mod admin;
pub mod annotation;
mod describe;
pub mod error;
pub mod export;
pub mod filter;
pub mod json;
pub mod listing;
pub mod people;
pub mod query;
pub mod status;
pub mod watch;
