//! The head of a summary: its source, and the extent and size of every block. It holds no variant.

use std::ops::Range;

use fedvar_evaluate::sample_set::MAX_SAMPLE_COUNT;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_protocol::codec;
use fedvar_protocol::task::Selection;
use serde::Deserialize;

use super::{CARRIERS_SECTION, CHECKSUM_SIZE, FAN_OUT, ROWS_SECTION, SourceContent, SourceIdentity};
use crate::byte_reader::ByteReader;
use crate::summary::head::{MAGIC, PREFIX_SIZE};
use crate::{FormatError, Result};

/// Version 2 adds a [`SourceContent`].
const MAX_FORMAT_VERSION: u32 = 2;
/// The head of a whole genome with a block for every 4,096 bases has 11 MB.
const MAX_HEAD_SIZE: usize = 32 << 20;
const MAX_BLOCK_SIZE: u32 = 256 << 20;

/// Bounds on the variants of one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct BlockExtent {
    /// The position that the block's rows are relative to. It exceeds every position of earlier blocks.
    pub first_position: u64,
    /// The distance from `first_position` to the last row's position.
    pub position_span: u64,
    /// The distance from the last row's position to the largest span end.
    pub end_distance: u64,
}

impl BlockExtent {
    pub fn positions(self) -> Interval {
        Interval::new(self.first_position, self.first_position + self.position_span)
    }

    pub fn max_end(self) -> u64 {
        self.positions().end + self.end_distance
    }
}

/// What a scan of every record of one contig found.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ContigMeasurements {
    /// The spelling in the source file.
    pub name: String,
    /// Contains every record and every normalized span.
    pub extent: Interval,
    pub max_left_shift: u64,
    /// See [`crate::RecordStatistics::left_margin`].
    pub left_margin: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
struct ContigHead {
    measurements: ContigMeasurements,
    extents: Vec<BlockExtent>,
    /// The sealed sizes in file order, with as many for each section as [`count_section_blocks`] returns.
    block_sizes: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
struct SummaryHead {
    source: SourceIdentity,
    contigs: Vec<ContigHead>,
}

/// Returns the number of blocks in each section of a contig with `block_count` row blocks.
fn count_section_blocks(block_count: usize) -> Vec<usize> {
    let levels = std::iter::successors(Some(block_count), |&count| (count > 1).then(|| count.div_ceil(FAN_OUT)));
    [block_count, block_count].into_iter().chain(levels).collect()
}

/// A parsed head.
#[derive(Debug)]
pub struct LegacySummary {
    pub source: SourceIdentity,
    pub source_content: Option<SourceContent>,
    /// Sorted by name.
    contigs: Vec<LegacyContig>,
}

#[derive(Debug)]
pub struct LegacyContig {
    pub measurements: ContigMeasurements,
    pub(super) extents: Vec<BlockExtent>,
    max_end_distance: u64,
    /// The file offset of each block, then the end of the last.
    offsets: Vec<u64>,
    /// The index in `offsets` of each section's first block.
    section_starts: Vec<usize>,
}

fn describe_invalid_head(reason: impl ToString) -> FormatError {
    FormatError::InvalidSummary(reason.to_string())
}

impl LegacySummary {
    /// Returns the size of the head, from at least the first 16 bytes of a summary.
    pub fn read_head_size(prefix: &[u8]) -> Result<usize> {
        let mut reader = ByteReader(prefix);
        match (reader.read_array(), reader.read_u32(), reader.read_u32().map(|size| size as usize)) {
            (Some(MAGIC), Some(1..=MAX_FORMAT_VERSION), Some(size)) if size > MAX_HEAD_SIZE => {
                Err(FormatError::LimitExceeded {
                    subject: "the summary's head size in bytes",
                    limit: MAX_HEAD_SIZE as u64,
                })
            }
            (Some(MAGIC), Some(1..=MAX_FORMAT_VERSION), Some(size)) if size >= PREFIX_SIZE + CHECKSUM_SIZE => Ok(size),
            (Some(MAGIC), Some(version), _) if !(1..=MAX_FORMAT_VERSION).contains(&version) => {
                Err(describe_invalid_head(format!(
                    "its format version is {version}, expected 1 to {MAX_FORMAT_VERSION}; run `fedvar summarize` again"
                )))
            }
            _ => Err(describe_invalid_head("the file was not written by `fedvar summarize`")),
        }
    }

