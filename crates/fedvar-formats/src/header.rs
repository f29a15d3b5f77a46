//! VCF and BCF headers.

use std::borrow::Cow;
use std::collections::HashMap;

use encoding_rs::WINDOWS_1252;
use fedvar_coverage::sample_names::is_generic_name;
use fedvar_coverage::{Signature, SignatureBuilder};
use fedvar_protocol::Digest;
use fedvar_protocol::file::{FieldKey, RecordLayout};
use fedvar_protocol::inspection::{FileDefinition, hash_person_name};
use foldhash::{HashSet, HashSetExt};

use crate::bgzf::{Blocks, VirtualOffset, VirtualRange, has_no_data_in};
use crate::{FormatError, Result};

pub(crate) const MAX_CONTIG_COUNT: usize = 1 << 20;
const MAX_KEY_COUNT: usize = 1 << 20;
const MAX_SAMPLE_COUNT: usize = 1 << 22;
const MAX_HEADER_SIZE: usize = 256 << 20;

const BCF_MAGIC: &[u8] = b"BCF\x02\x02";
/// The magic and the u32 size of the text.
const BCF_PREFIX_SIZE: usize = 9;
const VCF_MAGIC: &[u8] = b"##fileformat=VCF";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeaderContig {
    pub name: String,
    /// The contig's number in BCF records. A VCF index numbers its contigs independently.
    pub number: u32,
    pub length: Option<u64>,
}

/// The distinct names of the sample columns, in order.
#[derive(Clone)]
pub struct SampleNames {
    /// Separated by tabs.
    text: String,
    count: usize,
}

impl SampleNames {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        blake3::hash(self.text.as_bytes()).into()
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        let ends = memchr::memchr_iter(b'\t', self.text.as_bytes()).chain([self.text.len()]).take(self.count);
        ends.scan(0, |start, end| Some(&self.text[std::mem::replace(start, end + 1)..end]))
    }
}

/// It has no `Debug` implementation, which keeps sample names out of logs.
#[derive(Clone)]
pub struct Header {
    pub layout: RecordLayout,
    pub sample_names: SampleNames,
    pub contigs: Vec<HeaderContig>,
    pub signature: Signature,
    /// It declares GQX or RGQ.
    pub declares_other_quality: bool,
    /// The size of the blocks that hold the header.
    pub compressed_size: u64,
    /// The address of the first byte after the header.
    pub end: VirtualOffset,
}

impl Header {
    /// Fails if `bcftools merge --force-samples` has given a person a second column, which would count as another person,
    /// and outlast their withdrawal. Different people can share a generic name.
    pub fn check_forced_names(&self, definition: &FileDefinition) -> std::result::Result<(), String> {
        let forced_names = self.sample_names.iter().enumerate().filter_map(|(index, name)| {
            let (number, name) = name.split_once(':')?;
            (number.parse::<u16>().is_ok() && !is_generic_name(&hash_person_name(name))).then_some((name, index))
        });
        let indexes: HashMap<_, _> = forced_names.take_while(|_| definition.person.is_none()).collect();
        match self.sample_names.iter().take_while(|_| !indexes.is_empty()).find_map(|name| indexes.get(name)) {
            Some(index) => Err(format!(
                "sample {} is another sample's name after a number and a colon, as `bcftools merge --force-samples` writes \
                 it; remove that column, or rename it if it is another person",
                index + 1
            )),
            None => Ok(()),
        }
    }

