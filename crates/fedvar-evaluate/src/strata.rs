//! The division of a dataset's people, on one contig, by the kinds of file that they are in.
//!
//! The people of a stratum have the same coverage whatever targets and types the dataset declares, so counts by
//! stratum are enough to apply those later.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use fedvar_coverage::CallSetId;
use fedvar_genome::Digest;
use fedvar_genome::coverage::FileContent;
use fedvar_genome::gaps::FileGaps;
use fedvar_genome::interval::{Interval, MAX_POSITION, complement, intersect_intervals, merge_intervals};
use serde::{Deserialize, Serialize};

use crate::cohorts::Cohorts;
use crate::sample_set::{MAX_SAMPLE_COUNT, PersonNumber, SampleSet};

/// The stratum of a person who is in no file on the contig, or is excluded.
pub(crate) const NO_STRATUM: u32 = u32::MAX;

/// All that decides what one file covers on one contig, apart from the dataset's own declarations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileProfile {
    /// The file has a record on this contig.
    pub has_records: bool,
    pub content: FileContent,
    pub is_single_sample: bool,
    /// Identifies the file's own targets.
    pub targets: Option<Digest>,
    /// `None` in the data of fedvar 0.3, where `content` decides the covered types.
    #[serde(default)]
    pub call_set: Option<CallSetId>,
}

impl FileProfile {
    /// A multi-sample file of all types of variant, without targets or reference blocks.
    pub const COHORT: Self = Self {
        has_records: true,
        content: FileContent {
            covers_small: true,
            covers_structural: true,
            has_reference_blocks: false,
            has_copy_number_blocks: false,
        },
        is_single_sample: false,
        targets: None,
        call_set: None,
    };

    pub fn has_blocks(&self) -> bool {
        self.content.has_blocks()
    }
}

/// The sorted intervals that files do not cover, in addition to the gaps of their dataset. A missing list is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StrataGaps {
    /// By stratum and profile.
    strata: Vec<Vec<FileGaps>>,
    /// By profile.
    sites_only: Vec<FileGaps>,
}

impl StrataGaps {
    /// `stratum` is `None` for the sites-only files.
    pub(crate) fn get_list(&self, stratum: Option<u32>, profile_index: usize) -> &FileGaps {
        let lists = stratum.map_or(Some(&self.sites_only), |stratum| self.strata.get(stratum as usize));
        lists.and_then(|lists| lists.get(profile_index)).unwrap_or(FileGaps::NONE)
    }

    fn iter_lists(&self) -> impl Iterator<Item = &Vec<Interval>> {
        self.strata.iter().flatten().chain(&self.sites_only).flat_map(FileGaps::iter_lists)
    }

    pub fn is_empty(&self) -> bool {
        self.iter_lists().all(Vec::is_empty)
    }

    pub fn is_valid(&self) -> bool {
        self.iter_lists().all(|gaps| {
            gaps.iter().all(|gap| gap.start <= gap.end && gap.end <= 4 * MAX_POSITION)
                && gaps.is_sorted_by(|left, right| left.end < right.start)
        })
    }
}

/// The stored form of [`Strata`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct StrataDefinition {
    /// By stratum, in descending order. The first is then usually the file with most calls, which encode shortest.
    profiles: Vec<Vec<FileProfile>>,
    sites_only_profiles: Vec<FileProfile>,
    /// The stratum and the length of each run of consecutive people.
    runs: Vec<(u32, u32)>,
}

