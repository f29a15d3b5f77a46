//! Refuses files that another dataset of the same site and assembly has, directly or in its summary.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_coverage::sample_names::is_generic_name;
use fedvar_formats::description::{hash_path, identify_file, is_targeted_identity, list_matching_identities};
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::{Dataset, DatasetFiles, DatasetVersion};
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::person_directory::{PersonDirectory, Pseudonym};
use fedvar_protocol::{Digest, Name};
use foldhash::HashSet;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::former_withdrawals::describe_withdrawn_names;
use super::record::{RegistrationRecord, shorten_identity};
use super::site_names::CountedNames;
use super::validation::{DOUBLE_COUNT_REMEDY, reject_dataset};
use crate::error::ApiResult;

/// About 16 bytes each.
const MAX_CACHED_PSEUDONYM_COUNT: u64 = 16 << 20;
/// With few items the cache has one shard, so that an entry can take any part of its capacity.
const TYPICAL_DATASET_COUNT: usize = 32;
/// Fewer equal generic names can be those of different people, and give only a warning.
const MIN_SHARED_PERSON_COUNT: u32 = 10;
/// Their hashes take under a second.
const MAX_COMPARED_NAME_COUNT: usize = 4 << 20;

/// By the ID of a dataset whose record has no people since a restore, the names that its site has.
pub type RestoredNames = BTreeMap<Name, CountedNames>;

/// Identifies the files and the people of a dataset. The catalog holds paths and people only under each dataset's key.
#[derive(Default)]
pub struct SourceHashes {
    /// The [`hash_path`] of each file.
    pub paths: Vec<NameHash>,
    /// The [`identify_file`] of each file with records. `None` for a summary of version 3.
    pub identities: Option<Vec<NameHash>>,
    /// Without the withdrawn people.
    pub people: Vec<NameHash>,
    /// The distinct [`fedvar_protocol::inspection::SampleList::header_hash`] values of the files.
    pub header_hashes: Vec<NameHash>,
    /// The replaced dataset had every file, so each was compared with the other datasets before.
    pub adds_no_file: bool,
    /// The result of [`super::lineage::has_new_withdrawal`].
    pub has_new_withdrawal: bool,
    /// The request states that equal names of people and of files show no duplicate.
    pub allows_shared_names: bool,
    /// The added people and owners of files for whom the sheet has neither `yes` nor `no`.
    pub people_without_consent: Vec<NameHash>,
    /// The result of [`super::site_names::RestoredDatasets::read_names`].
    pub restored_names: RestoredNames,
    /// The registration adds or reinstates somebody, so `restored_names` must be complete.
    pub needs_complete_names: bool,
    /// The people whom the registration withdraws, and the replaced dataset had not.
    pub withdrawn_names: Vec<NameHash>,
    /// The people are registered already, so a withdrawn name gives only a warning.
    is_registered: bool,
    /// Those of `people` whom the replaced dataset lacks.
    added_people: Vec<NameHash>,
    /// Those of `paths` that the replaced dataset lacks, and their suffixes if the dataset has no summary.
    added_paths: Vec<NameHash>,
}

impl SourceHashes {
    /// The `people` are counted in another dataset, and refused nowhere.
    pub fn from_registered_people(people: Vec<NameHash>) -> Self {
        let (added_people, people_without_consent) = (people.clone(), people);
        Self { added_people, people_without_consent, is_registered: true, allows_shared_names: true, ..Self::default() }
    }

    pub fn adds_people(&self) -> bool {
        !self.adds_no_file && !self.added_people.is_empty()
    }

    pub fn set_files(&mut self, files: &DatasetFiles) {
        (self.paths, self.identities) = (hash_files(files, false).collect(), Some(hash_files(files, true).collect()));
    }

    /// `previous` is the record of the replaced dataset, if that had the same cohort at the same site, and was compared.
    pub fn set_additions(&mut self, files: &DatasetFiles, previous: Option<&RegistrationRecord>) {
        let known: HashSet<_> = previous.iter().flat_map(|record| record.paths.iter().chain(&record.people)).collect();
        let is_added = |hash: &NameHash| previous.is_none_or(|record| !known.contains(&record.create_pseudonym(hash)));
        self.added_people = self.people.iter().copied().filter(is_added).collect();
        self.added_paths = match files.summary {
            Some(_) => self.paths.iter().copied().filter(is_added).collect(),
            None => iter_paths(files).filter(|path| is_added(&hash_path(path))).flat_map(hash_suffixes).collect(),
        };
    }

