//! Answers an operation from blocks.

mod breakends;
mod class_cache;
mod combination;
mod composites;
mod copy_numbers;
pub(crate) mod cursors;
mod keys;
mod lookup;
mod possible_intervals;
mod region;
mod repeats;
mod row_packer;
mod rows;
mod segments;
mod table;
mod withdrawals;
mod withholding;
mod witness;

use std::ops::ControlFlow;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, MAX_POSITION, merge_intervals};
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant_type::TypeSet;

pub(crate) use self::keys::{KeyBits, KeyWindow, ListedKey};
pub use self::possible_intervals::OpenTarget;
pub use self::segments::Segment;
pub(crate) use self::table::CallTable;
use crate::answer::TaskAnswer;
use crate::block::{Block, Detail, HaploidPeople, Row, RowReader};
use crate::call::{Call, CallClass, SHARED_PROFILE_INDEX, get_profile_bit};
use crate::counts::VariantCounts;
use crate::coverage::{ContigCoverage, VariantCoverage};
use crate::operation::{EvaluationOptions, Operation, Selection};
use crate::quality::CallFilter;
use crate::sample_set::SetDecoder;
use crate::strata::{Group, NO_STRATUM, Strata};
use crate::{EvaluateError, LineFact, SitesOnlyEvidence};

/// Rows come with the callability of this many bases before their interval, where nearly every small variant
/// that overlaps the interval starts.
const BASELINE_MARGIN: u64 = 64;

/// One query's view of one contig of one dataset.
#[derive(Clone, Copy)]
pub struct Evaluator<'a> {
    pub contig: &'a ContigKey,
    pub sequence: Option<&'a dyn ContigSequence>,
    /// The strata that the blocks were built with.
    pub strata: &'a Strata,
    pub coverage: &'a ContigCoverage,
    /// The only people who count, in at least one group. `None` is one group of everybody, which needs no sets.
    pub groups: Option<&'a [Group]>,
    pub options: &'a EvaluationOptions,
}