impl StrataDefinition {
    fn push_person(&mut self, stratum: u32) {
        match self.runs.last_mut() {
            Some((last_stratum, length)) if *last_stratum == stratum => *length += 1,
            _ => self.runs.push((stratum, 1)),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "StrataDefinition", into = "StrataDefinition")]
pub struct Strata {
    definition: StrataDefinition,
    /// Not a part of the stored form.
    pub gaps: StrataGaps,
    /// Set if the people of a stratum have different gaps. `gaps` then has those of each. See [`Self::add_gaps`].
    pub refinement: Option<Arc<StrataRefinement>>,
    /// These are the strata of a [`StrataRefinement`], so stored blocks need [`crate::Block::refine_strata`].
    pub is_refined: bool,
    /// Stored blocks need [`crate::Block::convert_version_4_keys`] and [`crate::Block::convert_version_4_rows`], and
    /// count a deletion at its anchor base. Not a part of the stored form.
    pub has_version_4_blocks: bool,
    /// They can also have several rows for one structural ALT, so stored totals can count a call twice.
    pub has_version_3_blocks: bool,
    /// By stratum, outside the pseudoautosomal regions. It is empty unless they were divided by sex.
    pub(crate) ploidies: Vec<Option<u8>>,
    /// By stratum.
    person_counts: Vec<u32>,
    number_count: u32,
    /// By person. Evaluation on counts alone never needs it.
    strata_by_person: OnceLock<Vec<u32>>,
}

/// Divides the strata of stored blocks by gaps that were derived later.
#[derive(Debug)]
pub struct StrataRefinement {
    pub strata: Arc<Strata>,
    /// The sorted intervals in which the people of a stored stratum differ, without and with targets of the dataset.
    pub intervals: [Vec<Interval>; 2],
}

impl TryFrom<StrataDefinition> for Strata {
    type Error = &'static str;

    fn try_from(definition: StrataDefinition) -> Result<Self, Self::Error> {
        let (mut person_counts, mut number_count) = (vec![0; definition.profiles.len()], 0u32);
        for &(stratum, length) in &definition.runs {
            number_count = number_count.saturating_add(length);
            if number_count > MAX_SAMPLE_COUNT {
                return Err("the strata have too many people");
            }
            if stratum != NO_STRATUM {
                *person_counts.get_mut(stratum as usize).ok_or("a stratum has no profiles")? += length;
            }
        }
        Ok(Self {
            definition,
            gaps: StrataGaps::default(),
            refinement: None,
            is_refined: false,
            has_version_4_blocks: false,
            ploidies: Vec::new(),
            has_version_3_blocks: false,
            person_counts,
            number_count,
            strata_by_person: OnceLock::new(),
        })
    }
}

impl From<Strata> for StrataDefinition {
    fn from(strata: Strata) -> Self {
        strata.definition
    }
}

impl Strata {
    /// Returns the strata of one file, whose columns are the first `column_count` people.
    pub fn from_file(profile: FileProfile, column_count: u32) -> Self {
        let mut builder = StrataBuilder::default();
        match column_count {
            0 => builder.add_sites_only_file(profile),
            _ => builder.add_people(profile, (0..column_count).map(PersonNumber)),
        }
        builder.finish(&SampleSet::default())
    }

    /// Returns one more than the highest person number.
    pub fn number_count(&self) -> u32 {
        self.number_count
    }

    /// Returns the number of people in each stratum.
    pub fn person_counts(&self) -> &[u32] {
        &self.person_counts
    }

    pub fn get_profiles(&self, stratum: u32) -> &[FileProfile] {
        &self.definition.profiles[stratum as usize]
    }

    pub fn sites_only_profiles(&self) -> &[FileProfile] {
        &self.definition.sites_only_profiles
    }

    /// # Panics
    /// If the people of `stratum` are in no file with `profile`.
    #[inline]
    pub(crate) fn find_profile_index(&self, stratum: u32, profile: &FileProfile) -> usize {
        match self.get_profiles(stratum) {
            [_] => 0,
            profiles => {
                let index = profiles.iter().position(|other| other == profile);
                index.expect("the strata were built from every file")
            }
        }
    }

    #[inline]
    pub(crate) fn find_stratum(&self, person: PersonNumber) -> Option<u32> {
        self.get_strata_by_person().get(person.0 as usize).copied().filter(|&stratum| stratum != NO_STRATUM)
    }

    /// Returns each person's stratum, or [`NO_STRATUM`].
    pub fn get_strata_by_person(&self) -> &[u32] {
        self.strata_by_person.get_or_init(|| self.iter_strata_by_person().collect())
    }

    fn iter_strata_by_person(&self) -> impl Iterator<Item = u32> {
        self.definition.runs.iter().flat_map(|&(stratum, length)| std::iter::repeat_n(stratum, length as usize))
    }

