//! Registration of a dataset: validation through its site's readers, and then one commit.
//!
//! The sheet's [`withdrawal`]s are committed first. Apart from them, a
//! validation that ends within the request's wait changes the catalog only if it succeeds. A
//! longer one is first committed as a [`Registration`], which a later `PUT` replaces, a `DELETE`
//! removes, and another coordinator takes over if this one disappears.

mod active;
mod attempts;
mod call_sets;
mod changed_files;
mod clusters;
mod coverage;
mod definition;
mod draft;
mod dry_run;
mod exclusivity;
mod file_contigs;
mod files;
mod former_withdrawals;
mod identification;
mod inspection;
mod lineage;
mod outdated;
mod positions;
mod readers;
mod record;
mod redaction;
mod shared_withdrawals;
mod sheet;
mod site_names;
mod sources;
mod summary;
mod takeover;
mod validation;
mod warnings;
mod withdrawal;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use fedvar_genome::assembly::resolve_assembly_name;
use fedvar_genome::text::abbreviate_text;
use fedvar_protocol::catalog::{Assembly, Catalog, CatalogChange, Site};
use fedvar_protocol::dataset::{Dataset, DatasetFiles, Registration, RegistrationState};
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::person_directory::{PersonDirectory, Pseudonym};
use fedvar_protocol::redaction::redact_quoted_values;
use fedvar_protocol::request_order::RequestArrival;
use fedvar_protocol::{Digest, Name};
use futures::FutureExt;
use futures::future::{BoxFuture, Either, ready, select};
use tokio::time::{sleep, timeout};

use self::attempts::Attempt;
pub use self::attempts::{RunningAttempts, build_rpc_router, fetch_progress};
pub use self::call_sets::describe_call_set;
pub use self::definition::Definition;
use self::definition::extract_settings;
pub use self::dry_run::estimate_registration;
pub use self::exclusivity::SourceComparer;
use self::exclusivity::{DatasetKey, SourceHashes};
use self::file_contigs::FileContigLimit;
pub use self::former_withdrawals::retain_withdrawals;
use self::lineage::{create_lineage, derive_lineage};
pub use self::outdated::read_outdated_datasets;
pub use self::positions::create_purge;
use self::readers::SiteReaders;
use self::record::RegistrationRecord;
pub use self::redaction::redact_sample_names;
use self::shared_withdrawals::SharedWithdrawals;
use self::sheet::SampleSheet;
pub use self::takeover::{close_registration_attempts, take_over_registrations};
use self::validation::{Validator, check_exclusive_paths};
pub use self::warnings::list_warnings;
pub use self::withdrawal::NO_WITHDRAWAL_NOTE;
use self::withdrawal::{UNCERTAIN_WITHDRAWAL_NOTE, commit_withdrawals};
use crate::audit_events::{record_registration_outcome, record_withdrawal};
use crate::auth::Caller;
use crate::catalog::{Commit, check_not_superseded, resolve_site};
use crate::error::{ApiError, ApiResult};
use crate::state::{Coordinator, SharedState};
use crate::validation::check_list_length;

const MAX_SITE_DATASET_COUNT: usize = 10_000;
const MAX_SITE_FILE_COUNT: usize = 1_000_000;
/// The catalog holds only some hashes of a file that a dataset's summary replaces.
const MAX_SITE_SUMMARIZED_FILE_COUNT: usize = 10_000_000;
const COMMIT_RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub enum RegistrationOutcome {
    Active { dataset: Box<Dataset>, files: Arc<DatasetFiles>, was_present: bool },
    Validating(Arc<Registration>),
}

/// A dataset that is valid at this site and for this assembly.
struct ValidatedDataset {
    dataset: Arc<Dataset>,
    files: Arc<DatasetFiles>,
    sources: SourceHashes,
    /// The datasets that are known to have none of `sources`.
    disjoint_datasets: foldhash::HashSet<DatasetKey>,
    site: Arc<Site>,
    assembly: Arc<Assembly>,
    /// Those of the replaced dataset, when the registration started.
    inherited_restrictions: Restrictions,
    /// Those of the replaced dataset, when its files began to be validated.
    inherited_withdrawals: BTreeSet<Pseudonym>,
    /// That of the replaced dataset, when its files began to be validated.
    had_changed_file: bool,
    /// A confirmation of withdrawals after this catalog version can come from a newer sheet. `None` if there is one.
    sheet_version: Option<u64>,
    /// Accounts for the memory of `files`.
    _attempt: Arc<Attempt>,
}

