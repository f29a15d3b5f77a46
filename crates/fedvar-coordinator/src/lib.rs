//! The coordinator role, which serves the HTTP API.

#![forbid(unsafe_code)]

mod audit_events;
mod auth;
mod budget;
mod catalog;
mod catalog_metrics;
mod config;
mod erasure;
mod error;
mod http;
mod node;
mod registration;
mod routes;
mod shutdown_record;
mod state;
mod url_reservations;
mod validation;

pub use auth::OidcConfig;
pub use config::{ADMIN_TOKEN_VARIABLE, CoordinatorConfig};
pub use node::run_coordinator;
pub use registration::describe_call_set;