    /// Returns the people of the strata for which `is_selected` is true.
    pub fn select_people(&self, is_selected: impl Fn(u32) -> bool) -> SampleSet {
        let selection: Vec<bool> = (0..self.person_counts.len() as u32).map(is_selected).collect();
        let (mut people, mut start) = (SampleSet::default(), 0);
        for &(stratum, length) in &self.definition.runs {
            if selection.get(stratum as usize) == Some(&true) {
                people.insert_range(start..start + length);
            }
            start += length;
        }
        people
    }

    /// Returns whether some file covers structural variants.
    pub fn covers_structural(&self) -> bool {
        let mut profiles = self.definition.profiles.iter().flatten().chain(self.sites_only_profiles());
        profiles.any(|profile| profile.content.covers_structural)
    }

    /// Returns whether some file of its people has blocks.
    pub fn has_blocks(&self) -> bool {
        self.definition.profiles.iter().flatten().any(FileProfile::has_blocks)
    }

    /// Returns the people who can be carriers on the contig.
    pub fn select_people_with_records(&self) -> SampleSet {
        self.select_people(|stratum| self.has_records(stratum))
    }

    /// Returns whether the people of `stratum` are in a file with a record on the contig.
    pub fn has_records(&self, stratum: u32) -> bool {
        self.get_profiles(stratum).iter().any(|profile| profile.has_records)
    }

    /// Adds the gaps that each person has in `finer`, the strata of the same files without the withdrawn people.
    pub fn add_gaps(&mut self, finer: &Self) {
        let refinement = self.refinement.take();
        let current = refinement.as_ref().map_or(&*self, |refinement| &*refinement.strata);
        let unite_gaps = |stratum: Option<u32>, finer_stratum: Option<u32>| -> Vec<FileGaps> {
            let profiles = stratum.map_or(current.sites_only_profiles(), |stratum| current.get_profiles(stratum));
            let finer_profiles =
                finer_stratum.map_or(finer.sites_only_profiles(), |stratum| finer.get_profiles(stratum));
            let unite_profile = |(index, profile): (usize, &FileProfile)| {
                let finer_index = finer_profiles.iter().position(|other| other == profile);
                let added_gaps = finer_index.map_or(FileGaps::NONE, |index| finer.gaps.get_list(finer_stratum, index));
                current.gaps.get_list(stratum, index).union(added_gaps)
            };
            profiles.iter().enumerate().map(unite_profile).collect()
        };
        let iter_keys = || {
            let finer_strata = finer.iter_strata_by_person().chain(std::iter::repeat(NO_STRATUM));
            self.iter_strata_by_person().zip(current.iter_strata_by_person()).zip(finer_strata)
        };
        // By stratum, the distinct gaps of its people, and for each key the index among them.
        let (mut parts, mut part_indexes) = (vec![Vec::new(); self.person_counts.len()], HashMap::new());
        let mut has_finer_people = vec![false; parts.len()];
        let sorted_keys =
            iter_keys().filter(|key| key.1 != NO_STRATUM).chain(iter_keys().filter(|key| key.1 == NO_STRATUM));
        for key @ ((stratum, current_stratum), finer_stratum) in sorted_keys.filter(|key| key.0.0 != NO_STRATUM) {
            has_finer_people[stratum as usize] |= finer_stratum != NO_STRATUM;
            part_indexes.entry(key).or_insert_with(|| {
                let gaps = match finer_stratum {
                    // The gaps of a withdrawn person decide nothing.
                    NO_STRATUM if has_finer_people[stratum as usize] => return 0,
                    NO_STRATUM => (0..current.get_profiles(current_stratum).len())
                        .map(|index| current.gaps.get_list(Some(current_stratum), index).clone())
                        .collect(),
                    _ => unite_gaps(Some(current_stratum), Some(finer_stratum)),
                };
                let parts: &mut Vec<Vec<FileGaps>> = &mut parts[stratum as usize];
                parts.iter().position(|other| *other == gaps).unwrap_or_else(|| {
                    parts.push(gaps);
                    parts.len() - 1
                })
            });
        }
        let sites_only = unite_gaps(None, None);
        let (mut definition, mut first_parts) = (self.definition.clone(), Vec::new());
        (definition.profiles, definition.runs) = Default::default();
        for (profiles, parts) in self.definition.profiles.iter().zip(&parts) {
            first_parts.push(definition.profiles.len());
            definition.profiles.extend(std::iter::repeat_n(profiles.clone(), parts.len()));
        }
        for key in iter_keys() {
            definition.push_person(
                part_indexes.get(&key).map_or(NO_STRATUM, |index| (first_parts[key.0.0 as usize] + index) as u32),
            );
        }
        let unite_parts = |parts: &Vec<Vec<FileGaps>>| {
            let unite_pair =
                |left: Vec<FileGaps>, right| left.iter().zip(&right).map(|(left, right)| left.union(right)).collect();
            parts.iter().cloned().reduce(unite_pair).unwrap_or_default()
        };
        self.gaps = StrataGaps { strata: parts.iter().map(unite_parts).collect(), sites_only: sites_only.clone() };
        if parts.iter().any(|parts| parts.len() > 1) {
            let intervals = [false, true].map(|has_targets| self.find_differences(&parts, has_targets));
            let strata = Self {
                gaps: StrataGaps { strata: parts.concat(), sites_only },
                is_refined: true,
                has_version_4_blocks: self.has_version_4_blocks,
                has_version_3_blocks: self.has_version_3_blocks,
                ..definition.try_into().expect("both strata have the same people")
            };
            self.refinement = Some(StrataRefinement { strata: strata.into(), intervals }.into());
        }
    }

