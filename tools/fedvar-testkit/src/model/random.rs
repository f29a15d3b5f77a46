//! The model's random numbers.
//!
//! `rand` does not keep its generators and distributions stable between versions, and the model
//! must reproduce files that an earlier build wrote.

use std::ops::Range;

/// SplitMix64. Seeding costs one multiplication round, so each locus can have its own stream.
#[derive(Clone, Copy, Debug)]
pub struct Random(u64);

/// Separates the streams that derive from one seed.
#[derive(Clone, Copy)]
pub enum Stream {
    Bases,
    Repeats,
    Genes,
    Loci,
    Alleles,
    Frequency,
    Carriers,
    Record,
    SampleFields,
    Cohort,
    Traffic,
    Pool,
    Dropouts,
    Sheet,
}

impl Random {
    pub fn new(seed: u64, stream: Stream) -> Self {
        Self(seed).derive(stream as u64)
    }

    /// Returns an independent generator for `key`.
    #[inline]
    pub fn derive(self, key: u64) -> Self {
        Self(Self(self.0 ^ key.wrapping_mul(0xd6e8_feb8_6659_fd93)).draw_bits())
    }

    #[inline]
    pub fn draw_bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }

    #[inline]
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.draw_bits()) * u128::from(bound)) >> 64) as u64
    }

    pub fn draw_between(&mut self, min: u64, max: u64) -> u64 {
        min + self.draw_below(max - min + 1)
    }

    pub fn draw_item<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.draw_below(items.len() as u64) as usize]
    }

    /// Returns a uniform value in (0, 1].
    #[inline]
    pub fn draw_fraction(&mut self) -> f64 {
        ((self.draw_bits() >> 11) + 1) as f64 / (1u64 << 53) as f64
    }

    #[inline]
    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.draw_fraction() <= probability
    }

    pub fn draw_log_uniform(&mut self, min: f64, max: f64) -> f64 {
        min * (max / min).powf(self.draw_fraction())
    }

    /// Returns an index with a probability proportional to its weight.
    pub fn draw_weighted_index(&mut self, weights: impl ExactSizeIterator<Item = f64> + Clone) -> usize {
        let mut remainder = self.draw_fraction() * weights.clone().sum::<f64>();
        let last_index = weights.len() - 1;
        let is_reached = |weight: f64| {
            remainder -= weight;
            remainder <= 0.0
        };
        weights.into_iter().position(is_reached).unwrap_or(last_index)
    }

    /// Selects each value of `range` with `probability`, at a cost proportional to the selected count.
    pub fn select_values(mut self, range: Range<u32>, probability: f64) -> impl Iterator<Item = u32> {
        let gap_scale = 1.0 / (1.0 - probability).ln();
        let mut next_value = u64::from(range.start);
        std::iter::from_fn(move || {
            let value = next_value + (self.draw_fraction().ln() * gap_scale) as u64;
            next_value = value + 1;
            (value < u64::from(range.end)).then_some(value as u32)
        })
    }
}
