//! Joins the entries of consecutive parts, and encodes their pages.

use bytes::Bytes;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{write_byte_string, write_varint};
use serde::{Deserialize, Serialize};

use super::entries::{Entry, PartEntries, Transition, TransitionCounter};
use super::{HAS_STRATUM, HAS_UNCOUNTED_EVIDENCE, LENGTH_SHIFT};
use crate::summary::CumulativeTotals;

/// A page has at least this many times the size of the earlier entries that it repeats.
const MIN_SIZE_FACTOR: usize = 3;

#[derive(Clone, Serialize, Deserialize)]
pub struct RegionCountsPage {
    pub start: u64,
    /// It does not depend on `start`.
    pub content: Bytes,
    /// Those of the entries that start in the page.
    pub totals: CumulativeTotals,
}

/// An entry of the current part or of an earlier one.
#[derive(Clone, Copy)]
struct AssignedEntry {
    entry: Entry,
    person_count: u32,
    /// Its number in the current page.
    number: u32,
}

impl AssignedEntry {
    fn new(entry: Entry) -> Self {
        Self { entry, person_count: 0, number: 0 }
    }
}

/// Encodes one contig, for one value of `pass_only`.
#[derive(Clone)]
pub struct RegionCountsEncoder {
    /// [`Entry::NONE`], and the entries of earlier parts that have people.
    earlier_entries: Vec<Entry>,
    /// By person, an index into `earlier_entries`.
    last_entries: Vec<u32>,
}

impl RegionCountsEncoder {
    pub fn new(number_count: u32) -> Self {
        Self { earlier_entries: vec![Entry::NONE], last_entries: vec![0; number_count as usize] }
    }

    /// Returns the pages of the next `part`, moved by `shift` bases. Without entries of its own, a part other than the
    /// first has none.
    pub fn encode_part(&mut self, part: &PartEntries, shift: u64, min_page_size: usize) -> Vec<RegionCountsPage> {
        let (start, offset) = (part.interval.start + shift, self.earlier_entries.len() as u32 - 1);
        let first_own_index = 1 + part.entries[1..].partition_point(|entry| entry.interval.start < part.interval.start);
        // The part repeats the entries that overlap it, with all their people.
        for &person in &part.new_people[..part.entries[first_own_index - 1].new_people_end] {
            self.last_entries[person as usize] = 0;
        }
        let close_entry = |entry: &Entry| Entry {
            interval: Interval::new(0, entry.interval.end.min(start.saturating_sub(1))),
            ..*entry
        };
        let move_entry = |entry: &Entry| Entry {
            interval: Interval::new(entry.interval.start + shift, entry.interval.end + shift),
            ..*entry
        };
        let entries = self.earlier_entries.iter().map(close_entry).chain(part.entries[1..].iter().map(move_entry));
        let mut builder = PageBuilder { entries: entries.map(AssignedEntry::new).collect(), ..PageBuilder::default() };
        self.last_entries.iter().for_each(|&index| builder.entries[index as usize].person_count += 1);
        builder.listed_indexes.extend(1..offset + first_own_index as u32);

        let (mut counter, mut transitions) = (TransitionCounter::default(), Vec::new());
        counter.person_counts.resize(self.earlier_entries.len(), 0);
        for (index, [previous, entry]) in (1..).zip(part.entries.array_windows()) {
            let new_people = &part.new_people[previous.new_people_end..entry.new_people_end];
            new_people.iter().for_each(|&person| counter.add_person(self.last_entries[person as usize]));
            let own_transitions = part.transitions[previous.transition_end..entry.transition_end].iter();
            transitions.clear();
            transitions.extend(counter.drain_transitions());
            transitions.extend(own_transitions.map(|&(source, person_count)| (offset + source, person_count)));
            let is_full = builder.content.len() >= min_page_size.max(MIN_SIZE_FACTOR * builder.repeated_size);
            if index == first_own_index {
                builder.start_page(start);
            } else if index > first_own_index && is_full && previous.interval.start < entry.interval.start {
                builder.start_page(entry.interval.start + shift);
            }
            builder.move_people(offset + index as u32, &transitions);
            if index >= first_own_index {
                builder.write_entry(offset + index as u32, &mut transitions);
            }
        }
        if builder.pages.is_empty() && start == 0 {
            builder.start_page(start);
        }
        builder.finish_page();
        self.keep_assigned_entries(part, &mut builder.entries);
        builder.pages
    }

    /// `entries` are the earlier ones, and then those of `part`.
    fn keep_assigned_entries(&mut self, part: &PartEntries, entries: &mut [AssignedEntry]) {
        let offset = self.earlier_entries.len() as u32 - 1;
        self.earlier_entries.truncate(1);
        for assigned in entries[1..].iter_mut().filter(|assigned| assigned.person_count > 0) {
            assigned.number = self.earlier_entries.len() as u32;
            self.earlier_entries.push(assigned.entry);
        }
        for (index, &own_index) in self.last_entries.iter_mut().zip(&part.last_entries) {
            *index = entries[if own_index == 0 { *index } else { offset + own_index } as usize].number;
        }
    }
}

