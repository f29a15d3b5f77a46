//! Joins the blocks of two filters of calls, so that each person's calls are judged by their own ploidy.
//!
//! Summaries are written without the sexes, and so store both (journal/bugs/calls-112-male-depth-on-x.md).

use std::collections::BTreeMap;

use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::varint::{write_byte_string, write_varint};

use super::{Block, ClassMembers, DISTANCE_SHIFT, Detail, IS_TRANSIENT, Row};
use crate::EvaluateError;
use crate::build::RowDraft;
use crate::sample_set::{Members, SampleSet, SetDecoder, encode_list};
use crate::strata::Strata;
use crate::track_steps::MAX_COUNTED_BASE_COUNT;

/// The people whose sex gives them one copy of a contig.
#[derive(Clone, Debug)]
pub struct HaploidPeople {
    pub people: SampleSet,
    /// The sorted intervals in which everybody has two copies.
    pub pseudoautosomal_intervals: Vec<Interval>,
}

impl HaploidPeople {
    /// Returns blocks in which these people have the calls of `haploid_blocks`, and all others those of `blocks`.
    ///
    /// Both lists ascend, and have [`Detail::Calls`] and `strata`. The result has the positions that both hold, and
    /// at least the rows that overlap the sorted, disjoint `intervals`.
    pub fn join_blocks(
        &self,
        [mut blocks, mut haploid_blocks]: [&[Block]; 2],
        strata: &Strata,
        intervals: &[Interval],
    ) -> Result<Vec<Block>, EvaluateError> {
        let joiner = BlockJoiner::new(self, strata, intervals);
        let mut joined_blocks = Vec::new();
        while let ([block, later_blocks @ ..], [haploid_block, later_haploid_blocks @ ..]) = (blocks, haploid_blocks) {
            if block.interval == haploid_block.interval && block.content == haploid_block.content {
                joined_blocks.push(block.clone());
            } else if let Some(interval) = block.interval.intersect(haploid_block.interval) {
                for part in self.split_interval(interval) {
                    joined_blocks.push(joiner.join_part([block, haploid_block], part)?);
                }
            }
            if block.interval.end <= haploid_block.interval.end {
                blocks = later_blocks;
            } else {
                haploid_blocks = later_haploid_blocks;
            }
        }
        Ok(joined_blocks)
    }

    /// Divides `interval` at the edges of the pseudoautosomal regions.
    fn split_interval(&self, interval: Interval) -> Vec<Interval> {
        let edges = self.pseudoautosomal_intervals.iter().flat_map(|region| [region.start, region.end + 1]);
        let mut starts = Vec::from_iter(edges.filter(|edge| (interval.start + 1..=interval.end).contains(edge)));
        starts.insert(0, interval.start);
        starts.push(interval.end + 1);
        starts.windows(2).map(|pair| Interval::new(pair[0], pair[1] - 1)).collect()
    }
}

struct BlockJoiner<'a> {
    strata: &'a Strata,
    intervals: &'a [Interval],
    pseudoautosomal_intervals: &'a [Interval],
    /// The people of each list of blocks, outside and inside the pseudoautosomal regions.
    people: [[SampleSet; 2]; 2],
    /// By stratum.
    stratum_people: Vec<SampleSet>,
}

impl<'a> BlockJoiner<'a> {
    fn new(haploid: &'a HaploidPeople, strata: &'a Strata, intervals: &'a [Interval]) -> Self {
        let everybody = strata.select_people(|_| true);
        let mut other_people = everybody.clone();
        other_people.remove_all(&haploid.people);
        let select_stratum = |stratum| strata.select_people(|other| other == stratum);
        Self {
            strata,
            intervals,
            pseudoautosomal_intervals: &haploid.pseudoautosomal_intervals,
            people: [[other_people, haploid.people.clone()], [everybody, SampleSet::default()]],
            stratum_people: (0..strata.person_counts().len() as u32).map(select_stratum).collect(),
        }
    }

    /// Returns the people of each list of blocks for a variant at `position`.
    fn select_people(&self, position: u64) -> &[SampleSet; 2] {
        &self.people[usize::from(overlaps_any(self.pseudoautosomal_intervals, Interval::new(position, position)))]
    }

