//! Encodes the pages of one interval of a contig. Parts are independent, so they can be encoded in parallel.

use std::ops::ControlFlow;

use bytes::Bytes;
use fedvar_evaluate::{
    Block, BlockBuilder, BlockOptions, CallSpans, Detail, EvaluateError, KeyBits, RowKey, Selection, Strata,
    mark_clustered_rows, visit_all_rows,
};
use fedvar_genome::interval::{Interval, complement, intersect_intervals, merge_intervals, overlaps_any};
use serde::{Deserialize, Serialize};

use super::Dosages;
use super::keys::encode_pages;
use super::saturation::find_saturated_intervals;

/// A variant costs one Counts page.
const COUNTS_PAGE_SIZE: usize = 4 << 10;
/// A Calls page has a byte for each person, because it starts with everybody's callability, and at least this size.
const MIN_CALLS_PAGE_SIZE: usize = 4 << 10;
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

/// The pages of each section tile `interval`. Their content does not depend on where that starts.
#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedPart {
    pub interval: Interval,
    /// Contains the certain interval of every variant that starts in the part.
    pub extent: Option<Interval>,
    /// The start of each page's interval, and its content.
    pub keys: Vec<(u64, Bytes)>,
    /// They have totals.
    pub counts: Vec<Block>,
    pub calls: Vec<Block>,
    /// Empty if they equal `calls`.
    pub high_quality_calls: Vec<Block>,
    /// Ascending. The last is that of the whole part.
    pub checkpoints: Vec<DosageCheckpoint>,
    /// Ascending intervals in which everybody carries a variant, without and with `pass_only`.
    pub saturated_intervals: [Vec<Interval>; 2],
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

    /// Takes the arguments of [`Self::build`] again, with `spans` for [`fedvar_evaluate::CallFilter::HighQuality`].
    pub fn add_high_quality_calls<E>(
        &mut self,
        strata: &Strata,
        spans: &CallSpans,
        add_rows: impl FnOnce(&mut BlockBuilder<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let options = BlockOptions { detail: Detail::Calls, size: compute_calls_page_size(strata), has_totals: false };
        let mut builder = BlockBuilder::new(strata, self.interval, spans, &[options]);
        add_rows(&mut builder)?;
        self.high_quality_calls = builder.finish().swap_remove(0);
        Ok(())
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
            keys: Vec::new(),
            counts,
            calls,
            high_quality_calls: Vec::new(),
            checkpoints: Vec::new(),
            saturated_intervals,
        };
        part.encode_keys(strata).expect("the blocks were just encoded");
        part.sum_dosages(strata.number_count(), calls_page_size).expect("the blocks were just encoded");
        Ok(part)
    }

    fn encode_keys(&mut self, strata: &Strata) -> Result<(), EvaluateError> {
        let (mut keys, marks) = (Vec::new(), mark_clustered_rows(&self.calls, self.interval, strata.number_count())?);
        let mut marks = marks.into_iter();
        // With blocks, every miss is read. Otherwise the keys must show where the tracks can change an answer.
        let track_intervals = if strata.has_blocks() { Vec::new() } else { Block::list_track_intervals(&self.counts)? };
        visit_all_rows(&self.counts, Selection::overlapping(self.interval), |row| {
            let (bits, may_be_clustered) =
                (KeyBits::from_row(&row)?, row.key.is_possible() || marks.next() != Some(false));
            keys.push((
                row.key,
                bits,
                may_be_clustered,
                bits.may_have_tracks(&row.key) && overlaps_any(&track_intervals, row.key.span),
            ));
            Ok(ControlFlow::Continue(()))
        })?;
        let spans =
            keys.iter().map(|(key, ..)| key.get_certain_interval()).filter(|span| span.start >= self.interval.start);
        self.extent = spans.reduce(Interval::enclose);
        if !track_intervals.is_empty() {
            let key_spans = keys.iter().filter(|(.., has_tracks)| *has_tracks).map(|(key, ..)| key.span);
            let other_bases = complement(&merge_intervals(key_spans.collect()));
            let spans = intersect_intervals(&track_intervals, &other_bases);
            keys.extend(spans.into_iter().map(|span| (RowKey::from_invariant_span(span), KeyBits::TRACKS, true, true)));
            keys.sort_by_key(|(key, ..)| key.span.start);
        }
        self.keys = encode_pages(self.interval.start, &keys);
        Ok(())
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
