//! Turns a definition into a dataset, from what its site holds.

use std::collections::HashSet;
use std::sync::Arc;

use fedvar_genome::interval::merge_intervals;
use fedvar_protocol::catalog::{Assembly, Catalog};
use fedvar_protocol::dataset::{Dataset, DatasetFiles, Targets};
use fedvar_protocol::inspection::{InspectSummary, InspectionOptions};
use fedvar_protocol::survey::SurveyedContig;
use fedvar_reference::Feature;
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::attempts::Attempt;
use super::definition::{Definition, FileSource};
use super::draft::DatasetDraft;
use super::exclusivity::{SourceHashes, iter_comparable_datasets};
use super::file_contigs::FileContigLimit;
use super::readers::SiteReaders;
use super::sheet::SampleSheet;
use super::{files, sources, summary};
use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

const MIN_EXOME_RECORD_COUNT: u64 = 1000;
const MAX_EXON_DISTANCE: u64 = 100;
const MAX_NAMED_PATH_COUNT: usize = 100;
pub const DOUBLE_COUNT_REMEDY: &str =
    "The same people would count twice; register under that dataset's ID, or remove that dataset first";

pub fn reject_dataset(message: impl ToString) -> ApiError {
    ApiError::unprocessable("invalid_dataset", message)
}

pub struct Validator<'a> {
    pub state: &'a Coordinator,
    /// The catalog at the start of the registration.
    pub catalog: Arc<Catalog>,
    pub readers: SiteReaders<'a>,
    pub assembly: Arc<Assembly>,
    pub options: InspectionOptions,
    pub attempt: &'a Attempt,
    pub file_contig_limit: FileContigLimit,
}

impl Validator<'_> {
    pub async fn validate_definition(
        &self,
        definition: Definition,
    ) -> ApiResult<(Dataset, DatasetFiles, SourceHashes)> {
        let Definition { mut dataset, source, is_whole_genome, limits_removals, .. } = definition;
        if let Some(path) = &dataset.targets_path {
            dataset.targets = Some(sources::read_targets(&self.readers, &self.assembly, path).await?);
        }
        let sheet = match &dataset.samples_path {
            Some(path) => Some(SampleSheet::read(&self.readers, path, dataset.queryable_columns.clone()).await?),
            None => None,
        };
        let accepts_exome = dataset.targets.is_some() || is_whole_genome;
        let exome_detector = ExomeDetector { exonic_loci: self.list_exonic_loci().await?, accepts_exome };
        let (catalog, assembly) = (self.catalog.clone(), self.assembly.clone());
        let draft =
            spawn_blocking(move || DatasetDraft::new(&catalog, assembly, dataset, sheet, exome_detector)).await?;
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
        spawn_blocking(move || draft.finish(limits_removals)).await?
    }

    async fn list_exonic_loci(&self) -> ApiResult<Targets> {
        let Some(pin) = &self.assembly.annotation else { return Ok(Targets::new()) };
        let annotation = self.state.references.open_annotation(pin).await.map_err(fedvar_query::QueryError::from)?;
        let list_loci = move || {
            let mut loci = Targets::new();
            for gene in annotation.list_loci() {
                let exons = gene.get_intervals(Feature::Exon).iter();
                let intervals = exons.map(|exon| exon.extend_left(MAX_EXON_DISTANCE).extend_right(MAX_EXON_DISTANCE));
                loci.entry(gene.contig.clone()).or_default().extend(intervals);
            }
            loci.into_iter().map(|(key, intervals)| (key, merge_intervals(intervals))).collect()
        };
        Ok(spawn_blocking(list_loci).await?)
    }
}

/// Refuses an exome without targets, whose people would count as reference over the whole genome.
pub struct ExomeDetector {
    exonic_loci: Targets,
    accepts_exome: bool,
}

impl ExomeDetector {
    /// Estimates the number of all records, and of those near an exon.
    pub fn count_records<'a>(&self, contigs: impl Iterator<Item = &'a SurveyedContig>) -> (u64, u64) {
        let (mut record_count, mut exonic_count) = (0, 0);
        for contig in contigs {
            let counts =
                contig.survey.sample.estimate_counts(self.exonic_loci.get(&contig.key).map_or(&[], Vec::as_slice));
            (record_count, exonic_count) = (record_count + counts.0, exonic_count + counts.1);
        }
        (record_count, exonic_count)
    }

    /// Checks a result of [`Self::count_records`] for the file or the dataset that `subject` names.
    pub fn check_counts(&self, subject: &str, (record_count, exonic_count): (u64, u64)) -> ApiResult<()> {
        if self.accepts_exome || record_count < MIN_EXOME_RECORD_COUNT || 2 * exonic_count <= record_count {
            return Ok(());
        }
        Err(reject_dataset(format!(
            "{subject} seems to be an exome or a panel: {}% of its records are within {MAX_EXON_DISTANCE} bases of \
             an exon; set targets_path (--targets), or whole_genome (--whole-genome) if it covers whole genomes",
            100 * exonic_count / record_count
        )))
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