    /// Returns false if an identity is not among those of the dataset with `record` and `files`, where both are known.
    pub fn has_only_identities_of(&self, record: &RegistrationRecord, files: &DatasetFiles) -> bool {
        let previous: HashSet<_> = match (&files.summary, &record.file_identities) {
            (None, _) => hash_files(files, true).map(|hash| record.encode_identity(&hash)).collect(),
            (Some(_), Some(identities)) => identities.iter().copied().collect(),
            (Some(_), None) => return true,
        };
        let mut identities = self.identities.iter().flatten().filter(|hash| !is_targeted_identity(hash));
        identities.all(|hash| previous.contains(&record.encode_identity(hash)))
    }
}

fn hash_files(files: &DatasetFiles, uses_identities: bool) -> impl Iterator<Item = NameHash> {
    files.files.iter().filter(|file| !file.contigs.is_empty()).flat_map(move |file| match uses_identities {
        true => identify_file(&file.data.path, file.data.version.size, &file.index_digest),
        false => vec![hash_path(&file.data.path)],
    })
}

fn iter_paths(files: &DatasetFiles) -> impl Iterator<Item = &str> {
    files.files.iter().filter(|file| !file.contigs.is_empty()).map(|file| file.data.path.as_str())
}

/// Returns the [`hash_path`] that a summary has for the file at `path`, for each directory that can be its root.
fn hash_suffixes(path: &str) -> impl Iterator<Item = NameHash> {
    std::iter::successors(Some(path), |path| Some(path.split_once('/')?.1)).map(hash_path)
}

fn contains_any(record: &RegistrationRecord, pseudonyms: &[Pseudonym], hashes: &[NameHash]) -> bool {
    let pseudonyms: HashSet<_> = pseudonyms.iter().collect();
    hashes.iter().any(|hash| pseudonyms.contains(&record.create_pseudonym(hash)))
}

/// Returns the other datasets of the site and the assembly of `dataset`.
pub fn iter_comparable_datasets<'a>(
    catalog: &'a Catalog,
    dataset: &'a Dataset,
) -> impl Iterator<Item = &'a Arc<Dataset>> {
    iter_site_datasets(catalog, dataset).filter(|other| other.assembly == dataset.assembly)
}

/// Yields the other datasets of the site of `dataset`.
pub fn iter_site_datasets<'a>(
    catalog: &'a Catalog,
    dataset: &'a Dataset,
) -> impl Iterator<Item = &'a Arc<Dataset>> + Clone {
    catalog.datasets.values().filter(|other| other.site == dataset.site && other.id != dataset.id)
}

/// The files and the people in a dataset's record. Decoding the whole record takes milliseconds, and a site can have hundreds.
struct FilePseudonyms {
    /// It has only its key.
    record: RegistrationRecord,
    paths: HashSet<Pseudonym>,
    people: HashSet<Pseudonym>,
    owners: HashSet<Pseudonym>,
    withdrawn_people: HashSet<Pseudonym>,
    identities: Option<HashSet<Pseudonym>>,
    has_unkeyed_identities: bool,
}

impl FilePseudonyms {
    /// Fails if an added person without consent has withdrawn from `dataset`. Returns the number of those who give only
    /// a warning, as a generic name does.
    fn check_withdrawals(&self, dataset: &Dataset, sources: &SourceHashes) -> ApiResult<u32> {
        let people = sources.people_without_consent.iter().take_while(|_| !self.withdrawn_people.is_empty());
        let people = people.filter(|person| self.withdrawn_people.contains(&self.record.create_pseudonym(*person)));
        let (allowed_names, names): (Vec<&NameHash>, Vec<_>) =
            people.partition(|person| sources.is_registered || is_generic_name(person));
        match names.len() {
            0 => Ok(allowed_names.len() as u32),
            count => Err(reject_dataset(describe_withdrawn_names(&format!("dataset {}", dataset.id), count, None))),
        }
    }
}

#[derive(Clone)]
struct PseudonymWeighter;

impl Weighter<SummaryKey, Arc<FilePseudonyms>> for PseudonymWeighter {
    fn weight(&self, _: &SummaryKey, files: &Arc<FilePseudonyms>) -> u64 {
        (1 + files.paths.len()
            + files.people.len()
            + files.owners.len()
            + files.withdrawn_people.len()
            + files.identities.as_ref().map_or(0, HashSet::len)) as u64
    }
}