    /// Parses the header from the first bytes of a file, or returns `None` if it continues past them.
    pub fn parse(file_prefix: &[u8]) -> Result<Option<Self>> {
        let mut data = Vec::new();
        let mut line_search = ColumnLineSearch::default();
        for block in Blocks::new(file_prefix, 0) {
            let block = block?;
            let block_start = data.len();
            block.append_data(&mut data)?;
            let is_bcf = data.starts_with(BCF_MAGIC);
            let header_size = if is_bcf {
                let text_size = data[BCF_MAGIC.len()..].first_chunk().map(|&size| u32::from_le_bytes(size) as usize);
                text_size.map(|text_size| BCF_PREFIX_SIZE + text_size)
            } else if data.starts_with(VCF_MAGIC) {
                line_search.find_end(&data)?
            } else if data.len() < VCF_MAGIC.len() {
                None
            } else {
                let reason = "the file is neither BCF 2.2 nor VCF that starts with ##fileformat";
                return Err(FormatError::InvalidHeader(reason.into()));
            };
            if header_size.unwrap_or(data.len()) > MAX_HEADER_SIZE {
                let limit = MAX_HEADER_SIZE as u64;
                return Err(FormatError::LimitExceeded { subject: "the header size in bytes", limit });
            }
            if let Some(header_size) = header_size.filter(|&size| size <= data.len()) {
                let text = &data[if is_bcf { BCF_PREFIX_SIZE } else { 0 }..header_size];
                return parse_text(
                    text,
                    is_bcf,
                    VirtualOffset::from_block(&block, header_size - block_start),
                    block.end_offset(),
                )
                .map(Some);
            }
        }
        Ok(None)
    }

    /// Returns the length of each contig that declares one, by name.
    pub fn collect_contig_lengths(&self) -> HashMap<&str, u64> {
        self.contigs.iter().filter_map(|contig| Some((contig.name.as_str(), contig.length?))).collect()
    }

    /// Returns the hash of the ordered sample names.
    pub fn compute_sample_digest(&self) -> Digest {
        self.sample_names.compute_digest()
    }

    /// Returns the first half of [`Self::compute_sample_digest`].
    pub fn hash_sample_names(&self) -> fedvar_protocol::inspection::NameHash {
        *self.compute_sample_digest().first_chunk().expect("a digest has 32 bytes")
    }

    /// Returns whether no record lies between the header and `first_record`.
    ///
    /// It is false if `file_prefix` ends before the block of `first_record`.
    pub fn precedes(&self, file_prefix: &[u8], first_record: VirtualOffset) -> Result<bool> {
        if first_record.block_offset() > file_prefix.len() as u64 {
            return Ok(false);
        }
        // The end of a block and the start of the next are one address, in either order.
        let gap = VirtualRange::new(self.end.min(first_record), self.end.max(first_record));
        Ok(gap.is_empty() || has_no_data_in(&file_prefix[gap.start.block_offset() as usize..], gap)?)
    }
}

/// Finds the end of the `#CHROM` line in growing data, and examines each byte once.
#[derive(Default)]
struct ColumnLineSearch {
    line_start: usize,
    searched_size: usize,
}

impl ColumnLineSearch {
    fn find_end(&mut self, data: &[u8]) -> Result<Option<usize>> {
        let search_start = std::mem::replace(&mut self.searched_size, data.len());
        for line_end in memchr::memchr_iter(b'\n', &data[search_start..]).map(|index| search_start + index + 1) {
            match &data[std::mem::replace(&mut self.line_start, line_end)..line_end] {
                line if line.starts_with(b"#CHROM") => return Ok(Some(line_end)),
                [b'#', ..] | b"\n" | b"\r\n" => {}
                _ => return Err(FormatError::InvalidHeader("a record precedes the #CHROM line".into())),
            }
        }
        Ok(None)
    }
}

/// Assigns BCF dictionary indexes in line order, unless a line has `IDX` (VCF 4.5, section 6.2.1).
#[derive(Default)]
struct Dictionary<'a> {
    indexes: HashMap<&'a str, u32>,
    next_index: u32,
}

impl<'a> Dictionary<'a> {
    /// Returns the index of `id` if it is new.
    fn insert(&mut self, id: &'a str, declared_index: Option<u32>) -> Option<u32> {
        if self.indexes.contains_key(id) {
            return None;
        }
        let index = declared_index.unwrap_or(self.next_index);
        self.next_index = self.next_index.max(index.saturating_add(1));
        self.indexes.insert(id, index);
        Some(index)
    }
}

