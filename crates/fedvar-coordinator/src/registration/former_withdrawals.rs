//! Keeps the withdrawals of a removed dataset, so that no later dataset of its site counts those people unnoticed.
//!
//! Another cohort can have the same names, so a match withdraws nobody: the new sheet must decide.

use std::collections::{BTreeSet, HashSet};

use fedvar_people::withdrawal::ReleaseError;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::person_directory::{FormerWithdrawals, Pseudonym};

use super::record::RegistrationRecord;

/// Returns the change that must accompany the removal of dataset `id` from its site, if anybody has withdrawn from it.
pub fn retain_withdrawals(catalog: &Catalog, id: &str) -> Option<CatalogChange> {
    let (dataset, files) = (catalog.datasets.get(id)?, &catalog.dataset_files[id]);
    let people: BTreeSet<_> = files.person_directory.as_ref()?.iter_withdrawn_people().collect();
    if people.is_empty() {
        return None;
    }
    let key = RegistrationRecord::decode(&files.registration_record)?.key;
    let earlier_entries =
        catalog.former_withdrawals.get(&dataset.site).into_iter().flat_map(|list| list.iter().cloned());
    let entries = earlier_entries.chain([FormerWithdrawals { dataset: dataset.id.clone(), key, people }]);
    Some(CatalogChange::PutFormerWithdrawals(dataset.site.clone(), entries.collect()))
}

/// Fails if one of `entries` withdraws one of `people`, who are added to the dataset of `record` without a stated
/// consent. `describe_first` names the first file with one of some people.
pub fn check_former_withdrawals(
    entries: &[FormerWithdrawals],
    record: &RegistrationRecord,
    people: &[NameHash],
    describe_first: impl Fn(&HashSet<Pseudonym>) -> Option<String>,
) -> Result<(), String> {
    for FormerWithdrawals { dataset, key, people: withdrawn_people } in entries {
        let former_record = RegistrationRecord { key: *key, ..RegistrationRecord::default() };
        let matches =
            people.iter().filter(|person| withdrawn_people.contains(&former_record.create_pseudonym(*person)));
        let pseudonyms: HashSet<_> = matches.map(|person| record.create_pseudonym(person)).collect();
        if !pseudonyms.is_empty() {
            let subject = format!("the removed dataset {dataset}");
            return Err(describe_withdrawn_names(&subject, pseudonyms.len(), describe_first(&pseudonyms)));
        }
    }
    Ok(())
}

/// `subject` names the dataset from which `count` people withdrew, and `location` the first added file with one of them.
pub fn describe_withdrawn_names(subject: &str, count: usize, location: Option<String>) -> String {
    let location = location.map_or(String::new(), |location| format!("; first: {location}"));
    format!(
        "added people have the names of people who withdrew from {subject} (count: {count}{location}); write yes or no \
         for each in the column withdrawn of the sheet of --samples"
    )
}

/// Fails if a dataset adds sites-only files without `person` after one of `entries`. They have no name to compare.
pub fn check_ownerless_files(
    entries: &[FormerWithdrawals],
    added_files: HashSet<Pseudonym>,
    describe_first: impl Fn(&HashSet<Pseudonym>) -> Option<String>,
) -> Result<(), String> {
    let Some(entry) = entries.last().filter(|_| !added_files.is_empty()) else { return Ok(()) };
    let message = ReleaseError::OwnerlessFiles(added_files).format_message(describe_first);
    Err(format!("{message}; somebody withdrew from the removed dataset {}", entry.dataset))
}