/// The settings that a request can inherit, and the digest of the sample sheet.
type Restrictions = (Dataset, Option<Digest>);

fn get_restrictions(catalog: &Catalog, id: &str) -> Restrictions {
    let sheet = catalog.dataset_files.get(id).and_then(|files| files.sheet.as_ref());
    (extract_settings(catalog.datasets.get(id).map(Arc::as_ref)), sheet.map(|sheet| sheet.digest))
}

fn collect_withdrawals(files: Option<&Arc<DatasetFiles>>) -> BTreeSet<Pseudonym> {
    let directory = files.and_then(|files| files.person_directory.as_ref());
    directory.into_iter().flat_map(PersonDirectory::iter_withdrawn_people).collect()
}

type Validation = BoxFuture<'static, ApiResult<ValidatedDataset>>;

fn resolve_assembly<'a>(catalog: &'a Catalog, name: &str) -> ApiResult<&'a Arc<Assembly>> {
    let refuse = || format!("assembly {:?} is not registered", abbreviate_text(name));
    catalog
        .assemblies
        .get(&resolve_assembly_name(name))
        .ok_or_else(|| ApiError::unprocessable("unknown_assembly", refuse()))
}

/// Checks that `caller` manages the site of dataset `id` and of its registration, where they exist.
pub fn check_ownership(catalog: &Catalog, id: &str, caller: &Caller) -> ApiResult<()> {
    let dataset_site = catalog.datasets.get(id).map(|dataset| &dataset.site);
    let registration_site = catalog.registrations.get(id).map(|registration| &registration.site);
    dataset_site.into_iter().chain(registration_site).try_for_each(|site| caller.require_site_manager(site))
}

/// Checks that only earlier requests have changed dataset `id` since the request of `caller` arrived.
/// A later validation is a change even if its body is equal, because it can read a newer sample sheet.
fn check_order(catalog: &Catalog, id: &Name, caller: &Caller, equals_active: bool) -> ApiResult<()> {
    let list_entries = |catalog: &Catalog| {
        // A withdrawal changes the dataset's version, and keeps its `arrival`.
        let dataset = catalog.dataset_files.get(id).map(|files| (None, files.arrival));
        let registration = catalog.registrations.get(id);
        [dataset, registration.map(|registration| (Some(registration.attempt), registration.arrival))]
    };
    let known_entries = list_entries(&caller.catalog);
    let mut new_entries = list_entries(catalog)
        .into_iter()
        .skip(equals_active.into())
        .filter(|entry| !known_entries.contains(entry))
        .flatten();
    let is_changed = new_entries.any(|(_, arrival)| arrival.is_none_or(|arrival| !arrival.is_before(&caller.arrival)));
    check_not_superseded(catalog, caller, CatalogChange::DeleteDataset(id.clone()), is_changed)
}

/// Checks that `attempt` is the running validation of dataset `id`.
fn check_attempt(catalog: &Catalog, id: &str, attempt: u64) -> ApiResult<()> {
    match catalog.registrations.get(id).filter(|registration| registration.attempt == attempt).map(|entry| &entry.state)
    {
        Some(RegistrationState::Validating { .. }) => Ok(()),
        _ => Err(ApiError::conflict("catalog_changed", "the registration has ended or was superseded")),
    }
}

/// Checks that `site` has room for dataset `id`, and for the files of `dataset` if it is known.
fn check_site_quota(catalog: &Catalog, site: &Name, id: &Name, dataset: Option<&Dataset>) -> ApiResult<()> {
    let others = catalog.datasets.values().filter(|dataset| dataset.site == site && dataset.id != id);
    let registrations = catalog.registrations.iter().filter(|(key, entry)| entry.site == site && *key != id);
    let dataset_count = others.clone().count() + registrations.count() + 1;
    check_list_length(&format!("the dataset list of site {site:?}"), dataset_count, MAX_SITE_DATASET_COUNT)?;
    let has_summary = dataset.is_some_and(|dataset| dataset.summary_path.is_some());
    let (subject, max_file_count) = match has_summary {
        true => ("summarized file", MAX_SITE_SUMMARIZED_FILE_COUNT),
        false => ("file", MAX_SITE_FILE_COUNT),
    };
    let datasets = others.map(Arc::as_ref).chain(dataset).filter(|other| other.summary_path.is_some() == has_summary);
    let file_count = datasets.map(|other| other.file_count as usize).sum();
    check_list_length(&format!("the {subject} list of site {site:?}"), file_count, max_file_count)
}