impl Evaluator<'_> {
    /// Returns the sorted, disjoint intervals for which blocks should be loaded.
    pub fn list_intervals(&self, operation: &Operation) -> Vec<Interval> {
        let interval = match *operation {
            Operation::Lookup(ref lookups) => {
                return merge_intervals(lookups.iter().map(|lookup| lookup.interval).collect());
            }
            Operation::Exists(selection) | Operation::Count(selection) => selection.interval,
            Operation::Rows(selection) => self.add_baseline_margin(selection),
        };
        vec![interval]
    }

    /// Returns the detail that `operation` needs, unless several rows match one lookup.
    pub fn predict_detail(&self, operation: &Operation) -> Detail {
        let needs_carriers = match *operation {
            Operation::Lookup(_) => self.options.returns_carriers,
            Operation::Exists(_) => self.options.lists_segments,
            Operation::Count(_) => !self.strata.person_counts().is_empty(),
            Operation::Rows(selection) => self.has_uncovered_stratum(selection.interval),
        };
        match self.groups {
            Some(_) => Detail::Calls,
            None if needs_carriers => Detail::Carriers,
            None => Detail::Counts,
        }
    }

    /// Returns the people whose calls must come from the blocks for [`CallFilter::HaploidHighQuality`].
    pub fn find_haploid_people(&self) -> Option<HaploidPeople> {
        self.has_haploid_people().then(|| self.coverage.list_haploid_people(self.strata))
    }

    /// Returns whether [`Self::find_haploid_people`] finds any.
    #[inline]
    pub fn has_haploid_people(&self) -> bool {
        self.options.calls == CallFilter::HighQuality && self.strata.ploidies.contains(&Some(1))
    }

    /// `blocks` are ascending and disjoint, and hold the intervals of the operation's lookups or selection.
    pub fn evaluate(&self, operation: &Operation, blocks: &[Block]) -> Result<TaskAnswer, EvaluateError> {
        if let Operation::Lookup(lookups) = operation {
            if self.withholds_calls() {
                let visible = self.withhold_calls(blocks, &self.list_intervals(operation), &|_| true)?;
                return self.look_up_all(lookups, &visible.blocks).map(TaskAnswer::Lookup);
            }
            return self.look_up_all(lookups, blocks).map(TaskAnswer::Lookup);
        }
        let mut answer = self.create_region_answer();
        self.add_blocks(operation, blocks, false, &mut answer)?;
        Ok(TaskAnswer::Region(answer))
    }

    fn add_baseline_margin(&self, selection: Selection) -> Interval {
        let margin = BASELINE_MARGIN.min(selection.interval.start.saturating_sub(selection.min_position));
        selection.interval.extend_left(if self.coverage.needs_tracks(self.options.get_types()) { margin } else { 0 })
    }

    /// Returns each group, or one `None` for everybody.
    #[inline]
    fn list_groups(&self) -> impl Iterator<Item = Option<&Group>> {
        (0..self.groups.map_or(1, <[_]>::len)).map(|index| self.groups.map(|groups| &groups[index]))
    }

    fn find_only_group(&self) -> Option<&Group> {
        self.groups.filter(|groups| groups.len() == 1).map(|groups| &groups[0])
    }

    fn get_person_counts<'a>(&'a self, group: Option<&'a Group>) -> &'a [u32] {
        group.map_or(self.strata.person_counts(), |group| &group.person_counts)
    }

    /// Returns whether anybody has a call on the lines of `row`, or `None` if it is small or nobody is on them.
    ///
    /// Some callers list a structural variant that they found without a GT, so an uncalled one may exist.
    pub(super) fn find_structural_call(
        &self,
        row: &Row<'_>,
        decoder: &mut SetDecoder,
    ) -> Result<Option<bool>, EvaluateError> {
        let is_called =
            if TypeSet::STRUCTURAL.contains(row.key.classify()) { self.find_call(row, decoder)? } else { None };
        Ok(is_called.or((row.sites_only_evidence == SitesOnlyEvidence::Unconfirmed).then_some(false)))
    }

    /// Returns whether anybody has a call on the lines of `row`, or `None` if nobody is on them.
    fn find_call(&self, row: &Row<'_>, decoder: &mut SetDecoder) -> Result<Option<bool>, EvaluateError> {
        let mut is_called = None;
        for group in self.list_groups() {
            row.count_classes(group, self.strata, decoder, |class, person_count| {
                let genotype = class.call.get_genotype(self.options.pass_only).filter(|_| person_count > 0);
                is_called = is_called.max(genotype.map(|genotype| genotype.called_count > 0));
            })?;
        }
        Ok(is_called)
    }

    /// Returns whether somebody is on a line of `row` that has no GT, and whose file has a withdrawn person.
    fn has_withdrawn_evidence(&self, row: &Row<'_>, decoder: &mut SetDecoder) -> Result<bool, EvaluateError> {
        let mut has_evidence = false;
        if row.has_facts()? {
            for group in self.list_groups() {
                row.count_classes(group, self.strata, decoder, |class, person_count| {
                    has_evidence |= person_count > 0 && class.call.has_withdrawn_evidence(self.options.pass_only);
                })?;
            }
        }
        Ok(has_evidence)
    }

    /// Returns whether the carriers of `row` would be its whole denominator: nobody is covered, or called without it.
    /// Withdrawn people do not count, and those outside the query's groups do.
    #[cold]
    fn has_only_uncovered_carriers(&self, row: &Row<'_>, decoder: &mut SetDecoder) -> Result<bool, EvaluateError> {
        let withdrawn = self.groups.and_then(|groups| groups.first()?.withdrawn.as_deref());
        let has_people = |&(stratum, &count): &(u32, &u32)| {
            count > withdrawn.map_or(0, |group| group.person_counts[stratum as usize])
        };
        let mut strata = (0..).zip(self.strata.person_counts()).filter(has_people);
        if strata.any(|(stratum, _)| {
            self.coverage.cover_variant(stratum, row.key.get_certain_interval(), row.key.classify()).is_covered
        }) {
            return Ok(false);
        }
        let mut count_noncarriers = |group| {
            let mut total = 0i32;
            row.count_classes(group, self.strata, decoder, |class, person_count| {
                let genotype = class.call.get_genotype(self.options.pass_only).unwrap_or_default();
                if genotype.called_count > 0 && genotype.copy_count == 0 {
                    total = total.wrapping_add(person_count);
                }
            })
            .map(|()| total)
        };
        Ok(count_noncarriers(None)? == withdrawn.map_or(Ok(0), |group| count_noncarriers(Some(group)))?)
    }

    /// Returns the counts of `row` over all groups, minus their baseline.
    #[inline]
    fn count_row(&self, row: &Row<'_>, decoder: &mut SetDecoder) -> Result<RowCounter<'_>, EvaluateError> {
        let mut counter = RowCounter::new(self, row.key.get_certain_interval(), row.key.classify());
        counter.add_whole_row(row, decoder)?;
        Ok(counter)
    }
}

