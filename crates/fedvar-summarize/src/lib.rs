//! Writes the summary of a dataset or of one file, on all cores and in bounded memory.
//!
//! It is an external merge. `scan` decodes each source file once into a sorted `run`, and `merge` combines the runs,
//! and what stays of the previous version, one interval at a time.

#![forbid(unsafe_code)]

mod assembly;
mod content;
mod dataset;
mod file;
mod local_file;
mod merge;
mod parallel;
mod run;
mod scan;
mod state;
mod version;

pub use self::dataset::{DatasetOptions, DatasetOutcome, SourceChanges, check_sources, summarize_dataset};
pub use self::file::{SummarizeOptions, summarize_file};
pub use self::local_file::{LocalContig, LocalFile, require_local_path};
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
