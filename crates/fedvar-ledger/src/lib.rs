//! Replicated catalog, query ledger and result chunks.

mod audit;
mod backup;
mod barrier;
mod catalog_writer;
mod chunks;
mod command;
mod config;
pub mod disk;
mod error;
mod handle;
mod maintenance;
mod membership;
mod metrics;
mod migration;
mod node;
mod peer;
mod proposer;
mod query_id;
mod raft;
mod record;
mod recovery;
mod state;
mod stores;
mod supervisor;

pub use backup::{decode_backup, encode_backup};
pub use catalog_writer::StagedChanges;
pub use chunks::ChunkWriter;
pub use config::LedgerConfig;
pub use error::{LedgerError, LedgerResult};
pub use handle::{LeaderTerm, Ledger};
pub use membership::{MemberRole, MemberStatus};
pub use query_id::QueryId;
pub use record::*;
