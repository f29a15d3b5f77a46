//! Refuses files that another dataset of the same site and assembly has, directly or in its summary.

use std::collections::HashSet;
use std::sync::Arc;

use fedvar_formats::description::{hash_path, identify_file, is_targeted_identity, list_matching_identities};
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::person_directory::Pseudonym;

use super::record::RegistrationRecord;
use super::validation::{DOUBLE_COUNT_REMEDY, reject_dataset};
use crate::error::ApiResult;

/// Identifies the files and the people of a dataset. The catalog holds these hashes only under each dataset's key.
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
}

impl SourceHashes {
    pub fn set_files(&mut self, files: &DatasetFiles) {
        (self.paths, self.identities) = (hash_files(files, false).collect(), Some(hash_files(files, true).collect()));
    }

    /// Returns false if an identity is not among those of the dataset with `record` and `files`, where both are known.
    pub fn has_only_identities_of(&self, record: &RegistrationRecord, files: &DatasetFiles) -> bool {
        let previous: HashSet<_> = match (&files.summary, &record.file_identities) {
            (None, _) => hash_files(files, true).map(|hash| record.create_pseudonym(&hash)).collect(),
            (Some(_), Some(identities)) => identities.iter().copied().collect(),
            (Some(_), None) => return true,
        };
        let mut identities = self.identities.iter().flatten().filter(|hash| !is_targeted_identity(hash));
        identities.all(|hash| previous.contains(&record.create_pseudonym(hash)))
    }
}

fn hash_files(files: &DatasetFiles, uses_identities: bool) -> impl Iterator<Item = NameHash> {
    files.files.iter().filter(|file| !file.contigs.is_empty()).flat_map(move |file| match uses_identities {
        true => identify_file(&file.data.path, file.data.version.size, &file.index_digest),
        false => vec![hash_path(&file.data.path)],
    })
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
    catalog
        .datasets
        .values()
        .filter(|other| (&other.site, &other.assembly) == (&dataset.site, &dataset.assembly) && other.id != dataset.id)
}

/// Compares `dataset` with each other one, where either has a summary.
///
/// A summary's paths are relative to an unknown root, so two cohorts can both have `chr1.vcf.gz`. Files are therefore
/// compared by the end of the path, the size and index where possible, and the datasets must also share a person
/// or the sample names of a file. The people of a restored dataset are unknown, so a new file alone decides.
pub fn check_exclusive_sources(catalog: &Catalog, dataset: &Dataset, sources: &SourceHashes) -> ApiResult<()> {
    let identities = sources.identities.as_deref().map(list_matching_identities);
    let own_hashes: HashSet<_> = identities.as_ref().unwrap_or(&sources.paths).iter().collect();
    for other in iter_comparable_datasets(catalog, dataset) {
        let Some(files) = catalog.dataset_files.get(&other.id) else { continue };
        let lists_own_file = || hash_files(files, sources.identities.is_some()).any(|hash| own_hashes.contains(&hash));
        if files.summary.is_none() && (dataset.summary_path.is_none() || !lists_own_file()) {
            continue;
        }
        let record = RegistrationRecord::decode(&files.registration_record);
        let lacks_people = record.as_ref().is_some_and(|record| record.lacks_people(other));
        // Version 0.1 stored no record.
        let is_duplicate = record.is_none_or(|record| {
            let (pseudonyms, hashes) =
                record.file_identities.as_ref().zip(identities.as_ref()).unwrap_or((&record.paths, &sources.paths));
            let has_no_people = record.people.is_empty() && sources.people.is_empty() && !lacks_people;
            (files.summary.is_none() || contains_any(&record, pseudonyms, hashes))
                && (has_no_people
                    || (lacks_people && !sources.adds_no_file)
                    || contains_any(&record, &record.people, &sources.people)
                    || contains_any(&record, &record.header_hashes, &sources.header_hashes))
        });
        if is_duplicate {
            let note = match lacks_people {
                true => ". If the files only have equal names, first register that restored dataset again, unchanged",
                false => "",
            };
            return Err(reject_dataset(format!(
                "one of the files is already in dataset {:?}\n{DOUBLE_COUNT_REMEDY}{note}",
                other.id
            )));
        }
    }
    Ok(())
}
