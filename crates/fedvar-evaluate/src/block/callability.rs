//! Reads the callability of a block.

use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32, write_byte_string, write_varint};

use super::{Block, Detail};
use crate::EvaluateError;
use crate::callability::Callability;
use crate::sample_set::{Members, SampleSet, SetDecoder};
use crate::step_counter::StepCounter;
use crate::strata::{Group, Strata};
use crate::track::{TrackWriter, Tracks};
use crate::track_steps::{MAX_COUNTED_BASE_COUNT, TrackStep, merge_steps};

/// The flags of a change of callability, below the distance from the previous change and above the callability's code.
pub(crate) const IS_TRANSIENT: u64 = 1 << 2;
pub(crate) const IS_ONE_PERSON: u64 = 1 << 3;
pub(crate) const DISTANCE_SHIFT: u32 = 4;
/// In place of the set of a change, the offset of an equal set in the encoded rows follows.
pub(crate) const ROW_SET_MARKER: u8 = 0;

impl Block {
    /// Returns whether anybody has a callability.
    pub fn has_tracks(&self) -> bool {
        self.split_content().is_ok_and(|(_, callability)| !callability.is_empty())
    }

    /// Returns each of the ascending `blocks` with its part of `interval`. That of the last can include the
    /// bases after it whose callability it holds.
    pub(crate) fn divide_interval(blocks: &[Self], interval: Interval) -> impl Iterator<Item = (&Self, Interval)> {
        blocks.iter().enumerate().filter_map(move |(index, block)| {
            let margin = if index + 1 == blocks.len() { MAX_COUNTED_BASE_COUNT } else { 0 };
            Some((block, block.interval.extend_right(margin).intersect(interval)?))
        })
    }

    pub(super) fn get_stored_tracks(&self) -> Result<Tracks, EvaluateError> {
        Ok(Tracks { interval: self.interval, bytes: self.content.slice_ref(self.split_content()?.1) })
    }

    /// Returns the sorted intervals in which somebody has a callability. `blocks` have [`Detail::Counts`].
    pub fn list_track_intervals(blocks: &[Self]) -> Result<Vec<Interval>, EvaluateError> {
        let mut intervals = Vec::new();
        for block in blocks {
            let outcome = block.get_stored_tracks()?.visit_runs(block.interval, |_, run| intervals.push(run));
            outcome.ok_or_else(|| block.describe_malformed())?;
        }
        Ok(merge_intervals(intervals))
    }

