//! The types and the spacing of a file's small variants, which show what it was called for.

use crate::contig::ContigKey;
use crate::coverage::{MIN_GAP_LENGTH, RecordKinds};
use crate::genotype_sample::{GenotypeSample, SnvSampler};
use crate::survey::{ContigSurvey, RecordOutline};

const BUCKET_COUNT: usize = MIN_GAP_LENGTH.ilog2() as usize + 1;
/// A file that was split by type has at most one record of the other type in this many.
const MAX_STRAY_RECORD_PERIOD: u64 = 1000;
/// Fewer distances can be uneven by chance.
const MIN_DISTANCE_COUNT: u64 = 20;
/// A distance is long if it exceeds the median by this power of two.
const LONG_DISTANCE_SHIFT: usize = 5;

/// Describes the records that have [`RecordKinds::SMALL`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordStatistics {
    /// The records with an SNV and no indel. Splitting by type can put a record with both into either file.
    snv_count: u64,
    /// The records with an indel and no SNV.
    indel_count: u64,
    /// By binary logarithm, the distances of up to [`MIN_GAP_LENGTH`] between consecutive positions.
    distance_counts: [u64; BUCKET_COUNT],
    genotypes: SnvSampler,
}

impl RecordStatistics {
    /// `previous_position` is the POS of the previous record.
    #[inline]
    pub(crate) fn add_record(&mut self, record: &RecordOutline, previous_position: Option<u64>) {
        self.snv_count += u64::from(record.has_snv && !record.has_indel);
        self.indel_count += u64::from(record.has_indel && !record.has_snv);
        self.genotypes.add_snv(record.span.start, record.snv_calls);
        let distance = previous_position.map_or(0, |position| record.span.start.saturating_sub(position));
        if (1..=MIN_GAP_LENGTH).contains(&distance) {
            self.distance_counts[distance.ilog2() as usize] += 1;
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.snv_count += other.snv_count;
        self.indel_count += other.indel_count;
        self.genotypes.merge(&other.genotypes);
        self.distance_counts.iter_mut().zip(other.distance_counts).for_each(|(total, count)| *total += count);
    }

    /// Returns whether most bases between nearby records are in long distances, as the introns of an exome are.
    fn is_clustered(&self) -> bool {
        let distance_count: u64 = self.distance_counts.iter().sum();
        let counts = self.distance_counts.iter().scan(0, |total, count| {
            *total += count;
            Some(*total)
        });
        let median_bucket = counts.take_while(|&count| 2 * count < distance_count).count();
        let lengths = self.distance_counts.iter().enumerate().map(|(bucket, count)| count << bucket);
        distance_count >= MIN_DISTANCE_COUNT
            && 2 * lengths.clone().skip(median_bucket + LONG_DISTANCE_SHIFT).sum::<u64>() > lengths.sum()
    }
}

/// Returns the sample of the file that has `contigs`. It is empty if they were read from a summary.
pub fn sample_genotypes<'a>(contigs: impl Iterator<Item = (&'a ContigKey, &'a ContigSurvey)>) -> GenotypeSample {
    GenotypeSample::from_contigs(
        contigs.filter_map(|(key, survey)| Some((key, &survey.statistics.as_ref()?.genotypes))),
    )
}

/// Returns the kinds that only a whole file has. They are unknown if `surveys` are empty or were read from a summary.
pub fn classify_file<'a>(surveys: impl IntoIterator<Item = &'a ContigSurvey>) -> RecordKinds {
    let (mut total, mut kinds) = (RecordStatistics::default(), RecordKinds::default());
    for survey in surveys.into_iter().filter(|survey| survey.distribution.is_some()) {
        let Some(statistics) = &survey.statistics else { return RecordKinds::default() };
        total.merge(statistics);
        kinds = RecordKinds::CLASSIFIED;
    }
    for (kind, is_present) in [
        (RecordKinds::ONLY_INDELS, MAX_STRAY_RECORD_PERIOD * total.snv_count < total.indel_count),
        (RecordKinds::ONLY_SNVS, MAX_STRAY_RECORD_PERIOD * total.indel_count < total.snv_count),
        (RecordKinds::CLUSTERED, total.is_clustered()),
    ] {
        if is_present {
            kinds.insert(kind);
        }
    }
    kinds
}
