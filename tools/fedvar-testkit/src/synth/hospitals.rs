//! The manifests, sample sheets and dataset summaries of the `hospitals` profile.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use fedvar_cluster::federation::{FederationDataset, FederationFile, FederationSite};
use fedvar_reference::Reference;
use fedvar_summarize::{DatasetOptions, DatasetOutcome, summarize_dataset};
use indicatif::ProgressBar;
use itertools::Itertools;
use rayon::prelude::*;

use super::sheet::{list_queryable_columns, write_sheet};
use super::{REFERENCE_PATH, data_file, patient_file, reference};
use crate::model::Model;
use crate::model::cohort::{Dataset, FileLayout};

pub const MANIFEST_PATH: &str = "files.tsv";
pub const SHEET_PATH: &str = "samples.tsv";
pub const SUMMARY_PATH: &str = "summary";

/// Writes the one dataset of each of `sites`. The version that is registered still holds the withdrawn people; a second
/// one leaves them out.
pub fn write_sites(
    model: &Model,
    directory: &Path,
    sites: &mut [FederationSite],
    progress: &ProgressBar,
) -> Result<()> {
    let count_steps = |dataset: &Dataset| match dataset.file_layout {
        FileLayout::FilePerPerson => dataset.sample_count() as usize,
        _ => data_file::plan_files(model, dataset).iter().map(|plan| plan.segments.len()).sum(),
    };
    let datasets = model.split_datasets().1;
    progress.inc_length(datasets.iter().map(count_steps).sum::<usize>() as u64);
    for (site, batches) in sites.iter_mut().zip(datasets.chunk_by(|left, right| left.id == right.id)) {
        site.datasets.push(write_dataset(model, batches, &directory.join(&site.directory), progress)?);
        for samples_path in [None, Some(SHEET_PATH)] {
            SiteSummary::new(directory, site, SUMMARY_PATH).write_version(MANIFEST_PATH, samples_path, 0)?;
        }
    }
    Ok(())
}

fn write_dataset(
    model: &Model,
    batches: &[Dataset],
    directory: &Path,
    progress: &ProgressBar,
) -> Result<FederationDataset> {
    let mut dataset = FederationDataset {
        id: batches[0].id.clone(),
        sample_count: batches.iter().map(Dataset::sample_count).sum(),
        summary_path: Some(format!("{SUMMARY_PATH}/00000001.fvs")),
        samples_path: Some(SHEET_PATH.into()),
        // The oracle groups people by their true values.
        min_cohort_size: Some(1),
        queryable_columns: list_queryable_columns(model),
        ..FederationDataset::default()
    };
    let mut manifest = "path\ttargets_path\n".to_owned();
    for batch in batches {
        let files = write_batch(model, batch, directory, progress)?;
        let mut targets_path = batch.capture_kit.filter(|_| batch.is_exome).map(|kit| format!("kit{kit}.bed"));
        if let Some(path) = &targets_path {
            reference::write_exome_targets(model, batch, &directory.join(path))?;
        }
        dataset.targets_path = targets_path.take_if(|_| batches.len() == 1);
        for file in &files {
            writeln!(manifest, "{}\t{}", file.path, targets_path.iter().format(""))?;
        }
        dataset.files.extend(files);
    }
    fs::write(directory.join(MANIFEST_PATH), manifest)?;
    write_sheet(model, batches, &model.withdrawn_people, &directory.join(SHEET_PATH))?;
    Ok(dataset)
}

fn write_batch(
    model: &Model,
    batch: &Dataset,
    directory: &Path,
    progress: &ProgressBar,
) -> Result<Vec<FederationFile>> {
    if batch.file_layout == FileLayout::FilePerPerson {
        return patient_file::write_files(model, batch, directory, progress);
    }
    let plans = data_file::plan_files(model, batch);
    plans.par_iter().with_max_len(1).map(|plan| data_file::write_file(model, plan, directory, progress)).collect()
}

/// A directory of summary versions at a generated site.
pub struct SiteSummary {
    reference_path: PathBuf,
    pub site_directory: PathBuf,
    pub output_directory: PathBuf,
}

impl SiteSummary {
    /// `summary_path` is relative to the site's directory.
    pub fn new(federation_directory: &Path, site: &FederationSite, summary_path: &str) -> Self {
        let site_directory = federation_directory.join(&site.directory);
        let output_directory = site_directory.join(summary_path);
        Self { reference_path: federation_directory.join(REFERENCE_PATH), site_directory, output_directory }
    }

    /// Does what `fedvar summarize --manifest` does. The paths are relative to the site's directory.
    pub fn write_version(
        &self,
        manifest_path: &str,
        samples_path: Option<&str>,
        thread_count: usize,
    ) -> Result<DatasetOutcome> {
        let samples_path = samples_path.map(|path| self.site_directory.join(path));
        let options = DatasetOptions {
            manifest_path: &self.site_directory.join(manifest_path),
            root_directory: &self.site_directory,
            output_directory: &self.output_directory,
            reference: Some(&Reference::open_local(&self.reference_path)?),
            samples_path: samples_path.as_deref(),
            rebuilds: false,
            max_request_count: fedvar_summarize::DEFAULT_MAX_REQUEST_COUNT,
            thread_count,
        };
        summarize_dataset(&options, drop)
    }
}
