//! Finds the insertions outside a region that may be tandem duplications of bases in it.

use fedvar_evaluate::RowCursor;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::tandem_copy::{list_duplication_spans, may_copy_span};
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use fedvar_protocol::task::{Operation, Selection, TaskAnswer, TaskError};

use super::context::TaskContext;
use super::split::answer_operation;

/// The bases that are read on each side of a selection. No index or summary stores the length of the longest insertion.
const INSERTION_MARGIN: u64 = 20_000;

/// Returns whether an existing or uncalled insertion outside `selection` may be a duplication in it that the filter keeps.
/// A query for every structural type places an insertion at its anchor base, and reads no margin.
pub(super) async fn has_tandem_copy(context: &TaskContext, selection: Selection) -> Result<bool, TaskError> {
    let Some(filter) = &context.options.filter else { return Ok(false) };
    let types = filter.compute_queried_types();
    if !types.contains(VariantClass::Duplication.into()) || types.contains(TypeSet::STRUCTURAL) {
        return Ok(false);
    }
    let insertion_types =
        TypeSet::from_iter([VariantClass::LongInsertion, VariantClass::LongComplex, VariantClass::SymbolicInsertion]);
    let (Interval { start, end }, sequence) = (selection.interval, context.create_evaluator().sequence);
    // A duplication that starts before `min_position` also overlaps the previous selection.
    let left_margin =
        start.saturating_sub(INSERTION_MARGIN).max(selection.min_position).max(1)..=start.saturating_sub(1);
    let right_margin = end.saturating_add(1)..=end.saturating_add(INSERTION_MARGIN).min(MAX_POSITION);
    for positions in [left_margin, right_margin] {
        if positions.is_empty() {
            continue;
        }
        let operation = Operation::Rows(Selection::starting_in(Interval::new(*positions.start(), *positions.end())));
        let margin_context = context.clone().replace_filter(insertion_types, 0..=u64::MAX, positions);
        let margin_context = TaskContext { right_margin: context.right_margin, ..margin_context };
        let TaskAnswer::Region(answer) = Box::pin(answer_operation(&margin_context, &operation)).await?.value else {
            unreachable!("a selection has a region's answer")
        };
        let mut has_copy = false;
        RowCursor::new(answer.rows).visit_rows_before(u64::MAX, |key, counts| {
            let insertion = key.to_variant();
            let is_uncalled = counts.called_sample_count == 0 && counts.missing_sample_count > 0;
            has_copy |= (counts.exists() || is_uncalled)
                && list_duplication_spans(&insertion, key.attributes).any(|span| {
                    span.overlaps(selection.interval)
                        && filter.keeps_duplication(span)
                        && may_copy_span(&insertion, span, sequence)
                });
        });
        if has_copy {
            return Ok(true);
        }
    }
    Ok(false)
}
