//! The totals of everybody over the rows of a selection, and what a block that is counted often remembers of them.

use std::ops::{ControlFlow, Range};
use std::sync::OnceLock;

use fedvar_genome::interval::Interval;

use super::{Block, RowReader, Totals};
use crate::sample_set::SampleSet;
use crate::{EvaluateError, Selection, visit_rows};

/// A slice has at least this many bytes of rows, and at least those of a bitmap of all people.
const MIN_SLICE_SIZE: usize = 512;

/// Consecutive rows of a block.
#[derive(Debug)]
struct Slice {
    /// Offsets into the block's encoded rows.
    range: Range<usize>,
    /// The position that the first row is relative to.
    base_position: u64,
    /// From the start of the first row to that of the last.
    starts: Interval,
    max_end: u64,
    /// Set by the first count that selects all of the rows.
    totals: OnceLock<Totals>,
}

/// The totals of the slices of one block, for one value of `pass_only`. Counts fill it, and later ones decode sets
/// only in the slices at their edges (journal/read-cost.md).
#[derive(Debug, Default)]
pub struct SliceTotals(OnceLock<Result<Vec<Slice>, EvaluateError>>);

impl SliceTotals {
    /// Returns an upper bound of the memory for a block of `block_size` bytes and a dataset with `number_count`.
    pub fn compute_max_size(block_size: usize, number_count: u32) -> usize {
        let bitmap_size = number_count.div_ceil(64) as usize * 8;
        (block_size / bitmap_size.max(MIN_SLICE_SIZE) + 1) * (size_of::<Slice>() + bitmap_size)
    }
}

impl Block {
    /// Returns the totals of everybody over the rows of `selection`. They have carriers only with the dataset's
    /// `number_count`.
    #[inline(never)]
    pub(crate) fn sum_rows(
        &self,
        selection: Selection,
        pass_only: bool,
        number_count: Option<u32>,
    ) -> Result<Totals, EvaluateError> {
        let create_totals =
            || Totals { carriers: SampleSet::with_capacity(number_count.unwrap_or(0)), ..Totals::default() };
        let mut totals = create_totals();
        let Some((slice_totals, people_count)) = self.slice_totals.as_ref().zip(number_count) else {
            visit_rows(std::slice::from_ref(self), selection, |row| {
                row.add_to_totals(pass_only, number_count, &mut totals).map(ControlFlow::Continue)
            })?;
            return Ok(totals);
        };
        let encoded_rows = self.read_rows()?.input;
        let add_selected_rows = |slice: &Slice, totals: &mut Totals| {
            let input = &encoded_rows[slice.range.clone()];
            let mut rows = RowReader { input, position: slice.base_position, detail: self.detail };
            while let Some(row) = rows.read_row()? {
                if selection.selects(row.key.get_certain_interval()) {
                    row.add_to_totals(pass_only, number_count, totals)?;
                }
            }
            Ok(())
        };
        for slice in slice_totals.0.get_or_init(|| self.divide_rows(people_count)).as_ref().map_err(|&error| error)? {
            if selection.interval.contains(slice.starts) && slice.starts.start >= selection.min_position {
                let mut new_totals = Totals::default();
                if slice.totals.get().is_none() {
                    new_totals = create_totals();
                    add_selected_rows(slice, &mut new_totals)?;
                }
                totals.add_totals(slice.totals.get_or_init(|| new_totals));
            } else if selection.interval.overlaps(Interval::new(slice.starts.start, slice.max_end)) {
                add_selected_rows(slice, &mut totals)?;
            }
        }
        Ok(totals)
    }

    fn divide_rows(&self, number_count: u32) -> Result<Vec<Slice>, EvaluateError> {
        let (mut rows, mut slices) = (self.read_rows()?, Vec::<Slice>::new());
        let (size, min_slice_size) = (rows.input.len(), MIN_SLICE_SIZE.max(number_count.div_ceil(64) as usize * 8));
        loop {
            let (offset, base_position) = (size - rows.input.len(), rows.position);
            let Some(row) = rows.read_row()? else { return Ok(slices) };
            let (span, end_offset) = (row.key.get_certain_interval(), size - rows.input.len());
            match slices.last_mut().filter(|slice| slice.range.len() < min_slice_size) {
                _ if span.start > self.interval.end => return Err(self.describe_malformed()),
                Some(slice) => {
                    (slice.range.end, slice.starts.end, slice.max_end) =
                        (end_offset, span.start, slice.max_end.max(span.end))
                }
                None => slices.push(Slice {
                    range: offset..end_offset,
                    base_position,
                    starts: Interval::new(span.start, span.start),
                    max_end: span.end,
                    totals: OnceLock::new(),
                }),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use fedvar_genome::variant::Variant;

    use super::*;
    use crate::{BlockBuilder, BlockOptions, Call, Detail, FileProfile, Genotype, PersonNumber, RowKey, Strata};

    #[test]
    fn slices_give_the_totals_of_the_selected_rows() {
        let (strata, interval) = (Strata::from_file(FileProfile::COHORT, 3000), Interval::new(50, 1000));
        let spans = Default::default();
        let mut builder = BlockBuilder::new(&strata, interval, &spans, &[BlockOptions::undivided(Detail::Calls)]);
        let mut rows = Vec::new();
        for person in 0..2000 {
            let position = u64::from(person / 2);
            let end = position + if person % 97 == 0 { 300 } else { 0 };
            let variant =
                Variant { position, reference: "A".into(), alternate: ["<DEL>", "C"][person as usize % 2].into(), end };
            if variant.span().overlaps(interval) {
                builder.add_call(PersonNumber(person), Call::new(Genotype::HOMOZYGOUS, person % 5 > 0));
                builder.end_row(RowKey::new(&variant, Default::default()));
                rows.push((variant.span(), person));
            }
        }
        let mut block = builder.finish().remove(0).remove(0);
        for pass_only in [false, true] {
            let slice_totals = block.slice_totals.insert(Arc::default()).clone();
            for start in 50..1000 {
                let interval = Interval::new(start, start + start * 37 % 200);
                let selection = Selection { interval, min_position: [0, start - 40, start + 30][start as usize % 3] };
                let is_counted =
                    |row: &&(Interval, u32)| selection.selects(row.0) && (!pass_only || !row.1.is_multiple_of(5));
                let carriers: SampleSet = rows.iter().filter(is_counted).map(|row| row.1).collect();
                let expected = Totals { allele_count: 2 * carriers.count_samples(), carriers, uncounted_row_count: 0 };
                assert_eq!(block.sum_rows(selection, pass_only, Some(3000)), Ok(expected), "{selection:?}");
            }
            let slices = slice_totals.0.get().unwrap().as_ref().unwrap();
            assert!(slices.iter().filter(|slice| slice.totals.get().is_some()).count() > 20);
        }
    }
}
