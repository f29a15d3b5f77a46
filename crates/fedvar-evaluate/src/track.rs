//! Tracks: for each stratum and callability, the number of such people at each base.
//!
//! A track is its stratum, its callability and a byte string of steps. A step is the change of the number, and
//! the distance from the previous step unless that is 1, so a number that changes at every base takes a byte a base.
//! The [corrections](crate::track_steps) of a track follow it in the same form, each with its distance unless that is 1.

use std::hint::select_unpredictable;

use bytes::Bytes;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32, write_byte_string, write_varint};
use serde::{Deserialize, Serialize};

use crate::callability::Callability;
use crate::key::{decode_zigzag, encode_zigzag};
use crate::prefetch::prefetch_prefix;
use crate::track_steps::TrackStep;

/// In the byte with the code of a track's callability.
const HAS_CORRECTIONS: u8 = 4;

#[derive(Clone, Default)]
pub(crate) struct TrackEncoder {
    callability: Callability,
    /// The number of people from `position` on, which is not written yet.
    count: i64,
    position: u64,
    written_count: i64,
    written_position: u64,
    steps: Vec<u8>,
    corrected_position: u64,
    corrections: Vec<u8>,
}

impl TrackEncoder {
    pub fn new(callability: Callability, start: u64) -> Self {
        Self { callability, position: start, written_position: start, corrected_position: start, ..Self::default() }
    }

    /// Writes the only step at `position`.
    #[inline]
    pub fn write_change(&mut self, position: u64, change: i64) {
        (self.position, self.count) = (position, self.count + change);
        self.write_step();
    }

    /// Appends what is written to `output`, unless that is nothing.
    pub fn append_track(&self, stratum: u32, output: &mut Vec<u8>) {
        let has_corrections = !self.corrections.is_empty();
        if !self.steps.is_empty() || has_corrections {
            write_varint(stratum.into(), output);
            output.push(self.callability.get_code() | (HAS_CORRECTIONS * u8::from(has_corrections)));
            self.callability.encode_suffix(output);
            write_byte_string(&self.steps, output);
        }
        if has_corrections {
            write_byte_string(&self.corrections, output);
        }
    }

    /// Returns the number of bytes written.
    #[inline]
    fn write_step(&mut self) -> usize {
        let (old_size, distance) = (self.steps.len(), self.position - self.written_position);
        if self.count != self.written_count {
            let change = encode_zigzag(self.count - self.written_count);
            write_varint(change << 1 | u64::from(distance != 1), &mut self.steps);
            if distance != 1 {
                write_varint(distance, &mut self.steps);
            }
            (self.written_count, self.written_position) = (self.count, self.position);
        }
        self.steps.len() - old_size
    }

    /// Returns the number of bytes written.
    #[inline]
    pub fn write_correction(&mut self, position: u64, distance: u8, person_count: i64) -> usize {
        let old_size = self.corrections.len();
        let offset = position - std::mem::replace(&mut self.corrected_position, position);
        write_varint(offset << 1 | u64::from(distance != 1), &mut self.corrections);
        if distance != 1 {
            self.corrections.push(distance);
        }
        write_varint(encode_zigzag(person_count), &mut self.corrections);
        self.corrections.len() - old_size
    }
}

/// Turns steps, in ascending order of position, into tracks.
#[derive(Clone)]
pub(crate) struct TrackWriter {
    start: u64,
    /// By stratum.
    encoders: Vec<Vec<TrackEncoder>>,
    size: usize,
}

