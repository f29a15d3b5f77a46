//! The sum over the datasets that neither list a variant nor have anything related to it.

use fedvar_evidence::Witnesses;
use serde::{Deserialize, Serialize};

use crate::answer::LookupResult;
use crate::counts::VariantCounts;

impl LookupResult {
    /// Returns whether the result adds only denominators and witnesses to an answer.
    #[inline]
    pub fn is_plain_miss(&self) -> bool {
        let has_variants = self.is_listed || self.counts.exists() || !self.overlapping_variants.is_empty();
        !has_variants && self.reasons.is_empty() && self.details.is_none()
    }

    /// Returns the dataset's `sample_count`.
    #[inline]
    pub fn count_samples(&self, is_existence_test: bool) -> u32 {
        if is_existence_test { self.covered_sample_count } else { self.counts.count_samples().cast_unsigned() }
    }
}

/// The sum of some results for which [`LookupResult::is_plain_miss`] holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissTotals {
    pub counts: VariantCounts,
    pub sample_count: u64,
    pub covered_dataset_count: u32,
    has_witness: bool,
    has_call: bool,
}

impl MissTotals {
    #[inline]
    pub fn add_result(&mut self, result: &LookupResult, is_existence_test: bool) {
        debug_assert!(result.is_plain_miss());
        let witnesses = result.to_evidence(false).witnesses;
        self.counts += result.counts;
        self.sample_count += u64::from(result.count_samples(is_existence_test));
        self.covered_dataset_count += u32::from(result.is_covered());
        self.has_witness |= witnesses.has_witness;
        self.has_call |= witnesses.has_call;
    }

    pub fn to_witnesses(&self) -> Witnesses {
        let mut witnesses = Witnesses::new(self.has_witness);
        witnesses.has_call = self.has_call;
        witnesses
    }
}
