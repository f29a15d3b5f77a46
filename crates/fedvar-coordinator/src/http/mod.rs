//! The HTTP server, and the limits that it applies to every request.

mod budget;
mod extract;
mod metrics;
mod server;
mod socket;

pub use budget::{MemoryBudgets, reserve_response_memory};
pub use extract::{JsonBody, Parameters, PathId, RawBody, parse_json};
pub use server::{HttpServer, bind_listener};
