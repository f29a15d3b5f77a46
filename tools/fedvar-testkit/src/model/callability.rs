//! Where the people of a dataset with reference blocks have no call.
//!
//! As in real gVCFs, a genome has about 1,700 changes in each Mb, the median dropout is one base, and two people
//! share about half of their changes.

use fedvar_genome::interval::Interval;

use super::cohort::Dataset;
use super::genome::Contig;
use super::random::Random;

/// A person has at most two dropouts in each aligned slot of this many bases, and none crosses its ends.
pub const DROPOUT_SLOT_LENGTH: u64 = 128;
/// The fraction of slots with a dropout that most people share, and the fraction of people who have it.
const SHARED_SLOT_FRACTION: f64 = 0.08;
const SHARED_PROBABILITY: f64 = 0.85;
const PRIVATE_PROBABILITY: f64 = 0.04;

fn draw_dropout(random: &mut Random, slot_index: u64) -> Interval {
    let length = if random.draw_bool(0.55) { 1 } else { random.draw_log_uniform(2.0, 64.0) as u64 };
    let start = slot_index * DROPOUT_SLOT_LENGTH + random.draw_between(1, DROPOUT_SLOT_LENGTH + 1 - length);
    Interval::new(start, start + length - 1)
}

/// Visits the sample index and the span of each dropout in one slot. The dropouts of a sample can overlap.
pub fn visit_dropouts(contig: &Contig, dataset: &Dataset, slot_index: u64, mut visit: impl FnMut(u32, Interval)) {
    let mut slot_random = contig.dropout_random.derive(slot_index);
    let mut random = slot_random.derive(dataset.index as u64);
    let samples = 0..dataset.sample_count();
    if slot_random.draw_bool(SHARED_SLOT_FRACTION) {
        let span = draw_dropout(&mut slot_random, slot_index);
        random.derive(0).select_values(samples.clone(), SHARED_PROBABILITY).for_each(|sample| visit(sample, span));
    }
    for sample_index in random.derive(1).select_values(samples, PRIVATE_PROBABILITY) {
        visit(sample_index, draw_dropout(&mut random, slot_index));
    }
}
