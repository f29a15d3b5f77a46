//! The failures of a task. A `cause` is the message of an error whose type stays on the worker.
//!
//! Messages quote paths with `{:?}`, because coordinators hide quoted values from users of other sites.

use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::dataset::DatasetVersion;
use crate::task::MAX_ENTRY_GROUP_COUNT;
use fedvar_genome::contig::ContigKey;

/// The variant decides how a coordinator retries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Error)]
pub enum TaskError {
    /// Another reader can succeed.
    #[error(transparent)]
    WorkerUnavailable(#[from] WorkerFailure),
    /// A later attempt can succeed.
    #[error(transparent)]
    SiteUnavailable(#[from] SiteFailure),
    /// A retry cannot succeed.
    #[error(transparent)]
    InvalidData(#[from] DataFailure),
    /// The dataset was replaced or deleted. The query must be planned again.
    #[error("dataset version {0} is no longer registered")]
    DatasetRetired(DatasetVersion),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Error)]
pub enum WorkerFailure {
    #[error("the worker has too many pending tasks")]
    Overloaded,
    #[error("this worker holds no permits for the site")]
    NoPermits,
    #[error("this worker's permits for the site are withheld for max_read_duration_s after failed reads")]
    PermitsWithheld,
    #[error("this worker's read queue for the site is full")]
    QueueFull,
    #[error("the worker cannot open the reference of assembly {assembly}")]
    ReferenceUnavailable { assembly: String },
    #[error("a worker cannot read the ontology of a queryable column")]
    OntologyUnavailable,
    #[error("cannot fetch dataset version {version}: {cause}")]
    DatasetUnavailable { version: DatasetVersion, cause: String },
    #[error("no worker holds a permit")]
    NoReader,
    /// It names no address, because researchers see it.
    #[error("a worker is unreachable")]
    Unreachable,
    #[error("worker {address} lost its lease")]
    LeaseLost { address: String },
    #[error("worker {address} is partitioned from the site or the coordinator")]
    Partitioned { address: String },
    #[error("{cause}")]
    CallFailed { cause: String },
    #[error("a worker ended a call without a result")]
    MissingResult,
    #[error("the worker returned unknown file_index {file_index}")]
    UnknownFile { file_index: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Error)]
pub enum SiteFailure {
    #[error("the site is paused")]
    Paused,
    #[error("the site's data was not read within {timeout_ms} ms")]
    Timeout { timeout_ms: u64 },
    /// No attempt got a valid response.
    #[error("{cause}")]
    ReadFailed { cause: String },
    /// The site or a file has returned no data for `silence`. A later attempt can succeed.
    #[error("the site has returned no data for {} s: {cause}", .silence.as_secs())]
    CircuitOpen { silence: std::time::Duration, cause: String },
    /// The read would have waited too long for a permit. A later attempt can succeed.
    #[error("the site is slow: it takes {} ms for a read, and its permits are in use", .latency.as_millis())]
    Slow { latency: std::time::Duration },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Error)]
pub enum DataFailure {
    #[error("file {path:?} changed after its registration ({difference}); register its dataset again")]
    FileChanged { path: String, difference: String },
    #[error("file {path:?} does not exist at the site; restore it, or register its dataset without it")]
    FileNotFound { path: String },
    #[error("file {path:?} has {size} bytes, above the limit of {max_size}")]
    FileTooLarge { path: String, size: u64, max_size: u64 },
    #[error("cannot use file {path:?}: {cause}")]
    InvalidFile { path: String, cause: String },
    /// The site cannot serve such a request.
    #[error("{cause}")]
    InvalidRead { cause: String },
    #[error("summary_path must be the --output of `fedvar summarize --manifest`: {0}")]
    InvalidSummaryPath(Box<DataFailure>),
    #[error("cannot use a summary of dataset {dataset}: {cause}")]
    InvalidSummary { dataset: String, cause: String },
    #[error("dataset {dataset} is withheld until its steward's next registration is accepted")]
    DatasetWithheld { dataset: String },
    #[error("dataset {dataset} lacks contig {contig}")]
    MissingContig { dataset: String, contig: ContigKey },
    #[error("column {name:?} is not queryable")]
    UnknownColumn { name: String },
    #[error("the task failed with an internal error; see the worker's log")]
    Panicked,
    /// It fails the query, and not only the site.
    #[error(transparent)]
    TooLarge(SizeFailure),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Error)]
pub enum SizeFailure {
    #[error(
        "group_by gives at least {group_count} groups, and entries times groups can be at most {MAX_ENTRY_GROUP_COUNT}; \
         use fewer columns, or send fewer variants at a time"
    )]
    EntriesTimesGroups { group_count: u64 },
    #[error(
        "group_by gives over {max_group_count} groups in dataset {dataset}, its limit for this query; use fewer columns"
    )]
    GroupsTimesPeople { dataset: String, max_group_count: u64 },
}
