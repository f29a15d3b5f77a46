//! Frames and parses BCF 2.2 records (VCF 4.5, section 6.3).

use fedvar_protocol::file::RecordLayout;

use super::collector::{
    InfoKey, MAX_ALLELE_COUNT, NextStep, RecordCollector, SiteFields, describe_invalid_record, parse_number_list,
};
use super::stream::DataStream;
use super::{RecordDecoder, require_record_size};
use crate::byte_reader::ByteReader;
use crate::genotypes::GenotypeError;
use crate::{FormatError, Result};

/// The size of `l_shared` and `l_indiv`.
const SIZE_FIELDS_SIZE: usize = 8;
/// The size of the shared fields from the contig to `n_fmt`.
const FIXED_FIELDS_SIZE: usize = 24;
const PREFIX_SIZE: usize = SIZE_FIELDS_SIZE + FIXED_FIELDS_SIZE;
/// A 32-bit key, a type byte and a 32-bit count.
const MAX_FIELD_HEADER_SIZE: usize = 11;

/// The fixed-size start of a record.
#[derive(Clone, Copy)]
struct RecordPrefix {
    shared_size: usize,
    samples_size: usize,
    contig_number: u32,
    position: u64,
    reference_length: u32,
    info_count: u16,
    allele_count: u16,
    sample_count: u32,
    format_count: u8,
}

impl RecordPrefix {
    /// Returns `None` unless `bytes` starts with a record on the decoder's contig.
    fn parse(bytes: &[u8], decoder: &RecordDecoder<'_>) -> Option<Self> {
        let words = bytes.first_chunk::<PREFIX_SIZE>()?.as_chunks().0;
        let get_word = |index: usize| u32::from_le_bytes(words[index]);
        let prefix = Self {
            shared_size: get_word(0) as usize,
            samples_size: get_word(1) as usize,
            contig_number: get_word(2),
            position: u64::try_from(i64::from(get_word(3) as i32) + 1).ok()?,
            reference_length: get_word(4),
            info_count: get_word(6) as u16,
            allele_count: (get_word(6) >> 16) as u16,
            sample_count: get_word(7) & 0xff_ffff,
            format_count: (get_word(7) >> 24) as u8,
        };
        let has_expected_samples = prefix.sample_count == decoder.sample_count || prefix.format_count == 0;
        let is_valid = prefix.shared_size > FIXED_FIELDS_SIZE && prefix.allele_count > 0 && has_expected_samples;
        (is_valid && prefix.contig_number == decoder.contig_number).then_some(prefix)
    }
}

/// Reads until the stream's data holds what looks like a record start, and returns its offset.
///
/// BCF has no delimiter, so the result is a guess that the preceding records must confirm.
pub(super) fn guess_record_start(stream: &mut DataStream<'_>, decoder: &RecordDecoder<'_>) -> Result<Option<usize>> {
    /// The offset of `n_sample` in a record.
    const SAMPLE_COUNT_OFFSET: usize = 28;
    let sample_count = decoder.sample_count.to_le_bytes();
    let finder = memchr::memmem::Finder::new(&sample_count[..3]);
    let mut offset = 0;
    while stream.read_until(offset + PREFIX_SIZE + 1)? {
        let data = stream.data();
        let Some(index) = finder.find(&data[offset + SAMPLE_COUNT_OFFSET..data.len() - 2]) else {
            offset = data.len() - PREFIX_SIZE;
            continue;
        };
        offset += index;
        let has_text_id = ValueType::parse(data[offset + PREFIX_SIZE]) == Some(ValueType::Character);
        let is_plausible = |prefix: RecordPrefix| prefix.shared_size < 1 << 24 && prefix.samples_size < 1 << 29;
        if has_text_id && RecordPrefix::parse(&data[offset..], decoder).is_some_and(is_plausible) {
            return Ok(Some(offset));
        }
        offset += 1;
    }
    Ok(None)
}

