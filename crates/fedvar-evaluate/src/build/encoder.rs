//! Encodes ascending rows and changes of callability, and cuts them into blocks.

use std::collections::HashMap;
use std::ops::Range;

use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, write_byte_string, write_varint};

use super::changes::{Change, ChangeKind};
use super::draft::RowDraft;
use super::queue::Changes;
use crate::block::{Block, BlockTotals, DISTANCE_SHIFT, Detail, IS_ONE_PERSON, IS_TRANSIENT, ROW_SET_MARKER, Row};
use crate::callability::Callability;
use crate::key::RowKey;
use crate::sample_set::encode_list;
use crate::track::TrackWriter;
use crate::track_steps::MAX_COUNTED_BASE_COUNT;

/// A shorter set takes no more bytes than a reference to it.
const MIN_SHARED_SET_SIZE: usize = 5;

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
    /// The sets of each row in `rows`, and each set in `changes`.
    row_set_ranges: Vec<Range<usize>>,
    change_set_ranges: Vec<Range<usize>>,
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
            row_set_ranges: Vec::new(),
            change_set_ranges: Vec::new(),
            repeated_size: 0,
        }
    }

    #[inline]
    fn measure_size(&self) -> usize {
        self.rows.len() + self.tracks.size() + self.changes.len()
    }

    /// Follows the changes at `position`, and precedes its rows. `states` holds each person's callability there,
    /// and `later_changes` are at least those that a block holds after its end.
    #[inline]
    pub fn start_position(&mut self, position: u64, states: &[Callability], later_changes: Changes<'_>) {
        if self.measure_size() >= self.options.size.max(2 * self.repeated_size) {
            self.cut_block(position, states, later_changes.truncate(position - 1 + MAX_COUNTED_BASE_COUNT));
        }
    }

    #[inline]
    pub fn push_draft(&mut self, key: RowKey<'_>, draft: &RowDraft) {
        let (sites_only_evidence, detail) = (draft.sites_only_evidence, self.options.detail);
        let omits_phase = detail == Detail::Counts && !draft.encoded_unphased_classes.is_empty();
        self.push_row(&Row {
            key,
            sites_only_evidence,
            detail,
            classes: if omits_phase { &draft.encoded_unphased_classes } else { &draft.encoded_classes },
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
        if row.detail == Detail::Calls && row.sets.len() >= MIN_SHARED_SET_SIZE {
            self.row_set_ranges.push(self.rows.len() - row.sets.len()..self.rows.len());
        }
    }

    pub fn push_changes(&mut self, Changes { changes, steps }: Changes<'_>) {
        match self.options.detail {
            Detail::Calls => self.encode_changes(changes),
            Detail::Counts | Detail::Carriers => steps.iter().for_each(|step| self.tracks.add_step(step)),
        }
    }

    fn encode_changes(&mut self, changes: &[Change]) {
        let get_key = |change: &Change| (change.position, change.get_set_key());
        for changes in changes.chunk_by(|left, right| get_key(left) == get_key(right)) {
            let Change { position, kind, new: callability, person, .. } = changes[0];
            // A reversion is implied, except after the first base, whose callability a block states as lasting.
            if kind == ChangeKind::Reversion && position > self.start + 1 {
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
                let start = self.changes.len();
                encode_list(&self.people, &mut self.changes);
                self.change_set_ranges.push(start..self.changes.len());
            }
        }
    }

    /// Ends the block before `position`, and starts the next with the rows and the callability that continue.
    #[cold]
    fn cut_block(&mut self, position: u64, states: &[Callability], later_changes: Changes<'_>) {
        let mut tracks = self.tracks.clone();
        self.push_changes(later_changes);
        let block = self.finish_block(position - 1);
        tracks.flush(position, &mut Vec::new());
        self.tracks = tracks;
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
                changes.push(Change {
                    position,
                    kind: ChangeKind::Lasting,
                    old: Callability::NONE,
                    new: callability,
                    set_number: 0,
                    person,
                });
            }
            changes.sort_by_key(Change::get_set_key);
            self.encode_changes(&changes);
        }
        self.repeated_size = self.measure_size();
    }

    fn finish_block(&mut self, end: u64) -> Block {
        let mut content = Vec::with_capacity(self.measure_size() + 8);
        write_varint(self.start - self.base_position, &mut content);
        write_byte_string(&self.rows, &mut content);
        self.flush_changes(&mut content);
        self.rows.clear();
        self.row_set_ranges.clear();
        self.tracks.flush(end + 1, &mut content);
        let totals = self.options.has_totals.then(|| {
            let [mut unfiltered, passing] = std::mem::take(&mut self.totals);
            unfiltered.carriers.insert_all(&passing.carriers);
            Box::new([unfiltered, passing])
        });
        Block { totals, ..Block::new(Interval::new(self.start, end), self.options.detail, content.into()) }
    }

    /// Moves the changes to `content`. The missing people of a line are a set of its row too, and are stored once.
    fn flush_changes(&mut self, content: &mut Vec<u8>) {
        let mut row_offsets = HashMap::new();
        for range in self.row_set_ranges.iter().take_while(|_| !self.change_set_ranges.is_empty()) {
            let (mut sets, mut start) = (&self.rows[range.clone()], range.start);
            while read_byte_string(&mut sets).is_some() {
                let end = range.end - sets.len();
                row_offsets.extend((end - start >= MIN_SHARED_SET_SIZE).then(|| (&self.rows[start..end], start)));
                start = end;
            }
        }
        let mut copied_size = 0;
        for range in self.change_set_ranges.drain(..) {
            if let Some(&offset) = row_offsets.get(&self.changes[range.clone()]) {
                content.extend(&self.changes[std::mem::replace(&mut copied_size, range.end)..range.start]);
                content.push(ROW_SET_MARKER);
                write_varint(offset as u64, content);
            }
        }
        content.extend(&self.changes[copied_size..]);
        self.changes.clear();
    }

    pub fn finish(mut self, end: u64) -> Vec<Block> {
        let block = self.finish_block(end);
        self.blocks.push(block);
        self.blocks
    }
}
