//! The consequences of a chunk's rows, as one further column for each field.
//!
//! They are stored, because the assembly's annotation can change while a terminal document must not.

use bytes::Bytes;
use fedvar_api::query::VariantConsequence;
use fedvar_genome::variant::Variant;
use fedvar_genome::varint::{read_byte_string, write_byte_string};

use super::row_codec::DecodedRow;
use super::row_columns::{ColumnDecoder, read_columns};
use crate::plan::Target;

const FIELD_COUNT: usize = VariantConsequence::FIELD_NAMES.len();

/// Returns the plain `chunk` of `row_count` rows, with their consequences if `target` asks for them.
pub(super) fn append_consequences(chunk: Bytes, row_count: usize, target: &Target) -> Bytes {
    let Some(annotator) = &target.consequences.annotator else { return chunk };
    let (row_columns, _) = read_columns(&chunk).expect("the chunk was just encoded");
    let (mut decoder, mut annotator) = (ColumnDecoder::new(&row_columns), annotator.create_cursor());
    let mut columns: [Vec<u8>; FIELD_COUNT] = Default::default();
    for _ in 0..row_count {
        let DecodedRow { contig_index, span, alleles, .. } = decoder.decode_row().expect("the chunk has this row");
        let variant =
            Variant { position: span.0, reference: alleles.0.into(), alternate: alleles.1.into(), end: span.1 };
        let consequence = annotator.annotate(&target.contigs[contig_index as usize].key, &variant);
        for (value, column) in consequence.list_values().into_iter().zip(&mut columns) {
            write_byte_string(value.unwrap_or_default().as_bytes(), column);
        }
    }
    let mut chunk = chunk.to_vec();
    columns.iter().for_each(|column| write_byte_string(column, &mut chunk));
    chunk.into()
}

pub(super) struct ConsequenceDecoder<'a>([&'a [u8]; FIELD_COUNT]);

impl<'a> ConsequenceDecoder<'a> {
    /// Returns `None` for a chunk without consequences.
    pub fn new(appended_columns: &'a [Bytes]) -> Option<Self> {
        Some(Self(appended_columns.first_chunk::<FIELD_COUNT>()?.each_ref().map(|column| &column[..])))
    }

    /// Returns `None` if the chunk is malformed.
    pub fn decode_row(&mut self) -> Option<VariantConsequence> {
        let mut values: [_; FIELD_COUNT] = Default::default();
        for (value, column) in values.iter_mut().zip(&mut self.0) {
            let text = std::str::from_utf8(read_byte_string(column)?).ok()?;
            *value = (!text.is_empty()).then(|| text.into());
        }
        Some(VariantConsequence::from_values(values))
    }
}