async fn validate_dataset(
    state: SharedState,
    mut catalog: Arc<Catalog>,
    definition: Definition,
    attempt: Arc<Attempt>,
    arrival: Option<RequestArrival>,
) -> ApiResult<ValidatedDataset> {
    let site = resolve_site(&catalog, &definition.dataset.site)?.clone();
    let assembly = resolve_assembly(&catalog, &definition.dataset.assembly)?.clone();
    let inherited_restrictions = get_restrictions(&catalog, &definition.dataset.id);
    let (readers, options) = (SiteReaders::new(&state, &site), definition.options);
    let Dataset { id, samples_path, queryable_columns, .. } = &definition.dataset;
    let (mut sheet, mut sheet_version, mut withdrawal_version) = (None, Some(catalog.version), None);
    let mut withdrawn_names = Vec::new();
    if let Some(path) = samples_path {
        let types =
            state.references.open_columns(&catalog.select_columns(|name| queryable_columns.contains(name))).await;
        let types = types.map_err(|error| {
            tracing::error!(%error, "cannot open an ontology");
            "the coordinator cannot read the ontology of one of queryable_columns; tell the operator".to_owned()
        });
        let sheet = sheet.insert(Arc::new(SampleSheet::read(&readers, path, &definition.dataset, types).await?));
        *attempt.withdrawal_note.lock() = UNCERTAIN_WITHDRAWAL_NOTE.into();
        let outcome = commit_withdrawals(&state, catalog, id, sheet, &definition.source).await?;
        (catalog, withdrawn_names) = (outcome.catalog, outcome.withdrawn_names);
        *attempt.withdrawal_note.lock() = outcome.note;
        sheet_version = (!outcome.is_overtaken).then_some(catalog.version);
        // An earlier attempt can have committed the withdrawals, and ended before the watches counted them.
        withdrawal_version =
            catalog.datasets.get(id).filter(|_| sheet.count_withdrawals() > 0).map(|active| active.version);
        if outcome.is_new_version {
            tracing::info!(dataset = %id, version = catalog.version, "committed withdrawals");
            tokio::spawn(record_withdrawal(state.clone(), catalog.datasets[id].clone(), arrival));
        }
    }
    let inherited_withdrawals = collect_withdrawals(catalog.dataset_files.get(id));
    let active = catalog.datasets.get(id).cloned().zip(catalog.dataset_files.get(id).cloned());
    let had_changed_file = catalog.datasets.get(id).is_some_and(|active| active.has_changed_file);
    let file_contig_limit = FileContigLimit::new(&catalog, &definition.dataset);
    let validator = Validator {
        state: &state,
        catalog,
        readers,
        assembly: assembly.clone(),
        options,
        attempt: &attempt,
        file_contig_limit,
    };
    let (dataset, files, sources) = validator.validate_definition(definition, sheet, &withdrawn_names).await?;
    if let Some(version) = withdrawal_version {
        state.watches.wait_for_evaluations(version).await;
    }
    let files = Arc::new(DatasetFiles { arrival, ..files });
    let compare_sources = move || {
        let (catalog, comparer) = (state.ledger.get_local_catalog(), &state.source_comparer);
        let dataset = Dataset {
            lineage: active
                .map(|active| derive_lineage((&active.0, &active.1), (&dataset, &files), sources.has_new_withdrawal))
                .unwrap_or_else(|| create_lineage(&files, catalog.version)),
            shared_person_counts: comparer.count_shared_people(&catalog, &dataset, &sources, &Default::default())?,
            ..dataset
        };
        ApiResult::Ok((
            comparer.list_disjoint_datasets(&catalog, &dataset, &sources),
            Arc::new(dataset),
            files,
            sources,
        ))
    };
    let (disjoint_datasets, dataset, files, sources) = tokio::task::spawn_blocking(compare_sources).await??;
    Ok(ValidatedDataset {
        dataset,
        files,
        sources,
        disjoint_datasets,
        site,
        assembly,
        inherited_restrictions,
        inherited_withdrawals,
        had_changed_file,
        sheet_version,
        _attempt: attempt,
    })
}

