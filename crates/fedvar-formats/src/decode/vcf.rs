//! Frames and parses VCF lines.

use fedvar_genome::interval::MAX_POSITION;
use fedvar_protocol::file::FieldKey;
use memchr::memchr;

use super::collector::{NextStep, RecordCollector};
use super::columns::ColumnSplitter;
use super::fields::{
    SUPPORT_KEYS, SampleFields, SiteFields, describe_invalid_record, parse_number, parse_number_list, to_position,
};
use super::stream::DataStream;
use crate::genotypes::{GenotypeError, Genotypes};
use crate::header::parse_sample_names;
use crate::{FormatError, Result};

/// Reads until the stream's data holds an LF, and returns the size of the line with its LF.
#[inline]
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
    if let Some(digest) = collector.decoder.sample_digest.filter(|_| line.starts_with(b"#CHROM"))
        && parse_sample_names(line)?.compute_digest() != *digest
    {
        let reason = "a second #CHROM line has other samples or another order; join files with `bcftools concat`";
        return Err(FormatError::InvalidHeader(reason.into()));
    }
    // Indexers skip blank lines and comments.
    if matches!(line, [] | [b'#', ..]) {
        return Ok(NextStep::Skip);
    }
    let Some(mut columns) = line.strip_prefix(collector.decoder.contig_name.as_bytes()).and_then(ColumnSplitter::new)
    else {
        return Err(FormatError::UnreadableRecord("a line does not start with the contig that the index names"));
    };
    let position = columns.next().and_then(parse_position);
    let position = position.ok_or(FormatError::UnreadableRecord("POS is not an integer from 0 to 2^48"))?;
    let (Some(id), Some(reference), Some(alternates), _, Some(filter), Some(info)) =
        (columns.next(), columns.next(), columns.next(), columns.next(), columns.next(), columns.next())
    else {
        return Err(describe_invalid_record(position, "it has fewer than 8 columns"));
    };
    let (keys, sample_count) = (columns.next().unwrap_or_default(), collector.decoder.sample_count as usize);
    let samples = VcfSamples { keys, columns: columns.remainder(), sample_count };
    // A whole read checks every line, and not only those whose samples it needs. Two records on one line would hide
    // the second from every query.
    if collector.decoder.measures_spans {
        let actual = memchr::memchr_iter(b'\t', samples.columns).count();
        if actual != sample_count && (sample_count > 0 || !samples.columns.trim_ascii().is_empty()) {
            return Err(describe_invalid_record(
                position,
                GenotypeError::ColumnCount { actual, expected: sample_count },
            ));
        }
    }
    let site = VcfSite { position, id, reference, alternates, filter, info, samples };
    let next_step = collector.select_alleles(&site)?;
    if matches!(next_step, NextStep::ScanGenotypes | NextStep::ReadSamples) {
        collector.read_samples(&site, &site.samples)?;
    }
    Ok(next_step)
}

struct VcfSamples<'a> {
    keys: &'a [u8],
    /// A tab precedes each column.
    columns: &'a [u8],
    sample_count: usize,
}

impl VcfSamples<'_> {
    #[inline(always)]
    fn find_key(&self, key: FieldKey) -> Option<usize> {
        self.keys.split(|&byte| byte == b':').position(|name| name == key.name().as_bytes())
    }
}

