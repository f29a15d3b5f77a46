//! Derives a dataset's contigs and sample numbers from the inspections of its files.

use std::collections::{BTreeMap, HashMap};

use crate::Digest;
use crate::dataset::{DatasetContig, SampleNumbering};
use crate::file::FileContig;
use crate::inspection::{InspectedFile, NameHash, ReadSizes};
use crate::task::MIN_RIGHT_MARGIN;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals};

/// A shard has at least this many compressed bytes on average, and fewer than twice as many.
const MIN_SHARD_SIZE: u64 = 1 << 20;
const MAX_SHARD_SHIFT: u8 = 32;

/// Numbers the people of a dataset in the order in which it first sees them.
#[derive(Default)]
pub struct SampleNumberer {
    numbers: HashMap<NameHash, u32>,
    /// By person number.
    pub people: Vec<NameHash>,
    pub numberings: BTreeMap<Digest, SampleNumbering>,
}

impl SampleNumberer {
    /// Adds the people of a file's columns, unless a list with `digest` was added before.
    pub fn add_sample_list(&mut self, digest: Digest, people: &[NameHash]) {
        self.numberings.entry(digest).or_insert_with(|| {
            let assign_number = |&person| {
                *self.numbers.entry(person).or_insert_with(|| {
                    self.people.push(person);
                    self.people.len() as u32 - 1
                })
            };
            let numbers: Vec<u32> = people.iter().map(assign_number).collect();
            if numbers.is_sorted_by(|previous, next| previous + 1 == *next) {
                SampleNumbering::Consecutive { first_number: numbers.first().copied().unwrap_or(0) }
            } else {
                SampleNumbering::Explicit(numbers)
            }
        });
    }
}

/// Returns the contigs on which some of `files` has a record.
pub fn combine_contigs(files: &[InspectedFile], has_reference: bool) -> BTreeMap<ContigKey, DatasetContig> {
    let mut parts_by_contig: BTreeMap<&ContigKey, Vec<ContigPart<'_>>> = BTreeMap::new();
    for file in files {
        for (contig, &sizes) in file.entry.contigs.iter().zip(&file.measurements.read_sizes) {
            let is_summarized = file.entry.summary.is_some() && contig.moved_region.is_none();
            parts_by_contig.entry(&contig.key).or_default().push(ContigPart { contig, sizes, is_summarized });
        }
    }
    parts_by_contig.into_iter().map(|(key, parts)| (key.clone(), combine_parts(&parts, has_reference))).collect()
}

impl DatasetContig {
    /// Describes a contig of a dataset's summary.
    pub fn for_summary(name: String, extent: Interval, sizes: ReadSizes) -> Self {
        Self {
            name,
            extent,
            compressed_size: sizes.scan_size,
            point_read_size: sizes.point_size,
            point_read_count: 1,
            shard_shift: compute_shift(extent.base_count(), sizes.scan_size, MIN_SHARD_SIZE),
            right_margin: 0,
            is_summarized: true,
            gaps: Vec::new(),
            is_targets_only: false,
        }
    }

    /// Describes a contig without records, on which a single-sample file has targets.
    pub fn for_targets(key: &ContigKey) -> Self {
        let sizes = ReadSizes { source_point_size: 0, point_size: 0, scan_size: 0 };
        Self { is_targets_only: true, ..Self::for_summary(key.to_string(), Interval::new(1, 1), sizes) }
    }
}

/// One file's records on one contig.
struct ContigPart<'a> {
    contig: &'a FileContig,
    sizes: ReadSizes,
    is_summarized: bool,
}

fn combine_parts(parts: &[ContigPart<'_>], has_reference: bool) -> DatasetContig {
    let covered_intervals = merge_intervals(parts.iter().map(|part| part.contig.extent).collect());
    let covered_base_count: u64 = covered_intervals.iter().map(|interval| interval.base_count()).sum();
    let extent = covered_intervals.into_iter().fold(parts[0].contig.extent, Interval::enclose);
    // A position is in a file with a probability that is the file's share of the covered bases.
    let average_size = |get_size: fn(ReadSizes) -> u64| {
        let weigh_size = |part: &ContigPart<'_>| get_size(part.sizes) as f64 * part.contig.extent.base_count() as f64;
        (parts.iter().map(weigh_size).sum::<f64>() / covered_base_count as f64).ceil() as u64
    };
    let default_margin = if has_reference { MIN_RIGHT_MARGIN } else { 0 };
    let right_margin = parts.iter().map(|part| part.contig.max_left_shift.unwrap_or(default_margin)).fold(0, u64::max);
    let source_size = parts.iter().map(|part| part.contig.compressed_size).sum();
    // A shard also reads its margin, and about one point read, outside its bounds.
    let min_shard_size = MIN_SHARD_SIZE.max(4 * average_size(|sizes| sizes.source_point_size));
    let shard_shift = compute_shift(covered_base_count, source_size, min_shard_size)
        .max(compute_shift(8 * right_margin.min(MIN_RIGHT_MARGIN), 1, 1))
        // Files that lie far apart must not make a scan visit mostly empty shards.
        .max(compute_shift(extent.base_count(), source_size, MIN_SHARD_SIZE / 64));
    let (key, mut names) = (&parts[0].contig.key, parts.iter().map(|part| part.contig.name.as_str()));
    DatasetContig {
        name: names.find(|name| ContigKey::new(name) == *key).unwrap_or(key.as_str()).into(),
        extent,
        compressed_size: parts.iter().map(|part| part.sizes.scan_size).sum(),
        point_read_size: average_size(|sizes| sizes.point_size),
        point_read_count: average_size(|_| 1) as u32,
        shard_shift,
        right_margin,
        is_summarized: parts.iter().all(|part| part.is_summarized),
        gaps: Vec::new(),
        is_targets_only: false,
    }
}

/// Returns the least shift whose windows have `min_size` of the `total_size` bytes of `base_count` bases.
fn compute_shift(base_count: u64, total_size: u64, min_size: u64) -> u8 {
    let window_base_count = (u128::from(base_count) * u128::from(min_size)).div_ceil(total_size.max(1).into());
    window_base_count.next_power_of_two().ilog2().min(MAX_SHARD_SHIFT.into()) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_has_one_number_in_every_list() {
        let mut samples = SampleNumberer::default();
        for names in [b"ab".as_slice(), b"cd", b"dae", b"ab"] {
            samples.add_sample_list([names[0]; 32], &names.iter().map(|&name| [name; 16]).collect::<Vec<_>>());
        }
        assert_eq!(samples.people, b"abcde".map(|name| [name; 16]));
        assert_eq!(samples.numberings[&[b'a'; 32]], SampleNumbering::Consecutive { first_number: 0 });
        assert_eq!(samples.numberings[&[b'c'; 32]], SampleNumbering::Consecutive { first_number: 2 });
        assert_eq!(samples.numberings[&[b'd'; 32]], SampleNumbering::Explicit(vec![3, 0, 4]));
    }

    #[test]
    fn shift_rounds_up_to_min_size() {
        assert_eq!(compute_shift(1 << 20, 1 << 24, 1 << 20), 16);
        assert_eq!(compute_shift(1 << 20, (1 << 24) - 1, 1 << 20), 17);
        assert_eq!(compute_shift(1 << 48, 0, 1 << 20), MAX_SHARD_SHIFT);
    }
}
