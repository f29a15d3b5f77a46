//! Finds files that would cover loci which were never sequenced: a panel or an exome without targets, or with the
//! targets of another assembly. Registration refuses them, whether it reads the files or their summary.

use std::collections::BTreeMap;
use std::fmt;

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{MIN_GAP_LENGTH, RecordDistribution, join_clusters};
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};
use fedvar_genome::survey::PositionSample;
use serde::{Deserialize, Serialize};

use crate::Targets;

/// One person's genome has a variant in about 700 bases, and an exome one in 30,000 or more.
const MAX_MEAN_DISTANCE: u64 = 3000;
/// The same limit for files of only indels.
const MAX_MEAN_INDEL_DISTANCE: u64 = 30_000;
/// A record this near to a target is on target, and one within [`FLANK_LENGTH`] is in its flank.
const TARGET_MARGIN: u64 = 100;
const FLANK_LENGTH: u64 = 2000;
/// Fewer sampled records can all be off target by chance.
const MIN_SAMPLED_RECORD_COUNT: u64 = 10;
/// Targets fit if they contain one record in this many.
const MAX_ON_TARGET_PERIOD: u64 = 10;
/// They also fit if they contain this many sampled records, at [`MIN_ENRICHMENT`] times the density of their flanks.
const MIN_ENRICHED_RECORD_COUNT: u64 = 5;
const MIN_ENRICHMENT: u64 = 3;
/// Records at this many times as many loci can include those of the targets, as an exome includes a virtual panel.
const MIN_SUPERSET_RATIO: u64 = 5;

/// Why the files of some people are no whole genomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DensityFault {
    /// The files would cover this many bases for each record.
    Sparse(u64),
    Clustered,
}

impl fmt::Display for DensityFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sparse(distance) => write!(formatter, "it has one record in {distance} bases"),
            Self::Clustered => formatter.write_str("its records lie in clusters"),
        }
    }
}

/// Sums the records of the files of one set of people over their contigs.
#[derive(Default)]
pub struct DensityCounter {
    record_count: u64,
    clustered_record_count: u64,
    /// The bases outside the gaps.
    covered_length: u64,
    /// The bases in or near a cluster of records.
    occupied_length: u64,
}

impl DensityCounter {
    /// `base_count` is the contig's length. `clustered_record_count` counts the records of clustered files.
    pub fn add_contig(&mut self, records: &RecordDistribution, clustered_record_count: u64, base_count: Option<u64>) {
        let base_count = base_count.unwrap_or(0).max(records.get_extent().map_or(0, |extent| extent.end));
        let covered_length = base_count.saturating_sub(count_bases(&records.find_gaps(Some(base_count))));
        let occupied_length = count_bases(&records.clusters) + MIN_GAP_LENGTH * records.clusters.len() as u64;
        self.record_count = self.record_count.saturating_add(records.record_count);
        self.clustered_record_count += clustered_record_count;
        self.covered_length = self.covered_length.saturating_add(covered_length);
        self.occupied_length = self.occupied_length.saturating_add(occupied_length.min(covered_length));
    }

    pub fn find_fault(&self, has_only_indels: bool) -> Option<DensityFault> {
        let distance = self.covered_length.checked_div(self.record_count)?;
        if distance > if has_only_indels { MAX_MEAN_INDEL_DISTANCE } else { MAX_MEAN_DISTANCE } {
            return Some(DensityFault::Sparse(distance));
        }
        let is_clustered =
            self.occupied_length / 2 < self.covered_length / 3 || self.clustered_record_count > self.record_count / 2;
        is_clustered.then_some(DensityFault::Clustered)
    }
}

/// Much of a genome's Y has no calls, and its MT has few, so they are judged only where no other contig has records.
pub fn shows_density(key: &ContigKey) -> bool {
    !matches!(key.as_str(), "Y" | "MT")
}

/// Returns the length of a human contig, for an assembly without a reference. GRCh37 differs by under 5%.
pub fn get_human_length(key: &ContigKey) -> Option<u64> {
    HumanAssembly::Grch38.get_contig_length(key)
}

/// Why registration can refuse one file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileFaults {
    /// See [`CoverageFindings::partial_file`] and [`CoverageFindings::partial_human_file`].
    pub density_faults: [Option<DensityFault>; 2],
    pub is_mistargeted: bool,
}

