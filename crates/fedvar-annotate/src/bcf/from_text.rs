//! Converts a line to a BCF record. A value that BCF cannot hold is an error, where htslib would make it missing.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use super::values::{
    END_FLOAT_BITS, END_INTEGER, MISSING_FLOAT_BITS, MISSING_INTEGER, RESERVED_COUNT, ValueType, write_descriptor,
    write_integers, write_text,
};
use super::{PREFIX_SIZE, Prefix, write_prefix};
use crate::alleles::{Columns, split_entry, split_list};
use crate::header::{Definition, FieldType, Header, LineKind};

const MAX_SAMPLE_COUNT: usize = 0xff_ffff;
/// The prefixes of the symbolic alleles whose SVLEN counts bases of the reference.
const SPANNING_ALLELES: [&[u8]; 4] = [b"<DEL", b"<DUP", b"<INV", b"<CNV"];

/// Returns the FORMAT column, and then those of the samples.
fn split_samples<'a>(columns: &Columns<'a>) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    columns.samples.trim_ascii_end().split(|&byte| byte == b'\t').skip(1)
}

fn list_entries(info: &[u8]) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
    split_list(info, b';').filter(|entry| !entry.is_empty()).map(split_entry)
}

/// Returns all that the header must declare for `columns`.
pub fn list_ids<'a>(columns: &Columns<'a>) -> impl Iterator<Item = (LineKind, &'a [u8])> + use<'a> {
    let filters = split_list(columns.filter, b';').map(|id| (LineKind::Filter, id));
    let info_keys = list_entries(columns.info).map(|(key, _)| (LineKind::Info, key));
    let format_keys =
        split_list(split_samples(columns).next().unwrap_or_default(), b':').map(|key| (LineKind::Format, key));
    [(LineKind::Contig, columns.contig)].into_iter().chain(filters).chain(info_keys).chain(format_keys)
}

fn get_definition(header: &Header, kind: LineKind, id: &[u8]) -> Result<Definition> {
    let describe_id = || format!("no header line can declare {} {:?}", kind.name(), String::from_utf8_lossy(id));
    header.find_definition(kind, id).with_context(describe_id)
}

fn parse_number<T: FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

fn parse_integer(text: &[u8]) -> Option<i32> {
    if matches!(text, b"" | b".") {
        Some(MISSING_INTEGER)
    } else {
        parse_number(text).filter(|&value| value >= i32::MIN + RESERVED_COUNT)
    }
}

fn parse_float_bits(text: &[u8]) -> Option<u32> {
    if matches!(text, b"" | b".") { Some(MISSING_FLOAT_BITS) } else { parse_number(text).map(f32::to_bits) }
}

/// Returns the code of each allele of GT.
fn parse_genotype(text: &[u8], header: &Header) -> impl Iterator<Item = Option<i32>> {
    let is_separator = |byte: &u8| matches!(byte, b'/' | b'|');
    let (is_first_phased, text) = match text {
        [indicator, alleles @ ..] if is_separator(indicator) => (*indicator == b'|', alleles),
        _ => (header.has_leading_phase && !text.contains(&b'/') && !matches!(text, b"" | b"."), text),
    };
    let later_phases = text.iter().filter(move |byte| is_separator(byte)).map(|&byte| byte == b'|');
    text.split(is_separator).zip([is_first_phased].into_iter().chain(later_phases)).map(|(allele, is_phased)| {
        let number = if matches!(allele, b"" | b".") { 0 } else { i32::from(parse_number::<u16>(allele)?) + 1 };
        Some(number << 1 | i32::from(is_phased))
    })
}

/// Returns the values of all `texts`, each padded with `end` to the count of the longest, and that count.
fn parse_vectors<'a, T: Copy, I: Iterator<Item = Option<T>>>(
    texts: &[&'a [u8]],
    end: T,
    parse_values: impl Fn(&'a [u8]) -> I,
) -> Option<(Vec<T>, usize)> {
    let (mut values, mut count) = (Vec::with_capacity(texts.len()), 0);
    for (index, text) in texts.iter().enumerate() {
        parse_values(text).try_for_each(|value| value.map(|value| values.push(value)))?;
        let own_count = values.len() - index * count;
        if own_count > count {
            let (earlier_values, own_values) = values.split_at(index * count);
            let pad_vector =
                |vector: &[T]| Vec::from_iter(vector.iter().copied().chain(std::iter::repeat(end)).take(own_count));
            let padded_values =
                earlier_values.chunks(count.max(1)).flat_map(pad_vector).chain(own_values.iter().copied());
            (values, count) = (padded_values.collect(), own_count);
        }
        values.resize((index + 1) * count, end);
    }
    Some((values, count))
}

/// Writes one vector for each of `texts`. Returns `None` if a value is not of `field_type`.
fn write_vectors<'a>(texts: &[&'a [u8]], field_type: FieldType, output: &mut Vec<u8>) -> Option<()> {
    let split_values = |text: &'a [u8]| text.split(|&byte| byte == b',');
    match field_type {
        FieldType::Integer => {
            let (values, count) = parse_vectors(texts, END_INTEGER, |text| split_values(text).map(parse_integer))?;
            write_integers(&values, count, output);
        }
        FieldType::Float => {
            let (values, count) =
                parse_vectors(texts, END_FLOAT_BITS, |text| split_values(text).map(parse_float_bits))?;
            write_descriptor(ValueType::Float, count, output);
            output.extend(values.into_iter().flat_map(u32::to_le_bytes));
        }
        FieldType::Text => {
            let count = texts.iter().map(|text| text.len()).max().unwrap_or(0);
            write_descriptor(ValueType::Character, count, output);
            texts.iter().for_each(|text| output.extend(text.iter().chain(std::iter::repeat(&0)).take(count)));
        }
    }
    Some(())
}

