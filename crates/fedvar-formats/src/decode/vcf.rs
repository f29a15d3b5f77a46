//! Frames and parses VCF lines.

use fedvar_genome::interval::MAX_POSITION;
use fedvar_protocol::file::{FieldKey, SUBSET_COUNT_PREFIX};
use memchr::memchr;
use smallvec::SmallVec;

use super::collector::{NextStep, RecordCollector};
use super::columns::{ColumnSplitter, for_each_candidate_column};
use super::fields::{
    ReadSupport, SampleFields, SiteFields, describe_invalid_record, parse_number, parse_number_list, to_position,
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
    let (_, Some(reference), Some(alternates), _, Some(filter), Some(info)) =
        (columns.next(), columns.next(), columns.next(), columns.next(), columns.next(), columns.next())
    else {
        return Err(describe_invalid_record(position, "it has fewer than 8 columns"));
    };
    let (keys, sample_count) = (columns.next().unwrap_or_default(), collector.decoder.sample_count as usize);
    let samples = VcfSamples { keys, columns: strip_excess_tabs(columns.remainder(), sample_count), sample_count };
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
    let site = VcfSite { position, reference, alternates, filter, info, samples };
    let next_step = collector.select_alleles(&site)?;
    if matches!(next_step, NextStep::ScanGenotypes | NextStep::ReadSamples) {
        collector.read_samples(&site, &site.samples)?;
    }
    Ok(next_step)
}

/// Removes the tabs that end `columns`, except those of empty columns among the first `sample_count`.
#[inline]
fn strip_excess_tabs(columns: &[u8], sample_count: usize) -> &[u8] {
    let trailing_count = columns.iter().rev().take_while(|&&byte| byte == b'\t').count();
    if trailing_count == 0 {
        return columns;
    }
    let excess_count = memchr::memchr_iter(b'\t', columns).count().saturating_sub(sample_count);
    &columns[..columns.len() - trailing_count.min(excess_count)]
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

impl<'a> SampleFields for VcfSamples<'a> {
    type Value = &'a [u8];

    #[inline]
    fn find_fields<const N: usize>(&self, keys: [FieldKey; N]) -> [Option<usize>; N] {
        let mut fields = [None; N];
        for (index, name) in self.keys.split(|&byte| byte == b':').enumerate() {
            if let Some(key_index) = keys.iter().position(|key| key.name().as_bytes() == name) {
                fields[key_index].get_or_insert(index);
            }
        }
        fields
    }

    #[inline]
    fn for_each_sample<const N: usize>(
        &self,
        fields: &[Option<usize>; N],
        is_selected: impl Fn(u32) -> bool,
        mut visit: impl FnMut(u32, &[Self::Value; N]),
    ) {
        let field_count = fields.iter().flatten().max().map_or(0, |index| index + 1);
        let find_slot = |index| fields.iter().position(|&field| field == Some(index));
        let slots: SmallVec<[_; 16]> = (0..field_count).map(find_slot).collect();
        let starts = (0..self.sample_count as u32).zip(memchr::memchr_iter(b'\t', self.columns));
        for (column, tab_offset) in starts.filter(|&(column, _)| is_selected(column)) {
            let (mut values, mut text) = ([&[][..]; N], &self.columns[tab_offset + 1..]);
            for &slot in &slots {
                let size = text.iter().position(|byte| matches!(byte, b':' | b'\t')).unwrap_or(text.len());
                slot.into_iter().for_each(|slot| values[slot] = &text[..size]);
                let Some(rest) = text[size..].strip_prefix(b":") else { break };
                text = rest;
            }
            visit(column, &values);
        }
    }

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

    fn mark_small_numbers(&self, bitmap: &mut [u64]) {
        let may_be_small = |[first, second, third]: [u8; 3]| {
            let is_list = is_allele_separator(second) | (second == b',') | second.is_ascii_digit() & (third == b',');
            let is_large = matches!(first, b'2'..=b'9') | (first == b'1') & third.is_ascii_digit();
            !(is_list | second.is_ascii_digit() & is_large)
        };
        for_each_candidate_column(self.columns, may_be_small, |column, _| {
            bitmap.get_mut(column / 64).into_iter().for_each(|word| *word |= 1 << (column % 64));
        });
    }

    /// Most records get here, so it parses only the samples with a field that can be all zeros, unlike `0/0` or `0,30`.
    fn for_each_sample_without_reads(&self, mut visit: impl FnMut(usize)) {
        let find_key = |name: &[u8]| ReadSupport::KEYS.into_iter().find(|key| key.name().as_bytes() == name);
        let mut keys: SmallVec<[_; 16]> = self.keys.split(|&byte| byte == b':').map(find_key).collect();
        keys.truncate(keys.iter().rposition(Option::is_some).map_or(0, |index| index + 1));
        if keys.is_empty() {
            return;
        }
        let may_be_zero = |[first, second, third]: [u8; 3]| {
            (first == b'0') & !(is_allele_separator(second) | (second == b',') & matches!(third, b'1'..=b'9'))
        };
        for_each_candidate_column(self.columns, may_be_zero, |column, fields| {
            let values = keys.iter().zip(fields.split(|&byte| byte == b':'));
            let values = values.filter_map(|(&key, text)| Some((key?, text)));
            if column >= self.sample_count || !values.clone().any(|(_, text)| text.starts_with(b"0")) {
                return;
            }
            let mut support = ReadSupport::default();
            for (key, text) in values {
                let numbers = text.split(|&byte| byte == b',').filter_map(|text| parse_number(text).flatten());
                numbers.for_each(|number| support.add_value(key, number == 0.0));
            }
            if support.lacks_reads() {
                visit(column);
            }
        });
    }
}

#[inline(always)]
fn is_allele_separator(byte: u8) -> bool {
    (byte == b'/') | (byte == b'|')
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

    fn for_each_subset_count(&self, visit: impl FnMut(Vec<Option<i64>>)) {
        let entries = self.info.split(|&byte| byte == b';');
        let entries = entries.filter(|entry| entry.starts_with(SUBSET_COUNT_PREFIX.as_bytes()));
        entries.filter_map(|entry| parse_number_list(&entry[memchr(b'=', entry)? + 1..])).for_each(visit);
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
