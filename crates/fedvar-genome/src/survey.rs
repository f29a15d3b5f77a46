//! What one pass over all records of a contig shows. Registration derives its checks and the coverage from it.

use serde::{Deserialize, Serialize};

use crate::assembly::HumanAssembly;
use crate::call_statistics::CallStatistics;
use crate::contig::ContigKey;
use crate::coverage::{RecordDistribution, RecordKinds, push_cluster};
use crate::genotype_sample::SnvCalls;
use crate::interval::{Interval, MAX_POSITION, overlaps_any};
use crate::interval_link::IntervalLink;
use crate::pseudoautosomal::PseudoautosomalRegion;
use crate::record_statistics::RecordStatistics;

/// The fewest compared records that show whether a nuclear contig fits.
pub const MIN_COMPARED_COUNT: u64 = 8;
/// A person has few mitochondrial variants, and a contig that is wrongly ignored causes no wrong answer.
const MIN_MITOCHONDRIAL_COMPARED_COUNT: u64 = 2;
/// This many contradicted records, and more than one in [`MAX_CONTRADICTION_PERIOD`], show a mix of assemblies.
const MIN_CONTRADICTED_COUNT: u64 = 3;
const MAX_CONTRADICTION_PERIOD: u64 = 50;
/// The standard error of a share is then at most 1.6%.
pub const MAX_SAMPLED_POSITION_COUNT: usize = 2048;

/// One record, without its alleles and calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordOutline {
    /// From POS to the last end of REF, of a variant or of the reference block.
    pub span: Interval,
    /// [`RecordKinds::CALL`] can be missing if an earlier record has it.
    pub kinds: RecordKinds,
    pub has_snv: bool,
    /// A spelled change of length.
    pub has_indel: bool,
    /// It has a structural deletion, duplication or `<CNV>` with a length.
    pub changes_copy_number: bool,
    /// At most 2. It is 0 in a file with under [`crate::call_statistics::MIN_COHORT_SAMPLE_COUNT`] samples.
    pub carrier_count: u8,
    pub snv_calls: SnvCalls,
    /// Whether REF starts with the reference's base, if both are A, C, G or T and no ALT is symbolic.
    pub matches_reference: Option<bool>,
    /// REF does not match, and an ALT does.
    pub is_exchanged: bool,
    /// One of the record's variants has the span [`Self::get_aligned_span`].
    pub has_variant_span: bool,
    /// The largest distance by which left-alignment moved a variant left of POS.
    pub left_shift: u32,
    /// Contains POS and the interval of each of the record's rows. No index stores it.
    pub row_extent: Interval,
}

impl RecordOutline {
    /// Returns the span together with the left-aligned positions of the record's variants.
    #[inline]
    pub fn get_aligned_span(&self) -> Interval {
        self.span.extend_left(self.left_shift.into())
    }
}

/// The first REF bases of some records, compared with the reference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferenceComparison {
    pub compared_count: u64,
    pub mismatched_count: u64,
}

impl ReferenceComparison {
    pub fn merge(&mut self, other: Self) {
        self.compared_count += other.compared_count;
        self.mismatched_count += other.mismatched_count;
    }

    /// In another assembly, about a quarter of the records match, and another quarter seem exchanged. Arrays exchange
    /// REF and ALT in the right assembly, so the `exchanged_count` mismatches count only towards a majority.
    /// `contig` is `None` for the sum over a file's contigs.
    pub fn fits_reference(self, exchanged_count: u64, contig: Option<&ContigKey>) -> bool {
        let contradicted_count = self.mismatched_count.saturating_sub(exchanged_count);
        let min_count = match contig {
            Some(key) if key.is_mitochondrial() => MIN_MITOCHONDRIAL_COMPARED_COUNT - contradicted_count.min(1),
            Some(_) => MIN_COMPARED_COUNT,
            None if contradicted_count > 0 => 1,
            None => MIN_CONTRADICTED_COUNT,
        };
        let is_mixed = contradicted_count >= MIN_CONTRADICTED_COUNT
            && contradicted_count > self.compared_count / MAX_CONTRADICTION_PERIOD;
        !is_mixed && (self.compared_count < min_count || self.mismatched_count <= self.compared_count / 2)
    }
}

/// The POS of a pseudorandom one in `2^level` records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionSample {
    level: u32,
    /// Each with the highest level at which it stays in the sample.
    positions: Vec<(u64, u32)>,
}

impl PositionSample {
    /// `record_number` makes the files that share a position select it independently.
    fn add_record(&mut self, position: u64, record_number: u64) {
        let hash = (position ^ record_number << 40).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.push(position, (hash ^ hash >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9).leading_zeros());
    }

