//! Reads the files of an outdated dataset again, on as many days as its site's daily limit requires.
//!
//! The catalog stores no `person` or `sample_prefix`, so this keeps the people of each file as they were numbered.

use fedvar_formats::bgzf::MAX_BLOCK_SIZE;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::{FileDefinition, FileRequest, InspectedFile};
use tokio::task::spawn_blocking;

use super::{DAILY_BYTES_DIVISOR, get_daily_bytes};
use crate::error::ApiResult;
use crate::registration::active::{ActiveRegistration, is_emptied};
use crate::registration::call_sets::check_sample_names;
use crate::registration::draft::DatasetDraft;
use crate::registration::files::{limit_links, set_contigs, update_gaps};
use crate::registration::inspection::{InspectedFiles, inspect_files};
use crate::registration::positions::{round_entry, store_record};
use crate::registration::validation::{Validator, reject_dataset};

/// Returns whether a read of its `files` can make an outdated dataset current.
///
/// Without its summaries, each query would read more. The paths of the files' own targets are unknown, so they
/// cannot be parsed by today's rules. Version 0.1 stored no record.
pub fn can_read_again(files: &DatasetFiles) -> bool {
    files.summary.is_none()
        && !files.registration_record.is_empty()
        && files.files.iter().all(|file| file.summary.is_none() && file.targets.is_none())
}

pub fn create_request(file: &FileEntry) -> FileRequest {
    let (path, index_path) = (file.data.path.clone(), Some(file.index.path.clone()));
    FileRequest { definition: FileDefinition { path, index_path, ..FileDefinition::default() }, previous: None }
}

/// Returns about the most bytes that an inspection of `file` reads. Its first and its last blocks are read twice.
fn estimate_read_size(file: &FileEntry) -> u64 {
    let size = file.data.version.size;
    file.index.version.size + size + 2 * size.min(2 * MAX_BLOCK_SIZE as u64)
}

/// The first files of one version of a dataset, which have been read.
#[derive(Default)]
pub struct Rescan(InspectedFiles);

impl Rescan {
    /// Reads as many files as today's bytes allow. Returns the current dataset once all are read.
    pub async fn read_next_files(
        &mut self,
        validator: &Validator<'_>,
        dataset: &Dataset,
    ) -> ApiResult<Option<(Dataset, DatasetFiles)>> {
        let (files, daily_bytes) = (&validator.catalog.dataset_files[&dataset.id].files, get_daily_bytes(validator));
        if let Some(file) = files.iter().find(|file| estimate_read_size(file) > daily_bytes.limit) {
            return Err(reject_dataset(format!(
                "a file of {} bytes does not fit into 1/{DAILY_BYTES_DIVISOR} of the site's max_bytes_per_day",
                file.data.version.size
            )));
        }
        let mut total_size = 0;
        let fits_today = |file: &&FileEntry| {
            total_size += estimate_read_size(file);
            total_size <= daily_bytes.remaining
        };
        let mut requests =
            Vec::from_iter(files[self.0.files.len()..].iter().take_while(fits_today).map(create_request));
        validator.attempt.set_file_count(files.len())?;
        let inspected = inspect_files(validator, &mut requests).await?;
        self.0.files.extend(inspected.files);
        self.0.sample_lists.extend(inspected.sample_lists);
        self.0.scanned_size += inspected.scanned_size;
        if self.0.files.len() < files.len() {
            return Ok(None);
        }
        let Validator { state, catalog, assembly, .. } = validator;
        let active = ActiveRegistration::load(state, catalog, &dataset.id).await?;
        let checker = validator.create_coverage_checker(false).await?;
        let draft = DatasetDraft::new(catalog, assembly.clone(), dataset.clone(), active, None, checker);
        let inspected = std::mem::take(&mut self.0);
        spawn_blocking(move || replace_inspections(draft, inspected).map(Some)).await?
    }
}

/// Returns the active dataset of `draft` with what `inspected` shows about its records.
fn replace_inspections(mut draft: DatasetDraft, mut inspected: InspectedFiles) -> ApiResult<(Dataset, DatasetFiles)> {
    let (active_dataset, active_files) = draft.previous.clone().expect("the draft replaces a dataset");
    let mut definitions = Vec::from_iter(active_files.files.iter().map(|file| create_request(file).definition));
    let entries = inspected.files.iter_mut().map(|file| &mut file.entry).zip(&active_files.files);
    for ((entry, active_entry), definition) in entries.zip(&mut definitions) {
        if (&entry.data, entry.has_people()) != (&active_entry.data, active_entry.has_people()) {
            return Err(reject_dataset(format!("file {:?} has changed, or now has other people", entry.data.path)));
        }
        entry.is_one_person = active_entry.is_one_person;
        round_entry(entry);
        // The manifest can have named the call set and its assay.
        if let Some(call_set) =
            active_dataset.call_sets.iter().find(|call_set| Some(call_set.id) == active_entry.call_set)
        {
            (definition.call_set, definition.assay) = (Some(call_set.name.clone()), call_set.declared_assay);
        }
        // The stored digest includes a `person` or a `sample_prefix`, which has decided who the samples are.
        let is_labeled = draft.record.hash_with_key(&entry.sample_list_digest) != active_entry.sample_list_digest;
        definition.sample_prefix = is_labeled.then(String::new);
    }
    check_sample_names(&definitions, &mut inspected)?;
    draft.assign_call_sets(&definitions, &mut inspected.files)?;
    // The targets of the active files are only their gaps.
    draft.files = DatasetFiles { files: Vec::new(), targets: Default::default(), ..DatasetFiles::clone(&active_files) };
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
    for InspectedFile { entry, measurements, .. } in inspected.files {
        draft.record.measurements.push((!is_emptied(&entry)).then_some(measurements));
        draft.files.files.push(entry);
    }
    let coverage = update_gaps(&mut draft.dataset, &mut draft.files, &draft.assembly, &draft.record.measurements);
    draft.coverage_fault = draft.find_file_coverage_fault(&coverage);
    draft.check_coverage_fault()?;
    let mut record = draft.previous_record.ok_or_else(|| reject_dataset("its registration record is unreadable"))?;
    (record.measurements, record.omitted_clusters) = (draft.record.measurements, Default::default());
    store_record(&mut draft.dataset, &mut draft.files, record);
    Ok((draft.dataset, draft.files))
}
