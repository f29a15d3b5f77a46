//! The active registration of a dataset, with the pseudonyms of its people.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use fedvar_formats::description::{DatasetDescription, SummaryDescription, hash_path};
use fedvar_people::withdrawal::{Release, Withdrawals};
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::{InspectSummary, NameHash};
use fedvar_protocol::person_directory::{FileOwner, PersonDirectory, Pseudonym};
use tokio::task::spawn_blocking;

use super::readers::SiteReaders;
use super::record::RegistrationRecord;
use crate::catalog::resolve_site;
use crate::error::ApiResult;
use crate::state::Coordinator;

pub struct ActiveRegistration {
    pub dataset: Arc<Dataset>,
    pub files: Arc<DatasetFiles>,
    /// `None` for a dataset of version 0.1.
    pub record: Option<RegistrationRecord>,
    pub people: ActivePeople,
}

/// Who is in a registered dataset, and who has withdrawn from it.
#[derive(Default)]
pub struct ActivePeople {
    pub directory: PersonDirectory,
    pub release: Release<Pseudonym>,
}

impl ActiveRegistration {
    /// Reads the site only for a summary that was restored, or registered by version 0.3.
    pub async fn load(state: &Coordinator, catalog: &Catalog, id: &str) -> ApiResult<Option<Self>> {
        let Some(dataset) = catalog.datasets.get(id).cloned() else { return Ok(None) };
        let files = catalog.dataset_files[id].clone();
        let mut description = None;
        if files.person_directory.as_ref().is_none_or(|directory| directory.is_incomplete) {
            let readers = SiteReaders::new(state, resolve_site(catalog, &dataset.site)?);
            description = read_description(&readers, &files).await.unwrap_or_default();
        }
        let decode_people = move || {
            let mut record = RegistrationRecord::decode(&files.registration_record);
            let people = record.as_mut().map(|record| ActivePeople::new(&dataset, &files, record, description));
            Some(Self { people: people.unwrap_or_else(ActivePeople::create_unknown), dataset, files, record })
        };
        Ok(spawn_blocking(decode_people).await?)
    }
}

/// Returns `None` if the dataset has no summary, or its registered version is gone or invalid.
pub async fn read_description(
    readers: &SiteReaders<'_>,
    files: &DatasetFiles,
) -> ApiResult<Option<DatasetDescription>> {
    let Some(pin) = &files.summary else { return Ok(None) };
    let request = InspectSummary { site: readers.site.id.clone(), path: pin.object.path.clone(), previous: None };
    let summary = match readers.call_with_retries(&request).await {
        Err(error) if error.code == "invalid_dataset" => return Ok(None),
        outcome => outcome?,
    };
    Ok(match SummaryDescription::decode(&summary.description) {
        Ok(SummaryDescription::Dataset(description)) if summary.pin.head_digest == pin.head_digest => Some(description),
        _ => None,
    })
}

/// Returns the fields of a directory that follow from a summary alone.
pub fn create_summary_directory(record: &RegistrationRecord, description: &DatasetDescription) -> PersonDirectory {
    let create_pseudonym = |hash: &NameHash| record.create_pseudonym(hash);
    let create_owner = |person| FileOwner { person: create_pseudonym(person), file_index: None };
    PersonDirectory {
        summary_withdrawals: description.iter_withdrawn_people().map(create_pseudonym).collect(),
        uncounted_numbers: description.excluded_people.clone(),
        file_owners: description.ungenotyped_people.iter().map(create_owner).collect(),
        ownerless_files: description.list_ownerless_hashes().iter().map(create_pseudonym).collect(),
        lists_every_path: description.lists_every_path(),
        ..PersonDirectory::default()
    }
}

pub fn list_ownerless_files<'a>(
    record: &RegistrationRecord,
    files: impl Iterator<Item = &'a FileEntry>,
) -> Vec<Pseudonym> {
    let ownerless_files = files.filter(|file| file.sample_count == 0 && !file.is_one_person);
    ownerless_files.map(|file| record.create_pseudonym(&hash_path(&file.data.path))).collect()
}

/// Returns whether `file` has owners and no genotypes, and a withdrawal has removed its records.
pub fn is_emptied(file: &FileEntry) -> bool {
    let has_owner = file.sample_count > 0 || file.is_one_person;
    has_owner && !file.has_people() && file.contigs.is_empty()
}