    /// Returns strata whose people also have the same ploidy. `people_by_ploidy` has those for whom it is known.
    pub fn divide_by_ploidy(&self, people_by_ploidy: &[(u8, SampleSet)]) -> Self {
        let source = self.refinement.as_ref().map_or(self, |refinement| &*refinement.strata);
        let mut definition =
            StrataDefinition { sites_only_profiles: source.sites_only_profiles().to_vec(), ..Default::default() };
        let mut gaps = StrataGaps { strata: Vec::new(), sites_only: source.gaps.sites_only.clone() };
        let (mut new_strata, mut ploidies) = (HashMap::from([((NO_STRATUM, None), NO_STRATUM)]), Vec::new());
        for (person, stratum) in (0..).zip(source.iter_strata_by_person()) {
            let entry = people_by_ploidy.iter().find(|(_, people)| stratum != NO_STRATUM && people.contains(person));
            let ploidy = entry.map(|&(ploidy, _)| ploidy);
            let new_stratum = *new_strata.entry((stratum, ploidy)).or_insert_with(|| {
                definition.profiles.push(source.get_profiles(stratum).to_vec());
                gaps.strata.push(source.gaps.strata.get(stratum as usize).cloned().unwrap_or_default());
                ploidies.push(ploidy);
                ploidies.len() as u32 - 1
            });
            definition.push_person(new_stratum);
        }
        let strata = definition.try_into().expect("both strata have the same people");
        Self { gaps, ploidies, has_version_4_blocks: self.has_version_4_blocks, ..strata }
    }

    /// Returns the intervals that are gaps of a stratum, and not of one of its `parts`. Those are by stratum, part and profile.
    fn find_differences(&self, parts: &[Vec<Vec<FileGaps>>], has_dataset_targets: bool) -> Vec<Interval> {
        let mut intervals = Vec::new();
        for (stratum, parts) in (0..).zip(parts).filter(|(_, parts)| parts.len() > 1) {
            for (index, profile) in self.get_profiles(stratum).iter().enumerate() {
                let has_targets = has_dataset_targets || profile.targets.is_some();
                let unions = self.gaps.get_list(Some(stratum), index).select_lists(has_targets);
                for part in parts {
                    for (union, gaps) in unions.iter().zip(part[index].select_lists(has_targets)) {
                        intervals.extend(intersect_intervals(union, &complement(&gaps)));
                    }
                }
            }
        }
        merge_intervals(intervals)
    }

