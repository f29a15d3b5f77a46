//! Frames and parses VCF lines.

use fedvar_core::interval::MAX_POSITION;
use memchr::memchr;

use super::collector::{InfoKey, NextStep, RecordCollector, SiteFields, describe_invalid_record, parse_number_list};
use super::stream::DataStream;
use crate::genotypes::GenotypeError;
use crate::{FormatError, Result};

/// Reads until the stream's data holds an LF, and returns the size of the line with its LF.
pub(super) fn read_line(stream: &mut DataStream<'_>) -> Result<Option<usize>> {
    let mut searched_size = 0;
    loop {
        if let Some(index) = memchr(b'\n', &stream.data()[searched_size..]) {
            return Ok(Some(searched_size + index + 1));
        }
        searched_size = stream.data().len();
        if !stream.read_block()? {
            return Ok(None);
        }
    }
}

pub(super) fn decode_lines(
    stream: &mut DataStream<'_>,
    collector: &mut RecordCollector<'_>,
    is_range_end: bool,
) -> Result<()> {
    loop {
        let line_size = match read_line(stream)? {
            Some(line_size) => line_size,
            // The last line of a file can lack its LF.
            None if is_range_end && !stream.ends_inside_block && !stream.data().is_empty() => stream.data().len(),
            None => return Ok(()),
        };
        if decode_line(&stream.data()[..line_size], collector)? == NextStep::Stop {
            return Ok(());
        }
        stream.consume(line_size);
    }
}

fn decode_line(line: &[u8], collector: &mut RecordCollector<'_>) -> Result<NextStep> {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    // Indexers skip blank lines and comments.
    if matches!(line, [] | [b'#', ..]) {
        return Ok(NextStep::Skip);
    }
    let Some(mut remainder) =
        line.strip_prefix(collector.decoder.contig_name.as_bytes()).filter(|rest| rest.starts_with(b"\t"))
    else {
        return Err(FormatError::UnreadableRecord("a line does not start with the contig that the index names"));
    };
    let position = split_column(&mut remainder).and_then(parse_position);
    let position = position.ok_or(FormatError::UnreadableRecord("POS is not an integer from 0 to 2^48"))?;
    let [_, Some(reference), Some(alternates), _, Some(filter), Some(info)] =
        [(); 6].map(|()| split_column(&mut remainder))
    else {
        return Err(describe_invalid_record(position, "it has fewer than 8 columns"));
    };
    let site = VcfSite { position, reference, alternates, filter, info };
    let next_step = collector.select_alleles(&site)?;
    if next_step == NextStep::ScanGenotypes {
        let has_genotypes =
            scan_samples(remainder, collector).map_err(|error| describe_invalid_record(position, error))?;
        collector.store_alleles(&site, has_genotypes)?;
    }
    Ok(next_step)
}

/// Scans FORMAT and the sample columns, and returns whether the record has genotypes.
fn scan_samples(mut columns: &[u8], collector: &mut RecordCollector<'_>) -> Result<bool, GenotypeError> {
    let expected = collector.decoder.sample_count as usize;
    let keys = split_column(&mut columns).unwrap_or_default();
    if let Some(key_index) = keys.split(|&byte| byte == b':').position(|key| key == b"GT").filter(|_| expected > 0) {
        return collector.genotypes.scan_text(columns, key_index).map(|()| true);
    }
    let actual = memchr::memchr_iter(b'\t', columns).count();
    if actual == expected { Ok(false) } else { Err(GenotypeError::ColumnCount { actual, expected }) }
}

/// Removes a tab and the following column from `remainder`, which is empty or starts with a tab.
fn split_column<'a>(remainder: &mut &'a [u8]) -> Option<&'a [u8]> {
    remainder.split_off_first()?;
    remainder.split_off(..memchr(b'\t', remainder).unwrap_or(remainder.len()))
}

fn parse_position(text: &[u8]) -> Option<u64> {
    str::from_utf8(text).ok()?.parse().ok().filter(|&position| position <= MAX_POSITION)
}

struct VcfSite<'a> {
    position: u64,
    reference: &'a [u8],
    alternates: &'a [u8],
    filter: &'a [u8],
    info: &'a [u8],
}

impl SiteFields for VcfSite<'_> {
    fn position(&self) -> u64 {
        self.position
    }

    fn reference(&self) -> &[u8] {
        self.reference
    }

    fn alternates(&self) -> impl Iterator<Item = &[u8]> {
        self.alternates.split(|&byte| byte == b',')
    }

    fn is_passing(&self) -> bool {
        matches!(self.filter, b"PASS" | b".")
    }

    fn parse_info_values(&self, key: InfoKey) -> Option<Vec<Option<i64>>> {
        let mut entries = self.info.split(|&byte| byte == b';');
        let text = entries.find_map(|entry| entry.strip_prefix(key.name().as_bytes())?.strip_prefix(b"="));
        text.map_or(Some(Vec::new()), parse_number_list)
    }

    fn stored_end(&self) -> Option<u64> {
        None
    }
}