impl SampleFields for VcfSamples<'_> {
    #[inline(always)]
    fn has_key(&self, key: FieldKey) -> bool {
        self.find_key(key).is_some()
    }

    #[inline(always)]
    fn scan_genotypes(&self, key: FieldKey, genotypes: &mut Genotypes) -> Result<bool, GenotypeError> {
        let expected = self.sample_count;
        if let Some(key_index) = self.find_key(key).filter(|_| expected > 0) {
            return genotypes.scan_text(self.columns, key_index).map(|()| true);
        }
        let actual = memchr::memchr_iter(b'\t', self.columns).count();
        if actual == expected { Ok(false) } else { Err(GenotypeError::ColumnCount { actual, expected }) }
    }

    #[inline(always)]
    fn for_each_number(&self, key: FieldKey, mut visit: impl FnMut(usize, usize, f64)) {
        let Some(key_index) = self.find_key(key) else { return };
        let samples = self.columns.split(|&byte| byte == b'\t').skip(1).take(self.sample_count);
        for (column, fields) in samples.enumerate() {
            let values = fields.split(|&byte| byte == b':').nth(key_index).unwrap_or_default();
            for (index, text) in values.split(|&byte| byte == b',').enumerate() {
                if let Some(number) = parse_number(text).flatten() {
                    visit(column, index, number);
                }
            }
        }
    }

    fn for_each_zero(&self, key: FieldKey, mut visit: impl FnMut(usize)) {
        let Some(key_index) = self.find_key(key) else { return };
        for (column, fields) in
            ColumnSplitter::new(self.columns).into_iter().flatten().take(self.sample_count).enumerate()
        {
            if fields.split(|&byte| byte == b':').nth(key_index).is_some_and(is_zero) {
                visit(column);
            }
        }
    }

    /// Most records of a gVCF get here, so it makes one pass over each column for all keys.
    fn remove_unsupported_calls(&self, called_counts: &mut [u8]) {
        let samples = ColumnSplitter::new(self.columns).into_iter().flatten();
        for (fields, called_count) in samples.zip(called_counts) {
            let is_support_key = |index| {
                let name = self.keys.split(|&byte| byte == b':').nth(index);
                SUPPORT_KEYS.iter().any(|key| Some(key.name().as_bytes()) == name)
            };
            let mut values = fields.split(|&byte| byte == b':').enumerate();
            if values.any(|(index, text)| is_zero(text) && is_support_key(index)) {
                *called_count = 0;
            }
        }
    }
}

#[inline]
fn is_zero(text: &[u8]) -> bool {
    matches!(text, [b'0'] | [b'0', b'.' | b'0', ..]) && parse_number(text) == Some(Some(0.0))
}

/// Parses decimal digits, which can follow a plus sign.
fn parse_position(text: &[u8]) -> Option<u64> {
    let digits = Some(text.strip_prefix(b"+").unwrap_or(text)).filter(|digits| !digits.is_empty())?;
    digits.iter().try_fold(0, |position, digit| {
        Some(10 * position + u64::from(char::from(*digit).to_digit(10)?)).filter(|&position| position <= MAX_POSITION)
    })
}

struct VcfSite<'a> {
    position: u64,
    id: &'a [u8],
    reference: &'a [u8],
    alternates: &'a [u8],
    filter: &'a [u8],
    info: &'a [u8],
    samples: VcfSamples<'a>,
}

impl SiteFields for VcfSite<'_> {
    fn position(&self) -> u64 {
        self.position
    }

    fn get_id(&self) -> &[u8] {
        self.id
    }

    fn reference(&self) -> &[u8] {
        self.reference
    }

    fn alternates(&self) -> impl Iterator<Item = &[u8]> {
        self.alternates.split(|&byte| byte == b',')
    }

    fn parse_block_length(&self) -> Option<u64> {
        self.samples.find_max_block_length()
    }

    fn is_passing(&self) -> bool {
        matches!(self.filter, b"PASS" | b".")
    }

    fn parse_info_values(&self, key: FieldKey) -> Option<Vec<Option<i64>>> {
        self.get_info_text(key).map_or(Some(Vec::new()), parse_number_list)
    }

    #[inline(always)]
    fn get_info_text(&self, key: FieldKey) -> Option<&[u8]> {
        let mut entries = self.info.split(|&byte| byte == b';');
        entries.find_map(|entry| entry.strip_prefix(key.name().as_bytes())?.strip_prefix(b"="))
    }

    fn parse_end(&self) -> Option<u64> {
        to_position(parse_number(self.get_info_text(FieldKey::End)?.split(|&byte| byte == b',').next()?)??)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_parse_as_bounded_unsigned_integers() {
        let limits = [MAX_POSITION, MAX_POSITION + 1, u64::MAX].map(|position| position.to_string());
        let texts = [
            "",
            "+",
            "-",
            "0",
            "-0",
            "+7",
            "++7",
            "7+",
            " 7",
            "7:",
            "/7",
            "1e3",
            "\u{b2}",
            "0000000000000000000000012",
        ];
        for text in texts.into_iter().chain(limits.iter().map(String::as_str)) {
            let expected = text.parse().ok().filter(|&position| position <= MAX_POSITION);
            assert_eq!(parse_position(text.as_bytes()), expected, "{text:?}");
        }
    }
}