    pub fn memory_size(&self) -> usize {
        let gaps_size: usize = self.gaps.iter_lists().map(|gaps| size_of_val(gaps) + size_of_val(&**gaps)).sum();
        let refined_size = self.refinement.as_ref().map_or(0, |refinement| refinement.strata.memory_size());
        size_of_val(&*self.definition.runs)
            + self.person_counts.len() * 2 * size_of::<FileProfile>()
            + gaps_size
            + refined_size
    }
}

/// The profiles of some files, each with the gaps that all its files have.
type ProfileSet = BTreeMap<FileProfile, FileGaps>;

fn insert_profile(profiles: &mut ProfileSet, profile: FileProfile, gaps: &FileGaps) {
    profiles.entry(profile).and_modify(|shared| *shared = shared.intersect(gaps)).or_insert_with(|| gaps.clone());
}

/// Collects every file of a dataset, also those without a record on the contig.
#[derive(Default)]
pub struct StrataBuilder {
    /// By person, an index into `profile_sets`, or [`NO_STRATUM`].
    set_indexes: Vec<u32>,
    profile_sets: Vec<ProfileSet>,
    indexes_by_set: HashMap<ProfileSet, u32>,
    sites_only_profiles: ProfileSet,
}

impl StrataBuilder {
    pub fn add_people(&mut self, profile: FileProfile, people: impl IntoIterator<Item = PersonNumber>) {
        self.add_people_with_gaps(profile, FileGaps::NONE, people);
    }

    /// `gaps` are the file's own. People whose files have different gaps are in different strata.
    pub fn add_people_with_gaps(
        &mut self,
        profile: FileProfile,
        gaps: &FileGaps,
        people: impl IntoIterator<Item = PersonNumber>,
    ) {
        // Only a single-sample file can cover a contig on which it has no record.
        if !profile.has_records && !profile.is_single_sample {
            return;
        }
        let mut last_transition = None;
        for PersonNumber(person) in people {
            if person as usize >= self.set_indexes.len() {
                self.set_indexes.resize(person as usize + 1, NO_STRATUM);
            }
            let old_index = self.set_indexes[person as usize];
            let new_index = match last_transition {
                Some((last_old_index, new_index)) if last_old_index == old_index => new_index,
                _ => self.extend_set(old_index, profile, gaps),
            };
            (self.set_indexes[person as usize], last_transition) = (new_index, Some((old_index, new_index)));
        }
    }

    pub fn add_sites_only_file(&mut self, profile: FileProfile) {
        self.add_sites_only_file_with_gaps(profile, FileGaps::NONE);
    }

    pub fn add_sites_only_file_with_gaps(&mut self, profile: FileProfile, gaps: &FileGaps) {
        if profile.has_records {
            insert_profile(&mut self.sites_only_profiles, profile, gaps);
        }
    }

    /// The `excluded` people are in no stratum, and blocks hold nothing of them.
    pub fn finish(mut self, excluded: &SampleSet) -> Strata {
        let (mut definition, mut gaps) = (StrataDefinition::default(), StrataGaps::default());
        (definition.sites_only_profiles, gaps.sites_only) = self.sites_only_profiles.into_iter().unzip();
        let mut strata_by_set = vec![None; self.profile_sets.len()];
        for (person, set_index) in (0..).zip(self.set_indexes) {
            let stratum = match strata_by_set.get_mut(set_index as usize).filter(|_| !excluded.contains(person)) {
                None => NO_STRATUM,
                Some(stratum) => *stratum.get_or_insert_with(|| {
                    let (profiles, lists) =
                        std::mem::take(&mut self.profile_sets[set_index as usize]).into_iter().rev().unzip();
                    definition.profiles.push(profiles);
                    gaps.strata.push(lists);
                    definition.profiles.len() as u32 - 1
                }),
            };
            definition.push_person(stratum);
        }
        Strata { gaps, ..definition.try_into().expect("a dataset has at most MAX_SAMPLE_COUNT people") }
    }

