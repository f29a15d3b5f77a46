//! The first step of a replacement: it commits the sheet's withdrawals against the active registration.
//!
//! It needs no file of the request, so nothing that refuses the new data can keep a withdrawn person counted.

use std::sync::Arc;

use fedvar_people::withdrawal::ConsentSheet;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Assembly, Catalog, CatalogChange};
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::person_directory::{PersonDirectory, Pseudonym};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::active::ActiveRegistration;
use super::files::update_gaps;
use super::record::RegistrationRecord;
use super::sheet::SampleSheet;
use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

#[derive(Clone, Copy, Default)]
pub struct WithdrawalOutcome {
    /// The catalog version that committed the withdrawals, unless they were in force already.
    pub version: Option<u64>,
    /// The active registration has no pseudonyms, so only an accepted registration can withdraw its people.
    lacks_people: bool,
}

impl WithdrawalOutcome {
    /// Returns what the steward must know if the rest of the registration is refused.
    pub fn get_refusal_note(self) -> &'static str {
        if self.lacks_people {
            "\nNo new withdrawal of the sheet is in force, because the dataset's people are unknown since a restore or an \
             upgrade. To withdraw now, register the active files unchanged with this sheet, or pause the site."
        } else if self.version.is_some() {
            "\nThe sheet's withdrawals of people in the active registration are in force."
        } else {
            ""
        }
    }
}

/// Commits the withdrawals of `sheet` for dataset `id`, and returns a catalog with them. `catalog` is that of the request.
pub async fn commit_withdrawals(
    state: &Coordinator,
    mut catalog: Arc<Catalog>,
    id: &Name,
    sheet: &Arc<SampleSheet>,
) -> ApiResult<(Arc<Catalog>, WithdrawalOutcome)> {
    let get_site = |catalog: &Catalog| catalog.datasets.get(id).map(|dataset| dataset.site.clone());
    let get_version = |catalog: &Catalog| catalog.datasets.get(id).map(|dataset| dataset.version);
    let report_conflict =
        || ApiError::conflict("catalog_changed", format!("another request has changed or deleted dataset/{id}"));
    let (authorized_site, mut outcome) = (get_site(&catalog), WithdrawalOutcome::default());
    while sheet.has_withdrawals() {
        let Some(active) = ActiveRegistration::load(state, &catalog, id).await? else { break };
        outcome.lacks_people = active.record.as_ref().is_none_or(|record| record.lacks_people(&active.dataset));
        let (assembly, sheet) = (catalog.assemblies[&active.dataset.assembly].clone(), sheet.clone());
        let Some((dataset, files)) = spawn_blocking(move || withdraw_people(active, &assembly, &sheet)).await? else {
            break;
        };
        let expected_version = get_version(&catalog);
        let change = CatalogChange::PutDataset(dataset.into(), files.into());
        let check_version =
            |catalog: &Catalog| if get_version(catalog) == expected_version { Ok(()) } else { Err(report_conflict()) };
        match state.commit_checked_changes(vec![change.clone()], check_version).await {
            Ok(commit) => {
                let mut catalog = Catalog::clone(&commit.previous);
                catalog.apply_change(commit.version, change);
                return Ok((catalog.into(), WithdrawalOutcome { version: Some(commit.version), ..outcome }));
            }
            Err(error) if error.code == "catalog_changed" => catalog = state.ledger.read_catalog().await?,
            Err(error) => return Err(error),
        }
        if get_site(&catalog) != authorized_site {
            return Err(report_conflict());
        }
    }
    Ok((catalog, outcome))
}

/// Returns `active` without the people whom `sheet` withdraws, or `None` if it has no new withdrawal.
fn withdraw_people(
    active: ActiveRegistration,
    assembly: &Assembly,
    sheet: &SampleSheet,
) -> Option<(Dataset, DatasetFiles)> {
    let (mut record, mut directory) = (active.record?, active.people.directory);
    let previous_count = directory.withdrawals.people.len();
    let consents: ConsentSheet<Pseudonym> = sheet.index_consents(&record);
    directory.withdrawals.add_known_people(&consents, &active.people.release);
    if directory.withdrawals.people.len() == previous_count {
        return None;
    }
    let (mut dataset, mut files) = (Arc::unwrap_or_clone(active.dataset), Arc::unwrap_or_clone(active.files));
    mask_people(&mut dataset, &mut files, &mut record, &mut directory)?;
    remove_owned_records(&mut dataset, &mut files, &mut record, &directory);
    if files.summary.is_none() {
        update_gaps(&mut dataset, &mut files, assembly, &record.measurements);
    }
    (files.registration_record, files.person_directory) = (record.encode(), Some(directory));
    Some((dataset, files))
}

/// Returns `None` if the numbers of the record's people are unknown, as for an unreadable summary of version 0.3.
fn mask_people(
    dataset: &mut Dataset,
    files: &mut DatasetFiles,
    record: &mut RegistrationRecord,
    directory: &mut PersonDirectory,
) -> Option<()> {
    if directory.uncounted_numbers.len() != dataset.excluded_count as usize {
        return None;
    }
    let is_withdrawn = |person: &Pseudonym| directory.withdrawals.people.contains(person);
    let numbers = (0..dataset.sample_count).filter(|number| directory.uncounted_numbers.binary_search(number).is_err());
    let people = numbers.zip(&record.people).filter(|(_, person)| is_withdrawn(person));
    let withdrawn_numbers = people.map(|(number, _)| number).collect_vec();
    record.people.retain(|person| !is_withdrawn(person));
    for numbers in [&mut files.withdrawn, &mut directory.uncounted_numbers] {
        numbers.extend(&withdrawn_numbers);
        numbers.sort_unstable();
    }
    dataset.excluded_count += withdrawn_numbers.len() as u32;
    dataset.withdrawn_count += withdrawn_numbers.len() as u32;
    Some(())
}

/// Removes the records of each file without genotypes that has a withdrawn owner.
fn remove_owned_records(
    dataset: &mut Dataset,
    files: &mut DatasetFiles,
    record: &mut RegistrationRecord,
    directory: &PersonDirectory,
) {
    let owners = directory.file_owners.iter();
    let owners = owners.map(|owner| (owner.file_index, directory.withdrawals.people.contains(&owner.person)));
    for (file_index, withdrawal_flags) in owners.into_group_map() {
        if !withdrawal_flags.contains(&true) {
            continue;
        }
        let Some(file_index) = file_index else {
            dataset.has_withdrawn_owner = true;
            continue;
        };
        files.files[file_index as usize].contigs.clear();
        record.measurements.get_mut(file_index as usize).map(Option::take);
        // The records of the file's other owners are gone too, so a miss is no longer "absent".
        dataset.is_verified &= !withdrawal_flags.contains(&false);
    }
}
