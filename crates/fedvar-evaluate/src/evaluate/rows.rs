//! Lists the rows of a selection.

use std::ops::ControlFlow;

use fedvar_genome::interval::Interval;

use super::row_packer::RowPacker;
use super::{Evaluator, RowVisitor, scan_rows, select_blocks};
use crate::answer::RegionAnswer;
use crate::block::{Block, Detail, Row, RowReader};
use crate::counts::VariantCounts;
use crate::long_repeats::RepeatRow;
use crate::operation::Selection;
use crate::sample_set::{SampleSet, SetDecoder};
use crate::{EvaluateError, Reason};

struct RowLister<'a> {
    evaluator: &'a Evaluator<'a>,
    answer: &'a mut RegionAnswer,
    packer: Option<RowPacker<'a>>,
    keeps_every_variant: bool,
    /// Present if some carrier may be uncovered, and so count in `sample_count` only as a carrier.
    carriers: Option<SampleSet>,
    decoder: SetDecoder,
}

impl RowLister<'_> {
    /// Appends `row` if it can matter, and returns whether it has a carrier that the packer does not know of.
    fn add_row(&mut self, row: &Row<'_>) -> Result<bool, EvaluateError> {
        // `take_snvs` has just failed to pack a plain SNV.
        let may_pack = self.carriers.is_none() && (!self.keeps_every_variant || row.key.find_bases().is_none());
        let Self { evaluator, answer, packer, decoder, .. } = self;
        if may_pack && packer.as_mut().is_some_and(|packer| packer.pack_row(row, &mut answer.rows)) {
            return Ok(false);
        }
        let (counts, is_listed) = match packer.as_mut().and_then(|packer| packer.table.count_row(row)) {
            Some(result) => result,
            None => {
                // Also beside a hit, so that the rows do not become a hot block.
                if evaluator.has_withdrawn_evidence(row, decoder)? {
                    answer.evidence.reasons |= Reason::RelatedVariants;
                }
                evaluator.count_row(row, decoder).map(|counter| (counter.counts, counter.is_listed))?
            }
        };
        // A hot block must know of a line that `pass_only` hides.
        if is_listed
            || evaluator.options.pass_only
            || counts != VariantCounts::default()
            || row.sites_only_evidence.is_visible(false)
            || row.has_uncounted_evidence(false)?
        {
            answer.rows.push_row(&row.key, counts);
        }
        answer.evidence.counts.has_uncounted_evidence |= counts.has_uncounted_evidence();
        Ok(counts.carrier_count > 0)
    }
}

impl<'a> RowVisitor<'a> for RowLister<'_> {
    #[inline]
    fn take_snvs(&mut self, reader: &mut RowReader<'a>, starts: Interval) {
        if self.keeps_every_variant
            && self.carriers.is_none()
            && let Some(packer) = &mut self.packer
        {
            packer.pack_snvs(reader, starts, &mut self.answer.rows);
        }
    }

    fn visit_row(&mut self, row: Row<'a>) -> Result<ControlFlow<()>, EvaluateError> {
        let Evaluator { options, sequence, .. } = self.evaluator;
        if let Some(repeat) = RepeatRow::from_key(&row.key) {
            for group in self.evaluator.list_groups() {
                let counts = self.evaluator.count_repeat_row(&(repeat, row), group)?;
                self.answer.baseline.add_repeat_counts(repeat.indels, counts);
            }
        } else if !row.key.is_possible() && options.keeps_variant(&row.key, *sequence) && self.add_row(&row)? {
            self.answer.evidence.counts.has_carrier = true;
            if let Some(carriers) = &mut self.carriers {
                self.evaluator.insert_carriers(&row, &mut self.decoder, carriers)?;
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl Evaluator<'_> {
    /// Uses as much of the baseline's margin as `blocks` hold. A row is exact if some tracks hold its position.
    pub(super) fn list_rows(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let interval = self.add_baseline_margin(selection);
        let blocks = select_blocks(blocks, interval).or_else(|_| select_blocks(blocks, selection.interval))?;
        let keeps_every_variant = self.options.keeps_every_variant();
        if keeps_every_variant && blocks.len() > 1 && blocks[0].detail == Detail::Counts {
            answer.rows.reserve_rows(blocks.iter().map(Block::measure_rows).sum());
        }
        let mut lister = RowLister {
            evaluator: self,
            answer,
            packer: RowPacker::new(self, blocks),
            keeps_every_variant,
            carriers: self.has_uncovered_stratum(selection.interval).then(SampleSet::default),
            decoder: SetDecoder::default(),
        };
        scan_rows(blocks, selection, &mut lister)?;
        lister.answer.evidence.counts.has_carrier |= lister.packer.as_ref().is_some_and(|packer| packer.has_carrier);
        if let Some(carriers) = lister.carriers {
            self.distribute_carriers(&carriers, answer);
        }
        answer.baseline.add_tracks(self.list_tracks(blocks, interval)?);
        Ok(())
    }
}
