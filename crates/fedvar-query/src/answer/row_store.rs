//! The stored form of a query's rows: a list of chunks.

use std::sync::Arc;

use bytes::Bytes;
use fedvar_api::query::{RecordPage, Row, VariantConsequence};
use fedvar_evaluate::RowKey;
use fedvar_protocol::Name;
use fedvar_protocol::hash::mix_hash;
use serde::{Deserialize, Serialize};

use super::consequence_columns::{ConsequenceDecoder, append_consequences};
use super::counts::build_row;
use super::row_codec::{DecodedRow, RowCodec};
use super::row_columns::{ColumnDecoder, ColumnEncoder, compress_chunk, read_columns};
use crate::QueryError;
use crate::merge::VariantTotals;
use crate::plan::Target;

/// One position in this many starts a chunk, so that queries of overlapping regions have equal chunks,
/// which the store keeps once.
const MEAN_SHARED_ROW_COUNT: u64 = 1 << 10;
/// Later chunks belong to a result that is too large to be shared.
const MAX_SHARED_CHUNK_COUNT: usize = 128;
/// A page decodes from the start of a chunk, so these limits bound the cost of a seek.
const MAX_CHUNK_ROW_COUNT: usize = 1 << 14;
const MAX_CHUNK_ALLELE_SIZE: usize = 128 << 10;
/// A page ends early when its alleles exceed this size.
const MAX_PAGE_ALLELE_SIZE: usize = 32 << 20;

/// Where the rows of a query are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowIndex {
    /// For each chunk, the number of rows in it and in all earlier chunks.
    chunk_ends: Vec<u64>,
    /// The only chunk of a small result of format 1.
    inline_chunk: Option<Bytes>,
}

/// Compressed chunks that several results can have.
pub(crate) struct EncodedRows {
    index: RowIndex,
    chunks: Vec<Bytes>,
}

impl EncodedRows {
    pub fn new(target: Arc<Target>, push_rows: impl FnOnce(&mut RowEncoder)) -> Self {
        let mut encoder = RowEncoder { max_shared_chunk_count: 0, ..RowEncoder::new(target) };
        push_rows(&mut encoder);
        let (index, chunks) = encoder.finish();
        Self { index, chunks: chunks.iter().map(compress_chunk).collect() }
    }
}

pub(crate) struct RowEncoder {
    target: Arc<Target>,
    max_shared_chunk_count: usize,
    columns: ColumnEncoder,
    row_count: u64,
    chunk_ends: Vec<u64>,
    full_chunks: Vec<Bytes>,
}

impl RowEncoder {
    pub fn new(target: Arc<Target>) -> Self {
        Self {
            target,
            max_shared_chunk_count: MAX_SHARED_CHUNK_COUNT,
            columns: ColumnEncoder::default(),
            row_count: 0,
            chunk_ends: Vec::new(),
            full_chunks: Vec::new(),
        }
    }

    #[inline]
    pub fn push_row(&mut self, contig_index: u32, key: &RowKey<'_>, totals: VariantTotals) {
        let is_boundary = mix_hash(0, key.span.start).is_multiple_of(MEAN_SHARED_ROW_COUNT)
            && key.span.start != self.columns.get_last_position()
            && self.chunk_ends.len() < self.max_shared_chunk_count;
        if is_boundary
            || self.columns.count_rows() >= MAX_CHUNK_ROW_COUNT
            || self.columns.get_allele_size() >= MAX_CHUNK_ALLELE_SIZE
        {
            self.close_chunk();
        }
        self.columns.push_row(contig_index, key, &totals);
        self.row_count += 1;
    }

    pub fn push_encoded_rows(&mut self, rows: &EncodedRows) {
        self.close_chunk();
        self.full_chunks.extend_from_slice(&rows.chunks);
        self.chunk_ends.extend(rows.index.chunk_ends.iter().map(|end| self.row_count + end));
        self.row_count += rows.index.row_count();
    }

    fn close_chunk(&mut self) {
        let row_count = self.columns.count_rows();
        if row_count > 0 {
            self.full_chunks.push(append_consequences(self.columns.take_chunk(), row_count, &self.target));
            self.chunk_ends.push(self.row_count);
        }
    }

