//! Finds, for all parts of a merged block, the baseline of one small variant.
//!
//! Most datasets have a *plain* baseline at most positions: all covered people are unlisted. A table that is ordered
//! by position tells that with one cache miss for all of them. The others start from a nearby cursor in their tracks.

use std::ops::Range;
use std::sync::Arc;

use fedvar_genome::interval::Interval;

use crate::baseline::{Baseline, TracksCursor};

const TILE_LENGTH: u64 = 16;
const STATES_PER_WORD: usize = 32;
/// Tracks have a cursor, of about half this size, after this many bytes.
const CURSOR_SPACING: u64 = 640;
/// Tracks with more than a byte for this many bases leave hardly any tile plain.
const MAX_SPARSE_TRACK_DENSITY: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TileState {
    /// Plain, and nobody is covered.
    Uncovered,
    /// Plain, with [`PartStates::covered_count`] people.
    Covered,
    Irregular,
}

const TILE_STATES: [TileState; 4] =
    [TileState::Uncovered, TileState::Covered, TileState::Irregular, TileState::Irregular];

#[derive(Clone, Copy)]
enum StateSource {
    Uniform(TileState),
    Column(u32),
}

#[derive(Clone, Copy)]
struct PartStates {
    covered_count: u32,
    source: StateSource,
}

pub(crate) struct BaselineIndex {
    interval: Interval,
    parts: Vec<PartStates>,
    /// By tile, `word_count` words with two bits for each column.
    states: Vec<u64>,
    word_count: usize,
    /// By part, ascending positions with a cursor that is there.
    cursors: Vec<Arc<[(u64, TracksCursor)]>>,
}

/// Returns the tiles of `interval` that `bases` overlap.
fn find_tiles(interval: Interval, bases: Interval) -> Range<usize> {
    let find_tile = |position: u64| ((position - interval.start) / TILE_LENGTH) as usize;
    interval.intersect(bases).map_or(0..0, |bases| find_tile(bases.start)..find_tile(bases.end) + 1)
}

/// Returns the people of [`TileState::Covered`] and the state of each tile, or `None` if the tracks are malformed.
fn classify_tiles(baseline: &Baseline, interval: Interval) -> Option<(u32, Vec<TileState>)> {
    let (mut states, mut covered_count) = (vec![TileState::Uncovered; find_tiles(interval, interval).len()], 0);
    let mut start = interval.start;
    while start <= interval.end {
        let run = Interval::new(start, baseline.coverage.find_next_edge(start).min(interval.end));
        let state = match baseline.count_unlisted_people(start) {
            Some(0) => TileState::Uncovered,
            Some(count) if [0, count].contains(&covered_count) => {
                covered_count = count;
                TileState::Covered
            }
            _ => TileState::Irregular,
        };
        let tiles = find_tiles(interval, run);
        let is_first_mixed = !(start - interval.start).is_multiple_of(TILE_LENGTH) && states[tiles.start] != state;
        states[tiles.clone()].fill(state);
        if is_first_mixed {
            states[tiles.start] = TileState::Irregular;
        }
        start = run.end + 1;
    }
    let mut mark_irregular = |bases| states[find_tiles(interval, bases)].fill(TileState::Irregular);
    let mut untracked_start = if baseline.tracks.is_empty() { interval.end + 1 } else { interval.start };
    for tracks in &baseline.tracks {
        let Some(bases) = tracks.interval.intersect(interval) else { continue };
        if untracked_start < bases.start {
            mark_irregular(Interval::new(untracked_start, bases.start - 1));
        }
        untracked_start = bases.end + 1;
        match tracks.bytes.len() as u64 * MAX_SPARSE_TRACK_DENSITY > tracks.interval.base_count() {
            true => mark_irregular(bases),
            false => tracks.visit_runs(bases, |_, run| mark_irregular(run))?,
        }
    }
    if untracked_start <= interval.end {
        mark_irregular(Interval::new(untracked_start, interval.end));
    }
    Some((covered_count, states))
}

/// Stops at the first error, which a lookup then meets too.
fn place_cursors(baseline: &Baseline, interval: Interval) -> Vec<(u64, TracksCursor)> {
    let is_ordered = baseline.tracks.is_sorted_by(|left, right| left.interval.end < right.interval.start);
    assert!(is_ordered, "the tracks of a baseline are ascending and disjoint");
    let (mut cursors, mut cursor) = (Vec::new(), TracksCursor::default());
    for tracks in baseline.tracks.iter().filter(|tracks| tracks.bytes.len() as u64 > 2 * CURSOR_SPACING) {
        let Some(bases) = tracks.interval.intersect(interval) else { continue };
        let distance = (bases.base_count() * CURSOR_SPACING).div_ceil(tracks.bytes.len() as u64).max(4 * TILE_LENGTH);
        for position in (bases.start..=bases.end).step_by(distance as usize).skip(1) {
            if baseline.as_view().skip_to_position(&mut cursor, position).is_err() {
                return cursors;
            }
            cursors.push((position, cursor.clone()));
        }
    }
    cursors
}