/// The files that registration can refuse, each by its index in the manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CoverageFindings {
    /// A file without its own targets that is no whole genome.
    pub partial_file: Option<(usize, DensityFault)>,
    /// Replaces `partial_file` in a human assembly without a reference.
    pub partial_human_file: Option<(usize, DensityFault)>,
    /// A file whose own targets do not fit its records.
    pub mistargeted_file: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CoverageError {
    #[error(
        "{subject} seems to be a panel or an exome, because {fault}; set targets_path (--targets), or whole_genome \
         (--whole-genome) if it covers whole genomes, or assay to listed (--assay listed) for an array"
    )]
    MissingTargets { subject: String, fault: DensityFault },
    #[error(
        "{subject} has almost no record in its targets; check that targets_path has the coordinates of the dataset's \
         assembly, or set whole_genome (--whole-genome) if every target was sequenced"
    )]
    MisplacedTargets { subject: String },
}

impl FromIterator<(usize, FileFaults)> for CoverageFindings {
    fn from_iter<I: IntoIterator<Item = (usize, FileFaults)>>(files: I) -> Self {
        files.into_iter().fold(Self::default(), |total, (index, faults)| Self {
            partial_file: total.partial_file.or(Some(index).zip(faults.density_faults[0])),
            partial_human_file: total.partial_human_file.or(Some(index).zip(faults.density_faults[1])),
            mistargeted_file: total.mistargeted_file.or(faults.is_mistargeted.then_some(index)),
        })
    }
}

impl CoverageFindings {
    pub fn add_partial_file(&mut self, file: Option<(usize, DensityFault)>) {
        (self.partial_file, self.partial_human_file) = (self.partial_file.or(file), self.partial_human_file.or(file));
    }

    /// `samples` are those of the files without their own targets, to which `targets`, the dataset's, apply.
    pub fn check_files(
        &self,
        has_human_lengths: bool,
        targets: Option<&Targets>,
        samples: &PositionSamples,
        describe_file: impl Fn(usize) -> String,
    ) -> Result<(), CoverageError> {
        let partial_file = if has_human_lengths { self.partial_human_file } else { self.partial_file };
        let mistargeted_file = match (partial_file, targets) {
            (Some((index, fault)), None) => {
                return Err(CoverageError::MissingTargets { subject: describe_file(index), fault });
            }
            (Some((index, _)), Some(targets)) if !samples.fits_targets(targets) => Some(index),
            _ => self.mistargeted_file,
        };
        mistargeted_file.map_or(Ok(()), |index| Err(CoverageError::MisplacedTargets { subject: describe_file(index) }))
    }
}

/// By contig, a sample of the records of some files.
#[derive(Clone, Debug, Default)]
pub struct PositionSamples(BTreeMap<ContigKey, PositionSample>);

impl PositionSamples {
    pub fn add_sample(&mut self, key: &ContigKey, sample: &PositionSample) {
        self.0.entry(key.clone()).or_default().merge(sample);
    }

    /// Returns false if the records, which are no whole genome's, lie elsewhere than `targets` that are not empty.
    pub fn fits_targets(&self, targets: &Targets) -> bool {
        let extend_targets = |intervals: &[Interval], length| {
            merge_intervals(intervals.iter().map(|target| target.extend_left(length).extend_right(length)).collect())
        };
        let level = self.0.values().map(PositionSample::get_level).max().unwrap_or(0);
        let (mut record_count, mut locus_count) = (0, 0);
        // For the targets, and for the targets with their flanks.
        let (mut inside_counts, mut lengths) = ([0; 2], [0; 2]);
        for (key, sample) in &self.0 {
            let records: Vec<_> = sample.iter_positions(level).map(|start| Interval::new(start, start)).collect();
            for (index, length) in [TARGET_MARGIN, FLANK_LENGTH].into_iter().enumerate() {
                let intervals = extend_targets(targets.get(key).map_or(&[], Vec::as_slice), length);
                inside_counts[index] +=
                    records.iter().filter(|&&record| overlaps_any(&intervals, record)).count() as u64;
                lengths[index] += u128::from(count_bases(&intervals));
            }
            record_count += records.len() as u64;
            locus_count += join_clusters(records).len() as u64;
        }
        let target_locus_count: u64 = targets.values().map(|list| join_clusters(list.clone()).len() as u64).sum();
        let (flank_count, flank_length) = (inside_counts[1] - inside_counts[0], lengths[1] - lengths[0]);
        let is_enriched = inside_counts[0] >= MIN_ENRICHED_RECORD_COUNT
            && u128::from(inside_counts[0]) * flank_length
                >= u128::from(MIN_ENRICHMENT * (flank_count + 1)) * lengths[0];
        record_count < MIN_SAMPLED_RECORD_COUNT
            || targets.is_empty()
            || MAX_ON_TARGET_PERIOD * inside_counts[0] >= record_count
            || is_enriched
            || locus_count > MIN_SUPERSET_RATIO * target_locus_count
    }
}

fn count_bases(intervals: &[Interval]) -> u64 {
    intervals.iter().map(|interval| interval.base_count()).sum()
}