    /// Returns the chunks that were completed since the last call.
    pub fn take_chunks(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.full_chunks)
    }

    /// Returns the index and the last chunks that have to be stored.
    pub fn finish(mut self) -> (RowIndex, Vec<Bytes>) {
        self.close_chunk();
        (RowIndex { chunk_ends: self.chunk_ends, inline_chunk: None }, self.full_chunks)
    }
}

/// Passes the rows of `chunk` in `row_indexes` to `add_row`. Returns `None` if the chunk is malformed.
fn decode_rows(
    chunk: &Bytes,
    row_indexes: std::ops::Range<u64>,
    mut add_row: impl FnMut(DecodedRow, Option<VariantConsequence>),
) -> Option<()> {
    let mut visit_row = |index, row: Option<DecodedRow>, consequence| {
        row.map(|row| {
            if index >= row_indexes.start {
                add_row(row, consequence)
            }
        })
    };
    // The store compresses a chunk of format 1 as a whole when it imports it.
    let is_imported = chunk.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes());
    let chunk = if is_imported { &zstd::decode_all(&chunk[..]).ok()?.into() } else { chunk };
    if let Some(mut input) = chunk.strip_prefix(&[1]) {
        let mut codec = RowCodec::default();
        return (0..row_indexes.end).try_for_each(|index| visit_row(index, codec.decode_row(&mut input), None));
    }
    let (columns, appended_columns) = read_columns(chunk)?;
    let (mut decoder, mut consequences) = (ColumnDecoder::new(&columns), ConsequenceDecoder::new(&appended_columns));
    (0..row_indexes.end).try_for_each(|index| {
        let consequence = match &mut consequences {
            Some(consequences) => Some(consequences.decode_row()?),
            None => None,
        };
        visit_row(index, decoder.decode_row(), consequence)
    })
}

impl RowIndex {
    pub fn row_count(&self) -> u64 {
        self.chunk_ends.last().copied().unwrap_or(0)
    }

    /// A cursor is the number of rows before the page.
    pub fn parse_cursor(&self, cursor: Option<&str>) -> Result<u64, QueryError> {
        let Some(cursor) = cursor else { return Ok(0) };
        let offset = cursor.parse().ok().filter(|&offset| offset <= self.row_count());
        offset.ok_or_else(|| QueryError::malformed("not a cursor of this query").in_field("cursor", cursor))
    }

    /// Returns up to `limit` rows from row `offset`, and reads only the chunks that hold them.
    pub async fn read_page<F: Future<Output = Result<Bytes, QueryError>>>(
        &self,
        contig_names: &[Name],
        offset: u64,
        limit: u32,
        read_chunk: impl Fn(u32) -> F,
    ) -> Result<RecordPage, QueryError> {
        let end = self.row_count().min(offset + u64::from(limit));
        let mut records = Vec::with_capacity((end - offset) as usize);
        let (mut next_row, mut allele_size) = (offset, 0);
        while next_row < end && allele_size < MAX_PAGE_ALLELE_SIZE {
            let chunk_index = self.chunk_ends.partition_point(|&chunk_end| chunk_end <= next_row);
            let chunk = match &self.inline_chunk {
                Some(chunk) => chunk.clone(),
                None => read_chunk(chunk_index as u32).await?,
            };
            let chunk_start = chunk_index.checked_sub(1).map_or(0, |previous| self.chunk_ends[previous]);
            let row_indexes = next_row - chunk_start..end.min(self.chunk_ends[chunk_index]) - chunk_start;
            next_row = chunk_start + row_indexes.end;
            let add_row = |row: DecodedRow, consequence: Option<VariantConsequence>| {
                allele_size += row.alleles.0.len() + row.alleles.1.len();
                let record = build_row(&contig_names[row.contig_index as usize], row.span, row.alleles, &row.totals);
                records.push(Row { consequence: consequence.map(Box::new), ..record });
            };
            decode_rows(&chunk, row_indexes, add_row)
                .ok_or_else(|| QueryError::internal(format!("result chunk {chunk_index} is malformed")))?;
            // A large page must not delay the other queries of this thread.
            if next_row < end {
                tokio::task::yield_now().await;
            }
        }
        Ok(RecordPage { records, next_cursor: (next_row < self.row_count()).then(|| next_row.to_string()) })
    }
}
