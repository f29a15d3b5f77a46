//! A KeyCounts page: the classes of each key of a Keys page, and the tracks.
//!
//! Most rows have the classes of an earlier one, so a key has only an offset into a dictionary. Most steps of the tracks
//! follow from the rows, so only the *residual* steps are stored. A wrong prediction costs bytes, and never changes a track.

use std::collections::HashMap;

use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint, write_byte_string, write_varint};
use smallvec::SmallVec;

use super::bits::PackedArray;
use super::table::{ChunkTable, ChunkWriter};
use crate::block::{Detail, Row};
use crate::callability::Callability;
use crate::key::{RowKey, decode_zigzag, encode_zigzag};
use crate::track_steps::{MAX_COUNTED_BASE_COUNT, TrackStep, merge_steps};
use crate::{EvaluateError, SitesOnlyEvidence};

/// Beside the code of a row's [`SitesOnlyEvidence`]: one of its classes predicts steps.
const PREDICTS_STEPS: u8 = 4;
const MIN_STEPS_PER_CHUNK: usize = 32;
/// The stratum (u32) and the callability of a track.
const TRACK_SIZE: usize = 6;

/// Visits the steps that a row of the page at `page_start` predicts: each class has its callability only at the row.
#[inline(always)]
fn visit_predicted_steps(
    row: &Row<'_>,
    page_start: u64,
    mut visit: impl FnMut(TrackStep),
) -> Result<(), EvaluateError> {
    let certain_interval = row.key.get_certain_interval();
    if certain_interval.start < page_start || certain_interval.base_count() > MAX_COUNTED_BASE_COUNT {
        return Ok(());
    }
    row.visit_classes(
        #[inline(always)]
        |class, person_count| {
            let Some(surrounding) = class.callability.predict_surrounding() else { return Ok(()) };
            let is_missing = surrounding == Callability::NONE && certain_interval.base_count() > 1;
            let bases = if is_missing { row.key.get_marked_bases() } else { row.key.span };
            let mut visit_track = |callability, person_count: i64| {
                let step =
                    TrackStep { position: bases.start, stratum: class.stratum, callability, distance: 0, person_count };
                visit(step);
                visit(TrackStep { distance: 1, ..step });
                visit(TrackStep { position: bases.end + 1, person_count: -person_count, ..step });
            };
            visit_track(class.callability, person_count.into());
            if surrounding != Callability::NONE {
                visit_track(surrounding, -i64::from(person_count));
            }
            Ok(())
        },
    )
}

