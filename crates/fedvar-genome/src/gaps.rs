//! The gaps of single files on one contig, which the records of other people or of other types do not close.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::coverage::{MIN_GAP_LENGTH, MIN_GAP_RECORD_COUNT, RecordDistribution};
use crate::interval::{Interval, MAX_POSITION, intersect_intervals, merge_intervals};

/// Files with fewer records in all are not taken for shards.
const MIN_SHARDED_RECORD_COUNT: u64 = 20;
/// A missing shard has more bases than this, and than [`MIN_SHARD_DISTANCE_RATIO`] mean distances between records.
const MIN_SHARD_LENGTH: u64 = 1000;
const MIN_SHARD_DISTANCE_RATIO: u64 = 30;
/// The records of a group can end this many mean distances before a gap of all groups by chance.
const MAX_EDGE_DISTANCE_RATIO: u64 = 50;
/// Bounds the distinct lists of gaps, each of which makes a stratum.
const MAX_GAP_LIST_COUNT: usize = 16;

/// The files of the same people that cover the same types.
pub struct FileGroup {
    pub person_count: u64,
    /// One for each file, and at least one.
    pub distributions: Vec<RecordDistribution>,
}

/// Returns the gaps of each of `groups`, whatever their order. `base_count` is the contig's length.
pub fn find_group_gaps(groups: &[FileGroup], covers_small: bool, base_count: Option<u64>) -> Vec<Vec<Interval>> {
    let sum_group = |group: &FileGroup| RecordDistribution::sum_parts(group.distributions.iter());
    let totals: Vec<_> = groups.iter().map(|group| sum_group(group).expect("a group has a file")).collect();
    let is_dense = |total: &RecordDistribution| total.record_count >= MIN_GAP_RECORD_COUNT;
    let sparse_total = RecordDistribution::sum_parts(totals.iter().filter(|total| !is_dense(total)));
    let sparse_gaps = sparse_total.map_or(Vec::new(), |total| total.find_gaps(base_count));
    let dense_lists = totals.iter().filter(|total| is_dense(total)).map(|total| total.find_gaps(base_count));
    let shared_gaps = dense_lists.reduce(|left, right| intersect_intervals(&left, &right)).unwrap_or_default();
    let mut lists = Vec::with_capacity(groups.len());
    for (group, total) in groups.iter().zip(&totals) {
        let mut gaps =
            if is_dense(total) { find_aligned_gaps(total, &shared_gaps, base_count) } else { sparse_gaps.clone() };
        gaps.extend(find_missing_shards(&group.distributions, covers_small, base_count));
        lists.push(merge_intervals(gaps));
    }
    limit_distinct_lists(&mut lists, groups);
    lists
}

/// Returns the gaps of `total`, with the edges of `shared_gaps` where those are near. The genomes of a lab then have
/// one gap at a centromere, and not one for each person.
fn find_aligned_gaps(total: &RecordDistribution, shared_gaps: &[Interval], base_count: Option<u64>) -> Vec<Interval> {
    let max_distance = MAX_EDGE_DISTANCE_RATIO * total.positions.base_count() / total.record_count;
    let align_edge =
        |own: u64, shared: Option<u64>| shared.filter(|edge| edge.abs_diff(own) <= max_distance).unwrap_or(own);
    let align_gap = |gap: Interval| {
        let shared = intersect_intervals(&[gap], shared_gaps);
        let (start, end) = (shared.first().map(|first| first.start), shared.last().map(|last| last.end));
        Interval::new(align_edge(gap.start, start), align_edge(gap.end, end))
    };
    total.find_gaps(base_count).into_iter().map(align_gap).collect()
}

/// Returns the long intervals outside the extents of `files`, if those divide the contig.
fn find_missing_shards(files: &[RecordDistribution], covers_small: bool, base_count: Option<u64>) -> Vec<Interval> {
    let extents = merge_intervals(files.iter().filter_map(RecordDistribution::get_extent).collect());
    let record_count: u64 = files.iter().map(|file| file.record_count).sum();
    if extents.len() < 2 || record_count < MIN_SHARDED_RECORD_COUNT {
        return Vec::new();
    }
    let covered_length: u64 = extents.iter().map(|extent| extent.base_count()).sum();
    let min_length = MIN_SHARD_LENGTH.max(MIN_SHARD_DISTANCE_RATIO * covered_length / record_count);
    let end = base_count.unwrap_or(MAX_POSITION) + 1;
    let (mut gaps, mut start) = (Vec::new(), 1);
    for extent in extents.iter().chain([&Interval::new(end, end)]) {
        let min_length = match start == 1 || extent.start == end || !covers_small {
            true => min_length.max(MIN_GAP_LENGTH),
            false => min_length.min(MIN_GAP_LENGTH),
        };
        if extent.start.saturating_sub(start) > min_length {
            gaps.push(Interval::new(start, extent.start - 1));
        }
        start = extent.end + 1;
    }
    gaps
}

