//! Switches between measured designs, set with `--tuning NAME=VALUE`.
//!
//! The defaults are the best measured configuration. Each field states what the alternative
//! gains, why it is not the default, when to select it, and its journal entry.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub storage: StorageTuning,
    pub worker: WorkerTuning,
    pub query: QueryTuning,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageTuning {}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerTuning {}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryTuning {
    /// The least source size of a run, the consecutive shards that one reader serves.
    pub run_size_kib: u64,
    /// The row batches that one query holds or has requested. A larger list is merged as it arrives.
    pub row_buffer_kib: u64,
    pub placement: Placement,
    /// A run with this many interactive queries per second at one coordinator is spread over all
    /// readers of its site. 0 never spreads, which keeps one cached copy (journal/placement.md).
    pub hot_run_rate: u32,
    /// Moves tasks away from a worker that does not answer pings. Without it, they move when its
    /// lease ends. Turn it off only to measure it (journal/worker-failover.md).
    pub avoid_silent_workers: bool,
    /// Sends a late interactive task to a second reader too, under a budget. Turn it off only to
    /// measure it (journal/worker-failover.md).
    pub hedge_tasks: bool,
    /// Refuses the users with the most running queries first. Turn it off only to measure it
    /// (journal/admission.md).
    pub fair_admission: bool,
    /// Admits fewer interactive queries while they queue at the workers. Without it, the limit is
    /// fixed by memory. Turn it off only to measure it (journal/admission.md).
    pub adaptive_admission: bool,
}

/// Which of a site's readers gets a task (journal/placement.md).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// Each run of shards has its own reader, so a query can use all of the site's permits.
    Window,
    /// One reader gets all of a site's tasks, and the others stand by. Each index is then cached
    /// once. It is off because only that reader's permits and threads are used; select it if
    /// indexes fill the caches and there are many more sites than workers.
    Site,
}

impl Default for QueryTuning {
    fn default() -> Self {
        Self {
            run_size_kib: 4096,
            row_buffer_kib: 32 << 10,
            placement: Placement::Window,
            hot_run_rate: 200,
            avoid_silent_workers: true,
            hedge_tasks: true,
            fair_admission: true,
            adaptive_admission: true,
        }
    }
}