#[derive(Default)]
struct PageBuilder {
    entries: Vec<AssignedEntry>,
    /// The entries of the current page, in the order of their numbers from 1.
    listed_indexes: Vec<u32>,
    /// The last one lacks `content`.
    pages: Vec<RegionCountsPage>,
    content: Vec<u8>,
    /// The bytes of `content` before the page's own entries.
    repeated_size: usize,
    /// The start and the stratum of the previous entry.
    position: u64,
    stratum: u32,
    buffer: Vec<u8>,
}

impl PageBuilder {
    fn finish_page(&mut self) {
        if let Some(page) = self.pages.last_mut() {
            page.content = Bytes::copy_from_slice(&self.content);
        }
        self.content.clear();
    }

    fn start_page(&mut self, start: u64) {
        self.finish_page();
        self.pages.push(RegionCountsPage { start, content: Bytes::new(), totals: CumulativeTotals::default() });
        let Self { entries, listed_indexes, content, buffer, .. } = self;
        let get_end = |&index: &u32| entries[index as usize].entry.interval.end;
        listed_indexes.retain(|index| entries[*index as usize].person_count > 0 || get_end(index) >= start);
        listed_indexes.sort_by_key(get_end);
        let (closed, open) = listed_indexes.split_at(listed_indexes.partition_point(|index| get_end(index) < start));

        let (mut position, mut stratum) = (start, 0);
        buffer.clear();
        for AssignedEntry { entry, person_count, .. } in closed.iter().rev().map(|&index| &entries[index as usize]) {
            let distance = std::mem::replace(&mut position, entry.interval.end) - position;
            let has_stratum = std::mem::replace(&mut stratum, entry.stratum) != stratum;
            write_varint(distance << 1 | u64::from(has_stratum), buffer);
            if has_stratum {
                write_varint(stratum.into(), buffer);
            }
            write_varint((*person_count).into(), buffer);
        }
        write_varint(closed.len() as u64, content);
        write_byte_string(buffer, content);
        write_varint(open.len() as u64, content);
        for AssignedEntry { entry, person_count, .. } in open.iter().map(|&index| &entries[index as usize]) {
            let alleles = entry.allele_count << 1 | u64::from(entry.has_uncounted_evidence);
            for value in [entry.interval.end - start, entry.stratum.into(), (*person_count).into(), alleles] {
                write_varint(value, content);
            }
        }
        (1..).zip(&*listed_indexes).for_each(|(number, &index)| entries[index as usize].number = number);
        (self.repeated_size, self.position, self.stratum) = (self.content.len(), start, 0);
    }

    fn move_people(&mut self, target: u32, transitions: &[Transition]) {
        for &(source, person_count) in transitions {
            self.entries[source as usize].person_count -= person_count;
            self.entries[target as usize].person_count += person_count;
        }
    }

    fn write_entry(&mut self, index: u32, transitions: &mut [Transition]) {
        let Self { entries, listed_indexes, content, buffer, .. } = self;
        listed_indexes.push(index);
        let (entry, number) = (entries[index as usize].entry, listed_indexes.len() as u32);
        entries[index as usize].number = number;
        let totals = &mut self.pages.last_mut().expect("a page was started").totals;
        totals.allele_count += entry.allele_count;
        totals.uncounted_row_count += u64::from(entry.has_uncounted_evidence);

        let distance = entry.interval.start - std::mem::replace(&mut self.position, entry.interval.start);
        let has_stratum = std::mem::replace(&mut self.stratum, entry.stratum) != entry.stratum;
        let attributes = (entry.interval.end - entry.interval.start) << LENGTH_SHIFT
            | if has_stratum { HAS_STRATUM } else { 0 }
            | if entry.has_uncounted_evidence { HAS_UNCOUNTED_EVIDENCE } else { 0 };
        write_varint(distance << 1 | u64::from(attributes != 0), content);
        if attributes != 0 {
            write_varint(attributes, content);
        }
        if has_stratum {
            write_varint(entry.stratum.into(), content);
        }
        write_varint(entry.allele_count, content);

        transitions.iter_mut().for_each(|(source, _)| *source = entries[*source as usize].number);
        transitions.sort_unstable();
        let mut previous_number = number;
        buffer.clear();
        for &mut (source, person_count) in transitions {
            let distance = std::mem::replace(&mut previous_number, source).abs_diff(source);
            write_varint(u64::from(distance) << 1 | u64::from(person_count > 1), buffer);
            if person_count > 1 {
                write_varint(person_count.into(), buffer);
            }
        }
        write_byte_string(buffer, content);
    }
}
