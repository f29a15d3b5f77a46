//! The work that a coordinator assigns to a worker, and its results.

use serde::{Deserialize, Serialize};

use crate::dataset::DatasetVersion;
pub use fedvar_evaluate::Selection;
use fedvar_evaluate::rows::RowBatch;
use fedvar_evaluate::sample_set::SampleSet;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_genome::variant::{Variant, VariantCounts};

/// The least distance that a task reads past its interval for indels that left-align into it.
pub const MIN_RIGHT_MARGIN: u64 = 1000;
/// The reference bounds the shift of an insertion of up to this length, and of a somewhat longer deletion.
/// An insertion of [`MIN_RIGHT_MARGIN`] bases can cross that margin in any sequence.
pub const MAX_BOUNDED_INSERTION_LENGTH: usize = 980;

/// The scheduling class of a query, in descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum WorkClass {
    Interactive,
    /// Panels and medium regions.
    Batch,
    /// Large regions, registration and background checks.
    Scan,
}

/// The key under which queues give one user a fair share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UserKey(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    /// A normalized variant. A symbolic ALT matches every `end`.
    pub variant: Variant,
    /// The result of [`fedvar_genome::normalize::compute_search_interval`].
    pub search_interval: Interval,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    Lookup(Vec<Lookup>),
    /// Can stop at the first variant that exists.
    Exists(Selection),
    Count(Selection),
    Rows(Selection),
}

impl Operation {
    /// Returns sorted, disjoint intervals that every variant overlaps which the answer depends on.
    pub fn list_intervals(&self) -> Vec<Interval> {
        match self {
            Self::Lookup(lookups) => merge_intervals(lookups.iter().map(|lookup| lookup.variant.span()).collect()),
            Self::Exists(selection) | Self::Count(selection) | Self::Rows(selection) => vec![selection.interval],
        }
    }

    /// Returns the same operation on `selection`. A lookup has no selection, and is returned as it is.
    pub fn with_selection(&self, selection: Selection) -> Self {
        match self {
            Self::Lookup(_) => self.clone(),
            Self::Exists(_) => Self::Exists(selection),
            Self::Count(_) => Self::Count(selection),
            Self::Rows(_) => Self::Rows(selection),
        }
    }
}

/// One operation on all files of one dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub dataset: DatasetVersion,
    pub contig: ContigKey,
    pub pass_only: bool,
    /// Records with a POS up to this many bases past the interval are read. It is 0 without a reference.
    pub right_margin: u64,
    pub operation: Operation,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupResult {
    /// `None` if the dataset does not list the variant.
    pub counts: Option<VariantCounts>,
    /// For a symbolic ALT, each listed `end` with its own counts, in ascending order. Otherwise empty.
    pub counts_by_end: Vec<(u64, VariantCounts)>,
    /// Hashes of the other existing variants that overlap the span. Empty if the variant exists.
    pub overlapping_variants: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionCounts {
    pub carriers: SampleSet,
    pub allele_count: u64,
    /// A selected variant has [`VariantCounts::has_uncounted_evidence`].
    pub has_uncounted_evidence: bool,
}

/// The answer to the [`Operation`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TaskAnswer {
    Lookup(Vec<LookupResult>),
    Exists { has_carrier: bool, has_uncounted_evidence: bool },
    Count(RegionCounts),
    Rows(RowBatch),
}

/// The result of a task whose ranges were all read and verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskOutput {
    pub answer: TaskAnswer,
    /// The largest left shift among the records read. If it exceeds the task's `right_margin`, an
    /// earlier task can have missed a variant, and the dataset must be read with a larger margin.
    pub max_left_shift: u64,
    /// False if the answer came from memory alone.
    pub has_read_site: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum TaskError {
    /// This worker is overloaded, draining or without permits. Another reader can succeed.
    #[error("{0}")]
    WorkerUnavailable(String),
    /// The site did not serve a valid response in the allowed attempts.
    #[error("{0}")]
    SiteUnavailable(String),
    /// A file changed or is invalid. A retry cannot succeed.
    #[error("{0}")]
    InvalidData(String),
    /// The dataset was replaced or deleted. The query must be planned again.
    #[error("dataset version {0} is no longer registered")]
    DatasetRetired(DatasetVersion),
}
