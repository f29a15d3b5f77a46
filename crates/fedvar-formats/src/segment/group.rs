//! A run of rows with its totals, so that a region count decodes only the groups at its edges.

use fedvar_evaluate::rows::{RowBatch, RowView};
use fedvar_evaluate::sample_set::{MAX_SAMPLE_COUNT, SampleSet};
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::read_byte_string;
use fedvar_protocol::task::{RegionCounts, Selection};

/// A count decodes up to two groups row by row, and unites one bitmap for each of the others.
const ROWS_PER_GROUP: usize = 64;

pub(super) struct RowGroup {
    /// The positions of the first and the last row.
    pub positions: Interval,
    pub max_end: u64,
    pub rows: RowBatch,
    /// The encoded carrier set of each row that has a carrier, followed by their union.
    carrier_sets: Box<[u8]>,
    union_offset: usize,
    allele_count: u64,
    has_uncounted_evidence: bool,
}

impl RowGroup {
    pub fn memory_size(&self) -> usize {
        size_of::<Self>() + self.rows.byte_count() + self.carrier_sets.len()
    }

    pub fn is_wholly_selected(&self, selection: Selection) -> bool {
        selection.interval.contains(self.positions) && self.positions.start >= selection.min_position
    }

    pub fn select_rows(&self, selection: Selection) -> impl Iterator<Item = RowView<'_>> {
        let rows = self.rows.iter_views().take_while(move |row| row.span.start <= selection.interval.end);
        rows.filter(move |row| selection.selects(row.span))
    }

    pub fn add_to_count(&self, selection: Selection, region: &mut RegionCounts) {
        let insert_set = |carriers: &mut SampleSet, sets: &mut &[u8]| {
            carriers.insert_encoded(sets, MAX_SAMPLE_COUNT).expect("the builder encoded the set");
        };
        if self.is_wholly_selected(selection) {
            region.allele_count += self.allele_count;
            region.has_uncounted_evidence |= self.has_uncounted_evidence;
            return insert_set(&mut region.carriers, &mut &self.carrier_sets[self.union_offset..]);
        }
        let mut sets = &*self.carrier_sets;
        for row in self.rows.iter_views().take_while(|row| row.span.start <= selection.interval.end) {
            let is_selected = selection.selects(row.span);
            if is_selected {
                region.allele_count += u64::from(row.counts.allele_count);
                region.has_uncounted_evidence |= row.counts.has_uncounted_evidence;
            }
            match row.counts.carrier_count {
                0 => {}
                _ if is_selected => insert_set(&mut region.carriers, &mut sets),
                _ => drop(read_byte_string(&mut sets)),
            }
        }
    }
}

/// Cuts ascending rows into groups.
#[derive(Default)]
pub(super) struct GroupBuilder {
    groups: Vec<RowGroup>,
    rows: RowBatch,
    carrier_sets: Vec<u8>,
    totals: RegionCounts,
    first_position: u64,
    last_position: u64,
    max_end: u64,
}

impl GroupBuilder {
    pub fn push_row(&mut self, row: &RowView<'_>, carriers: Option<&SampleSet>) {
        if self.rows.row_count() == 0 {
            (self.first_position, self.max_end) = (row.span.start, 0);
        }
        (self.last_position, self.max_end) = (row.span.start, self.max_end.max(row.span.end));
        self.rows.push_view(row);
        self.totals.allele_count += u64::from(row.counts.allele_count);
        self.totals.has_uncounted_evidence |= row.counts.has_uncounted_evidence;
        if let Some(carriers) = carriers.filter(|_| row.counts.carrier_count > 0) {
            carriers.encode(&mut self.carrier_sets);
            self.totals.carriers.insert_all(carriers);
        }
        if self.rows.row_count() == ROWS_PER_GROUP {
            self.end_group();
        }
    }

    pub fn finish(mut self) -> Vec<RowGroup> {
        if self.rows.row_count() > 0 {
            self.end_group();
        }
        self.groups.shrink_to_fit();
        self.groups
    }

    fn end_group(&mut self) {
        let union_offset = self.carrier_sets.len();
        let RegionCounts { carriers, allele_count, has_uncounted_evidence } = std::mem::take(&mut self.totals);
        carriers.encode(&mut self.carrier_sets);
        self.groups.push(RowGroup {
            positions: Interval::new(self.first_position, self.last_position),
            max_end: self.max_end,
            // A clone has no spare capacity.
            rows: std::mem::take(&mut self.rows).clone(),
            carrier_sets: self.carrier_sets.as_slice().into(),
            union_offset,
            allele_count,
            has_uncounted_evidence,
        });
        self.carrier_sets.clear();
    }
}