impl TrackWriter {
    pub fn new(start: u64) -> Self {
        Self { start, encoders: Vec::new(), size: 0 }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    #[inline]
    pub fn add_step(&mut self, step: &TrackStep) {
        let &TrackStep { position, stratum, callability, distance, person_count } = step;
        // No interval of these tracks contains such a correction.
        if position < self.start + u64::from(distance) {
            return;
        }
        if stratum as usize >= self.encoders.len() {
            self.encoders.resize_with(stratum as usize + 1, Vec::new);
        }
        let encoders = &mut self.encoders[stratum as usize];
        let index = encoders.iter().position(|encoder| encoder.callability == callability).unwrap_or_else(|| {
            encoders.push(TrackEncoder::new(callability, self.start));
            encoders.len() - 1
        });
        let encoder = &mut encoders[index];
        if distance > 0 {
            self.size += encoder.write_correction(position, distance, person_count);
            return;
        }
        if encoder.position != position {
            self.size += encoder.write_step();
            encoder.position = position;
        }
        encoder.count += person_count;
    }

    /// Appends the tracks so far to `output`, and starts new ones at `next_start` with the current numbers.
    pub fn flush(&mut self, next_start: u64, output: &mut Vec<u8>) {
        (self.start, self.size) = (next_start, 0);
        for (stratum, encoders) in (0..).zip(&mut self.encoders) {
            for encoder in encoders {
                encoder.write_step();
                encoder.append_track(stratum, output);
                encoder.steps.clear();
                encoder.corrections.clear();
                encoder.corrected_position = next_start;
                (encoder.position, encoder.written_position, encoder.written_count) = (next_start, next_start, 0);
                self.size += if encoder.count == 0 { 0 } else { TRACK_HEADER_SIZE };
            }
        }
    }
}

const TRACK_HEADER_SIZE: usize = 8;

/// The tracks of one interval and of the next [`crate::MAX_COUNTED_BASE_COUNT`] bases.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracks {
    pub(crate) interval: Interval,
    pub(crate) bytes: Bytes,
}

impl Tracks {
    /// Visits each part of `interval` in which a track has a constant, positive number. Returns `None` if they are malformed.
    pub(crate) fn visit_runs(&self, interval: Interval, mut visit: impl FnMut(&TrackCursor, Interval)) -> Option<()> {
        for mut cursor in self.create_cursors()? {
            let mut position = interval.start;
            while position <= interval.end {
                let next_position = cursor.advance(self, position)?;
                if cursor.person_count > 0 {
                    visit(&cursor, Interval::new(position, interval.end.min(next_position - 1)));
                }
                position = next_position;
            }
        }
        Some(())
    }

    /// Appends the steps and the corrections that start in `interval`, as those of `stratum` if it is given. The steps
    /// end after it.
    pub(crate) fn list_steps(
        &self,
        interval: Interval,
        stratum: Option<u32>,
        steps: &mut Vec<TrackStep>,
    ) -> Option<()> {
        self.visit_runs(interval, |cursor, run| {
            let (callability, person_count) = (cursor.callability, cursor.person_count.into());
            let stratum = stratum.unwrap_or(cursor.stratum);
            let step = TrackStep { position: run.start, stratum, callability, distance: 0, person_count };
            steps.extend([step, TrackStep { position: run.end + 1, person_count: -person_count, ..step }]);
        })?;
        for TrackCursor { stratum: own_stratum, callability, mut corrections, .. } in self.create_cursors()? {
            let stratum = stratum.unwrap_or(own_stratum);
            corrections.visit_corrections(self, u64::MAX, |position, distance, person_count| {
                if (interval.start..=interval.end).contains(&position.checked_sub(distance.into())?) {
                    steps.push(TrackStep {
                        position,
                        stratum,
                        callability,
                        distance,
                        person_count: person_count.into(),
                    });
                }
                Some(())
            })?;
        }
        Some(())
    }

    /// Returns a cursor before the first step of each track, or `None` if they are malformed.
    pub(crate) fn create_cursors(&self) -> Option<Vec<TrackCursor>> {
        let mut cursors = Vec::new();
        self.reset_cursors(&mut cursors).map(|()| cursors)
    }

    /// Replaces `cursors` by the result of [`Self::create_cursors`].
    pub(crate) fn reset_cursors(&self, cursors: &mut Vec<TrackCursor>) -> Option<()> {
        let mut input = &*self.bytes;
        cursors.clear();
        while !input.is_empty() {
            let stratum = read_varint_u32(&mut input)?;
            let code = *input.split_off_first()?;
            let callability = Callability::decode(code, &mut input)?;
            let mut read_range = || {
                let size = read_byte_string(&mut input)?.len();
                let end = self.bytes.len() - input.len();
                Some(end - size..end)
            };
            let steps = read_range()?;
            let unread_range = if code & HAS_CORRECTIONS == 0 { 0..0 } else { read_range()? };
            let position = self.interval.start;
            let corrections = CorrectionCursor { position, unread_range };
            cursors.push(TrackCursor { stratum, callability, person_count: 0, position, steps, corrections });
        }
        Some(())
    }
}

/// A position in one track.
#[derive(Clone, Debug)]
pub(crate) struct TrackCursor {
    pub stratum: u32,
    pub callability: Callability,
    pub person_count: i32,
    position: u64,
    /// The unread steps, in the bytes of the [`Tracks`].
    steps: std::ops::Range<usize>,
    corrections: CorrectionCursor,
}