    fn push(&mut self, position: u64, max_level: u32) {
        if max_level >= self.level {
            self.positions.push((position, max_level));
            while self.positions.len() > MAX_SAMPLED_POSITION_COUNT {
                self.raise_level(self.level + 1);
            }
        }
    }

    fn raise_level(&mut self, level: u32) {
        self.level = self.level.max(level);
        self.positions.retain(|&(_, max_level)| max_level >= level);
    }

    pub fn merge(&mut self, other: &Self) {
        self.raise_level(other.level);
        other.positions.iter().for_each(|&(position, max_level)| self.push(position, max_level));
    }

    pub fn get_level(&self) -> u32 {
        self.level
    }

    /// Returns the positions that stay in the sample at `level`.
    pub fn iter_positions(&self, level: u32) -> impl Iterator<Item = u64> {
        self.positions.iter().filter(move |entry| entry.1 >= level).map(|entry| entry.0.min(MAX_POSITION))
    }

    /// Estimates the number of all records, and of those that start in the sorted, disjoint `intervals`.
    pub fn estimate_counts(&self, intervals: &[Interval]) -> (u64, u64) {
        let is_inside = |&&(position, _): &&(u64, u32)| overlaps_any(intervals, Interval::new(position, position));
        let scale = |count: usize| (count as u64) << self.level.min(48);
        (scale(self.positions.len()), scale(self.positions.iter().filter(is_inside).count()))
    }
}

/// The parts of one file's [`ContigSurvey`] that version 0.2 did not measure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ContigDetails {
    /// The records that show a caller of small variants. `None` if there is none.
    pub small_distribution: Option<RecordDistribution>,
    /// See [`RecordOutline::is_exchanged`].
    pub exchanged_count: u64,
    /// The contig's length in the file's header.
    pub declared_length: Option<u64>,
    /// The default in a survey of version 0.4.
    pub calls: CallStatistics,
}

/// The records of one contig, in one file or in several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContigSurvey {
    pub kinds: RecordKinds,
    /// `None` if there is no record.
    pub distribution: Option<RecordDistribution>,
    /// From the first SNV to the last.
    pub snv_extent: Option<Interval>,
    pub comparison: ReferenceComparison,
    pub max_left_shift: u64,
    /// The largest distance from a record's POS to its end.
    pub max_span_length: u64,
    /// The largest distance from a record's end to that of its [`RecordOutline::row_extent`].
    #[serde(default)]
    pub max_right_extension: u64,
    pub sample: PositionSample,
    /// The pseudoautosomal regions, of either human assembly, that overlap a variant if the contig is Y.
    pub occupied_regions: Vec<Interval>,
    /// `None` in a survey of version 0.2. The type that holds the survey encodes it.
    #[serde(skip)]
    pub details: Option<ContigDetails>,
    /// The clusters of the records whose spans no variant has, after [`Self::add_records`]. Together with the spans
    /// of the variants, they give the clusters of `distribution`.
    #[serde(skip)]
    pub residual_clusters: Vec<Interval>,
    /// Empty in a stored survey.
    #[serde(skip)]
    pub interval_links: Vec<IntervalLink>,
    /// `None` in a stored survey.
    #[serde(skip)]
    pub statistics: Option<Box<RecordStatistics>>,
}

impl ContigSurvey {
    /// Adds the next records of one file.
    pub fn add_records(&mut self, records: &[RecordOutline]) {
        let regions = [HumanAssembly::Grch37, HumanAssembly::Grch38].map(PseudoautosomalRegion::list_regions);
        let extent = records.iter().map(|record| record.span).reduce(Interval::enclose);
        for region in
            regions.as_flattened().iter().filter(|region| extent.is_some_and(|extent| extent.overlaps(region.on_y)))
        {
            let is_inside = |record: &RecordOutline| {
                region.on_y.overlaps(record.span) && record.kinds.contains(RecordKinds::VARIANT)
            };
            if !self.occupied_regions.contains(&region.on_y) && records.iter().any(is_inside) {
                self.occupied_regions.push(region.on_y);
            }
        }
        let (details, statistics) = (self.details.get_or_insert_default(), self.statistics.get_or_insert_default());
        for record in records {
            let (position, span) = (Interval::new(record.span.start, record.span.start), record.get_aligned_span());
            RecordDistribution::push_record(&mut self.distribution, position.start, span);
            if record.kinds.contains(RecordKinds::SMALL) {
                statistics.add_record(record, details.small_distribution.as_ref().map(|total| total.positions.end));
                let span = if record.kinds.contains(RecordKinds::STRUCTURAL) { position } else { span };
                RecordDistribution::push_record(&mut details.small_distribution, position.start, span);
            }
            if !record.has_variant_span {
                push_cluster(&mut self.residual_clusters, span);
            }
            details.exchanged_count += u64::from(record.is_exchanged);
            details.calls.add_record(record);
            if record.has_snv {
                self.snv_extent.get_or_insert(position).end = position.end;
            }
            self.kinds.insert(record.kinds);
            self.comparison.compared_count += u64::from(record.matches_reference.is_some());
            self.comparison.mismatched_count += u64::from(record.matches_reference == Some(false));
            self.max_left_shift = self.max_left_shift.max(record.span.start.saturating_sub(record.row_extent.start));
            self.max_span_length = self.max_span_length.max(record.span.end - record.span.start);
            self.max_right_extension =
                self.max_right_extension.max(record.row_extent.end.saturating_sub(record.span.end));
            self.sample.add_record(position.start, self.distribution.as_ref().map_or(0, |total| total.record_count));
        }
    }