/// Returns the page of `interval`. `rows` overlap it, and `row_indexes` has the index of each key's row. The merged
/// `steps` continue for [`MAX_COUNTED_BASE_COUNT`] bases after it.
pub(super) fn encode_counts_page(
    interval: Interval,
    rows: &[Row<'_>],
    row_indexes: &[usize],
    mut steps: Vec<TrackStep>,
) -> Result<Vec<u8>, EvaluateError> {
    let (mut dictionary, mut entries, mut row_offsets) = (Vec::new(), HashMap::new(), Vec::with_capacity(rows.len()));
    for row in rows {
        let &mut (offset, predicts_steps) =
            entries.entry((row.sites_only_evidence.to_code(), row.classes)).or_insert_with_key(|&(code, classes)| {
                let (offset, mut predicts_steps) = (dictionary.len() as u64, false);
                let _ = row.visit_classes(|class, _| {
                    predicts_steps |= class.callability.predict_surrounding().is_some();
                    Ok(())
                });
                dictionary.push(code | (PREDICTS_STEPS * u8::from(predicts_steps)));
                write_byte_string(classes, &mut dictionary);
                (offset, predicts_steps)
            });
        row_offsets.push(offset);
        if predicts_steps {
            let subtract_step = |step: TrackStep| steps.push(TrackStep { person_count: -step.person_count, ..step });
            visit_predicted_steps(row, interval.start, subtract_step)?;
        }
    }
    // The stable sort merges the ascending runs.
    steps.sort_by_key(|step| step.position);
    steps.chunk_by_mut(|left, right| left.position == right.position).for_each(<[_]>::sort_unstable);
    merge_steps(&mut steps);
    steps.retain(|step| step.position <= interval.end + MAX_COUNTED_BASE_COUNT);
    let mut page = Vec::new();
    PackedArray::encode(&Vec::from_iter(row_indexes.iter().map(|&index| row_offsets[index])), &mut page);
    write_byte_string(&dictionary, &mut page);
    encode_steps(interval.start, &steps, &mut page);
    Ok(page)
}

/// Appends the tracks, and chunks of steps. Each chunk starts with a string of steps that sum up the earlier chunks.
fn encode_steps(page_start: u64, mut steps: &[TrackStep], output: &mut Vec<u8>) {
    let mut tracks = Vec::from_iter(steps.iter().map(|step| (step.stratum, step.callability)));
    tracks.sort_unstable();
    tracks.dedup();
    let encode_track =
        |&(stratum, callability): &(u32, Callability)| [&stratum.to_le_bytes()[..], &callability.to_levels()].concat();
    write_byte_string(&tracks.iter().flat_map(encode_track).collect::<Vec<_>>(), output);
    let write_step = |track_index: usize, offset: u64, distance: u8, person_count: i64, output: &mut Vec<u8>| {
        write_varint(offset, output);
        write_varint((track_index as u64) << 1 | u64::from(distance > 0), output);
        output.extend((distance > 0).then_some(distance));
        write_varint(encode_zigzag(person_count), output);
    };
    let (mut writer, mut sums, mut position) = (ChunkWriter::default(), vec![0; tracks.len()], page_start);
    loop {
        writer.start_chunk(position - page_start);
        let mut first_steps = Vec::new();
        for (track_index, &sum) in sums.iter().enumerate().filter(|(_, sum)| **sum != 0) {
            write_step(track_index, 0, 0, sum, &mut first_steps);
        }
        write_byte_string(&first_steps, &mut writer.content);
        let min_count = MIN_STEPS_PER_CHUNK.max(2 * tracks.len()).min(steps.len());
        let last_position = steps[..min_count].last().map_or(position, |step| step.position);
        let own_steps;
        (own_steps, steps) = steps.split_at(steps.partition_point(|step| step.position <= last_position));
        for step in own_steps {
            let track_index = tracks.partition_point(|&track| track < (step.stratum, step.callability));
            let offset = step.position - std::mem::replace(&mut position, step.position);
            write_step(track_index, offset, step.distance, step.person_count, &mut writer.content);
            sums[track_index] += if step.distance == 0 { step.person_count } else { 0 };
        }
        let Some(next_step) = steps.first() else { return writer.finish(output) };
        position = next_step.position;
    }
}

/// The number of people of each track whose lowest callability over some bases is that of the track.
pub(super) struct TrackSums {
    bases: Interval,
    people: SmallVec<[(u32, Callability, i32); 4]>,
}

impl TrackSums {
    #[inline]
    pub fn new(bases: Interval) -> Self {
        Self { bases, people: SmallVec::new() }
    }

    #[inline]
    pub fn add_step(&mut self, step: TrackStep) {
        if !step.applies_to(self.bases) {
            return;
        }
        let (track, person_count) = ((step.stratum, step.callability), step.person_count as i32);
        match self.people.iter_mut().find(|entry| (entry.0, entry.1) == track) {
            Some(entry) => entry.2 = entry.2.wrapping_add(person_count),
            None => self.people.push((track.0, track.1, person_count)),
        }
    }

    /// As [`Self::list_people`], in any order.
    #[inline]
    pub fn get_unsorted_people(&self) -> &[(u32, Callability, i32)] {
        &self.people
    }

    /// Returns the stratum, the callability and the number of people of each track, in that order.
    #[inline]
    pub fn list_people(&mut self) -> &[(u32, Callability, i32)] {
        self.people.sort_unstable();
        &self.people
    }
}

/// The sums of the residual steps of one [`CountsPage`] up to a position that moves forward.
#[derive(Default)]
pub(super) struct StepCursor<'a> {
    /// One past the chunk of `input`.
    next_start: u64,
    /// That of the previous step.
    position: u64,
    input: &'a [u8],
    /// By track index.
    sums: Vec<i32>,
}

/// Reads a step after its offset: the index of its track, its distance, and its number of people.
#[inline(always)]
fn read_step(input: &mut &[u8]) -> Option<(usize, u8, i32)> {
    let code = read_varint(input)?;
    let distance = if code & 1 == 1 { *input.split_off_first()? } else { 0 };
    Some(((code >> 1) as usize, distance, decode_zigzag(read_varint(input)?) as i32))
}

#[inline(always)]
fn create_step(
    tracks: &[[u8; TRACK_SIZE]],
    position: u64,
    (track_index, distance, person_count): (usize, u8, i32),
) -> Option<TrackStep> {
    let &[stratum @ .., small, structural] = tracks.get(track_index)?;
    let (stratum, callability) = (u32::from_le_bytes(stratum), Callability::from_levels([small, structural]));
    Some(TrackStep { position, stratum, callability, distance, person_count: person_count.into() })
}

impl StepCursor<'_> {
    #[inline(always)]
    fn take_steps(&mut self, end: u64) -> Option<()> {
        let (mut input, mut position) = (self.input, self.position);
        while !input.is_empty() {
            position = position.checked_add(read_varint(&mut input)?)?;
            if position > end {
                break;
            }
            let (track_index, distance, person_count) = read_step(&mut input)?;
            let sum = self.sums.get_mut(track_index)?;
            *sum = sum.wrapping_add(if distance == 0 { person_count } else { 0 });
            (self.input, self.position) = (input, position);
        }
        Some(())
    }
}

/// A page whose parts are located, and not yet decoded. Its methods return `None` if it is malformed.
pub(super) struct CountsPage<'a> {
    start: u64,
    offsets: PackedArray<'a>,
    dictionary: &'a [u8],
    tracks: &'a [[u8; TRACK_SIZE]],
    steps: ChunkTable<'a>,
}

