//! What each dataset shows of each entry of a query, for callers that compare two answers.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_protocol::Name;
use serde::{Deserialize, Serialize};

use crate::FailureClass;

/// It has nothing that the query's user could not see in a document.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredFinding", into = "StoredFinding")]
pub struct Finding {
    pub carrier_count: u32,
    /// The people who may be further carriers, and at least 1 if the dataset can hold the target without a hit.
    pub possible_count: u32,
    pub has_uncounted_hit: bool,
}

/// Version 0.4 stored only the first form.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredFinding {
    Count(u32),
    Whole(u32, u32, bool),
}

impl From<StoredFinding> for Finding {
    fn from(stored: StoredFinding) -> Self {
        match stored {
            StoredFinding::Count(carrier_count) => Self { carrier_count, ..Self::default() },
            StoredFinding::Whole(carrier_count, possible_count, has_uncounted_hit) => {
                Self { carrier_count, possible_count, has_uncounted_hit }
            }
        }
    }
}

impl From<Finding> for StoredFinding {
    fn from(finding: Finding) -> Self {
        match finding {
            Finding { carrier_count, possible_count: 0, has_uncounted_hit: false } => Self::Count(carrier_count),
            _ => Self::Whole(finding.carrier_count, finding.possible_count, finding.has_uncounted_hit),
        }
    }
}

/// By dataset, the index and the finding of each entry that has one, in order. A single target has index 0.
pub(crate) type DatasetFindings = BTreeMap<Name, Vec<(u32, Finding)>>;

#[derive(Debug, Default)]
pub struct Findings {
    pub catalog_version: u64,
    /// Those of the complete sites.
    pub datasets: DatasetFindings,
    /// The sites whose data the query needed.
    pub queried_sites: BTreeSet<Name>,
    pub failed_sites: BTreeMap<Name, FailureClass>,
}