/// Ignores the sheets, and also the keyed digests, because two first registrations draw different keys.
fn have_same_data(first: &DatasetFiles, second: &DatasetFiles) -> bool {
    let DatasetFiles {
        files,
        sample_numberings,
        targets,
        summary,
        withdrawn,
        sheet: _,
        registration_record: _,
        has_rounded_positions: _,
        person_directory: _,
        arrival: _,
    } = first;
    let is_same_file = |(file, other): (&FileEntry, &FileEntry)| {
        sample_numberings.get(&file.sample_list_digest) == second.sample_numberings.get(&other.sample_list_digest)
            && *file == FileEntry { sample_list_digest: file.sample_list_digest, ..other.clone() }
    };
    (targets, summary, withdrawn) == (&second.targets, &second.summary, &second.withdrawn)
        && files.len() == second.files.len()
        && files.iter().zip(&second.files).all(is_same_file)
}

/// Ignores the fields that only describe a registration.
fn have_same_definition(first: &Dataset, second: &Dataset) -> bool {
    let Dataset { version, changes, scanned_size, lineage, .. } = *first;
    let shared_person_counts = first.shared_person_counts.clone();
    *first == Dataset { version, changes, scanned_size, lineage, shared_person_counts, ..second.clone() }
}

impl ValidatedDataset {
    /// Returns whether `catalog` already has this dataset, so that a commit would undo nothing.
    fn equals_active(&self, catalog: &Catalog) -> bool {
        let Some(active) = catalog.datasets.get(&self.dataset.id) else { return false };
        let files = &catalog.dataset_files[&active.id];
        let has_same_people = |record: RegistrationRecord| {
            self.sources.people.iter().map(|person| record.create_pseudonym(person)).eq(record.people.iter().copied())
        };
        have_same_definition(active, &self.dataset)
            && have_same_data(files, &self.files)
            && files.sheet == self.files.sheet
            && collect_withdrawals(Some(files)).len() == collect_withdrawals(Some(&self.files)).len()
            && RegistrationRecord::decode(&files.registration_record).is_some_and(has_same_people)
    }

    /// Returns whether a commit could end a withdrawal that a later request has found in force, and has relied on.
    fn may_undo_withdrawal(&self, catalog: &Catalog) -> bool {
        let (id, confirmation) = (&self.dataset.id, CatalogChange::ConfirmWithdrawals(self.dataset.id.clone()));
        let Some((active, files)) = catalog.datasets.get(id).zip(catalog.dataset_files.get(id)) else { return false };
        self.sheet_version.is_none_or(|version| catalog.recent_deletions.may_contain(&confirmation, version))
            && (active.is_withheld
                || files.person_directory.as_ref().is_none_or(|directory| directory.is_incomplete)
                    && self.dataset.withdrawn_count < active.withdrawn_count
                || !collect_withdrawals(Some(files)).is_subset(&collect_withdrawals(Some(&self.files))))
    }

    /// Returns whether a worker has seen a file change during the validation, which can have read it before.
    fn may_have_changed_file(&self, catalog: &Catalog) -> bool {
        let id = &self.dataset.id;
        if self.had_changed_file || catalog.datasets.get(id).is_none_or(|active| !active.has_changed_file) {
            return false;
        }
        let objects: HashMap<_, _> = self.files.files.iter().map(|file| (&file.data.path, &file.data)).collect();
        catalog.dataset_files[id].files.iter().any(|file| objects.get(&file.data.path) == Some(&&file.data))
    }

    /// Returns the active dataset's version and the number of its site's former withdrawals, if the commit leaves that site.
    fn get_departure(&self, catalog: &Catalog) -> Option<(u64, usize)> {
        let active = catalog.datasets.get(&self.dataset.id).filter(|active| active.site != self.site.id)?;
        Some((active.version, catalog.former_withdrawals.get(&active.site).map_or(0, |entries| entries.len())))
    }

