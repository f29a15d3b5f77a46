//! Derives the gaps that depend on several files again, once the people of some of them are withdrawn.

use std::collections::BTreeMap;

use fedvar_genome::coverage::{MIN_GAP_RECORD_COUNT, RecordDistribution, join_clusters};
use fedvar_genome::gaps::{FileGaps, FileGroup, find_group_gaps};
use fedvar_genome::interval::{Interval, MAX_POSITION, complement, intersect_intervals, merge_intervals};
use serde::{Deserialize, Serialize};

use crate::file_gaps::FileClass;

/// A withdrawal opens no gap of the dataset where more files than this have records.
const MAX_CLOSING_FILE_COUNT: usize = 1000;

/// The records of one file on one contig. A summary stores it with postcard, so never edit this type.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FileExtent {
    /// See [`crate::file_gaps::FileOutline::distributions`].
    pub(crate) distribution: Option<RecordDistribution>,
    /// See [`fedvar_genome::gaps::FileGroup::mixed_clusters`].
    pub(crate) mixed_clusters: Vec<Interval>,
    /// Each with whether the file has no targets, and its people have too few records for gaps of their own.
    /// A gVCF has none.
    pub(crate) classes: Vec<(FileClass, bool)>,
}

impl FileExtent {
    pub(crate) fn new(distribution: Option<&RecordDistribution>, mixed_clusters: Vec<Interval>) -> Self {
        Self {
            distribution: distribution.cloned(),
            mixed_clusters: merge_intervals(mixed_clusters),
            classes: Vec::new(),
        }
    }

    /// Returns whether the file has small variants on the contig, and is no gVCF.
    pub fn has_small_class(&self) -> bool {
        self.classes.iter().any(|&(class, _)| class != FileClass::Structural)
    }

    fn merge_clusters(&self) -> Vec<Interval> {
        let clusters = self.distribution.iter().flat_map(|records| &records.clusters);
        merge_intervals(clusters.chain(&self.mixed_clusters).copied().collect())
    }

    /// Keeps only the parts of the clusters in `intervals`, unless the file has the gaps of its class.
    pub fn restrict_clusters(&self, intervals: &[Interval]) -> Self {
        let mut extent = self.clone();
        if !self.classes.iter().any(|&(_, is_sparse)| is_sparse) {
            let clusters = extent.distribution.iter_mut().map(|records| &mut records.clusters);
            for clusters in clusters.chain([&mut extent.mixed_clusters]) {
                *clusters = intersect_intervals(clusters, intervals);
                clusters.shrink_to_fit();
            }
        }
        extent
    }

    /// Returns whether the arithmetic of [`find_shared_gaps`] cannot overflow.
    pub fn is_valid(&self) -> bool {
        self.mixed_clusters.iter().all(is_bounded)
            && self.mixed_clusters.is_sorted_by(|left, right| left.end < right.start)
            && self.distribution.iter().all(|records| {
                records.record_count <= u32::MAX.into()
                    && records.clusters.iter().chain([&records.positions]).all(is_bounded)
            })
    }
}

/// Returns whether a withdrawal can open a gap for one of `extents`, which are those of one contig.
pub fn can_open_gap<'a>(mut extents: impl Iterator<Item = &'a FileExtent> + Clone) -> bool {
    let distributions = extents.clone().filter_map(|extent| extent.distribution.as_ref());
    distributions.clone().count() > 1
        && distributions.map(|records| records.record_count).sum::<u64>() >= MIN_GAP_RECORD_COUNT
        && extents.any(|extent| !extent.classes.is_empty())
}

/// Returns the sorted intervals that lie in the clusters of more than [`MAX_CLOSING_FILE_COUNT`] of `extents`.
pub fn find_common_clusters<'a>(extents: impl Iterator<Item = &'a FileExtent>) -> Vec<Interval> {
    let clusters = extents.flat_map(FileExtent::merge_clusters);
    let (mut starts, mut ends): (Vec<_>, Vec<_>) = clusters.map(|cluster| (cluster.start, cluster.end)).unzip();
    starts.sort_unstable();
    ends.sort_unstable();
    let pairs = starts.into_iter().skip(MAX_CLOSING_FILE_COUNT).zip(ends).filter(|(start, end)| start <= end);
    merge_intervals(pairs.map(|(start, end)| Interval::new(start, end)).collect())
}

/// Returns whether the arithmetic of [`find_shared_gaps`] cannot overflow on `interval`.
pub fn is_bounded(interval: &Interval) -> bool {
    interval.start <= interval.end && interval.end <= 4 * MAX_POSITION
}

