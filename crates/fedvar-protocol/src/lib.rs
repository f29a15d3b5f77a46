//! Catalog entries, tasks and the messages between nodes.

#![forbid(unsafe_code)]

pub mod catalog;
pub mod codec;
pub mod dataset;
pub mod dataset_layout;
mod dataset_upgrade;
pub mod evidence_version;
pub mod fair_queue;
pub mod file;
mod file_gaps;
pub mod grants;
pub mod hash;
pub mod inspection;
pub mod list_sums;
pub mod method;
pub mod monitoring;
pub mod network;
pub mod person_directory;
pub mod pinned_sexes;
pub mod placement;
pub mod probe;
pub mod protocol;
pub mod redaction;
pub mod request_order;
pub mod resident;
pub mod site_access;
pub mod task;
mod task_error;
mod task_list;
pub mod tuning;

pub use fedvar_genome::{Digest, Name};
