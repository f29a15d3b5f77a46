//! A verdict with its reasons. Stored results hold these types, so add variants only at the end.

use std::fmt;

use enumset::{EnumSet, EnumSetType};
use serde::{Deserialize, Serialize};

/// Why the lack of a hit does not show absence.
#[derive(Debug, PartialOrd, Ord, EnumSetType, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema), schema(as = VerdictReason))]
#[enumset(serialize_repr = "u16")]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The answer is partial.
    IncompleteSites,
    /// Nobody is called or assumed to be reference.
    NoGenotypes,
    /// A variant exists that may be the same allele.
    RelatedVariants,
    /// A dataset that was not read whole, or was read by outdated rules, may hold the target.
    UnverifiedDatasets,
    /// The query leaves out the variant or its calls, so its carriers were not counted.
    Filtered,
    /// Only for a whole list: an entry of `variants` has an error.
    InvalidVariants,
    /// Only unknown values keep a carrier out of the query's `people`.
    UnknownValues,
    /// A carrier's call may be withheld, because too few people of their group are genotyped.
    WithheldCalls,
}

impl Reason {
    pub fn name(self) -> &'static str {
        match self {
            Self::IncompleteSites => "incomplete_sites",
            Self::NoGenotypes => "no_genotypes",
            Self::RelatedVariants => "related_variants",
            Self::InvalidVariants => "invalid_variants",
            Self::Filtered => "filtered",
            Self::UnverifiedDatasets => "unverified_datasets",
            Self::UnknownValues => "unknown_values",
            Self::WithheldCalls => "withheld_calls",
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let meaning = match self {
            Self::IncompleteSites => "some sites were not read",
            Self::NoGenotypes => "nobody is genotyped for this target",
            Self::RelatedVariants => "a record may show the target, but cannot be counted",
            Self::InvalidVariants => "some entries of the list have an error",
            Self::Filtered => "the filter leaves the variant out, so its carriers were not counted",
            Self::UnverifiedDatasets => {
                "a dataset that was not read whole, or was read by outdated rules, may hold the target"
            }
            Self::UnknownValues => "only unknown values keep a carrier out of the selected people",
            Self::WithheldCalls => "calls are withheld, because too few people of a group are genotyped",
        };
        write!(formatter, "{} ({meaning})", self.name())
    }
}

pub type Reasons = EnumSet<Reason>;

/// A result of [`crate::Evidence::decide_verdict`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Present,
    Absent,
    /// It has at least one reason.
    Inconclusive(Reasons),
}

/// The decision without any evidence.
impl Default for Decision {
    fn default() -> Self {
        Self::Inconclusive(Reason::NoGenotypes.into())
    }
}

impl Decision {
    #[inline]
    pub fn get_reasons(self) -> Reasons {
        match self {
            Self::Present | Self::Absent => Reasons::empty(),
            Self::Inconclusive(reasons) => reasons,
        }
    }

    /// Returns the value of a result's field `exists`.
    pub fn to_exists(self) -> Option<bool> {
        match self {
            Self::Present => Some(true),
            Self::Absent => Some(false),
            Self::Inconclusive(_) => None,
        }
    }
}
