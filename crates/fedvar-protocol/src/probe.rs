//! The call that precedes a query's tasks. It answers from memory what it can, and finds the datasets that need a task.

use fedvar_evaluate::{EvaluationOptions, Lookup, LookupResult, MissTotals};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use serde::{Deserialize, Serialize};

use crate::dataset::{AnswerDetail, DatasetVersion};
use crate::method::Method;

/// Evaluates one target in the summaries of many datasets. It never reads a site. Unary; served by workers.
///
/// The response has one entry for each site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeDatasets {
    pub target: ProbeTarget,
    /// Grouped by site.
    pub versions: Vec<DatasetVersion>,
    /// For each site, the number of its entries in `versions`.
    pub dataset_counts: Vec<u32>,
}

impl Method for ProbeDatasets {
    const NAME: &'static str = "probe_datasets";
    type Response = Vec<SiteProbe>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeTarget {
    pub contig: ContigKey,
    /// A dataset is *silent* if it has no row, track or coverage in this interval. It then adds nothing to the answer.
    pub interval: Interval,
    /// The answer has the rows of other datasets, whose structural variants can extend beyond `interval`. A dataset
    /// that covers such variants is in their denominators, and so is never silent.
    pub lists_rows: bool,
    /// `None` for a region, for which every dataset that is not silent needs a task.
    pub variant: Option<VariantProbe>,
}

/// The lookup of a small variant, for everybody.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VariantProbe {
    pub lookup: Lookup,
    pub options: EvaluationOptions,
    /// A dataset with a lower `max_detail` gets an existence test, and adds no counts.
    pub required_detail: AnswerDetail,
    /// The answer names no dataset without a hit, so [`SiteProbe::misses`] can stand for those.
    pub sums_misses: bool,
}

/// What the datasets of one site have to say. One that is in neither `misses` nor `datasets` is silent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteProbe {
    /// The age of the oldest confirmation by the site on which this rests.
    pub data_age_ms: u64,
    pub misses: Option<MissTotals>,
    /// By ascending index among the site's versions, the result of each other dataset, or `None` if it needs a task.
    pub datasets: Vec<(u32, Option<LookupResult>)>,
}

impl SiteProbe {
    /// Returns whether the indexes are distinct, and those of `dataset_count` datasets.
    pub fn is_valid(&self, dataset_count: usize) -> bool {
        self.datasets.is_sorted_by(|left, right| left.0 < right.0)
            && self.datasets.last().is_none_or(|&(index, _)| (index as usize) < dataset_count)
    }
}
