//! What the records of a file say about the loci and the variant types that it covers.

use serde::{Deserialize, Serialize};

use crate::interval::{Interval, MAX_POSITION, merge_intervals};

/// A gap has more bases than this.
pub const MIN_GAP_LENGTH: u64 = 10_000;
/// The catalog rounds clusters to cells of this length, so that a later gap is nearly that of the exact positions.
/// It stores a cluster that lies inside one cell as the middle of that cell.
pub const GRID_LENGTH: u64 = 1024;
/// A gap is longer than this multiple of the mean distance between records.
const MIN_GAP_DISTANCE_RATIO: u64 = 1000;
/// A contig with fewer records has no gaps.
pub const MIN_GAP_RECORD_COUNT: u64 = 1000;
/// A simplified distribution has at most this many clusters, and one more for each [`RECORDS_PER_SIMPLIFIED_CLUSTER`].
const MIN_SIMPLIFIED_CLUSTER_COUNT: u64 = 4;
const RECORDS_PER_SIMPLIFIED_CLUSTER: u64 = 500;
/// A spelled change of this length shows that the file's caller detects structural variants.
pub const MIN_STRUCTURAL_CALLER_LENGTH: u64 = 1000;

/// The coverage of a whole file. The default is that of a file that was not read whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileContent {
    /// The file covers small variants, unless its dataset declares types.
    pub covers_small: bool,
    /// The file covers structural variants, unless its dataset declares types.
    pub covers_structural: bool,
    /// It has a reference block without FORMAT/CN.
    pub has_reference_blocks: bool,
    pub has_copy_number_blocks: bool,
}

impl Default for FileContent {
    fn default() -> Self {
        RecordKinds::default().to_content()
    }
}

impl FileContent {
    pub fn has_blocks(self) -> bool {
        self.has_reference_blocks || self.has_copy_number_blocks
    }
}

/// The kind of record on which a sample has a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SpanKind {
    Line,
    ReferenceBlock,
    CopyNumberBlock,
}

/// The kinds of record that a scan has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordKinds(u32);

impl RecordKinds {
    pub const VARIANT: Self = Self(1);
    /// An SNV, another small variant without SVTYPE, or a record without a variant that is no block with CN.
    pub const SMALL: Self = Self(1 << 1);
    pub const STRUCTURAL: Self = Self(1 << 2);
    /// A symbolic or breakend variant, or a change of at least [`MIN_STRUCTURAL_CALLER_LENGTH`] bases.
    pub const STRUCTURAL_CALLER: Self = Self(1 << 3);
    pub const REFERENCE_BLOCK: Self = Self(1 << 4);
    pub const COPY_NUMBER_BLOCK: Self = Self(1 << 5);
    /// A called allele or a CN value.
    pub const CALL: Self = Self(1 << 6);
    /// A structural caller's variant that is no insertion of a mobile element.
    pub const COPY_NUMBER_VARIANT: Self = Self(1 << 16);
    /// A structural caller's variant that is no deletion, duplication or `<CNV>`.
    pub const OTHER_STRUCTURAL_VARIANT: Self = Self(1 << 17);
    /// A repeat genotyper's record.
    pub const REPEAT: Self = Self(1 << 18);
    /// A sample on a variant's line is called, and has no ALT.
    pub const REFERENCE_CALL: Self = Self(1 << 19);
    /// A sample on a variant's line has no call. It is measured only until there is a [`Self::REFERENCE_CALL`].
    pub const MISSING_CALL: Self = Self(1 << 20);
    /// A structural caller's variant that is symbolic, a breakend, or has SVTYPE. Any caller can spell a long indel.
    pub const TYPED_STRUCTURAL_VARIANT: Self = Self(1 << 21);
    /// A symbolic variant's record with FORMAT/CN, as a read-depth caller writes it.
    pub const COPY_NUMBER_FIELD: Self = Self(1 << 22);
    /// A symbolic variant of an unknown type, such as `<LOH>`. It shows no class of its caller.
    pub const UNKNOWN_STRUCTURAL_VARIANT: Self = Self(1 << 23);
    /// This kind and the next three describe a whole file: see [`crate::record_statistics::classify_file`].
    pub const CLASSIFIED: Self = Self(1 << 7);
    pub const ONLY_SNVS: Self = Self(1 << 8);
    pub const ONLY_INDELS: Self = Self(1 << 9);
    pub const CLUSTERED: Self = Self(1 << 10);
    /// A repeat genotyper's record without a variant.
    pub const REFERENCE_REPEAT: Self = Self(1 << 11);
    /// A structural or ploidy caller's line in the form of a block, without FORMAT/CN.
    pub const SEGMENT: Self = Self(1 << 14);
    /// A [`Self::SEGMENT`] on which a GT is missing.
    pub const UNCALLED_SEGMENT: Self = Self(1 << 15);

