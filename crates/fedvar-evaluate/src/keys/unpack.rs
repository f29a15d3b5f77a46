//! Rebuilds a Counts block from a Keys page and its KeyCounts page.

use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{write_byte_string, write_varint};

use super::KeyPage;
use super::chunk::{Chunk, Key};
use super::counts::CountsPage;
use super::table::ChunkTable;
use crate::Selection;
use crate::block::{Block, Detail};
use crate::callability::Callability;
use crate::track::TrackEncoder;
use crate::track_steps::{MAX_COUNTED_BASE_COUNT, TrackStep};

/// A chunk has about 64 rows of 10 to 16 bytes.
const TYPICAL_CHUNK_SIZE: usize = 1 << 10;

/// Returns the block of `interval`, a part of that of `page`, with [`Detail::Counts`] and without totals.
/// Returns `None` if the page lacks its counts, is malformed, or names more than `stratum_count` strata.
pub fn unpack_block(page: KeyPage<'_>, interval: Interval, stratum_count: usize) -> Option<Block> {
    page.interval.contains(interval).then(|| unpack_part(page, interval, u64::MAX, stratum_count))?
}

/// As [`unpack_block`]. The tracks are valid only up to `last_base`.
pub(super) fn unpack_part(
    page: KeyPage<'_>,
    interval: Interval,
    last_base: u64,
    stratum_count: usize,
) -> Option<Block> {
    let (table, counts) =
        (ChunkTable::parse(page.interval, page.keys)?, CountsPage::parse(page.interval, page.counts?)?);
    let bases = Interval::new(interval.start, last_base.min(interval.end + MAX_COUNTED_BASE_COUNT));
    let (mut residual_steps, mut tracks) = (counts.open_residual_steps(bases.start)?, TrackMerger::new(bases));
    let mut selection = Selection::overlapping(bases.intersect(page.interval)?);
    let chunk_indexes = table.find_chunk(interval.start)..=table.find_chunk(selection.interval.end);
    let mut rows = Vec::with_capacity(chunk_indexes.clone().count() * TYPICAL_CHUNK_SIZE);
    let (mut base_position, mut position) = (interval.start, interval.start);
    for index in chunk_indexes {
        let chunk = Chunk::parse(table.get_chunk(index)?)?;
        chunk.visit_keys(
            selection,
            #[inline(always)]
            |Key { key, .. }, index| {
                residual_steps.visit_steps(key.span.start, |step| tracks.add_step(step, step.position))?;
                let row = counts.read_row(key, index, |step| tracks.add_step(step, key.span.start))?;
                if rows.is_empty() {
                    base_position = key.span.start.min(interval.start);
                    position = base_position;
                }
                if key.span.start <= interval.end {
                    (position <= key.span.start).then(|| row.encode(&mut position, &mut rows))?;
                }
                Some(())
            },
        )?;
        selection.min_position = chunk.interval.end + 1;
    }
    residual_steps.visit_steps(bases.end, |step| tracks.add_step(step, step.position))?;
    let tracks = tracks.finish(stratum_count)?;
    let mut content = Vec::with_capacity(rows.len() + tracks.len() + 2 * size_of::<u64>());
    write_varint(interval.start - base_position, &mut content);
    write_byte_string(&rows, &mut content);
    content.extend_from_slice(&tracks);
    Some(Block::new(interval, Detail::Counts, content.into()))
}

/// Exceeds the distance from a row's position to its last predicted step.
const WINDOW_LENGTH: u64 = u128::BITS as u64;
const _: () = assert!(WINDOW_LENGTH > MAX_COUNTED_BASE_COUNT + 1);

/// A track, and the sums of its steps at the positions that can still get more.
struct OpenTrack {
    key: (u32, Callability),
    encoder: TrackEncoder,
    window_start: u64,
    /// Bit `n` is set if the position `n` bases after `window_start` has a sum.
    position_mask: u128,
    /// By position modulo their number, the sum of the steps and that of the corrections with the distance 1.
    sums: [[i32; 2]; WINDOW_LENGTH as usize],
}

