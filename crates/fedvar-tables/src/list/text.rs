//! Reads a list as lines, in one pass that drops a VCF file's samples, and its lines as rows.

use std::io::{BufRead, BufReader, Read};

use csv_core::ReadRecordResult;
use encoding_rs_io::DecodeReaderBytes;
use itertools::Itertools;

use super::cells::{clean_cell, compute_width, join_cells};
use super::rules::PATTERNS;
use super::{ListError, ListLimits};

/// Bounds the memory for a file without line breaks. A VCF line of 100,000 samples is shorter.
const MAX_LINE_SIZE: u64 = 64 << 20;

/// Bounds the time for a file of short lines: it has at most one line for this many bytes of its size limit.
const MIN_MEAN_LINE_SIZE: usize = 16;

/// The long s and the Kelvin sign, which match `s` and `k` in this crate's patterns, but not in those of other clients.
const CASE_FOLDED_CHARACTERS: [char; 2] = ['\u{17f}', '\u{212a}'];

const GZIP_TRAILER_SIZE: usize = 8;

/// Bounds the memory for a row's cells. It is the limit of a spreadsheet.
pub(super) const MAX_COLUMN_COUNT: usize = 16_384;

#[derive(Clone, Default)]
pub(super) struct Row {
    /// As a spreadsheet counts: from 1, with empty rows.
    pub number: u64,
    pub cells: Vec<String>,
    /// The row's text, if a quoted cell has a line break.
    pub multiline_text: String,
}

impl Row {
    pub fn has_spreadsheet_error(&self) -> bool {
        self.cells.iter().any(|cell| PATTERNS.spreadsheet_error.is_match(cell) && !cell.contains(char::is_lowercase))
    }

    pub fn is_comment(&self) -> bool {
        PATTERNS.comment.is_match(&join_cells(&self.cells)) && !self.has_spreadsheet_error()
    }
}

/// Returns one line for each line of the file. That of a line without content is a space, which a CSV reader counts.
pub(super) fn read_text(input: impl Read, limits: ListLimits) -> Result<String, ListError> {
    let mut last_bytes = Vec::new();
    let mut input = BufReader::new(TrailerReader { input, last_bytes: &mut last_bytes });
    let is_gzip = input.fill_buf()?.starts_with(&[0x1f, 0x8b]);
    let is_bgzf = is_gzip && input.fill_buf()?.get(12..16) == Some(b"BC\x02\0");
    let inflated: Box<dyn Read> = match is_gzip {
        true => Box::new(flate2::bufread::MultiGzDecoder::new(input)),
        false => Box::new(input),
    };
    let mut reader = BufReader::new(DecodeReaderBytes::new(inflated));
    let (mut text, mut bytes, mut size, mut is_vcf) = (String::new(), Vec::new(), 0, false);
    let mut remaining_line_count = limits.size / MIN_MEAN_LINE_SIZE;
    while reader.by_ref().take(MAX_LINE_SIZE).read_until(b'\n', &mut bytes)? > 0 {
        size += bytes.len();
        if bytes.contains(&0) {
            return Err(ListError::Binary);
        }
        if size > limits.size || bytes.len() as u64 == MAX_LINE_SIZE {
            return Err(ListError::TooLarge(limits));
        }
        let mut decoded = String::from_utf8_lossy(&bytes);
        if !decoded.is_ascii() {
            decoded = decoded.replace(CASE_FOLDED_CHARACTERS, "\u{fffd}").into();
        }
        for line in decoded.lines().flat_map(|line| line.split('\r')) {
            remaining_line_count = remaining_line_count.checked_sub(1).ok_or(ListError::TooLarge(limits))?;
            let line = line.trim_start_matches('\u{feff}');
            is_vcf = is_vcf || PATTERNS.vcf_titles.is_match(line);
            match if is_vcf { cut_vcf_line(line) } else { line } {
                "" => text.push(' '),
                // Metadata is not CSV, so its quotation marks need not be balanced.
                line if PATTERNS.metadata.is_match(line) => text.extend(line.split('"')),
                line => text += line,
            }
            text.push('\n');
        }
        bytes.clear();
    }
    drop(reader);
    // The last block of BGZF is empty, so its checksum and its size are 0.
    if is_bgzf && last_bytes != [0; GZIP_TRAILER_SIZE] { Err(ListError::Truncated) } else { Ok(text) }
}

/// Keeps the last bytes of `input`, which can be a pipe.
struct TrailerReader<'a, R> {
    input: R,
    last_bytes: &'a mut Vec<u8>,
}

impl<R: Read> Read for TrailerReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let size = self.input.read(buffer)?;
        self.last_bytes.extend(&buffer[size.saturating_sub(GZIP_TRAILER_SIZE)..size]);
        self.last_bytes.drain(..self.last_bytes.len().saturating_sub(GZIP_TRAILER_SIZE));
        Ok(size)
    }
}

/// Returns CHROM to ALT, or nothing for a reference block. INFO stays for a symbolic allele, because it has the end.
fn cut_vcf_line(line: &str) -> &str {
    let cut_line = |count: usize| line.match_indices('\t').nth(count - 1).map_or(line, |(index, _)| &line[..index]);
    match cut_line(5) {
        fields if PATTERNS.reference_block.is_match(fields) => "",
        fields if fields.starts_with('#') || fields.contains('<') => cut_line(8),
        fields => fields,
    }
}

/// Yields the cleaned cells of each row that is not empty. `text` ends with a line break.
pub(super) fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Result<Row, ListError>> {
    let mut reader = csv_core::ReaderBuilder::new().delimiter(delimiter).build();
    let (mut input, mut bytes, mut ends) = (text.as_bytes(), vec![0; 4096], vec![0; MAX_COLUMN_COUNT]);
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
        let cells = bounds.map(|(&start, &end)| String::from_utf8_lossy(&bytes[start..end]));
        let multiline_text =
            bytes[..size].contains(&b'\n').then(|| cells.clone().join(&char::from(delimiter).to_string()));
        Some(Ok(Row {
            number,
            cells: clean_cells(cells, delimiter),
            multiline_text: multiline_text.unwrap_or_default(),
        }))
    };
    (1..).map_while(read_row).filter_ok(|row| compute_width(&row.cells) > 0)
}

pub(super) fn clean_cells(cells: impl Iterator<Item = impl AsRef<str>>, delimiter: u8) -> Vec<String> {
    let cells = cells.take(MAX_COLUMN_COUNT).filter(|cell| delimiter != b' ' || !cell.as_ref().is_empty());
    cells.map(|cell| clean_cell(cell.as_ref())).collect()
}
