//! The stored form of a query's rows: inline if they are few, and otherwise in result chunks.

use bytes::Bytes;
use fedvar_api::query::RecordPage;
use fedvar_genome::variant::Variant;
use fedvar_protocol::Name;
use serde::{Deserialize, Serialize};

use super::counts::build_row;
use super::row_codec::RowCodec;
use crate::QueryError;
use crate::merge::VariantTotals;
use crate::request::{FORMAT_VERSION, strip_format_version};

/// A page decodes from the start of a chunk, so this size bounds the cost of a seek.
const CHUNK_SIZE: usize = 128 << 10;
/// Rows up to this size are committed with the document instead of in a chunk.
const MAX_INLINE_SIZE: usize = 32 << 10;
/// A page ends early when its alleles exceed this size.
const MAX_PAGE_ALLELE_SIZE: usize = 32 << 20;

/// Where the rows of a query are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowIndex {
    /// For each chunk, the number of rows in it and in all earlier chunks.
    chunk_ends: Vec<u64>,
    /// The only chunk, if it is small.
    inline_chunk: Option<Bytes>,
}

#[derive(Default)]
pub(crate) struct RowEncoder {
    chunk: Vec<u8>,
    codec: RowCodec,
    row_count: u64,
    chunk_ends: Vec<u64>,
    full_chunks: Vec<Bytes>,
}

impl RowEncoder {
    pub fn push_row(&mut self, contig_index: u32, variant: &Variant, totals: VariantTotals) {
        if self.chunk.is_empty() {
            self.chunk.push(FORMAT_VERSION);
        }
        self.codec.encode_row(contig_index, variant, &totals, &mut self.chunk);
        self.row_count += 1;
        if self.chunk.len() >= CHUNK_SIZE {
            self.close_chunk();
        }
    }

    fn close_chunk(&mut self) {
        self.full_chunks.push(std::mem::take(&mut self.chunk).into());
        self.chunk_ends.push(self.row_count);
        self.codec = RowCodec::default();
    }

    /// Returns the chunks that were completed since the last call.
    pub fn take_chunks(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.full_chunks)
    }

    /// Returns the index and the last chunks that have to be stored.
    pub fn finish(mut self) -> (RowIndex, Vec<Bytes>) {
        let is_inline = self.chunk_ends.is_empty() && self.chunk.len() <= MAX_INLINE_SIZE;
        if !self.chunk.is_empty() {
            self.close_chunk();
        }
        let inline_chunk = self.full_chunks.pop_if(|_| is_inline);
        (RowIndex { chunk_ends: self.chunk_ends, inline_chunk }, self.full_chunks)
    }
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
            let (mut input, mut codec) = (strip_format_version(&chunk)?, RowCodec::default());
            for row_number in chunk_start..end.min(self.chunk_ends[chunk_index]) {
                let row = codec
                    .decode_row(&mut input)
                    .ok_or_else(|| QueryError::internal(format!("result chunk {chunk_index} is malformed")))?;
                if row_number == next_row {
                    records.push(build_row(
                        &contig_names[row.contig_index as usize],
                        row.span,
                        row.alleles,
                        &row.totals,
                    ));
                    allele_size += row.alleles.0.len() + row.alleles.1.len();
                    next_row += 1;
                }
            }
            // A large page must not delay the other queries of this thread.
            if next_row < end {
                tokio::task::yield_now().await;
            }
        }
        Ok(RecordPage { records, next_cursor: (next_row < self.row_count()).then(|| next_row.to_string()) })
    }
}
