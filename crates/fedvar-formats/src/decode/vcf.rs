//! Frames and parses VCF lines.

use std::cell::OnceCell;

use fedvar_genome::interval::MAX_POSITION;
use fedvar_protocol::file::{FieldKey, SUBSET_COUNT_PREFIX};
use memchr::memchr;

use super::collector::{NextStep, RecordCollector};
use super::columns::{ColumnSplitter, PaddedText};
use super::fields::{
    FieldValue, SampleFields, SiteFields, describe_invalid_record, parse_digits, parse_number_list, to_position,
};
use super::stream::DataStream;
use super::vcf_samples::{SampleParser, VcfSamples};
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
    let mut parser = SampleParser::default();
    loop {
        let line_size = match read_line(stream)? {
            Some(line_size) => line_size,
            // The last line of a file can lack its LF.
            None if is_range_end && !stream.ends_inside_block && !stream.data().is_empty() => stream.data().len(),
            None => return Ok(()),
        };
        if decode_line(PaddedText::new(stream.data(), line_size), &mut parser, collector)? == NextStep::Stop {
            return Ok(());
        }
        stream.consume(line_size);
    }
}

#[inline(always)]
fn decode_line(
    text: PaddedText<'_>,
    parser: &mut SampleParser,
    collector: &mut RecordCollector<'_>,
) -> Result<NextStep> {
    let line = text.as_bytes().strip_suffix(b"\n").unwrap_or(text.as_bytes());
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
    let contig_name = collector.decoder.contig_name.as_bytes();
    // A call of `memcmp` takes longer than a name has bytes.
    let is_on_contig =
        line.len() > contig_name.len() && contig_name.iter().zip(line).all(|(left, right)| left == right);
    let text = is_on_contig.then(|| text.truncate(line.len()).skip(contig_name.len()));
    let Some(mut columns) = text.and_then(ColumnSplitter::new) else {
        return Err(FormatError::UnreadableRecord("a line does not start with the contig that the index names"));
    };
    let position = columns.next().and_then(parse_position);
    let position = position.ok_or(FormatError::UnreadableRecord("POS is not an integer from 0 to 2^48"))?;
    let (_, Some(reference), Some(alternates), _, Some(filter), Some(info)) =
        (columns.next(), columns.next(), columns.next(), columns.next(), columns.next(), columns.next())
    else {
        return Err(describe_invalid_record(position, "it has fewer than 8 columns"));
    };
    let samples = parser.parse_samples(columns, collector.decoder.sample_count as usize);
    let site = VcfSite { position, reference, alternates, filter, info, info_outline: OnceCell::new(), samples };
    let mut next_step = collector.select_alleles(&site);
    if matches!(next_step, Ok(NextStep::ScanGenotypes | NextStep::ReadSamples)) {
        next_step = collector.read_samples(&site, &site.samples).and(next_step);
    }
    // A whole read checks every line, and not only those whose samples it needs. Two records on one line would hide
    // the second from every query.
    if collector.decoder.measures_spans {
        site.samples.check_line_end().map_err(|error| describe_invalid_record(position, error))?;
    }
    next_step
}

/// Parses decimal digits, which can follow a plus sign.
#[inline(always)]
fn parse_position(text: &[u8]) -> Option<u64> {
    parse_digits(text).filter(|&position| position <= MAX_POSITION).or_else(|| parse_long_position(text))
}

#[cold]
fn parse_long_position(text: &[u8]) -> Option<u64> {
    let digits = Some(text.strip_prefix(b"+").unwrap_or(text)).filter(|digits| !digits.is_empty())?;
    digits.iter().try_fold(0, |position, digit| {
        Some(10 * position + u64::from(char::from(*digit).to_digit(10)?)).filter(|&position| position <= MAX_POSITION)
    })
}

struct VcfSite<'a> {
    position: u64,
    reference: &'a [u8],
    alternates: &'a [u8],
    filter: &'a [u8],
    info: &'a [u8],
    info_outline: OnceCell<InfoOutline>,
    samples: VcfSamples<'a>,
}

/// What each block and each indel asks of INFO, from one pass over it.
#[derive(Clone, Copy, Default)]
struct InfoOutline {
    end: Option<u64>,
    /// It can have one of [`CALLER_KEYS`].
    has_caller_key: bool,
}

const CALLER_KEYS: [FieldKey; 3] = [FieldKey::Type, FieldKey::RepeatId, FieldKey::ExpansionId];

#[inline(always)]
fn strip_key(entry: &[u8], key: FieldKey) -> Option<&[u8]> {
    entry.strip_prefix(key.name().as_bytes())?.strip_prefix(b"=")
}

impl InfoOutline {
    #[inline]
    fn new(info: &[u8]) -> Self {
        if let Some(end) = strip_key(info, FieldKey::End).and_then(parse_digits) {
            return Self { end: Some(end.min(MAX_POSITION)), has_caller_key: false };
        }
        let (mut end_text, mut has_caller_key) = (None, false);
        for entry in info.split(|&byte| byte == b';') {
            end_text = end_text.or(strip_key(entry, FieldKey::End));
            has_caller_key |= CALLER_KEYS.into_iter().any(|key| strip_key(entry, key).is_some());
        }
        Self { end: end_text.and_then(|text| to_position(text.get_number(0)?)), has_caller_key }
    }
}

impl VcfSite<'_> {
    #[inline(always)]
    fn get_info_outline(&self) -> InfoOutline {
        *self.info_outline.get_or_init(|| InfoOutline::new(self.info))
    }
}

impl SiteFields for VcfSite<'_> {
    #[inline(always)]
    fn position(&self) -> u64 {
        self.position
    }

    #[inline(always)]
    fn reference(&self) -> &[u8] {
        self.reference
    }

    #[inline(always)]
    fn alternates(&self) -> impl Iterator<Item = &[u8]> {
        self.alternates.split(|&byte| byte == b',')
    }

    #[inline(always)]
    fn parse_block_length(&self) -> Option<u64> {
        self.samples.find_max_block_length()
    }

    #[inline(always)]
    fn is_passing(&self) -> bool {
        matches!(self.filter, b"PASS" | b".")
    }

    fn parse_info_values(&self, key: FieldKey) -> Option<Vec<Option<i64>>> {
        self.get_info_text(key).map_or(Some(Vec::new()), parse_number_list)
    }

    #[inline(always)]
    fn get_info_text(&self, key: FieldKey) -> Option<&[u8]> {
        if CALLER_KEYS.contains(&key) && !self.get_info_outline().has_caller_key {
            return None;
        }
        self.info.split(|&byte| byte == b';').find_map(|entry| strip_key(entry, key))
    }

    fn for_each_subset_count(&self, visit: impl FnMut(Vec<Option<i64>>)) {
        let entries = self.info.split(|&byte| byte == b';');
        let entries = entries.filter(|entry| entry.starts_with(SUBSET_COUNT_PREFIX.as_bytes()));
        entries.filter_map(|entry| parse_number_list(&entry[memchr(b'=', entry)? + 1..])).for_each(visit);
    }

    #[inline(always)]
    fn parse_end(&self) -> Option<u64> {
        self.get_info_outline().end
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
