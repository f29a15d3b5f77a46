//! Frames and parses BCF 2.2 records (VCF 4.5, section 6.3).

use std::ops::Range;

use fedvar_evaluate::sample_set::for_each_set_bit;
use fedvar_protocol::file::{FieldKey, RecordLayout};
use smallvec::SmallVec;

use super::collector::{NextStep, RecordCollector};
use super::fields::{
    FieldValue, FormatKeys, MAX_ALLELE_COUNT, NumberLimit, SampleColumn, SampleFields, SiteFields,
    describe_invalid_record, parse_number, select_all_samples, to_position,
};
use super::quality::{JUDGED_KEYS, MAX_PHASED_SAMPLE_COUNT};
use super::stream::DataStream;
use super::{RecordDecoder, require_record_size};
use crate::byte_reader::ByteReader;
use crate::genotypes::{GenotypeError, Genotypes};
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
    let (mut shared, mut fields) = (Vec::new(), FormatFields::default());
    let has_key = |key| decoder.layout.get_bcf_key(key).is_some();
    let (needs_fields, has_lengths) = (
        JUDGED_KEYS.into_iter().any(has_key) || decoder.sample_count <= MAX_PHASED_SAMPLE_COUNT,
        has_key(FieldKey::BlockLength),
    );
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
        let mut site = BcfSite::parse(prefix, &shared, decoder.layout)
            .ok_or_else(|| describe_invalid_record(prefix.position, "its ID, alleles or FILTER are malformed"))?;
        // A whole read checks every record, and not only those whose samples it needs.
        if has_lengths || decoder.measures_spans {
            let samples = fields.parse_samples(decoder.layout, prefix, stream.peek(prefix.samples_size)?)?;
            site.block_length = samples.find_max_block_length();
        }
        match collector.select_alleles(&site)? {
            NextStep::Stop => break,
            NextStep::Skip => stream.skip(prefix.samples_size)?,
            NextStep::ScanGenotypes if !needs_fields => {
                let has_genotypes = scan_samples(stream, prefix, collector)?;
                collector.store_alleles(&site, has_genotypes)?;
            }
            NextStep::ScanGenotypes | NextStep::ReadSamples => {
                let samples = fields.parse_samples(decoder.layout, prefix, stream.peek(prefix.samples_size)?)?;
                collector.read_samples(&site, &samples)?;
                stream.consume(prefix.samples_size);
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
    let Some(genotype_key) =
        collector.decoder.layout.get_bcf_key(FieldKey::Genotype).filter(|_| prefix.sample_count > 0)
    else {
        return stream.skip(remaining_size).map(|()| false);
    };
    for _ in 0..prefix.format_count {
        let header = stream.peek(remaining_size.min(MAX_FIELD_HEADER_SIZE))?;
        let field = FormatField::parse(prefix, header, 0).filter(|field| field.values.end <= remaining_size);
        let field = field.ok_or_else(|| describe_malformed_field(prefix))?;
        stream.consume(field.values.start);
        if field.key == genotype_key {
            let outcome = field.scan_genotypes(stream.peek(field.values.len())?, collector.genotypes);
            outcome.map_err(|error| describe_invalid_record(prefix.position, error))?;
            return stream.skip(remaining_size - field.values.start).map(|()| true);
        }
        stream.skip(field.values.len())?;
        remaining_size -= field.values.end;
    }
    stream.skip(remaining_size).map(|()| false)
}

fn describe_malformed_field(prefix: RecordPrefix) -> FormatError {
    describe_invalid_record(prefix.position, "a FORMAT field is malformed")
}

struct FormatField {
    key: u32,
    value_type: ValueType,
    /// The number of values of each sample.
    count: usize,
    values: Range<usize>,
}

impl FormatField {
    /// Parses the field that starts at `offset`. `bytes` can end before its values.
    #[inline]
    fn parse(prefix: RecordPrefix, bytes: &[u8], offset: usize) -> Option<Self> {
        let mut reader = ByteReader(bytes.get(offset..)?);
        let (key, (value_type, count)) = (read_integer(&mut reader)?, read_descriptor(&mut reader)?);
        let start = bytes.len() - reader.0.len();
        let end = count.checked_mul(value_type.size() * prefix.sample_count as usize)?.checked_add(start)?;
        Some(Self { key, value_type, count, values: start..end })
    }

    #[inline]
    fn scan_genotypes(&self, values: &[u8], genotypes: &mut Genotypes) -> Result<(), GenotypeError> {
        match self.value_type {
            ValueType::Integer(value_size) => genotypes.scan_binary(values, value_size, self.count),
            ValueType::Missing => genotypes.scan_binary(&[], 1, 0),
            // htslib encodes only the key GT as integers, so LGT stays text.
            ValueType::Character if self.count > 0 => {
                let columns = values.chunks(self.count).flat_map(|text| [b"\t", strip_padding(text)]);
                genotypes.scan_text(&columns.flatten().copied().collect::<Vec<_>>(), 0)
            }
            ValueType::Character => genotypes.scan_binary(&[], 1, 0),
            ValueType::Float => Err(GenotypeError::Malformed),
        }
    }
}

/// The FORMAT fields of the latest record.
#[derive(Default)]
struct FormatFields {
    fields: Vec<FormatField>,
    /// The dictionary index of each field of the record for which `keys` were found.
    dictionary_indexes: Vec<u32>,
    keys: FormatKeys,
}

impl FormatFields {
    fn parse_samples<'a>(
        &'a mut self,
        layout: &RecordLayout,
        prefix: RecordPrefix,
        bytes: &'a [u8],
    ) -> Result<BcfSamples<'a>> {
        self.fields.clear();
        for _ in (0..prefix.format_count).filter(|_| prefix.sample_count > 0) {
            let offset = self.fields.last().map_or(0, |field| field.values.end);
            let field = FormatField::parse(prefix, bytes, offset).filter(|field| field.values.end <= bytes.len());
            self.fields.push(field.ok_or_else(|| describe_malformed_field(prefix))?);
        }
        let indexes = self.fields.iter().map(|field| field.key);
        if !indexes.clone().eq(self.dictionary_indexes.iter().copied()) {
            self.dictionary_indexes.splice(.., indexes.clone());
            let find_field =
                |key| layout.get_bcf_key(key).and_then(|key| indexes.clone().position(|other| other == key));
            self.keys = FormatKeys::new(self.fields.len(), find_field);
        }
        Ok(BcfSamples { bytes, fields: &self.fields, keys: &self.keys, sample_count: prefix.sample_count as usize })
    }
}

