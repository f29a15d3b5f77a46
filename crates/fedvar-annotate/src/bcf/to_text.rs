//! Converts a BCF record to a line.

use std::io::Write;

use anyhow::{Result, ensure};

use super::split_record;
use super::values::{END_FLOAT_BITS, MISSING_FLOAT_BITS, MISSING_INTEGER, ValueType, Vector};
use crate::header::{Header, LineKind};

/// Appends `items` with `separator` between them, or `.` if that gives no text.
fn append_list<T>(
    items: impl IntoIterator<Item = T>,
    separator: u8,
    output: &mut Vec<u8>,
    mut append_item: impl FnMut(T, &mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    let start = output.len();
    for (index, item) in items.into_iter().enumerate() {
        output.extend((index > 0).then_some(separator));
        append_item(item, output)?;
    }
    output.extend((output.len() == start).then_some(b'.'));
    Ok(())
}

/// Writes the shortest text that gives the same number. htslib would round it to six digits.
fn append_float(bits: u32, output: &mut Vec<u8>) -> Result<()> {
    match f32::from_bits(bits) {
        _ if bits == MISSING_FLOAT_BITS => output.push(b'.'),
        value if value == 0.0 || (1e-4..1e16).contains(&value.abs()) => write!(output, "{value}")?,
        value => write!(output, "{value:e}")?,
    }
    Ok(())
}

fn append_values(vector: Vector<'_>, output: &mut Vec<u8>) -> Result<()> {
    match vector.value_type {
        ValueType::Character => {
            append_list([vector.get_text()], b',', output, |text, output| Ok(output.write_all(text)?))
        }
        ValueType::Float => {
            let values = vector.bytes.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes));
            append_list(values.take_while(|&bits| bits != END_FLOAT_BITS), b',', output, append_float)
        }
        _ => append_list(vector.iter_integers(), b',', output, |value, output| {
            Ok(if value == MISSING_INTEGER { output.write_all(b".") } else { write!(output, "{value}") }?)
        }),
    }
}

fn append_genotype(vector: Vector<'_>, header: &Header, output: &mut Vec<u8>) -> Result<()> {
    let is_phased = |code: i32| code & 1 == 1;
    // The first allele's phase is stated only if it differs from that of the others (VCF 4.5, section 1.6.2).
    let is_implicitly_phased = vector.iter_integers().skip(1).all(is_phased);
    let start = output.len();
    for (index, code) in vector.iter_integers().enumerate() {
        let has_indicator =
            index > 0 || header.has_leading_phase && is_phased(code) != is_implicitly_phased && code > 1;
        output.extend(has_indicator.then_some(if is_phased(code) { b'|' } else { b'/' }));
        match code >> 1 {
            ..=0 => output.push(b'.'),
            number => write!(output, "{}", number - 1)?,
        }
    }
    output.extend((output.len() == start).then_some(b'.'));
    Ok(())
}

/// Replaces `output` with the first eight columns of `record`, and returns them.
pub fn format_site<'a>(record: &[u8], header: &Header, output: &'a mut Vec<u8>) -> Result<&'a [u8]> {
    let (prefix, mut shared, _) = split_record(record)?;
    output.clear();
    write!(output, "{}\t{}\t", header.get_id(LineKind::Contig, prefix.contig_index)?, i64::from(prefix.start) + 1)?;
    // ID, REF and ALT.
    for text_count in [1, prefix.allele_count.min(1), prefix.allele_count.saturating_sub(1)] {
        append_list(0..text_count, b',', output, |_, output| append_values(shared.read_vector(1)?, output))?;
        output.push(b'\t');
    }
    append_float(prefix.quality_bits, output)?;
    output.push(b'\t');
    append_list(shared.read_vector(1)?.iter_integers(), b';', output, |index, output| {
        Ok(output.write_all(header.get_id(LineKind::Filter, index.cast_unsigned())?.as_bytes())?)
    })?;
    output.push(b'\t');
    append_list(0..prefix.info_count, b';', output, |_, output| {
        output.extend(header.get_id(LineKind::Info, shared.read_index()?)?.as_bytes());
        let vector = shared.read_vector(1)?;
        if vector.bytes.is_empty() {
            return Ok(());
        }
        output.push(b'=');
        append_values(vector, output)
    })?;
    Ok(output)
}

/// Returns the key and the values of all samples for each FORMAT field of `record`.
fn read_sample_fields<'a>(record: &'a [u8], header: &'a Header) -> Result<Vec<(&'a str, Vector<'a>)>> {
    let ((prefix, _, mut samples), sample_count) = (split_record(record)?, header.sample_count);
    ensure!(
        prefix.format_count == 0 || prefix.sample_count as usize == sample_count,
        "it has {} samples, and the header has {sample_count}",
        prefix.sample_count
    );
    let read_field =
        |_| Ok((header.get_id(LineKind::Format, samples.read_index()?)?, samples.read_vector(sample_count)?));
    (0..prefix.format_count).map(read_field).collect()
}

fn select_sample<'a>(vectors: Vector<'a>, sample_index: usize, header: &Header) -> Vector<'a> {
    let size = vectors.bytes.len() / header.sample_count;
    Vector { bytes: &vectors.bytes[sample_index * size..][..size], ..vectors }
}

fn is_genotype(key: &str, vector: Vector<'_>) -> bool {
    key == "GT" && vector.value_type != ValueType::Character
}

/// Returns whether the first allele of some called genotype of `record` is phased.
pub fn has_leading_phase(record: &[u8], header: &Header) -> Result<bool> {
    if header.sample_count == 0 {
        return Ok(false);
    }
    let genotypes = read_sample_fields(record, header)?.into_iter().find(|&(key, vectors)| is_genotype(key, vectors));
    let read_first_code = |index| select_sample(genotypes?.1, index, header).iter_integers().next();
    Ok((0..header.sample_count).filter_map(read_first_code).any(|code| code > 1 && code & 1 == 1))
}

/// Replaces `output` with the line of `record`, without a terminator, and returns it.
pub fn format_record<'a>(record: &[u8], header: &Header, output: &'a mut Vec<u8>) -> Result<&'a [u8]> {
    format_site(record, header, output)?;
    if header.sample_count == 0 {
        return Ok(output);
    }
    let fields = read_sample_fields(record, header)?;
    output.push(b'\t');
    append_list(&fields, b':', output, |(key, _), output| Ok(output.write_all(key.as_bytes())?))?;
    for sample_index in 0..header.sample_count {
        output.push(b'\t');
        append_list(&fields, b':', output, |&(key, vectors), output| {
            let vector = select_sample(vectors, sample_index, header);
            if is_genotype(key, vector) {
                append_genotype(vector, header, output)
            } else {
                append_values(vector, output)
            }
        })?;
    }
    Ok(output)
}
