//! The bins of one contig, and the offset bounds that narrow a query.

use std::ops::{Range, RangeInclusive};

use fedvar_genome::interval::{Interval, MAX_POSITION};

use super::binning::Binning;
use super::coalesce_ranges;
use super::packed::PackedArray;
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

/// The arrays of a [`ContigIndex`] before its offsets are replaced by their ranks.
pub(super) struct UnpackedContig {
    number: u32,
    extent: Interval,
    range: VirtualRange,
    bin_ids: Vec<u32>,
    chunk_starts: Vec<u32>,
    chunks: Vec<VirtualRange>,
    lower_bounds: Vec<(u32, VirtualOffset)>,
    upper_bounds: Vec<(u32, VirtualOffset)>,
}

impl UnpackedContig {
    pub fn new(contig: &StoredContig, binning: Binning, has_overlap_offsets: bool) -> Self {
        let mut chunks: Vec<VirtualRange> = Vec::with_capacity(contig.chunks.len());
        let mut chunk_starts = vec![0];
        let mut lower_bounds: Vec<_> = (0..).zip(contig.linear_index.iter().copied()).collect();
        let mut upper_bounds = Vec::with_capacity(contig.bins.len());
        let (mut first_window, mut last_window) = (u32::MAX, 0);
        for bin in &contig.bins {
            let windows = binning.compute_bin_windows(bin.id);
            (first_window, last_window) = (first_window.min(*windows.start()), last_window.max(*windows.end()));
            // A running maximum keeps the union of the bin's chunks, and makes their ends ascend.
            let mut end = VirtualOffset::default();
            for chunk in contig.get_chunks(bin) {
                end = end.max(chunk.end);
                chunks.push(VirtualRange::new(chunk.start, end));
            }
            chunk_starts.push(chunks.len() as u32);
            upper_bounds.push((*windows.start(), contig.get_chunks(bin)[0].start));
            if has_overlap_offsets {
                lower_bounds.push((*windows.start(), bin.first_offset));
            }
        }
        if let Some(last_linear_window) = contig.linear_index.len().checked_sub(1) {
            last_window = last_window.min(last_linear_window as u32).max(first_window);
        }
        let offsets = || chunks.iter().flat_map(|chunk| [chunk.start, chunk.end]);
        let range = VirtualRange::new(offsets().min().unwrap_or_default(), offsets().max().unwrap_or_default());
        lower_bounds.iter_mut().for_each(|(_, offset)| *offset = range.start.max(*offset));
        lower_bounds.sort_unstable();
        lower_bounds.dedup_by(|next, previous| next.1 <= previous.1);
        upper_bounds.sort_unstable_by(|left, right| right.cmp(left));
        upper_bounds.dedup_by(|next, previous| next.1 >= previous.1);
        upper_bounds.reverse();
        let extent = binning.compute_interval(first_window..=last_window);
        Self {
            number: contig.number,
            extent: Interval::new(extent.start.min(MAX_POSITION), extent.end.min(MAX_POSITION)),
            range,
            bin_ids: contig.bins.iter().map(|bin| bin.id).collect(),
            chunk_starts,
            chunks,
            lower_bounds,
            upper_bounds,
        }
    }

    /// Returns the offsets at which a record starts or the contig ends.
    pub fn list_offsets(&self) -> impl Iterator<Item = VirtualOffset> {
        let lower_bounds = self.lower_bounds.iter().map(|&(_, offset)| offset);
        self.chunks.iter().flat_map(|chunk| [chunk.start, chunk.end]).chain(lower_bounds)
    }

    /// `points` is sorted, and holds every offset of [`Self::list_offsets`].
    pub fn pack(self, points: &[VirtualOffset]) -> ContigIndex {
        let find_rank = |offset: VirtualOffset| points.partition_point(|&point| point < offset) as u32;
        let pack_steps = |steps: &[(u32, VirtualOffset)]| OffsetSteps {
            windows: PackedArray::new(steps.iter().map(|&(window, _)| window)),
            ranks: PackedArray::new(steps.iter().map(|&(_, offset)| find_rank(offset))),
        };
        ContigIndex {
            number: self.number,
            extent: self.extent,
            range: self.range,
            bin_ids: PackedArray::new(self.bin_ids),
            chunk_starts: PackedArray::new(self.chunk_starts),
            start_ranks: PackedArray::new(self.chunks.iter().map(|chunk| find_rank(chunk.start))),
            end_ranks: PackedArray::new(self.chunks.iter().map(|chunk| find_rank(chunk.end))),
            lower_bounds: pack_steps(&self.lower_bounds),
            upper_bounds: pack_steps(&self.upper_bounds),
        }
    }
}

/// A non-decreasing step function from windows to offsets.
#[derive(Debug)]
struct OffsetSteps {
    windows: PackedArray,
    ranks: PackedArray,
}

impl OffsetSteps {
    /// Returns the number of steps at or before `window`.
    fn count_steps(&self, window: u32) -> usize {
        self.windows.partition_point(0..self.windows.len(), |step_window| step_window <= window)
    }
}