    #[inline]
    pub fn insert(&mut self, other: Self) {
        self.0 |= other.0;
    }

    #[inline]
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Returns whether there is a record that a caller of only small variants does not write.
    pub fn shows_structural_caller(self) -> bool {
        self.contains(Self::STRUCTURAL_CALLER) || self.contains(Self::COPY_NUMBER_BLOCK)
    }

    pub fn has_only_structural_calls(self) -> bool {
        self.shows_structural_caller() && !self.contains(Self::SMALL)
    }

    /// Returns the coverage of a file whose records have exactly these kinds.
    pub fn to_content(self) -> FileContent {
        let has_copy_number_blocks = self.contains(Self::COPY_NUMBER_BLOCK);
        let has_other_records = self.contains(Self::VARIANT) || self.contains(Self::REFERENCE_REPEAT);
        let covers_small = self.contains(Self::SMALL) || !(has_other_records || has_copy_number_blocks);
        let has_uncalled_segment = self.contains(Self::UNCALLED_SEGMENT);
        let has_structural_records = self.contains(Self::STRUCTURAL) || has_uncalled_segment;
        let covers_structural = (!covers_small && has_structural_records) || self.shows_structural_caller();
        // Blocks keep the person of an uncalled segment from counting as reference. In a file that covers nothing,
        // they distinguish it from an empty file.
        let has_segment_blocks =
            has_uncalled_segment || (!covers_structural && !covers_small && self.contains(Self::SEGMENT));
        FileContent {
            covers_small,
            covers_structural,
            has_reference_blocks: self.contains(Self::REFERENCE_BLOCK),
            has_copy_number_blocks: has_copy_number_blocks || has_segment_blocks,
        }
    }

    /// Returns whether a file with these kinds comes from a caller that does not genotype, and is sites-only.
    pub fn lacks_genotypes(self) -> bool {
        self.contains(Self::VARIANT) && !self.contains(Self::CALL) && !self.to_content().has_blocks()
    }

    /// Fails for a file of several samples with variants and reference blocks, in which nobody is called.
    /// Its carriers would be missing, so another dataset's witness would make their variants absent.
    pub fn check_genotyping(self, sample_count: u32) -> Result<(), &'static str> {
        let is_ungenotyped =
            self.contains(Self::VARIANT) && self.contains(Self::REFERENCE_BLOCK) && !self.contains(Self::CALL);
        match is_ungenotyped && sample_count > 1 {
            true => Err(
                "it has reference blocks and variants, but no called GT, as after CombineGVCFs; genotype it first, as with GenotypeGVCFs",
            ),
            false => Ok(()),
        }
    }
}

/// The positions of one or more records on a contig, from which its gaps follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordDistribution {
    pub record_count: u64,
    /// The first POS and the last.
    pub positions: Interval,
    /// The records' spans, sorted, and joined across up to [`MIN_GAP_LENGTH`] bases.
    pub clusters: Vec<Interval>,
}

/// Adds `span`, which does not end before the start of the last of `clusters`.
#[inline]
pub fn push_cluster(clusters: &mut Vec<Interval>, mut span: Interval) {
    if let Some(last) =
        clusters.last_mut().filter(|last| (last.start..=last.end + MIN_GAP_LENGTH + 1).contains(&span.start))
    {
        last.end = last.end.max(span.end);
        return;
    }
    while let Some(last) = clusters.pop_if(|last| span.start <= last.end + MIN_GAP_LENGTH + 1) {
        span = span.enclose(last);
    }
    clusters.push(span);
}

/// Returns the clusters of `spans`, which can be in any order.
pub fn join_clusters(mut spans: Vec<Interval>) -> Vec<Interval> {
    let mut clusters = Vec::new();
    spans.sort_by_key(|span| span.start);
    spans.into_iter().for_each(|span| push_cluster(&mut clusters, span));
    clusters
}

impl RecordDistribution {
    /// Adds the next record of a file to `distribution`.
    #[inline]
    pub fn push_record(distribution: &mut Option<Self>, position: u64, span: Interval) {
        let positions = Interval::new(position, position);
        let distribution =
            distribution.get_or_insert_with(|| Self { record_count: 0, positions, clusters: Vec::new() });
        distribution.record_count += 1;
        distribution.positions.end = position;
        push_cluster(&mut distribution.clusters, span);
    }

