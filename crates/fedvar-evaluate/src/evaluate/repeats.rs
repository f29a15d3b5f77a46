//! Applies [repeat rows](crate::long_repeats) to the baselines of indels.

use std::ops::ControlFlow;

use fedvar_genome::interval::Interval;

use super::{Evaluator, visit_all_rows};
use crate::EvaluateError;
use crate::block::{Block, Row};
use crate::call::Call;
use crate::callability::Callability;
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::long_repeats::{RepeatIndels, RepeatRow};
use crate::operation::Selection;
use crate::sample_set::SetDecoder;
use crate::strata::Group;

impl Evaluator<'_> {
    /// Returns what a repeat row adds to the baseline of `group` for each of its indels.
    #[cold]
    pub(super) fn count_repeat_row(
        &self,
        (RepeatRow { indels, has_all_bases }, row): &(RepeatRow, Row<'_>),
        group: Option<&Group>,
    ) -> Result<VariantCounts, EvaluateError> {
        let mut counts = VariantCounts::default();
        row.count_classes(group, self.strata, &mut SetDecoder::default(), |class, person_count| {
            let coverage = self.coverage.cover_variant(class.stratum, indels.span, indels.get_types());
            let person_count = if *has_all_bases { person_count } else { person_count.wrapping_neg() };
            counts.add_people(person_count, (&Call::default(), class.callability), coverage, false);
        })?;
        Ok(counts)
    }

    /// Lowers the `callabilities` over the first bases of the variant `key`, which are by person, to those over all.
    pub(super) fn apply_repeat_row(
        &self,
        key: &RowKey<'_>,
        blocks: &[Block],
        callabilities: &mut [Callability],
    ) -> Result<(), EvaluateError> {
        let Some(indels) = RepeatIndels::from_key(key) else { return Ok(()) };
        visit_all_rows(blocks, Selection::starting_in(Interval::new(key.span.start, key.span.start)), |row| {
            if RepeatRow::from_key(&row.key) == Some(RepeatRow { indels, has_all_bases: true }) {
                row.visit_people(self.strata, &mut SetDecoder::default(), |person, class| {
                    callabilities[person.0 as usize] = class.callability
                })?;
            }
            Ok(ControlFlow::Continue(()))
        })
    }
}
