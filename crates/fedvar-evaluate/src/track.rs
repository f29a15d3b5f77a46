//! Tracks: for each stratum and callability, the number of such people at each base.
//!
//! A track is its stratum, its callability and a byte string of steps. A step is the change of the number, and
//! the distance from the previous step unless that is 1, so a number that changes at every base takes a byte a base.

use bytes::Bytes;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32, write_byte_string, write_varint};
use serde::{Deserialize, Serialize};

use crate::callability::Callability;
use crate::key::{decode_zigzag, encode_zigzag};

struct TrackEncoder {
    callability: Callability,
    /// The number of people from `position` on, which is not written yet.
    count: i64,
    position: u64,
    written_count: i64,
    written_position: u64,
    steps: Vec<u8>,
}

impl TrackEncoder {
    /// Returns the number of bytes written.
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
}

/// Turns people's changes of callability, in ascending order of position, into tracks.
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
    pub fn add_change(&mut self, position: u64, stratum: u32, old: Callability, new: Callability) {
        self.add_people(position, stratum, old, -1);
        self.add_people(position, stratum, new, 1);
    }

    /// Removes people if `person_count` is negative.
    #[inline]
    pub fn add_people(&mut self, position: u64, stratum: u32, callability: Callability, person_count: i64) {
        if callability == Callability::NONE {
            return;
        }
        if stratum as usize >= self.encoders.len() {
            self.encoders.resize_with(stratum as usize + 1, Vec::new);
        }
        let encoders = &mut self.encoders[stratum as usize];
        let index = encoders.iter().position(|encoder| encoder.callability == callability).unwrap_or_else(|| {
            let (written_position, steps) = (self.start, Vec::new());
            encoders.push(TrackEncoder { callability, count: 0, position, written_count: 0, written_position, steps });
            encoders.len() - 1
        });
        let encoder = &mut encoders[index];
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
                if !encoder.steps.is_empty() {
                    write_varint(stratum, output);
                    output.push(encoder.callability.get_code());
                    encoder.callability.encode_suffix(output);
                    write_byte_string(&encoder.steps, output);
                }
                encoder.steps.clear();
                (encoder.position, encoder.written_position, encoder.written_count) = (next_start, next_start, 0);
                self.size += if encoder.count == 0 { 0 } else { TRACK_HEADER_SIZE };
            }
        }
    }
}

const TRACK_HEADER_SIZE: usize = 8;

/// The tracks of one interval and of the next base, at which a deletion that starts at its end is counted.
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

    /// Returns a cursor before the first step of each track, or `None` if they are malformed.
    pub(crate) fn create_cursors(&self) -> Option<Vec<TrackCursor>> {
        let (mut input, mut cursors) = (&*self.bytes, Vec::new());
        while !input.is_empty() {
            let stratum = read_varint_u32(&mut input)?;
            let callability = Callability::decode(*input.split_off_first()?, &mut input)?;
            let size = read_byte_string(&mut input)?.len();
            let end = self.bytes.len() - input.len();
            let position = self.interval.start;
            cursors.push(TrackCursor { stratum, callability, person_count: 0, position, steps: end - size..end });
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
}

impl TrackCursor {
    /// Takes the steps up to `position`, and returns the position of the next one, or `u64::MAX` after the last.
    #[inline]
    pub fn advance(&mut self, tracks: &Tracks, position: u64) -> Option<u64> {
        let mut input = &tracks.bytes[self.steps.clone()];
        while !input.is_empty() {
            let code = read_varint(&mut input)?;
            let step_position = self.position.checked_add(if code & 1 == 1 { read_varint(&mut input)? } else { 1 })?;
            if step_position > position {
                return Some(step_position);
            }
            self.person_count = self.person_count.wrapping_add(decode_zigzag(code >> 1) as i32);
            (self.position, self.steps.start) = (step_position, self.steps.end - input.len());
        }
        Some(u64::MAX)
    }
}
