//! Records what clients and sites observe while nodes fail under load, and checks the five promises.
//!
//! The recorder is every client and every site, so the history has one clock. It knows the cluster
//! only by its public API. Expected answers come from the generator's model.

#![forbid(unsafe_code)]

mod check;
mod disk_scan;
mod history;
mod record;
mod scenario;
mod updates;
mod watched_datasets;

pub use check::{Promise, Report, Violation, check_history};
pub use disk_scan::{DiskScan, scan_disks};
pub use history::{
    AnnotationRecord, AuditRecord, Entry, Event, HISTORY_FILE_NAME, History, LargeResult, Observation, Outcome,
    Registration, WatchRecord,
};
pub use record::{ExternalCluster, RecordOptions, prepare_federation, record_external_history, record_local_history};
pub use scenario::Scenario;