/// Adds up how the lines of a variant change its baseline.
struct RowCounter<'a> {
    evaluator: &'a Evaluator<'a>,
    span: Interval,
    types: TypeSet,
    /// The stratum of the last class, and its coverage.
    coverage: (u32, VariantCoverage),
    counts: VariantCounts,
    /// Somebody is on a line of the variant that the query sees.
    is_listed: bool,
    /// The calls in [`VariantCoverage::other_type_profiles`] are off target.
    excludes_other_type: bool,
    /// A class has had such profiles.
    has_other_type: bool,
}

impl<'a> RowCounter<'a> {
    #[inline]
    fn new(evaluator: &'a Evaluator<'a>, span: Interval, types: TypeSet) -> Self {
        let coverage = (NO_STRATUM, VariantCoverage::default());
        let counts = VariantCounts::default();
        Self {
            evaluator,
            span,
            types,
            coverage,
            counts,
            is_listed: false,
            excludes_other_type: false,
            has_other_type: false,
        }
    }

    #[inline(always)]
    fn add_class(&mut self, CallClass { stratum, call, callability }: CallClass, person_count: i32) {
        let pass_only = self.evaluator.options.pass_only;
        if person_count == 0 || call.get_genotype(false).is_none() {
            return;
        }
        if self.coverage.0 != stratum {
            self.coverage = (stratum, self.evaluator.coverage.cover_variant(stratum, self.span, self.types));
        }
        self.is_listed |= call.get_genotype(pass_only).is_some();
        let mut coverage = self.resolve_shared_bit(&call);
        self.has_other_type |= coverage.other_type_profiles != 0;
        if self.excludes_other_type {
            coverage.on_target_profiles &= !coverage.other_type_profiles;
        }
        self.counts.add_people(person_count, (&call, callability), coverage, pass_only);
        self.counts.add_people(person_count.wrapping_neg(), (&Call::default(), callability), coverage, false);
    }

    /// Returns the current coverage, in which the shared profile bit stands for only the profiles that `call` names.
    #[inline(always)]
    fn resolve_shared_bit(&self, call: &Call) -> VariantCoverage {
        let ((stratum, mut coverage), mut is_on_target) = (self.coverage, None);
        for fact in call.iter_facts(self.evaluator.options.pass_only) {
            if let LineFact::SharedBitProfile(index) = fact {
                let is_profile_on_target =
                    self.evaluator.coverage.is_on_target(stratum, index as usize, self.span, self.types);
                is_on_target = is_on_target.max(Some(is_profile_on_target));
            }
        }
        if is_on_target == Some(false) {
            coverage.on_target_profiles &= !get_profile_bit(SHARED_PROFILE_INDEX);
        }
        coverage
    }

    #[inline]
    fn add_evidence(&mut self, evidence: SitesOnlyEvidence) {
        self.is_listed |= evidence == SitesOnlyEvidence::Unconfirmed;
        let uncounted_evidence_count = evidence.is_visible(self.evaluator.options.pass_only).into();
        self.counts += VariantCounts { uncounted_evidence_count, ..VariantCounts::default() };
    }

    #[inline]
    fn add_whole_row(&mut self, row: &Row<'_>, decoder: &mut SetDecoder) -> Result<(), EvaluateError> {
        let evaluator = self.evaluator;
        self.add_evidence(row.sites_only_evidence);
        evaluator.list_groups().try_for_each(|group| self.add_classes(row, group, decoder))
    }

    #[inline]
    fn add_classes(
        &mut self,
        row: &Row<'_>,
        group: Option<&Group>,
        decoder: &mut SetDecoder,
    ) -> Result<(), EvaluateError> {
        let earlier_counts = self.counts;
        self.add_group_classes(row, group, decoder)?;
        // Few rows have calls of the other type, so only those are examined, and counted again.
        if self.has_other_type
            && !self.excludes_other_type
            && self.evaluator.has_only_uncovered_carriers(row, decoder)?
        {
            (self.counts, self.excludes_other_type) = (earlier_counts, true);
            self.add_group_classes(row, group, decoder)?;
        }
        Ok(())
    }

