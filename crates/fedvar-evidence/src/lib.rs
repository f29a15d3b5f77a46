//! The evidence for a target, and the only function that decides a verdict.
//!
//! Each source reports what it has seen as [`Evidence`], which is merged over tasks, datasets and sites in any order.
//! "Absent" needs a witness, so a source that reports nothing leaves the answer inconclusive.
//!
//! ```
//! use fedvar_evidence::{Decision, Evidence, Reason, Witnesses};
//!
//! let mut evidence = Evidence::default();
//! assert_eq!(evidence.decide_verdict(), Decision::Inconclusive(Reason::NoGenotypes.into()));
//! evidence.merge(&Evidence { witnesses: Witnesses::new(true), ..Evidence::default() });
//! assert_eq!(evidence.decide_verdict(), Decision::Absent);
//! evidence.reasons |= Reason::IncompleteSites;
//! assert_eq!(evidence.decide_verdict(), Decision::Inconclusive(Reason::IncompleteSites.into()));
//! ```

mod decision;
#[cfg(test)]
mod tests;
mod witnesses;

use std::ops::AddAssign;

pub use decision::{Decision, Reason, Reasons};
use serde::{Deserialize, Serialize};
pub use witnesses::{ListedVariant, Witnesses};

/// The hits of a target among some people.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HitCounts {
    /// An existence test sets it without counting.
    pub has_carrier: bool,
    /// A record shows the target without a genotype that can be counted.
    pub has_uncounted_evidence: bool,
    pub carrier_count: u64,
    pub allele_count: u64,
}

impl HitCounts {
    #[inline]
    pub fn has_hit(&self) -> bool {
        self.has_carrier || self.has_uncounted_evidence
    }
}

/// Adds the hits of other people.
impl AddAssign for HitCounts {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.has_carrier |= other.has_carrier;
        self.has_uncounted_evidence |= other.has_uncounted_evidence;
        self.carrier_count = self.carrier_count.saturating_add(other.carrier_count);
        self.allele_count = self.allele_count.saturating_add(other.allele_count);
    }
}

/// What some data shows about one variant, or about one union of regions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub counts: HitCounts,
    /// A source can stop looking for them at its first hit.
    pub witnesses: Witnesses,
    /// Why the data can hold the target without a hit.
    pub reasons: Reasons,
}

impl Evidence {
    /// Adds the evidence of other people, or of another part of a region. It is associative and commutative.
    #[inline]
    pub fn merge(&mut self, other: &Self) {
        self.counts += other.counts;
        self.witnesses.merge(&other.witnesses);
        self.reasons |= other.reasons;
    }

    /// Adds `reason` if it `applies`.
    #[inline]
    pub fn add_reason_if(&mut self, applies: bool, reason: Reason) {
        if applies {
            self.reasons |= reason;
        }
    }

    /// Returns whether the data can hold the target without a hit, even if it covers none of it.
    #[inline]
    pub fn has_possible_hit(&self) -> bool {
        !self.reasons.is_empty() || self.witnesses.lacks_call()
    }

    /// Returns whether this evidence has a hit, or a reason against "absent" that `other` lacks.
    pub fn shows_more_than(&self, other: &Self) -> bool {
        self.counts.has_hit() || !self.reasons.is_subset(other.reasons)
    }

    #[inline]
    pub fn decide_verdict(&self) -> Decision {
        if self.counts.has_hit() {
            return Decision::Present;
        }
        let mut reasons = self.reasons;
        // Nobody is counted for a variant that the filter leaves out.
        if !self.witnesses.supports_absent() && !reasons.contains(Reason::Filtered) {
            reasons |= Reason::NoGenotypes;
        }
        // The data that was not read, or not verified, can have the genotypes.
        if !reasons.is_disjoint(Reason::IncompleteSites | Reason::UnverifiedDatasets) {
            reasons -= Reason::NoGenotypes;
        }
        if reasons.is_empty() { Decision::Absent } else { Decision::Inconclusive(reasons) }
    }

    /// Adds a part that has its own verdict and needs its own witness, such as an entry of a list or a dataset of a
    /// site. The whole is then absent only if every such part is.
    #[inline]
    pub fn add_decision(&mut self, decision: Decision) {
        self.counts.has_carrier |= decision == Decision::Present;
        self.witnesses.has_witness = true;
        self.reasons |= decision.get_reasons();
    }
}

impl FromIterator<Decision> for Evidence {
    fn from_iter<I: IntoIterator<Item = Decision>>(decisions: I) -> Self {
        let mut evidence = Self::default();
        decisions.into_iter().for_each(|decision| evidence.add_decision(decision));
        evidence
    }
}