#[derive(Clone, Copy)]
struct BcfSamples<'a> {
    bytes: &'a [u8],
    fields: &'a [FormatField],
    keys: &'a FormatKeys,
    sample_count: usize,
}

impl<'a> BcfSamples<'a> {
    #[inline(always)]
    fn find_field(&self, key: FieldKey) -> Option<(&'a FormatField, &'a [u8])> {
        let field = &self.fields[self.keys.get_index(key)?];
        Some((field, &self.bytes[field.values.clone()]))
    }
}

/// The values of one FORMAT field for one sample.
#[derive(Clone, Copy)]
struct BcfValue<'a>(ValueType, &'a [u8]);

impl FieldValue for BcfValue<'_> {
    #[inline(always)]
    fn is_missing(self) -> bool {
        match self.0 {
            ValueType::Character => strip_padding(self.1).is_missing(),
            _ => self.get_number(0).is_none(),
        }
    }

    #[inline(always)]
    fn get_number(self, index: usize) -> Option<f64> {
        // A negative value can be missing, or end the vector.
        if let (ValueType::Integer(1), Some(values @ [.., value])) = (self.0, self.1.get(..=index))
            && values.is_ascii()
        {
            return Some((*value).into());
        }
        let mut value = None;
        visit_numbers(self.0, self.1, |other_index, number| value = if other_index == index { number } else { value });
        value
    }

    #[inline(always)]
    fn count_values(self) -> usize {
        if self.0 == ValueType::Integer(1) && self.1.is_ascii() {
            return self.1.len();
        }
        let mut value_count = 0;
        visit_numbers(self.0, self.1, |_, _| value_count += 1);
        value_count
    }

    fn has_number(self, is_selected: fn(f64) -> bool) -> bool {
        let mut has_number = false;
        visit_numbers(self.0, self.1, |_, number| has_number |= number.is_some_and(is_selected));
        has_number
    }

    fn parse_genotype(self) -> (SmallVec<[Option<u16>; 2]>, bool) {
        if self.0 == ValueType::Character {
            return strip_padding(self.1).parse_genotype();
        }
        let (mut alleles, mut is_phased) = (SmallVec::new(), false);
        visit_numbers(self.0, self.1, |_, number| {
            let code = number.unwrap_or(0.0) as u32;
            alleles.push((code >> 1).checked_sub(1).map(|index| index as u16));
            is_phased = code & 1 == 1;
        });
        (alleles, is_phased)
    }

    #[inline(always)]
    fn parse_short_diploid_call(self) -> Option<([u16; 2], bool)> {
        let Self(ValueType::Integer(1), &[first @ 2..0x80, second @ 2..0x80]) = self else { return None };
        Some(([first, second].map(|code| u16::from(code >> 1) - 1), second & 1 == 1))
    }
}

