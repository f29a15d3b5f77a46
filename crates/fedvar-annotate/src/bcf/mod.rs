//! BCF 2.2 records (VCF 4.5, section 6.3), and their conversion from and to lines without a change of any value.

mod from_text;
mod to_text;
mod values;

use anyhow::{Context, Result};

pub use self::from_text::{encode_record, list_ids};
pub use self::to_text::{format_record, format_site, has_leading_phase};
use self::values::Reader;
use crate::header::{Header, LineKind};
use crate::info::is_own_key;

/// The size of `l_shared` and `l_indiv`.
pub const SIZE_FIELDS_SIZE: usize = 8;
/// The size of the fields up to `n_fmt`.
const PREFIX_SIZE: usize = 32;

pub fn measure_record(size_fields: &[u8; SIZE_FIELDS_SIZE]) -> usize {
    SIZE_FIELDS_SIZE + size_fields.as_chunks().0.iter().map(|&size| u32::from_le_bytes(size) as usize).sum::<usize>()
}

/// The fields of a fixed size.
#[derive(Clone, Copy)]
struct Prefix {
    contig_index: u32,
    /// 0-based.
    start: i32,
    length: i32,
    quality_bits: u32,
    info_count: u16,
    allele_count: u16,
    sample_count: u32,
    format_count: u8,
}

/// A whole record: its prefix, its other shared fields and its FORMAT fields.
fn split_record(record: &[u8]) -> Result<(Prefix, Reader<'_>, Reader<'_>)> {
    let split = || {
        let words = record.first_chunk::<PREFIX_SIZE>()?.as_chunks().0;
        let [shared_size, _, contig_index, start, length, quality_bits, site_counts, sample_counts] =
            std::array::from_fn(|index| u32::from_le_bytes(words[index]));
        let prefix = Prefix {
            contig_index,
            start: start.cast_signed(),
            length: length.cast_signed(),
            quality_bits,
            info_count: site_counts as u16,
            allele_count: (site_counts >> 16) as u16,
            sample_count: sample_counts & 0xff_ffff,
            format_count: (sample_counts >> 24) as u8,
        };
        let (shared, samples) = record.split_at_checked(SIZE_FIELDS_SIZE + shared_size as usize)?;
        Some((prefix, Reader(shared.get(PREFIX_SIZE..)?), Reader(samples)))
    };
    split().context("it is shorter than the fixed fields of BCF")
}

/// Completes the record that starts at `output[start]` with room for its prefix, and ends with `output`.
fn write_prefix(prefix: Prefix, start: usize, samples_size: usize, output: &mut [u8]) -> Result<()> {
    let words = [
        u32::try_from(output.len() - start - SIZE_FIELDS_SIZE - samples_size)?,
        u32::try_from(samples_size)?,
        prefix.contig_index,
        prefix.start.cast_unsigned(),
        prefix.length.cast_unsigned(),
        prefix.quality_bits,
        u32::from(prefix.info_count) | u32::from(prefix.allele_count) << 16,
        prefix.sample_count | u32::from(prefix.format_count) << 24,
    ];
    output[start..start + PREFIX_SIZE].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
    Ok(())
}

/// Appends `record` with the INFO text `entries` in place of an earlier annotation. All other bytes are copied.
pub fn append_with_entries(record: &[u8], header: &Header, entries: &[u8], output: &mut Vec<u8>) -> Result<()> {
    let ((mut prefix, mut shared, samples), start) = (split_record(record)?, output.len());
    // ID, the alleles and FILTER.
    (0..u32::from(prefix.allele_count) + 2).try_for_each(|_| shared.read_vector(1).map(drop))?;
    output.extend(&record[..record.len() - samples.0.len() - shared.0.len()]);
    let mut info_count = 0;
    for _ in 0..prefix.info_count {
        let (entry, key) = (shared.0, header.get_id(LineKind::Info, shared.read_index()?)?);
        shared.read_vector(1)?;
        if !is_own_key(key.as_bytes()) {
            output.extend(&entry[..entry.len() - shared.0.len()]);
            info_count += 1;
        }
    }
    info_count += from_text::encode_info(entries, header, output)?;
    prefix.info_count = info_count.try_into().context("it has too many INFO entries")?;
    output.extend(samples.0);
    write_prefix(prefix, start, samples.0.len(), output)
}
