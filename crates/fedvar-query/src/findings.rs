//! What each dataset shows of each entry of a query, for callers that compare two answers.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_evaluate::Reasons;
use fedvar_protocol::Name;
use serde::{Deserialize, Serialize};

use crate::FailureClass;

/// It has nothing that the query's user could not see in a document.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredFinding", into = "StoredFinding")]
pub struct Finding {
    pub carrier_count: u32,
    /// The carriers with unknown values, and those of the listed related variants.
    pub possible_count: u32,
    pub has_uncounted_hit: bool,
    /// Why the dataset can hold further carriers. Most of these have no count.
    pub reasons: Reasons,
}

/// Version 0.4 stored only the first form.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredFinding {
    Count(u32),
    Whole(u32, u32, bool, Reasons),
}

impl From<StoredFinding> for Finding {
    fn from(stored: StoredFinding) -> Self {
        match stored {
            StoredFinding::Count(carrier_count) => Self { carrier_count, ..Self::default() },
            StoredFinding::Whole(carrier_count, possible_count, has_uncounted_hit, reasons) => {
                Self { carrier_count, possible_count, has_uncounted_hit, reasons }
            }
        }
    }
}

impl From<Finding> for StoredFinding {
    fn from(finding: Finding) -> Self {
        let Finding { carrier_count, possible_count, has_uncounted_hit, reasons } = finding;
        match finding == (Finding { carrier_count, ..Finding::default() }) {
            true => Self::Count(carrier_count),
            false => Self::Whole(carrier_count, possible_count, has_uncounted_hit, reasons),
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