    /// Parses the head at the start of `prefix`, of a summary file of `file_size` bytes.
    pub fn parse(prefix: &[u8], file_size: u64) -> Result<Self> {
        let head_size = Self::read_head_size(prefix)?;
        let (content, checksum) = (prefix.get(..head_size).and_then(<[u8]>::split_last_chunk))
            .ok_or_else(|| describe_invalid_head("its head is truncated"))?;
        if libdeflater::crc32(content) != u32::from_le_bytes(*checksum) {
            return Err(FormatError::CorruptSummary { offset: 0 });
        }
        let head = match ByteReader(&content[MAGIC.len()..]).read_u32() {
            Some(1) => codec::decode(&content[PREFIX_SIZE..]).map(|head| (head, None)),
            _ => codec::decode(&content[PREFIX_SIZE..]).map(|(head, source_content)| (head, Some(source_content))),
        };
        let (SummaryHead { source, contigs }, source_content) = head.map_err(describe_invalid_head)?;
        let mut offset = head_size as u64;
        let contigs = contigs.into_iter().map(|head| LegacyContig::new(head, source.sample_count, &mut offset));
        let mut contigs = contigs
            .collect::<Option<Vec<_>>>()
            .ok_or_else(|| describe_invalid_head("its block index is inconsistent"))?;
        if offset != file_size {
            return Err(describe_invalid_head(format!("it has {file_size} bytes, and its head declares {offset}")));
        }
        contigs.sort_unstable_by(|left, right| left.measurements.name.cmp(&right.measurements.name));
        Ok(Self { source, source_content, contigs })
    }

    /// Returns an error unless the summary was made from the file and the reference that `actual` describes.
    pub fn verify_source(&self, actual: &SourceIdentity) -> Result<()> {
        self.source.find_difference(actual).map_or(Ok(()), |property| Err(FormatError::SummaryMismatch(property)))
    }

    /// Returns the contig that the source file spells `name`. Each contig with a record has one.
    pub fn find_contig(&self, name: &str) -> Option<&LegacyContig> {
        self.contigs
            .binary_search_by_key(&name, |contig| &contig.measurements.name)
            .ok()
            .map(|index| &self.contigs[index])
    }

    pub fn memory_size(&self) -> usize {
        let measure_contig = |contig: &LegacyContig| {
            let arrays_size =
                size_of_val(&*contig.extents) + size_of_val(&*contig.offsets) + size_of_val(&*contig.section_starts);
            size_of::<LegacyContig>() + contig.measurements.name.len() + arrays_size
        };
        size_of::<Self>() + self.contigs.iter().map(measure_contig).sum::<usize>()
    }
}

impl LegacyContig {
    /// Validates `head`, whose blocks start at `offset`, and advances `offset` past them.
    fn new(head: ContigHead, sample_count: u32, offset: &mut u64) -> Option<Self> {
        let ContigHead { measurements, mut extents, block_sizes } = head;
        let mut section_starts = count_section_blocks(extents.len());
        let block_count = section_starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        // A span can end at a position plus a length, each of which is at most `MAX_POSITION`.
        let are_bounded = |values: &[u64]| values.iter().all(|&value| value <= 2 * MAX_POSITION);
        let is_valid = block_sizes.len() == block_count
            && sample_count <= MAX_SAMPLE_COUNT
            && measurements.extent.start <= measurements.extent.end
            && are_bounded(&[measurements.extent.end, measurements.max_left_shift, measurements.left_margin])
            && block_sizes.iter().all(|size| (CHECKSUM_SIZE as u32..=MAX_BLOCK_SIZE).contains(size))
            && extents
                .iter()
                .all(|extent| are_bounded(&[extent.first_position, extent.position_span, extent.end_distance]))
            && extents.is_sorted_by(|left, right| left.positions().end < right.first_position);
        let mut offsets = Vec::with_capacity(block_sizes.len() + 1);
        offsets.push(*offset);
        for size in block_sizes {
            *offset += u64::from(size);
            offsets.push(*offset);
        }
        extents.shrink_to_fit();
        let max_end_distance = extents.iter().map(|extent| extent.end_distance).max().unwrap_or(0);
        is_valid.then_some(Self { measurements, extents, max_end_distance, offsets, section_starts })
    }

    /// Returns the bytes that a list of all rows fetches.
    pub fn rows_size(&self) -> u64 {
        self.offsets[self.section_starts[CARRIERS_SECTION]] - self.offsets[self.section_starts[ROWS_SECTION]]
    }

    /// Returns the bytes that a lookup of one variant fetches, on average.
    pub fn point_read_size(&self) -> u64 {
        self.rows_size() / self.extents.len().max(1) as u64
    }

    /// # Panics
    /// If `section` has no block `block_index`.
    pub(super) fn get_byte_range(&self, section: usize, block_index: usize) -> Range<u64> {
        let index = self.section_starts[section] + block_index;
        self.offsets[index]..self.offsets[index + 1]
    }

    /// Returns an interval that contains the position of every variant, if there is one.
    pub(in crate::summary) fn get_positions(&self) -> Option<Interval> {
        Some(Interval::new(self.extents.first()?.first_position, self.extents.last()?.positions().end))
    }

    /// Returns the ascending indexes of the blocks that can hold a variant of `selection`.
    pub(super) fn select_blocks(&self, selection: Selection) -> impl Iterator<Item = usize> {
        let Selection { interval, min_position } = selection;
        let min_position = min_position.max(interval.start.saturating_sub(self.max_end_distance));
        let first_index = self.extents.partition_point(|extent| extent.positions().end < min_position);
        let end_index = self.extents.partition_point(|extent| extent.first_position <= interval.end);
        (first_index..end_index).filter(move |&index| self.extents[index].max_end() >= interval.start)
    }
}
