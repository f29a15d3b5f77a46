//! The cached totals of a shard, which answer a count of all of it and most of a count of a part.
//!
//! Allele counts add up, so each of 16 slices has its own. Carrier sets do not, and one for each slice
//! would be most of the cache. But common variants soon make every carrier of the shard appear, so it
//! suffices to know which runs of slices have them all.

use std::ops::Range;
use std::sync::Arc;

use fedvar_evaluate::{Block, SampleSet, Totals};
use fedvar_protocol::task::{Operation, Selection, TaskAnswer, TaskError};
use futures::future::try_join_all;

use super::cells::{confirm_sources, create_cell_key};
use super::windows::answer_in_windows;
use crate::cache::CacheKey;
use crate::task::context::{PartAnswer, TaskContext};
use crate::task::grid::Grid;

const SLICES_PER_SHARD_SHIFT: u8 = 4;

struct Slice {
    allele_count: u64,
    uncounted_row_count: u32,
    /// The fewest slices from this one on that have every carrier of the shard, or `u8::MAX`.
    saturating_count: u8,
}

/// The totals for one value of `pass_only`.
pub(super) struct ShardTotals {
    carriers: SampleSet,
    slices: Vec<Slice>,
    max_left_shift: u64,
}

pub(super) fn create_slice_grid(shards: Grid) -> Grid {
    Grid { shift: shards.shift.saturating_sub(SLICES_PER_SHARD_SHIFT), ..shards }
}

impl ShardTotals {
    /// `blocks` are those of the shard's slices, with their totals.
    pub fn new(blocks: &[Block], pass_only: bool, max_left_shift: u64) -> Self {
        let totals =
            blocks.iter().map(|block| &block.totals.as_ref().expect("a slice has totals")[usize::from(pass_only)]);
        Self::from_slices(&totals.collect::<Vec<_>>(), max_left_shift)
    }

    fn from_slices(slice_totals: &[&Totals], max_left_shift: u64) -> Self {
        let (mut carriers, mut slices) = (SampleSet::default(), Vec::with_capacity(slice_totals.len()));
        slice_totals.iter().for_each(|totals| carriers.insert_all(&totals.carriers));
        for (index, totals) in slice_totals.iter().enumerate() {
            let mut union = SampleSet::default();
            let last_offset = slice_totals[index..].iter().position(|next_totals| {
                union.insert_all(&next_totals.carriers);
                union == carriers
            });
            slices.push(Slice {
                allele_count: totals.allele_count,
                uncounted_row_count: totals.uncounted_row_count.try_into().unwrap_or(u32::MAX),
                saturating_count: last_offset.map_or(u8::MAX, |offset| offset as u8 + 1),
            });
        }
        Self { carriers, slices, max_left_shift }
    }

    pub fn find(context: &TaskContext, shard: u64) -> Option<Arc<Self>> {
        let key = CacheKey::ShardTotals { cell: create_cell_key(context, shard), pass_only: context.options.pass_only };
        context.get_worker().cache.get_value(&context.access.dataset, key)
    }

    pub fn memory_size(&self) -> usize {
        size_of::<Self>() + size_of_val(self.carriers.as_words()) + size_of_val(&*self.slices)
    }

    /// Returns `None` unless the slices at `indexes` have a hit, and every carrier of the shard.
    ///
    /// An answer without a hit must also tell whether anybody is called, which totals cannot.
    fn sum_slices(&self, indexes: Range<usize>) -> Option<Totals> {
        let slices = &self.slices[indexes];
        let allele_count = slices.iter().map(|slice| slice.allele_count).sum();
        let uncounted_row_count = slices.iter().map(|slice| u64::from(slice.uncounted_row_count)).sum();
        (usize::from(slices.first()?.saturating_count) <= slices.len() && allele_count + uncounted_row_count > 0)
            .then(|| Totals { carriers: self.carriers.clone(), allele_count, uncounted_row_count })
    }
}

/// Answers a count from the totals of `shard`, and reads at most one partial slice at each end.
pub(crate) async fn count_from_totals(
    context: &TaskContext,
    shard: u64,
    selection: Selection,
) -> Result<Option<PartAnswer>, TaskError> {
    let Some(totals) = ShardTotals::find(context, shard).filter(|_| context.select_shared_totals().is_ok()) else {
        return Ok(None);
    };
    let shards = context.get_contig().shards;
    let (slices, interval) = (create_slice_grid(shards), shards.get_interval(shard));
    let parts = slices.split_selection(slices.widen_selection(selection));
    let (whole_slices, edges): (Vec<_>, Vec<_>) = parts.partition(|&(slice, part)| part == slices.select_cell(slice));
    let first_index = whole_slices.first().map_or(0, |(slice, _)| slice - slices.find_cell(interval.start)) as usize;
    let Some(sum) = totals.sum_slices(first_index..first_index + whole_slices.len()) else { return Ok(None) };
    confirm_sources(context, interval, create_cell_key(context, shard)).await?;
    context.get_worker().metrics.shard_hits.inc();
    let read_edge =
        |(_, edge)| Box::pin(async move { answer_in_windows(context, &Operation::Count(edge), edge).await });
    let mut answers = try_join_all(edges.into_iter().map(read_edge)).await?;
    let evaluator = context.create_evaluator();
    let mut answer = evaluator.create_region_answer();
    evaluator.add_totals(&sum, &mut answer);
    answers.push(PartAnswer { value: TaskAnswer::Region(answer), max_left_shift: totals.max_left_shift });
    Ok(Some(PartAnswer::combine(answers)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_answer_only_if_they_have_every_carrier() {
        let create_totals = |index: u32| Totals {
            carriers: [index % 3].into_iter().collect(),
            allele_count: index.into(),
            ..Default::default()
        };
        let slice_totals: Vec<_> = (0..16).map(create_totals).collect();
        let totals = ShardTotals::from_slices(&slice_totals.iter().collect::<Vec<_>>(), 0);
        let count_alleles = |indexes| totals.sum_slices(indexes).map(|counts| counts.allele_count);
        assert_eq!([0..16, 4..7, 4..6, 14..16, 3..3].map(count_alleles), [Some(120), Some(15), None, None, None]);
    }
}