#[derive(Clone, Debug)]
struct CorrectionCursor {
    position: u64,
    /// In the bytes of the [`Tracks`].
    unread_range: std::ops::Range<usize>,
}

/// Returns the value and the size of the varint in the low bytes of `word`, unless it has more than two. It has no
/// branch on the size, which is unpredictable.
#[inline(always)]
fn split_short_varint(word: u32) -> Option<(u32, u32)> {
    let has_second_byte = word >> 7 & 1;
    let value = word & 0x7f | word >> 1 & 0x3f80 & has_second_byte.wrapping_neg();
    (word & 0x8080 != 0x8080).then_some((value, 1 + has_second_byte))
}

/// Returns the distance and the change of the step at `offset` of `bytes`, and the next offset.
#[inline(always)]
fn read_step(bytes: &[u8], offset: usize) -> Option<(u64, i32, usize)> {
    if let Some(word) = bytes.get(offset..offset + size_of::<u32>()) {
        let word = u32::from_le_bytes(word.try_into().ok()?);
        if let Some((code, code_size)) = split_short_varint(word) {
            let distance = select_unpredictable(word & 1 == 1, word >> (8 * code_size) & 0xff, 1);
            if distance < 0x80 {
                let change = decode_zigzag((code >> 1).into()) as i32;
                return Some((distance.into(), change, offset + (code_size + (word & 1)) as usize));
            }
        }
    }
    let mut input = &bytes[offset..];
    let code = read_varint(&mut input)?;
    let distance = if code & 1 == 1 { read_varint(&mut input)? } else { 1 };
    Some((distance, decode_zigzag(code >> 1) as i32, bytes.len() - input.len()))
}

/// Returns, for the correction at `offset` of `bytes`, the distance from the previous one, its own distance and its
/// number of people, and the next offset.
#[inline(always)]
fn read_correction(bytes: &[u8], offset: usize) -> Option<(u64, u8, i32, usize)> {
    if let Some(word) = bytes.get(offset..offset + size_of::<u32>()) {
        let word = u32::from_le_bytes(word.try_into().ok()?);
        let (distance, prefix_size) = (select_unpredictable(word & 1 == 1, (word >> 8) as u8, 1), 1 + (word & 1));
        if let Some((code, size)) = split_short_varint(word >> (8 * prefix_size)).filter(|_| word & 0x80 == 0) {
            let (person_count, end) = (decode_zigzag(code.into()) as i32, offset + (prefix_size + size) as usize);
            return (distance > 0).then_some(((word as u8 >> 1).into(), distance, person_count, end));
        }
    }
    let mut input = &bytes[offset..];
    let code = read_varint(&mut input)?;
    let distance = if code & 1 == 1 { *input.split_off_first().filter(|&&distance| distance > 0)? } else { 1 };
    let person_count = decode_zigzag(read_varint(&mut input)?) as i32;
    Some((code >> 1, distance, person_count, bytes.len() - input.len()))
}

impl CorrectionCursor {
    /// Takes the corrections up to `last_position`, and visits the position, the distance and the number of people of
    /// each. Returns `None` if they are malformed.
    #[inline(always)]
    fn visit_corrections(
        &mut self,
        tracks: &Tracks,
        last_position: u64,
        mut visit: impl FnMut(u64, u8, i32) -> Option<()>,
    ) -> Option<()> {
        let (bytes, mut offset) = (&tracks.bytes[..self.unread_range.end], self.unread_range.start);
        let mut position = self.position;
        while offset < bytes.len() {
            let (position_change, distance, person_count, next_offset) = read_correction(bytes, offset)?;
            let next_position = position.checked_add(position_change)?;
            if next_position > last_position {
                break;
            }
            (position, offset) = (next_position, next_offset);
            visit(position, distance, person_count)?;
        }
        (self.position, self.unread_range.start) = (position, offset);
        Some(())
    }
}

impl TrackCursor {
    /// Starts to load the next steps and corrections.
    #[inline]
    pub fn prefetch_steps(&self, tracks: &Tracks) {
        const PREFETCH_SIZE: usize = 256;
        prefetch_prefix(&tracks.bytes[self.steps.clone()], PREFETCH_SIZE);
        prefetch_prefix(&tracks.bytes[self.corrections.unread_range.clone()], PREFETCH_SIZE);
    }

