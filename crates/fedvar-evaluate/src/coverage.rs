//! Which people can support an "absent" for a variant or a region.

use std::collections::HashMap;

use fedvar_coverage::{CallSet, CallSetId, FileScope};
use fedvar_genome::Digest;
use fedvar_genome::gaps::LIST_TYPES;
use fedvar_genome::interval::{Interval, MAX_POSITION, complement, intersect_intervals, merge_intervals, overlaps_any};
use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};

use crate::block::HaploidPeople;
use crate::call::get_profile_bit;
use crate::prefetch::prefetch_item;
use crate::strata::{FileProfile, Strata};

const MAX_PREFETCHED_LIST_COUNT: usize = 4;
/// Fewer target bases on a contig can have no variant by chance.
const MIN_VARIABLE_BASE_COUNT: u64 = 10_000;

/// How much of a target a dataset covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Coverage {
    #[default]
    None,
    Part,
    Whole,
}

impl Coverage {
    /// Returns the coverage of the union of two loci.
    pub fn combine(self, other: Self) -> Self {
        if self == other { self } else { Self::Part }
    }
}

/// What a dataset's registration states about one contig.
#[derive(Clone, Copy, Default)]
pub struct Declarations<'a> {
    /// They apply to the files without their own. `None` if the dataset declares no targets.
    pub targets: Option<&'a [Interval]>,
    pub variant_types: Option<TypeSet>,
    pub call_sets: &'a [CallSet],
    /// The sorted intervals that a file without targets does not cover.
    pub gaps: &'a [Interval],
    /// See [`VariantCoverage::has_only_carriers`].
    pub has_only_carriers: bool,
    pub is_mitochondrial: bool,
}

impl Declarations<'_> {
    /// Returns the call sets without a record on the contig of `strata` that may not have called it.
    /// Many kits have the mitochondrion, which needs its own caller. A gVCF shows by itself what it lacks.
    fn list_uncalled_call_sets(&self, strata: &Strata) -> Vec<CallSetId> {
        let has_records = |call_set: &CallSet| {
            let profiles = (0..strata.person_counts().len() as u32).flat_map(|stratum| strata.get_profiles(stratum));
            let mut profiles = profiles.chain(strata.sites_only_profiles());
            profiles.any(|profile| profile.has_records && profile.call_set == Some(call_set.id))
        };
        let needs_records = |call_set: &&CallSet| {
            (call_set.has_many_records || self.is_mitochondrial) && !call_set.has_reference_blocks
        };
        let call_sets = self.call_sets.iter().filter(needs_records);
        call_sets.filter(|call_set| !has_records(call_set)).map(|call_set| call_set.id).collect()
    }
}

/// What the files with one profile cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FileCoverage {
    types: TypeSet,
    /// An index into [`ContigCoverage::interval_lists`].
    list_index: u32,
    /// The types for which each level of a [`crate::Callability`] is a call.
    block_types: [TypeSet; 2],
    is_single_sample: bool,
    /// See [`FileScope`].
    listed_types: TypeSet,
    split_types: TypeSet,
    is_merged: bool,
    /// Only the evaluation of a miss needs it, so a baseline does not have it.
    #[serde(skip)]
    min_copy_number_length: u32,
}

impl FileCoverage {
    /// It covers nothing, so a node of protocol version 2 computes the same baseline without knowing it.
    const SEPARATOR: Self = Self {
        types: TypeSet::NONE,
        list_index: u32::MAX,
        block_types: [TypeSet::NONE; 2],
        is_single_sample: true,
        listed_types: TypeSet::NONE,
        split_types: TypeSet::NONE,
        is_merged: false,
        min_copy_number_length: 0,
    };

    #[inline]
    fn get_block_kinds(self, types: TypeSet) -> [bool; 2] {
        self.block_types.map(|block_types| block_types.overlaps(types))
    }
}

/// How one stratum covers one variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct VariantCoverage {
    pub is_covered: bool,
    /// A file with a listed assay covers the people who are on a line of the variant.
    pub covers_listed_people: bool,
    /// A file that covers it has another assay than `merged`, so `./.` is a missing call.
    pub has_missing_calls: bool,
    /// A file with blocks for the variant's type covers it, so a person without a call at its base is missing.
    pub requires_call: bool,
    /// Whether each level of a [`crate::Callability`] is a call for its type.
    pub block_kinds: [bool; 2],
    /// The bits of the profiles whose calls of the variant are on target.
    pub on_target_profiles: u8,
    /// Those of `on_target_profiles` whose files were split by type, and cover only the other small type.
    pub other_type_profiles: u8,
    /// The people's copies of the contig at the variant's position, if their sex decides it.
    pub ploidy: Option<u8>,
    /// Only the dataset's carriers are reliable, so it is in no frequency: they are off target, and all others missing.
    pub has_only_carriers: bool,
}