    fn join_part(&self, blocks: [&Block; 2], interval: Interval) -> Result<Block, EvaluateError> {
        let mut rows_by_key = BTreeMap::<_, Vec<_>>::new();
        for (index, block) in blocks.into_iter().enumerate() {
            let mut reader = block.read_rows()?;
            while let Some(row) = reader.read_row()?.filter(|row| row.key.span.start <= interval.end) {
                let span = row.key.get_certain_interval();
                if span.overlaps(interval) && overlaps_any(self.intervals, span) {
                    rows_by_key.entry(row.key.sort_key()).or_default().push((row, index));
                }
            }
        }
        let mut position = rows_by_key.keys().next().map_or(interval.start, |key| key.0.min(interval.start));
        let (mut content, mut encoded_rows) = (Vec::new(), Vec::new());
        write_varint(interval.start - position, &mut content);
        let (mut draft, mut decoder) = (RowDraft::default(), SetDecoder::default());
        for rows in rows_by_key.into_values() {
            draft.clear();
            for (row, index) in &rows {
                self.add_classes(row, &self.select_people(row.key.span.start)[*index], &mut decoder, &mut draft)?;
            }
            draft.encode(Detail::Calls, self.strata);
            Row { classes: &draft.encoded_classes, sets: &draft.encoded_sets, ..rows[0].0 }
                .encode(&mut position, &mut encoded_rows);
        }
        write_byte_string(&encoded_rows, &mut content);
        self.append_changes(blocks, interval, &mut content)?;
        Ok(Block::new(interval, Detail::Calls, content.into()))
    }

    /// Adds the calls of `people` in `row` to `draft`.
    fn add_classes(
        &self,
        row: &Row<'_>,
        people: &SampleSet,
        decoder: &mut SetDecoder,
        draft: &mut RowDraft,
    ) -> Result<(), EvaluateError> {
        let mut remaining_people = people.clone();
        row.visit_members(Detail::Calls, self.strata.number_count(), decoder, |class, _, members| {
            let mut selected_people = match members {
                ClassMembers::Known(members) => members.to_set(),
                ClassMembers::Remainder => (self.stratum_people.get(class.stratum as usize).cloned())
                    .ok_or(EvaluateError::Malformed { position: row.key.span.start })?,
                ClassMembers::Unknown(_) => return Err(EvaluateError::NeedsDetail(Detail::Calls)),
            };
            selected_people = selected_people.intersect(&remaining_people);
            remaining_people.remove_all(&selected_people);
            if let person_count @ 1.. = selected_people.count_samples() {
                let entry = draft.find_class(class);
                entry.person_count += person_count as u32;
                entry.bitmap.insert_all(&selected_people);
            }
            Ok(())
        })
    }

    /// Appends each person's changes of callability. Those before `interval` move to its start, in their order.
    fn append_changes(
        &self,
        blocks: [&Block; 2],
        interval: Interval,
        output: &mut Vec<u8>,
    ) -> Result<(), EvaluateError> {
        let (mut changes, mut encoded_sets, mut list) = (Vec::new(), Vec::new(), Vec::new());
        for (block, people) in blocks.into_iter().zip(self.select_people(interval.start)) {
            block.visit_sets(interval.extend_right(MAX_COUNTED_BASE_COUNT), self.strata.number_count(), |change| {
                let start = encoded_sets.len();
                if let Members::List(_) = change.people {
                    list.clear();
                    change.people.for_each_in(people, |person| list.push(person));
                    (!list.is_empty()).then(|| encode_list(&list, &mut encoded_sets));
                } else {
                    let set = change.people.to_set().intersect(people);
                    (!set.is_empty()).then(|| set.encode(&mut encoded_sets));
                }
                let (position, range) = (change.position.max(interval.start), start..encoded_sets.len());
                changes.extend((!range.is_empty()).then_some((
                    position,
                    change.callability,
                    change.is_transient,
                    range,
                )));
                Some(())
            })?;
        }
        changes.sort_by_key(|change| change.0);
        let mut last_position = interval.start;
        for (position, callability, is_transient, range) in changes {
            let distance = position - std::mem::replace(&mut last_position, position);
            let flags = (IS_TRANSIENT * u64::from(is_transient)) | u64::from(callability.get_code());
            write_varint(distance << DISTANCE_SHIFT | flags, output);
            callability.encode_suffix(output);
            output.extend(&encoded_sets[range]);
        }
        Ok(())
    }
}
