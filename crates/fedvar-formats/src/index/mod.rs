//! TBI and CSI indexes as flat sorted arrays.

mod binning;
mod contig;
mod packed;
mod parser;
mod writer;

use std::collections::HashMap;
use std::ops::Range;

use fedvar_genome::interval::Interval;
use fedvar_protocol::file::RecordLayout;

use self::binning::Binning;
use self::contig::ContigIndex;
pub use self::writer::{IndexFormat, IndexWriter};
use crate::bgzf::{MAX_BLOCK_SIZE, VirtualOffset, VirtualRange, decompress_all};
use crate::{FormatError, Header, Result};

/// A whole-genome TBI has about 10 MB, and a whole-chromosome CSI with `min_shift` 6 about 150 MB.
const MAX_DECODED_SIZE: usize = 256 << 20;

/// A contig on which the index has at least one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexContig {
    pub number: u32,
    /// Contains the indexed span of every record. It is as coarse as the outermost bins.
    pub extent: Interval,
    pub range: VirtualRange,
    pub compressed_size: u64,
}

#[derive(Debug)]
pub struct Index {
    binning: Binning,
    contig_names: Option<Vec<String>>,
    /// The contigs that have records, by ascending number.
    contigs: Vec<ContigIndex>,
    /// Every offset in the index, ascending. A record starts or a contig ends at each.
    split_points: Vec<VirtualOffset>,
}

impl Index {
    /// Parses a compressed TBI or CSI file.
    pub fn parse(compressed: &[u8]) -> Result<Self> {
        parser::parse_index(&decompress_all(compressed, MAX_DECODED_SIZE)?)
    }

    /// Returns the contig names by number, or `None` for the index of a BCF file.
    pub fn contig_names(&self) -> Option<&[String]> {
        self.contig_names.as_deref()
    }

    pub(crate) fn get_window_length(&self) -> u64 {
        1 << self.binning.min_shift
    }

    pub fn memory_size(&self) -> usize {
        let names_size: usize = self.contig_names.iter().flatten().map(|name| size_of::<String>() + name.len()).sum();
        let contigs_size: usize = self.contigs.iter().map(ContigIndex::memory_size).sum();
        size_of::<Self>() + names_size + contigs_size + size_of_val(&*self.split_points)
    }

    pub fn list_contigs(&self) -> Vec<IndexContig> {
        let describe_contig = |contig: &ContigIndex| IndexContig {
            number: contig.number,
            extent: contig.extent,
            range: contig.range,
            compressed_size: self.estimate_size(contig.range),
        };
        self.contigs.iter().map(describe_contig).collect()
    }

    /// Returns the bytes that a query of one record's position fetches, on average.
    pub fn estimate_point_read_size(&self, contig_number: u32) -> u64 {
        let Ok(index) = self.contigs.binary_search_by_key(&contig_number, |contig| contig.number) else { return 0 };
        self.contigs[index]
            .estimate_point_read_size(self.binning, &self.split_points, |range| self.estimate_size(range))
    }

    /// Returns [`Self::list_contigs`] with each contig's spelling in the file that has `header`.
    pub fn name_contigs(&self, header: &Header) -> Result<Vec<(String, IndexContig)>> {
        let describe_mismatch = |reason: &str| FormatError::InvalidIndex(format!("{reason}; rebuild the index"));
        let names: HashMap<u32, &String> = match (&header.layout, &self.contig_names) {
            (RecordLayout::Vcf, Some(names)) => (0..).zip(names).collect(),
            (RecordLayout::Vcf, None) => return Err(describe_mismatch("it is a BCF index, and the file is VCF")),
            (_, None) => header.contigs.iter().map(|contig| (contig.number, &contig.name)).collect(),
            (_, Some(_)) => return Err(describe_mismatch("it is a VCF index, and the file is BCF")),
        };
        let name_contig = |contig: IndexContig| match names.get(&contig.number) {
            Some(&name) => Ok((name.clone(), contig)),
            None => Err(describe_mismatch("it has a contig that the file's header lacks")),
        };
        self.list_contigs().into_iter().map(name_contig).collect()
    }

    /// Returns sorted, disjoint ranges that hold every record whose indexed span overlaps `intervals`.
    pub fn query_ranges(&self, contig_number: u32, intervals: &[Interval]) -> Vec<VirtualRange> {
        let mut ranges = Vec::new();
        if let Ok(index) = self.contigs.binary_search_by_key(&contig_number, |contig| contig.number) {
            for &interval in intervals {
                self.contigs[index].append_ranges(self.binning, &self.split_points, interval, &mut ranges);
            }
        }
        coalesce_ranges(ranges, 0)
    }