    /// Returns the distribution of the records of all `parts`.
    pub fn sum_parts<'a>(parts: impl Iterator<Item = &'a Self> + Clone) -> Option<Self> {
        Some(Self {
            record_count: parts.clone().map(|part| part.record_count).sum(),
            positions: parts.clone().map(|part| part.positions).reduce(Interval::enclose)?,
            clusters: join_clusters(parts.flat_map(|part| &part.clusters).copied().collect()),
        })
    }

    /// Returns the interval that contains the spans of all records.
    pub fn get_extent(&self) -> Option<Interval> {
        Some(self.clusters.first()?.enclose(*self.clusters.last()?))
    }

    /// Joins the clusters across all but the longest distances, so that each file's distribution can be stored.
    pub fn simplify_clusters(&mut self) {
        let max_count = (MIN_SIMPLIFIED_CLUSTER_COUNT + self.record_count / RECORDS_PER_SIMPLIFIED_CLUSTER) as usize;
        let clusters = &self.clusters;
        if clusters.len() > max_count {
            let mut bounds: Vec<_> = (1..clusters.len()).collect();
            bounds
                .sort_by_key(|&index| std::cmp::Reverse(clusters[index].start.saturating_sub(clusters[index - 1].end)));
            bounds.splice(max_count - 1.., [0, clusters.len()]);
            bounds.sort_unstable();
            self.clusters = bounds.windows(2).map(|pair| clusters[pair[0]].enclose(clusters[pair[1] - 1])).collect();
        }
    }

    /// Adds the records of another file.
    pub fn merge(&mut self, other: &Self) {
        self.record_count += other.record_count;
        self.positions = self.positions.enclose(other.positions);
        self.clusters = join_clusters([&self.clusters[..], &other.clusters].concat());
    }

    /// Returns the intervals that a missing shard or chunk would explain. `base_count` is the contig's length.
    pub fn find_gaps(&self, base_count: Option<u64>) -> Vec<Interval> {
        if self.record_count < MIN_GAP_RECORD_COUNT {
            return Vec::new();
        }
        let distance_sum = self.positions.end - self.positions.start;
        let max_covered_length = MIN_GAP_LENGTH.max(MIN_GAP_DISTANCE_RATIO * distance_sum / (self.record_count - 1));
        let end = base_count.unwrap_or(MAX_POSITION) + 1;
        let (mut gaps, mut start) = (Vec::new(), 1);
        for cluster in self.clusters.iter().chain([&Interval::new(end, end)]) {
            if cluster.start.saturating_sub(start) > max_covered_length {
                gaps.push(widen_gap(Interval::new(start, cluster.start - 1), end - 1));
            }
            start = cluster.end + 1;
        }
        merge_intervals(gaps)
    }
}

/// The middle of a cell can stand for records anywhere in it, so a gap beside it includes that cell, up to `max_end`.
pub(crate) fn widen_gap(gap: Interval, max_end: u64) -> Interval {
    let get_margin = |bound: u64| if bound % GRID_LENGTH == GRID_LENGTH / 2 { GRID_LENGTH / 2 } else { 0 };
    let end = (gap.end + get_margin(gap.end + 1)).min(max_end.max(gap.end));
    Interval::new(gap.start - get_margin(gap.start - 1), end)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn distribute_records(first_position: u64, record_count: u64) -> RecordDistribution {
        let positions = Interval::new(first_position, first_position + record_count - 1);
        RecordDistribution { record_count, positions, clusters: vec![positions] }
    }

    #[test]
    fn gap_includes_the_cell_of_a_rounded_cluster() {
        for (position, expected) in
            [(1536, &[(1025, 50_000)][..]), (20_992, &[(1, 50_000)]), (20_993, &[(1, 20_992), (20_994, 50_000)])]
        {
            let mut distribution = distribute_records(position, 1);
            distribution.merge(&distribute_records(50_001, 9999));
            let gaps = distribution.find_gaps(Some(60_000));
            assert_eq!(Vec::from_iter(gaps.iter().map(|gap| (gap.start, gap.end))), expected);
        }
    }

    #[test]
    fn gap_exceeds_both_limits() {
        assert_eq!(distribute_records(10_001, 1000).find_gaps(Some(21_000)), []);
        let expected = [Interval::new(1, 10_001), Interval::new(11_002, MAX_POSITION)];
        assert_eq!(distribute_records(10_002, 1000).find_gaps(None), expected);
        assert_eq!(distribute_records(10_002, 999).find_gaps(None), []);
        let mut sparse = distribute_records(1, 500);
        sparse.merge(&distribute_records(50_001, 500));
        assert_eq!(sparse.find_gaps(Some(60_000)), []);
        sparse.merge(&distribute_records(1, 1000));
        assert_eq!(sparse.find_gaps(Some(60_000)), [Interval::new(1001, 50_000)]);
    }
}
