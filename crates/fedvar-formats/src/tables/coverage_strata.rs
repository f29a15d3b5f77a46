//! Divides a dataset's people by what their files cover, so that `min_cohort_size` holds among the covered ones.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use fedvar_coverage::{FileScope, Targets};
use fedvar_evaluate::{FileProfile, SampleSet};
use fedvar_genome::coverage_class::CoverageClass;
use fedvar_genome::interval::{Interval, intersect_intervals};
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::Digest;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use smallvec::SmallVec;

use crate::summary::{PagedSummary, TargetSets};

/// Targets that share this fraction of their bases count as one, so that each person can have their own callable regions.
const MIN_SHARED_FRACTION: f64 = 0.9;
/// Bounds the comparisons of each set of targets. The sets that resemble none of the most frequent count as one.
const MAX_DISTINCT_TARGETS_COUNT: usize = 32;
/// Of a summary's contigs, the chromosomes tell who has which files.
const MAX_CONTIG_COUNT: usize = 25;

#[derive(Default)]
pub struct CoverageStrata {
    /// For each kind of coverage, the people who have it: a class of variants, in some targets or everywhere.
    kinds: Vec<SampleSet>,
    /// The people with each set of targets.
    people_by_targets: Vec<SampleSet>,
    /// The people of each call set, whose fields can differ, as for a call's quality.
    people_by_call_set: Vec<SampleSet>,
    /// The people with reference blocks, and those in a multi-sample file. They are called where the others are unlisted.
    called_people: [SampleSet; 2],
    /// See [`Self::with_subsets`].
    subsets: Vec<SampleSet>,
}

impl CoverageStrata {
    pub fn from_files(dataset: &Dataset, files: &DatasetFiles) -> Self {
        let mut people_by_profile = BTreeMap::<_, SampleSet>::new();
        let mut visited_lists = HashSet::new();
        for file in files.files.iter().filter(|file| file.has_people()) {
            let profile = FileProfile {
                content: file.content,
                is_single_sample: file.is_single_sample(),
                targets: file.targets,
                call_set: file.call_set,
                ..FileProfile::COHORT
            };
            if visited_lists.insert((profile, file.sample_list_digest)) {
                let (people, numbering) =
                    (people_by_profile.entry(profile).or_default(), &files.sample_numberings[&file.sample_list_digest]);
                (0..file.sample_count).for_each(|column| people.insert(numbering.get_person(column).0));
            }
        }
        Self::new(dataset, people_by_profile, &files.targets)
    }

    pub fn from_summary(dataset: &Dataset, summary: &PagedSummary) -> Self {
        let mut contigs = Vec::from_iter(&summary.contigs);
        contigs.sort_by_key(|(key, _)| key.compute_rank());
        let contig_strata = contigs.into_iter().take(MAX_CONTIG_COUNT).map(|(_, contig)| &contig.strata);
        let mut people_by_profile = BTreeMap::<_, SampleSet>::new();
        for strata in contig_strata.chain([&summary.other_strata]) {
            let profiles = (0..strata.person_counts().len() as u32).flat_map(|stratum| strata.get_profiles(stratum));
            for profile in BTreeSet::from_iter(profiles) {
                let people = strata.select_people(|stratum| strata.get_profiles(stratum).contains(profile));
                people_by_profile.entry(*profile).or_default().insert_all(&people);
            }
        }
        Self::new(dataset, people_by_profile, &summary.targets)
    }

