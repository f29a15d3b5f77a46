//! The calls between coordinators and workers that a query needs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Name;
use crate::catalog::Assembly;
use crate::dataset::{Dataset, DatasetFiles, DatasetVersion};
use crate::file::PinnedObject;
use crate::method::Method;
use crate::monitoring::SiteCondition;
use crate::task::{Task, TaskError, TaskOutput, UserKey, WorkClass};

/// Runs tasks of one query, possibly of several sites, concurrently. Streaming; served by workers.
///
/// The worker sends one result for each task, in any order, and puts several results into one
/// response. The coordinator cancels the tasks by dropping the stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunTasks {
    /// IDs ascend with the time of submission, and the oldest query gets further turns.
    pub query_id: u128,
    pub class: WorkClass,
    pub user: UserKey,
    /// The time after which the coordinator no longer uses a result.
    pub timeout_ms: u64,
    #[serde(with = "crate::task_list")]
    pub tasks: Vec<Task>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskResult {
    /// An index into [`RunTasks::tasks`].
    pub task_index: u32,
    pub outcome: Result<TaskOutput, TaskError>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskReply {
    pub results: Vec<TaskResult>,
}

impl Method for RunTasks {
    const NAME: &'static str = "run_tasks";
    type Response = TaskReply;
}

/// Checks that a worker responds. Unary; served by workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PingWorker;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerCapacity {
    pub decode_thread_count: u32,
    /// The scan tasks that have no result yet.
    pub scan_task_count: u32,
    /// Scan data is waiting for a decoding thread, so decoding is the limit and the sites are not.
    pub has_scan_backlog: bool,
    /// The time for which interactive work waits for a network thread.
    pub queue_delay: Duration,
    pub sites: BTreeMap<Name, SiteCondition>,
    /// The sites that are new to this worker, and whose resident data it is still loading.
    pub warming_sites: Vec<Name>,
}

impl Method for PingWorker {
    const NAME: &'static str = "ping_worker";
    type Response = WorkerCapacity;
}

/// Fetches one page of a registered dataset's definition. Unary; served by every coordinator.
///
/// The definition is immutable, so its pages can come from different coordinators.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchDataset {
    pub version: DatasetVersion,
    /// 0 for the first page, and then [`DatasetPage::next_offset`].
    pub offset: u64,
}

/// The concatenation of all pages is the dataset's [`DatasetFiles`], without its registration record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatasetPage {
    pub dataset: Arc<Dataset>,
    pub assembly: Arc<Assembly>,
    pub files: DatasetFiles,
    /// `None` on the last page.
    pub next_offset: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FetchDatasetError {
    /// Final: a catalog at or after the dataset's version does not hold it.
    #[error("the dataset version is no longer registered")]
    Retired,
    /// This coordinator is behind and cannot catch up now. Another one can succeed.
    #[error("{0}")]
    Unavailable(String),
}

impl Method for FetchDataset {
    const NAME: &'static str = "fetch_dataset";
    type Response = Result<DatasetPage, FetchDatasetError>;
}

/// Commits that the site no longer has `file`, a data file of `dataset`. Unary; served by every coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportChangedFile {
    pub dataset: Name,
    pub file: PinnedObject,
}

impl Method for ReportChangedFile {
    const NAME: &'static str = "report_changed_file";
    /// After an error, the worker repeats the report.
    type Response = Result<(), String>;
}