    fn extend_set(&mut self, set_index: u32, profile: FileProfile, gaps: &FileGaps) -> u32 {
        let mut profiles = self.profile_sets.get(set_index as usize).cloned().unwrap_or_default();
        insert_profile(&mut profiles, profile, gaps);
        *self.indexes_by_set.entry(profiles).or_insert_with_key(|profiles| {
            self.profile_sets.push(profiles.clone());
            self.profile_sets.len() as u32 - 1
        })
    }
}

/// The people of one group of a query, on one contig. The groups of a query are disjoint.
#[derive(Clone, Debug)]
pub struct Group {
    pub(crate) people: SampleSet,
    /// By stratum.
    pub(crate) person_counts: Vec<u32>,
    /// The people of the strata who are withdrawn, and so in no group.
    pub(crate) withdrawn: Option<Arc<Group>>,
    /// Set if the query must not see the calls that these would isolate. It is equal in all groups of a query.
    pub(crate) cohorts: Option<Arc<Cohorts>>,
}

impl Strata {
    pub(crate) fn count_people_by_stratum(&self, people: &SampleSet) -> Vec<u32> {
        if let [(0, length)] = self.definition.runs[..]
            && people.as_words().len() <= length.div_ceil(64) as usize
            && (length..length.next_multiple_of(64)).all(|person| !people.contains(person))
            && self.person_counts.len() == 1
        {
            return vec![people.count_samples() as u32];
        }
        let mut person_counts = vec![0; self.person_counts.len()];
        self.visit_strata_of(people, |stratum| {
            if let Some(count) = person_counts.get_mut(stratum as usize) {
                *count += 1;
            }
        });
        person_counts
    }

    /// Visits the stratum, or [`NO_STRATUM`], of each of `people` in ascending order.
    pub(crate) fn visit_strata_of(&self, people: &SampleSet, mut visit: impl FnMut(u32)) {
        let (mut runs, mut stratum, mut run_end) = (self.definition.runs.iter(), NO_STRATUM, 0u32);
        people.as_members().for_each(|person| {
            while person >= run_end {
                let &(next_stratum, length) = runs.next().unwrap_or(&(NO_STRATUM, u32::MAX));
                (stratum, run_end) = (next_stratum, run_end.saturating_add(length));
            }
            visit(stratum);
        });
    }

    /// Returns the same strata without the people of `group`. They have no gaps, which a [`crate::ContigCoverage`] holds.
    pub fn remove_people(&self, group: &Group) -> Self {
        let (mut runs, mut people, mut position) = (Vec::new(), Vec::new(), 0);
        group.people.as_members().for_each(|person| people.push(person));
        let mut people = people.into_iter().peekable();
        for &(stratum, length) in &self.definition.runs {
            let end = position + length;
            while let Some(person) = people.next_if(|&person| person < end) {
                runs.extend([(stratum, person - std::mem::replace(&mut position, person + 1)), (NO_STRATUM, 1)]);
            }
            runs.push((stratum, end - std::mem::replace(&mut position, end)));
        }
        let StrataDefinition { profiles, sites_only_profiles, runs: _ } = &self.definition;
        let definition =
            StrataDefinition { profiles: profiles.clone(), sites_only_profiles: sites_only_profiles.clone(), runs };
        definition.try_into().expect("both strata have the same numbers")
    }
}

impl Group {
    pub fn new(people: SampleSet, strata: &Strata) -> Self {
        let person_counts = strata.count_people_by_stratum(&people);
        Self { people, person_counts, withdrawn: None, cohorts: None }
    }

    /// A line without GT is no evidence if its file has one of the `withdrawn` people.
    pub fn with_withdrawn(self, withdrawn: Option<Arc<Self>>) -> Self {
        Self { withdrawn, ..self }
    }

    pub fn with_cohorts(self, cohorts: Option<Arc<Cohorts>>) -> Self {
        Self { cohorts, ..self }
    }

    pub fn get_people(&self) -> &SampleSet {
        &self.people
    }

    pub fn contains(&self, person: u32) -> bool {
        self.people.contains(person)
    }

    /// Returns whether the group has every person of `strata`, so that the stored counts are its own.
    pub fn is_everybody(&self, strata: &Strata) -> bool {
        self.person_counts == strata.person_counts
    }
}