    /// Gives a block without tracks the sum of those of `files`, which have different people. Each is the stratum of
    /// its people, and its ascending blocks. All blocks have [`Detail::Counts`].
    pub fn sum_tracks<'a>(&mut self, files: impl Iterator<Item = (u32, &'a [Self])>) -> Result<(), EvaluateError> {
        let (mut steps, mut writer) = (Vec::new(), TrackWriter::new(self.interval.start));
        for (stratum, blocks) in files {
            for (block, part) in Self::divide_interval(blocks, self.interval.extend_right(MAX_COUNTED_BASE_COUNT)) {
                let outcome = block.get_stored_tracks()?.list_steps(part, Some(stratum), &mut steps);
                outcome.ok_or_else(|| block.describe_malformed())?;
            }
        }
        merge_steps(&mut steps);
        steps.iter().for_each(|step| writer.add_step(step));
        let mut content = Vec::from(std::mem::take(&mut self.content));
        writer.flush(self.interval.end, &mut content);
        self.content = content.into();
        Ok(())
    }

    /// Returns tracks for each of `groups`, or for everybody, that hold at least the block's part of `interval`.
    pub(crate) fn compute_tracks(
        &self,
        interval: Interval,
        strata: &Strata,
        groups: Option<&[Group]>,
    ) -> Result<Vec<Tracks>, EvaluateError> {
        if !self.needs_replay(groups) {
            return Ok(vec![self.get_stored_tracks()?; groups.map_or(1, <[_]>::len)]);
        }
        let interval = interval.intersect(self.interval).expect("the caller selected an overlapping block");
        let mut writers: Vec<_> = (0..groups.map_or(1, <[_]>::len)).map(|_| TrackWriter::new(interval.start)).collect();
        let stratum_count = strata.person_counts().len() as u32;
        let (mut counter, mut steps) =
            (StepCounter::new(strata.get_strata_by_person(), stratum_count, groups), Vec::new());
        let bases = interval.extend_right(MAX_COUNTED_BASE_COUNT);
        self.visit_sets(bases, strata.number_count(), |set| {
            let position = set.position.max(bases.start);
            counter.add_change(position, set.people, (set.callability, set.is_transient), &mut steps);
            Some(())
        })?;
        counter.flush_steps(&mut steps);
        for step in steps.into_iter().take_while(|step| step.position <= bases.end) {
            let group_index = (step.stratum / stratum_count) as usize;
            writers[group_index].add_step(&TrackStep { stratum: step.stratum % stratum_count, ..step });
        }
        let finish_tracks = |mut writer: TrackWriter| {
            let mut bytes = Vec::new();
            writer.flush(interval.end, &mut bytes);
            Tracks { interval, bytes: bytes.into() }
        };
        Ok(writers.into_iter().map(finish_tracks).collect())
    }

    /// Returns whether [`Self::compute_tracks`] replays the changes of each person.
    pub(crate) fn needs_replay(&self, groups: Option<&[Group]>) -> bool {
        (self.detail == Detail::Calls || groups.is_some()) && self.has_tracks()
    }

    /// Returns the people with each callability at `position`, apart from those who have none.
    pub(crate) fn partition_people(
        &self,
        position: u64,
        number_count: u32,
    ) -> Result<Vec<(Callability, SampleSet)>, EvaluateError> {
        let mut sets = Vec::<(Callability, SampleSet)>::new();
        self.visit_sets(
            Interval::new(position, position),
            number_count,
            |ChangedSet { callability, people, .. }| {
                if callability != Callability::NONE && sets.iter().all(|(other, _)| *other != callability) {
                    sets.push((callability, SampleSet::with_capacity(number_count)));
                }
                for (other, set) in &mut sets {
                    if *other == callability { set.insert_members(people) } else { set.remove_members(people) }
                }
                Some(())
            },
        )?;
        Ok(sets)
    }

    /// Returns the lowest callability over `bases` of each person number below `number_count`.
    pub(crate) fn list_callabilities(
        &self,
        bases: Interval,
        number_count: u32,
    ) -> Result<Vec<Callability>, EvaluateError> {
        let mut callabilities = vec![Callability::NONE; number_count as usize];
        self.visit_changes(bases, number_count, |position, person, _, new| {
            let callability = &mut callabilities[person as usize];
            *callability = if position == bases.start { new } else { callability.combine_bases(new) };
        })?;
        Ok(callabilities)
    }

    /// Visits, for each person number below `number_count`, each part of `interval` with a constant callability.
    pub(crate) fn visit_person_runs(
        &self,
        interval: Interval,
        number_count: u32,
        mut visit: impl FnMut(u32, Interval, Callability),
    ) -> Result<(), EvaluateError> {
        let mut open_runs = vec![(interval.start, Callability::NONE); number_count as usize];
        self.visit_changes(interval, number_count, |position, person, _, new| {
            let (start, old) = std::mem::replace(&mut open_runs[person as usize], (position, new));
            if start < position {
                visit(person, Interval::new(start, position - 1), old);
            }
        })?;
        for (person, (start, callability)) in (0..).zip(open_runs) {
            visit(person, Interval::new(start, interval.end), callability);
        }
        Ok(())
    }

    /// Visits the position, the person, and the old and the new callability of each change in `interval`, in
    /// ascending order of position. Everybody has [`Callability::NONE`] before `interval`.
    fn visit_changes(
        &self,
        interval: Interval,
        number_count: u32,
        visit: impl FnMut(u64, u32, Callability, Callability),
    ) -> Result<(), EvaluateError> {
        if !self.has_tracks() {
            return self.split_content().map(drop);
        }
        let states = vec![Callability::NONE; number_count as usize];
        let mut reader =
            ChangeReader { interval, states, position: 0, reversions: Vec::new(), is_started: false, visit };
        self.visit_sets(interval, number_count, |set| reader.apply_set(set))?;
        reader.finish();
        Ok(())
    }

    /// Does [`Self::visit_encoded_changes`], and decodes each set.
    pub(super) fn visit_sets(
        &self,
        interval: Interval,
        number_count: u32,
        mut visit: impl FnMut(ChangedSet<Members<'_>>) -> Option<()>,
    ) -> Result<(), EvaluateError> {
        let mut decoder = SetDecoder::default();
        self.visit_encoded_changes(
            interval,
            number_count,
            |ChangedSet { position, callability, is_transient, people }| {
                let people = people.decode(&mut decoder, number_count)?;
                visit(ChangedSet { position, callability, is_transient, people })
            },
        )
    }

    /// Visits the changes up to the end of `interval` in order, without the transient ones before it.
    #[inline]
    pub(super) fn visit_encoded_changes<'a>(
        &'a self,
        interval: Interval,
        number_count: u32,
        mut visit: impl FnMut(ChangedSet<EncodedPeople<'a>>) -> Option<()>,
    ) -> Result<(), EvaluateError> {
        let (rows, mut input) = self.split_content()?;
        if !input.is_empty() && self.detail < Detail::Calls {
            return Err(EvaluateError::NeedsDetail(Detail::Calls));
        }
        let mut position = self.interval.start;
        let mut read_changes = || {
            while !input.is_empty() {
                let code = read_varint(&mut input)?;
                position = position.checked_add(code >> DISTANCE_SHIFT)?;
                if position > interval.end {
                    break;
                }
                let (callability, is_transient) =
                    (Callability::decode(code as u8, &mut input)?, code & IS_TRANSIENT != 0);
                let mut people = EncodedPeople::Set(input);
                if code & IS_ONE_PERSON != 0 {
                    people = EncodedPeople::One(read_varint_u32(&mut input).filter(|&person| person < number_count)?);
                } else if read_byte_string(&mut input)?.is_empty() {
                    let offset = usize::try_from(read_varint(&mut input)?).ok()?;
                    people = EncodedPeople::RowSet { offset, set: rows.input.get(offset..)? };
                }
                if !is_transient || position >= interval.start {
                    visit(ChangedSet { position, callability, is_transient, people })?;
                }
            }
            Some(())
        };
        read_changes().ok_or_else(|| self.describe_malformed())
    }
}

