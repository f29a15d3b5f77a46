//! Derives the Keys and KeyCounts pages of a part of a summary from its blocks.

use std::ops::ControlFlow;

use bytes::Bytes;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};

use super::chunk::{ChunkContent, Key};
use super::clusters::{Cluster, ClusterLists, list_clusters};
use super::counts::encode_counts_page;
use super::table::ChunkWriter;
use super::witnesses::list_runs;
use crate::block::Block;
use crate::strata::Strata;
use crate::track_steps::{MAX_COUNTED_BASE_COUNT, TrackStep, merge_steps};
use crate::{EvaluateError, KeyBits, Selection, visit_all_rows};

const KEYS_PER_CHUNK: usize = 64;
/// A page has the interval of this many Counts pages, so each of those can be unpacked from one.
const BLOCKS_PER_PAGE: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedKeyPage {
    /// The start of its interval. The content does not depend on it.
    pub start: u64,
    pub keys: Bytes,
    pub counts: Bytes,
}

/// `counts` and `calls` are the Counts pages and the Calls pages of one interval, which the result tiles too.
pub fn encode_key_pages(
    strata: &Strata,
    counts: &[Block],
    calls: &[Block],
) -> Result<Vec<EncodedKeyPage>, EvaluateError> {
    let ClusterLists { pairs, others } = list_clusters(calls, enclose_blocks(counts), strata.number_count())?;
    let mut clusters = [&pairs, &others].map(|clusters| ClusterCursor { clusters, current: Vec::new() });
    counts.chunks(BLOCKS_PER_PAGE).map(|blocks| encode_page(strata, blocks, &mut clusters)).collect()
}

fn enclose_blocks(blocks: &[Block]) -> Interval {
    blocks[0].interval.enclose(blocks[blocks.len() - 1].interval)
}

/// Selects the clusters of consecutive chunks.
struct ClusterCursor<'a> {
    clusters: &'a [Cluster],
    current: Vec<Cluster>,
}

impl ClusterCursor<'_> {
    fn select_clusters(&mut self, interval: Interval) -> &[Cluster] {
        let count = self.clusters.iter().take_while(|cluster| cluster.interval.start <= interval.end).count();
        self.current.extend(self.clusters.split_off(..count).unwrap_or_default());
        self.current.retain(|cluster| cluster.interval.end >= interval.start);
        &self.current
    }
}

/// Returns the merged steps of the tracks of `blocks`, with those that the last holds after its end.
fn list_steps(strata: &Strata, blocks: &[Block]) -> Result<Vec<TrackStep>, EvaluateError> {
    let mut steps = Vec::new();
    for (block, part) in Block::divide_interval(blocks, enclose_blocks(blocks).extend_right(MAX_COUNTED_BASE_COUNT)) {
        for tracks in block.compute_tracks(block.interval, strata, None)? {
            tracks.list_steps(part, None, &mut steps).ok_or_else(|| block.describe_malformed())?;
        }
    }
    // The stable sort merges the ascending runs.
    steps.sort();
    merge_steps(&mut steps);
    Ok(steps)
}

fn encode_page(
    strata: &Strata,
    blocks: &[Block],
    [pairs, clusters]: &mut [ClusterCursor<'_>; 2],
) -> Result<EncodedKeyPage, EvaluateError> {
    let (interval, steps) = (enclose_blocks(blocks), list_steps(strata, blocks)?);
    // With blocks, nearly every base has tracks. Otherwise a mark costs less than the run of a key.
    let marked_intervals = if strata.has_blocks() { Vec::new() } else { Block::list_track_intervals(blocks)? };
    let (mut rows, mut keys) = (Vec::new(), Vec::new());
    visit_all_rows(blocks, Selection::overlapping(interval), |row| {
        let is_small = !row.key.is_possible() && TypeSet::SMALL.contains(row.key.classify());
        let may_have_tracks = is_small && overlaps_any(&marked_intervals, row.key.span);
        keys.push(Key { key: row.key, bits: KeyBits::from_row(&row)?, may_have_tracks });
        rows.push(row);
        Ok(ControlFlow::Continue(()))
    })?;
    let runs = list_runs(strata, interval, &steps, rows.iter().zip(keys.iter().map(|key| key.may_have_tracks)))?;

    let (mut writer, mut row_indexes, mut chunk_indexes) = (ChunkWriter::default(), Vec::new(), Vec::<usize>::new());
    let (mut start, mut next_index) = (interval.start, 0);
    while start <= interval.end {
        chunk_indexes.retain(|&index| keys[index].key.get_certain_interval().end >= start);
        let min_end_index = keys.len().min(next_index + KEYS_PER_CHUNK.max(chunk_indexes.len()));
        let last_position = keys[next_index..min_end_index].last().map_or(start, |key| key.key.span.start.max(start));
        let end_index = keys.partition_point(|key| key.key.span.start <= last_position);
        chunk_indexes.extend(std::mem::replace(&mut next_index, end_index)..end_index);
        let chunk_interval = Interval::new(start, if end_index == keys.len() { interval.end } else { last_position });
        let content = ChunkContent {
            interval: chunk_interval,
            first_index: row_indexes.len(),
            keys: &Vec::from_iter(chunk_indexes.iter().map(|&index| keys[index])),
            pairs: pairs.select_clusters(chunk_interval),
            clusters: clusters.select_clusters(chunk_interval),
            runs: &runs,
        };
        writer.start_chunk(start - interval.start);
        content.encode(&mut writer.content);
        row_indexes.extend(&chunk_indexes);
        start = chunk_interval.end + 1;
    }
    let mut page = Vec::new();
    writer.finish(&mut page);
    let counts = encode_counts_page(interval, &rows, &row_indexes, steps)?.into();
    Ok(EncodedKeyPage { start: interval.start, keys: page.into(), counts })
}
