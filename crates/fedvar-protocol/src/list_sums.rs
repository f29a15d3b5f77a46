//! The call that sums the counts of a list of variants over many datasets.

use fedvar_evaluate::{EvaluationOptions, KeyList, KeySums};
use fedvar_genome::contig::ContigKey;
use serde::{Deserialize, Serialize};

use crate::dataset::DatasetVersion;
use crate::method::Method;
use crate::task::{UserKey, WorkClass};

/// Sums the datasets whose counts of all `keys` are in memory. It never reads a site. Unary; served by workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SumCounts {
    pub class: WorkClass,
    pub user: UserKey,
    pub contig: ContigKey,
    /// Their positions have one [`crate::placement::find_range_index`].
    pub keys: KeyList,
    pub options: EvaluationOptions,
    /// They have one assembly, and are grouped by site.
    pub versions: Vec<DatasetVersion>,
}

impl Method for SumCounts {
    const NAME: &'static str = "sum_counts";
    /// `None` if the worker has summed no dataset.
    type Response = Option<CountSums>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountSums {
    /// Empty if every sum is zero.
    pub sums: KeySums,
    /// For each of [`SumCounts::versions`] that is in `sums`, the age of its confirmation by the site.
    pub data_ages_ms: Vec<Option<u64>>,
}
