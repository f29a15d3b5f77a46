//! Sorted rows of one dataset, in the compact form that workers cache and send.
//!
//! A row is a flag byte and varints: the distance from the previous position, the alleles unless the
//! flags hold them, and the counts that differ from their usual values. A typical row has 6 bytes.

use bytes::Bytes;
use compact_str::CompactString;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::{Variant, VariantCounts};
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32, write_byte_string, write_varint};

/// The high four bits of the flag byte hold REF and ALT as [`pack_bases`] encodes them.
const IS_SNV: u8 = 1;
const HAS_UNCOUNTED_EVIDENCE: u8 = 2;
/// `homozygous_count` and `allele_count` are stored.
const HAS_DOSAGE_COUNTS: u8 = 4;
/// `hemizygous_count`, `filtered_carrier_count` and `allele_number` are stored.
const HAS_IRREGULAR_COUNTS: u8 = 8;

const BASES: &str = "ACGT";

/// Returns the indexes of `reference` and `alternate` into `ACGT` in bits 4-5 and 6-7, if both are one such base.
#[inline]
pub fn pack_bases(reference: &str, alternate: &str) -> Option<u8> {
    let find_base = |allele: &str| BASES.bytes().position(|base| allele.as_bytes() == [base]);
    find_base(reference).zip(find_base(alternate)).map(|(reference, alternate)| (reference << 4 | alternate << 6) as u8)
}

/// Returns the REF and ALT that [`pack_bases`] put in `flags`.
#[inline]
pub fn unpack_bases(flags: u8) -> (&'static str, &'static str) {
    let get_base = |shift: u8| &BASES[usize::from(flags >> shift & 3)..][..1];
    (get_base(4), get_base(6))
}

/// A row that borrows its alleles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowView<'a> {
    pub span: Interval,
    pub reference: &'a str,
    pub alternate: &'a str,
    pub counts: VariantCounts,
}

impl<'a> RowView<'a> {
    pub fn new(variant: &'a Variant, counts: VariantCounts) -> Self {
        Self { span: variant.span(), reference: &variant.reference, alternate: &variant.alternate, counts }
    }

    #[inline]
    pub fn to_variant(&self) -> Variant {
        let (reference, alternate) = (CompactString::new(self.reference), CompactString::new(self.alternate));
        Variant { position: self.span.start, reference, alternate, end: self.span.end }
    }

    /// Returns a key that is ordered as [`Variant`] is.
    #[inline]
    pub fn sort_key(&self) -> (u64, &'a str, &'a str, u64) {
        (self.span.start, self.reference, self.alternate, self.span.end)
    }
}

/// The variants that a dataset lists, in ascending order and without duplicates.
///
/// Variants without a carrier are included, because they add to `called_sample_count`.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct RowBatch {
    /// Always a whole number of valid rows.
    bytes: Vec<u8>,
    row_count: usize,
    last_position: u64,
}

impl RowBatch {
    /// Validates the result of [`Self::as_bytes`].
    pub fn from_bytes(bytes: Vec<u8>) -> Option<Self> {
        let mut rows = RowViews { input: &bytes, position: 0 };
        let mut row_count = 0;
        while !rows.input.is_empty() {
            rows.next()?;
            row_count += 1;
        }
        Some(Self { last_position: rows.position, row_count, bytes })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn push_row(&mut self, variant: Variant, counts: VariantCounts) {
        self.push_view(&RowView::new(&variant, counts));
    }

    pub fn push_view(&mut self, row: &RowView<'_>) {
        let RowView { span, reference, alternate, counts } = *row;
        let bases = pack_bases(reference, alternate).filter(|_| span.start == span.end);
        let has_dosage_counts = counts.homozygous_count > 0 || counts.allele_count != counts.carrier_count;
        let has_irregular_counts = counts.hemizygous_count > 0
            || counts.filtered_carrier_count > 0
            || counts.allele_number != counts.called_sample_count.wrapping_mul(2);
        let output = &mut self.bytes;
        output.push(
            bases.map_or(0, |bits| IS_SNV | bits)
                | (HAS_UNCOUNTED_EVIDENCE * u8::from(counts.has_uncounted_evidence))
                | (HAS_DOSAGE_COUNTS * u8::from(has_dosage_counts))
                | (HAS_IRREGULAR_COUNTS * u8::from(has_irregular_counts)),
        );
        write_varint(span.start.wrapping_sub(self.last_position), output);
        if bases.is_none() {
            write_byte_string(reference.as_bytes(), output);
            write_byte_string(alternate.as_bytes(), output);
            write_varint(span.end.wrapping_sub(span.start), output);
        }
        let mut write_counts = |counts: &[u32]| counts.iter().for_each(|&count| write_varint(count.into(), output));
        write_counts(&[counts.carrier_count, counts.called_sample_count]);
        if has_dosage_counts {
            write_counts(&[counts.homozygous_count, counts.allele_count]);
        }
        if has_irregular_counts {
            write_counts(&[counts.hemizygous_count, counts.filtered_carrier_count, counts.allele_number]);
        }
        self.last_position = span.start;
        self.row_count += 1;
    }

    /// Appends rows that follow this batch's rows. Only the first is encoded again.
    pub fn append(&mut self, other: &Self) {
        let mut rows = other.iter_views();
        if let Some(first_row) = rows.next() {
            self.push_view(&first_row);
            self.bytes.extend_from_slice(rows.input);
            self.row_count += other.row_count - 1;
            self.last_position = other.last_position;
        }
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn iter_views(&self) -> RowViews<'_> {
        RowViews { input: &self.bytes, position: 0 }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Variant, VariantCounts)> + '_ {
        self.iter_views().map(|row| (row.to_variant(), row.counts))
    }
}

