//! The version of the rules by which a scan or a summary decoded its files.

use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};

/// Increases with each release that decodes the same file differently. Data of an earlier version is never repaired.
/// Its hits count, but it does not support "absent" for the [`Self::get_outdated_types`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EvidenceVersion(pub u32);

/// Each version, with the types for which it invalidates the data of all earlier ones.
const INVALIDATED_TYPES: [(EvidenceVersion, TypeSet); 2] =
    [(EvidenceVersion(1), TypeSet::ALL), (EvidenceVersion(2), TypeSet::ALL)];

impl EvidenceVersion {
    /// Summaries 1 to 3, and the files that fedvar 0.1 and 0.2 registered.
    pub const BEFORE_0_3: Self = Self(0);
    /// Summary 4, and the files that fedvar 0.3 registered.
    pub const RELEASE_0_3: Self = Self(1);
    pub const CURRENT: Self = INVALIDATED_TYPES[INVALIDATED_TYPES.len() - 1].0;

    pub fn is_outdated(self) -> bool {
        self < Self::CURRENT
    }

    /// Returns the types of the variants that data of this version can hide.
    pub fn get_outdated_types(self) -> TypeSet {
        let later_versions = INVALIDATED_TYPES.into_iter().filter(|&(version, _)| version > self);
        later_versions.fold(TypeSet::NONE, |total, (_, types)| total.union(types))
    }
}
