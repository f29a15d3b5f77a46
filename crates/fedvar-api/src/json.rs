//! The JSON of rows, byte for byte as `Serialize` gives it, with field names that are copied instead of escaped.

use compact_str::CompactString;
use serde::Serialize;
use serde_json::Result;

use crate::query::{AlleleFraction, QueryDocument, RecordPage, Row, VariantConsequence};

const ESTIMATED_ROW_SIZE: usize = 448;

/// Exceeds the text of a row whose strings are short.
const MAX_FIXED_SIZE: usize = 1024;
/// A longer string is written by `serde_json`.
const MAX_SHORT_STRING_SIZE: usize = 32;

/// Collects the short parts of a row, so that each is a store of a constant size and not a call of `memcpy`.
struct RowWriter<'a> {
    output: &'a mut Vec<u8>,
    buffer: [u8; MAX_FIXED_SIZE],
    size: usize,
}

impl RowWriter<'_> {
    #[inline(always)]
    fn write_text(&mut self, text: &str) {
        self.buffer[self.size..self.size + text.len()].copy_from_slice(text.as_bytes());
        self.size += text.len();
    }

    fn flush(&mut self) {
        self.output.extend_from_slice(&self.buffer[..std::mem::take(&mut self.size)]);
    }

    #[inline(never)]
    fn write_serialized(&mut self, value: &(impl Serialize + ?Sized)) -> Result<()> {
        self.flush();
        serde_json::to_writer(&mut *self.output, value)
    }

    /// Writes `digits`, a result of [`split_digits`], without its first `skipped_count`.
    #[inline(always)]
    fn write_digits(&mut self, digits: u64, skipped_count: u32) {
        let text = (digits | u64::from_le_bytes([b'0'; 8])) >> (8 * skipped_count);
        self.buffer[self.size..self.size + 8].copy_from_slice(&text.to_le_bytes());
        self.size += 8 - skipped_count as usize;
    }

    #[inline(always)]
    fn write_short_number(&mut self, value: u64) {
        let digits = split_digits(value);
        self.write_digits(digits, (digits | 1 << 56).trailing_zeros() / 8);
    }
}

const EIGHT_DIGIT_LIMIT: u64 = 100_000_000;

/// Returns the eight decimal digits of `value`, one in each byte, with the first in the lowest.
#[inline(always)]
fn split_digits(value: u64) -> u64 {
    let halves = (value / 10_000) | (value % 10_000) << 32;
    let hundreds = (halves * 10_486) >> 20 & 0x7f_0000_007f;
    let pairs = hundreds | (halves - 100 * hundreds) << 16;
    let tens = (pairs * 103) >> 10 & 0x000f_000f_000f_000f;
    tens | (pairs - 10 * tens) << 8
}