impl IntoIterator for RowBatch {
    type Item = (Variant, VariantCounts);
    type IntoIter = OwnedRows;

    fn into_iter(self) -> OwnedRows {
        OwnedRows { bytes: self.bytes, offset: 0, position: 0 }
    }
}

/// Decodes the rows of a [`RowBatch`] one at a time.
pub struct OwnedRows {
    bytes: Vec<u8>,
    offset: usize,
    position: u64,
}

impl OwnedRows {
    /// Visits and consumes the rows before position `end`, and returns the position of the next row.
    #[inline]
    pub fn visit_rows_before(&mut self, end: u64, mut visit: impl FnMut(RowView<'_>)) -> Option<u64> {
        let mut rows = RowViews { input: &self.bytes[self.offset..], position: self.position };
        loop {
            let (unread_size, previous_position) = (rows.input.len(), rows.position);
            match rows.next() {
                Some(row) if row.span.start < end => visit(row),
                row => {
                    (self.offset, self.position) = (self.bytes.len() - unread_size, previous_position);
                    return row.map(|row| row.span.start);
                }
            }
        }
    }
}

impl Iterator for OwnedRows {
    type Item = (Variant, VariantCounts);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let mut rows = RowViews { input: &self.bytes[self.offset..], position: self.position };
        let row = rows.next()?;
        (self.offset, self.position) = (self.bytes.len() - rows.input.len(), rows.position);
        Some((row.to_variant(), row.counts))
    }
}

/// Iterates over a [`RowBatch`] without allocation.
#[derive(Clone)]
pub struct RowViews<'a> {
    input: &'a [u8],
    position: u64,
}

impl<'a> RowViews<'a> {
    /// Reads unvalidated rows whose positions are relative to `base_position`. It ends at a malformed row.
    pub fn new(input: &'a [u8], base_position: u64) -> Self {
        Self { input, position: base_position }
    }
}

impl<'a> Iterator for RowViews<'a> {
    type Item = RowView<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<RowView<'a>> {
        let input = &mut self.input;
        let flags = *input.split_off_first()?;
        self.position = self.position.wrapping_add(read_varint(input)?);
        let (reference, alternate, end) = if flags & IS_SNV != 0 {
            let (reference, alternate) = unpack_bases(flags);
            (reference, alternate, self.position)
        } else {
            let mut read_allele = || str::from_utf8(read_byte_string(input)?).ok();
            (read_allele()?, read_allele()?, self.position.checked_add(read_varint(input)?)?)
        };
        let mut read_count = || read_varint_u32(input);
        let (carrier_count, called_sample_count) = (read_count()?, read_count()?);
        let mut counts = VariantCounts {
            carrier_count,
            allele_count: carrier_count,
            called_sample_count,
            allele_number: called_sample_count.wrapping_mul(2),
            has_uncounted_evidence: flags & HAS_UNCOUNTED_EVIDENCE != 0,
            ..VariantCounts::default()
        };
        if flags & HAS_DOSAGE_COUNTS != 0 {
            (counts.homozygous_count, counts.allele_count) = (read_count()?, read_count()?);
        }
        if flags & HAS_IRREGULAR_COUNTS != 0 {
            (counts.hemizygous_count, counts.filtered_carrier_count, counts.allele_number) =
                (read_count()?, read_count()?, read_count()?);
        }
        Some(RowView { span: Interval::new(self.position, end), reference, alternate, counts })
    }
}

impl Serialize for RowBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for RowBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Bytes::deserialize(deserializer)?;
        Self::from_bytes(bytes.into()).ok_or_else(|| serde::de::Error::custom("the row batch is malformed"))
    }
}

impl std::fmt::Debug for RowBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter_views()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appended_batches_preserve_every_field() {
        let make_row = |position, reference: &str, alternate: &str, end, count| {
            let counts = VariantCounts {
                carrier_count: count,
                allele_count: 2 * count,
                homozygous_count: count / 2,
                hemizygous_count: count / 3,
                filtered_carrier_count: count / 4,
                called_sample_count: 5 * count,
                allele_number: 9 * count,
                has_uncounted_evidence: count == 0,
            };
            (Variant { position, reference: reference.into(), alternate: alternate.into(), end }, counts)
        };
        let rows = [
            make_row(0, "N", "<DEL>", 900, 0),
            make_row(7, "G", "T", 7, 1),
            make_row(1 << 40, "A", "AC", 1 << 40, 999),
        ];
        let mut batches = [RowBatch::default(), RowBatch::default()];
        rows.iter().enumerate().for_each(|(index, row)| batches[index.min(1)].push_row(row.0.clone(), row.1));
        let [mut batch, suffix] = batches;
        batch.append(&suffix);
        assert_eq!(batch.clone().into_iter().collect::<Vec<_>>(), rows);
        let bytes = batch.as_bytes();
        assert_eq!(RowBatch::from_bytes(bytes.to_vec()).as_ref(), Some(&batch));
        assert_eq!(RowBatch::from_bytes(bytes[..bytes.len() - 1].to_vec()), None);
    }
}
