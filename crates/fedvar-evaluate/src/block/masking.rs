//! Separates the withdrawn people of a stored block from the others.
//!
//! The counts of disjoint people add up, so only the withdrawn people are followed through the sets, and subtracted
//! (journal/masked-pages.md). They are numbered by their *rank* among the withdrawn people.

use std::collections::BTreeMap;
use std::ops::Range;

use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, write_byte_string, write_varint};

use super::callability::EncodedPeople;
use super::{Block, Detail, REMAINDER_MARKER, Row};
use crate::call::CallClass;
use crate::callability::Callability;
use crate::sample_set::{Members, SetDecoder, SetFilter, encode_list};
use crate::step_counter::StepCounter;
use crate::strata::{Group, Strata};
use crate::track::TrackEncoder;
use crate::track_steps::{MAX_COUNTED_BASE_COUNT, TrackStep};
use crate::{EvaluateError, SitesOnlyEvidence};

/// Encodes some classes of each row of a block.
struct RowWriter {
    detail: Detail,
    /// That of the first row, and that of the last.
    positions: [u64; 2],
    encoded_rows: Vec<u8>,
    /// Those of the current row.
    stratum: u32,
    classes: Vec<u8>,
    sets: Vec<u8>,
}

impl RowWriter {
    fn new(detail: Detail, position: u64) -> Self {
        let (encoded_rows, classes, sets) = Default::default();
        Self { detail, positions: [position; 2], encoded_rows, stratum: 0, classes, sets }
    }

    #[inline]
    fn add_class(&mut self, class: &CallClass, person_count: u32) {
        class.encode(person_count, std::mem::replace(&mut self.stratum, class.stratum), &mut self.classes);
    }

    /// A row without people or evidence is dropped.
    #[inline]
    fn end_row(&mut self, row: &Row<'_>, sites_only_evidence: SitesOnlyEvidence) {
        if !self.classes.is_empty() || sites_only_evidence != SitesOnlyEvidence::None {
            Row { key: row.key, sites_only_evidence, detail: self.detail, classes: &self.classes, sets: &self.sets }
                .encode(&mut self.positions[1], &mut self.encoded_rows);
            self.stratum = 0;
            self.classes.clear();
            self.sets.clear();
        }
    }

    /// The block's content has no spare capacity, because it is cached.
    fn finish(self, interval: Interval, tracks: &[u8]) -> Block {
        let mut content = Vec::with_capacity(self.encoded_rows.len() + tracks.len() + 8);
        write_varint(interval.start - self.positions[0], &mut content);
        write_byte_string(&self.encoded_rows, &mut content);
        content.extend(tracks);
        Block::new(interval, self.detail, content.into_boxed_slice().into())
    }
}

/// Separates the same people from any number of blocks of one contig. Each has [`Detail::Calls`].
pub struct BlockMasker<'a> {
    strata: &'a Strata,
    withdrawn: &'a Group,
    filter: SetFilter<'a>,
    /// The withdrawn members of the sets of the current block's rows.
    ranks: Vec<u32>,
    /// For each such set with members, its offset in the encoded rows and its range of `ranks`.
    row_sets: Vec<(usize, Range<usize>)>,
}

impl<'a> BlockMasker<'a> {
    pub fn new(strata: &'a Strata, withdrawn: &'a Group) -> Self {
        let filter = SetFilter::new(&withdrawn.people, strata.number_count());
        Self { strata, withdrawn, filter, ranks: Vec::new(), row_sets: Vec::new() }
    }

    /// Returns the rows that withdrawn people carry, with [`Detail::Carriers`], their ranks, and no tracks.
    pub fn extract_carriers(&mut self, calls: &Block) -> Result<Block, EvaluateError> {
        self.separate_rows(calls, None)
    }

    /// Returns the block that a summary without the withdrawn people would have with [`Detail::Counts`], and the result
    /// of [`Self::extract_carriers`]. `counts` are the stored blocks with that detail that overlap `calls`.
    pub fn mask_block(&mut self, calls: &Block, counts: &[Block]) -> Result<[Block; 2], EvaluateError> {
        let (mut remaining, mut tracks) = (RowWriter::new(Detail::Counts, calls.read_rows()?.position), Vec::new());
        let carriers = self.separate_rows(calls, Some(&mut remaining))?;
        let steps = self.list_withdrawn_steps(calls)?;
        subtract_steps(counts, calls.interval, &steps, &mut tracks).ok_or_else(|| calls.describe_malformed())?;
        Ok([remaining.finish(calls.interval, &tracks), carriers])
    }