/// Returns the directory of a dataset that version 0.3 registered, which stored no pseudonym of a withdrawn person.
fn derive_directory(dataset: &Dataset, files: &DatasetFiles, record: &RegistrationRecord) -> PersonDirectory {
    let emptied_file_count = files.files.iter().filter(|file| is_emptied(file)).count() as u32;
    PersonDirectory {
        withdrawals: Withdrawals {
            unidentified_count: dataset.excluded_count + emptied_file_count,
            ..Default::default()
        },
        uncounted_numbers: files.withdrawn.clone(),
        ownerless_files: list_ownerless_files(record, files.files.iter()),
        is_incomplete: true,
        ..PersonDirectory::default()
    }
}

/// Returns the complete directory of the summary with `description`, and sets the people of `record`.
fn recover_directory(
    files: &DatasetFiles,
    record: &mut RegistrationRecord,
    description: &DatasetDescription,
) -> PersonDirectory {
    let mut directory = create_summary_directory(record, description);
    directory.withdrawals =
        files.person_directory.as_ref().map(|stored| stored.withdrawals.clone()).unwrap_or_default();
    let unidentified_count = &mut directory.withdrawals.unidentified_count;
    *unidentified_count = unidentified_count.saturating_sub(directory.summary_withdrawals.len() as u32);
    record.people.clear();
    for (number, person) in (0..).zip(&description.people) {
        let pseudonym = record.create_pseudonym(person);
        if files.withdrawn.binary_search(&number).is_ok() {
            directory.withdrawals.identify_person(pseudonym);
            directory.uncounted_numbers.push(number);
        } else if description.excluded_people.binary_search(&number).is_err() {
            record.people.push(pseudonym);
        }
    }
    directory.uncounted_numbers.sort_unstable();
    directory
}

impl ActivePeople {
    fn new(
        dataset: &Dataset,
        files: &DatasetFiles,
        record: &mut RegistrationRecord,
        description: Option<DatasetDescription>,
    ) -> Self {
        let directory = match (&description, &files.person_directory) {
            (Some(description), _) => recover_directory(files, record, description),
            (None, Some(directory)) => directory.clone(),
            (None, None) => derive_directory(dataset, files, record),
        };
        let owners = directory.file_owners.iter().map(|owner| &owner.person);
        let people = record.people.iter().chain(owners).chain(&directory.summary_withdrawals).copied().collect();
        let release = Release {
            people,
            ownerless_files: directory.ownerless_files.iter().copied().collect(),
            lists_every_path: directory.lists_every_path,
        };
        Self { directory, release }
    }

    fn create_unknown() -> Self {
        Self { directory: PersonDirectory { is_incomplete: true, ..PersonDirectory::default() }, ..Self::default() }
    }

    /// Takes the missing pseudonyms from those of `new_files` that are also in `active_files`. Each comes with its
    /// samples or its owner.
    pub fn identify_people<'a>(
        &mut self,
        record: &RegistrationRecord,
        active_files: &DatasetFiles,
        new_files: impl Iterator<Item = (&'a FileEntry, &'a [NameHash])>,
    ) {
        let identify_file = |file: &FileEntry| (file.data.path.clone(), file.data.version.size, file.index_digest);
        let files_by_identity: HashMap<_, _> =
            active_files.files.iter().map(|file| (identify_file(file), file)).collect();
        let mut visited_lists = HashSet::new();
        for (file, people) in new_files {
            let Some(active_file) = files_by_identity.get(&identify_file(file)) else { continue };
            let numbering = active_files.sample_numberings.get(&active_file.sample_list_digest);
            let numbering = numbering.filter(|_| active_file.has_people());
            if active_file.sample_count != file.sample_count
                || (numbering.is_some()
                    && !visited_lists.insert((active_file.sample_list_digest, file.sample_list_digest)))
            {
                continue;
            }
            for (column, person) in (0..).zip(people) {
                let is_withdrawn = match numbering {
                    Some(numbering) => active_files.withdrawn.binary_search(&numbering.get_person(column).0).is_ok(),
                    None => is_emptied(active_file),
                };
                match is_withdrawn {
                    true => self.directory.withdrawals.identify_person(record.create_pseudonym(person)),
                    false => _ = self.release.people.insert(record.create_pseudonym(person)),
                }
            }
        }
    }
}
