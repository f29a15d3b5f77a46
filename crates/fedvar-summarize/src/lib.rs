//! Writes the summary of a dataset or of one file, on all cores and in bounded memory.
//!
//! It is an external merge. `scan` decodes each source file once into a sorted `run`, and `merge` combines the runs,
//! and what stays of the previous version, one interval at a time.

#![forbid(unsafe_code)]

mod assembly;
mod checksum;
mod content;
mod content_digest;
mod dataset;
mod file;
mod merge;
mod parallel;
mod run;
mod scan;
mod slice;
mod source_file;
mod state;
mod storage;
mod version;

pub use self::dataset::{
    Carrier, DatasetOptions, DatasetOutcome, PartNumber, PartOutcome, SourceChanges, check_sources, list_carriers,
    merge_parts, summarize_dataset, summarize_part,
};
pub use self::file::{SummarizeOptions, summarize_file};
pub use self::source_file::{SourceContig, SourceFile};
pub use self::storage::{DEFAULT_MAX_REQUEST_COUNT, require_local_path};
pub use self::version::{RegisteredVersion, prune_versions};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Counts bytes of source files.
    Reading,
    /// Counts contigs.
    Merging,
}

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub stage: Stage,
    pub completed: u64,
    pub total: u64,
}
