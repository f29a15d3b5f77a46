//! The rows and the carrier sets of one block, and the checksum that seals every block.

use bytes::Bytes;
use fedvar_evaluate::rows::{RowBatch, RowView, RowViews};
use fedvar_evaluate::sample_set::SampleSet;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint, write_byte_string, write_varint};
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

    fn decode(bits: u64) -> Self {
        Self {
            is_hidden_if_pass_only: bits & 1 != 0,
            is_hidden_if_unfiltered: bits & 2 != 0,
            is_symbolic_total: bits & 4 != 0,
        }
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

/// Visits the rows up to `last_position`, each with its encoded carrier set, which is empty without `carriers`.
///
/// Returns `None` if the content is malformed or contradicts `extent`.
pub(super) fn visit_rows<'a>(
    extent: BlockExtent,
    mut rows: &'a [u8],
    mut carriers: Option<&'a [u8]>,
    last_position: u64,
    mut visit: impl FnMut(RowView<'a>, RowScope, &'a [u8]),
) -> Option<()> {
    let (row_count, mut scopes) = (read_varint(&mut rows)?, read_byte_string(&mut rows)?);
    let mut read_scope = || if scopes.is_empty() { Some(u64::MAX) } else { read_varint(&mut scopes) };
    let mut next_scope = read_scope()?;
    let mut views = RowViews::new(rows, extent.first_position);
    for row_index in 0..row_count {
        let row = views.next()?;
        if !extent.positions().contains(Interval::new(row.span.start, row.span.start))
            || row.span.end > extent.max_end()
        {
            return None;
        }
        if row.span.start > last_position {
            break;
        }
        let mut scope = RowScope::default();
        if next_scope >> 3 == row_index {
            scope = RowScope::decode(std::mem::replace(&mut next_scope, read_scope()?));
        }
        let mut carrier_set: &[u8] = &[];
        if let Some(sets) = carriers.as_mut().filter(|_| row.counts.carrier_count > 0 && !scope.is_symbolic_total) {
            carrier_set = sets;
            read_byte_string(sets)?;
        }
        visit(row, scope, carrier_set);
    }
    Some(())
}

/// Returns the bytes that follow `content`. They cover the block's identity, so that it cannot pass for another.
pub fn compute_checksum(content: &[u8], section: usize, block_index: usize) -> [u8; CHECKSUM_SIZE] {
    let mut checksum = libdeflater::Crc::new();
    checksum.update(&((block_index as u64) << 8 | section as u64).to_le_bytes());
    checksum.update(content);
    checksum.sum().to_le_bytes()
}

/// Returns the content of a sealed block, or `None` if its checksum does not match.
pub(super) fn open_block(block: &[u8], section: usize, block_index: usize) -> Option<&[u8]> {
    let (content, checksum) = block.split_last_chunk()?;
    (*checksum == compute_checksum(content, section, block_index)).then_some(content)
}
