//! Reads the stored rows of format 1: a flag byte, and varints for the values that are not the usual ones.

use fedvar_evaluate::key::unpack_bases;
use fedvar_genome::varint::{read_byte_string, read_varint};

use crate::merge::VariantTotals;

/// The high four bits of the flag byte hold REF and ALT as [`unpack_bases`] decodes them.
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