fn describe_invalid_value(kind: LineKind, key: &[u8]) -> String {
    format!("a value of {}/{} does not have the declared type", kind.name(), String::from_utf8_lossy(key))
}

/// Writes the entries of `info`, and returns their number.
pub(super) fn encode_info(info: &[u8], header: &Header, output: &mut Vec<u8>) -> Result<usize> {
    let mut entry_count = 0;
    for (key, value) in list_entries(info) {
        let definition = get_definition(header, LineKind::Info, key)?;
        write_integers(&[definition.index.cast_signed()], 1, output);
        match value {
            Some(text) => write_vectors(&[text], definition.field_type, output)
                .with_context(|| describe_invalid_value(LineKind::Info, key))?,
            None => write_descriptor(ValueType::Missing, 0, output),
        }
        entry_count += 1;
    }
    Ok(entry_count)
}

/// Writes the FORMAT fields, and returns their number.
fn encode_samples(columns: &Columns<'_>, header: &Header, output: &mut Vec<u8>) -> Result<usize> {
    let mut cells = split_samples(columns);
    let keys = Vec::from_iter(split_list(cells.next().unwrap_or_default(), b':'));
    let mut samples = Vec::from_iter(cells.map(|cell| cell.split(|&byte| byte == b':')));
    let (sample_count, expected_count) = (samples.len(), header.sample_count);
    if sample_count == 0 && (keys.is_empty() || expected_count == 0) {
        return Ok(0);
    }
    ensure!(sample_count == expected_count, "it has {sample_count} samples, and the header has {expected_count}");
    for &key in &keys {
        let definition = get_definition(header, LineKind::Format, key)?;
        write_integers(&[definition.index.cast_signed()], 1, output);
        let texts = Vec::from_iter(samples.iter_mut().map(|values| values.next().unwrap_or(b".")));
        let outcome = match key {
            b"GT" => parse_vectors(&texts, END_INTEGER, |text| parse_genotype(text, header))
                .map(|(codes, count)| write_integers(&codes, count, output)),
            _ => write_vectors(&texts, definition.field_type, output),
        };
        outcome.with_context(|| describe_invalid_value(LineKind::Format, key))?;
    }
    ensure!(samples.into_iter().flatten().all(|text| text == b"."), "a sample has more values than FORMAT has keys");
    Ok(keys.len())
}

/// Returns `rlen`: the longest span that REF, END, SVLEN or a sample's LEN gives (VCF 4.5, section 6.3.1).
fn measure_span(columns: &Columns<'_>, position: i32) -> i64 {
    let alternates = || split_list(columns.alternates, b',');
    let end_span =
        columns.find_info("END").and_then(|text| Some(text.parse::<i64>().ok()?.saturating_sub(position.into())));
    let has_span = |allele: &[u8]| SPANNING_ALLELES.iter().any(|prefix| allele.starts_with(prefix));
    let lengths = columns.find_info("SVLEN").into_iter().flat_map(|text| text.split(',')).zip(alternates());
    let spans =
        lengths.filter(|(_, allele)| has_span(allele)).filter_map(|(text, _)| text.parse::<i64>().ok()?.checked_abs());
    let mut cells = split_samples(columns).map(|cell| cell.split(|&byte| byte == b':'));
    let is_block = alternates().any(|allele| matches!(allele, b"<*>" | b"<NON_REF>"));
    let key_index = cells.next().filter(|_| is_block).and_then(|mut keys| keys.position(|key| key == b"LEN"));
    let block_length =
        key_index.and_then(|index| cells.filter_map(|mut values| parse_number(values.nth(index)?)).max());
    let spans = spans.chain(end_span).map(|span| span.saturating_add(1));
    spans.chain(block_length).fold(columns.reference.len() as i64, i64::max)
}

pub fn encode_record(columns: &Columns<'_>, header: &Header, output: &mut Vec<u8>) -> Result<()> {
    let position: i32 =
        parse_number(columns.position).filter(|&position| position >= 0).context("POS is not a 31-bit number")?;
    let start = output.len();
    output.resize(start + PREFIX_SIZE, 0);
    write_text(if columns.id == b"." { b"" } else { columns.id }, output);
    let alleles = [columns.reference].into_iter().chain(split_list(columns.alternates, b','));
    alleles.clone().for_each(|allele| write_text(allele, output));
    let filters = split_list(columns.filter, b';')
        .map(|id| Ok(get_definition(header, LineKind::Filter, id)?.index.cast_signed()));
    let filters = filters.collect::<Result<Vec<_>>>()?;
    write_integers(&filters, filters.len(), output);
    let info_count = encode_info(columns.info, header, output)?;
    let samples_start = output.len();
    ensure!(header.sample_count <= MAX_SAMPLE_COUNT, "the header has over {MAX_SAMPLE_COUNT} samples");
    let prefix = Prefix {
        contig_index: get_definition(header, LineKind::Contig, columns.contig)?.index,
        start: position - 1,
        length: measure_span(columns, position).try_into().unwrap_or(i32::MAX),
        quality_bits: parse_float_bits(columns.quality).context("QUAL is not a number")?,
        info_count: info_count.try_into().context("it has too many INFO entries")?,
        allele_count: alleles.count().try_into().context("it has too many alleles")?,
        sample_count: header.sample_count as u32,
        format_count: encode_samples(columns, header, output)?.try_into().context("it has too many FORMAT keys")?,
    };
    write_prefix(prefix, start, output.len() - samples_start, output)
}
