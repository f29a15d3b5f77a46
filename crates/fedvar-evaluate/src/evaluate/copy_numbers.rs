//! What deletions and duplications that are called from read depth can hide, and who is a witness of their absence.
//!
//! Such a caller divides one variant into several calls, and sees nothing between its targets or below its bin size.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use fedvar_genome::coverage_class::CoverageClass;
use fedvar_genome::interval::{Interval, MAX_POSITION, merge_intervals};
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::possible_interval::{Placement, PossibleInterval};
use fedvar_genome::variant_type::{MIN_STRUCTURAL_LENGTH, TypeSet, VariantClass};

use super::{Evaluator, select_blocks, visit_rows};
use crate::answer::RegionAnswer;
use crate::baseline::BaselineView;
use crate::block::{Block, Detail, Row};
use crate::call::{Call, CallClass};
use crate::key::RowKey;
use crate::operation::Selection;
use crate::sample_set::SetDecoder;
use crate::{EvaluateError, Reason};

/// A call can end this far before the end of its target, because targets are often padded.
const MAX_TARGET_PADDING: u64 = 200;
/// A shorter call is no segment of a read-depth caller, and is joined with no other.
const MIN_BIN_LENGTH: u64 = 100;
/// Only a person's longest calls are joined, which bounds the number of their runs.
const MAX_JOINED_CALL_COUNT: usize = 32;

/// The symbolic calls of one direction that one person has, or that lines without genotypes have.
#[derive(Default)]
struct Segments {
    /// `None` without a person.
    stratum: Option<u32>,
    spans: Vec<Interval>,
}

/// Returns whether `key` is a symbolic loss or gain with a length, whose bounds can be those of its caller's bins.
pub(super) fn is_segment(key: &RowKey<'_>) -> bool {
    key.span.base_count() > 1 && classify_key(key).is_shiftable()
}

pub(super) fn is_copy_number_change(types: TypeSet) -> bool {
    CoverageClass::CopyNumber.get_types().overlaps(types)
}

fn classify_key(key: &RowKey<'_>) -> VariantClass {
    VariantClass::from_alleles(key.reference, key.alternate, key.attributes)
}

fn count_bases(intervals: &[Interval], span: Interval) -> u64 {
    let intervals = intervals[intervals.partition_point(|interval| interval.end < span.start)..].iter();
    intervals.map_while(|interval| interval.intersect(span)).map(Interval::base_count).sum()
}

/// Returns the longest span that a variant can have if its call has `span`, and the caller saw the sorted `covered`.
fn extend_to_next_targets(span: Interval, covered: &[Interval]) -> Interval {
    let padded = span.extend_left(MAX_TARGET_PADDING).extend_right(MAX_TARGET_PADDING);
    let previous = covered[..covered.partition_point(|interval| interval.start < padded.start.max(2))].last();
    let next = covered.get(covered.partition_point(|interval| interval.end <= padded.end));
    let (start, end) =
        (previous.map_or(1, |interval| interval.end), next.map_or(MAX_POSITION, |next| next.start.saturating_sub(1)));
    span.enclose(Interval::new(start.min(span.start), end.max(span.end)))
}

impl Segments {
    /// Returns the spans of the variants that explain a run of these calls, and that most resemble `target`.
    fn list_variant_spans(mut self, covered: &[Interval], target: Option<Interval>) -> Vec<Interval> {
        self.spans.sort_unstable_by_key(|span| std::cmp::Reverse(span.base_count()));
        self.spans.truncate(MAX_JOINED_CALL_COUNT);
        let (calls, own_spans, mut spans) = (merge_intervals(self.spans.clone()), self.spans, Vec::<Interval>::new());
        for (index, first) in calls.iter().enumerate() {
            let mut changed_count = 0;
            let is_bin = |call: &&Interval| call.base_count().min(first.base_count()) >= MIN_BIN_LENGTH;
            for last in [first].into_iter().chain(calls[index + 1..].iter().filter(is_bin)) {
                changed_count += count_bases(covered, *last);
                let run = first.enclose(*last);
                if changed_count > 0 && 2 * changed_count >= count_bases(covered, run) {
                    let bounds = extend_to_next_targets(run, covered);
                    let fit_target = |target: Interval| Some(target.intersect(bounds)?.enclose(run));
                    let candidates = [run, bounds].into_iter().chain(target.and_then(fit_target));
                    // The row of a single call decides by itself.
                    spans.extend(candidates.filter(|span| !own_spans.contains(span)));
                }
            }
        }
        spans
    }
}

