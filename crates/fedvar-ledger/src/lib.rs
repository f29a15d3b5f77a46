//! Replicated catalog, query ledger and result chunks.

mod config;
mod error;
mod handle;
mod query_id;
mod record;

pub use config::LedgerConfig;
pub use error::{LedgerError, LedgerResult};
pub use handle::{ChunkWriter, LeaderTerm, Ledger};
pub use query_id::QueryId;
pub use record::*;
