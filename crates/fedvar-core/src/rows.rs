//! Sorted rows of one dataset, in the compact form that workers send.

use serde::{Deserialize, Serialize};

use crate::variant::{Variant, VariantCounts};

/// The variants that a dataset lists, in ascending order and without duplicates.
///
/// Variants without a carrier are included, because they add to `called_sample_count`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowBatch(Vec<(Variant, VariantCounts)>);

impl RowBatch {
    pub fn push_row(&mut self, variant: Variant, counts: VariantCounts) {
        self.0.push((variant, counts));
    }

    pub fn row_count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Variant, VariantCounts)> + '_ {
        self.0.iter().cloned()
    }
}
