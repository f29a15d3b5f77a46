//! The HTTP server, and the limits that it applies to every request.

mod bodies;
mod connections;
mod early_refusal;
mod end_marker;
mod extract;
mod metrics;
mod server;
mod socket;

pub use bodies::{BodyBudgets, attach_reservation, hash_authorization, reserve_response_memory};
pub use end_marker::append_end_marker;
pub use extract::{JsonBody, Parameters, PathId, RawBody, parse_json};
pub use server::{HttpServer, bind_listener};