/// A dataset's ID and version.
pub type DatasetKey = (Name, DatasetVersion);
/// Has the digest of the summary, because a version in a batch that fails is used again.
type SummaryKey = (DatasetKey, Option<Digest>);

/// Compares a dataset with the others of its site, where either has a summary.
///
/// A summary's paths are relative to an unknown root, so two cohorts can both have `chr1.vcf.gz`. Files are therefore
/// compared by the end of the path, the size and index where possible, and the datasets must also share a person
/// or the sample names of a file. The people of a restored dataset are unknown, so a new file alone decides.
#[derive(Clone)]
pub struct SourceComparer(Arc<Cache<SummaryKey, Arc<FilePseudonyms>, PseudonymWeighter>>);

impl Default for SourceComparer {
    fn default() -> Self {
        Self(Cache::with_weighter(TYPICAL_DATASET_COUNT, MAX_CACHED_PSEUDONYM_COUNT, PseudonymWeighter).into())
    }
}

impl SourceComparer {
    /// Returns the datasets of `catalog` that share no file with `dataset`.
    ///
    /// It can take a second at a large site, so it runs before the catalog is locked.
    pub fn list_disjoint_datasets(
        &self,
        catalog: &Catalog,
        dataset: &Dataset,
        sources: &SourceHashes,
    ) -> HashSet<DatasetKey> {
        let comparison = Comparison::new(self, catalog, dataset, sources);
        let is_disjoint =
            |other: &Dataset| other.assembly != dataset.assembly || comparison.check_dataset(other).is_ok();
        let others = iter_site_datasets(catalog, dataset).filter(|other| is_disjoint(other));
        others.map(|other| (other.id.clone(), other.version)).collect()
    }

    /// Returns [`Dataset::shared_person_counts`], over all assemblies, because a lifted query counts them together.
    ///
    /// Fails if a shared name is not generic, or if most people of `dataset` or of another one are shared, unless
    /// [`SourceHashes::allows_shared_names`]. So it does if some names of a restored dataset are unknown. Also fails for
    /// a withdrawn name that is not generic.
    pub fn count_shared_people(
        &self,
        catalog: &Catalog,
        dataset: &Dataset,
        sources: &SourceHashes,
        skipped_datasets: &HashSet<DatasetKey>,
    ) -> ApiResult<BTreeMap<Name, u32>> {
        let others = iter_site_datasets(catalog, dataset)
            .filter(|other| !skipped_datasets.contains(&(other.id.clone(), other.version)));
        let (people, mut counts) = (&sources.added_people, BTreeMap::new());
        // A site with many large datasets compares a sample.
        let step = (people.len() * others.clone().count()).div_ceil(MAX_COMPARED_NAME_COUNT).max(1);
        for other in others.take_while(|_| !people.is_empty() || !sources.people_without_consent.is_empty()) {
            let Some(pseudonyms) = self.get_file_pseudonyms(other, &catalog.dataset_files[&other.id]) else { continue };
            let withdrawn_count = pseudonyms.check_withdrawals(other, sources)?;
            let restored_names = sources.restored_names.get(&other.id).filter(|_| pseudonyms.people.is_empty());
            let is_shared = |person: &&NameHash| match restored_names {
                Some(restored) => restored.names.contains(*person),
                None => pseudonyms.people.contains(&pseudonyms.record.create_pseudonym(*person)),
            };
            let shared_people = Vec::from_iter(people.iter().step_by(step).filter(is_shared));
            let count = (step * shared_people.len()).min(people.len()) as u32;
            let is_same_cohort =
                count >= MIN_SHARED_PERSON_COUNT && 2 * count >= dataset.count_people().min(other.count_people());
            if !sources.allows_shared_names && (is_same_cohort || !shared_people.into_iter().all(is_generic_name)) {
                return Err(reject_dataset(format!(
                    "{count} of the added people have a name that is in dataset {:?}\n{DOUBLE_COUNT_REMEDY}. If the \
                     names are those of other people, or no query counts both datasets, set allow_shared_names \
                     (--allow-shared-names)",
                    other.id
                )));
            }
            if !sources.allows_shared_names
                && sources.needs_complete_names
                && restored_names.is_some_and(|names| !names.is_complete)
            {
                return Err(reject_dataset(format!(
                    "the added people cannot be compared with those of the restored dataset {:?}, because no backup \
                     has its person or sample_prefix, or its files have changed\nFirst register that dataset again, \
                     unchanged. If that is impossible and it has none of these people, set allow_shared_names \
                     (--allow-shared-names)",
                    other.id
                )));
            }
            counts.extend((count + withdrawn_count > 0).then(|| (other.id.clone(), count + withdrawn_count)));
        }
        Ok(counts)
    }

