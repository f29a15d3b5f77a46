//! The gaps of single files on one contig, which the records of other people or of other types do not close.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::coverage::{MIN_GAP_LENGTH, MIN_GAP_RECORD_COUNT, RecordDistribution, widen_gap};
use crate::interval::{Interval, MAX_POSITION, complement, intersect_intervals, merge_intervals};
use crate::variant_type::TypeSet;

/// A file with fewer records can lie beside another one by chance.
const MIN_SHARD_RECORD_COUNT: u64 = 10;
/// A missing shard has more bases than this, and than [`MIN_SHARD_DISTANCE_RATIO`] mean distances between records.
const MIN_SHARD_LENGTH: u64 = 1000;
const MIN_SHARD_DISTANCE_RATIO: u64 = 30;
/// The records of a group can end this many mean distances before a gap of all groups by chance.
const MAX_EDGE_DISTANCE_RATIO: u64 = 50;
/// Bounds the distinct lists of gaps, each of which makes a stratum.
const MAX_GAP_LIST_COUNT: usize = 16;

/// The sorted intervals that a file does not cover.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileGaps {
    /// If neither the file nor its dataset has targets.
    pub untargeted: Vec<Interval>,
    /// Otherwise. Targets explain any distance between records, but not a missing shard.
    pub targeted: Vec<Interval>,
    /// Only inside these intervals do the other lists apply to structural variants.
    pub structural: Vec<Interval>,
    /// Replaces `untargeted` and `targeted` for each [`SmallType`], in a file that was split by type.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by_type: Option<Box<[[Vec<Interval>; 2]; 2]>>,
}

/// The types by which pipelines split their files of small variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SmallType {
    Substitution,
    Indel,
}

/// The types to which each list of [`FileGaps::select_lists`] applies. A type is covered outside any of its lists.
pub const LIST_TYPES: [TypeSet; 4] = [TypeSet::ALL, TypeSet::STRUCTURAL, TypeSet::SUBSTITUTIONS, TypeSet::SHORT_INDELS];

impl FileGaps {
    pub const NONE: &Self =
        &Self { untargeted: Vec::new(), targeted: Vec::new(), structural: Vec::new(), by_type: None };

    /// Returns gaps that apply to all types.
    pub fn new(untargeted: Vec<Interval>, targeted: Vec<Interval>) -> Self {
        Self { structural: untargeted.clone(), untargeted, targeted, by_type: None }
    }

    /// The inverse of [`Self::select_lists`].
    pub fn from_lists([gaps, structural, substitutions, indels]: [&[Interval]; 4]) -> Self {
        let by_type = (substitutions != gaps || indels != gaps)
            .then(|| Box::new([substitutions, indels].map(|list| [list.to_vec(), list.to_vec()])));
        Self { untargeted: gaps.into(), targeted: gaps.into(), structural: structural.into(), by_type }
    }

    /// Returns these gaps for a file whose only small variants are of `small_type`.
    pub fn restrict_type(&self, small_type: SmallType) -> Self {
        let mut lists: [[_; 2]; 2] = std::array::from_fn(|_| std::array::from_fn(|_| vec![Interval::WHOLE_CONTIG]));
        lists[small_type as usize] = self.get_type_lists(small_type as usize).map(<[_]>::to_vec);
        Self { by_type: Some(lists.into()), ..self.clone() }
    }

    /// Returns the gaps of the [`SmallType`] at `type_index`, without targets and with them.
    fn get_type_lists(&self, type_index: usize) -> [&[Interval]; 2] {
        let lists = self.by_type.as_ref().map(|lists| lists[type_index].each_ref());
        lists.unwrap_or([&self.untargeted, &self.targeted]).map(Vec::as_slice)
    }

    pub fn iter_lists(&self) -> impl Iterator<Item = &Vec<Interval>> {
        let type_lists = self.by_type.iter().flat_map(|lists| lists.as_flattened());
        [&self.untargeted, &self.targeted, &self.structural].into_iter().chain(type_lists)
    }

    pub fn for_whole_contig() -> Self {
        Self::new(vec![Interval::WHOLE_CONTIG], vec![Interval::WHOLE_CONTIG])
    }

