//! Reads the files of outdated datasets again, so that they support "absent" without a request from their stewards.
//!
//! The catalog stores no `person` or `sample_prefix`, so this keeps the people of each file as they were numbered.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::dataset::{Dataset, DatasetFiles, DatasetVersion};
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::{FileDefinition, FileRequest, InspectedFile, InspectionOptions};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::active::{ActiveRegistration, is_emptied};
use super::attempts::Attempt;
use super::call_sets::check_sample_names;
use super::draft::DatasetDraft;
use super::file_contigs::FileContigLimit;
use super::files::{limit_links, set_contigs, update_gaps};
use super::inspection::{InspectedFiles, inspect_files};
use super::readers::SiteReaders;
use super::sources::read_targets;
use super::validation::{Validator, reject_dataset};
use super::{resolve_assembly, retry_commit};
use crate::catalog::resolve_site;
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// It doubles with each failure of one dataset.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(24 * 3600);

/// Returns whether a read of its files can make `dataset` current.
///
/// Without its summaries, each query would read more. The paths of the files' own targets are unknown, so those cannot
/// be parsed by today's rules. Version 0.1 stored no record.
fn can_read_again(catalog: &Catalog, dataset: &Dataset) -> bool {
    let files = &catalog.dataset_files[&dataset.id];
    dataset.evidence_version.is_outdated()
        && files.summary.is_none()
        && !files.registration_record.is_empty()
        && files.files.iter().all(|file| file.summary.is_none() && file.targets.is_none())
        && catalog.sites.get(&dataset.site).is_some_and(|site| !site.paused)
        && !catalog.registrations.contains_key(&dataset.id)
}

/// While this coordinator leads, it reads one dataset at a time. It never returns.
pub async fn read_outdated_datasets(state: &SharedState) {
    // The time of the next attempt, and the delay before it. Only a new version makes a refused dataset valid.
    let mut retries = HashMap::<DatasetVersion, Option<(Instant, Duration)>>::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        let (catalog, mut leadership) = (state.ledger.get_local_catalog(), state.ledger.watch_leadership());
        if leadership.borrow().is_none() || catalog.is_recovery_pending || catalog.is_partially_restored() {
            continue;
        }
        let is_due = |dataset: &Dataset| match retries.get(&dataset.version) {
            None => true,
            Some(retry) => retry.is_some_and(|(time, _)| time <= Instant::now()),
        };
        let mut datasets = catalog.datasets.values();
        let Some(dataset) = datasets.find(|dataset| is_due(dataset) && can_read_again(&catalog, dataset)) else {
            continue;
        };
        let (id, version, mut catalogs) = (&dataset.id, dataset.version, state.ledger.watch_catalog());
        let outcome = tokio::select! {
            biased;
            outcome = read_dataset(state, catalog.clone(), id) => outcome,
            _ = leadership.wait_for(Option::is_none) => continue,
            _ = catalogs.wait_for(|catalog| catalog.registrations.contains_key(id)) => continue,
        };
        match outcome {
            Ok(version) => tracing::info!(dataset = %id, version, "read an outdated dataset again"),
            Err(error) => {
                tracing::warn!(dataset = %id, %error, "an outdated dataset stays unverified; register it again");
                let previous_retry = retries.get(&version).copied().flatten();
                let delay = previous_retry.map_or(FIRST_RETRY_DELAY, |(_, delay)| MAX_RETRY_DELAY.min(2 * delay));
                retries.insert(version, (error.code != "invalid_dataset").then(|| (Instant::now() + delay, delay)));
            }
        }
    }
}

