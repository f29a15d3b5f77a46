//! The bins of one contig, and the offset bounds that narrow a query.

use std::ops::{Range, RangeInclusive};

use fedvar_core::interval::{Interval, MAX_POSITION};

use super::binning::Binning;
use super::coalesce_ranges;
use crate::bgzf::{VirtualOffset, VirtualRange};

/// A bin with at least one chunk, as the file stores it.
pub(super) struct StoredBin {
    pub id: u32,
    /// The CSI `loffset`, or 0.
    pub first_offset: VirtualOffset,
    /// Indexes into [`StoredContig::chunks`], which ascend within the bin.
    pub chunks: Range<u32>,
}

/// A contig with at least one bin, as the file stores it.
pub(super) struct StoredContig {
    pub number: u32,
    /// Ascending by ID.
    pub bins: Vec<StoredBin>,
    pub chunks: Vec<VirtualRange>,
    pub linear_index: Vec<VirtualOffset>,
}

impl StoredContig {
    fn get_chunks(&self, bin: &StoredBin) -> &[VirtualRange] {
        &self.chunks[bin.chunks.start as usize..bin.chunks.end as usize]
    }

    /// Returns whether some `loffset` points before every record of its bin and of that bin's descendants.
    ///
    /// Only a writer that stores the first record that *overlaps* a bin, as htslib does, produces such a
    /// value. Other writers store the first record *assigned* to the bin, which is not a lower bound.
    pub fn has_overlap_offsets(&self, binning: Binning) -> bool {
        self.bins.iter().filter(|bin| bin.first_offset.0 > 0).any(|bin| {
            let windows = binning.compute_bin_windows(bin.id);
            (binning.compute_level(bin.id)..=binning.depth).all(|level| {
                let ids = binning.compute_level_bins(level, &windows);
                let first_bin = self.bins.get(self.bins.partition_point(|other| other.id < *ids.start()));
                first_bin
                    .filter(|other| ids.contains(&other.id))
                    .is_none_or(|other| bin.first_offset < self.get_chunks(other)[0].start)
            })
        })
    }
}

/// A non-decreasing step function from windows to offsets.
#[derive(Debug, Default)]
struct OffsetSteps {
    windows: Box<[u32]>,
    offsets: Box<[VirtualOffset]>,
}

impl OffsetSteps {
    fn new(steps: Vec<(u32, VirtualOffset)>) -> Self {
        let (windows, offsets): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
        Self { windows: windows.into(), offsets: offsets.into() }
    }

    /// Returns the number of steps at or before `window`.
    fn count_steps(&self, window: u32) -> usize {
        self.windows.partition_point(|&step_window| step_window <= window)
    }
}

#[derive(Debug)]
pub(super) struct ContigIndex {
    pub number: u32,
    pub extent: Interval,
    pub range: VirtualRange,
    bin_ids: Box<[u32]>,
    /// The chunks of `bin_ids[n]` are `chunks[chunk_starts[n]..chunk_starts[n + 1]]`.
    chunk_starts: Box<[u32]>,
    chunks: Box<[VirtualRange]>,
    /// No record before a step's offset overlaps the step's window or a later one.
    lower_bounds: OffsetSteps,
    /// Every record from a step's offset on starts in the step's window or a later one.
    upper_bounds: OffsetSteps,
}