impl OpenTrack {
    /// Encodes the sums before `position`, which is after `window_start`.
    #[inline]
    fn advance_window(&mut self, position: u64) {
        while self.position_mask != 0 {
            let sum_position = self.window_start + u64::from(self.position_mask.trailing_zeros());
            if sum_position >= position {
                break;
            }
            self.position_mask &= self.position_mask - 1;
            let [change, correction] = std::mem::take(&mut self.sums[(sum_position % WINDOW_LENGTH) as usize]);
            self.encoder.write_change(sum_position, change.into());
            if correction != 0 {
                self.encoder.write_correction(sum_position, 1, correction.into());
            }
        }
        // A shift by more than the window's length finds the mask empty.
        self.position_mask >>= (position - std::mem::replace(&mut self.window_start, position)) % WINDOW_LENGTH;
    }
}

/// Turns steps into the tracks of `bases`. Unlike [`crate::track::TrackWriter`], it takes them slightly out of order.
struct TrackMerger {
    bases: Interval,
    tracks: Vec<OpenTrack>,
    /// The keys of `tracks`, in ascending order, each with its index.
    indexes: Vec<((u32, Callability), usize)>,
    last_index: usize,
    has_misplaced_step: bool,
}

impl TrackMerger {
    fn new(bases: Interval) -> Self {
        Self { bases, tracks: Vec::new(), indexes: Vec::new(), last_index: 0, has_misplaced_step: false }
    }

    #[inline(never)]
    fn select_track(&mut self, key: (u32, Callability)) {
        let index = self.indexes.binary_search_by_key(&key, |entry| entry.0).unwrap_or_else(|index| {
            self.indexes.insert(index, (key, self.tracks.len()));
            let (window_start, encoder) = (self.bases.start, TrackEncoder::new(key.1, self.bases.start));
            self.tracks.push(OpenTrack { key, encoder, window_start, position_mask: 0, sums: [[0; 2]; _] });
            index
        });
        self.last_index = self.indexes[index].1;
    }

    /// Neither `step` nor a later one precedes `min_position`. A correction with a distance above 1 is at `min_position`.
    #[inline(always)]
    fn add_step(&mut self, step: TrackStep, min_position: u64) {
        let TrackStep { position, stratum, callability, distance, person_count } = step;
        // No interval of these tracks contains such a correction.
        if position > self.bases.end || (distance > 0 && position < self.bases.start + u64::from(distance)) {
            return;
        }
        if self.tracks.get(self.last_index).is_none_or(|track| track.key != (stratum, callability)) {
            self.select_track((stratum, callability));
        }
        let (track, position) = (&mut self.tracks[self.last_index], position.max(self.bases.start));
        if min_position > track.window_start {
            track.advance_window(min_position);
        }
        let offset = position.wrapping_sub(track.window_start);
        if offset >= WINDOW_LENGTH || (distance > 1 && offset > 0) {
            self.has_misplaced_step = true;
        } else if distance > 1 {
            track.encoder.write_correction(position, distance, person_count);
        } else {
            let sum = &mut track.sums[(position % WINDOW_LENGTH) as usize][usize::from(distance)];
            *sum = sum.wrapping_add(person_count as i32);
            track.position_mask |= 1 << offset;
        }
    }

    /// Returns the encoded tracks, or `None` if the steps are malformed.
    fn finish(mut self, stratum_count: usize) -> Option<Vec<u8>> {
        let mut output = Vec::new();
        for &((stratum, _), index) in &self.indexes {
            ((stratum as usize) < stratum_count).then_some(())?;
            let track = &mut self.tracks[index];
            track.advance_window(track.window_start + WINDOW_LENGTH);
            track.encoder.append_track(stratum, &mut output);
        }
        (!self.has_misplaced_step).then_some(output)
    }
}
