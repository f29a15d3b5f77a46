//! The left margin of a selection: the earlier bases on which its answer depends.

use fedvar_genome::coverage::MIN_STRUCTURAL_CALLER_LENGTH;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;

use super::Evaluator;
use crate::operation::{Operation, Selection};

impl Evaluator<'_> {
    /// For rows, returns the bases before the selection that hold the first base of each small variant that overlaps it.
    pub fn select_left_margin(&self, operation: &Operation) -> Option<Selection> {
        let Operation::Rows(Selection { interval, min_position }) = *operation else { return None };
        let start = interval.start.saturating_sub(MIN_STRUCTURAL_CALLER_LENGTH).max(min_position).max(1);
        (start < interval.start && self.options.min_end == 0 && self.options.get_types().overlaps(TypeSet::SMALL))
            .then(|| Selection { interval: Interval::new(start, interval.start - 1), min_position })
    }
}
