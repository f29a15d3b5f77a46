//! The coordinator role, which serves the HTTP API.

mod config;
mod node;

pub use config::{ADMIN_TOKEN_VARIABLE, CoordinatorConfig};
pub use node::run_coordinator;
