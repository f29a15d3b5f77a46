//! The sum over the datasets whose results a document needs only in total.

use std::ops::AddAssign;

use fedvar_evidence::{HitCounts, Witnesses};
use serde::{Deserialize, Serialize};

use crate::answer::{LookupResult, RegionAnswer};
use crate::counts::VariantCounts;
use crate::coverage::Coverage;
use crate::merged::region::RegionCounts;

impl LookupResult {
    /// Returns whether the result adds only denominators and witnesses to an answer.
    #[inline]
    pub fn is_plain_miss(&self) -> bool {
        let has_variants = self.is_listed || self.counts.exists() || !self.overlapping_variants.is_empty();
        !has_variants && self.reasons.is_empty() && self.details.is_none()
    }

    /// Returns whether the result adds only numbers to an answer, so that [`DatasetSums`] can stand for it.
    #[inline]
    pub fn is_summable(&self) -> bool {
        let is_counted_hit = self.counts.carrier_count > 0 && !self.counts.has_uncounted_evidence();
        self.is_plain_miss() || (is_counted_hit && self.reasons.is_empty() && self.details.is_none())
    }

    /// Returns the dataset's `sample_count`.
    #[inline]
    pub fn count_samples(&self, is_existence_test: bool) -> u32 {
        if is_existence_test { self.covered_sample_count } else { self.counts.count_samples().cast_unsigned() }
    }
}

/// The sum of the results of some datasets of one site, for one variant or one region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetSums {
    /// Only for a variant.
    pub counts: VariantCounts,
    /// They have no uncounted evidence.
    pub hits: HitCounts,
    pub sample_count: u64,
    /// It includes `partly_covered_dataset_count`.
    pub covered_dataset_count: u32,
    pub partly_covered_dataset_count: u32,
    has_witness: bool,
    has_call: bool,
}

impl DatasetSums {
    /// Returns `None` unless `answer` has counted carriers and no other evidence. It is a dataset's whole answer for
    /// one group, after [`RegionAnswer::count_people`].
    pub fn from_region_hit(answer: &RegionAnswer, is_existence_test: bool) -> Option<Self> {
        let ([totals], coverage, mut hits) = (&answer.groups[..], answer.coverage?, answer.evidence.counts) else {
            return None;
        };
        if !is_existence_test {
            (hits.carrier_count, hits.allele_count) = (totals.carrier_count, totals.allele_count);
        }
        Self::from_hit_counts(hits, totals.sample_count, coverage)
    }

    /// Does [`Self::from_region_hit`] for the answer of a merged block.
    pub fn from_region_counts(counts: &RegionCounts, is_existence_test: bool) -> Option<Self> {
        let &RegionCounts { allele_count, has_uncounted_evidence, .. } = counts;
        let mut hits = HitCounts { has_carrier: allele_count > 0, has_uncounted_evidence, ..HitCounts::default() };
        if !is_existence_test {
            (hits.carrier_count, hits.allele_count) = (counts.carrier_count?.into(), allele_count);
        }
        Self::from_hit_counts(hits, counts.sample_count.into(), counts.coverage)
    }

    fn from_hit_counts(hits: HitCounts, sample_count: u64, coverage: Coverage) -> Option<Self> {
        (hits.has_carrier && !hits.has_uncounted_evidence).then(|| Self {
            hits,
            sample_count,
            covered_dataset_count: (coverage != Coverage::None).into(),
            partly_covered_dataset_count: (coverage == Coverage::Part).into(),
            ..Self::default()
        })
    }

    #[inline]
    pub fn add_result(&mut self, result: &LookupResult, is_existence_test: bool) {
        debug_assert!(result.is_summable());
        let evidence = result.to_evidence(false);
        self.counts += result.counts;
        self.hits += evidence.counts;
        self.sample_count += u64::from(result.count_samples(is_existence_test));
        self.covered_dataset_count += u32::from(result.is_covered());
        self.has_witness |= evidence.witnesses.has_witness;
        self.has_call |= evidence.witnesses.has_call;
    }

    /// They matter only without `hits`.
    pub fn to_witnesses(&self) -> Witnesses {
        let mut witnesses = Witnesses::new(self.has_witness);
        witnesses.has_call = self.has_call;
        witnesses
    }
}

impl AddAssign<&Self> for DatasetSums {
    fn add_assign(&mut self, other: &Self) {
        self.counts += other.counts;
        self.hits += other.hits;
        self.sample_count += other.sample_count;
        self.covered_dataset_count += other.covered_dataset_count;
        self.partly_covered_dataset_count += other.partly_covered_dataset_count;
        self.has_witness |= other.has_witness;
        self.has_call |= other.has_call;
    }
}
