//! The version of the rules by which a scan or a summary decoded its files, and the data that later rules outdate.

use fedvar_coverage::{Assay, CallSet};
use fedvar_genome::call_statistics::MIN_COHORT_SAMPLE_COUNT;
use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};

use crate::dataset::Dataset;

/// Increases with each release that decodes the same file differently. Data of an earlier version is never repaired.
/// Its hits count, but it does not support "absent" for the [`Dataset::get_outdated_types`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EvidenceVersion(pub u32);

/// The names that [`fedvar_coverage::Signature`] gives to PLINK, and to the callers that write GQX in place of GQ.
const CALLERS_CHANGED_IN_VERSION_3: [&str; 5] = ["plink", "strelka", "starling", "isaac", "pisces"];

impl EvidenceVersion {
    /// Summaries 1 to 3, and the files that fedvar 0.1 and 0.2 registered.
    pub const BEFORE_0_3: Self = Self(0);
    /// Summary 4, and the files that fedvar 0.3 registered.
    pub const RELEASE_0_3: Self = Self(1);
    /// The summaries and the files of fedvar 0.4.
    pub const RELEASE_0_4: Self = Self(2);
    pub const CURRENT: Self = Self(3);

    /// Returns the types of the variants that the files of `call_set` can hide if they have this version, as far as
    /// its profile shows. That excludes a lack of singletons: see [`Dataset::lacks_singleton_count`].
    pub fn get_outdated_types(self, call_set: &CallSet) -> TypeSet {
        if self != Self::RELEASE_0_4 {
            return if self < Self::CURRENT { TypeSet::ALL } else { TypeSet::NONE };
        }
        let caller = CALLERS_CHANGED_IN_VERSION_3.into_iter().find(|caller| call_set.name.starts_with(caller));
        let is_decided_by_assay = caller == Some("plink") && call_set.declared_assay.is_some();
        // A summary lacks the gaps of the files that only the declaration makes cover small variants.
        let has_only_declared_small_classes = call_set.declared_classes.get_types().overlaps(TypeSet::SMALL)
            && !call_set.inferred_classes.get_types().overlaps(TypeSet::SMALL);
        if call_set.get_assay() == Assay::Listed {
            TypeSet::NONE
        } else if (caller.is_some() && !is_decided_by_assay)
            || has_only_declared_small_classes
            || call_set.needs_new_read
        {
            TypeSet::ALL
        } else if call_set.get_classes().get_types().overlaps(TypeSet::STRUCTURAL) {
            TypeSet::STRUCTURAL
        } else {
            TypeSet::NONE
        }
    }
}

impl Dataset {
    /// Returns whether `call_set` can be a cohort without singletons, which fedvar 0.4 did not count.
    pub fn lacks_singleton_count(&self, call_set: &CallSet) -> bool {
        call_set.lacks_singletons.is_none()
            && self.sample_count >= MIN_COHORT_SAMPLE_COUNT
            && call_set.inferred_classes.get_types().overlaps(TypeSet::SMALL)
            && call_set.has_reference_calls
            && !call_set.has_reference_blocks
            && !call_set.shows_listed_assay
            && call_set.declared_assay.is_none()
    }

    /// Returns whether a release registered the targets without comparing their stated assembly.
    pub fn has_unchecked_targets(&self) -> bool {
        self.targets_path.is_some() && !self.has_checked_targets
    }

    /// Returns the types of the variants that the dataset can hide, because an earlier release has read it.
    pub fn get_outdated_types(&self) -> TypeSet {
        if self.evidence_version >= EvidenceVersion::CURRENT {
            return TypeSet::NONE;
        }
        if self.evidence_version < EvidenceVersion::RELEASE_0_4
            || self.has_unchecked_targets()
            || self.call_sets.iter().any(|call_set| self.lacks_singleton_count(call_set))
        {
            return TypeSet::ALL;
        }
        let types = self.call_sets.iter().map(|call_set| self.evidence_version.get_outdated_types(call_set));
        types.fold(TypeSet::NONE, TypeSet::union)
    }

    pub fn is_outdated(&self) -> bool {
        self.get_outdated_types() != TypeSet::NONE
    }
}