    /// Adds the records of another file, or of another part of this one, in any order.
    pub fn merge(&mut self, other: &Self) {
        merge_distributions(&mut self.distribution, &other.distribution);
        if let Some(other) = &other.details {
            let details = self.details.get_or_insert_default();
            merge_distributions(&mut details.small_distribution, &other.small_distribution);
            details.exchanged_count += other.exchanged_count;
            details.calls = details.calls.merge(other.calls);
        }
        self.kinds.insert(other.kinds);
        self.interval_links.extend_from_slice(&other.interval_links);
        self.snv_extent = self.snv_extent.into_iter().chain(other.snv_extent).reduce(Interval::enclose);
        self.comparison.merge(other.comparison);
        self.max_left_shift = self.max_left_shift.max(other.max_left_shift);
        self.max_span_length = self.max_span_length.max(other.max_span_length);
        self.max_right_extension = self.max_right_extension.max(other.max_right_extension);
        self.sample.merge(&other.sample);
        if let Some(other) = &other.statistics {
            self.statistics.get_or_insert_default().merge(other);
        }
        self.occupied_regions.extend(&other.occupied_regions);
        self.occupied_regions.sort_unstable();
        self.occupied_regions.dedup();
    }

    /// Returns the interval from the first POS to the last end of a record.
    pub fn get_extent(&self) -> Option<Interval> {
        self.distribution.as_ref()?.get_extent()
    }

    /// Version 0.2 did not count them, so each of its mismatches on a nuclear contig `key` counts as exchanged.
    pub fn get_exchanged_count(&self, key: &ContigKey) -> u64 {
        let default_count = if key.is_mitochondrial() { 0 } else { self.comparison.mismatched_count };
        self.details.as_ref().map_or(default_count, |details| details.exchanged_count)
    }

    pub fn get_declared_length(&self) -> Option<u64> {
        self.details.as_ref()?.declared_length
    }

    /// Returns the records from which the file's own gaps follow. A structural record shows nothing about the small
    /// variants beside or inside it.
    pub fn extract_own_distribution(&self, covers_small: bool) -> Option<RecordDistribution> {
        let mut distribution = match &self.details {
            Some(details) if covers_small => details.small_distribution.clone()?,
            None if covers_small && self.kinds.has_only_structural_calls() => return None,
            _ => self.distribution.clone()?,
        };
        if covers_small && self.details.is_none() && self.kinds.contains(RecordKinds::STRUCTURAL) {
            let last = distribution.clusters.last_mut()?;
            last.end = last.start.max(distribution.positions.end);
        }
        distribution.simplify_clusters();
        Some(distribution)
    }

    /// Returns all records, if the file `covers_small` variants and has calls of a structural caller on this contig.
    pub fn extract_mixed_distribution(&self, covers_small: bool) -> Option<RecordDistribution> {
        (covers_small && self.kinds.shows_structural_caller()).then(|| self.extract_own_distribution(false))?
    }

    /// Thins the position samples of a file's contigs, so that together they have at most `max_position_count`.
    pub fn thin_samples(surveys: &mut [&mut Self], max_position_count: usize) {
        let mut level = 0;
        while surveys.iter().map(|survey| survey.sample.positions.len()).sum::<usize>() > max_position_count {
            level += 1;
            surveys.iter_mut().for_each(|survey| survey.sample.raise_level(level));
        }
    }
}

fn merge_distributions(total: &mut Option<RecordDistribution>, other: &Option<RecordDistribution>) {
    match (total, other) {
        (Some(total), Some(other)) => total.merge(other),
        (total @ None, other) => total.clone_from(other),
        (_, None) => {}
    }
}