/// Returns the gaps of `extents` as one group of files. They have no targets, and a withdrawal gave them the same people.
/// The other arguments are those of [`find_shared_gaps`].
pub fn find_merged_gaps(extents: &[&FileExtent], common_clusters: &[Interval], base_count: Option<u64>) -> FileGaps {
    let total = RecordDistribution::sum_parts(extents.iter().filter_map(|extent| extent.distribution.as_ref()));
    let Some(total) = total else { return FileGaps::default() };
    let clusters = join_clusters([&total.clusters, common_clusters].concat());
    let mixed_clusters = extents.iter().flat_map(|extent| &extent.mixed_clusters).copied().collect();
    let distributions = vec![RecordDistribution { clusters, ..total }];
    find_group_gaps(&[FileGroup { person_count: 1, distributions, mixed_clusters }], true, base_count).swap_remove(0)
}

/// Returns the gaps that each of `extents` has because of all of them. They are those of the remaining files with
/// records on one contig of `base_count` bases, and `None` stands for a file whose records can be anywhere.
/// `common_clusters` are the result of [`find_common_clusters`].
pub fn find_shared_gaps(
    extents: &[Option<&FileExtent>],
    common_clusters: &[Interval],
    base_count: Option<u64>,
) -> Vec<FileGaps> {
    let known_extents = || extents.iter().copied().flatten();
    let total = RecordDistribution::sum_parts(known_extents().filter_map(|extent| extent.distribution.as_ref()));
    let dataset_gaps = total.filter(|_| extents.iter().all(Option::is_some)).map_or(Vec::new(), |mut total| {
        total.clusters.extend(known_extents().flat_map(|extent| &extent.mixed_clusters).chain(common_clusters));
        RecordDistribution { clusters: join_clusters(total.clusters), ..total }.find_gaps(base_count)
    });
    let find_class_gaps = |class: FileClass| {
        let sparse_extents = known_extents().filter(|extent| extent.classes.contains(&(class, true)));
        let total = RecordDistribution::sum_parts(sparse_extents.filter_map(|extent| extent.distribution.as_ref()));
        total.map_or(Vec::new(), |total| total.find_gaps(base_count))
    };
    let mut gaps_by_class = BTreeMap::new();
    let find_file_gaps = |extent: &Option<&FileExtent>| {
        let Some(extent) = extent else { return FileGaps::default() };
        let create_gaps = |untargeted: Vec<Interval>| {
            let structural = intersect_intervals(&untargeted, &complement(&extent.mixed_clusters));
            FileGaps { untargeted, structural, ..FileGaps::default() }
        };
        let lists = extent.classes.iter().map(|&(class, is_sparse)| {
            let class_gaps = gaps_by_class.entry(class).or_insert_with(|| find_class_gaps(class));
            let gaps =
                create_gaps(merge_intervals([&*dataset_gaps, if is_sparse { class_gaps } else { &[] }].concat()));
            if let FileClass::Split(small_type) = class { gaps.restrict_type(small_type) } else { gaps }
        });
        lists.reduce(|left, right| left.intersect(&right)).unwrap_or_else(|| create_gaps(dataset_gaps.clone()))
    };
    extents.iter().map(find_file_gaps).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_that_few_files_close_opens_without_them() {
        let create_extent = |clusters: &[(u64, u64)]| {
            let clusters = clusters.iter().map(|&(start, end)| Interval::new(start, end)).collect();
            let records = RecordDistribution { record_count: 2000, positions: Interval::new(1, 900_000), clusters };
            FileExtent { classes: vec![(FileClass::Small, false)], ..FileExtent::new(Some(&records), Vec::new()) }
        };
        let mut extents = vec![create_extent(&[(1, 900_000)]); MAX_CLOSING_FILE_COUNT];
        extents.extend(vec![create_extent(&[(1, 400_000), (500_000, 900_000)]); 100]);
        let common_clusters = find_common_clusters(extents.iter());
        assert_eq!(common_clusters, [Interval::new(1, 400_000), Interval::new(500_000, 900_000)]);
        let other_intervals = complement(&common_clusters);
        let extents = Vec::from_iter(extents.iter().map(|extent| extent.restrict_clusters(&other_intervals)));
        let find_gaps = |withdrawn_count: usize| {
            let remaining_extents = Vec::from_iter(extents[withdrawn_count..].iter().map(Some));
            find_shared_gaps(&remaining_extents, &common_clusters, Some(900_000)).remove(0).untargeted
        };
        assert_eq!(find_gaps(MAX_CLOSING_FILE_COUNT - 1), []);
        assert_eq!(find_gaps(MAX_CLOSING_FILE_COUNT), [Interval::new(400_001, 499_999)]);
    }
}
