//! Reads a list as text, in one pass that keeps only the first five columns of a VCF file.

use std::io::{BufRead, BufReader, Read};

use encoding_rs_io::DecodeReaderBytes;

use super::{ListError, ListLimits};

/// Bounds the memory for a file without line breaks. A VCF line of 100,000 samples is shorter.
const MAX_LINE_SIZE: u64 = 64 << 20;

pub(super) struct ListText {
    /// One line for each line of the file. That of a line without content is a space, which a CSV reader counts.
    pub lines: String,
    /// The `##` lines.
    pub header_lines: Vec<String>,
}

pub(super) fn read_text(input: impl Read, limits: ListLimits) -> Result<ListText, ListError> {
    let mut input = BufReader::new(input);
    let inflated: Box<dyn Read> = match input.fill_buf()?.starts_with(&[0x1f, 0x8b]) {
        true => Box::new(flate2::bufread::MultiGzDecoder::new(input)),
        false => Box::new(input),
    };
    let mut reader = BufReader::new(DecodeReaderBytes::new(inflated));
    let mut text = ListText { lines: String::new(), header_lines: Vec::new() };
    let (mut bytes, mut size, mut is_vcf) = (Vec::new(), 0, false);
    while reader.by_ref().take(MAX_LINE_SIZE).read_until(b'\n', &mut bytes)? > 0 {
        size += bytes.len();
        if bytes.contains(&0) {
            return Err(ListError::Binary);
        }
        if size > limits.size || bytes.len() as u64 == MAX_LINE_SIZE {
            return Err(ListError::TooLarge(limits));
        }
        for line in String::from_utf8_lossy(&bytes).trim_end_matches(['\n', '\r']).split('\r') {
            let line = line.trim_start_matches('\u{feff}');
            is_vcf |= line.starts_with("#CHROM\tPOS\tID\tREF\tALT\tQUAL\t");
            text.push_line(if is_vcf { cut_vcf_line(line) } else { line });
        }
        bytes.clear();
    }
    Ok(text)
}

impl ListText {
    fn push_line(&mut self, line: &str) {
        // A spreadsheet writes `###` for a value that does not fit its column.
        let is_header = line.trim_start_matches('"').strip_prefix("##").is_some_and(|rest| !rest.starts_with('#'));
        if is_header {
            self.header_lines.push(line.to_owned());
        }
        self.lines += if is_header || line.is_empty() { " " } else { line };
        self.lines.push('\n');
    }
}

/// Returns CHROM to ALT, or nothing for a reference block.
fn cut_vcf_line(line: &str) -> &str {
    let line = line.match_indices('\t').nth(4).map_or(line, |(index, _)| &line[..index]);
    if line.ends_with("\t<NON_REF>") || line.ends_with("\t<*>") { "" } else { line }
}
