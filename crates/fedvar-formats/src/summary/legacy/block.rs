//! The rows and the carrier sets of one block, and the checksum that seals every block.

use bytes::Bytes;
use fedvar_evaluate::rows::{RowBatch, RowView};
use fedvar_evaluate::sample_set::SampleSet;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{write_byte_string, write_varint};
use serde::{Deserialize, Serialize};

use super::{BlockExtent, Totals};

pub const CHECKSUM_SIZE: usize = 4;

/// The queries that see a row, and its role. Most rows have the default value, which is not stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RowScope {
    pub is_hidden_if_pass_only: bool,
    pub is_hidden_if_unfiltered: bool,
    /// The row is not a variant, but the counts of a symbolic ALT over all its ends. It has no carrier set.
    pub is_symbolic_total: bool,
}

impl RowScope {
    pub fn is_visible(self, pass_only: bool) -> bool {
        !if pass_only { self.is_hidden_if_pass_only } else { self.is_hidden_if_unfiltered }
    }

    fn encode(self) -> u64 {
        u64::from(self.is_hidden_if_pass_only)
            | u64::from(self.is_hidden_if_unfiltered) << 1
            | u64::from(self.is_symbolic_total) << 2
    }
}

/// The unsealed content of one block in each of the three lowest sections.
#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedBlock {
    pub extent: BlockExtent,
    pub rows: Bytes,
    pub carriers: Bytes,
    pub totals: Totals,
}

/// Encodes ascending rows. The content depends only on their positions relative to the first.
#[derive(Default)]
pub struct BlockEncoder {
    first_position: u64,
    last_position: u64,
    max_end: u64,
    rows: RowBatch,
    /// For each row without the default scope, `row_index << 3 | scope`.
    scopes: Vec<u8>,
    carriers: Vec<u8>,
    totals: Totals,
}

impl BlockEncoder {
    /// Adds a variant whose records all pass FILTER, or all fail it. `carriers` holds sample columns.
    pub fn push_variant(&mut self, row: &RowView<'_>, carriers: &SampleSet, is_passing: bool) {
        self.push_row(row, carriers, RowScope { is_hidden_if_pass_only: !is_passing, ..RowScope::default() });
    }

    pub(super) fn push_row(&mut self, row: &RowView<'_>, carriers: &SampleSet, scope: RowScope) {
        if self.rows.row_count() == 0 {
            self.first_position = row.span.start;
        }
        (self.last_position, self.max_end) = (row.span.start, self.max_end.max(row.span.end));
        if scope != RowScope::default() {
            write_varint((self.rows.row_count() as u64) << 3 | scope.encode(), &mut self.scopes);
        }
        let span = Interval::new(row.span.start - self.first_position, row.span.end - self.first_position);
        self.rows.push_view(&RowView { span, ..*row });
        if scope.is_symbolic_total {
            return;
        }
        for (pass_only, total) in [(true, &mut self.totals.passing), (false, &mut self.totals.unfiltered)] {
            if scope.is_visible(pass_only) {
                total.allele_count += u64::from(row.counts.allele_count);
                total.has_uncounted_evidence |= row.counts.has_uncounted_evidence;
            }
        }
        if row.counts.carrier_count > 0 {
            carriers.encode(&mut self.carriers);
            let total = if scope.is_visible(true) { &mut self.totals.passing } else { &mut self.totals.unfiltered };
            total.carriers.insert_all(carriers);
        }
    }

    pub(super) fn row_count(&self) -> usize {
        self.rows.row_count()
    }

    pub(super) fn last_position(&self) -> u64 {
        self.last_position
    }

    pub(super) fn byte_count(&self) -> usize {
        self.rows.byte_count() + self.carriers.len()
    }

    pub fn finish(self) -> EncodedBlock {
        let mut rows = Vec::with_capacity(self.rows.byte_count() + self.scopes.len() + 16);
        write_varint(self.rows.row_count() as u64, &mut rows);
        write_byte_string(&self.scopes, &mut rows);
        rows.extend(self.rows.as_bytes());
        let extent = BlockExtent {
            first_position: self.first_position,
            position_span: self.last_position - self.first_position,
            reach: self.max_end - self.last_position,
        };
        EncodedBlock { extent, rows: rows.into(), carriers: self.carriers.into(), totals: self.totals }
    }
}

/// Returns the bytes that follow `content`. They cover the block's identity, so that it cannot pass for another.
pub fn compute_checksum(content: &[u8], section: usize, block_index: usize) -> [u8; CHECKSUM_SIZE] {
    let mut checksum = libdeflater::Crc::new();
    checksum.update(&((block_index as u64) << 8 | section as u64).to_le_bytes());
    checksum.update(content);
    checksum.sum().to_le_bytes()
}
