//! The tables that a member writes: manifests, sample sheets and targets.

mod coverage_strata;
mod manifest;
mod misplaced_withdrawals;
mod queryable_columns;
mod sheet;
mod targets;

use std::io::Read;

use fedvar_people::column::is_missing_value;

pub use self::coverage_strata::CoverageStrata;
pub use self::manifest::parse_manifest;
pub use self::queryable_columns::QueryableColumns;
pub use self::sheet::{Sheet, SheetRow, check_misplaced_withdrawals, parse_new_sheet, parse_sheet};
pub use self::targets::{find_stated_assembly, parse_targets};

/// The largest manifest, sample sheet or BED file, also after decompression.
pub const MAX_TEXT_SIZE: u64 = 48 << 20;

/// Bounds the memory of one row. A spreadsheet has at most 16,384 columns.
const MAX_DELIMITER_COUNT: usize = 100_000;

/// No message quotes a cell, which can identify a patient.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    #[error("the text exceeds the limit of {MAX_TEXT_SIZE} bytes")]
    TooLarge,
    #[error("its gzip data is damaged")]
    Gzip,
    #[error("it is not text; save a spreadsheet as CSV or TSV")]
    Binary,
    #[error(transparent)]
    Bed(#[from] fedvar_genome::bed::BedError),
    #[error("the file has {0} intervals, and must have 1 to {max}", max = targets::MAX_TARGET_COUNT)]
    TargetCount(usize),
    #[error("{0}; use a BED file of the dataset's assembly")]
    OtherAssembly(fedvar_genome::assembly_names::AssemblyConflict),
    #[error("line {line_number} {cause}")]
    Line { line_number: u64, cause: String },
}

/// Decodes text that can be gzip. It is UTF-8, UTF-16 with a byte order mark, or else Windows-1252.
pub fn decode_text(bytes: &[u8]) -> Result<String, TableError> {
    let (mut bytes, mut inflated) = (bytes, Vec::new());
    if bytes.starts_with(&[0x1f, 0x8b]) {
        let mut decoder = flate2::read::MultiGzDecoder::new(bytes).take(MAX_TEXT_SIZE + 1);
        decoder.read_to_end(&mut inflated).map_err(|_| TableError::Gzip)?;
        bytes = &inflated;
    }
    if bytes.len() as u64 > MAX_TEXT_SIZE {
        return Err(TableError::TooLarge);
    }
    let text = match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => text,
        _ => encoding_rs::WINDOWS_1252.decode(bytes).0,
    };
    if text.contains('\0') { Err(TableError::Binary) } else { Ok(text.replace("\r\n", "\n").replace('\r', "\n")) }
}

/// As [`decode_text`], and refuses a line with too many cells before they are allocated.
fn decode_table(bytes: &[u8]) -> Result<String, TableError> {
    let text = decode_text(bytes)?;
    let is_too_wide = |line: &str| line.bytes().filter(|byte| b"\t,;".contains(byte)).count() > MAX_DELIMITER_COUNT;
    match text.lines().position(is_too_wide) {
        None => Ok(text),
        Some(index) => {
            let cause = format!("has more than {MAX_DELIMITER_COUNT} tabs, commas and semicolons");
            Err(TableError::Line { line_number: index as u64 + 1, cause })
        }
    }
}

/// The trimmed cells of one line, up to the last that is not empty.
struct Row {
    line_number: u64,
    cells: Vec<String>,
    /// Includes the empty cells at the end.
    written_cell_count: usize,
    /// A cell has a line break that is not part of its trailing white space.
    spans_lines: bool,
    has_quoted_delimiter: bool,
}

impl Row {
    fn describe_error(&self, cause: impl Into<String>) -> TableError {
        TableError::Line { line_number: self.line_number, cause: cause.into() }
    }
}

/// Returns the rows that are not empty.
fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    // The text is in memory and UTF-8, so the reader returns no error.
    let rows = builder.from_reader(text.as_bytes()).into_records().flatten().map(move |record| {
        // Only quoted line breaks can join more cells into one row.
        let max_cell_count = MAX_DELIMITER_COUNT + 1;
        let mut cells: Vec<_> = record.iter().take(max_cell_count).map(|cell| cell.trim().to_owned()).collect();
        cells.extend(record.iter().skip(max_cell_count).map(str::trim).find(|cell| !cell.is_empty()).map(String::from));
        cells.truncate(cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |index| index + 1));
        // A record's position is that of the empty lines before it.
        let position = record.position().expect("a reader sets the position");
        let empty_line_count = text.bytes().skip(position.byte() as usize).take_while(|&byte| byte == b'\n').count();
        let spans_lines = record.len() > max_cell_count || record.iter().any(|cell| cell.trim_end().contains('\n'));
        Row {
            line_number: position.line() + empty_line_count as u64,
            cells,
            written_cell_count: record.len(),
            spans_lines,
            has_quoted_delimiter: record.as_slice().contains(char::from(delimiter)),
        }
    });
    rows.filter(|row| !row.cells.is_empty())
}

/// Returns the delimiter with which a cell of the first row, or of a comment line before it, is `title`.
fn find_delimiter(text: &str, title: &str) -> Option<u8> {
    b"\t,;".iter().copied().find(|&delimiter| {
        let first_row = read_rows(text, delimiter).find(|row| has_title(row, title) || !is_comment(row));
        first_row.is_some_and(|row| has_title(&row, title))
    })
}

fn has_title(row: &Row, title: &str) -> bool {
    row.cells.iter().any(|cell| is_title(cell, title))
}

fn is_title(cell: &str, title: &str) -> bool {
    cell.strip_prefix('#').unwrap_or(cell).eq_ignore_ascii_case(title)
}

fn is_comment(row: &Row) -> bool {
    row.cells[0].starts_with('#')
}

/// An unclosed quote would swallow the following rows.
fn require_single_line(row: &Row) -> Result<(), TableError> {
    if row.spans_lines {
        return Err(row.describe_error("has an unclosed quote, or a line break in a cell"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_of_a_wide_row_are_not_allocated() {
        let commas = ",".repeat(MAX_DELIMITER_COUNT);
        assert!(parse_sheet(format!("sample{commas}\nP1\n").as_bytes()).is_ok());
        let errors = [
            parse_sheet(format!("sample\nP1,{commas}\n").as_bytes()).err(),
            parse_manifest(format!("path\na,{commas}\n").as_bytes()).err(),
        ];
        assert!(errors.iter().all(|error| matches!(error, Some(TableError::Line { line_number: 2, .. }))));
        let row = read_rows(&(format!("{commas}\"\n\"").repeat(3) + ",P1"), b',').next().unwrap();
        assert!(row.spans_lines && row.cells.len() == MAX_DELIMITER_COUNT + 2);
    }

    #[test]
    fn oversized_damaged_or_binary_text_is_refused() {
        let compress_text = |size| {
            let (mut bytes, text) = (Vec::new(), std::io::repeat(b'a').take(size));
            flate2::read::GzEncoder::new(text, flate2::Compression::fast()).read_to_end(&mut bytes).unwrap();
            bytes
        };
        assert_eq!(decode_text(&compress_text(3)), Ok("aaa".into()));
        assert_eq!(decode_text(&compress_text(MAX_TEXT_SIZE + 1)).err(), Some(TableError::TooLarge));
        assert_eq!(decode_text(compress_text(3).split_last().unwrap().1), Err(TableError::Gzip));
        assert_eq!(decode_text(b"PK\x03\x04\x14\0"), Err(TableError::Binary));
    }
}
