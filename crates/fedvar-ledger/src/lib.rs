//! The replicated catalog, grants and manifest of stored queries.

#![forbid(unsafe_code)]

mod agreement;
mod backup;
mod barrier;
mod catalog_writer;
mod command;
mod command_version;
mod config;
mod contact;
mod disaster;
pub mod disk;
mod disk_monitor;
mod divergence;
mod error;
mod handle;
mod history_purge;
mod leader_placement;
mod log_position;
mod maintenance;
pub mod manifest;
mod membership;
mod metrics;
pub mod migration;
mod node;
mod peer;
mod proposer;
mod query_id;
mod raft;
mod records;
mod recovery;
mod repair;
mod restart_record;
mod restore;
mod space;
mod state;
mod stores;
mod supervisor;
mod withdrawal;

pub use agreement::{Settings, WallClock};
pub use backup::Backup;
pub use catalog_writer::StagedChanges;
pub use config::LedgerConfig;
pub use disaster::MAX_COMMIT_DELAY_MS;
pub use error::{LedgerError, LedgerResult};
pub use handle::{ExecutorId, LeaderTerm, Ledger};
pub use log_position::{AppliedPosition, Confirmation};
pub use membership::{MemberRole, MemberStatus};
pub use query_id::QueryId;
pub use records::{Record, RecordSnapshot, RecordTransaction, RecordVersion};
pub use restore::{CatalogOutline, RestoreRequest, RestoreStep};