/// Each offset is stored as its rank among the index's split points, which packs into about a byte.
#[derive(Debug)]
pub(super) struct ContigIndex {
    pub number: u32,
    pub extent: Interval,
    pub range: VirtualRange,
    bin_ids: PackedArray,
    /// The chunks of bin `n` are those from `chunk_starts[n]` to `chunk_starts[n + 1]`.
    chunk_starts: PackedArray,
    /// By chunk. Both ascend within a bin.
    start_ranks: PackedArray,
    end_ranks: PackedArray,
    /// No record before a step's offset overlaps the step's window or a later one.
    lower_bounds: OffsetSteps,
    /// Every record from a step's offset on starts in the step's window or a later one.
    upper_bounds: OffsetSteps,
}

impl ContigIndex {
    pub fn memory_size(&self) -> usize {
        let bounds =
            [&self.lower_bounds, &self.upper_bounds].into_iter().flat_map(|steps| [&steps.windows, &steps.ranks]);
        let arrays = [&self.bin_ids, &self.chunk_starts, &self.start_ranks, &self.end_ranks].into_iter().chain(bounds);
        size_of::<Self>() + arrays.map(PackedArray::memory_size).sum::<usize>()
    }

    /// Appends the parts of chunks that can hold a record that overlaps `interval`.
    pub fn append_ranges(
        &self,
        binning: Binning,
        points: &[VirtualOffset],
        interval: Interval,
        ranges: &mut Vec<VirtualRange>,
    ) {
        let windows = binning.compute_windows(interval);
        let bounds = self.compute_bounds(&windows);
        for level in 0..=binning.depth {
            let (ids, bin_count) = (binning.compute_level_bins(level, &windows), self.bin_ids.len());
            let first_bin = self.bin_ids.partition_point(0..bin_count, |id| id < *ids.start());
            for bin in (first_bin..bin_count).take_while(|&bin| self.bin_ids.get(bin) <= *ids.end()) {
                let chunks = self.chunk_starts.get(bin) as usize..self.chunk_starts.get(bin + 1) as usize;
                let first_chunk = self.end_ranks.partition_point(chunks.clone(), |rank| rank <= bounds.start);
                for chunk in (first_chunk..chunks.end).take_while(|&chunk| self.start_ranks.get(chunk) < bounds.end) {
                    let (start, end) =
                        (self.start_ranks.get(chunk).max(bounds.start), self.end_ranks.get(chunk).min(bounds.end));
                    ranges
                        .extend((start < end).then(|| VirtualRange::new(points[start as usize], points[end as usize])));
                }
            }
        }
    }

    /// Returns whether a query of any one of `windows` reads the records from the split point `rank` to the next.
    pub fn is_found_from_each_window(&self, binning: Binning, windows: &RangeInclusive<u32>, rank: u32) -> bool {
        let is_in_bin = |id: u32| {
            let bin = self.bin_ids.partition_point(0..self.bin_ids.len(), |other_id| other_id < id);
            if bin == self.bin_ids.len() || self.bin_ids.get(bin) != id {
                return false;
            }
            let chunks = self.chunk_starts.get(bin) as usize..self.chunk_starts.get(bin + 1) as usize;
            let chunk = self.end_ranks.partition_point(chunks.clone(), |end_rank| end_rank <= rank);
            chunk < chunks.end && self.start_ranks.get(chunk) <= rank
        };
        let is_in_bounds = |window: &u32| self.compute_bounds(&(*window..=*window)).contains(&rank);
        let mut level_bins = (0..=binning.depth).rev().map(|level| binning.compute_level_bins(level, windows));
        is_in_bounds(windows.start())
            && is_in_bounds(windows.end())
            && level_bins.any(|ids| ids.start() == ids.end() && is_in_bin(*ids.start()))
    }

    fn compute_bounds(&self, windows: &RangeInclusive<u32>) -> Range<u32> {
        let (lower_bounds, upper_bounds) = (&self.lower_bounds, &self.upper_bounds);
        let lower_step = lower_bounds.count_steps(*windows.start()).checked_sub(1);
        let upper_step = Some(upper_bounds.count_steps(*windows.end())).filter(|&step| step < upper_bounds.ranks.len());
        lower_step.map_or(0, |step| lower_bounds.ranks.get(step))
            ..upper_step.map_or(u32::MAX, |step| upper_bounds.ranks.get(step))
    }

    /// Returns the mean size of a query of one window, over up to 32 evenly spaced occupied windows.
    pub fn estimate_point_read_size(
        &self,
        binning: Binning,
        points: &[VirtualOffset],
        estimate_size: impl Fn(VirtualRange) -> u64,
    ) -> u64 {
        let (lower_windows, upper_windows) = (&self.lower_bounds.windows, &self.upper_bounds.windows);
        let windows = if lower_windows.len() > upper_windows.len() { lower_windows } else { upper_windows };
        let sampled_windows =
            (0..windows.len()).step_by(windows.len().div_ceil(32).max(1)).map(|step| windows.get(step));
        let sample_count = sampled_windows.len().max(1) as u64;
        let estimate_window_size = |window: u32| {
            let mut ranges = Vec::new();
            self.append_ranges(binning, points, binning.compute_interval(window..=window), &mut ranges);
            coalesce_ranges(ranges, 0).into_iter().map(&estimate_size).sum::<u64>()
        };
        sampled_windows.map(estimate_window_size).sum::<u64>() / sample_count
    }
}