/// The groups that share one list of gaps.
#[derive(Default)]
struct GapClass {
    gaps: Vec<Interval>,
    person_count: u64,
    group_indexes: Vec<usize>,
}

impl GapClass {
    /// Returns the bases, summed over people, that the union of the two lists would no longer cover.
    fn compute_merge_cost(&self, other: &Self) -> u128 {
        let count_bases = |gaps: &[Interval]| gaps.iter().map(|gap| u128::from(gap.base_count())).sum::<u128>();
        let shared_count = count_bases(&intersect_intervals(&self.gaps, &other.gaps));
        u128::from(self.person_count) * (count_bases(&other.gaps) - shared_count)
            + u128::from(other.person_count) * (count_bases(&self.gaps) - shared_count)
    }
}

/// Replaces the most similar of `lists` by their union, until [`MAX_GAP_LIST_COUNT`] non-empty ones remain.
fn limit_distinct_lists(lists: &mut [Vec<Interval>], groups: &[FileGroup]) {
    let mut distinct = BTreeMap::<_, GapClass>::new();
    for (index, gaps) in lists.iter_mut().enumerate().filter(|(_, gaps)| !gaps.is_empty()) {
        let class = distinct.entry(std::mem::take(gaps)).or_default();
        class.person_count += groups[index].person_count.max(1);
        class.group_indexes.push(index);
    }
    let mut distinct = Vec::from_iter(distinct);
    distinct.sort_by_key(|(_, class)| Reverse(class.person_count));
    let mut classes: Vec<GapClass> = Vec::new();
    for (gaps, class) in distinct {
        classes.push(GapClass { gaps, ..class });
        if classes.len() > MAX_GAP_LIST_COUNT {
            let pairs = (0..classes.len()).flat_map(|right| (0..right).map(move |left| (left, right)));
            let pair = pairs.min_by_key(|&(left, right)| classes[left].compute_merge_cost(&classes[right]));
            let (left, right) = pair.expect("there are several classes");
            let (removed, merged) = (classes.remove(right), &mut classes[left]);
            merged.gaps = merge_intervals([&*merged.gaps, &removed.gaps].concat());
            merged.person_count += removed.person_count;
            merged.group_indexes.extend(removed.group_indexes);
        }
    }
    for class in classes {
        class.group_indexes.iter().for_each(|&index| lists[index].clone_from(&class.gaps));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE_COUNT: u64 = 10_000_000;

    /// One person's file, with a record in about every 100 bases outside `gap`.
    fn create_group(gap: Interval) -> FileGroup {
        let clusters = vec![Interval::new(1, gap.start - 1), Interval::new(gap.end + 1, BASE_COUNT)];
        let distribution =
            RecordDistribution { record_count: 100_000, positions: Interval::new(1, BASE_COUNT), clusters };
        FileGroup { person_count: 1, distributions: vec![distribution] }
    }

    #[test]
    fn only_nearby_edges_align_with_a_shared_gap() {
        let gaps = [(1_000_000, 2_000_300), (999_000, 2_000_000), (999_900, 3_000_000)];
        let groups = gaps.map(|(start, end)| create_group(Interval::new(start, end)));
        let expected = [2_000_000, 2_000_000, 3_000_000].map(|end| [Interval::new(1_000_000, end)]);
        assert_eq!(find_group_gaps(&groups, true, Some(BASE_COUNT)), expected);
    }

    #[test]
    fn merged_lists_contain_each_own_gap_in_any_order() {
        let gaps: Vec<_> = (1..=40).map(|index| Interval::new(index * 200_000, index * 200_000 + 150_000)).collect();
        let mut groups: Vec<_> = gaps.iter().copied().map(create_group).collect();
        let mut lists = find_group_gaps(&groups, true, Some(BASE_COUNT));
        assert!(lists.iter().zip(&gaps).all(|(list, gap)| list.contains(gap) && list.len() <= 4), "{lists:?}");
        assert_eq!(std::collections::BTreeSet::from_iter(&lists).len(), MAX_GAP_LIST_COUNT);
        groups.reverse();
        lists.reverse();
        assert_eq!(find_group_gaps(&groups, true, Some(BASE_COUNT)), lists);
    }
}
