//! Turns the bytes of a file into lines, in one pass that drops a VCF file's samples.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::mem::take;

use encoding_rs::WINDOWS_1252;
use flate2::write::MultiGzDecoder;

use crate::row::METADATA;
use crate::{ListError, ListLimits};

/// Bounds the memory for a file without line breaks. A VCF line of 100,000 samples is shorter.
const MAX_LINE_SIZE: usize = 64 << 20;
/// Bounds the time for a file of short lines: it has at most one line for this many bytes of its size limit.
const MIN_MEAN_LINE_SIZE: u64 = 16;
const BGZF_HEADER_SIZE: usize = 16;
const GZIP_TRAILER_SIZE: usize = 8;
/// The first byte of gzip, which starts no text.
const GZIP_ID: u8 = 0x1f;
const VCF_TITLES: &str = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\t";
pub(crate) const REFERENCE_BLOCK_ALLELES: [&str; 2] = ["<NON_REF>", "<*>"];

/// A decoded file.
pub struct ListText {
    /// One line for each line of the file. That of a line without content is a space, which a CSV reader counts.
    pub(crate) content: String,
    pub(crate) limits: ListLimits,
    /// The ALT alleles that no sample carries, by line number.
    pub(crate) uncarried_alleles: BTreeMap<u64, Vec<String>>,
    is_vcf: bool,
}

impl ListText {
    pub fn from_bytes(bytes: &[u8], limits: ListLimits) -> Result<Self, ListError> {
        let mut reader = ListReader::new(limits);
        reader.push_bytes(bytes)?;
        reader.finish()
    }

    pub fn is_vcf(&self) -> bool {
        self.is_vcf
    }
}

/// Takes UTF-8, Windows-1252, or UTF-16 with a byte order mark, which can be gzip-compressed, in chunks of any size.
pub struct ListReader {
    first_bytes: Vec<u8>,
    last_bytes: Vec<u8>,
    inflater: MultiGzDecoder<Vec<u8>>,
    /// Without a byte order mark it is that of Windows-1252, which loses no byte.
    decoder: encoding_rs::Decoder,
    /// The text after the last line break.
    line: String,
    follows_carriage_return: bool,
    size: u64,
    line_count: u64,
    /// The tabs of a VCF file's previous record, or of its titles if they name samples.
    expected_tab_count: usize,
    reads_genotypes: bool,
    text: ListText,
}

impl ListReader {
    pub fn new(limits: ListLimits) -> Self {
        Self {
            first_bytes: Vec::new(),
            last_bytes: Vec::new(),
            inflater: MultiGzDecoder::new(Vec::new()),
            decoder: WINDOWS_1252.new_decoder(),
            line: String::new(),
            follows_carriage_return: false,
            size: 0,
            line_count: 0,
            expected_tab_count: 0,
            reads_genotypes: false,
            text: ListText { content: String::new(), limits, uncarried_alleles: BTreeMap::new(), is_vcf: false },
        }
    }

    /// Also finds the alleles that no sample of a VCF file carries.
    pub fn with_genotypes(self) -> Self {
        Self { reads_genotypes: true, ..self }
    }