    /// Returns how far queries must extend left to find the records with `spans`, which are in `range`, at each of
    /// their positions. No split point is inside `range`. The error is a POS at which the index finds no record.
    pub fn measure_left_margin(
        &self,
        contig_number: u32,
        range: VirtualRange,
        spans: impl Iterator<Item = Interval>,
    ) -> Result<u64, u64> {
        let contig =
            self.contigs.binary_search_by_key(&contig_number, |contig| contig.number).map(|index| &self.contigs[index]);
        let rank = self.split_points.partition_point(|&point| point < range.start) as u32;
        let mut found_interval: Option<Interval> = None;
        let mut is_found = |span: Interval| {
            if found_interval.is_some_and(|interval| interval.contains(span)) {
                return true;
            }
            let windows = self.binning.compute_windows(span);
            let is_found = contig.is_ok_and(|contig| contig.is_found_from_each_window(self.binning, &windows, rank));
            if is_found {
                found_interval = Some(self.binning.compute_interval(windows));
            }
            is_found
        };
        let mut left_margin = 0;
        for span in spans {
            if !is_found(span) {
                // An indexer that confuses 0-based and 1-based positions stores the base before POS.
                let mut positions = [span.start, span.start.saturating_sub(1)].into_iter();
                let position =
                    positions.find(|&position| is_found(Interval::new(position, position))).ok_or(span.start)?;
                left_margin = left_margin.max(span.end - position);
            }
        }
        Ok(left_margin)
    }

    /// Returns the file offset at which the records up to `position` end if its window's are evenly spaced,
    /// plus `margin` times the size of that window.
    pub fn interpolate_offset(&self, contig_number: u32, position: u64, margin: f64) -> Option<u64> {
        let window_length = self.get_window_length();
        let find_window_end = |position| {
            Some(self.query_ranges(contig_number, &[Interval::new(position, position)]).last()?.end.block_offset())
        };
        let (start, end) = (find_window_end(position.checked_sub(window_length)?)?, find_window_end(position)?);
        let fraction = ((position - 1) % window_length) as f64 / window_length as f64;
        Some(start + (end.checked_sub(start)? as f64 * (fraction + margin)) as u64)
    }

    /// Returns bytes of a file of `file_size` bytes that hold every block of `range`.
    pub fn get_byte_range(&self, range: VirtualRange, file_size: u64) -> Result<Range<u64>> {
        if range.end > VirtualOffset::new(file_size, 0) || range.start > range.end {
            return Err(FormatError::IndexMismatch { offset: range.end, reason: "the file ends before the offset" });
        }
        Ok(range.start.block_offset()..self.compute_end_byte(range.end).min(file_size))
    }

    /// Returns the record starts that the index names strictly inside `range`.
    pub fn get_split_points(&self, range: VirtualRange) -> &[VirtualOffset] {
        let points = &self.split_points[self.split_points.partition_point(|&point| point <= range.start)..];
        &points[..points.partition_point(|&point| point < range.end)]
    }

    /// Splits `range` at record starts into parts of at least `target_size` bytes, except for the last.
    pub fn split_range(&self, mut range: VirtualRange, target_size: u64) -> Vec<VirtualRange> {
        let mut parts = Vec::new();
        for &point in self.get_split_points(range) {
            let part = VirtualRange::new(range.start, point);
            if part.block_distance() >= target_size {
                parts.push(part);
                range.start = point;
            }
        }
        parts.push(range);
        parts
    }

    /// Returns a file offset at or after the end of the last block that holds data before `end`.
    fn compute_end_byte(&self, end: VirtualOffset) -> u64 {
        let block_offset = end.block_offset();
        if end.data_offset() == 0 {
            return block_offset;
        }
        let next_index = self.split_points.partition_point(|point| point.block_offset() <= block_offset);
        let next_block_offset = self.split_points.get(next_index).map_or(u64::MAX, |point| point.block_offset());
        next_block_offset.min(block_offset + MAX_BLOCK_SIZE as u64)
    }

    fn estimate_size(&self, range: VirtualRange) -> u64 {
        self.compute_end_byte(range.end).saturating_sub(range.start.block_offset())
    }
}

/// Returns an offset that the last block of `range` very probably ends before.
///
/// An index does not store that block's size. VCF text compresses at least 4 times and BCF at least twice in
/// practice, and a decoder that stops early does not need the block. Otherwise it reports truncation.
pub fn estimate_end_byte(range: VirtualRange, layout: &RecordLayout) -> u64 {
    let compression_ratio = if *layout == RecordLayout::Vcf { 4 } else { 2 };
    range.end.block_offset() + MAX_BLOCK_SIZE as u64 / compression_ratio
}

/// Sorts `ranges`, and joins those that overlap, share a block or are at most `max_gap_size` bytes apart.
///
/// The ranges belong to one contig, so a joined gap holds whole records of that contig.
pub fn coalesce_ranges(mut ranges: Vec<VirtualRange>, max_gap_size: u64) -> Vec<VirtualRange> {
    ranges.sort_unstable();
    ranges.dedup_by(|next, previous| {
        let is_joined = VirtualRange::new(previous.end, next.start).block_distance() <= max_gap_size;
        if is_joined {
            previous.end = previous.end.max(next.end);
        }
        is_joined
    });
    ranges
}
