//! Finished queries, their rows and the audit log, in append-only segments outside Raft.
//!
//! A coordinator syncs a batch of frames on a majority of the voters, and then commits the segment's
//! new length and the batch's keys to the ledger's [manifest](fedvar_ledger::manifest). Uncommitted bytes are never served.
//! A short query is acknowledged earlier, from a write-ahead log.

#![forbid(unsafe_code)]

mod audit;
mod background;
pub mod backup_file;
pub mod directory;
mod index;
mod metrics;
mod queries;
mod segment;
mod store;
mod wal;

pub use audit::{AuditFilter, AuditPage, AuditPosition, AuditRecord, AuditSubject, EventDraft};
pub use background::StoreStatus;
pub use queries::{
    ChunkSet, ChunkWriter, IdempotencyKey, MAX_QUERY_SIZE, Outcome, QueryRecord, QueryState, SpillFile, SpilledBytes,
    Submission,
};
pub use store::ResultStore;
pub use wal::CatalogCheck;
