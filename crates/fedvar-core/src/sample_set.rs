//! Sets of a dataset's samples.

use serde::{Deserialize, Serialize};

/// A bitmap over dataset sample numbers. It stays in memory and is never written to disk or logs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SampleSet(Vec<u64>);

impl SampleSet {
    pub fn insert(&mut self, sample_number: u32) {
        let word_index = sample_number as usize / 64;
        if word_index >= self.0.len() {
            self.0.resize(word_index + 1, 0);
        }
        self.0[word_index] |= 1 << (sample_number % 64);
    }

    pub fn insert_all(&mut self, other: &Self) {
        if other.0.len() > self.0.len() {
            self.0.resize(other.0.len(), 0);
        }
        self.0.iter_mut().zip(&other.0).for_each(|(word, other_word)| *word |= other_word);
    }

    pub fn count_samples(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }
}

impl std::fmt::Debug for SampleSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SampleSet({} samples)", self.count_samples())
    }
}