struct BcfColumn<'a> {
    samples: BcfSamples<'a>,
    column: usize,
}

impl<'a> SampleColumn for BcfColumn<'a> {
    type Value = BcfValue<'a>;

    #[inline(always)]
    fn get_value(&self, key: FieldKey) -> Option<BcfValue<'a>> {
        let (field, values) = self.samples.find_field(key)?;
        let size = field.count * field.value_type.size();
        Some(BcfValue(field.value_type, &values[self.column * size..][..size]))
    }
}

/// Sets the bit of each sample whose first of `count` integers of `N` bytes is below `limit`, or missing.
fn mark_small_integers<const N: usize>(values: &[u8], count: usize, limit: u8, bitmap: &mut [u64]) {
    // The last byte has the sign, and the others are unsigned.
    let is_small = |bytes: &[u8; N]| {
        let has_high_bits = bytes[1..].iter().fold(false, |has_bits, &byte| has_bits | (byte != 0));
        (bytes[N - 1] >= 0x80) | (!has_high_bits & (bytes[0] < limit))
    };
    for (word, values) in bitmap.iter_mut().zip(values.as_chunks::<N>().0.chunks(64 * count)) {
        // A fold without an early exit is vectorized.
        if count > 1 || values.iter().fold(false, |has_small_value, value| has_small_value | is_small(value)) {
            *word |= values.chunks(count).rev().fold(0, |word, values| word << 1 | u64::from(is_small(&values[0])));
        }
    }
}

impl<'a> SampleFields for BcfSamples<'a> {
    type Column = BcfColumn<'a>;

    #[inline(always)]
    fn get_keys(&self) -> &FormatKeys {
        self.keys
    }

    fn scan_genotypes(&self, key: FieldKey, genotypes: &mut Genotypes) -> Result<bool, GenotypeError> {
        let Some((field, values)) = self.find_field(key) else { return Ok(false) };
        field.scan_genotypes(values, genotypes).map(|()| true)
    }

    fn search_small_numbers(&self, limits: &[(FieldKey, NumberLimit)], bitmap: &mut [u64]) {
        if self.sample_count == 1 {
            return bitmap[0] = 1;
        }
        bitmap.fill(0);
        for &(key, limit) in limits {
            // The search of DP marks the samples without one.
            let is_ignored =
                matches!(key, FieldKey::AlleleDepths | FieldKey::LocalAlleleDepths) && self.has_key(FieldKey::Depth);
            let Some((field, values)) = self.find_field(key).filter(|_| !is_ignored) else { continue };
            match (field.value_type, field.count) {
                (ValueType::Integer(1), count @ 1..) => {
                    mark_small_integers::<1>(values, count, limit.get_value(), bitmap)
                }
                (ValueType::Integer(2), count @ 1..) => {
                    mark_small_integers::<2>(values, count, limit.get_value(), bitmap)
                }
                _ => select_all_samples(self.sample_count, bitmap),
            }
        }
    }

    #[inline(always)]
    fn for_each_column(&self, bitmap: &[u64], mut visit: impl FnMut(u32, &Self::Column)) {
        for_each_set_bit(bitmap, |column| visit(column, &BcfColumn { samples: *self, column: column as usize }));
    }

