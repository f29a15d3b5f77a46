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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryTuning {}
