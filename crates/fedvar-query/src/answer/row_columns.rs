//! A chunk of stored rows: one column of varints for each value, less what the other values predict.
//!
//! A chunk is its form, and each column with its size. zstd compresses every column by itself, which
//! gives it its own entropy code (journal/result-segments.md).

use bytes::Bytes;
use fedvar_evaluate::key::{RowKey, decode_zigzag, encode_zigzag, pack_bases, unpack_bases};
use fedvar_genome::varint::{read_byte_string, read_varint, write_byte_string, write_varint};

use super::document_codec::{COMPRESSOR, DECOMPRESSOR};
use super::row_codec::DecodedRow;
use crate::merge::VariantTotals;

/// The first byte of a chunk. 1 is the row-wise form of format 1.
const PLAIN_FORM: u8 = 2;
const COMPRESSED_FORM: u8 = 3;

/// The high four bits of a row's flags hold REF and ALT as [`pack_bases`] encodes them.
const IS_SNV: u8 = 1;
const HAS_HOMOZYGOUS_COUNT: u8 = 2;
const CHANGES_CONTEXT: u8 = 4;
const HAS_RESIDUALS: u8 = 8;

const FLAGS: usize = 0;
const POSITIONS: usize = 1;
const ALLELES: usize = 2;
const SITES: usize = 3;
const CARRIERS: usize = 4;
const HOMOZYGOTES: usize = 5;
const MISSING_LOW: usize = 6;
const MISSING_HIGH: usize = 7;
const OTHER: usize = 8;
const COLUMN_COUNT: usize = 9;

/// The values that rarely change from a row to the next: the contig, whether the ploidy is unknown,
/// whether the missing people are unknown, and the number of covered people.
type Context = [u64; 4];
/// `site_count` and `unlisted_sample_count`, which both follow from the datasets that list a variant.
type SiteCounts = (u32, u64);

fn encode_difference(value: u64, predicted: u64) -> u64 {
    encode_zigzag(value.wrapping_sub(predicted) as i64)
}

fn decode_difference(encoded: u64, predicted: u64) -> u64 {
    predicted.wrapping_add_signed(decode_zigzag(encoded))
}

/// Writes a varint that marks the values that are not 0, and those values. Returns whether there are any.
#[inline]
fn write_sparse<const N: usize>(values: [u64; N], output: &mut Vec<u8>) -> bool {
    // Comparing the arrays would call `memcmp`.
    if values.iter().fold(0, |bits, value| bits | value) == 0 {
        return false;
    }
    write_varint((0..N).fold(0, |mask, index| mask | u64::from(values[index] != 0) << index), output);
    values.into_iter().filter(|&value| value != 0).for_each(|value| write_varint(value, output));
    true
}

fn read_sparse<const N: usize>(input: &mut &[u8]) -> Option<[u64; N]> {
    let (mask, mut values) = (read_varint(input)?, [0; N]);
    for index in (0..N).filter(|index| mask & (1 << index) != 0) {
        values[index] = read_varint(input)?;
    }
    Some(values)
}

#[derive(Default)]
pub(super) struct ColumnEncoder {
    columns: [Vec<u8>; COLUMN_COUNT],
    context: Context,
    position: u64,
    site_counts: foldhash::HashMap<SiteCounts, u64>,
}

impl ColumnEncoder {
    pub fn count_rows(&self) -> usize {
        self.columns[FLAGS].len()
    }

    pub fn get_allele_size(&self) -> usize {
        self.columns[ALLELES].len()
    }

    pub fn get_last_position(&self) -> u64 {
        self.position
    }