/// What each stratum of a dataset covers on one contig.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContigCoverage {
    /// Each list is sorted and disjoint.
    interval_lists: Vec<Vec<Interval>>,
    /// By stratum and profile. For each of [`LIST_TYPES`] for which a profile has fewer gaps, [`FileCoverage::SEPARATOR`]
    /// follows, and then the coverage of those types by profile.
    strata: Vec<Vec<FileCoverage>>,
    sites_only_files: Vec<FileCoverage>,
    has_declared_types: bool,
    /// See [`Strata::ploidies`]. If there are any, the last of `interval_lists` has the pseudoautosomal regions.
    ploidies: Vec<Option<u8>>,
    /// See [`VariantCoverage::has_only_carriers`].
    pub(crate) has_only_carriers: bool,
    /// See [`Strata::has_version_4_blocks`].
    pub(crate) has_version_4_blocks: bool,
    /// The union of the gaps of the files that cover structural variants. A baseline does not have it.
    #[serde(skip)]
    structural_gaps: Vec<Interval>,
}

impl ContigCoverage {
    /// `get_file_targets` returns the intervals, on this contig, of a file's own targets.
    pub fn new<'a>(
        strata: &Strata,
        declarations: Declarations<'_>,
        get_file_targets: impl Fn(&Digest) -> &'a [Interval],
    ) -> Self {
        let dataset_intervals = declarations.targets.map_or_else(|| complement(declarations.gaps), <[_]>::to_vec);
        let (mut interval_lists, mut list_indexes) = (vec![Vec::new(), dataset_intervals], HashMap::new());
        let mut structural_gaps = HashMap::new();
        let uncalled_call_sets = declarations.list_uncalled_call_sets(strata);
        let create_scope = |profile: &FileProfile| {
            FileScope::new(declarations.call_sets, declarations.variant_types, profile.call_set, profile.content)
        };
        // All of a person's files with small records share the first level of a callability, so it is a call only for
        // the structural types that each of them covers.
        let find_shared_types = |profiles: &[FileProfile]| {
            let profiles = profiles.iter().filter(|profile| profile.has_records && profile.content.covers_small);
            let shared_types =
                profiles.map(|profile| create_scope(profile).types).fold(TypeSet::ALL, TypeSet::intersect);
            shared_types.union(TypeSet::SMALL)
        };
        let mut resolve_profile = |stratum: Option<u32>, profile_index, profile: &FileProfile, shared_types| {
            let gaps = strata.gaps.get_list(stratum, profile_index);
            let has_targets = profile.targets.is_some() || declarations.targets.is_some();
            let is_uncalled = profile.call_set.is_some_and(|id| uncalled_call_sets.contains(&id)) && {
                let targets = profile.targets.map(|digest| get_file_targets(&digest)).or(declarations.targets);
                targets.into_iter().flatten().map(|target| target.base_count()).sum::<u64>() >= MIN_VARIABLE_BASE_COUNT
            };
            let find_list = |gaps: Vec<Interval>| match (profile.targets, &*gaps) {
                _ if is_uncalled => 0,
                (None, []) => u32::from(profile.has_records || has_targets),
                (digest, _) => *list_indexes.entry((digest, gaps)).or_insert_with_key(|(_, gaps)| {
                    let intervals = digest.map_or(&*interval_lists[1], |digest| get_file_targets(&digest));
                    interval_lists.push(intersect_intervals(intervals, &complement(gaps)));
                    interval_lists.len() as u32 - 1
                }),
            };
            let list_indexes = gaps.select_lists(has_targets).map(find_list);
            let scope = create_scope(profile);
            let (content, types) = (profile.content, scope.types);
            if types.overlaps(TypeSet::STRUCTURAL) {
                // A summary also stores the gaps that apply only if a small class is declared.
                let section = usize::from(!types.overlaps(TypeSet::SMALL));
                let select_gaps = || {
                    let own_gaps = &gaps.select_lists(has_targets)[section];
                    [&own_gaps[..], if has_targets { &[] } else { declarations.gaps }].concat()
                };
                structural_gaps.entry(list_indexes[section]).or_insert_with(select_gaps);
            }
            let mut block_types = [TypeSet::NONE; 2];
            if content.has_reference_blocks {
                block_types[0] = types.intersect(if content.covers_structural { TypeSet::SMALL } else { shared_types });
            }
            if content.has_reference_blocks
                || (content.has_blocks() && (content.covers_structural || content.covers_small))
            {
                block_types[1] = types.intersect(TypeSet::STRUCTURAL);
            }
            std::array::from_fn(|index| FileCoverage {
                types: types.intersect(LIST_TYPES[index]),
                list_index: list_indexes[index],
                block_types,
                is_single_sample: profile.is_single_sample,
                listed_types: scope.listed_types,
                split_types: scope.split_types,
                is_merged: scope.is_merged,
                min_copy_number_length: scope.min_copy_number_length.try_into().unwrap_or(u32::MAX),
            })
        };
        let mut resolve_profiles = |stratum, profiles: &[FileProfile]| {
            let shared_types = find_shared_types(profiles);
            let resolve_entry = |(index, profile)| resolve_profile(stratum, index, profile, shared_types);
            let coverages: Vec<[_; LIST_TYPES.len()]> = profiles.iter().enumerate().map(resolve_entry).collect();
            let mut files: Vec<_> = coverages.iter().map(|sections| sections[0]).collect();
            for section in 1..LIST_TYPES.len() {
                if coverages.iter().any(|sections| sections[section].list_index != sections[0].list_index) {
                    files.push(FileCoverage::SEPARATOR);
                    files.extend(coverages.iter().map(|sections| sections[section]));
                }
            }
            files
        };
        let sites_only_files = resolve_profiles(None, strata.sites_only_profiles());
        let mut stratum_files = Vec::new();
        for stratum in 0..strata.person_counts().len() as u32 {
            stratum_files.push(resolve_profiles(Some(stratum), strata.get_profiles(stratum)));
        }
        let has_declared_types = declarations.variant_types.is_some();
        let structural_gaps = merge_intervals(structural_gaps.into_values().flatten().collect());
        Self {
            interval_lists,
            strata: stratum_files,
            sites_only_files,
            has_declared_types,
            ploidies: Vec::new(),
            has_only_carriers: declarations.has_only_carriers,
            has_version_4_blocks: strata.has_version_4_blocks,
            structural_gaps,
        }
    }

    /// Applies the ploidies of `strata` outside the sorted `pseudoautosomal_intervals`.
    pub fn with_ploidies(mut self, strata: &Strata, pseudoautosomal_intervals: Vec<Interval>) -> Self {
        if strata.ploidies.iter().any(Option::is_some) {
            self.ploidies.clone_from(&strata.ploidies);
            self.interval_lists.push(pseudoautosomal_intervals);
        }
        self
    }

    /// Returns whether a count can differ from that of the calls as they are written.
    #[inline]
    pub fn has_ploidies(&self) -> bool {
        !self.ploidies.is_empty()
    }

    #[inline]
    pub(crate) fn find_ploidy(&self, stratum: u32, position: u64) -> Option<u8> {
        let ploidy = (*self.ploidies.get(stratum as usize)?)?;
        (!overlaps_any(self.interval_lists.last()?, Interval::new(position, position))).then_some(ploidy)
    }

    /// Returns the people of `strata` who have one copy of the contig. It [`Self::has_ploidies`].
    pub(crate) fn list_haploid_people(&self, strata: &Strata) -> HaploidPeople {
        HaploidPeople {
            people: strata.select_people(|stratum| self.ploidies.get(stratum as usize) == Some(&Some(1))),
            pseudoautosomal_intervals: self.interval_lists.last().cloned().unwrap_or_default(),
        }
    }

    /// Returns whether the record of a structural variant at `position` can be in a missing shard.
    pub(crate) fn is_in_structural_gap(&self, position: u64) -> bool {
        overlaps_any(&self.structural_gaps, Interval::new(position, position))
    }

    /// Returns whether the counts of a variant of `types` can depend on callability.
    #[inline]
    pub fn needs_tracks(&self, types: TypeSet) -> bool {
        !self.strata.is_empty() && types.overlaps(TypeSet::SMALL) || self.has_blocks()
    }

    /// Returns whether some file has reference blocks.
    pub fn has_blocks(&self) -> bool {
        self.strata.iter().flatten().any(|file| file.block_types != [TypeSet::NONE; 2])
    }

    fn iter_files(&self) -> impl Iterator<Item = &FileCoverage> {
        self.strata.iter().flatten().chain(&self.sites_only_files)
    }

    /// Returns the types that some file covers somewhere.
    pub fn get_covered_types(&self) -> TypeSet {
        self.iter_files().map(|file| file.types).fold(TypeSet::NONE, TypeSet::union)
    }

    /// Returns the sorted intervals that some file covers for some type.
    pub fn list_covered_intervals(&self) -> Vec<Interval> {
        self.list_stratum_intervals(None, TypeSet::ALL)
    }

    /// A variant is covered if its type is, and any base of `span`, its certain interval. An unknown `stratum` covers nothing.
    #[inline]
    pub(crate) fn cover_variant(&self, stratum: u32, span: Interval, types: TypeSet) -> VariantCoverage {
        self.cover_in_profiles(stratum, span, types, |_| true)
    }

    /// Returns whether a call in a file of the profile at `profile_index` is on target.
    pub(crate) fn is_on_target(&self, stratum: u32, profile_index: usize, span: Interval, types: TypeSet) -> bool {
        self.cover_in_profiles(stratum, span, types, |index| index == profile_index).on_target_profiles != 0
    }

    #[inline]
    fn cover_in_profiles(
        &self,
        stratum: u32,
        span: Interval,
        types: TypeSet,
        is_selected: impl Fn(usize) -> bool,
    ) -> VariantCoverage {
        let mut coverage = VariantCoverage { has_only_carriers: self.has_only_carriers, ..VariantCoverage::default() };
        coverage.ploidy = self.find_ploidy(stratum, span.start);
        // Nobody is covered on a contig that they lack.
        if coverage.ploidy == Some(0) {
            return coverage;
        }
        let (files, small_types) = (self.get_files(stratum), types.intersect(TypeSet::SMALL));
        let sections = files.split(|file| file.list_index == FileCoverage::SEPARATOR.list_index);
        for (index, &file) in sections.flat_map(|files| files.iter().enumerate()).filter(|entry| is_selected(entry.0)) {
            let (is_covered, kinds) = (self.covers(file, span, types), file.get_block_kinds(types));
            let has_blocks = kinds[0] || kinds[1];
            let is_listed = file.listed_types.overlaps(types);
            coverage.is_covered |= is_covered;
            coverage.covers_listed_people |= is_listed;
            coverage.has_missing_calls |= is_covered && !file.is_merged;
            coverage.requires_call |= is_covered && has_blocks;
            coverage.block_kinds[0] |= kinds[0] || is_covered && small_types != TypeSet::NONE;
            coverage.block_kinds[1] |= kinds[1];
            // A file that was split by type covers only one small type, but its calls of the other are on target too.
            let covers_other_type = || {
                files[index].types.union(file.split_types).overlaps(small_types)
                    && self.covers(file, span, TypeSet::SMALL)
            };
            // Joint calling examines all of a file's people on each line, and a merge only those who had the line.
            let is_joint = !file.is_single_sample && !file.is_merged;
            if is_covered || is_listed || has_blocks || is_joint {
                coverage.on_target_profiles |= get_profile_bit(index);
            } else if covers_other_type() {
                coverage.other_type_profiles |= get_profile_bit(index);
            }
        }
        coverage.other_type_profiles &= !coverage.on_target_profiles;
        coverage.on_target_profiles |= coverage.other_type_profiles;
        coverage
    }

    /// Returns the sorted intervals in which the files of `stratum`, or else all files, cover some of `types`.
    pub fn list_stratum_intervals(&self, stratum: Option<u32>, types: TypeSet) -> Vec<Interval> {
        let files =
            stratum.map_or_else(|| self.iter_files().collect(), |stratum| Vec::from_iter(self.get_files(stratum)));
        let files = files.into_iter().filter(|file| file.types.overlaps(types));
        let files_by_list: HashMap<_, _> = files.map(|&file| (file.list_index, file)).collect();
        merge_intervals(files_by_list.into_values().flat_map(|file| self.get_intervals(file)).copied().collect())
    }

    /// Returns whether a file of `stratum` covers `span`, and its caller sees a change of copy number of `length` bases.
    pub(crate) fn resolves_length(&self, stratum: u32, span: Interval, types: TypeSet, length: u64) -> bool {
        let is_resolving =
            |&file: &FileCoverage| self.covers(file, span, types) && length >= file.min_copy_number_length.into();
        self.get_files(stratum).iter().any(is_resolving)
    }

    pub(crate) fn is_covered_by_sites_only_file(&self, interval: Interval, types: TypeSet) -> bool {
        self.sites_only_files.iter().any(|&file| self.covers(file, interval, types))
    }

    /// Returns how much of `interval` the stratum that covers most of it covers.
    ///
    /// A stratum counts only if it `has_people`, so the files of withdrawn people cover nothing.
    pub(crate) fn measure_coverage(
        &self,
        interval: Interval,
        types: TypeSet,
        has_people: impl Fn(usize) -> bool,
    ) -> Coverage {
        // Few files hold structural variants, so only a declaration or a filter of types makes their lack a partial coverage.
        let has_every_type = types.union(TypeSet::REPEATS) == TypeSet::ALL;
        let required_types = if has_every_type && !self.has_declared_types { TypeSet::SMALL } else { types };
        let mut coverage = Coverage::None;
        let strata = self.strata.iter().enumerate().filter(|&(stratum, _)| has_people(stratum));
        for files in strata.map(|(_, files)| files).chain([&self.sites_only_files]) {
            let mut whole_types = TypeSet::NONE;
            for &file in files.iter().filter(|&&file| self.covers(file, interval, types)) {
                let intervals = self.get_intervals(file);
                if intervals[intervals.partition_point(|covered| covered.end < interval.start)].contains(interval) {
                    whole_types = whole_types.union(file.types);
                }
                let is_whole = whole_types != TypeSet::NONE && whole_types.contains(required_types);
                coverage = coverage.max(if is_whole { Coverage::Whole } else { Coverage::Part });
            }
        }
        coverage
    }

    /// Starts to load what the coverage of one variant reads, if the lists are short.
    #[inline]
    pub(crate) fn prefetch_lists(&self) {
        for list in self.interval_lists.iter().take(MAX_PREFETCHED_LIST_COUNT) {
            [0, list.len() / 2, list.len()].into_iter().for_each(|index| prefetch_item(list, index));
        }
        prefetch_item(self.get_files(0), 0);
    }

    /// Returns the last position up to which every base is in the same intervals as `position`.
    pub(crate) fn find_next_edge(&self, position: u64) -> u64 {
        let find_edge = |list: &Vec<Interval>| {
            let next = list.get(list.partition_point(|covered| covered.end < position))?;
            Some(if next.start > position { next.start - 1 } else { next.end })
        };
        self.interval_lists.iter().filter_map(find_edge).min().unwrap_or(MAX_POSITION)
    }

    /// Returns a bit for each list of intervals that has `position`, or `None` if there are too many. Variants that cross
    /// no edge have equal coverage if their types and these bits are equal.
    pub(crate) fn compute_membership(&self, position: u64) -> Option<u64> {
        let add_list =
            |bits, list: &Vec<Interval>| bits << 1 | u64::from(overlaps_any(list, Interval::new(position, position)));
        (self.interval_lists.len() <= u64::BITS as usize).then(|| self.interval_lists.iter().fold(0, add_list))
    }

    /// Returns a coverage that is the same for every span that overlaps `interval`.
    ///
    /// Such a span overlaps an interval further out only if it overlaps the nearest one on that side.
    pub(crate) fn clip(&self, interval: Interval) -> Self {
        let clip_list = |list: &Vec<Interval>| {
            let start = list.partition_point(|covered| covered.end < interval.start).saturating_sub(1);
            let end = list.partition_point(|covered| covered.start <= interval.end) + 1;
            list[start..end.min(list.len())].to_vec()
        };
        Self {
            interval_lists: self.interval_lists.iter().map(clip_list).collect(),
            strata: self.strata.clone(),
            sites_only_files: self.sites_only_files.clone(),
            has_declared_types: self.has_declared_types,
            ploidies: self.ploidies.clone(),
            has_only_carriers: self.has_only_carriers,
            has_version_4_blocks: self.has_version_4_blocks,
            structural_gaps: Vec::new(),
        }
    }

    /// Adds `next`, the same coverage clipped to the interval that follows this one's.
    pub(crate) fn append(&mut self, next: &Self) {
        for (list, next_list) in self.interval_lists.iter_mut().zip(&next.interval_lists) {
            let last = list.last().copied();
            list.extend(next_list.iter().filter(|&&interval| Some(interval) > last));
        }
    }

    #[inline]
    fn get_files(&self, stratum: u32) -> &[FileCoverage] {
        self.strata.get(stratum as usize).map_or(&[], Vec::as_slice)
    }

    #[inline]
    fn get_intervals(&self, file: FileCoverage) -> &[Interval] {
        self.interval_lists.get(file.list_index as usize).map_or(&[], Vec::as_slice)
    }

    #[inline]
    fn covers(&self, file: FileCoverage, interval: Interval, types: TypeSet) -> bool {
        file.types.overlaps(types) && overlaps_any(self.get_intervals(file), interval)
    }
}
