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
}

impl Default for QueryTuning {
    fn default() -> Self {
        Self { run_size_kib: 4096, row_buffer_kib: 32 << 10 }
    }
}
