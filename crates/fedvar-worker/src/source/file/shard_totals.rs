//! The cached totals of a shard, which answer a count of all of it and most of a count of a part.
//!
//! Allele counts add up, so each of 16 slices has its own. Carrier sets do not, and one for each slice
//! would be most of the cache. But common variants soon make every carrier of the shard appear, so it
//! suffices to know which runs of slices have them all.

use std::ops::Range;

use fedvar_evaluate::sample_set::SampleSet;
use fedvar_protocol::task::{Operation, RegionCounts, Selection, TaskAnswer, TaskError};
use futures::future::try_join_all;

use crate::cache::CacheKey;
use crate::source::file::records::{ContigReader, PartAnswer};
use crate::task::execute::combine_answers;
use crate::task::grid::Grid;

const SLICES_PER_SHARD_SHIFT: u8 = 4;

struct Slice {
    allele_count: u64,
    has_uncounted_evidence: bool,
    /// The fewest slices from this one on that have every carrier of the shard, or `u8::MAX`.
    saturating_count: u8,
}

pub(crate) struct ShardTotals {
    carriers: SampleSet,
    slices: Box<[Slice]>,
    max_left_shift: u64,
}

fn create_slice_grid(shards: Grid) -> Grid {
    Grid { shift: shards.shift.saturating_sub(SLICES_PER_SHARD_SHIFT), ..shards }
}

impl ShardTotals {
    pub fn new(
        shards: Grid,
        shard: u64,
        max_left_shift: u64,
        count_region: impl Fn(Selection) -> RegionCounts,
    ) -> Self {
        let selections = create_slice_grid(shards).split_selection(shards.select_cell(shard));
        let counts: Vec<_> = selections.map(|(_, selection)| count_region(selection)).collect();
        let mut carriers = SampleSet::default();
        counts.iter().for_each(|slice| carriers.insert_all(&slice.carriers));
        let describe_slice = |(index, slice): (usize, &RegionCounts)| {
            let mut union = SampleSet::default();
            let last_offset = counts[index..].iter().position(|next_slice| {
                union.insert_all(&next_slice.carriers);
                union == carriers
            });
            Slice {
                allele_count: slice.allele_count,
                has_uncounted_evidence: slice.has_uncounted_evidence,
                saturating_count: last_offset.map_or(u8::MAX, |offset| offset as u8 + 1),
            }
        };
        Self { slices: counts.iter().enumerate().map(describe_slice).collect(), carriers, max_left_shift }
    }

    pub fn memory_size(&self) -> usize {
        size_of::<Self>() + size_of_val(self.carriers.as_words()) + size_of_val(&*self.slices)
    }

    /// Returns `None` unless the slices at `indexes` have every carrier of the shard.
    fn count_slices(&self, indexes: Range<usize>) -> Option<RegionCounts> {
        let slices = &self.slices[indexes];
        (usize::from(slices.first()?.saturating_count) <= slices.len()).then(|| RegionCounts {
            carriers: self.carriers.clone(),
            allele_count: slices.iter().map(|slice| slice.allele_count).sum(),
            has_uncounted_evidence: slices.iter().any(|slice| slice.has_uncounted_evidence),
        })
    }
}

impl ContigReader {
    /// Answers a count from the totals of `shard`, and reads at most one partial slice at each end.
    pub async fn count_from_totals(&self, shard: u64, selection: Selection) -> Result<Option<PartAnswer>, TaskError> {
        let (key, shards) = (self.create_cell_key(shard), self.get_contig().shards);
        let totals = self.get_worker().cache.get_value::<ShardTotals>(&self.access.dataset, CacheKey::ShardTotals(key));
        let Some(totals) = totals else { return Ok(None) };
        let (slices, interval) = (create_slice_grid(shards), shards.get_interval(shard));
        let (whole_slices, edges): (Vec<_>, Vec<_>) =
            slices.split_selection(selection).partition(|&(slice, part)| part == slices.select_cell(slice));
        let first_index =
            whole_slices.first().map_or(0, |(slice, _)| slice - slices.find_cell(interval.start)) as usize;
        let Some(counts) = totals.count_slices(first_index..first_index + whole_slices.len()) else { return Ok(None) };
        self.confirm_sources(interval.extend_right(key.right_margin)).await?;
        self.get_worker().metrics.shard_hits.inc();
        let read_edge =
            |(_, edge)| Box::pin(async move { self.answer_in_windows(&Operation::Count(edge), edge).await });
        let mut answers = try_join_all(edges.into_iter().map(read_edge)).await?;
        answers.push(PartAnswer { value: TaskAnswer::Count(counts), max_left_shift: totals.max_left_shift });
        Ok(Some(combine_answers(answers)))
    }
}

#[cfg(test)]
mod tests {
    use fedvar_genome::interval::Interval;

    use super::*;

    #[test]
    fn slices_answer_only_if_they_have_every_carrier() {
        // Slice `n` holds position `n + 1`, whose one carrier is sample `n % 3`.
        let count_region = |selection: Selection| {
            let index = selection.interval.start.max(1) - 1;
            RegionCounts {
                carriers: [index as u32 % 3].into_iter().collect(),
                allele_count: index,
                ..Default::default()
            }
        };
        let totals = ShardTotals::new(Grid { extent: Interval::new(1, 64), shift: 4 }, 0, 0, count_region);
        let count_alleles = |indexes| totals.count_slices(indexes).map(|counts| counts.allele_count);
        assert_eq!([0..16, 4..7, 4..6, 14..16, 3..3].map(count_alleles), [Some(120), Some(15), None, None, None]);
    }
}