    #[inline]
    pub fn push_row(&mut self, contig_index: u32, key: &RowKey<'_>, totals: &VariantTotals) {
        let (columns, missing_count) = (&mut self.columns, totals.missing_sample_count.unwrap_or(0));
        let context = [
            contig_index.into(),
            totals.has_unknown_ploidy.into(),
            totals.missing_sample_count.is_none().into(),
            totals.called_sample_count + missing_count + totals.unlisted_sample_count,
        ];
        if context[0] != self.context[0] {
            self.position = 0;
        }
        let changes: Context = std::array::from_fn(|index| encode_difference(context[index], self.context[index]));
        let mut flags = CHANGES_CONTEXT * u8::from(write_sparse(changes, &mut columns[OTHER]));
        write_varint(key.span.start - self.position, &mut columns[POSITIONS]);
        (self.context, self.position) = (context, key.span.start);

        match pack_bases(key.reference, key.alternate).filter(|_| key.span.start == key.span.end) {
            Some(bits) => flags |= IS_SNV | bits,
            None => {
                write_byte_string(key.reference.as_bytes(), &mut columns[ALLELES]);
                write_byte_string(key.alternate.as_bytes(), &mut columns[ALLELES]);
                let reference_end = key.span.start + key.reference.len() as u64;
                write_varint(encode_difference(key.span.end + 1, reference_end), &mut columns[ALLELES]);
            }
        }
        // 0 announces a new pair, which gets the next number.
        let next_number = self.site_counts.len() as u64 + 1;
        let number = *self.site_counts.entry((totals.site_count, totals.unlisted_sample_count)).or_insert(next_number);
        write_varint(if number == next_number { 0 } else { number }, &mut columns[SITES]);
        if number == next_number {
            write_varint(totals.site_count.into(), &mut columns[OTHER]);
            write_varint(totals.unlisted_sample_count, &mut columns[OTHER]);
        }
        write_varint(encode_difference(totals.carrier_count, totals.site_count.into()), &mut columns[CARRIERS]);
        if totals.homozygous_count > 0 {
            flags |= HAS_HOMOZYGOUS_COUNT;
            write_varint(totals.homozygous_count, &mut columns[HOMOZYGOTES]);
        }
        columns[MISSING_LOW].push(missing_count as u8);
        write_varint(missing_count >> 8, &mut columns[MISSING_HIGH]);
        let residuals = [
            encode_difference(totals.allele_count, totals.carrier_count + totals.homozygous_count),
            encode_difference(totals.allele_number, 2 * totals.called_sample_count),
            totals.hemizygous_count,
            totals.filtered_carrier_count,
            totals.off_target_carrier_count,
            totals.off_target_allele_count,
            totals.off_target_allele_number,
            totals.unlisted_haploid_count,
            totals.unknown_zygosity_carrier_count,
        ];
        flags |= HAS_RESIDUALS * u8::from(write_sparse(residuals, &mut columns[OTHER]));
        columns[FLAGS].push(flags);
    }

    /// Returns the uncompressed chunk, and starts the next.
    pub fn take_chunk(&mut self) -> Bytes {
        let mut chunk = Vec::with_capacity(self.columns.iter().map(|column| column.len() + 4).sum());
        chunk.push(PLAIN_FORM);
        for column in &mut self.columns {
            write_byte_string(column, &mut chunk);
            column.clear();
        }
        self.site_counts.clear();
        (self.context, self.position) = Default::default();
        chunk.into()
    }
}

/// Each column becomes its plain size, and its compressed bytes unless those would be no fewer.
/// A compressed chunk stays as it is.
pub(crate) fn compress_chunk(plain_chunk: &Bytes) -> Bytes {
    if plain_chunk[0] == COMPRESSED_FORM {
        return plain_chunk.clone();
    }
    let (mut input, mut chunk) = (&plain_chunk[1..], vec![COMPRESSED_FORM]);
    while let Some(column) = read_byte_string(&mut input) {
        let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(column));
        let compressed = compressed.expect("the output buffer has the worst-case size");
        write_varint(column.len() as u64, &mut chunk);
        write_byte_string(if compressed.len() < column.len() { &compressed } else { column }, &mut chunk);
    }
    chunk.into()
}

/// Returns the plain columns of a chunk of either form, and those that were appended to them.
pub(super) fn read_columns(chunk: &Bytes) -> Option<([Bytes; COLUMN_COUNT], Vec<Bytes>)> {
    let (&form @ (PLAIN_FORM | COMPRESSED_FORM), mut input) = chunk.split_first()? else { return None };
    let mut columns = Vec::with_capacity(COLUMN_COUNT);
    while !input.is_empty() {
        let plain_size = if form == COMPRESSED_FORM { read_varint(&mut input)? as usize } else { 0 };
        let mut column = chunk.slice_ref(read_byte_string(&mut input)?);
        if column.len() < plain_size {
            column =
                DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&column, plain_size)).ok()?.into();
        }
        columns.push(column);
    }
    let appended_columns = columns.split_off(COLUMN_COUNT.min(columns.len()));
    Some((columns.try_into().ok()?, appended_columns))
}

pub(super) struct ColumnDecoder<'a> {
    columns: [&'a [u8]; COLUMN_COUNT],
    context: Context,
    position: u64,
    site_counts: Vec<SiteCounts>,
}

impl<'a> ColumnDecoder<'a> {
    pub fn new(columns: &'a [Bytes; COLUMN_COUNT]) -> Self {
        Self {
            columns: columns.each_ref().map(|column| &column[..]),
            context: Context::default(),
            position: 0,
            site_counts: Vec::new(),
        }
    }

