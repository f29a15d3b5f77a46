//! Measures the cost of a normalization, which the length of its text does not show.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use fedvar_genome::normalize::ContigSequence;

pub(super) struct CountedSequence<'a> {
    pub sequence: &'a dyn ContigSequence,
    pub read_base_count: &'a AtomicUsize,
}

impl ContigSequence for CountedSequence<'_> {
    fn base_count(&self) -> u64 {
        self.sequence.base_count()
    }

    fn get_base(&self, position: u64) -> Option<u8> {
        self.read_base_count.fetch_add(1, Relaxed);
        self.sequence.get_base(position)
    }

    fn read_bases_after(&self, position: u64, length: usize) -> Vec<u8> {
        let bases = self.sequence.read_bases_after(position, length);
        self.read_base_count.fetch_add(bases.len(), Relaxed);
        bases
    }
}
