//! Parses decoded TBI and CSI data. The remaining input bounds every count before it is used.

use super::Index;
use super::binning::Binning;
use super::contig::{StoredBin, StoredContig, UnpackedContig};
use crate::bgzf::{VirtualOffset, VirtualRange};
use crate::byte_reader::ByteReader;
use crate::header::MAX_CONTIG_COUNT;
use crate::{FormatError, Result};

/// The tabix format code of VCF.
const VCF_FORMAT: u32 = 2;

fn require<T>(value: Option<T>, field: &str) -> Result<T> {
    value.ok_or_else(|| FormatError::InvalidIndex(format!("{field} is truncated or exceeds the size of the index")))
}

pub(super) fn parse_index(data: &[u8]) -> Result<Index> {
    let mut reader = ByteReader(data);
    let magic = reader.read_array().unwrap_or_default();
    let (binning, contig_names, contig_count) = match &magic {
        b"TBI\x01" => {
            let contig_count = require(reader.read_count(8), "n_ref")?;
            (Binning::TBI, Some(parse_contig_names(&mut reader)?), contig_count)
        }
        b"CSI\x01" => {
            let (min_shift, depth) = require(reader.read_u32().zip(reader.read_u32()), "the CSI header")?;
            let binning = Binning::new(min_shift, depth).ok_or_else(|| {
                FormatError::InvalidIndex(format!("min_shift {min_shift} with depth {depth} is out of range"))
            })?;
            let settings = require(reader.read_count(1).and_then(|size| reader.read_bytes(size)), "l_aux")?;
            let names = (!settings.is_empty()).then(|| parse_contig_names(&mut ByteReader(settings))).transpose()?;
            (binning, names, require(reader.read_count(4), "n_ref")?)
        }
        _ => return Err(FormatError::InvalidIndex("the file is neither TBI nor CSI".into())),
    };
    if contig_count > MAX_CONTIG_COUNT {
        return Err(FormatError::LimitExceeded { subject: "the contig count", limit: MAX_CONTIG_COUNT as u64 });
    }
    if let Some(name_count) = contig_names.as_ref().map(Vec::len).filter(|&count| count != contig_count) {
        return Err(FormatError::InvalidIndex(format!("it has {name_count} names for {contig_count} contigs")));
    }
    let mut stored_contigs = Vec::new();
    for number in 0..contig_count as u32 {
        let contig = parse_contig(&mut reader, number, binning, &magic == b"TBI\x01")?;
        if !contig.bins.is_empty() {
            stored_contigs.push(contig);
        }
    }
    let has_overlap_offsets = stored_contigs.iter().any(|contig| contig.has_overlap_offsets(binning));
    let contigs: Vec<_> =
        stored_contigs.into_iter().map(|contig| UnpackedContig::new(&contig, binning, has_overlap_offsets)).collect();
    let mut split_points: Vec<_> = contigs.iter().flat_map(UnpackedContig::list_offsets).collect();
    split_points.sort_unstable();
    split_points.dedup();
    split_points.shrink_to_fit();
    let contigs = contigs.into_iter().map(|contig| contig.pack(&split_points)).collect();
    Ok(Index { binning, contig_names, contigs, split_points })
}

/// Parses the tabix settings, which end with the contig names.
fn parse_contig_names(reader: &mut ByteReader<'_>) -> Result<Vec<String>> {
    let format = require(reader.read_u32(), "the tabix format")?;
    if format != VCF_FORMAT {
        let reason = format!("its tabix format is {format}, not {VCF_FORMAT} (VCF); rebuild it with `tabix -p vcf`");
        return Err(FormatError::InvalidIndex(reason));
    }
    require(reader.read_bytes(20), "the tabix settings")?;
    let names = require(reader.read_count(1).and_then(|size| reader.read_bytes(size)), "l_nm")?;
    let names = str::from_utf8(names).map_err(|_| FormatError::InvalidIndex("a contig name is not UTF-8".into()))?;
    Ok(names.split_terminator('\0').take(MAX_CONTIG_COUNT + 1).map(String::from).collect())
}

fn parse_contig(reader: &mut ByteReader<'_>, number: u32, binning: Binning, is_tbi: bool) -> Result<StoredContig> {
    let invalid = |reason: String| FormatError::InvalidIndex(format!("{reason} in contig {number}"));
    let mut contig = StoredContig { number, bins: Vec::new(), chunks: Vec::new(), linear_index: Vec::new() };
    for _ in 0..require(reader.read_count(8), "n_bin")? {
        let id = require(reader.read_u32(), "a bin")?;
        let first_offset = VirtualOffset(if is_tbi { 0 } else { require(reader.read_u64(), "loffset")? });
        let chunk_bytes = require(reader.read_count(16).and_then(|count| reader.read_bytes(16 * count)), "n_chunk")?;
        if id == binning.pseudo_bin() {
            continue;
        }
        if id >= binning.bin_count() {
            return Err(invalid(format!("bin {id} is out of range")));
        }
        let first_chunk = contig.chunks.len();
        for &[start, end] in chunk_bytes.as_chunks::<8>().0.as_chunks().0 {
            let chunk = VirtualRange::new(parse_offset(start), parse_offset(end));
            if chunk.start > chunk.end {
                return Err(invalid(format!("a chunk of bin {id} ends before it starts")));
            }
            contig.chunks.extend((!chunk.is_empty()).then_some(chunk));
        }
        if contig.chunks.len() > first_chunk {
            contig.chunks[first_chunk..].sort_unstable();
            contig.bins.push(StoredBin { id, first_offset, chunks: first_chunk as u32..contig.chunks.len() as u32 });
        }
    }
    contig.bins.sort_unstable_by_key(|bin| bin.id);
    if let Some(pair) = contig.bins.windows(2).find(|pair| pair[0].id == pair[1].id) {
        return Err(invalid(format!("bin {} occurs twice", pair[0].id)));
    }
    if is_tbi {
        let offsets = require(reader.read_count(8).and_then(|count| reader.read_bytes(8 * count)), "n_intv")?;
        contig.linear_index =
            offsets.as_chunks().0.iter().take(binning.window_count() as usize).copied().map(parse_offset).collect();
    }
    let end = contig.chunks.iter().map(|chunk| chunk.end).max().unwrap_or(VirtualOffset(u64::MAX));
    if contig.linear_index.iter().chain(contig.bins.iter().map(|bin| &bin.first_offset)).any(|&offset| offset > end) {
        return Err(invalid("a window offset exceeds the last chunk".into()));
    }
    Ok(contig)
}

fn parse_offset(bytes: [u8; 8]) -> VirtualOffset {
    VirtualOffset(u64::from_le_bytes(bytes))
}