/// Returns the catalog version that has dataset `id` with its new inspections.
async fn read_dataset(state: &SharedState, catalog: Arc<Catalog>, id: &Name) -> ApiResult<u64> {
    let active = ActiveRegistration::load(state, &catalog, id).await?.expect("the catalog has the dataset");
    let (dataset, files) = (active.dataset.clone(), active.files.clone());
    let (site, assembly) = (resolve_site(&catalog, &dataset.site)?, resolve_assembly(&catalog, &dataset.assembly)?);
    let attempt = Attempt::start(state, &site.id, 0)?;
    attempt.set_file_count(files.files.len())?;
    let validator = Validator {
        state,
        catalog: catalog.clone(),
        readers: SiteReaders::new(state, site),
        assembly: assembly.clone(),
        options: InspectionOptions { trusts_index: dataset.trusts_index(), compares_content: false, is_dry_run: false },
        attempt: &attempt,
        file_contig_limit: FileContigLimit::new(&catalog, &dataset),
    };
    if let Some(path) = &dataset.targets_path {
        let targets = read_targets(&validator.readers, assembly, path, dataset.targets_format.clone()).await?;
        if Some(targets) != dataset.targets {
            return Err(reject_dataset(format!("targets_path {path:?} no longer gives the registered targets")));
        }
    }
    let mut requests = Vec::from_iter(files.files.iter().map(create_request));
    let inspected = inspect_files(&validator, &mut requests).await?;
    let checker = validator.create_coverage_checker(false).await?;
    let draft = DatasetDraft::new(&catalog, assembly.clone(), Dataset::clone(&dataset), Some(active), None, checker);
    let definitions = requests.into_iter().map(|request| request.definition).collect();
    let (new_dataset, new_files) = spawn_blocking(move || replace_inspections(draft, definitions, inspected)).await??;
    let check_catalog = |current: &Catalog| {
        let is_unchanged = current.datasets.get(id).is_some_and(|other| other.version == dataset.version)
            && current.sites.get(&site.id).is_some_and(|other| other.url == site.url)
            && current.assemblies.get(&assembly.id) == Some(assembly);
        match is_unchanged {
            true => FileContigLimit::new(current, &new_dataset).check_files(&new_files),
            false => Err(ApiError::conflict("catalog_changed", "the dataset, its site or its assembly has changed")),
        }
    };
    let change = CatalogChange::PutDataset(new_dataset.clone(), new_files.clone());
    Ok(retry_commit(|| state.commit_checked_changes(vec![change.clone()], check_catalog)).await?.version)
}

fn create_request(file: &FileEntry) -> FileRequest {
    let (path, index_path) = (file.data.path.clone(), Some(file.index.path.clone()));
    FileRequest { definition: FileDefinition { path, index_path, ..FileDefinition::default() }, previous: None }
}

/// Returns the active dataset of `draft` with what `inspected` shows about its records.
fn replace_inspections(
    mut draft: DatasetDraft,
    mut definitions: Vec<FileDefinition>,
    mut inspected: InspectedFiles,
) -> ApiResult<(Arc<Dataset>, Arc<DatasetFiles>)> {
    let (_, active_files) = draft.previous.clone().expect("the draft replaces a dataset");
    let entries = inspected.files.iter_mut().map(|file| &mut file.entry).zip(&active_files.files);
    for ((entry, active_entry), definition) in entries.zip(&mut definitions) {
        if (&entry.data, entry.has_people()) != (&active_entry.data, active_entry.has_people()) {
            return Err(reject_dataset(format!("file {:?} has changed, or now has other people", entry.data.path)));
        }
        entry.is_one_person = active_entry.is_one_person;
        // The stored digest includes a `person` or a `sample_prefix`, which has decided who the samples are.
        let is_labeled = draft.record.hash_with_key(&entry.sample_list_digest) != active_entry.sample_list_digest;
        definition.sample_prefix = is_labeled.then(String::new);
    }
    check_sample_names(&definitions, &mut inspected)?;
    draft.assign_call_sets(&definitions, &mut inspected.files)?;
    let mut survey = fedvar_coverage::survey::DatasetSurvey::default();
    for (InspectedFile { entry, measurements, .. }, active_entry) in inspected.files.iter_mut().zip(&active_files.files)
    {
        entry.sample_list_digest = active_entry.sample_list_digest;
        if is_emptied(active_entry) {
            (entry.contigs, measurements.survey) = Default::default();
        }
        survey.add_file(&measurements.survey, false);
    }
    limit_links(&mut inspected.files);
    set_contigs(&mut draft, &inspected.files, survey)?;
    (draft.dataset.scanned_size, draft.dataset.evidence_version) = (inspected.scanned_size, EvidenceVersion::CURRENT);
    // The targets of the active files are only their gaps.
    draft.files = DatasetFiles { files: Vec::new(), targets: Default::default(), ..DatasetFiles::clone(&active_files) };
    for InspectedFile { entry, measurements, .. } in inspected.files {
        draft.record.measurements.push((!is_emptied(&entry)).then_some(measurements));
        draft.files.files.push(entry);
    }
    let coverage = update_gaps(&mut draft.dataset, &mut draft.files, &draft.assembly, &draft.record.measurements);
    draft.coverage_fault = draft.find_file_coverage_fault(&coverage);
    draft.check_coverage_fault()?;
    let mut record = draft.previous_record.ok_or_else(|| reject_dataset("its registration record is unreadable"))?;
    (record.measurements, record.omitted_clusters) = (draft.record.measurements, Default::default());
    draft.files.registration_record = record.encode();
    Ok((draft.dataset.into(), draft.files.into()))
}