    /// Fails if a dataset of `catalog` that is not among `disjoint_datasets` shares a file, or most people, with `dataset`.
    pub fn check_exclusive_sources(
        &self,
        catalog: &Catalog,
        dataset: &Dataset,
        sources: &SourceHashes,
        disjoint_datasets: &HashSet<DatasetKey>,
    ) -> ApiResult<()> {
        let comparison = LazyCell::new(|| Comparison::new(self, catalog, dataset, sources));
        iter_comparable_datasets(catalog, dataset)
            .filter(|other| !disjoint_datasets.contains(&(other.id.clone(), other.version)))
            .try_for_each(|other| comparison.check_dataset(other))?;
        self.count_shared_people(catalog, dataset, sources, disjoint_datasets).map(drop)
    }

    /// Returns the people and the owners in `dataset` who have one of `names`, and have not withdrawn from it.
    pub fn find_counted_people(
        &self,
        (dataset, files): (&Dataset, &DatasetFiles),
        names: &[NameHash],
        restored_names: &RestoredNames,
    ) -> Vec<Pseudonym> {
        let Some(pseudonyms) = self.get_file_pseudonyms(dataset, files) else { return Vec::new() };
        let FilePseudonyms { record, people, owners, withdrawn_people, .. } = &*pseudonyms;
        let find_person = |name: &NameHash| {
            let person = record.create_pseudonym(name);
            let is_restored = restored_names.get(&dataset.id).is_some_and(|restored| restored.may_contain(name));
            let is_known = is_restored || people.contains(&person) || owners.contains(&person);
            (is_known && !withdrawn_people.contains(&person)).then_some(person)
        };
        names.iter().filter_map(find_person).collect()
    }

    /// Returns `None` for a dataset of version 0.1, which stored no record.
    fn get_file_pseudonyms(&self, dataset: &Dataset, files: &DatasetFiles) -> Option<Arc<FilePseudonyms>> {
        let decode_record = || {
            let record = RegistrationRecord::decode(&files.registration_record).ok_or(())?;
            Ok::<_, ()>(Arc::new(FilePseudonyms {
                record: RegistrationRecord::new(Some(&record), ""),
                paths: record.paths.into_iter().collect(),
                people: record.people.into_iter().collect(),
                owners: files
                    .person_directory
                    .iter()
                    .flat_map(|directory| &directory.file_owners)
                    .map(|owner| owner.person)
                    .collect(),
                withdrawn_people: files
                    .person_directory
                    .iter()
                    .flat_map(PersonDirectory::iter_withdrawn_people)
                    .collect(),
                identities: record.file_identities.map(HashSet::from_iter),
                has_unkeyed_identities: record.has_unkeyed_identities,
            }))
        };
        let digest = files.summary.as_ref().map(|summary| summary.head_digest);
        self.0.get_or_insert_with(&((dataset.id.clone(), dataset.version), digest), decode_record).ok()
    }
}

struct Comparison<'a> {
    comparer: &'a SourceComparer,
    catalog: &'a Catalog,
    dataset: &'a Dataset,
    sources: &'a SourceHashes,
    identities: Option<Vec<NameHash>>,
    /// `identities`, or else the paths.
    own_hashes: HashSet<NameHash>,
    /// The [`shorten_identity`] of each of `identities`.
    short_identities: Option<HashSet<Pseudonym>>,
}

impl<'a> Comparison<'a> {
    fn new(
        comparer: &'a SourceComparer,
        catalog: &'a Catalog,
        dataset: &'a Dataset,
        sources: &'a SourceHashes,
    ) -> Self {
        let identities = sources.identities.as_deref().map(list_matching_identities);
        let own_hashes = identities.as_ref().unwrap_or(&sources.paths).iter().copied().collect();
        let short_identities = identities.as_ref().map(|hashes| hashes.iter().map(shorten_identity).collect());
        Self { comparer, catalog, dataset, sources, identities, own_hashes, short_identities }
    }

