//! Derives the gaps that depend on several files again, once the people of some of them are withdrawn.

use std::collections::BTreeMap;

use fedvar_genome::coverage::{MIN_GAP_RECORD_COUNT, RecordDistribution, join_clusters};
use fedvar_genome::gaps::FileGaps;
use fedvar_genome::interval::{Interval, MAX_POSITION, complement, intersect_intervals, merge_intervals};
use serde::{Deserialize, Serialize};

use crate::file_coverage::FileClass;

/// The records of one file on one contig. A summary stores it with postcard, so never edit this type.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FileExtent {
    /// See [`crate::file_coverage::FileOutline::distributions`].
    pub(crate) distribution: Option<RecordDistribution>,
    /// See [`fedvar_genome::gaps::FileGroup::mixed_clusters`].
    pub(crate) mixed_clusters: Vec<Interval>,
    /// Each with whether the file has no targets, and its people have too few records for gaps of their own.
    pub(crate) classes: Vec<(FileClass, bool)>,
}

impl FileExtent {
    /// Keeps only the distances of a dense file that are its gaps.
    pub(crate) fn new(distribution: Option<&RecordDistribution>, mixed_clusters: Vec<Interval>) -> Self {
        let mut distribution = distribution.cloned();
        if let Some(records) = distribution.as_mut().filter(|records| records.record_count >= MIN_GAP_RECORD_COUNT) {
            let extent = Vec::from_iter(records.get_extent());
            records.clusters = intersect_intervals(&extent, &complement(&records.find_gaps(None)));
        }
        Self { distribution, mixed_clusters: merge_intervals(mixed_clusters), classes: Vec::new() }
    }

    /// Returns whether the arithmetic of [`find_shared_gaps`] cannot overflow.
    pub fn is_valid(&self) -> bool {
        let is_bounded = |interval: &Interval| interval.start <= interval.end && interval.end <= 4 * MAX_POSITION;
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
        && extents.any(|extent| extent.classes.iter().any(|&(_, is_sparse)| is_sparse))
}

/// Returns the gaps that each of `extents` has because of all of them. They are those of the remaining files with
/// records on one contig of `base_count` bases, and `None` stands for a file whose records can be anywhere.
pub fn find_shared_gaps(extents: &[Option<&FileExtent>], base_count: Option<u64>) -> Vec<FileGaps> {
    let known_extents = || extents.iter().copied().flatten();
    let total = RecordDistribution::sum_parts(known_extents().filter_map(|extent| extent.distribution.as_ref()));
    let dataset_gaps = total.filter(|_| extents.iter().all(Option::is_some)).map_or(Vec::new(), |mut total| {
        total.clusters.extend(known_extents().flat_map(|extent| &extent.mixed_clusters));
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
        let lists = extent.classes.iter().map(|&(class, is_sparse)| {
            let class_gaps = gaps_by_class.entry(class).or_insert_with(|| find_class_gaps(class));
            let untargeted = merge_intervals([&*dataset_gaps, if is_sparse { class_gaps } else { &[] }].concat());
            let structural = intersect_intervals(&untargeted, &complement(&extent.mixed_clusters));
            let gaps = FileGaps { untargeted, structural, ..FileGaps::default() };
            if let FileClass::Split(small_type) = class { gaps.restrict_type(small_type) } else { gaps }
        });
        lists.reduce(|left, right| left.intersect(&right)).unwrap_or_default()
    };
    extents.iter().map(find_file_gaps).collect()
}
