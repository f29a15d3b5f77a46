//! The division of a dataset's people, on one contig, by the kinds of file that they are in.
//!
//! The people of a stratum have the same coverage whatever targets and types the dataset declares, so counts by
//! stratum are enough to apply those later.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use fedvar_genome::Digest;
use fedvar_genome::coverage::FileContent;
use fedvar_genome::gaps::FileGaps;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use serde::{Deserialize, Serialize};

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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "StrataDefinition", into = "StrataDefinition")]
pub struct Strata {
    definition: StrataDefinition,
    /// Not a part of the stored form.
    pub gaps: StrataGaps,
    /// The gaps for an evaluation of only some people, if the people of a stratum differ. See [`Self::adopt_gaps`].
    pub subset_gaps: Option<StrataGaps>,
    /// A reference call can have had DP 0, as in a summary of version 3. Not a part of the stored form.
    pub has_calls_without_reads: bool,
    /// By stratum.
    person_counts: Vec<u32>,
    number_count: u32,
    /// By person. Evaluation on counts alone never needs it.
    strata_by_person: OnceLock<Vec<u32>>,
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
            subset_gaps: None,
            has_calls_without_reads: false,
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

    pub(crate) fn sites_only_profiles(&self) -> &[FileProfile] {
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
    pub(crate) fn get_strata_by_person(&self) -> &[u32] {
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

    /// Returns the people who can be carriers on the contig.
    pub fn select_people_with_records(&self) -> SampleSet {
        self.select_people(|stratum| self.has_records(stratum))
    }

    /// Returns whether the people of `stratum` are in a file with a record on the contig.
    pub fn has_records(&self, stratum: u32) -> bool {
        self.get_profiles(stratum).iter().any(|profile| profile.has_records)
    }

    /// Gives each stratum the gaps that most of its people have in `finer`, the strata of the same files with gaps.
    /// A subset can consist of the other people, so [`Self::subset_gaps`] gets every gap that one of them has.
    pub fn adopt_gaps(&mut self, finer: &Self) {
        let create_gaps = |strata| StrataGaps { strata, sites_only: finer.gaps.sites_only.clone() };
        let majorities = self.combine_finer_gaps(finer, |_, _, lists| FileGaps::select_majority(lists));
        let unions = self.combine_finer_gaps(finer, |_, _, lists| unite_gaps(FileGaps::NONE, lists));
        self.gaps = create_gaps(majorities);
        self.subset_gaps = Some(create_gaps(unions)).filter(|gaps| *gaps != self.gaps);
    }

    /// Replaces `gaps` by `subset_gaps`, which hold whoever is withdrawn.
    pub fn apply_subset_gaps(&mut self) {
        if let Some(gaps) = self.subset_gaps.take() {
            self.gaps = gaps;
        }
    }

    /// Adds to each stratum the gaps that all its people have in `finer`, the strata of the remaining people.
    /// [`Self::subset_gaps`] also gets every gap that one of them has.
    pub fn add_gaps(&mut self, finer: &Self) {
        self.apply_subset_gaps();
        let get_own_gaps = |stratum, index| self.gaps.get_list(Some(stratum), index);
        let intersections = self.combine_finer_gaps(finer, |stratum, index, lists| {
            let shared = lists.iter().map(|&(gaps, _)| gaps.clone()).reduce(|left, right| left.intersect(&right));
            get_own_gaps(stratum, index).union(&shared.unwrap_or_default())
        });
        let unions =
            self.combine_finer_gaps(finer, |stratum, index, lists| unite_gaps(get_own_gaps(stratum, index), lists));
        let unite_sites_only_gaps = |(index, profile): (usize, &FileProfile)| {
            let finer_index = finer.sites_only_profiles().iter().position(|other| other == profile);
            self.gaps
                .get_list(None, index)
                .union(finer_index.map_or(FileGaps::NONE, |index| finer.gaps.get_list(None, index)))
        };
        let sites_only: Vec<_> = self.sites_only_profiles().iter().enumerate().map(unite_sites_only_gaps).collect();
        self.gaps = StrataGaps { strata: intersections, sites_only: sites_only.clone() };
        self.subset_gaps = Some(StrataGaps { strata: unions, sites_only }).filter(|gaps| *gaps != self.gaps);
    }

    /// Calls `combine` with each stratum, each index of its profiles, and the gaps of its people in `finer` with their counts.
    fn combine_finer_gaps(
        &self,
        finer: &Self,
        combine: impl Fn(u32, usize, &[(&FileGaps, u32)]) -> FileGaps,
    ) -> Vec<Vec<FileGaps>> {
        let mut finer_counts = vec![BTreeMap::<u32, u32>::new(); self.person_counts.len()];
        for (stratum, finer_stratum) in self.iter_strata_by_person().zip(finer.iter_strata_by_person()) {
            if stratum != NO_STRATUM && finer_stratum != NO_STRATUM {
                *finer_counts[stratum as usize].entry(finer_stratum).or_default() += 1;
            }
        }
        let combine_stratum = |(stratum, counts): (u32, &BTreeMap<u32, u32>)| {
            let combine_profile = |(profile_index, profile): (usize, &FileProfile)| {
                let find_list = |(&stratum, &person_count)| {
                    let index = finer.get_profiles(stratum).iter().position(|other| other == profile)?;
                    Some((finer.gaps.get_list(Some(stratum), index), person_count))
                };
                combine(stratum, profile_index, &Vec::from_iter(counts.iter().filter_map(find_list)))
            };
            self.get_profiles(stratum).iter().enumerate().map(combine_profile).collect()
        };
        (0..).zip(&finer_counts).map(combine_stratum).collect()
    }

    pub fn memory_size(&self) -> usize {
        let lists = self.subset_gaps.iter().chain([&self.gaps]).flat_map(StrataGaps::iter_lists);
        let gaps_size: usize = lists.map(|gaps| size_of_val(gaps) + size_of_val(&**gaps)).sum();
        size_of_val(&*self.definition.runs) + self.person_counts.len() * 2 * size_of::<FileProfile>() + gaps_size
    }
}

fn unite_gaps(first: &FileGaps, lists: &[(&FileGaps, u32)]) -> FileGaps {
    lists.iter().fold(first.clone(), |union, (gaps, _)| union.union(gaps))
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
            match definition.runs.last_mut() {
                Some((last_stratum, length)) if *last_stratum == stratum => *length += 1,
                _ => definition.runs.push((stratum, 1)),
            }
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
}

impl Group {
    pub fn new(people: SampleSet, strata: &Strata) -> Self {
        let mut person_counts = vec![0; strata.person_counts.len()];
        let (mut runs, mut stratum, mut run_end) = (strata.definition.runs.iter(), NO_STRATUM, 0u32);
        people.as_members().for_each(|person| {
            while person >= run_end {
                let &(next_stratum, length) = runs.next().unwrap_or(&(NO_STRATUM, u32::MAX));
                (stratum, run_end) = (next_stratum, run_end.saturating_add(length));
            }
            if let Some(count) = person_counts.get_mut(stratum as usize) {
                *count += 1;
            }
        });
        Self { people, person_counts, withdrawn: None }
    }

    /// A line without GT is no evidence if its file has one of the `withdrawn` people.
    pub fn with_withdrawn(self, withdrawn: Option<Arc<Self>>) -> Self {
        Self { withdrawn, ..self }
    }

    /// Returns whether the group has every person of `strata`, so that the stored counts are its own.
    pub fn is_everybody(&self, strata: &Strata) -> bool {
        self.person_counts == strata.person_counts
    }
}
