//! Query planning, dispatch and merging.

mod config;
mod engine;
mod error;

pub use config::QueryConfig;
pub use engine::{QueryEngine, QuerySubmission, decode_request};
pub use error::{ErrorKind, QueryError};