    #[inline]
    fn add_group_classes(
        &mut self,
        row: &Row<'_>,
        group: Option<&Group>,
        decoder: &mut SetDecoder,
    ) -> Result<(), EvaluateError> {
        row.count_classes(group, self.evaluator.strata, decoder, |class, person_count| {
            self.add_class(class, person_count)
        })
    }
}

/// Returns the blocks that overlap `interval`, or an error unless they hold all of it.
fn select_blocks(blocks: &[Block], interval: Interval) -> Result<&[Block], EvaluateError> {
    let blocks = &blocks[blocks.partition_point(|block| block.interval.end < interval.start)..];
    let blocks = &blocks[..blocks.partition_point(|block| block.interval.start <= interval.end)];
    let mut position = interval.start;
    for block in blocks {
        if block.interval.start <= position {
            position = block.interval.end + 1;
        }
    }
    if position > interval.end.min(MAX_POSITION) { Ok(blocks) } else { Err(EvaluateError::MissingBlock { position }) }
}

/// Does [`visit_all_rows`] without the possible rows.
#[inline]
pub fn visit_rows<'a>(
    blocks: &'a [Block],
    selection: Selection,
    mut visit: impl FnMut(Row<'a>) -> Result<ControlFlow<()>, EvaluateError>,
) -> Result<(), EvaluateError> {
    visit_all_rows(
        blocks,
        selection,
        |row| if row.key.is_possible() { Ok(ControlFlow::Continue(())) } else { visit(row) },
    )
}

/// Visits each row of `selection` once, in the first of the ascending `blocks` that has it.
#[inline]
pub fn visit_all_rows<'a>(
    blocks: &'a [Block],
    selection: Selection,
    mut visit: impl FnMut(Row<'a>) -> Result<ControlFlow<()>, EvaluateError>,
) -> Result<(), EvaluateError> {
    scan_rows(blocks, selection, &mut visit)
}

trait RowVisitor<'a> {
    /// Can consume the next rows of `reader`, as long as they are SNVs that start in `starts`.
    #[inline(always)]
    fn take_snvs(&mut self, _reader: &mut RowReader<'a>, _starts: Interval) {}

    fn visit_row(&mut self, row: Row<'a>) -> Result<ControlFlow<()>, EvaluateError>;
}

impl<'a, F: FnMut(Row<'a>) -> Result<ControlFlow<()>, EvaluateError>> RowVisitor<'a> for F {
    #[inline(always)]
    fn visit_row(&mut self, row: Row<'a>) -> Result<ControlFlow<()>, EvaluateError> {
        self(row)
    }
}

/// Does [`visit_all_rows`] for a visitor that can have a faster way through SNVs.
#[inline(always)]
fn scan_rows<'a>(
    blocks: &'a [Block],
    mut selection: Selection,
    visitor: &mut impl RowVisitor<'a>,
) -> Result<(), EvaluateError> {
    for block in blocks {
        let (mut rows, Interval { start, end }) = (block.read_rows()?, selection.interval);
        let starts = Interval::new(start.max(selection.min_position), end.min(block.interval.end));
        loop {
            rows.skip_snvs_before(starts.start.min(block.interval.end));
            visitor.take_snvs(&mut rows, starts);
            let Some(row) = rows.read_row()?.filter(|row| row.key.span.start <= end) else { break };
            if row.key.span.start > block.interval.end {
                return Err(block.describe_malformed());
            }
            if selection.selects(row.key.get_certain_interval()) && visitor.visit_row(row)?.is_break() {
                return Ok(());
            }
        }
        selection.min_position = selection.min_position.max(block.interval.end + 1);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_block_is_an_error() {
        let blocks = [1, 11, 21].map(|start| Block::new(Interval::new(start, start + 9), Detail::Counts, "".into()));
        assert_eq!(select_blocks(&blocks, Interval::new(5, 25)).unwrap().len(), 3);
        for (index, expected) in [5, 11, 21].into_iter().enumerate() {
            let mut blocks = blocks.to_vec();
            blocks.remove(index);
            let result = select_blocks(&blocks, Interval::new(5, 25));
            assert!(matches!(result, Err(EvaluateError::MissingBlock { position }) if position == expected));
        }
    }
}
