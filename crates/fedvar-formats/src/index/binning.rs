//! The bin hierarchy that TBI and CSI share (CSI specification, version 1).

use std::ops::RangeInclusive;

use fedvar_genome::interval::Interval;

/// A window is the interval of one leaf bin. Level 0 is the root, and level `depth` holds the leaves.
#[derive(Clone, Copy, Debug)]
pub(super) struct Binning {
    pub min_shift: u32,
    pub depth: u32,
}

const fn compute_first_bin(level: u32) -> u64 {
    ((1 << (3 * level)) - 1) / 7
}

impl Binning {
    pub const TBI: Self = Self { min_shift: 14, depth: 5 };

    /// Returns `None` unless bin IDs fit in 32 bits and coordinates in 62.
    pub fn new(min_shift: u32, depth: u32) -> Option<Self> {
        (depth <= 10 && min_shift <= 62 - 3 * depth).then_some(Self { min_shift, depth })
    }

    pub fn bin_count(self) -> u32 {
        compute_first_bin(self.depth + 1) as u32
    }

    /// Returns the ID of the bin that holds a contig's offset range and record count.
    pub fn pseudo_bin(self) -> u32 {
        self.bin_count() + 1
    }

    pub fn window_count(self) -> u64 {
        1 << (3 * self.depth)
    }

    /// Returns the windows that `interval` overlaps, clamped to the last window. POS 0 is in window 0.
    pub fn compute_windows(self, interval: Interval) -> RangeInclusive<u32> {
        let compute_window =
            |position: u64| (position.saturating_sub(1) >> self.min_shift).min(self.window_count() - 1) as u32;
        compute_window(interval.start)..=compute_window(interval.end.max(interval.start))
    }

    pub fn compute_interval(self, windows: RangeInclusive<u32>) -> Interval {
        let start = if *windows.start() == 0 { 0 } else { (u64::from(*windows.start()) << self.min_shift) + 1 };
        Interval::new(start, (u64::from(*windows.end()) + 1) << self.min_shift)
    }

    /// Returns the bins of `level` that overlap `windows`.
    pub fn compute_level_bins(self, level: u32, windows: &RangeInclusive<u32>) -> RangeInclusive<u32> {
        let compute_bin = |window: u32| compute_first_bin(level) as u32 + (window >> (3 * (self.depth - level)));
        compute_bin(*windows.start())..=compute_bin(*windows.end())
    }

    /// Returns the smallest bin that contains `windows`.
    pub fn find_containing_bin(self, windows: &RangeInclusive<u32>) -> u32 {
        let mut level_bins = (0..=self.depth).rev().map(|level| self.compute_level_bins(level, windows));
        level_bins.find(|bins| bins.start() == bins.end()).map_or(0, |bins| *bins.start())
    }

    pub fn compute_level(self, bin: u32) -> u32 {
        (7 * u64::from(bin) + 1).ilog2() / 3
    }

    /// Returns the windows of `bin`, which is less than `bin_count`.
    pub fn compute_bin_windows(self, bin: u32) -> RangeInclusive<u32> {
        let level = self.compute_level(bin);
        let shift = 3 * (self.depth - level);
        let first_window = (bin - compute_first_bin(level) as u32) << shift;
        first_window..=first_window + ((1 << shift) - 1)
    }
}
