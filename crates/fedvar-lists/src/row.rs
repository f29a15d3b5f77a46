//! Splits lines into rows of cells without typographic characters.

use csv_core::ReadRecordResult;
use itertools::Itertools;

use crate::ListError;
use crate::pattern::declare_patterns;

/// Bounds the memory for a row's cells. It is the limit of a spreadsheet.
pub(crate) const MAX_COLUMN_COUNT: usize = 16_384;

declare_patterns! {
    /// A line of a VCF header, or of an export's header, that can hold any text.
    pub(crate) METADATA = "^\"?(?:##[a-z0-9_.-]+=|# (?:target|related_variants|unconsulted_reasons): )";
    COMMENT = "^#(?:$|[^0-9])|^(?:{assembly_key}|reference)[ :=]+(?:{assemblies}|3[678])$";
    SPREADSHEET_ERROR = "(?-i)^#(?:N/[ADB]|N[AV]|[^ #a-z]+[!?])$";
    MISSING_VALUE = "^(?:[-.?]|n/?a|nan|<na>|none|null)$";
}

#[derive(Clone, Default)]
pub(crate) struct Row {
    /// As a spreadsheet counts: from 1, with empty rows.
    pub number: u64,
    /// Up to the last one with content.
    pub cells: Vec<String>,
    pub has_delimiter: bool,
    /// The cells, separated by spaces.
    pub text: String,
    /// Each line as a row, if a quoted cell has a line break.
    pub lines: Vec<Row>,
}

impl Row {
    fn new(number: u64, raw_cells: impl Iterator<Item = impl AsRef<str>>, delimiter: u8) -> Self {
        let mut cells = raw_cells.take(MAX_COLUMN_COUNT).map(|cell| clean_cell(cell.as_ref())).collect_vec();
        if delimiter == b' ' {
            cells.retain(|cell| !cell.is_empty());
            if cells.len() > 1 && matches!(cells[0].as_str(), "#" | "##") {
                let first_word = cells.remove(1);
                cells[0] += &format!(" {first_word}");
            }
        }
        let has_delimiter = cells.len() > 1;
        cells.truncate(cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |index| index + 1));
        let text = cells.iter().filter(|cell| !cell.is_empty()).join(" ");
        Self { number, cells, has_delimiter, text, lines: Vec::new() }
    }

    pub fn get_cell(&self, index: usize) -> &str {
        self.cells.get(index).map_or("", String::as_str)
    }

    pub fn has_spreadsheet_error(&self) -> bool {
        self.cells.iter().any(|cell| SPREADSHEET_ERROR.is_match(cell))
    }

    pub fn is_comment(&self) -> bool {
        COMMENT.is_match(&self.text) && !self.has_spreadsheet_error()
    }
}

pub(crate) fn is_missing(cell: &str) -> bool {
    cell.is_empty() || MISSING_VALUE.is_match(cell)
}

/// Yields each row that is not empty. `content` ends with a line break.
pub(crate) fn read_rows(content: &str, delimiter: u8) -> impl Iterator<Item = Result<Row, ListError>> {
    let mut reader = csv_core::ReaderBuilder::new().delimiter(delimiter).build();
    let (mut input, mut bytes, mut ends) = (content.as_bytes(), vec![0; 4096], vec![0; MAX_COLUMN_COUNT]);
    let read_row = move |number| {
        let (mut size, mut cell_count, is_at_end) = (0, 0, input.is_empty());
        loop {
            if input.is_empty() {
                // Only a quotation can consume the last line break.
                return (!is_at_end).then_some(Err(ListError::UnclosedQuote(number)));
            }
            let (result, input_size, output_size, end_count) =
                reader.read_record(input, &mut bytes[size..], &mut ends[cell_count..]);
            (input, size, cell_count) = (&input[input_size..], size + output_size, cell_count + end_count);
            match result {
                ReadRecordResult::Record => break,
                ReadRecordResult::OutputFull => bytes.resize(2 * bytes.len(), 0),
                ReadRecordResult::OutputEndsFull => return Some(Err(ListError::TooWide(number))),
                ReadRecordResult::InputEmpty | ReadRecordResult::End => {}
            }
        }
        let bounds = [0].iter().chain(&ends[..cell_count]).tuple_windows();
        let mut cells = bounds.map(|(&start, &end)| String::from_utf8_lossy(&bytes[start..end]));
        let mut row = Row::new(number, cells.clone(), delimiter);
        if bytes[..size].contains(&b'\n') {
            let (separator, text) = (char::from(delimiter), cells.join(&char::from(delimiter).to_string()));
            row.lines = text.lines().map(|line| Row::new(number, line.split(separator), delimiter)).collect();
        }
        Some(Ok(row))
    };
    (1..).map_while(read_row).filter_ok(|row| !row.cells.is_empty())
}

/// Replaces typographic characters and whitespace with their plain forms, and trims quotation marks.
pub(crate) fn clean_cell(cell: &str) -> String {
    const TRIMMED: [char; 3] = [' ', '"', '\''];
    if cell.bytes().all(|byte| byte.is_ascii_graphic()) {
        return cell.trim_matches(TRIMMED).to_owned();
    }
    let replace_character = |character| match character {
        '\u{2010}'..='\u{2015}' | '\u{2212}' => Some('-'),
        '\u{2192}' | '\u{ff1e}' => Some('>'),
        '\u{ff1a}' => Some(':'),
        '\u{201c}' | '\u{201d}' => Some('"'),
        '\u{2019}' => Some('\''),
        '\u{1a}' | '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}' => None,
        _ => Some(character),
    };
    let text: String = cell.chars().filter_map(replace_character).collect();
    text.split_whitespace().join(" ").trim_matches(TRIMMED).to_owned()
}
