//! Turns a definition into a dataset, from what its site holds.

use std::collections::HashSet;
use std::sync::Arc;

use fedvar_protocol::catalog::{Assembly, Catalog};
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::inspection::{InspectSummary, InspectionOptions, NameHash};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::active::ActiveRegistration;
use super::attempts::Attempt;
use super::coverage::CoverageChecker;
use super::definition::{Definition, FileSource};
use super::draft::DatasetDraft;
use super::exclusivity::{SourceHashes, iter_comparable_datasets};
use super::file_contigs::FileContigLimit;
use super::readers::SiteReaders;
use super::sheet::SampleSheet;
use super::site_names::{NameReader, RestoredDatasets};
use super::{files, sources, summary};
use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

const MAX_NAMED_PATH_COUNT: usize = 100;
pub const DOUBLE_COUNT_REMEDY: &str =
    "The same people would count twice; register under that dataset's ID, or remove that dataset first";

pub fn reject_dataset(message: impl ToString) -> ApiError {
    ApiError::unprocessable("invalid_dataset", message)
}

pub struct Validator<'a> {
    pub state: &'a Coordinator,
    /// The catalog at the start of the registration, with the sheet's withdrawals.
    pub catalog: Arc<Catalog>,
    pub readers: SiteReaders<'a>,
    pub assembly: Arc<Assembly>,
    pub options: InspectionOptions,
    pub attempt: &'a Attempt,
    pub file_contig_limit: FileContigLimit,
}

impl Validator<'_> {
    /// The people of `committed_names` have withdrawn in the request's first commit.
    pub async fn validate_definition(
        &self,
        definition: Definition,
        sheet: Option<Arc<SampleSheet>>,
        committed_names: &[NameHash],
    ) -> ApiResult<(Dataset, DatasetFiles, SourceHashes)> {
        let Definition { mut dataset, source, is_whole_genome, limits_removals, allows_shared_names, .. } = definition;
        if let Some(path) = &dataset.targets_path {
            let format = dataset.targets_format.clone();
            dataset.targets = Some(sources::read_targets(&self.readers, &self.assembly, path, format).await?);
            dataset.has_checked_targets = true;
        }
        sheet.iter().try_for_each(|sheet| sheet.check_content())?;
        let active = ActiveRegistration::load(self.state, &self.catalog, &dataset.id).await?;
        let coverage_checker = self.create_coverage_checker(is_whole_genome).await?;
        let (catalog, assembly) = (self.catalog.clone(), self.assembly.clone());
        let draft =
            spawn_blocking(move || DatasetDraft::new(&catalog, assembly, dataset, active, sheet, coverage_checker))
                .await?;
        let draft = match source {
            FileSource::Summary(path) => summary::add_summary(self, draft, path).await?,
            FileSource::List(files) => files::add_files(self, draft, files).await?,
            FileSource::Manifest(path) => {
                files::add_files(self, draft, sources::read_manifest(&self.readers, &path).await?).await?
            }
            FileSource::Prefix(prefix) => {
                files::add_files(self, draft, sources::list_files(&self.readers, prefix).await?).await?
            }
        };
        // Paths are relative to a summary's root, so another cohort's summary can have the same ones.
        let has_unknown_source =
            draft.previous.as_ref().zip(draft.previous_record.as_ref()).is_some_and(|((previous, _), record)| {
                previous.summary_path.is_some()
                    && previous.summary_path != draft.dataset.summary_path
                    && record.lacks_people(previous)
            });
        if limits_removals && has_unknown_source {
            let message = "this registration changes summary_path, and the dataset's people are unknown since a \
                           restore; first register the dataset again, unchanged, or confirm with --replace";
            return Err(ApiError::conflict("too_many_removals", message));
        }
        let (dataset, files, mut sources) = spawn_blocking(move || draft.finish(limits_removals)).await??;
        sources.adds_no_file &= !has_unknown_source;
        sources.allows_shared_names = allows_shared_names;
        let active = self.catalog.datasets.get(&dataset.id);
        if sources.adds_people() || active.is_some_and(|active| dataset.withdrawn_count < active.withdrawn_count) {
            sources.restored_names =
                RestoredDatasets::new(&self.catalog, &dataset).await?.read_names(&self.readers).await?;
            sources.needs_complete_names = sources.restored_names.values().any(|restored| !restored.is_complete)
                && !self
                    .counts_all_people(active.filter(|active| active.site == dataset.site), &sources.people)
                    .await?;
        } else if !sources.withdrawn_names.is_empty() || !committed_names.is_empty() {
            // Another dataset's unreadable file must not refuse a withdrawal.
            let restored_datasets = RestoredDatasets::new(&self.catalog, &dataset).await?;
            sources.restored_names = restored_datasets.read_names(&self.readers).await.unwrap_or_default();
        }
        // That commit has compared them with all but the restored datasets.
        let is_restored = |name: &&NameHash| sources.restored_names.values().any(|restored| restored.may_contain(name));
        sources.withdrawn_names.extend(committed_names.iter().filter(is_restored));
        Ok((dataset, files, sources))
    }

    /// Returns whether the site shows that `active` has each of `people`, which its record cannot after a restore.
    async fn counts_all_people(&self, active: Option<&Arc<Dataset>>, people: &[NameHash]) -> ApiResult<bool> {
        let Some(active) = active else { return Ok(false) };
        let Some(reader) = NameReader::new(&self.catalog, active).await? else { return Ok(false) };
        let counted = reader.read_names(&self.readers).await;
        Ok(counted.is_ok_and(|counted| people.iter().all(|person| counted.names.contains(person))))
    }

    pub async fn create_coverage_checker(&self, is_whole_genome: bool) -> ApiResult<CoverageChecker> {
        let Some(pin) = &self.assembly.annotation else { return Ok(CoverageChecker::new(None, is_whole_genome)) };
        let annotation = self.state.references.open_annotation(pin).await.map_err(fedvar_query::QueryError::from)?;
        Ok(spawn_blocking(move || CoverageChecker::new(Some(&annotation), is_whole_genome)).await?)
    }
}

/// Refuses the data files at `paths`, or a summary, that another dataset of the same site and assembly has.
pub fn check_exclusive_paths<'a>(
    catalog: &Catalog,
    dataset: &Dataset,
    paths: impl Iterator<Item = &'a str>,
) -> ApiResult<()> {
    fn get_summary_directory(dataset: &Dataset) -> Option<&str> {
        dataset.summary_path.as_deref().map(InspectSummary::get_directory)
    }
    let mut paths: HashSet<&str> = paths.collect();
    paths.extend(get_summary_directory(dataset));
    let mut conflicts = Vec::new();
    for other in iter_comparable_datasets(catalog, dataset) {
        let files = catalog.dataset_files.get(&other.id).into_iter().flat_map(|files| &files.files);
        let other_paths = files.map(|file| file.data.path.as_str()).chain(get_summary_directory(other));
        conflicts.extend(other_paths.filter(|path| paths.contains(path)).map(|path| (path, &other.id)));
    }
    if conflicts.is_empty() {
        return Ok(());
    }
    let mut lines =
        conflicts.iter().take(MAX_NAMED_PATH_COUNT).map(|(path, id)| format!("{path:?} is already in dataset {id:?}"));
    Err(reject_dataset(format!("{}\n{DOUBLE_COUNT_REMEDY}", lines.join("\n"))))
}
