//! Encodes the pages of one interval of a contig. Parts are independent, so they can be encoded in parallel.

use std::ops::ControlFlow;

use fedvar_evaluate::{
    Block, BlockBuilder, BlockOptions, CallSpans, Detail, EncodedKeyPage, EvaluateError, Selection, Strata,
    encode_key_pages, visit_all_rows,
};
use fedvar_genome::interval::Interval;
use serde::{Deserialize, Serialize};

use super::saturation::find_saturated_intervals;
use super::{Dosages, PartEntries};

/// A variant costs one Counts page.
const COUNTS_PAGE_SIZE: usize = 4 << 10;
/// A Calls page has a byte for each person, because it starts with everybody's callability, and at least this size.
const MIN_CALLS_PAGE_SIZE: usize = 4 << 10;
/// A count costs one RegionCounts page at each edge.
const MIN_REGION_COUNTS_PAGE_SIZE: usize = 4 << 10;
/// Dosages, of about two bytes a person, follow this many Calls pages of rows, or twice as many of any content.
const PAGES_PER_CHECKPOINT: usize = 4;

fn compute_calls_page_size(strata: &Strata) -> usize {
    MIN_CALLS_PAGE_SIZE.max(strata.number_count() as usize)
}

/// The dosages of a part's variants before one of its Calls pages, without and with `pass_only`.
#[derive(Clone, Serialize, Deserialize)]
pub struct DosageCheckpoint {
    /// An index into [`EncodedPart::calls`], or its length for the whole part.
    pub page_index: usize,
    pub dosages: [Dosages; 2],
}

/// The input of the RegionCounts pages of one part, which also depend on the earlier parts.
#[derive(Clone)]
pub struct PartRegionCounts {
    pub unfiltered: PartEntries,
    /// `None` if they equal `unfiltered`.
    pub passing: Option<PartEntries>,
    pub min_page_size: usize,
}

/// The pages of each section tile `interval`. Their content does not depend on where that starts.
#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedPart {
    pub interval: Interval,
    /// Contains the certain interval of every variant that starts in the part.
    pub extent: Option<Interval>,
    /// One of its blocks, for any filter of calls, can have a [`fedvar_evaluate::RepeatRow`].
    pub has_repeat_rows: bool,
    pub keys: Vec<EncodedKeyPage>,
    /// They have totals.
    pub counts: Vec<Block>,
    pub calls: Vec<Block>,
    /// Empty if they equal `calls`.
    pub high_quality_calls: Vec<Block>,
    /// Empty if they equal the pages for [`fedvar_evaluate::CallFilter::HighQuality`].
    pub haploid_high_quality_calls: Vec<Block>,
    /// Ascending. The last is that of the whole part.
    pub checkpoints: Vec<DosageCheckpoint>,
    /// Ascending intervals in which everybody carries a variant, without and with `pass_only`.
    pub saturated_intervals: [Vec<Interval>; 2],
    /// All parts of a contig have them, or none.
    #[serde(skip)]
    pub region_counts: Option<PartRegionCounts>,
}

impl EncodedPart {
    /// `add_rows` adds every variant that overlaps `interval`, also those that start before it.
    pub fn build<E>(
        strata: &Strata,
        interval: Interval,
        spans: &CallSpans,
        add_rows: impl FnOnce(&mut BlockBuilder<'_>) -> Result<(), E>,
    ) -> Result<Self, E> {
        Self::build_with_page_sizes(
            [COUNTS_PAGE_SIZE, compute_calls_page_size(strata)],
            strata,
            interval,
            spans,
            add_rows,
        )
    }

    /// Returns the Calls pages for another [`fedvar_evaluate::CallFilter`], from the arguments of [`Self::build`] with
    /// the `spans` for it.
    pub fn build_filtered_calls<E>(
        &mut self,
        strata: &Strata,
        spans: &CallSpans,
        add_rows: impl FnOnce(&mut BlockBuilder<'_>) -> Result<(), E>,
    ) -> Result<Vec<Block>, E> {
        let options = BlockOptions { detail: Detail::Calls, size: compute_calls_page_size(strata), has_totals: false };
        let mut builder = BlockBuilder::new(strata, self.interval, spans, &[options]);
        add_rows(&mut builder)?;
        self.has_repeat_rows |= spans.has_long_repeats(self.interval);
        Ok(builder.finish().swap_remove(0))
    }

    /// Sets [`Self::region_counts`], which only the summary of a dataset can use.
    pub fn add_region_counts(&mut self, strata: &Strata) -> &mut PartRegionCounts {
        let entries = PartEntries::collect(self.interval, &self.calls, strata.number_count());
        let (unfiltered, passing) = entries.expect("the blocks were encoded here");
        self.region_counts.insert(PartRegionCounts { unfiltered, passing, min_page_size: MIN_REGION_COUNTS_PAGE_SIZE })
    }

    /// Does the same as [`Self::build`] with other sizes of the Counts pages and the Calls pages.
    pub fn build_with_page_sizes<E>(
        [counts_page_size, calls_page_size]: [usize; 2],
        strata: &Strata,
        interval: Interval,
        spans: &CallSpans,
        add_rows: impl FnOnce(&mut BlockBuilder<'_>) -> Result<(), E>,
    ) -> Result<Self, E> {
        let options = [
            BlockOptions { detail: Detail::Counts, size: counts_page_size, has_totals: true },
            BlockOptions { detail: Detail::Calls, size: calls_page_size, has_totals: false },
        ];
        let mut builder = BlockBuilder::new(strata, interval, spans, &options);
        add_rows(&mut builder)?;
        let [counts, calls]: [Vec<Block>; 2] = builder.finish().try_into().expect("each option has one list");
        let saturated_intervals = find_saturated_intervals(strata, &calls).expect("the blocks were just encoded");
        let mut part = Self {
            interval,
            extent: None,
            has_repeat_rows: spans.has_long_repeats(interval),
            keys: Vec::new(),
            counts,
            calls,
            high_quality_calls: Vec::new(),
            haploid_high_quality_calls: Vec::new(),
            checkpoints: Vec::new(),
            saturated_intervals,
            region_counts: None,
        };
        part.encode_keys(strata).expect("the blocks were just encoded");
        part.sum_dosages(strata.number_count(), calls_page_size).expect("the blocks were just encoded");
        Ok(part)
    }

    fn encode_keys(&mut self, strata: &Strata) -> Result<(), EvaluateError> {
        self.keys = encode_key_pages(strata, &self.counts, &self.calls)?;
        visit_all_rows(&self.counts, Selection::starting_in(self.interval), |row| {
            let span = row.key.get_certain_interval();
            self.extent = Some(self.extent.map_or(span, |extent| extent.enclose(span)));
            Ok(ControlFlow::Continue(()))
        })
    }

    fn sum_dosages(&mut self, number_count: u32, page_size: usize) -> Result<(), EvaluateError> {
        let (mut dosages, mut weighted_size) = ([Dosages::new(number_count), Dosages::new(number_count)], 0);
        for (page_index, block) in (1..).zip(&self.calls) {
            Dosages::add_block(&mut dosages, block)?;
            weighted_size += (block.measure_rows() + block.content.len()) / 2;
            if weighted_size >= PAGES_PER_CHECKPOINT * page_size || page_index == self.calls.len() {
                self.checkpoints.push(DosageCheckpoint { page_index, dosages: dosages.clone() });
                weighted_size = 0;
            }
        }
        Ok(())
    }
}
