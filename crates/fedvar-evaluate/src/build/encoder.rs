//! Encodes ascending rows and changes of callability, and cuts them into blocks.

use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{write_byte_string, write_varint};

use super::changes::{Change, ChangeKind};
use super::draft::RowDraft;
use crate::block::{Block, BlockTotals, DISTANCE_SHIFT, Detail, IS_ONE_PERSON, IS_TRANSIENT, Row};
use crate::call::Callability;
use crate::key::RowKey;
use crate::sample_set::encode_list;
use crate::track::TrackWriter;

#[derive(Clone, Copy, Debug)]
pub struct BlockOptions {
    pub detail: Detail,
    /// A block ends at the next position once it has this many bytes.
    pub size: usize,
    pub has_totals: bool,
}

impl BlockOptions {
    /// One block of any size, without totals.
    pub fn undivided(detail: Detail) -> Self {
        Self { detail, size: usize::MAX, has_totals: false }
    }
}

pub(super) struct BlockEncoder {
    options: BlockOptions,
    blocks: Vec<Block>,
    start: u64,
    /// The position that the first row is relative to.
    base_position: u64,
    row_position: u64,
    max_end: u64,
    rows: Vec<u8>,
    totals: BlockTotals,
    tracks: TrackWriter,
    change_position: u64,
    changes: Vec<u8>,
    people: Vec<u32>,
    /// The bytes that repeat the previous block. They are at most half of a block.
    repeated_size: usize,
}

impl BlockEncoder {
    pub fn new(options: BlockOptions, start: u64) -> Self {
        Self {
            options,
            blocks: Vec::new(),
            start,
            base_position: start,
            row_position: start,
            max_end: 0,
            rows: Vec::new(),
            totals: BlockTotals::default(),
            tracks: TrackWriter::new(start),
            change_position: start,
            changes: Vec::new(),
            people: Vec::new(),
            repeated_size: 0,
        }
    }

    #[inline]
    fn measure_size(&self) -> usize {
        self.rows.len() + self.tracks.size() + self.changes.len()
    }

    /// Precedes the changes and rows at `position`. `states` holds each person's callability before it.
    #[inline]
    pub fn start_position(&mut self, position: u64, states: &[Callability]) {
        if self.measure_size() >= self.options.size.max(2 * self.repeated_size) {
            self.cut_block(position, states);
        }
    }

    #[inline]
    pub fn push_draft(&mut self, key: RowKey<'_>, draft: &RowDraft) {
        let (sites_only_evidence, detail) = (draft.sites_only_evidence, self.options.detail);
        self.push_row(&Row {
            key,
            sites_only_evidence,
            detail,
            classes: &draft.encoded_classes,
            sets: &draft.encoded_sets,
        });
        if self.options.has_totals && key.span.start >= self.start {
            draft.add_to_totals(&mut self.totals);
        }
    }

    #[inline]
    fn push_row(&mut self, row: &Row<'_>) {
        if self.rows.is_empty() {
            self.base_position = row.key.span.start.min(self.start);
            self.row_position = self.base_position;
        }
        self.max_end = self.max_end.max(row.key.get_certain_interval().end);
        row.encode(&mut self.row_position, &mut self.rows);
    }

    /// Adds the sorted changes at one position, which `states` does not have yet.
    pub fn push_changes(&mut self, changes: &[Change], states: &[Callability], strata_by_person: &[u32]) {
        if self.options.detail == Detail::Calls {
            return self.encode_changes(changes);
        }
        for &Change { position, person, callability, .. } in changes {
            self.tracks.add_change(position, strata_by_person[person as usize], states[person as usize], callability);
        }
    }

    fn encode_changes(&mut self, changes: &[Change]) {
        for changes in changes.chunk_by(|left, right| (left.kind, left.callability) == (right.kind, right.callability))
        {
            let Change { position, kind, callability, person } = changes[0];
            // A reversion is implied, unless its transient change is in the previous block.
            if kind == ChangeKind::Reversion && position > self.start {
                continue;
            }
            let code = (position - std::mem::replace(&mut self.change_position, position)) << DISTANCE_SHIFT
                | (IS_ONE_PERSON * u64::from(changes.len() == 1))
                | (IS_TRANSIENT * u64::from(kind == ChangeKind::Transient))
                | u64::from(callability.get_code());
            write_varint(code, &mut self.changes);
            callability.encode_suffix(&mut self.changes);
            if changes.len() == 1 {
                write_varint(person.into(), &mut self.changes);
            } else {
                self.people.clear();
                self.people.extend(changes.iter().map(|change| change.person));
                encode_list(&self.people, &mut self.changes);
            }
        }
    }

    /// Ends the block before `position`, and starts the next with the rows and the callability that continue.
    #[cold]
    fn cut_block(&mut self, position: u64, states: &[Callability]) {
        let block = self.finish_block(position - 1);
        (self.start, self.base_position, self.change_position) = (position, position, position);
        if std::mem::take(&mut self.max_end) >= position {
            let mut rows = block.read_rows().expect("the block was just encoded");
            while let Some(row) = rows.read_row().expect("the block was just encoded") {
                if row.key.get_certain_interval().end >= position {
                    self.push_row(&row);
                }
            }
        }
        self.blocks.push(block);
        if self.options.detail == Detail::Calls {
            let mut changes = Vec::new();
            for (person, &callability) in (0..).zip(states).filter(|(_, state)| **state != Callability::NONE) {
                changes.push(Change { position, kind: ChangeKind::Lasting, callability, person });
            }
            changes.sort_by_key(|change| change.callability);
            self.encode_changes(&changes);
        }
        self.repeated_size = self.measure_size();
    }

    fn finish_block(&mut self, end: u64) -> Block {
        let mut content = Vec::with_capacity(self.measure_size() + 8);
        write_varint(self.start - self.base_position, &mut content);
        write_byte_string(&self.rows, &mut content);
        self.rows.clear();
        content.append(&mut self.changes);
        self.tracks.flush(end + 1, &mut content);
        let totals = self.options.has_totals.then(|| {
            let [mut unfiltered, passing] = std::mem::take(&mut self.totals);
            unfiltered.carriers.insert_all(&passing.carriers);
            Box::new([unfiltered, passing])
        });
        Block { totals, ..Block::new(Interval::new(self.start, end), self.options.detail, content.into()) }
    }

    pub fn finish(mut self, end: u64) -> Vec<Block> {
        let block = self.finish_block(end);
        self.blocks.push(block);
        self.blocks
    }
}
