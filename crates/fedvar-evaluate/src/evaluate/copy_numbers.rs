//! Who is a witness of the absence of a deletion or a duplication. A read-depth caller sees nothing below its bin size.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use fedvar_genome::coverage_class::CoverageClass;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;

use super::{Evaluator, select_blocks};
use crate::EvaluateError;
use crate::baseline::BaselineView;
use crate::block::{Block, Detail};
use crate::call::{Call, CallClass};
use crate::key::RowKey;

pub(super) fn is_copy_number_change(types: TypeSet) -> bool {
    CoverageClass::CopyNumber.get_types().overlaps(types)
}

pub(super) fn count_bases(intervals: &[Interval], span: Interval) -> u64 {
    let intervals = intervals[intervals.partition_point(|interval| interval.end < span.start)..].iter();
    intervals.map_while(|interval| interval.intersect(span)).map(Interval::base_count).sum()
}

impl Evaluator<'_> {
    /// Returns whether one of the query's people has a caller that sees a deletion or a duplication of `length` bases.
    pub(super) fn resolves_length(&self, span: Interval, types: TypeSet, length: u64) -> bool {
        !self.list_resolving_strata(span, types, length).is_empty()
    }

    /// Returns those strata with their numbers of people.
    fn list_resolving_strata(&self, span: Interval, types: TypeSet, length: u64) -> Vec<(u32, u32)> {
        let is_resolving = |&(stratum, person_count): &(u32, u32)| {
            person_count > 0 && self.coverage.resolves_length(stratum, span, types, length)
        };
        (0..).zip(self.sum_person_counts()).filter(is_resolving).collect()
    }

    /// Returns whether somebody's caller sees the deletion or duplication `key`, and that person is called or unlisted at
    /// half of the bases of it that their files cover.
    pub(super) fn has_copy_number_witness(&self, key: &RowKey<'_>, blocks: &[Block]) -> Result<bool, EvaluateError> {
        let (span, types) = (key.span, key.classify());
        // A query without a length includes every length.
        let length = Some(span.end - span.start).filter(|&length| length > 0).unwrap_or(u64::MAX);
        let strata = self.list_resolving_strata(span, types, length);
        let has_unlisted_people =
            |&(stratum, _): &(u32, u32)| !self.coverage.cover_variant(stratum, span, types).requires_call;
        if strata.is_empty() || strata.iter().any(has_unlisted_people) {
            return Ok(!strata.is_empty());
        }
        if blocks.is_empty() {
            return Err(EvaluateError::NeedsDetail(Detail::Counts));
        }
        let blocks = select_blocks(blocks, span)?;
        let (person_counts, tracks) = (self.sum_person_counts(), self.list_tracks(blocks, span)?);
        let baseline = BaselineView { coverage: self.coverage, person_counts: &person_counts, tracks: &tracks };
        // By stratum, the bases at which somebody is called, and the sum of the called people over all bases.
        let (mut sums, mut previous_counts) = (vec![(0, 0); person_counts.len()], Vec::new());
        let mut add_run = |end: u64, (start, counts): (u64, Vec<u64>)| {
            for (sum, count) in sums.iter_mut().zip(counts) {
                *sum = (sum.0 + (end - start) * count.min(1), sum.1 + (end - start) * count);
            }
        };
        baseline.visit_runs(span, types, |base, counts| {
            previous_counts.pop().into_iter().for_each(|run| add_run(base.start, run));
            let counts =
                counts.iter().map(|counts| (counts.called_sample_count + counts.unlisted_sample_count).max(0) as u64);
            previous_counts.push((base.start, counts.collect()));
            ControlFlow::Continue(())
        })?;
        previous_counts.into_iter().for_each(|run| add_run(span.end + 1, run));
        let mut open_strata = BTreeMap::new();
        for (stratum, person_count) in strata {
            let covered = self.coverage.list_stratum_intervals(Some(stratum), types);
            let (min_base_count, (base_count, call_count)) =
                (count_bases(&covered, span).div_ceil(2), sums[stratum as usize]);
            if call_count >= min_base_count * u64::from(person_count) {
                return Ok(true);
            }
            if base_count >= min_base_count {
                open_strata.insert(stratum, (covered, min_base_count));
            }
        }
        if open_strata.is_empty() {
            return Ok(false);
        }
        let strata_by_person = self.strata.get_strata_by_person();
        let (mut base_counts, mut has_witness) = (vec![0; self.strata.number_count() as usize], false);
        for (block, part) in Block::divide_interval(blocks, span) {
            block.visit_person_runs(part, self.strata.number_count(), |person, run, callability| {
                let stratum = strata_by_person[person as usize];
                let Some((covered, min_base_count)) = open_strata.get(&stratum) else { return };
                if self.has_genotype(&CallClass { stratum, call: Call::default(), callability }, run, types) {
                    base_counts[person as usize] += count_bases(covered, run);
                    has_witness |= base_counts[person as usize] >= *min_base_count
                        && self.list_groups().any(|group| group.is_none_or(|group| group.contains(person)));
                }
            })?;
        }
        Ok(has_witness)
    }
}