    fn for_each_number(&self, key: FieldKey, mut visit: impl FnMut(usize, usize, f64)) {
        let Some((field, values)) = self.find_field(key).filter(|(_, values)| !values.is_empty()) else { return };
        for (column, bytes) in values.chunks(field.count * field.value_type.size()).enumerate() {
            visit_numbers(field.value_type, bytes, |index, number| {
                number.into_iter().for_each(|number| visit(column, index, number));
            });
        }
    }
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

/// Passes each value of a vector to `visit`, after its index. Returns `None` at text that is not a number.
#[inline]
fn visit_numbers(value_type: ValueType, bytes: &[u8], mut visit: impl FnMut(usize, Option<f64>)) -> Option<()> {
    let indexes = 0..MAX_ALLELE_COUNT;
    match value_type {
        ValueType::Missing => {}
        ValueType::Character => {
            for (index, text) in indexes.zip(strip_padding(bytes).split(|&byte| byte == b',')) {
                visit(index, parse_number(text)?);
            }
        }
        ValueType::Float => {
            for (index, value) in indexes.zip(bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes)) {
                visit(index, value.is_finite().then_some(value.into()));
            }
        }
        ValueType::Integer(size) => {
            let missing_value = -1 << (8 * size - 1);
            let values = bytes.chunks(size).map(decode_integer).take_while(|&value| value != missing_value + 1);
            for (index, value) in indexes.zip(values) {
                visit(index, (value != missing_value).then_some(value as f64));
            }
        }
    }
    Some(())
}

fn parse_integers((value_type, bytes): (ValueType, &[u8])) -> Option<Vec<Option<i64>>> {
    let mut values = Vec::new();
    visit_numbers(value_type, bytes, |_, number| values.push(number.map(|number| number as i64)))?;
    Some(values)
}

struct BcfSite<'a> {
    prefix: RecordPrefix,
    layout: &'a RecordLayout,
    reference: &'a [u8],
    /// Starts at the first ALT, and every allele is valid.
    alternates: ByteReader<'a>,
    is_passing: bool,
    info: ByteReader<'a>,
    block_length: Option<u64>,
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
        Some(Self { prefix, layout, reference, alternates, is_passing, info: reader, block_length: None })
    }

    /// Returns the vector of `key`, which is empty if the record lacks it, or `None` if INFO is malformed.
    fn find_info(&self, key: FieldKey) -> Option<(ValueType, &'a [u8])> {
        let mut reader = self.info;
        if let Some(expected_key) = self.layout.get_bcf_key(key) {
            for _ in 0..self.prefix.info_count {
                let (key, vector) = (read_integer(&mut reader)?, read_vector(&mut reader)?);
                if key == expected_key {
                    return Some(vector);
                }
            }
        }
        Some((ValueType::Missing, &[]))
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

    fn parse_block_length(&self) -> Option<u64> {
        self.block_length
    }

    fn is_passing(&self) -> bool {
        self.is_passing
    }

    fn parse_info_values(&self, key: FieldKey) -> Option<Vec<Option<i64>>> {
        parse_integers(self.find_info(key)?)
    }

    fn for_each_subset_count(&self, visit: impl FnMut(Vec<Option<i64>>)) {
        let mut reader = self.info;
        let entries =
            (0..self.prefix.info_count).map_while(|_| read_integer(&mut reader).zip(read_vector(&mut reader)));
        let entries = entries.filter(|&(key, _)| self.layout.is_subset_count(key));
        entries.filter_map(|(_, vector)| parse_integers(vector)).for_each(visit);
    }

    fn get_info_text(&self, key: FieldKey) -> Option<&[u8]> {
        let (value_type, bytes) = self.find_info(key)?;
        (value_type == ValueType::Character).then(|| strip_padding(bytes))
    }

    fn parse_end(&self) -> Option<u64> {
        let ((value_type, bytes), mut end) = (self.find_info(FieldKey::End)?, None);
        visit_numbers(value_type, bytes, |index, number| end = if index == 0 { number } else { end })?;
        to_position(end?)
    }
}
