//! Relates a loss of function to a carried breakend between its searched bases that can be a translocation.
//!
//! A junction within the contig is left out: if it leaves the intron, its span overlaps the searched bases.

use std::ops::ControlFlow;

use fedvar_genome::breakend::Breakend;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::get_symbolic_id;
use fedvar_genome::possible_interval::{Placement, PossibleInterval};
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::{Evaluator, visit_rows};
use crate::EvaluateError;
use crate::answer::RegionAnswer;
use crate::block::Block;
use crate::long_intervals::LongInterval;
use crate::operation::{EvaluationOptions, Selection};
use crate::sample_set::SetDecoder;

/// Returns whether `entries` show that the breakend of `mate` is on the same contig.
pub(super) fn has_junction_span(mate: &PossibleInterval, entries: &[LongInterval]) -> bool {
    let Placement::Mate(position) = mate.placement else { return false };
    let mut spans = entries.iter().map(|entry| entry.possible).filter(|other| other.placement == Placement::Span);
    spans.any(|PossibleInterval { interval: Interval { start, end }, .. }| {
        let is_mate = |position| mate.interval.contains(Interval::new(position, position));
        start == position && is_mate(end) || end == position && is_mate(start)
    })
}

impl Evaluator<'_> {
    /// Returns the options and the intervals of the searches that the task of `selection` still needs after `answer`.
    pub fn plan_breakend_searches(
        &self,
        selection: Selection,
        answer: &RegionAnswer,
    ) -> Option<(EvaluationOptions, Vec<Interval>)> {
        let intervals = Vec::from_iter(self.options.consequences.as_ref()?.list_breakend_intervals(selection.interval));
        let breakend_types = TypeSet::from_iter([VariantClass::Breakend, VariantClass::OtherSymbolic]);
        if intervals.is_empty()
            || !self.needs_possible_intervals(answer)
            || !self.options.get_types().overlaps(breakend_types)
        {
            return None;
        }
        let mut options = EvaluationOptions { consequences: None, searches_breakends: true, ..self.options.clone() };
        let filter = options.filter.as_mut()?;
        filter.variant_types = filter.variant_types.intersect(breakend_types);
        Some((options, intervals))
    }

    /// Answers `selection` for [`EvaluationOptions::searches_breakends`].
    pub(super) fn add_breakends(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let mut decoder = SetDecoder::default();
        visit_rows(blocks, selection, |row| {
            // GATK-SV writes a translocation as `<CTX>`.
            let is_breakend = row.key.classify() == VariantClass::Breakend.into()
                || get_symbolic_id(row.key.alternate).is_some_and(|id| id.split([':', '_']).next() == Some("CTX"));
            if !is_breakend || !self.options.keeps_variant(&row.key, self.sequence) {
                return Ok(ControlFlow::Continue(()));
            }
            let breakend = Breakend::parse(row.key.alternate);
            let is_junction =
                breakend.and_then(|breakend| breakend.infer_event(self.contig, row.key.span.start)).is_some();
            let mate_position = breakend.and_then(|breakend| breakend.mate).map_or(0, |(_, position)| position);
            let possible = PossibleInterval::new(row.key.span, VariantClass::Breakend, Placement::Mate(mate_position));
            if !is_junction && self.options.keeps_possible(&possible) {
                let counts = self.count_row(&row, &mut decoder)?.counts;
                if counts.exists()
                    || self.has_withdrawn_evidence(&row, &mut decoder)?
                    || self.find_structural_call(&row, &mut decoder)? == Some(false)
                {
                    self.add_possible_interval(possible, counts.carrier_count.cast_unsigned(), answer);
                }
            }
            Ok(ControlFlow::Continue(()))
        })
    }
}