impl ContigIndex {
    pub fn new(contig: &StoredContig, binning: Binning, has_overlap_offsets: bool) -> Self {
        let mut chunks = Vec::with_capacity(contig.chunks.len());
        let mut chunk_starts = vec![0];
        let mut lower_bounds: Vec<_> = (0..).zip(contig.linear_index.iter().copied()).collect();
        let mut upper_bounds = Vec::with_capacity(contig.bins.len());
        let (mut first_window, mut last_window) = (u32::MAX, 0);
        for bin in &contig.bins {
            let windows = binning.compute_bin_windows(bin.id);
            (first_window, last_window) = (first_window.min(*windows.start()), last_window.max(*windows.end()));
            chunks.extend(contig.get_chunks(bin));
            chunk_starts.push(chunks.len() as u32);
            upper_bounds.push((*windows.start(), contig.get_chunks(bin)[0].start));
            if has_overlap_offsets {
                lower_bounds.push((*windows.start(), bin.first_offset));
            }
        }
        if let Some(last_linear_window) = contig.linear_index.len().checked_sub(1) {
            last_window = last_window.min(last_linear_window as u32).max(first_window);
        }
        lower_bounds.sort_unstable();
        lower_bounds.dedup_by(|next, previous| next.1 <= previous.1);
        upper_bounds.sort_unstable_by(|left, right| right.cmp(left));
        upper_bounds.dedup_by(|next, previous| next.1 >= previous.1);
        upper_bounds.reverse();
        let extent = binning.compute_interval(first_window..=last_window);
        let offsets = || contig.chunks.iter().flat_map(|chunk| [chunk.start, chunk.end]);
        Self {
            number: contig.number,
            extent: Interval::new(extent.start.min(MAX_POSITION), extent.end.min(MAX_POSITION)),
            range: VirtualRange::new(offsets().min().unwrap_or_default(), offsets().max().unwrap_or_default()),
            bin_ids: contig.bins.iter().map(|bin| bin.id).collect(),
            chunk_starts: chunk_starts.into(),
            chunks: chunks.into(),
            lower_bounds: OffsetSteps::new(lower_bounds),
            upper_bounds: OffsetSteps::new(upper_bounds),
        }
    }

    pub fn memory_size(&self) -> usize {
        let step_count = self.lower_bounds.windows.len() + self.upper_bounds.windows.len();
        size_of::<Self>() + 8 * self.bin_ids.len() + size_of_val(&*self.chunks) + 12 * step_count
    }

    /// Returns the offsets at which a record starts or the contig ends.
    pub fn list_offsets(&self) -> impl Iterator<Item = VirtualOffset> {
        let lower_bounds = self.lower_bounds.offsets.iter().copied();
        (self.chunks.iter().flat_map(|chunk| [chunk.start, chunk.end]))
            .chain(lower_bounds.filter(|offset| (self.range.start..self.range.end).contains(offset)))
    }

    /// Appends the parts of chunks that can hold a record that overlaps `interval`.
    pub fn append_ranges(&self, binning: Binning, interval: Interval, ranges: &mut Vec<VirtualRange>) {
        let windows = binning.compute_windows(interval);
        let bounds = self.compute_bounds(&windows);
        for level in 0..=binning.depth {
            let ids = binning.compute_level_bins(level, &windows);
            let first_index = self.bin_ids.partition_point(|id| id < ids.start());
            let end_index = self.bin_ids.partition_point(|id| id <= ids.end());
            let chunks = &self.chunks[self.chunk_starts[first_index] as usize..self.chunk_starts[end_index] as usize];
            let clamp_chunk =
                |chunk: &VirtualRange| VirtualRange::new(chunk.start.max(bounds.start), chunk.end.min(bounds.end));
            ranges.extend(chunks.iter().map(clamp_chunk).filter(|range| !range.is_empty()));
        }
    }

    fn compute_bounds(&self, windows: &RangeInclusive<u32>) -> VirtualRange {
        let start = self.lower_bounds.offsets[..self.lower_bounds.count_steps(*windows.start())].last();
        let end = self.upper_bounds.offsets.get(self.upper_bounds.count_steps(*windows.end()));
        VirtualRange::new(*start.unwrap_or(&self.range.start), *end.unwrap_or(&self.range.end))
    }

    /// Returns the mean size of a query of one window, over up to 32 evenly spaced occupied windows.
    pub fn estimate_point_read_size(&self, binning: Binning, estimate_size: impl Fn(VirtualRange) -> u64) -> u64 {
        let (lower_windows, upper_windows) = (&self.lower_bounds.windows, &self.upper_bounds.windows);
        let windows = if lower_windows.len() > upper_windows.len() { lower_windows } else { upper_windows };
        let sampled_windows = windows.iter().step_by(windows.len().div_ceil(32).max(1));
        let sample_count = sampled_windows.len().max(1) as u64;
        let estimate_window_size = |&window: &u32| {
            let mut ranges = Vec::new();
            self.append_ranges(binning, binning.compute_interval(window..=window), &mut ranges);
            coalesce_ranges(ranges, 0).into_iter().map(&estimate_size).sum::<u64>()
        };
        sampled_windows.map(estimate_window_size).sum::<u64>() / sample_count
    }
}
