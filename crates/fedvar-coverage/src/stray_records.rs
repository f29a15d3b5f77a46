//! Finds the contigs whose few records do not show that they were called. A liftover or a mapper leaves such records on
//! a chromosome whose file is missing.

use fedvar_genome::coverage::{MIN_GAP_RECORD_COUNT, RecordDistribution};
use fedvar_genome::gaps::{FileGaps, FileGroup};
use fedvar_genome::interval::complement;

/// The records of a contig are stray if the other contigs predict more than this many times as many.
const MIN_STRAY_RATIO: u64 = 100;
/// A shorter contig can be an unplaced or an alternate one, where few reads map.
const MIN_CONTIG_LENGTH: u64 = 1_000_000;
/// This many stray records cover their extent. The catalog has only rounded positions of fewer.
const MIN_EXTENT_RECORD_COUNT: u64 = 100;

/// The contigs on which the files of some people have enough records for gaps of their own.
#[derive(Default)]
pub(crate) struct GenomeDensity {
    base_count: u64,
    record_count: u64,
}

impl GenomeDensity {
    pub fn add_contig(&mut self, group: &FileGroup) {
        let total = RecordDistribution::sum_parts(group.distributions.iter());
        if let Some(total) = total.filter(|total| total.record_count >= MIN_GAP_RECORD_COUNT) {
            self.base_count = self.base_count.saturating_add(total.positions.base_count());
            self.record_count += total.record_count;
        }
    }

    /// Returns the gaps of `group`, which has the same people, if its records on a contig of `base_count` bases are stray.
    pub fn find_stray_gaps(&self, group: &FileGroup, base_count: u64) -> Option<FileGaps> {
        let total = RecordDistribution::sum_parts(group.distributions.iter())?;
        let expected_count = base_count / self.base_count.checked_div(self.record_count)?.max(1);
        let is_stray = total.record_count < MIN_GAP_RECORD_COUNT
            && base_count > MIN_CONTIG_LENGTH
            && expected_count > MIN_STRAY_RATIO * total.record_count;
        let extent = total.get_extent().filter(|_| total.record_count >= MIN_EXTENT_RECORD_COUNT);
        is_stray.then(|| group.create_gaps(complement(extent.as_slice())))
    }
}