    /// Returns `None` after the last row.
    #[inline]
    pub fn decode_row(&mut self) -> Option<DecodedRow<'a>> {
        let columns = &mut self.columns;
        let flags = *columns[FLAGS].split_off_first()?;
        if flags & CHANGES_CONTEXT != 0 {
            let changes: Context = read_sparse(&mut columns[OTHER])?;
            self.context = std::array::from_fn(|index| decode_difference(changes[index], self.context[index]));
            self.position = if changes[0] == 0 { self.position } else { 0 };
        }
        let [contig_index, has_unknown_ploidy, lacks_missing_count, sample_count] = self.context;
        self.position = self.position.checked_add(read_varint(&mut columns[POSITIONS])?)?;
        let (alleles, end) = if flags & IS_SNV != 0 {
            (unpack_bases(flags), self.position)
        } else {
            let mut read_allele = || str::from_utf8(read_byte_string(&mut columns[ALLELES])?).ok();
            let alleles = (read_allele()?, read_allele()?);
            let reference_end = self.position + alleles.0.len() as u64;
            (alleles, decode_difference(read_varint(&mut columns[ALLELES])?, reference_end).checked_sub(1)?)
        };
        let mut number = read_varint(&mut columns[SITES])? as usize;
        if number == 0 {
            self.site_counts.push((read_varint(&mut columns[OTHER])? as u32, read_varint(&mut columns[OTHER])?));
            number = self.site_counts.len();
        }
        let (site_count, unlisted_sample_count) = *self.site_counts.get(number - 1)?;
        let carrier_count = decode_difference(read_varint(&mut columns[CARRIERS])?, site_count.into());
        let homozygous_count =
            if flags & HAS_HOMOZYGOUS_COUNT != 0 { read_varint(&mut columns[HOMOZYGOTES])? } else { 0 };
        let missing_count =
            u64::from(*columns[MISSING_LOW].split_off_first()?) | read_varint(&mut columns[MISSING_HIGH])? << 8;
        let called_sample_count = sample_count.checked_sub(missing_count + unlisted_sample_count)?;
        let residuals: [u64; 9] = if flags & HAS_RESIDUALS != 0 { read_sparse(&mut columns[OTHER])? } else { [0; 9] };
        let totals = VariantTotals {
            carrier_count,
            homozygous_count,
            called_sample_count,
            unlisted_sample_count,
            site_count,
            missing_sample_count: (lacks_missing_count == 0).then_some(missing_count),
            has_unknown_ploidy: has_unknown_ploidy != 0,
            allele_count: decode_difference(residuals[0], carrier_count + homozygous_count),
            allele_number: decode_difference(residuals[1], 2 * called_sample_count),
            hemizygous_count: residuals[2],
            filtered_carrier_count: residuals[3],
            off_target_carrier_count: residuals[4],
            off_target_allele_count: residuals[5],
            off_target_allele_number: residuals[6],
            unlisted_haploid_count: residuals[7],
            unknown_zygosity_carrier_count: residuals[8],
        };
        Some(DecodedRow { contig_index: contig_index as u32, span: (self.position, end), alleles, totals })
    }
}

#[cfg(test)]
mod tests {
    use fedvar_genome::variant::Variant;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_field_survives_both_forms() {
        let mut random = StdRng::seed_from_u64(1);
        let mut draw_count = || [0, 0, 0, 1, 1, 2, 70_000][random.random_range(0..7)];
        let create_row = |index: u64| {
            let (reference, alternate, length) =
                [("T", "C", 0), ("N", "A", 0), ("A", "<DEL>", 500), ("ACG", "A", 2)][index as usize % 4];
            let position = index % 1000 / 2 * 100;
            let totals = VariantTotals {
                carrier_count: draw_count(),
                allele_count: draw_count(),
                homozygous_count: draw_count(),
                hemizygous_count: draw_count(),
                filtered_carrier_count: draw_count(),
                called_sample_count: draw_count(),
                allele_number: draw_count(),
                unlisted_sample_count: draw_count(),
                site_count: draw_count() as u32,
                missing_sample_count: Some(draw_count()).filter(|&count| count != 2),
                off_target_carrier_count: draw_count(),
                off_target_allele_count: draw_count(),
                off_target_allele_number: draw_count(),
                unlisted_haploid_count: draw_count(),
                unknown_zygosity_carrier_count: draw_count(),
                has_unknown_ploidy: draw_count() == 1,
            };
            let variant =
                Variant { position, reference: reference.into(), alternate: alternate.into(), end: position + length };
            ((index / 1000) as u32, variant, totals)
        };
        let (rows, mut encoder) = (Vec::from_iter((0..3000).map(create_row)), ColumnEncoder::default());
        for rows in [&rows[..1], &rows[1..]] {
            rows.iter().for_each(|(contig_index, variant, totals)| {
                encoder.push_row(*contig_index, &RowKey::new(variant, Default::default()), totals)
            });
            let plain_chunk = encoder.take_chunk();
            for chunk in [compress_chunk(&plain_chunk), plain_chunk] {
                let columns = read_columns(&chunk).unwrap().0;
                let mut decoder = ColumnDecoder::new(&columns);
                for (contig_index, variant, totals) in rows {
                    let row = decoder.decode_row().unwrap();
                    assert_eq!(
                        (row.contig_index, row.span, row.totals),
                        (*contig_index, (variant.position, variant.end), *totals)
                    );
                    assert_eq!(row.alleles, (variant.reference.as_str(), variant.alternate.as_str()));
                }
                assert!(decoder.decode_row().is_none());
            }
        }
    }
}