impl<'a> CountsPage<'a> {
    #[inline]
    pub fn parse(interval: Interval, mut input: &'a [u8]) -> Option<Self> {
        Some(Self {
            start: interval.start,
            offsets: PackedArray::parse(&mut input)?,
            dictionary: read_byte_string(&mut input)?,
            tracks: read_byte_string(&mut input)?.as_chunks().0,
            steps: ChunkTable::parse(interval.extend_right(MAX_COUNTED_BASE_COUNT), input)?,
        })
    }

    /// Returns the row of `key`, which has `index` in the Keys page, and visits the steps that it predicts.
    #[inline(always)]
    pub fn read_row<'k>(&self, key: RowKey<'k>, index: usize, visit: impl FnMut(TrackStep)) -> Option<Row<'k>>
    where
        'a: 'k,
    {
        let (&flags, mut entry) = self.dictionary.get(self.offsets.get_value(index)? as usize..)?.split_first()?;
        let (sites_only_evidence, classes) = (SitesOnlyEvidence::from_code(flags), read_byte_string(&mut entry)?);
        let row = Row { key, sites_only_evidence, detail: Detail::Counts, classes, sets: &[] };
        if flags & PREDICTS_STEPS != 0 {
            visit_predicted_steps(&row, self.start, visit).ok()?;
        }
        Some(row)
    }

    /// Visits steps that add up to the residual steps up to `position`, without corrections. `cursor` has not passed it.
    #[inline]
    pub fn visit_residual_sums(
        &self,
        cursor: &mut StepCursor<'a>,
        position: u64,
        mut visit: impl FnMut(TrackStep),
    ) -> Option<()> {
        if position >= cursor.next_start {
            let (interval, mut input) = self.steps.get_chunk(self.steps.find_chunk(position))?;
            cursor.sums.clear();
            cursor.sums.resize(self.tracks.len(), 0);
            (cursor.position, cursor.input) = (interval.start, read_byte_string(&mut input)?);
            cursor.take_steps(position)?;
            (cursor.next_start, cursor.position, cursor.input) = (interval.end + 1, interval.start, input);
        }
        cursor.take_steps(position)?;
        for (track_index, &sum) in cursor.sums.iter().enumerate().filter(|(_, sum)| **sum != 0) {
            visit(create_step(self.tracks, position, (track_index, 0, sum))?);
        }
        Some(())
    }

    /// Returns the residual steps from some position up to `start` on. The first of them sum up the earlier ones.
    #[inline]
    pub fn open_residual_steps(&self, start: u64) -> Option<ResidualSteps<'a>> {
        let chunk_index = self.steps.find_chunk(start);
        let (interval, mut own_steps) = self.steps.get_chunk(chunk_index)?;
        let input = read_byte_string(&mut own_steps)?;
        let (tracks, table, position) = (self.tracks, self.steps, interval.start);
        Some(ResidualSteps { tracks, table, chunk_index, interval, input, own_steps, position, min_next_position: 0 })
    }

    /// Visits residual steps in ascending order, up to the end of `interval`. They sum up to those before it.
    #[inline]
    pub fn visit_residual_steps(&self, interval: Interval, visit: impl FnMut(TrackStep)) -> Option<()> {
        self.open_residual_steps(interval.start)?.visit_steps(interval.end, visit)
    }
}

/// A position among the residual steps of a page.
pub(super) struct ResidualSteps<'a> {
    tracks: &'a [[u8; TRACK_SIZE]],
    table: ChunkTable<'a>,
    chunk_index: usize,
    /// That of the chunk.
    interval: Interval,
    input: &'a [u8],
    /// They follow `input` while that has the sums of the earlier chunks.
    own_steps: &'a [u8],
    /// That of the last visited step.
    position: u64,
    min_next_position: u64,
}

impl ResidualSteps<'_> {
    /// Visits the next steps up to `last_position`, in ascending order. Returns `None` if they are malformed.
    #[inline(always)]
    pub fn visit_steps(&mut self, last_position: u64, mut visit: impl FnMut(TrackStep)) -> Option<()> {
        while self.min_next_position <= last_position {
            if self.input.is_empty() {
                self.select_next_input(last_position)?;
                continue;
            }
            let mut input = self.input;
            let position =
                self.position.checked_add(read_varint(&mut input)?).filter(|&next| next <= self.interval.end)?;
            if position > last_position {
                self.min_next_position = position;
                break;
            }
            let step = create_step(self.tracks, position, read_step(&mut input)?)?;
            (self.input, self.position) = (input, position);
            visit(step);
        }
        Some(())
    }

    fn select_next_input(&mut self, last_position: u64) -> Option<()> {
        if !self.own_steps.is_empty() {
            self.input = std::mem::take(&mut self.own_steps);
        } else if self.interval.end >= last_position {
            self.min_next_position = self.interval.end + 1;
        } else {
            self.chunk_index += 1;
            (self.interval, self.input) = self.table.get_chunk(self.chunk_index)?;
            read_byte_string(&mut self.input)?;
            self.position = self.interval.start;
        }
        Some(())
    }
}