pub(super) struct ChangedSet<P> {
    pub position: u64,
    pub callability: Callability,
    /// The next base has each person's earlier callability again.
    pub is_transient: bool,
    pub people: P,
}

/// The people of a change. A slice starts with their set.
pub(super) enum EncodedPeople<'a> {
    One(u32),
    Set(&'a [u8]),
    /// The set is also that of a class, at `offset` in the encoded rows.
    RowSet {
        offset: usize,
        set: &'a [u8],
    },
}

impl EncodedPeople<'_> {
    /// Returns `None` if the set is malformed.
    #[inline(always)]
    pub fn decode<'a>(&'a self, decoder: &'a mut SetDecoder, number_count: u32) -> Option<Members<'a>> {
        match self {
            Self::One(person) => Some(Members::List(std::slice::from_ref(person))),
            &(Self::Set(mut set) | Self::RowSet { mut set, .. }) => decoder.decode_set(&mut set, number_count),
        }
    }
}

/// Appends the encoded changes of `input` with a copy of each set that they share with `encoded_rows`.
pub(super) fn copy_changes(mut input: &[u8], encoded_rows: &[u8], output: &mut Vec<u8>) -> Option<()> {
    while !input.is_empty() {
        let (change, code) = (input, read_varint(&mut input)?);
        Callability::decode(code as u8, &mut input)?;
        output.extend(&change[..change.len() - input.len()]);
        if code & IS_ONE_PERSON != 0 {
            write_varint(read_varint(&mut input)?, output);
            continue;
        }
        let mut set = read_byte_string(&mut input)?;
        if set.is_empty() {
            set = read_byte_string(&mut encoded_rows.get(usize::try_from(read_varint(&mut input)?).ok()?..)?)?;
        }
        write_byte_string(set, output);
    }
    Some(())
}

/// Follows each person's callability, and reports it only inside `interval`.
struct ChangeReader<F> {
    interval: Interval,
    states: Vec<Callability>,
    /// That of the last set.
    position: u64,
    /// The people whose callability at `position` is transient, with the one that they return to.
    reversions: Vec<(u32, Callability)>,
    is_started: bool,
    visit: F,
}

impl<F: FnMut(u64, u32, Callability, Callability)> ChangeReader<F> {
    /// Returns `None` if a person has several transient changes at one position.
    fn apply_set(
        &mut self,
        ChangedSet { position, callability, is_transient, people }: ChangedSet<Members<'_>>,
    ) -> Option<()> {
        if position > self.position {
            self.revert_people();
            self.position = position;
        }
        self.start_if_after(position);
        people.for_each(|person| {
            if is_transient {
                self.reversions.push((person, self.states[person as usize]));
            }
            self.change_person(position, person, callability);
        });
        (self.reversions.len() <= self.states.len()).then_some(())
    }

    fn finish(mut self) {
        if self.position < self.interval.end {
            self.revert_people();
        }
        self.start_if_after(u64::MAX);
    }

    fn revert_people(&mut self) {
        self.start_if_after(self.position + 1);
        let mut reversions = std::mem::take(&mut self.reversions);
        for (person, callability) in reversions.drain(..) {
            self.change_person(self.position + 1, person, callability);
        }
        self.reversions = reversions;
    }

    /// Reports everybody's callability at the interval's start, before the first change after it.
    fn start_if_after(&mut self, position: u64) {
        if position > self.interval.start && !std::mem::replace(&mut self.is_started, true) {
            for (person, &callability) in (0..).zip(&self.states) {
                if callability != Callability::NONE {
                    (self.visit)(self.interval.start, person, Callability::NONE, callability);
                }
            }
        }
    }

    #[inline]
    fn change_person(&mut self, position: u64, person: u32, callability: Callability) {
        let old = std::mem::replace(&mut self.states[person as usize], callability);
        if self.is_started {
            (self.visit)(position, person, old, callability);
        }
    }
}
