//! Removes withdrawn people from a stored block.
//!
//! The counts of disjoint people add up, so only the withdrawn people are followed through the sets, and subtracted.
//! The result is the block that a summary without them would have (journal/masked-pages.md).

use std::collections::BTreeMap;
use std::ops::Range;

use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{write_byte_string, write_varint};

use super::callability::EncodedPeople;
use super::{Block, Detail, REMAINDER_MARKER, Row};
use crate::EvaluateError;
use crate::call::CallClass;
use crate::callability::Callability;
use crate::sample_set::{Members, SetDecoder, SetFilter};
use crate::step_counter::StepCounter;
use crate::strata::{Group, Strata};
use crate::track::TrackEncoder;
use crate::track_steps::{MAX_COUNTED_BASE_COUNT, TrackStep};

/// Removes the same people from any number of blocks of one contig.
pub struct BlockMasker<'a> {
    strata: &'a Strata,
    withdrawn: &'a Group,
    filter: SetFilter<'a>,
    /// In ascending order.
    withdrawn_people: Vec<u32>,
    /// For each of `withdrawn_people`.
    withdrawn_strata: Vec<u32>,
    /// The withdrawn members of the sets of the current block's rows.
    members: Vec<u32>,
    /// For each such set with members, its offset in the encoded rows and its range of `members`.
    row_sets: Vec<(usize, Range<usize>)>,
    classes: Vec<u8>,
}

impl<'a> BlockMasker<'a> {
    pub fn new(strata: &'a Strata, withdrawn: &'a Group) -> Self {
        let (mut withdrawn_people, mut withdrawn_strata) = (Vec::new(), Vec::new());
        strata.visit_strata_of(&withdrawn.people, |person, stratum| {
            withdrawn_people.push(person);
            withdrawn_strata.push(stratum);
        });
        Self {
            strata,
            withdrawn,
            filter: SetFilter::new(&withdrawn.people, strata.number_count()),
            withdrawn_people,
            withdrawn_strata,
            members: Vec::new(),
            row_sets: Vec::new(),
            classes: Vec::new(),
        }
    }

    /// Returns the block of the other people, with [`Detail::Counts`], for [`Strata::remove_people`]. `calls` has
    /// [`Detail::Calls`], and `counts` are the stored blocks with [`Detail::Counts`] that overlap it.
    pub fn mask_block(&mut self, calls: &Block, counts: &[Block]) -> Result<Block, EvaluateError> {
        assert_eq!(calls.detail, Detail::Calls, "only sets show the withdrawn people");
        let mut reader = calls.read_rows()?;
        let (stored_rows, mut position) = (reader.input, reader.position);
        let (mut content, mut encoded_rows) = (Vec::new(), Vec::new());
        write_varint(calls.interval.start - position, &mut content);
        self.members.clear();
        self.row_sets.clear();
        while let Some(row) = reader.read_row()? {
            let sets_end = stored_rows.len() - reader.input.len();
            self.mask_classes(&row, sets_end).ok_or_else(|| calls.describe_malformed())?;
            if !self.classes.is_empty() || row.sites_only_evidence != Default::default() {
                Row { detail: Detail::Counts, classes: &self.classes, ..row }.encode(&mut position, &mut encoded_rows);
            }
        }
        write_byte_string(&encoded_rows, &mut content);
        let steps = self.list_withdrawn_steps(calls)?;
        subtract_steps(counts, calls.interval, &steps, &mut content).ok_or_else(|| calls.describe_malformed())?;
        Ok(Block::new(calls.interval, Detail::Counts, content.into_boxed_slice().into()))
    }

    /// Sets `self.classes` to those of the remaining people of `row`, whose sets end at the offset `sets_end`.
    #[inline]
    fn mask_classes(&mut self, row: &Row<'_>, sets_end: usize) -> Option<()> {
        let (mut classes, mut sets, mut withdrawn_files) = (row.classes, row.sets, None);
        let (mut stratum, mut written_stratum, mut listed_count) = (0, 0, 0);
        self.classes.clear();
        while !classes.is_empty() {
            let (mut class, person_count) = CallClass::decode(&mut classes, stratum)?;
            if std::mem::replace(&mut stratum, class.stratum) != class.stratum {
                listed_count = 0;
            }
            let withdrawn_count = if let Some(later_sets) = sets.strip_prefix(&[REMAINDER_MARKER]) {
                sets = later_sets;
                self.withdrawn.person_counts.get(stratum as usize)?.checked_sub(listed_count)?
            } else {
                let (offset, start) = (sets_end - sets.len(), self.members.len());
                self.filter.append_members(&mut sets, &mut self.members)?;
                if self.members.len() > start {
                    self.row_sets.push((offset, start..self.members.len()));
                }
                (self.members.len() - start) as u32
            };
            listed_count = listed_count.saturating_add(withdrawn_count);
            if class.call.iter_facts(false).next().is_some() {
                let list_files =
                    || row.list_withdrawn_files(Some(self.withdrawn), self.strata, &mut SetDecoder::default()).ok();
                class.call.withdraw_evidence(withdrawn_files.get_or_insert_with(list_files).as_ref()?);
            }
            if let remaining_count @ 1.. = person_count.checked_sub(withdrawn_count)? {
                class.encode(remaining_count, std::mem::replace(&mut written_stratum, stratum), &mut self.classes);
            }
        }
        Some(())
    }

