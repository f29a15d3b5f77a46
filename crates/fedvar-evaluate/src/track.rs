//! Tracks: for each stratum and callability, the number of such people at each base.
//!
//! A track is its stratum, its callability and a byte string of steps. A step is the change of the number, and
//! the distance from the previous step unless that is 1, so a number that changes at every base takes a byte a base.
//! The [corrections](crate::track_steps) of a track follow it in the same form, each with its distance unless that is 1.

use bytes::Bytes;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32, write_byte_string, write_varint};
use serde::{Deserialize, Serialize};

use crate::callability::Callability;
use crate::key::{decode_zigzag, encode_zigzag};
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
            while !corrections.unread_range.is_empty() {
                let (position, distance, person_count) = corrections.read_correction(self)?;
                if (interval.start..=interval.end).contains(&position.checked_sub(distance.into())?) {
                    steps.push(TrackStep { position, stratum, callability, distance, person_count });
                }
            }
        }
        Some(())
    }

    /// Returns a cursor before the first step of each track, or `None` if they are malformed.
    pub(crate) fn create_cursors(&self) -> Option<Vec<TrackCursor>> {
        let (mut input, mut cursors) = (&*self.bytes, Vec::new());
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
        Some(cursors)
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

impl CorrectionCursor {
    /// Returns the position, the distance and the number of people, or `None` if they are malformed.
    #[inline(always)]
    fn read_correction(&mut self, tracks: &Tracks) -> Option<(u64, u8, i64)> {
        let mut input = &tracks.bytes[self.unread_range.clone()];
        let code = read_varint(&mut input)?;
        let distance = if code & 1 == 1 { *input.split_off_first().filter(|&&distance| distance > 0)? } else { 1 };
        let person_count = decode_zigzag(read_varint(&mut input)?) as i32;
        self.position = self.position.checked_add(code >> 1)?;
        self.unread_range.start = self.unread_range.end - input.len();
        Some((self.position, distance, person_count.into()))
    }
}

impl TrackCursor {
    /// Returns the number of people whose lowest callability over `bases` is that of the track. They start at or after
    /// `position`, where the cursor is, and stays.
    #[inline]
    pub fn count_people(&mut self, tracks: &Tracks, position: u64, bases: Interval) -> Option<i32> {
        let mut cursor = self.clone();
        if bases.start > position {
            cursor.advance(tracks, bases.start)?;
        }
        while bases.end > bases.start && !cursor.corrections.unread_range.is_empty() {
            let (corrected_position, distance, person_count) = cursor.corrections.read_correction(tracks)?;
            if corrected_position > bases.end {
                break;
            } else if corrected_position <= position {
                self.corrections = cursor.corrections.clone();
            } else if corrected_position >= bases.start + u64::from(distance) {
                cursor.person_count = cursor.person_count.wrapping_add(person_count as i32);
            }
        }
        Some(cursor.person_count)
    }

    /// Visits the bases and the number of each correction that ends after `starts.start` and up to `last_base`. Takes
    /// those that end in `starts` or before, which no later variant needs.
    #[inline]
    pub fn visit_corrections(
        &mut self,
        tracks: &Tracks,
        starts: Interval,
        last_base: u64,
        mut visit: impl FnMut(Interval, i32),
    ) -> Option<()> {
        let (mut corrections, mut later_corrections) = (self.corrections.clone(), self.corrections.clone());
        while !corrections.unread_range.is_empty() {
            let (position, distance, person_count) = corrections.read_correction(tracks)?;
            if position > last_base {
                break;
            }
            if position <= starts.end {
                later_corrections = corrections.clone();
            }
            if position > starts.start {
                visit(Interval { start: position.checked_sub(distance.into())?, end: position }, person_count as i32);
            }
        }
        self.corrections = later_corrections;
        Some(())
    }

    /// Takes the steps up to `position`, and returns the position of the next one, or `u64::MAX` after the last.
    #[inline]
    pub fn advance(&mut self, tracks: &Tracks, position: u64) -> Option<u64> {
        self.visit_steps(tracks, position, |_, _| {})
    }

    /// Does [`Self::advance`], and visits the position and the change of each step that it takes.
    #[inline(always)]
    pub fn visit_steps(&mut self, tracks: &Tracks, position: u64, mut visit: impl FnMut(u64, i32)) -> Option<u64> {
        let (mut input, mut next_position) = (&tracks.bytes[self.steps.clone()], u64::MAX);
        let (mut last_position, mut person_count) = (self.position, self.person_count);
        while !input.is_empty() {
            let mut later_steps = input;
            let code = read_varint(&mut later_steps)?;
            let step_position =
                last_position.checked_add(if code & 1 == 1 { read_varint(&mut later_steps)? } else { 1 })?;
            if step_position > position {
                next_position = step_position;
                break;
            }
            let change = decode_zigzag(code >> 1) as i32;
            visit(step_position, change);
            (input, last_position, person_count) = (later_steps, step_position, person_count.wrapping_add(change));
        }
        (self.position, self.person_count, self.steps.start) =
            (last_position, person_count, self.steps.end - input.len());
        Some(next_position)
    }
}