    /// Returns the gaps with which a file covers small variants as if it had no record on the contig.
    pub fn for_missing_small_records(is_single_sample: bool) -> Self {
        let targeted = if is_single_sample { Vec::new() } else { vec![Interval::WHOLE_CONTIG] };
        Self { untargeted: vec![Interval::WHOLE_CONTIG], targeted, ..Self::default() }
    }

    /// Returns the gaps for each of [`LIST_TYPES`]. The first list contains the others.
    pub fn select_lists(&self, has_targets: bool) -> [Vec<Interval>; 4] {
        let structural =
            intersect_intervals(if has_targets { &self.targeted } else { &self.untargeted }, &self.structural);
        let [substitutions, indels] = [0, 1].map(|index| self.get_type_lists(index)[usize::from(has_targets)].to_vec());
        [merge_intervals([&*structural, &substitutions, &indels].concat()), structural, substitutions, indels]
    }

    pub fn intersect(&self, other: &Self) -> Self {
        self.combine_lists(other, intersect_intervals)
    }

    pub fn union(&self, other: &Self) -> Self {
        self.combine_lists(other, |left, right| merge_intervals([left, right].concat()))
    }

    fn combine_lists(&self, other: &Self, combine: fn(&[Interval], &[Interval]) -> Vec<Interval>) -> Self {
        let combine_type = |index| {
            let (left, right) = (self.get_type_lists(index), other.get_type_lists(index));
            [combine(left[0], right[0]), combine(left[1], right[1])]
        };
        let base_lists = [combine(&self.untargeted, &other.untargeted), combine(&self.targeted, &other.targeted)];
        let by_type = (self.by_type.is_some() || other.by_type.is_some()).then(|| Box::new([0, 1].map(combine_type)));
        let by_type = by_type.filter(|lists| lists.iter().any(|lists| *lists != base_lists));
        let [untargeted, targeted] = base_lists;
        Self { untargeted, targeted, structural: combine(&self.structural, &other.structural), by_type }
    }
}

/// The files of the same people that cover the same types.
pub struct FileGroup {
    pub person_count: u64,
    /// One for each file, and at least one.
    pub distributions: Vec<RecordDistribution>,
    /// The clusters of all records of those files that have both small and structural calls, in any order.
    pub mixed_clusters: Vec<Interval>,
}

impl FileGroup {
    /// Returns the gaps of files without targets that lack small records in the intervals of `untargeted`.
    pub fn create_gaps(&self, untargeted: Vec<Interval>) -> FileGaps {
        // A homozygous deletion has no small variant inside it, and is still covered.
        let structural = match self.mixed_clusters.is_empty() {
            true => untargeted.clone(),
            false => intersect_intervals(&untargeted, &complement(&merge_intervals(self.mixed_clusters.clone()))),
        };
        FileGaps { untargeted, structural, ..FileGaps::default() }
    }
}

