//! The encoding of one stored row: a flag byte, and varints for the values that are not the usual ones.

use fedvar_evaluate::key::{pack_bases, unpack_bases};
use fedvar_genome::variant::Variant;
use fedvar_genome::varint::{read_byte_string, read_varint, write_byte_string, write_varint};

use crate::merge::VariantTotals;

/// The high four bits of the flag byte hold REF and ALT as [`pack_bases`] encodes them.
const IS_SNV: u8 = 1;
const STARTS_CONTIG: u8 = 2;
/// `allele_count`, `homozygous_count` and `site_count` do not all follow from `carrier_count`.
const HAS_DOSAGE_COUNTS: u8 = 4;
/// `hemizygous_count`, `filtered_carrier_count` and `allele_number` are stored.
const HAS_IRREGULAR_COUNTS: u8 = 8;

pub(super) struct DecodedRow<'a> {
    pub contig_index: u32,
    pub span: (u64, u64),
    pub alleles: (&'a str, &'a str),
    pub totals: VariantTotals,
}

/// The values of the previous row, from which a row stores differences. Each chunk starts anew.
#[derive(Default)]
pub(super) struct RowCodec {
    contig_index: u32,
    position: u64,
    /// `called_sample_count` plus `unlisted_sample_count`, which changes only with missing calls.
    sample_count: u64,
}

impl RowCodec {
    #[inline]
    pub fn encode_row(&mut self, contig_index: u32, variant: &Variant, totals: &VariantTotals, output: &mut Vec<u8>) {
        let bases = pack_bases(&variant.reference, &variant.alternate).filter(|_| variant.position == variant.end);
        let starts_contig = contig_index != self.contig_index;
        let has_dosage_counts = (totals.allele_count, totals.homozygous_count, totals.site_count.into())
            != (totals.carrier_count, 0, totals.carrier_count);
        let has_irregular_counts = (totals.hemizygous_count, totals.filtered_carrier_count, totals.allele_number)
            != (0, 0, 2 * totals.called_sample_count);
        output.push(
            bases.map_or(0, |bits| IS_SNV | bits)
                | (STARTS_CONTIG * u8::from(starts_contig))
                | (HAS_DOSAGE_COUNTS * u8::from(has_dosage_counts))
                | (HAS_IRREGULAR_COUNTS * u8::from(has_irregular_counts)),
        );
        if starts_contig {
            write_varint(contig_index.into(), output);
            self.position = 0;
        }
        write_varint(variant.position - self.position, output);
        if bases.is_none() {
            write_byte_string(variant.reference.as_bytes(), output);
            write_byte_string(variant.alternate.as_bytes(), output);
            write_varint(variant.end - variant.position, output);
        }
        let sample_count = totals.called_sample_count + totals.unlisted_sample_count;
        let mut write_counts = |counts: [u64; 3]| counts.into_iter().for_each(|count| write_varint(count, output));
        // Close values share their high bits, so their XOR is small.
        write_counts([totals.carrier_count, totals.called_sample_count, sample_count ^ self.sample_count]);
        if has_dosage_counts {
            write_counts([totals.allele_count, totals.homozygous_count, totals.site_count.into()]);
        }
        if has_irregular_counts {
            write_counts([totals.hemizygous_count, totals.filtered_carrier_count, totals.allele_number]);
        }
        *self = Self { contig_index, position: variant.position, sample_count };
    }

    /// Returns `None` if `input` does not start with a row.
    #[inline]
    pub fn decode_row<'a>(&mut self, input: &mut &'a [u8]) -> Option<DecodedRow<'a>> {
        let flags = *input.split_off_first()?;
        if flags & STARTS_CONTIG != 0 {
            (self.contig_index, self.position) = (read_varint(input)? as u32, 0);
        }
        self.position = self.position.checked_add(read_varint(input)?)?;
        let (alleles, end) = if flags & IS_SNV != 0 {
            (unpack_bases(flags), self.position)
        } else {
            let mut read_allele = || str::from_utf8(read_byte_string(input)?).ok();
            ((read_allele()?, read_allele()?), self.position.checked_add(read_varint(input)?)?)
        };
        let mut read_counts = || Some([read_varint(input)?, read_varint(input)?, read_varint(input)?]);
        let [carrier_count, called_sample_count, sample_count_change] = read_counts()?;
        self.sample_count ^= sample_count_change;
        let [allele_count, homozygous_count, site_count] =
            if flags & HAS_DOSAGE_COUNTS != 0 { read_counts()? } else { [carrier_count, 0, carrier_count] };
        let [hemizygous_count, filtered_carrier_count, allele_number] = if flags & HAS_IRREGULAR_COUNTS != 0 {
            read_counts()?
        } else {
            [0, 0, called_sample_count.checked_mul(2)?]
        };
        let totals = VariantTotals {
            carrier_count,
            allele_count,
            homozygous_count,
            hemizygous_count,
            filtered_carrier_count,
            called_sample_count,
            allele_number,
            unlisted_sample_count: self.sample_count.checked_sub(called_sample_count)?,
            site_count: site_count as u32,
            ..VariantTotals::default()
        };
        Some(DecodedRow { contig_index: self.contig_index, span: (self.position, end), alleles, totals })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_field_survives_encoding() {
        let mut random = StdRng::seed_from_u64(1);
        let mut draw_count = || [0, 0, 1, 1, 2, 70_000][random.random_range(0..6)];
        let create_row = |index: u64| {
            let (reference, alternate, length) =
                [("T", "C", 0), ("N", "A", 0), ("A", "<DEL>", 500)][index as usize % 3];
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
                ..VariantTotals::default()
            };
            let variant =
                Variant { position, reference: reference.into(), alternate: alternate.into(), end: position + length };
            ((index / 1000) as u32, variant, totals)
        };
        let rows: Vec<_> = (0..3000).map(create_row).collect();
        let (mut encoder, mut decoder, mut bytes) = (RowCodec::default(), RowCodec::default(), Vec::new());
        rows.iter()
            .for_each(|(contig_index, variant, totals)| encoder.encode_row(*contig_index, variant, totals, &mut bytes));
        let mut input = bytes.as_slice();
        for (contig_index, variant, totals) in &rows {
            let row = decoder.decode_row(&mut input).unwrap();
            assert_eq!(
                (row.contig_index, row.span, row.totals),
                (*contig_index, (variant.position, variant.end), *totals)
            );
            assert_eq!(row.alleles, (variant.reference.as_str(), variant.alternate.as_str()));
        }
        assert!(input.is_empty());
    }
}
