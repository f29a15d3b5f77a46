//! The call that precedes a query's tasks. It answers from memory what it can, and finds the datasets that need a task.

use fedvar_evaluate::{DatasetSums, EvaluationOptions, Lookup, LookupResult};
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
    /// Without this and `region`, every dataset that is not silent needs a task.
    pub variant: Option<VariantProbe>,
    pub region: Option<RegionProbe>,
    /// Asks only for [`SiteProbe::data_age_ms`]. Every dataset that its site has recently confirmed counts as silent.
    pub is_confirmation: bool,
}

/// The count or the existence test of one region without a filter, for an answer that names no dataset.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegionProbe {
    pub interval: Interval,
    pub options: EvaluationOptions,
    /// False for a scan, whose pages are evaluated below the priority of a probe.
    pub evaluates_pages: bool,
    /// A dataset with a lower `max_detail` needs a task.
    pub required_detail: AnswerDetail,
}

/// The lookup of a small variant, for everybody.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VariantProbe {
    pub lookup: Lookup,
    pub options: EvaluationOptions,
    /// A dataset with a lower `max_detail` gets an existence test, and adds no counts.
    pub required_detail: AnswerDetail,
    /// The answer names no dataset, so [`SiteProbe::sums`] can stand for most.
    pub allows_sums: bool,
}

/// What the datasets of one site have to say. One that is in neither `sums` nor `datasets` is silent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteProbe {
    /// The age of the oldest confirmation by the site on which this rests.
    pub data_age_ms: u64,
    pub sums: Option<Box<DatasetSums>>,
    /// By ascending index among the site's versions, the result of each other dataset, or `None` if it needs a task.
    pub datasets: Vec<(u32, Option<LookupResult>)>,
}

impl SiteProbe {
    /// Adds the `result` of the dataset at `index`, which adds counts to the answer, or `None` if it needs a task.
    #[inline]
    pub fn add_result(&mut self, variant: &VariantProbe, index: u32, result: Option<LookupResult>) {
        match result {
            Some(result) if variant.allows_sums && result.is_summable() => {
                self.sums.get_or_insert_default().add_result(&result, variant.options.is_existence_test)
            }
            result => self.datasets.push((index, result)),
        }
    }

    /// Returns whether the indexes are distinct, and those of `dataset_count` datasets.
    pub fn is_valid(&self, dataset_count: usize) -> bool {
        self.datasets.is_sorted_by(|left, right| left.0 < right.0)
            && self.datasets.last().is_none_or(|&(index, _)| (index as usize) < dataset_count)
    }
}