    /// Does [`Self::extract_carriers`], and writes the counts of all other people to `remaining`.
    #[inline(always)]
    fn separate_rows(&mut self, calls: &Block, mut remaining: Option<&mut RowWriter>) -> Result<Block, EvaluateError> {
        assert_eq!(calls.detail, Detail::Calls, "only sets show the withdrawn people");
        let mut reader = calls.read_rows()?;
        let (size, mut carriers) = (reader.input.len(), RowWriter::new(Detail::Carriers, reader.position));
        self.ranks.clear();
        self.row_sets.clear();
        while let Some(row) = reader.read_row()? {
            self.separate_classes(&row, size - reader.input.len(), &mut carriers, remaining.as_deref_mut())
                .ok_or_else(|| calls.describe_malformed())?;
            carriers.end_row(&row, SitesOnlyEvidence::None);
            remaining.iter_mut().for_each(|remaining| remaining.end_row(&row, row.sites_only_evidence));
        }
        Ok(carriers.finish(calls.interval, &[]))
    }

    /// The sets of `row` end at the offset `sets_end` of the encoded rows.
    #[inline(always)]
    fn separate_classes(
        &mut self,
        row: &Row<'_>,
        sets_end: usize,
        carriers: &mut RowWriter,
        mut remaining: Option<&mut RowWriter>,
    ) -> Option<()> {
        let (mut classes, mut sets, mut withdrawn_files) = (row.classes, row.sets, None);
        let (mut stratum, mut listed_count) = (0, 0);
        while !classes.is_empty() {
            let (mut class, person_count) = CallClass::decode(&mut classes, stratum)?;
            if std::mem::replace(&mut stratum, class.stratum) != class.stratum {
                listed_count = 0;
            }
            let (offset, start, is_carrier) = (sets_end - sets.len(), self.ranks.len(), class.call.is_carrier());
            let is_remainder = !is_carrier && sets.first() == Some(&REMAINDER_MARKER);
            if is_remainder || !is_carrier && remaining.is_none() {
                // The remainder's marker is an empty string.
                read_byte_string(&mut sets)?;
            } else {
                self.filter.append_ranks(&mut sets, &mut self.ranks)?;
            }
            let mut withdrawn_count = (self.ranks.len() - start) as u32;
            if withdrawn_count > 0 {
                self.row_sets.push((offset, start..self.ranks.len()));
                if is_carrier {
                    carriers.add_class(&class, withdrawn_count);
                    encode_list(&self.ranks[start..], &mut carriers.sets);
                }
            }
            let Some(remaining) = &mut remaining else { continue };
            if is_remainder {
                withdrawn_count = self.withdrawn.person_counts.get(stratum as usize)?.checked_sub(listed_count)?;
            }
            listed_count = listed_count.saturating_add(withdrawn_count);
            if class.call.iter_facts(false).next().is_some() {
                let list_files =
                    || row.list_withdrawn_files(Some(self.withdrawn), self.strata, &mut SetDecoder::default()).ok();
                class.call.withdraw_evidence(withdrawn_files.get_or_insert_with(list_files).as_ref()?);
            }
            if let remaining_count @ 1.. = person_count.checked_sub(withdrawn_count)? {
                remaining.add_class(&class, remaining_count);
            }
        }
        Some(())
    }

    /// Returns the steps of the withdrawn people in `calls`, whose rows have just been separated.
    fn list_withdrawn_steps(&mut self, calls: &Block) -> Result<Vec<TrackStep>, EvaluateError> {
        let (mut strata_by_rank, stratum_count) = (Vec::new(), self.strata.person_counts().len() as u32);
        self.strata.visit_strata_of(&self.withdrawn.people, |stratum| strata_by_rank.push(stratum));
        let (mut counter, mut steps) = (StepCounter::new(&strata_by_rank, stratum_count, None), Vec::new());
        let (bases, mut ranks) = (calls.interval.extend_right(MAX_COUNTED_BASE_COUNT), Vec::new());
        calls.visit_encoded_changes(bases, self.strata.number_count(), |change| {
            ranks.clear();
            match change.people {
                EncodedPeople::One(person) => ranks.extend(self.filter.find_rank(person)),
                EncodedPeople::Set(mut set) => self.filter.append_ranks(&mut set, &mut ranks)?,
                EncodedPeople::RowSet { offset, .. } => {
                    if let Ok(index) = self.row_sets.binary_search_by_key(&offset, |entry| entry.0) {
                        ranks.extend_from_slice(&self.ranks[self.row_sets[index].1.clone()]);
                    }
                }
            }
            if !ranks.is_empty() {
                let kind = (change.callability, change.is_transient);
                counter.add_change(change.position, Members::List(&ranks), kind, &mut steps);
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