pub(super) fn decode_records(stream: &mut DataStream<'_>, collector: &mut RecordCollector<'_>) -> Result<()> {
    let decoder = collector.decoder;
    let mut shared = Vec::new();
    while stream.read_until(PREFIX_SIZE)? {
        let reason = "a BCF record does not have the contig that the index names and the samples of the header";
        let prefix = RecordPrefix::parse(stream.data(), decoder).ok_or(FormatError::UnreadableRecord(reason))?;
        let record_size = SIZE_FIELDS_SIZE + prefix.shared_size + prefix.samples_size;
        require_record_size(record_size)?;
        if !stream.can_hold(record_size) {
            break;
        }
        shared.clear();
        shared.extend_from_slice(&stream.peek(SIZE_FIELDS_SIZE + prefix.shared_size)?[PREFIX_SIZE..]);
        stream.consume(SIZE_FIELDS_SIZE + prefix.shared_size);
        let site = BcfSite::parse(prefix, &shared, decoder.layout)
            .ok_or_else(|| describe_invalid_record(prefix.position, "its ID, alleles or FILTER are malformed"))?;
        match collector.select_alleles(&site)? {
            NextStep::Stop => break,
            NextStep::Skip => stream.skip(prefix.samples_size)?,
            NextStep::ScanGenotypes => {
                let has_genotypes = scan_samples(stream, prefix, collector)?;
                collector.store_alleles(&site, has_genotypes)?;
            }
        }
    }
    Ok(())
}

/// Consumes the FORMAT fields, scans GT among them, and returns whether the record has genotypes.
fn scan_samples(
    stream: &mut DataStream<'_>,
    prefix: RecordPrefix,
    collector: &mut RecordCollector<'_>,
) -> Result<bool> {
    let mut remaining_size = prefix.samples_size;
    let genotype_key = match *collector.decoder.layout {
        RecordLayout::Bcf { genotype_key: Some(key), .. } if prefix.sample_count > 0 => key,
        _ => return stream.skip(remaining_size).map(|()| false),
    };
    for _ in 0..prefix.format_count {
        let header = stream.peek(remaining_size.min(MAX_FIELD_HEADER_SIZE))?;
        let mut reader = ByteReader(header);
        let field =
            read_integer(&mut reader).zip(read_descriptor(&mut reader)).and_then(|(key, (value_type, count))| {
                let values_size = count.checked_mul(value_type.size() * prefix.sample_count as usize)?;
                remaining_size = remaining_size.checked_sub(values_size.checked_add(header.len() - reader.0.len())?)?;
                Some((key, value_type, count, values_size))
            });
        let (key, value_type, count, values_size) =
            field.ok_or_else(|| describe_invalid_record(prefix.position, "a FORMAT field is malformed"))?;
        let header_size = header.len() - reader.0.len();
        stream.consume(header_size);
        if key == genotype_key {
            let outcome = match value_type {
                ValueType::Integer(value_size) => {
                    collector.genotypes.scan_binary(stream.peek(values_size)?, value_size, count)
                }
                ValueType::Missing => collector.genotypes.scan_binary(&[], 1, 0),
                _ => Err(GenotypeError::Malformed),
            };
            outcome.map_err(|error| describe_invalid_record(prefix.position, error))?;
            return stream.skip(values_size + remaining_size).map(|()| true);
        }
        stream.skip(values_size)?;
    }
    stream.skip(remaining_size).map(|()| false)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ValueType {
    Missing,
    /// With its size in bytes.
    Integer(usize),
    Float,
    Character,
}

impl ValueType {
    fn parse(type_byte: u8) -> Option<Self> {
        match type_byte & 0xf {
            0 => Some(Self::Missing),
            code @ 1..=3 => Some(Self::Integer(1 << (code - 1))),
            5 => Some(Self::Float),
            7 => Some(Self::Character),
            _ => None,
        }
    }

    fn size(self) -> usize {
        match self {
            Self::Missing => 0,
            Self::Integer(size) => size,
            Self::Float => 4,
            Self::Character => 1,
        }
    }
}

/// Sign-extends a little-endian integer of 1, 2 or 4 bytes.
fn decode_integer(bytes: &[u8]) -> i64 {
    let shift = 64 - 8 * bytes.len();
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | i64::from(byte)) << shift >> shift
}

/// Reads one typed, non-negative integer.
fn read_integer(reader: &mut ByteReader<'_>) -> Option<u32> {
    let type_byte = reader.read_u8().filter(|type_byte| type_byte >> 4 == 1)?;
    let ValueType::Integer(size) = ValueType::parse(type_byte)? else { return None };
    decode_integer(reader.read_bytes(size)?).try_into().ok()
}