    fn shares_file(&self, other: &Dataset, files: &DatasetFiles) -> bool {
        if files.summary.is_none() {
            return self.dataset.summary_path.is_some()
                && hash_files(files, self.identities.is_some()).any(|hash| self.own_hashes.contains(&hash));
        }
        let Some(other_files) = self.comparer.get_file_pseudonyms(other, files) else { return true };
        let FilePseudonyms { record, paths, identities, has_unkeyed_identities, .. } = &*other_files;
        if *has_unkeyed_identities && let Some((left, right)) = identities.as_ref().zip(self.short_identities.as_ref())
        {
            // It iterates over the smaller set.
            return !left.is_disjoint(right);
        }
        let (pseudonyms, hashes) =
            identities.as_ref().zip(self.identities.as_ref()).unwrap_or((paths, &self.sources.paths));
        hashes.iter().any(|hash| pseudonyms.contains(&record.create_pseudonym(hash)))
    }

    /// Returns whether an added path and an added person are both in `other`. A new index changes a file's identity, and
    /// a summary keeps the one that it has read.
    fn adds_shared_path(&self, other: &Dataset, files: &DatasetFiles) -> bool {
        let SourceHashes { added_paths, added_people, .. } = self.sources;
        if added_paths.is_empty() || (files.summary.is_none() && self.dataset.summary_path.is_none()) {
            return false;
        }
        let Some(other_files) = self.comparer.get_file_pseudonyms(other, files) else { return false };
        let contains_any = |pseudonyms: &HashSet<Pseudonym>, hashes: &[NameHash]| {
            hashes.iter().any(|hash| pseudonyms.contains(&other_files.record.create_pseudonym(hash)))
        };
        let shares_path = || match files.summary {
            Some(_) => contains_any(&other_files.paths, added_paths),
            None => {
                let added_paths: HashSet<_> = added_paths.iter().collect();
                iter_paths(files).flat_map(hash_suffixes).any(|hash| added_paths.contains(&hash))
            }
        };
        shares_path() && contains_any(&other_files.people, added_people)
    }

    /// A summary of version 3 has no size, index or header of a file, so no added file can be told from one of its own.
    fn has_summary_without_identities(&self, other: &Dataset, files: &DatasetFiles) -> bool {
        let other_files = files.summary.as_ref().and_then(|_| self.comparer.get_file_pseudonyms(other, files));
        self.identities.is_none() || other_files.is_some_and(|files| files.identities.is_none())
    }

    fn check_dataset(&self, other: &Dataset) -> ApiResult<()> {
        let Some(files) = self.catalog.dataset_files.get(&other.id) else { return Ok(()) };
        if self.shares_file(other, files) {
            self.check_people(other, files)?;
        }
        if !self.sources.adds_no_file && self.has_summary_without_identities(other, files) {
            return Err(reject_dataset(format!(
                "an added file can already be in dataset {:?}, because a summary of fedvar 0.2 does not show whether \
                 two files differ\n{DOUBLE_COUNT_REMEDY}. If they differ, first run `fedvar summarize` again for that \
                 summary, and register its new version",
                other.id
            )));
        }
        if !self.sources.allows_shared_names && self.adds_shared_path(other, files) {
            return Err(reject_dataset(format!(
                "one of the files is already in dataset {:?}, by its path and its people\n{DOUBLE_COUNT_REMEDY}. If \
                 only their names are equal, set allow_shared_names (--allow-shared-names)",
                other.id
            )));
        }
        Ok(())
    }

    /// Fails unless the people show that `other`, which seems to share a file, is another cohort.
    fn check_people(&self, other: &Dataset, files: &DatasetFiles) -> ApiResult<()> {
        let (record, sources) = (RegistrationRecord::decode(&files.registration_record), self.sources);
        let lacks_people = record.as_ref().is_some_and(|record| record.lacks_people(other));
        let is_duplicate = record.is_none_or(|record| {
            let has_no_people = record.people.is_empty() && sources.people.is_empty() && !lacks_people;
            has_no_people
                || (lacks_people && !sources.adds_no_file)
                || contains_any(&record, &record.people, &sources.people)
                || contains_any(&record, &record.header_hashes, &sources.header_hashes)
        });
        if !is_duplicate {
            return Ok(());
        }
        let note = match lacks_people {
            true => ". If the files only have equal names, first register that restored dataset again, unchanged",
            false => "",
        };
        Err(reject_dataset(format!(
            "one of the files is already in dataset {:?}\n{DOUBLE_COUNT_REMEDY}{note}",
            other.id
        )))
    }
}
