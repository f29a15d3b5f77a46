//! The first step of a replacement: it commits the sheet's withdrawals against the active registration.
//!
//! It needs no file of the request, so nothing that refuses the new data can keep a withdrawn person counted.
//! Only where the catalog lacks pseudonyms, it reads the headers of the active files.

use std::collections::HashSet;
use std::sync::Arc;

use fedvar_people::withdrawal::ConsentSheet;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Assembly, Catalog, CatalogChange};
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::person_directory::{FileOwner, PersonDirectory, Pseudonym};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::active::{ActivePeople, ActiveRegistration, is_emptied};
use super::definition::FileSource;
use super::files::update_gaps;
use super::identification::{IdentifiedPeople, identify_people};
use super::positions::store_record;
use super::readers::SiteReaders;
use super::record::RegistrationRecord;
use super::sheet::SampleSheet;
use crate::catalog::resolve_site;
use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

#[derive(Clone, Copy, Default)]
pub struct WithdrawalOutcome {
    /// The catalog version that committed the withdrawals, unless they were in force already.
    pub version: Option<u64>,
    /// A withdrawn name was not found, and can be that of a person whose name is unknown.
    has_unidentified_name: bool,
}

impl WithdrawalOutcome {
    /// Returns what the steward must know if the rest of the registration is refused.
    pub fn get_refusal_note(self) -> &'static str {
        if self.has_unidentified_name {
            "\nSome withdrawals of the sheet may not be in force: since a restore or an upgrade, the people of an active \
             file are unknown if it has changed, or if this request does not list it. To withdraw now, register the active \
             files unchanged with this sheet, or pause the site."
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
    source: &FileSource,
) -> ApiResult<(Arc<Catalog>, WithdrawalOutcome)> {
    let get_site = |catalog: &Catalog| catalog.datasets.get(id).map(|dataset| dataset.site.clone());
    let get_version = |catalog: &Catalog| catalog.datasets.get(id).map(|dataset| dataset.version);
    let report_conflict =
        || ApiError::conflict("catalog_changed", format!("another request has changed or deleted dataset/{id}"));
    let (authorized_site, mut outcome) = (get_site(&catalog), WithdrawalOutcome::default());
    while sheet.has_withdrawals() {
        let Some(active) = ActiveRegistration::load(state, &catalog, id).await? else { break };
        let readers = SiteReaders::new(state, resolve_site(&catalog, &active.dataset.site)?);
        let identified = identify_people(&readers, &active, source).await?;
        let (assembly, sheet) = (catalog.assemblies[&active.dataset.assembly].clone(), sheet.clone());
        let apply_sheet = move || {
            let has_unidentified_name = identified.is_incomplete && !has_every_name(&active, &identified, &sheet);
            (has_unidentified_name, withdraw_people(active, &identified, &assembly, &sheet))
        };
        let (has_unidentified_name, registration) = spawn_blocking(apply_sheet).await?;
        outcome.has_unidentified_name = has_unidentified_name;
        let Some((dataset, files)) = registration else { break };
        let expected_version = get_version(&catalog);
        let change = CatalogChange::PutDataset(dataset.into(), files.into());
        let check_version =
            |catalog: &Catalog| if get_version(catalog) == expected_version { Ok(()) } else { Err(report_conflict()) };
        match state.commit_urgent_changes(vec![change.clone()], check_version).await {
            Ok(commit) => {
                let mut catalog = Catalog::clone(&commit.previous);
                catalog.apply_change(commit.version, change);
                return Ok((catalog.into(), WithdrawalOutcome { version: Some(commit.version), ..outcome }));
            }
            Err(error) if error.code == "catalog_changed" => catalog = state.ledger.read_catalog().await?,
            Err(mut error) => {
                error.message +=
                    "\nThe sheet's withdrawals may not be in force: send the request again, or pause the site.";
                return Err(error);
            }
        }
        if get_site(&catalog) != authorized_site {
            return Err(report_conflict());
        }
    }
    Ok((catalog, outcome))
}

/// Returns whether each person whom `sheet` withdraws is in `active` or in `identified`.
fn has_every_name(active: &ActiveRegistration, identified: &IdentifiedPeople, sheet: &SampleSheet) -> bool {
    let Some(record) = &active.record else { return false };
    let people: HashSet<_> = identified.iter_pseudonyms().chain(active.people.release.people.iter().copied()).collect();
    sheet.index_consents(record).iter().all(|(person, row)| !row.consent.is_withdrawn() || people.contains(person))
}

/// Returns `active` without the people whom `sheet` withdraws, or `None` if it has no new withdrawal.
fn withdraw_people(
    active: ActiveRegistration,
    identified: &IdentifiedPeople,
    assembly: &Assembly,
    sheet: &SampleSheet,
) -> Option<(Dataset, DatasetFiles)> {
    let (mut record, ActivePeople { mut directory, mut release }) = (active.record?, active.people);
    let consents: ConsentSheet<Pseudonym> = sheet.index_consents(&record);
    let is_withdrawn_by_sheet = |person: &Pseudonym| consents.get(person).is_some_and(|row| row.consent.is_withdrawn());
    let is_masked = |number: &u32| active.files.withdrawn.binary_search(number).is_ok();
    let is_removed =
        |owner: &FileOwner| owner.file_index.is_some_and(|index| is_emptied(&active.files.files[index as usize]));
    let (earlier_people, counted_people): (Vec<_>, Vec<_>) =
        identified.numbered_people.iter().copied().partition(|(number, _)| is_masked(number));
    let (earlier_owners, counted_owners): (Vec<_>, Vec<_>) =
        identified.file_owners.iter().copied().partition(is_removed);
    let earlier_people =
        earlier_people.iter().map(|(_, person)| person).chain(earlier_owners.iter().map(|owner| &owner.person));
    for person in earlier_people.filter(|person| is_withdrawn_by_sheet(person)) {
        directory.withdrawals.identify_person(*person);
    }
    let previous_count = directory.withdrawals.people.len();
    release.people.extend(identified.iter_pseudonyms());
    directory.withdrawals.add_known_people(&consents, &release);
    // An earlier request can have erased such a person before they were identified.
    let mut counted_pseudonyms =
        counted_people.iter().map(|(_, person)| person).chain(counted_owners.iter().map(|owner| &owner.person));
    let withdrawn_people = &directory.withdrawals.people;
    if withdrawn_people.len() == previous_count && !counted_pseudonyms.any(|person| withdrawn_people.contains(person)) {
        return None;
    }
    let (mut dataset, mut files) = (Arc::unwrap_or_clone(active.dataset), Arc::unwrap_or_clone(active.files));
    mask_people(&mut dataset, &mut files, &mut record, &mut directory, counted_people)?;
    remove_owned_records(&mut dataset, &mut files, &mut record, &directory, &counted_owners);
    if files.summary.is_none() {
        update_gaps(&mut dataset, &mut files, assembly, &record.measurements);
    }
    store_record(&mut dataset, &mut files, record);
    files.person_directory = Some(directory);
    Some((dataset, files))
}

/// `identified_people` are the counted people whom `record` lacks, with their numbers.
///
/// Returns `None` if the numbers of the record's people are unknown, as for an unreadable summary of version 0.3.
fn mask_people(
    dataset: &mut Dataset,
    files: &mut DatasetFiles,
    record: &mut RegistrationRecord,
    directory: &mut PersonDirectory,
    identified_people: Vec<(u32, Pseudonym)>,
) -> Option<()> {
    if directory.uncounted_numbers.len() != dataset.excluded_count as usize {
        return None;
    }
    let is_withdrawn = |person: &Pseudonym| directory.withdrawals.people.contains(person);
    let numbers = (0..dataset.sample_count).filter(|number| directory.uncounted_numbers.binary_search(number).is_err());
    let people = numbers.zip(record.people.iter().copied()).chain(identified_people);
    let withdrawn_numbers = people.filter(|(_, person)| is_withdrawn(person)).map(|(number, _)| number);
    let withdrawn_numbers = withdrawn_numbers.unique().collect_vec();
    record.people.retain(|person| !is_withdrawn(person));
    for numbers in [&mut files.withdrawn, &mut directory.uncounted_numbers] {
        numbers.extend(&withdrawn_numbers);
        numbers.sort_unstable();
    }
    dataset.excluded_count += withdrawn_numbers.len() as u32;
    dataset.withdrawn_count += withdrawn_numbers.len() as u32;
    Some(())
}

/// Removes the records of each file without genotypes that has a withdrawn owner. `directory` lacks `identified_owners`.
fn remove_owned_records(
    dataset: &mut Dataset,
    files: &mut DatasetFiles,
    record: &mut RegistrationRecord,
    directory: &PersonDirectory,
    identified_owners: &[FileOwner],
) {
    let owners = directory.file_owners.iter().chain(identified_owners);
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
