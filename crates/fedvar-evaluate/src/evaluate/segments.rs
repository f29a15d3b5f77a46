//! Joins one person's *segments*: the calls into which a read-depth caller divides one deletion or duplication.
//!
//! The parts of a region only note their *seeds*, the segments that could be in a longer variant that the filter keeps.
//! After a miss, a second search loads the segments around the seeds, so the result does not depend on the parts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use fedvar_consequence::Match;
use fedvar_genome::interval::{Interval, MAX_POSITION, merge_intervals};
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::possible_interval::{Placement, PossibleInterval};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::copy_numbers::{count_bases, is_copy_number_change};
use super::{Evaluator, visit_rows};
use crate::answer::RegionAnswer;
use crate::block::{Block, Row};
use crate::key::RowKey;
use crate::operation::{SEQUENCE_INVARIANT, Selection};
use crate::sample_set::{PersonNumber, SetDecoder};
use crate::{EvaluateError, SitesOnlyEvidence};

/// A call can end this far before the end of its target, because targets are often padded.
const MAX_TARGET_PADDING: u64 = 200;
/// A shorter call is no bin of a read-depth caller, and is joined only with the calls that it touches.
const MIN_BIN_LENGTH: u64 = 100;
/// The budget for one person, in pairs of calls. A person who exhausts it can have the variant.
const MAX_PAIR_COUNT: usize = 2_000_000;
/// What it costs to compare one run with the target, in pairs of calls.
const RUN_PAIR_COUNT: usize = 100;

/// A symbolic loss or gain that exists among the query's people, or on whose lines none of them has a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    span: Interval,
    /// The types that it can have.
    types: TypeSet,
    /// Person numbers. `None` stands for the lines without genotypes.
    carriers: Vec<Option<u32>>,
}

impl Segment {
    pub fn memory_size(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.carriers)
    }
}

/// Returns whether `key` is a symbolic loss or gain with a length, whose bounds can be those of its caller's bins.
pub(super) fn is_segment(key: &RowKey<'_>) -> bool {
    key.span.base_count() > 1 && classify_key(key).is_shiftable()
}

fn classify_key(key: &RowKey<'_>) -> VariantClass {
    VariantClass::from_alleles(key.reference, key.alternate, key.attributes)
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

struct RunSearch<'a> {
    /// The span that the query describes, if it has one.
    target: Option<Interval>,
    /// For a seed, returns the interval that the other calls of its runs overlap. Each run has a seed.
    find_reach: &'a dyn Fn(Interval) -> Option<Interval>,
    is_target: &'a dyn Fn(&PossibleInterval) -> bool,
}

impl RunSearch<'_> {
    /// Returns whether a run of one person's sorted `calls`, which change half of the `covered` bases between its ends,
    /// can be the target.
    fn has_run(&self, calls: &[Interval], class: VariantClass, covered: &[Interval]) -> bool {
        let reaches = Vec::from_iter(calls.iter().map(|&call| (self.find_reach)(call)));
        if reaches.iter().all(Option::is_none) {
            return false;
        }
        let total_count: u64 = merge_intervals(calls.to_vec()).iter().map(|&call| count_bases(covered, call)).sum();
        let mut pair_count = 0;
        for (index, &first) in calls.iter().enumerate() {
            let (mut next_position, mut max_start) = (first.start, None);
            let (mut changed_count, mut covered_count) = (0, 0);
            for (&last, reach) in calls[index..].iter().zip(&reaches[index..]) {
                pair_count += 1;
                if last.start > next_position && last.base_count().min(first.base_count()) < MIN_BIN_LENGTH {
                    continue;
                }
                if last.end >= next_position {
                    changed_count += count_bases(covered, Interval::new(last.start.max(next_position), last.end));
                    covered_count += count_bases(covered, Interval::new(next_position, last.end));
                    next_position = last.end + 1;
                }
                if covered_count > 2 * total_count {
                    break;
                }
                max_start = max_start.max(reach.filter(|reach| reach.start <= first.end).map(|reach| reach.end));
                if changed_count > 0 && 2 * changed_count >= covered_count && Some(last.start) <= max_start {
                    pair_count += RUN_PAIR_COUNT;
                    let spans = self.list_variant_spans(Interval::new(first.start, next_position - 1), covered);
                    // The row of a single call decides by itself.
                    let mut spans = spans.filter(|span| calls.binary_search(span).is_err());
                    if spans.any(|span| (self.is_target)(&PossibleInterval::new(span, class, Placement::Span))) {
                        return true;
                    }
                }
            }
            if pair_count > MAX_PAIR_COUNT {
                return true;
            }
        }
        false
    }

    /// Yields the spans of the variants that explain `run`, and that most resemble the target.
    fn list_variant_spans(&self, run: Interval, covered: &[Interval]) -> impl Iterator<Item = Interval> {
        let bounds = extend_to_next_targets(run, covered);
        let nearest_span = self.target.and_then(|target| Some(target.intersect(bounds)?.enclose(run)));
        [run, bounds].into_iter().chain(nearest_span)
    }
}