trait FieldValue {
    fn write_value(&self, writer: &mut RowWriter<'_>) -> Result<()>;
}

impl FieldValue for u64 {
    #[inline(always)]
    fn write_value(&self, writer: &mut RowWriter<'_>) -> Result<()> {
        if *self < EIGHT_DIGIT_LIMIT {
            writer.write_short_number(*self);
        } else if self / EIGHT_DIGIT_LIMIT < EIGHT_DIGIT_LIMIT {
            writer.write_short_number(self / EIGHT_DIGIT_LIMIT);
            writer.write_digits(split_digits(self % EIGHT_DIGIT_LIMIT), 0);
        } else {
            return writer.write_serialized(self);
        }
        Ok(())
    }
}

impl FieldValue for f64 {
    #[inline]
    fn write_value(&self, writer: &mut RowWriter<'_>) -> Result<()> {
        let mut free_bytes = &mut writer.buffer[writer.size..];
        serde_json::to_writer(&mut free_bytes, self)?;
        writer.size = MAX_FIXED_SIZE - free_bytes.len();
        Ok(())
    }
}

impl FieldValue for CompactString {
    #[inline(always)]
    fn write_value(&self, writer: &mut RowWriter<'_>) -> Result<()> {
        if self.len() > MAX_SHORT_STRING_SIZE {
            return writer.write_serialized(self);
        }
        let (start, mut needs_escape) = (writer.size, false);
        writer.write_text("\"");
        for byte in self.bytes() {
            needs_escape |= matches!(byte, ..b' ' | b'"' | b'\\');
            writer.buffer[writer.size] = byte;
            writer.size += 1;
        }
        writer.write_text("\"");
        if needs_escape {
            writer.size = start;
            return writer.write_serialized(self);
        }
        Ok(())
    }
}

impl FieldValue for AlleleFraction {
    fn write_value(&self, writer: &mut RowWriter<'_>) -> Result<()> {
        writer.write_serialized(self)
    }
}

impl<T: FieldValue> FieldValue for Option<T> {
    #[inline(always)]
    fn write_value(&self, writer: &mut RowWriter<'_>) -> Result<()> {
        match self {
            Some(value) => return value.write_value(writer),
            None => writer.write_text("null"),
        }
        Ok(())
    }
}

/// Appends `,"name":value` for each variable, or with `optional` for each that is `Some`.
macro_rules! write_fields {
    ($writer:ident, $($name:ident),+) => {$(
        $writer.write_text(concat!(",\"", stringify!($name), "\":"));
        $name.write_value($writer)?;
    )+};
    ($writer:ident, optional $($name:ident),+) => {$(
        if let Some($name) = $name {
            write_fields!($writer, $name);
        }
    )+};
}

fn write_row(writer: &mut RowWriter<'_>, row: &Row) -> Result<()> {
    // Without `..`, a new field of `Row` does not compile until it is written here.
    let Row {
        contig,
        position,
        end,
        reference,
        alternate,
        carrier_count,
        allele_count,
        homozygous_count,
        hemizygous_count,
        filtered_carrier_count,
        called_sample_count,
        allele_number,
        unlisted_sample_count,
        site_count,
        sample_count,
        missing_sample_count,
        off_target_carrier_count,
        carrier_frequency,
        allele_frequency,
        on_target_alleles,
        consequence,
    } = row;
    let site_count = u64::from(*site_count);
    writer.write_text("{\"contig\":");
    contig.write_value(writer)?;
    write_fields!(writer, position, end);
    writer.write_text(",\"ref\":");
    reference.write_value(writer)?;
    writer.write_text(",\"alt\":");
    alternate.write_value(writer)?;
    write_fields!(writer, carrier_count, allele_count, homozygous_count, hemizygous_count, filtered_carrier_count);
    write_fields!(writer, called_sample_count, allele_number, unlisted_sample_count, site_count);
    write_fields!(writer, optional sample_count, missing_sample_count, off_target_carrier_count);
    write_fields!(writer, optional carrier_frequency, allele_frequency, on_target_alleles);
    if let Some(VariantConsequence { gene, transcript, consequence, hgvs_c, hgvs_p }) = consequence.as_deref() {
        write_fields!(writer, gene, transcript, consequence, hgvs_c, hgvs_p);
    }
    writer.write_text("}");
    writer.flush();
    Ok(())
}

/// Appends `rows`, separated by commas.
pub fn write_rows(output: &mut Vec<u8>, rows: &[Row]) -> Result<()> {
    output.reserve(rows.len() * ESTIMATED_ROW_SIZE);
    let mut writer = RowWriter { output, buffer: [0; _], size: 0 };
    for (index, row) in rows.iter().enumerate() {
        if index > 0 {
            writer.write_text(",");
        }
        write_row(&mut writer, row)?;
    }
    Ok(())
}

pub fn encode_page(page: &RecordPage) -> Result<Vec<u8>> {
    let mut output = b"{\"records\":[".to_vec();
    write_rows(&mut output, &page.records)?;
    output.extend_from_slice(b"],\"next_cursor\":");
    serde_json::to_writer(&mut output, &page.next_cursor)?;
    output.push(b'}');
    Ok(output)
}

/// The rows of a document's `result.records`, and the JSON text before and after them.
pub struct DocumentParts {
    pub prefix: String,
    pub rows: Vec<Row>,
    pub suffix: String,
}

pub fn split_document(mut document: QueryDocument) -> Result<DocumentParts> {
    let rows = document.result.as_mut().and_then(|result| result.records.as_mut()).map(std::mem::take);
    let mut prefix = serde_json::to_string(&document)?;
    // A quotation mark inside a string is escaped, so only a field can match. The others of this name come first.
    let field = "\"records\":[";
    let field_offset = rows.as_ref().and_then(|_| prefix.rfind(field));
    let suffix = prefix.split_off(field_offset.map_or(prefix.len(), |offset| offset + field.len()));
    Ok(DocumentParts { prefix, rows: rows.unwrap_or_default(), suffix })
}

pub fn encode_document(document: QueryDocument) -> Result<Vec<u8>> {
    let DocumentParts { prefix, rows, suffix } = split_document(document)?;
    let mut output = prefix.into_bytes();
    output.reserve(rows.len() * ESTIMATED_ROW_SIZE + suffix.len());
    write_rows(&mut output, &rows)?;
    output.extend_from_slice(suffix.as_bytes());
    Ok(output)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::query::QueryResult;

    fn create_rows() -> Vec<Row> {
        let complete_row = Row {
            contig: "chr1".into(),
            position: 1,
            end: 2,
            reference: "A".into(),
            alternate: "<\"records\":[\\>".into(),
            carrier_count: Some(3),
            allele_count: Some(4),
            homozygous_count: Some(5),
            hemizygous_count: Some(6),
            filtered_carrier_count: Some(7),
            called_sample_count: 8,
            allele_number: 9,
            unlisted_sample_count: 10,
            site_count: 11,
            sample_count: Some(12),
            missing_sample_count: Some(13),
            off_target_carrier_count: Some(Some(14)),
            carrier_frequency: Some(Some(1.5e-7)),
            allele_frequency: Some(None),
            on_target_alleles: Some(AlleleFraction { numerator: 15, denominator: 16 }),
            consequence: Some(VariantConsequence { gene: Some("ABC1".into()), ..Default::default() }.into()),
        };
        vec![complete_row, Row::default()]
    }

    #[test]
    fn page_equals_derived_serialization() {
        for page in [RecordPage::default(), RecordPage { records: create_rows(), next_cursor: Some("2".into()) }] {
            assert_eq!(encode_page(&page).unwrap(), serde_json::to_vec(&page).unwrap());
        }
    }

    #[test]
    fn longest_row_and_numbers_of_every_length_equal_derived_serialization() {
        let powers = (0..20).map(|exponent| 10u64.pow(exponent));
        let numbers = powers.flat_map(|power| [power - 1, power, power / 7 * 9]).chain(0..20_000).chain([u64::MAX]);
        let create_row = |number: u64| {
            let (text, frequency) = (CompactString::from("é".repeat(number as usize % 20)), Some(Some(-1e-300 / 3.0)));
            let field = Some(text.clone());
            let mut row = serde_json::to_value(&create_rows()[0]).unwrap();
            let fields = row.as_object_mut().unwrap().iter_mut();
            fields
                .filter(|(name, value)| value.is_u64() && *name != "site_count")
                .for_each(|field| *field.1 = number.into());
            let consequence = VariantConsequence {
                gene: field.clone(),
                transcript: field.clone(),
                consequence: field.clone(),
                hgvs_c: field.clone(),
                hgvs_p: field,
            };
            Row {
                contig: text.clone(),
                reference: text.clone(),
                alternate: text,
                carrier_frequency: frequency,
                allele_frequency: frequency,
                on_target_alleles: None,
                consequence: Some(consequence.into()),
                ..serde_json::from_value(row).unwrap()
            }
        };
        let page =
            RecordPage { records: numbers.chain([9_999_999_999_999_996]).map(create_row).collect(), next_cursor: None };
        assert!(encode_page(&page).unwrap() == serde_json::to_vec(&page).unwrap());
    }

    #[test]
    fn document_equals_derived_serialization() {
        let mut document: QueryDocument = serde_json::from_value(json!({
            "id": "q", "state": "complete", "catalog_version": 1, "matching": "trimmed",
            "query": {"kind": "records", "assembly": "GRCh38", "people": {"records": ["a"]}},
            "sites": [], "incomplete_sites": ["records"], "has_read_site": true,
        }))
        .unwrap();
        for records in [None, Some(None), Some(Some(Vec::new())), Some(Some(create_rows()))] {
            document.result = records.map(|records| QueryResult { records, ..Default::default() });
            assert_eq!(encode_document(document.clone()).unwrap(), serde_json::to_vec(&document).unwrap());
        }
    }
}