fn parse_text(text: &[u8], is_bcf: bool, end: VirtualOffset, compressed_size: u64) -> Result<Header> {
    let mut lines = text.split(|byte| matches!(byte, b'\n' | 0));
    let column_line = lines.find(|line| line.starts_with(b"#CHROM"));
    let sample_names =
        parse_sample_names(column_line.ok_or_else(|| FormatError::InvalidHeader("it has no #CHROM line".into()))?)?;
    let text = str::from_utf8(text).map_or_else(|_| String::from_utf8_lossy(text), Into::into);
    let (mut keys, mut contig_numbers) = (Dictionary::default(), Dictionary::default());
    keys.insert("PASS", Some(0));
    let (mut contigs, mut signature) = (Vec::new(), SignatureBuilder::default());
    for line in text.lines().take_while(|line| !line.starts_with("#CHROM")) {
        if let Some(source) = line.strip_prefix("##source=") {
            signature.add_source(source);
        }
        let Some((kind, fields)) = line.split_once("=<") else { continue };
        let Some(id) = find_field(fields, "ID") else { continue };
        let declared_index = find_field(fields, "IDX").and_then(|index| index.parse().ok());
        signature.add_key(kind.trim_start_matches('#'), id);
        match kind {
            "##contig" => contigs.extend(contig_numbers.insert(id, declared_index).map(|number| HeaderContig {
                name: id.into(),
                number,
                length: find_field(fields, "length").and_then(|length| length.parse().ok()),
            })),
            "##INFO" | "##FILTER" | "##FORMAT" => {
                keys.insert(id, declared_index);
            }
            _ => {}
        }
        if contigs.len() > MAX_CONTIG_COUNT {
            return Err(FormatError::LimitExceeded { subject: "the contig count", limit: MAX_CONTIG_COUNT as u64 });
        }
        if keys.indexes.len().max(signature.count_keys()) > MAX_KEY_COUNT {
            return Err(FormatError::LimitExceeded { subject: "the header's key count", limit: MAX_KEY_COUNT as u64 });
        }
    }
    let layout = if is_bcf { RecordLayout::from_bcf_dictionary(&keys.indexes) } else { RecordLayout::Vcf };
    let quality_keys = [FieldKey::EmpiricalGenotypeQuality, FieldKey::ReferenceGenotypeQuality];
    let declares_other_quality = quality_keys.iter().any(|key| keys.indexes.contains_key(key.name()));
    Ok(Header {
        layout,
        sample_names,
        contigs,
        signature: signature.finish(),
        declares_other_quality,
        compressed_size,
        end,
    })
}

/// Returns the value of `key` in the `key=value,key="value">` part of a structured line.
pub fn find_field<'a>(fields: &'a str, key: &str) -> Option<&'a str> {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let is_separator = move |character| {
        is_quoted ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        character == ',' && !is_quoted
    };
    let fields = fields.trim_end();
    let mut pairs =
        fields.strip_suffix('>').unwrap_or(fields).split(is_separator).filter_map(|pair| pair.split_once('='));
    pairs.find(|(name, _)| name.trim() == key).map(|(_, value)| value.trim().trim_matches('"'))
}

/// A name that is not UTF-8 is Windows-1252, as in a sample sheet.
pub(crate) fn parse_sample_names(line: &[u8]) -> Result<SampleNames> {
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    let decode_name =
        |name| str::from_utf8(name).map_or_else(|_| WINDOWS_1252.decode_without_bom_handling(name).0, Cow::from);
    let decode_names = |_| {
        Vec::from_iter(line.split(|&byte| byte == b'\t').take(MAX_SAMPLE_COUNT + 10).map(decode_name)).join("\t").into()
    };
    let line = str::from_utf8(line).map_or_else(decode_names, Cow::from);
    let mut columns = line.trim_end_matches('\t').splitn(10, '\t');
    let fixed_column_count = columns.by_ref().take(9).count();
    if fixed_column_count < 8 {
        let reason = format!("the #CHROM line has {fixed_column_count} tab-separated columns, expected at least 8");
        return Err(FormatError::InvalidHeader(reason));
    }
    let text = columns.next();
    let count = text.map_or(0, |text| 1 + memchr::memchr_iter(b'\t', text.as_bytes()).count());
    if count > MAX_SAMPLE_COUNT {
        return Err(FormatError::LimitExceeded { subject: "the sample count", limit: MAX_SAMPLE_COUNT as u64 });
    }
    let names = SampleNames { text: text.unwrap_or_default().into(), count };
    let mut distinct_names = HashSet::with_capacity(count);
    if let Some(index) = names.iter().position(|name| !distinct_names.insert(name)) {
        return Err(FormatError::InvalidHeader(format!("sample {} repeats an earlier sample name", index + 1)));
    }
    Ok(names)
}
