//! The first step of a replacement: it commits the sheet's withdrawals against the active registration.
//!
//! It needs no file of the request, so nothing that refuses the new data can keep a withdrawn person counted.
//! Only where the catalog lacks pseudonyms, it reads the headers of the active files. If that fails, it withholds the dataset.

use std::collections::HashSet;
use std::sync::Arc;

use fedvar_people::withdrawal::{Consent, ConsentSheet};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Assembly, Catalog, CatalogChange};
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::inspection::NameHash;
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
use super::shared_withdrawals::{SharedWithdrawals, describe_withheld_datasets};
use super::sheet::SampleSheet;
use crate::catalog::resolve_site;
use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

const MAX_NAMED_LINE_COUNT: usize = 100;

/// These notes end the message of a refused registration.
pub const NO_WITHDRAWAL_NOTE: &str = "\nThis request has put no withdrawal in force; the earlier ones stay.";
pub const UNCERTAIN_WITHDRAWAL_NOTE: &str =
    "\nThe sheet's withdrawals may not be in force: send the request again, or remove the dataset.";
const WITHHOLDING_NOTE: &str = "\nSome withdrawals may not be in force, so the dataset is withheld from \
     all queries until a registration is accepted. Since a restore or an upgrade, the people of an active file are \
     unknown if it has changed, or if this request does not list it. A name that has withdrawn from another dataset \
     of the site needs yes or no.";

pub struct WithdrawalOutcome {
    /// The catalog of the request, or a later one with the withdrawals.
    pub catalog: Arc<Catalog>,
    /// The withdrawals have changed the dataset.
    pub is_new_version: bool,
    /// Another request has confirmed withdrawals meanwhile, possibly from a newer sheet.
    pub is_overtaken: bool,
    /// Says which withdrawals are in force.
    pub note: String,
    /// The people whom this commit has withdrawn.
    pub withdrawn_names: Vec<NameHash>,
}