/// Returns the gaps of each of `groups`, whatever their order. `base_count` is the contig's length.
pub fn find_group_gaps(groups: &[FileGroup], covers_small: bool, base_count: Option<u64>) -> Vec<FileGaps> {
    let sum_group = |group: &FileGroup| RecordDistribution::sum_parts(group.distributions.iter());
    let totals: Vec<_> = groups.iter().map(|group| sum_group(group).expect("a group has a file")).collect();
    let is_dense = |total: &RecordDistribution| total.record_count >= MIN_GAP_RECORD_COUNT;
    let sparse_total = RecordDistribution::sum_parts(totals.iter().filter(|total| !is_dense(total)));
    let sparse_gaps = sparse_total.map_or(Vec::new(), |total| total.find_gaps(base_count));
    let dense_lists = totals.iter().filter(|total| is_dense(total)).map(|total| total.find_gaps(base_count));
    let shared_gaps = dense_lists.reduce(|left, right| intersect_intervals(&left, &right)).unwrap_or_default();
    let mut lists = Vec::with_capacity(groups.len());
    for (group, total) in groups.iter().zip(&totals) {
        let untargeted =
            if is_dense(total) { find_aligned_gaps(total, &shared_gaps, base_count) } else { sparse_gaps.clone() };
        let shards = find_missing_shards(&group.distributions, covers_small, base_count);
        lists.push(shards.union(&group.create_gaps(untargeted)));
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
fn find_missing_shards(files: &[RecordDistribution], covers_small: bool, base_count: Option<u64>) -> FileGaps {
    let merge_extents = |min_record_count| {
        let files = files.iter().filter(|file| file.record_count >= min_record_count);
        merge_intervals(files.filter_map(RecordDistribution::get_extent).collect())
    };
    let mut gaps = FileGaps::default();
    if merge_extents(MIN_SHARD_RECORD_COUNT).len() < 2 {
        return gaps;
    }
    let (extents, record_count) = (merge_extents(0), files.iter().map(|file| file.record_count).sum::<u64>());
    let covered_length: u64 = extents.iter().map(|extent| extent.base_count()).sum();
    let min_length = MIN_SHARD_LENGTH.max(MIN_SHARD_DISTANCE_RATIO * covered_length / record_count);
    let (mut start, end) = (1, base_count.unwrap_or(MAX_POSITION) + 1);
    for extent in extents.iter().chain([&Interval::new(end, end)]) {
        let (length, is_inner) = (extent.start.saturating_sub(start), start > 1 && extent.start < end);
        if length > min_length.max(MIN_GAP_LENGTH) {
            gaps.targeted.push(widen_gap(Interval::new(start, extent.start - 1), end - 1));
        } else if is_inner && covers_small && length > min_length.min(MIN_GAP_LENGTH) {
            gaps.untargeted.push(widen_gap(Interval::new(start, extent.start - 1), end - 1));
        }
        start = extent.end + 1;
    }
    FileGaps::new(merge_intervals([&*gaps.untargeted, &gaps.targeted].concat()), merge_intervals(gaps.targeted))
}

/// The groups that share one list of gaps.
#[derive(Default)]
struct GapClass {
    gaps: FileGaps,
    person_count: u64,
    group_indexes: Vec<usize>,
}

impl GapClass {
    /// Returns the bases, summed over people, that the union of the two lists would no longer cover.
    fn compute_merge_cost(&self, other: &Self) -> u128 {
        let count_bases = |gaps: &[Interval]| gaps.iter().map(|gap| u128::from(gap.base_count())).sum::<u128>();
        let shared_count = count_bases(&intersect_intervals(&self.gaps.untargeted, &other.gaps.untargeted));
        u128::from(self.person_count) * (count_bases(&other.gaps.untargeted) - shared_count)
            + u128::from(other.person_count) * (count_bases(&self.gaps.untargeted) - shared_count)
    }
}

/// Replaces the most similar of `lists` by their union, until [`MAX_GAP_LIST_COUNT`] non-empty ones remain.
fn limit_distinct_lists(lists: &mut [FileGaps], groups: &[FileGroup]) {
    let mut distinct = BTreeMap::<_, GapClass>::new();
    for (index, gaps) in lists.iter_mut().enumerate().filter(|(_, gaps)| *gaps != FileGaps::NONE) {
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
            merged.gaps = merged.gaps.union(&removed.gaps);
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
        FileGroup { person_count: 1, distributions: vec![distribution], mixed_clusters: Vec::new() }
    }

    #[test]
    fn only_nearby_edges_align_with_a_shared_gap() {
        let gaps = [(1_000_000, 2_000_300), (999_000, 2_000_000), (999_900, 3_000_000)];
        let groups = gaps.map(|(start, end)| create_group(Interval::new(start, end)));
        let expected =
            [2_000_000, 2_000_000, 3_000_000].map(|end| FileGaps::new(vec![Interval::new(1_000_000, end)], Vec::new()));
        assert_eq!(find_group_gaps(&groups, true, Some(BASE_COUNT)), expected);
    }

    #[test]
    fn merged_lists_contain_each_own_gap_in_any_order() {
        let gaps: Vec<_> = (1..=40).map(|index| Interval::new(index * 200_000, index * 200_000 + 150_000)).collect();
        let mut groups: Vec<_> = gaps.iter().copied().map(create_group).collect();
        let mut lists = find_group_gaps(&groups, true, Some(BASE_COUNT));
        assert!(
            lists.iter().zip(&gaps).all(|(list, gap)| list.untargeted.contains(gap) && list.untargeted.len() <= 4),
            "{lists:?}"
        );
        assert_eq!(std::collections::BTreeSet::from_iter(&lists).len(), MAX_GAP_LIST_COUNT);
        groups.reverse();
        lists.reverse();
        assert_eq!(find_group_gaps(&groups, true, Some(BASE_COUNT)), lists);
    }
}