/// Reads the type and the count of a vector.
fn read_descriptor(reader: &mut ByteReader<'_>) -> Option<(ValueType, usize)> {
    let type_byte = reader.read_u8()?;
    let count = if type_byte >> 4 == 15 { read_integer(reader)? } else { (type_byte >> 4).into() };
    Some((ValueType::parse(type_byte)?, count as usize))
}

fn read_vector<'a>(reader: &mut ByteReader<'a>) -> Option<(ValueType, &'a [u8])> {
    let (value_type, count) = read_descriptor(reader)?;
    Some((value_type, reader.read_bytes(count * value_type.size())?))
}

/// Reads a string, without the NUL bytes that can pad it.
fn read_text<'a>(reader: &mut ByteReader<'a>) -> Option<&'a [u8]> {
    let (value_type, text) = read_vector(reader)?;
    (value_type == ValueType::Character || text.is_empty()).then(|| strip_padding(text))
}

fn strip_padding(text: &[u8]) -> &[u8] {
    &text[..text.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)]
}

fn decode_numbers(value_type: ValueType, bytes: &[u8]) -> Option<Vec<Option<i64>>> {
    Some(match value_type {
        ValueType::Missing => Vec::new(),
        ValueType::Character => parse_number_list(strip_padding(bytes))?,
        ValueType::Float => {
            let values = bytes.as_chunks().0.iter().take(MAX_ALLELE_COUNT).copied().map(f32::from_le_bytes);
            values.map(|value| value.is_finite().then_some(value as i64)).collect()
        }
        ValueType::Integer(size) => {
            let missing_value = -1 << (8 * size - 1);
            let values = bytes.chunks(size).take(MAX_ALLELE_COUNT).map(decode_integer);
            let values = values.take_while(|&value| value != missing_value + 1);
            values.map(|value| (value != missing_value).then_some(value)).collect()
        }
    })
}

struct BcfSite<'a> {
    prefix: RecordPrefix,
    layout: &'a RecordLayout,
    reference: &'a [u8],
    /// Starts at the first ALT, and every allele is valid.
    alternates: ByteReader<'a>,
    is_passing: bool,
    info: ByteReader<'a>,
}

impl<'a> BcfSite<'a> {
    /// Parses the shared fields that follow the prefix.
    fn parse(prefix: RecordPrefix, shared: &'a [u8], layout: &'a RecordLayout) -> Option<Self> {
        let mut reader = ByteReader(shared);
        read_vector(&mut reader)?;
        let reference = read_text(&mut reader)?;
        let alternates = reader;
        (1..prefix.allele_count).try_for_each(|_| read_text(&mut reader).map(drop))?;
        // PASS is always entry 0 of the dictionary.
        let is_passing = read_vector(&mut reader)?.1.iter().all(|&byte| byte == 0);
        Some(Self { prefix, layout, reference, alternates, is_passing, info: reader })
    }
}

impl SiteFields for BcfSite<'_> {
    fn position(&self) -> u64 {
        self.prefix.position
    }

    fn reference(&self) -> &[u8] {
        self.reference
    }

    fn alternates(&self) -> impl Iterator<Item = &[u8]> {
        let mut reader = self.alternates;
        (1..self.prefix.allele_count).map_while(move |_| read_text(&mut reader))
    }

    fn is_passing(&self) -> bool {
        self.is_passing
    }

    fn parse_info_values(&self, key: InfoKey) -> Option<Vec<Option<i64>>> {
        let RecordLayout::Bcf { end_key, length_key, allele_count_key, .. } = *self.layout else { return None };
        let expected_key = match key {
            InfoKey::End => end_key,
            InfoKey::Length => length_key,
            InfoKey::AlleleCount => allele_count_key,
        };
        let mut reader = self.info;
        for _ in 0..self.prefix.info_count {
            let (key, (value_type, bytes)) = (read_integer(&mut reader)?, read_vector(&mut reader)?);
            if Some(key) == expected_key {
                return decode_numbers(value_type, bytes);
            }
        }
        Some(Vec::new())
    }

    fn stored_end(&self) -> Option<u64> {
        Some(self.prefix.position + (self.prefix.reference_length as i32).max(1) as u64 - 1)
    }
}