impl Evaluator<'_> {
    /// Returns `None` unless `row` is a [`Segment`].
    fn read_segment(&self, row: &Row<'_>, decoder: &mut SetDecoder) -> Result<Option<Segment>, EvaluateError> {
        if !is_segment(&row.key) {
            return Ok(None);
        }
        let counts = self.count_row(row, decoder)?.counts;
        let mut carriers = Vec::from_iter(counts.has_uncounted_evidence().then_some(None));
        if counts.carrier_count > 0 {
            row.visit_carriers(self.strata.number_count(), decoder, |call, people| {
                people.for_each(|person| {
                    let is_counted = self.list_groups().any(|group| group.is_none_or(|group| group.contains(person)));
                    if is_counted && call.get_copy_count(self.options.pass_only) > 0 {
                        carriers.push(Some(person));
                    }
                });
            })?;
        } else if self.find_structural_call(row, decoder)? == Some(false) {
            // Its caller found it in somebody on its lines.
            carriers.extend((row.sites_only_evidence == SitesOnlyEvidence::Unconfirmed).then_some(None));
            row.visit_people(self.strata, decoder, |PersonNumber(person), class| {
                let is_counted = self.list_groups().any(|group| group.is_none_or(|group| group.contains(person)));
                if is_counted && class.call.get_genotype(self.options.pass_only).is_some() {
                    carriers.push(Some(person));
                }
            })?;
        }
        carriers.extend(self.list_withheld_people(row)?.into_iter().map(Some));
        let types = classify_key(&row.key).list_other_readings();
        Ok((!carriers.is_empty()).then_some(Segment { span: row.key.span, types, carriers }))
    }

    /// Returns whether one person's calls among `segments` can be the visible parts of the target of `search`.
    fn search_runs(&self, segments: &[Segment], search: &RunSearch<'_>) -> bool {
        if segments.is_empty() {
            return false;
        }
        let strata_by_person = self.strata.get_strata_by_person();
        [VariantClass::SymbolicDeletion, VariantClass::Duplication].into_iter().any(|class| {
            let mut calls_by_person = BTreeMap::<_, Vec<_>>::new();
            for Segment { span, carriers, .. } in segments.iter().filter(|segment| segment.types.contains(class.into()))
            {
                carriers.iter().for_each(|&person| calls_by_person.entry(person).or_default().push(*span));
            }
            // Most carriers of a common variant have the same calls.
            let distinct_calls = BTreeSet::from_iter(calls_by_person.into_iter().map(|(person, mut calls)| {
                calls.sort_unstable();
                calls.dedup();
                (person.map(|person| strata_by_person[person as usize]), calls)
            }));
            let mut intervals_by_stratum = BTreeMap::new();
            distinct_calls.into_iter().any(|(stratum, calls)| {
                let list_intervals = || self.coverage.list_stratum_intervals(stratum, class.into());
                search.has_run(&calls, class, intervals_by_stratum.entry(stratum).or_insert_with(list_intervals))
            })
        })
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
        let decoder = &mut SetDecoder::default();
        let segments: Result<Vec<_>, _> =
            rows.iter().filter_map(|row| self.read_segment(row, decoder).transpose()).collect();
        let search = RunSearch {
            target: Some(key.span),
            find_reach: &|_| Some(Interval::WHOLE_CONTIG),
            is_target: &|possible| matcher.relates_possible(possible),
        };
        Ok(self.search_runs(&segments?, &search))
    }

    /// Returns the interval in which further calls can make the call `span` meet a further condition, if there is one.
    fn find_segment_reach(&self, span: Interval) -> Option<Interval> {
        let size_reach = self.options.filter.as_ref()?.find_segment_reach(span);
        let transcript_reach = self.options.consequences.as_ref().and_then(|filter| filter.find_segment_reach(span));
        size_reach.into_iter().chain(transcript_reach).reduce(Interval::enclose)
    }

    /// Returns whether the deletion or the duplication of `possible` can have the query's consequences.
    fn may_have_consequence(&self, possible: &PossibleInterval) -> bool {
        let alternate = if possible.types.contains(VariantClass::Duplication.into()) { "<DUP>" } else { "<DEL>" };
        let Interval { start, end } = possible.interval;
        let variant = Variant { position: start, reference: "N".into(), alternate: alternate.into(), end };
        self.options.consequences.as_ref().is_none_or(|filter| {
            filter.classify(&variant, Default::default(), self.sequence.expect(SEQUENCE_INVARIANT)) != Match::No
        })
    }

    /// Adds the seeds of `selection` to `answer`, which has no hit.
    pub(super) fn find_segment_seeds(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let Some(filter) = &self.options.filter else { return Ok(()) };
        // A segment can overlap the selection in only its first or its last base.
        let keeps_every_call = [selection.interval.start, selection.interval.end]
            .into_iter()
            .all(|position| filter.find_segment_reach(Interval::new(position, position)).is_none())
            && self.options.consequences.iter().all(|filter| filter.find_segment_reach(selection.interval).is_none());
        if keeps_every_call || !is_copy_number_change(self.options.get_types()) {
            return Ok(());
        }
        let decoder = &mut SetDecoder::default();
        visit_rows(blocks, selection, |row| {
            let span = row.key.span;
            if is_segment(&row.key)
                && span.end >= self.options.min_end
                && self.find_segment_reach(span).is_some()
                && (self.count_row(&row, decoder)?.counts.exists()
                    || self.find_structural_call(&row, decoder)? == Some(false)
                    || !self.list_withheld_people(&row)?.is_empty())
            {
                answer.segment_seeds.push(span);
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    /// Returns ascending selections that have every segment that can be joined with one of `seeds`.
    pub fn list_segment_selections(&self, seeds: &[Interval]) -> Vec<Selection> {
        let reaches = seeds.iter().filter_map(|&seed| self.find_segment_reach(seed));
        let mut min_position = 0;
        let select_interval = |interval: Interval| Selection {
            interval,
            min_position: std::mem::replace(&mut min_position, interval.end + 1),
        };
        merge_intervals(reaches.collect()).into_iter().map(select_interval).collect()
    }

    /// Answers `selection` for [`crate::EvaluationOptions::lists_segments`].
    pub(super) fn list_segments(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let decoder = &mut SetDecoder::default();
        visit_rows(blocks, selection, |row| {
            answer.segments.extend(self.read_segment(&row, decoder)?);
            Ok(ControlFlow::Continue(()))
        })
    }

    /// Returns whether one of the sorted `seeds`, with its carrier's other `segments`, can be a variant that the region keeps.
    pub fn can_join_segments(&self, seeds: &[Interval], segments: &[Segment]) -> bool {
        let Some(filter) = &self.options.filter else { return false };
        // A search by ranges of breakpoints includes the shortest variant between them.
        let (max_start, min_end) = (*filter.positions.end(), *filter.ends.start());
        let target = filter.overlap.map(|overlap| overlap.region);
        // The spans that a search tries for a size need not be those that have a consequence.
        let has_size_seed = seeds.iter().any(|&seed| filter.find_segment_reach(seed).is_some());
        let search = RunSearch {
            target: target.or((max_start <= min_end).then(|| Interval::new(max_start, min_end))),
            find_reach: &|call| seeds.binary_search(&call).ok().and_then(|_| self.find_segment_reach(call)),
            is_target: &|possible| {
                self.options.keeps_possible(possible) && (has_size_seed || self.may_have_consequence(possible))
            },
        };
        self.search_runs(segments, &search)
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