    /// Returns the number of people whose lowest callability over `bases` is that of the track. They start at or after
    /// `position`, where the cursor is, and stays.
    #[inline]
    pub fn count_people(&mut self, tracks: &Tracks, position: u64, bases: Interval) -> Option<i32> {
        let mut person_count = self.person_count;
        if bases.start > position {
            self.clone()
                .visit_steps(tracks, bases.start, |_, change| person_count = person_count.wrapping_add(change))?;
        }
        if bases.end > bases.start {
            self.visit_corrections(
                tracks,
                Interval::new(position, position),
                bases.end,
                |position, distance, change| {
                    if position >= bases.start + u64::from(distance) {
                        person_count = person_count.wrapping_add(change);
                    }
                },
            )?;
        }
        Some(person_count)
    }

    /// Visits the position, the distance and the number of people of each correction after `starts.start` and up to
    /// `last_base`, which is not before `starts.end`. Takes those up to `starts.end`, which no later variant needs.
    #[inline(always)]
    pub fn visit_corrections(
        &mut self,
        tracks: &Tracks,
        starts: Interval,
        last_base: u64,
        mut visit: impl FnMut(u64, u8, i32),
    ) -> Option<()> {
        let mut visit = |position, distance, person_count| {
            visit(position, distance, person_count);
            Some(())
        };
        self.corrections.visit_corrections(tracks, starts.start, |_, _, _| Some(()))?;
        self.corrections.visit_corrections(tracks, starts.end, &mut visit)?;
        self.corrections.clone().visit_corrections(tracks, last_base, visit)
    }

    /// Takes the steps up to `position`, and returns the position of the next one, or `u64::MAX` after the last.
    #[inline]
    pub fn advance(&mut self, tracks: &Tracks, position: u64) -> Option<u64> {
        self.visit_steps(tracks, position, |_, _| {})
    }

    /// Does [`Self::advance`], and visits the position and the change of each step that it takes.
    #[inline(always)]
    pub fn visit_steps(&mut self, tracks: &Tracks, position: u64, mut visit: impl FnMut(u64, i32)) -> Option<u64> {
        let (bytes, mut offset, mut next_position) = (&tracks.bytes[..self.steps.end], self.steps.start, u64::MAX);
        let (mut last_position, mut person_count) = (self.position, self.person_count);
        while offset < bytes.len() {
            let (distance, change, next_offset) = read_step(bytes, offset)?;
            let step_position = last_position.checked_add(distance)?;
            if step_position > position {
                next_position = step_position;
                break;
            }
            visit(step_position, change);
            (offset, last_position, person_count) = (next_offset, step_position, person_count.wrapping_add(change));
        }
        (self.position, self.person_count, self.steps.start) = (last_position, person_count, offset);
        Some(next_position)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn steps_and_corrections_of_every_encoded_size_are_read_back() {
        let (mut random, mut encoder) = (StdRng::seed_from_u64(1), TrackEncoder::new(Callability::NO_CALL, 1));
        let (mut position, mut steps, mut corrections) = (1, Vec::new(), Vec::new());
        for _ in 0..5000 {
            position += [1, 1, 2, 63, 64, 127, 128, 20_000].choose(&mut random).unwrap();
            let change = [1, 31, 32, 63, 64, 4095, 4096, 8191, 8192, 1 << 21].choose(&mut random).unwrap();
            let (change, distance) =
                (if random.random() { *change } else { -change }, random.random_range(1..4) * 21 - 20);
            encoder.write_change(position, change.into());
            encoder.write_correction(position, distance, change.into());
            steps.push((position, change));
            corrections.push((position, distance, change));
        }
        let mut bytes = Vec::new();
        encoder.append_track(0, &mut bytes);
        let tracks = Tracks { interval: Interval::new(1, position), bytes: bytes.into() };
        let (mut cursor, mut read_steps, mut read_corrections) =
            (tracks.create_cursors().unwrap().remove(0), vec![], vec![]);
        for start in (1..position).step_by(1000) {
            let starts = Interval::new(start, start + 1000);
            cursor.visit_steps(&tracks, starts.end, |position, change| read_steps.push((position, change))).unwrap();
            let visit = |position, distance, change| read_corrections.push((position, distance, change));
            cursor.visit_corrections(&tracks, starts, starts.end, visit).unwrap();
        }
        assert_eq!((read_steps, read_corrections), (steps, corrections));
    }
}