    pub fn push_bytes(&mut self, mut bytes: &[u8]) -> Result<(), ListError> {
        self.first_bytes.extend(bytes.iter().take(BGZF_HEADER_SIZE - self.first_bytes.len()));
        if !self.is_compressed() {
            return self.decode_bytes(bytes, false);
        }
        self.last_bytes.extend(&bytes[bytes.len().saturating_sub(GZIP_TRAILER_SIZE)..]);
        self.last_bytes.drain(..self.last_bytes.len().saturating_sub(GZIP_TRAILER_SIZE));
        while !bytes.is_empty() {
            // One call inflates at most one buffer.
            bytes = &bytes[self.inflater.write(bytes).map_err(report_damage)?..];
            let inflated = take(self.inflater.get_mut());
            self.decode_bytes(&inflated, false)?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<ListText, ListError> {
        if self.is_compressed() {
            self.inflater.try_finish().map_err(report_damage)?;
            // The last block of BGZF is empty, so its checksum and its size are 0.
            if self.first_bytes.ends_with(b"BC\x02\0") && self.last_bytes != [0; GZIP_TRAILER_SIZE] {
                return Err(ListError::Damaged("it lacks the end-of-file block of BGZF".into()));
            }
        }
        let inflated = take(self.inflater.get_mut());
        self.decode_bytes(&inflated, true)?;
        if !self.line.trim().is_empty()
            && !self.line.starts_with('#')
            && count_tabs(&self.line) < self.expected_tab_count
        {
            return Err(ListError::Truncated(self.line_count + 1));
        }
        if !self.line.is_empty() {
            self.finish_line()?;
        }
        Ok(self.text)
    }

    fn is_compressed(&self) -> bool {
        self.first_bytes.first() == Some(&GZIP_ID)
    }

    fn decode_bytes(&mut self, bytes: &[u8], is_last: bool) -> Result<(), ListError> {
        self.size += bytes.len() as u64;
        let is_within_limits = self.size <= self.text.limits.size && self.line.len() <= MAX_LINE_SIZE;
        let capacity = self.decoder.max_utf8_buffer_length(bytes.len()).filter(|_| is_within_limits);
        let mut text = String::with_capacity(capacity.ok_or(ListError::TooLarge(self.text.limits))?);
        // The capacity suffices for all of `bytes`, and an invalid sequence is replaced.
        _ = self.decoder.decode_to_string(bytes, &mut text, is_last);
        if text.contains('\0') {
            return Err(ListError::Binary);
        }
        for piece in text.split_inclusive('\n').flat_map(|line| line.split_inclusive('\r')) {
            let completes_line_break = self.follows_carriage_return && piece == "\n";
            self.follows_carriage_return = piece.ends_with('\r');
            self.line += piece.trim_end_matches(['\r', '\n']);
            if piece.ends_with(['\r', '\n']) && !completes_line_break {
                self.finish_line()?;
            }
        }
        Ok(())
    }

    fn finish_line(&mut self) -> Result<(), ListError> {
        self.line_count += 1;
        if self.line_count > self.text.limits.size / MIN_MEAN_LINE_SIZE {
            return Err(ListError::TooLarge(self.text.limits));
        }
        if self.decoder.encoding() == WINDOWS_1252
            && !self.line.is_ascii()
            && let Ok(line) = String::from_utf8(WINDOWS_1252.encode(&self.line).0.into_owned())
        {
            self.line = line;
        }
        let (line, text) = (self.line.trim_start_matches('\u{feff}'), &mut self.text);
        text.is_vcf |= line.starts_with(VCF_TITLES);
        if text.is_vcf && (!line.starts_with('#') || line.contains("\tFORMAT\t")) {
            self.expected_tab_count = count_tabs(line);
        }
        let kept_text = if text.is_vcf { cut_vcf_line(line) } else { line };
        match kept_text {
            "" => text.content.push(' '),
            // Metadata is not CSV, so its quotation marks need not be balanced.
            _ if METADATA.is_match(kept_text) => text.content.extend(kept_text.split('"')),
            _ => text.content += kept_text,
        }
        text.content.push('\n');
        if self.reads_genotypes && !kept_text.is_empty() {
            text.uncarried_alleles.extend(list_uncarried_alleles(line).map(|alleles| (self.line_count, alleles)));
        }
        self.line.clear();
        Ok(())
    }
}

fn count_tabs(line: &str) -> usize {
    line.bytes().filter(|&byte| byte == b'\t').count()
}

fn report_damage(error: io::Error) -> ListError {
    ListError::Damaged(error.to_string())
}

/// Returns CHROM to ALT, or nothing for a reference block. INFO stays for a symbolic allele, because it has the end.
fn cut_vcf_line(line: &str) -> &str {
    let cut_line = |count: usize| line.match_indices('\t').nth(count - 1).map_or(line, |(index, _)| &line[..index]);
    let fields = cut_line(5);
    match fields.rsplit_once('\t') {
        Some((_, alternate)) if REFERENCE_BLOCK_ALLELES.contains(&alternate) => "",
        Some((_, ".")) if cut_line(8).split(['\t', ';']).any(|entry| entry.starts_with("END=")) => "",
        _ if fields.starts_with('#') || fields.contains('<') => cut_line(8),
        _ => fields,
    }
}

/// Returns `None` unless `line` is a VCF line in which every sample has a full call, and some ALT allele is in none.
fn list_uncarried_alleles(line: &str) -> Option<Vec<String>> {
    let mut fields = line.split('\t').peekable();
    let (alternates, format) = (fields.nth(4)?, fields.nth(3)?);
    fields.peek().filter(|_| format.split(':').next() == Some("GT"))?;
    let mut alleles: BTreeMap<usize, &str> = (1..).zip(alternates.split(',')).collect();
    for allele_index in fields.flat_map(|sample| sample.split(':').next().unwrap_or_default().split(['/', '|'])) {
        alleles.remove(&allele_index.parse().ok()?);
        if alleles.is_empty() {
            return None;
        }
    }
    Some(alleles.into_values().map(String::from).collect())
}
