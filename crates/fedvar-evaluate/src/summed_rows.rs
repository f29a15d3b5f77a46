//! The sum of the rows of several sites, which a worker sends in place of each site's own.

use serde::{Deserialize, Serialize};

use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::row_batch::{RowBatch, RowCursor};
use crate::row_table::{ROW_TABLE_LENGTH, RowTable};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SummedRows {
    pub rows: RowBatch,
    /// For each row, the batches in which its variant exists.
    pub site_counts: Vec<u32>,
    /// For each batch, its existing variants.
    pub variant_counts: Vec<u64>,
}

impl SummedRows {
    /// Each of `batches` holds all rows of one site, for the same selection.
    pub fn new(batches: impl IntoIterator<Item = RowBatch>) -> Self {
        let mut cursors: Vec<_> = batches.into_iter().map(RowCursor::new).collect();
        let mut sum = Self { variant_counts: vec![0; cursors.len()], ..Self::default() };
        let (mut table, mut next_start) = (RowTable::<(VariantCounts, u32)>::default(), Some(0));
        while let Some(start) = next_start.take() {
            table.start = start;
            for (cursor, variant_count) in cursors.iter_mut().zip(&mut sum.variant_counts) {
                let next_position = cursor.visit_rows_before(start + ROW_TABLE_LENGTH, |key, counts| {
                    let (total_counts, site_count) = table.find_totals(key);
                    *total_counts += counts;
                    *site_count += u32::from(counts.exists());
                    *variant_count += u64::from(counts.exists());
                });
                next_start = next_start.into_iter().chain(next_position).min();
            }
            table.drain_entries(|variant, attributes, &mut (counts, site_count)| {
                sum.rows.push_row(&RowKey::new(variant, attributes), counts);
                sum.site_counts.push(site_count);
            });
        }
        sum
    }
}