    /// Activates the dataset, if the validation holds in the current catalog and `check` accepts that catalog.
    async fn commit(&self, state: &Coordinator, check: impl Fn(&Catalog) -> ApiResult<()>) -> ApiResult<Commit> {
        let Self { dataset, files, sources, site, assembly, inherited_restrictions, inherited_withdrawals, .. } = self;
        let get_digest = |assembly: &Assembly| assembly.reference.as_ref().map(|reference| reference.digest);
        let base_catalog = state.ledger.read_catalog().await?;
        let departure = self.get_departure(&base_catalog);
        let shared_withdrawals = SharedWithdrawals::withhold_datasets(
            state,
            dataset.clone(),
            &sources.withdrawn_names,
            &sources.restored_names,
        )
        .await?;
        let check_catalog = |catalog: &Catalog| {
            let current_site = resolve_site(catalog, &site.id)?;
            if (&current_site.url, current_site.incarnation) != (&site.url, site.incarnation)
                || get_digest(resolve_assembly(catalog, &assembly.id)?) != get_digest(assembly)
            {
                let message = "the site's url or the assembly's reference changed during validation; register again";
                return Err(ApiError::conflict("catalog_changed", message));
            }
            let is_current = get_restrictions(catalog, &dataset.id) == *inherited_restrictions
                && collect_withdrawals(catalog.dataset_files.get(&dataset.id)).is_subset(inherited_withdrawals)
                && !self.may_undo_withdrawal(catalog)
                && self.get_departure(catalog) == departure;
            if !is_current && !self.equals_active(catalog) {
                let message = "the dataset's settings or sample sheet changed during validation; register again";
                return Err(ApiError::conflict("catalog_changed", message));
            }
            check(catalog)?;
            shared_withdrawals.check_catalog(state, catalog)?;
            check_exclusive_paths(catalog, dataset, files.files.iter().map(|file| file.data.path.as_str()))?;
            state.source_comparer.check_exclusive_sources(catalog, dataset, sources, &self.disjoint_datasets)?;
            FileContigLimit::new(catalog, dataset).check_files(files)?;
            check_site_quota(catalog, &site.id, &dataset.id, Some(dataset))
        };
        let has_changed_file = self.may_have_changed_file(&base_catalog);
        let mut changes = vec![
            CatalogChange::PutDataset(Dataset { has_changed_file, ..Dataset::clone(dataset) }.into(), files.clone()),
            CatalogChange::DeleteRegistration(dataset.id.clone()),
        ];
        changes.extend(shared_withdrawals.iter_confirmations());
        changes.extend(create_purge(&base_catalog, &dataset.id));
        changes.extend(departure.and_then(|_| retain_withdrawals(&base_catalog, &dataset.id)));
        state.commit_checked_changes(changes, check_catalog).await
    }
}

/// Validates and commits `definition`, in the background if that takes longer than `wait`.
pub async fn register_dataset(
    state: &SharedState,
    caller: &Caller,
    definition: Definition,
    wait: Duration,
) -> ApiResult<RegistrationOutcome> {
    let Dataset { id, site, samples_path, .. } = &definition.dataset;
    let note = if samples_path.is_some() && caller.catalog.datasets.contains_key(id) { NO_WITHDRAWAL_NOTE } else { "" };
    let attempt = check_request(&caller.catalog, caller, &definition.dataset)
        .and_then(|()| Attempt::start(state, site, definition.request_size))
        .map_err(|error| error.append_note(note))?;
    *attempt.withdrawal_note.lock() = note.into();
    run_attempt(state, caller, definition, attempt.clone(), wait).await.map_err(|error| attempt.describe_refusal(error))
}

fn check_request(catalog: &Catalog, caller: &Caller, Dataset { id, site, assembly, .. }: &Dataset) -> ApiResult<()> {
    caller.require_site_manager(site)?;
    check_ownership(catalog, id, caller)?;
    resolve_site(catalog, site)?;
    resolve_assembly(catalog, assembly)?;
    check_site_quota(catalog, site, id, None)
}