/// Commits the withdrawals of `sheet` for dataset `id`. `catalog` is from before the read of `sheet`.
///
/// If they are in force already, it commits only a confirmation, which keeps an earlier validation from ending them.
pub async fn commit_withdrawals(
    state: &Coordinator,
    mut catalog: Arc<Catalog>,
    id: &Name,
    sheet: &Arc<SampleSheet>,
    source: &FileSource,
) -> ApiResult<WithdrawalOutcome> {
    let get_site = |catalog: &Catalog| catalog.datasets.get(id).map(|dataset| dataset.site.clone());
    let get_version = |catalog: &Catalog| catalog.datasets.get(id).map(|dataset| dataset.version);
    let report_conflict =
        || ApiError::conflict("catalog_changed", format!("another request has changed or deleted dataset/{id}"));
    let (authorized_site, start_version) = (get_site(&catalog), catalog.version);
    while sheet.count_withdrawals() > 0 {
        let Some(active) = ActiveRegistration::load(state, &catalog, id).await? else { break };
        let readers = SiteReaders::new(state, resolve_site(&catalog, &active.dataset.site)?);
        let identified = identify_people(&readers, &active, source).await?;
        let (assembly, sheet) = (catalog.assemblies[&active.dataset.assembly].clone(), sheet.clone());
        let mut lineage = active.dataset.continue_lineage();
        lineage.withdrawal_commit_count += 1;
        let dataset = active.dataset.clone();
        let withdraw_people = move || {
            (list_new_withdrawals(&active, &identified, &sheet), apply_sheet(active, &identified, &assembly, &sheet))
        };
        let (mut withdrawn_names, (mut note, registration)) = spawn_blocking(withdraw_people).await?;
        let withdrawn_people = registration.as_ref().and_then(|(_, files)| files.person_directory.as_ref());
        withdrawn_names.retain(|(person, _)| {
            withdrawn_people.is_some_and(|directory| directory.withdrawals.people.contains(person))
        });
        let withdrawn_names = Vec::from_iter(withdrawn_names.into_iter().map(|(_, name)| name));
        let shared_withdrawals =
            SharedWithdrawals::withhold_datasets(state, dataset.clone(), &withdrawn_names, &Default::default()).await?;
        let change = registration
            .map(|(dataset, files)| CatalogChange::PutDataset(Dataset { lineage, ..dataset }.into(), files.into()));
        let confirmation = CatalogChange::ConfirmWithdrawals(id.clone());
        let mut changes = Vec::from_iter(change.iter().cloned().chain([confirmation.clone()]));
        changes.extend(shared_withdrawals.iter_confirmations());
        let expected_version = get_version(&catalog);
        let check_version = |catalog: &Catalog| {
            if get_version(catalog) == expected_version {
                shared_withdrawals.check_catalog(state, catalog)
            } else {
                Err(report_conflict())
            }
        };
        match state.commit_urgent_changes(changes.clone(), check_version).await {
            Ok(commit) => {
                let is_overtaken = commit.previous.recent_deletions.may_contain(&confirmation, start_version);
                let mut catalog = Catalog::clone(&commit.previous);
                changes.into_iter().for_each(|change| catalog.apply_change(commit.version, change));
                note.extend(
                    describe_withheld_datasets(&catalog, &dataset).iter().map(|line| format!("\nwarning: {line}")),
                );
                return Ok(WithdrawalOutcome {
                    withdrawn_names,
                    catalog: catalog.into(),
                    is_new_version: change.is_some(),
                    is_overtaken,
                    note,
                });
            }
            Err(error) if error.code == "catalog_changed" => catalog = state.ledger.read_catalog().await?,
            Err(error) => return Err(error),
        }
        if get_site(&catalog) != authorized_site {
            return Err(report_conflict());
        }
    }
    let note = if authorized_site.is_some() { NO_WITHDRAWAL_NOTE } else { "" };
    Ok(WithdrawalOutcome {
        catalog,
        is_new_version: false,
        is_overtaken: false,
        note: note.into(),
        withdrawn_names: Vec::new(),
    })
}

/// Returns the people whom `sheet` withdraws and `active` does not. After a restore, those are only the counted ones,
/// because any other can be an earlier withdrawal.
fn list_new_withdrawals(
    active: &ActiveRegistration,
    identified: &IdentifiedPeople,
    sheet: &SampleSheet,
) -> Vec<(Pseudonym, NameHash)> {
    let (Some(record), ActivePeople { directory, release }) = (&active.record, &active.people) else {
        return Vec::new();
    };
    let numbered_people = identified.numbered_people.iter().filter(|(number, _)| !is_masked(&active.files, *number));
    let owners = identified.file_owners.iter().filter(|owner| !is_removed(&active.files, owner));
    let counted_people: HashSet<_> =
        numbered_people.map(|(_, person)| person).chain(owners.map(|owner| &owner.person)).collect();
    let earlier_people: HashSet<_> = directory.iter_withdrawn_people().collect();
    let is_new = |person: &Pseudonym| {
        let is_counted = release.people.contains(person) || counted_people.contains(person);
        !earlier_people.contains(person) && (is_counted || directory.withdrawals.unidentified_count == 0)
    };
    let people = sheet.iter_withdrawn_names().map(|name| (record.create_pseudonym(name), *name));
    people.filter(|(person, _)| is_new(person)).collect()
}

fn is_masked(files: &DatasetFiles, number: u32) -> bool {
    files.withdrawn.binary_search(&number).is_ok()
}

fn is_removed(files: &DatasetFiles, owner: &FileOwner) -> bool {
    owner.file_index.is_some_and(|index| is_emptied(&files.files[index as usize]))
}

/// Withholds `dataset` until a registration is accepted.
fn withhold_dataset(dataset: &mut Dataset, files: &mut DatasetFiles) {
    dataset.is_withheld = true;
    files.person_directory.iter_mut().for_each(|directory| directory.undecided_people.clear());
}