impl BaselineIndex {
    /// Returns an index without parts.
    pub fn new(interval: Interval) -> Self {
        Self { interval, parts: Vec::new(), states: Vec::new(), word_count: 0, cursors: Vec::new() }
    }

    /// Returns the index of `baselines`. Each has its part in this index, if it has one, and then keeps its column.
    pub fn replace_parts(&self, baselines: &[(Option<usize>, &Baseline)]) -> Self {
        let (interval, mut is_kept) = (self.interval, vec![false; self.word_count * STATES_PER_WORD]);
        for part in baselines.iter().filter_map(|entry| Some(self.parts[entry.0?])) {
            if let StateSource::Column(column) = part.source {
                is_kept[column as usize] = true;
            }
        }
        let mut free_columns = (0..).filter(|&column| is_kept.get(column) != Some(&true));
        let (mut parts, mut columns, mut cursors) = (Vec::new(), Vec::new(), Vec::new());
        for &(kept_index, baseline) in baselines {
            if let Some(index) = kept_index {
                parts.push(self.parts[index]);
                cursors.push(self.cursors[index].clone());
                continue;
            }
            let (covered_count, states) = classify_tiles(baseline, interval).unwrap_or((0, vec![TileState::Irregular]));
            let source = if states.iter().fold(true, |is_uniform, &state| is_uniform & (state == states[0])) {
                StateSource::Uniform(states[0])
            } else {
                let column = free_columns.next().expect("the range has no end");
                columns.push((column, states));
                StateSource::Column(column as u32)
            };
            parts.push(PartStates { covered_count, source });
            cursors.push(place_cursors(baseline, interval).into());
        }
        let word_count = self.word_count.max(columns.last().map_or(0, |(column, _)| column / STATES_PER_WORD + 1));
        let mut states = Vec::with_capacity(word_count * find_tiles(interval, interval).len());
        for tile in find_tiles(interval, interval) {
            states.extend_from_slice(&self.states[tile * self.word_count..][..self.word_count]);
            states.resize((tile + 1) * word_count, 0);
        }
        for (column, tile_states) in columns {
            let (word_index, shift) = (column / STATES_PER_WORD, column % STATES_PER_WORD * 2);
            for (words, state) in states.chunks_mut(word_count).zip(tile_states) {
                words[word_index] = words[word_index] & !(3 << shift) | (state as u64) << shift;
            }
        }
        Self { interval, parts, states, word_count, cursors }
    }

    /// Returns the tiles of `bases`, unless some of those are outside the block.
    pub fn find_tiles(&self, bases: Interval) -> Option<Range<usize>> {
        self.interval.contains(bases).then(|| find_tiles(self.interval, bases))
    }

    /// Returns the covered people of a part, if its baseline is plain and the same at every base of `tiles`.
    #[inline]
    pub fn count_unlisted_people(&self, part_index: usize, mut tiles: Range<usize>) -> Option<u32> {
        let PartStates { covered_count, source } = self.parts[part_index];
        let state = match source {
            StateSource::Uniform(state) => state,
            StateSource::Column(column) => {
                let (word_index, shift) = (column as usize / STATES_PER_WORD, column as usize % STATES_PER_WORD * 2);
                let get_state =
                    |tile| TILE_STATES[(self.states[tile * self.word_count + word_index] >> shift & 3) as usize];
                let first_state = get_state(tiles.next()?);
                tiles.all(|tile| get_state(tile) == first_state).then_some(first_state)?
            }
        };
        match state {
            TileState::Uncovered => Some(0),
            TileState::Covered => Some(covered_count),
            TileState::Irregular => None,
        }
    }

    /// Returns a cursor in the tracks of a part that has not passed `position`.
    pub fn find_cursor(&self, part_index: usize, position: u64) -> TracksCursor {
        let cursors = &self.cursors[part_index];
        let earlier_cursors = &cursors[..cursors.partition_point(|entry| entry.0 <= position)];
        earlier_cursors.last().map(|entry| entry.1.clone()).unwrap_or_default()
    }

    pub fn memory_size(&self) -> usize {
        let cursor_size: usize =
            self.cursors.iter().flat_map(|cursors| cursors.iter()).map(|(_, cursor)| cursor.memory_size()).sum();
        size_of_val(&*self.parts) + size_of_val(&*self.states) + size_of_val(&*self.cursors) + cursor_size
    }
}
