//! The results of consecutive lookups. A long list has hundreds of millions over all datasets, and most equal the last.

use serde::{Deserialize, Serialize};

use crate::answer::LookupResult;

/// Each run of equal results, with its length. A result with overlapping variants or details is a run of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupResults(Vec<(u32, LookupResult)>);

/// The derived equality is slow here, because `memcmp` stalls on the dangling pointers of two empty vectors.
#[inline]
fn is_same_run(left: &LookupResult, right: &LookupResult) -> bool {
    let select_fields = |result: &LookupResult| {
        let LookupResult {
            counts,
            covered_sample_count,
            is_listed,
            is_covered_by_sites_only_file,
            has_witness,
            reasons,
            overlapping_variants,
            details,
        } = result;
        (overlapping_variants.is_empty() && details.is_none()).then_some((
            *counts,
            *covered_sample_count,
            *is_listed,
            *is_covered_by_sites_only_file,
            *has_witness,
            *reasons,
        ))
    };
    select_fields(left).is_some_and(|fields| Some(fields) == select_fields(right))
}

impl LookupResults {
    /// Appends `result` `length` times.
    #[inline]
    pub fn push_run(&mut self, length: u32, result: LookupResult) {
        match self.0.last_mut() {
            Some((last_length, last_result)) if is_same_run(last_result, &result) => *last_length += length,
            _ => self.0.push((length, result)),
        }
    }

    pub fn append(&mut self, other: Self) {
        other.0.into_iter().for_each(|(length, result)| self.push_run(length, result));
    }

    pub fn count_results(&self) -> usize {
        self.0.iter().map(|&(length, _)| length as usize).sum()
    }

    /// Returns one result for each lookup.
    pub fn iter(&self) -> impl Iterator<Item = &LookupResult> {
        self.0.iter().flat_map(|(length, result)| std::iter::repeat_n(result, *length as usize))
    }

    pub fn runs(&self) -> &[(u32, LookupResult)] {
        &self.0
    }

    pub fn runs_mut(&mut self) -> &mut [(u32, LookupResult)] {
        &mut self.0
    }

    /// Returns the result of the lookup at `index`. Each result then has its own run.
    pub fn isolate_result(&mut self, index: usize) -> &mut LookupResult {
        if self.0.len() < self.count_results() {
            self.0 = std::mem::take(self).into_vec().into_iter().map(|result| (1, result)).collect();
        }
        &mut self.0[index].1
    }

    /// Returns one result for each lookup.
    pub fn into_vec(self) -> Vec<LookupResult> {
        self.0.into_iter().flat_map(|(length, result)| std::iter::repeat_n(result, length as usize)).collect()
    }
}

impl FromIterator<LookupResult> for LookupResults {
    fn from_iter<I: IntoIterator<Item = LookupResult>>(results: I) -> Self {
        let mut runs = Self::default();
        results.into_iter().for_each(|result| runs.push_run(1, result));
        runs
    }
}