    /// Returns the steps of the withdrawn people in `calls`, whose rows have just been masked.
    fn list_withdrawn_steps(&mut self, calls: &Block) -> Result<Vec<TrackStep>, EvaluateError> {
        let stratum_count = self.strata.person_counts().len() as u32;
        let (mut counter, mut steps) = (StepCounter::new(&self.withdrawn_strata, stratum_count, None), Vec::new());
        let (bases, mut people) = (calls.interval.extend_right(MAX_COUNTED_BASE_COUNT), Vec::new());
        calls.visit_encoded_changes(bases, self.strata.number_count(), |change| {
            people.clear();
            match change.people {
                EncodedPeople::One(person) => people.extend(self.withdrawn.contains(person).then_some(person)),
                EncodedPeople::Set(mut set) => self.filter.append_members(&mut set, &mut people)?,
                EncodedPeople::RowSet { offset, .. } => {
                    if let Ok(index) = self.row_sets.binary_search_by_key(&offset, |entry| entry.0) {
                        people.extend_from_slice(&self.members[self.row_sets[index].1.clone()]);
                    }
                }
            }
            if !people.is_empty() {
                // The counter numbers people by their rank among the withdrawn.
                for person in &mut people {
                    *person = self.withdrawn_people.binary_search(person).ok()? as u32;
                }
                let kind = (change.callability, change.is_transient);
                counter.add_change(change.position, Members::List(&people), kind, &mut steps);
            }
            Some(())
        })?;
        counter.flush_steps(&mut steps);
        steps.retain(|step| step.position <= bases.end);
        Ok(steps)
    }
}

/// The changes of one track, each with its position. Those of corrections also have their distance.
#[derive(Default)]
struct TrackChanges {
    steps: Vec<(u64, i64)>,
    corrections: Vec<((u64, u8), i64)>,
}

/// Appends the tracks of `interval`: those of `counts` minus `steps`. Returns `None` if they are inconsistent.
fn subtract_steps(counts: &[Block], interval: Interval, steps: &[TrackStep], output: &mut Vec<u8>) -> Option<()> {
    let bases = interval.extend_right(MAX_COUNTED_BASE_COUNT);
    let mut changes_by_track = BTreeMap::<(u32, Callability), TrackChanges>::new();
    for (block, part) in Block::divide_interval(counts, bases) {
        let tracks = block.get_stored_tracks().ok()?;
        for mut cursor in tracks.create_cursors()? {
            let changes = changes_by_track.entry((cursor.stratum, cursor.callability)).or_default();
            cursor.advance(&tracks, part.start)?;
            changes.steps.push((part.start, cursor.person_count.into()));
            cursor.visit_steps(&tracks, part.end, |position, change| changes.steps.push((position, change.into())))?;
            if part.end < bases.end {
                changes.steps.push((part.end + 1, -i64::from(cursor.person_count)));
            }
            cursor.visit_corrections(&tracks, part, bases.end, |position, distance, change| {
                if (part.start..=part.end).contains(&position.wrapping_sub(distance.into())) {
                    changes.corrections.push(((position, distance), change.into()));
                }
            })?;
        }
    }
    for &TrackStep { position, stratum, callability, distance, person_count } in steps {
        let changes = changes_by_track.entry((stratum, callability)).or_default();
        match distance {
            0 => changes.steps.push((position, -person_count)),
            _ if position < interval.start + u64::from(distance) => {}
            _ => changes.corrections.push(((position, distance), -person_count)),
        }
    }
    for ((stratum, callability), TrackChanges { mut steps, mut corrections }) in changes_by_track {
        let (mut encoder, mut person_count) = (TrackEncoder::new(callability, interval.start), 0);
        for (position, change) in sum_changes(&mut steps) {
            person_count = Some(person_count + change).filter(|&count| count >= 0)?;
            encoder.write_change(position, change);
        }
        for ((position, distance), change) in sum_changes(&mut corrections) {
            encoder.write_correction(position, distance, change);
        }
        encoder.append_track(stratum, output);
    }
    Some(())
}

/// Returns each key whose sum is not 0, in ascending order. `changes` are a few sorted runs, which a stable sort merges.
fn sum_changes<K: Copy + Ord>(changes: &mut [(K, i64)]) -> impl Iterator<Item = (K, i64)> {
    changes.sort_by_key(|change| change.0);
    let runs = changes.chunk_by(|left, right| left.0 == right.0);
    runs.map(|run| (run[0].0, run.iter().map(|change| change.1).sum())).filter(|&(_, sum)| sum != 0)
}