async fn run_attempt(
    state: &SharedState,
    caller: &Caller,
    mut definition: Definition,
    attempt: Arc<Attempt>,
    wait: Duration,
) -> ApiResult<RegistrationOutcome> {
    let requested = definition.dataset.clone();
    let Dataset { id, site, assembly, .. } = requested.clone();
    let check_request = |catalog: &Catalog| check_request(catalog, caller, &requested);
    let request = std::mem::take(&mut definition.stored_request);
    let mut validation =
        validate_dataset(state.clone(), caller.catalog.clone(), definition, attempt.clone(), Some(caller.arrival))
            .boxed();

    if !wait.is_zero()
        && let Some(Ok(result)) = state.shutdown.run_until_cancelled(timeout(wait, &mut validation)).await
    {
        let validated = result?;
        let Commit { previous, version } = validated
            .commit(state, |catalog| {
                check_request(catalog).and(check_order(catalog, &id, caller, validated.equals_active(catalog)))
            })
            .await?;
        tracing::info!(actor = %caller.principal.user, dataset = %id, version, "registered a dataset");
        let dataset = Box::new(Dataset { version, ..Arc::unwrap_or_clone(validated.dataset) });
        return Ok(RegistrationOutcome::Active {
            dataset,
            files: validated.files,
            was_present: previous.datasets.contains_key(&id),
        });
    }

    let registration = Arc::new(Registration {
        attempt: attempt.id,
        site: site.clone(),
        assembly: assembly.clone(),
        state: RegistrationState::Validating { executor: state.ledger.get_executor_id(), request },
        open_attempt_count: 1,
        arrival: Some(caller.arrival),
    });
    let change = CatalogChange::PutRegistration(id.clone(), registration.clone());
    let commit = state.commit_checked_changes(vec![change], |catalog| {
        check_request(catalog).and(check_order(catalog, &id, caller, false))
    });
    // The validation must be polled meanwhile, because its commit of withdrawals can hold the catalog's lock.
    let validation = match select(commit.boxed(), validation).await {
        Either::Left((commit, validation)) => commit.map(|_| validation)?,
        Either::Right((result, commit)) => commit.await.map(|_| ready(result).boxed())?,
    };
    tracing::info!(actor = %caller.principal.user, dataset = %id, "started a registration");
    tokio::spawn(finish_registration(state.clone(), id, attempt, validation));
    Ok(RegistrationOutcome::Validating(registration))
}

/// Repeats `commit` while it fails for a lack of quorum or for contention.
async fn retry_commit<F: Future<Output = ApiResult<Commit>>>(commit: impl Fn() -> F) -> ApiResult<Commit> {
    loop {
        match commit().await {
            Err(error) if error.retry_after_s.is_some() => tracing::warn!(%error, "cannot end a registration yet"),
            result => return result,
        }
        sleep(COMMIT_RETRY_INTERVAL).await;
    }
}

async fn commit_rejection(state: &Coordinator, id: &Name, attempt: u64, error: &ApiError) -> ApiResult<Commit> {
    let build_changes = |catalog: &Catalog| {
        check_attempt(catalog, id, attempt)?;
        let Registration { site, assembly, arrival, .. } = &*catalog.registrations[id];
        let state = RegistrationState::Rejected { code: error.code.to_string(), message: error.message.clone() };
        let registration = Registration {
            attempt,
            site: site.clone(),
            assembly: assembly.clone(),
            state,
            open_attempt_count: 0,
            arrival: *arrival,
        };
        Ok(vec![CatalogChange::PutRegistration(id.clone(), Arc::new(registration))])
    };
    state.update_catalog(build_changes).await
}

/// Commits the result of `validation`, unless `attempt` is superseded first. The local catalog must hold `attempt`.
async fn finish_registration(state: SharedState, id: Name, attempt: Arc<Attempt>, validation: Validation) {
    let finish = async {
        let mut catalogs = state.ledger.watch_catalog();
        let arrival = catalogs.borrow().registrations.get(&id).and_then(|registration| registration.arrival);
        let result = tokio::select! {
            result = validation => result,
            _ = catalogs.wait_for(|catalog| check_attempt(catalog, &id, attempt.id).is_err()) => return,
        };
        let result = match result {
            Ok(validated) => {
                retry_commit(|| validated.commit(&state, |catalog| check_attempt(catalog, &id, attempt.id))).await
            }
            Err(error) => Err(error),
        };
        match result {
            Ok(commit) => {
                tracing::info!(dataset = %id, version = commit.version, "registered a dataset");
                record_registration_outcome(&state, &id, arrival, Ok(commit.version)).await;
            }
            Err(error) => {
                let error = attempt.describe_refusal(error);
                if retry_commit(|| commit_rejection(&state, &id, attempt.id, &error)).await.is_ok() {
                    tracing::warn!(dataset = %id, error = redact_quoted_values(&error.message), "rejected a dataset");
                    record_registration_outcome(&state, &id, arrival, Err(&error)).await;
                }
            }
        }
    };
    state.shutdown.run_until_cancelled(finish).await;
}
