//! The JSON of rows, byte for byte as `Serialize` gives it, with field names that are copied instead of escaped.

use serde_json::Result;

use crate::query::{QueryDocument, RecordPage, Row, VariantConsequence};

const ESTIMATED_ROW_SIZE: usize = 448;

/// Appends `,"name":value` for each variable, or with `optional` for each that is `Some`.
macro_rules! write_fields {
    ($output:ident, $($name:ident),+) => {$(
        $output.extend_from_slice(concat!(",\"", stringify!($name), "\":").as_bytes());
        serde_json::to_writer(&mut *$output, $name)?;
    )+};
    ($output:ident, optional $($name:ident),+) => {$(
        if let Some($name) = $name {
            write_fields!($output, $name);
        }
    )+};
}

fn write_row(output: &mut Vec<u8>, row: &Row) -> Result<()> {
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
    output.extend_from_slice(b"{\"contig\":");
    serde_json::to_writer(&mut *output, contig)?;
    write_fields!(output, position, end);
    output.extend_from_slice(b",\"ref\":");
    serde_json::to_writer(&mut *output, reference)?;
    output.extend_from_slice(b",\"alt\":");
    serde_json::to_writer(&mut *output, alternate)?;
    write_fields!(output, carrier_count, allele_count, homozygous_count, hemizygous_count, filtered_carrier_count);
    write_fields!(output, called_sample_count, allele_number, unlisted_sample_count, site_count);
    write_fields!(output, optional sample_count, missing_sample_count, off_target_carrier_count);
    write_fields!(output, optional carrier_frequency, allele_frequency, on_target_alleles);
    if let Some(VariantConsequence { gene, transcript, consequence, hgvs_c, hgvs_p }) = consequence.as_deref() {
        write_fields!(output, gene, transcript, consequence, hgvs_c, hgvs_p);
    }
    output.push(b'}');
    Ok(())
}

/// Appends `rows`, separated by commas.
pub fn write_rows(output: &mut Vec<u8>, rows: &[Row]) -> Result<()> {
    output.reserve(rows.len() * ESTIMATED_ROW_SIZE);
    for (index, row) in rows.iter().enumerate() {
        if index > 0 {
            output.push(b',');
        }
        write_row(output, row)?;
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
    use crate::query::{AlleleFraction, QueryResult};

    fn create_rows() -> Vec<Row> {
        let complete_row = Row {
            contig: "chr1".into(),
            position: 1,
            end: 2,
            reference: "A".into(),
            alternate: "<\"records\":[\\>".into(),
            carrier_count: Some(3),
            allele_count: Some(4),
            homozygous_count: 5,
            hemizygous_count: 6,
            filtered_carrier_count: 7,
            called_sample_count: 8,
            allele_number: 9,
            unlisted_sample_count: 10,
            site_count: 11,
            sample_count: Some(12),
            missing_sample_count: Some(13),
            off_target_carrier_count: Some(14),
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
