//! What a Keys page states about the tracks: where there are any, and where a miss certainly has a witness.
//!
//! It holds no count of a base, so a site that permits only keys discloses no denominator.

use std::cmp::Reverse;

use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_varint, write_varint};

use crate::EvaluateError;
use crate::block::Row;
use crate::callability::BaseCall;
use crate::strata::Strata;
use crate::track_steps::TrackStep;

/// At a base with [`Witnesses::are_most`], at most one in this many people of the stratum is no witness.
const MOST_PEOPLE_DIVISOR: i64 = 16;
/// Only the largest strata supply witnesses.
const MAX_STRATUM_COUNT: usize = 8;

/// People of one stratum with equal calls at a base, none of whom has every copy of it deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Witnesses {
    pub stratum: u32,
    /// They have a reference call. Otherwise they have no callability, and nobody of any stratum has such a call.
    pub are_called: bool,
    /// Otherwise there is at least one.
    are_most: bool,
}

impl Witnesses {
    /// Returns the most of a stratum's `person_count` people who are not among them.
    fn count_other_people(self, person_count: u32) -> i64 {
        if self.are_most { i64::from(person_count) / MOST_PEOPLE_DIVISOR } else { i64::from(person_count) - 1 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RunState {
    /// Somebody has a callability, and no key with [`crate::ListedKey::may_have_tracks`] spans the bases.
    pub has_unmarked_tracks: bool,
    witnesses: Option<Witnesses>,
}

impl RunState {
    fn to_code(self) -> u64 {
        let encode_witnesses = |Witnesses { stratum, are_called, are_most }| {
            (u64::from(stratum) + 1) << 2 | u64::from(are_called) << 1 | u64::from(are_most)
        };
        self.witnesses.map_or(0, encode_witnesses) << 1 | u64::from(self.has_unmarked_tracks)
    }

    #[inline]
    fn from_code(code: u64) -> Self {
        let stratum = (code >> 3).checked_sub(1).and_then(|stratum| u32::try_from(stratum).ok());
        let witnesses =
            stratum.map(|stratum| Witnesses { stratum, are_called: code & 4 != 0, are_most: code & 2 != 0 });
        Self { has_unmarked_tracks: code & 1 != 0, witnesses }
    }
}

/// The states of some consecutive bases, combined.
#[derive(Clone, Copy, Default)]
pub(crate) struct BaseState {
    pub has_unmarked_tracks: bool,
    /// Those of the first base, if all bases have such.
    witnesses: Option<Witnesses>,
    /// The most people of their stratum who are no witnesses at some base.
    other_person_count: i64,
    has_run: bool,
}

impl BaseState {
    #[inline]
    pub(super) fn add_run(&mut self, state: RunState, base_count: u64, strata: &Strata) {
        self.has_unmarked_tracks |= state.has_unmarked_tracks;
        let describe = |witnesses: Option<Witnesses>| witnesses.map(|entry| (entry.stratum, entry.are_called));
        let is_continued =
            !std::mem::replace(&mut self.has_run, true) || describe(self.witnesses) == describe(state.witnesses);
        let person_count = state.witnesses.and_then(|entry| strata.person_counts().get(entry.stratum as usize));
        self.witnesses = state.witnesses.filter(|_| is_continued && person_count.is_some());
        if let Some((witnesses, &person_count)) = self.witnesses.zip(person_count) {
            let count = witnesses.count_other_people(person_count).saturating_mul(base_count as i64);
            self.other_person_count = self.other_person_count.saturating_add(count);
        }
    }

    /// Returns the witnesses of all bases, if there must be one among any `count_people(stratum)` people.
    pub fn find_witnesses(&self, count_people: impl FnOnce(u32) -> u32) -> Option<Witnesses> {
        self.witnesses.filter(|witnesses| i64::from(count_people(witnesses.stratum)) > self.other_person_count)
    }
}

/// The numbers of one stratum's people at a base.
#[derive(Clone, Copy, Default)]
struct StratumCalls {
    called_count: i64,
    /// Those with any callability for small variants.
    stated_count: i64,
    deleted_count: i64,
}

enum Event {
    Step(TrackStep),
    /// The change of the number of a stratum's people with every copy deleted.
    Deletion(u32, i64),
    /// The change of the number of marked keys.
    Mark(i64),
}

/// Appends the events of the people who have every copy of some bases deleted by `row`.
fn list_deletions(row: &Row<'_>, events: &mut Vec<(u64, Event)>) -> Result<(), EvaluateError> {
    let Some(bases) = row.key.get_deleted_bases() else { return Ok(()) };
    row.visit_classes(|class, person_count| {
        let is_exclusive = |pass_only| class.call.get_genotype(pass_only).is_some_and(|genotype| genotype.is_exclusive);
        if is_exclusive(false) || is_exclusive(true) {
            let create_event = |sign: i64| Event::Deletion(class.stratum, sign * i64::from(person_count));
            events.extend([(bases.start, create_event(1)), (bases.end + 1, create_event(-1))]);
        }
        Ok(())
    })
}

/// Returns the start and the state of each run of `interval`. `rows` overlap it, each with its mark for tracks.
pub(super) fn list_runs<'a>(
    strata: &Strata,
    interval: Interval,
    steps: &[TrackStep],
    rows: impl Iterator<Item = (&'a Row<'a>, bool)>,
) -> Result<Vec<(u64, RunState)>, EvaluateError> {
    let steps = steps.iter().filter(|step| step.distance == 0);
    let mut events = Vec::from_iter(steps.map(|&step| (step.position, Event::Step(step))));
    events.push((interval.start, Event::Mark(0)));
    for (row, may_have_tracks) in rows {
        list_deletions(row, &mut events)?;
        if may_have_tracks {
            events.extend([(row.key.span.start, Event::Mark(1)), (row.key.span.end + 1, Event::Mark(-1))]);
        }
    }
    events.retain(|&(position, _)| position <= interval.end);
    events.iter_mut().for_each(|(position, _)| *position = interval.start.max(*position));
    events.sort_by_key(|&(position, _)| position);

    let person_counts = strata.person_counts();
    let covers_small = |&stratum: &u32| strata.get_profiles(stratum).iter().any(|profile| profile.content.covers_small);
    let mut candidates = Vec::from_iter((0..person_counts.len() as u32).filter(covers_small));
    candidates.sort_by_key(|&stratum| Reverse(person_counts[stratum as usize]));
    candidates.truncate(MAX_STRATUM_COUNT);
    let has_blocks = |stratum| strata.get_profiles(stratum).iter().any(|profile| profile.content.has_reference_blocks);
    let candidates = Vec::from_iter(candidates.into_iter().map(|stratum| (stratum, has_blocks(stratum))));

    let (mut calls, mut runs) = (vec![StratumCalls::default(); person_counts.len()], Vec::<(u64, RunState)>::new());
    let (mut tracked_count, mut called_count, mut mark_count) = (0, 0, 0);
    for events in events.chunk_by(|left, right| left.0 == right.0) {
        for (_, event) in events {
            match *event {
                Event::Step(TrackStep { stratum, callability, person_count, .. }) => {
                    let (call, calls) = (callability.select_call([true, false]), &mut calls[stratum as usize]);
                    let called_change = if matches!(call, BaseCall::Reference { .. }) { person_count } else { 0 };
                    (tracked_count, called_count) = (tracked_count + person_count, called_count + called_change);
                    calls.called_count += called_change;
                    calls.stated_count += if call == BaseCall::Omitted { 0 } else { person_count };
                }
                Event::Deletion(stratum, change) => calls[stratum as usize].deleted_count += change,
                Event::Mark(change) => mark_count += change,
            }
        }
        let find_witnesses = |&(stratum, has_blocks): &(u32, bool)| {
            let (calls, person_count) = (calls[stratum as usize], i64::from(person_counts[stratum as usize]));
            let are_called = called_count > 0;
            let unlisted_count = if has_blocks { 0 } else { person_count - calls.stated_count };
            let count = if are_called { calls.called_count } else { unlisted_count } - calls.deleted_count;
            let are_most = person_count - count <= person_count / MOST_PEOPLE_DIVISOR;
            (count > 0).then_some(Witnesses { stratum, are_called, are_most })
        };
        let witnesses = candidates.iter().filter_map(find_witnesses).min_by_key(|witnesses| !witnesses.are_most);
        let state = RunState { has_unmarked_tracks: tracked_count > 0 && mark_count == 0, witnesses };
        if runs.last().is_none_or(|&(_, last_state)| last_state != state) {
            runs.push((events[0].0, state));
        }
    }
    Ok(runs)
}

/// Appends the state of each of `runs` that overlaps the chunk `interval`, and the length of all but the last.
pub(super) fn encode_runs(interval: Interval, runs: &[(u64, RunState)], output: &mut Vec<u8>) {
    let runs = &runs[runs.partition_point(|run| run.0 <= interval.start) - 1..];
    let mut position = interval.start;
    for &(start, state) in runs.iter().take_while(|run| run.0 <= interval.end) {
        if start > position {
            write_varint(start - std::mem::replace(&mut position, start), output);
        }
        write_varint(state.to_code(), output);
    }
}

/// Visits the runs of the chunk `interval` that start up to `last_position`. Returns `None` if they are malformed.
#[inline]
pub(super) fn visit_runs(
    interval: Interval,
    mut input: &[u8],
    last_position: u64,
    mut visit: impl FnMut(Interval, RunState),
) -> Option<()> {
    let mut start = interval.start;
    while start <= last_position.min(interval.end) {
        let state = RunState::from_code(read_varint(&mut input)?);
        let end = if input.is_empty() {
            interval.end
        } else {
            start.checked_add(read_varint(&mut input)?.checked_sub(1)?)?
        };
        visit(Interval::new(start, end.min(interval.end)), state);
        start = end.saturating_add(1);
    }
    Some(())
}