    fn new(dataset: &Dataset, people_by_profile: BTreeMap<FileProfile, SampleSet>, target_sets: &TargetSets) -> Self {
        let mut people_by_digest = BTreeMap::<_, SampleSet>::new();
        for (profile, people) in &people_by_profile {
            profile
                .targets
                .into_iter()
                .for_each(|digest| people_by_digest.entry(digest).or_default().insert_all(people));
        }
        let target_indexes = group_similar_targets(&people_by_digest, target_sets);
        let variant_types = dataset.variant_types.as_deref().map(TypeSet::from_declared_types);
        let mut people_by_kind = BTreeMap::<_, SampleSet>::new();
        for (profile, people) in &people_by_profile {
            let scope = FileScope::new(&dataset.call_sets, variant_types, profile.call_set, profile.content);
            let target_index = profile.targets.map(|digest| target_indexes[&digest]);
            for (types, is_listed) in [(scope.types, false), (scope.listed_types, true)] {
                for class in CoverageClass::ALL.into_iter().filter(|class| class.get_types().overlaps(types)) {
                    people_by_kind.entry((target_index, class, is_listed)).or_default().insert_all(people);
                }
            }
        }
        let (mut people_by_call_set, mut called_people) =
            (BTreeMap::<_, SampleSet>::new(), <[SampleSet; 2]>::default());
        for (profile, people) in &people_by_profile {
            people_by_call_set.entry(profile.call_set).or_default().insert_all(people);
            let memberships = called_people.iter_mut().zip([profile.has_blocks(), !profile.is_single_sample]);
            memberships.filter(|entry| entry.1).for_each(|(set, _)| set.insert_all(people));
        }
        Self {
            kinds: people_by_kind.into_values().collect(),
            people_by_targets: people_by_digest.into_values().collect(),
            people_by_call_set: people_by_call_set.into_values().collect(),
            called_people,
            subsets: Vec::new(),
        }
    }

    /// Sets the subsets of the people that divide a stratum only if they would isolate somebody: `covered_sets`,
    /// `called_people`, and the people of each set of targets or call set that at least `min_cohort_size` share.
    pub fn with_subsets(mut self, covered_sets: Vec<SampleSet>, min_cohort_size: u32) -> Self {
        self.subsets = std::mem::take(&mut self.people_by_targets);
        self.subsets.append(&mut self.people_by_call_set);
        self.subsets.retain(|people| people.count_samples() >= min_cohort_size.into());
        self.subsets.extend(std::mem::take(&mut self.called_people).into_iter().filter(|people| !people.is_empty()));
        self.subsets.extend(covered_sets);
        self.subsets.retain(|people| !self.kinds.contains(people));
        self
    }

    pub fn get_subsets(&self) -> &[SampleSet] {
        &self.subsets
    }

    /// Returns a key that is equal for the people with the same kinds of coverage.
    pub fn find_stratum(&self, person: u32) -> SmallVec<[u16; 8]> {
        (0..).zip(&self.kinds).filter(|(_, people)| people.contains(person)).map(|(index, _)| index).collect()
    }
}

/// Returns the index of the group of each set of targets. It does not depend on the order of the files.
fn group_similar_targets(
    people_by_digest: &BTreeMap<Digest, SampleSet>,
    target_sets: &TargetSets,
) -> HashMap<Digest, usize> {
    let mut digests = Vec::from_iter(people_by_digest.keys().copied());
    digests.sort_by_cached_key(|digest| Reverse(people_by_digest[digest].count_samples()));
    let (no_targets, mut groups) = (Targets::new(), Vec::<&Targets>::new());
    let find_group = |digest: Digest| {
        let targets = target_sets.get(&digest).unwrap_or(&no_targets);
        let index = groups.iter().position(|other| are_similar(targets, other)).unwrap_or(groups.len());
        if index == groups.len() && index < MAX_DISTINCT_TARGETS_COUNT {
            groups.push(targets);
        }
        (digest, index)
    };
    digests.into_iter().map(find_group).collect()
}

fn are_similar(left: &Targets, right: &Targets) -> bool {
    let count_bases = |intervals: &[Interval]| intervals.iter().map(|interval| interval.base_count()).sum::<u64>();
    let total_count: u64 = left.values().chain(right.values()).map(|intervals| count_bases(intervals)).sum();
    let shared_parts = left.iter().filter_map(|(key, intervals)| Some(intersect_intervals(intervals, right.get(key)?)));
    let shared_count: u64 = shared_parts.map(|intervals| count_bases(&intervals)).sum();
    shared_count as f64 >= MIN_SHARED_FRACTION * (total_count - shared_count) as f64
}