impl Evaluator<'_> {
    /// Returns a variant that `is_target` selects, and of which a person's calls among `rows` can be the visible parts.
    /// `target` is the span that the query describes, if it has one.
    fn find_divided_variant(
        &self,
        rows: &[Row<'_>],
        target: Option<Interval>,
        is_target: impl Fn(&PossibleInterval) -> bool,
    ) -> Result<Option<PossibleInterval>, EvaluateError> {
        let decoder = &mut SetDecoder::default();
        for class in [VariantClass::SymbolicDeletion, VariantClass::Duplication] {
            let (mut segments_by_person, mut carried_rows) = (BTreeMap::<_, Segments>::new(), Vec::<&Row<'_>>::new());
            let has_class = |row: &&Row<'_>| {
                is_segment(&row.key) && classify_key(&row.key).list_other_readings().contains(class.into())
            };
            for row in rows.iter().filter(has_class) {
                let counts = self.count_row(row, decoder)?.counts;
                if counts.has_uncounted_evidence() {
                    segments_by_person.entry(None).or_default().spans.push(row.key.span);
                }
                carried_rows.extend((counts.carrier_count > 0).then_some(row));
            }
            let strata_by_person = self.strata.get_strata_by_person();
            for row in carried_rows {
                row.visit_carriers(self.strata.number_count(), decoder, |call, people| {
                    people.for_each(|person| {
                        let is_counted =
                            self.list_groups().any(|group| group.is_none_or(|group| group.contains(person)));
                        if is_counted && call.get_copy_count(self.options.pass_only) > 0 {
                            let segments = segments_by_person.entry(Some(person)).or_default();
                            segments.stratum = Some(strata_by_person[person as usize]);
                            segments.spans.push(row.key.span);
                        }
                    });
                })?;
            }
            // Most carriers of a common variant have the same calls.
            let distinct_segments: BTreeMap<_, _> = (segments_by_person.into_values())
                .map(|segments| ((segments.stratum, segments.spans.clone()), segments))
                .collect();
            let mut intervals_by_stratum = BTreeMap::new();
            for segments in distinct_segments.into_values() {
                let list_intervals = || self.coverage.list_stratum_intervals(segments.stratum, class.into());
                let covered = intervals_by_stratum.entry(segments.stratum).or_insert_with(list_intervals);
                let spans = segments.list_variant_spans(covered, target).into_iter();
                if let Some(possible) =
                    spans.map(|span| PossibleInterval::new(span, class, Placement::Span)).find(&is_target)
                {
                    return Ok(Some(possible));
                }
            }
        }
        Ok(None)
    }

    /// Adds a reason to `answer`, which has no hit, if the calls in `selection` can be the parts of a variant that has
    /// the length or the overlap that the filter asks for.
    pub(super) fn relate_divided_variants(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let Some(filter) = &self.options.filter else { return Ok(()) };
        let keeps_every_call = filter.overlap.is_none()
            && *filter.lengths.start() <= MIN_STRUCTURAL_LENGTH
            && *filter.ends.start() <= selection.interval.start
            && *filter.positions.end() >= selection.interval.end;
        if keeps_every_call || !is_copy_number_change(self.options.get_types()) {
            return Ok(());
        }
        let mut rows = Vec::new();
        visit_rows(blocks, Selection::overlapping(selection.interval), |row| {
            rows.extend(is_segment(&row.key).then_some(row));
            Ok(ControlFlow::Continue(()))
        })?;
        // A search by ranges of breakpoints includes the shortest variant between them.
        let (max_start, min_end) = (*filter.positions.end(), *filter.ends.start());
        let target = filter.overlap.map(|overlap| overlap.region);
        let target = target.or((max_start <= min_end).then(|| Interval::new(max_start, min_end)));
        let variant = self.find_divided_variant(&rows, target, |possible| self.options.keeps_possible(possible))?;
        answer.evidence.add_reason_if(variant.is_some(), Reason::RelatedVariants);
        Ok(())
    }

    /// Returns whether the calls among `rows` can be the parts of the deletion or duplication `key` of `matcher`.
    pub(super) fn has_divided_variant(
        &self,
        key: &RowKey<'_>,
        matcher: &VariantMatcher<'_>,
        rows: &[Row<'_>],
    ) -> Result<bool, EvaluateError> {
        if key.span.base_count() == 1 || !is_copy_number_change(key.classify()) {
            return Ok(false);
        }
        Ok(self.find_divided_variant(rows, Some(key.span), |possible| matcher.relates_possible(possible))?.is_some())
    }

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
        if strata.is_empty() || strata.iter().any(has_unlisted_people) || span.base_count() == 1 {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_extends_only_from_the_end_of_a_target() {
        let targets = [(1000, 1500), (10_000, 10_500), (20_000, 30_000)].map(|(start, end)| Interval::new(start, end));
        for (span, covered, expected) in [
            ((10_100, 10_400), &targets[..], (1500, 19_999)),
            ((20_000, 25_000), &targets, (10_500, 25_000)),
            ((25_000, 30_000), &targets, (25_000, MAX_POSITION)),
            ((100, 5000), &[Interval::new(1, MAX_POSITION)], (100, 5000)),
            ((1000, 5000), &[Interval::WHOLE_CONTIG], (1000, 5000)),
        ] {
            let bounds = extend_to_next_targets(Interval::new(span.0, span.1), covered);
            assert_eq!((bounds.start, bounds.end), expected);
        }
    }
}
