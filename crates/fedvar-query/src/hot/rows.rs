//! Keeps the rows of a block in their stored form, so that a query encodes only those at the ends of its region.

use std::sync::{Arc, OnceLock};

use fedvar_evaluate::{MergedBlock, RowSelection};
use fedvar_genome::interval::Interval;
use parking_lot::Mutex;

use crate::answer::{EncodedRows, RowEncoder};
use crate::merge::VariantTotals;
use crate::plan::Plan;

const SEGMENT_ROW_COUNT: u32 = 1024;
/// Users of different groups, and queries during an outage, count different parts of a block.
const MAX_PART_SET_COUNT: usize = 3;
/// An estimate for one set of parts.
const ENCODED_ROW_SIZE: usize = 5;

/// By segment, the rows that are totalled over one set of parts.
type Segments = Arc<[OnceLock<EncodedRows>]>;

/// Each entry has, by part, whether its segments count it. The most recently used is the first.
#[derive(Default)]
pub(super) struct RowSegments(Mutex<Vec<(Vec<bool>, Segments)>>);

impl RowSegments {
    pub fn estimate_memory_size(block: &MergedBlock) -> usize {
        block.count_rows() as usize * ENCODED_ROW_SIZE * MAX_PART_SET_COUNT
    }

    fn select_segments(&self, block: &MergedBlock, is_counted: &[bool]) -> Segments {
        let entries = &mut *self.0.lock();
        let index = entries.iter().position(|entry| entry.0 == is_counted).unwrap_or_else(|| {
            let segments = (0..block.count_rows().div_ceil(SEGMENT_ROW_COUNT)).map(|_| OnceLock::new());
            entries.truncate(MAX_PART_SET_COUNT - 1);
            entries.push((is_counted.to_vec(), segments.collect()));
            entries.len() - 1
        });
        entries[..=index].rotate_right(1);
        entries[0].1.clone()
    }

    /// Pushes the rows of `block` in the region `interval` of `plan`, totalled over the parts that `is_counted` marks.
    pub fn push_rows(
        &self,
        block: &MergedBlock,
        is_counted: &[bool],
        (plan, interval): (&Plan, Interval),
        encoder: &mut RowEncoder,
    ) {
        let contig_index = plan.target.loci[0].contig_index;
        let ploidy = plan.get_ploidy(contig_index);
        let encode_rows = |selection: &RowSelection, encoder: &mut RowEncoder| {
            block.visit_rows(selection, is_counted, |key, totals| {
                let totals = VariantTotals::new(&totals.counts, totals.site_count, ploidy.is_unknown(key.span.start));
                encoder.push_row(contig_index, key, totals);
            })
        };
        let mut selection = block.select_rows(interval);
        if contig_index != 0 || plan.target.consequences.annotator.is_some() {
            return encode_rows(&selection, encoder);
        }
        let (segments, end) = (self.select_segments(block, is_counted), selection.indexes.end);
        let first_segment_index = selection.indexes.start.div_ceil(SEGMENT_ROW_COUNT);
        for (index, segment) in (0..).zip(&*segments).skip(first_segment_index as usize) {
            let indexes = index * SEGMENT_ROW_COUNT..block.count_rows().min((index + 1) * SEGMENT_ROW_COUNT);
            if indexes.end > end {
                break;
            }
            selection.indexes.end = indexes.start;
            encode_rows(&selection, encoder);
            selection = RowSelection::from(indexes.end..end);
            encoder.push_encoded_rows(segment.get_or_init(|| {
                EncodedRows::new(plan.target.clone(), |encoder| encode_rows(&indexes.into(), encoder))
            }));
        }
        encode_rows(&selection, encoder);
    }
}