/// Returns the note for a refusal, and the registration that must replace `active`, if any.
fn apply_sheet(
    active: ActiveRegistration,
    identified: &IdentifiedPeople,
    assembly: &Assembly,
    sheet: &SampleSheet,
) -> (String, Option<(Dataset, DatasetFiles)>) {
    let unknown_line_numbers = list_unknown_withdrawals(&active, identified, sheet);
    let has_unapplied_name =
        identified.is_incomplete && unknown_line_numbers.as_ref().is_none_or(|lines| !lines.is_empty());
    let (dataset, files) = (active.dataset.clone(), active.files.clone());
    let mut registration = withdraw_people(active, identified, assembly, sheet);
    let has_undecided_person =
        files.person_directory.as_ref().is_some_and(|directory| !directory.undecided_people.is_empty());
    if has_unapplied_name && (!dataset.is_withheld || has_undecided_person) {
        let (dataset, files) =
            registration.get_or_insert_with(|| (Dataset::clone(&dataset), DatasetFiles::clone(&files)));
        withhold_dataset(dataset, files);
    }
    if registration.as_ref().map_or(&*dataset, |(dataset, _)| dataset).is_withheld {
        return (WITHHOLDING_NOTE.into(), registration);
    }
    let (unknown_line_numbers, count) = (unknown_line_numbers.unwrap_or_default(), sheet.count_withdrawals());
    let mut note =
        format!("\nOf the sheet's {count} withdrawals, {} are in force.", count - unknown_line_numbers.len());
    for (line_numbers, cause) in [
        (&unknown_line_numbers, "names nobody in the active registration"),
        (&sheet.skipped_line_numbers, "is invalid"),
    ] {
        if !line_numbers.is_empty() {
            let lines = line_numbers.iter().take(MAX_NAMED_LINE_COUNT).join(", ");
            note += &format!(" The row of line {lines} {cause}, and withdraws nobody.");
        }
    }
    (note, registration)
}

/// Returns the sorted line numbers of the withdrawals whose people are neither in `active` nor in `identified`, or
/// `None` if `active` has no pseudonyms. An erased name needs no person, unless some people are unidentified.
fn list_unknown_withdrawals(
    active: &ActiveRegistration,
    identified: &IdentifiedPeople,
    sheet: &SampleSheet,
) -> Option<Vec<u64>> {
    let ActivePeople { directory, release } = &active.people;
    let known_people = release.people.iter().chain(&directory.withdrawals.people).copied();
    let people: HashSet<_> = identified.iter_pseudonyms().chain(known_people).collect();
    let needs_person =
        |consent| consent == Consent::Withdrawn || (consent == Consent::Erased && identified.is_incomplete);
    let rows = sheet.index_consents(active.record.as_ref()?).into_iter();
    let unknown_rows = rows.filter(|(person, row)| needs_person(row.consent) && !people.contains(person));
    Some(unknown_rows.map(|(_, row)| row.line_number).sorted().collect())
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
    let (earlier_people, counted_people): (Vec<_>, Vec<_>) =
        identified.numbered_people.iter().copied().partition(|(number, _)| is_masked(&active.files, *number));
    let (earlier_owners, counted_owners): (Vec<_>, Vec<_>) =
        identified.file_owners.iter().copied().partition(|owner| is_removed(&active.files, owner));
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
    if mask_people(&mut dataset, &mut files, &mut record, &mut directory, counted_people).is_none() {
        withhold_dataset(&mut dataset, &mut files);
        return Some((dataset, files));
    }
    // The watches must be able to count the dataset without these people, before its new data is committed.
    if let Some(stored) = files.person_directory.as_ref().filter(|stored| !stored.undecided_people.is_empty()) {
        directory.undecided_people = &stored.undecided_people - &directory.withdrawals.people;
        dataset.is_withheld = !directory.undecided_people.is_empty();
    }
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
